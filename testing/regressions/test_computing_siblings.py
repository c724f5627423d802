"""A thread that has its answer can wait long for a core, while the rest of its process computes."""

import hashlib
import os
import threading
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import PAGE, Lab, Mapping, checked, expect, libc, read_file, wait_until, write_file
from harness.workers import Worker

PUNCH_HOLE = 3
TURN_SECONDS = 1.5


def prepare_puncher(core: int, other_cores: set[int]) -> Callable[[Path], object]:
    """Its two threads share one core, and neither can take it from the other."""

    def take_turns() -> None:
        os.sched_setaffinity(0, {core})
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))

    def compute(has_returned: threading.Event) -> None:
        take_turns()
        while not has_returned.wait(0.01):
            end = time.monotonic() + TURN_SECONDS
            while time.monotonic() < end:
                hashlib.pbkdf2_hmac("sha256", b"", b"", 20_000)  # It does not hold Python's lock.

    def punch(path: Path) -> None:
        os.sched_setaffinity(0, other_cores)
        file, has_returned = os.open(path, os.O_WRONLY), threading.Event()
        (sibling := threading.Thread(target=compute, args=(has_returned,))).start()
        time.sleep(0.1)
        take_turns()
        checked(libc.fallocate(file, PUNCH_HOLE, 0, 100))
        has_returned.set()
        sibling.join()

    return punch


def test_a_store_after_a_punch_is_kept_although_the_punchers_sibling_has_computed(lab: Lab) -> None:
    def prepare_storer() -> Callable[[Path], object]:
        def store(path: Path) -> None:
            mapping = Mapping(file := os.open(path, os.O_RDWR), PAGE)
            wait_until(lambda: os.pread(file, 1, 0) == b"\0", "the hole shows")
            mapping.store(0, b"stored")
            time.sleep(TURN_SECONDS)
            mapping.sync()

        return store

    *other_cores, core = sorted(os.sched_getaffinity(0))
    if not other_cores:
        pytest.skip("needs two cores")
    os.sched_setaffinity(0, other_cores)
    lab.up()
    storer, puncher = Worker(prepare_storer), Worker(lambda: prepare_puncher(core, set(other_cores)))
    for name in "first", "second", "third":
        write_file(path := lab.path(0, name), b"." * PAGE)
        storer.ask(path, seconds=0.2)
        assert (puncher.ask(path, seconds=60), storer.answer(60)) == (None, None)
        found = read_file(lab.path(1, name), 0, 6)
        expect(found == b"stored", f"after msync another host reads {found!r}")
