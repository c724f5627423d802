"""A chain's one current copy is enough when its other drives return as old copies."""

import os
import time

from harness import Lab, known_issue, write_file
from harness.older_copies import expect_contents


@known_issue("two-old-copies-put-a-current-one-in-doubt")
def test_a_write_that_two_drives_are_known_to_have_lost_is_read_from_the_third(lab: Lab) -> None:
    lab.up()
    losers, (here, there) = lab.servers()[:2], lab.paths("file")
    write_file(here, b"old")
    lab.copy_disks(*losers)
    writer = os.open(here, os.O_WRONLY | os.O_SYNC)
    os.pwrite(writer, b"mid", 0)
    time.sleep(3)  # Heartbeats tell the manager how far each drive has come.
    os.pwrite(writer, b"new", 0)
    lab.power_cut(*lab.servers())
    lab.roll_back(*losers)
    lab.each("start", *lab.servers())
    assert lab.becomes_healthy()
    expect_contents(there, b"new")
