"""Databases and counters lose no commit while their hosts die, are cut off, or crash.

CATENA_COMMITS_SEED chooses the faults, and CATENA_COMMITS_FAULTS says how many there are.
"""

import contextlib
import fcntl
import os
import random
import signal
import sqlite3
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import pytest
from harness import Lab, Mapping, attempt, expect, in_process, read_file, wait_until, write_file
from harness.lmdb import READ_ONLY, Lmdb

SEED = int(os.environ.get("CATENA_COMMITS_SEED", 1))
FAULTS = int(os.environ.get("CATENA_COMMITS_FAULTS", 3))
COMMITS_PER_PROCESS = 30

# Yields a different number for each commit that has succeeded.
Program = Callable[[Path], Iterator[int]]


def insert_rows(mode: str, path: Path) -> Iterator[int]:
    with contextlib.closing(sqlite3.connect(path, isolation_level=None, timeout=2)) as database:
        for statement in f"pragma journal_mode = {mode}", "create table if not exists rows (number)":
            database.execute(statement)
        for _ in range(COMMITS_PER_PROCESS):
            database.execute("insert into rows values (?)", [number := int.from_bytes(os.urandom(7))])
            yield number


def add_keys(path: Path) -> Iterator[int]:
    database = Lmdb(path.parent)
    signal.signal(signal.SIGALRM, signal.SIG_DFL)
    for _ in range(COMMITS_PER_PROCESS):
        signal.alarm(20)  # A writer that dies of SIGBUS cannot wake those that wait for its mutex.
        database.add(number := int.from_bytes(os.urandom(7)))
        yield number


def count(is_mapped: bool, path: Path) -> Iterator[int]:
    lock, file = (os.open(it, os.O_RDWR | os.O_CREAT) for it in (f"{path}.lock", path))
    mapping = Mapping(file, 8) if is_mapped else None
    for _ in range(COMMITS_PER_PROCESS):
        fcntl.flock(lock, fcntl.LOCK_EX)
        number = int.from_bytes(mapping.load(0, 8) if mapping else os.pread(file, 8, 0)) + 1
        if mapping:
            mapping.store(0, number.to_bytes(8))
        else:
            os.pwrite(file, number.to_bytes(8), 0)
            os.fsync(file)
        fcntl.flock(lock, fcntl.LOCK_UN)
        yield number


# Each with the hosts of its two processes.
PROGRAMS: dict[str, tuple[Program, list[int]]] = {
    "wal-on-one": (partial(insert_rows, "wal"), [0, 0]),
    "wal-on-two": (partial(insert_rows, "wal"), [0, 1]),
    "journal-on-one": (partial(insert_rows, "delete"), [0, 0]),
    "journal-on-two": (partial(insert_rows, "delete"), [0, 1]),
    "lmdb-on-one": (add_keys, [0, 0]),
    "written-counter": (partial(count, False), [0, 1]),
    "mapped-counter": (partial(count, True), [0, 1]),
}


def inject(lab: Lab, fault: str) -> None:
    if fault == "crash":
        lab.crash("mount-0")
        return
    lab.forget_logs("meta-0")
    lab.do(fault, "mount-0")
    wait_until(lambda: "session has expired" in lab.log("meta-0"), "the host's lease ends")
    lab.run("ls", "-lR", lab.path(1), check=False)
    for memory in *lab.path(1).glob("*/*-shm"), *lab.path(1).glob("*/lock.mdb"):
        attempt(read_file, memory)  # A listing does not take these from the host.
    lab.do("heal" if fault == "cut" else "start", "mount-0")


@pytest.mark.time_limit(240 + 60 * FAULTS)
def test_no_commit_is_lost_to_deaths_partitions_and_crashes(lab: Lab) -> None:
    def commits(name: str) -> list[int]:
        return list(map(int, (lab.scratch / name).read_text().split()))

    def is_over_after(seconds: float) -> bool:
        time.sleep(seconds)
        return end.exists()

    def run(name: str, host: int) -> None:
        with open(lab.scratch / name, "ab", buffering=0) as record, contextlib.suppress(sqlite3.Error):
            for number in PROGRAMS[name][0](lab.path(host, name) / "file"):
                record.write(b"%d\n" % number)
                if is_over_after(0.05):
                    break

    def keep_running(name: str, host: int) -> None:
        while not is_over_after(0.3):
            in_process(run, name, host).outcome(600)

    def await_progress() -> None:
        for name, before in {name: len(commits(name)) for name in PROGRAMS}.items():
            wait_until(lambda: len(commits(name)) > before + 2, f"{name} commits again", 120)  # noqa: B023

    lab.up()
    end, chance = lab.scratch / "end", random.Random(SEED)
    for name in PROGRAMS:
        lab.path(1, name).mkdir()
        write_file(lab.path(1, name) / "file", bytes(8 * ("counter" in name)))
        (lab.scratch / name).touch()
    workers = [
        in_process(keep_running, name, host) for name, (_, hosts) in PROGRAMS.items() for host in hosts
    ]
    for fault in chance.sample((["kill", "cut", "crash"] * FAULTS)[:FAULTS], FAULTS):
        await_progress()
        time.sleep(chance.random())
        inject(lab, fault)
    await_progress()
    end.touch()
    for worker in workers:
        worker.result()

    for name in PROGRAMS:
        path, confirmed = lab.path(1, name) / "file", commits(name)
        for file in path.parent.iterdir():
            attempt(write_file, file, b"", 0)  # This reports a dead host's unsynced writes.
        if "counter" in name:
            kept = set(range(int.from_bytes(read_file(path)) + 1))
        elif "lmdb" in name:
            keys = Lmdb(path.parent, READ_ONLY)
            kept = {number for number in confirmed if number in keys}
        else:
            database = sqlite3.connect(path, timeout=60)
            assert database.execute("pragma integrity_check").fetchall() == [("ok",)], f"{name} is damaged"
            kept = {number for (number,) in database.execute("select * from rows")}
        lost = len(confirmed) - len(kept.intersection(confirmed))
        expect(not lost, f"{name} has lost {lost} of {len(confirmed)} commits, with seed {SEED}")
