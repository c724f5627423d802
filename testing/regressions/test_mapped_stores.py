"""A store to a mapping is in the file once it has been synced, or else the sync fails."""

import ctypes
import errno
import fcntl
import mmap
import os
import random
import re
import signal
import struct
import subprocess
import time
from pathlib import Path

import pytest
from harness import (
    MIB,
    PAGE,
    AsyncIo,
    Lab,
    Mapping,
    attempt,
    calls_in_progress,
    checked,
    eventually,
    expect,
    in_process,
    in_thread,
    known_issue,
    libc,
    metric,
    read_file,
    summary,
    wait_until,
    write_file,
)
from harness.sandbox import MNT_DETACH, MS_BIND

CURRENT_DIRECTORY, RENAME_EXCHANGE = -100, 2
PUNCH_AND_KEEP_SIZE, MAP_FIXED = 3, 0x10
CLONE_NEWNS, CLONE_NEWPID = 0x20000, 0x20000000


def opened(path):
    return os.open(path, os.O_RDWR | os.O_CREAT)


def test_a_copy_into_part_of_a_page_keeps_the_stores_to_the_rest(lab):
    lab.up()
    here, there = lab.paths("file")
    write_file(lab.path(1, "source"), b"s" * 1000)
    source, target = os.open(lab.path(0, "source"), os.O_RDONLY), opened(here)
    os.pwrite(target, b"." * PAGE, 0)
    mapping = Mapping(target, PAGE)
    mapping.load(0, 1)
    lab.each("pause", *lab.servers())
    copy = in_thread(os.copy_file_range, source, target, 1000, 0, 0)
    wait_until(lambda: calls_in_progress(lab, "mount-0"), "the copy waits for its source")
    mapping.store(2000, b"x")
    lab.each("resume", *lab.servers())
    assert copy.result() == 1000
    mapping.sync()
    found = read_file(there)
    expect(found == (b"s" * 1000 + b"." * 1000 + b"x").ljust(PAGE, b"."), f"the file has {summary(found)}")


def test_a_new_name_is_given_only_once_the_stores_are_durable(lab):
    def exchange(old, new):
        write_file(new, b"other")
        checked(libc.renameat2(CURRENT_DIRECTORY, bytes(new), CURRENT_DIRECTORY, bytes(old), RENAME_EXCHANGE))

    lab.up()
    calls = [os.rename, os.link, exchange]
    for call in calls:
        temporary = lab.path(0, f"{call.__name__}.new")
        descriptor = opened(temporary)
        os.ftruncate(descriptor, 4)
        Mapping(descriptor, 4).store(0, b"abcd")
        call(temporary, lab.path(0, call.__name__))
    # A killed mount would be unmounted, which writes pages back.
    lab.signal(signal.SIGSTOP, "mount-0")
    found = [read_file(lab.path(1, call.__name__)) for call in calls]
    expect(found == [b"abcd"] * 3, f"without their host, the files have {found}")


def test_a_sync_or_a_close_saves_the_stores_that_were_made_through_an_alias(lab):
    def renamed(name):
        os.rename(lab.path(1, name), lab.path(1, f"{name}.renamed"))
        return f"{name}.renamed"

    def restricted(name):
        os.chmod(lab.path(1, name), 0o600)
        return name

    lab.up()
    names = []
    for change in renamed, restricted:
        for save, flags in (os.fsync, os.O_RDONLY), (os.fsync, os.O_RDWR), (os.close, os.O_RDWR):
            name = f"{change.__name__}-{save.__name__}-{flags}"
            write_file(lab.path(0, name), b"....")
            older = opened(lab.path(0, name))
            names.append(change(name))
            newer = os.open(lab.path(0, names[-1]), flags)
            Mapping(older, 4).store(0, b"abcd")
            save(newer)
    # A killed mount would be unmounted, which writes pages back.
    lab.signal(signal.SIGSTOP, "mount-0")
    lost = [name for name in names if read_file(lab.path(1, name)) != b"abcd"]
    expect(not lost, f"without their host, these files lack their stores: {lost}")


@pytest.mark.parametrize("write_back", ["waiting", "answered"])
@pytest.mark.skip_silent_witnesses
def test_a_write_back_that_dies_in_a_crash_fails_the_rename(lab, write_back):
    lab.up()
    here, there = lab.paths("array.new")
    write_file(there, b"old")
    if write_back == "waiting":
        os.utime(there, (0, 0))  # An old file's pages are only cached, so its write-back must ask meta.

    def fill():
        descriptor = opened(here)
        mapping = Mapping(descriptor, 3)
        os.close(descriptor)
        mapping.store(0, b"new")
        os.kill(os.getpid(), signal.SIGSTOP)
        mapping.unmap()  # This writes the page back, and reports no error.

    writer = in_process(fill)
    os.waitpid(writer.pid, os.WUNTRACED)
    paused = lab.servers() + ["meta-0"] * (write_back == "waiting")
    lab.each("pause", *paused)
    writer.kill(signal.SIGCONT)
    if write_back == "waiting":
        wait_until(lambda: calls_in_progress(lab, "mount-0"), "the write-back waits")
    else:
        writer.result()
    lab.crash("mount-0")
    lab.each("resume", *paused)
    writer.result()
    renamed = attempt(os.rename, here, lab.path(0, "array"))
    found = renamed or read_file(lab.path(1, "array"))
    expect(isinstance(found, OSError) or found == b"new", f"the rename published {found}")


def number(value):
    return struct.pack("<Q", value)


def mapped_by_one_host(lab, age, name="file"):
    """A page of zeros: host 0's descriptor and mapping of it, and host 1's descriptor."""
    here, there = lab.paths(name)
    write_file(there, bytes(4 * PAGE))
    if age == "old":  # Hosts share the pages of an old file, and take turns with those of a new one.
        os.utime(there, (0, 0))
    ours = opened(here)
    return ours, Mapping(ours, 4 * PAGE), opened(there)


@pytest.mark.parametrize("age", ["new", "old"])
@pytest.mark.parametrize("written, stored", [(7, 0), (256, 1)])
def test_a_store_replaces_the_value_that_another_host_has_synced(lab, age, written, stored):
    lab.up()
    for trial in range(5):
        ours, mapping, theirs = mapped_by_one_host(lab, age, f"file-{trial}")
        for descriptor in [ours, theirs] * 5 * (age == "new"):  # Taking turns makes the file shared.
            os.pwrite(descriptor, b"x", 3 * PAGE)
        assert mapping.load(0, 8) == number(0)
        os.pwrite(theirs, number(written), 0)
        os.fsync(theirs)
        mapping.store(0, number(stored))
        mapping.sync()
        found = os.pread(theirs, 8, 0)
        expect(found == number(stored), f"{written} and then {stored} were synced, and the file has {found}")


@pytest.mark.parametrize("age", ["new", "old"])
def test_another_hosts_write_replaces_a_value_that_was_stored_before_it(lab, age):
    lab.up()
    for trial in range(5):
        _, mapping, theirs = mapped_by_one_host(lab, age, f"file-{trial}")
        mapping.store(0, number(1))
        os.pwrite(theirs, number(256), 0)
        os.fsync(theirs)
        outcomes = [attempt(mapping.sync), os.pread(theirs, 8, 0)]
        expect(outcomes == [None, number(256)], f"msync and a read give {outcomes}")


@pytest.mark.parametrize("call", ["write", "punch"])
def test_a_host_that_has_stores_too_replaces_a_value_that_was_stored_before(lab, call):
    lab.up()
    for trial in range(20):
        ours, first, theirs = mapped_by_one_host(lab, "old", f"file-{trial}")
        Mapping(theirs, 4 * PAGE).store(0, number(5))
        first.store(2 * PAGE, number(1))
        if call == "write":
            first.unmap()
            os.pwrite(theirs, number(2), 2 * PAGE)
        else:
            checked(libc.fallocate(theirs, PUNCH_AND_KEEP_SIZE, 2 * PAGE, PAGE))
        outcomes = [attempt(os.fsync, theirs), attempt(os.fsync, ours), attempt(os.pread, ours, 8, 2 * PAGE)]
        newest = number(0 if call == "punch" else 2)
        expect(outcomes == [None, None, newest], f"both hosts' fsync and a read give {outcomes}")


