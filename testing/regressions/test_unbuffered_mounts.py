"""Mounts that buffer no writes, because `syncfs` does not reach them."""

import os

from harness import Lab, attempt, eventually, expect, read_file
from test_unsaved_writes import lose_a_line


def test_a_log_that_has_lost_nothing_can_be_appended_to_after_a_pause(lab: Lab) -> None:
    lab.options.append("--syncfs=false")
    log = lose_a_line(lab, os.O_APPEND)
    assert read_file(lab.path(1, "log")) == b"first\n", "the line was buffered"
    expect(eventually(lambda: attempt(os.write, log, b"next\n") == 5, 5), "every later append fails")
    assert os.write(log, b"last\n") == 5
    lab.kill("mount-0")
    expect((found := read_file(lab.path(1, "log"))) == b"first\nnext\nlast\n", f"the log has {found!r}")
