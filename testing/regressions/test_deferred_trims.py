"""While a drive with newer copies is away, only a program's write makes a chunk win the merge."""

import ctypes
import errno
import os
import signal
import time
from pathlib import Path

from harness import (
    CHUNK,
    Lab,
    attempt,
    checked,
    eventually,
    expect,
    libc,
    read_file,
    summary,
    wait_until,
    write_file,
)
from harness.older_copies import (
    OTHERS,
    bring_back_diverged,
    do_all_chains_wait,
    expect_contents,
    is_io_error,
    leave_storage_0_behind,
    trust_older_copies,
    write_beside,
)

OLD, NEW = b"A" * 3000, b"N" * 3000
FALLOC_FL_ZERO_RANGE = 0x10


def append(path: Path, data: bytes) -> None:
    with open(path, "ab", buffering=0) as file:
        file.write(data)
        os.fsync(file.fileno())


def write_and_sync(file: int, data: bytes, offset: int = 0) -> None:
    os.pwrite(file, data, offset)
    os.fsync(file)


def merge_until(lab: Lab, wanted: dict[str, bytes]) -> None:
    """Reads on the last host. A chain can be merged only once its returning drives have been compared."""

    def wrong_files() -> dict[str, str]:
        lab.admin("lost-writes", "--merge", check=False)
        found = {name: attempt(read_file, lab.path(2, name)) for name in wanted}
        return {name: summary(found[name]) for name in wanted if found[name] != wanted[name]}

    expect(eventually(lambda: not wrong_files(), 60), f"every drive is back, but {wrong_files()}")


def lose_an_overwrite_in_a_power_cut(lab: Lab) -> None:
    """A writer dies. Two drives forget its last write and are trusted, and the third stays away."""
    lab.up(mounts=3, cache_mib=0)
    forgetful = ["storage-0", "storage-1"]
    write_file(lab.path(1, "state"), OLD)
    file = os.open(lab.path(0, "state"), os.O_WRONLY)
    write_and_sync(file, OLD)
    lab.copy_disks(*forgetful)
    assert lab.becomes_healthy()
    write_and_sync(file, NEW)
    lab.signal(signal.SIGSTOP, "manager-0")  # If it knows of that write, the file will be in doubt.
    time.sleep(1)  # A drive records a commit a little after it has acknowledged the write.
    lab.kill("manager-0", "meta-0", "mount-0")
    lab.power_cut(*lab.servers())
    lab.roll_back(*forgetful)
    lab.each("start", "manager-0", *forgetful, "meta-0")
    wait_until(lambda: do_all_chains_wait(lab), "the chains wait", 60)

    def trust() -> bool:
        lab.admin("trust", "--drives-are-current", check=False)
        return not lab.status()["unproven"]

    wait_until(trust, "the chains serve", 60)
    found = attempt(read_file, lab.path(1, "state"), seconds=60)
    assert found == OLD or is_io_error(found)
    write_beside(lab, "state", mount=1)


def test_a_read_after_a_power_cut_does_not_make_the_merge_keep_old_bytes(lab: Lab) -> None:
    lose_an_overwrite_in_a_power_cut(lab)
    bring_back_diverged(lab, "state", "storage-2")
    merge_until(lab, {"state": NEW})


def test_growth_that_the_quota_refuses_does_not_make_the_merge_keep_old_bytes(lab: Lab) -> None:
    lose_an_overwrite_in_a_power_cut(lab)
    lab.admin("quota", "--volume", 0, "--bytes", 1000)
    file = os.open(lab.path(1, "state"), os.O_WRONLY)
    end, length = ctypes.c_long(len(OLD)), ctypes.c_long(CHUNK // 2)
    refusals = [
        attempt(append, lab.path(1, "state"), bytes(length.value)),
        attempt(lambda: checked(libc.fallocate(file, FALLOC_FL_ZERO_RANGE, end, length))),
        attempt(os.posix_fallocate, file, 0, CHUNK),
        attempt(os.ftruncate, file, CHUNK),
    ]
    assert all(isinstance(it, OSError) and it.errno in (errno.EDQUOT, errno.EIO) for it in refusals), refusals
    bring_back_diverged(lab, "state", "storage-2")
    merge_until(lab, {"state": NEW})


def test_accepted_files_get_their_bytes_back_unless_their_last_chunks_are_written(lab: Lab) -> None:
    lab.up(mounts=3, cache_mib=0)
    lab.path(1, "frozen").mkdir()
    before = {"read": OLD, "log": OLD, "long": bytes(CHUNK) + OLD, "frozen/long": bytes(CHUNK) + OLD}
    before |= {"frozen/short": OLD, "frozen/absent": b"", "grown": OLD + OLD, "appended": OLD}
    for name, data in before.items():
        write_file(lab.path(1, name), data)
    leave_storage_0_behind(lab)
    for name in "long", "frozen/long":
        write_file(lab.path(1, name), NEW, CHUNK)
    for name in "frozen/short", "frozen/absent":
        append(lab.path(1, name), NEW)
    for name in "grown", "appended":
        write_file(lab.path(1, name), NEW, 0)
    lab.catena("snapshot", "create", lab.path(1, "frozen"), "hourly")
    write_and_sync(os.open(lab.path(0, "read"), os.O_WRONLY), NEW)
    write_and_sync(os.open(lab.path(0, "log"), os.O_WRONLY), NEW, len(OLD))
    time.sleep(1)  # A drive records a commit a little after it has acknowledged the write.
    lab.kill(*OTHERS, "mount-0")
    lab.do("start", "storage-0")
    trust_older_copies(lab)
    lab.do("add")
    wait_until(lambda: lab.status()["chains"]["read_only"] == 0, "the chains take writes", 60)
    lab.admin("accept", "--all", "--accept-zeros")

    assert attempt(read_file, lab.path(1, "read"), seconds=60) == OLD
    assert is_io_error(attempt(read_file, lab.path(1, "log"), seconds=60))
    for name in "log", "frozen/short", "frozen/absent":
        assert is_io_error(attempt(append, lab.path(1, name), b"line"))
    for name in "long", "frozen/long":
        write_file(lab.path(1, name), b"header", 0)
    # A file that grows has been written, and what was cut off it must not come back.
    os.truncate(lab.path(1, "grown"), 10)
    write_file(lab.path(1, "grown"), b"end", CHUNK)
    append(lab.path(1, "appended"), b"line")

    lab.each("start", *OTHERS)
    long = b"header".ljust(CHUNK, b"\0") + NEW
    wanted = {"read": NEW, "log": OLD + NEW, "long": long, "frozen/long": long}
    merge_until(lab, wanted | {"frozen/short": OLD + NEW, "frozen/absent": NEW})
    expect_contents(lab.path(2, "grown"), OLD[:10].ljust(CHUNK, b"\0") + b"end")
    expect_contents(lab.path(2, "appended"), OLD + b"line")
