"""Split calls that are hard to find: those that stay whole, and those that a local disk splits too."""

import ctypes
import errno
import mmap
import os
import signal
import struct
from pathlib import Path

import pytest
from harness import (
    KIB,
    MIB,
    AsyncIo,
    Lab,
    attempt,
    checked,
    eventually,
    expect,
    in_process,
    in_thread,
    libc,
    read_file,
    summary,
    wait_until,
    write_file,
)
from test_inspected_callers import write_through_ring
from test_split_calls import MAP_32BIT, address_of, buffer_with_late_tail, expect_whole_chunks, up

READS = {"read": 3, "readv": 145, "pread64": 180, "preadv": 333, "preadv2": 378}
WRITES = {"write": 4, "writev": 146, "pwrite64": 181, "pwritev": 334, "pwritev2": 379}
READ_VECTOR, WRITE_VECTOR = 7, 8


def call_with_32_bits(*number_and_arguments: int) -> int:
    code = mmap.mmap(-1, mmap.PAGESIZE, mmap.MAP_PRIVATE, mmap.PROT_WRITE | mmap.PROT_EXEC)
    # `mov` to eax, ebx, ecx, edx, esi, edi and ebp.
    registers = zip([0, 3, 1, 2, 6, 7, 5], number_and_arguments, strict=False)
    moves = b"".join(struct.pack("<BI", 0xB8 + register, value) for register, value in registers)
    push_rbx_rbp, int_0x80, pop_and_return = b"\x53\x55", b"\xcd\x80", b"\x5d\x5b\xc3"
    code.write(push_rbx_rbp + moves + int_0x80 + pop_and_return)
    return ctypes.CFUNCTYPE(ctypes.c_int)(address_of(code, 0).value)()


def transfer_with_32_bits(name: str, descriptor: int, buffer: mmap.mmap, offset: int) -> int:
    address, count = address_of(buffer, 0).value, len(buffer)
    if "v" in name:
        vector = mmap.mmap(-1, mmap.PAGESIZE, mmap.MAP_PRIVATE | MAP_32BIT)
        vector.write(struct.pack("<4I", address, KIB, address + KIB, count - KIB))
        address, count = address_of(vector, 0).value, 2
    if not name.startswith("p"):
        os.lseek(descriptor, offset, os.SEEK_SET)
    high, low = divmod(offset, 1 << 32)
    return call_with_32_bits((READS | WRITES)[name], descriptor, address, count, low, high, 0)


def skip_without_32_bits() -> None:
    probe = (call_with_32_bits, WRITES["write"], os.memfd_create("probe"), 0, 0)
    if os.uname().machine != "x86_64" or in_process(*probe).outcome() != 0:
        pytest.skip("the kernel takes no 32-bit calls")


@pytest.mark.parametrize("name", WRITES)
def test_a_32_bit_writer_that_waits_for_its_buffer_shows_no_part_of_a_chunk(lab: Lab, name: str) -> None:
    skip_without_32_bits()
    up(lab, length := 3 * MIB, mounts=3)
    here, there, _ = lab.paths("file")
    write_file(here, b"o" * length, offset := 5 << 30)
    writer, buffer = os.open(here, os.O_WRONLY), buffer_with_late_tail(lab, length, MAP_32BIT)
    writing = in_thread(transfer_with_32_bits, name, writer, buffer, offset)
    eventually(lambda: read_file(there, offset, 1) == b"n", 2)
    found = read_file(there, offset, length)
    lab.signal(signal.SIGCONT, "mount-2")
    expect_whole_chunks(found, length, 0)
    expect(writing.result() == length, "the write is short")
    expect(read_file(there, offset, length) == b"n" * length, "the write is incomplete")


