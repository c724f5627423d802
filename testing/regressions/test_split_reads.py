"""A split read has one version of each chunk, and ends only where the file did."""

import ctypes
import errno
import itertools
import mmap
import os
import signal

import pytest
from harness import (
    CHUNK,
    KIB,
    MIB,
    AsyncIo,
    Lab,
    attempt,
    calls_in_progress,
    eventually,
    expect,
    in_process,
    in_thread,
    summary,
    wait_until,
    write_file,
)
from harness.transfers import address
from test_cut_reads import once_more_if_refused
from test_split_calls import buffer_with_late_tail, expect_whole_chunks, up


@pytest.mark.parametrize(
    ("start", "length"),
    [
        (14 * MIB, 4 * MIB),
        (15 * MIB, 2 * MIB),
        (0, 17 * MIB),
    ],
    ids=["inside a chunk", "at a chunk's end", "over 16 MiB"],
)
def test_a_split_read_that_reaches_a_corrupt_chunk_gives_eio(lab: Lab, start: int, length: int) -> None:
    lab.up("--flag=mount=--max-request-kib=1024", cache_mib=0)
    write_file(lab.path(1, "file"), data := os.urandom(CHUNK), 4 * CHUNK)
    for server in lab.servers():
        lab.flip_bit(server, data[20_000:20_064])
    reader = os.open(lab.path(0, "file"), os.O_RDONLY)
    outcome = attempt(os.preadv, reader, [mmap.mmap(-1, length)], start, seconds=120)
    expect(getattr(outcome, "errno", None) == errno.EIO, f"the read gives {summary(outcome)}")


@pytest.mark.parametrize("flags", [0, os.O_DIRECT], ids=["buffered", "direct"])
def test_a_read_that_is_too_long_to_keep_gives_eio_for_its_last_chunk(lab: Lab, flags: int) -> None:
    lab.up(cache_mib=0)
    write_file(lab.path(1, "file"), data := os.urandom(CHUNK), 64 * CHUNK)
    for server in lab.servers():
        lab.flip_bit(server, data[20_000:20_064])
    reader = os.open(lab.path(0, "file"), os.O_RDONLY | flags)
    outcome = attempt(os.preadv, reader, [mmap.mmap(-1, 65 * CHUNK)], 0, seconds=120)
    expect(getattr(outcome, "errno", None) == errno.EIO, f"the long read gives {summary(outcome)}")


@pytest.mark.parametrize(("event", "is_changed"), [("remount", True), ("crash", True), ("crash", False)])
def test_an_asynchronous_split_read_has_one_version_across_a_takeover(
    lab: Lab, event: str, is_changed: bool
) -> None:
    def write() -> None:
        descriptor, versions = (
            os.open(there, os.O_WRONLY),
            itertools.cycle(bytes([byte]) * length for byte in b"abc"),
        )
        while is_changed and not is_over[0]:
            os.pwrite(descriptor, next(versions), offset)

    def read() -> None:
        descriptor, buffer = os.open(here, os.O_RDONLY | os.O_DIRECT), mmap.mmap(-1, length)
        while not is_over[0]:
            try:
                count = AsyncIo(AsyncIo.READ, descriptor, buffer, offset).wait()
                expect_whole_chunks(buffer[:count], length, offset)
            except OSError as error:
                expect(
                    (event, is_changed, error.errno) == ("crash", True, errno.EIO), f"a read gives {error!r}"
                )

    up(lab, length := 6 * MIB)
    (here, there), offset, is_over = lab.paths("file"), 512 * KIB, mmap.mmap(-1, 1)
    write_file(there, bytes(offset + length))
    processes = [in_process(work) for work in [write, *[read] * 8]]
    for _ in range(12):
        if event == "crash":
            lab.crash("mount-0")
        else:
            lab.catena("remount", here.parent)
        os.stat(here)
        processes[1].has_ended(0.2)
    is_over[0] = 1
    for process in processes:
        process.result()


