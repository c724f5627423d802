"""What one host or user is slow to do costs others neither bytes nor valid calls."""

import ctypes
import os
import signal

from harness import (
    PAGE,
    Lab,
    Mapping,
    attempt,
    checked,
    expect,
    in_process,
    in_thread,
    known_issue,
    libc,
    read_file,
    write_file,
)
from harness.files import MS_SYNC
from test_mapped_stores import skip_before_linux_6_16

OLD, NEW, USER = b"old", b"new", 5001
SYNC_FILE_RANGE_WRITE = 2


def test_a_write_beside_another_writer_is_durable_just_after_a_failover(lab: Lab) -> None:
    lab.up()
    write_file(lab.path(0, "table"), OLD)
    _, ours = (os.open(lab.path(host, "table"), os.O_WRONLY) for host in (1, 0))
    os.pwrite(ours, OLD, 0)
    lab.signal(signal.SIGSTOP, "mount-1")
    lab.kill("meta-0")
    lab.do("start", "meta-0")
    in_thread(os.pwrite, ours, NEW, 0).result()
    lab.kill("mount-0")
    lab.signal(signal.SIGCONT, "mount-1")
    found = attempt(read_file, lab.path(1, "table"))
    expect(found == NEW, f"the write had returned, and the file reads {found!r}")


def test_a_host_whose_write_backs_are_held_up_sees_anothers_stores_after_munmap(lab: Lab) -> None:
    skip_before_linux_6_16()
    lab.up(mounts=3)
    *paths, elsewhere = lab.paths("array")
    write_file(elsewhere, OLD, last := 2000 * PAGE)
    os.utime(elsewhere, (1, 1))  # Only the pages of an old file are on both hosts at once.
    files = [os.open(path, os.O_RDWR) for path in paths]
    ours, theirs = (Mapping(file, last + PAGE) for file in files)
    theirs.load(0, last + len(OLD))
    for offset in range(0, last - PAGE, PAGE):
        theirs.store(offset, b"theirs")
    ours.store(last, NEW)
    # While a sync waits for the first page's write-back, the kernel starts no other.
    lab.do("pause", "meta-0")
    checked(libc.sync_file_range(files[1], ctypes.c_long(0), ctypes.c_long(PAGE), SYNC_FILE_RANGE_WRITE))
    in_thread(libc.msync, theirs.address + last - PAGE, PAGE, MS_SYNC).settle(0.2)
    lab.do("resume", "meta-0")
    found = attempt(lambda: ours.unmap() or theirs.load(last, len(NEW)), seconds=20)
    expect(found == NEW, f"munmap and then the other host's load give {found!r}")


@known_issue("valid-calls-fail-with-no-fault")
def test_anyone_may_make_a_chown_that_changes_nothing(lab: Lab) -> None:
    lab.up(mounts=1)
    write_file(path := lab.path(0, "file"), OLD)
    os.open(path, os.O_RDONLY)
    outcome = in_process(os.chown, path, -1, -1, user=USER).outcome()
    expect(outcome is None, f"chown gives {outcome!r}")
