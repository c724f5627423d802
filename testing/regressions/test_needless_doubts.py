"""Bytes that some drive still has can be read, without an operator's `catena accept`."""

import os
import time
from collections.abc import Callable

from harness import (
    CHUNK,
    KIB,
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
    bring_back_diverged,
    do_all_chains_wait,
    expect_contents,
    lose,
    write_beside,
)

OLD, NEW = b"A" * 4096, b"N" * 4096


def test_a_snapshot_from_before_the_loss_can_be_read_however_many_have_followed(lab: Lab) -> None:
    lab.up(cache_mib=0)
    (tree := lab.path(0, "tree")).mkdir()
    for data in OLD, OLD[:10]:
        write_file(tree / "file", data, 0)
    lab.catena("snapshot", "create", tree, "before")
    time.sleep(4)  # Nothing shows when the manager has heard how far the volume's log has come.

    def write_between_snapshots() -> None:
        for number in range(10):
            write_file(tree / "file", NEW[:10], 0)
            lab.catena("snapshot", "create", tree, number)

    lose(lab, write_between_snapshots)
    expect_contents(lab.path(1, "tree/.snapshots/before/file"), OLD)


def test_a_merge_ends_the_doubt_although_the_drive_with_the_writes_has_rebooted(lab: Lab) -> None:
    lab.up(cache_mib=0)
    here, there = lab.paths("file")
    write_file(here, OLD)
    lab.copy_disks(*OTHERS)
    assert lab.becomes_healthy()
    write_file(here, NEW, 0)
    time.sleep(3)  # Nothing shows when the manager has saved the drives' commit sequences.
    lab.power_cut(*lab.servers())
    lab.roll_back(*OTHERS)
    lab.each("start", *OTHERS)
    wait_until(lambda: do_all_chains_wait(lab), "every chain waits")
    lab.admin("trust", "--accept-data-loss")
    write_beside(lab, "file")
    bring_back_diverged(lab, "file", "storage-0")
    lab.admin("lost-writes", "--merge")
    assert lab.becomes_healthy()
    expect(eventually(lambda: attempt(read_file, there) == NEW, 15), "the merged file cannot be read")


def test_a_read_of_a_corrupt_block_waits_for_the_servers_that_have_good_copies(lab: Lab) -> None:
    lab.up(cache_mib=0)
    write_file(lab.path(0, "file"), data := os.urandom(128 * KIB))
    assert read_file(lab.path(1, "file")) == data
    written, read = lab.paths(write_beside(lab, "file"))
    survivor, *others = lab.members("file")
    lab.flip_bit(survivor, data[:64])
    writer, reader = os.open(written, os.O_WRONLY | os.O_SYNC), os.open(read, os.O_RDONLY)

    def repeat(call: Callable[..., object], *arguments: object) -> None:
        while True:
            call(*arguments)

    # To answer a read, the only member must commit a pending write. The others are then no longer its heirs.
    in_thread(repeat, os.pwrite, writer, b"x", 0)
    in_thread(repeat, os.pread, reader, 1, 0).has_ended(1)
    lab.kill(*others)
    time.sleep(7)
    reading = in_thread(read_file, lab.path(1, "file"))
    reading.has_ended(10)
    lab.each("start", *others)
    expect((found := reading.outcome()) == data, f"the read gives {summary(found)}")


def test_a_drive_that_was_once_an_old_copy_puts_nothing_in_doubt_at_a_later_power_cut(lab: Lab) -> None:
    lab.up(servers=4)
    here, there = lab.paths("file")
    write_file(here, bytes(CHUNK))
    head, repaired, tail = members = lab.members("file")
    (spare,) = set(lab.servers()) - set(members)
    lab.copy_disks(repaired)
    write_file(lab.path(0, "other"), bytes(10 * CHUNK))
    time.sleep(3)  # Nothing shows when the manager has saved the drive's commit sequence.
    lab.power_cut(repaired)
    lab.roll_back(repaired)
    lab.do("start", repaired)
    wait_until(lambda: "old copy" in lab.log("manager-0"), "the manager has noticed")
    assert lab.becomes_healthy()

    file = os.open(here, os.O_WRONLY | os.O_SYNC)
    os.pwrite(file, b"a", 0)
    lab.power_cut(head)
    time.sleep(3)  # The chain goes on without it.
    lab.do("slow", spare, "--mibps=1")
    lab.power_cut(repaired)
    time.sleep(1)
    in_thread(os.pwrite, file, b"b", 0).has_ended(2)
    in_thread(read_file, there).has_ended(1)
    lab.power_cut(tail, spare)
    lab.do("slow", spare, check=False)
    for server in head, tail, repaired, spare:
        lab.do("start", server)
        time.sleep(1.2)  # The manager hears of each alone.
    found = attempt(read_file, there, 1)
    expect(found == bytes(CHUNK - 1), f"no drive has lost a write, and the file reads {summary(found)}")
