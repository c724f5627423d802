"""An `open` with `O_CREAT` that loses a race gets no error, and no later call gets its file."""

import ctypes
import math
import os
import signal
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import Lab, checked, expect, in_process, in_thread, libc, wait_until
from harness.calls import Call
from harness.lab import calls_in_progress

USER, OPENAT2, AT_FDCWD = 5001, 437, -100
FLAGS = os.O_RDWR | os.O_CREAT
# Host 0 wins about half of the races. It remembers a lost one for a second, so a slow round proves nothing.
ROUNDS, MAX_ROUND_SECONDS = 60, 0.9


def openat(path: Path) -> int:
    return os.open(path, FLAGS, 0o666)


def openat2(path: Path) -> int:
    how = (ctypes.c_uint64 * 3)(FLAGS, 0o666, 0)
    return checked(libc.syscall(OPENAT2, AT_FDCWD, bytes(path), how, ctypes.c_size_t(24)))


def lose_the_race(lab: Lab, directory: str, begin: Callable[[Path], Call]) -> tuple[Call, int, float]:
    """Has host 1 create a file between the lookup and the CREATE of an `open` on host 0.

    The path leads through mount 2, which is left frozen, so the kernel's second walk waits at its start.
    Returns the call, the other host's descriptor, and a time before the race was lost. That time is long ago
    unless the call is seen to wait there.
    """

    def is_idle() -> bool:
        return calls_in_progress(lab, "mount-0") == 0

    lab.path(1, directory).mkdir()
    lab.path(1, directory).chmod(0o777)
    theirs = os.open(lab.path(1, directory), os.O_RDONLY)
    # Each host then has a lease on the directory, so that only the creations need meta.
    time.sleep(1.2)
    for host in 1, 0:
        assert lab.path(host).is_dir() and lab.path(host, directory).is_dir()
        assert not lab.path(host, f"{directory}/file").exists()
    os.stat(lab.path(2))
    lab.signal(signal.SIGSTOP, "meta-0")
    winner = in_thread(lambda: os.open("file", FLAGS, 0o666, dir_fd=theirs)).settle(0.2)
    loser = begin(lab.path(2, f"../0/{directory}/file")).settle(0.2)
    lab.signal(signal.SIGSTOP, "mount-2")
    has_passed_mount_2, began = calls_in_progress(lab, "mount-0") > 0, time.monotonic()
    lab.signal(signal.SIGCONT, "meta-0")
    descriptor = winner.result()
    wait_until(lambda: is_idle() and loser.settle(0.1) and is_idle(), "mount 0 has answered")
    return loser, descriptor, began if has_passed_mount_2 and not loser.has_ended() else -math.inf


def test_an_open_after_one_that_failed_on_its_way_does_not_get_a_removed_file(lab: Lab) -> None:
    def open_twice(path: Path) -> int | None:
        try:
            openat(path)
            return None
        except PermissionError:
            os.write(has_failed[1], b"x")
        os.read(may_go_on[0], 1)
        return os.fstat(openat(path)).st_nlink

    os.umask(0)
    lab.up(mounts=3)
    for number in range(ROUNDS):
        has_failed, may_go_on, directory = os.pipe(), os.pipe(), lab.path(1, str(number))
        call, _, began = lose_the_race(lab, directory.name, lambda it: in_process(open_twice, it, user=USER))
        directory.chmod(0o700)
        lab.signal(signal.SIGCONT, "mount-2")
        failure = in_thread(os.read, has_failed[0], 1)
        while not failure.has_ended(0.01) and not call.has_ended():
            pass
        directory.chmod(0o777)
        (directory / "file").unlink()
        os.write(may_go_on[1], b"x")
        links = call.result()
        expect(links != 0, "the second open has been given the file that was removed before it began")
        if links and time.monotonic() - began < MAX_ROUND_SECONDS:
            return
    pytest.fail("no round was quick enough")


@pytest.mark.parametrize("call", [openat, openat2])
def test_a_repeated_open_falls_back_on_the_file_that_it_met(lab: Lab, call: Callable[[Path], int]) -> None:
    """A second CREATE could meet another file, and the program would then get ESTALE."""
    lab.up(mounts=3)
    for number in range(ROUNDS):
        loser, theirs, began = lose_the_race(lab, str(number), lambda it: in_thread(call, it))
        lab.path(1, f"{number}/file").unlink()
        lab.signal(signal.SIGCONT, "mount-2")
        ours = loser.result()
        if time.monotonic() - began < MAX_ROUND_SECONDS:
            expect(os.fstat(ours).st_ino == os.fstat(theirs).st_ino, "the open has made a second CREATE")
            return
    pytest.fail("no round was quick enough")
