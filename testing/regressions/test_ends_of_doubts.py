"""A doubt ends only when the bytes are replaced, that file is accepted, or enough members have merged."""

import os
import shutil
import time

import pytest
from harness import (
    CHUNK,
    Lab,
    attempt,
    eventually,
    expect,
    in_thread,
    read_file,
    summary,
    wait_until,
    write_file,
)
from harness.older_copies import (
    OTHERS,
    bring_back_diverged,
    diverge,
    expect_error,
    is_io_error,
    lose,
    lose_for_a_while,
    write_beside,
)

OLD, NEW = b"A" * 4096, b"N" * 4096


def test_a_file_stays_in_doubt_through_restarts_after_its_lost_writes_were_discarded(lab: Lab) -> None:
    lab.up(cache_mib=0)
    here, there = lab.paths("file")
    write_file(here, OLD)
    lose_for_a_while(lab, lambda: write_file(here, NEW, 0))
    diverge(lab, "file")
    bring_back_diverged(lab, "file", *OTHERS)
    lab.admin("lost-writes", "--discard")
    assert lab.becomes_healthy()
    assert is_io_error(attempt(read_file, there))
    servers = lab.servers()
    for first in range(len(servers)):  # The order of their return decides which drive the others follow.
        lab.kill(*servers)
        lab.each("start", *servers[first:], *servers[:first])
        assert lab.becomes_healthy()
        expect(not eventually(lambda: attempt(read_file, there) == OLD, 2), "the old bytes can be read")


@pytest.mark.parametrize("merge", ["automatic", "ordered"])
def test_the_older_copy_stays_in_doubt_if_the_newer_one_dies_during_the_merge(lab: Lab, merge: str) -> None:
    def write_all(prefix: str, data: bytes) -> None:
        for number in range(500):
            write_file(lab.path(0, f"{prefix}-{number}"), data, 0)

    def count_old_files() -> int:
        reads = [in_thread(read_file, lab.path(1, f"file-{number}"), 0, 1) for number in range(0, 500, 10)]
        eventually(lambda: all(read.has_ended() for read in reads), 3)
        return sum(read.outcome(0) == OLD[:1] for read in reads)

    lab.up(cache_mib=0)
    write_all("file", OLD * 32)
    lose_for_a_while(lab, lambda: write_all("file", NEW * 32))
    behind = ["storage-0"]
    if merge == "ordered":
        behind.append(diverge(lab, "file-0"))
        write_all("later", b"later")
        bring_back_diverged(lab, "file-0", "storage-1")
    for server in behind:  # With real amounts of data, copying takes minutes.
        lab.do("slow", server, "--drive", 0, "--mibps", 2)
    if merge == "ordered":
        lab.admin("lost-writes", "--merge")
    else:
        lab.do("start", "storage-1")
    wait_until(lambda: "storage-1" in lab.members("file-0"), "the merge has begun")
    time.sleep(1)  # The other chains follow.
    lab.kill("storage-1")
    for server in behind:
        lab.do("slow", server, "--drive", 0)
    expect(not (count := eventually(count_old_files, 15)), f"{count} of 50 files give their old bytes")
    lab.do("start", "storage-1")
    expect(not (count := eventually(count_old_files, 8)), f"{count} files are old after the server's return")


def test_a_verdict_from_after_the_merge_does_not_clear_bytes_that_were_read_before_it(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("file")
    write_file(here, OLD)
    lose_for_a_while(lab, lambda: write_file(here, NEW, 0))
    file = os.open(there, os.O_RDONLY)
    for _ in range(3):  # Meta recalls the lease once, when it hears of the rollback.
        time.sleep(0.5)
        assert is_io_error(attempt(os.pread, file, len(NEW), 0))
    lab.do("cut", "mount-1", "--from", "meta-0")
    read = in_thread(os.pread, file, len(NEW), 0).settle(0.2)
    lab.each("start", *OTHERS)
    wait_until(lambda: attempt(read_file, here) == NEW, "the doubt has ended")
    lab.do("heal", "mount-1")
    found = read.outcome()
    expect(found == NEW or is_io_error(found), f"the waiting read gives {summary(found)}")
    expect((found := attempt(read_file, there)) != OLD, f"a later read gives {summary(found)}")


@pytest.mark.parametrize("copied_chunks", [1, 2])
def test_accepting_a_restored_copy_leaves_its_original_in_doubt(lab: Lab, copied_chunks: int) -> None:
    lab.up(cache_mib=0)
    original, copy = lab.path(0, "corpus/file"), lab.path(0, "scratch/file")
    for path in original, copy:
        path.parent.mkdir()
    write_file(original, b"A" * (CHUNK + len(OLD)))

    def overwrite_and_copy() -> None:
        for offset in 0, CHUNK:
            write_file(original, NEW, offset)
        lab.catena("snapshot", "create", original.parent, "daily")
        lab.catena("snapshot", "restore", original.parent / ".snapshots/daily/file", copy)
        if copied_chunks == 1:
            os.truncate(copy, CHUNK)

    lose(lab, overwrite_and_copy)
    assert is_io_error(attempt(read_file, lab.path(1, "corpus/file"), CHUNK))
    lab.admin("accept", "--path", "/scratch", "--accept-zeros", check=False)
    expect_error(lab.path(1, "corpus/file"), CHUNK)


def test_a_doubt_ends_if_the_last_rebooted_drive_returns_after_the_chain_was_written(lab: Lab) -> None:
    lab.up(cache_mib=0)
    here, there = lab.paths("file")
    write_file(here, OLD)
    lose_for_a_while(lab, lambda: write_file(here, NEW, 0))
    for server in OTHERS:
        shutil.rmtree(lab.directory / "run" / f"{server}.memory")
    lab.do("start", OTHERS[0])
    write_beside(lab, "file")
    expect_error(there)
    lab.do("start", OTHERS[1])
    assert lab.becomes_healthy()
    expect(eventually(lambda: attempt(read_file, there) == NEW), "the file is still in doubt")
