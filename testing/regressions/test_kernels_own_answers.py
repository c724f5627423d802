"""Answers that the kernel gives from what it remembers are right, whatever other hosts have done."""

import errno
import fcntl
import itertools
import mmap
import os
import resource
import signal
import struct
import termios
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import (
    KIB,
    MIB,
    PAGE,
    Lab,
    attempt,
    checked,
    expect,
    in_process,
    in_thread,
    known_issue,
    libc,
    read_file,
    wait_until,
    write_file,
)
from harness.transfers import MAP_32BIT, address, call_with_32_bits, require_32_bit_calls

USER = 5001


def test_two_hosts_cannot_both_lock_the_bytes_after_the_end_of_a_log(lab: Lab) -> None:
    lab.up()
    write_file(lab.path(0, "log"), bytes(100))
    ours, theirs = (os.open(path, os.O_WRONLY | os.O_APPEND) for path in lab.paths("log"))
    os.write(theirs, bytes(100))
    os.fsync(theirs)
    fcntl.lockf(theirs, fcntl.LOCK_EX, 10, 0, os.SEEK_END)
    outcome = attempt(fcntl.lockf, ours, fcntl.LOCK_EX | fcntl.LOCK_NB, 10, 0, os.SEEK_END)
    expect(isinstance(outcome, OSError), f"the second lock gives {outcome!r}")


@pytest.mark.parametrize("call", ["fcntl", "fcntl64", "fcntl64 with 64-bit offsets"])
def test_a_32_bit_programs_lock_counts_from_the_true_end(lab: Lab, call: str) -> None:
    number, command, layout = {
        "fcntl": (55, 6, "<hhiii"),
        "fcntl64": (221, 6, "<hhiii"),
        "fcntl64 with 64-bit offsets": (221, 13, "<hhqqi"),
    }[call]
    require_32_bit_calls()
    lab.up()
    write_file(lab.path(0, "log"), bytes(100))
    ours, theirs = (os.open(path, os.O_WRONLY | os.O_APPEND) for path in lab.paths("log"))
    os.write(theirs, bytes(100))
    os.fsync(theirs)
    lock = mmap.mmap(-1, PAGE, mmap.MAP_PRIVATE | MAP_32BIT)
    lock.write(struct.pack(layout, fcntl.F_WRLCK, os.SEEK_END, -5, 10, 0))
    assert call_with_32_bits(number, ours, command, address(lock)) == 0
    offsets = [95, 194, 195, 204, 205]
    taken = [it for it in offsets if attempt(fcntl.lockf, theirs, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, it)]
    expect(taken == [195, 204], f"of the bytes {offsets}, the lock has {taken}")


def test_the_kernel_refuses_a_lock_that_starts_before_its_remembered_size(lab: Lab) -> None:
    """A kernel limit: it sends no request. Nothing is locked, and the lock works after an `fstat`."""
    lab.up()
    ours = os.open(lab.path(0, "log"), os.O_WRONLY | os.O_CREAT)
    write_file(lab.path(1, "log"), bytes(100), 0)
    lab.signal(signal.SIGSTOP, "mount-0")
    outcome = attempt(fcntl.lockf, ours, fcntl.LOCK_EX, 10, -10, os.SEEK_END, seconds=5)
    lab.signal(signal.SIGCONT, "mount-0")
    assert getattr(outcome, "errno", None) == errno.EINVAL, f"the kernel now gives {outcome!r}"
    os.fstat(ours)
    outcome = attempt(fcntl.lockf, ours, fcntl.LOCK_EX, 10, -10, os.SEEK_END)
    expect(outcome is None, f"after an fstat the lock gives {outcome!r}")
    theirs = os.open(lab.path(1, "log"), os.O_WRONLY)
    taken = [
        it for it in (89, 90, 99, 100) if attempt(fcntl.lockf, theirs, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, it)
    ]
    expect(taken == [90, 99], f"the lock has the bytes {taken}")


def test_the_limit_on_file_sizes_does_not_cut_an_append_to_a_log_that_another_host_emptied(lab: Lab) -> None:
    lab.up()
    (here, there), record = lab.paths("log"), bytes(600 * KIB)

    def append_twice() -> int:
        resource.setrlimit(resource.RLIMIT_FSIZE, (MIB, MIB))
        os.write(log := os.open(here, os.O_WRONLY | os.O_CREAT | os.O_APPEND), record)
        os.truncate(there, 0)
        return os.write(log, record)

    outcome = in_process(append_twice).outcome()
    expect(outcome == len(record), f"an append of {len(record)} bytes to the empty log gives {outcome!r}")


