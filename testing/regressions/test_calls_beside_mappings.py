"""Races between calls after which the kernel changes pages or attributes by itself."""

import contextlib
import os
import random
import time
from collections.abc import Callable

import pytest
from harness import (
    MIB,
    PAGE,
    AsyncIo,
    Lab,
    Mapping,
    checked,
    eventually,
    expect,
    in_process,
    in_thread,
    libc,
    read_file,
    wait_until,
    write_file,
)
from test_room import PUNCH_HOLE


@pytest.mark.parametrize(
    ("mode", "length"),
    [
        (os.O_RDONLY, 64 * MIB),
        (os.O_RDWR, 64 * MIB),
        (os.O_RDWR, 64 * MIB + 1),
    ],
)
def test_a_copy_is_made_once_although_its_target_gets_a_page(lab: Lab, mode: int, length: int) -> None:
    lab.up()
    here, there = lab.paths("target")
    write_file(lab.path(0, "source"), b"c" * length)
    write_file(here, b".", length + PAGE)
    mapping, theirs = Mapping(os.open(here, mode), PAGE, 64 * MIB, writable=False), os.open(there, os.O_RDWR)
    source, target = os.open(lab.path(0, "source"), os.O_RDONLY), os.open(here, os.O_WRONLY)
    copy = in_thread(os.copy_file_range, source, target, length)
    wait_until(lambda: os.pread(theirs, 1, 0) == b"c", "the copy has begun")
    os.pwrite(theirs, b"later", 0)
    mapping.load(0, 1)
    assert copy.result(200) == length
    expect(read_file(there, 0, 5) == b"later", "the copy has replaced a later write")
    assert read_file(there, 5, length) == b"c" * (length - 5) + bytes(5)


@pytest.mark.parametrize("call", ["copy", "punch"])
def test_a_store_just_after_a_copy_or_a_punch_is_kept(lab: Lab, call: str) -> None:
    def spin() -> None:
        os.sched_setaffinity(0, busy_core)
        while True:
            pass

    def zero_and_wake_late(file: int) -> None:
        os.sched_setaffinity(0, busy_core)
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        os.copy_file_range(zeros, file, 100, 0, 0) if call == "copy" else libc.fallocate(file, 3, 0, 100)

    lab.up()
    write_file(lab.path(0, "zeros"), bytes(100))
    zeros, busy_core = os.open(lab.path(0, "zeros"), os.O_RDONLY), {max(os.sched_getaffinity(0))}
    in_process(spin), in_process(spin)
    for turn in range(20):
        here, there = lab.paths(f"file-{turn}")
        write_file(here, b"." * PAGE)
        mapping = Mapping(file := os.open(here, os.O_RDWR), PAGE)
        zeroing = in_thread(zero_and_wake_late, file)
        while os.pread(file, 1, 0) != b"\0" and not zeroing.has_ended():
            pass
        mapping.store(0, b"stored")
        zeroing.result()
        mapping.sync()
        expect(read_file(there, 0, 6) == b"stored", "msync has succeeded, and the store is lost")


def keep_calling(call: Callable[[], object], seconds: float) -> None:
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        with contextlib.suppress(InterruptedError):
            call()


def test_an_asynchronous_write_a_truncate_and_a_fault_do_not_hang(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("file")
    write_file(here, b"." * 2000)
    ours, theirs = os.open(here, os.O_RDWR | os.O_DIRECT), os.open(there, os.O_WRONLY)
    mapping = Mapping(ours, PAGE, writable=False)
    calls: list[Callable[[], object]] = [
        lambda: os.ftruncate(ours, random.randrange(1000, 3000)),
        lambda: mapping.load(0, 1),
        lambda: os.pwrite(theirs, b"theirs", 500),
        *[lambda: AsyncIo.write(ours, b"ours", 100).wait()] * 8,
    ]
    callers = [in_process(keep_calling, call, 8) for call in calls]
    expect(eventually(lambda: all(caller.has_ended() for caller in callers), 38), "the calls hang")
    assert [caller.result() for caller in callers] == [None] * len(calls)


def test_a_file_can_be_linked_beside_appends_and_stats(lab: Lab) -> None:
    def keep_appending() -> None:
        log = os.open(path, os.O_RDWR | os.O_APPEND)
        keep_calling(lambda: (os.fstat(log), os.write(log, b"record")), 8)

    lab.up(mounts=1)
    write_file(path := lab.path(0, "log"), b"")
    for _ in range(3):
        in_process(keep_appending)
    link = lab.path(0, "link")
    outcome = in_thread(keep_calling, lambda: (os.link(path, link), os.unlink(link)), 8).outcome(60)
    expect(outcome is None, f"link gives {outcome!r}")


def test_an_open_file_can_be_linked_after_this_host_has_removed_another_hosts_links(lab: Lab) -> None:
    def keep_punching() -> None:
        keep_calling(lambda: checked(libc.fallocate(file, PUNCH_HOLE, 0, 8)), 8)

    def link_after_removals() -> None:
        for _ in range(2):
            os.link(there, lab.path(1, "theirs"))
            os.unlink(lab.path(0, "theirs"))
        os.link(str(file), lab.path(0, "ours"), src_dir_fd=descriptors, follow_symlinks=True)
        os.unlink(lab.path(1, "ours"))

    lab.up()
    here, there = lab.paths("file")
    write_file(there, b"data")
    file, descriptors = os.open(here, os.O_RDWR), os.open("/proc/self/fd", os.O_RDONLY)
    punches = [in_process(keep_punching) for _ in range(2)]
    outcome = in_thread(keep_calling, link_after_removals, 8).outcome(60)
    expect(outcome is None, f"link gives {outcome!r}")
    assert [it.outcome(60) for it in punches] == [None, None]
