"""An outage leaves a write staged, and some drives' copies of that write are corrupt or unreadable."""

import os
import signal
import time

import pytest
from harness import (
    KIB,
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

OFFSET, LENGTH = 100 * KIB, 40 * KIB


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


class Overwrite:
    """Changes parts of two blocks of a synced file. Only the first `reach` members stage it."""

    def __init__(self, lab, reach):
        self.lab, self.old, self.patch = lab, os.urandom(MIB), os.urandom(LENGTH)
        self.new = self.old[:OFFSET] + self.patch + self.old[OFFSET + LENGTH :]
        lab.up("--flag=mount=--cache-mib=0", cache_mib=0)
        write_file(lab.path(0, "file"), self.old)
        self.members = lab.members("file")
        descriptor = os.open(lab.path(0, "file"), os.O_RDWR)
        os.pwrite(descriptor, self.patch, OFFSET)
        lab.signal(signal.SIGSTOP, *self.members[reach:])
        self.sync = in_thread(os.fsync, descriptor)
        wait_until(lambda: all(map(self.is_staged_on, self.members[:reach])), "the write is staged")

    def is_staged_on(self, server):
        """The log's record of the write has the range that it changes."""
        return (
            varint(OFFSET) + varint(OFFSET + LENGTH) in (self.lab.drive(server) / "log-mirror").read_bytes()
        )

    def corrupt(self, server, block=0):
        self.lab.flip_bit(server, self.patch[block * 32 * KIB :][:64])

    def read(self, *span):
        return attempt(read_file, self.lab.path(1, "file"), *span, seconds=60)

    def expect_success(self):
        outcome = self.sync.outcome(60)
        expect(outcome is None, f"fsync gives {outcome!r}")
        self.expect_contents(self.new)

    def expect_contents(self, data):
        expect(self.lab.becomes_healthy(), "the chain stays short of copies")
        found = self.read()
        expect(found == data, f"the file reads as {'old data' if found == self.old else summary(found)}")


@pytest.mark.parametrize(
    ("outage", "fault"), [("kill", "corrupt"), ("power_cut", "corrupt"), ("kill", "unreadable")]
)
def test_one_drives_bad_copy_of_an_unfinished_write_replaces_no_good_bytes(lab, outage, fault):
    write = Overwrite(lab, reach=1)
    head, *others = write.members
    getattr(lab, outage)(*write.members)
    if fault == "corrupt":
        write.corrupt(head)
    else:
        offset = lab.find_on_drive(head, write.patch[:64])
        lab.do("drive-fault", head, "unreadable", "--offset", offset, "--length", 4 * KIB)
    lab.each("start", head)
    # A read must not make the head commit the write while it is alone.
    in_thread(write.read).settle()
    lab.each("start", *others)
    write.expect_success()


def test_two_drives_bad_copies_of_an_unfinished_write_wait_for_the_third_drive(lab):
    write = Overwrite(lab, reach=2)
    head, middle, tail = write.members
    lab.power_cut(*write.members)
    for server in (head, middle):
        write.corrupt(server)
        lab.each("start", server)
    eventually(lambda: len(lab.members("file")) == 1, 10)
    eventually(lambda: len(lab.members("file")) == 2, 3)
    lab.each("start", tail)
    write.expect_success()


def test_a_staged_write_that_two_bad_copies_make_whole_is_kept(lab):
    """It may have been acknowledged, if the tail has lost it."""
    write = Overwrite(lab, reach=2)
    head, middle, tail = write.members
    lab.power_cut(*write.members)
    lab.kill("mount-0")
    write.corrupt(head, block=0)
    write.corrupt(middle, block=1)
    lab.each("start", head, tail, middle)
    write.expect_contents(write.new)


def test_the_status_tells_of_a_bad_write_that_was_dropped_on_the_word_of_rebooted_drives(lab: Lab) -> None:
    write = Overwrite(lab, reach=1)
    lab.power_cut(*write.members)
    lab.kill("mount-0")
    write.corrupt(head := write.members[0])
    lab.do("start", head)
    wait_until(lambda: lab.status()["unproven"], "the head has taken over")
    lab.each("start", *write.members[1:])
    write.expect_contents(write.old)
    expect(eventually(lambda: "MAY have been synced" in str(lab.status())), "the status says nothing")


def test_a_lone_survivors_bad_copy_of_a_staged_write_gives_an_error_and_not_old_data(lab):
    write = Overwrite(lab, reach=1)
    head, *others = write.members
    lab.power_cut(*write.members)
    lab.kill("mount-0")
    write.corrupt(head)
    lab.each("wipe", *others)
    lab.each("start", *write.members)

    def trust():
        lab.admin("trust", "--drives-are-current", check=False)
        return lab.becomes_healthy(2)

    expect(eventually(trust, 60), "the chain stays short of copies")
    found = write.read(OFFSET, 4 * KIB)
    expect(isinstance(found, OSError), f"the bad block reads as {summary(found)}")
    found = write.read(128 * KIB, 32 * KIB)
    expect(found == write.new[128 * KIB : 160 * KIB], f"the good block reads as {summary(found)}")


def restart_only_the_head(lab, is_corrupt):
    """It alone has staged the write, whose host dies too."""
    write = Overwrite(lab, reach=1)
    head = write.members[0]
    lab.power_cut(*write.members)
    lab.kill("mount-0")
    if is_corrupt:
        write.corrupt(head)
    lab.each("start", head)
    eventually(lambda: lab.members("file") == [head])
    return write


def expect_the_bytes_beside(write):
    write.lab.becomes_healthy(30)
    found = write.read(OFFSET - 4 * KIB, 4 * KIB)
    expect(
        found == write.old[OFFSET - 4 * KIB : OFFSET], f"synced bytes beside the write give {summary(found)}"
    )


def test_an_unfinished_write_that_goes_bad_after_its_drive_was_opened_replaces_no_good_bytes(lab):
    write = restart_only_the_head(lab, is_corrupt=False)
    head, *others = write.members
    write.corrupt(head)
    lab.each("start", *others)
    expect_the_bytes_beside(write)


def test_a_trusted_drives_bad_copy_of_an_unfinished_write_replaces_no_good_bytes_of_a_late_drive(lab):
    write = restart_only_the_head(lab, is_corrupt=True)
    _, middle, tail = write.members
    lab.each("wipe", tail)
    lab.each("start", tail)

    def trust():
        lab.admin("trust", "--drives-are-current", check=False)
        return eventually(lambda: tail in lab.members("file"), 2)

    eventually(trust, 40)
    lab.each("start", middle)
    expect_the_bytes_beside(write)


def test_a_bad_copy_of_an_unfinished_write_waits_visibly_until_the_absent_drive_is_forgotten(lab):
    write = restart_only_the_head(lab, is_corrupt=True)
    _, middle, tail = write.members
    lab.each("wipe", tail)
    lab.each("start", tail)

    def trust() -> bool:
        lab.admin("trust", "--drives-are-current", check=False)
        return f"answer from drive 0 of {middle}" in " ".join(lab.admin("status", check=False).stdout.split())

    expect(eventually(trust, 40), "the status does not name the drive that the write waits for")
    read = in_thread(write.read, OFFSET, 4 * KIB)
    report = lab.admin("fsck", check=False)
    expect(report.status != 0 and "/file" in report.stdout, f"fsck says: {report.stdout}")
    expect(not read.has_ended(), f"the bad block reads as {summary(read.outcome(0))}")
    lab.admin("forget", middle)
    expect(isinstance(read.outcome(60), OSError), f"the bad block reads as {summary(read.outcome(0))}")


def test_a_restart_while_a_bad_copy_of_an_unfinished_write_is_checked_replaces_no_good_bytes(lab):
    write = restart_only_the_head(lab, is_corrupt=True)
    head, middle, tail = write.members
    # The check waits for the tail's answer.
    lab.do("cut", head, "--from", tail)
    lab.each("start", middle)
    eventually(lambda: lab.chain("file")["joiner"], 10)
    lab.each("start", tail)
    time.sleep(5)  # Nothing shows when the heirs have been dropped.
    lab.kill(head)
    lab.each("heal", head)
    lab.each("start", head)
    expect_the_bytes_beside(write)


# The power must fail before the head has recorded the commit, which takes it 50 ms.
def test_a_synced_write_that_a_late_drive_has_outlives_trust_in_a_bad_copy_and_an_old_one(lab):
    lab.up("--flag=mount=--cache-mib=0", cache_mib=0)
    old, patch = os.urandom(MIB), os.urandom(512 * KIB)
    write_file(lab.path(0, "file"), old)
    head, middle, tail = members = lab.members("file")
    descriptor = os.open(lab.path(0, "file"), os.O_RDWR)
    time.sleep(1.5)  # Nothing shows when the first write's commit has been recorded.
    lab.copy_disks(middle)
    os.pwrite(descriptor, patch, 0)
    os.fsync(descriptor)
    lab.signal(signal.SIGSTOP, *members)
    lab.power_cut(*members)
    if lab.find_on_drive(head, patch[:64]) >= 0:
        lab.flip_bit(head, patch[:64])
    lab.roll_back(middle)
    lab.each("start", head, middle)
    read = in_thread(read_file, lab.path(1, "file"), 256 * KIB, 4 * KIB)

    def trust():
        lab.admin("trust", "--drives-are-current", check=False)
        return read.has_ended(2)

    eventually(trust, 40)
    lab.each("start", tail)
    lab.becomes_healthy(20)
    found = attempt(read_file, lab.path(1, "file"), 256 * KIB, 4 * KIB)
    expect(found != old[256 * KIB : 260 * KIB], "a read gives the bytes from before a synced write")
