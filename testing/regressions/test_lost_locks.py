"""Nothing that a lock's holder does lands over the next holder's work, in any file."""

import errno
import fcntl
import mmap
import os
import sqlite3
import struct
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from multiprocessing import Event
from pathlib import Path

import pytest
from harness import (
    PAGE,
    Lab,
    Mapping,
    attempt,
    calls_in_progress,
    expect,
    in_process,
    in_thread,
    read_file,
    wait_until,
    write_file,
)
from harness.files import checked, libc
from harness.transfers import Ring, address
from test_mapped_stores import opened

Locker = Callable[[int, int], object]


def is_eio(outcome: object) -> bool:
    return isinstance(outcome, OSError) and outcome.errno == errno.EIO


@contextmanager
def partition(lab: Lab) -> Iterator[None]:
    """Cuts the first host off, and afterwards waits until it has joined again."""
    lab.do("cut", "mount-0")
    yield
    lab.do("heal", "mount-0")
    os.listdir(lab.path(0))


def take_and_release(path: Path, lock: Locker = fcntl.flock) -> None:
    with open(path, "r+b") as file:
        lock(file.fileno(), fcntl.LOCK_EX)


@pytest.mark.parametrize("locked", ["file", "lock file", "nothing"])
def test_a_killed_processs_ring_write_does_not_land_over_its_successors(lab: Lab, locked: str) -> None:
    found = kill_in_a_ring_write(lab, locked, is_registered=False)
    expect(found == b"next", f"the file has {found!r}")


@pytest.mark.parametrize("holder", ["a parent that unlocks", "a parent that closes", "a mapping"])
def test_an_unlock_waits_for_a_killed_processs_write_to_a_registered_file(lab: Lab, holder: str) -> None:
    found = kill_in_a_ring_write(lab, "lock file", is_registered=True, holder=holder)
    expect(found == b"next", f"the file has {found!r}")


def kill_in_a_ring_write(lab: Lab, locked: str, is_registered: bool, holder: str = "the job") -> bytes:
    """Returns what the file has once the killed process and its successor have both written it."""
    if not Ring.is_allowed():
        pytest.skip("io_uring is not allowed")
    lab.up()
    write_file(lab.path(1, "file"), bytes(2 * PAGE))
    is_writing, must_pause, is_cut_off, head = Event(), Event(), Event(), lab.members("file")[0]
    locker = fcntl.flock if holder == "a mapping" else fcntl.lockf

    def lock(host: int) -> int:
        locker(guard := opened(lab.path(host, locked)), fcntl.LOCK_EX)
        return guard

    def take_over() -> None:
        if holder == "a parent that unlocks":
            locker(parents, fcntl.LOCK_UN)
        elif holder == "a parent that closes":
            os.close(parents)
        if locked != "nothing":
            lock(1)

    def job() -> None:
        if holder == "a mapping":
            Mapping(guard := lock(0), PAGE, writable=False)
            os.close(guard)
        elif holder == "the job" and locked != "nothing":
            lock(0)
        file, page = os.open(lab.path(0, "file"), os.O_WRONLY | os.O_DIRECT), mmap.mmap(-1, PAGE)
        page.write(b"late")
        ring, options = Ring(), Ring.REGISTERED_FILE * is_registered
        if is_registered:
            checked(libc.syscall(Ring.REGISTER, ring.descriptor, Ring.FILES, struct.pack("i", file), 1))
            os.close(file)
            file = 0
        while not must_pause.wait(0.01):
            if is_registered:
                ring.call(Ring.WRITE, file, address(page), 1, PAGE, options=options)
            else:
                os.pwrite(file, b"0", PAGE)
            is_writing.set()
        is_writing.clear()
        is_cut_off.wait()
        ring.call(Ring.WRITE, file, address(page), PAGE, options=options)

    killed = in_process(job)
    assert is_writing.wait(60)
    if holder.startswith("a parent"):
        parents = lock(0)
    successor = os.open(lab.path(1, "file"), os.O_WRONLY)
    for _ in range(20):  # The file becomes shared, so each host writes to the chain by itself.
        os.pwrite(successor, b"1", PAGE)
    must_pause.set()
    wait_until(lambda: not is_writing.is_set(), "the job pauses")
    lab.do("cut", "mount-0", "--from", head)
    is_cut_off.set()
    wait_until(lambda: calls_in_progress(lab, "mount-0") or killed.has_ended(), "the write is in flight")
    killed.kill()
    if not killed.has_ended(15):
        lab.do("heal", "mount-0")
        assert killed.has_ended(60)
    if not (taking_over := in_thread(take_over)).has_ended(5):
        lab.do("heal", "mount-0")
    taking_over.result(60)
    os.pwrite(successor, b"next", 0)
    os.fsync(successor)
    lab.do("heal", "mount-0")
    wait_until(lambda: not calls_in_progress(lab, "mount-0"), "the write has ended")
    return read_file(lab.path(1, "file"), 0, 4)


