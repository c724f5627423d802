"""A file is one inode in the kernel, whatever other hosts do to its names, its owners and its mode."""

import collections
import contextlib
import errno
import os
import time
from collections.abc import Callable

import pytest
from harness import PAGE, Lab, attempt, checked, expect, in_process, libc, read_file, write_file

USER = 1000
AT_FDCWD, RENAME_EXCHANGE = -100, 2


def errors_of_race(*steps: Callable[[], object], user: int | None = None) -> set[str]:
    """Repeats each step in a process of its own, and returns the names of the errors that they meet."""

    def repeat(step: Callable[[], object]) -> set[str]:
        errors, rounds, end = set(), 0, time.monotonic() + 5
        while (rounds := rounds + 1) < 100 or time.monotonic() < end:
            try:
                step()
            except OSError as error:
                errors.add(errno.errorcode[error.errno])
        return errors

    calls = [in_process(repeat, step, user=user) for step in steps]
    return set().union(*(call.result(180) for call in calls))


@pytest.mark.parametrize("rival", ["unlink", "rename over", "link and unlink"])
def test_hosts_that_create_and_open_one_name_never_get_an_error(lab: Lab, rival: str) -> None:
    lab.up(mounts=3)
    lab.path(0).chmod(0o777)
    name, other = lab.path(0, "name"), lab.path(0, "other")
    in_process(write_file, other, b"", user=USER).result()
    os.open(lab.path(1, "other"), os.O_RDONLY)

    def disturb() -> None:
        with contextlib.suppress(FileNotFoundError, FileExistsError):
            if rival == "rename over":
                write_file(other, b"new")
                return os.rename(other, name)
            os.unlink(name)
            if rival != "unlink":
                os.link(other, name)

    def opener(host: int) -> Callable[[], None]:
        return lambda: os.close(os.open(lab.path(host, "name"), os.O_RDWR | os.O_CREAT))

    errors = errors_of_race(disturb, disturb, *map(opener, [1, 2] * 4), user=USER)
    expect(not errors, f"the calls give {errors}")


def test_hosts_that_rename_a_file_back_and_forth_win_each_move_once(lab: Lab) -> None:
    lab.up(mounts=3)
    write_file(lab.path(0, "a"), b"")

    def move(host: int) -> collections.Counter[str]:
        wins: collections.Counter[str] = collections.Counter()
        for old, new in ["ab", "ba"] * 200:
            with contextlib.suppress(FileNotFoundError):
                os.rename(lab.path(host, old), lab.path(host, new))
                wins[new] += 1
        return wins

    outcomes = [call.outcome(180) for call in [in_process(move, host) for host in range(3)]]
    expect(all(isinstance(it, dict) for it in outcomes), f"the renames give {outcomes}")
    net_moves = sum(wins["b"] - wins["a"] for wins in outcomes)
    expect(net_moves == lab.path(0, "b").exists(), f"the hosts count {outcomes}")


def test_every_exchange_of_two_names_takes_effect_although_hosts_race(lab: Lab) -> None:
    lab.up()
    for name in "ab":
        write_file(lab.path(0, name), name.encode())

    def exchange(host: int) -> None:
        a, b = (bytes(lab.path(host, name)) for name in "ab")
        for _ in range(10):
            checked(libc.renameat2(AT_FDCWD, a, AT_FDCWD, b, RENAME_EXCHANGE))

    for _ in range(20):
        outcomes = [call.outcome(60) for call in [in_process(exchange, host) for host in (0, 1)]]
        expect(outcomes == [None, None], f"the exchanges give {outcomes}")
        expect([*map(read_file, lab.paths("a"))] == [b"a"] * 2, "an exchange has changed nothing")


def test_another_hosts_chmod_applies_at_once_to_a_file_that_this_host_keeps_writing(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("file")
    descriptor = os.open(here, os.O_RDWR | os.O_CREAT)

    def write() -> None:
        while True:
            os.pwrite(descriptor, bytes(PAGE), 0)

    for _ in range(3):
        in_process(write)
    for mode in [0o644, 0o600] * 50:
        there.chmod(mode)
        os.seteuid(USER)
        # This path leads to the descriptor's own inode, with no lookup.
        may_read = os.access(f"/proc/self/fd/{descriptor}", os.R_OK, effective_ids=True)
        os.seteuid(0)
        expect(may_read == (mode == 0o644), f"access gives {may_read} after chmod {mode:o}")


def test_a_call_that_holds_the_inodes_lock_goes_by_another_hosts_chmod(lab: Lab) -> None:
    lab.up()
    lab.path(1, "directory").mkdir()
    write_file(lab.path(1, "file"), b"")
    names = ("directory", "file")
    descriptors = [os.open(lab.path(0, name), os.O_RDONLY) for name in names]
    for mode in [0o777, 0o755] * 5:
        for name, descriptor in zip(names, descriptors, strict=True):
            in_process(os.utime, descriptor).result()
            lab.path(1, name).chmod(mode)
            outcome = in_process(os.setxattr, descriptor, "user.name", b"", user=USER).outcome(20)
            is_right = outcome is None if mode == 0o777 else isinstance(outcome, PermissionError)
            expect(is_right, f"after chmod {mode:o} of the {name}, fsetxattr gives {outcome!r}")


@pytest.mark.parametrize("flags", [[], ["--read-only"]], ids=["writable", "read-only"])
def test_another_hosts_chown_applies_at_once_to_a_fifo(lab: Lab, flags: list[str]) -> None:
    lab.up(mounts=1)
    lab.mount(point := lab.scratch / "point", *flags)
    os.mkfifo(lab.path(0, "fifo"), 0o600)
    for owner in [USER, 0] * 3:
        os.chown(lab.path(0, "fifo"), owner, 0)
        os.seteuid(USER)
        outcome = attempt(os.open, point / "fifo", os.O_RDONLY | os.O_NONBLOCK)
        os.seteuid(0)
        expect(isinstance(outcome, int if owner else PermissionError), f"open gives {outcome!r}")
