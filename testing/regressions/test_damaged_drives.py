"""A damaged drive serves only what it can verify, and is kept until others have all its data."""

import os
from typing import Any

import pytest
from harness import (
    CHUNK,
    attempt,
    eventually,
    expect,
    in_thread,
    read_file,
    summary,
    wait_until,
    write_file,
)
from harness.index import SECTOR, IndexFile, stop_with_an_empty_log, write_many_chunks
from harness.lab import Lab

CHUNKS = 1000


def far_from(lab: Lab, name: str) -> int:
    """A chain whose records are not in the same part of an index as the file's."""
    return (lab.chain(name)["chain"] + 16) % lab.status()["chains"]["total"]


def identity(lab: Lab, server: str) -> object:
    return attempt((lab.drive(server) / "identity").read_bytes)


def test_a_misdirected_write_in_one_index_gives_no_old_bytes(lab: Lab) -> None:
    lab.up(cache_mib=0)
    here, there = lab.paths("file")
    write_many_chunks(here, CHUNKS, b"old")
    stop_with_an_empty_log(lab, "storage-0")
    before = IndexFile(lab, "storage-0")
    key = min(key for keys in before.leaves.values() for key in keys if key[0] == 24 and key[2])
    lab.do("start", "storage-0")
    assert lab.becomes_healthy()
    write_file(here, b"new", key[3] * CHUNK + CHUNK // 2)
    stop_with_an_empty_log(lab, "storage-0")
    lab.kill("storage-1", "storage-2")

    # A sector's checksum includes its number, so the old leaf is given the numbers of the new one's place.
    index = IndexFile(lab, "storage-0")
    source = next(number for number, keys in before.leaves.items() if key in keys)
    for number in [number for number, keys in index.leaves.items() if key in keys]:
        page = bytearray(before.page(source))
        for sector in range(9):
            place = slice((sector + 1) * SECTOR - 4, (sector + 1) * SECTOR)
            checksum = int.from_bytes(page[place], "little") ^ (9 * source + sector) ^ (9 * number + sector)
            page[place] = checksum.to_bytes(4, "little")
        index.overwrite(number, page)
    index.damage_chain(4, os.urandom(SECTOR))

    lab.do("start", "storage-0")
    read = in_thread(read_file, there, key[3] * CHUNK + CHUNK // 2, 3)
    read.has_ended(12)  # The drive is salvaged meanwhile, as the last copy of its chains.
    lab.each("start", "storage-1", "storage-2")
    expect(read.outcome(60) == b"new", f"a synced write reads as {summary(read.outcome(0))}")
    expect(lab.becomes_healthy(), "the damaged drive is not refilled")


@pytest.mark.parametrize("is_rebooted", [False, True], ids=["restart", "reboot"])
def test_a_last_copy_with_a_zeroed_index_sector_serves_its_other_chunks(lab: Lab, is_rebooted: bool) -> None:
    lab.up(servers=1, cache_mib=0)
    write_many_chunks(lab.path(0, "many"), CHUNKS, b"x")
    write_file(lab.path(0, "file"), b"intact")
    chain = far_from(lab, "file")
    stop_with_an_empty_log(lab, "storage-0")
    if is_rebooted:
        lab.do("start", "storage-0")
        assert lab.becomes_healthy()
        lab.power_cut("storage-0")
    IndexFile(lab, "storage-0").damage_chain(chain, bytes(SECTOR))
    lab.do("start", "storage-0")
    found = attempt(read_file, lab.path(1, "file"))
    expect(found == b"intact", f"a file on another chain reads {summary(found)}")


def test_a_damaged_drive_is_kept_while_it_has_the_only_good_copy_of_a_block(lab: Lab) -> None:
    lab.up(cache_mib=0)
    data = os.urandom(100_000)
    write_many_chunks(lab.path(0, "many"), CHUNKS, b"x")
    write_file(lab.path(0, "file"), data)
    chain, before = far_from(lab, "file"), identity(lab, "storage-1")
    stop_with_an_empty_log(lab, "storage-1")
    lab.kill("storage-0")
    lab.flip_bit("storage-2", data[:64])  # Nobody has read the block, so the cluster does not know of this.
    IndexFile(lab, "storage-1").damage_chain(chain, bytes(SECTOR))
    lab.do("start", "storage-1")
    wait_until(lambda: identity(lab, "storage-1") != before, "the damaged drive is reformatted", 120)
    found = attempt(read_file, lab.path(1, "file"))
    expect(found == data, f"after the drive was reformatted, the file reads {summary(found)}")


@pytest.mark.parametrize("harm", ["corrupt", "missing"])
def test_a_damaged_list_of_lost_chunks_does_not_cost_the_only_good_copy(lab: Lab, harm: str) -> None:
    def reported() -> dict[str, Any]:
        return next(it for it in lab.status()["servers"] if it["name"] == former)

    def stored_bytes() -> int:
        return reported()["targets"][0]["stored_bytes"]

    lab.up("--flag=manager=--rebuild-after-seconds=1", servers=4, cache_mib=0)
    here, there = lab.paths("file")
    write_file(here, data := os.urandom(100_000))
    former = lab.members("file")[0]
    wait_until(stored_bytes, "it has reported its copy")
    lab.kill(former)
    wait_until(lambda: former not in lab.members("file"), "it has left the chain")
    assert lab.becomes_healthy()
    members = lab.members("file")
    lists = [lab.drive(server) / "lost" for server in members]
    for server in members:
        lab.flip_bit(server, data[:64])
    assert isinstance(attempt(read_file, there), OSError)
    wait_until(lambda: all(path.exists() for path in lists), "the lists are saved")
    lab.kill(*members)
    for path in lists:
        path.unlink()
        if harm == "corrupt":
            path.write_bytes(b"not a list")
    lab.each("start", *members)
    assert lab.becomes_healthy()
    lab.do("start", former)
    wait_until(lambda: reported()["up"], "the manager has heard from it again")
    eventually(lambda: not stored_bytes() or former in lab.members("file"), 30)
    found = attempt(read_file, there)
    expect(found == data, f"once the former member has given up its copy, the file reads {summary(found)}")
