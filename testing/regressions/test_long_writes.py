"""Writes of over 16 MiB that extend a file, beside another host's plain writes."""

import os
import signal

from harness import MIB, Lab, expect, in_thread, known_issue, wait_until
from test_split_calls import buffer_with_late_tail


@known_issue("long-write-takes-a-plain-write-for-an-append")
def test_a_long_write_outlasts_a_remount_although_another_host_has_written_its_range(lab: Lab) -> None:
    lab.up(mounts=3)
    ours, theirs = (os.open(lab.path(host, "file"), os.O_WRONLY | os.O_CREAT) for host in (0, 1))
    writing = in_thread(os.pwrite, ours, buffer_with_late_tail(lab, length := 40 * MIB), 0)
    wait_until(lambda: os.fstat(theirs).st_size == 32 * MIB, "two steps have been written")
    assert os.pwrite(theirs, b"n" * length, 0) == length
    lab.catena("remount", lab.path(0))
    lab.signal(signal.SIGCONT, "mount-2")
    expect((outcome := writing.outcome(60)) == length, f"the write gives {outcome!r}")
