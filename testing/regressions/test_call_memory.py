"""Large writes that wait, and hold the mount's memory meanwhile, stop no call that could go on."""

import os
import signal

import pytest
from harness import (
    HUNG,
    MIB,
    Lab,
    Mapping,
    attempt,
    calls_in_progress,
    eventually,
    expect,
    in_thread,
    read_file,
    wait_until,
    write_file,
)

BLOCK = b"w" * 8 * MIB
# Writes get half of it, which three blocks fill.
LITTLE_MEMORY = "--flag=mount=--call-memory-mib=48"


def test_two_hosts_write_to_files_in_which_the_other_has_unsaved_stores(lab: Lab) -> None:
    lab.up(LITTLE_MEMORY)
    stores, writers, storers = b"s" * 2 * MIB, {}, []
    for number in range(12):
        mapped, written = lab.path(number % 2, f"file-{number}"), lab.path(1 - number % 2, f"file-{number}")
        os.ftruncate(descriptor := os.open(mapped, os.O_RDWR | os.O_CREAT), len(stores) + len(BLOCK))
        storers.append(descriptor)
        os.utime(descriptor, (1, 1))
        writers[written] = os.open(written, os.O_WRONLY)
        Mapping(descriptor, len(stores)).store(0, stores)
    lab.signal(signal.SIGSTOP, "meta-0")
    writes = [in_thread(os.pwrite, writer, BLOCK, len(stores)) for writer in writers.values()]
    wait_until(
        lambda: min(calls_in_progress(lab, f"mount-{host}") for host in (0, 1)) >= 6,
        "all writes have been received",
    )
    syncs = [in_thread(os.fsync, storer).settle(0.02) for storer in storers]
    lab.signal(signal.SIGCONT, "meta-0")
    expect(
        eventually(lambda: all(write.has_ended() for write in writes), 60), "the hosts wait for each other"
    )
    for sync in syncs:
        sync.result()
    for write, path in zip(writes, writers, strict=True):
        expect(write.result() == len(BLOCK) and read_file(path) == stores + BLOCK, f"{path} is wrong")


@pytest.mark.parametrize("request_kib", [1024, 16384])
def test_writers_of_a_volume_that_is_down_stop_no_write_to_another(lab: Lab, request_kib: int) -> None:
    lab.up("--volumes=2", LITTLE_MEMORY, f"--flag=mount=--max-request-kib={request_kib}", mounts=1)
    writers = [os.open(lab.path(0, f"volume-1/{number}"), os.O_WRONLY | os.O_CREAT) for number in range(6)]
    for writer in writers:
        os.write(writer, b"header")
        os.fsync(writer)
    lab.kill("meta-1")
    writes = [in_thread(os.write, writer, BLOCK).settle(0.2) for writer in writers]
    expect(
        attempt(write_file, lab.path(0, "file"), BLOCK) is not HUNG, "the write waits for the other volume"
    )
    assert not any(write.has_ended() for write in writes)
    lab.do("start", "meta-1")
    assert [write.result() for write in writes] == [len(BLOCK)] * len(writes)
