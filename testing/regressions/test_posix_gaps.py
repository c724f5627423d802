"""Things that a local file system does, and programs may rely on."""

import errno
import fcntl
import multiprocessing
import os
import signal
import struct

import pytest
from harness import (
    MIB,
    attempt,
    checked,
    eventually,
    expect,
    in_process,
    in_thread,
    known_issue,
    libc,
    read_file,
    wait_until,
    write_file,
)

KEEP_SIZE, PUNCH_HOLE, ZERO_RANGE = 0x01, 0x02, 0x10


def allocate(descriptor, offset_mib, length_mib, mode=0):
    """The error's number, or 0."""
    outcome = attempt(lambda: checked(libc.fallocate(descriptor, mode, offset_mib * MIB, length_mib * MIB)))
    return getattr(outcome, "errno", outcome)


def test_fallocate_does_not_promise_more_than_the_cluster_holds(lab):
    lab.up("--drive-gib=1", mounts=1)
    descriptor = os.open(lab.path(0, "file"), os.O_WRONLY | os.O_CREAT)
    for mode in (0, KEEP_SIZE, ZERO_RANGE):
        outcome = allocate(descriptor, 0, 4096, mode)
        expect(outcome == errno.ENOSPC, f"reserving 4 GiB on drives of 1 GiB gives {outcome!r}")
    expect(os.fstat(descriptor).st_size == 0, "a refused call has changed the size")
    assert allocate(descriptor, 0, 100) == 0


def test_fallocate_needs_quota_for_the_holes_in_its_range(lab):
    lab.up(mounts=1)
    lab.admin("quota", "--bytes", "40M")
    descriptor = os.open(lab.path(0, "file"), os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, bytes(32 * MIB))
    outcomes = [allocate(descriptor, *mib) for mib in [(0, 36), (32, 16), (0, 48)]]
    expect(outcomes == [0, errno.EDQUOT, errno.EDQUOT], f"with 8 MiB left, the calls give {outcomes}")
    os.close(descriptor)
    lab.path(0, "file").unlink()
    outcome = allocate(os.open(lab.path(0, "next"), os.O_WRONLY | os.O_CREAT), 0, 36)
    expect(outcome == 0, f"just after a removal, the call gives {outcome!r}")


@pytest.mark.parametrize("limit", ["quota", "drives"])
def test_fallocate_does_not_promise_the_same_space_twice(lab, limit):
    lab.up("--drive-gib=1", mounts=1)
    if limit == "quota":
        lab.admin("quota", "--bytes", "40M")
    room = os.statvfs(lab.path(0, ""))
    mib = room.f_bavail * room.f_frsize // MIB * 3 // 4
    first, second = (os.open(lab.path(0, name), os.O_WRONLY | os.O_CREAT) for name in "ab")
    outcomes = [allocate(file, 0, mib) for file in (first, first, second)]
    refusal = errno.EDQUOT if limit == "quota" else errno.ENOSPC
    expect(outcomes == [0, 0, refusal], f"calls for three quarters of the room give {outcomes}")
    os.ftruncate(first, MIB)
    expect(allocate(second, 0, mib) == 0, "a truncate does not give the space back")


@pytest.mark.parametrize("call", ["truncate", "punch"])
def test_space_that_fallocate_set_aside_past_the_end_can_be_given_back(lab, call):
    lab.up(mounts=1)
    lab.admin("quota", "--bytes", "40M")
    descriptor = os.open(lab.path(0, "log"), os.O_WRONLY | os.O_CREAT)
    assert allocate(descriptor, 0, 32, KEEP_SIZE) == 0
    os.write(descriptor, bytes(MIB))
    if call == "truncate":
        os.ftruncate(descriptor, MIB)
    else:
        assert allocate(descriptor, 1, 31, PUNCH_HOLE | KEEP_SIZE) == 0
    os.close(descriptor)
    outcome = allocate(os.open(lab.path(0, "next"), os.O_WRONLY | os.O_CREAT), 0, 32)
    expect(outcome == 0, f"beside a file of 1 MiB, reserving 32 of 40 MiB gives {outcome!r}")


