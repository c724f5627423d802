"""A log whose appends have resumed after a pause must stay writable."""

import os

from harness import Lab, attempt, eventually, expect, known_issue, wait_until
from test_unsaved_writes import lose_a_line


@known_issue("log-fails-for-good-after-a-pause")
def test_a_resumed_log_can_be_appended_to_after_a_remount(lab: Lab) -> None:
    def can_append() -> bool:
        return attempt(os.write, log, b"next\n") == 5

    log = lose_a_line(lab, os.O_APPEND)
    wait_until(can_append, "appends resume")
    lab.catena("remount", lab.path(0))
    expect(eventually(can_append, 3), "every later append fails")
