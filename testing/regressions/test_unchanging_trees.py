"""A host reads an unchanging directory with no lease for each file, and sees its first change at once."""

import os
import signal
import time
from pathlib import Path

import pytest
from harness import HUNG, Lab, attempt, expect, in_thread, read_file, wait_until, write_file

FILES = 100
# Longer than meta waits before it takes a file for unchanging.
QUIET_SECONDS = 3.5


def holds(lab: Lab) -> int:
    return lab.status()["metas"][0]["usage"]["holds"]


def read_quiet_tree(lab: Lab) -> tuple[Path, Path]:
    """The second host writes the tree, and the first reads it."""
    lab.up()
    here, there = lab.paths("tree")
    there.mkdir()
    for number in range(FILES):
        write_file(there / str(number), b"%d" % number)
    time.sleep(QUIET_SECONDS)
    for number in range(FILES):
        expect(read_file(here / str(number)) == b"%d" % number, f"file {number} is wrong")
    return here, there


def test_a_reader_of_a_quiet_directory_has_few_holds(lab: Lab) -> None:
    read_quiet_tree(lab)
    time.sleep(2)  # The status is a little behind.
    expect(FILES <= holds(lab) < 1.5 * FILES, f"the writer and the reader have {holds(lab)} holds")


@pytest.mark.parametrize("event", ["nothing", "crash", "remount", "new leader"])
def test_the_first_change_to_a_quiet_directory_is_seen_at_once(lab: Lab, event: str) -> None:
    here, there = read_quiet_tree(lab)
    removed, extended = (os.open(here / name, os.O_RDONLY) for name in ["90", "91"])
    assert not (here / "new").exists()
    if event == "crash":
        lab.crash("mount-0")
    elif event == "remount":
        lab.catena("remount", lab.path(0))
    elif event == "new leader":
        lab.kill("meta-0")
        lab.do("start", "meta-0")

    (there / "90").unlink()
    with open(there / "91", "ab") as file:
        file.write(b" more")
    expect(os.pread(extended, 100, 0) == b"91 more", "an append is missed")
    (there / "92").chmod(0o600)
    expect((here / "92").stat().st_mode & 0o777 == 0o600, "a new mode is missed")
    os.link(there / "93", lab.path(1, "outside"))
    write_file(lab.path(1, "outside"), b"through a link")
    expect(read_file(here / "93") == b"through a link", "a write through another name is missed")
    (there / "94").rename(there / "new")
    expect(not (here / "94").exists() and read_file(here / "new") == b"94", "a rename is missed")
    expect(sorted(os.listdir(here)) == sorted(os.listdir(there)), "the listings differ")
    time.sleep(2)  # Meta would have collected the removed file by now.
    expect(attempt(os.pread, removed, 100, 0) == b"90", "an open file has gone with its name")
    expect(os.fstat(removed).st_nlink == 0, "a removal is missed")


def test_a_lone_callers_blocked_call_holds_up_nobody_and_leaves_no_idle_thread(lab: Lab) -> None:
    here, _ = read_quiet_tree(lab)
    write_file(lab.path(1, "unread"), b"bytes")
    unread = os.open(lab.path(0, "unread"), os.O_RDONLY)
    lab.signal(signal.SIGSTOP, *lab.servers())

    def burst_and_read() -> bytes:
        for _ in range(200):
            os.stat(here / "0")
        return os.read(unread, 100)

    reader = in_thread(burst_and_read)
    time.sleep(1)
    expect(attempt(os.stat, here / "1", seconds=30) is not HUNG, "a call waits behind the blocked read")
    lab.signal(signal.SIGCONT, *lab.servers())
    expect(reader.result(seconds=60) == b"bytes", "the read is wrong")

    def has_idle_thread() -> bool:
        threads = os.listdir(f"/proc/{lab.pid('mount-0')}/task")
        return any(attempt(os.sched_getscheduler, int(thread)) == os.SCHED_IDLE for thread in threads)

    wait_until(lambda: not has_idle_thread(), "no thread of the mount has the idle policy")
