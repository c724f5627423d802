"""Mixes of calls on a mapped file, each of which can close a cycle of waits. No fault is involved."""

import fcntl
import os
import random
import time
from collections.abc import Callable

from harness import (
    HUNG,
    PAGE,
    Lab,
    Mapping,
    checked,
    expect,
    in_process,
    libc,
    write_file,
)

PUNCH = 3


def expect_no_hang(calls: list[Callable[[], object]], seconds: float) -> None:
    """Repeats each call in a process of its own."""

    def repeat(call: Callable[[], object]) -> int:
        count = 0
        while time.monotonic() < ends_at:
            call()
            count += 1
            time.sleep(random.uniform(0, 0.003))
        return count

    ends_at = time.monotonic() + seconds
    for call, job in [(call, in_process(repeat, call)) for call in calls]:
        outcome = job.outcome(seconds + 40)
        expect(outcome is not HUNG, f"{call.__name__} has not returned")
        assert job.result() > 0


def test_a_punch_does_not_wait_for_a_write_back_that_is_behind_another_hosts_read(lab: Lab) -> None:
    def calls_on(name: str) -> list[Callable[[], object]]:
        here, there = lab.paths(name)
        write_file(here, b"o" * 5 * PAGE)
        ours, theirs = os.open(here, os.O_RDWR), os.open(there, os.O_RDONLY)
        mapping, lock = Mapping(ours, PAGE), os.open(f"{here}.lock", os.O_RDWR | os.O_CREAT)

        def store() -> None:
            fcntl.flock(lock, fcntl.LOCK_EX)
            mapping.store(0, random.randbytes(8))
            fcntl.flock(lock, fcntl.LOCK_UN)

        def punch() -> None:
            checked(libc.fallocate(ours, PUNCH, 2 * PAGE + 100, PAGE))

        def read() -> None:
            os.pread(theirs, 5 * PAGE, 0)

        return [store, punch, read]

    lab.up()
    expect_no_hang([call for name in "abc" for call in calls_on(name)], seconds=12)


def test_an_append_and_a_fault_in_the_last_page_end_beside_another_hosts_truncates(lab: Lab) -> None:
    def append() -> None:
        os.pwritev(ours, [b"a" * 50], 0, os.RWF_APPEND)

    def load() -> None:
        mapping.try_load(0, 1)

    def truncate() -> None:
        os.ftruncate(theirs, random.randrange(1000, 3000))

    lab.up()
    write_file(lab.path(0, "file"), b"o" * 2000)
    ours, theirs = (os.open(path, os.O_RDWR) for path in lab.paths("file"))
    mapping = Mapping(ours, PAGE, writable=False)
    expect_no_hang([append, load, truncate], seconds=12)
