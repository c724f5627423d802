"""A lost lock stops its holders, and no other process."""

import fcntl
import mmap
import signal
import sqlite3
import time
from collections.abc import Callable
from multiprocessing import Event

from harness import PAGE, Lab, Mapping, attempt, expect, in_process, known_issue, read_file, write_file
from test_lost_locks import partition, take_and_release
from test_mapped_stores import opened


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
