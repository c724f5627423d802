"""What the kernel remembers of a file, its pages, size and place, after another host has changed it."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import random
import signal
import threading
import time

import pytest
from harness import (
    MIB,
    PAGE,
    AsyncIo,
    Lab,
    Mapping,
    attempt,
    checked,
    eventually,
    expect,
    in_process,
    in_thread,
    known_issue,
    libc,
    read_file,
    starved_after,
    summary,
    wait_until,
    write_file,
)
from harness.reads import remembered_size
from harness.starving import inode_lock_held, threads_stopped

AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_NLINK = 0x1000, 0x4000, 4
RWF_NOAPPEND = 0x20
APPEND = os.O_WRONLY | os.O_APPEND


def through_a_pipe(move):
    """The bytes that `move(pipe)` puts into a pipe."""
    reader, writer = os.pipe()
    move(writer)
    os.close(writer)
    with open(reader, "rb") as pipe:
        return pipe.read()


def sent(descriptor, offset, length):
    return through_a_pipe(lambda pipe: os.sendfile(pipe, descriptor, offset, length))


def spliced(descriptor, offset, length):
    return through_a_pipe(lambda pipe: os.splice(descriptor, pipe, length, offset))


def read_asynchronously(descriptor, offset, length):
    read = AsyncIo.read(descriptor, length, offset)
    return read.buffer[: read.wait()]


@pytest.mark.parametrize("call", ["load", "sendfile", "splice"])
def test_cached_pages_show_another_hosts_synced_write(lab, call):
    lab.up()
    write_file(lab.path(0, "file"), bytes(4 * PAGE))
    ours, theirs = (os.open(path, os.O_RDWR) for path in lab.paths("file"))
    mapping = Mapping(ours, PAGE, writable=False)
    look = {
        "load": lambda: mapping.load(0, 1),
        "sendfile": lambda: sent(ours, 0, 1),
        "splice": lambda: spliced(ours, 0, 1),
    }[call]
    for value in range(1, 31):
        for descriptor in [ours, theirs] * 5:  # Taking turns makes the file shared.
            os.pwrite(descriptor, b"x", 3 * PAGE)
        look()
        os.pwrite(theirs, bytes([value]), 0)
        os.fsync(theirs)
        found = look()[0]
        expect(found == value, f"{call} gives {found} after another host synced {value}")


def test_a_mapping_can_be_read_while_the_drives_are_full(lab):
    lab.up()
    here, there = lab.paths("file")
    write_file(there, b"o" * MIB)
    lab.catena("snapshot", "create", there.parent, "old")
    for server in lab.servers():
        lab.do("drive-fault", server, "full")
    os.truncate(there, MIB - 5)  # The next writer needs a copy of the last chunk.
    found = attempt(Mapping(os.open(here, os.O_RDWR), PAGE).try_load, 0, 3)
    expect(found == b"ooo", f"a load gives {found}")


def test_a_mapping_that_was_only_read_works_again_after_a_partition(lab):
    lab.up()
    here, there = lab.paths("file")
    write_file(there, b"old")
    descriptor = os.open(here, os.O_RDWR)  # As numpy.memmap does.
    mapping = Mapping(descriptor, 3)
    assert mapping.load(0, 3) == b"old"
    lab.do("cut", "mount-0")
    write_file(there, b"new", 0)
    lab.do("heal", "mount-0")
    found = [attempt(mapping.try_load, 0, 3), attempt(os.pread, descriptor, 3, 0)]
    expect(found == [b"new"] * 2, f"a load and a read give {found}")


@pytest.mark.parametrize("is_renamed, pages", [(False, 1), (False, 3), (False, 16), (True, 16)])
def test_read_ahead_does_not_block_a_drop_of_pages(lab, is_renamed, pages):
    lab.up()
    here, there = lab.paths("file")
    size, advised, written = 1024 * MIB, [], []
    write_file(there, b"0", size - 1)
    mapping = Mapping(os.open(here, os.O_RDONLY), size, writable=False)
    if is_renamed:
        renamed = lab.paths("renamed")
        os.rename(there, there := renamed[1])
        Mapping(os.open(renamed[0], os.O_RDONLY), PAGE, writable=False).load(0, 1)

    def prefetch():
        """As a data loader does, for batches of more records than the kernel has room for requests."""
        while len(written) < 5:
            offsets = [random.randrange(size // PAGE - pages) * PAGE for _ in range(4000)]
            for offset in offsets:
                checked(libc.madvise(mapping.address + offset, pages * PAGE, mmap.MADV_WILLNEED))
                advised.append(offset)
            mapping.try_load(offsets[-1], 1)

    def write():
        for digit in b"12345":
            wanted = len(advised) + 2000
            eventually(lambda wanted=wanted: len(advised) > wanted)
            write_file(there, bytes([digit]), size - 1)
            written.append(digit)

    calls = [in_thread(prefetch), in_thread(write)]
    expect(all(call.outcome(45) is None for call in calls), f"calls hang after {len(written)} writes")
    assert mapping.try_load(size - 1, 1) == b"5"


def test_endless_read_ahead_does_not_hold_up_another_hosts_writes(lab):
    lab.up()
    here, there = lab.paths("file")
    size = 4096 * MIB
    write_file(there, b"0", size - 1)
    mapping = Mapping(os.open(here, os.O_RDONLY), size, writable=False)

    def prefetch():
        while True:
            offset = random.randrange(size // PAGE - 3) * PAGE
            checked(libc.madvise(mapping.address + offset, 3 * PAGE, mmap.MADV_WILLNEED))

    for _ in range(3):
        in_process(prefetch)
    for digit in (b"1", b"2", b"3"):
        mapping.load(size - 1, 1)
        expect(attempt(write_file, there, digit, size - 1, seconds=30) is None, "the write waits")
        expect(mapping.load(size - 1, 1) == digit, "the mapping is stale")


@pytest.mark.parametrize(
    "fault",
    [
        "cut behind a modified page",
        "cut and crash",
        "cut and crash behind a modified page",
        "frozen process",
    ],
)
def test_a_mapping_does_not_outlive_its_hosts_lease(lab, fault):
    lab.up()
    here, there = lab.paths("file")
    write_file(there, b"o" * MIB)
    mapping, last = Mapping(file := os.open(here, os.O_RDWR), MIB), MIB - 3
    os.close(file)  # With a descriptor, this process would be paused for as long as a modified page is left.
    time.sleep(2)  # The pages of a file that was just written are dropped once more.
    assert mapping.load(last, 3) == b"ooo"
    if "modified page" in fault:
        mapping.store(0, b"x")
    if fault == "frozen process":
        lab.signal(signal.SIGSTOP, "mount-0")
    else:
        lab.do("cut", "mount-0")
    if "crash" in fault:
        lab.do("crash", "mount-0")
    write_file(there, b"new", last)
    is_gone = eventually(lambda: attempt(mapping.try_load, last, 3, seconds=10) != b"ooo", 15)
    expect(is_gone, "a load gives the old bytes 15 s after another host synced new ones")


@pytest.mark.parametrize("call", ["copy_file_range", "sendfile", "splice", "io_submit", "direct io_submit"])
def test_reading_reaches_the_bytes_that_another_host_has_added(lab, call):
    lab.up()
    here, there = lab.paths("file")
    write_file(there, b"a" * PAGE)
    source = os.open(here, os.O_RDONLY | (os.O_DIRECT if call == "direct io_submit" else 0))
    write_file(there, b"b" * PAGE, PAGE)

    def copied(descriptor, offset, length):
        target = os.open(lab.path(0, "copy"), os.O_RDWR | os.O_CREAT)
        return os.pread(target, os.copy_file_range(descriptor, target, length, offset, 0), 0)

    read = {"copy_file_range": copied, "sendfile": sent, "splice": spliced}.get(call, read_asynchronously)
    found = read(source, PAGE, PAGE)
    expect(found == b"b" * PAGE, f"{call} of the second page gives {summary(found)}")


@pytest.mark.parametrize("opened", ["before the writer", "after the writer", "as the owner"])
def test_reading_reaches_each_unsynced_way_of_growing_a_file(lab, opened):
    lab.up(mounts=3)
    write_file(lab.path(1, "file"), b"a")
    flags = os.O_RDWR if opened == "as the owner" else os.O_RDONLY
    if opened != "after the writer":
        reader = os.open(lab.path(0, "file"), flags)
    if opened == "as the owner":
        os.write(reader, b"a")
    writer, appender = os.open(lab.path(1, "file"), os.O_WRONLY), os.open(lab.path(2, "file"), APPEND)
    os.pwrite(writer, b"a", 0)
    if opened == "after the writer":
        reader = os.open(lab.path(0, "file"), flags)
    changes = [
        ("pwrite", 100, lambda: os.pwrite(writer, b"w" * 100, size)),
        ("a long pwrite", 2 * MIB, lambda: os.pwrite(writer, b"w" * 2 * MIB, size)),
        ("an append", 100, lambda: os.write(appender, b"w" * 100)),
        ("a long append", MIB, lambda: os.write(appender, b"w" * MIB)),
        ("ftruncate", 100, lambda: os.ftruncate(writer, size + 100)),
        ("fallocate", 100, lambda: os.posix_fallocate(writer, size, 100)),
    ]
    size = 1
    for name, length, change in changes * 3:
        change()
        size += length
        expect(len(read_asynchronously(reader, size - 1, 2)) == 1, f"a read stops short after {name}")


def test_a_mount_can_be_upgraded_while_it_opens_files_that_another_host_extends(lab):
    lab.up()
    is_done = False

    def extend(descriptor):
        while not is_done:
            os.write(descriptor, b"more")

    def reopen(path):
        while not is_done:
            os.close(os.open(path, os.O_RDWR))

    threads = []
    for here, there in (lab.paths(f"file-{index}") for index in range(16)):
        threads += [in_thread(extend, os.open(there, os.O_WRONLY | os.O_CREAT)), in_thread(reopen, here)]
    for _ in range(3):
        remount = lab.catena("remount", lab.path(0), check=False)
        expect(remount.status == 0, remount.stderr)
    is_done = True
    for thread in threads:
        thread.result()


def test_an_upgrade_does_not_lose_a_slow_raise_of_the_remembered_size(lab):
    lab.up(mounts=3)
    here, there = lab.paths("file")[:2]
    write_file(here, b"old")
    ours, theirs = os.open(here, os.O_RDONLY), os.open(there, os.O_WRONLY)
    with starved_after(lab, lambda: os.truncate(here, 0), locked=here):
        growing = in_thread(os.pwrite, theirs, b"new", 0)
        while in_thread(os.fstat, theirs).has_ended(2):
            assert not growing.has_ended()  # Once the write has been made, fstat waits for the raise too.
        assert not growing.has_ended(1)
        remount = in_thread(lambda: lab.catena("remount", lab.path(0), check=False))
        remount.has_ended(3)
    expect(remount.result().status == 0, remount.result().stderr)
    assert growing.result() == 3
    expect(read_asynchronously(ours, 0, 4) == b"new", "a read stops at the old size")


@pytest.mark.parametrize("fault", ["crash", "remount", "failover"])
def test_reading_reaches_new_bytes_after_a_fault(lab, fault):
    lab.up()
    here, there = lab.paths("file")
    writer = os.open(there, os.O_WRONLY | os.O_CREAT)
    os.write(writer, b"a")
    reader = os.open(here, os.O_RDWR)
    if fault == "failover":
        lab.kill("meta-0")
        lab.do("start", "meta-0")
    elif fault == "remount":
        lab.catena("remount", lab.path(0))
    else:
        lab.crash("mount-0")
    for offset in range(1, 20):
        os.write(writer, b"b")
        expect(read_asynchronously(reader, offset, 1) == b"b", f"a read at {offset} stops short")


@pytest.mark.parametrize("when", ["after a read", "at once"])
@pytest.mark.parametrize("opened", ["to append", "directly", "empty"])
def test_a_writers_descriptor_reaches_the_bytes_that_another_host_has_added(lab, opened, when):
    lab.up()
    here, there = lab.paths("file")
    write_file(there, b"" if opened == "empty" else b"a" * PAGE)
    descriptor = os.open(here, os.O_RDWR | {"to append": os.O_APPEND, "directly": os.O_DIRECT}.get(opened, 0))
    if when == "after a read":
        read_asynchronously(descriptor, 0, PAGE)
    write_file(there, b"b" * PAGE, PAGE)
    found = read_asynchronously(descriptor, PAGE, PAGE)
    expect(found == b"b" * PAGE, f"the second page reads as {summary(found)}")


def test_reading_on_a_host_that_is_cut_off_does_not_stop_at_the_old_end(lab):
    lab.up()
    here, there = lab.paths("file")
    write_file(there, b"a")
    reader = os.open(here, os.O_RDONLY)
    lab.do("cut", "mount-0")
    write_file(there, b"b", 1)
    found = attempt(read_asynchronously, reader, 1, 1, seconds=5)
    expect(found != b"", "the read reports the end of the file")


def test_reading_reaches_the_end_of_a_slice_that_another_host_is_writing(lab):
    lab.up(mounts=3)
    write_file(lab.path(0, "file"), b"")
    reader = os.open(lab.path(0, "file"), os.O_RDONLY)
    writers = [os.open(lab.path(host, "file"), os.O_WRONLY) for host in (1, 2)]
    for number in range(
        1, 21
    ):  # Taking turns makes the file shared, and these are buffered under range leases.
        os.pwrite(writers[number % 2], b"w" * 4 * MIB, number * 4 * MIB)
        found = read_asynchronously(reader, (number + 1) * 4 * MIB - 1, 2)
        expect(found == b"w", f"the last byte of write {number} reads as {found}")


def extend_while_the_drives_are_away(lab, pause_seconds=0):
    """Host 1 writes up to 16 MiB, and buffers 4 MiB more. Returns a descriptor of host 0."""
    lab.up(mounts=3)
    follower = os.open(lab.path(0, "file"), os.O_RDWR | os.O_CREAT)
    os.pwrite(follower, b"header", 0)
    writer = os.open(lab.path(1, "file"), os.O_RDWR)
    os.pwrite(writer, b"w" * 4 * MIB, 12 * MIB)
    time.sleep(pause_seconds)
    lab.signal(signal.SIGSTOP, *lab.servers())
    written = attempt(os.pwrite, writer, b"w" * 4 * MIB, 16 * MIB)
    expect(written == 4 * MIB, f"the write gives {written!r}")
    return follower


@pytest.mark.parametrize("is_linked", [False, True])
@pytest.mark.skip_silent_witnesses
def test_a_slice_extends_a_followed_file_without_waiting_for_the_drives(lab, is_linked):
    follower = extend_while_the_drives_are_away(lab)
    lab.signal(signal.SIGCONT, *lab.servers())
    if is_linked:  # The kernel adopts the size in the answer. A descriptor spares the lookup.
        os.link(f"/proc/self/fd/{follower}", lab.path(0, "link"), src_dir_fd=follower)
    found = read_asynchronously(follower, 20 * MIB - 1, 2)
    expect(found == b"w", f"the last byte reads as {found}")


@pytest.mark.skip_silent_witnesses
def test_a_slice_stays_buffered_after_its_writer_has_paused(lab):
    extend_while_the_drives_are_away(lab, pause_seconds=3)  # An idle shared lease ends after a second.


def test_the_size_of_a_slice_does_not_outlast_the_followers_own_truncate(lab):
    lab.up()
    positions = []
    for number in range(30):
        here, there = lab.paths(f"file-{number}")
        follower = os.open(here, os.O_RDWR | os.O_CREAT)
        os.write(follower, b"header")
        writer = os.open(there, os.O_WRONLY)
        os.pwrite(writer, b"w" * 2 * MIB, 14 * MIB)
        lab.signal(signal.SIGSTOP, "mount-0")
        calls = [in_thread(os.pwrite, writer, b"w", 16 * MIB).settle(0.05)]
        calls.append(in_thread(os.ftruncate, follower, 3).settle(0.02))
        lab.signal(signal.SIGCONT, "mount-0")
        for call in calls:
            call.result()
        fcntl.fcntl(follower, fcntl.F_SETFL, os.O_APPEND)
        os.write(follower, b"x")
        positions.append((os.lseek(follower, 0, os.SEEK_CUR), os.fstat(follower).st_size))
    wrong = [position for position, size in positions if position != size]
    # Any raise can undo a truncate if its thread stalls at the last moment.
    expect(len(wrong) <= 2, f"{len(wrong)} appends leave the position past the end, such as at {wrong[:1]}")


@pytest.mark.skip_silent_witnesses
def test_growth_is_followed_below_the_end_of_a_slice_that_was_lost(lab):
    follower = extend_while_the_drives_are_away(lab)
    lab.crash("mount-1")
    lab.signal(signal.SIGCONT, *lab.servers())
    writer = os.open(lab.path(2, "file"), os.O_WRONLY)
    assert os.fstat(follower).st_size == 16 * MIB
    os.pwrite(writer, b"more", 16 * MIB)
    found = read_asynchronously(follower, 16 * MIB, 10)
    expect(found == b"more", f"the new bytes read as {found}")


@pytest.mark.parametrize("caller", ["synchronous", "asynchronous"])
def test_hosts_that_follow_a_file_can_write_its_slices_in_any_order(lab, caller):
    def write(descriptor, data, offset):
        if caller == "synchronous":
            return checked(libc.pwrite(descriptor, data, len(data), offset))
        return AsyncIo.write(descriptor, data, offset).wait()

    lab.up(mounts=3)
    write_file(lab.path(0, "file"), b"header")
    descriptors = [os.open(path, os.O_RDWR) for path in lab.paths("file")]
    assert [os.pread(descriptor, 6, 0) for descriptor in descriptors] == [b"header"] * 3
    outcomes = [attempt(write, descriptors[host], b"x" * 1000, 6 + 1000 * host) for host in (0, 2, 1)]
    expect(outcomes == [1000] * 3, f"the writes give {outcomes}")


@pytest.mark.parametrize("call", ["pwritev2", "io_submit"])
def test_hosts_that_follow_a_log_lose_none_of_their_flagged_appends(lab, call):
    def append(host):
        descriptor = os.open(lab.path(host, "log"), os.O_RDWR)
        for number in range(150):
            record = b"%d %05d\n" % (host, number)
            if call == "pwritev2":
                os.pwritev(descriptor, [record], 0, os.RWF_APPEND)  # Python repeats it after EINTR.
            else:
                while (outcome := attempt(AsyncIo.write(descriptor, record, 0, os.RWF_APPEND).wait)) != 8:
                    assert isinstance(outcome, InterruptedError), outcome
            time.sleep(random.random() / 100)

    lab.up(mounts=3)
    write_file(lab.path(0, "log"), b"")
    for appender in [in_thread(append, host) for host in range(3)]:
        appender.result(200)
    records = sorted(read_file(lab.path(0, "log")).splitlines())
    expected = [b"%d %05d" % (host, number) for host in range(3) for number in range(150)]
    expect(records == expected, f"{len(set(expected) - set(records))} records are missing")


def test_a_file_can_be_extended_while_another_host_keeps_sending_it(lab):
    def keep_sending():
        source, target = os.open(lab.path(0, "file"), os.O_RDONLY), os.memfd_create("copy")
        while True:
            os.lseek(target, 0, os.SEEK_SET)
            os.sendfile(target, source, 0, MIB)

    lab.up()
    write_file(lab.path(1, "file"), bytes(MIB))
    senders = [in_process(keep_sending) for _ in range(2)]
    writer = os.open(lab.path(1, "file"), os.O_WRONLY)
    outcome = attempt(lambda: sum(os.pwrite(writer, b"x", MIB + 2 * n) for n in range(40)), seconds=40)
    assert not any(sender.has_ended() for sender in senders)
    expect(outcome == 40, f"40 writes give {outcome}")


def test_hosts_that_follow_a_file_can_all_resize_it_at_once(lab):
    lab.up(mounts=3)
    write_file(lab.path(0, "file"), b"x")

    def resize(descriptor):
        for size in range(50):
            os.ftruncate(descriptor, size * 7 % 50)
            os.pwrite(descriptor, b"x", size)

    calls = [in_thread(resize, os.open(lab.path(host, "file"), os.O_RDWR)) for host in range(3)]
    expect(all(call.outcome(60) is None for call in calls), "the hosts wait for each other")


def test_a_copy_that_starts_inside_the_remembered_size_reaches_the_true_end(lab):
    lab.up()
    here, there = lab.paths("file")
    write_file(there, b"a" * PAGE)
    source, target = os.open(here, os.O_RDWR), os.open(lab.path(0, "copy"), os.O_RDWR | os.O_CREAT)
    write_file(there, b"b" * PAGE, PAGE)
    while os.copy_file_range(source, target, MIB):
        pass
    expect(os.fstat(target).st_size == 2 * PAGE, f"the copy has {os.fstat(target).st_size} bytes")


def work_in_a_moved_directory(lab):
    for parent in ("running", "finished"):
        lab.path(1, parent).mkdir()
        write_file(lab.path(1, f"{parent}/state"), parent.encode())
    lab.path(1, "running/job").mkdir()
    os.chdir(lab.path(0, "running/job"))
    os.rename(lab.path(1, "running/job"), lab.path(1, "finished/job"))


def test_a_mount_survives_a_crash_after_it_has_followed_a_move_to_a_long_name(lab):
    lab.up(servers=1)
    here, there = lab.paths("job")
    there.mkdir()
    lab.path(1, "finished").mkdir()
    os.chdir(here)
    # The directory's record then needs a larger block than any before, so the recovery table must grow.
    there.rename(lab.path(1, "finished") / ("x" * 255))
    write_file("file", b"data")
    lab.crash("mount-0")
    expect(attempt(read_file, "file") == b"data", "the mount has ended")


@pytest.mark.parametrize("named", [".", "link"])
def test_dot_dot_follows_a_move_however_the_mount_point_was_named(lab, named):
    lab.up()
    (point := lab.scratch / "point").mkdir()
    (link := point.with_name("link")).symlink_to(point)
    cluster = ["--managers", lab.flag("mount-0", "--managers"), "--credentials", lab.credentials("client")]
    path = link if named == "link" else named
    mount = lab.spawn(lab.binary, "mount", *cluster, "--cache-mib=64", path, directory=point)
    wait_until(lambda: "mounted on" in mount.output(), "the mount starts")
    link.unlink()
    lab.path(1, "running/job").mkdir(parents=True)
    lab.path(1, "finished").mkdir()
    os.chdir(point / "running/job")
    os.rename(lab.path(1, "running/job"), lab.path(1, "finished/job"))
    outcome = attempt(os.listdir, "..")
    expect(outcome == ["job"], f"listing .. gives {outcome}")


def test_a_working_directory_follows_another_hosts_move(lab):
    lab.up()
    work_in_a_moved_directory(lab)
    os.listdir(lab.path(0, "finished/job"))
    expect(attempt(read_file, "../state") == b"finished", "../state is not the new parent's file")
    expect(attempt(os.getcwd) == str(lab.path(0, "finished/job")), "getcwd does not give the new path")


def test_dot_dot_of_a_moved_directory_does_not_reach_its_old_parent(lab):
    lab.up()
    work_in_a_moved_directory(lab)
    attempt(os.unlink, "../state")
    expect(lab.path(1, "running/state").exists(), "unlink removed the old parent's file")
    # These send the same requests as a path through "..".
    old_parent = os.open(lab.path(0, "running"), os.O_RDONLY)
    for call in (os.fstat, lambda parent: os.stat("state", dir_fd=parent)):
        os.stat(".")
        call(old_parent)


def test_the_descriptor_of_a_moved_directorys_old_parent_still_works(lab):
    lab.up()
    work_in_a_moved_directory(lab)
    old_parent = os.open(lab.path(0, "running"), os.O_RDONLY)

    def use():
        for call in (lambda parent: os.setxattr(parent, "user.state", b"done"), os.fchdir):
            os.stat(".")
            call(old_parent)

    outcome = attempt(use)
    expect(outcome is None, f"a call that follows no path gives {outcome}")


def test_a_file_can_be_renamed_from_a_moved_directory_to_its_old_parent(lab):
    lab.up()
    work_in_a_moved_directory(lab)
    write_file("result", b"done")
    outcome = attempt(os.rename, "result", lab.path(0, "running/result"))
    expect(outcome is None, f"the rename gives {outcome}")


@pytest.mark.parametrize("mount_point", ["reachable", "covered"])
def test_a_rename_from_a_moved_directory_reaches_its_old_parent_only_without_dot_dot(lab, mount_point):
    lab.up()
    work_in_a_moved_directory(lab)
    old_parent = os.open(lab.path(0, "running"), os.O_RDONLY)
    if mount_point == "covered":
        lab.run("mount", "--no-canonicalize", "-t", "tmpfs", "cover", lab.path(0, ""))
    os.symlink("..", "up")
    for path in ("../state", "up/state"):
        write_file("result", b"done")
        attempt(os.rename, "result", path)
        expect(read_file(lab.path(1, "running/state")) == b"running", f"{path} is the old parent's file")
    write_file("result", b"done")
    os.readlink("up")
    os.rename("result", "result", dst_dir_fd=old_parent)


def test_dot_dot_works_after_a_rename_in_one_parent_and_after_a_removal(lab):
    lab.up()
    lab.path(1, "parent/job").mkdir(parents=True)
    os.chdir(lab.path(0, "parent/job"))
    os.rename(lab.path(1, "parent/job"), lab.path(1, "parent/renamed"))
    expect(attempt(os.listdir, "..") == ["renamed"], "a rename in one parent broke ..")
    lab.path(1, "parent/renamed").rmdir()
    outcome = attempt(os.listdir, "..")
    assert outcome == [] or isinstance(outcome, OSError)


def test_lookups_of_moved_directories_work_beside_renames_and_when_nesting_is_reversed(lab):
    lab.up()
    for name in ("x/a/b", "y", "p/busy", "q"):
        lab.path(1, name).mkdir(parents=True)

    renames = in_process(hold_the_rename_lock, lab)
    for _ in range(50):
        for old, new in [("x/a/b", "y/b/a"), ("y/b/a", "x/a/b")]:
            os.rename(lab.path(1, old), lab.path(1, new).parent)
            os.rename(lab.path(1, old).parent, lab.path(1, new))
            outcome = in_thread(os.listdir, lab.path(0, new)).outcome(20)
            expect(outcome == [], f"listing {new} gives {outcome!r}")
    assert not renames.has_ended()


def hold_the_rename_lock(lab):
    while True:
        os.rename(lab.path(0, "p/busy"), lab.path(0, "q/busy"))
        os.rename(lab.path(0, "q/busy"), lab.path(0, "p/busy"))


def test_a_renamed_file_in_a_moved_directory_can_be_opened_beside_renames(lab):
    lab.up()
    for name in ("p/busy", "q", "x", "y"):
        lab.path(0, name).mkdir(parents=True)
    renames = in_process(hold_the_rename_lock, lab)
    for name in range(10):
        lab.path(1, f"x/{name}").mkdir()
        write_file(lab.path(1, f"x/{name}/old"), b"data")
        assert Mapping(os.open(lab.path(0, f"x/{name}/old"), os.O_RDWR), 4).load(0, 4) == b"data"
        os.rename(lab.path(1, f"x/{name}/old"), lab.path(1, f"x/{name}/new"))
        os.rename(lab.path(1, f"x/{name}"), lab.path(1, f"y/{name}"))
        found = attempt(read_file, lab.path(0, f"y/{name}/new"))
        expect(found == b"data", f"reading the file gives {found!r}")
    assert not renames.has_ended()


@known_issue("snapshot-of-a-moved-directory-gives-estale", sometimes=True)
def test_a_snapshot_of_a_moved_directory_can_be_read_beside_renames(lab):
    lab.up()
    for name in ("p/busy", "q", "x", "y"):
        lab.path(0, name).mkdir(parents=True)
    renames = in_process(hold_the_rename_lock, lab)
    for name in range(20):
        lab.path(1, f"x/{name}").mkdir()
        write_file(lab.path(1, f"x/{name}/file"), b"data")
        lab.catena("snapshot", "create", lab.path(1, f"x/{name}"), "first")
        assert read_file(lab.path(0, f"x/{name}/.snapshots/first/file")) == b"data"
        os.rename(lab.path(1, f"x/{name}"), lab.path(1, f"y/{name}"))
        found = attempt(read_file, lab.path(0, f"y/{name}/.snapshots/first/file"))
        expect(found == b"data", f"reading the snapshot gives {found!r}")
    assert not renames.has_ended()


@pytest.mark.parametrize(
    "fault",
    [
        "kill",
        pytest.param("pause", marks=known_issue("waiting-rename-holds-up-other-renames", sometimes=True)),
    ],
)
def test_a_rename_in_a_volume_that_is_down_holds_up_no_other_volume(lab, fault):
    def move(directory):
        os.rename(lab.path(0, f"{directory}/a/file"), lab.path(0, f"{directory}/b/file"))

    lab.up("--volumes=2", mounts=1)
    for directory in ".", "volume-1":
        lab.path(0, f"{directory}/a").mkdir()
        lab.path(0, f"{directory}/b").mkdir()
        write_file(lab.path(0, f"{directory}/a/file"), b"data")
    # With these names cached, the rename waits for meta only once it has the kernel's lock.
    for name in "a/file", "b":
        lab.path(0, f"volume-1/{name}").stat()
    lab.kill("meta-1") if fault == "kill" else lab.signal(signal.SIGSTOP, "meta-1")
    in_thread(move, "volume-1").settle()
    outcome = attempt(move, ".", seconds=20)
    expect(outcome is None, f"a rename in the healthy volume gives {outcome!r}")


@pytest.mark.parametrize("kind", ["fifo", "directory"])
def test_an_open_fifo_or_a_working_directory_outlasts_its_name(lab, kind):
    lab.up()
    here, there = lab.paths("name")
    if kind == "fifo":
        os.mkfifo(here)
        used = os.open(here, os.O_RDWR)
        os.unlink(there)
    else:
        os.mkdir(here)
        os.chdir(here)
        used = ".."
        os.rmdir(there)
    fails = eventually(lambda: isinstance(attempt(os.stat, used), OSError), seconds=10)
    expect(not fails, f"stat gives {attempt(os.stat, used)!r}")
    assert os.stat("." if kind == "directory" else used).st_nlink == 0
    if kind == "directory":
        outcomes = [attempt(call, "child") for call in (os.mkdir, os.stat, lambda it: open(it, "w"))]
        expect(all(isinstance(it, FileNotFoundError) for it in outcomes), f"its names give {outcomes}")


@known_issue("removed-directory-or-fifo-gives-estale")
def test_a_removed_file_can_be_opened_through_its_path_descriptor(lab: Lab) -> None:
    lab.up()
    write_file(lab.path(1, "name"), b"data")
    descriptor = os.open(lab.path(0, "name"), os.O_PATH)
    os.unlink(lab.path(1, "name"))
    wait_until(lambda: (space := os.statvfs(lab.path(1))).f_files - space.f_ffree == 1, "meta has deleted it")
    found = attempt(read_file, f"/proc/self/fd/{descriptor}")
    expect(found == b"data", f"reading it gives {found!r}")


def test_the_mode_of_a_removed_fifo_can_be_changed(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("name")
    os.mkfifo(here)
    fifo = os.open(here, os.O_RDWR)
    lab.path(0, "directory").mkdir()
    directory = os.open(lab.path(0, "directory"), os.O_RDONLY)
    lab.path(1, "directory").rmdir()
    os.unlink(there)
    expect(not (error := eventually(lambda: attempt(os.fchmod, fifo, 0o600))), f"fchmod gives {error!r}")
    for descriptor in fifo, directory:
        os.fchmod(descriptor, 0o640)
        os.fchown(descriptor, 7, 8)
        os.utime(descriptor, (1, 2))
        found = os.fstat(descriptor)
        changed = found.st_mode & 0o777, found.st_uid, found.st_gid, found.st_atime, found.st_mtime
        expect(changed == (0o640, 7, 8, 1, 2), f"fstat gives {found}")


def test_several_threads_can_open_a_renamed_file_in_a_moved_directory_beside_renames(lab):
    def hold_the_rename_lock():
        while True:
            os.rename(lab.path(0, "p/busy"), lab.path(0, "q/busy"))
            os.rename(lab.path(0, "q/busy"), lab.path(0, "p/busy"))

    lab.up()
    for name in ("p/busy", "q", "x", "y"):
        lab.path(0, name).mkdir(parents=True)
    in_process(hold_the_rename_lock)
    deadline, name = time.monotonic() + 15, 0
    while time.monotonic() < deadline:
        name += 1
        lab.path(1, f"x/{name}").mkdir()
        write_file(lab.path(1, f"x/{name}/old"), b"data")
        mapping = Mapping(descriptor := os.open(lab.path(0, f"x/{name}/old"), os.O_RDWR), 4)
        mapping.load(0, 4)
        os.rename(lab.path(1, f"x/{name}/old"), lab.path(1, f"x/{name}/new"))
        os.rename(lab.path(1, f"x/{name}"), lab.path(1, f"y/{name}"))
        reads = [in_thread(read_file, lab.path(0, f"y/{name}/new")) for _ in range(4)]
        found = [read.outcome() for read in reads]
        expect(found == [b"data"] * 4, f"reading the file gives {found!r}")
        mapping.unmap()
        os.close(descriptor)


def test_a_moved_working_directory_never_shows_its_old_place(lab):
    lab.up()
    work_in_a_moved_directory(lab)
    expect(attempt(read_file, "../state") == b"finished", "../state is not the new parent's file")
    expect(attempt(os.getcwd) == str(lab.path(0, "finished/job")), "getcwd does not give the new path")
    # Its old parent goes below it, and then it gets a new name in a place that this host has never seen.
    lab.path(1, "a/b").mkdir(parents=True)
    os.rename(lab.path(1, "finished/job"), lab.path(1, "a/b/renamed"))
    os.rename(lab.path(1, "finished"), lab.path(1, "a/b/renamed/finished"))
    expect(attempt(os.listdir, "../..") == ["b"], "../.. is not the new grandparent")
    expect(os.listdir(lab.path(0, "a/b/renamed")) == ["finished"], "the new path is wrong")
    expect(attempt(os.getcwd) == str(lab.path(0, "a/b/renamed")), "getcwd does not give the newest path")


def test_dot_dot_is_right_after_the_new_path_has_been_used(lab):
    lab.up()
    work_in_a_moved_directory(lab)
    inside = os.open(lab.path(0, "finished/job"), os.O_RDONLY)
    expect(attempt(read_file, "../state") == b"finished", "../state is not the new parent's file")
    found = attempt(os.getcwd)
    expect(isinstance(found, OSError) or found == str(lab.path(0, "finished/job")), f"getcwd gives {found}")
    os.fchdir(inside)
    assert os.getcwd() == str(lab.path(0, "finished/job"))
    assert sorted(os.listdir("..")) == ["job", "state"]


def test_a_host_moves_directories_while_another_host_moves_them_too(lab):
    lab.up()
    for name in ("x/job", "y"):
        lab.path(1, name).mkdir(parents=True)
    os.chdir(lab.path(0, "x/job"))

    def move_back_and_forth(host):
        moves = 0
        for old, new in [("x", "y"), ("y", "x")] * 100:
            try:
                os.rename(lab.path(host, f"{old}/job"), lab.path(host, f"{new}/job"))
                moves += 1 if new == "y" else -1
            except FileNotFoundError:
                pass
        return moves

    movers = [in_thread(move_back_and_forth, host) for host in (0, 1)]
    while not all(mover.has_ended() for mover in movers):
        os.stat(".")
    outcomes = [mover.outcome(0) for mover in movers]
    place = "y" if lab.path(1, "y/job").exists() else "x"
    expect(all(isinstance(it, int) for it in outcomes), f"the renames give {outcomes}")
    expect(sum(outcomes) == (place == "y"), f"the hosts count {outcomes} net moves, and it is in {place}")
    expect(os.stat("..").st_ino == lab.path(1, place).stat().st_ino, ".. is not the present parent")


def test_dot_dot_works_while_another_host_keeps_moving_the_directory(lab):
    lab.up()
    for name in ("x/job", "y"):
        lab.path(1, name).mkdir(parents=True)
    parents = {lab.path(1, name).stat().st_ino for name in "xy"}
    os.chdir(lab.path(0, "x/job"))

    def move_back_and_forth():
        for old, new in [("x", "y"), ("y", "x")] * 300:
            os.rename(lab.path(1, f"{old}/job"), lab.path(1, f"{new}/job"))

    mover = in_process(move_back_and_forth)
    while not mover.has_ended():
        found = attempt(lambda: os.stat("..").st_ino)
        expect(found in parents, f".. gives {found!r}")
    mover.result()


def open_before_and_after(lab, change):
    """Two descriptors of one file on host 0, with a change by host 1 between the two opens."""
    here, there = lab.paths("file")
    write_file(here, b"0" * PAGE)
    before = os.open(here, os.O_RDWR)
    if change == "chmod":
        there.chmod(0o660)
    else:
        there.rename(there.with_name("renamed"))
        here = here.with_name("renamed")
    return before, os.open(here, os.O_RDWR)


@pytest.mark.parametrize("change", ["chmod", "rename"])
def test_a_store_is_seen_at_once_on_its_host(lab, change):
    lab.up()
    before, after = open_before_and_after(lab, change)
    one, other = Mapping(before, PAGE), Mapping(after, PAGE)
    for value in (b"1", b"2", b"3"):
        other.load(0, 1)
        one.store(0, value)
        seen = [other.load(0, 1), os.pread(after, 1, 0)]
        expect(seen == [value, value], f"after a store of {value}, the other mapping and pread give {seen}")


def move_with_one_instruction(target, source, length):
    """`memcpy` uses `rep movsb` on many x86 processors, and that needs both pages at once."""
    code = mmap.mmap(-1, PAGE, prot=mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
    code.write(bytes.fromhex("4889d1 f3a4 c3"))
    signature = ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t)
    move = signature(ctypes.addressof(ctypes.c_char.from_buffer(code)))
    move = move if os.uname().machine == "x86_64" else ctypes.memmove
    move(target, source, length)


def test_bytes_can_be_copied_within_a_page_between_two_mappings_of_a_renamed_file(lab):
    def copy():
        source, target = Mapping(before, PAGE), Mapping(after, PAGE)
        move_with_one_instruction(target.address + 1024, source.address, 512)

    lab.up()
    before, after = open_before_and_after(lab, "rename")
    outcome = in_process(copy).outcome(10)
    expect(outcome is None, f"the copy ends with {outcome!r}")


def test_bytes_can_be_copied_between_two_mappings_of_a_renamed_file(lab):
    lab.up()
    here, there = lab.paths("file")
    data = os.urandom(4 * PAGE)
    write_file(here, data + bytes(60 * PAGE))
    before = os.open(here, os.O_RDWR)
    there.rename(there.with_name("renamed"))
    after = os.open(here.with_name("renamed"), os.O_RDWR)

    def copy():
        source, target = Mapping(before, 64 * PAGE), Mapping(after, 64 * PAGE)
        move_with_one_instruction(target.address + 6 * PAGE + 1024, source.address, len(data))
        target.sync()

    outcome = in_process(copy).outcome()
    expect(outcome is None, f"the copy ends with {outcome!r}")
    expect(os.pread(before, len(data), 6 * PAGE + 1024) == data, "the copy is not in the file")


def test_a_synced_store_reaches_the_hosts_other_mapping(lab):
    lab.up()
    here, there = lab.paths("file")
    write_file(here, b"0" * PAGE)
    reader = os.open(here, os.O_RDONLY)
    there.chmod(0o664)
    one, other = Mapping(os.open(here, os.O_RDWR), PAGE), Mapping(reader, PAGE, writable=False)
    for value in (bytes([letter]) for letter in b"abcdefghij"):
        one.store(0, value)
        one.sync()
        is_seen = eventually(lambda wanted=value: other.load(0, 1) == wanted, 20)
        expect(is_seen, f"20 s after {value} was synced, the other mapping has {other.load(0, 1)}")


def test_a_store_and_a_pwrite_to_the_same_bytes_both_succeed(lab):
    lab.up(mounts=1)
    path, end = lab.path(0, "file"), time.monotonic() + 15
    write_file(path, bytes(PAGE))

    def store():
        mapping = Mapping(os.open(path, os.O_RDWR), PAGE)
        while time.monotonic() < end:
            mapping.store(0, os.urandom(8))
            mapping.sync()

    def write():
        descriptor = os.open(path, os.O_RDWR)
        while time.monotonic() < end:
            os.pwrite(descriptor, os.urandom(PAGE), 0)

    outcomes = [call.outcome(60) for call in [in_process(store), in_process(write)]]
    expect(outcomes == [None, None], f"the stores and the writes end with {outcomes}")


def is_refused(descriptor):
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    return False


@pytest.mark.parametrize("host", [0, 1], ids=["same host", "another host"])
def test_a_lock_is_free_once_its_close_has_returned(lab, host):
    lab.up()
    write_file(lab.path(0, "lock"), b"")
    other = os.open(lab.path(host, "lock"), os.O_RDONLY)
    for number in range(1000):
        with open(lab.path(0, "lock")) as holder:
            fcntl.flock(holder, fcntl.LOCK_EX)
        expect(not is_refused(other), f"a free lock was refused in round {number}")
        fcntl.flock(other, fcntl.LOCK_UN)


def test_a_lock_is_free_after_its_last_close_although_the_mount_is_slow_to_hear_of_it(lab):
    lab.up()
    holder, other = (os.open(path, os.O_RDONLY | os.O_CREAT) for path in lab.paths("lock"))
    fcntl.flock(holder, fcntl.LOCK_EX)
    # The mapping keeps the file open. So the last close comes long after the flush, as if it had waited for a
    # core.
    mapping = Mapping(holder, PAGE, writable=False)
    os.close(holder)
    time.sleep(1.1)
    # The threads that receive requests get no core either.
    with threads_stopped(lab.pid("mount-0"), "fuse"):
        mapping.unmap()
        began, asking = time.monotonic(), in_thread(is_refused, other)
        asking.has_ended(0.5)
    # Meta takes a holder that does not answer for 2 s to be frozen.
    expect(not asking.result() or time.monotonic() - began >= 2, "a free lock was refused")


def test_the_position_after_an_append_is_the_end_of_its_record(lab):
    lab.up()
    ours, theirs = (os.open(path, os.O_RDWR | os.O_CREAT | os.O_APPEND) for path in lab.paths("log"))
    os.write(theirs, b"theirs")
    os.fsync(theirs)
    os.write(ours, b"ours")
    position = os.lseek(ours, 0, os.SEEK_CUR)
    expect(position == 10, f"the position is {position}, and the record ends at 10")


@pytest.mark.parametrize(
    "call, access",
    [
        ("pwrite", os.O_RDWR),
        ("ftruncate", os.O_RDWR),
        ("pwrite", os.O_WRONLY),
        ("ftruncate", os.O_WRONLY),
        ("noappend", os.O_RDWR),
    ],
)
def test_a_valid_call_at_an_outdated_size_succeeds(lab, call, access):
    lab.up()
    here, there = lab.paths("file")
    write_file(there, b"a" * 100)
    descriptor = os.open(here, access | (os.O_APPEND if call == "noappend" else 0))
    write_file(there, b"b" * 200, 0)
    # Python's own calls would hide an EINTR by trying again.
    calls = {
        "pwrite": lambda: checked(libc.pwrite(descriptor, b"c" * 10, 10, 100)),
        "ftruncate": lambda: checked(libc.ftruncate(descriptor, ctypes.c_long(100))),
        "noappend": lambda: os.pwritev(descriptor, [b"c" * 10], 50, RWF_NOAPPEND),
    }
    outcome = attempt(calls[call])
    expect(isinstance(outcome, int), f"{call} gives {outcome!r}")


@pytest.mark.parametrize("is_covered", [False, True])
def test_a_host_can_empty_another_hosts_log_again_at_once(lab, is_covered):
    lab.up()
    here = f"/proc/{os.getpid()}/fd/{os.open(lab.path(0, ''), os.O_PATH)}/log"
    log = os.open(lab.path(1, "log"), os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    if is_covered:
        lab.run("mount", "--no-canonicalize", "-t", "tmpfs", "cover", lab.path(0, ""))
    for turn in range(10):
        os.write(log, b"record")
        done = lab.run("truncate", "--size=0", here, check=False)
        expect(done.status == 0, f"turn {turn} gives {done.stderr}")
        assert os.fstat(log).st_size == 0


def test_an_open_does_not_wait_after_a_truncate_has_extended_the_file(lab):
    lab.up(mounts=1)
    directory = f"/proc/{os.getpid()}/fd/{os.open(lab.path(0, ''), os.O_PATH)}"
    lab.run("mount", "--no-canonicalize", "-t", "tmpfs", "cover", lab.path(0, ""))

    def seconds_taken(path):
        write_file(path, b"old")
        began = time.monotonic()
        os.truncate(path, PAGE)
        os.close(os.open(path, os.O_WRONLY))
        return time.monotonic() - began

    expect(any(seconds_taken(f"{directory}/file-{turn}") < 0.9 for turn in range(20)), "every open waited")


def test_a_host_can_go_on_writing_a_log_that_another_host_has_emptied(lab):
    lab.up()
    here, there = lab.paths("log")
    log = os.open(here, os.O_WRONLY | os.O_CREAT)
    os.write(log, b"first")
    os.truncate(there, 0)
    outcome = attempt(lambda: checked(libc.write(log, b"second", 6)))
    expect(outcome == 6, f"the write gives {outcome!r}")


def test_sendfile_can_write_a_slice_after_another_host_has_written_the_next(lab):
    lab.up()
    here, there = lab.paths("file")
    write_file(lab.scratch / "source", b"a" * PAGE)
    source, target = os.open(lab.scratch / "source", os.O_RDONLY), os.open(here, os.O_WRONLY | os.O_CREAT)
    write_file(there, b"b" * PAGE, PAGE)
    # Python's own call would hide an EINTR by trying again.
    outcome = attempt(lambda: checked(libc.sendfile(target, source, None, ctypes.c_size_t(PAGE))))
    expect(outcome == PAGE, f"sendfile gives {outcome!r}")
    expect(read_file(there) == b"a" * PAGE + b"b" * PAGE, "the slice is in the wrong place")


def test_a_store_over_another_hosts_synced_write_succeeds(lab):
    lab.up()
    for number in range(10):
        here, there = lab.paths(f"file-{number}")
        write_file(there, b"A" * PAGE)
        theirs, ours = os.open(there, os.O_RDWR), os.open(here, os.O_RDWR)
        mapping = Mapping(ours, PAGE)
        os.pwrite(theirs, b"A" * 8, 0)
        mapping.load(0, 8)
        os.pwrite(theirs, b"B" * 16, 0)
        os.fsync(theirs)
        mapping.store(0, b"C" * 8)
        outcome = attempt(mapping.sync)
        expect(outcome is None, f"msync gives {outcome!r}")


def test_an_asynchronous_write_that_the_quota_refuses_truncates_nothing(lab):
    lab.up()
    lab.admin("quota", "--volume", 0, "--bytes", "8M")
    here, there = lab.paths("file")
    descriptor = os.open(here, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    refusal = attempt(lambda: [os.write(descriptor, bytes(MIB)) for _ in range(256)])
    assert isinstance(refusal, OSError) and refusal.errno == errno.EDQUOT
    os.ftruncate(descriptor, 0)
    write_file(there, b"theirs", 0)
    outcome = attempt(lambda: AsyncIo.write(descriptor, bytes(16 * MIB), 0).wait())
    assert outcome != 16 * MIB
    expect(read_file(there) == b"theirs", "the kernel's truncate removed another host's bytes")


def test_a_file_can_be_shortened_after_a_write_was_refused(lab):
    lab.up(mounts=1)
    lab.admin("quota", "--volume", 0, "--bytes", "8M")
    descriptor = os.open(lab.path(0, "file"), os.O_WRONLY | os.O_CREAT)
    refusal = attempt(lambda: [os.write(descriptor, bytes(MIB)) for _ in range(256)])
    assert isinstance(refusal, OSError) and refusal.errno == errno.EDQUOT
    outcome = attempt(os.ftruncate, descriptor, MIB)
    expect(outcome is None, f"ftruncate gives {outcome!r}")


def test_a_fifo_keeps_its_reader_when_another_host_renames_it(lab):
    lab.up()
    os.mkfifo(lab.path(0, "fifo"))
    reader = os.open(lab.path(0, "fifo"), os.O_RDONLY | os.O_NONBLOCK)
    os.rename(lab.path(1, "fifo"), lab.path(1, "renamed"))
    writer = attempt(os.open, lab.path(0, "renamed"), os.O_WRONLY | os.O_NONBLOCK)
    expect(isinstance(writer, int), f"opening it for writing gives {writer!r}")
    os.write(writer, b"word")
    assert os.read(reader, 4) == b"word"
    os.open(lab.path(0, "renamed"), os.O_PATH)  # A lookup that no GETATTR follows, as in a rename.
    lab.path(1, "elsewhere").mkdir()
    os.rename(lab.path(1, "renamed"), lab.path(1, "elsewhere/fifo"))
    moved, flags = lab.path(0, "elsewhere/fifo"), os.O_WRONLY | os.O_CREAT | os.O_NONBLOCK
    has_reader = eventually(lambda: isinstance(attempt(os.open, moved, flags), int))
    expect(has_reader, "after a second rename, it has no reader")


def test_a_fifo_keeps_its_reader_when_it_is_moved_out_of_a_busy_directory(lab):
    lab.up(mounts=3)
    lab.path(0, "old").mkdir()
    os.mkfifo(lab.path(0, "old/fifo"))
    os.open(lab.path(0, "old/fifo"), os.O_RDONLY | os.O_NONBLOCK)
    # A listing keeps the directory's lock while it waits for its buffer, which only the third mount can
    # supply.
    directory, other = (
        os.open(lab.path(0, "old"), os.O_RDONLY),
        os.open(lab.path(2, "buffer"), os.O_RDWR | os.O_CREAT),
    )
    os.ftruncate(other, PAGE)
    buffer = Mapping(other, PAGE)
    lab.do("pause", "mount-2")
    listing = in_thread(libc.getdents64, directory, ctypes.c_void_p(buffer.address), ctypes.c_size_t(PAGE))
    listing.settle()
    os.open(lab.path(0, "old/fifo"), os.O_PATH)  # A lookup that no GETATTR follows, as in a rename.
    os.rename(lab.path(1, "old/fifo"), lab.path(1, "fifo"))
    writer = in_thread(os.open, lab.path(0, "fifo"), os.O_WRONLY | os.O_NONBLOCK)
    writer.has_ended(10)
    lab.do("resume", "mount-2")
    expect(isinstance(writer.outcome(), int), f"opening it for writing gives {writer.outcome()!r}")


def test_only_one_host_wins_the_rename_of_a_fifo(lab):
    lab.up()
    together = threading.Barrier(2)

    def claim(host, name, delay):
        together.wait()
        time.sleep(delay)
        return attempt(os.rename, lab.path(host, name), lab.path(host, f"{name}-taken")) is None

    for number in range(200):
        os.mkfifo(lab.path(0, name := f"fifo-{number}"))
        lab.path(0, name).stat()
        claims = [in_thread(claim, host, name, number % 20 / 1e4 if host == 0 else 0) for host in (0, 1)]
        wins = [claim.result() for claim in claims]
        expect(sum(wins) == 1, f"the hosts' renames of {name} succeed: {wins}")


@pytest.mark.skip_silent_witnesses
def test_sendfile_gives_nothing_past_the_end_although_a_write_overtakes_its_read(lab):
    lab.up(mounts=3)
    here, there, _ = lab.paths("file")
    write_file(there, b"a" * 5000)
    os.truncate(there, MIB)
    ours = os.open(here, os.O_RDWR)
    first_page = Mapping(ours, PAGE, writable=False)
    first_page.advise(mmap.MADV_RANDOM)
    with inode_lock_held(lab, ours):
        # It gets the lock before the mount can lower the size.
        write = in_thread(os.pwrite, ours, b"b", 1).settle()
        os.truncate(there, 5000)
        first_page.load(0, 1)  # This host then owns the file, so its write needs no server.
        lab.each("pause", *lab.servers())
        sending = in_thread(sent, ours, 5000, 100).settle()
        assert not sending.has_ended(0.5) and remembered_size(ours) == MIB
    assert write.outcome() == 1 and not sending.has_ended()
    lab.each("resume", *lab.servers())
    found = sending.result()
    expect(found == b"", f"past the end of the file, sendfile gives {summary(found)}")


@pytest.mark.parametrize("offset, length", [(5000, 100), (5000, 20_000), (100_000, 100)])
def test_sendfile_gives_nothing_past_the_end_of_a_file_that_another_host_has_shortened(lab, offset, length):
    lab.up()
    here, there = lab.paths("file")
    write_file(there, b"a" * MIB)
    ours = os.open(here, os.O_RDWR)
    os.truncate(there, 0)
    attempt(AsyncIo.write(ours, b"record", 0, os.RWF_APPEND).wait)
    write_file(there, b"b" * 5000, 0)
    found = sent(ours, offset, length)
    expect(found == b"", f"past the end of the file, sendfile gives {summary(found)}")


def test_sendfile_gives_nothing_past_the_end_just_after_its_hosts_own_truncate(lab):
    lab.up()
    for number in range(20):
        here, there = lab.paths(f"file-{number}")
        write_file(there, b"a" * 345)
        ours = os.open(here, os.O_RDWR)
        os.truncate(here, 54_000)
        os.truncate(there, 2000)
        found = sent(ours, 500, 50_000)
        expect(len(found) == 1500, f"from 1500 bytes before the end, sendfile gives {summary(found)}")


def test_splice_gives_nothing_past_the_end_after_an_append_and_writes_of_its_own_host(lab):
    lab.up()
    zero_range = 0x10
    for number in range(10):
        here, there = lab.paths(f"file-{number}")
        write_file(there, b"a" * 190_000)
        theirs, ours = os.open(there, os.O_RDWR), os.open(here, os.O_RDWR)
        mapping = Mapping(ours, 190_000, writable=False)
        mapping.load(0, 1)
        os.pwrite(theirs, b"a", 320_000)
        os.ftruncate(theirs, 2000)
        attempt(AsyncIo.write(ours, b"record", 0, os.RWF_APPEND).wait)
        os.ftruncate(theirs, 2000)
        checked(libc.fallocate(ours, zero_range, 220_000, 35_000))
        mapping.load(150_000, 16_000)
        for offset in (170_000, 255_000, 200_000):
            os.pwrite(ours, b"b" * 40, offset)
        os.fsync(ours)
        found = spliced(ours, 255_040, 2000)
        expect(found == b"", f"past the end of the file, splice gives {summary(found)}")


def test_splice_stops_at_the_end_of_a_long_file_that_another_host_has_shortened(lab):
    lab.up()
    size = 5 * MIB + 290_000
    for number in range(100):
        here, there = lab.paths(f"file-{number}")
        write_file(there, b"")
        os.truncate(there, 9 * MIB)
        ours, end = os.open(here, os.O_RDONLY), 4 * MIB
        os.truncate(there, size)
        while found := spliced(ours, end, 16 * PAGE):
            end += len(found)
        os.close(ours)
        expect(end == size, f"splice gives {end - size} bytes past the end")


def test_splice_stops_at_the_end_although_read_ahead_has_one_more_page(lab):
    lab.up()
    threads, cores = f"/proc/{lab.pid('mount-0')}/task", os.sched_getaffinity(0)
    busy_core = {random.choice(list(cores))}

    def starve_some_threads():
        os.sched_setaffinity(0, busy_core)
        while True:
            for thread in map(int, os.listdir(threads)):
                is_starved = random.random() < 0.2
                with contextlib.suppress(OSError):
                    os.sched_setaffinity(thread, busy_core if is_starved else cores)
                    os.sched_setscheduler(thread, os.SCHED_IDLE if is_starved else 0, os.sched_param(0))
            end = time.monotonic() + 0.03
            while time.monotonic() < end:
                pass

    in_process(starve_some_threads)
    # The kernel's third window of read-ahead ends after 28 pages.
    size = 28 * PAGE - 100
    for number in range(200):
        here, there = lab.paths(f"file-{number}")
        write_file(there, b"")
        os.truncate(there, 29 * PAGE)
        ours, end = os.open(here, os.O_RDONLY), 0
        os.truncate(there, size)
        while found := spliced(ours, end, 2 * PAGE):
            end += len(found)
        os.close(ours)
        expect(end == size, f"splice gives {end - size} bytes past the end")


def test_a_raise_waits_for_the_mounts_own_memory_map(lab):
    lab.up()
    here, there = lab.paths("file")
    write_file(lab.path(0, "ballast"), bytes(100 * MIB))

    def hold_the_map():
        control = os.open(f"/proc/{lab.pid('mount-0')}/clear_refs", os.O_WRONLY)
        while True:
            os.write(control, b"4")

    for _ in range(2):
        in_process(hold_the_map)
    for _ in range(60):
        write_file(here, b"")
        ours, theirs = os.open(here, os.O_RDWR), os.open(there, os.O_WRONLY)
        os.pwrite(theirs, b"theirs", 0)
        written = attempt(AsyncIo.write(ours, b"T", 0).wait, False)
        expect(written == 1, f"an asynchronous write at the old size gives {written!r}")
        os.close(ours)
        os.close(theirs)


def test_the_remembered_size_is_not_raised_until_a_truncate_has_had_a_core(lab):
    lab.up(mounts=3)
    here, there = lab.paths("file")[:2]
    write_file(here, b"old")
    ours = os.open(here, os.O_RDWR)
    with starved_after(lab, lambda: os.ftruncate(ours, 0), locked=here):
        growing = in_thread(lambda: (write_file(there, b"new", 0), os.fstat(ours).st_size))
        is_early = growing.has_ended(5)
    expect(not is_early, "the size was raised while the truncate could still lower it")
    assert growing.result()[1] == 3


def test_a_truncate_that_is_slow_to_wake_does_not_lower_the_remembered_size(lab):
    lab.up()
    here, there = lab.paths("file")
    write_file(there, b"old")
    reader, writer = os.open(here, os.O_RDONLY), os.open(there, os.O_WRONLY)
    core = {max(os.sched_getaffinity(0))}
    lab.signal(signal.SIGSTOP, "meta-0")
    # If this host had the file open for writing, the raise would wait up to a second for the truncate's lock.
    truncating = in_thread(os.truncate, f"/proc/self/fd/{reader}", 0).settle(0.1)
    # At this priority, a thread that wakes waits for a second or so behind each busy process on its core.
    os.sched_setscheduler(truncating.pid, os.SCHED_IDLE, os.sched_param(0))
    busy = [lab.spawn("sh", "-c", "while :; do :; done") for _ in range(2)]
    for call in (truncating, *busy):
        os.sched_setaffinity(call.pid, core)
    lab.signal(signal.SIGCONT, "meta-0")
    assert eventually(lambda: os.fstat(writer).st_size == 0, 20)
    os.pwrite(writer, b"new", 0)
    for process in busy:
        process.kill()
    with contextlib.suppress(ProcessLookupError):
        os.sched_setscheduler(truncating.pid, os.SCHED_OTHER, os.sched_param(0))
    truncating.result()
    found = read_asynchronously(reader, 0, 3)
    expect(found == b"new", f"a read after the truncate and the write gives {found}")


def test_reading_reaches_another_hosts_write_while_a_later_one_of_this_host_waits_for_a_core(lab):
    lab.up()
    core = {max(os.sched_getaffinity(0))}
    for number in range(3):
        here, there = lab.paths(f"file-{number}")
        ours, theirs = os.open(here, os.O_RDWR | os.O_CREAT), os.open(there, os.O_WRONLY)
        os.pwrite(theirs, b"old", 0)
        lab.signal(signal.SIGSTOP, "meta-0")
        writing = in_thread(libc.pwrite, ours, b"ours", 4, 100).settle(0.1)
        os.sched_setscheduler(writing.pid, os.SCHED_IDLE, os.sched_param(0))
        busy = [lab.spawn("sh", "-c", "while :; do :; done") for _ in range(4)]
        for call in (writing, *busy):
            os.sched_setaffinity(call.pid, core)
        lab.signal(signal.SIGCONT, "meta-0")
        assert eventually(lambda theirs=theirs: os.fstat(theirs).st_size == 104, 20)
        os.pwrite(theirs, b"new", 10)
        found = read_asynchronously(ours, 10, 3)
        for process in busy:
            process.kill()
        with contextlib.suppress(ProcessLookupError):
            os.sched_setscheduler(writing.pid, os.SCHED_OTHER, os.sched_param(0))
        writing.result()
        expect(found == b"new", f"a read after the other host's write gives {found}")


# On a busy machine, the own write may not have been answered in time.
def test_an_asynchronous_read_reaches_another_hosts_write_beside_an_unfinished_one(lab):
    lab.up(mounts=3)
    ours, theirs = (os.open(lab.path(host, "file"), os.O_RDWR | os.O_CREAT) for host in (2, 0))
    os.pwrite(theirs, b"old", 0)
    write_file(lab.path(1, "source"), bytes(PAGE))
    # The kernel counts a write only when it ends. This one stops after its first request, in a page fault.
    source = os.open(lab.path(1, "source"), os.O_RDONLY)
    parts = [bytes(16 * MIB), mmap.mmap(source, PAGE, prot=mmap.PROT_READ)]
    lab.signal(signal.SIGSTOP, "mount-1")
    in_thread(os.pwritev, ours, parts, PAGE)

    def write_and_read():
        eventually(lambda: os.fstat(theirs).st_size > 16 * MIB, 20)
        os.pwrite(theirs, b"new", 10)
        return read_asynchronously(ours, 10, 3)

    found = attempt(write_and_read, seconds=60)
    lab.signal(signal.SIGCONT, "mount-1")
    expect(found == b"new", f"a read after the other host's write gives {found!r}")


@pytest.mark.parametrize("call", ["unlink", "rename"])
def test_the_kernel_counts_a_link_that_overtakes_the_removal_of_the_first_name(lab, call):
    lab.up(mounts=3)
    lab.path(0, "links").mkdir()

    def overtake():
        """The file's descriptor on the first host, unless the link came too late: the lease lasts 1 s."""
        name = os.urandom(8).hex()
        (directory := lab.path(0, name)).mkdir()
        write_file(directory / "file", b"data")
        write_file(directory / "other", b"")
        here, there = (os.open(lab.path(host, f"{name}/file"), os.O_RDONLY) for host in (0, 1))
        # The removal waits for the third host's lease on the directory, which is withheld after a change.
        time.sleep(2.5)
        began = time.monotonic()
        lab.path(2, name).stat()
        lab.signal(signal.SIGSTOP, "mount-2")
        arguments = [directory / "other"] * (call == "rename") + [directory / "file"]
        removal = in_thread(getattr(os, call), *arguments).settle(0.2)
        is_linked = libc.linkat(there, b"", there, bytes(lab.path(1, f"links/{name}")), AT_EMPTY_PATH) == 0
        assert is_linked or ctypes.get_errno() == errno.ENOENT
        has_overtaken = is_linked and not removal.has_ended()
        is_held_back = time.monotonic() - began < 0.5 and not is_linked and not removal.has_ended(0.2)
        expect(not is_held_back, "the link gives ENOENT while the removal is still held back")
        lab.signal(signal.SIGCONT, "mount-2")
        removal.result()
        return has_overtaken and here

    here = wait_until(overtake, "the link overtakes the removal")
    status = (ctypes.c_uint32 * 64)()
    checked(libc.statx(here, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_NLINK, status))
    expect(status[4] == 1, f"the file has one name, and the kernel counts {status[4]}")


