"""Each chunk's part of a call is atomic, and each append is whole, however the kernel splits the call."""

import ctypes
import itertools
import mmap
import os
import resource
import signal
import threading
from collections.abc import Callable

import pytest
from harness import (
    CHUNK,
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
from harness.transfers import (
    MAP_32BIT,
    MAP_FIXED,
    READS_OF_32_BITS,
    WRITES_OF_32_BITS,
    require_32_bit_calls,
    transfer_with_32_bits,
)

SEGMENTS = 1024
Write = Callable[[int, bytes, int], int]
Read = Callable[[int, int, int], bytes]


def up(lab: Lab, length: int, mounts: int = 2) -> None:
    """A lab whose kernel splits a call of this length. Up to 16 MiB, that takes the limit of Linux 6.12."""
    # Lets the previous release start, and fail these tests.
    os.environ["CATENA_ALLOW_SPLIT_CALLS"] = "true"
    lab.up(*["--flag=mount=--max-request-kib=1024"] * (length <= 16 * MIB), mounts=mounts)


def write_vector(descriptor: int, data: bytes, offset: int) -> int:
    size = len(data) // SEGMENTS
    return os.pwritev(descriptor, [data[at : at + size] for at in range(0, len(data), size)], offset)


def write_at_position(descriptor: int, data: bytes, offset: int) -> int:
    os.lseek(descriptor, offset, os.SEEK_SET)
    return os.write(descriptor, data)


def write_asynchronously(descriptor: int, data: bytes, offset: int) -> int:
    return AsyncIo.write(descriptor, data, offset).wait(destroys=False)


def read_vector(descriptor: int, length: int, offset: int) -> bytes:
    segments = [bytearray(length // SEGMENTS) for _ in range(SEGMENTS)]
    count = os.preadv(descriptor, segments, offset)
    return b"".join(segments)[:count]


def read_at_position(descriptor: int, length: int, offset: int) -> bytes:
    os.lseek(descriptor, offset, os.SEEK_SET)
    return os.read(descriptor, length)


def read_asynchronously(descriptor: int, length: int, offset: int) -> bytes:
    reading = AsyncIo.read(descriptor, length, offset)
    return reading.buffer[: reading.wait(destroys=False)]


CALLS = pytest.mark.parametrize(
    ("write", "read", "length", "flags"),
    [
        pytest.param(os.pwrite, os.pread, 6 * MIB, 0, id="plain"),
        pytest.param(write_at_position, read_at_position, 6 * MIB, os.O_DIRECT, id="position"),
        pytest.param(write_vector, read_vector, 64 * KIB, 0, id="vector"),
        pytest.param(write_asynchronously, read_asynchronously, 6 * MIB, os.O_DIRECT, id="asynchronous"),
        pytest.param(write_asynchronously, read_asynchronously, 3 * MIB, 0, id="submitted"),
        pytest.param(os.pwrite, os.pread, 20 * MIB, 0, id="long"),
        pytest.param(
            write_asynchronously, read_asynchronously, 20 * MIB, os.O_DIRECT, id="long-asynchronous"
        ),
    ],
)


def race(change: Callable[[int], object], check: Callable[[], object], rounds: int = 12) -> None:
    """Repeats both side by side, until each has run `rounds` times. `change` gets a new byte each time."""
    has_checked = threading.Event()

    def keep_changing() -> None:
        for turn in itertools.takewhile(
            lambda it: it < rounds or not has_checked.is_set(), itertools.count()
        ):
            change(1 + turn % 255)

    changing, checks = in_thread(keep_changing), 0
    while not changing.has_ended():
        check()
        if (checks := checks + 1) == rounds:
            has_checked.set()
    changing.result()


def expect_whole_chunks(data: bytes, length: int, offset: int) -> None:
    expect(len(data) == length, f"a read of {length} bytes gives {len(data)}")
    cuts = [0, *range(CHUNK - offset % CHUNK, length, CHUNK), length]
    for start, end in itertools.pairwise(cuts):
        expect(data.count(data[start], start, end) == end - start, f"the chunk at {start} mixes two writes")


def address_of(buffer: mmap.mmap, offset: int) -> ctypes.c_void_p:
    return ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(buffer)) + offset)


def buffer_with_late_tail(lab: Lab, length: int, flags: int = 0) -> mmap.mmap:
    """Holds "n". Its last MiB cannot be touched until mount 2, which this stops, gets SIGCONT."""
    buffer = mmap.mmap(-1, length, mmap.MAP_SHARED | flags)
    buffer[:] = b"n" * length
    write_file(lab.path(1, "tail"), b"n" * MIB)
    tail, access = os.open(lab.path(2, "tail"), os.O_RDONLY), mmap.PROT_READ | mmap.PROT_WRITE
    checked(libc.mmap(address_of(buffer, length - MIB), MIB, access, mmap.MAP_PRIVATE | MAP_FIXED, tail, 0))
    os.close(tail)
    lab.signal(signal.SIGSTOP, "mount-2")
    return buffer


@CALLS
def test_a_split_read_beside_split_writes_gets_whole_chunks(
    lab: Lab, write: Write, read: Read, length: int, flags: int
) -> None:
    up(lab, length)
    offset = 2 * MIB + 512
    write_file(lab.path(0, "file"), bytes(offset + length))
    writer = os.open(lab.path(0, "file"), os.O_WRONLY | flags)
    for path in lab.paths("file"):
        reader = os.open(path, os.O_RDONLY | flags)
        race(
            lambda byte: expect(write(writer, bytes([byte]) * length, offset) == length, "a write is short"),
            lambda reader=reader: expect_whole_chunks(read(reader, length, offset), length, offset),
        )
    data = os.urandom(length)
    assert write(writer, data, offset) == length
    expect(read(reader, length, offset) == data, "the parts are out of place")


@CALLS
def test_split_appends_of_two_hosts_are_each_stored_once_and_whole(
    lab: Lab, write: Write, read: Read, length: int, flags: int
) -> None:
    up(lab, length)
    body, count = os.urandom(length - 1), min(40, 60 * MIB // length)

    def append(host: int) -> list[int]:
        descriptor = os.open(lab.path(host, "log"), os.O_WRONLY | os.O_CREAT | os.O_APPEND | flags)
        return [write(descriptor, bytes([2 * number + host]) + body, 0) for number in range(count)]

    for appending in [in_thread(append, host) for host in (0, 1)]:
        assert appending.result(120) == [length] * count
    log = read_file(lab.path(0, "log"))
    expect(sorted(log[::length]) == list(range(2 * count)), f"the log has the records {list(log[::length])}")
    expect(all(log.startswith(body, at + 1) for at in range(0, len(log), length)), "a record is broken")


@pytest.mark.parametrize("length", [3 * MIB, 19 * MIB])
def test_a_writer_that_waits_for_its_buffer_shows_no_part_of_a_chunk(lab: Lab, length: int) -> None:
    up(lab, length, mounts=3)
    here, there, _ = lab.paths("file")
    write_file(here, b"o" * length)
    writer = os.open(here, os.O_WRONLY)
    writing = in_thread(os.pwrite, writer, buffer_with_late_tail(lab, length), 0)
    assert not writing.has_ended(2)
    expect_whole_chunks(read_file(there), length, 0)
    lab.signal(signal.SIGCONT, "mount-2")
    expect(writing.result() == length and read_file(there) == b"n" * length, "the write is incomplete")


@pytest.mark.parametrize("name", WRITES_OF_32_BITS)
def test_a_32_bit_writer_that_waits_for_its_buffer_shows_no_part_of_a_chunk(lab: Lab, name: str) -> None:
    require_32_bit_calls()
    up(lab, length := 3 * MIB, mounts=3)
    here, there, _ = lab.paths("file")
    write_file(here, b"o" * length, offset := 5 << 30)
    writer, buffer = os.open(here, os.O_WRONLY), buffer_with_late_tail(lab, length, MAP_32BIT)
    writing = in_thread(transfer_with_32_bits, name, writer, buffer, offset)
    eventually(lambda: read_file(there, offset, 1) == b"n")
    found = read_file(there, offset, length)
    lab.signal(signal.SIGCONT, "mount-2")
    expect_whole_chunks(found, length, 0)
    expect(
        writing.result() == length and read_file(there, offset, length) == b"n" * length,
        "the write is incomplete",
    )


@pytest.mark.parametrize("name", READS_OF_32_BITS)
def test_a_32_bit_reader_that_waits_for_its_buffer_gets_one_version(lab: Lab, name: str) -> None:
    require_32_bit_calls()
    up(lab, length := 3 * MIB, mounts=3)
    here, there, _ = lab.paths("file")
    write_file(here, b"o" * length, offset := 5 << 30)
    reader, buffer = os.open(here, os.O_RDONLY), buffer_with_late_tail(lab, length, MAP_32BIT)
    reading = in_process(lambda: buffer[: transfer_with_32_bits(name, reader, buffer, offset)])
    wait_until(lambda: buffer[MIB] == ord("o"), "two parts have been read")
    write_file(there, b"c" * length, offset)
    lab.signal(signal.SIGCONT, "mount-2")
    expect((found := reading.result()) == b"o" * length, f"the read gives {summary(found)}")


@pytest.mark.parametrize("event", ["nothing", "crash"])
@pytest.mark.parametrize("is_changed", [False, True], ids=["unchanged", "changed"])
def test_a_reader_that_waits_for_its_buffer_gets_one_version(lab: Lab, event: str, is_changed: bool) -> None:
    up(lab, length := 3 * MIB, mounts=3)
    here, there, _ = lab.paths("file")
    write_file(here, b"o" * length)
    reader, buffer = os.open(here, os.O_RDONLY), buffer_with_late_tail(lab, length)
    reading = in_process(lambda: buffer[: checked(libc.pread(reader, address_of(buffer, 0), length, 0))])
    wait_until(lambda: buffer[2 * MIB - 1] == ord("o"), "two parts have been read")
    if event == "crash":
        lab.crash("mount-0")
    if is_changed:
        os.pwrite(os.open(there, os.O_WRONLY), b"c" * length, 0)
    lab.signal(signal.SIGCONT, "mount-2")
    # The rest of that version is lost with the process that had read it.
    expected, found = (b"c" if event == "crash" and is_changed else b"o") * length, reading.result()
    expect(found == expected, f"the read gives {summary(found)}")


@pytest.mark.parametrize("event", ["crash", "upgrade"])
def test_a_split_read_is_not_cut_short_by_a_takeover(lab: Lab, event: str) -> None:
    up(lab, length := 3 * MIB, mounts=3)
    here, there, _ = lab.paths("file")
    write_file(here, b"o" * length)
    reader, buffer = os.open(here, os.O_RDONLY), buffer_with_late_tail(lab, length)
    reading = in_process(lambda: buffer[: checked(libc.pread(reader, address_of(buffer, 0), length, 0))])
    wait_until(lambda: buffer[2 * MIB - 1] == ord("o"), "two parts have been read")
    if event == "crash":
        lab.crash("mount-0")
    else:
        lab.catena("remount", here.parent)
    os.pwrite(os.open(there, os.O_WRONLY), b"c" * length, 0)
    lab.signal(signal.SIGCONT, "mount-2")
    found = reading.result()
    expect(found in (b"o" * length, b"c" * length), f"the read gives {summary(found)}")


@pytest.mark.parametrize("flags", [0, os.O_APPEND], ids=["write", "append"])
def test_a_write_that_the_kernel_cuts_short_stores_what_it_counts(lab: Lab, flags: int) -> None:
    up(lab, length := 6 * MIB)
    data = os.urandom(length)

    def write_up_to(end: int, cause: str) -> int:
        buffer = mmap.mmap(-1, length)
        buffer[:] = data
        if cause == "address":
            checked(libc.mprotect(address_of(buffer, end), mmap.PAGESIZE, 0))
        else:
            resource.setrlimit(resource.RLIMIT_FSIZE, (end, end))
        return os.write(os.open(lab.path(0, f"{cause}-{end}"), os.O_WRONLY | os.O_CREAT | flags), buffer)

    for end, cause in itertools.product([MIB, 2 * MIB, 4 * MIB + 64 * KIB], ["address", "limit"]):
        count, found = in_process(write_up_to, end, cause).result(), read_file(lab.path(1, f"{cause}-{end}"))
        expect((count, found) == (end, data[:end]), f"{cause} at {end}: {count} left {summary(found)}")


def test_split_appends_are_stored_once_across_upgrades(lab: Lab) -> None:
    up(lab, length := 64 * KIB)
    here, there = lab.paths("log")
    descriptor, written = os.open(here, os.O_WRONLY | os.O_CREAT | os.O_APPEND), bytearray()

    def append(byte: int) -> None:
        assert write_vector(descriptor, bytes([byte]) * length, 0) == length
        written.append(byte)

    race(append, lambda: lab.catena("remount", here.parent), rounds=4)
    log = read_file(there)
    expect(log == b"".join(bytes([byte]) * length for byte in written), f"the log has {summary(log)}")


def test_a_program_can_start_another_while_its_asynchronous_read_may_be_a_part(lab: Lab) -> None:
    def is_blocked_between_programs() -> bool:
        """It has no code then. On some kernels a read of its `wchan` would wait too."""
        status = " ".join(read_file(f"/proc/{child.pid}/status").decode().split())
        return "State: D" in status and "VmExe: 0 kB VmLib: 0 kB" in status

    up(lab, length := 64 * KIB)
    write_file(lab.path(0, "file"), bytes(MIB))
    # Closing the file would wait for the mount.
    os.set_inheritable(reader := os.open(lab.path(0, "file"), os.O_RDONLY | os.O_DIRECT), True)
    lab.signal(signal.SIGSTOP, "mount-0")
    started = lab.scratch / "started"
    child = in_process(lambda: (AsyncIo.read(reader, length, 0), os.execvp("touch", ["touch", started])))
    wait_until(is_blocked_between_programs, "execve waits for the read")
    assert not eventually(started.exists, 0.5) and is_blocked_between_programs()
    lab.signal(signal.SIGCONT, "mount-0")
    expect(eventually(started.exists, 30), "the mount and its caller wait for each other")


def test_the_setting_that_allowed_split_calls_is_ignored_with_a_warning(lab: Lab) -> None:
    lab.up("--flag=mount=--allow-split-calls", mounts=1)
    log = lab.directory / "log/mount-0.log"
    wait_until(lambda: "`allow-split-calls` has no effect" in log.read_text(), "the mount warns")


@pytest.mark.parametrize("length", [7 * MIB, 23 * MIB])
def test_an_unaligned_copy_reads_and_writes_whole_chunks(lab: Lab, length: int) -> None:
    lab.up()
    for letter in "AB":
        write_file(lab.path(1, letter), letter.encode() * length)
    write_file(lab.path(0, "file"), bytes(MIB + length))
    letters = [os.open(lab.path(1, letter), os.O_RDONLY) for letter in "AB"]
    reader, writer = (os.open(path, os.O_RDWR) for path in lab.paths("file"))
    copy = os.open(lab.path(0, "copy"), os.O_RDWR | os.O_CREAT)

    def check() -> None:
        assert os.copy_file_range(reader, copy, length, MIB, 0) == length
        expect_whole_chunks(os.pread(copy, length, 0), length, MIB)

    race(lambda byte: os.copy_file_range(letters[byte % 2], writer, length, 0, MIB), check, rounds=30)


@pytest.mark.parametrize("call", ["copy", "write"])
def test_stat_shows_no_size_inside_a_call_of_7_mib(lab: Lab, call: str) -> None:
    up(lab, length := 7 * MIB)
    write_file(lab.path(1, "source"), data := b"s" * length)
    source = os.open(lab.path(1, "source"), os.O_RDONLY)
    reader, writer = (os.open(path, os.O_RDWR | os.O_CREAT) for path in lab.paths("file"))

    def extend(byte: int) -> None:
        if (offset := (byte - 1) % 4 * length) == 0:
            os.ftruncate(writer, 0)
        if call == "copy":
            assert os.copy_file_range(source, writer, length, 0, offset) == length
        else:
            assert os.pwrite(writer, data, offset) == length

    def check() -> None:
        size = attempt(lambda: os.fstat(reader).st_size)
        expect(size in range(0, 5 * length, length), f"fstat gives {size}")

    race(extend, check, rounds=20)
