"""A doubt ends only when the chain has the lost writes again, and can no longer lose them unnoticed."""

import os
import time

import pytest
from harness import (
    MIB,
    Mapping,
    attempt,
    eventually,
    expect,
    in_thread,
    known_issue,
    read_file,
    wait_until,
    write_file,
)
from harness.lab import Lab
from harness.older_copies import OTHERS, bring_back_diverged, diverge, lose_for_a_while


def test_an_older_copy_that_was_down_is_no_heir_of_the_drive_with_the_lost_writes(lab: Lab) -> None:
    lab.up(cache_mib=0)
    here, there = lab.paths("file")
    old, new = os.urandom(MIB), os.urandom(MIB)
    write_file(here, old)
    chain = lab.chain("file")["chain"]

    def is_down() -> bool:
        """Meta cannot be asked: it may be waiting for its only witness, which is the older copy."""
        return any(it["chain"] == chain for it in lab.status()["unavailable"])

    lose_for_a_while(lab, lambda: write_file(here, new, 0))
    lab.kill("storage-0")
    wait_until(is_down, "the chain is down")
    lab.do("start", "storage-1")
    wait_until(lambda: not is_down(), "the newer copy has taken over")
    lab.kill("storage-1")
    lab.do("start", "storage-0")
    read = in_thread(eventually, lambda: attempt(read_file, there) == old, 10)
    read.has_ended(10)
    lab.do("start", "storage-1")
    expect(not read.result(60), "the overwritten bytes are read")
    expect(eventually(lambda: attempt(read_file, there) == new), "the write does not come back")


@pytest.mark.parametrize("merge", ["automatic", "ordered", "after a crash"])
def test_a_merge_drops_the_old_bytes_that_a_host_has_cached(lab: Lab, merge: str) -> None:
    lab.up(mounts=3)
    (tree := lab.path(0, "tree")).mkdir()
    sizes = {"page": 3000, "large": MIB}

    def write_all(letter: bytes) -> None:
        for name, size in sizes.items():
            write_file(tree / name, letter * size, 0)

    write_all(b"A")
    lose_for_a_while(lab, lambda: (write_all(b"N"), lab.catena("snapshot", "create", tree, "daily")))
    if merge == "ordered":
        diverge(lab, "tree/page")
    wait_until(lambda: lab.admin("accept", "--path", "/tree", check=False).status == 0, "they are accepted")
    names = [f"{directory}/{name}" for directory in ("tree", "tree/.snapshots/daily") for name in sizes]
    files = [os.open(lab.path(1, name), os.O_RDONLY) for name in names]
    mappings = [Mapping(file, 1, writable=False) for file in files]

    def letters() -> bytes:
        """Through the mappings and their descriptors. An open could drop the pages."""
        return b"".join([it.load(0, 1) for it in mappings] + [os.pread(file, 1, 0) for file in files])

    def letters_when_opened() -> bytes:
        return b"".join(read_file(lab.path(1, name))[:1] for name in names)

    assert letters_when_opened() + letters() == b"A" * 12
    if merge == "after a crash":
        lab.crash("mount-1")
    if merge == "ordered":
        bring_back_diverged(lab, "tree/page", *OTHERS)
    else:
        lab.each("start", *OTHERS)

    def is_merged() -> bool:
        lab.admin("lost-writes", "--merge", check=False)
        return all(attempt(read_file, lab.path(2, name), 0, 1) == b"N" for name in names)

    wait_until(is_merged, "another host reads the recovered bytes", 60)
    expect(eventually(lambda: letters() == b"N" * 8), f"the first host reads {letters()!r}")
    expect(letters_when_opened() == b"N" * 4, f"new descriptors give {letters_when_opened()!r}")


@known_issue("merge-leaves-old-bytes-in-caches")
def test_a_host_that_reaches_no_manager_gives_no_old_bytes_after_a_merge(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("file")
    write_file(here, b"old")
    lose_for_a_while(lab, lambda: write_file(here, b"new", 0))
    wait_until(lambda: lab.admin("accept", "--path", "/file", check=False).status == 0, "it is accepted")
    # The doubt's end recalls the leases that were granted before it.
    time.sleep(5)
    file = os.open(there, os.O_RDONLY)
    assert os.pread(file, 3, 0) == b"old"
    lab.do("cut", "mount-1", "--from", "manager-0")
    lab.each("start", *OTHERS)
    wait_until(lambda: attempt(read_file, here) == b"new", "another host reads the recovered bytes", 60)
    expect(attempt(os.pread, file, 3, 0, seconds=5) != b"old", "the host reads the old bytes")