def test_renames_over_a_file_that_another_host_is_linking_succeed(lab):
    lab.up()
    lab.path(0, "directory").mkdir()
    here, there = lab.paths("directory/latest")
    outcomes = []

    def publish(path):
        descriptors = []
        while len(outcomes) < 1500:
            descriptors.append(os.open(path, os.O_CREAT | os.O_RDWR))
            outcomes.append(attempt(os.rename, path, here))
            if len(descriptors) > 8:
                os.close(descriptors.pop(0))

    def link():
        while len(outcomes) < 1500:
            attempt(os.link, there, lab.path(1, os.urandom(8).hex()))

    calls = [in_thread(publish, here.with_name(name)) for name in "abc"] + [in_thread(link) for _ in range(3)]
    for call in calls:
        call.result(200)
    errors = [outcome for outcome in outcomes if outcome is not None]
    expect(not errors, f"{len(errors)} renames fail: {errors[:1]}")


def test_a_store_outlives_a_late_stat_from_when_the_file_was_shorter(lab):
    lab.up()
    size, core, step = 10 * PAGE, {random.choice(list(os.sched_getaffinity(0)))}, mmap.mmap(-1, 1)

    def spin(seconds):
        os.sched_setaffinity(0, core)
        end = time.thread_time() + seconds
        while time.thread_time() < end:
            pass

    def spin_and_stat(descriptor, may_start):
        os.read(may_start, 1)
        # Having used more than its share, it waits long for the core on which to apply the reply.
        spin(0.002)
        step[0] = 1
        os.fstat(descriptor)
        step[0] = 2
        threading.Event().wait()

    in_process(spin, 20)
    for number in range(10):
        here, there = lab.paths(f"file-{number}")
        write_file(there, b"a" * size)
        ours, theirs = os.open(here, os.O_RDWR), os.open(there, os.O_RDWR)
        mapping = Mapping(ours, size)
        os.ftruncate(theirs, 100)
        step[0], deadline = 0, time.monotonic() + 2
        may_start, start = os.pipe()
        asking = in_process(spin_and_stat, ours, may_start)
        os.sched_setscheduler(asking.pid, os.SCHED_IDLE, os.sched_param(0))
        os.write(start, b"1")
        # On a busy machine this may miss the moment, and then the round shows nothing.
        while not step[0] and time.monotonic() < deadline:
            time.sleep(0.001)
        time.sleep(0.01)
        os.pwrite(theirs, b"b" * size, 0)
        os.fsync(theirs)
        mapping.store(3000, b"store")
        os.sched_setscheduler(asking.pid, os.SCHED_OTHER, os.sched_param(0))
        assert eventually(lambda: step[0] == 2)
        mapping.sync()
        found = os.pread(theirs, size, 0)
        expect(found == b"b" * 3000 + b"store" + b"b" * (size - 3005), f"the file holds {summary(found)}")
        asking.kill()
