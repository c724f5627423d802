"""A lock that was taken under the previous release keeps its kind once the mount has been upgraded."""

import fcntl
import os
from multiprocessing import Barrier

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
