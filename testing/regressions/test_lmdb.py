"""LMDB keeps the number of its last commit in a mapping that no sync or unlock publishes."""

import fcntl
import os
import signal
from multiprocessing import Barrier, Event
from pathlib import Path

import pytest
from harness import PAGE, Lab, Mapping, attempt, eventually, expect, in_process, read_file, write_file
from harness.calls import Child
from harness.lmdb import READ_ONLY, Lmdb
from test_lost_locks import is_eio, partition
from test_mapped_stores import opened
from test_published_stores import USERS, lock_byte


def commit_and_stay(directory: Path, numbers: range) -> Child:
    def commit() -> None:
        database = Lmdb(directory)
        for number in numbers:
            database.add(number)
        has_committed.set()
        signal.pause()

    has_committed = Event()
    writer = in_process(commit)
    assert has_committed.wait(60)
    return writer


def missing(directory: Path, numbers: range) -> list[int]:
    database = Lmdb(directory, READ_ONLY)
    return [number for number in numbers if number not in database]


def test_a_job_that_moves_to_another_host_at_once_keeps_the_dead_hosts_commits(lab: Lab) -> None:
    def commit_more() -> None:
        Lmdb(lab.path(1)).add(5)

    lab.up()
    commit_and_stay(lab.path(0), range(5))
    lab.kill("mount-0")
    assert eventually(lambda: in_process(commit_more).outcome(60) is None, 60)
    lost = in_process(missing, lab.path(1), range(6)).outcome(60)
    expect(lost == [], f"the missing commits are {lost!r}")


def use_as_first(file: int) -> Mapping:
    """Takes LMDB's steps for a first user and a commit."""
    lock_byte(file, fcntl.LOCK_EX, USERS)
    (mapping := Mapping(file, PAGE)).store(0, b"old")
    lock_byte(file, fcntl.LOCK_SH, USERS)
    mapping.store(0, b"new")
    return mapping


@pytest.mark.parametrize("fault", ["partition", "death"])
def test_a_process_that_has_met_the_last_user_of_lost_stores_cannot_join(lab: Lab, fault: str) -> None:
    """LMDB asks for a shared lock, and rebuilds nothing, whatever its exclusive lock has failed with."""

    def join() -> object:
        file = opened(here if fault == "partition" else there)
        steps.wait()
        steps.wait()
        assert isinstance(attempt(lock_byte, file, fcntl.LOCK_EX | fcntl.LOCK_NB, USERS), OSError)
        steps.wait()
        steps.wait()
        return attempt(lock_byte, file, fcntl.LOCK_SH, USERS)

    lab.up()
    (here, there), steps = lab.paths("shm"), Barrier(2, timeout=90)
    write_file(here, bytes(PAGE))
    late = in_process(join)
    steps.wait()
    mapping = use_as_first(old := opened(here))
    if fault == "death":
        lab.kill("mount-0")
    else:
        with partition(lab):
            assert read_file(there, 0, 3) == b"old"
        assert is_eio(attempt(mapping.sync))
    steps.wait()
    steps.wait()
    mapping.unmap()
    attempt(os.close, old)
    steps.wait()
    expect(is_eio(late.result()), "the process uses the memory as it is")


def test_readers_go_on_after_a_partition_in_which_another_host_has_only_listed_the_files(lab: Lab) -> None:
    def read_twice() -> bool:
        assert 0 in (database := Lmdb(lab.path(0), READ_ONLY))
        has_read.set()
        has_healed.wait()
        return 0 in database

    lab.up()
    has_read, has_healed = Event(), Event()
    in_process(lambda: Lmdb(lab.path(0)).add(0)).result()
    reader = in_process(read_twice)
    assert has_read.wait(60)
    with partition(lab):
        lab.run("ls", "-l", lab.path(1))
    outcomes = [in_process(missing, lab.path(0), range(1)).outcome()]
    has_healed.set()
    outcomes.append(reader.outcome())
    expect(outcomes == [[], True], f"a new reader and the old one give {outcomes}")