@pytest.mark.parametrize("mode", [0, KEEP_SIZE])
def test_stat_counts_the_space_that_fallocate_has_set_aside(lab, mode):
    lab.up()
    here, there = lab.paths("file")
    descriptor = os.open(here, os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"head")

    def check(mib, when):
        found = [status.st_blocks * 512 for status in (os.fstat(descriptor), there.stat())]
        expect(found == [mib * MIB] * 2, f"{when}, the hosts count {found} bytes")

    assert allocate(descriptor, 0, 16, mode) == 0
    check(16, "after fallocate")
    os.write(descriptor, os.urandom(5 * MIB))
    check(16, "after a write")
    assert allocate(descriptor, 8, 8, PUNCH_HOLE | KEEP_SIZE) == 0
    check(8, "after a punch")
    os.ftruncate(descriptor, MIB)
    check(1, "after a truncate")


def test_stat_counts_what_fallocate_adds_to_a_written_chunk(lab):
    lab.up(mounts=1)
    descriptor = os.open(lab.path(0, "file"), os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"head")
    assert allocate(descriptor, 0, 2, 0) == 0
    found = os.fstat(descriptor).st_blocks * 512
    expect(found == 2 * MIB, f"the writer counts {found} bytes")


def test_rsync_copies_a_file_exactly_when_it_preallocates(lab):
    """It allocates a byte too many, and cuts that off only if `stat` counts the space."""
    lab.up()
    data = os.urandom(50_001)
    write_file(lab.scratch / "source", data)
    lab.run("rsync", "--sparse", "--preallocate", lab.scratch / "source", lab.path(0, "copy"))
    found = read_file(lab.path(1, "copy"))
    expect(found == data, f"the copy of {len(data)} bytes has {len(found)}")


@pytest.mark.parametrize("other", ["reader", "writer"])
def test_another_hosts_stat_counts_preallocated_space(lab, other):
    lab.up(servers=1)
    here, there = lab.paths("file")
    write_file(there, b"x")
    descriptor = os.open(here, os.O_WRONLY)
    watched = os.open(there, os.O_RDONLY if other == "reader" else os.O_RDWR)
    for mib in (8, 16, 24):
        os.pread(watched, 1, 0) if other == "reader" else os.pwrite(watched, b"y", 0)
        os.fstat(watched)
        assert allocate(descriptor, 0, mib, KEEP_SIZE) == 0
        found = os.fstat(watched).st_blocks * 512
        expect(found == mib * MIB, f"after reserving {mib} MiB, the other host counts {found} bytes")


def test_both_hosts_count_the_space_of_a_zero_range_that_grows_a_sparse_file(lab):
    lab.up(servers=1)
    here, there = lab.paths("file")
    write_file(here, b"")
    for path, change in (
        (there, lambda it: os.pwrite(it, b"x", 0) - 1),
        (here, lambda it: allocate(it, 2, 2, ZERO_RANGE)),
        (here, lambda it: os.pwrite(it, b"x", 6 * MIB) - 1),
        (here, lambda it: allocate(it, 6, 3, ZERO_RANGE)),
    ):
        descriptor = os.open(path, os.O_RDWR)
        assert change(descriptor) == 0
        os.close(descriptor)
        found = [os.stat(it).st_blocks * 512 for it in (here, there)]
    expect(found == [9 * MIB] * 2, f"the caller's host and another count {found} bytes")


def test_stat_counts_preallocated_space_in_a_volume_with_many_unwritten_ranges(lab):
    lab.up(servers=1, mounts=1)

    def reserve_a_byte_in_many_files(name):
        (directory := lab.path(0, name)).mkdir()
        for number in range(256):
            descriptor = os.open(directory / str(number), os.O_WRONLY | os.O_CREAT)
            checked(libc.fallocate(descriptor, KEEP_SIZE, 0, 1))
            os.close(descriptor)

    for call in [in_thread(reserve_a_byte_in_many_files, f"other-{number}") for number in range(64)]:
        call.result(200)
    descriptor = os.open(lab.path(0, "file"), os.O_WRONLY | os.O_CREAT)
    assert allocate(descriptor, 0, 16, KEEP_SIZE) == 0
    found = os.fstat(descriptor).st_blocks * 512
    expect(found == 16 * MIB, f"after reserving 16 MiB, stat counts {found} bytes")


def test_a_punch_gives_back_the_quota_of_whole_chunks(lab):
    lab.up(mounts=1)
    lab.admin("quota", "--bytes", "40M")
    write_file(lab.path(0, "log"), bytes(32 * MIB))
    descriptor = os.open(lab.path(0, "log"), os.O_WRONLY)
    assert allocate(descriptor, 0, 28, PUNCH_HOLE | KEEP_SIZE) == 0
    os.close(descriptor)
    outcome = allocate(os.open(lab.path(0, "next"), os.O_WRONLY | os.O_CREAT), 0, 32)
    expect(outcome == 0, f"beside 4 MiB of data, reserving 32 of 40 MiB gives {outcome!r}")


