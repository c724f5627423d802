"""What began before an upgrade was finalised gets the new format level's protection afterwards."""

import fcntl
import json
import os

from harness import (
    PAGE,
    Lab,
    Mapping,
    attempt,
    eventually,
    expect,
    known_issue,
    read_file,
    wait_until,
    write_file,
)
from test_lost_locks import is_eio
from test_mapped_stores import opened
from test_published_stores import UPDATER, USERS, lock_byte

DATA_LOST = 6


def start_unfinalised(lab: Lab) -> None:
    """Starts a cluster of the previous release, and moves every node to this one."""
    new = lab.use_previous_release()
    lab.up()
    lab.binary = new
    for node in "manager-0", "meta-0", *lab.servers(), "mount-0", "mount-1":
        lab.do("upgrade", node, "--binary", new)


def format_level(lab: Lab) -> int:
    return json.loads(lab.admin("upgrade status", "--json").stdout)["format_level"]


def finalise(lab: Lab) -> None:
    wait_until(lambda: lab.admin("upgrade finalise", check=False).status == 0, "the level is raised", 60)


def test_shared_memory_from_before_finalising_reports_its_updaters_death(lab: Lab) -> None:
    start_unfinalised(lab)
    write_file(lab.path(0, "shm"), bytes(PAGE))
    ours, theirs = map(opened, lab.paths("shm"))
    mapping = Mapping(ours, PAGE)
    for file in ours, theirs:
        lock_byte(file, fcntl.LOCK_SH, USERS)
    mapping.load(0, 1)
    for kind in fcntl.LOCK_EX, fcntl.LOCK_UN:
        lock_byte(ours, kind, UPDATER)
    finalise(lab)
    # The level comes with the chain table, which a write needs once its chain has changed.
    lab.kill("storage-0")
    write_file(lab.path(0, "other"), b"data")

    lock_byte(ours, fcntl.LOCK_EX, UPDATER)
    mapping.store(0, b"half")
    lab.kill("mount-0")
    outcome = attempt(lock_byte, theirs, fcntl.LOCK_EX, UPDATER)
    expect(is_eio(outcome), f"the next updater's lock gives {outcome}")


def test_the_status_reports_a_file_that_a_restore_lost_before_finalising(lab: Lab) -> None:
    start_unfinalised(lab)
    backup, store = lab.scratch / "backup", lab.flag("meta-0", "--store")
    write_file(lab.path(0, "file"), b"data" * PAGE)
    lab.admin("backup", "--to", backup)
    os.truncate(lab.path(0, "file"), 1)
    os.truncate(lab.path(0, "file"), 2)
    lab.kill("meta-0")
    listed = lab.admin("restore volume", "--from", backup, "--store", store, "--replace").stdout
    assert "/file" in listed
    lab.do("start", "meta-0")
    wait_until(lambda: lab.admin("restore finish", check=False).status == 0, "the restore is finished", 60)
    finalise(lab)
    lab.admin("accept", "--all", "--accept-zeros")
    assert is_eio(attempt(read_file, lab.path(1, "file")))
    wait_until(lambda: "doubt" not in lab.admin("status", check=False).stdout, "no file is in doubt")
    is_reported = eventually(lambda: lab.admin("status", check=False).status == DATA_LOST, 20)
    expect(is_reported, "the status reports no lost data")


@known_issue("older-loss-of-a-log-counts-as-a-saves")
def test_a_log_that_lost_its_tail_before_finalising_fails_one_rename_of_its_directory(lab: Lab) -> None:
    start_unfinalised(lab)
    (run := lab.path(0, "run")).mkdir()
    write_file(run / "log", b"synced")
    os.write(os.open(lab.path(1, "run/log"), os.O_WRONLY | os.O_APPEND), b"unsynced")
    lab.kill("mount-1")
    assert read_file(run / "log") == b"synced"
    lab.kill("meta-0")
    lab.do("start", "meta-0")
    finalise(lab)

    renames = [attempt(os.rename, run, lab.path(0, "old run")) for _ in range(2)]
    expect(None in renames, f"the renames give {renames}")
