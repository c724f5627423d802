"""Calls that wait for a fault which should not concern them, or for longer than the fault should cost."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import multiprocessing
import os
import signal
import socket
import threading
import time
from pathlib import Path

import pytest
from harness import (
    CHUNK,
    MIB,
    Killed,
    attempt,
    eventually,
    expect,
    in_process,
    in_thread,
    known_issue,
    read_file,
    summary,
    wait_until,
    write_file,
)


def leave_unsynced_writes(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"synced")
    os.fsync(descriptor)
    os.write(descriptor, b", and more")


def starts_with_the_synced_bytes(found):
    return isinstance(found, bytes) and found.startswith(b"synced")


def test_a_dead_writers_synced_bytes_can_be_read_from_one_copy(lab):
    lab.up()
    write_file(lab.path(0, "closed"), b"synced")
    leave_unsynced_writes(lab.path(0, "file"))
    lab.kill("mount-0", "storage-1", "storage-2")
    read = in_thread(read_file, lab.path(1, "file"))
    assert in_thread(read_file, lab.path(1, "closed")).result() == b"synced"
    found = read.outcome(35)
    expect(starts_with_the_synced_bytes(found), f"the read gives {found!r}")


def test_a_dead_writers_synced_bytes_can_be_read_from_one_copy_that_has_restarted(lab):
    lab.up()
    write_file(lab.path(0, "closed"), b"synced")
    leave_unsynced_writes(lab.path(0, "file"))
    lab.kill("mount-0", *lab.servers())
    lab.do("start", "storage-0")
    read = in_thread(read_file, lab.path(1, "file"))
    assert in_thread(read_file, lab.path(1, "closed")).result() == b"synced"
    found = read.outcome(35)
    expect(starts_with_the_synced_bytes(found), f"the read gives {found!r}")


def read_by_mapping(path, offset, length):
    return in_process(
        lambda: mmap.mmap(os.open(path, os.O_RDONLY), offset + length, prot=mmap.PROT_READ)[offset:]
    ).outcome(60)


@pytest.mark.parametrize(
    "read",
    [
        pytest.param(read_file, marks=pytest.mark.skip_silent_witnesses, id="without witnesses"),
        pytest.param(read_file, marks=known_issue("absent-witnesses-block-reads")),
        pytest.param(
            read_by_mapping,
            marks=[known_issue("dead-writers-file-waits-for-every-chain"), pytest.mark.skip_silent_witnesses],
        ),
    ],
)
def test_a_dead_writers_synced_bytes_can_be_read_while_another_of_its_chains_is_down(lab, read):
    lab.up(servers=5)
    write_file(lab.path(0, "file"), b"synced" + os.urandom(8 * CHUNK))
    first = set(lab.members("file"))
    others = (lab.members("file", index * CHUNK) for index in range(8, 0, -1))
    other = next(members for members in others if set(members) != first)
    descriptor = os.open(lab.path(0, "file"), os.O_WRONLY | os.O_APPEND)
    os.write(descriptor, b", and more")
    lab.kill("mount-0", *other)
    found = attempt(read, lab.path(1, "file"), 0, 6, seconds=35)
    expect(found == b"synced", f"the read gives {found!r}")


def test_the_wait_for_a_dead_host_ends_although_meta_keeps_restarting(lab):
    lab.up()
    leave_unsynced_writes(lab.path(0, "file"))
    lab.kill("mount-0")
    read = in_thread(read_file, lab.path(1, "file"))
    for _ in range(7):
        if not read.has_ended(5):
            lab.kill("meta-0")
            lab.do("start", "meta-0")
    found = read.outcome(0)
    expect(starts_with_the_synced_bytes(found), f"after 35 s the read gives {found!r}")


def test_stat_answers_while_600_of_the_hosts_calls_wait_for_another_file(lab):
    lab.up()
    write_file(lab.path(1, "stalled"), b"old")
    reader = os.open(lab.path(0, "stalled"), os.O_RDONLY)
    leave_unsynced_writes(lab.path(1, "other"))
    os.fsync(os.open(lab.path(1, "other"), os.O_WRONLY))
    # Chains of one copy take no writes, so host 1 cannot flush this one, and the file's readers must wait.
    lab.each("pause", "storage-1", "storage-2")
    os.pwrite(os.open(lab.path(1, "stalled"), os.O_RDWR), b"new", 0)
    for _ in range(600):
        threading.Thread(target=os.pread, args=(reader, 3, 0), daemon=True).start()
    for _ in range(30):
        outcome = attempt(os.stat, lab.path(0, "other"), seconds=25)
        expect(isinstance(outcome, os.stat_result), f"stat gives {outcome!r}")
        time.sleep(0.5)


def test_a_queue_of_2000_waiters_for_a_lock_moves(lab):
    lab.up(mounts=1)
    holder, *waiters = (os.open(lab.path(0, "lock"), os.O_RDWR | os.O_CREAT) for _ in range(2001))
    served = []

    def take_a_turn(descriptor):
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        served.append(descriptor)
        fcntl.flock(descriptor, fcntl.LOCK_UN)

    fcntl.flock(holder, fcntl.LOCK_EX)
    for waiter in waiters[:-1]:
        threading.Thread(target=take_a_turn, args=(waiter,), daemon=True).start()
    in_thread(take_a_turn, waiters[-1]).settle(2)
    in_thread(fcntl.flock, holder, fcntl.LOCK_UN)
    expect(eventually(lambda: len(served) >= 500, 30), f"{len(served)} waiters had their turn in 30 s")


def start_after_a_fault(prepare, call):
    """Runs `call(prepare())` in a process, and returns once it has begun the call."""
    is_prepared = multiprocessing.Event()

    def work():
        prepared = prepare()
        is_prepared.set()
        return call(prepared)

    process = in_process(work)
    wait_until(lambda: is_prepared.is_set() or process.has_ended(), "the call begins")
    assert not process.has_ended(2), process.result()
    return process


def expect_that_sigkill_ends(process):
    process.settle().kill()
    outcome = process.outcome(20)
    expect(outcome == Killed(signal.SIGKILL), f"20 s after SIGKILL the process gives {outcome!r}")


def test_fsync_can_be_killed_while_meta_is_down(lab):
    lab.up(mounts=1)

    def write_and_lose_meta():
        descriptor = os.open(lab.path(0, "file"), os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"data")
        lab.kill("meta-0")
        os.write(descriptor, b"more")
        return descriptor

    expect_that_sigkill_ends(start_after_a_fault(write_and_lose_meta, os.fsync))


def sockets_to(address):
    host, port = address.split(":")
    remote = f"{socket.inet_aton(host)[::-1].hex()}:{int(port):04x}".upper()
    rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
    return {f"socket:[{row[9]}]" for row in rows if row[2] == remote}


def descriptors_of(pid):
    names = set()
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            names.add(os.readlink(link))
    return names


def punch(descriptor):
    keep_size_and_punch = 3
    ctypes.CDLL(None).fallocate(descriptor, keep_size_and_punch, ctypes.c_long(0), ctypes.c_long(3))


CHANGES = {
    "shrink": lambda descriptor: os.ftruncate(descriptor, 1),
    "grow": lambda descriptor: os.ftruncate(descriptor, MIB),
    "punch": punch,
    "chmod": lambda descriptor: os.fchmod(descriptor, 0o400),
    "flock": lambda descriptor: fcntl.flock(descriptor, fcntl.LOCK_EX),
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_change_that_begins_while_meta_is_down_can_be_killed_and_never_takes_effect(lab, change):
    lab.up()
    here, there = lab.paths("file")

    def write_and_lose_meta():
        descriptor = os.open(here, os.O_RDWR | os.O_CREAT, 0o644)
        os.write(descriptor, b"data")
        to_meta = sockets_to(lab.flag("meta-0", "--listen")) & descriptors_of(lab.pid("mount-0"))
        assert to_meta
        lab.kill("meta-0")
        wait_until(lambda: not to_meta & descriptors_of(lab.pid("mount-0")), "the mount has hung up too")
        return descriptor

    expect_that_sigkill_ends(start_after_a_fault(write_and_lose_meta, CHANGES[change]))
    lab.do("start", "meta-0")
    found = attempt(read_file, there), os.stat(there).st_mode & 0o700
    expect(found == (b"data", 0o600), f"another host finds {found}")


@known_issue("waiting-callers-cannot-be-killed")
def test_a_change_that_has_been_sent_can_be_killed(lab):
    def open_and_freeze_meta():
        descriptor = os.open(lab.path(0, "file"), os.O_RDWR | os.O_CREAT)
        lab.do("pause", "meta-0")
        return descriptor

    lab.up()
    expect_that_sigkill_ends(start_after_a_fault(open_and_freeze_meta, CHANGES["chmod"]))


def test_stat_can_be_killed_while_a_new_serving_process_waits_for_the_cluster(lab):
    lab.up(mounts=1)
    caller = start_after_a_fault(lambda: lab.do("cut", "mount-0"), lambda _: os.stat(lab.path(0, "file")))
    lab.do("crash", "mount-0")
    expect_that_sigkill_ends(caller)


def test_ctrl_c_interrupts_the_packages_fsync_while_meta_is_down(lab):
    lab.up(mounts=0)

    def write_and_lose_meta():
        signal.signal(signal.SIGINT, signal.default_int_handler)
        file = lab.package().Client().open("/file", "wb")
        file.write(b"data")
        lab.kill("meta-0")
        file.write(b"more")
        return file

    def sync(file):
        with pytest.raises(KeyboardInterrupt):
            file.fsync()
        os.kill(os.getpid(), signal.SIGKILL)  # Closing the file would wait for meta again.

    process = start_after_a_fault(write_and_lose_meta, sync)
    process.kill(signal.SIGINT)
    outcome = process.outcome(20)
    expect(outcome == Killed(signal.SIGKILL), f"20 s after Ctrl-C the process gives {outcome!r}")


@pytest.mark.parametrize(
    "case",
    [
        "dead serving process",
        "name that is cut within a character",
    ],
)
def test_a_read_can_be_killed_during_an_outage(lab, case):
    lab.up()
    write_file(lab.path(1, "file"), bytes(MIB))

    def open_and_lose_the_cluster():
        if case == "name that is cut within a character":
            Path("/proc/self/comm").write_bytes("обучение.py".encode())
        descriptor = os.open(lab.path(0, "file"), os.O_RDONLY)
        lab.do("cut", "mount-0")
        return descriptor

    reader = start_after_a_fault(open_and_lose_the_cluster, lambda descriptor: os.read(descriptor, MIB))
    if case == "dead serving process":
        lab.do("crash", "mount-0")
    expect_that_sigkill_ends(reader)


def test_calls_on_a_process_that_started_without_the_cluster_wait_and_then_give_the_usual_answers(lab):
    lab.up()
    names = ["read", "written", "appended", "allocated"]
    for name in names:
        write_file(lab.path(1, name), b"old")
    flags = [os.O_RDONLY, os.O_WRONLY, os.O_WRONLY | os.O_APPEND, os.O_WRONLY]
    read, written, appended, allocated = (
        os.open(lab.path(0, n), f) for n, f in zip(names, flags, strict=True)
    )
    lab.do("cut", "mount-0")
    lab.crash("mount-0")
    data = os.urandom(5 * MIB)
    calls = [
        in_thread(os.pread, read, 10, 0),
        in_thread(os.pwrite, written, data, 0),
        in_thread(os.write, appended, data),
        in_thread(lambda: os.statvfs(lab.path(0)).f_blocks > 0),
        in_thread(os.posix_fallocate, allocated, 0, 1 << 43),
    ]
    expect(not any(call.has_ended(0.3) for call in calls), "a call returns without the cluster")
    lab.do("heal", "mount-0")
    *outcomes, refusal = (call.outcome(90) for call in calls)
    expect(outcomes == [b"old", len(data), len(data), True], f"the calls give {outcomes}")
    expect(getattr(refusal, "errno", None) == errno.ENOSPC, f"fallocate gives {refusal!r}")
    os.fsync(written)
    os.fsync(appended)
    found = [read_file(lab.path(1, name)) for name in ("written", "appended")]
    expect(found == [data, b"old" + data], "another host reads other bytes")


@pytest.mark.parametrize("chunks, fault", [(1, "--mbit=1"), (24, "--mbit=1"), (24, "--loss=40")])
def test_a_host_works_around_its_own_slow_link_to_one_server(lab, chunks, fault):
    lab.up()
    write_file(lab.path(0, "file"), bytes(chunks * CHUNK))
    lab.do("cut", "mount-0", "--from", lab.members("file")[0], fault)
    data = os.urandom(chunks * CHUNK)
    outcome = attempt(write_file, lab.path(0, "file"), data, 0, seconds=25)
    expect(outcome is None, f"the overwrite gives {outcome!r}")
    expect(read_file(lab.path(1, "file")) == data, "another host reads other bytes")


def test_a_host_reads_around_its_own_slow_link_to_one_server(lab):
    lab.up()
    data, names = os.urandom(CHUNK), [f"file-{number}" for number in range(48)]
    for name in names:
        write_file(lab.path(1, name), data)
    # With small packets the answers keep arriving, so the reads do not look stalled.
    lab.run("ip", "link", "set", "lo", "mtu", "1500", "gso_max_size", "1500", "gso_max_segs", "1")
    lab.do("cut", "mount-0", "--from", "storage-0", "--mbit=1")
    reads = [in_thread(read_file, lab.path(0, name)) for name in names]
    eventually(lambda: all(read.has_ended() for read in reads), 25)
    wrong = [summary(found) for read in reads if (found := read.outcome(0)) != data]
    expect(not wrong, f"reads give {wrong}")


def test_overwrites_go_on_while_three_of_eight_drives_hang(lab):
    lab.up(servers=8, mounts=1)
    hung, files = lab.servers()[:3], {}
    for number in range(300):
        write_file(lab.path(0, f"file-{number}"), b"old")
        if len(affected := set(hung) & set(lab.members(f"file-{number}"))) == 1:
            files[affected.pop()] = lab.path(0, f"file-{number}")
        if len(files) == len(hung):
            break
    assert len(files) == len(hung)
    for server in hung:
        lab.do("slow", server, "--drive", 0, "--mibps", 0)
    time.sleep(1)  # A server reads its drives' speeds several times a second.
    writes = [in_thread(write_file, path, b"new", 0) for path in files.values()]
    eventually(lambda: all(write.has_ended() for write in writes))
    outcomes = [write.outcome(0) for write in writes]
    expect(outcomes == [None] * 3, f"overwrites in chains with two healthy drives give {outcomes}")


FORK_DURING_FIRST_READ = """
import catena, os, signal, tempfile, threading, time
search, is_searching = tempfile._get_default_tempdir, threading.Event()