@pytest.mark.parametrize(
    "direction, hosts", [(1, 1), (-1, 1), pytest.param(1, 2, marks=known_issue("punched-chunks-still-count"))]
)
def test_punches_of_half_a_chunk_each_give_back_the_quota_of_whole_chunks(lab, direction, hosts):
    lab.up(mounts=hosts)
    lab.admin("quota", "--bytes", "40M")
    write_file(lab.path(0, "log"), b"r" * 32 * MIB)
    descriptors = [os.open(path, os.O_WRONLY) for path in lab.paths("log")]
    for turn, offset in enumerate(range(0, 30 * MIB, 2 * MIB)[::direction]):
        checked(libc.fallocate(descriptors[turn % hosts], PUNCH_HOLE | KEEP_SIZE, offset, 2 * MIB))
    for descriptor in descriptors:
        os.close(descriptor)
    assert read_file(lab.path(0, "log")) == bytes(30 * MIB) + b"r" * 2 * MIB
    outcome = allocate(os.open(lab.path(0, "next"), os.O_WRONLY | os.O_CREAT), 0, 32)
    expect(outcome == 0, f"beside 4 MiB of data, reserving 32 of 40 MiB gives {outcome!r}")


def test_a_punch_of_a_chunks_end_leaves_the_zeros_before_it_allocated(lab):
    lab.up()
    write_file(lab.path(0, "file"), bytes(8 * MIB))
    descriptor = os.open(lab.path(0, "file"), os.O_WRONLY)
    checked(libc.fallocate(descriptor, PUNCH_HOLE | KEEP_SIZE, 3 * MIB, MIB))
    os.close(descriptor)
    has_shrunk = eventually(lambda: lab.path(1, "file").stat().st_blocks * 512 < 7 * MIB, 3)
    expect(not has_shrunk, "bytes that were not punched have lost their quota")


def test_chunks_that_are_written_again_after_a_punch_keep_their_bytes(lab):
    lab.up(cache_mib=0)
    descriptor = os.open(lab.path(0, "log"), os.O_RDWR | os.O_CREAT)
    os.write(descriptor, os.urandom(12 * MIB))
    for turn in range(40):
        assert allocate(descriptor, 0, 12, PUNCH_HOLE | KEEP_SIZE) == 0
        offset, record = turn % 3 * 4 * MIB, os.urandom(100)
        os.pwrite(descriptor, record, offset)
        found = read_file(lab.path(1, "log"))
        expect(found == (bytes(offset) + record).ljust(12 * MIB, b"\0"), f"turn {turn} has other bytes")
    wait_until(lambda: os.fstat(descriptor).st_blocks * 512 <= 4 * MIB, "the punched chunks do not count")


def fill(path):
    """Writes until there is no more room, and returns how many MiB that took."""
    descriptor, mib = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_SYNC), 0
    while attempt(os.write, descriptor, os.urandom(MIB)) == MIB:
        mib += 1
    return mib


@pytest.mark.parametrize("writers", [1, 2])
@pytest.mark.parametrize("mode", [0, KEEP_SIZE])
def test_other_files_cannot_take_the_quota_that_fallocate_has_promised(lab, mode, writers):
    lab.up()
    lab.admin("quota", "--bytes", "40M")
    descriptor = os.open(lab.path(0, "file"), os.O_WRONLY | os.O_CREAT)
    assert allocate(descriptor, 0, 32, mode) == 0
    os.close(descriptor)
    lab.kill("meta-0")
    lab.do("start", "meta-0")
    taken = fill(lab.path(1, "other"))
    expect(taken <= 8, f"another file took {taken} MiB")
    descriptors = [os.open(lab.path(host, "file"), os.O_WRONLY) for host in range(writers)]
    for mib in range(32):
        outcome = attempt(os.pwrite, descriptors[mib % writers], bytes(MIB), mib * MIB)
        expect(outcome == MIB, f"the write at {mib} MiB gives {outcome!r}")
    assert isinstance(attempt(os.pwrite, descriptors[0], bytes(8 * MIB), 32 * MIB), OSError)


