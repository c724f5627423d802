"""The size that the kernel remembers changes only when the mount means it to."""

import contextlib
import ctypes
import errno
import fcntl
import itertools
import mmap
import os
import signal
import threading
import time
from collections.abc import Callable, Iterator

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
    freeze,
    in_process,
    in_thread,
    known_issue,
    libc,
    read_file,
    summary,
    write_file,
)
from harness.reads import remembered_size
from harness.starving import inode_lock_held, starved_after

OLD_SIZE, NEW_SIZE = PAGE + 904, 5 * PAGE
GROWTH: dict[str, Callable[[int], object]] = {
    "ftruncate": lambda file: os.ftruncate(file, NEW_SIZE),
    "fallocate": lambda file: os.posix_fallocate(file, 0, NEW_SIZE),
    "pwrite": lambda file: os.pwrite(file, b"x", NEW_SIZE - 1),
}


@contextlib.contextmanager
def repeating(call: Callable[..., object], *arguments: object) -> Iterator[None]:
    def repeat() -> None:
        while not is_done.is_set():
            call(*arguments)

    is_done = threading.Event()
    thread = in_thread(repeat)
    yield
    is_done.set()
    thread.result()


def sent(descriptor: int, offset: int, length: int) -> bytes:
    """Unlike Python's `sendfile`, this does not hide an EINTR."""
    reader, writer = os.pipe()
    with open(reader, "rb") as pipe:
        checked(libc.sendfile(writer, descriptor, ctypes.byref(ctypes.c_long(offset)), ctypes.c_long(length)))
        os.close(writer)
        return pipe.read()


@pytest.mark.parametrize("has_stats", [False, True])
def test_a_store_past_the_end_is_gone_after_growth(lab: Lab, has_stats: bool) -> None:
    lab.up()
    for (call, grow), turn in itertools.product(GROWTH.items(), range(10)):
        here, there = lab.paths(f"{call}-{turn}")
        write_file(here, b"a" * OLD_SIZE)
        descriptor = os.open(here, os.O_RDWR)
        mapping = Mapping(descriptor, NEW_SIZE)
        mapping.store(OLD_SIZE - 4, b"keptpast")
        with repeating(os.fstat, descriptor) if has_stats else contextlib.nullcontext():
            grow(descriptor)
        mapping.store(OLD_SIZE + 4, b"late")
        mapping.sync()
        found = read_file(there, OLD_SIZE - 4, 12)
        expect(found == b"kept\0\0\0\0late", f"after {call}, the old end has {found}")


@pytest.mark.parametrize("is_mapped", [False, True])
def test_a_stat_gives_the_size_of_a_truncate_whose_caller_waits_for_a_core(lab: Lab, is_mapped: bool) -> None:
    def spin() -> None:
        os.sched_setaffinity(0, {core})
        while True:
            pass

    def grow(size: int) -> None:
        # Such a thread does not take the core from another when it wakes.
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        os.sched_setaffinity(0, {core})
        os.ftruncate(ours, size)

    lab.up()
    core = max(os.sched_getaffinity(0))
    spinner = in_process(spin)
    here, there = lab.paths("file")
    write_file(here, b"a" * PAGE)
    ours = os.open(here, os.O_RDWR if is_mapped else os.O_WRONLY)
    mapping = Mapping(ours, PAGE) if is_mapped else None
    for size in range(2 * PAGE, 102 * PAGE, PAGE):
        if mapping:
            mapping.load(0, 1)
        growth = in_thread(grow, size)
        while os.stat(there).st_size < size and not growth.has_ended():
            pass
        found = os.fstat(ours).st_size
        growth.result()
        expect(found == size, f"another host has seen {size} bytes, and then fstat gives {found}")
    spinner.kill()


@pytest.mark.parametrize("lock", [fcntl.flock, fcntl.lockf])
def test_the_position_after_an_append_is_right_under_a_lock(lab: Lab, lock: Callable[..., None]) -> None:
    lab.up()
    files, size = [path.open("ab", buffering=0) for path in lab.paths("log")], 0
    for turn, file in zip(range(100), itertools.cycle(files)):
        lock(file, fcntl.LOCK_EX)
        size += file.write(b"record %d\n" % turn)
        expect(file.tell() == size, f"the position is {file.tell()}, and record {turn} ends at {size}")
        if turn % 7 == 6:
            size = file.truncate(3)
        lock(file, fcntl.LOCK_UN)


