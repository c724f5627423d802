"""By default the kernel rounds an asynchronous read up to 24 MiB, although a request holds only 16 MiB."""

import mmap
import os

import pytest
from harness import (
    MIB,
    AsyncIo,
    Lab,
    calls_in_progress,
    expect,
    in_thread,
    wait_until,
    write_file,
)
from test_cut_reads import once_more_if_refused


@pytest.mark.parametrize("size", [1_300_000, 20_000_000, 40_000_000])
def test_a_long_read_ends_between_records_although_the_log_outgrows_it(lab: Lab, size: int) -> None:
    lab.up()
    (here, there), record = lab.paths("log"), b"r" * 15_000_000
    write_file(there, bytes(size))
    descriptor = os.open(here, os.O_RDONLY | os.O_DIRECT)
    for server in lab.servers():
        lab.do("cut", "mount-0", "--from", server)
    buffer = mmap.mmap(-1, 72 * MIB)
    buffer[:] = bytes(len(buffer))  # So that the kernel pins it at once.
    reading = in_thread(once_more_if_refused, lambda: AsyncIo(AsyncIo.READ, descriptor, buffer, 0).wait())
    wait_until(lambda: reading.has_ended() or calls_in_progress(lab, "mount-0") > 0, "the read has arrived")
    reading.settle(0.3)
    write_file(there, record, size)
    write_file(there, record, size + len(record))
    lab.do("heal", "mount-0")
    outcome = reading.outcome(60)
    expect(outcome in [size + count * len(record) for count in range(3)], f"the read gives {outcome!r}")
