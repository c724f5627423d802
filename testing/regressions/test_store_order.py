"""No store replaces a later write, and a lock carries its holder's stores, whatever the file's age."""

import errno
import fcntl
import os
import sqlite3
import time
from collections.abc import Callable
from multiprocessing import Barrier

import pytest
from harness import (
    MIB,
    PAGE,
    Lab,
    Mapping,
    attempt,
    expect,
    in_process,
    in_thread,
    metric,
    read_file,
    write_file,
)
from test_mapped_stores import mapped_by_one_host, number, opened, skip_before_linux_6_16

AGES = ["new", "old"]
ZEROS, STORED, WRITTEN = bytes(8), b"A" * 8, b"B" * 8


def start_of(lab: Lab, host: int, name: str) -> object:
    return attempt(read_file, lab.path(host, name), 0, 8)


@pytest.mark.parametrize("fault", ["cut", "pause", "crash"])
def test_a_returning_hosts_store_replaces_no_later_write(lab: Lab, fault: str) -> None:
    lab.up()
    # A write of zeros leaves the page as host 0 read it.
    written = {f"{age}-{data[0]}": (age, data) for age in AGES for data in (WRITTEN, ZEROS)}
    mapped = {name: mapped_by_one_host(lab, age, name) for name, (age, _) in written.items()}
    for _, mapping, _ in mapped.values():
        mapping.store(0, STORED)
    lab.do(fault, "mount-0")
    for call in [in_thread(write_file, lab.path(1, name), data, 0) for name, (_, data) in written.items()]:
        call.result()
    if fault != "crash":
        lab.do({"cut": "heal", "pause": "resume"}[fault], "mount-0")
    for name, (_, mapping, _) in mapped.items():
        synced = attempt(mapping.sync)
        found = [start_of(lab, host, name) for host in (0, 1)]
        expect(found == [written[name][1]] * 2, f"the hosts read {found} from {name}")
        # After a crash the write waits for the stores, so nothing is dropped.
        expect((synced is None) == (fault == "crash"), f"msync of {name} gives {synced}")


@pytest.mark.parametrize("outage", ["cut", "meta"])
def test_stores_outlast_an_outage_in_which_nobody_writes_the_file(lab: Lab, outage: str) -> None:
    lab.up()
    mappings = {age: mapped_by_one_host(lab, age, age)[1] for age in AGES}
    _, watched, theirs = mapped_by_one_host(lab, "old", "other")
    watched.load(0, 1)
    for mapping in mappings.values():
        mapping.store(0, STORED)
    if outage == "cut":
        lab.do("cut", "mount-0")
        os.pwrite(theirs, WRITTEN, 0)  # This returns once host 0's session has expired.
        lab.do("heal", "mount-0")
    else:
        lab.kill("meta-0")
        time.sleep(11)
        lab.do("start", "meta-0")
    for age, mapping in mappings.items():
        found = [attempt(mapping.sync), start_of(lab, 1, age)]
        expect(found == [None, STORED], f"msync of the {age} file, and a read, give {found}")
    expect(attempt(watched.sync) is None, "msync fails for a file that had no stores")


def hand_over_by(how: str, lock: int) -> Callable[[], object]:
    """Takes an exclusive lock. Returns the call that lets a reader have it."""
    if how == "flock":
        fcntl.flock(lock, fcntl.LOCK_EX)
        return lambda: fcntl.flock(lock, fcntl.LOCK_UN)
    if how == "last close":
        fcntl.flock(lock, fcntl.LOCK_EX)
    else:
        fcntl.lockf(lock, fcntl.LOCK_EX, 1, 120)
    if "close" in how:
        return lambda: os.close(lock)
    return lambda: fcntl.lockf(lock, fcntl.LOCK_SH if how == "downgrade" else fcntl.LOCK_UN, 1, 120)


