"""A lost lock stops its holders, and no other process."""

import ctypes
import fcntl
import mmap
import os
import signal
import sqlite3
import time
from collections.abc import Callable
from multiprocessing import Event
from pathlib import Path

from harness import (
    PAGE,
    Lab,
    Mapping,
    attempt,
    expect,
    in_process,
    in_thread,
    known_issue,
    read_file,
    write_file,
)
from harness.files import checked, libc
from test_lost_locks import partition, take_and_release
from test_mapped_stores import opened

HOLDER, OWNER = 5001, 5002


def insert_beside_a_former_holder(lab: Lab, pass_the_time: Callable[[], object]) -> None:
    def connect() -> sqlite3.Connection:
        return sqlite3.connect(lab.path(0, "db"), isolation_level=None, timeout=60)

    def stay_idle() -> None:
        fcntl.flock(opened(lab.path(0, "lock")), fcntl.LOCK_EX)
        database = connect()
        database.executescript("pragma journal_mode = wal; create table rows (number)")
        is_idle.set()
        while True:
            pass_the_time()

    def insert() -> str:
        try:
            connect().execute("insert into rows values (1)")
        except sqlite3.OperationalError as error:
            return str(error)
        return "committed"

    lab.up()
    is_idle = Event()
    in_process(stay_idle)
    assert is_idle.wait(60)
    with partition(lab):
        take_and_release(lab.path(1, "lock"))
    outcome = in_process(insert).outcome(90)
    expect(outcome == "committed", f"another process's insert gives {outcome!r}")


def test_a_database_works_beside_an_idle_user_that_has_lost_an_unrelated_lock(lab: Lab) -> None:
    insert_beside_a_former_holder(lab, signal.pause)


@known_issue("lost-lock-fails-a-neighbours-database")
def test_a_database_works_beside_a_running_user_that_has_lost_an_unrelated_lock(lab: Lab) -> None:
    def touch_new_memory() -> None:
        mmap.mmap(-1, PAGE).write(b"x")
        time.sleep(0.01)

    insert_beside_a_former_holder(lab, touch_new_memory)


def test_a_former_holder_that_wakes_cannot_store_to_a_page_that_a_neighbour_has_read(lab: Lab) -> None:
    def store_late() -> None:
        fcntl.flock(opened(lab.path(0, "lock")), fcntl.LOCK_EX)
        (ours := Mapping(opened(here), 4)).load(0, 4)
        is_idle.set()
        must_wake.wait()
        ours.store(0, b"late")

    lab.up()
    (here, there), is_idle, must_wake = lab.paths("data"), Event(), Event()
    write_file(here, b"none")
    holder = in_process(store_late)
    assert is_idle.wait(60)
    with partition(lab):
        take_and_release(lab.path(1, "lock"))
    (mapping := Mapping(opened(here), 4)).store(0, b"next")
    expect(attempt(mapping.sync) is None, "the neighbour's store is dropped")
    must_wake.set()
    holder.outcome()
    attempt(mapping.sync)
    expect(read_file(there) == b"next", f"the file has {read_file(there)!r}")


def lose_lock(lab: Lab, before: Callable[[], object], afterwards: Callable[[], object]) -> int:
    """A process of `HOLDER` runs `before`, loses a lock, runs `afterwards`, and goes on taking page faults.

    Returns its ID.
    """

    def hold() -> None:
        fcntl.flock(opened(lab.path(0, "lock")), fcntl.LOCK_EX)
        before()
        has_lock.set()
        has_lost_lock.wait()
        afterwards()
        is_ready.set()
        while True:
            mmap.mmap(-1, PAGE).write(b"x")
            time.sleep(0.01)

    has_lock, has_lost_lock, is_ready = Event(), Event(), Event()
    create_for(HOLDER, lab.path(0, "lock"))
    holder = in_process(hold, user=HOLDER)
    assert has_lock.wait(60)
    with partition(lab):
        take_and_release(lab.path(1, "lock"))
    has_lost_lock.set()
    assert is_ready.wait(60)
    return holder.pid


def create_for(user: int, path: Path) -> None:
    write_file(path, b"none")
    os.chown(path, user, user)


def store_and_sync(path: Path) -> None:
    (mapping := Mapping(opened(path), 4)).store(0, b"next")
    mapping.sync()


def expect_that_the_owner_can_store(lab: Lab) -> None:
    outcome = in_process(store_and_sync, lab.path(0, "data"), user=OWNER).outcome(90)
    expect(outcome is None, f"the owner's msync gives {outcome!r}")
    expect(read_file(lab.path(1, "data")) == b"next", "the owner's store is lost")


def test_a_former_holder_that_can_only_read_a_file_costs_its_owner_no_store(lab: Lab) -> None:
    def map_for_reading() -> None:
        Mapping(os.open(lab.path(0, "data"), os.O_RDONLY), 4, writable=False).load(0, 4)

    lab.up()
    create_for(OWNER, lab.path(0, "data"))
    lose_lock(lab, map_for_reading, lambda: None)
    expect_that_the_owner_can_store(lab)


def test_a_former_holder_that_is_too_large_to_inspect_costs_another_user_no_store(lab: Lab) -> None:
    lab.up()
    create_for(OWNER, lab.path(0, "data"))
    holder = lose_lock(lab, lambda: None, lambda: None)
    # This stands for a gigabyte of mappings, which would slow the mounts of other tests too.
    lab.run("mount", "--bind", "/dev/urandom", f"/proc/{holder}/maps")
    expect_that_the_owner_can_store(lab)


def test_a_former_holder_with_many_descriptors_loses_its_own_stores_and_no_others(lab: Lab) -> None:
    def map_among_many_descriptors() -> None:
        descriptor = opened(lab.path(0, "guarded"))
        # The mapping becomes writable only later, and outlives its descriptor.
        mappings.append(Mapping(descriptor, 4, writable=False))
        os.close(descriptor)
        for _ in range(3000):
            os.open("/dev/null", os.O_RDONLY)

    def store_late() -> None:
        must_store.wait()
        checked(libc.mprotect(ctypes.c_void_p(mappings[0].address), PAGE, mmap.PROT_READ | mmap.PROT_WRITE))
        mappings[0].store(0, b"late")
        attempt(mappings[0].sync)
        has_stored.set()

    lab.up()
    mappings: list[Mapping] = []
    must_store, has_stored = Event(), Event()
    create_for(HOLDER, lab.path(0, "guarded"))
    create_for(HOLDER, lab.path(0, "other"))
    lose_lock(lab, map_among_many_descriptors, lambda: in_thread(store_late))
    # The holder then sends no request before it stores.
    Mapping(os.open(lab.path(0, "guarded"), os.O_RDONLY), 4, writable=False).load(0, 4)
    must_store.set()
    assert has_stored.wait(60)
    expect(read_file(lab.path(1, "guarded")) == b"none", "the former holder's store has landed")
    outcome = in_process(store_and_sync, lab.path(0, "other"), user=HOLDER).outcome(90)
    expect(outcome is None, f"another process of that user gets {outcome!r} from msync")
