"""No file is published without the stores to its mappings."""

import fcntl
import os
import shutil
import time
from pathlib import Path

import pytest
from harness import PAGE, Lab, Mapping, attempt, expect, known_issue, read_file, wait_until, write_file
from test_finalising import finalise, format_level, start_unfinalised
from test_incomplete_snapshots import omissions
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


@pytest.mark.skip_silent_witnesses
def test_a_successor_inherits_the_registration_of_its_mappings(lab: Lab) -> None:
    lab.up()
    mapped_shard(lab, "draft")
    # The successor cannot save the stores.
    lab.each("pause", *lab.servers())
    lab.crash("mount-0")
    os.listdir(lab.path(0))
    lab.kill("mount-0")
    lab.each("resume", *lab.servers())
    moved = attempt(os.rename, lab.path(1, "draft"), final := lab.path(1, "final"))
    is_saved = moved is None and read_file(final / "shard", 0, 6) == b"stored"
    expect(is_eio(moved) or is_saved, f"the rename gives {moved}, and the stores are lost")


def test_a_sync_reports_a_dead_hosts_stores(lab: Lab) -> None:
    lab.up()
    for name in "new", "old":
        mapped_shard(lab, name, is_old=name == "old")
    shards = {name: opened(lab.path(1, f"{name}/shard")) for name in ("new", "old")}
    lab.kill("mount-0")
    for name, shard in shards.items():
        expect(is_eio(synced := attempt(os.fsync, shard)), f"the sync of the {name} file gives {synced}")
        expect(attempt(os.fsync, shard) is None, f"the second sync of the {name} file fails")


def test_a_writers_sync_or_close_reports_a_dead_hosts_stores_unless_it_has_replaced_them(lab: Lab) -> None:
    lab.up()
    for name in "sync", "close", "cut", "rewrite":
        mapping = mapped_shard(lab, name)
        # The write has the page written back and dropped, so meta hears of the stores before the next one.
        write_file(lab.path(1, f"{name}/shard"), b"w", PAGE - 1)
        mapping.store(0, b"second")
    lab.kill("mount-0")
    shards = {name: opened(lab.path(1, f"{name}/shard")) for name in ("sync", "close", "cut", "rewrite")}
    for name in "sync", "close":
        os.pwrite(shards[name], b"tail", 9)
    os.ftruncate(shards["cut"], 9)
    os.pwrite(shards["rewrite"], b"n" * PAGE, 0)
    outcomes = {name: attempt(os.fsync if name == "sync" else os.close, it) for name, it in shards.items()}
    outcomes["rename"] = attempt(os.rename, lab.path(1, "rewrite"), lab.path(1, "final"))
    failed = {name: is_eio(outcome) for name, outcome in outcomes.items() if outcome is not None}
    expect(failed == {"sync": True, "close": True, "cut": True}, f"the calls give {outcomes}")


def test_the_sync_of_a_host_that_has_only_loaded_reports_a_dead_hosts_stores(lab: Lab) -> None:
    lab.up()
    for name in "new", "old":
        mapped_shard(lab, name, is_old=name == "old")
    lab.kill("mount-0")
    for name in "new", "old":
        shard = opened(lab.path(1, f"{name}/shard"))
        assert Mapping(shard, PAGE).load(0, 6) == bytes(6)
        expect(is_eio(synced := attempt(os.fsync, shard)), f"the sync of the {name} file gives {synced}")


