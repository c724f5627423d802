"""No call vouches for a file whose chunks were destroyed while its writer had it open."""

import os

from harness import CHUNK, Lab, attempt, checked, expect, libc, read_file, summary, wait_until
from harness.older_copies import is_io_error
from test_recovery_commands import replace_drives


def test_a_close_and_a_syncfs_fail_if_the_writers_own_chunks_have_been_destroyed(lab: Lab) -> None:
    lab.up(servers=4, cache_mib=0)
    lab.path(0, "step.tmp").mkdir()
    file = os.open(lab.path(0, "step.tmp/shard"), os.O_WRONLY | os.O_CREAT)
    os.write(file, os.urandom(CHUNK))
    os.fsync(file)
    replace_drives(lab, *lab.members("step.tmp/shard"))
    lab.admin("abandon", "--accept-data-loss")
    reader = os.open(lab.path(0, "step.tmp/shard"), os.O_RDONLY)
    wait_until(lambda: is_io_error(attempt(os.fsync, reader)), "the host has heard of the loss")
    os.write(file, b"footer")
    calls = {
        "syncfs": lambda: checked(libc.syncfs(file)),
        "close": lambda: os.close(file),
        "the directory's rename": lambda: lab.path(0, "step.tmp").rename(lab.path(0, "step")),
    }
    for name, call in calls.items():
        expect(is_io_error(outcome := attempt(call)), f"{name} gives {summary(outcome)}")
    assert is_io_error(attempt(read_file, lab.path(1, "step.tmp/shard")))
