"""A mount keeps its promises however many files its host has open."""

import contextlib
import os
import signal
import time
from collections.abc import Callable
from pathlib import Path

from harness import HUNG, Lab, Mapping, expect, in_thread, wait_until, write_file
from harness.reads import remembered_size
from harness.workers import Worker

# A predecessor's lease, with time for its supervisor to act.
WATCHED_SECONDS = 12


def test_a_successor_that_is_slow_to_visit_its_files_is_not_taken_for_dead(lab: Lab) -> None:
    def open_shards(name: str) -> list[int]:
        (directory := lab.path(0, name)).mkdir()
        return [os.open(directory / str(it), os.O_RDONLY | os.O_CREAT) for it in range(1000)]

    lab.up(mounts=1)
    shards = [it for opener in [in_thread(open_shards, name) for name in "abcd"] for it in opener.result(180)]
    lab.catena("remount", lab.path(0))
    # Each file takes the successor a few calls to meta, so this stands for a host with many more.
    lab.do("cut", "mount-0", "--from", "meta-0", "--mbit", 1)
    end = time.monotonic() + WATCHED_SECONDS
    while time.monotonic() < end:
        expect(not any(map(remembered_size, shards[::100])), "the sizes of a healthy host are inflated")
        time.sleep(0.05)
    expect("is not running" not in lab.log("mount-0"), "the supervisor takes its serving process for dead")


def sleeps_of_drops(lab: Lab) -> dict[str, int]:
    """How often each thread that waits for a drop has gone to sleep."""
    counts = {}
    for thread in Path(f"/proc/{lab.pid('mount-0')}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            fields = dict(line.split(":\t", 1) for line in (thread / "status").read_text().splitlines())
            if fields["Name"] == "invalidation":
                counts[thread.name] = int(fields["voluntary_ctxt_switches"])
    return counts


def test_drops_that_wait_for_the_cluster_use_no_processor(lab: Lab) -> None:
    """Thousands that polled kept the mount from dropping other pages, and from pausing their users."""

    def store() -> Callable[[], None]:
        for name in modified:
            Mapping(os.open(lab.path(0, name), os.O_RDWR), 3).store(0, b"x")
        return lambda: None

    def load() -> Callable[[], bytes]:
        mapping = Mapping(os.open(lab.path(0, "read"), os.O_RDONLY), 3, writable=False)
        mapping.load(0, 3)
        return lambda: mapping.load(0, 3)

    lab.up()
    modified = [f"modified-{number}" for number in range(32)]
    for name in [*modified, "read"]:
        write_file(lab.path(0, name), b"old")
    _storer, reader = Worker(store), Worker(load)
    lab.do("cut", "mount-0")
    # The write-backs then come after the lease has ended, as most do if there are thousands.
    lab.signal(signal.SIGSTOP, "mount-0")
    write_file(lab.path(1, "read"), b"new")
    lab.signal(signal.SIGCONT, "mount-0")
    found = reader.ask(seconds=1)
    expect(found is HUNG, f"after another host's synced write, a load gives {found!r}")
    wait_until(lambda: len(sleeps_of_drops(lab)) >= len(modified), "every file's drop has begun")
    before = sleeps_of_drops(lab)
    time.sleep(1)
    sleeps = sum(count - before.get(thread, count) for thread, count in sleeps_of_drops(lab).items())
    expect(sleeps < 10 * len(modified), f"the drops wake {sleeps} times a second")
    lab.do("heal", "mount-0")
    expect(reader.answer() == b"new", "the load does not give the new bytes")