@pytest.mark.parametrize("name", READS)
def test_a_32_bit_reader_that_waits_for_its_buffer_gets_one_version(lab: Lab, name: str) -> None:
    skip_without_32_bits()
    up(lab, length := 3 * MIB, mounts=3)
    here, there, _ = lab.paths("file")
    write_file(here, b"o" * length, offset := 5 << 30)
    reader, buffer = os.open(here, os.O_RDONLY), buffer_with_late_tail(lab, length, MAP_32BIT)
    reading = in_process(lambda: buffer[: transfer_with_32_bits(name, reader, buffer, offset)])
    wait_until(lambda: buffer[MIB] == ord("o"), "two parts have been read")
    write_file(there, b"c" * length, offset)
    lab.signal(signal.SIGCONT, "mount-2")
    expect((found := reading.result()) == b"o" * length, f"the read gives {summary(found)}")


def limit_asynchronous_requests(lab: Lab, count: int) -> None:
    (connections := lab.scratch / "fusectl").mkdir()
    checked(libc.mount(b"none", bytes(connections), b"fusectl", 0, None))
    device = os.stat(lab.path(0)).st_dev
    (connections / str(os.major(device) << 20 | os.minor(device)) / "max_background").write_text(str(count))


@pytest.mark.parametrize("call", ["read", "write"])
def test_a_call_whose_last_part_finds_the_kernels_queue_full_is_whole(lab: Lab, call: str) -> None:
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
    submit, argument = (AsyncIo.read, length) if call == "read" else (AsyncIo.write, b"n" * length)
    submitted: list[AsyncIo] = []
    submitting = in_thread(lambda: submitted.append(submit(descriptor, argument, 0)))
    # If the first parts were answered, there would be room for the last.
    expect(not submitting.has_ended(2), "a part of the chunk was served alone")
    write_file(there, b"c" * length, 0)
    lab.signal(signal.SIGCONT, "mount-2")
    submitting.result()
    [transfer] = submitted
    expect(transfer.wait() == length and transfer.buffer[:] == read_file(there), "the call is incomplete")


def test_a_call_with_more_parts_than_the_kernel_queues_goes_by_chunks_or_fails(lab: Lab) -> None:
    up(lab, length := 14 * MIB)
    here, there = lab.paths("file")
    write_file(here, bytes(length + MIB))
    descriptor, data = os.open(here, os.O_RDWR | os.O_DIRECT), os.urandom(length)
    limit_asynchronous_requests(lab, 6)
    assert AsyncIo.write(descriptor, data, 0).wait() == length
    reading = AsyncIo.read(descriptor, length, 0)
    expect(reading.wait() == length and reading.buffer[:] == data, "the parts are out of place")
    # None of these parts ends where a chunk does.
    outcome = attempt(lambda: AsyncIo.write(descriptor, bytes(length), 512).wait(), seconds=60)
    expect(getattr(outcome, "errno", None) == errno.EIO, f"the write gives {outcome!r}")
    expect(read_file(there, 0, length) == data, "a write that failed has changed the file")


def on_disk_or_mount(lab: Lab, place: str) -> Path:
    return lab.scratch / "file" if place == "disk" else lab.path(0, "file")


PLACES = pytest.mark.parametrize("place", ["disk", "mount"])


@PLACES
def test_sendfile_writes_what_a_pipe_holds_at_a_time(lab: Lab, place: str) -> None:
    lab.up()
    write_file(source := lab.scratch / "source", b"n" * (length := 3 * MIB))
    reader, writer = (
        os.open(source, os.O_RDONLY),
        os.open(on_disk_or_mount(lab, place), os.O_RDWR | os.O_CREAT),
    )

    def shows_a_part() -> bool:
        os.ftruncate(writer, os.lseek(writer, 0, os.SEEK_SET))
        sending, sizes = in_thread(os.sendfile, writer, reader, 0, length), set()
        while not sending.has_ended():
            sizes.add(os.fstat(writer).st_size)
        assert sending.result() == length and os.pread(writer, length, 0) == b"n" * length
        return bool(sizes - {0, length})

    expect(eventually(shows_a_part, 30), "the kernel now makes one write for a whole sendfile")


