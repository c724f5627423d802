"""Once a `chown` has returned, the new owner has an owner's rights on every host."""

import os
import time
from pathlib import Path

from harness import Lab, expect, in_process, known_issue

USERS = [1001, 1002]
SECONDS = 20


def keep_looking(path: Path) -> None:
    while True:
        path.stat()
        time.sleep(0.001)


def pass_between_owners(here: Path, there: Path) -> None:
    end = time.monotonic() + SECONDS
    while time.monotonic() < end:
        for user in USERS:
            os.chown(there, user, user)
            os.seteuid(user)
            here.chmod(0o755)
            os.seteuid(0)


# The lookup must arrive while another request is correcting the node.
@known_issue("new-owner-is-refused-beside-a-stat", sometimes=True)
def test_a_new_owner_may_change_the_mode_while_others_look_at_it(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("directory")
    there.mkdir()
    for _ in range(3):
        in_process(keep_looking, here)
    outcome = in_process(pass_between_owners, here, there).outcome(SECONDS + 60)
    expect(outcome is None, f"the new owner's chmod gives {outcome!r}")