def test_without_a_lock_the_position_after_an_append_ignores_other_hosts(lab: Lab) -> None:
    """A kernel limit: the reply to a write has no field for its offset."""
    lab.up()
    ours, theirs = (path.open("ab", buffering=0) for path in lab.paths("log"))
    theirs.write(b"theirs")
    ours.write(b"ours")
    assert (ours.tell(), read_file(lab.path(1, "log"))) == (4, b"theirsours")


def write_unseen(lab: Lab, descriptor: int, offset: int, data: bytes = b"x") -> object:
    """Its `io_submit` has returned before the mount can look."""
    lab.signal(signal.SIGSTOP, "mount-0")
    # A settle that an earlier write has started may have the inode lock.
    write = in_thread(lambda: AsyncIo.write(descriptor, data, offset).wait()).settle(0.2)
    lab.signal(signal.SIGCONT, "mount-0")
    return write.outcome()


def write_at_a_size_that_was_raised_without_the_lock(lab: Lab) -> tuple[int, object]:
    """Such a raise can make the kernel let an append go, which then looks like this write.
    Returns its descriptor and its outcome."""
    lab.up(mounts=3)
    here, there, _ = lab.paths("file")
    write_file(here, b"11")
    ours = os.open(here, os.O_WRONLY | os.O_DIRECT)
    write_file(there, b"22", 2)
    with inode_lock_held(lab, ours):
        os.fstat(ours)
    os.pwrite(ours, b"33", 4)
    time.sleep(2.1)
    assert write_unseen(lab, ours, 3) == 1
    return ours, write_unseen(lab, ours, 2)


def test_a_write_at_a_size_that_was_raised_without_the_lock_is_refused_however_late(lab: Lab) -> None:
    ours, outcome = write_at_a_size_that_was_raised_without_the_lock(lab)
    there = lab.path(1, "file")
    assert isinstance(outcome, InterruptedError) and read_file(there) == b"112x33"
    assert (write_unseen(lab, ours, 2), read_file(there)) == (1, b"11xx33")


@known_issue("valid-calls-fail-with-no-fault")
def test_a_write_at_a_size_that_was_raised_without_the_lock_succeeds(lab: Lab) -> None:
    _, outcome = write_at_a_size_that_was_raised_without_the_lock(lab)
    expect(outcome == 1, f"the write gives {outcome!r}")


def test_writes_at_a_size_that_was_raised_without_the_lock_are_not_refused_for_ever(lab: Lab) -> None:
    lab.up(mounts=3)
    here, there, _ = lab.paths("file")
    write_file(here, b"11")
    ours = os.open(here, os.O_WRONLY | os.O_DIRECT)
    write_file(there, bytes(100), 2)
    with inode_lock_held(lab, ours):
        os.fstat(ours)
    # No write repeats the bytes of a refused one.
    expect(eventually(lambda: write_unseen(lab, ours, 2, os.urandom(16)) == 16), "every write is refused")


@pytest.mark.parametrize("event", ["upgrade", "crash"])
def test_a_successor_refuses_no_write_inside_a_file_of_unchanging_size(lab: Lab, event: str) -> None:
    lab.up(mounts=3)
    here, there, _ = lab.paths("file")
    write_file(there, b"." * 1000)
    ours = os.open(here, os.O_WRONLY | os.O_DIRECT)
    lab.crash("mount-0") if event == "crash" else lab.catena("remount", here.parent)
    with inode_lock_held(lab, ours):
        os.fstat(ours)
    outcomes = [write_unseen(lab, ours, offset) for offset in range(0, 1000, 100)]
    expect(outcomes == [1] * 10, f"the writes give {outcomes}")
    assert read_file(there) == b"x".ljust(100, b".") * 10


