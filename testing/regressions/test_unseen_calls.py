"""Split calls whose parts come late: those that stay whole, and those that a local disk splits too."""

import ctypes
import errno
import mmap
import os
import signal
from pathlib import Path

import pytest
from harness import (
    CHUNK,
    MIB,
    AsyncIo,
    Lab,
    eventually,
    expect,
    in_process,
    in_thread,
    read_file,
    wait_until,
    write_file,
)
from harness.transfers import Ring, address
from test_cut_reads import READ_VECTOR, attempt_here
from test_inspected_callers import write_through_ring
from test_split_calls import buffer_with_late_tail, expect_whole_chunks, race, up


def limit_asynchronous_requests(lab: Lab, count: int) -> None:
    device = os.stat(lab.path(0)).st_dev
    connection = lab.scratch / "connections" / str(os.major(device) << 20 | os.minor(device))
    (connection / "max_background").write_text(str(count))


def test_a_write_whose_last_part_finds_the_kernels_queue_full_is_whole(lab: Lab) -> None:
    up(lab, length := 3 * MIB, mounts=3)
    here, there, _ = lab.paths("file")
    write_file(here, b"o" * length)
    write_file(lab.path(0, "held"), bytes(MIB))
    descriptor = os.open(here, os.O_RDWR | os.O_DIRECT)
    held = os.open(lab.path(0, "held"), os.O_RDONLY | os.O_DIRECT)
    os.write(os.open(lab.path(2, "held"), os.O_WRONLY), b"x")
    limit_asynchronous_requests(lab, 3)
    lab.signal(signal.SIGSTOP, "mount-2")
    occupying = in_thread(AsyncIo.read(held, 1, 0).wait)
    assert not occupying.has_ended(0.2)
    submitted: list[AsyncIo] = []
    submitting = in_thread(lambda: submitted.append(AsyncIo.write(descriptor, b"n" * length, 0)))
    # If the first parts were answered, there would be room for the last.
    expect(not submitting.has_ended(2), "a part of the chunk was served alone")
    write_file(there, b"c" * length, 0)
    lab.signal(signal.SIGCONT, "mount-2")
    submitting.result()
    expect(submitted[0].wait() == length and read_file(there) == b"n" * length, "the write is incomplete")


@pytest.mark.parametrize("event", ["nothing", "overwrite", "crash and overwrite"])
def test_a_read_whose_last_part_finds_the_kernels_queue_full_is_whole_or_refused(
    lab: Lab, event: str
) -> None:
    """The last part's buffer is late too, so that the event falls before it."""
    up(lab, length := 4 * MIB, mounts=3)
    here, there, _ = lab.paths("file")
    write_file(there, b"o" * length)
    descriptor, buffer = os.open(here, os.O_RDONLY | os.O_DIRECT), buffer_with_late_tail(lab, length)
    limit_asynchronous_requests(lab, 2)
    reading = in_thread(attempt_here, lambda: AsyncIo(AsyncIo.READ, descriptor, buffer, 0).wait())
    wait_until(lambda: buffer[2 * MIB - 1] == ord("o"), "the first two parts have made room")
    if "crash" in event:
        lab.crash("mount-0")
    if "overwrite" in event:
        write_file(there, b"c" * length, 0)
    lab.signal(signal.SIGCONT, "mount-2")
    if (outcome := reading.result(60)) != -errno.EAGAIN or event == "nothing":
        expect(outcome == length, f"the read gives {outcome}")
        expect_whole_chunks(buffer[:], length, 0)


@pytest.mark.parametrize("offset", [0, 512], ids=["aligned", "no part ends with a chunk"])
def test_a_call_with_more_parts_than_the_kernel_queues_goes_by_chunks(lab: Lab, offset: int) -> None:
    up(lab, length := 14 * MIB)
    here, there = lab.paths("file")
    write_file(here, bytes(length + MIB))
    descriptor, data = os.open(here, os.O_RDWR | os.O_DIRECT), os.urandom(length)
    other = os.open(there, os.O_RDONLY)
    limit_asynchronous_requests(lab, 6)
    race(
        lambda byte: AsyncIo.write(descriptor, bytes([byte]) * length, offset).wait(destroys=False),
        lambda: expect_whole_chunks(os.pread(other, length, offset), length, offset),
    )
    expect(AsyncIo.write(descriptor, data, offset).wait() == length, "the write is short")
    reading = AsyncIo.read(descriptor, length, offset)
    expect(reading.wait() == length and reading.buffer[:] == data, "the parts are out of place")
    expect(read_file(there, offset, length) == data, "another host reads other bytes")


