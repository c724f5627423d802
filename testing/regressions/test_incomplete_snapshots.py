"""A snapshot that lacks some writes says so, and names the files."""

import json
import os
import time
from pathlib import Path

import pytest
from harness import Lab, attempt, eventually, expect, read_file, wait_until, write_file
from test_lost_locks import is_eio
from test_mapped_stores import opened

INCOMPLETE = 6


def omissions(lab: Lab, tree: Path) -> dict[str, dict[str, bool]]:
    """For each snapshot, whether each of its incomplete files was left out."""
    rows = json.loads(lab.catena("snapshot", "list", tree, "--json").stdout)
    files = {row["name"]: (row.get("incomplete") or {"files": []})["files"] for row in rows}
    return {name: {file["path"]: file["is_left_out"] for file in listed} for name, listed in files.items()}


def make_tree(lab: Lab) -> Path:
    (tree := lab.path(0, "tree")).mkdir()
    (tree / "job").mkdir()
    for name in "job/log", "intact":
        write_file(tree / name, b"synced")
    return tree


@pytest.mark.parametrize("dropped_by", ["the snapshot", "an earlier read"])
def test_the_command_names_the_files_whose_dropped_writes_a_snapshot_lacks(lab: Lab, dropped_by: str) -> None:
    lab.up()
    tree = make_tree(lab)
    for name in "tree/job/log", "outside":
        os.pwrite(opened(lab.path(1, name)), b"unsynced", 6)
    lab.kill("mount-1")
    if dropped_by == "an earlier read":
        assert [read_file(tree / "job/log"), read_file(lab.path(0, "outside"))] == [b"synced", b""]
    created = lab.catena("snapshot", "create", tree, "first", check=False)
    expect(created.status == INCOMPLETE and "job/log" in created.stderr, f"the command gives {created}")
    assert read_file(tree / ".snapshots/first/job/log") == b"synced"
    lab.kill("meta-0")
    lab.do("start", "meta-0")
    restored = lab.catena("snapshot", "restore", tree / ".snapshots/first", lab.path(0, "copy"), check=False)
    expect(restored.status == INCOMPLETE and "job/log" in restored.stderr, f"a restore gives {restored}")
    lab.catena("snapshot", "restore", tree / ".snapshots/first/intact", lab.path(0, "intact"))
    expect(is_eio(attempt(os.fsync, opened(tree / "job/log"))), "the snapshot has used up the file's error")
    lab.catena("snapshot", "create", tree, "second")
    found = omissions(lab, tree)
    expect(found == {"first": {"job/log": False}, "second": {}}, f"the list has {found}")


def test_a_schedule_records_a_silent_hosts_files_and_keeps_their_last_snapshot(lab: Lab) -> None:
    lab.up()
    tree = make_tree(lab)
    lab.catena("snapshot", "schedule", tree, "--every", "10s", "--keep", 1)
    wait_until(lambda: omissions(lab, tree) and 1 < time.time() % 10 < 5, "no snapshot is due")
    os.pwrite(writer := opened(lab.path(1, "tree/job/log")), b" and more", 6)
    lab.do("cut", "mount-1")
    (complete,), seen = omissions(lab, tree), set()

    def has_gone_on() -> bool:
        seen.update(found := omissions(lab, tree))
        return len(seen) >= 3 and list(found.values()) == [{}, {"job/log": True}]

    expect(eventually(has_gone_on, 60), f"the snapshots are {omissions(lab, tree)}")
    expect(read_file(tree / ".snapshots" / complete / "job/log") == b"synced", "the file is in no snapshot")
    expect(
        eventually(lambda: "snapshot is incomplete" in lab.admin("status", check=False).stdout, 20),
        "no warning",
    )
    expect("is incomplete" in lab.catena("snapshot", "schedule", tree).stdout, "the schedule does not warn")
    newest = tree / ".snapshots" / list(omissions(lab, tree))[-1]
    found = attempt(lambda: (os.listdir(newest / "job"), read_file(newest / "intact")))
    expect(found == (["log"], b"synced") or not newest.exists(), f"the newest snapshot has {found}")
    lab.admin("fsck")
    lab.do("heal", "mount-1")
    expect(attempt(os.fsync, writer, seconds=60) is None, "the schedule has cost the host its writes")
    expect(eventually(lambda: list(omissions(lab, tree).values()) == [{}], 40), "incomplete snapshots stay")
    assert read_file(tree / "job/log") == b"synced and more"


def test_a_restore_by_any_name_of_an_incomplete_file_says_so(lab: Lab) -> None:
    lab.up()
    tree = make_tree(lab)
    os.link(tree / "job/log", tree / "link")
    os.pwrite(opened(lab.path(1, "tree/link")), b"unsynced", 6)
    lab.kill("mount-1")
    assert lab.catena("snapshot", "create", tree, "first", check=False).status == INCOMPLETE
    for number, name in enumerate(["job/log", "link"]):
        source, copy = tree / ".snapshots/first" / name, lab.path(0, f"copy-{number}")
        restored = lab.catena("snapshot", "restore", source, copy, check=False)
        expect(restored.status == INCOMPLETE, f"a restore of {name} gives {restored}")


