"""A lost lock stops its holders, and no other process."""

import fcntl
import signal
import sqlite3
from multiprocessing import Event

from harness import Lab, expect, in_process, known_issue
from test_lost_locks import partition, take_and_release
from test_mapped_stores import opened


@known_issue("lost-lock-fails-a-neighbours-database")
def test_a_database_works_beside_an_idle_user_that_has_lost_an_unrelated_lock(lab: Lab) -> None:
    def connect() -> sqlite3.Connection:
        return sqlite3.connect(lab.path(0, "db"), isolation_level=None, timeout=60)

    def stay_idle() -> None:
        fcntl.flock(opened(lab.path(0, "lock")), fcntl.LOCK_EX)
        database = connect()
        database.executescript("pragma journal_mode = wal; create table rows (number)")
        is_idle.set()
        signal.pause()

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