def test_a_write_after_a_truncate_under_modified_pages_replaces_a_value_that_was_stored_before(lab):
    lab.up()
    size = 1000 * PAGE
    for trial in range(5):
        here, there = lab.paths(f"file-{trial}")
        write_file(there, bytes(size))
        os.utime(there, (0, 0))
        ours, theirs = opened(here), opened(there)
        Mapping(ours, PAGE).store(0, number(1))
        Mapping(theirs, size).store(PAGE, b"s" * (size - PAGE))
        os.ftruncate(theirs, size)
        os.pwrite(theirs, number(2), 0)
        outcomes = [attempt(os.fsync, theirs), attempt(os.fsync, ours), attempt(os.pread, ours, 8, 0)]
        expect(outcomes == [None, None, number(2)], f"both hosts' fsync and a read give {outcomes}")


def test_a_write_from_a_host_that_maps_the_file_does_not_wait_long_for_another_hosts_stores(lab):
    lab.up()
    _, mapping, theirs = mapped_by_one_host(lab, "old")
    Mapping(theirs, 4 * PAGE).load(0, 1)
    mapping.store(0, number(1))
    outcome = attempt(os.pwrite, theirs, number(256), 3 * PAGE, seconds=15)
    expect(outcome == 8, f"the write gives {outcome}")
    assert os.pread(theirs, 8, 0) == number(1)


@pytest.mark.parametrize("age", ["new", "old"])
def test_two_hosts_stores_to_one_word_never_mix(lab, age):
    lab.up()
    for trial in range(5):
        _, first, theirs = mapped_by_one_host(lab, age, f"file-{trial}")
        second = Mapping(theirs, PAGE)
        first.store(0, number(1))
        second.store(0, number(256))
        errors = [error for mapping in (first, second) if (error := attempt(mapping.sync))]
        found = read_file(lab.path(0, f"file-{trial}"), 0, 8)
        expect(found in (number(1), number(256)), f"1 and 256 were stored, and the file has {found}")
        expect(age == "old" or not errors, f"msync gives {errors}")


def test_hosts_count_together_in_a_mapping_under_a_lock(lab):
    lab.up(mounts=3)
    write_file(lab.path(0, "counter"), number(0))

    def count(host):
        mapping, lock = Mapping(opened(lab.path(host, "counter")), 8), opened(lab.path(host, "lock"))
        for _ in range(100):
            fcntl.flock(lock, fcntl.LOCK_EX)
            mapping.store(0, number(struct.unpack("<Q", mapping.load(0, 8))[0] + 255))
            mapping.sync()
            fcntl.flock(lock, fcntl.LOCK_UN)

    outcomes = [call.outcome(120) for call in [in_process(count, host) for host in range(3)]]
    found = read_file(lab.path(0, "counter"))
    expect(
        outcomes == [None] * 3 and found == number(300 * 255), f"the hosts end with {outcomes} and {found}"
    )


