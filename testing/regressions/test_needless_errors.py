"""Faults that lose nothing leave no error behind."""

import os
import time

import pytest
from harness import (
    CHUNK,
    Lab,
    attempt,
    checked,
    eventually,
    expect,
    in_thread,
    libc,
    read_file,
    summary,
    write_file,
)

PUNCH_AND_KEEP_SIZE = 3


def test_a_reader_can_punch_a_log_whose_appender_has_died_with_meta(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("log")
    appender, ours = os.open(there, os.O_WRONLY | os.O_CREAT | os.O_APPEND), os.open(here, os.O_RDWR)
    for _ in range(100):
        os.write(appender, b"line\n")
        os.pread(ours, 1000, 0)
    lab.kill("mount-1", "meta-0")
    lab.do("start", "meta-0")
    outcome = in_thread(lambda: checked(libc.fallocate(ours, PUNCH_AND_KEEP_SIZE, 0, 2))).outcome(60)
    expect(outcome == 0, f"the punch gives {outcome!r}")


@pytest.mark.skip_silent_witnesses
def test_a_drive_that_has_been_resynced_puts_nothing_in_doubt_at_a_later_power_cut(lab: Lab) -> None:
    lab.up(servers=4)
    write_file(lab.path(0, "file"), bytes(CHUNK))
    first, second, last = lab.members("file")
    (spare,) = set(lab.servers()) - {first, second, last}
    lab.copy_disks(second)
    write_file(lab.path(0, "other"), bytes(10 * CHUNK))
    time.sleep(2)
    lab.power_cut(second)
    lab.roll_back(second)
    lab.do("start", second)
    assert eventually(lambda: "old copy" in lab.log("manager-0")) and lab.becomes_healthy()

    descriptor = os.open(lab.path(0, "file"), os.O_WRONLY | os.O_SYNC)
    os.pwrite(descriptor, b"a", 0)
    lab.power_cut(first)
    time.sleep(3)
    lab.do("slow", spare, "--mibps=1")
    lab.power_cut(second)
    time.sleep(1)
    in_thread(os.pwrite, descriptor, b"b", 0).has_ended(2)
    in_thread(read_file, lab.path(1, "file")).has_ended(1)
    lab.power_cut(last, spare)
    lab.do("slow", spare, check=False)
    for server in (first, last, second, spare):
        lab.do("start", server)
        time.sleep(1.2)
    found = attempt(read_file, lab.path(1, "file"))
    expect(isinstance(found, bytes) and found[1:] == bytes(CHUNK - 1), f"the file gives {summary(found)}")
