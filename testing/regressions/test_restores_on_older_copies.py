"""A restore and a chain's resumption from an older copy, in either order, give no wrong bytes."""

from harness import Lab, read_file, write_file
from harness.older_copies import expect_contents_or_error, lose
from test_lasting_losses import restore
from test_restores import back_up


def test_a_file_that_was_accepted_after_a_restore_does_not_go_back_to_its_old_bytes(lab: Lab) -> None:
    def overwrite_restore_and_accept() -> None:
        write_file(lab.path(0, "file"), b"new", 0)
        assert restore(lab) == ["/file"]
        lab.admin("accept", "--path", "/file")
        assert read_file(lab.path(0, "file")) == b"new"

    lab.up()
    write_file(lab.path(0, "file"), b"old")
    assert read_file(lab.path(1, "file")) == b"old"
    back_up(lab)
    lose(lab, overwrite_restore_and_accept)
    expect_contents_or_error(lab.path(1, "file"), b"new")
