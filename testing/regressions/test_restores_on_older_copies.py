"""A restore and a chain's resumption from an older copy, in either order, give no wrong bytes."""

import os
import signal

from harness import Lab, in_thread, known_issue, read_file, wait_until, write_file
from harness.older_copies import OTHERS, expect_contents, expect_contents_or_error, lose, lose_for_a_while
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


def test_an_unfinished_write_on_a_server_that_returns_after_a_restore_takes_no_effect(lab: Lab) -> None:
    lab.up(mounts=3)
    old, new = os.urandom(64), os.urandom(64)
    write_file(lab.path(0, "file"), old)
    assert read_file(lab.path(1, "file")) == old
    back_up(lab)
    head, *others = lab.members("file")
    # The host gets its lease while meta can still commit.
    os.pwrite(file := os.open(lab.path(0, "file"), os.O_WRONLY), new, 0)
    lab.signal(signal.SIGSTOP, "manager-0", *others)
    in_thread(os.fsync, file)
    wait_until(lambda: new in (lab.drive(head) / "log-mirror").read_bytes(), "the head has staged the write")
    store = lab.flag("meta-0", "--store")
    lab.kill("mount-0", "meta-0", "manager-0", head, *others)
    lab.each("start", "manager-0", *others)

    def has_head_left() -> bool:
        status = lab.status()
        return bool(status) and not status["servers"][int(head[-1])]["targets"][0]["chains"]

    wait_until(has_head_left, "the chains have resumed without the head", 60)
    lab.admin("restore volume", "--from", lab.scratch / "backup", "--store", store, "--replace")
    lab.do("start", "meta-0")
    expect_contents(lab.path(1, "file"), old)
    lab.do("start", head)
    wait_until(lambda: len(lab.members("file")) == 3, "the head has returned", 60)
    expect_contents(lab.path(2, "file"), old)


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
