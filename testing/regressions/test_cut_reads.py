"""The kernel cuts an asynchronous read to its remembered size. If the file outgrows that, the read must be
refused. A read of a finished file must never be."""

import ctypes
import errno
import fcntl
import mmap
import os
import signal
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import (
    MIB,
    AsyncIo,
    Lab,
    calls_in_progress,
    expect,
    in_process,
    in_thread,
    summary,
    wait_until,
    write_file,
)
from harness.transfers import Ring, address

SMALL_REQUESTS = "--flag=mount=--max-request-kib=1024"
READ_VECTOR = 7
Read = Callable[[int, mmap.mmap, int], int]


def once_more_if_refused(read: Callable[[], int]) -> int:
    try:
        return read()
    except BlockingIOError:
        return read()


def by_io_submit(descriptor: int, buffer: mmap.mmap, offset: int) -> int:
    return AsyncIo(AsyncIo.READ, descriptor, buffer, offset).wait(destroys=False)


def by_ring(descriptor: int, buffer: mmap.mmap, offset: int, options: int = 0) -> int:
    count = Ring().call(Ring.READ, descriptor, address(buffer), len(buffer), offset, options=options)
    if count < 0:
        raise OSError(-count, os.strerror(-count))
    return count


def by_worker(descriptor: int, buffer: mmap.mmap, offset: int) -> int:
    return by_ring(descriptor, buffer, offset, Ring.BY_WORKER)


def by_preadv(descriptor: int, buffer: mmap.mmap, offset: int) -> int:
    return os.preadv(descriptor, [buffer], offset)


def expect_file(descriptor: int, data: bytes, length: int, reads: list[Read], history: str) -> None:
    """The last bytes come first, since the kernel has known them for the shortest time."""
    buffer = mmap.mmap(-1, length)
    for read in reads:
        for offset in reversed(range(0, len(data), length)):
            try:
                count = read(descriptor, buffer, offset)
            except OSError as error:
                expect(False, f"{history}, {read.__name__} at {offset} gives {error!r}")
            expect(buffer[:count] == data[offset : offset + length], f"{history}, a read has wrong bytes")


def all_reads() -> list[Read]:
    return [by_io_submit, by_preadv, *[by_ring, by_worker] * Ring.is_allowed()]


def up(lab: Lab, length: int) -> bytes:
    """Starts a lab whose kernel can cut a read to this length, and returns the bytes of a longer file."""
    lab.up(*[SMALL_REQUESTS] * (length == MIB))
    return os.urandom(2 * length + 1000)


LENGTHS = pytest.mark.parametrize("length", [MIB, 24 * MIB], ids=["small requests", "large requests"])


@LENGTHS
def test_a_finished_file_is_read_without_an_error_however_it_was_opened(lab: Lab, length: int) -> None:
    data, reads, flags = up(lab, length), all_reads(), os.O_RDWR | os.O_CREAT | os.O_DIRECT
    for host in 0, 1:
        write_file(lab.path(host, name := f"closed-{host}"), data)
        expect_file(os.open(lab.path(0, name), flags), data, length, reads, "opened afterwards")

        descriptor = os.open(lab.path(0, name := f"open-{host}"), flags)
        write_file(lab.path(host, name), data)
        expect_file(descriptor, data, length, reads, f"opened before host {host} wrote")

    descriptor = os.open(lab.path(0, "own"), flags)
    assert os.write(descriptor, data) == len(data)
    expect_file(descriptor, data, length, [by_io_submit], "written by this thread")

    descriptor = os.open(lab.path(0, "synced"), flags)
    with ThreadPoolExecutor(1) as older_thread:
        older_thread.submit(int).result()
        assert os.write(descriptor, data) == len(data)
        os.fsync(descriptor)
        older_thread.submit(expect_file, descriptor, data, length, reads, "synced by another thread").result()


