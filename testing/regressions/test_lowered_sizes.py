"""A follower's kernel has a file's new size by the time that another host's truncate returns."""

import contextlib
import errno
import fcntl
import os
import resource
import signal
import struct
import termios

import pytest
from harness import (
    KIB,
    MIB,
    Lab,
    attempt,
    eventually,
    expect,
    freeze,
    in_process,
    known_issue,
    wait_until,
    write_file,
)
from harness.reads import remembered_size
from harness.starving import inode_lock_held, threads_stopped

RECORD = bytes(600 * KIB)


def unread_bytes(descriptor: int) -> int:
    return struct.unpack("i", fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)))[0]


def test_after_a_remount_the_limit_on_file_sizes_cuts_no_append_to_an_emptied_log(lab: Lab) -> None:
    def append_twice() -> int:
        resource.setrlimit(resource.RLIMIT_FSIZE, (MIB, resource.RLIM_INFINITY))
        os.write(log := os.open(here, os.O_WRONLY | os.O_CREAT | os.O_APPEND), RECORD)
        os.write(has_written[1], b"x")
        os.read(is_remounted[0], 1)
        os.truncate(there, 0)
        return os.write(log, RECORD)

    lab.up()
    (here, there), has_written, is_remounted = lab.paths("log"), os.pipe(), os.pipe()
    appender = in_process(append_twice)
    assert attempt(os.read, has_written[0], 1) == b"x"
    lab.catena("remount", here.parent)
    os.write(is_remounted[1], b"x")
    outcome = appender.outcome()
    expect(outcome == len(RECORD), f"an append of {len(RECORD)} bytes to the empty log gives {outcome!r}")


def test_fionread_counts_truncated_bytes_only_while_a_program_keeps_the_inode_lock(lab: Lab) -> None:
    """A kernel limit: it sends no request, and only the lock's holder can lower the size."""
    lab.up(mounts=3)
    here, there, _ = lab.paths("file")
    write_file(here, bytes(1000))
    file = os.open(here, os.O_RDWR)
    with inode_lock_held(lab, file):
        os.truncate(there, 10)
        assert unread_bytes(file) == 1000
    expect(eventually(lambda: unread_bytes(file) == 10), "the size is not lowered once the lock is free")


def test_fionread_counts_an_unchanged_files_bytes_on_a_host_that_is_cut_off(lab: Lab) -> None:
    """Growth meanwhile is a kernel limit: `FIONREAD` is answered while nothing of the mount runs."""
    lab.up()
    here, there = lab.paths("data")
    write_file(here, bytes(1000))
    os.read(file := os.open(here, os.O_RDONLY), 10)
    lab.do("cut", "mount-0")
    wait_until(lambda: remembered_size(file) != 1000, "the size is inflated")
    expect(unread_bytes(file) == 990, f"FIONREAD gives {unread_bytes(file)} for 990 bytes")
    write_file(there, bytes(500), 1000)
    freeze(lab.supervisor("mount-0"), lab.pid("mount-0"))
    assert attempt(unread_bytes, file) == 990
    os.kill(lab.supervisor("mount-0"), signal.SIGCONT)
    lab.signal(signal.SIGCONT, "mount-0")
    lab.do("heal", "mount-0")
    expect(eventually(lambda: unread_bytes(file) == 1490), "FIONREAD misses the growth once the host is back")


@known_issue("fionread-gives-zero-on-a-cut-off-host")
def test_fionread_counts_an_unchanged_files_bytes_while_the_serving_process_is_frozen(lab: Lab) -> None:
    lab.up(mounts=1)
    write_file(lab.path(0, "data"), bytes(1000))
    file = os.open(lab.path(0, "data"), os.O_RDONLY)
    lab.signal(signal.SIGSTOP, "mount-0")
    wait_until(lambda: remembered_size(file) != 1000, "the size is inflated")
    expect(unread_bytes(file) == 1000, f"FIONREAD gives {unread_bytes(file)} for 1000 bytes")


@pytest.mark.parametrize("reads_first", [False, True])
def test_fionread_follows_a_truncate_that_a_frozen_host_has_missed(lab: Lab, reads_first: bool) -> None:
    """The host rejoins before either of its processes has got round to inflating the size."""
    lab.up()
    here, there = lab.paths("log")
    write_file(there, bytes(30))
    file, serving = os.open(here, os.O_RDONLY), lab.pid("mount-0")
    freeze(lab.supervisor("mount-0"))
    with threads_stopped(serving, "inflate-sizes"):
        with threads_stopped(serving, "resume-sizes") if reads_first else contextlib.nullcontext():
            lab.signal(signal.SIGSTOP, "mount-0")
            write_file(there, bytes(32), 30)
            os.truncate(there, 5)
            lab.signal(signal.SIGCONT, "mount-0")
            # A read gets a lease, under which no other host can change the size any more.
            assert not reads_first or os.pread(file, 1, 0) == bytes(1)
        is_lowered = eventually(lambda: unread_bytes(file) == 5)
        expect(is_lowered, f"FIONREAD gives {unread_bytes(file)} for 5 bytes")


def test_a_limit_that_is_set_after_a_write_only_open_goes_by_the_old_size(lab: Lab) -> None:
    """A kernel limit: the mount hears neither of the limit nor of the append."""

    def append_twice() -> object:
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        os.write(log := os.open(here, os.O_WRONLY | os.O_CREAT | os.O_APPEND), RECORD)
        os.truncate(there, 0)
        resource.setrlimit(resource.RLIMIT_FSIZE, (len(RECORD), len(RECORD)))
        return os.write(log, b"x")

    lab.up()
    here, there = lab.paths("log")
    outcome = in_process(append_twice).outcome()
    assert isinstance(outcome, OSError) and outcome.errno == errno.EFBIG
