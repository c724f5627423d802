"""What becomes of the files of a host that has died or is cut off."""

import ipaddress
import json
import os
import resource
import time

import pytest
from harness import (
    MIB,
    Lab,
    Mapping,
    attempt,
    eventually,
    expect,
    read_file,
    summary,
    wait_until,
    write_file,
)
from test_lost_locks import is_eio, partition
from test_mapped_stores import opened
from test_room import free_bytes, up


@pytest.mark.parametrize("restarts_meta", [False, True])
def test_a_file_that_a_cut_off_host_has_open_outlasts_its_replacement(lab: Lab, restarts_meta: bool) -> None:
    lab.up()
    (here, there), data = lab.paths("shard"), os.urandom(MIB)
    write_file(there, data)
    reader = os.open(here, os.O_RDONLY)
    with partition(lab):
        wait_until(lambda: "session has expired" in lab.log("meta-0"), "the host's lease ends")
        if restarts_meta:
            os.mkdir(lab.path(1, "the expiry is durable"))
            lab.kill("meta-0")
            lab.do("start", "meta-0")
        write_file(lab.path(1, "new"), b"new")
        os.rename(lab.path(1, "new"), there)
        time.sleep(3)  # Meta deletes an unused file after a second.
    found = attempt(os.pread, reader, MIB, 0)
    expect(found == data, f"the open file gives {summary(found)}")


def test_syncfs_works_after_an_unsynced_file_was_removed_during_a_partition(lab: Lab) -> None:
    lab.up()
    os.write(writer := opened(lab.path(0, "draft")), b"unsynced")
    with partition(lab):
        os.unlink(lab.path(1, "draft"))
    attempt(os.close, writer)
    expect(eventually(lambda: lab.run("sync", "-f", lab.path(0), check=False).status == 0, 15), "it fails")


def host_that_keeps(lab: Lab, kept_bytes: int) -> str:
    """Waits until the status names a silent host that keeps deleted files of this size."""

    def hosts() -> list[str]:
        return [host["host"] for host in lab.status()["silent_hosts"] if host["kept_bytes"] == kept_bytes]

    expect(eventually(hosts, 30), f"the status lists {lab.status()['silent_hosts']}")
    expect(f"{hosts()[0]}: silent for" in lab.admin("status", check=False).stdout, "the text omits the host")
    return hosts()[0]


@pytest.mark.parametrize("restarts_meta", [False, True])
def test_a_dead_hosts_deleted_file_makes_room_once_the_host_is_forgotten(
    lab: Lab, restarts_meta: bool
) -> None:
    lab.up()
    lab.admin("quota", "--bytes", "24M")
    write_file(lab.path(0, "old"), bytes(16 * MIB))
    lab.kill("mount-0")
    wait_until(lambda: "session has expired" in lab.log("meta-0"), "the host's lease ends")
    os.unlink(lab.path(1, "old"))
    if restarts_meta:
        lab.kill("meta-0")
        lab.do("start", "meta-0")
    host = host_that_keeps(lab, 16 * MIB)
    expect(ipaddress.ip_address(host), "the host has no address")
    lab.admin("forget", "--host", host)
    outcome = attempt(write_file, lab.path(1, "new"), bytes(16 * MIB))
    expect(outcome is None, f"a write to the empty volume gives {outcome}")


def test_a_forgotten_hosts_deleted_file_makes_room_for_another_volume(lab: Lab) -> None:
    up(lab, "--volumes=2")
    write_file(lab.path(0, "old"), os.urandom(100 * MIB))
    read_file(lab.path(1, "old"), 0, 1)
    lab.kill("mount-1")
    wait_until(lambda: "session has expired" in lab.log("meta-0"), "the host's lease ends")
    os.posix_fallocate(opened(lab.path(0, "volume-1/filler")), 0, free_bytes(lab) - 40 * MIB)
    os.unlink(lab.path(0, "old"))
    lab.admin("forget", "--host", host_that_keeps(lab, 100 * MIB))
    expect(eventually(lambda: free_bytes(lab) > 100 * MIB, 60), "the file keeps its room")


