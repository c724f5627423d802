"""A file's times change when its bytes do, and a copy or a failed call leaves no half-made change."""

import mmap
import os
import signal
import time
from pathlib import Path

import pytest
from harness import (
    CHUNK,
    MIB,
    PAGE,
    Lab,
    attempt,
    checked,
    expect,
    in_thread,
    libc,
    read_file,
    summary,
    wait_until,
    write_file,
)
from harness.older_copies import lose

ZERO_RANGE = 16


def test_an_overwrite_that_outlives_its_host_changes_the_files_times(lab: Lab) -> None:
    lab.up()
    (here, there), new = lab.paths("table"), os.urandom(2 * CHUNK)
    write_file(there, old := b"A" * 4 * CHUNK)
    os.utime(there, (1, 1))
    before = there.stat()
    os.pwrite(os.open(here, os.O_WRONLY), new, MIB)
    wait_until(lambda: lab.find_on_drive("storage-0", new[:64]) >= 0, "a part has reached a drive")
    lab.kill("mount-0")
    is_changed, after = in_thread(lambda: read_file(there) != old).result(), there.stat()
    has_new_times = after.st_mtime_ns != before.st_mtime_ns and after.st_ctime_ns != before.st_ctime_ns
    expect(has_new_times or not is_changed, "the bytes have changed, and the times have not")


def test_an_overwrite_that_outlasts_its_lease_changes_the_files_times(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("table")
    write_file(here, bytes(2 * CHUNK))
    ours, theirs = (os.open(path, os.O_WRONLY) for path in (here, there))
    # A lease that is idle for a second ends, and the write then waits for meta before it sends its bytes.
    for _ in range(10):
        new = os.urandom(64)
        for file in [theirs, ours] * 4:
            os.pwrite(file, b"turn", 0)
        lab.signal(signal.SIGSTOP, *lab.servers())
        write = in_thread(os.pwrite, ours, new, 0).settle(0.1)
        lab.do("cut", "mount-0", "--from", "meta-0")
        lab.signal(signal.SIGCONT, *lab.servers())
        if in_thread(read_file, there, 0, len(new)).result() == new and not write.has_ended():
            before = in_thread(settled_status, there).result()
            lab.do("heal", "mount-0")
            break
        lab.do("heal", "mount-0")
        write.outcome()
    else:
        raise AssertionError("no overwrite lands while its host is cut off from meta")
    expect((outcome := write.outcome(60)) == len(new), f"the write gives {outcome!r}")
    for after in here.stat(), there.stat():
        is_newer = after.st_mtime_ns > before.st_mtime_ns and after.st_ctime_ns > before.st_ctime_ns
        expect(is_newer, "the write has returned, and the times are the old ones")


def settled_status(path: Path) -> os.stat_result:
    """Setting the modification time takes every host's lease on the file."""
    os.utime(path, (1, 1))
    return path.stat()


def test_the_times_of_a_shared_file_stand_still_while_nobody_writes_it(lab: Lab) -> None:
    lab.up(mounts=3)
    *paths, watched = lab.paths("checkpoint")
    files = [os.open(path, os.O_WRONLY | os.O_CREAT) for path in paths]
    os.ftruncate(files[0], 400 * MIB)
    for step in range(20):
        for rank, file in enumerate(files):
            os.pwrite(file, bytes(MIB), (200 * rank + step) * MIB)
        first = watched.stat().st_mtime_ns
        time.sleep(0.02)
        moved = watched.stat().st_mtime_ns - first
        expect(moved == 0, f"with no write, mtime has moved by {moved} ns")


@pytest.mark.parametrize(
    ("mode", "stays_open"),
    [
        (os.O_WRONLY, False),
        (os.O_RDWR, False),
        (os.O_RDWR, True),
    ],
)
def test_copy_file_range_replaces_a_chunk_at_once_although_its_target_was_once_mapped(
    lab: Lab, mode: int, stays_open: bool
) -> None:
    length = CHUNK - 1
    lab.up()
    here, there = lab.paths("target")
    for name in "A", "B":
        write_file(lab.path(0, name), name.encode() * CHUNK)
    write_file(here, bytes(CHUNK))
    if stays_open:
        os.open(here, mode)
    with open(here, "rb") as file, mmap.mmap(file.fileno(), PAGE, prot=mmap.PROT_READ) as mapping:
        assert mapping[0] == 0
    write_file(there, b"0" * CHUNK, 0)

    def copy_by_turns() -> None:
        target = os.open(here, mode)
        for name in "AB" * 10:
            assert os.copy_file_range(os.open(lab.path(0, name), os.O_RDONLY), target, length, 0, 0) == length

    reader, copies = os.open(there, os.O_RDONLY), in_thread(copy_by_turns)
    while not copies.has_ended():
        found = os.pread(reader, length, 0)
        expect(found.count(found[:1]) == length, f"a read gives {summary(found)}")
    copies.result()


def test_a_zero_range_that_fails_on_a_file_in_doubt_leaves_the_size_alone(lab: Lab) -> None:
    lab.up(cache_mib=0)
    here, there = lab.paths("file")
    write_file(here, b"A" * PAGE)
    lose(lab, lambda: (write_file(here, b"B", 0), read_file(there)))
    file = os.open(here, os.O_WRONLY)
    outcome = attempt(lambda: checked(libc.fallocate(file, ZERO_RANGE, 100, 2 * PAGE)))
    size = there.stat().st_size
    expect(outcome == 0 or size == PAGE, f"the call gave {outcome!r}, and the file has grown to {size} bytes")
