"""After a restore, a file that lacks its end does not pass for whole."""

import os

from harness import CHUNK, MIB, Lab, attempt, expect, in_thread, known_issue, read_file, write_file
from harness.older_copies import is_io_error
from test_lasting_losses import restore, sync
from test_restores import back_up


def test_a_file_that_its_writer_finished_after_the_backup_does_not_sync_cleanly_while_short(lab: Lab) -> None:
    lab.up()
    # The bytes at the backup and after it.
    writes = {"chunks": (MIB, 5 * MIB), "bytes": (MIB, 10), "boundary": (CHUNK, 10), "idle": (MIB, 0)}
    files = {name: os.open(lab.path(0, name), os.O_WRONLY | os.O_CREAT) for name in writes}
    for name, file in files.items():
        os.write(file, b"a" * writes[name][0])
        os.fsync(file)
    write_file(closed := lab.path(1, "closed"), b"line")
    assert read_file(lab.path(0, "closed")) == b"line"
    back_up(lab)
    for name, file in files.items():
        os.write(file, b"a" * writes[name][1])
        os.close(file)
    write_file(closed, b"more", 4)
    listed = restore(lab)
    failing = {it for it in [*writes, "closed"] if is_io_error(attempt(sync, lab.path(1, it), seconds=60))}
    expect(failing == {"chunks", "bytes", "boundary"}, f"syncs fail for {failing}")
    expect(sorted(listed) == sorted(f"/{name}" for name in failing), f"the restore lists {listed}")
    for name in failing:
        assert read_file(lab.path(1, name)) == b"a" * writes[name][0]
        sync(lab.path(1, name))


@known_issue("restore-vouches-for-a-half-written-file")
def test_a_half_written_file_that_was_read_before_the_backup_does_not_sync_cleanly(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("checkpoint")
    os.write(file := os.open(here, os.O_WRONLY | os.O_CREAT), b"a" * MIB)
    os.fsync(file)
    assert read_file(there) == b"a" * MIB
    back_up(lab)
    os.write(file, b"a" * 5 * MIB)
    os.close(file)
    restore(lab)
    expect(is_io_error(outcome := attempt(sync, there, seconds=60)), f"a sync gives {outcome!r}")


@known_issue("tools-outlast-a-restore")
def test_a_removal_whose_stat_waited_through_a_restore_removes_nothing(lab: Lab) -> None:
    def remove_as_rm_does() -> None:
        lab.path(0, "old").lstat()
        lab.path(0, "old").unlink()

    lab.up()
    write_file(lab.path(1, "old"), b"checkpoint")
    back_up(lab)
    write_file(lab.path(1, "new"), b"checkpoint")
    store = lab.flag("meta-0", "--store")
    lab.kill("meta-0")
    removal = in_thread(remove_as_rm_does)
    lab.admin("restore volume", "--from", lab.scratch / "backup", "--store", store, "--replace")
    lab.do("start", "meta-0")
    outcome = removal.outcome(60)
    found = attempt(read_file, lab.path(1, "old"), seconds=60)
    expect(found == b"checkpoint", f"the removal gives {outcome}")
