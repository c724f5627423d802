"""After a restore, a file that lacks its end does not pass for whole."""

import os

from harness import MIB, Lab, attempt, expect, in_thread, known_issue
from test_restores import back_up, restore


@known_issue("restore-vouches-for-a-half-written-file")
def test_a_file_that_its_writer_finished_after_the_backup_does_not_sync_cleanly_while_short(lab: Lab) -> None:
    lab.up("--etcd")
    here, there = lab.paths("checkpoint")
    os.write(file := os.open(here, os.O_WRONLY | os.O_CREAT), b"a" * MIB)
    os.fsync(file)
    back_up(lab)
    os.write(file, b"a" * 5 * MIB)
    os.fsync(file)
    os.close(file)
    restore(lab)
    theirs = in_thread(os.open, there, os.O_RDONLY).result()
    outcome, size = attempt(os.fsync, theirs), os.fstat(theirs).st_size
    expect(isinstance(outcome, OSError) or size == 6 * MIB, f"a sync of {size} bytes gives {outcome!r}")