@PLACES
def test_a_buffered_write_through_a_ring_shows_its_start_early_unless_it_is_asynchronous(
    lab: Lab, place: str
) -> None:
    up(lab, length := 3 * MIB, mounts=3)
    write_file(path := on_disk_or_mount(lab, place), b"o" * length)
    descriptor, buffer = os.open(path, os.O_RDWR), buffer_with_late_tail(lab, length)
    write_through_ring(lab, os.memfd_create("probe"), b"x", 0, 0)
    writing = in_process(write_through_ring, lab, descriptor, buffer, 0, 0)
    is_early = eventually(lambda: os.pread(descriptor, 1, 0) == b"n", 3) and not writing.has_ended()
    lab.signal(signal.SIGCONT, "mount-2")
    has_old_kernel = [int(number) for number in os.uname().release.split(".")[:2]] < [6, 13]
    expect(bool(is_early) == (place == "disk" or has_old_kernel), f"its start shows early: {is_early}")
    expect(writing.result() == length and read_file(path) == b"n" * length, "the write is incomplete")


@PLACES
def test_an_asynchronous_read_into_many_short_segments_goes_by_256_of_them(lab: Lab, place: str) -> None:
    os.environ["CATENA_IO_URING"] = "false"
    up(lab, MIB, mounts=3)
    write_file(path := on_disk_or_mount(lab, place), b"o" * MIB)
    descriptor = attempt(os.open, path, os.O_RDONLY | os.O_DIRECT)
    if isinstance(descriptor, OSError) or attempt(os.preadv, descriptor, [mmap.mmap(-1, 512)], 0) != 512:
        pytest.skip("the disk takes no direct reads of 512 bytes")
    buffer, starts = buffer_with_late_tail(lab, 3 * MIB), range(0, 3 * MIB, 4 * KIB)
    vector = bytearray(b"".join(struct.pack("QQ", address_of(buffer, at).value, 512) for at in starts))
    # The length of this view is taken for the count of segments.
    segments = memoryview(vector)[: len(starts)]
    reading = in_process(lambda: AsyncIo(READ_VECTOR, descriptor, segments, 0).wait())
    expect(
        eventually(lambda: buffer[0] == ord("o"), 5) and not reading.has_ended(), "no segment is read early"
    )
    lab.signal(signal.SIGCONT, "mount-2")
    expect(reading.result() == 512 * len(starts), "the read is short")


def test_on_a_local_disk_an_asynchronous_write_of_many_short_segments_mixes_with_another(lab: Lab) -> None:
    lab.up(mounts=3)
    starts = range(0, 3 * MIB, 4 * KIB)
    write_file(path := lab.scratch / "file", b"o" * (length := 512 * len(starts)))
    descriptor, other = attempt(os.open, path, os.O_RDWR | os.O_DIRECT), mmap.mmap(-1, length)
    is_ext4 = "ext" in lab.run("stat", "--file-system", "--format=%T", lab.scratch).stdout
    if not is_ext4 or attempt(os.preadv, descriptor, [mmap.mmap(-1, 512)], 0, seconds=120) != 512:
        pytest.skip("the disk is no ext4 that takes direct calls of 512 bytes")
    buffer, other[:] = buffer_with_late_tail(lab, 3 * MIB), b"c" * length
    vector = bytearray(b"".join(struct.pack("QQ", address_of(buffer, at).value, 512) for at in starts))
    writing = in_process(
        lambda: AsyncIo(WRITE_VECTOR, descriptor, memoryview(vector)[: len(starts)], 0).wait()
    )
    first = mmap.mmap(-1, 512)
    wait_until(lambda: os.preadv(descriptor, [first], 0) and first[0] == ord("n"), "the write has begun")
    assert os.pwrite(descriptor, other, 0) == length
    lab.signal(signal.SIGCONT, "mount-2")
    assert writing.result() == length and os.preadv(descriptor, [other], 0) == length
    expect(other[:1] + other[-1:] == b"cn", f"the two writes have left {summary(other[:])}")