def test_a_finished_file_is_read_on_a_kernel_whose_functions_have_other_names(lab: Lab) -> None:
    symbols = lab.scratch / "kallsyms"
    symbols.write_text(Path("/proc/kallsyms").read_text().replace(" fuse_direct_IO", " fuse_async_io"))
    lab.run("mount", "--bind", symbols, "/proc/kallsyms")
    data, (here, there) = up(lab, MIB), lab.paths("file")
    descriptor = os.open(here, os.O_RDONLY | os.O_CREAT | os.O_DIRECT)
    write_file(there, data)
    expect_file(descriptor, data, MIB, [by_io_submit], "opened before the write")


def test_a_finished_file_is_read_through_a_descriptor_that_gets_o_direct_later(lab: Lab) -> None:
    """Before Linux 6.13, only such a descriptor makes asynchronous requests."""
    lab.up(mounts=1)
    lab.mount(lab.path(1), "--max-request-kib=1024", under=["setarch", "--uname-2.6"])
    write_file(lab.path(0, "file"), data := os.urandom(2 * MIB + 1000))
    fcntl.fcntl(descriptor := os.open(lab.path(1, "file"), os.O_RDONLY), fcntl.F_SETFL, os.O_DIRECT)
    expect_file(descriptor, data, MIB, [by_io_submit], "after F_SETFL")


def test_a_child_reads_a_finished_file_through_an_older_descriptor(lab: Lab) -> None:
    data, (here, there), (gate, opener) = up(lab, MIB), lab.paths("file"), os.pipe()
    descriptor = os.open(here, os.O_RDONLY | os.O_CREAT | os.O_DIRECT)
    child = in_process(
        lambda: os.read(gate, 1) and expect_file(descriptor, data, MIB, [by_io_submit], "forked")
    )
    child.settle()
    write_file(there, data)
    os.write(opener, b"x")
    child.result()


@pytest.mark.parametrize("event", ["crash", "remount", "upgrade"])
def test_a_finished_file_is_read_without_an_error_after_a_takeover(lab: Lab, event: str) -> None:
    new = lab.binary
    if event == "upgrade":
        lab.binary = os.environ.get("CATENA_PREVIOUS_BINARY") or pytest.skip("needs the previous release")
    data, flags = up(lab, MIB), os.O_RDONLY | os.O_CREAT | os.O_DIRECT
    here, there = lab.paths("file")
    before = os.open(here, flags)
    write_file(there, data)
    after = os.open(here, flags)
    if event == "crash":
        lab.crash("mount-0")
    else:
        lab.binary = new
        lab.catena("remount", here.parent)
    for descriptor in before, after:
        expect_file(descriptor, data, MIB, all_reads(), f"after a {event}")


def test_a_synchronous_read_of_a_growing_file_is_never_refused(lab: Lab) -> None:
    lab.up(SMALL_REQUESTS)
    here, there = lab.paths("log")
    descriptor, record = os.open(here, os.O_RDONLY | os.O_CREAT | os.O_DIRECT), b"r" * 1_300_000
    by_io_submit(descriptor, mmap.mmap(-1, MIB), 0)  # Its process then has a ring.
    write_file(there, record)
    for server in lab.servers():
        lab.do("cut", "mount-0", "--from", server)
    reading = in_thread(os.pread, descriptor, 2 * MIB, 0)
    wait_until(lambda: reading.has_ended() or calls_in_progress(lab, "mount-0") > 0, "the read has arrived")
    write_file(there, record, len(record))
    lab.do("heal", "mount-0")
    outcome = reading.outcome(60)
    expect(outcome in (record, b"r" * 2 * MIB), f"the read gives {summary(outcome)}")


