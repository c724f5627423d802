"""A mount keeps its promises however many files its host has open."""

import contextlib
import os
import time
from collections.abc import Callable
from pathlib import Path

from harness import (
    HUNG,
    PAGE,
    AsyncIo,
    Lab,
    Mapping,
    expect,
    in_thread,
    starved_after,
    wait_until,
    write_file,
)
from harness.reads import remembered_size
from harness.workers import Worker

# A predecessor's lease, with time for its supervisor to act.
WATCHED_SECONDS = 12
# Sizes are inflated 8.5 s after the last renewal. This allows for one that was late.
MIN_SECONDS_TO_INFLATION = 4


def upgrade_with_many_open_files(lab: Lab) -> list[int]:
    def open_shards(name: str) -> list[int]:
        (directory := lab.path(0, name)).mkdir()
        return [os.open(directory / str(it), os.O_RDONLY | os.O_CREAT) for it in range(1000)]

    lab.up(mounts=1)
    shards = [it for opener in [in_thread(open_shards, name) for name in "abcd"] for it in opener.result(180)]
    lab.catena("remount", lab.path(0))
    return shards


def throttle_meta(lab: Lab) -> None:
    """Each file takes a successor a few calls to meta, so this stands for a host with many more."""
    lab.do("cut", "mount-0", "--from", "meta-0", "--mbit", 1)


def test_a_successor_that_is_slow_to_visit_its_files_is_not_taken_for_dead(lab: Lab) -> None:
    upgrade_with_many_open_files(lab)
    lab.path(0, "joined").mkdir()
    throttle_meta(lab)
    time.sleep(WATCHED_SECONDS)
    expect("is not running" not in lab.log("mount-0"), "the supervisor takes its serving process for dead")


def test_a_successor_that_is_slow_to_answer_its_takeovers_notices_is_not_taken_for_dead(lab: Lab) -> None:
    """Each file that was being written has one. One behind a starved `chmod` stands for them all."""
    lab.up(mounts=3)
    os.write(log := os.open(path := lab.path(0, "log"), os.O_RDWR | os.O_CREAT), b"record")
    os.fsync(log)
    with starved_after(lab, lambda: os.fchmod(log, 0o600), locked=path):
        lab.crash("mount-0")
        time.sleep(WATCHED_SECONDS)
        is_taken_for_dead = "now wait for it" in lab.log("mount-0")
        expect(not is_taken_for_dead, "the supervisor takes its serving process for dead")


def test_a_successor_that_is_slow_to_join_inflates_no_size(lab: Lab) -> None:
    shards = upgrade_with_many_open_files(lab)
    throttle_meta(lab)
    end = time.monotonic() + WATCHED_SECONDS
    while time.monotonic() < end:
        expect(not any(map(remembered_size, shards[::100])), "the sizes of a healthy host are inflated")
        time.sleep(0.05)


def test_a_successor_that_cannot_join_inflates_no_size_while_the_old_lease_lasts(lab: Lab) -> None:
    lab.up(mounts=1)
    write_file(lab.path(0, "log"), b"record")
    log = os.open(lab.path(0, "log"), os.O_RDWR | os.O_APPEND)
    cut_at = time.monotonic()
    lab.do("cut", "mount-0")
    lab.each("crash", "mount-0")
    wait_until(lambda: remembered_size(log) != len(b"record"), "the size is inflated")
    took = time.monotonic() - cut_at
    expect(took > MIN_SECONDS_TO_INFLATION, f"the size is inflated {took:.1f} s into a lease of 10 s")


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
        mappings = [Mapping(os.open(lab.path(0, name), os.O_RDWR), 3) for name in modified]

        def modify() -> None:
            for mapping in mappings:
                mapping.store(0, b"x")

        for mapping in mappings:
            mapping.load(0, 1)
        return modify

    def load() -> Callable[[], bytes]:
        mapping = Mapping(os.open(lab.path(0, "read"), os.O_RDONLY), 3, writable=False)
        mapping.load(0, 3)
        return lambda: mapping.load(0, 3)

    lab.up()
    modified = [f"modified-{number}" for number in range(32)]
    for name in [*modified, "read"]:
        write_file(lab.path(0, name), b"old")
    write_file(lab.path(1, "unread"), bytes(PAGE))
    storer, reader = Worker(store), Worker(load)
    unread = os.open(lab.path(0, "unread"), os.O_RDONLY)
    device = os.fstat(unread).st_dev
    connection = lab.scratch / "connections" / str(os.major(device) << 20 | os.minor(device))
    lab.do("cut", "mount-0")
    # A stalled read takes the only place in the kernel's queue, so no write-back ends before the cut does.
    (connection / "max_background").write_text("1")
    in_thread(lambda: AsyncIo.read(unread, PAGE, 0).wait()).settle()
    assert storer.ask() is None
    write_file(lab.path(1, "read"), b"new")
    found = reader.ask(seconds=1)
    expect(found is HUNG, f"after another host's synced write, a load gives {found!r}")
    wait_until(lambda: len(sleeps_of_drops(lab)) >= len(modified), "every file's drop has begun")
    before = sleeps_of_drops(lab)
    time.sleep(1)
    sleeps = sum(count - before.get(thread, count) for thread, count in sleeps_of_drops(lab).items())
    expect(sleeps < 10 * len(modified), f"the drops wake {sleeps} times a second")
    lab.do("heal", "mount-0")
    expect(reader.answer() == b"new", "the load does not give the new bytes")
