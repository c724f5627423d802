"""A restore and a chain's resumption from an older copy, in either order, give no wrong bytes."""

import os
import signal

import pytest
from harness import Lab, attempt, expect, in_thread, read_file, wait_until, write_file
from harness.older_copies import (
    OTHERS,
    bring_back_diverged,
    diverge,
    expect_contents,
    expect_contents_or_error,
    expect_error,
    is_io_error,
    lose,
    lose_for_a_while,
)
from test_lasting_losses import restore, sync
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


@pytest.mark.parametrize("merge", ["automatic", "ordered"])
def test_drives_that_return_after_a_restore_do_not_change_the_restored_files(lab: Lab, merge: str) -> None:
    def change_files() -> None:
        write_file(lab.path(0, "file"), b"new", 0)
        os.truncate(lab.path(0, "sparse"), 101)
        os.truncate(lab.path(0, "sparse"), 200)
        write_file(lab.path(0, "log"), b"more", 3)

    lab.up(mounts=3)
    for name, offset in {"file": 0, "sparse": 100, "log": 0, "idle": 0}.items():
        write_file(lab.path(0, name), b"old", offset)
        assert read_file(lab.path(1, name), offset) == b"old"
    back_up(lab)
    lose_for_a_while(lab, change_files)
    wait_until(lambda: not lab.status()["unavailable"], "the older copies serve", 60)
    restore(lab)
    # This host keeps meta's verdicts.
    expect_contents_or_error(lab.path(1, "file"), b"old")
    attempt(sync, lab.path(1, "file"))
    if merge == "ordered":
        diverge(lab, "file")
        bring_back_diverged(lab, "file", *OTHERS)
    else:
        lab.each("start", *OTHERS)

    def are_merged() -> bool:
        lab.admin("lost-writes", "--merge", check=False)
        return all(set(OTHERS) & set(lab.members(name)) for name in ("file", "sparse"))

    wait_until(are_merged, "the copies have been merged", 60)
    expect_contents_or_error(lab.path(2, "file"), b"old")
    expect_contents_or_error(lab.path(2, "sparse"), b"old", 100)

    def is_refused_on_the_first_host() -> bool:
        found = attempt(read_file, lab.path(1, "file"))
        expect(found != b"new", "the first host reads the later bytes")
        return is_io_error(found)

    wait_until(is_refused_on_the_first_host, "it has heard of the merge", 60)
    expect(is_io_error(attempt(sync, lab.path(1, "file"))), "the changed file syncs cleanly")
    lab.kill("meta-0")
    lab.do("start", "meta-0")
    for name in ("log", "idle"):
        expect_contents(lab.path(2, name), b"old")
    expect_error(lab.path(2, "file"))
    lab.admin("accept", "--path", "/file")
    expect_contents(lab.path(2, "file"), b"new")
