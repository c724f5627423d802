"""Reads, syncs, renames, fsck and the status agree about a file that lacks bytes, whatever is done to it."""

import os
from pathlib import Path

from harness import CHUNK, MIB, Lab, attempt, eventually, expect, read_file, summary, wait_until, write_file
from harness.older_copies import expect_contents, has_doubts, is_io_error, listed, lose
from test_accepted_losses import NEW, OLD, lose_an_append, reports_lost_files
from test_restores import back_up, stored_bytes


def restore(lab: Lab) -> list[str]:
    """Returns the damaged files."""
    store = lab.flag("meta-0", "--store")
    lab.kill("meta-0")
    restored = lab.admin("restore volume", "--from", lab.scratch / "backup", "--store", store, "--replace")
    lab.do("start", "meta-0")
    return restored.stdout.split()


def sync(path: Path) -> None:
    file = os.open(path, os.O_RDONLY)
    try:
        os.fsync(file)
    finally:
        os.close(file)


def expect_loss(lab: Lab, name: str) -> None:
    """Checks before and after fsck, which may add or remove the record of the loss."""
    path = lab.path(1, name)
    assert is_io_error(attempt(read_file, path))
    for when in "before", "after":
        expect(eventually(lambda: reports_lost_files(lab)), f"{when} fsck, the status reports no loss")
        expect(eventually(lambda: is_io_error(attempt(sync, path))), f"{when} fsck, {name} can be synced")
        outcome = attempt(path.rename, lab.path(1, "published"))
        expect(is_io_error(outcome), f"{when} fsck, the rename of {name} gives {summary(outcome)}")
        expect(f"/{name}" in listed(lab, "missing"), f"fsck does not list {name}")


def test_accepting_a_file_that_a_job_has_open_records_its_lost_end(lab: Lab) -> None:
    lab.up(cache_mib=0)
    file = os.open(lab.path(0, "draft"), os.O_WRONLY | os.O_CREAT)

    def append(data: bytes) -> None:
        os.write(file, data)
        os.fsync(file)

    append(OLD)
    lose(lab, lambda: append(NEW))
    assert lab.becomes_healthy()
    lab.admin("accept", "--all", "--accept-zeros")
    wait_until(lambda: not has_doubts(lab), "no file is in doubt")
    assert is_io_error(attempt(os.fsync, file))
    attempt(os.close, file)
    expect_loss(lab, "draft")


def test_a_loss_lasts_until_a_truncation_has_cut_all_of_it_off(lab: Lab) -> None:
    lose_an_append(lab, OLD)
    draft = lab.path(0, "draft")
    os.truncate(draft, len(OLD) + 1)
    expect_loss(lab, "draft")
    os.truncate(draft, len(OLD))
    expect(eventually(lambda: not reports_lost_files(lab)), "an intact file is reported")
    write_file(draft, NEW, len(OLD))
    expect_contents(lab.path(1, "draft"), OLD + NEW)


def test_a_file_that_ends_before_its_snapshots_loss_can_be_synced(lab: Lab) -> None:
    lose_an_append(lab, OLD)
    assert lab.catena("snapshot", "create", lab.path(0), "daily", check=False).status in (0, 6)
    os.truncate(lab.path(0, "draft"), len(OLD))
    outcome = attempt(sync, lab.path(1, "draft"))
    expect(outcome is None, f"the sync of an intact file gives {summary(outcome)}")
    expect(reports_lost_files(lab), "the snapshot's loss is not reported")


def test_a_restore_keeps_the_record_of_an_accepted_loss(lab: Lab) -> None:
    lose_an_append(lab, OLD)
    back_up(lab)
    expect(restore(lab) == ["/draft"], "the restore does not list the file")
    expect_loss(lab, "draft")


def test_a_write_does_not_hide_a_lost_last_chunk(lab: Lab) -> None:
    lab.up(cache_mib=0)
    write_file(file := lab.path(0, "file"), os.urandom(CHUNK + MIB))
    wait_until(lambda: stored_bytes(lab) >= 3 * (CHUNK + MIB), "the drives report both chunks")
    back_up(lab)
    os.truncate(file, CHUNK)
    wait_until(lambda: stored_bytes(lab) < 3 * CHUNK + MIB, "the last chunk is gone", 60)
    assert restore(lab) == ["/file"]
    attempt(write_file, file, b"header", 0)
    expect(read_file(lab.path(1, "file"), 0, 6) == b"header", "the intact chunk cannot be written")
    outcome = attempt(os.write, os.open(file, os.O_WRONLY | os.O_APPEND), b"line")
    expect(is_io_error(outcome), f"an append that cannot be stored gives {summary(outcome)}")
    expect_loss(lab, "file")


def test_the_status_reports_lost_bytes_that_only_a_snapshot_has(lab: Lab) -> None:
    lab.up(cache_mib=0)
    (tree := lab.path(0, "tree")).mkdir()
    write_file(file := tree / "file", os.urandom(MIB))
    back_up(lab)
    os.truncate(file, 1000)
    os.truncate(file, 1001)
    assert restore(lab) == ["/tree/file"]
    assert lab.catena("snapshot", "create", tree, "daily", check=False).status in (0, 6)
    file.unlink()
    assert is_io_error(attempt(read_file, tree / ".snapshots/daily/file"))
    expect(not eventually(lambda: not reports_lost_files(lab), 6), "the snapshot's loss is not reported")
    lab.catena("snapshot", "delete", tree, "daily")
    expect(eventually(lambda: not reports_lost_files(lab), 60), "a deleted snapshot is reported")


def test_a_damaged_file_neither_stops_a_snapshots_restore_nor_replaces_a_good_one(lab: Lab) -> None:
    lab.up(cache_mib=0)
    (step := lab.path(0, "tree/step")).mkdir(parents=True)
    for name in "damaged", "intact":
        write_file(step / name, OLD)
    os.link(step / "damaged", step / "link")
    back_up(lab)
    os.truncate(step / "damaged", 10)
    os.truncate(step / "damaged", 11)
    assert restore(lab)
    assert lab.catena("snapshot", "create", step.parent, "daily", check=False).status in (0, 6)
    write_file(step / "damaged", NEW)
    write_file(step / "intact", NEW)
    for destination, names in (lab.path(0, "copy"), ["intact"]), (step, ["damaged", "intact", "link"]):
        source = step.parent / ".snapshots/daily/step"
        done = lab.catena("snapshot", "restore", "--replace", source, destination, check=False)
        expect(done.status == 6 and f"{source}/damaged" in done.stderr, f"it says {done.stderr}")
        expect(sorted(os.listdir(destination)) == names, f"it leaves {os.listdir(destination)}")
        expect_contents(destination / "intact", OLD)
    expect_contents(step / "damaged", NEW)


def test_a_restore_serves_no_later_append_inside_a_sparse_files_zeros(lab: Lab) -> None:
    lab.up()
    path, data = lab.path(0, "sized"), b"d" * 100_000
    write_file(path, data)
    os.truncate(path, MIB)
    back_up(lab)
    os.truncate(path, len(data))
    write_file(path, b"later" * 10_000, len(data))
    restore(lab)
    found = attempt(read_file, lab.path(1, "sized"), seconds=60)
    expect(is_io_error(found) or found == data.ljust(MIB, b"\0"), f"the file has {summary(found)}")
