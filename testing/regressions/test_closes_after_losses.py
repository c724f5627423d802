"""No call vouches for a file whose chunks were destroyed while its writer had it open."""

import os

from harness import CHUNK, Lab, attempt, checked, expect, libc, read_file, summary, wait_until, write_file
from harness.older_copies import is_io_error
from test_lasting_losses import restore
from test_recovery_commands import replace_drives
from test_restores import back_up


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


def test_a_syncfs_fails_on_a_short_file_after_another_host_has_read_it(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("file")
    write_file(here, b"a" * (CHUNK + 1000))
    back_up(lab)
    os.truncate(here, CHUNK + 10)
    os.truncate(here, CHUNK + 11)
    assert restore(lab) == ["/file"]
    wait_until(lambda: is_io_error(attempt(read_file, here)), "the host has rejoined", 60)
    os.write(file := os.open(here, os.O_WRONLY), b"header")
    assert read_file(there, 0, 6) == b"header"
    outcome = attempt(lambda: checked(libc.syncfs(file)))
    expect(is_io_error(outcome), f"syncfs gives {summary(outcome)}")
    assert is_io_error(attempt(os.close, file))
    checked(libc.syncfs(os.open(here.parent, os.O_RDONLY)))