def test_a_returning_host_does_not_roll_back_another_hosts_sqlite_commits(lab: Lab) -> None:
    lab.up()
    ours, theirs = (sqlite3.connect(path, isolation_level=None, timeout=60) for path in lab.paths("db"))
    theirs.execute("create table rows (host)")
    ours.execute("begin immediate")
    ours.execute("select * from rows").fetchall()
    with partition(lab):
        theirs.execute("insert into rows values (1)")
    with pytest.raises(sqlite3.OperationalError):
        ours.execute("insert into rows values (0)")
        ours.execute("commit")
    ours.close()
    found = theirs.execute("select * from rows").fetchall()
    expect(found == [(1,)], f"the table has {found}")


@pytest.mark.parametrize("lock", [fcntl.flock, fcntl.lockf])
def test_a_process_that_has_lost_a_lock_file_changes_nothing_until_it_closes_it(
    lab: Lab, lock: Locker
) -> None:
    lab.up()
    (here, there), draft = lab.paths("data"), lab.path(0, "draft")
    write_file(draft, b"late")
    guard, data = opened(lab.path(0, "lock")), opened(here)
    lock(guard, fcntl.LOCK_EX)
    changes = [
        (os.pwrite, data, b"late", 0),
        (os.rename, draft, here),
        (os.mkdir, lab.path(0, "directory")),
        (write_file, here, b"late"),
        (os.ftruncate, data, 1),
        (os.posix_fallocate, data, 0, 100),
        (os.chmod, here, 0),
        (os.link, here, lab.path(0, "link")),
        (os.unlink, here),
        (lock, guard, fcntl.LOCK_EX),
    ]
    with partition(lab):
        take_and_release(lab.path(1, "lock"), lock)
        write_file(there, b"next")
        waiting = [in_thread(*change).settle(0.1) for change in changes[:3]]
    outcomes = [call.outcome() for call in waiting]
    expect(all(map(is_eio, outcomes)), f"the calls that waited through the partition give {outcomes}")
    lab.crash("mount-0")
    outcomes = [attempt(*change) for change in changes]
    expect(all(map(is_eio, outcomes)), f"later calls give {outcomes}")
    expect(is_eio(in_process(write_file, here, b"late").outcome()), "a child with the descriptor writes")
    assert read_file(here) == b"next"
    attempt(os.close, guard)
    expect(attempt(write_file, here, b"again") is None, "the process cannot write after the close")


def test_a_lost_lock_stops_only_the_processes_that_have_its_descriptor(lab: Lab) -> None:
    lab.up()
    go, path = lab.scratch / "go", lab.path(0, "lock")
    # The process that takes the lock exits at once, and the shell keeps the descriptor.
    script = f"exec 9>>lock; flock 9; echo locked; until [ -e {go} ]; do sleep 0.1; done; echo late > data"
    holder = lab.spawn("bash", "-c", f"cd {lab.path(0)}; {script}")
    wait_until(lambda: "locked" in holder.output(), "the shell has the lock")
    idle, shared = opened(path), opened(lab.path(0, "shared"))
    fcntl.flock(shared, fcntl.LOCK_SH)
    lab.catena("remount", lab.path(0))
    with partition(lab):
        take_and_release(lab.path(1, "lock"))
        take_and_release(lab.path(1, "shared"))
    fcntl.flock(idle, fcntl.LOCK_EX)
    write_file(lab.path(0, "data"), b"next")
    mapping = Mapping(opened(lab.path(0, "data")), 4)
    mapping.store(0, b"N")
    mapping.sync()
    go.touch()
    found = [holder.result().status, read_file(lab.path(1, "data"))]
    expect(found == [1, b"Next"], f"the former holder's status and the file are {found}")