@pytest.mark.parametrize("use", ["loads", "stores"])
def test_a_mapping_and_another_hosts_writes_both_make_progress(lab, use):
    lab.up()
    size, done = 8 * MIB, lab.scratch / "done"
    write_file(lab.path(1, "file"), bytes(size))

    def scan(start):
        descriptor = os.open(lab.path(0, "file"), os.O_RDWR if use == "stores" else os.O_RDONLY)
        mapping, passes = Mapping(descriptor, size, writable=use == "stores"), 0
        while not done.exists() or passes < 2:
            for offset in range(start, size, 4 * PAGE):
                mapping.store(offset, b"s") if use == "stores" else mapping.load(offset, 1)
            passes += 1
            (lab.scratch / f"scanned-{start}").touch()

    def last_passes():
        return sorted(it.stat().st_mtime_ns for it in lab.scratch.glob("scanned-*"))

    def write():
        descriptor, writes = opened(lab.path(1, "file")), 0
        while writes < 100 or len(last_passes()) < 4:
            os.pwrite(descriptor, b"w", writes % 2048 * PAGE + 100)
            writes += 1
        done.touch()
        return writes

    def write_backs():
        return metric(lab, "mount-0", 'catena_mount_call_seconds_count{kind="write"}')

    seconds_without_a_core = lab.time_waits_for_a_core("mount-0")
    writer, scans = in_process(write), [in_process(scan, start * PAGE) for start in range(4)]
    # In a drop the mappings wait, while the kernel writes page after page back at the machine's pace. So once
    # each mapping has made a pass, drops are limited by their write-backs, and only the rest by time.
    seconds, first_began = 0, time.monotonic()
    while seconds < 40 and not writer.has_ended():
        began, passes, count = time.monotonic(), last_passes(), write_backs()
        time.sleep(0.02)
        if len(passes) < 4 or write_backs() == count or last_passes() != passes:
            seconds += time.monotonic() - began
    expect(isinstance(writes := writer.outcome(0), int), f"the writer ends with {writes!r}")
    # Drops have no excuse but a busy machine.
    whole, waits = time.monotonic() - first_began, seconds_without_a_core()
    expect(whole - waits < 40, f"the writes took {whole:.0f} s, and waits for a core explain {waits:.0f} s")
    outcomes = [call.outcome(40) for call in scans]
    expect(outcomes == [None] * 4, f"the mappings end with {outcomes}")
    # A drop may be repeated twice.
    expect(write_backs() <= 3 * writes * size // PAGE, f"{writes} writes took {write_backs()} write-backs")


def test_a_write_back_breaks_no_file_lease(lab):
    def store_under_a_lease():
        descriptor = opened(lab.path(0, "file"))
        os.ftruncate(descriptor, PAGE)
        mapping = Mapping(descriptor, PAGE)
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        for stored in (
            b"x",
            b"x",
        ):  # The second leaves the page unchanged, as a read that has pinned it does.
            mapping.store(0, stored)
            mapping.sync()
        return fcntl.fcntl(descriptor, fcntl.F_GETLEASE)

    lab.up()
    outcome = in_process(store_under_a_lease).outcome()
    expect(outcome == fcntl.F_WRLCK, f"the holder of the lease ends with {outcome!r}")


def test_a_file_lease_can_be_taken_right_after_a_write_back(lab):
    lab.up()
    descriptor = opened(lab.path(0, "file"))
    os.ftruncate(descriptor, PAGE)
    mapping = Mapping(descriptor, PAGE)
    for _ in range(100):
        mapping.store(0, b"x")
        mapping.sync()
        outcome = attempt(fcntl.fcntl, descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        expect(outcome == 0, f"F_SETLEASE gives {outcome}")
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_UNLCK)


def test_an_msync_that_sigterm_cuts_short_does_not_give_eintr(lab):
    lab.up()
    write_file(lab.path(0, "file"), b"old")
    mapping = Mapping(opened(lab.path(0, "file")), 3)
    mapping.store(0, b"mid")
    mapping.sync()
    mapping.store(0, b"new")
    lab.each("pause", *lab.servers())
    sync = in_thread(mapping.sync).settle()
    os.kill(lab.supervisor("mount-0"), signal.SIGTERM)
    outcome = sync.outcome()
    expect(getattr(outcome, "errno", None) != errno.EINTR, "msync gives EINTR, though its stores are kept")


def stored_to_while_another_host_reads(lab):
    """Host 0's modified mapping of an old file, and a descriptor that host 1 reads under a cached lease."""
    here, there = lab.paths("file")
    write_file(there, b"old")
    os.utime(there, (0, 0))
    mapping, reader = Mapping(opened(here), 3), os.open(there, os.O_RDONLY)
    mapping.load(0, 3)
    assert os.pread(reader, 3, 0) == b"old"
    mapping.store(0, b"new")
    return mapping, reader


def test_another_host_sees_the_stores_after_munmap(lab):
    lab.up()
    mapping, reader = stored_to_while_another_host_reads(lab)
    lab.do("cut", "mount-0")
    unmap = in_thread(mapping.unmap)
    if not unmap.has_ended(3):  # After 2 s the pages are dropped.
        lab.do("heal", "mount-0")
    unmap.result()
    found = os.pread(reader, 3, 0)
    expect(found == b"new", f"munmap has returned, and another host reads {found}")


def test_munmap_cannot_fail_on_a_host_that_stays_cut_off_and_the_stores_arrive_later(lab):
    skip_before_linux_6_16()
    lab.up()
    mapping, reader = stored_to_while_another_host_reads(lab)
    lab.do("cut", "mount-0")
    found = [attempt(mapping.unmap), os.pread(reader, 3, 0)]
    lab.do("heal", "mount-0")
    expect(eventually(lambda: os.pread(reader, 3, 0) == b"new"), "the stores never arrive")
    expect(found == [None, b"old"], f"munmap and another host's read give {found}")


@pytest.mark.parametrize("case", ["two hosts store", "truncate"])
def test_every_host_sees_the_stores_after_munmap_during_a_drop(lab, case):
    lab.up(mounts=3)
    storing, size = 2 if case == "two hosts store" else 1, 64 * PAGE
    for trial in range(10):
        paths = [lab.path(host, f"file-{trial}") for host in range(3)]
        write_file(paths[2], bytes(size + PAGE))
        os.utime(paths[2], (0, 0))
        files = [opened(path) for path in paths]
        mappings = [Mapping(file, size) for file in files[:storing]]
        for host, mapping in enumerate(mappings):
            for offset in range(100 * host, size, PAGE):
                mapping.store(offset, b"s")

        def finish(host, files=files, mappings=mappings):
            if case == "truncate":
                os.ftruncate(files[host], size)
            mappings[host].unmap()
            return [os.pread(file, 1, size - PAGE + 100 * host) for file in files[host + 1 :] + files[:host]]

        found = [call.result() for call in [in_thread(finish, host) for host in range(storing)]]
        expect(found == [[b"s"] * 2] * storing, f"munmap has returned, and the other hosts read {found}")


@pytest.mark.parametrize("modified", [10, 4000])
def test_the_mapping_of_a_host_that_has_stores_too_is_current_after_another_hosts_munmap(lab, modified):
    lab.up(mounts=3)
    last = modified * PAGE
    for trial in range(5):
        paths = [lab.path(host, f"file-{trial}") for host in range(3)]
        write_file(paths[2], bytes(last + PAGE))
        os.utime(paths[2], (0, 0))
        ours, theirs = (Mapping(opened(path), last + PAGE) for path in paths[:2])
        theirs.load(0, last + PAGE)
        theirs.store(0, b"t" * last)
        ours.store(last, b"new")
        ours.unmap()
        found = theirs.load(last, 3)
        expect(found == b"new", f"munmap has returned, and another host's mapping has {found}")
        theirs.sync()
        assert read_file(paths[2], 0, last + 3) == b"t" * last + b"new"


def test_a_page_whose_own_write_back_waits_is_current_after_another_hosts_munmap(lab):
    lab.up(mounts=3)
    size, last = 1000 * PAGE, 999 * PAGE
    for trial in range(8):
        paths = [lab.path(host, f"file-{trial}") for host in range(3)]
        write_file(paths[2], bytes(size))
        os.utime(paths[2], (0, 0))
        ours, theirs = (Mapping(opened(path), size) for path in paths[:2])
        ours.store(0, b"o" * (last - PAGE))
        ours.store(last + PAGE - 3, b"new")
        theirs.store(last - 1, b"tt")
        sync = in_thread(theirs.sync)
        ours.unmap()
        found = theirs.load(last + PAGE - 3, 3)
        expect(found == b"new", f"munmap has returned, and another host's mapping has {found}")
        sync.result()


def test_a_host_with_modified_pages_can_truncate_the_file(lab):
    lab.up()
    ours, mapping, theirs = mapped_by_one_host(lab, "new")
    mapping.store(0, b"s" * 4 * PAGE)
    expect(attempt(os.ftruncate, ours, PAGE + 1) is None, "the truncate does not succeed")
    mapping.sync()
    found = os.pread(theirs, 4 * PAGE, 0)
    expect(found == b"s" * (PAGE + 1), f"the file has {summary(found)}")


@pytest.mark.parametrize("modified", [3, 2000])
def test_a_mapping_is_current_while_its_host_truncates_the_file(lab, modified):
    lab.up()
    size, last = (modified + 2) * PAGE, modified * PAGE
    write_file(lab.path(1, "file"), bytes(size))
    ours, theirs = (opened(path) for path in lab.paths("file"))
    mapping = Mapping(ours, size)
    for trial in range(1, 9):
        value = bytes([trial])
        mapping.store(0, value * last)
        mapping.load(last, 1)
        truncate = in_thread(os.ftruncate, ours, size - trial)
        truncate.has_ended(0.05)
        os.pwrite(theirs, value, last)
        found = mapping.load(last, 1)
        expect(found == value, f"a load gives {found} after another host wrote {value}")
        truncate.result()
        mapping.sync()
        assert os.pread(theirs, last + 1, 0) == value * (last + 1)


def test_a_mapping_reaches_the_end_of_a_file_that_was_extended_during_its_read_ahead(lab):
    def extend(name):
        descriptor = opened(lab.path(0, name))
        for trial in range(100):
            os.ftruncate(descriptor, 8 * PAGE)
            mapping = Mapping(descriptor, 16 * PAGE)
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_WILLNEED)
            time.sleep(trial % 10 / 10_000)
            os.ftruncate(descriptor, 16 * PAGE)
            mapping.try_load(15 * PAGE, 1)
            mapping.unmap()

    lab.up(mounts=1)
    outcomes = [call.outcome(120) for call in [in_process(extend, f"file-{number}") for number in range(4)]]
    expect(outcomes == [None] * 4, f"loads from inside the files give {outcomes}")


def test_a_caller_with_modified_pages_can_truncate_the_file_to_its_size(lab):
    lab.up()
    ours, mapping, theirs = mapped_by_one_host(lab, "new")
    mapping.store(0, b"s" * 4 * PAGE)
    outcome = attempt(os.ftruncate, ours, 4 * PAGE, seconds=30)
    expect(outcome is None, f"the truncate gives {outcome}")
    mapping.unmap()
    found = os.pread(theirs, 4 * PAGE, 0)
    expect(found == b"s" * 4 * PAGE, f"the file has {summary(found)}")


def test_a_write_back_keeps_the_footer_that_another_host_has_replaced(lab):
    lab.up()
    body = 4000 * PAGE + 100
    for trial in range(3):
        here, there = lab.paths(f"file-{trial}")
        write_file(there, b"." * body + b"old footer")
        ours, theirs = opened(here), opened(there)
        mapping = Mapping(ours, body)
        for offset in range(0, body, PAGE):
            mapping.store(offset, b"s")
        os.ftruncate(theirs, body)
        # On seeing the smaller size, the kernel zeroes the end of its last page.
        first_look = in_thread(os.fstat, ours)
        first_look.has_ended(0.03)
        os.pwrite(theirs, b"new footer", body)
        os.fsync(theirs)
        os.fstat(ours)
        first_look.result()
        mapping.sync()
        found = os.pread(theirs, 20, body)
        expect(found == b"new footer", f"the synced footer has become {found}")


def grown_by_another_host(lab):
    """Host 0's mapping of two pages, of which only 100 bytes existed when it was made."""
    here, there = lab.paths("file")
    write_file(here, b"a" * 100)
    mapping = Mapping(opened(here), 2 * PAGE)
    write_file(there, b"b" * (2 * PAGE - 100), 100)
    return mapping


def test_a_store_to_bytes_that_another_host_has_added_is_saved(lab):
    lab.up()
    mapping = grown_by_another_host(lab)
    mapping.store(200, b"stored")
    expect(mapping.try_load(PAGE, 1) == b"b", "the second page is not in the mapping")
    mapping.sync()
    found = read_file(lab.path(1, "file"), 200, 6)
    expect(found == b"stored", f"the file has {found}")


