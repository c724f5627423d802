"""A write of over 16 MiB whose buffer stalls while the mount is copying a step from it."""

import os
import signal

import pytest
from harness import MIB, Lab, attempt, expect, in_thread, read_file, wait_until
from test_split_calls import buffer_with_late_tail

LENGTH, TWO_STEPS = 35 * MIB, 32 * MIB


@pytest.mark.parametrize("record", [b"record", b""])
def test_a_long_write_that_stalls_inside_a_step_gives_way_only_to_an_append(lab: Lab, record: bytes) -> None:
    lab.up("--flag=mount=--max-request-kib=1024", mounts=3)
    writer = os.open(lab.path(0, "log"), os.O_WRONLY | os.O_CREAT)
    appender = os.open(lab.path(1, "log"), os.O_WRONLY | os.O_APPEND)
    writing = in_thread(os.pwrite, writer, buffer_with_late_tail(lab, LENGTH), MIB)
    wait_until(lambda: os.fstat(appender).st_size == TWO_STEPS, "two steps have been written")
    assert not writing.settle().has_ended(), "the write did not wait for its buffer"
    if record:
        outcome = attempt(os.write, appender, record, seconds=60)
        expect(outcome == len(record), f"after 60 s, another host's append gives {outcome!r}")
    else:
        expect(not writing.has_ended(35), "the write has ended, although nobody waited for it")

    lab.signal(signal.SIGCONT, "mount-2")
    count = TWO_STEPS - MIB if record else LENGTH
    expect((outcome := writing.outcome(60)) == count, f"the write gives {outcome!r}")
    expect(read_file(lab.path(1, "log")) == bytes(MIB) + b"n" * count + record, "the file has wrong bytes")
