"""Stores that other processes rely on outlive their host, or those processes get an error."""

import contextlib
import fcntl
import os
import signal
import sqlite3
import time
from multiprocessing import Event

import pytest
from harness import (
    PAGE,
    Lab,
    Mapping,
    attempt,
    eventually,
    expect,
    in_process,
    in_thread,
    read_file,
    wait_until,
    write_file,
)
from test_lost_locks import is_eio, partition, take_and_release
from test_mapped_stores import opened

# As in SQLite's `-shm` file: every user shares the first of these bytes, and an update needs the second.
USERS, UPDATER = 128, 120


def lock_byte(file: int, kind: int, byte: int) -> None:
    fcntl.lockf(file, kind, 1, byte)


@pytest.mark.parametrize("locked", ["data", "lock"])
def test_a_store_that_an_unlock_has_published_outlives_its_host(lab: Lab, locked: str) -> None:
    lab.up()
    write_file(lab.path(0, "data"), b"old")
    mapping, guard = Mapping(opened(lab.path(0, "data")), 3), opened(lab.path(0, locked))
    lock_byte(guard, fcntl.LOCK_EX, UPDATER)
    mapping.store(0, b"new")
    lock_byte(guard, fcntl.LOCK_UN, UPDATER)
    lab.kill("mount-0")
    found = read_file(lab.path(1, "data"))
    expect(found == b"new", f"another host reads {found!r}")


def test_sqlite_in_wal_mode_keeps_a_dead_hosts_commits(lab: Lab) -> None:
    lab.up()
    has_committed, may_go_on = [Event(), Event()], Event()

    def commit(host: int) -> list[object]:
        database = sqlite3.connect(lab.path(host, "db"), isolation_level=None, timeout=60)
        database.execute("pragma journal_mode = wal")
        database.execute("create table if not exists rows (host)")
        database.execute("insert into rows values (?)", [host])
        has_committed[host].set()
        may_go_on.wait() if host else signal.pause()
        database.execute("insert into rows values (2)")
        return database.execute("select * from rows").fetchall()

    survivor = in_process(commit, 1)
    assert has_committed[1].wait(60)
    in_process(commit, 0)
    assert has_committed[0].wait(60)
    lab.kill("mount-0")
    may_go_on.set()
    found = survivor.result()
    expect(found == [(1,), (0,), (2,)], f"the table has {found}")


def test_shared_memory_whose_updater_has_died_gives_errors_until_its_users_have_left(lab: Lab) -> None:
    lab.up()
    write_file(lab.path(0, "shm"), bytes(PAGE))
    ours, theirs = map(opened, lab.paths("shm"))
    database, mapping = opened(lab.path(1, "db")), Mapping(ours, PAGE)
    for file in ours, theirs:
        lock_byte(file, fcntl.LOCK_SH, USERS)
    mapping.load(0, 1)
    lock_byte(ours, fcntl.LOCK_EX, UPDATER)
    mapping.store(0, b"half")
    lab.kill("mount-0")
    expect(is_eio(attempt(lock_byte, theirs, fcntl.LOCK_EX, UPDATER)), "the next updater gets no error")
    lab.kill("meta-0")
    lab.do("start", "meta-0")
    expect(is_eio(attempt(lock_byte, database, fcntl.LOCK_EX, 0)), "a user can lock the others out")
    late = opened(lab.path(1, "shm"))
    assert is_eio(attempt(lock_byte, late, fcntl.LOCK_EX | fcntl.LOCK_NB, USERS))
    os.close(theirs)
    expect(is_eio(attempt(lock_byte, late, fcntl.LOCK_SH, USERS)), "a user joins without rebuilding it")
    for kind in fcntl.LOCK_EX, fcntl.LOCK_SH:
        lock_byte(late, kind, USERS)


def test_a_program_that_begins_with_a_shared_lock_can_use_a_dead_updaters_file(lab: Lab) -> None:
    lab.up()
    write_file(lab.path(0, "file"), bytes(PAGE))
    lock_byte(ours := opened(lab.path(0, "file")), fcntl.LOCK_SH, USERS)
    (mapping := Mapping(ours, PAGE)).load(0, 1)
    lock_byte(ours, fcntl.LOCK_EX, UPDATER)
    mapping.load(0, 1)
    lab.kill("mount-0")
    outcome = attempt(lock_byte, opened(lab.path(1, "file")), fcntl.LOCK_SH, UPDATER)
    expect(outcome is None, f"the lock gives {outcome}")