@pytest.mark.parametrize("seconds", [3, 40], ids=["awaited", "overdue"])
def test_an_asynchronous_vector_of_tiny_segments_gets_one_version(lab: Lab, seconds: int) -> None:
    """After 30 s the mount answers the first part, and may then have to refuse the second."""
    up(lab, count := 512, mounts=3)
    here, there, _ = lab.paths("file")
    write_file(here, b"o" * count)
    descriptor, buffer = os.open(here, os.O_RDONLY | os.O_DIRECT), buffer_with_late_tail(lab, 2 * MIB)
    first, read_vector = MIB - count // 2, 7
    vector = (ctypes.c_size_t * 2 * count)(*((address(buffer) + first + index, 1) for index in range(count)))
    reading = in_thread(lambda: AsyncIo(read_vector, descriptor, vector, 0).wait())
    eventually(lambda: buffer[first] == ord("o"), seconds)
    write_file(there, b"c" * count, 0)
    lab.signal(signal.SIGCONT, "mount-2")
    if seconds < 30 or not isinstance(reading.outcome(), BlockingIOError):
        expect_whole_chunks(buffer[first : first + reading.result()], count, 0)


@pytest.mark.parametrize("delay", ["receipt", "submission"])
def test_an_asynchronous_read_beside_an_append_ends_between_records(lab: Lab, delay: str) -> None:
    """The append comes after the receipt of the read's first part, or during its submission."""
    up(lab, length := 8 * MIB, mounts=3)
    (here, there, _), record, read_vector = lab.paths("log"), b"r" * 1_300_000, 7
    write_file(there, record)
    descriptor, early, late = (
        os.open(here, os.O_RDONLY | os.O_DIRECT),
        mmap.mmap(-1, length),
        buffer_with_late_tail(lab, MIB),
    )
    segments = [(address(early), MIB)] * (delay == "receipt") + [
        (address(late), MIB),
        (address(early), length),
    ]
    vector = (ctypes.c_size_t * 2 * len(segments))(*segments)
    reading = in_thread(once_more_if_refused, lambda: AsyncIo(read_vector, descriptor, vector, 0).wait())
    reading.settle()
    wait_until(lambda: delay == "submission" or calls_in_progress(lab, "mount-0"), "a part is being served")
    write_file(there, record, len(record))
    lab.signal(signal.SIGCONT, "mount-2")
    outcome = reading.outcome()
    expect(
        outcome in (len(record), 2 * len(record)),
        f"the read gives {outcome!r}",
    )


@pytest.mark.parametrize("calls", [1, 2])
def test_an_asynchronous_read_has_no_newer_bytes_than_its_length(lab: Lab, calls: int) -> None:
    """Another host extends the file and overwrites it, in one call or two, while the read is held up."""
    up(lab, length := 8 * MIB, mounts=3)
    (here, there, _), size, read_vector = lab.paths("file"), 1_300_000, 7
    write_file(there, b"o" * size)
    descriptor = os.open(here, os.O_RDONLY | os.O_DIRECT)
    first, late, rest = mmap.mmap(-1, MIB), buffer_with_late_tail(lab, MIB), mmap.mmap(-1, length)
    vector = (ctypes.c_size_t * 2 * 3)((address(first), MIB), (address(late), MIB), (address(rest), length))
    reading = in_thread(once_more_if_refused, lambda: AsyncIo(read_vector, descriptor, vector, 0).wait())
    reading.settle()
    wait_until(lambda: calls_in_progress(lab, "mount-0"), "a part is being served")
    if calls == 2:
        write_file(there, b"n" * size, size)
    write_file(there, b"n" * 2 * size, 0)
    lab.signal(signal.SIGCONT, "mount-2")
    outcome = reading.outcome()
    expect(
        (first[:1], outcome) in ((b"o", size), (b"n", 2 * size)),
        f"the read gives {outcome!r}, and begins with {first[:1]!r}",
    )