GROWING_CALLS = {
    "fallocate": lambda descriptor: os.posix_fallocate(descriptor, 0, PAGE),
    "ftruncate": lambda descriptor: os.ftruncate(descriptor, 2 * PAGE),
    "fchmod": lambda descriptor: os.fchmod(descriptor, 0o600),
}


@pytest.mark.parametrize("call", GROWING_CALLS)
def test_a_new_size_zeroes_none_of_another_hosts_bytes_in_a_page_that_is_being_read(lab, call):
    lab.up()
    for number in range(50):
        here, there = lab.paths(f"file-{number}")
        write_file(here, b"a" * 100)
        descriptor = opened(here)
        mapping = Mapping(descriptor, PAGE)
        os.pwrite(opened(there), b"b" * PAGE, 0)
        lab.signal(signal.SIGSTOP, "mount-1")
        load, growth = in_thread(mapping.load, 100, 1), in_thread(GROWING_CALLS[call], descriptor)
        load.has_ended(0.02)
        lab.signal(signal.SIGCONT, "mount-1")
        growth.result()
        expect(load.result() == b"b", f"a load gives {load.result()}")
        mapping.store(0, b"c")
        mapping.sync()
        found = read_file(there, 0, PAGE)
        expect(found == b"c" + b"b" * (PAGE - 1), f"the file has {found.count(0)} zeros")


def expect_no_passing_zeros(lab, zero):
    """Host 1 numbers its writes, and host 0 loads them while `zero` is called again and again."""
    here, there, done = lab.path(0, "file"), lab.path(1, "file"), lab.scratch / "done"
    is_mapped = lab.scratch / "mapped"

    def write():
        descriptor, number = os.open(there, os.O_WRONLY), 0
        while not done.exists():
            os.pwrite(descriptor, struct.pack("Q", number := number + 1), 64)

    def watch():
        mapping = Mapping(os.open(here, os.O_RDONLY), PAGE, writable=False)
        cell, latest, zeroed = ctypes.c_uint64.from_address(mapping.address + 64), 0, 0
        is_mapped.write_text(str(cell.value))
        while not done.exists():
            for _ in range(1000):
                if not (found := cell.value):
                    zeroed = latest
                elif found == zeroed:
                    return found
                else:
                    latest = found

    watcher = in_process(watch)
    wait_until(is_mapped.exists, "the page has been read")
    writer = in_process(write)
    ends_at = time.monotonic() + 20
    for _ in range(150):
        if not watcher.has_ended() and time.monotonic() < ends_at:
            zero()
    done.touch()
    writer.result()
    expect(watcher.result() is None, f"loads give write {watcher.result()}, zeros, and that write again")


@pytest.mark.parametrize("call", ["punch", "truncate"])
def test_a_mapping_keeps_what_another_host_writes_just_after_a_punch_or_a_truncate(lab, call):
    lab.up()
    write_file(lab.path(0, "file"), bytes(PAGE))
    if call == "punch":
        descriptor, hole = os.open(lab.path(0, "file"), os.O_WRONLY), (ctypes.c_long(8), ctypes.c_long(99))
        expect_no_passing_zeros(lab, lambda: checked(libc.fallocate(descriptor, PUNCH_AND_KEEP_SIZE, *hole)))
    else:
        expect_no_passing_zeros(lab, lambda: os.truncate(lab.path(0, "file"), 8))


@pytest.mark.parametrize("call", ["fstat", "stat", "chmod"])
def test_a_mapping_keeps_what_another_host_writes_just_after_the_file_is_found_shorter(lab, call):
    lab.up(mounts=3)
    expect_no_zeros_when_found_shorter(lab, call)


@pytest.mark.parametrize("call", ["fstat", "chmod"])
def test_a_file_that_is_found_shorter_keeps_a_later_write_under_the_previous_releases_meta(lab, call):
    new = lab.use_previous_release()
    lab.up(mounts=3)
    for mount in range(3):
        lab.do("upgrade", f"mount-{mount}", "--binary", new)
    expect_no_zeros_when_found_shorter(lab, call)


def test_a_mapping_keeps_what_another_host_writes_while_a_nice_stat_waits_for_a_core(lab):
    lab.up(mounts=3)
    expect_no_zeros_when_found_shorter(lab, "fstat", niceness=19)


def expect_no_zeros_when_found_shorter(lab, call, niceness=0):
    write_file(lab.path(0, "file"), bytes(PAGE))
    descriptor = os.open(lab.path(0, "file"), os.O_RDONLY)
    look = {
        "fstat": lambda: os.fstat(descriptor),
        "stat": lambda: os.stat(lab.path(0, "file")),
        "chmod": lambda: os.fchmod(descriptor, 0o644),
    }[call]

    def keep_looking():
        os.nice(niceness)
        while True:
            look()

    # A caller that shares its core takes longer to finish.
    for process in (in_process(keep_looking), lab.spawn("sh", "-c", "while :; do :; done")):
        os.sched_setaffinity(process.pid, {max(os.sched_getaffinity(0))})
    expect_no_passing_zeros(lab, lambda: os.truncate(lab.path(2, "file"), 8))


def test_a_modified_page_keeps_what_another_host_writes_just_after_a_truncate(lab):
    lab.up()
    write_file(lab.path(0, "file"), bytes(PAGE))
    mapping = Mapping(opened(lab.path(0, "file")), PAGE)

    def store_and_truncate():
        mapping.store(0, os.urandom(1))
        os.truncate(lab.path(0, "file"), 8)

    expect_no_passing_zeros(lab, store_and_truncate)


def expect_no_zeros_after_slow_truncates(lab, modify, may_be_refused=False):
    """Host 1 writes just after host 0's truncate. `modify` returns what `mapped_by_one_host` does."""
    lab.up()
    done, core = lab.scratch / "done", {random.choice([*os.sched_getaffinity(0)])}
    os.sched_setaffinity(lab.spawn("sh", "-c", "while :; do :; done").pid, core)

    def truncate_on_a_busy_core(descriptor):
        os.sched_setaffinity(0, core)
        os.nice(5)
        try:
            os.ftruncate(descriptor, 32)
        except OSError as error:
            assert may_be_refused and error.errno == errno.ETXTBSY and os.fstat(descriptor).st_size > 32
            os.fsync(descriptor)
            os.ftruncate(descriptor, 32)

    def loses_the_write(mapping):
        cell, has_seen = ctypes.c_uint64.from_address(mapping.address + 64), False
        while not done.exists():
            for _ in range(100):
                if cell.value:
                    has_seen = True
                elif has_seen:
                    return True
        return False

    losses = 0
    for turn in range(20):
        ours, mapping, theirs = modify(f"file-{turn}")
        watcher, truncate = in_process(loses_the_write, mapping), in_process(truncate_on_a_busy_core, ours)
        while os.fstat(theirs).st_size != 32:
            assert not truncate.has_ended(0) or truncate.result() is None
        os.pwrite(theirs, number(5), 64)
        truncate.result()
        done.touch()
        losses += (is_lost := watcher.result())
        done.unlink()
        assert is_lost or os.pread(theirs, 1, 0) + os.pread(theirs, 8, 64) == b"s" + number(5)
    complaint = f"in {losses} of 20 turns, loads give the other host's write, and then zeros"
    expect(losses == 0, complaint)


@pytest.mark.parametrize("age", ["new", "old"])
def test_a_slow_truncate_under_a_modified_page_does_not_zero_another_hosts_later_write(lab, age):
    def modify(name):
        ours, mapping, theirs = mapped_by_one_host(lab, age, name)
        mapping.store(0, b"s")
        return ours, mapping, theirs

    expect_no_zeros_after_slow_truncates(lab, modify)


def test_a_slow_truncate_under_two_hosts_modified_pages_does_not_zero_a_later_write(lab):
    def modify(name):
        ours, mapping, theirs = mapped_by_one_host(lab, "old", name)
        mapping.store(0, b"s")
        Mapping(theirs, PAGE).store(16, b"t")
        return ours, mapping, theirs

    expect_no_zeros_after_slow_truncates(lab, modify, may_be_refused=True)