def test_a_restore_leaves_out_a_save_that_lacks_dropped_writes_but_not_a_log(lab: Lab) -> None:
    lab.up()
    tree = make_tree(lab)
    write_file(tree / "save", b"half")
    os.pwrite(opened(lab.path(1, "tree/save")), b"unsynced", 4)
    os.write(os.open(lab.path(1, "tree/job/log"), os.O_WRONLY | os.O_APPEND), b"unsynced")
    lab.kill("mount-1")
    assert lab.catena("snapshot", "create", tree, "first", check=False).status == INCOMPLETE
    (tree / "save").write_bytes(b"saved again")
    (tree / "job/log").unlink()
    lab.kill("meta-0")
    lab.do("start", "meta-0")

    for destination in tree, lab.path(0, "copy"):
        restored = lab.catena(
            "snapshot", "restore", tree / ".snapshots/first", destination, "--replace", check=False
        )
        expect("save was left out" in restored.stderr, f"a restore gives {restored}")
        expect(read_file(destination / "job/log") == b"synced", "the log is not restored")
    expect(read_file(tree / "save") == b"saved again", "a short file has replaced a good one")
    expect(not lab.path(0, "copy/save").exists(), "a short file is restored as a good one")


def test_a_file_that_a_schedule_left_out_keeps_its_name_and_gives_an_error(lab: Lab) -> None:
    lab.up()
    tree = make_tree(lab)
    os.pwrite(opened(lab.path(1, "tree/job/log")), b" and more", 6)
    lab.kill("mount-1")
    wait_until(lambda: "session has expired" in lab.log("meta-0"), "the host's lease ends")
    lab.catena("snapshot", "schedule", tree, "--every", "1h", "--keep", 2)
    wait_until(lambda: omissions(lab, tree), "the schedule runs")
    snapshot = tree / ".snapshots" / min(omissions(lab, tree))
    expect(os.listdir(snapshot / "job") == ["log"], "the listing looks complete")
    in_volume = f"/{snapshot.relative_to(lab.path(0))}/job/log"
    reads = [
        attempt(read_file, snapshot / "job/log"),
        attempt(lab.package().CatenaFileSystem().cat_file, in_volume),
    ]
    expect(all(map(is_eio, reads)), f"a mount and the package read {reads}")
    opening = attempt(os.open, snapshot / "job/log", os.O_RDONLY)
    expect(is_eio(opening), "the file opens, so `cp` would empty its destination")

    restored = lab.catena("snapshot", "restore", snapshot, lab.path(0, "copy"), check=False)
    expect(restored.status == INCOMPLETE and "job/log" in restored.stderr, f"a restore gives {restored}")
    assert (read_file(lab.path(0, "copy/intact")), os.listdir(lab.path(0, "copy/job"))) == (b"synced", [])
    write_file(lab.path(0, "copy/job/log"), b"good")
    replaced = lab.catena("snapshot", "restore", snapshot, lab.path(0, "copy"), "--replace", check=False)
    expect(replaced.status == INCOMPLETE, f"a restore with --replace gives {replaced}")
    expect(read_file(lab.path(0, "copy/job/log")) == b"good", "a good file is replaced")
    lab.admin("fsck")


def test_a_schedule_keeps_a_damaged_files_last_good_version_after_a_restore(lab: Lab) -> None:
    def back_up_between_two_runs() -> bool:
        write_file(tree / "table", b"good")
        earlier = set(omissions(lab, tree))
        wait_until(lambda: len(now := set(omissions(lab, tree))) == 1 and now != earlier, "the schedule runs")
        before = set(omissions(lab, tree))
        write_file(tree / "table", b"in the backup")
        lab.admin("backup", "--to", backup)
        write_file(tree / "table", b"overwritten", 0)
        return set(omissions(lab, tree)) == before

    def has_run_twice() -> bool:
        seen.update(omissions(lab, tree))
        return len(seen) >= known + 2

    lab.up()
    tree, backup, store = make_tree(lab), lab.scratch / "backup", lab.flag("meta-0", "--store")
    write_file(tree / "table", b"good")
    lab.catena("snapshot", "schedule", tree, "--every", "10s", "--keep", 1)
    wait_until(back_up_between_two_runs, "the file is overwritten before another snapshot has it", 120)
    lab.kill("meta-0")
    assert "/table" in lab.admin("restore volume", "--from", backup, "--store", store, "--replace").stdout
    lab.do("start", "meta-0")
    wait_until(lambda: lab.admin("restore finish", check=False).status == 0, "the restore is finished", 60)
    known = len(seen := set(omissions(lab, tree)))
    wait_until(has_run_twice, "the schedule goes on", 60)
    assert is_eio(attempt(read_file, tree / "table"))
    versions = [attempt(read_file, tree / ".snapshots" / name / "table") for name in omissions(lab, tree)]
    expect(b"good" in versions, f"the snapshots have {versions}")
    expect(len(versions) <= 3, f"the schedule has kept {len(versions)} snapshots")