def test_a_mapped_sqlite_database_can_be_used_after_its_writer_has_died(lab: Lab) -> None:
    def connect(host: int) -> sqlite3.Connection:
        database = sqlite3.connect(lab.path(host, "db"), isolation_level=None, timeout=60)
        database.execute("pragma mmap_size = 1000000")
        return database

    def begin_update() -> None:
        (database := connect(0)).execute("select * from rows").fetchall()
        database.execute("begin immediate")
        has_begun.set()
        signal.pause()

    lab.up()
    has_begun = Event()
    in_process(lambda: connect(1).executescript("create table rows as select 1").close()).result()
    in_process(begin_update)
    assert has_begun.wait(60)
    lab.kill("mount-0")
    (survivor := connect(1)).execute("insert into rows values (2)")
    assert survivor.execute("select * from rows").fetchall() == [(1,), (2,)]


def test_a_new_process_cannot_join_shared_memory_whose_stores_were_dropped(lab: Lab) -> None:
    """As in LMDB, whose users keep a shared lock, and take no other."""
    lab.up()
    here, there = lab.paths("shm")
    write_file(here, bytes(PAGE))

    def join() -> bytes:
        lock_byte(file := opened(here), fcntl.LOCK_SH, USERS)
        return Mapping(file, PAGE).try_load(0, 3)

    lock_byte(old := opened(here), fcntl.LOCK_SH, USERS)
    (mapping := Mapping(old, PAGE)).store(0, b"new")
    with partition(lab):
        os.stat(there)
    assert is_eio(attempt(mapping.sync))
    joined, loaded = in_process(join).outcome(), attempt(Mapping(opened(here), PAGE).try_load, 0, 3)
    expect(is_eio(joined) and isinstance(loaded, OSError), f"a lock gives {joined!r}, and a load {loaded!r}")
    mapping.unmap()
    with contextlib.suppress(OSError):
        os.close(old)
    expect(
        eventually(lambda: attempt(join) == bytes(3)), "the file stays unusable after its last user has left"
    )


def test_an_unlock_reports_that_it_could_not_publish_the_stores(lab: Lab) -> None:
    lab.up()
    write_file(lab.path(0, "data"), b"old")
    mapping, guard = Mapping(opened(lab.path(0, "data")), 3), opened(lab.path(0, "lock"))
    fcntl.flock(guard, fcntl.LOCK_EX)
    mapping.store(0, b"new")
    with partition(lab):
        assert read_file(lab.path(1, "data")) == b"old"
    expect(is_eio(attempt(fcntl.flock, guard, fcntl.LOCK_UN)), "the unlock succeeds")
    fcntl.flock(theirs := opened(lab.path(1, "lock")), fcntl.LOCK_EX | fcntl.LOCK_NB)
    os.close(theirs)
    for kind in fcntl.LOCK_EX, fcntl.LOCK_UN:
        fcntl.flock(guard, kind)


def test_an_unlock_reports_the_lost_stores_of_a_file_that_has_been_unmapped(lab: Lab) -> None:
    lab.up()
    write_file(lab.path(0, "data"), b"old")
    mapping, guard = Mapping(data := opened(lab.path(0, "data")), 3), opened(lab.path(0, "lock"))
    os.close(data)
    fcntl.flock(guard, fcntl.LOCK_EX)
    mapping.store(0, b"new")
    with partition(lab):
        assert read_file(lab.path(1, "data")) == b"old"
    mapping.unmap()
    expect(is_eio(in_thread(fcntl.flock, guard, fcntl.LOCK_UN).outcome()), "the unlock succeeds")


@pytest.mark.parametrize("is_lock_taken", [False, True])
def test_an_unlock_reports_a_lost_store_that_another_host_has_repeated(lab: Lab, is_lock_taken: bool) -> None:
    """Two increments of a counter give the same bytes if the second has not seen the first."""
    lab.up()
    write_file(lab.path(0, "counter"), b"0")
    mapping, guard = Mapping(opened(lab.path(0, "counter")), 1), opened(lab.path(0, "lock"))
    fcntl.flock(guard, fcntl.LOCK_EX)
    mapping.load(0, 1)
    read_file(lab.path(1, "counter"))  # The first host keeps its page, but is no longer the owner.
    mapping.store(0, b"1")
    with partition(lab):
        if is_lock_taken:
            take_and_release(lab.path(1, "lock"))
        assert read_file(lab.path(1, "counter")) == b"0"
        write_file(lab.path(1, "counter"), b"1", 0)
    expect(is_eio(attempt(fcntl.flock, guard, fcntl.LOCK_UN)), "both increments are confirmed")


def test_an_unlock_reports_a_former_holders_store_that_repeats_the_next_holders(lab: Lab) -> None:
    lab.up()
    write_file(lab.path(0, "counter"), b"0")
    mapping, guard = Mapping(opened(lab.path(0, "counter")), 1), opened(lab.path(0, "lock"))
    fcntl.flock(guard, fcntl.LOCK_EX)
    os.utime(lab.path(0, "counter"), (1, 1))  # An old file's pages are read without ownership.
    assert mapping.load(0, 1) == b"0"
    with partition(lab):
        take_and_release(lab.path(1, "lock"))
        write_file(lab.path(1, "counter"), b"1", 0)
    mapping.store_doomed(0, b"1")
    expect(is_eio(attempt(fcntl.flock, guard, fcntl.LOCK_UN)), "both increments are confirmed")