def test_the_crash_of_a_host_that_only_maps_and_reads_a_file_fails_no_sync(lab):
    lab.up()
    names, synced, done = [f"file-{number}" for number in range(8)], [], lab.scratch / "done"

    def repeat(function, *arguments):
        while not done.exists():
            function(*arguments)
            time.sleep(0.005)

    def watch(name):
        descriptor = os.open(lab.path(1, name), os.O_RDONLY)
        in_thread(repeat, attempt, os.pread, descriptor, 1, 0)
        repeat(attempt, Mapping(descriptor, PAGE, writable=False).try_load, 0, 1)

    def write(descriptor):
        os.pwrite(descriptor, b"x", 0)
        synced.append(attempt(os.fsync, descriptor))

    for name in names:
        write_file(lab.path(0, name), bytes(PAGE))
        in_process(watch, name)
    writers = [in_thread(repeat, write, os.open(lab.path(0, name), os.O_WRONLY)) for name in names]
    for _ in range(20):
        enough = len(synced) + 5 * len(names)
        wait_until(lambda enough=enough: len(synced) > enough, "the writers go on")
        lab.crash("mount-1")
    done.touch()
    expect(all(writer.outcome() is None for writer in writers), "a write hangs or fails")
    expect(set(synced) == {None}, f"fsync gives {set(synced)}")


def read_into(descriptor, mapping, offset, length, caller):
    if caller == "asynchronous":
        buffer = (ctypes.c_char * length).from_address(mapping.address + offset)
        return AsyncIo(AsyncIo.READ, descriptor, buffer, offset).wait()
    return checked(libc.pread(descriptor, mapping.address + offset, length, offset))


def skip_before_linux_6_16():
    if tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) < (6, 16):
        pytest.skip("the kernel drops a page before its write-back has been answered")


def start_for(lab, caller):
    if caller != "visible":
        skip_before_linux_6_16()
    lab.up()


def read_slowly_into_a_mapping(lab, meanwhile, caller="visible", may_be_refused=False, seconds=1):
    data = os.urandom(MIB)
    write_file(lab.path(1, "source"), data)
    source, target = os.open(lab.path(0, "source"), os.O_RDONLY), opened(lab.path(0, "array"))
    os.ftruncate(target, MIB)
    array = Mapping(target, MIB)
    array.load(0, MIB)
    lab.each("pause", *lab.servers())
    read = in_thread(read_into, source, array, 0, MIB, caller)
    wait_until(lambda: calls_in_progress(lab, "mount-0"), "the read waits")
    other_call = in_thread(meanwhile).settle(1)
    other_call.has_ended(seconds - 1)
    lab.each("resume", *lab.servers())
    other_call.result()
    count = read.outcome()
    if isinstance(count, InterruptedError) and may_be_refused:
        count = attempt(read_into, source, array, 0, MIB, caller)
    expect(count == MIB, f"the read gives {count}")
    array.sync()
    expect(read_file(lab.path(1, "array")) == data, "the bytes that were read are gone")


def test_a_read_into_a_mapping_survives_a_look_at_the_file(lab):
    lab.up()
    here, there = lab.paths("array")
    read_slowly_into_a_mapping(lab, lambda: [os.close(os.open(here, os.O_RDONLY)), here.stat(), there.stat()])


@pytest.mark.parametrize("seconds", [1, 7])
@pytest.mark.parametrize("caller", ["visible", "asynchronous"])
def test_a_read_into_a_mapping_survives_another_hosts_read_of_the_file(lab, caller, seconds):
    start_for(lab, caller)
    read_slowly_into_a_mapping(lab, lambda: read_file(lab.path(1, "array"), 0, 1), caller, True, seconds)


@pytest.mark.parametrize("caller", ["visible", "asynchronous"])
def test_a_read_into_a_mapping_survives_a_second_mapping_of_the_file(lab, caller):
    start_for(lab, caller)
    read_slowly_into_a_mapping(lab, lambda: Mapping(opened(lab.path(0, "array")), PAGE), caller, True)


def test_a_read_into_a_mapping_survives_although_its_caller_has_mapped_a_file_with_a_long_path(lab):
    lab.up()
    os.chdir(lab.scratch)
    for _ in range(100):
        os.mkdir("d" * 255)
        os.chdir("d" * 255)
    Mapping(opened("file"), PAGE)
    read_slowly_into_a_mapping(lab, lambda: read_file(lab.path(1, "array"), 0, 1), may_be_refused=True)


def test_callers_that_store_and_read_do_not_hold_each_other_up(lab):
    lab.up()
    write_file(lab.path(0, "file"), bytes(PAGE))

    def work(worker):
        descriptor = opened(lab.path(worker % 2, "file"))
        mapping = Mapping(descriptor, PAGE)
        for count in range(1, 101):
            mapping.store(64 * worker, number(count))
            assert os.pread(descriptor, 8, 64 * worker) == number(count)
            time.sleep(0.01)

    calls = [in_process(work, worker) for worker in range(4)]
    expect(all(call.outcome(40) is None for call in calls), "the calls take for ever, or fail")


def read_into_memory(descriptor, buffer, caller):
    if caller == "asynchronous":
        return AsyncIo(AsyncIo.READ, descriptor, buffer, 0).wait()
    return checked(libc.pread(descriptor, ctypes.addressof(buffer), len(buffer), 0))


STALLED_CALLERS = [
    "visible",
    pytest.param("asynchronous", marks=known_issue("stalled-asynchronous-read-is-refused")),
]


@pytest.mark.parametrize("caller", STALLED_CALLERS)
@pytest.mark.skip_silent_witnesses
def test_a_stalled_read_outlasts_the_drop_of_another_file(lab, caller):
    start_for(lab, caller)
    write_file(lab.path(1, "source"), b"s" * MIB)
    source, target = os.open(lab.path(0, "source"), os.O_RDONLY), opened(lab.path(0, "array"))
    os.ftruncate(target, MIB)
    Mapping(target, MIB).store(0, bytes(PAGE) + b"x" * (MIB - PAGE))
    lab.each("pause", *lab.servers())
    buffer = ctypes.create_string_buffer(MIB)
    read = in_thread(read_into_memory, source, buffer, caller)
    wait_until(lambda: calls_in_progress(lab, "mount-0"), "the read waits")
    in_thread(Mapping, target, PAGE).has_ended(7 if caller == "visible" else 15)
    lab.each("resume", *lab.servers())
    expect(read.outcome() == MIB and buffer.raw == b"s" * MIB, f"the read gives {read.outcome()}")


@pytest.mark.parametrize("caller", ["visible", "asynchronous"])
@pytest.mark.skip_silent_witnesses
def test_a_mapping_shows_its_hosts_write_while_another_pages_write_back_is_held(lab, caller):
    start_for(lab, caller)
    here, there = lab.paths("array")
    write_file(lab.path(1, "source"), b"s" * PAGE)
    write_file(there, bytes(4 * PAGE))
    source, first = os.open(lab.path(0, "source"), os.O_RDONLY), opened(here)
    there.chmod(0o600)  # The kernel now takes the file for a second one.
    second, mapping = opened(here), Mapping(first, 4 * PAGE)
    os.pwrite(second, b"old", 3 * PAGE)
    assert mapping.load(3 * PAGE, 3) == b"old"
    mapping.store(0, b"x")
    lab.each("pause", *lab.servers())
    in_thread(read_into_memory, source, ctypes.create_string_buffer(PAGE), caller)
    wait_until(lambda: calls_in_progress(lab, "mount-0"), "the read waits")
    write = in_thread(lambda: os.pwrite(second, bytes(3 * PAGE) + b"new", 0) and mapping.load(3 * PAGE, 3))
    write.has_ended(4)
    lab.each("resume", *lab.servers())
    expect(write.outcome() == b"new", f"after the write, a load gives {write.outcome()}")