@pytest.mark.parametrize("age", AGES)
def test_a_lock_carries_its_holders_stores_to_the_next_holder(lab: Lab, age: str) -> None:
    lab.up()
    for how in ["flock", "range", "downgrade", "close", "last close"]:
        for suffix in ["", ".lock"]:
            name = f"{how}-{len(suffix)}"
            _, mapping, theirs = mapped_by_one_host(lab, age, name)
            their_mapping = Mapping(theirs, PAGE)
            our_lock, their_lock = map(opened, lab.paths(name + suffix))
            assert their_mapping.load(0, 8) == ZEROS
            hand_over = hand_over_by(how, our_lock)
            mapping.store(0, STORED)
            hand_over()
            fcntl.flock(their_lock, fcntl.LOCK_SH)
            fcntl.lockf(their_lock, fcntl.LOCK_SH, 1, 120)
            found = [their_mapping.load(0, 8), os.pread(theirs, 8, 0)]
            expect(found == [STORED] * 2, f"after {how} of {name + suffix}, the next holder finds {found}")


@pytest.mark.parametrize("restart", ["crash", "remount"])
def test_a_lock_carries_the_stores_though_their_mount_is_restarted(lab: Lab, restart: str) -> None:
    lab.up()
    for trial in range(3):
        size, name = 2000 * PAGE, f"file-{trial}"
        write_file(lab.path(1, name), bytes(size))
        ours, theirs = map(opened, lab.paths(name))
        fcntl.flock(ours, fcntl.LOCK_EX)
        Mapping(ours, size).store(0, b"A" * size)
        fcntl.flock(ours, fcntl.LOCK_UN)
        lab.crash("mount-0") if restart == "crash" else lab.catena("remount", lab.path(0))
        fcntl.flock(theirs, fcntl.LOCK_EX)
        found = os.pread(theirs, 8, size - 8)
        expect(found == STORED, f"the next holder reads {found!r}")


def test_hosts_count_under_a_lock_without_msync_while_their_mounts_are_replaced(lab: Lab) -> None:
    lab.up()
    done = lab.scratch / "done"
    write_file(lab.path(0, "counter"), number(0))
    os.utime(lab.path(0, "counter"), (0, 0))

    def count(host: int) -> int:
        mapping, lock, turns = (
            Mapping(opened(lab.path(host, "counter")), 8),
            opened(lab.path(host, "lock")),
            0,
        )
        while not done.exists():
            fcntl.flock(lock, fcntl.LOCK_EX)
            mapping.store(0, number(int.from_bytes(mapping.load(0, 8), "little") + 1))
            fcntl.flock(lock, fcntl.LOCK_UN)
            turns += 1
        mapping.sync()
        return turns

    counters = [in_process(count, host) for host in range(2)]
    for turn in range(8):
        lab.catena("remount", lab.path(turn % 2))
    done.touch()
    turns = [counter.outcome() for counter in counters]
    expect(all(isinstance(it, int) for it in turns), f"the hosts end with {turns}")
    found = int.from_bytes(read_file(lab.path(0, "counter")), "little")
    expect(found == sum(turns) > 0, f"after {turns} turns the counter is {found}")


@pytest.mark.parametrize("in_turn", [True, False])
def test_sqlite_in_wal_mode_keeps_the_rows_that_two_hosts_commit_after_a_pause(
    lab: Lab, in_turn: bool
) -> None:
    lab.up()
    barrier, rounds = Barrier(2), 6

    def run(host: int, *statements: str) -> list[object]:
        database = sqlite3.connect(lab.path(host, "cache.db"), isolation_level=None)
        return [database.execute(statement).fetchone() for statement in statements]

    def work(host: int) -> None:
        database = sqlite3.connect(lab.path(host, "cache.db"), isolation_level=None, timeout=60)

        def both(statement: str) -> None:
            for turn in range(2):
                if turn == host * in_turn:
                    database.execute(statement).fetchall()
                barrier.wait(60)

        for row in range(rounds):
            both(f"insert into cache values ({host}, {row})")
            both("select * from cache" if in_turn else "select 1")
            both("select * from cache" if in_turn else "select 1")
            # The shared memory now looks as it does after a long pause.
            os.utime(lab.path(host, "cache.db-shm"), (0, 0))
            barrier.wait(60)
            both("select * from cache")

    in_process(run, 0, "pragma journal_mode = wal", "create table cache (host, row)").result()
    for worker in [in_process(work, host) for host in range(2)]:
        worker.result(120)
    found = in_process(run, 1, "select count(*) from cache", "pragma integrity_check").result()
    expect(found == [(2 * rounds,), ("ok",)], f"the count of rows and the check give {found}")


