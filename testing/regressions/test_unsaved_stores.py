"""No file is published without the stores to its mappings."""

import os

import pytest
from harness import PAGE, Lab, Mapping, attempt, expect, known_issue, read_file, wait_until, write_file
from test_lost_locks import is_eio, partition
from test_mapped_stores import opened


def mapped_shard(lab: Lab, name: str, is_old: bool = False) -> Mapping:
    """Stores to a new file on the first host. An old one is mapped under a cached lease."""
    here, there = lab.paths(f"{name}/shard")
    here.parent.mkdir()
    write_file(there, bytes(PAGE))
    if is_old:
        os.utime(there, (1, 1))
    (mapping := Mapping(opened(here), PAGE)).store(0, b"stored")
    return mapping


@pytest.mark.parametrize("then", ["nothing", "failover"])
def test_a_dead_hosts_writable_mapping_keeps_its_file_from_being_published(lab: Lab, then: str) -> None:
    lab.up()
    for name in "new", "old", "emptied":
        mapped_shard(lab, name, is_old=name == "old")
    lab.kill("mount-0")
    if then == "failover":
        lab.kill("meta-0")
        lab.do("start", "meta-0")
    write_file(lab.path(1, "emptied/shard"), b"saved again")
    for name in "new", "old/shard":
        outcome = attempt(os.rename, lab.path(1, name), lab.path(1, "final"))
        expect(is_eio(outcome), f"the rename of {name} gives {outcome}")
    expect(
        attempt(os.rename, lab.path(1, "emptied"), lab.path(1, "final")) is None,
        "the loss outlives its bytes",
    )


@pytest.mark.parametrize("renamer", [0, 1])
def test_a_directorys_rename_saves_the_stores_below_it(lab: Lab, renamer: int) -> None:
    lab.up()
    for name in "new", "old":
        mapped_shard(lab, name, is_old=name == "old")
        os.rename(lab.path(renamer, name), lab.path(renamer, f"{name}.final"))
    lab.kill("mount-0")
    found = [read_file(lab.path(1, f"{name}.final/shard"), 0, 6) for name in ("new", "old")]
    expect(found == [b"stored"] * 2, f"the files have {found}")


def test_a_mapper_that_was_only_cut_off_leaves_no_error(lab: Lab) -> None:
    lab.up()
    mapped_shard(lab, "draft")
    with partition(lab):
        wait_until(lambda: "session has expired" in lab.log("meta-0"), "the host's lease ends")
    expect(attempt(os.rename, lab.path(1, "draft"), lab.path(1, "final")) is None, "the rename fails")
    expect(read_file(lab.path(1, "final/shard"), 0, 6) == b"stored", "the stores are lost")


def test_other_hosts_hear_of_stores_that_a_crash_of_the_serving_process_has_dropped(lab: Lab) -> None:
    lab.up()
    mapped_shard(lab, "draft").unmap()
    lab.crash("mount-0")
    os.listdir(lab.path(0))
    synced = attempt(os.fsync, opened(shard := lab.path(1, "draft/shard")))
    found = read_file(shard, 0, 6)
    expect(found == b"stored" or is_eio(synced), f"the sync gives {synced}, and the file has {found!r}")


@known_issue("directory-rename-ignores-losses")
def test_a_sync_reports_a_dead_hosts_stores(lab: Lab) -> None:
    lab.up()
    mapped_shard(lab, "draft")
    lab.kill("mount-0")
    synced = attempt(os.fsync, opened(shard := lab.path(1, "draft/shard")))
    found = read_file(shard, 0, 6)
    expect(found == b"stored" or is_eio(synced), f"the sync gives {synced}, and the file has {found!r}")
