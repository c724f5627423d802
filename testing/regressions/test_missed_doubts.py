"""Whatever a chain may have lost gives an error, and never old bytes or zeros."""

import os
import signal
import time

import pytest
from harness import (
    HUNG,
    MIB,
    Lab,
    attempt,
    eventually,
    expect,
    in_thread,
    read_file,
    summary,
    wait_until,
    write_file,
)
from harness.older_copies import (
    OTHERS,
    do_all_chains_wait,
    expect_contents_or_error,
    is_io_error,
    listed,
    lose,
)

OLD, NEW, LOST = b"A" * 4096, b"N" * 4096, b"B" * 1000


def test_a_drive_that_lost_writes_and_kept_its_side_files_does_not_vouch_for_them(lab: Lab) -> None:
    lab.up(cache_mib=0)
    here, there = lab.paths("file")
    write_file(here, OLD)
    time.sleep(3)  # Nothing shows when the drive has recorded how far the volume's log has come.
    lab.copy_disks("storage-0")
    assert lab.becomes_healthy()
    write_file(here, NEW, 0)
    time.sleep(8)
    lab.power_cut(*lab.servers())
    side_file = lab.drive("storage-0") / "volumes"
    newer = side_file.read_bytes()
    lab.roll_back("storage-0")
    side_file.write_bytes(newer)
    lab.each("wipe", *OTHERS)
    lab.each("start", *lab.servers())
    wait_until(lambda: do_all_chains_wait(lab), "every chain waits")
    lab.admin("trust", "--accept-data-loss")
    expect_contents_or_error(there, NEW)


# The manager evicts the first server if the steps during its cut take two seconds.
def test_a_known_old_copy_that_is_ahead_of_the_others_serves_no_old_bytes(lab: Lab) -> None:
    lab.up(cache_mib=0)
    here, there = lab.paths("file")
    write_file(here, OLD)
    time.sleep(4)  # Nothing shows when the drives have recorded how far the volume's log has come.
    lab.do("cut", "storage-0", "--from", "manager-0")  # So the manager will not know that it lost writes.
    lab.copy_disks("storage-0")
    write_file(here, b"M" * len(OLD), 0)
    time.sleep(0.1)
    lab.copy_disks(*OTHERS)
    write_file(here, NEW, 0)
    time.sleep(0.4)  # The other two report their commit sequences.
    lab.power_cut(*lab.servers())
    lab.roll_back(*lab.servers())
    time.sleep(2)  # The manager saves them.
    lab.kill("manager-0")
    lab.do("heal", "storage-0")
    lab.each("start", "manager-0", *lab.servers())
    found = attempt(read_file, there, seconds=20)
    expect(found in (NEW, HUNG) or is_io_error(found), f"the file reads {summary(found)}")


@pytest.mark.parametrize("fate", ["removed", "rewritten"])
def test_a_restored_copy_is_in_doubt_although_its_original_has_gone(lab: Lab, fate: str) -> None:
    lab.up(cache_mib=0)
    tree, original = lab.path(0, "tree"), lab.path(0, "tree/file")
    tree.mkdir()
    if fate == "removed":
        write_file(original, bytes(len(OLD)))
    lab.catena("snapshot", "create", tree, "first")
    write_file(original, OLD, 0)

    def overwrite_and_copy() -> None:
        write_file(original, LOST, 0)
        lab.catena("snapshot", "create", tree, "second")
        lab.catena("snapshot", "restore", tree / ".snapshots/second", lab.path(0, "copy"))
        if fate == "rewritten":
            os.truncate(original, 0)
        for name in "first", "second":
            lab.catena("snapshot", "delete", tree, name)
        time.sleep(3)  # Meta deletes snapshots and files in the background.
        if fate == "rewritten":
            write_file(original, b"other")
        else:
            original.unlink()
        time.sleep(6)

    lose(lab, overwrite_and_copy)
    expect_contents_or_error(lab.path(1, "copy/file"), LOST + OLD[len(LOST) :])