@pytest.mark.parametrize("caller", ["visible", "asynchronous"])
def test_a_short_stalled_read_outlasts_an_msync_of_another_file(lab, caller):
    start_for(lab, caller)
    write_file(lab.path(1, "source"), b"s" * PAGE)
    source, target = os.open(lab.path(0, "source"), os.O_RDONLY), opened(lab.path(0, "array"))
    os.ftruncate(target, PAGE)
    array, buffer = Mapping(target, PAGE), ctypes.create_string_buffer(PAGE)
    array.store(0, bytes(PAGE))
    lab.each("pause", *lab.servers())
    read = in_thread(read_into_memory, source, buffer, caller)
    wait_until(lambda: calls_in_progress(lab, "mount-0"), "the read waits")
    in_thread(array.sync).has_ended(6 if caller == "visible" else 15)
    lab.each("resume", *lab.servers())
    expect(read.outcome() == PAGE, f"the read gives {read.outcome()}")


def read_another_file_system_into_a_mapping(lab, prepare=lambda target, array: None):
    """Has the pages dropped during the read. Returns the mapping, or `None` if the read has failed."""
    lab.up(mounts=3)  # The third mount stands for that file system.
    write_file(lab.path(1, "source"), b"s" * MIB)
    source, target = os.open(lab.path(2, "source"), os.O_RDONLY), opened(lab.path(0, "array"))
    os.ftruncate(target, MIB)
    array = Mapping(target, MIB)
    prepare(target, array)
    lab.each("pause", *lab.servers())
    read = in_thread(read_into, source, array, 0, MIB, "visible")
    wait_until(lambda: calls_in_progress(lab, "mount-2"), "the read waits")
    in_thread(Mapping, target, PAGE).has_ended(20)
    lab.each("resume", *lab.servers())
    return array if read.outcome() == MIB else None


def expect_the_bytes_or_an_error(lab, array):
    if array and attempt(array.sync) is None:
        expect(read_file(lab.path(1, "array")) == b"s" * MIB, "the bytes that were read are gone")


