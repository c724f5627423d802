"""No call vouches for a file that lacks bytes, and no program publishes one in a roundabout way."""

import errno
import importlib
import os
import shutil
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import (
    MIB,
    Lab,
    Mapping,
    attempt,
    eventually,
    expect,
    in_thread,
    known_issue,
    read_file,
    summary,
    wait_until,
    write_file,
)
from test_lost_locks import is_eio
from test_mapped_stores import opened

SLICE = 34 * MIB
QUOTA = 16 * MIB


def sync(path: Path, flags: int = os.O_RDWR) -> None:
    descriptor = os.open(path, flags)
    try:
        os.fsync(descriptor)
    finally:
        attempt(os.close, descriptor)


def cut_and_close(path: Path) -> None:
    os.ftruncate(descriptor := opened(path), 1)
    os.close(descriptor)


def run(lab: Lab, *words: object) -> None:
    if lab.run(*words, check=False).status != 0:
        raise OSError(errno.EIO, "the command has failed")


def beside(path: Path) -> Path:
    return path.with_name(f"{path.name}.final")


def elsewhere(lab: Lab, shard: Path) -> Path:
    return lab.path(1, f"volume-1/{shard.parent.name}")


def retry_rename(path: Path) -> None:
    if attempt(os.rename, path, beside(path)) is not None:
        os.rename(path, beside(path))


def link_or_copy(lab: Lab, shard: Path) -> None:
    if attempt(os.link, shard, beside(shard)) is not None:
        run(lab, "cp", shard, beside(shard))


Call = Callable[[Lab, Path], object]
# Each is given a shard on the second host, in a directory of its own.
PUBLISHING: dict[str, Call] = {
    "rename": lambda _, shard: retry_rename(shard),
    "link, or else cp": link_or_copy,
    "rename of the directory": lambda _, shard: retry_rename(shard.parent),
    "shutil.move": lambda _, shard: shutil.move(shard, beside(shard)),
    "shutil.move of the directory": lambda _, shard: shutil.move(shard.parent, beside(shard.parent)),
    "mv to another volume": lambda lab, shard: run(lab, "mv", shard, elsewhere(lab, shard)),
    "mv of the directory to another volume": lambda lab, shard: run(
        lab, "mv", shard.parent, elsewhere(lab, shard)
    ),
}
SYNCING: dict[str, Call] = {
    "fsync": lambda _, shard: sync(shard),
    "fsync of a reader": lambda _, shard: sync(shard, os.O_RDONLY),
    "close": lambda _, shard: cut_and_close(shard),
}
READING: dict[str, Call] = {
    "read": lambda _, shard: read_file(shard),
    "copy": lambda _, shard: shutil.copyfile(shard, beside(shard)),
}


def nothing(lab: Lab, shards: list[Path]) -> None:
    for shard in shards:
        os.write(opened(shard), b"unsynced")


def dead_host(lab: Lab, shards: list[Path]) -> None:
    nothing(lab, shards)
    lab.kill("mount-0")


def crashed_mount(lab: Lab, shards: list[Path]) -> None:
    for shard in shards:
        write_file(shard, b"synced")
        os.pwrite(opened(shard), b"unsynced", 6)
    lab.crash("mount-0")


def set_quota(lab: Lab) -> None:
    lab.admin("quota", "--volume", 0, "--bytes", QUOTA)


def refused_stores(lab: Lab, shards: list[Path]) -> None:
    set_quota(lab)
    fill(lab.path(0, "filler"))
    for shard in shards:
        os.ftruncate(file := opened(shard), 2 * QUOTA)
        mapping = Mapping(file, 2 * QUOTA)
        os.close(file)
        mapping.store(2 * QUOTA - 6, b"stored")
        mapping.unmap()


def fill(path: Path) -> int:
    """Writes until the quota refuses, and closes the file as a finaliser does. Returns the size."""
    file = opened(path)
    while not isinstance(outcome := attempt(os.write, file, bytes(MIB)), OSError):
        assert os.fstat(file).st_size < 8 * QUOTA, "the quota does not hold"
    assert outcome.errno == errno.EDQUOT, outcome
    os.close(file)
    return path.stat().st_size