def test_a_writer_hears_nothing_of_a_dead_host_that_has_only_loaded_zeros(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("database")
    write_file(there, bytes(PAGE))
    assert Mapping(opened(here), PAGE, writable=False).load(0, 1) == bytes(1)
    lab.kill("mount-0")
    expect((outcome := attempt(write_file, there, b"commit", 0, seconds=60)) is None, f"it gives {outcome!r}")


@known_issue("close-reports-a-loss-that-was-rewritten")
def test_a_file_that_lost_its_first_stores_is_published_once_it_has_been_rewritten(lab: Lab) -> None:
    lab.up()
    mapped_shard(lab, "draft")
    lab.kill("mount-0")
    write_file(lab.path(1, "draft/shard"), b"n" * PAGE, 0)
    outcome = attempt(os.rename, lab.path(1, "draft"), lab.path(1, "final"))
    expect(outcome is None, f"the rename gives {outcome}")


@known_issue("directory-rename-ignores-losses")
def test_a_writers_sync_reports_a_dead_hosts_first_stores(lab: Lab) -> None:
    lab.up()
    mapped_shard(lab, "draft")
    lab.kill("mount-0")
    os.pwrite(shard := opened(lab.path(1, "draft/shard")), b"tail", 9)
    expect(is_eio(synced := attempt(os.fsync, shard)), f"the sync gives {synced}")


@known_issue("directory-rename-ignores-losses")
def test_a_mappers_sync_reports_a_dead_hosts_stores(lab: Lab) -> None:
    lab.up()
    mapped_shard(lab, "draft")
    own = Mapping(shard := opened(lab.path(1, "draft/shard")), PAGE)
    lab.kill("mount-0")
    own.store(8, b"own")
    expect(is_eio(synced := attempt(os.fsync, shard)), f"the sync gives {synced}")


def test_a_host_syncs_its_own_stores_after_another_mappers_death(lab: Lab) -> None:
    lab.up()
    mapped_shard(lab, "draft")
    own = Mapping(opened(lab.path(1, "draft/shard")), PAGE)
    lab.kill("mount-0")
    own.store(8, b"own")
    expect((synced := attempt(own.sync)) is None, f"the sync gives {synced}")
    expect(is_eio(attempt(os.rename, lab.path(1, "draft"), lab.path(1, "final"))), "the shard is published")


def test_a_sync_saves_another_hosts_stores(lab: Lab) -> None:
    lab.up()
    for name in "new", "old":
        mapped_shard(lab, name, is_old=name == "old")
        os.fsync(os.open(lab.path(1, f"{name}/shard"), os.O_RDONLY))
    lab.kill("mount-0")
    found = [read_file(lab.path(1, f"{name}/shard"), 0, 6) for name in ("new", "old")]
    expect(found == [b"stored"] * 2, f"the files have {found}")


def test_only_a_lasting_shared_lock_makes_a_mapping_count_as_shared_memory(lab: Lab) -> None:
    lab.up()
    for name in "alive", "unlocked", "exclusive", "shared":
        write_file(lab.path(1, name), bytes(PAGE))
        fcntl.lockf(file := opened(lab.path(0, name)), fcntl.LOCK_EX, 1)
        Mapping(file, PAGE).store(0, b"stored")
        if name != "exclusive":
            fcntl.lockf(file, fcntl.LOCK_SH if name == "shared" else fcntl.LOCK_UN, 1)
        Mapping(file, PAGE).store(0, b"second")
    os.rename(lab.path(1, "alive"), final := lab.path(1, "final"))
    lab.kill("mount-0")
    wait_until(lambda: "session has expired" in lab.log("meta-0"), "the host's lease ends")

    expect(read_file(final, 0, 6) == b"second", "the rename has not saved a living host's stores")
    for name in "unlocked", "exclusive", "shared":
        outcome = attempt(os.rename, lab.path(1, name), final)
        expect(is_eio(outcome) == (name != "shared"), f"the rename of the {name} file gives {outcome}")


def test_a_dead_hosts_loads_fail_one_call_and_its_stores_every_call(lab: Lab) -> None:
    lab.up()
    lab.path(0, "tree").mkdir()
    loaded = ["moved", "synced", "below", "padded", "finished"]
    stored = ["blank", "flushed", "slice", "log", "rows"]
    paths = {name: lab.path(1, f"tree/{name}/shard") for name in loaded + stored}
    for name, path in paths.items():
        path.parent.mkdir()
        write_file(path, bytes(PAGE) if name in ("blank", "slice", "log") else b"d" * PAGE)
    # A narrow row of zeros counts as unfilled only in a gap of a file that has changed lately.
    write_file(paths["padded"], bytes(128), 0)
    for name in "rows", "finished":
        os.truncate(paths[name], 0)
        write_file(paths[name], b"d" * (PAGE - 128), 128)
    os.utime(paths["finished"], (1, 1))
    for name in paths:
        file = os.open(lab.path(0, f"tree/{name}/shard"), os.O_RDWR | os.O_APPEND * (name == "log"))
        if name == "slice":
            fcntl.lockf(file, fcntl.LOCK_EX, PAGE)
        elif name == "log":
            os.write(file, bytes(9))
        (mapping := Mapping(file, PAGE)).load(0, 1)
        if name == "flushed":
            mapping.store(0, b"first")
            mapping.sync()
            # A page read waits until meta has heard of that.
            os.pwrite(file, b"d", PAGE)
            Mapping(file, PAGE, PAGE).load(0, 1)
        if name in stored:
            mapping.store(0, b"stored")
    lab.kill("mount-0")
    wait_until(lambda: "session has expired" in lab.log("meta-0"), "the host's lease ends")

    def move(path: Path) -> list[bool]:
        return [is_eio(attempt(os.rename, path, path.with_suffix(".final"))) for _ in range(2)]

    lab.catena("snapshot", "create", lab.path(1, "tree"), "taken", check=False)
    lacking = set(omissions(lab, lab.path(1, "tree"))["taken"])
    expect(lacking == {f"{name}/shard" for name in stored}, f"the snapshot lacks {lacking}")
    for name in stored:
        expect(move(paths[name].parent) == [True, True], f"the {name} file is published")
    expect(move(paths["moved"]) == move(paths["below"].parent) == [True, False], "not one rename fails")
    for name in "padded", "finished":
        expect(move(paths[name]) == [True, False], f"the zeros of the {name} file are taken for blank rows")
    synced = [is_eio(attempt(os.fsync, opened(paths["synced"]))) for _ in range(2)]
    expect(synced + move(paths["synced"])[:1] == [True, False, False], "not one sync fails")


@known_issue("reader-of-zeros-counts-as-storing")
def test_a_dead_reader_of_a_padded_shard_leaves_snapshots_complete(lab: Lab) -> None:
    lab.up()
    (tree := lab.path(1, "tree")).mkdir()
    write_file(tree / "shard", bytes(PAGE) + b"t" * PAGE)
    Mapping(opened(lab.path(0, "tree/shard")), 2 * PAGE).load(0, 1)
    lab.kill("mount-0")
    taken = lab.catena("snapshot", "create", tree, "taken", check=False)
    expect(taken.status == 0, f"the command gives {taken}")


@known_issue("reader-of-zeros-counts-as-storing")
def test_a_dead_host_that_only_called_sendfile_fails_no_rename(lab: Lab) -> None:
    lab.up()
    write_file(shard := lab.path(1, "shard"), b"t" * PAGE)
    assert os.sendfile(os.pipe()[1], opened(lab.path(0, "shard")), 0, 8) == 8
    lab.kill("mount-0")
    expect(
        (outcome := attempt(os.rename, shard, lab.path(1, "final"))) is None, f"the rename gives {outcome!r}"
    )


@known_issue("alternate-rows-passed-for-loads")
def test_a_move_does_not_publish_a_file_without_a_dead_hosts_first_change_in_place(lab: Lab) -> None:
    lab.up()
    write_file(draft := lab.path(1, "draft"), b"d" * PAGE)
    Mapping(opened(lab.path(0, "draft")), PAGE).store(0, b"stored")
    lab.kill("mount-0")
    moved = attempt(shutil.move, draft, final := lab.path(1, "final"))
    expect(is_eio(moved) or read_file(final, 0, 6) == b"stored", "the file is published without the store")


@pytest.mark.parametrize("is_written_back", [False, True])
def test_other_hosts_hear_of_the_stores_that_a_returning_host_drops(lab: Lab, is_written_back: bool) -> None:
    lab.up()
    mapping = mapped_shard(lab, "draft")
    if is_written_back:
        mapping.unmap()
    shard = lab.path(1, "draft/shard")
    with partition(lab):
        # This takes the host's lease.
        os.pwrite(opened(shard), b"tail", 9)
    moved = attempt(os.rename, shard, final := lab.path(1, "final"))
    expect(is_eio(moved) or read_file(final, 0, 6) == b"stored", "the file is published without the stores")


# A node asks for the format level every 2 s. A host then registers its mappings, with no page read.
LEVEL_HEARD_SECONDS = 5


@pytest.mark.parametrize("meta_hears", ["at any time", "after the host"])
def test_a_mapping_from_before_finalising_is_saved_by_a_rename(lab: Lab, meta_hears: str) -> None:
    start_unfinalised(lab)
    mapping = mapped_shard(lab, "draft")
    mapping.sync()
    if meta_hears == "after the host":
        lab.do("cut", "meta-0", "--from", "manager-0")
        lab.spawn(lab.binary, "upgrade", "finalise", lab.directory)
        wait_until(lambda: format_level(lab) == 8, "the manager has raised the level", 60)
        time.sleep(LEVEL_HEARD_SECONDS)
        lab.do("heal", "meta-0")
    finalise(lab)

    time.sleep(LEVEL_HEARD_SECONDS)
    mapping.store(0, b"second")
    os.rename(lab.path(1, "draft"), lab.path(1, "final"))
    lab.kill("mount-0")
    expect(read_file(lab.path(1, "final/shard"), 0, 6) == b"second", "the stores are lost")