def test_a_forgotten_host_that_returns_gets_errors_and_no_wrong_bytes(lab: Lab) -> None:
    lab.up()
    lab.admin("quota", "--bytes", "24M")
    write_file(lab.path(1, "old"), b"o" * 16 * MIB)
    write_file(lab.path(1, "log"), b"synced")
    reader, writer = os.open(lab.path(0, "old"), os.O_RDONLY), opened(lab.path(0, "log"))
    os.pwrite(writer, b"unsync", 0)
    with partition(lab):
        os.unlink(lab.path(1, "old"))
        lab.admin("forget", "--host", host := host_that_keeps(lab, 16 * MIB))
        write_file(lab.path(1, "old"), b"n" * 16 * MIB)
    outcomes = [attempt(os.pread, reader, 1, 0), attempt(os.fsync, writer)]
    expect(all(isinstance(it, OSError) for it in outcomes), f"the open files give {outcomes}")
    expect(read_file(lab.path(0, "old"), 0, 1) == b"n", "the host cannot read the new file")
    expect(read_file(lab.path(1, "log")) in (b"synced", b"unsync"), "the synced bytes are damaged")
    expect(lab.admin("forget", "--host", host, check=False).status != 0, "a live host is forgotten")


@pytest.mark.parametrize("unknown", ["meta restarts before the expiry", "the host has many files"])
def test_an_open_file_is_kept_although_a_new_leader_has_no_list_of_the_hosts_files(
    lab: Lab, unknown: str
) -> None:
    lab.up()
    others = [f"other-{number}" for number in range(4200 if unknown == "the host has many files" else 0)]
    for name in ["first", *others, "last"]:
        os.mknod(lab.path(1, name))
    for name in "first", "last":
        write_file(lab.path(1, name), b"old")
    resource.setrlimit(resource.RLIMIT_NOFILE, (8192, 8192))
    first, *_, last = (os.open(lab.path(0, name), os.O_RDONLY) for name in ["first", *others, "last"])
    with partition(lab):
        if others:
            wait_until(lambda: "session has expired" in lab.log("meta-0"), "the host's lease ends")
            os.mkdir(lab.path(1, "the expiry is durable"))
        lab.kill("meta-0")
        lab.do("start", "meta-0")
        write_file(lab.path(1, "later"), bytes(MIB))
        for name in "first", "last", "later":
            os.unlink(lab.path(1, name))
        time.sleep(3)  # Meta deletes an unused file after a second.
        frees_later = eventually(
            lambda: json.loads(lab.admin("quota", "--json").stdout)[0]["bytes"] < MIB, 30
        )
    found = [attempt(os.pread, reader, 3, 0) for reader in (first, last)]
    expect(found == [b"old"] * 2, f"the open files give {found}")
    expect(frees_later, "a file is kept that the host cannot know")


@pytest.mark.parametrize("then", ["nothing", "close", "remount", "failover"])
def test_a_directorys_rename_reports_another_hosts_dropped_stores(lab: Lab, then: str) -> None:
    lab.up()
    here, there = lab.paths("draft/shard")
    here.parent.mkdir()
    write_file(there, b"synced")
    (mapping := Mapping(file := opened(here), 6)).store(0, b"stored")
    with partition(lab):
        write_file(there, b"theirs", 0)
    wait_until(lambda: "unsynced writes are lost" in lab.log("mount-0"), "the stores are dropped")
    if then != "nothing":
        mapping.unmap()
        attempt(os.close, file)
        attempt(os.close, opened(here))  # The kernel fails the first close by itself.
    if then == "remount":
        lab.catena("remount", lab.path(0, ""))
    elif then == "failover":
        lab.kill("meta-0")
        lab.do("start", "meta-0")
    expect(is_eio(attempt(os.rename, there.parent, lab.path(1, "final"))), "the directory is published")
    expect(is_eio(attempt(os.rename, there.parent, lab.path(1, "final"))), "a repeat publishes it")
    wait_until(lambda: attempt(os.fsync, opened(here)) is None, "a sync clears it")
    expect(attempt(os.rename, there.parent, lab.path(1, "final")) is None, "the loss is reported again")


@pytest.mark.parametrize("call", ["fsync", "rename"])
@pytest.mark.parametrize("then", ["nothing", "the host dies"])
def test_another_hosts_sync_or_rename_reports_dropped_stores(lab: Lab, call: str, then: str) -> None:
    lab.up()
    here, there = lab.paths("shard")
    write_file(there, b"synced")
    Mapping(file := opened(here), 6).store(0, b"stored")
    with partition(lab):
        write_file(there, b"theirs", 0)
    wait_until(lambda: "unsynced writes are lost" in lab.log("mount-0"), "the stores are dropped")
    attempt(os.close, os.dup(file))  # A close returns once meta knows of the loss, and does not clear it.
    attempt(os.close, os.dup(file))  # The kernel fails the first close by itself.
    if then == "the host dies":
        lab.kill("mount-0", "meta-0")
        lab.do("start", "meta-0")
    if call == "rename":
        expect(is_eio(attempt(os.rename, there, lab.path(1, "final"))), "the file is published")
    expect(eventually(lambda: is_eio(attempt(os.fsync, opened(there))), 20), "the sync succeeds")
    expect(attempt(os.rename, there, lab.path(1, "final")) is None, "the sync has not cleared the loss")