def test_an_unlock_reports_the_stores_to_a_released_file_that_a_crash_has_lost(lab: Lab) -> None:
    lab.up()
    write_file(lab.path(0, "data"), b"old")
    mapping, guard = Mapping(data := opened(lab.path(0, "data")), 3), opened(lab.path(0, "lock"))
    os.close(data)
    fcntl.flock(guard, fcntl.LOCK_EX)
    mapping.store(0, b"new")
    lab.each("pause", *lab.servers())
    mapping.unmap()
    time.sleep(1)  # The kernel releases the file in the background, which then waits for the servers.
    lab.crash("mount-0")
    lab.each("resume", *lab.servers())
    unlocked, found = attempt(fcntl.flock, guard, fcntl.LOCK_UN), read_file(lab.path(1, "data"))
    expect(is_eio(unlocked) or found == b"new", f"the unlock gives {unlocked}, and a read {found!r}")


@pytest.mark.parametrize("restart", ["crash", "remount"])
def test_only_its_users_unlock_reports_a_released_files_stores_after_a_restart(
    lab: Lab, restart: str
) -> None:
    def hold_another_lock() -> None:
        fcntl.flock(other := opened(lab.path(0, "other")), fcntl.LOCK_EX)
        has_locked.set()
        may_unlock.wait()
        fcntl.flock(other, fcntl.LOCK_UN)

    lab.up()
    has_locked, may_unlock = Event(), Event()
    neighbour = in_process(hold_another_lock)
    assert has_locked.wait(60)
    write_file(lab.path(0, "data"), b"old")
    mapping, guard = Mapping(data := opened(lab.path(0, "data")), 3), opened(lab.path(0, "lock"))
    os.close(data)
    fcntl.flock(guard, fcntl.LOCK_EX)
    mapping.store(0, b"new")
    with partition(lab):
        assert read_file(lab.path(1, "data")) == b"old"
    mapping.unmap()
    wait_until(lambda: "unsynced writes are lost" in lab.log("mount-0"), "the stores are dropped")
    for _ in range(2):
        lab.crash("mount-0") if restart == "crash" else lab.catena("remount", lab.path(0, ""))
    expect(is_eio(attempt(fcntl.flock, guard, fcntl.LOCK_UN)), "the unlock succeeds")
    may_unlock.set()
    expect(neighbour.outcome() is None, f"another process's unlock gives {neighbour.outcome()}")


def test_an_unlock_after_a_crash_reports_no_loss_in_a_file_that_was_never_mapped(lab: Lab) -> None:
    lab.up()
    fcntl.flock(guard := opened(lab.path(0, "lock")), fcntl.LOCK_EX)
    os.write(log := opened(lab.path(0, "log")), b"unsynced")
    lab.crash("mount-0")
    unlocked = attempt(fcntl.flock, guard, fcntl.LOCK_UN)
    expect(unlocked is None, f"the unlock gives {unlocked}")
    assert is_eio(attempt(os.fsync, log)) or read_file(lab.path(1, "log")) == b"unsynced"


def test_a_store_is_durable_once_a_close_has_passed_its_lock_on(lab: Lab) -> None:
    lab.up()
    write_file(lab.path(0, "data"), b"old")
    mapping, guard = Mapping(opened(lab.path(0, "data")), 3), opened(lab.path(0, "lock"))
    fcntl.flock(guard, fcntl.LOCK_EX)
    mapping.store(0, b"new")
    os.close(guard)
    fcntl.flock(opened(lab.path(1, "lock")), fcntl.LOCK_EX)
    lab.kill("mount-0")
    found = read_file(lab.path(1, "data"))
    expect(found == b"new", f"the next holder reads {found!r}")


def test_an_unlock_does_not_wait_for_another_processs_stores(lab: Lab) -> None:
    def store() -> None:
        Mapping(opened(lab.path(0, "data")), 3).store(0, b"new")
        has_stored.set()
        signal.pause()

    lab.up()
    write_file(lab.path(0, "data"), b"old")
    has_stored, guard = Event(), opened(lab.path(0, "lock"))
    in_process(store)
    assert has_stored.wait(60)
    lab.each("pause", *lab.servers())
    fcntl.flock(guard, fcntl.LOCK_SH)
    has_ended = in_thread(fcntl.flock, guard, fcntl.LOCK_UN).has_ended(15)
    lab.each("resume", *lab.servers())
    expect(has_ended, "the unlock waits for the storage servers")
