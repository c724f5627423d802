"""A restore and a chain's resumption from an older copy, in either order, give no wrong bytes."""

from harness import Lab, known_issue, read_file, wait_until, write_file
from harness.older_copies import OTHERS, expect_contents_or_error, lose, lose_for_a_while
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


@known_issue("merge-after-a-restore-changes-restored-files")
def test_drives_that_return_after_a_restore_do_not_change_the_restored_files(lab: Lab) -> None:
    lab.up(mounts=3)
    write_file(lab.path(0, "file"), b"old")
    assert read_file(lab.path(1, "file")) == b"old"
    back_up(lab)
    lose_for_a_while(lab, lambda: write_file(lab.path(0, "file"), b"new", 0))
    wait_until(lambda: not lab.status()["unavailable"], "the older copies serve", 60)
    restore(lab)
    expect_contents_or_error(lab.path(1, "file"), b"old")
    lab.each("start", *OTHERS)
    wait_until(lambda: len(lab.members("file")) == 3, "the copies have been merged", 60)
    expect_contents_or_error(lab.path(2, "file"), b"old")
