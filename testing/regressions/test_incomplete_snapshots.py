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
    expect(found == ([], b"synced") or not newest.exists(), f"the newest snapshot has {found}")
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
