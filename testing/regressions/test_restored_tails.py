"""After a restore, a file that lacks its end does not pass for whole."""

import os
import shutil
import signal
from contextlib import suppress

from harness import CHUNK, MIB, Lab, attempt, expect, read_file, write_file
from harness.commands import Command
from harness.lab import freeze
from harness.older_copies import is_io_error
from test_lasting_losses import restore, sync
from test_restores import back_up, back_up_the_store
from test_restores import restore as restore_in_etcd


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


def test_a_running_jobs_log_fails_its_directorys_rename_only_once_after_a_restore(lab: Lab) -> None:
    lab.up()
    lab.path(0, "run").mkdir()
    os.write(log := os.open(lab.path(0, "run/log"), os.O_WRONLY | os.O_CREAT | os.O_APPEND), b"one")
    os.fsync(log)
    back_up(lab)
    os.write(log, b"two")
    os.close(log)
    restore(lab)
    # A rename fails if it begins before its host has learned of the restore.
    assert attempt(read_file, lab.path(1, "run/log"), seconds=60) == b"one"
    renames = [attempt(os.rename, lab.path(1, "run"), lab.path(1, "old"), seconds=60) for _ in range(2)]
    expect(is_io_error(renames[0]) and renames[1] is None, f"two renames give {renames}")
    assert read_file(lab.path(1, "old/log")) == b"one"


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


def test_a_file_that_two_hosts_had_half_written_fails_its_sync_unless_they_only_append(lab: Lab) -> None:
    lab.up()
    flags = {"checkpoint": 0, "log": os.O_APPEND}
    files = [
        os.open(path, os.O_WRONLY | os.O_CREAT | flags[name]) for name in flags for path in lab.paths(name)
    ]

    def write_slices(first: int) -> None:
        for number, file in enumerate(files):
            os.pwrite(file, b"a" * 100, (first + number % 2) * 100)
            os.fsync(file)

    write_slices(0)
    # This leaves neither file an owner.
    assert [len(read_file(lab.path(0, name))) for name in flags] == [200, 200]
    back_up(lab)
    write_slices(2)
    for file in files:
        os.close(file)
    listed = restore(lab)
    failing = [name for name in flags if is_io_error(attempt(sync, lab.path(1, name), seconds=60))]
    expect(failing == ["checkpoint"] and "/checkpoint" in listed, f"syncs fail for {failing}, of {listed}")


def test_a_half_written_file_is_not_published_with_its_directory(lab: Lab) -> None:
    lab.up()
    lab.path(0, "draft").mkdir()
    os.write(file := os.open(lab.path(0, "draft/shard"), os.O_WRONLY | os.O_CREAT), b"a" * MIB)
    os.fsync(file)
    back_up(lab)
    os.write(file, b"a" * 5 * MIB)
    os.close(file)
    restore(lab)
    assert attempt(os.listdir, lab.path(1, "draft"), seconds=60) == ["shard"]
    moved = attempt(shutil.move, lab.path(1, "draft"), lab.path(1, "final"), seconds=60)
    expect(isinstance(moved, OSError), "the short shard is published")


def test_a_backup_knows_the_files_that_are_opened_while_it_reads(lab: Lab) -> None:
    lab.up()
    # These make the log three pages long.
    for number in range(400):
        write_file(lab.path(0, f"filler-{number}"), b"")
        os.setxattr(lab.path(0, f"filler-{number}"), "user.filler", os.urandom(60_000))
    (backups := lab.scratch / "backups").mkdir()

    def stop_a_backup_after_its_first_page() -> Command | None:
        backup = lab.spawn(lab.binary, "backup", lab.directory, "--to", backups / "backup")
        written = 0
        while not written and not backup.has_ended(0.001):
            with suppress(FileNotFoundError):
                written = sum(it.stat().st_size for it in backups.iterdir() if it.name != "backup") // MIB
        if written:
            with suppress(ProcessLookupError):
                freeze(backup.pid)
                if any(it.stat().st_size < 10 * MIB for it in backups.iterdir() if it.name != "backup"):
                    return backup
                os.kill(backup.pid, signal.SIGCONT)
        assert backup.has_ended(60)
        return None

    backup = next(filter(None, (stop_a_backup_after_its_first_page() for _ in range(100))))
    here, there = lab.paths("checkpoint")
    os.write(file := os.open(here, os.O_WRONLY | os.O_CREAT), b"half")
    assert read_file(there) == b"half"
    os.kill(backup.pid, signal.SIGCONT)
    assert backup.has_ended(60)
    (backups / "backup").rename(lab.scratch / "backup")
    os.write(file, b"more")
    os.close(file)
    restore(lab)
    expect(is_io_error(outcome := attempt(sync, there, seconds=60)), f"a sync gives {outcome!r}")


def test_a_half_written_file_in_a_copy_of_the_store_does_not_sync_cleanly(lab: Lab) -> None:
    lab.up("--etcd")
    here, there = lab.paths("checkpoint")
    os.write(file := os.open(here, os.O_WRONLY | os.O_CREAT), b"a" * MIB)
    os.fsync(file)
    assert read_file(there) == b"a" * MIB
    back_up_the_store(lab)
    os.write(file, b"a" * 5 * MIB)
    os.close(file)
    restore_in_etcd(lab)
    expect(is_io_error(outcome := attempt(sync, there, seconds=60)), f"a sync gives {outcome!r}")


def test_a_copy_of_the_store_lets_no_short_file_be_published_and_spares_the_others(lab: Lab) -> None:
    lab.up("--etcd")
    lab.path(0, "draft").mkdir()
    # The bytes at the backup and after it.
    writes = {"draft/shard": (MIB, MIB), "boundary": (CHUNK, 10), "empty": (0, 10), "idle": (MIB, 0)}
    files = {name: os.open(lab.path(0, name), os.O_WRONLY | os.O_CREAT) for name in writes}
    for name, file in files.items():
        os.write(file, b"a" * writes[name][0])
        os.fsync(file)
        assert name == "draft/shard" or len(read_file(lab.path(1, name))) == writes[name][0]
    write_file(lab.path(0, "cut"), b"a" * MIB)
    os.truncate(lab.path(0, "cut"), 10)
    assert read_file(lab.path(1, "cut")) == b"a" * 10
    back_up_the_store(lab)
    for name, file in files.items():
        os.write(file, b"a" * writes[name][1])
        os.close(file)
    listed = sorted(restore_in_etcd(lab))
    expect(listed == ["/boundary", "/draft/shard", "/empty"], f"the restore lists {listed}")
    assert attempt(read_file, lab.path(1, "draft/shard"), seconds=60) == b"a" * MIB
    moved = attempt(shutil.move, lab.path(1, "draft"), lab.path(1, "final"), seconds=60)
    expect(isinstance(moved, OSError), "the short shard is published")
    assert lab.run("sync", lab.path(1, "draft/shard"), check=False).status != 0
    lab.path(1, "draft").rename(lab.path(1, "kept"))
    for name in ("kept/shard", "idle", "cut"):
        sync(lab.path(1, name))