def test_other_files_cannot_take_the_drive_space_that_fallocate_has_promised(lab):
    lab.up("--drive-gib=1", mounts=1)
    before = os.statvfs(lab.path(0, ""))
    assert allocate(os.open(lab.path(0, "file"), os.O_WRONLY | os.O_CREAT), 0, 512) == 0
    has_shrunk = eventually(lambda: os.statvfs(lab.path(0, "")).f_bavail < before.f_bavail * 3 // 4, 3)
    expect(has_shrunk, "the space is still offered to other files")


def lock_byte(descriptor, command, byte):
    fcntl.fcntl(descriptor, command, struct.pack("hhqqi", fcntl.F_WRLCK, os.SEEK_SET, byte, 1, 0))


def errors_of_a_cycle(lab, hosts, one_file=False, before_the_last=lambda: None, has_threads=False):
    """Each process locks its own byte, and then waits for the next one's. It exits once that call returns."""
    all_hold, last_may_go = multiprocessing.Barrier(len(hosts) + 1), multiprocessing.Event()

    def lock_two_bytes(index):
        def opened(byte):
            return os.open(lab.path(hosts[index], f"file-{0 if one_file else byte}"), os.O_RDWR | os.O_CREAT)

        if has_threads:
            in_thread(signal.pause)
        own, following = opened(index), (index + 1) % len(hosts)
        other = own if one_file else opened(following)
        lock_byte(own, fcntl.F_SETLKW, index)
        all_hold.wait()
        if following == 0:
            last_may_go.wait()
        lock_byte(other, fcntl.F_SETLKW, following)

    processes = [in_process(lock_two_bytes, index) for index in range(len(hosts))]
    all_hold.wait(30)
    before_the_last()
    last_may_go.set()
    eventually(lambda: all(process.has_ended() for process in processes), 20)
    outcomes = [process.outcome(0) for process in processes]
    return [getattr(outcome, "errno", outcome) for outcome in outcomes if outcome is not None]


@pytest.mark.parametrize("files", ["one", "several"])
def test_a_deadlock_of_fcntl_locks_is_detected(lab, files):
    lab.up()
    for hosts in ([0, 1], [0, 0], [0, 1, 0]):
        errors = errors_of_a_cycle(lab, hosts, files == "one")
        expect(errors == [errno.EDEADLK], f"on the hosts {hosts}, the locks give {errors}")


def test_a_deadlock_is_detected_by_a_new_meta_leader(lab):
    lab.up()
    errors = errors_of_a_cycle(lab, [0, 1], True, lambda: (lab.kill("meta-0"), lab.do("start", "meta-0")))
    expect(errors == [errno.EDEADLK], f"the locks give {errors}")


@known_issue("lock-deadlocks-go-undetected")
def test_a_deadlock_of_processes_with_several_threads_is_detected(lab):
    lab.up()
    errors = errors_of_a_cycle(lab, [0, 1], has_threads=True)
    expect(errors == [errno.EDEADLK], f"the locks give {errors}")


def test_threads_that_lock_unrelated_files_are_no_deadlock(lab):
    lab.up()
    files = [[os.open(lab.path(host, name), os.O_RDWR | os.O_CREAT) for name in "ab"] for host in (0, 1)]
    for host in (0, 1):
        fcntl.lockf(files[host][host], fcntl.LOCK_EX)
    waits = [in_thread(fcntl.lockf, files[host][1 - host], fcntl.LOCK_EX) for host in (0, 1)]
    expect(not eventually(lambda: any(wait.has_ended() for wait in waits), 4), "a wait has ended")
    for host in (0, 1):
        fcntl.lockf(files[host][host], fcntl.LOCK_UN)
    expect([wait.outcome(20) for wait in waits] == [None, None], "the released locks are not granted")


def test_a_signal_does_not_interrupt_an_unlock(lab):
    """Each unlock waits for another thread's request. Python's own calls would hide an `EINTR`."""
    lab.up()
    ours, theirs = (os.open(path, os.O_RDWR | os.O_CREAT) for path in lab.paths("file"))
    fcntl.lockf(theirs, fcntl.LOCK_EX)
    signal.signal(signal.SIGALRM, lambda *_: None)
    in_thread(fcntl.lockf, ours, fcntl.LOCK_EX).settle()
    signal.setitimer(signal.ITIMER_REAL, 0.05, 0.05)
    unlock = struct.pack("hhqqi4x", fcntl.F_UNLCK, 0, 0, 0, 0)
    outcomes = [libc.fcntl(ours, fcntl.F_SETLKW, unlock) for _ in range(3)]
    signal.setitimer(signal.ITIMER_REAL, 0)
    expect(outcomes == [0] * 3, f"the unlocks return {outcomes}")


def test_open_files_that_wait_for_each_other_are_no_deadlock(lab):
    lab.up()

    def opened(host, name):
        return os.open(lab.path(host, name), os.O_RDWR | os.O_CREAT)

    # Each converts a shared lock, or wants the other's byte. Another thread can release either lock.
    ranges, wholes = ([opened(host, name) for host in (0, 1)] for name in ("ranges", "whole"))
    for host in (0, 1):
        lock_byte(ranges[host], fcntl.F_OFD_SETLK, host)
        fcntl.flock(wholes[host], fcntl.LOCK_SH)
    waits = [in_thread(lock_byte, ranges[host], fcntl.F_OFD_SETLKW, 1 - host) for host in (0, 1)]
    conversions = [in_thread(fcntl.flock, whole, fcntl.LOCK_EX) for whole in wholes]
    expect(not eventually(lambda: any(wait.has_ended() for wait in waits), 4), "a wait has ended")
    errors = [it.outcome(0) for it in conversions if isinstance(it.outcome(0), OSError)]
    expect(errors == [], f"flock gives {errors}")
    fcntl.fcntl(ranges[0], fcntl.F_OFD_SETLK, struct.pack("hhqqi", fcntl.F_UNLCK, os.SEEK_SET, 0, 1, 0))
    expect(waits[1].outcome(20) is None, "the released lock is not granted")


@known_issue("corrupt-frozen-chunk-blocks-writes")
def test_a_file_can_be_extended_although_a_block_of_its_frozen_last_chunk_is_lost(lab):
    lab.up(mounts=1, cache_mib=0)
    (tree := lab.path(0, "tree")).mkdir()
    data = os.urandom(MIB)
    write_file(tree / "file", data)
    lab.catena("snapshot", "create", tree, "old")
    for server in lab.servers():
        lab.flip_bit(server, data[:64])
    outcome = attempt(write_file, tree / "file", b"more", MIB)
    expect(outcome is None, f"a write at the end gives {outcome!r}")


def test_a_zero_range_that_loses_the_last_quota_to_another_writer_leaves_the_size_alone(lab):
    lab.up(servers=1, mounts=3)
    lab.path(0, "tree").mkdir()
    here, following, there = lab.paths("tree/file")
    size = 4 * MIB + 680_000
    write_file(here, b"A" * size)
    lab.catena("snapshot", "create", here.parent, "before")
    lab.admin("quota", "--bytes", "10M")
    os.pread(os.open(following, os.O_RDONLY), 1, 0)
    descriptor = os.open(here, os.O_WRONLY)
    os.pwrite(descriptor, b"B", 0)
    os.fsync(descriptor)

    # Once the file has grown, the call waits to tell a host that has it open.
    lab.do("pause", "mount-1")
    call = in_thread(lambda: checked(libc.fallocate(descriptor, ZERO_RANGE, size + 1, 5000))).settle()
    attempt(read_file, there)  # This recalls the owner, and the quota that it was granted.
    attempt(write_file, lab.path(2, "other"), bytes(MIB))
    lab.do("resume", "mount-1")
    outcome, found = call.outcome(), os.fstat(descriptor).st_size
    expect(
        outcome == 0 or found == size, f"the call gave {outcome!r}, and the file has grown to {found} bytes"
    )


def test_a_zero_range_that_the_quota_refuses_leaves_the_size_alone(lab):
    lab.up(servers=1, mounts=1)
    (tree := lab.path(0, "tree")).mkdir()
    size = 680_000
    write_file(tree / "file", b"A" * size)
    lab.catena("snapshot", "create", tree, "before")
    lab.admin("quota", "--bytes", "700K")
    descriptor = os.open(tree / "file", os.O_WRONLY)
    outcome = attempt(lambda: checked(libc.fallocate(descriptor, ZERO_RANGE, size + 1, 5000)))
    assert outcome == 0 or outcome.errno == errno.EDQUOT
    found = os.fstat(descriptor).st_size
    expect(outcome == 0 or found == size, f"the call gave EDQUOT, and the file has grown to {found} bytes")


def test_a_move_between_volumes_keeps_the_owner_the_time_and_the_extended_attributes(lab):
    lab.up("--volumes", 2)
    source, target = lab.path(0, "file"), lab.path(1, "volume-1/file")
    write_file(source, b"weights")
    os.chown(source, 5, 5)
    os.setxattr(source, "user.step", b"100")
    os.utime(source, (1000, 1000))
    lab.package().CatenaFileSystem().mv("/file", "/volume-1/file")
    found = os.stat(target).st_uid, os.stat(target).st_mtime, os.listxattr(target)
    expect(found == (5, 1000, ["user.step"]), f"the moved file has {found}")
