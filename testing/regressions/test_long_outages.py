"""Calls wait through an outage that is longer than any of the mount's own time limits."""

import itertools
import os
import threading
import time
from pathlib import Path

from harness import Lab, expect, in_thread, write_file

OUTAGE_SECONDS = 35


def test_a_stat_beside_another_hosts_chmod_waits_for_meta(lab: Lab) -> None:
    has_ended = threading.Event()

    def change(path: Path) -> None:
        modes = itertools.cycle(range(0o600, 0o700))
        while not has_ended.is_set():
            path.chmod(next(modes))

    def watch(path: Path) -> None:
        file = os.open(path, os.O_PATH)
        while not has_ended.is_set():
            os.fstat(file)

    lab.up()
    # The outage must begin while a mount is giving its kernel a new mode. Many files make that likely.
    files = [lab.paths(str(number)) for number in range(16)]
    for here, _ in files:
        write_file(here, b"")
    calls = [in_thread(change, there) for _, there in files]
    calls += [in_thread(watch, here) for here, _ in files * 2]
    time.sleep(1)
    lab.do("pause", "meta-0")
    time.sleep(OUTAGE_SECONDS)
    has_ended.set()
    lab.do("resume", "meta-0")
    errors = {repr(outcome) for call in calls if (outcome := call.outcome(60)) is not None}
    expect(not errors, f"calls give {errors}")
