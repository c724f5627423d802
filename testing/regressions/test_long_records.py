"""A write of over 16 MiB that may be an append is stored whole or not at all, and gets no error for that."""

import errno
import os
import signal

import pytest
from harness import MIB, Lab, expect, in_thread, read_file, summary, wait_until, write_file
from harness.transfers import Ring
from test_inspected_callers import write_through_ring


def write_unseen(lab: Lab, descriptor: int, data: bytes, offset: int, flags: int) -> int:
    """The mount cannot tell whether this is an append."""
    return write_through_ring(lab, descriptor, data, offset, flags, "entry", Ring.BY_WORKER)


def up_with_rings(lab: Lab, mounts: int = 2) -> None:
    if not Ring.is_allowed():
        pytest.skip("io_uring is not allowed")
    lab.up(mounts=mounts)


def test_a_long_append_succeeds_with_neither_memory_in_its_budget_nor_a_temporary_file(lab: Lab) -> None:
    lab.up(mounts=1)
    point, record = lab.path(1), os.urandom(40 * MIB)
    lab.mount(point, "--call-memory-mib=48", under=["env", "TMPDIR=/proc"])
    log = os.open(point / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    outcomes = [in_thread(os.write, log, record).outcome(60) for _ in range(2)]
    expect(outcomes == [len(record)] * 2, f"the appends give {outcomes}")
    expect(read_file(lab.path(0, "log")) == 2 * record, "the log has other bytes")


def test_a_checkpoint_is_saved_in_long_writes_through_reused_entries(lab: Lab) -> None:
    up_with_rings(lab)
    (here, there), data = lab.paths("checkpoint"), os.urandom(20 * MIB)
    descriptor = os.open(here, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    outcomes = [write_unseen(lab, descriptor, data, index * len(data), 0) for index in range(3)]
    expect(outcomes == [len(data)] * 3, f"the writes give {outcomes}")
    expect(read_file(there) == 3 * data, "the file has other bytes")


def test_a_long_append_through_a_reused_entry_is_never_durable_in_part(lab: Lab) -> None:
    """The frozen reader holds up the announcement of each new size, and so any step after the first."""
    up_with_rings(lab, mounts=3)
    (here, there, follower), record = lab.paths("log"), b"r" * 40 * MIB
    descriptor, watcher = (os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT) for path in (here, there))
    os.open(follower, os.O_RDONLY)
    lab.signal(signal.SIGSTOP, "mount-2")
    appending = in_thread(write_unseen, lab, descriptor, record, 0, os.RWF_APPEND)
    size = wait_until(lambda: os.fstat(watcher).st_size, "the log has grown", 60)
    lab.signal(signal.SIGCONT, "mount-2")
    expect(size == len(record), f"the log has had {size} bytes of the record")
    assert appending.result(60) == len(record)


def test_a_long_write_through_a_reused_entry_goes_only_to_its_offset_beside_appends(lab: Lab) -> None:
    """Meta orders the other host's record first, and the slow drives keep it out of the file's size."""
    up_with_rings(lab)
    (here, there), data, record = lab.paths("log"), b"w" * 17 * MIB, b"r" * 8 * MIB
    write_file(here, b"")
    descriptor = os.open(here, os.O_WRONLY | os.O_DIRECT)
    theirs = os.open(there, os.O_WRONLY | os.O_APPEND | os.O_SYNC)
    for server in lab.servers():
        lab.do("slow", server, "--drive", 0, "--mibps", 4)
    appending = in_thread(os.write, theirs, 3 * record).settle(0.5)
    writing = in_thread(write_unseen, lab, descriptor, data, 0, 0)
    writing.has_ended(1)
    for server in lab.servers():
        lab.do("slow", server, "--drive", 0)
    outcome, _ = writing.result(60), appending.result(60)
    allowed = [(-errno.EINTR, 3 * record), (len(data), data + 3 * record)]
    allowed.append((len(data), data + (3 * record)[len(data) :]))
    expect((outcome, found := read_file(there)) in allowed, f"{outcome} left {summary(found)}")
