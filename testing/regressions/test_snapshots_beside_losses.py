"""A snapshot that cannot give a file back neither passes for complete nor displaces one that can."""

import os

import pytest
from harness import Lab, attempt, eventually, expect, in_thread, read_file, wait_until, write_file
from test_chains_that_are_down import ONE_COPY, up_with_witnesses
from test_incomplete_snapshots import omissions
from test_lost_locks import is_eio


def test_a_schedule_keeps_its_snapshots_while_the_files_new_versions_are_on_dead_chains(lab: Lab) -> None:
    def save(version: bytes) -> None:
        for number in range(24):
            write_file(tree / str(number), version)

    up_with_witnesses(lab, ONE_COPY)
    (tree := lab.path(0, "tree")).mkdir()
    save(b"old")
    lab.catena("snapshot", "schedule", tree, "--every", "10s", "--keep", 2)
    wait_until(lambda: omissions(lab, tree), "the schedule runs")
    save(b"new")
    lab.kill("storage-0")
    wait_until(lambda: lab.status().get("unavailable"), "chains are unavailable")
    oldest = min(omissions(lab, tree))
    expect(not eventually(lambda: oldest not in omissions(lab, tree), 55), "the oldest snapshot is deleted")


def test_a_snapshot_in_which_a_file_is_in_doubt_does_not_pass_for_complete(lab: Lab) -> None:
    lab.up(mounts=1)
    tree, backup, store = lab.path(0, "tree"), lab.scratch / "backup", lab.flag("meta-0", "--store")
    tree.mkdir()
    for name in "table", "cut", "intact":
        write_file(tree / name, b"in the backup")
    lab.admin("backup", "--to", backup)
    for size in 2, 3:
        os.truncate(tree / "cut", size)
    write_file(tree / "table", b"overwritten", 0)
    lab.kill("meta-0")
    assert "/table" in lab.admin("restore volume", "--from", backup, "--store", store, "--replace").stdout
    lab.do("start", "meta-0")
    wait_until(lambda: lab.admin("restore finish", check=False).status == 0, "the restore is finished")
    wait_until(lambda: is_eio(attempt(read_file, tree / "table")), "the file is in doubt")
    created = lab.catena("snapshot", "create", tree, "first", check=False)
    expect(created.status == 6, f"the command gives {created}")
    named = {name for name in ("table", "cut", "intact") if f" {name}: " in created.stderr}
    expect(named == {"table", "cut"}, f"the command names {named}")
    for name in named:
        write_file(tree / name, b"rewritten")
    lab.catena("snapshot", "create", tree, "second")


@pytest.mark.parametrize("waiting", ["in the change", "in the walk"])
def test_a_deletion_that_waited_through_a_restore_leaves_the_only_snapshot(lab: Lab, waiting: str) -> None:
    lab.up()
    backup, store = lab.scratch / "backup", lab.flag("meta-0", "--store")
    # A host must ask meta about a name that it has never looked up.
    (tree := lab.path(1 if waiting == "in the walk" else 0, "tree")).mkdir()
    write_file(tree / "table", b"rows")
    lab.catena("snapshot", "create", tree, "old")
    lab.admin("backup", "--to", backup)
    lab.catena("snapshot", "create", tree, "new")
    assert set(omissions(lab, tree)) == {"old", "new"}
    lab.kill("meta-0")
    deletion = in_thread(lambda: lab.catena("snapshot", "delete", lab.path(0, "tree"), "old", check=False))
    lab.admin("restore volume", "--from", backup, "--store", store, "--replace")
    lab.do("start", "meta-0")
    outcome = deletion.result(60)
    expect(set(omissions(lab, tree)) == {"old"}, f"the deletion gives {outcome}")
    expect(outcome.status != 0, "the deletion reports no error")
    lab.catena("snapshot", "delete", lab.path(0, "tree"), "old")
    assert not omissions(lab, tree)