def test_an_open_logs_lost_records_do_not_become_zeros_once_it_is_accepted(lab: Lab) -> None:
    lab.up(cache_mib=0)
    here, there = lab.paths("log")
    log = os.open(here, os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def append(record: bytes) -> None:
        os.write(log, record)
        os.fsync(log)

    append(OLD)
    lose(lab, lambda: append(LOST))
    assert lab.becomes_healthy()
    lab.admin("accept", "--all", "--accept-zeros")
    attempt(append, NEW)
    attempt(os.close, log)
    expect_contents_or_error(there, LOST, len(OLD), len(LOST))


def test_lost_appends_give_an_error_in_a_file_that_was_restored_from_a_snapshot(lab: Lab) -> None:
    lab.up(cache_mib=0)
    (tree := lab.path(0, "tree")).mkdir()
    write_file(tree / "log", OLD)

    def append_and_copy() -> None:
        write_file(tree / "log", LOST, len(OLD))
        lab.catena("snapshot", "create", tree, "daily")
        lab.catena("snapshot", "restore", tree / ".snapshots/daily/log", lab.path(0, "copy"))
        lab.catena("snapshot", "delete", tree, "daily")
        (tree / "log").unlink()

    lose(lab, append_and_copy)
    assert lab.becomes_healthy()
    lab.admin("accept", "--all", "--accept-zeros")
    expect_contents_or_error(lab.path(1, "copy"), LOST, len(OLD), len(LOST))
    expect("/copy" in listed(lab, "missing"), "fsck does not say that bytes are missing")


@pytest.mark.parametrize("history", ["had a gap", "is extended later"])
def test_lost_appends_give_an_error_in_a_file_that_is_not_dense(lab: Lab, history: str) -> None:
    lab.up(cache_mib=0)
    here, there = lab.paths("log")
    if history == "had a gap":
        write_file(here, b"A", len(OLD) - 1)
    write_file(here, OLD, 0)
    lose(lab, lambda: write_file(here, LOST, len(OLD)))
    assert is_io_error(attempt(read_file, there, len(OLD)))
    refused = lab.admin("accept", "--all", check=False)
    if history == "is extended later":
        attempt(os.truncate, here, MIB)
    expect_contents_or_error(there, LOST, len(OLD), len(LOST))
    lost = f"/log: bytes {len(OLD)} to {len(OLD + LOST)}"
    expect(refused.status != 0 and lost in refused.stderr, f"the command gives {refused}")
    lab.admin("accept", "--all", "--accept-zeros")
    expect(
        eventually(lambda: attempt(read_file, there, 0, len(OLD)) == OLD), "the other bytes cannot be read"
    )


def test_trusting_older_chains_does_not_let_an_old_store_go_on_without_its_witnesses(lab: Lab) -> None:
    lab.up(servers=5, mounts=1)
    checkpoint, draft = lab.path(0, "checkpoint"), lab.path(0, "draft")
    write_file(checkpoint, OLD)
    write_file(draft, NEW)
    unaware = lab.members("checkpoint")[:2]
    time.sleep(8)  # Meta takes all five servers for witnesses, and the files' leases end.
    lab.copy_disks("meta-0")
    lab.signal(signal.SIGSTOP, "manager-0", *unaware)
    in_thread(draft.rename, checkpoint).result()
    lab.kill("meta-0", "manager-0", "mount-0")
    lab.power_cut(*lab.servers())
    lab.roll_back("meta-0")
    lab.each("start", "manager-0", *unaware, "meta-0")
    wait_until(lambda: lab.status().get("unproven"), "chains wait")
    wait_until(lambda: "witness" in lab.admin("status", check=False).stdout, "the volume waits")
    lab.admin("trust", "--accept-data-loss", check=False)
    if eventually(lambda: any(meta["term"] for meta in lab.status()["metas"]), 20):
        lab.do("start", "mount-0")
        expect_contents_or_error(checkpoint, NEW)