def search_slowly():
    is_searching.set()
    time.sleep(1)
    return search()

tempfile._get_default_tempdir = search_slowly
reader = threading.Thread(target=lambda: catena.Client().open("/file").read())
reader.start()
assert is_searching.wait(60)
if not (child := os.fork()):
    signal.alarm(60)
    os._exit(catena.Client().open("/file").read() != b"text")
reader.join()
print(os.waitpid(child, 0)[1])
"""


def test_a_python_process_can_fork_while_another_thread_makes_its_first_read(lab):
    lab.up(servers=1, mounts=1)
    write_file(lab.path(0, "file"), b"text")
    finished = lab.spawn_python(FORK_DURING_FIRST_READ).result(90)
    assert finished.status == 0, finished.stderr
    expect(finished.stdout == "0\n", f"the child's read hung or failed, with the status {finished.stdout}")


CHOOSE_TMPDIR_AFTER_FORK = """
import catena, os, sys, tempfile
if not os.fork():
    os.environ["TMPDIR"] = sys.argv[1]
    print(tempfile.gettempdir())
    os._exit(0)
os.wait()
"""


def test_a_forked_python_process_can_choose_its_own_temporary_directory(lab):
    (chosen := lab.scratch / "job").mkdir()
    finished = lab.spawn_python(CHOOSE_TMPDIR_AFTER_FORK, chosen).result()
    assert finished.status == 0, finished.stderr
    expect(finished.stdout == f"{chosen}\n", f"the child uses {finished.stdout}")