def submit_behind_a_frozen_page(
    lab: Lab, descriptor: int, length: int, skew: int = 0
) -> Callable[[], object]:
    """The kernel has cut the read, and sends no request until the returned function is called."""
    write_file(lab.path(1, "page"), bytes(mmap.PAGESIZE))
    with open(lab.path(2, "page"), "rb") as file:
        late = mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE)
    rest = mmap.mmap(-1, length)
    vector = (ctypes.c_size_t * 2 * 2)((address(late) + skew, len(late) - skew), (address(rest), length))
    lab.signal(signal.SIGSTOP, "mount-2")

    def read(_buffers: object = (late, rest)) -> int:
        return AsyncIo(READ_VECTOR, descriptor, vector, 0).wait(destroys=False)

    reading = in_thread(lambda: (attempt_here(read), attempt_here(read)))
    shown = Path(f"/proc/{reading.pid}/syscall")
    wait_until(lambda: shown.read_text().split()[0] == str(AsyncIo.SUBMIT), "the submission waits")
    assert not reading.settle(0.2).has_ended()

    def finish() -> object:
        lab.signal(signal.SIGCONT, "mount-2")
        return reading.result(60)

    return finish


def attempt_here(read: Callable[[], int]) -> int:
    """The count, or minus the error's number."""
    try:
        return read()
    except OSError as error:
        return -error.errno


@pytest.mark.parametrize(
    ("flags", "size", "skew", "event"),
    [
        ([SMALL_REQUESTS], 600_000, 0, "nothing"),
        ([SMALL_REQUESTS], 600_000, 512, "nothing"),
        ([SMALL_REQUESTS], 7 * MIB, 0, "nothing"),
        ([SMALL_REQUESTS], 600_000, 0, "crash"),
        ([SMALL_REQUESTS], 600_000, 0, "stat and open"),
        ([], 600_000, 0, "nothing"),
        ([], 9 * MIB, 0, "nothing"),
        ([], 25 * MIB, 0, "nothing"),
    ],
)
def test_a_read_that_was_cut_before_the_file_grew_is_refused_and_can_be_repeated(
    lab: Lab, flags: list[str], size: int, skew: int, event: str
) -> None:
    lab.up(*flags, mounts=3)
    here, there, _ = lab.paths("log")
    write_file(there, bytes(size))
    finish = submit_behind_a_frozen_page(lab, os.open(here, os.O_RDONLY | os.O_DIRECT), 64 * MIB, skew)
    write_file(there, bytes((grown := 33 * MIB + 1) - size), size)
    if event == "crash":
        lab.crash("mount-0")
    elif event == "stat and open":
        os.fstat(os.open(here, os.O_RDONLY | os.O_DIRECT))
    outcomes = finish()
    expect(outcomes == (-errno.EAGAIN, grown), f"the read and its repetition give {outcomes}")


def test_a_read_that_was_cut_at_a_size_from_before_a_truncate_is_refused(lab: Lab) -> None:
    """The descriptor is opened while the file is long, which must stop counting."""
    lab.up(SMALL_REQUESTS, mounts=3)
    here, there, _ = lab.paths("log")
    write_file(there, bytes(5 * MIB))
    descriptor = os.open(here, os.O_RDONLY | os.O_DIRECT)
    os.truncate(there, size := 1_300_000)
    assert os.fstat(descriptor).st_size == size
    finish = submit_behind_a_frozen_page(lab, descriptor, 8 * MIB)
    write_file(there, bytes(size), size)
    outcomes = finish()
    expect(outcomes == (-errno.EAGAIN, 2 * size), f"the read and its repetition give {outcomes}")


def test_a_cut_read_ends_where_the_file_did_across_a_crash(lab: Lab) -> None:
    lab.up(SMALL_REQUESTS)
    here, there = lab.paths("file")
    write_file(there, b"o" * 600_000)
    descriptor, buffer = os.open(here, os.O_RDONLY | os.O_DIRECT), mmap.mmap(-1, 8 * MIB)
    for server in lab.servers():
        lab.do("cut", "mount-0", "--from", server)
    reading = in_thread(once_more_if_refused, lambda: by_io_submit(descriptor, buffer, 0)).settle(0.2)
    write_file(there, b"n" * 3_000_000, 600_000)
    lab.signal(signal.SIGKILL, "mount-0")
    lab.do("heal", "mount-0")
    outcome = reading.outcome(60)
    expect(outcome in (600_000, 3_600_000), f"the read gives {outcome!r}")
