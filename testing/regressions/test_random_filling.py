"""Fills and empties a cluster with every kind of write, while leaders fail and hosts die.

A seed chooses the writes and the faults, but not their timing. `CATENA_FILLING_SEEDS="3 4"` tries others.
"""

import errno
import itertools
import mmap
import os
import random
import shutil
import time
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path

import pytest
from harness import (
    CHUNK,
    KIB,
    MIB,
    PAGE,
    Lab,
    attempt,
    checked,
    eventually,
    expect,
    in_process,
    in_thread,
    libc,
    wait_until,
)
from test_full_cluster import expect_clean_close, free_bytes, piece
from test_room import PUNCH_HOLE, forget_silent_hosts

SEEDS = [int(seed) for seed in os.environ.get("CATENA_FILLING_SEEDS", "1 2").split()]
DOOMED_HOST = 2
LENGTHS = [200 * KIB, 1_000_000, 2 * MIB, 5 * MIB]
# What `df` may show beside a refused write: the documented margin.
MARGIN_BYTES = 32 * MIB


class Writer:
    """One host's descriptor, and the changes that it has accepted."""

    def __init__(self, lab: Lab, host: int, name: Path, flags: int = 0) -> None:
        self.lab, self.host, self.name = lab, host, name
        self.file = os.open(lab.path(host, name), os.O_RDWR | os.O_CREAT | flags)
        self.is_appender = bool(flags & os.O_APPEND)
        self.accepted: dict[int, int] = {}

    def data(self, offset: int, length: int) -> bytes:
        return piece(self.host + (0 if self.is_appender else offset // KIB), length)

    def write(self, offset: int, length: int) -> None:
        assert os.pwrite(self.file, self.data(offset, length), offset) == length
        self.accepted[offset] = length

    def write_until_refused(self, offsets: Iterable[int], length: int) -> None:
        try:
            for offset in offsets:
                self.write(offset, length)
        except OSError as error:
            expect(error.errno == errno.ENOSPC, f"a write to {self.name} gives {error!r}")
            # Within this time, the room that others have been promised shows as used.
            is_full = eventually(lambda: free_bytes(self.lab) < length + MARGIN_BYTES, 10)
            expect(is_full, f"{self.name} was refused with {free_bytes(self.lab) // MIB} MiB free")

    def expect_accepted_writes(self) -> None:
        found = self.lab.path(1 - self.host, self.name).read_bytes()
        if not self.is_appender:
            kept = sum(found.startswith(self.data(*write), write[0]) for write in self.accepted.items())
        elif length := self.accepted.get(0):
            kept = sum(found.startswith(self.data(0, length), it) for it in range(0, len(found), length))
        else:
            return
        expect(kept == len(self.accepted), f"{self.name} has {kept} of {len(self.accepted)} accepted writes")


class Round:
    """One filling. Each kind of write prepares its file, and adds the jobs that then compete for the room."""

    def __init__(self, lab: Lab, chance: random.Random) -> None:
        self.lab, self.chance = lab, chance
        self.trees = [Path("tree"), Path("volume-1/tree")]
        self.writers: list[Writer] = []
        self.jobs: list[Callable[[], None]] = []
        for tree in self.trees:
            lab.path(0, tree).mkdir()

    def open(self, name: str, hosts: int = 1, flags: int = 0) -> list[Writer]:
        path = self.chance.choice(self.trees) / name
        self.writers += [Writer(self.lab, host, path, flags) for host in self.chance.sample(range(2), hosts)]
        return self.writers[-hosts:]

    def add_streams(self) -> None:
        for name, hosts, flags in ("stream", 1, 0), ("synchronous", 1, os.O_SYNC), ("log", 2, os.O_APPEND):
            length = self.chance.choice(LENGTHS)
            for writer in self.open(name, hosts, flags):
                self.jobs.append(partial(writer.write_until_refused, itertools.count(0, length), length))

    def add_shared_files(self) -> None:
        length = self.chance.choice(LENGTHS)
        for name, distance, step in ("slices", 64 * MIB, length), ("stripes", length, 2 * length):
            for writer in self.open(name, hosts=2):
                offsets = range(start := writer.host * distance, start + 56 * MIB, step)
                self.jobs.append(partial(writer.write_until_refused, offsets, length))

    def add_punched_file(self) -> None:
        [writer], starts = self.open("sparse"), range(0, 16 * CHUNK, CHUNK)
        for start in starts:
            writer.write(start, PAGE)

        def punch_and_fill() -> None:
            for start in starts:
                checked(libc.fallocate(writer.file, PUNCH_HOLE, start + PAGE, CHUNK - 2 * PAGE))
            writer.write_until_refused((start + MIB for start in starts), MIB)

        self.jobs.append(punch_and_fill)

    def add_snapshot(self) -> Path:
        [writer] = self.open("frozen")
        os.write(writer.file, bytes(4 * CHUNK))
        self.lab.catena("snapshot", "create", tree := self.lab.path(0, writer.name.parent), "kept")
        self.jobs.append(partial(writer.write_until_refused, range(0, 4 * CHUNK, CHUNK), MIB))
        return tree

    def preallocate(self, name: str, length: int) -> Writer:
        [writer] = self.open(name)
        os.posix_fallocate(writer.file, 0, length)
        return writer

    def leave_unsynced_writes(self) -> int:
        file = os.open(
            self.lab.path(DOOMED_HOST, self.chance.choice(self.trees) / "doomed"), os.O_WRONLY | os.O_CREAT
        )
        os.pwrite(file, bytes(3 * MIB), self.chance.choice([0, 18 * MIB]))
        return file

    def run(self, victims: list[str]) -> None:
        snapshotted = self.add_snapshot()
        self.add_streams()
        self.add_shared_files()
        self.add_punched_file()
        reserved, mapped = self.preallocate("reserved", 20 * CHUNK), self.preallocate("mapped", 2 * CHUNK)
        for index in self.chance.sample(range(20), 14):
            reserved.write(index * CHUNK, PAGE)
        os.fsync(reserved.file)
        doomed = self.leave_unsynced_writes()

        jobs = [in_thread(job) for job in self.jobs]
        time.sleep(self.chance.uniform(0, 2))
        self.lab.kill(*victims)
        attempt(os.close, doomed, seconds=1)
        self.lab.each("start", *victims)
        for job in jobs:
            job.result(120)

        for offset in range(0, 20 * CHUNK, MIB):
            outcome = attempt(reserved.write, offset, MIB, seconds=90)
            expect(outcome is None, f"the write at {offset // MIB} MiB of a preallocation gives {outcome!r}")
        outcome = attempt(in_process(store_through_a_mapping, mapped, 2 * CHUNK).result, seconds=90)
        expect(outcome is None, f"the msync of a preallocation gives {outcome!r}")
        mapped.accepted[0] = 2 * CHUNK
        for writer in self.writers:
            expect_clean_close(writer.file)
        for writer in self.writers:
            writer.expect_accepted_writes()
        self.lab.catena("snapshot", "delete", snapshotted, "kept")
        for tree in self.trees:
            shutil.rmtree(self.lab.path(0, tree))


def store_through_a_mapping(writer: Writer, length: int) -> None:
    with mmap.mmap(writer.file, length) as mapping:
        mapping.write(writer.data(0, length))
        mapping.flush()


@pytest.mark.parametrize("seed", SEEDS)
def test_a_cluster_that_fills_and_empties_keeps_accepted_writes_and_refuses_none_that_fit(
    lab: Lab, seed: int
) -> None:
    for number in range(3):
        (place := lab.data(f"storage-{number}")).mkdir(parents=True)
        lab.run("mount", "-t", "tmpfs", "-o", "size=500m", "drive", place)
    lab.up("--drive-gib=1", "--volumes=2", mounts=3)
    offered = wait_until(lambda: free_bytes(lab), "the free space is known")
    chance = random.Random(seed)

    def has_all_room() -> bool:
        forget_silent_hosts(lab)
        return free_bytes(lab) > offered - MARGIN_BYTES

    for leader in chance.sample(["meta-0", "meta-1", "manager-0"], 3):
        Round(lab, chance).run([leader] + [f"mount-{DOOMED_HOST}"] * (chance.random() < 0.6))
        is_empty = eventually(has_all_room, 60)
        expect(is_empty, f"only {free_bytes(lab) // MIB} of {offered // MIB} MiB have come back")
