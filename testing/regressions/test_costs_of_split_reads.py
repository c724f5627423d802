"""Keeping a split read whole must neither write outside its buffers nor refuse a valid read."""

import ctypes
import mmap
import os
import signal
from pathlib import Path

import pytest
from harness import (
    MIB,
    AsyncIo,
    Lab,
    checked,
    expect,
    freeze,
    in_thread,
    libc,
    wait_until,
    write_file,
)
from harness.transfers import address
from test_cut_reads import once_more_if_refused
from test_split_calls import buffer_with_late_tail, up


@pytest.mark.parametrize("event", ["none", "crash", "remount"])
def test_a_read_fills_only_the_buffers_that_it_was_given(lab: Lab, event: str) -> None:
    """Linux copies a vector when its call begins, so a later change to it has no effect."""
    up(lab, length := 2 * MIB, mounts=3)
    here, there, _ = lab.paths("file")
    write_file(there, b"o" * length)
    descriptor = os.open(here, os.O_RDONLY)
    buffer, unrelated = buffer_with_late_tail(lab, length), mmap.mmap(-1, length)
    vector = (ctypes.c_size_t * 2)(address(buffer), length)
    reading = in_thread(lambda: checked(libc.readv(descriptor, vector, 1)))
    wait_until(lambda: buffer[0] == ord("o"), "the first part has been served")
    reading.settle()
    vector[0] = address(unrelated)
    if event == "crash":
        lab.crash("mount-0")
    elif event == "remount":
        lab.catena("remount", here.parent)
    write_file(there, b"n" * length, 0)
    lab.signal(signal.SIGCONT, "mount-2")
    outcome = reading.outcome(60)
    expect(
        unrelated[:] == bytes(length),
        f"the read gives {outcome!r}, from {buffer[:1]!r} to {buffer[-1:]!r}, "
        f"and another buffer now begins with {unrelated[:4]!r}",
    )


@pytest.mark.parametrize("event", ["crash", "remount"])
def test_a_read_ignores_a_vector_that_was_altered_before_its_first_part(lab: Lab, event: str) -> None:
    up(lab, length := 2 * MIB, mounts=3)
    here, there, _ = lab.paths("file")
    write_file(there, b"o" * length)
    descriptor = os.open(here, os.O_RDONLY)
    buffer, unrelated = buffer_with_late_tail(lab, length), mmap.mmap(-1, length)
    vector = (ctypes.c_size_t * 2)(address(buffer), length)
    freeze(lab.pid("mount-0"))
    reading = in_thread(lambda: checked(libc.readv(descriptor, vector, 1)))
    shown = Path(f"/proc/{reading.pid}/syscall")
    wait_until(lambda: shown.read_text().split()[1:2] == [hex(descriptor)], "the read waits")
    vector[0] = address(unrelated)
    lab.signal(signal.SIGCONT, "mount-0")
    wait_until(lambda: buffer[0] == ord("o"), "the first part has been served")
    if event == "crash":
        lab.crash("mount-0")
    else:
        lab.catena("remount", here.parent)
    write_file(there, b"n" * length, 0)
    lab.signal(signal.SIGCONT, "mount-2")
    count = reading.result(60)
    expect(unrelated[:] == bytes(length), f"another buffer now begins with {unrelated[:4]!r}")
    expect(buffer[:count] == b"o" * MIB, f"the read gives {count} bytes, and not just its first part")


def expect_whole_records(lab: Lab, first_size: int) -> None:
    """The read is submitted, and then waits for the storage servers while another host appends a record.

    On a slow machine, meta may relay the read before the append has been made.
    """
    (here, there), size, record = lab.paths("log"), 1_300_000, b"r" * 16_000_000
    write_file(there, bytes(max(first_size, size)))
    descriptor = os.open(here, os.O_RDONLY | os.O_DIRECT)
    if first_size > size:
        os.truncate(there, size)
    for server in lab.servers():
        lab.do("cut", "mount-0", "--from", server)
    reading = in_thread(once_more_if_refused, lambda: AsyncIo.read(descriptor, 32 * MIB, 0).wait())
    reading.settle(0.2)
    write_file(there, record, size)
    lab.do("heal", "mount-0")
    outcome = reading.outcome(60)
    expect(outcome in (size, size + len(record)), f"the read gives {outcome!r}")


def test_a_long_asynchronous_read_ends_between_records(lab: Lab) -> None:
    lab.up()
    expect_whole_records(lab, 0)


@pytest.mark.parametrize("first_size", [3 * MIB, 2_700_000], ids=["wrong length", "refused"])
def test_an_asynchronous_read_gets_whole_records_after_a_truncate(lab: Lab, first_size: int) -> None:
    up(lab, 8 * MIB)
    expect_whole_records(lab, first_size)
