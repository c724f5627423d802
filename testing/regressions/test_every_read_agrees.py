"""Copies, asynchronous reads, `sendfile` and mappings end where `pread` does."""

import contextlib
import ctypes
import itertools
import os
import signal
import time
from pathlib import Path

import pytest
from harness import (
    CHUNK,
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
    summary,
    wait_until,
    write_file,
)
from harness.reads import Reader, remembered_size


def expect_everywhere(reader: Reader, offset: int, data: bytes) -> None:
    for way in Reader.WAYS:
        found = reader.read(way, offset, len(data))
        expect(found == data, f"at {offset}, {way} gives {summary(found)} for {summary(data)}")


@pytest.mark.parametrize("flag", ["O_APPEND", "RWF_APPEND"])
@pytest.mark.parametrize("length", [100, 2 * MIB, 20 * MIB])
def test_a_host_reads_its_own_append_that_another_hosts_has_overtaken(
    lab: Lab, flag: str, length: int
) -> None:
    lab.up()
    here, there = lab.paths("log")
    theirs = os.open(there, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    ours, reader = os.open(here, os.O_WRONLY | (os.O_APPEND if flag == "O_APPEND" else 0)), Reader(here)
    os.write(theirs, b"-")
    lab.signal(signal.SIGSTOP, "mount-0")
    appends = [
        in_thread(os.pwritev, ours, [b"o" * length], 0, os.RWF_APPEND).settle(0.1),
        in_thread(os.write, theirs, b"t" * 2 * PAGE).settle(0.1),
    ]
    lab.signal(signal.SIGCONT, "mount-0")
    size = 1 + sum(append.result() for append in appends)
    last = os.pread(os.open(there, os.O_RDONLY), 100, size - 100)
    assert len(last) == 100
    expect_everywhere(reader, size - 100, last)


def test_an_asynchronous_write_that_a_truncate_has_overtaken_can_be_read(lab: Lab) -> None:
    lab.up()
    for turn in range(20):
        here, there = lab.paths(f"file-{turn}")
        ours, reader = os.open(here, os.O_WRONLY | os.O_DIRECT | os.O_CREAT), Reader(here)
        os.ftruncate(ours, 8 * MIB)
        # The writes must now ask meta for a lease.
        assert os.pread(theirs := os.open(there, os.O_RDONLY), 1, 0) == b"\0"
        lab.signal(signal.SIGSTOP, "mount-0")
        writes = [
            in_thread(lambda *call: AsyncIo.write(*call).wait(False), ours, b"w" * MIB, at).settle(0.02)
            for at in (0, 2 * MIB, 4 * MIB)
        ]
        truncate = in_thread(os.ftruncate, ours, 0).settle(0.02)
        lab.signal(signal.SIGSTOP, "meta-0")
        lab.signal(signal.SIGCONT, "mount-0")
        time.sleep(0.05)
        lab.signal(signal.SIGCONT, "meta-0")
        assert [call.result() for call in (*writes, truncate)] == [MIB, MIB, MIB, None]
        if size := os.fstat(theirs).st_size:
            expect_everywhere(reader, size - 100, b"w" * 100)


@pytest.mark.parametrize("growth", ["append", "zero_range", "ftruncate"])
def test_bytes_that_pread_has_returned_are_inside_the_file_for_every_read(lab: Lab, growth: str) -> None:
    lab.up()
    here, there = lab.paths("log")
    theirs, zero_range = os.open(there, os.O_WRONLY | os.O_APPEND | os.O_CREAT), 0x10
    grow = {
        "append": lambda _: os.write(theirs, b"a" * PAGE),
        "zero_range": lambda offset: checked(libc.fallocate(theirs, zero_range, offset, PAGE)),
        "ftruncate": lambda offset: os.ftruncate(theirs, offset + PAGE),
    }[growth]
    reader, _writable = Reader(here), os.open(here, os.O_WRONLY)
    for offset, way in zip(range(0, 100 * PAGE, PAGE), itertools.cycle(Reader.WAYS)):
        growing = in_thread(grow, offset)
        while not (page := reader.read("pread", offset, PAGE)):
            pass
        expect(reader.read(way, offset, PAGE) == page, f"{way} misses a page that pread has returned")
        growing.result()


def test_followers_hear_of_growth_whose_writer_is_killed(lab: Lab) -> None:
    def write_later() -> None:
        os.read(begin[0], 1)
        os.pwrite(os.open(there, os.O_WRONLY), b"w" * PAGE, PAGE)

    lab.up(mounts=4)
    (here, there, frozen, other), begin = lab.paths("file"), os.pipe()
    write_file(here, b"")
    writer = in_process(write_later)
    reader, _follower = Reader(here), os.open(frozen, os.O_RDONLY)
    write_file(other, b"a")
    # A round of notices now lasts until mount 2 wakes, and the next announcement waits for its turn.
    lab.signal(signal.SIGSTOP, "mount-2")
    first = in_thread(os.truncate, other, PAGE)
    wait_until(lambda: remembered_size(reader.descriptor) == PAGE, "the round has begun")
    os.write(begin[1], b"x")
    writer.settle()
    writer.kill()
    assert writer.has_ended(30)
    lab.signal(signal.SIGCONT, "mount-2")
    first.result()
    size = os.stat(other).st_size
    expect(eventually(lambda: remembered_size(reader.descriptor) == size, 15), "the follower is never told")
    expect_everywhere(reader, size - 100, read_file(other, size - 100))


def test_an_append_that_outlasts_its_lease_is_announced_to_a_new_follower(lab: Lab) -> None:
    lab.up(mounts=3)
    *logs, third = lab.paths("log")
    writers = [os.open(log, os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DSYNC) for log in logs]
    size = sum(os.write(writer, b"old") for writer in 3 * writers)
    lab.signal(signal.SIGSTOP, lab.members("log")[0])
    append = in_thread(os.write, writers[1], b"new")
    # An idle shared lease goes back after a second.
    append.has_ended(1.45)
    follower = os.open(third, os.O_RDONLY | os.O_DIRECT)
    append.result()
    expect(AsyncIo.read(follower, 3, size).wait() == 3, "an asynchronous read ends before the append")


def test_a_lookup_does_not_undo_a_raise(lab: Lab) -> None:
    def look_up_at_each_raise() -> None:
        directory, watched, size = os.open(here.parent, os.O_PATH), os.open(here, os.O_PATH), 0
        while True:
            if size != (size := remembered_size(watched)):
                os.close(os.open(here.name, os.O_PATH, dir_fd=directory))

    def spin() -> None:
        os.sched_setaffinity(0, busy_core)
        while True:
            pass

    lab.up()
    (here, there), busy_core = lab.paths("log"), {max(os.sched_getaffinity(0))}
    write_file(here, b"")
    in_process(look_up_at_each_raise), in_process(spin)
    ours, theirs = os.open(here, os.O_RDWR), os.open(there, os.O_WRONLY | os.O_APPEND)
    for turn in range(150):
        if turn % 10 == 1:
            # A thread that has sent a raise then loses its core before the mount has recorded that raise.
            for thread in Path(f"/proc/{lab.pid('mount-0')}/task").iterdir():
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    if (thread / "comm").read_text().startswith("recall"):
                        os.sched_setscheduler(int(thread.name), os.SCHED_BATCH, os.sched_param(0))
                        os.sched_setaffinity(int(thread.name), busy_core)
        os.write(theirs, b"t")
        os.pwritev(ours, [b"o"], 0, os.RWF_APPEND)
    found = read_file(there)
    expect(found == b"to" * 150, f"of 300 records the log has {len(found)}")


@pytest.mark.parametrize("writing_host", [0, 1])
@pytest.mark.parametrize("start", [0, CHUNK])
def test_a_copy_has_all_of_a_write_that_crosses_the_old_end(lab: Lab, writing_host: int, start: int) -> None:
    def version(number: int) -> bytes:
        return bytes([number]) * (100 + number)

    lab.up()
    write_file(lab.path(0, "file"), version(1), start)
    writer, source = (
        os.open(lab.path(writing_host, "file"), os.O_WRONLY),
        os.open(lab.path(0, "file"), os.O_RDONLY),
    )
    target, before = os.open(lab.path(0, "copy"), os.O_RDWR | os.O_CREAT), min(start, 10)
    writes = in_process(
        lambda: [(os.pwrite(writer, version(it), start), time.sleep(0.002)) for it in range(2, 120)]
    )
    while not writes.has_ended():
        last_chunk = os.pread(target, os.copy_file_range(source, target, MIB, start - before, 0), 0)[before:]
        expect(not last_chunk or last_chunk == version(last_chunk[0]), f"the copy has {summary(last_chunk)}")
    writes.result()


@pytest.mark.parametrize("writing_host", [0, 1])
@pytest.mark.parametrize("flags", [0, os.O_APPEND])
def test_no_copy_of_a_growing_log_is_refused(lab: Lab, writing_host: int, flags: int) -> None:
    lab.up()
    writer = os.open(lab.path(writing_host, "log"), os.O_WRONLY | os.O_CREAT | flags)
    source, target = (
        os.open(lab.path(0, "log"), os.O_RDONLY),
        os.open(lab.path(0, "copy"), os.O_WRONLY | os.O_CREAT),
    )
    writes = in_process(lambda: [(os.write(writer, b"record"), time.sleep(0.001)) for _ in range(300)])
    while not writes.has_ended():
        offsets = [ctypes.byref(ctypes.c_long(0)) for _ in range(2)]
        count = libc.copy_file_range(source, offsets[0], target, offsets[1], ctypes.c_long(MIB), 0)
        expect(count % 6 == 0, f"the copy gives {count}, and error {ctypes.get_errno()}")
    writes.result()


def test_tar_archives_stores_that_have_not_been_written_back(lab: Lab) -> None:
    lab.up()
    array, data = os.open(lab.path(0, "array"), os.O_RDWR | os.O_CREAT), os.urandom(MIB)
    os.ftruncate(array, MIB)
    Mapping(array, MIB).store(0, data)
    # Its read writes the stores back, which changes the times, so it exits with 1.
    lab.run("tar", "--sparse", "-cf", lab.scratch / "archive", "-C", lab.path(0), "array", check=False)
    expect(data in read_file(lab.scratch / "archive"), "tar has taken the file for a hole")