@pytest.mark.parametrize("stored, loaded", [(0, 0), (0, MIB), (MIB // 2, 0)])
def test_a_direct_read_of_another_file_system_into_a_mapping_is_not_lost_in_silence(lab, stored, loaded):
    skip_before_linux_6_16()
    array = read_another_file_system_into_a_mapping(lab, lambda _, array: array.store(0, b"m" * stored))
    if array:
        array.load(0, loaded)
    expect_the_bytes_or_an_error(lab, array)


def test_a_direct_read_of_another_file_system_into_a_mapping_is_not_lost_in_silence_at_an_upgrade(lab):
    skip_before_linux_6_16()
    array = read_another_file_system_into_a_mapping(lab)
    lab.catena("remount", lab.path(0, ""))
    expect_the_bytes_or_an_error(lab, array)


@pytest.mark.parametrize("hole", [PAGE, MIB])
def test_a_direct_read_of_another_file_system_into_a_punched_file_is_not_lost_in_silence(lab, hole):
    def punch(target, _):
        checked(libc.fallocate(target, PUNCH_AND_KEEP_SIZE, 0, hole))

    skip_before_linux_6_16()
    expect_the_bytes_or_an_error(lab, read_another_file_system_into_a_mapping(lab, punch))


def test_a_lease_in_another_file_system_hides_no_loss_of_a_read(lab: Lab) -> None:
    def lease_the_same_inode_number(*_: object) -> None:
        fcntl.fcntl(os.open(lab.path(2, "array"), os.O_RDONLY), fcntl.F_SETLEASE, fcntl.F_RDLCK)

    skip_before_linux_6_16()
    expect_the_bytes_or_an_error(
        lab, read_another_file_system_into_a_mapping(lab, lease_the_same_inode_number)
    )


def test_a_slow_search_for_leases_hides_no_loss_of_a_read(lab: Lab) -> None:
    def answer_late() -> None:
        with open(lab.scratch / "locks", "wb"):
            checked(libc.umount2(b"/proc/locks", MNT_DETACH))
            time.sleep(4)

    def delay_the_next_search(*_: object) -> None:
        os.mkfifo(lab.scratch / "locks")
        checked(libc.mount(bytes(lab.scratch / "locks"), b"/proc/locks", None, MS_BIND, None))
        in_thread(answer_late)

    skip_before_linux_6_16()
    expect_the_bytes_or_an_error(lab, read_another_file_system_into_a_mapping(lab, delay_the_next_search))


@pytest.mark.parametrize("before", [bytes(MIB), b"m" * MIB], ids=["unchanged", "modified"])
@pytest.mark.skip_silent_witnesses
def test_the_kernel_drops_the_pages_that_another_file_system_is_filling_at_a_second_mmap(lab, before):
    array = read_another_file_system_into_a_mapping(lab, lambda _, array: array.store(0, before))
    expect(array.load(0, MIB) == before, "the kernel has spared the pinned pages")


@pytest.mark.parametrize("writers", [[0], [0, 1]], ids=["one host", "two hosts"])
def test_a_read_into_a_page_that_others_write_is_not_lost_in_silence(lab: Lab, writers: list[int]) -> None:
    skip_before_linux_6_16()
    lab.up()
    turns = range(1, 3000)
    write_file(lab.path(1, "source"), b"".join(map(number, range(turns.stop))))
    write_file(lab.path(0, "array"), b"." * 3 * PAGE)

    def write(host: int) -> None:
        descriptor = opened(lab.path(host, "array"))
        while True:
            attempt(os.pwrite, descriptor, b"w", PAGE + 64 * (host + 1))
            time.sleep(random.uniform(0, 0.003))

    for host in writers:
        in_process(write, host)
    source, target = os.open(lab.path(0, "source"), os.O_RDONLY), opened(lab.path(0, "array"))
    array, saved, end = Mapping(target, PAGE, PAGE), 0, time.monotonic() + 15
    for turn in turns:
        if saved and time.monotonic() > end:
            break
        if libc.pread(source, array.address, 8, 8 * turn) != 8:
            assert ctypes.get_errno() == errno.EINTR
            continue
        time.sleep(random.uniform(0, 0.004))
        if attempt(array.sync) is None:
            found, saved = os.pread(target, 8, PAGE), saved + 1
            expect(found == number(turn), f"read {turn} has been synced, and the file has {found}")
        else:
            array.unmap()
            attempt(os.close, target)
            target = opened(lab.path(0, "array"))
            array = Mapping(target, PAGE, PAGE)
    expect(saved > 0, "every read or its sync fails")


def test_a_read_into_a_mapping_fails_no_sync_whatever_follows_it(lab: Lab) -> None:
    lab.up()
    size = 4 * PAGE
    write_file(lab.path(1, "source"), b"s" * size)
    source, (ours, theirs) = os.open(lab.path(0, "source"), os.O_RDONLY), map(opened, lab.paths("array"))
    steps = [
        lambda: None,
        lambda: Mapping(ours, size).load(0, size),
        lambda: os.pwrite(ours, b"w", PAGE),
        lambda: os.pwrite(theirs, b"t", PAGE),
        lambda: os.ftruncate(ours, 100),
        lambda: os.ftruncate(theirs, 100),
        lambda: checked(libc.fallocate(ours, PUNCH_AND_KEEP_SIZE, 100, 2 * PAGE)),
    ]
    for index, step in enumerate(steps):
        os.pwrite(ours, bytes(size), 0)
        array = Mapping(ours, size)
        array.store(0, b"m")
        array.sync()  # After a write-back, the mount inspects the next read.
        assert read_into(source, array, 0, size, "visible") == size
        step()
        outcomes = [attempt(os.fsync, ours), attempt(os.pread, theirs, 100, 0)]
        expect(outcomes == [None, b"s" * 100], f"after step {index}, fsync and a read give {outcomes}")
        array.unmap()


def fill_after_a_second_mapping(lab: Lab, point: Path, stored: bytes) -> Mapping:
    """The third mount stands for another file system, and answers once the pages have been dropped."""
    write_file(lab.path(1, "source"), b"s" * MIB)
    source, target = os.open(lab.path(2, "source"), os.O_RDONLY), opened(point / "array")
    os.ftruncate(target, MIB)
    array = Mapping(target, MIB)
    array.load(0, MIB)
    array.store(0, stored)
    lab.do("pause", "mount-2")
    read = in_thread(read_into, source, array, 0, MIB, "visible").settle()
    Mapping(target, PAGE)
    os.fsync(target)
    lab.do("resume", "mount-2")
    assert read.result() == MIB
    return array


def test_a_read_into_a_mapping_is_not_lost_in_silence_in_a_pid_namespace(lab: Lab) -> None:
    def as_first_process() -> None:
        checked(libc.unshare(CLONE_NEWNS))
        checked(libc.mount(b"proc", b"/proc", b"proc", 0, None))
        # The lab would start it outside this namespace.
        subprocess.Popen([lab.binary, "mount", *flags, "--cache-mib=64", point])
        wait_until(point.is_mount, "the mount starts")
        expect_the_bytes_or_an_error(lab, fill_after_a_second_mapping(lab, point, b""))

    def enter() -> None:
        checked(libc.unshare(CLONE_NEWPID))
        in_process(as_first_process).result(150)

    skip_before_linux_6_16()
    lab.up(mounts=3)
    flags = ["--managers", lab.flag("meta-0", "--managers"), "--credentials", lab.credentials("client")]
    (point := lab.scratch / "point").mkdir()
    in_process(enter).result(160)


def test_a_direct_read_of_another_file_system_into_modified_pages_is_not_lost_in_silence(lab: Lab) -> None:
    skip_before_linux_6_16()
    lab.up(mounts=3)
    expect_the_bytes_or_an_error(lab, fill_after_a_second_mapping(lab, lab.path(0), b"m" * MIB))


def test_a_crash_hides_the_loss_of_a_direct_read_of_another_file_system_into_a_mapping(
    lab: Lab,
) -> None:
    lab.up(mounts=3)
    array = fill_after_a_second_mapping(lab, lab.path(0), b"")
    lab.crash("mount-0")
    outcomes = [attempt(array.sync), summary(read_file(lab.path(1, "array")))]
    expect(outcomes == [None, summary(bytes(MIB))], f"msync and a read give {outcomes}")


def read_unseen_into_pages_that_are_synced_and_then_dropped(lab: Lab) -> Mapping | None:
    """Returns the mapping, or `None` if the read has failed."""
    skip_before_linux_6_16()
    lab.up(mounts=3)
    write_file(lab.path(2, "source"), bytes(MIB))
    source, target = os.open(lab.path(0, "source"), os.O_RDONLY), opened(lab.path(0, "array"))
    os.ftruncate(target, MIB)
    array = Mapping(target, MIB)
    array.store(0, b"m" * MIB)
    # The read waits for the third host, which has yet to send these bytes.
    os.pwrite(opened(lab.path(2, "source")), b"s" * MIB, 0)
    lab.signal(signal.SIGSTOP, "mount-2")
    read = in_thread(read_into, source, array, 0, MIB, "asynchronous").settle()
    array.sync()
    Mapping(target, PAGE)
    lab.signal(signal.SIGCONT, "mount-2")
    return array if read.outcome() == MIB else None


def test_an_unseen_read_into_pages_that_are_synced_and_then_dropped_is_not_lost_in_silence(lab: Lab) -> None:
    expect_the_bytes_or_an_error(lab, read_unseen_into_pages_that_are_synced_and_then_dropped(lab))


def test_an_asynchronous_read_loses_its_bytes_if_its_pages_are_synced_and_then_dropped(lab: Lab) -> None:
    array = read_unseen_into_pages_that_are_synced_and_then_dropped(lab)
    expect(array is not None and array.load(0, MIB) == b"m" * MIB, "the kernel has spared the pinned pages")


def test_an_asynchronous_read_that_is_pinning_a_mapping_during_a_drop_is_not_lost_in_silence(lab):
    skip_before_linux_6_16()
    lab.up(mounts=3)
    size = MIB + PAGE
    write_file(lab.path(1, "source"), b"s" * size)
    write_file(lab.path(1, "tail"), bytes(PAGE))
    source, target = os.open(lab.path(0, "source"), os.O_RDONLY | os.O_DIRECT), opened(lab.path(0, "array"))
    os.ftruncate(target, MIB)
    array, theirs = Mapping(target, size), os.open(lab.path(1, "array"), os.O_WRONLY)
    # The read pins the array, and then waits for its last page, which only the third mount can supply.
    tail, access = os.open(lab.path(2, "tail"), os.O_RDONLY), mmap.PROT_READ | mmap.PROT_WRITE
    checked(
        libc.mmap(ctypes.c_void_p(array.address + MIB), PAGE, access, mmap.MAP_PRIVATE | MAP_FIXED, tail, 0)
    )
    array.store(0, b"m" * MIB)
    lab.signal(signal.SIGSTOP, "mount-2")
    read = in_thread(read_into, source, array, 0, size, "asynchronous")
    wait_until(
        lambda: read_file(f"/proc/{read.pid}/syscall", 0, 100).startswith(b"%d " % AsyncIo.SUBMIT),
        "the read waits",
    )
    read.settle()
    os.pwrite(theirs, b"s", 0)
    lab.signal(signal.SIGCONT, "mount-2")
    expect_the_bytes_or_an_error(lab, array if read.outcome() == size else None)


def test_bytes_that_were_read_into_a_dropped_page_replace_no_later_write(lab):
    skip_before_linux_6_16()
    array = read_another_file_system_into_a_mapping(lab)
    write_file(lab.path(1, "array"), bytes(MIB), 0)
    attempt(array.sync)
    found = read_file(lab.path(1, "array"))
    expect(found == bytes(MIB), f"the file has {summary(found)}")


def test_stores_to_a_page_that_was_written_back_fail_no_sync(lab):
    lab.up()
    here, there = lab.paths("array")
    ours, size = opened(here), 4 * PAGE
    theirs = opened(there)
    steps = [
        lambda: None,
        lambda: Mapping(ours, PAGE).unmap(),
        lambda: os.pread(theirs, 1, 0),
        lambda: os.pwrite(theirs, b"t" * size, 0),
        lambda: os.pwrite(ours, b"w" * size, 0),
        lambda: os.ftruncate(ours, PAGE + 100),
        lambda: os.ftruncate(theirs, PAGE + 100),
        lambda: checked(libc.fallocate(ours, PUNCH_AND_KEEP_SIZE, 100, 2 * PAGE)),
    ]
    for index, step in enumerate(steps):
        for stored in (b"", os.urandom(size)):
            os.pwrite(ours, os.urandom(size), 0)
            array = Mapping(ours, size)
            array.store(0, array.load(0, size))
            array.sync()
            array.store(0, stored)
            step()
            outcome = attempt(os.fsync, ours)
            expect(outcome is None, f"after step {index}, fsync gives {outcome}")
            array.unmap()


def test_reads_fill_a_mapping_while_another_host_keeps_reading_the_file(lab):
    lab.up()
    data, step, done = os.urandom(32 * MIB), MIB, lab.scratch / "done"
    write_file(lab.path(0, "source"), data)
    source, target = os.open(lab.path(0, "source"), os.O_RDONLY), opened(lab.path(0, "array"))
    os.ftruncate(target, len(data))

    def watch():
        descriptor = os.open(lab.path(1, "array"), os.O_RDONLY)
        while not done.exists():
            os.pread(descriptor, 1, 0)

    def fill():
        array = Mapping(target, len(data))
        for offset in range(0, len(data), step):
            os.preadv(source, [(ctypes.c_char * step).from_address(array.address + offset)], offset)
        array.sync()

    watcher, outcome = in_process(watch), in_process(fill).outcome(90)
    done.touch()
    watcher.result()
    expect(outcome is None, f"filling the mapping ends with {outcome!r}")
    expect(read_file(lab.path(1, "array")) == data, "some of the bytes that were read are gone")


def test_a_punch_does_not_zero_another_hosts_later_write_in_a_mapping(lab):
    lab.up()
    ours, theirs = map(opened, lab.paths("file"))
    os.pwrite(ours, b"." * PAGE, 0)
    mapping = Mapping(ours, PAGE)

    def keep_loading():
        while True:
            mapping.load(0, 1)
            time.sleep(0.0002)

    loader = in_process(keep_loading)
    for turn in range(200):
        punch = in_thread(lambda: checked(libc.fallocate(ours, PUNCH_AND_KEEP_SIZE, 96, 16)))
        time.sleep(turn % 20 / 5000)
        os.pwrite(theirs, b"t", 100)
        punch.result()
        loaded, found = mapping.load(100, 1), os.pread(theirs, 1, 100)
        expect(loaded == found, f"in turn {turn} the mapping has {loaded}, and the file {found}")
    loader.kill()


def test_a_mapping_is_not_behind_a_read_while_its_host_punches_a_hole(lab):
    lab.up(mounts=1)
    descriptor, punch_and_keep_size = opened(lab.path(0, "file")), 3
    os.ftruncate(descriptor, 2 * PAGE)
    reader = os.open(lab.path(0, "file"), os.O_RDONLY)
    mapping, page = Mapping(reader, PAGE, writable=False), ctypes.c_long(PAGE)
    for _ in range(100):
        os.pwrite(descriptor, b"x", 0)
        mapping.load(0, 1)
        punch = in_thread(libc.fallocate, descriptor, punch_and_keep_size, ctypes.c_long(0), page)
        while os.pread(reader, 1, 0) == b"x":
            assert not punch.has_ended(0) or punch.result() == 0
        found = mapping.load(0, 1)
        expect(found == b"\0", f"a load gives {found} after a read gave a zero")
        assert punch.result() == 0


@pytest.mark.parametrize("modified", [1, 2000])
def test_a_mapping_is_not_behind_a_read_while_a_write_waits_for_a_write_back(lab, modified):
    last, size = modified * PAGE, (modified + 1) * PAGE
    lab.up(mounts=3)
    write_file(lab.path(1, "source"), b"s" * MIB)
    source, target = os.open(lab.path(0, "source"), os.O_RDONLY | os.O_DIRECT), opened(lab.path(0, "array"))
    os.pwrite(target, b"o" * size, 0)
    array, device, connections = (
        Mapping(target, size),
        os.fstat(target).st_dev,
        lab.scratch / "connections",
    )
    # The kernel drops the write's range, and then waits for its buffer, which only the third mount can
    # supply.
    os.pwrite(other := opened(lab.path(2, "buffer")), b"n" * size, 0)
    buffer = Mapping(other, size, writable=False)
    lab.do("pause", "mount-2")
    write = in_thread(libc.pwrite, target, buffer.address, size, 0)
    write.settle()
    array.load(0, size)
    # A stalled read takes the only place in the kernel's queue. That stalls the first page's write-back, and
    # so the drop of the last page.
    array.store(0, b"m" * last)
    (connections / str(os.major(device) << 20 | os.minor(device)) / "max_background").write_text("1")
    lab.each("pause", *lab.servers())
    in_thread(lambda: AsyncIo.read(source, PAGE, 0).wait()).settle()
    lab.do("resume", "mount-2")
    is_written = eventually(lambda: os.pread(target, 1, last) == b"n", 10)
    load = in_thread(array.load, last, 1)
    load.settle()
    lab.each("resume", *lab.servers())
    expect(not is_written or load.result() == b"n", "a load gives the old byte after a read gave the new one")


@pytest.mark.parametrize(
    "has_stores",
    [False, pytest.param(True, marks=known_issue("truncate-held-up-other-hosts", sometimes=True))],
)
def test_truncates_of_a_file_that_other_hosts_map_stall_no_call(lab, has_stores):
    lab.up(mounts=3)
    write_file(lab.path(0, "file"), b"a" * MIB)
    populate_read, end = 22, time.monotonic() + 12

    def somewhere():
        return random.choice([70_000, 200_000, MIB]) + random.randrange(9000)

    def truncate(descriptor):
        os.ftruncate(descriptor, somewhere())

    def write(descriptor):
        os.pwrite(descriptor, b"w" * 9000, random.randrange(200_000))

    def load(descriptor):
        os.fstat(descriptor)
        mapping = Mapping(descriptor, PAGE, somewhere() // PAGE * PAGE, writable=False)
        # This fails past the end of the file.
        attempt(mapping.advise, populate_read)
        mapping.unmap()

    def store(descriptor):
        mapping = Mapping(descriptor, 16 * PAGE)
        mapping.store(random.randrange(16 * PAGE), b"s")
        mapping.unmap()

    def longest(mount, call):
        flags, times = os.O_RDONLY if call is load else os.O_RDWR, [0]
        descriptor = os.open(lab.path(mount, "file"), flags)
        while (began := time.monotonic()) < end:
            call(descriptor)
            times.append(time.monotonic() - began)
            time.sleep(random.random() / 50)
        return max(times)

    jobs = [(0, truncate), (1, write), *[(mount, load) for mount in range(3)] * 3]
    jobs += [(1, truncate), (1, store), (1, store)] * has_stores
    found = max(job.result(90) for job in [in_process(longest, *job) for job in jobs])
    expect(found < 4.5, f"with no fault, a call took {found:.1f} s")


def test_a_truncate_between_two_write_backs_holds_up_no_load_and_no_other_hosts_growth(lab: Lab) -> None:
    lab.up(mounts=3)
    here, there, third = lab.paths("file")
    write_file(there, b"a" * MIB)
    # An old file is mapped under a cached lease.
    os.utime(there, (1, 1))
    mine, theirs = opened(here), opened(there)
    first, second, unread = (Mapping(mine, PAGE, page * PAGE) for page in (0, 2, 200))
    for mapping in first, second:
        mapping.store(0, b"s")
    read_file(third, 0, 1)
    # The growth begins a drop, whose first write-back waits for the third host. The truncate stops the next.
    lab.do("pause", "mount-2")
    calls = [
        in_thread(os.ftruncate, theirs, 2 * MIB).settle(0.2),
        in_thread(os.ftruncate, mine, MIB - 9).settle(0.2),
        in_thread(unread.try_load, 0, 1).settle(0.2),
    ]
    lab.do("resume", "mount-2")
    # The mount fails a page read after 15 s.
    expect(eventually(lambda: all(call.has_ended() for call in calls), 14), "the calls wait for each other")
    expect([call.outcome() for call in calls] == [None, None, b"a"], "a call fails")
    expect([read_file(there, page * PAGE, 1) for page in (0, 2)] == [b"s"] * 2, "a store is lost")


@pytest.mark.skip_silent_witnesses
def test_a_truncate_that_goes_ahead_of_a_stat_does_not_wait_for_the_recall_that_the_stat_holds_up(lab):
    lab.up()

    def is_quick(name):
        write_file(lab.path(1, name), b"a" * MIB)
        reader, theirs = os.open(lab.path(0, name), os.O_RDONLY), opened(lab.path(1, name))
        first, last = (Mapping(reader, PAGE, page * PAGE, writable=False) for page in (0, 100))
        first.load(0, 1)
        os.ftruncate(theirs, 100 * PAGE + 9)
        # The `stat` waits for the read of the last page, and both truncates wait for the `stat`.
        lab.each("pause", *lab.servers())
        calls = [in_thread(last.load, 0, 1).settle(0.2), in_thread(os.fstat, reader).settle(0.2)]
        began = time.monotonic()
        calls.append(in_thread(os.ftruncate, theirs, 110 * PAGE + 9).settle(0.2))
        calls.append(in_thread(os.truncate, lab.path(0, name), 120 * PAGE + 9).settle())
        lab.each("resume", *lab.servers())
        for call in calls:
            call.result()
        return time.monotonic() - began < 5

    # A busy machine may delay any one attempt.
    expect(any(is_quick(f"file-{it}") for it in range(8)), "a recall always waited for its whole 5 s")
