"""A mount that runs out of descriptors or threads may wait or fail, but loses nothing and is never wrong."""

import contextlib
import fcntl
import itertools
import mmap
import os
import resource
import time
from collections.abc import Iterator
from pathlib import Path

from harness import (
    MIB,
    PAGE,
    AsyncIo,
    Lab,
    Mapping,
    attempt,
    expect,
    in_thread,
    read_file,
    summary,
    write_file,
)

OLD, NEW = b"old", b"new"
ROUNDS = 10
SHORTAGE_SECONDS = 0.3
STACK_BYTES = 1024 * MIB


@contextlib.contextmanager
def no_free_descriptor(pid: int) -> Iterator[None]:
    used = {int(name) for name in os.listdir(f"/proc/{pid}/fd")}
    lowest_free = next(number for number in itertools.count() if number not in used)
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (lowest_free, limits[1]))
    try:
        yield
    finally:
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)


def refuse_threads(pid: int) -> None:
    """Leaves the process addresses for its data, but none for a stack. `RLIMIT_NPROC` does not bind root."""
    lowest = None
    while True:
        size = int(Path(f"/proc/{pid}/statm").read_text().split()[0]) * PAGE
        # A thread that ends makes room for another.
        if lowest is None or size < lowest - STACK_BYTES // 2:
            lowest = size
            resource.prlimit(pid, resource.RLIMIT_AS, (size + STACK_BYTES * 3 // 4, resource.RLIM_INFINITY))
        time.sleep(0.005)


def open_before_another_host_appends(lab: Lab, name: str) -> int:
    """Host 0's kernel remembers the size from before `NEW`."""
    here, there = lab.paths(name)
    write_file(here, OLD)
    file = os.open(here, os.O_WRONLY)
    write_file(there, NEW, len(OLD))
    return file


# The short last part must be received while the kernel is still copying the first, which is a race.
def test_a_long_append_replaces_nothing_while_its_mount_has_no_free_descriptor(lab: Lab) -> None:
    def append(file: int) -> int:
        return AsyncIo.write(file, b"x" * (16 * MIB + 1), 0, os.RWF_APPEND).wait()

    lab.up()
    for number in range(ROUNDS):
        file = open_before_another_host_appends(lab, f"log-{number}")
        with no_free_descriptor(lab.pid("mount-0")):
            call = in_thread(append, file)
            call.has_ended(SHORTAGE_SECONDS)
        outcome = call.outcome(60)
        found = read_file(lab.path(1, f"log-{number}"), 0, len(OLD + NEW))
        expect(found == OLD + NEW, f"the append gives {outcome!r}, and the log begins with {summary(found)}")


# The unlock must be received while the kernel is still copying the write, which is a race.
def test_no_write_lands_after_its_unlock_while_its_mount_has_no_free_descriptor(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("file")
    write_file(here, OLD, 16 * MIB)
    first, second = os.open(here, os.O_RDWR), os.open(there, os.O_RDWR)
    buffer = mmap.mmap(-1, 12 * MIB)
    buffer[:] = OLD * (len(buffer) // len(OLD))

    def submit_and_unlock() -> None:
        write = AsyncIo(AsyncIo.WRITE, first, buffer, 0)
        try:
            fcntl.flock(first, fcntl.LOCK_UN)
        finally:
            write.wait()

    def write_under_the_lock() -> None:
        fcntl.flock(second, fcntl.LOCK_EX)
        os.pwrite(second, NEW, 0)
        os.fsync(second)
        fcntl.flock(second, fcntl.LOCK_UN)

    for _ in range(ROUNDS):
        fcntl.flock(first, fcntl.LOCK_EX)
        next_holder = in_thread(write_under_the_lock).settle(0.05)
        with no_free_descriptor(lab.pid("mount-0")):
            holder = in_thread(submit_and_unlock)
            holder.has_ended(SHORTAGE_SECONDS)
        holder.outcome(60)
        # The shortage may have failed the first unlock.
        fcntl.flock(first, fcntl.LOCK_UN)
        next_holder.result()
        expect(os.pread(second, len(NEW), 0) == NEW, "the former holder's write replaces a synced one")


def test_a_lock_counts_from_the_true_end_while_its_mount_has_no_free_descriptor(lab: Lab) -> None:
    lab.up()
    file, other = open_before_another_host_appends(lab, "log"), os.open(lab.path(1, "log"), os.O_WRONLY)
    # A limit of zero also holds if the mount closes a descriptor meanwhile.
    resource.prlimit(lab.pid("mount-0"), resource.RLIMIT_NOFILE, (0, 0))
    if attempt(fcntl.lockf, file, fcntl.LOCK_EX, 1, 0, os.SEEK_END) is None:
        rival = attempt(fcntl.lockf, other, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, len(OLD + NEW))
        expect(rival is not None, "two hosts have locked the byte after the end of the log")


def test_a_cut_off_hosts_pages_are_gone_although_its_mount_can_start_no_thread(lab: Lab) -> None:
    lab.up()
    lab.kill("mount-0")
    lab.do("start", "mount-0", environment={"RUST_MIN_STACK": str(STACK_BYTES)})
    here, there = lab.paths("file")
    write_file(there, OLD)
    mapping = Mapping(os.open(here, os.O_RDONLY), PAGE, writable=False)
    assert mapping.load(0, len(OLD)) == OLD
    in_thread(refuse_threads, lab.pid("mount-0"))
    lab.do("cut", "mount-0")
    write_file(there, NEW, 0)
    found = attempt(mapping.try_load, 0, len(OLD), seconds=3)
    expect(found != OLD, "a load gives the old bytes after another host's synced write")


def test_a_close_with_nothing_in_flight_needs_no_free_descriptor(lab: Lab) -> None:
    lab.up()
    file, mount = open_before_another_host_appends(lab, "log"), lab.pid("mount-0")
    limits = resource.prlimit(mount, resource.RLIMIT_NOFILE)
    resource.prlimit(mount, resource.RLIMIT_NOFILE, (0, limits[1]))
    has_ended = in_thread(os.close, file).has_ended(3)
    resource.prlimit(mount, resource.RLIMIT_NOFILE, limits)
    expect(has_ended, "the close waits")


def test_a_file_of_known_size_is_locked_unlocked_and_closed_without_a_free_descriptor(lab: Lab) -> None:
    lab.up()
    write_file(path := lab.path(0, "file"), OLD)
    file, mount = os.open(path, os.O_RDWR), lab.pid("mount-0")
    limits = resource.prlimit(mount, resource.RLIMIT_NOFILE)
    resource.prlimit(mount, resource.RLIMIT_NOFILE, (0, limits[1]))
    kinds = fcntl.LOCK_EX, fcntl.LOCK_UN, fcntl.LOCK_EX
    outcomes = [attempt(fcntl.lockf, file, kind, 1, 1) for kind in kinds] + [attempt(os.close, file)]
    resource.prlimit(mount, resource.RLIMIT_NOFILE, limits)
    expect(outcomes == [None] * 4, f"a lock, an unlock, a lock and a close give {outcomes}")