@pytest.mark.parametrize("ending", ["msync", "close", "unlock"])
def test_a_former_holders_store_does_not_replace_the_next_holders_write(lab: Lab, ending: str) -> None:
    lab.up()
    names = ["mapped before", "mapped after"]
    for name in names:
        write_file(lab.path(0, name), b"none")
    guard, mappings = opened(lab.path(0, "lock")), [Mapping(opened(lab.path(0, names[0])), 4)]
    fcntl.flock(guard, fcntl.LOCK_EX)
    with partition(lab):
        take_and_release(lab.path(1, "lock"))
        for name in names:
            write_file(lab.path(1, name), b"next", 0)
    mappings[0].store_doomed(0, b"late")
    mappings.append(Mapping(opened(lab.path(0, names[1])), 4))
    mappings[1].store_doomed(0, b"late")
    if ending == "unlock":
        expect(is_eio(attempt(fcntl.flock, guard, fcntl.LOCK_UN)), "the unlock reports no lost store")
    if ending == "close":
        attempt(os.close, guard)
        take_and_release(lab.path(0, "lock"))
    for name, mapping in zip(names, mappings, strict=True):
        synced, found = attempt(mapping.sync), read_file(lab.path(1, name))
        expect(is_eio(synced) and found == b"next", f"{name}: msync gives {synced}, and a read {found!r}")


@pytest.mark.parametrize("is_lock_taken", [False, True])
def test_a_holders_stores_wait_while_its_lock_in_another_volume_is_in_doubt(
    lab: Lab, is_lock_taken: bool
) -> None:
    lab.up("--volumes=2")
    here, there = lab.paths("data")
    write_file(here, b"none")
    fcntl.flock(opened(lab.path(0, "volume-1/lock")), fcntl.LOCK_EX)
    mapping = Mapping(opened(here), 4)
    os.stat(lab.path(1, "volume-1/lock"))
    lab.do("cut", "mount-0", "--from", "meta-1")
    wait_until(lambda: "session has expired" in lab.log("meta-1"), "the host's lease ends")
    if is_lock_taken:
        take_and_release(lab.path(1, "volume-1/lock"))
        write_file(there, b"next", 0)
    mapping.store(0, b"late")
    sync = in_thread(mapping.sync).settle()
    lab.do("heal", "mount-0")
    synced, found = sync.outcome(), read_file(there)
    is_right = is_eio(synced) and found == b"next" if is_lock_taken else (synced, found) == (None, b"late")
    expect(is_right, f"msync gives {synced}, and a read {found!r}")


def test_a_reader_costs_a_holder_no_store_while_the_locks_volume_is_down(lab: Lab) -> None:
    lab.up("--volumes=2")
    here, there = lab.paths("data")
    write_file(here, b"old")
    fcntl.flock(opened(lab.path(0, "volume-1/lock")), fcntl.LOCK_EX)
    (mapping := Mapping(opened(here), 3)).store(0, b"new")
    lab.kill("meta-1")
    time.sleep(11)  # The host's lease on that volume runs out.
    read = in_thread(read_file, there)
    read.has_ended(4)
    lab.do("start", "meta-1")
    outcomes = [read.outcome(60), attempt(mapping.sync)]
    expect(outcomes == [b"new", None], f"the read and msync give {outcomes}")


def test_a_neighbours_new_lock_admits_no_other_processs_truncate(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("file")
    fcntl.flock(opened(here), fcntl.LOCK_EX)
    with partition(lab):
        take_and_release(there)
        write_file(there, b"next")
    neighbour = lab.spawn("flock", here, "-c", f"truncate -s 3 {here}; echo status $?; sleep 100")
    wait_until(lambda: "status" in neighbour.output(), "the neighbour has the lock")
    lab.run("truncate", "-s", 1, here, check=False)
    expect(read_file(there) == b"nex", f"the file has {read_file(there)!r}")
