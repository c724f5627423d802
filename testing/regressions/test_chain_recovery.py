"""Chains that come back from an outage of all their servers."""

import os
import signal
import time

import pytest
from harness import (
    CHUNK,
    MIB,
    attempt,
    eventually,
    expect,
    in_thread,
    read_file,
    summary,
    write_file,
)


def write_and_keep_room(path: os.PathLike[str], data: bytes) -> None:
    """Leaves the file open, so that its host may buffer an overwrite even after the drives have filled."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, data)
    os.fsync(descriptor)


def stage_only_at_the_head(lab, name, data):
    """Starts an overwrite, and leaves the other members frozen. Returns the call and the chain's servers."""
    head, *others = servers = lab.members(name)
    lab.signal(signal.SIGSTOP, *others)
    write = in_thread(write_file, lab.path(0, name), data, 0)
    eventually(lambda: lab.find_on_drive(head, data[:64]) >= 0, 5)
    write.has_ended(0.2)  # The head logs the write after it has stored the bytes.
    return write, servers


def test_a_chain_with_two_full_drives_serves_reads_after_a_power_cut(lab):
    lab.up(cache_mib=0)
    old = os.urandom(CHUNK)
    write_and_keep_room(lab.path(0, "file"), old)
    for server in lab.members("file")[1:]:
        lab.do("drive-fault", server, "full")
    _, servers = stage_only_at_the_head(lab, "file", os.urandom(100))
    lab.power_cut(*servers)
    lab.each("start", *servers)
    found = attempt(read_file, lab.path(1, "file"), MIB, seconds=45)
    expect(found == old[MIB:], f"with all servers back, a read gives {summary(found)}")


def drop_preallocation_of_index(lab, server):
    """Leaves the index as if its file system had had no room when it last grew."""
    index = lab.drive(server) / "index"
    lab.signal(signal.SIGSTOP, server)
    os.truncate(index, index.stat().st_size)
    lab.run("fallocate", "--dig-holes", index)
    lab.signal(signal.SIGCONT, server)


def fill_file_systems_and_indexes(lab):
    servers = lab.servers()
    for server in servers:
        lab.do("drive-fault", server, "full")
    # Until a drive knows that it is full, it can preallocate again.
    eventually(lambda: lab.admin("status", check=False).stdout.count("file system is full") >= len(servers))
    for server in servers:
        drop_preallocation_of_index(lab, server)


def test_a_file_can_be_read_after_a_full_index_has_refused_a_write_to_it(lab):
    lab.up(cache_mib=0)
    here, there = lab.paths("file")
    write_file(here, b"old")
    fill_file_systems_and_indexes(lab)
    attempt(write_file, here, b"new", 0)
    found = attempt(read_file, there)
    expect(found in (b"old", b"new"), f"a read gives {summary(found)}")


def test_drives_with_full_indexes_serve_reads_after_a_power_cut(lab):
    lab.up(cache_mib=0)
    here, there = lab.paths("file")
    write_file(here, b"old")
    fill_file_systems_and_indexes(lab)
    lab.power_cut(*lab.servers())
    for server in lab.servers():
        lab.do("start", server, check=False)  # A server exits if it can open no drive.
    read = in_thread(read_file, there)
    eventually(lambda: read.has_ended() or all("no drive can be" in lab.log(it) for it in lab.servers()))
    found = read.outcome(0)
    expect(found == b"old", f"a read gives {summary(found)}")


@pytest.mark.parametrize("full", ["data", "index"])
def test_a_restored_drive_does_not_bring_back_a_write_that_failed(lab, full):
    lab.up(cache_mib=0)
    old, new = os.urandom(CHUNK), os.urandom(MIB)
    write_and_keep_room(lab.path(0, "file"), old)
    for server in lab.members("file")[1:]:
        lab.do("drive-fault", server, "full")
        if full == "index":
            drop_preallocation_of_index(lab, server)
    # Meta would fence the writer, and that later write would show the restored drive to be an old copy.
    for server in lab.servers():
        lab.do("cut", "meta-0", "--from", server)
    write, (head, *others) = stage_only_at_the_head(lab, "file", new)
    # They share a machine. A manager that remembered the drive's later state would see an old copy.
    lab.copy_disks(head, "manager-0")
    lab.signal(signal.SIGCONT, *others)
    has_failed = isinstance(write.outcome(20), OSError)
    for server in others:
        lab.do("drive-fault", server)
    lab.power_cut(head, *others)
    lab.kill("manager-0")
    lab.roll_back(head, "manager-0")
    lab.each("start", "manager-0", head)
    time.sleep(3)  # The restored drive is the first to return.
    lab.each("start", *others)
    if not lab.becomes_healthy(30):
        return  # The manager has refused its restored store, which is no wrong answer.
    lab.do("heal", "meta-0")
    found = attempt(read_file, lab.path(1, "file"), seconds=60)
    expect(isinstance(found, bytes), f"a read gives {found!r}")
    expect(found == old or not has_failed, "the write that failed is in the file after all")


@pytest.mark.parametrize(
    "hung", ["storage-2", "storage-0"], ids=["lacks the last writes", "has the last writes"]
)
def test_one_command_brings_the_chains_back_if_a_drive_hangs_after_a_power_cut(lab, hung):
    lab.up("--flag=manager=--rebuild-after-seconds=600", cache_mib=0)
    chunks = range(0, 32 * CHUNK, CHUNK)  # One on each chain.
    corpus = os.open(lab.path(0, "corpus"), os.O_WRONLY | os.O_CREAT)
    for offset in chunks:
        os.pwrite(corpus, b"old", offset)
    os.close(corpus)
    checkpoint = os.urandom(16 * CHUNK)
    lab.do("pause", "storage-2")
    in_thread(write_file, lab.path(0, "checkpoint"), checkpoint).has_ended(0.5)
    lab.power_cut(*lab.servers())
    lab.kill("mount-0")
    lab.do("slow", hung, "--drive", 0, "--mibps", 0)
    lab.each("start", *lab.servers())

    read = in_thread(lambda: {read_file(lab.path(1, "corpus"), offset, 3) for offset in chunks})
    if not read.has_ended(15):
        lab.admin("trust", "--drives-are-current", check=False)
    expect(read.outcome(35) == {b"old"}, f"after trust, reading an old file gives {read.outcome(0)!r}")


def test_chains_do_not_wait_for_a_drive_whose_index_a_power_cut_has_damaged(lab):
    lab.up(mounts=1, cache_mib=0)
    data = os.urandom(2 * CHUNK)
    write_file(lab.path(0, "file"), data)
    lab.power_cut(*lab.servers())
    with (lab.drive("storage-0") / "index").open("r+b") as index:
        index.seek(8192)
        index.write(bytes(os.fstat(index.fileno()).st_size - 8192))
    for server in lab.servers():
        lab.do("start", server, check=False)
    found = attempt(read_file, lab.path(0, "file"), seconds=30)
    expect(found == data, f"with two intact drives, a read gives {summary(found)}")
    expect(lab.becomes_healthy(), "the damaged drive is not refilled")