def test_sendfile_gives_no_zeros_and_no_error_beside_truncates_and_writes(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("file")
    write_file(here, b"a" * 10)
    ours, theirs = os.open(here, os.O_RDWR), os.open(there, os.O_WRONLY)
    with repeating(os.pwrite, ours, b"a", 1):
        for size in [10, PAGE + 10, 3 * PAGE] * 25:
            os.pwrite(theirs, b"a" * 6 * PAGE, 0)
            os.ftruncate(theirs, size)
            found = sent(ours, 0, 8 * PAGE)
            expect(found == b"a" * size, f"of {size} bytes, sendfile gives {summary(found)}")


def mapped_file(lab: Lab, name: str) -> tuple[int, Mapping]:
    """A file of 3,000 bytes. Mount 0 has no lease on it, for which a truncate would wait."""
    write_file(lab.path(0, name), b"a" * 3000)
    descriptor = os.open(lab.path(0, name), os.O_RDWR)
    mapping = Mapping(descriptor, PAGE, writable=False)
    os.truncate(lab.path(1, name), 3000)
    os.chmod(lab.path(1, name), 0o644)
    return descriptor, mapping


def test_sendfile_gives_no_zeros_beside_a_fault_and_a_starved_chmod(lab: Lab) -> None:
    lab.up(mounts=3)
    descriptor, mapping = mapped_file(lab, "file")
    with starved_after(lab, lambda: os.fchmod(descriptor, 0o644)), inode_lock_held(lab, descriptor):
        os.truncate(lab.path(1, "file"), 10)
        assert remembered_size(descriptor) == 3000
        fault = in_process(mapping.load, 0, 10)
        fault.has_ended(2)
        copy = in_thread(sent, descriptor, 0, PAGE)
        copy.has_ended(0.5)
    expect(copy.result() == b"a" * 10, f"of ten bytes, sendfile gives {summary(copy.result())}")
    assert fault.result() == b"a" * 10


@pytest.mark.parametrize("is_sending_already", [False, True])
def test_sendfile_gives_no_zeros_beside_a_fault_and_a_call_that_waits_for_a_page(
    lab: Lab, is_sending_already: bool
) -> None:
    """That call has the inode lock, and may need this page. A fault fails only beside a `sendfile`."""
    lab.up(mounts=3)
    descriptor, mapping = mapped_file(lab, "file")
    checked(libc.madvise(mapping.address, PAGE, mmap.MADV_RANDOM))
    with (
        starved_after(lab, lambda: os.fchmod(descriptor, 0o644), awaits_page=True),
        inode_lock_held(lab, descriptor),
    ):
        os.truncate(lab.path(1, "file"), 10)
        assert remembered_size(descriptor) == 3000
        if is_sending_already:
            freeze(lab.pid("mount-0"))
        fault = in_thread(mapping.try_load, 0, 10).settle(0.1)
        fault.has_ended(0 if is_sending_already else 1)
        copy = in_thread(sent, descriptor, 0, PAGE).settle(0.1)
        lab.signal(signal.SIGCONT, "mount-0")
        copy.has_ended(2)
    found, loaded = copy.outcome(), fault.outcome()
    expect(found == b"a" * 10 or isinstance(found, OSError), f"of ten bytes, sendfile gives {summary(found)}")
    assert loaded == b"a" * 10 or isinstance(loaded, OSError)
    assert (mapping.try_load(0, 10), sent(descriptor, 0, PAGE)) == (b"a" * 10, b"a" * 10)


def test_a_fault_succeeds_beside_a_call_that_waits_for_a_page(lab: Lab) -> None:
    lab.up(mounts=3)
    descriptor, mapping = mapped_file(lab, "file")
    with (
        starved_after(lab, lambda: os.fchmod(descriptor, 0o644), awaits_page=True),
        inode_lock_held(lab, descriptor),
    ):
        os.truncate(lab.path(1, "file"), 10)
        fault = in_process(mapping.load, 0, 10)
        fault.has_ended(2)
    expect((loaded := fault.outcome()) == b"a" * 10, f"the load gives {loaded!r}")


ZEROINGS = {"PUNCH_HOLE": 0x03, "ZERO_RANGE with KEEP_SIZE": 0x11, "ZERO_RANGE": 0x10}


def zero_beside_a_fault(lab: Lab, name: str, mode: int, has_truncate_returned: bool) -> object:
    """Checks a fault and a `sendfile` while another host cuts the file. Returns the zeroing's outcome."""
    descriptor, mapping = mapped_file(lab, name)
    # Without read-ahead the fault keeps the page locked, and the others wait for it.
    checked(libc.madvise(mapping.address, PAGE, mmap.MADV_RANDOM))
    if has_truncate_returned:
        os.truncate(lab.path(1, name), 10)
    freeze(lab.pid("mount-0"))
    truncate = None if has_truncate_returned else in_thread(os.truncate, lab.path(1, name), 10).settle(0.2)
    fault = in_thread(mapping.try_load, 0, 10).settle(0.05)
    copy = in_thread(sent, descriptor, 0, PAGE).settle(0.05)
    zeroing = in_thread(lambda: checked(libc.fallocate(descriptor, mode, 20, 1))).settle(0.05)
    lab.signal(signal.SIGCONT, "mount-0")
    assert fault.result() == b"a" * 10
    if truncate:
        truncate.result()
    found, right = copy.result(), [b"a" * 10]
    if mode == ZEROINGS["ZERO_RANGE"]:
        right.append(b"a" * 10 + bytes(11))  # It extends the file, and may come before the `sendfile`.
    if truncate:
        right += [b"a" * 3000, b"a" * 20 + b"\0" + b"a" * 2979]
    expect(found in right, f"of ten bytes, sendfile gives {summary(found)}")
    return zeroing.outcome()


@pytest.mark.parametrize("kind", ZEROINGS)
def test_sendfile_gives_no_zeros_beside_a_fault_and_a_punch(lab: Lab, kind: str) -> None:
    lab.up()
    for turn in range(20):
        assert zero_beside_a_fault(lab, f"file-{turn}", ZEROINGS[kind], has_truncate_returned=True) == 0


@pytest.mark.parametrize("kind", ZEROINGS)
def test_sendfile_gives_no_zeros_beside_a_fault_a_punch_and_a_truncate(lab: Lab, kind: str) -> None:
    """The zeroing has the inode lock before the lowering. Only one that may extend the file may fail."""
    lab.up()
    for turn in range(10):
        outcome = zero_beside_a_fault(lab, f"file-{turn}", ZEROINGS[kind], has_truncate_returned=False)
        has_yielded = isinstance(outcome, OSError) and outcome.errno in (errno.EINTR, errno.EIO)
        assert outcome == 0 or (has_yielded and kind == "ZERO_RANGE")


def test_a_punch_and_a_fault_succeed_although_a_truncate_overtakes_the_punch(lab: Lab) -> None:
    """Host 2's lease holds the truncate up at meta, and the punch behind it."""
    lab.up(mounts=3)
    for turn in range(3):
        descriptor, mapping = mapped_file(lab, name := f"file-{turn}")
        checked(libc.madvise(mapping.address, PAGE, mmap.MADV_RANDOM))
        Mapping(os.open(lab.path(2, name), os.O_RDONLY), PAGE, writable=False).load(0, 1)
        os.fstat(descriptor)
        theirs = os.open(lab.path(1, name), os.O_WRONLY)
        freeze(lab.pid("mount-2"))
        truncate = in_thread(os.ftruncate, theirs, 10).settle(0.1)
        punch = in_thread(libc.fallocate, descriptor, ZEROINGS["PUNCH_HOLE"], 20, 1).settle(0.1)
        fault = in_thread(mapping.try_load, 0, 10).settle(0.1)
        lab.signal(signal.SIGCONT, "mount-2")
        outcomes = punch.outcome(), fault.outcome(), truncate.outcome()
        expect(outcomes == (0, b"a" * 10, None), f"the punch, the fault and the truncate give {outcomes}")
        assert sent(descriptor, 0, PAGE) == b"a" * 10


@pytest.mark.parametrize("call", ["sendfile", "splice", "write"])
@pytest.mark.parametrize("flags", [os.O_WRONLY, os.O_RDWR, os.O_WRONLY | os.O_DIRECT])
def test_no_write_gives_eintr_because_another_host_resizes_the_file(lab: Lab, call: str, flags: int) -> None:
    def splice() -> int:
        os.write(pipe[1], b"ours")
        return libc.splice(pipe[0], None, ours, None, four, 0)

    lab.up()
    here, there = lab.paths("file")
    source, pipe, four = os.memfd_create("source"), os.pipe(), ctypes.c_long(4)
    os.pwrite(source, b"ours" * 30, 0)
    ours, expected = os.open(here, flags | os.O_CREAT), b""
    write = {
        "sendfile": lambda: libc.sendfile(ours, source, None, four),
        "splice": splice,
        "write": lambda: libc.write(ours, b"ours", four),
    }[call]
    for turn in range(30):
        size, offset = [0, 4 * turn + 9, 4 * turn][turn % 3], 4 * turn
        os.truncate(there, size)
        if turn % 5 == 4:
            os.fstat(ours)
        expect(write() == 4, f"{call} {turn} gives {os.strerror(ctypes.get_errno())}")
        expected = expected[:size].ljust(max(size, offset), b"\0")
        expected = expected[:offset] + b"ours" + expected[offset + 4 :]
        expect(read_file(there) == expected, f"{call} {turn} has left {read_file(there)}")


@pytest.mark.parametrize("has_appender", [False, True])
def test_calls_at_the_old_end_wait_until_a_cut_off_host_is_back(lab: Lab, has_appender: bool) -> None:
    lab.up()
    here, there = lab.paths("file")
    write_file(there, b"a" * MIB)
    reader, copy = os.open(here, os.O_RDONLY), os.open(lab.path(0, "copy"), os.O_WRONLY | os.O_CREAT)
    appender = os.open(here, os.O_WRONLY | os.O_APPEND if has_appender else os.O_RDONLY)
    mapping, heal = Mapping(reader, PAGE, MIB, writable=False), os.pipe()
    # A process that started later would close its copies of the descriptors, and that waits too.
    healing = in_process(
        lambda: (os.closerange(reader, appender + 1), os.read(heal[0], 1), lab.do("heal", "mount-0"))
    ).settle()
    lab.do("cut", "mount-0")
    write_file(there, b"new", MIB)
    calls = [
        in_thread(lambda: len(sent(reader, MIB, 3))),
        in_thread(lambda: AsyncIo.read(reader, 3, MIB).wait()),
        in_thread(lambda: len(mapping.try_load(0, 3).strip(b"\0"))),
        in_thread(os.copy_file_range, reader, copy, 3, MIB),
    ]
    if has_appender:
        calls.append(in_thread(os.write, appender, b"end"))
    time.sleep(1)
    os.write(heal[1], b"x")
    healing.result()
    outcomes = [call.outcome(60) for call in calls]
    expect(set(outcomes) == {3}, f"the calls give {outcomes}")
    if has_appender:
        expect(os.lseek(appender, 0, os.SEEK_CUR) == MIB + 6, "the append has taken the inflated size")
    expect(os.lseek(reader, 0, os.SEEK_END) == os.stat(there).st_size, "the size stays inflated")


def read_at_the_old_end_while_frozen(lab: Lab, with_supervisor: bool) -> object:
    lab.up()
    here, there = lab.paths("file")
    write_file(there, b"a")
    reader = os.open(here, os.O_RDONLY | os.O_DIRECT)
    if with_supervisor:
        os.kill(lab.supervisor("mount-0"), signal.SIGSTOP)
    lab.signal(signal.SIGSTOP, "mount-0")
    write_file(there, b"b", 1)
    return attempt(lambda: AsyncIo.read(reader, 1, 1).wait())


def test_a_frozen_serving_process_causes_no_false_end_of_file(lab: Lab) -> None:
    expect(read_at_the_old_end_while_frozen(lab, with_supervisor=False) != 0, "the read ends at the old size")


def test_a_frozen_mounts_kernel_ends_an_asynchronous_read_at_the_old_size(lab: Lab) -> None:
    """A kernel limit: it sends no request, and nothing runs that could inflate the size."""
    assert read_at_the_old_end_while_frozen(lab, with_supervisor=True) == 0