def test_fionread_does_not_count_bytes_that_another_host_has_truncated(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("file")
    write_file(here, bytes(1000))
    file = os.open(here, os.O_RDONLY)
    os.truncate(there, 10)
    (count,) = struct.unpack("i", fcntl.ioctl(file, termios.FIONREAD, bytes(4)))
    expect(count == 10, f"FIONREAD gives {count} for 10 bytes")


def test_getcwd_follows_another_hosts_move_once_the_directory_is_used(lab: Lab) -> None:
    """A kernel limit: `getcwd` sends no request, so until then it gives the old path."""
    lab.up()
    for name in "running/job", "finished":
        lab.path(1, name).mkdir(parents=True)
    os.chdir(lab.path(0, "running/job"))
    os.rename(lab.path(1, "running/job"), lab.path(1, "finished/job"))
    moved = str(lab.path(0, "finished/job"))
    lab.signal(signal.SIGSTOP, "mount-0")
    unasked = attempt(os.getcwd, seconds=5)
    lab.signal(signal.SIGCONT, "mount-0")
    assert unasked == str(lab.path(0, "running/job")), f"without the mount, the kernel now gives {unasked!r}"
    os.stat(".")
    expect(os.getcwd() == moved, "getcwd is still wrong after a request")
    expect(os.stat("..").st_ino == os.stat(lab.path(1, "finished")).st_ino, ".. leads to the old parent")


def test_getcwd_follows_its_own_hosts_rename_beside_lookups_of_the_old_name(lab: Lab) -> None:
    lab.up(mounts=1)
    names = [lab.path(0, f"run-{number}") for number in range(30)]
    names[0].mkdir()
    os.chdir(names[0])
    for old, new in itertools.pairwise(names):
        lab.signal(signal.SIGSTOP, "meta-0")
        rename = in_thread(os.rename, old, new).settle(0.02)
        lookups = [in_thread(os.path.exists, old / "done").settle(0.02) for _ in range(3)]
        lab.signal(signal.SIGCONT, "meta-0")
        for call in rename, *lookups:
            call.result()
        expect((found := attempt(os.getcwd)) == str(new), f"getcwd gives {found!r}")
        assert not old.exists()


def test_an_old_name_is_not_found_once_another_host_has_seen_the_new_one(lab: Lab) -> None:
    def run_on_the_core(priority: int) -> None:
        os.sched_setaffinity(0, {core})
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(priority))

    def rename() -> None:
        run_on_the_core(1)
        os.rename(old, new)

    def take_the_core() -> None:
        run_on_the_core(2)
        is_starving[0], end = True, time.monotonic() + 20
        while is_starving[0] and time.monotonic() < end:
            pass

    def is_at_the_mount() -> bool:
        return renamer.has_ended() or "vfs_rename" in Path(f"/proc/{renamer.pid}/stack").read_text()

    cores, is_starving = os.sched_getaffinity(0), mmap.mmap(-1, 1)
    core = max(cores)
    os.sched_setaffinity(0, cores - {core} or cores)
    lab.up()
    old, new = lab.path(0, "old"), lab.path(0, "new")
    old.mkdir()
    write_file(old / "file", b"data")
    os.chdir(old)
    # The rename waits for the other host's lease on the name. Its thread then gets no core.
    assert lab.path(1, "old").exists()
    lab.signal(signal.SIGSTOP, "mount-1")
    renamer = in_process(rename)
    wait_until(is_at_the_mount, "the rename has begun")
    renamer.settle(0.05)
    spinner = in_process(take_the_core)
    wait_until(lambda: is_starving[0], "the renamer's core is taken")
    lab.signal(signal.SIGCONT, "mount-1")
    wait_until(lab.path(1, "new").exists, "another host sees the new name")
    calls = {
        "stat": in_thread(os.stat, old),
        "listdir": in_thread(os.listdir, old),
        "a read below it": in_thread(read_file, old / "file"),
        "a create below it": in_thread(write_file, old / "other", b""),
        "chmod": in_thread(os.chmod, old, 0o700),
        "utime": in_thread(os.utime, old),
        "statvfs": in_thread(os.statvfs, old),
        "O_PATH": in_thread(lambda: checked(libc.open(bytes(old), os.O_PATH))),  # `os.open` repeats it.
    }
    for call in calls.values():
        call.settle(0.1)
    is_starving[0] = False
    spinner.result()
    renamer.result()
    for name, call in calls.items():
        # No request follows the lookup of an `open` with `O_PATH`, so that lookup itself must fail.
        allowed = (errno.ENOENT, errno.EINTR) if name == "O_PATH" else (errno.ENOENT,)
        outcome = call.outcome()
        expect(getattr(outcome, "errno", None) in allowed, f"{name} through the old name gives {outcome!r}")
    expect((found := attempt(os.getcwd)) == str(new), f"getcwd gives {found!r}")