def refused_last_write(lab: Lab, shards: list[Path]) -> None:
    set_quota(lab)
    for shard in shards:
        fill(shard)


# A refused write never returned, so a sync has nothing to report.
# Refused stores are reported to nobody, so even reads fail.
FAILING_CALLS = {
    dead_host: PUBLISHING | SYNCING,
    crashed_mount: PUBLISHING | SYNCING,
    refused_stores: PUBLISHING | SYNCING | READING,
    refused_last_write: PUBLISHING,
    nothing: {},
}


@pytest.mark.parametrize("loss", FAILING_CALLS, ids=lambda loss: loss.__name__)
def test_each_call_that_vouches_for_a_file_fails_after_each_kind_of_loss(
    lab: Lab, loss: Callable[[Lab, list[Path]], None]
) -> None:
    lab.up("--volumes=2")
    calls = PUBLISHING | SYNCING | READING
    shards = {name: f"draft-{number}/shard" for number, name in enumerate(calls)}
    for shard in shards.values():
        lab.path(0, shard).parent.mkdir()
    loss(lab, [lab.path(0, shard) for shard in shards.values()])
    outcomes = {
        name: attempt(call, lab, lab.path(1, shards[name]), seconds=60) for name, call in calls.items()
    }
    failed = {name for name, outcome in outcomes.items() if isinstance(outcome, OSError)}
    expect(failed == FAILING_CALLS[loss].keys(), f"the calls give {outcomes}")


@pytest.mark.parametrize("renamer", [0, 1])
def test_a_directorys_rename_makes_the_files_below_it_durable(lab: Lab, renamer: int) -> None:
    lab.up()
    lab.path(0, "draft/deeper").mkdir(parents=True)
    shards = {name: os.urandom(MIB) for name in ("first", "deeper/second")}
    for name, data in shards.items():
        os.write(opened(lab.path(0, f"draft/{name}")), data)
    os.rename(lab.path(renamer, "draft"), lab.path(renamer, "final"))
    lab.crash("mount-0")
    for name, data in shards.items():
        found = attempt(read_file, lab.path(1, f"final/{name}"))
        expect(found == data, f"{name} has {summary(found)}")


@pytest.mark.parametrize("cure", ["sync", "save again"])
@pytest.mark.parametrize("renamer", [0, 1])
def test_a_file_whose_rename_was_refused_is_unreadable_until_it_is_cured(
    lab: Lab, renamer: int, cure: str
) -> None:
    lab.up()
    crashed_mount(lab, [lab.path(0, "draft")])
    paths, draft = lab.paths("draft"), lab.path(renamer, "draft")
    assert [read_file(path) for path in paths] == [b"synced"] * 2
    readers = [os.open(path, os.O_RDONLY) for path in paths]
    write_file(beside(draft), b"the last good one")
    expect(is_eio(attempt(shutil.move, draft, beside(draft))), "the file is published")
    expect(read_file(beside(draft)) == b"the last good one", "the copy has emptied its destination")
    expect(all(is_eio(attempt(os.pread, reader, 6, 0)) for reader in readers), "an open file can be read")
    expect('"draft" has lost writes' in lab.log(f"mount-{renamer}"), "the log does not name the file")
    expect(all(is_eio(attempt(read_file, path)) for path in paths), "the file can be read")
    lab.kill("meta-0")
    lab.do("start", "meta-0")
    expect(all(is_eio(attempt(read_file, path)) for path in paths), "a new leader lets it be read")
    if cure == "sync":
        lab.run("sync", draft, check=False)
    else:
        write_file(draft, b"synced")
    expect([attempt(read_file, path) for path in paths] == [b"synced"] * 2, "the file stays unreadable")
    expect(attempt(os.rename, draft, beside(draft)) is None, "the rename stays refused")