def test_a_cut_off_hosts_open_file_outlasts_a_full_quota(lab: Lab) -> None:
    lab.up()
    lab.admin("quota", "--bytes", "24M")
    write_file(lab.path(1, "old"), b"o" * 16 * MIB)
    reader = os.open(lab.path(0, "old"), os.O_RDONLY)
    with partition(lab):
        os.unlink(lab.path(1, "old"))
        attempt(write_file, lab.path(1, "new"), bytes(16 * MIB))
    found = attempt(os.pread, reader, 1, 0)
    expect(found == b"o", f"the open file gives {found!r}")


@pytest.mark.parametrize("loss", ["silent writer", "dropped writes", "dropped stores"])
def test_a_directorys_rename_fails_until_the_loss_below_it_is_cleared(lab: Lab, loss: str) -> None:
    lab.up()
    here, there = lab.paths("draft/rank-0/shard")
    here.parent.mkdir(parents=True)
    lab.path(0, "other").mkdir()
    write_file(here, b"synced")
    host = 1
    if loss == "dropped stores":
        Mapping(opened(here), 6).store(0, b"stored")
        with partition(lab):
            write_file(there, b"theirs", 0)
        wait_until(lambda: "unsynced writes are lost" in lab.log("mount-0"), "the stores are dropped")
        host = 0
    else:
        os.pwrite(opened(here), b"unsynced", 6)
        lab.kill("mount-0")
    if loss == "dropped writes":
        assert read_file(there) == b"synced"
    draft, final = lab.path(host, "draft"), lab.path(host, "final")
    os.rename(lab.path(host, "other"), lab.path(host, "unaffected"))
    expect(is_eio(attempt(os.rename, draft, final)), "the directory is published")
    expect("/draft/rank-0/shard" in lab.log(f"mount-{host}"), "the log does not name the file")
    expect(is_eio(attempt(os.rename, draft, final)), "a repeat publishes it")
    expect(is_eio(attempt(os.fsync, opened(draft / "rank-0/shard"))), "the file has lost its error")
    wait_until(lambda: attempt(os.fsync, opened(draft / "rank-0/shard")) is None, "a sync clears it")
    expect(attempt(os.rename, draft, final) is None, "the rename stays refused")


def test_a_directorys_rename_takes_no_lease_from_a_silent_writer_of_a_log_below_it(lab: Lab) -> None:
    lab.up()
    lab.path(0, "first").mkdir()
    os.write(writer := os.open(lab.path(0, "first/log"), os.O_WRONLY | os.O_CREAT | os.O_APPEND), b"one ")
    os.rename(lab.path(1, "first"), lab.path(1, "second"))
    os.fsync(writer)
    os.write(writer, b"two")
    with partition(lab):
        outcomes = [attempt(os.rename, lab.path(1, "second"), lab.path(1, "third")) for _ in range(2)]
    expect(is_eio(outcomes[0]) and outcomes[1] is None, f"a rename and its repeat give {outcomes}")
    os.fsync(writer)
    assert read_file(lab.path(1, "third/log")) == b"one two"


def test_a_sync_through_a_read_only_mount_clears_no_error(lab: Lab) -> None:
    lab.up()
    lab.mount(viewer := lab.scratch / "viewer", "--read-only")
    os.write(opened(lab.path(0, "draft")), b"unsynced")
    lab.kill("mount-0")
    assert is_eio(attempt(os.fsync, os.open(viewer / "draft", os.O_RDONLY)))
    outcome = attempt(os.rename, lab.path(1, "draft"), lab.path(1, "final"))
    expect(is_eio(outcome), f"the rename gives {outcome}")


def test_a_shared_log_can_be_read_after_one_of_its_writers_has_died(lab: Lab) -> None:
    lab.up(mounts=3)
    dying, reading, other = lab.paths("log")
    write_file(dying, bytes(4000))
    read_file(reading)
    os.truncate(dying, 0)
    writers = [os.open(path, os.O_WRONLY | os.O_APPEND) for path in (dying, other)]
    for writer in [*writers, writers[0]]:
        os.write(writer, b"line\n")
    os.close(writers[1])
    lab.kill("mount-0")
    wait_until(lambda: "session has expired" in lab.log("meta-0"), "the host's lease ends")
    found = [attempt(os.path.getsize, reading), attempt(read_file, reading)]
    expect(found == [15, b"line\n" * 3], f"a stat and a read give {found}")
