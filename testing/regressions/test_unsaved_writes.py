"""An orderly stop, a sync or a fault elsewhere loses none of a healthy host's writes and stores."""

import fcntl
import itertools
import os
import signal
import threading
import time
from pathlib import Path

import pytest
from harness import (
    MIB,
    PAGE,
    Lab,
    Mapping,
    attempt,
    eventually,
    expect,
    in_thread,
    known_issue,
    libc,
    read_file,
    wait_until,
    write_file,
)

OLD, NEW = b"old", b"new"


def test_a_long_append_that_the_quota_refuses_leaves_nothing_in_the_log(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("log")
    lab.admin("quota", "--bytes", "30M")
    log = os.open(here, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    outcome = attempt(os.write, log, b"A" * 40 * MIB)
    attempt(os.close, log)
    size = there.stat().st_size
    expect(size in (0, 40 * MIB), f"the append gave {outcome!r}, and left {size} bytes")


def test_a_long_append_whose_host_dies_is_whole_or_absent(lab: Lab) -> None:
    lab.up(mounts=3)
    here, there, _ = lab.paths("log")
    write_file(lab.path(2, "record"), b"A" * (length := 40 * MIB))
    record = Mapping(os.open(lab.path(2, "record"), os.O_RDONLY), length, writable=False)
    record.load(0, 20 * MIB)
    log = os.open(here, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    lab.do("pause", "mount-2")  # The end of the record cannot be paged in.
    assert not in_thread(libc.pwrite, log, record.address, length, 0).has_ended(10)
    lab.kill("mount-0")
    size = len(in_thread(read_file, there).result())
    expect(size in (0, length), f"the log has {size} bytes of the record")


def test_sigterm_during_a_remount_saves_the_stores(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("array")
    write_file(here, OLD)
    mapping, supervisor = Mapping(os.open(here, os.O_RDWR), len(OLD)), lab.supervisor("mount-0")
    os.write(os.open(lab.path(1, "log"), os.O_WRONLY | os.O_CREAT), b"line")
    lab.do("pause", "mount-1")
    assert not in_thread(os.stat, lab.path(0, "log")).settle(0.2).has_ended()
    lab.spawn(lab.binary, "remount", lab.path(0))
    time.sleep(2)  # The handover has dropped the pages, and waits for the `stat`.
    in_thread(mapping.store, 0, NEW).result()
    os.kill(supervisor, signal.SIGTERM)
    time.sleep(0.5)
    lab.do("resume", "mount-1")
    wait_until(lambda: not os.path.exists(f"/proc/{supervisor}/fd/0"), "the mount has stopped")
    expect((found := attempt(read_file, there)) == NEW, f"another host reads {found!r}")


def test_restarts_of_meta_drop_no_stores_of_hosts_that_share_a_file(lab: Lab) -> None:
    def keep_storing(path: Path, host: int, together: threading.Barrier) -> None:
        mapping = Mapping(file := os.open(path, os.O_RDWR), PAGE, host * MIB)
        for number in itertools.count(1):
            if host == 0:
                os.utime(file, (1, 1))  # Only the pages of an old file are on both hosts at once.
            together.wait()
            mapping.store(0, number.to_bytes(8))
            together.wait()
            mapping.sync()
            together.wait()

    lab.up()
    storers = []
    for name in "abcdef":
        write_file(lab.path(0, name), bytes(2 * MIB))
        together = threading.Barrier(2)
        storers += [in_thread(keep_storing, lab.path(host, name), host, together) for host in range(2)]
    end = time.monotonic() + 15
    while time.monotonic() < end:
        lab.kill("meta-0")
        lab.do("start", "meta-0")
        failures = eventually(lambda: [it.outcome() for it in storers if it.has_ended()], 1)
        expect(not failures, f"msync gives {failures}")


def test_a_schedule_leaves_a_cut_off_host_its_stores_to_a_file_that_was_truncated(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("tree/array")
    here.parent.mkdir()
    write_file(here, OLD + b"cut")
    os.truncate(here, len(OLD))
    os.utime(here, (1, 1))  # The pages of an old file need no write lease.
    (mapping := Mapping(os.open(there, os.O_RDWR), len(OLD))).store(0, NEW)
    lab.do("cut", "mount-1")
    time.sleep(12)  # Its lease ends.
    lab.catena("snapshot", "schedule", here.parent, "--every", "1h", "--keep", 2)
    eventually(lambda: list(here.parent.glob(".snapshots/*")), 5)
    lab.do("heal", "mount-1")
    found = [attempt(mapping.sync), attempt(read_file, here)]
    expect(found == [None, NEW], f"msync and another host's read give {found}")


def test_a_neighbours_lock_does_not_let_a_former_holder_truncate_by_path(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("file")
    write_file(here, OLD)
    fcntl.flock(os.open(here, os.O_RDWR), fcntl.LOCK_EX)
    lab.do("cut", "mount-0")
    with open(there, "r+b") as next_holder:
        fcntl.flock(next_holder, fcntl.LOCK_EX)
        next_holder.write(NEW)
    lab.do("heal", "mount-0")
    neighbour = lab.spawn("flock", here, "sh", "-c", "echo locked; sleep 600")
    wait_until(lambda: neighbour.has_ended() or neighbour.output(), "another program has asked for the lock")
    attempt(os.truncate, here, 1)
    expect((found := attempt(read_file, there)) == NEW, f"the next holder's write reads {found!r}")


def lose_a_line(lab: Lab, flags: int) -> int:
    lab.up()
    here, there = lab.paths("log")
    log = os.open(here, os.O_WRONLY | os.O_CREAT | flags)
    os.write(log, b"first\n")
    lab.do("pause", "mount-0")
    in_thread(there.stat).result()
    lab.do("resume", "mount-0")
    in_thread(os.listdir, here.parent).result()
    return log


@known_issue("log-fails-for-good-after-a-pause")
def test_a_log_without_o_append_can_be_written_again(lab: Lab) -> None:
    log = lose_a_line(lab, 0)
    expect(eventually(lambda: attempt(os.write, log, b"next\n") == 5, 5), "every later write fails")


@pytest.mark.parametrize("syncs", [True, False])
def test_a_log_can_be_appended_to_again_after_its_loss_has_been_reported(lab: Lab, syncs: bool) -> None:
    log, there = lose_a_line(lab, os.O_APPEND), lab.path(1, "log")
    report = attempt(os.fsync, log) if syncs else attempt(os.write, log, b"refused\n")
    expect(isinstance(report, OSError), "the loss is not reported")
    expect(eventually(lambda: attempt(os.write, log, b"next\n") == 5, 5), "every later append fails")
    expect(read_file(there) == b"next\n", f"the log has {read_file(there)!r}")
    fcntl.fcntl(log, fcntl.F_SETFL, 0)
    outcomes = [attempt(os.pwrite, log, b"late", 0), attempt(os.fsync, log), attempt(os.close, log)]
    expect(all(isinstance(it, OSError) for it in outcomes), f"pwrite, fsync and close give {outcomes}")