def test_a_directorys_old_name_can_be_created_again_after_another_host_has_used_it(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("old")
    here.mkdir()
    here.rename(lab.path(0, "new"))
    write_file(there, b"")
    assert here.exists()
    there.unlink()
    outcome = attempt(lambda: checked(libc.open(bytes(here), os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)))
    expect(isinstance(outcome, int) and there.is_file(), f"the open gives {outcome!r}")


def test_getcwd_follows_many_renames_while_the_old_names_are_polled(lab: Lab) -> None:
    def poll() -> None:
        while True:
            (names[turn[0]] / "done").exists()

    lab.up(mounts=1)
    names, turn = [lab.path(0, f"run-{number}") for number in range(250)], mmap.mmap(-1, 1)
    names[0].mkdir()
    pollers = [in_process(poll) for _ in range(3)]
    os.chdir(names[0])
    for old, new in itertools.pairwise(names):
        os.rename(old, new)
        time.sleep(0.005)
        expect((found := attempt(os.getcwd)) == str(new), f"after a rename, getcwd gives {found!r}")
        assert not old.exists()
        turn[0] += 1
        time.sleep(0.002)
    for poller in pollers:
        poller.kill()


CHANGES_FOR_OWNERS: dict[str, Callable[[int], None]] = {
    "fchmod": lambda file: os.fchmod(file, 0o600),
    "fchown": lambda file: os.fchown(file, USER, -1),
    "futimens": lambda file: os.utime(file, (1, 1)),
}


@pytest.mark.parametrize(
    "flags",
    [
        os.O_RDWR,
        pytest.param(os.O_WRONLY, marks=known_issue("new-owner-is-refused-through-an-old-descriptor")),
    ],
    ids=["O_RDWR", "O_WRONLY"],
)
@pytest.mark.parametrize("call", CHANGES_FOR_OWNERS)
def test_a_user_may_change_an_open_file_that_another_host_has_given_her(
    lab: Lab, call: str, flags: int
) -> None:
    lab.up()
    here, there = lab.paths("file")
    write_file(here, b"result")
    file = os.open(here, flags)
    os.chown(there, USER, USER)
    outcome = in_process(CHANGES_FOR_OWNERS[call], file, user=USER).outcome()
    expect(outcome is None, f"{call} gives {outcome!r}")


@pytest.mark.parametrize("options", ["remount,ro", "remount,bind,ro", "bind,ro"])
def test_a_mount_that_was_made_read_only_reads_a_file_that_another_host_shortens(
    lab: Lab, options: str
) -> None:
    lab.up()
    here, there = lab.paths("file")
    places = [lab.path(0)] * (1 if "remount" in options else 2)
    lab.run("mount", "--internal-only", "-o", options, *places)
    write_file(there, bytes(3 * PAGE))
    file = os.open(here, os.O_RDONLY)
    write_file(there, b"new")
    sizes = [
        attempt(lambda: here.stat().st_size),
        attempt(lambda: len(read_file(here))),
        attempt(os.sendfile, os.memfd_create("copy"), file, 0, MIB, seconds=10),
    ]
    expect(sizes == [3] * 3, f"stat, read and sendfile give {sizes}")


@pytest.mark.parametrize("mode", [os.O_RDONLY, os.O_RDWR])
def test_a_restarted_mount_gives_no_false_end_of_file_while_the_files_writer_is_silent(
    lab: Lab, mode: int
) -> None:
    lab.up(mounts=3)
    here, there, _ = lab.paths("log")
    write_file(here, b"first")
    log, reader = os.open(there, os.O_WRONLY | os.O_APPEND), os.open(here, mode)
    lab.signal(signal.SIGSTOP, "mount-0")
    os.write(log, b"second")  # It returns once the reader's lease has ended.
    os.fsync(log)
    end = os.write(log, b"third") + len(b"firstsecond")
    lab.do("cut", "mount-1")
    time.sleep(12)  # The writer's lease ends too.
    lab.signal(signal.SIGKILL, "mount-0")
    in_thread(os.listdir, here.parent).result()
    time.sleep(3)  # The reader's host follows the file again.
    copy = in_thread(os.sendfile, os.memfd_create("copy"), reader, end - 5, 5).settle()
    lab.do("heal", "mount-1")
    is_kept = attempt(os.fsync, log) is None
    expect(copy.outcome() == 5 or not is_kept, f"sendfile of the last record gives {copy.outcome()!r}")


def test_chown_does_not_hang_beside_another_hosts_growing_writes(lab: Lab) -> None:
    def keep_growing() -> None:
        for offset in itertools.count():
            os.pwrite(theirs, b"x", offset)

    lab.up()
    ours, theirs = (os.open(path, os.O_RDWR | os.O_CREAT) for path in lab.paths("file"))
    writer = in_process(keep_growing)
    for turn in range(30):
        outcome = attempt(os.fchown, ours, USER + turn, -1, seconds=20)
        expect(outcome is None, f"fchown gives {outcome!r}")
    assert not writer.has_ended()
    writer.kill()
