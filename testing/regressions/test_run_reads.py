"""Reads that the library of `catena run` serves keep every promise that reads through FUSE keep."""

import errno
import os
import random
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import (
    CHUNK,
    KIB,
    MIB,
    Lab,
    Mapping,
    attempt,
    expect,
    freeze,
    in_process,
    in_thread,
    metric,
    read_file,
    summary,
    wait_until,
    write_file,
)
from harness.preloaded import Preloaded, around_fuse

# The library leaves files of one page to the kernel.
SHORT = 70 * KIB


def start(lab: Lab, data: bytes, cache_mib: int = 64) -> tuple[Preloaded, int]:
    lab.up(cache_mib=cache_mib)
    write_file(lab.path(1, "file"), data)
    library = Preloaded(lab)
    return library, library.open(lab.path(0, "file"))


def fetched(lab: Lab) -> float:
    return metric(lab, "mount-0", "catena_mount_read_bytes_total")


@pytest.mark.parametrize("cache_mib", [0, 64])
def test_any_series_of_calls_gives_the_files_bytes(lab: Lab, cache_mib: int) -> None:
    lab.up(cache_mib=cache_mib)
    write_file(lab.path(1, "file"), os.urandom(3 * CHUNK + 70_001))
    write_file(lab.path(1, "file"), os.urandom(2 * CHUNK + 9), 5 * CHUNK + 1)
    data, library, choose = read_file(lab.path(1, "file")), Preloaded(lab), random.Random(1)
    descriptors = [library.open(lab.path(0, "file"), flags) for flags in (0, os.O_DIRECT)]
    with around_fuse():
        for _ in range(150):
            descriptor, offset = choose.choice(descriptors), choose.randrange(len(data) + MIB)
            length = choose.randrange(1, 2 << choose.randrange(25))
            for _ in range(choose.randrange(1, 2 + min(60, 8 * MIB // length))):
                found = library.pread(descriptor, length, offset)
                expect(
                    found == data[offset : offset + length], f"{length} bytes at {offset}: {summary(found)}"
                )
                offset = max(0, offset + length + choose.choice([0] * 9 + [-length // 2, 512, 700 * KIB]))


def test_errors_are_the_kernels(lab: Lab) -> None:
    library, descriptor = start(lab, bytes(MIB))
    expect(library.calls.pread(descriptor, None, 10, 0) == -1, "a read into no buffer succeeds")
    expect(attempt(library.pread, descriptor, 1, -1).errno == errno.EINVAL, "a negative offset is taken")
    for flags in (os.O_PATH, os.O_WRONLY):
        other = os.open(lab.path(0, "file"), flags)
        library.pread(descriptor, MIB, 0)
        with pytest.raises(OSError, match="Bad file descriptor"):
            library.pread(other, 256 * KIB, 0)


def test_a_descriptor_that_is_replaced_unseen_gives_its_new_files_bytes(lab: Lab) -> None:
    library, descriptor = start(lab, b"a" * MIB)
    write_file(lab.scratch / "local", b"l" * MIB)
    write_file(lab.path(1, "other"), b"b" * MIB)
    paths = {b"b": lab.path(0, "other"), b"a": lab.path(0, "file"), b"l": lab.scratch / "local"}
    for byte, other in {byte: os.open(path, os.O_RDONLY) for byte, path in paths.items()}.items():
        library.pread(descriptor, KIB, 0)
        os.dup2(other, descriptor)
        expect(library.pread(descriptor, 1, 0) == byte, "the read gives the earlier file's bytes")


@pytest.mark.parametrize("change", ["other host", "same host", "store", "truncate", "append"])
def test_a_read_sees_the_change_that_has_just_returned(lab: Lab, change: str) -> None:
    library, descriptor = start(lab, bytes(SHORT))
    here, there = lab.paths("file")
    for number in range(1, 30):
        read_file(there)
        assert library.pread(descriptor, MIB, 0) == library.pread(descriptor, MIB, 0)
        writer = os.open(here if change in ("same host", "store") else there, os.O_RDWR)
        if change == "store":
            (mapping := Mapping(writer, SHORT)).store(0, bytes([number]))
        elif change == "truncate":
            os.ftruncate(writer, SHORT - number)
        else:
            os.pwrite(writer, bytes([number]), SHORT + number if change == "append" else 0)
        found = library.pread(descriptor, MIB, 0)
        expect(found == os.pread(descriptor, MIB, 0), f"change {number} is missed: {summary(found)}")
        if change == "store":
            mapping.unmap()
        os.close(writer)


def test_a_long_call_has_one_version_of_each_chunk(lab: Lab) -> None:
    library, descriptor = start(lab, bytes(CHUNK))

    def overwrite() -> None:
        for number in range(1, 40):
            write_file(lab.path(1, "file"), bytes([number]) * CHUNK, 0)
            time.sleep(0.05)

    writer, versions = in_process(overwrite), set()
    while not writer.has_ended():
        found = library.pread(descriptor, CHUNK, 0)
        expect(found == found[:1] * CHUNK, f"the chunk is torn: {summary(found)}")
        versions.add(found[0])
    writer.result()
    assert len(versions) > 1


@pytest.mark.parametrize("run", [in_thread, in_process])
def test_readers_that_share_a_position_get_each_record_once(lab: Lab, run: Callable) -> None:
    records = [number.to_bytes(4) * 250 for number in range(20_000)]
    library, descriptor = start(lab, b"".join(records) + b"end")
    readers = [run(lambda: list(iter(lambda: library.read(descriptor, 1000), b""))) for _ in range(4)]
    found = sorted(record for reader in readers for record in reader.result(120))
    expect(
        found == [*records, b"end"], f"{len(found)} records were read, {len(set(found))} of them different"
    )
    expect(os.lseek(descriptor, 0, os.SEEK_CUR) == 20_000_003, "the position is not at the end")


def test_a_stopped_reader_delays_no_writer_and_then_sees_its_bytes(lab: Lab) -> None:
    library, _ = start(lab, bytes(8 * CHUNK), cache_mib=0)

    def read_across_a_stop() -> bytes:
        descriptor = library.open(lab.path(0, "file"))
        for _ in range(200):
            library.read(descriptor, 64 * KIB)
        os.kill(os.getpid(), signal.SIGSTOP)
        return library.read(descriptor, CHUNK)

    reader = in_process(read_across_a_stop)
    wait_until(lambda: b") T " in read_file(f"/proc/{reader.pid}/stat", 0, 100), "the reader has stopped")
    expect(attempt(write_file, lab.path(1, "file"), b"n" * 8 * CHUNK, 0) is None, "the write hangs or fails")
    os.kill(reader.pid, signal.SIGCONT)
    expect(reader.result() == b"n" * CHUNK, f"the reader gets {summary(reader.result())}")


def test_a_frozen_mounts_window_gives_no_old_bytes(lab: Lab) -> None:
    library, descriptor = start(lab, b"old" * SHORT)
    with ThreadPoolExecutor(1) as thread:
        thread.submit(lambda: [library.pread(descriptor, 3, 0) for _ in range(64)]).result()
        freeze(mount := lab.pid("mount-0"))
        write_file(lab.path(1, "file"), b"new", 0)
        read = thread.submit(library.pread, descriptor, 3, 0)
        time.sleep(0.5)
        os.kill(mount, signal.SIGCONT)
        expect(read.result() == b"new", f"the read gives {read.result()!r}")


@pytest.mark.parametrize("event", ["crash", "upgrade", "server"])
def test_reads_go_on_around_fuse_through_a_failure(lab: Lab, event: str) -> None:
    data, done = os.urandom(8 * CHUNK), lab.scratch / "done"
    library, descriptor = start(lab, data, cache_mib=0)

    def read_all(length: int) -> None:
        for offset in range(0, len(data), length):
            expect(library.pread(descriptor, length, offset) == data[offset:][:length], "a read is wrong")

    def read_on(length: int) -> None:
        while not done.exists():
            read_all(length)
        read_all(length)
        with around_fuse():
            read_all(length)

    readers = [in_thread(read_on, length) for length in (300_001, 5 * MIB)]
    if event == "server":
        lab.kill("storage-0")
    for _ in range(0 if event == "server" else 3):
        lab.crash("mount-0") if event == "crash" else lab.catena("remount", lab.path(0))
    done.touch()
    for reader in readers:
        reader.result(120)


def test_corrupt_copies_give_an_error_only_for_their_own_bytes(lab: Lab) -> None:
    data = os.urandom(CHUNK)
    lab.up(cache_mib=0)
    write_file(lab.path(1, "file"), data)
    for server in lab.servers():
        lab.flip_bit(server, data[3 * MIB :][:64])
    library = Preloaded(lab)
    descriptor = library.open(lab.path(0, "file"))
    found = b"".join(library.read(descriptor, 32 * KIB) for _ in range(96))
    expect(found == data[: 3 * MIB], f"the sound bytes read as {summary(found)}")
    with pytest.raises(OSError, match="Input/output error"):
        library.read(descriptor, 256 * KIB)


def test_one_thread_that_reads_files_in_turn_fetches_little_twice(lab: Lab) -> None:
    lab.up(cache_mib=0)
    library, files = Preloaded(lab), {}
    for name in "abcd":
        write_file(lab.path(1, name), data := os.urandom(4 * CHUNK))
        files[library.open(lab.path(0, name))] = data
    for offset in range(0, 4 * CHUNK, 64 * KIB):
        for descriptor, data in files.items():
            expect(library.read(descriptor, 64 * KIB) == data[offset : offset + 64 * KIB], "a read is wrong")
    expect(fetched(lab) < 1.1 * 16 * CHUNK, f"{fetched(lab)} bytes were fetched")
