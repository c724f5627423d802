"""Reads that the library of `catena run` serves keep every promise that reads through FUSE keep."""

import errno
import fcntl
import os
import random
import signal
import time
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
from harness.preloaded import Preloaded, around_fuse, bytes_through_kernel

# The library leaves files of one page to the kernel.
SHORT = 70 * KIB


def start(lab: Lab, data: bytes, cache_mib: int = 64) -> tuple[Preloaded, int]:
    lab.up(cache_mib=cache_mib)
    write_file(lab.path(1, "file"), data)
    library = Preloaded(lab)
    return library, library.open(lab.path(0, "file"))


@pytest.mark.parametrize("cache_mib", [0, 64])
def test_any_series_of_calls_gives_the_files_bytes(lab: Lab, cache_mib: int) -> None:
    lab.up(cache_mib=cache_mib)
    write_file(lab.path(1, "file"), os.urandom(3 * CHUNK + 70_001))
    write_file(lab.path(1, "file"), os.urandom(2 * CHUNK + 9), 5 * CHUNK + 1)
    data, library, choose = read_file(lab.path(1, "file")), Preloaded(lab), random.Random(1)
    descriptors = [library.open(lab.path(0, "file"), flags) for flags in (0, os.O_DIRECT)]
    with around_fuse():
        for _ in range(60):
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
    for number in range(1, 4):
        read_file(there)
        library.warm_up(descriptor)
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

    writer = in_process(overwrite)
    while not writer.has_ended():
        found = library.pread(descriptor, CHUNK, 0)
        expect(found == found[:1] * CHUNK, f"the chunk is torn: {summary(found)}")
    writer.result()


def test_a_flock_ends_when_its_descriptor_is_closed(lab: Lab) -> None:
    library, descriptor = start(lab, bytes(CHUNK))
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    with around_fuse():
        library.pread(descriptor, MIB, 0)
    other = os.open(lab.path(1, "file"), os.O_RDONLY)
    expect(
        attempt(fcntl.flock, other, fcntl.LOCK_EX | fcntl.LOCK_NB).errno == errno.EAGAIN, "the lock is lost"
    )
    os.close(descriptor)
    expect(attempt(fcntl.flock, other, fcntl.LOCK_EX) is None, "the lock outlives its descriptor")


def test_the_metrics_show_what_was_served_and_why_the_rest_was_not(lab: Lab) -> None:
    library, descriptor = start(lab, bytes(2 * CHUNK))
    names = [f'catena_mount_served_bytes_total{{path="{path}"}}' for path in ("library", "fuse")]
    names.append('catena_mount_library_refusals_total{reason="file_has_writer"}')

    def counted_for_a_read() -> list[int]:
        before = [metric(lab, "mount-0", name) for name in names]
        library.pread(descriptor, MIB, CHUNK)
        return [metric(lab, "mount-0", name) - earlier for name, earlier in zip(names, before, strict=True)]

    expect((found := counted_for_a_read())[0] >= MIB and found[1:] == [0, 0], f"{found}")
    os.open(lab.path(0, "file"), os.O_WRONLY)
    expect((found := counted_for_a_read()) == [0, MIB, 1], f"{found}")


def test_an_advised_range_gives_the_files_bytes(lab: Lab) -> None:
    library, descriptor = start(lab, data := os.urandom(2 * CHUNK), cache_mib=0)
    library.calls.posix_fadvise(descriptor, CHUNK, 3 * MIB, os.POSIX_FADV_WILLNEED)
    with around_fuse():
        found = b"".join(library.pread(descriptor, 4 * KIB, CHUNK + at) for at in range(0, 3 * MIB, 4 * KIB))
    expect(found == data[CHUNK:][: 3 * MIB], summary(found))


def test_a_stopped_reader_delays_no_writer_and_then_sees_its_bytes(lab: Lab) -> None:
    library, _ = start(lab, bytes(8 * CHUNK), cache_mib=0)

    def read_across_a_stop() -> bytes:
        descriptor = library.open(lab.path(0, "file"))
        for offset in range(0, 3 * CHUNK, 64 * KIB):
            library.pread(descriptor, 64 * KIB, offset)
        os.kill(os.getpid(), signal.SIGSTOP)
        return library.pread(descriptor, CHUNK, 3 * CHUNK)

    reader = in_process(read_across_a_stop)
    wait_until(lambda: b") T " in read_file(f"/proc/{reader.pid}/stat", 0, 100), "the reader has stopped")
    expect(attempt(write_file, lab.path(1, "file"), b"n" * 8 * CHUNK, 0) is None, "the write hangs or fails")
    os.kill(reader.pid, signal.SIGCONT)
    expect(reader.result() == b"n" * CHUNK, f"the reader gets {summary(reader.result())}")


def test_a_frozen_mounts_window_gives_no_old_bytes(lab: Lab) -> None:
    library, descriptor = start(lab, b"old" * SHORT)
    with ThreadPoolExecutor(1) as thread:
        thread.submit(library.warm_up, descriptor).result()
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

        def is_served() -> bool:
            before = bytes_through_kernel()
            read_all(length)
            return bytes_through_kernel() - before < MIB

        wait_until(is_served, "the library serves the reads again")

    readers = [in_thread(read_on, length) for length in (300_001, 5 * MIB)]
    if event == "server":
        lab.kill("storage-0")
    for _ in range(0 if event == "server" else 2):
        lab.crash("mount-0") if event == "crash" else lab.catena("remount", lab.path(0))
    done.touch()
    for reader in readers:
        reader.result(120)


def test_corrupt_copies_give_an_error_only_for_their_own_bytes(lab: Lab) -> None:
    data = os.urandom(CHUNK)
    lab.up(cache_mib=0)
    write_file(lab.path(1, "file"), data)
    for server in lab.servers():
        # A write that was hedged has left two copies on the drive.
        while lab.find_on_drive(server, marker := data[3 * MIB :][:64]) >= 0:
            lab.flip_bit(server, marker)
    library = Preloaded(lab)
    descriptor = library.open(lab.path(0, "file"))
    found = b"".join(library.pread(descriptor, 32 * KIB, at) for at in range(0, 3 * MIB, 32 * KIB))
    expect(found == data[: 3 * MIB], f"the sound bytes read as {summary(found)}")
    with pytest.raises(OSError, match="Input/output error"):
        library.pread(descriptor, 256 * KIB, 3 * MIB)


def test_sigterm_ends_a_reader_on_a_host_that_is_cut_off(lab: Lab) -> None:
    library, _ = start(lab, bytes(2 * CHUNK), cache_mib=0)

    def read_across_a_stop() -> None:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        descriptor = library.open(lab.path(0, "file"))
        os.kill(os.getpid(), signal.SIGSTOP)
        library.pread(descriptor, MIB, CHUNK)

    reader = in_process(read_across_a_stop)
    wait_until(lambda: b") T " in read_file(f"/proc/{reader.pid}/stat", 0, 100), "the reader has stopped")
    lab.do("cut", "mount-0")
    os.kill(reader.pid, signal.SIGCONT)
    reader.settle()
    os.kill(reader.pid, signal.SIGTERM)
    wait_until(reader.has_ended, "the reader has ended")
