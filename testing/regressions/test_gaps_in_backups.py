"""What a backup or a snapshot has failed to record must cost a restore no file, and hide no short one."""

import json
import os
import shutil

import pytest
from harness import (
    CHUNK,
    MIB,
    Lab,
    attempt,
    eventually,
    expect,
    known_issue,
    read_file,
    summary,
    wait_until,
    write_file,
)
from harness.older_copies import is_io_error
from test_finalising import finalise, format_level, start_unfinalised
from test_incomplete_snapshots import INCOMPLETE
from test_lasting_losses import restore, sync
from test_restores import back_up, stored_bytes

COPIES = 3


def usage(lab: Lab) -> dict[str, object]:
    return json.loads(lab.admin("quota", "--json").stdout)[0]


def begin_save(lab: Lab, name: str) -> int:
    """Returns the descriptor of a file that has one synced chunk."""
    file = os.open(lab.path(0, name), os.O_WRONLY | os.O_CREAT)
    os.write(file, b"a" * CHUNK)
    os.fsync(file)
    return file


def finish_save(file: int) -> None:
    os.write(file, b"b" * CHUNK)
    os.close(file)


def replace(lab: Lab, name: str, chunks: int) -> None:
    """Renames a small file over one of this many chunks."""
    wait_until(lambda: stored_bytes(lab) >= COPIES * chunks * CHUNK, "the drives report the file")
    write_file(lab.path(0, "draft"), b"next")
    lab.path(0, "draft").rename(lab.path(0, name))


def expect_restore_to_report(lab: Lab, name: str) -> None:
    listed = restore(lab)
    outcome = attempt(sync, lab.path(1, name), seconds=60)
    expect(
        f"/{name}" in listed and is_io_error(outcome), f"a sync gives {outcome!r}, and {listed} are listed"
    )


def test_a_half_written_file_that_a_rename_has_since_replaced_does_not_pass_for_whole(lab: Lab) -> None:
    lab.up()
    file = begin_save(lab, "checkpoint")
    back_up(lab)
    read_file(lab.path(1, "checkpoint"))  # The later chunks get another generation.
    finish_save(file)
    # With two later chunks, the rename frees at least one.
    write_file(lab.path(0, "checkpoint"), b"c" * CHUNK, 2 * CHUNK)
    replace(lab, "checkpoint", 3)
    wait_until(lambda: stored_bytes(lab) < COPIES * 3 * CHUNK, "meta deletes what it does not keep", 60)
    lab.kill("meta-0")  # A new leader sweeps soon.
    lab.do("start", "meta-0")
    eventually(lambda: stored_bytes(lab) < COPIES * 2 * CHUNK, 5)
    expect_restore_to_report(lab, "checkpoint")


@known_issue("restore-vouches-for-a-replaced-half-file")
def test_a_file_that_was_empty_at_the_backup_and_has_been_deleted_does_not_pass_for_whole(lab: Lab) -> None:
    lab.up()
    file = os.open(lab.path(0, "checkpoint"), os.O_WRONLY | os.O_CREAT)
    back_up(lab)
    finish_save(file)
    wait_until(lambda: stored_bytes(lab) >= COPIES * CHUNK, "the drives report the file")
    lab.path(0, "checkpoint").unlink()
    wait_until(lambda: stored_bytes(lab) < CHUNK, "meta deletes its chunk", 60)
    expect_restore_to_report(lab, "checkpoint")


@pytest.mark.parametrize("leader", ["same", "new"])
def test_a_file_whose_writer_was_cut_off_at_the_backup_does_not_pass_for_whole(lab: Lab, leader: str) -> None:
    lab.up()
    file = begin_save(lab, "checkpoint")
    read_file(lab.path(1, "checkpoint"))  # The file has no owner now.
    lab.do("cut", "mount-0")
    wait_until(lambda: "session has expired" in lab.log("meta-0"), "the host's lease ends")
    if leader == "new":
        lab.kill("meta-0")
        lab.do("start", "meta-0")
        write_file(lab.path(1, "other"), b"")
    back_up(lab)
    lab.do("heal", "mount-0")
    finish_save(file)
    expect_restore_to_report(lab, "checkpoint")


def test_a_half_written_file_in_an_older_commands_backup_is_not_published(lab: Lab) -> None:
    new = lab.use_previous_release()
    old, lab.binary = lab.binary, new
    lab.up()
    lab.path(0, "draft").mkdir()
    file = begin_save(lab, "draft/shard")
    if lab.run(old, "backup", lab.directory, "--to", lab.scratch / "backup", check=False).status:
        back_up(lab)
    finish_save(file)
    restore(lab)
    assert attempt(os.listdir, lab.path(1, "draft"), seconds=60) == ["shard"]
    moved = attempt(shutil.move, lab.path(1, "draft"), lab.path(1, "final"), seconds=60)
    expect(isinstance(moved, OSError), "the short shard is published")


def test_a_replaced_file_is_restored_although_its_successor_has_been_renamed(lab: Lab) -> None:
    lab.up()
    write_file(lab.path(0, "latest"), old := b"a" * CHUNK)
    back_up(lab)
    replace(lab, "latest", 1)
    lab.path(0, "latest").rename(lab.path(0, "final"))
    wait_until(lambda: usage(lab)["files"] == 2, "only the root and the successor are left")
    lab.kill("meta-0")  # A new leader sweeps soon.
    lab.do("start", "meta-0")
    eventually(lambda: stored_bytes(lab) < MIB, 60)
    restore(lab)
    found = attempt(read_file, lab.path(1, "latest"), seconds=60)
    expect(found == old, f"the file reads {summary(found)}")


def test_a_short_save_in_a_snapshot_from_before_finalising_replaces_no_good_file(lab: Lab) -> None:
    start_unfinalised(lab)
    (tree := lab.path(0, "tree")).mkdir()
    write_file(tree / "save", b"half")
    os.pwrite(os.open(lab.path(1, "tree/save"), os.O_WRONLY), b"unsynced", 4)
    lab.kill("mount-1")
    assert lab.catena("snapshot", "create", tree, "first", check=False).status == INCOMPLETE
    write_file(tree / "save", b"saved again")
    finalise(lab)
    wait_until(lambda: usage(lab)["format_level"] == format_level(lab), "meta knows the level")
    lab.catena("snapshot", "restore", tree / ".snapshots/first", "--replace", check=False)
    found = attempt(read_file, tree / "save")
    expect(found == b"saved again", f"the good file now reads {summary(found)}")