def test_a_logs_lost_tail_fails_one_rename_of_its_directory_and_no_read_or_close(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("run/log")
    here.parent.mkdir()
    write_file(here, b"one\n")
    os.write(os.open(here, os.O_WRONLY | os.O_APPEND), b"two\n")
    lab.crash("mount-0")
    outcomes = [attempt(os.rename, there.parent, lab.path(1, "old")) for _ in range(2)]
    expect(is_eio(outcomes[0]) and outcomes[1] is None, f"a rename and its repeat give {outcomes}")
    log = lab.path(1, "old/log")
    with open(log, "ab") as file:
        file.write(b"three\n")
    os.pwrite(descriptor := opened(log), b"one", 0)
    os.close(descriptor)
    expect(read_file(log) == b"one\nthree\n", "the log is damaged")
    expect(is_eio(attempt(sync, log)), "the log has lost its error")


@pytest.mark.parametrize("crash", ["before", "after"])
def test_a_close_saves_another_hosts_slice_or_fails(lab: Lab, crash: str) -> None:
    lab.up()
    write_file(lab.path(0, "checkpoint"), b"")
    os.truncate(lab.path(0, "checkpoint"), 4 * SLICE)
    files, data = [opened(path) for path in lab.paths("checkpoint")], os.urandom(MIB)
    for offset in range(0, SLICE, MIB):
        for rank, file in enumerate(files):
            os.pwrite(file, data, 2 * rank * SLICE + offset)
    if crash == "before":
        lab.crash("mount-1")
    closed = attempt(os.close, files[0])
    if crash == "after":
        assert closed is None
        lab.crash("mount-1")
    found = read_file(lab.path(0, "checkpoint"), 3 * SLICE - MIB, MIB)
    expect(found == data or is_eio(closed), f"the close gives {closed}, and the slice has {summary(found)}")


@pytest.mark.parametrize("then", ["resume", "save less", "truncate"])
def test_a_file_whose_refused_write_has_been_dealt_with_can_be_renamed(lab: Lab, then: str) -> None:
    lab.up()
    set_quota(lab)
    size = fill(draft := lab.path(0, "draft"))
    lab.admin("quota", "--volume", 0, "--bytes", 8 * QUOTA)
    if then == "resume":
        wait_until(lambda: attempt(write_file, draft, bytes(MIB), size) is None, "there is room")
    elif then == "save less":
        write_file(draft, b"less")
    else:
        os.truncate(draft, size)
    expect(attempt(os.rename, draft, beside(draft)) is None, "the rename is refused")


@pytest.mark.parametrize("beside_it", ["another slice", "another refusal", "old bytes"])
def test_a_refused_write_counts_until_its_own_bytes_are_written(lab: Lab, beside_it: str) -> None:
    def refuse(path: Path, offset: int) -> None:
        assert attempt(os.pwrite, file := opened(path), data, offset).errno == errno.EDQUOT
        os.close(file)

    lab.up()
    data, drafts = os.urandom(MIB), {name: lab.paths(f"run/{name}") for name in ("short", "mended")}
    lab.path(0, "run").mkdir()
    for here, _ in drafts.values():
        write_file(here, bytes(MIB) if beside_it == "old bytes" else b"")
    lab.catena("snapshot", "create", lab.path(0, "run"), "before")
    lab.admin("quota", "--volume", 0, "--bytes", 1)
    for here, there in drafts.values():
        refuse(here, 0)
        if beside_it == "another refusal":
            refuse(there, MIB)
    lab.admin("quota", "--volume", 0, "--bytes", QUOTA)
    for _, there in drafts.values():
        write_file(there, data, MIB)
    os.pwrite(mender := opened(drafts["mended"][1]), data[:1000], MIB - 1000)
    os.pwrite(mender, data[1000:], 0)
    outcomes = {name: attempt(os.rename, there, beside(there)) for name, (_, there) in drafts.items()}
    expect(is_eio(outcomes["short"]) and outcomes["mended"] is None, f"the renames give {outcomes}")


@pytest.mark.parametrize("loss", [refused_last_write, refused_stores], ids=lambda loss: loss.__name__)
def test_a_snapshot_does_not_take_a_refused_save_for_whole(
    lab: Lab, loss: Callable[[Lab, list[Path]], None]
) -> None:
    lab.up()
    (tree := lab.path(1, "tree")).mkdir()
    loss(lab, [lab.path(0, "tree/shard")])
    attempt(read_file, tree / "shard")
    created = lab.catena("snapshot", "create", tree, "first", check=False)
    expect(created.status == 6 and " shard: " in created.stderr, f"the command gives {created}")
    found = attempt(read_file, tree / ".snapshots/first/shard")
    expect(is_eio(found) == (loss is refused_stores), f"the snapshot has {summary(found)}")


def test_the_package_empties_no_destination_for_a_copy_of_an_unreadable_file(lab: Lab) -> None:
    lab.up()
    write_file(lab.path(1, "latest"), b"good")
    write_file(local := lab.scratch / "local", b"good")
    crashed_mount(lab, [lab.path(0, "draft")])
    assert is_eio(attempt(os.rename, lab.path(1, "draft"), lab.path(1, "latest")))
    lab.package()
    files = importlib.import_module("fsspec").filesystem("catena")
    assert is_eio(attempt(files.cp, "/draft", "/latest")) and is_eio(attempt(files.get, "/draft", str(local)))
    found = [read_file(lab.path(1, "latest")), read_file(local)]
    expect(found == [b"good"] * 2, f"the destinations have {found}")


def test_a_refused_write_counts_after_a_crash_before_its_close(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("draft")
    lab.admin("quota", "--volume", 0, "--bytes", 1)
    # Otherwise the crash itself would count as a loss.
    file = os.open(here, os.O_WRONLY | os.O_CREAT | os.O_SYNC)
    assert attempt(os.write, file, bytes(MIB)).errno == errno.EDQUOT
    lab.crash("mount-0")
    os.close(file)
    expect(is_eio(outcome := attempt(os.rename, there, beside(there))), f"the rename gives {outcome}")


def test_a_refused_write_is_made_good_only_by_durable_bytes(lab: Lab) -> None:
    lab.up()
    set_quota(lab)
    here, there = lab.paths("draft")
    size = fill(here)
    lab.admin("quota", "--volume", 0, "--bytes", 8 * QUOTA)
    log = os.open(here, os.O_WRONLY | os.O_APPEND)
    wait_until(lambda: attempt(os.write, log, bytes(MIB)) == MIB, "there is room")
    lab.crash("mount-0")
    expect(len(read_file(there)) == size + MIB, "the bytes that made the save whole are gone")


def test_appends_do_not_make_a_refused_header_good(lab: Lab) -> None:
    lab.up(mounts=3)
    here, there, third = lab.paths("draft")
    body = os.open(here, os.O_WRONLY | os.O_CREAT)
    os.pwrite(body, b"body", 4 * MIB)
    os.close(body)
    lab.admin("quota", "--volume", 0, "--bytes", 1)
    header = os.open(there, os.O_WRONLY)
    assert attempt(os.pwrite, header, bytes(4000), 0).errno == errno.EDQUOT
    os.close(header)
    set_quota(lab)
    first, second = (os.open(path, os.O_WRONLY | os.O_APPEND) for path in (there, third))
    wait_until(lambda: attempt(os.write, first, bytes(5000)) == 5000, "there is room")
    for log in [first, second] * 30:
        os.write(log, bytes(5000))
    # An appender that is left alone does not wait for its records to be durable.
    os.close(second)
    for _ in range(200):
        os.write(first, bytes(5000))
    os.close(first)
    expect(is_eio(outcome := attempt(os.rename, here, beside(here))), f"the rename gives {outcome}")


def refuse_first_write(lab: Lab, path: Path, offset: int = 0) -> int:
    """Gives the refused descriptor. There is room again afterwards."""
    lab.admin("quota", "--volume", 0, "--bytes", 1)
    refused = os.open(path, os.O_WRONLY | os.O_CREAT)
    assert attempt(os.pwrite, refused, bytes(MIB), offset).errno == errno.EDQUOT
    lab.admin("quota", "--volume", 0, "--bytes", 8 * QUOTA)
    return refused


def test_a_save_that_was_made_again_before_the_refused_descriptor_closed_is_published(lab: Lab) -> None:
    lab.up()
    # The host that saves again, the offset if it does not empty the file, and how much it writes.
    cases = {"emptied": (0, None, MIB), "here": (0, 0, MIB), "there": (1, 0, MIB), "short": (1, 0, MIB - 1)}
    outcomes = {}
    for name, (host, offset, length) in cases.items():
        refused = refuse_first_write(lab, draft := lab.path(0, name))
        write_file(lab.path(host, name), bytes(length), offset)
        os.close(refused)
        outcomes[name] = attempt(os.rename, draft, beside(draft))
    expect(is_eio(outcomes.pop("short")), "the short file is published")
    expect(set(outcomes.values()) == {None}, f"the renames give {outcomes}")


def test_a_host_that_was_already_writing_the_file_makes_a_refused_write_good(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("draft")
    write_file(here, bytes(MIB))
    ranks, done = [opened(here), opened(there)], lab.scratch / "done"

    def keep_writing(rank: int) -> None:
        while not done.exists():
            attempt(os.pwrite, rank, b"busy", 0)

    writers = [in_thread(keep_writing, rank) for rank in ranks]
    os.close(refuse_first_write(lab, here, SLICE))
    os.pwrite(ranks[1], bytes(MIB), SLICE)
    done.touch()
    for writer, rank in zip(writers, ranks, strict=True):
        writer.result()
        os.pwrite(rank, b"last", 0)
        os.close(rank)
    expect((outcome := attempt(os.rename, here, beside(here))) is None, f"the rename gives {outcome}")


@known_issue("mended-save-still-counts-as-short")
def test_a_refused_write_is_made_good_through_a_mapping(lab: Lab) -> None:
    lab.up()
    os.close(refuse_first_write(lab, draft := lab.path(0, "draft")))
    os.ftruncate(file := opened(draft), MIB)
    (mapping := Mapping(file, MIB)).store(0, b"s" * MIB)
    mapping.sync()
    expect((outcome := attempt(os.rename, draft, beside(draft))) is None, f"the rename gives {outcome}")


@pytest.mark.parametrize("lost", ["an overwrite", "a log's tail"])
def test_an_appenders_close_reports_any_loss_but_a_logs_tail(lab: Lab, lost: str) -> None:
    lab.up()
    here, there = lab.paths("file")
    write_file(here, b"synced")
    os.write(os.open(here, os.O_WRONLY | (0 if lost == "an overwrite" else os.O_APPEND)), b"lost")
    lab.crash("mount-0")
    os.write(file := os.open(there, os.O_WRONLY | os.O_APPEND), b"footer")
    outcome = attempt(os.close, file)
    expect(is_eio(outcome) == (lost == "an overwrite"), f"the close gives {outcome!r}")


def test_syncfs_works_once_another_host_has_deleted_the_file_that_lost_writes(lab: Lab) -> None:
    lab.up()
    os.write(writer := opened(lab.path(0, "draft")), b"unsynced")
    lab.crash("mount-0")
    assert is_eio(attempt(os.close, writer))
    lab.catena("remount", lab.path(0, ""))
    os.unlink(lab.path(1, "draft"))
    expect(eventually(lambda: lab.run("sync", "-f", lab.path(0), check=False).status == 0, 15), "it fails")


def test_root_without_capabilities_cannot_clear_another_users_loss(lab: Lab) -> None:
    lab.up()
    write_file(draft := lab.path(1, "draft"), b"")
    os.chown(draft, 1000, 1000)
    os.chmod(draft, 0o644)
    crashed_mount(lab, [lab.path(0, "draft")])
    lab.run("setpriv", "--bounding-set=-all", "--inh-caps=-all", "sync", draft, check=False)
    expect(is_eio(attempt(os.rename, draft, beside(draft))), "the file is published")
    lab.run("sync", draft, check=False)
    expect(attempt(os.rename, draft, beside(draft)) is None, "root with its capabilities clears nothing")


@pytest.mark.parametrize("host", [0, 1])
@pytest.mark.parametrize("place", ["host", "container", "detached mount"])
def test_a_sync_through_a_read_only_bind_mount_clears_no_loss(lab: Lab, place: str, host: int) -> None:
    def sync_through(option: str) -> None:
        """A detached mount is in no `mountinfo`."""
        detach = 'umount -l "$2" &&' if place == "detached mount" else ""
        script = f'mount --bind -o "$0" "$1" "$2" && cd "$2" && {detach} exec sync draft'
        container = [] if place == "host" else ["unshare", "--mount", "--pid", "--fork", "--mount-proc"]
        (view := lab.scratch / option).mkdir()
        synced = lab.run(*container, "sh", "-c", script, option, draft.parent, view, check=False)
        assert "error syncing" in synced.stderr, synced

    def lose_a_write() -> bool:
        """A write is saved after five seconds, which a crash on a busy machine can take."""
        crashed_mount(lab, [lab.path(0, "draft")])
        return read_file(lab.path(1, "draft")) == b"synced"

    lab.up()
    wait_until(lose_a_write, "a write is lost")
    draft = lab.path(host, "draft")
    sync_through("ro")
    expect(is_eio(attempt(os.rename, draft, beside(draft))), "the file is published")
    expect("through a read-only mount" in lab.log(f"mount-{host}"), "the log does not say why the loss stays")
    sync_through("rw")
    expect(attempt(os.rename, draft, beside(draft)) is None, "a sync through a writable mount clears nothing")


def test_a_host_whose_stores_were_refused_reads_another_hosts_new_save(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("array")
    refused_stores(lab, [here])
    assert is_eio(attempt(read_file, there, seconds=60))
    os.unlink(lab.path(0, "filler"))
    wait_until(lambda: attempt(write_file, there, b"saved again") is None, "the file is saved again", 60)
    found = attempt(read_file, here)
    expect(found == b"saved again", f"the first host reads {summary(found)}")


def test_a_log_whose_dead_writer_had_copied_it_stays_a_log(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("run/log")
    here.parent.mkdir()
    os.write(log := os.open(here, os.O_WRONLY | os.O_CREAT | os.O_APPEND), b"one\n")
    os.fsync(log)
    assert os.sendfile(os.pipe()[1], os.open(here, os.O_RDONLY), 0, 4) == 4
    lab.kill("mount-0")
    wait_until(lambda: "session has expired" in lab.log("meta-0"), "the host's lease ends")
    outcomes = [attempt(retry_rename, there.parent), attempt(read_file, beside(there.parent) / "log")]
    expect(outcomes == [None, b"one\n"], f"a rename and a read give {outcomes}")


@known_issue("close-reports-a-loss-that-was-rewritten")
def test_a_close_succeeds_once_a_lost_write_has_been_made_again(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("checkpoint")
    crashed_mount(lab, [here])
    assert read_file(there) == b"synced"
    os.pwrite(file := opened(there), b"all of it, once more", 0)
    expect((outcome := attempt(os.close, file)) is None, f"the close gives {outcome!r}")


def test_a_dead_hosts_loads_do_not_make_a_finished_file_unreadable(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("set/shard")
    there.parent.mkdir()
    write_file(there, b"samples")
    assert Mapping(opened(here), 7).load(0, 7) == b"samples"
    lab.kill("mount-0")
    wait_until(lambda: "session has expired" in lab.log("meta-0"), "the host's lease ends")
    is_moved = attempt(os.rename, there.parent, beside(there.parent)) is None
    found = attempt(read_file, (beside(there.parent) if is_moved else there.parent) / "shard")
    expect(found == b"samples", f"a read gives {summary(found)}")
