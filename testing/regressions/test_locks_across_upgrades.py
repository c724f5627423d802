"""A lock that was taken under the previous release keeps its kind once the mount has been upgraded."""

import fcntl
import os
import time
from multiprocessing import Barrier, Event

import pytest
from harness import Lab, attempt, expect, in_process, write_file
from test_lost_locks import partition, take_and_release


@pytest.mark.parametrize("taken", ["before", "after"])
def test_a_job_that_loses_a_shared_lock_after_an_upgrade_can_write_other_files(lab: Lab, taken: str) -> None:
    def train() -> object:
        fcntl.flock(os.open(lab.path(0, "data"), os.O_RDONLY), fcntl.LOCK_SH)
        steps.wait()
        steps.wait()
        return attempt(write_file, lab.path(0, "checkpoint"), b"weights")

    new = lab.use_previous_release()
    lab.up()
    write_file(lab.path(0, "data"), b"samples")
    if taken == "after":
        lab.do("upgrade", "mount-0", "--binary", new)
    steps = Barrier(2, timeout=180)
    job = in_process(train)
    steps.wait()
    lab.do("upgrade", "mount-0", "--binary", new)
    with partition(lab):
        take_and_release(lab.path(1, "data"))
    steps.wait()
    outcome = job.result(60)
    expect(outcome is None, f"writing another file gives {outcome!r}")


def test_a_lock_that_a_close_has_freed_is_not_refused_during_a_remount(lab: Lab) -> None:
    def take_turns(name: str) -> list[float]:
        """Returns how long each refused attempt took."""
        write_file(lab.path(1, name), b"")
        theirs, refusals = os.open(lab.path(1, name), os.O_RDWR), []
        while not is_done.is_set():
            fcntl.flock(ours := os.open(lab.path(0, name), os.O_RDWR), fcntl.LOCK_EX)
            os.close(ours)
            began = time.monotonic()
            try:
                fcntl.flock(theirs, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                refusals.append(time.monotonic() - began)
            fcntl.flock(theirs, fcntl.LOCK_UN)
        return refusals

    lab.up()
    is_done = Event()
    jobs = [in_process(take_turns, f"lock-{number}") for number in range(4)]
    for _ in range(20):
        lab.catena("remount", lab.path(0))
    is_done.set()
    # Meta gives up on a holder that has not answered for 2 s, which is another bug.
    prompt = [seconds for job in jobs for seconds in job.result(60) if seconds < 1.9]
    expect(not prompt, f"{len(prompt)} attempts were refused at once")
