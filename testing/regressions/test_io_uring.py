"""What a mount must make up for when its requests come over io_uring, through a queue for each core."""

import errno
import fcntl
import mmap
import os
import signal
import time
from pathlib import Path

import pytest
from harness import (
    MIB,
    Lab,
    attempt,
    eventually,
    expect,
    in_process,
    in_thread,
    read_file,
    wait_until,
    write_file,
)


def ring_threads(pid: int) -> int:
    names = Path(f"/proc/{pid}/task").glob("*/comm")
    return [attempt(name.read_text) for name in names].count("fuse-ring\n")


def up_on_one_core(lab: Lab) -> None:
    """All the test's calls then go through one queue."""
    lab.up("--flag=mount=--io-uring")
    if ring_threads(lab.pid("mount-0")) == 0:
        pytest.skip("the mount does not use io_uring")
    os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])


def test_blocked_calls_delay_no_other_on_their_core_and_leave_no_threads(lab: Lab) -> None:
    def wait_for_lock() -> None:
        fcntl.flock(os.open(here, os.O_RDONLY), fcntl.LOCK_SH)

    up_on_one_core(lab)
    here, there = lab.paths("file")
    write_file(there, b"data")
    fcntl.flock(holder := os.open(there, os.O_RDONLY), fcntl.LOCK_EX)
    idle = ring_threads(lab.pid("mount-0"))
    waiters = [in_thread(wait_for_lock) for _ in range(100)]
    expect(
        eventually(lambda: ring_threads(lab.pid("mount-0")) > idle + 90),
        "a wait for a lock has not been received",
    )
    expect(attempt(read_file, here) == b"data", "a read waits behind them")
    os.close(holder)
    for waiter in waiters:
        waiter.result()
    expect(eventually(lambda: ring_threads(lab.pid("mount-0")) <= idle + 10, 40), "their threads stay")
    expect(attempt(read_file, here) == b"data", "a read fails once the threads have gone")


def test_calls_that_queue_up_during_a_crash_are_served_even_if_the_first_ones_block(lab: Lab) -> None:
    up_on_one_core(lab)
    here, there = lab.paths("file")
    write_file(there, b"data")
    fcntl.flock(os.open(there, os.O_RDONLY), fcntl.LOCK_EX)
    reader, *lockers = (os.open(here, os.O_RDONLY) for _ in range(30))
    lab.signal(signal.SIGSTOP, "mount-0")
    for locker in lockers:
        in_thread(fcntl.flock, locker, fcntl.LOCK_SH).settle()
    reading = in_thread(os.pread, reader, 4, 0).settle()
    lab.signal(signal.SIGKILL, "mount-0")
    expect(reading.outcome(30) == b"data", "the read is stranded")


def test_a_write_that_arrives_as_the_serving_process_dies_is_served_by_the_next(lab: Lab) -> None:
    up_on_one_core(lab)
    here, there = lab.paths("file")
    writer, data = os.open(here, os.O_WRONLY | os.O_CREAT | os.O_SYNC), os.urandom(9 * MIB)
    lab.signal(signal.SIGSTOP, "mount-0")
    writing = in_thread(os.write, writer, data).settle()
    lab.signal(signal.SIGKILL, "mount-0")
    expect((outcome := writing.outcome(30)) == len(data), f"the write gives {outcome!r}")
    expect(read_file(there) == data, "the write has stored other bytes")


def test_a_signal_that_comes_before_its_request_is_received_ends_a_wait_for_a_lock(lab: Lab) -> None:
    up_on_one_core(lab)
    here, there = lab.paths("file")
    fcntl.flock(os.open(there, os.O_RDONLY | os.O_CREAT), fcntl.LOCK_EX)
    locker = os.open(here, os.O_RDONLY)
    lab.signal(signal.SIGSTOP, "mount-0")
    waiter = in_process(fcntl.flock, locker, fcntl.LOCK_EX).settle()
    os.kill(waiter.pid, signal.SIGKILL)
    expect(not waiter.has_ended(1), "the kernel now lets the caller of a frozen mount die")
    lab.signal(signal.SIGCONT, "mount-0")
    expect(waiter.has_ended(20), "the waiter cannot be killed")


def test_a_crash_that_may_have_hidden_a_write_back_fails_the_next_sync(lab: Lab) -> None:
    up_on_one_core(lab)
    write_file(path := lab.path(0, "file"), bytes(MIB))
    mapping = mmap.mmap(descriptor := os.open(path, os.O_RDWR), MIB)
    mapping[0] = 1
    lab.crash("mount-0")
    outcome = attempt(os.fsync, descriptor)
    expect(getattr(outcome, "errno", None) == errno.EIO, f"fsync gives {outcome!r}")


def test_no_call_is_cancelled_by_crashes_and_upgrades(lab: Lab) -> None:
    def keep_reading() -> None:
        while not done.exists():
            assert os.pread(reader, MIB, 0) == data and os.fstat(reader).st_size == MIB

    lab.up("--flag=mount=--io-uring")
    write_file(lab.path(1, "file"), data := os.urandom(MIB))
    reader, done = os.open(lab.path(0, "file"), os.O_RDONLY), lab.scratch / "done"
    readers = [in_process(keep_reading) for _ in range(4)]
    for _ in range(8):
        lab.crash("mount-0")
        lab.catena("remount", lab.path(0))
        time.sleep(0.1)
    done.touch()
    outcomes = [it.outcome() for it in readers]
    expect(outcomes == [None] * len(readers), f"the readers end with {outcomes}")


@pytest.mark.skipif("CATENA_PREVIOUS_BINARY" not in os.environ, reason="needs the previous release")
def test_a_release_without_io_uring_is_refused_and_the_mount_goes_on(lab: Lab) -> None:
    new, lab.binary = lab.binary, os.environ["CATENA_PREVIOUS_BINARY"]
    lab.up()
    write_file(lab.path(0, "file"), b"data")
    (point := lab.scratch / "point").mkdir()
    cluster = ["--managers", lab.flag("mount-0", "--managers"), "--credentials", lab.credentials("client")]
    os.environ["CATENA_IO_URING"] = "true"
    lab.spawn(new, "mount", *cluster, "--pid-file", lab.scratch / "pid", point)
    wait_until(point.is_mount, "the mount starts")
    if ring_threads(int(read_file(lab.scratch / "pid"))) == 0:
        pytest.skip("the mount does not use io_uring")
    ended = lab.spawn(new, "remount", point, "--binary", lab.binary).result()
    expect(ended.status != 0 and "uses io_uring" in ended.stderr, f"the remount ends with {ended}")
    expect(attempt(read_file, point / "file") == b"data", "the mount has stopped")