@pytest.mark.parametrize("age", AGES)
def test_hosts_store_to_one_word_at_once_under_locks_on_its_halves(lab: Lab, age: str) -> None:
    lab.up()
    ours, mapping, theirs = mapped_by_one_host(lab, age)
    hosts = [(ours, mapping, 0), (theirs, Mapping(theirs, PAGE), 4)]
    for file, mapping, offset in hosts:
        mapping.load(0, 8)
        fcntl.lockf(file, fcntl.LOCK_EX, 4, offset)
    for _, mapping, offset in hosts:
        mapping.store(offset, b"%4d" % offset)
    found = [*(attempt(mapping.sync) for _, mapping, _ in hosts), start_of(lab, 0, "file")]
    expect(found == [None, None, b"   0   4"], f"both hosts' msync and a read give {found}")


def test_a_store_never_replaces_another_hosts_later_synced_store_in_silence(lab: Lab) -> None:
    lab.up()
    for trial in range(5):
        _, earlier, theirs = mapped_by_one_host(lab, "old", f"file-{trial}")
        later = Mapping(theirs, PAGE)
        earlier.store(0, STORED)
        later.store(0, WRITTEN)
        is_synced = attempt(later.sync) is None
        attempt(earlier.sync)
        found = start_of(lab, 1, f"file-{trial}")
        expect(not is_synced or found == WRITTEN, f"the later store was synced, and the file has {found}")


@pytest.mark.parametrize("event", ["unlock", "another host's read"])
def test_a_host_keeps_the_pages_that_no_other_host_changes(lab: Lab, event: str) -> None:
    skip_before_linux_6_16()
    lab.up()
    here, there = lab.paths("file")
    write_file(there, b"." * MIB)
    if event == "unlock":
        os.utime(there, (0, 0))
    mapping, lock = Mapping(opened(here), MIB), opened(lab.path(0, "lock"))
    fcntl.flock(lock, fcntl.LOCK_EX)
    mapping.load(0, MIB)
    mapping.store(0, STORED)
    if event == "unlock":
        fcntl.flock(lock, fcntl.LOCK_UN)
    expect(start_of(lab, 1, "file") == STORED, "the other host does not see the store")
    reads = 'catena_mount_call_seconds_count{kind="read"}'
    before = metric(lab, "mount-0", reads)
    assert mapping.load(0, MIB) == STORED.ljust(MIB, b".")
    expect(metric(lab, "mount-0", reads) == before, "the pages are read again")


@pytest.mark.parametrize("truncating", [1, 2])
def test_a_mapping_is_current_while_hosts_with_modified_pages_truncate_the_file(
    lab: Lab, truncating: int
) -> None:
    lab.up(mounts=3)
    last = 2000 * PAGE
    for trial in range(3):
        paths = lab.paths(f"file-{trial}")
        write_file(paths[2], bytes(last + 2 * PAGE))
        os.utime(paths[2], (0, 0))
        files = [opened(path) for path in paths]
        mappings = [Mapping(file, last + PAGE) for file in files[:2]]
        for host, mapping in enumerate(mappings):
            mapping.store(host * last // 2, b"s" * (last // 2))
            mapping.load(last, 1)
        truncates = [in_thread(os.ftruncate, file, last + PAGE + 9) for file in files[:truncating]]
        truncates[0].has_ended(0.02)
        os.pwrite(files[2], WRITTEN, last)
        found = [mapping.load(last, 8) for mapping in mappings]
        expect(found == [WRITTEN] * 2, f"after another host's write, loads give {found}")
        for outcome in [call.outcome() for call in truncates]:
            is_refused = getattr(outcome, "errno", None) == errno.ETXTBSY
            expect(outcome is None or is_refused, f"a truncate gives {outcome}")
        assert [attempt(mapping.sync) for mapping in mappings] == [None] * 2
        os.ftruncate(files[0], last + 8)
        expect(read_file(paths[2]) == b"s" * last + WRITTEN, "some stores are gone")