def test_a_finished_file_is_read_in_more_short_calls_than_the_kernel_queues(lab: Lab) -> None:
    up(lab, MIB)
    write_file(lab.path(1, "file"), data := os.urandom(CHUNK + MIB))
    descriptor, length = os.open(lab.path(0, "file"), os.O_RDONLY | os.O_DIRECT), 64 << 10
    limit_asynchronous_requests(lab, 4)
    reads = [AsyncIo.read(descriptor, length, offset) for offset in range(0, len(data), length)]
    outcomes = {attempt_here(lambda it=read: it.wait(destroys=False)) for read in reads}
    expect(outcomes == {length}, f"the reads give {outcomes}")
    expect(b"".join(read.buffer[:] for read in reads) == data, "the reads have other bytes")


def test_asynchronous_vectors_of_tiny_segments_get_one_version_beside_overwrites(lab: Lab) -> None:
    up(lab, count := 1024)
    here, there = lab.paths("file")
    write_file(there, bytes(count))
    reader, writer = os.open(here, os.O_RDONLY | os.O_DIRECT), os.open(there, os.O_WRONLY)
    buffer = mmap.mmap(-1, count)
    vector = (ctypes.c_size_t * 2 * count)(*((address(buffer) + index, 1) for index in range(count)))

    def check() -> None:
        expect_whole_chunks(buffer[: AsyncIo(READ_VECTOR, reader, vector, 0).wait(destroys=False)], count, 0)

    race(lambda byte: os.pwrite(writer, bytes([byte]) * count, 0), check, rounds=100)


def on_disk_or_mount(lab: Lab, place: str) -> Path:
    return lab.scratch / "file" if place == "disk" else lab.path(0, "file")


PLACES = pytest.mark.parametrize("place", ["disk", "mount"])


@PLACES
def test_sendfile_writes_what_a_pipe_holds_at_a_time(lab: Lab, place: str) -> None:
    """The source is on a frozen mount, whose kernel has only its start, so the call stops there."""
    lab.up(mounts=3)
    write_file(lab.path(1, "source"), b"n" * (length := 8 * MIB))
    reader = os.open(lab.path(2, "source"), os.O_RDONLY)
    writer = os.open(on_disk_or_mount(lab, place), os.O_RDWR | os.O_CREAT)
    assert os.sendfile(os.memfd_create("warm"), reader, 0, MIB) == MIB
    lab.signal(signal.SIGSTOP, "mount-2")
    sending = in_thread(os.sendfile, writer, reader, 0, length)
    shows_a_part = eventually(lambda: os.pread(writer, 1, 0) == b"n", 5) and not sending.has_ended()
    lab.signal(signal.SIGCONT, "mount-2")
    expect(
        sending.result() == length and os.pread(writer, length, 0) == b"n" * length, "the copy is incomplete"
    )
    expect(shows_a_part, "the kernel now makes one write for a whole sendfile")


@PLACES
def test_a_buffered_write_through_a_ring_shows_its_start_early_unless_it_is_asynchronous(
    lab: Lab, place: str
) -> None:
    if not Ring.is_allowed():
        pytest.skip("io_uring is not allowed")
    up(lab, length := 3 * MIB, mounts=3)
    write_file(path := on_disk_or_mount(lab, place), b"o" * length)
    descriptor, buffer = os.open(path, os.O_RDWR), buffer_with_late_tail(lab, length)
    writing = in_process(write_through_ring, lab, descriptor, buffer, 0, 0)
    has_old_kernel = [int(number) for number in os.uname().release.split(".")[:2]] < [6, 13]
    is_expected = place == "disk" or has_old_kernel
    is_early = eventually(lambda: os.pread(descriptor, 1, 0) == b"n", 20 if is_expected else 2)
    is_early = bool(is_early) and not writing.has_ended()
    lab.signal(signal.SIGCONT, "mount-2")
    expect(is_early == is_expected, f"its start shows early: {is_early}")
    expect(writing.result() == length and read_file(path) == b"n" * length, "the write is incomplete")
