"""A mount keeps its promises however many files its host has open."""

import os
import time

from harness import Lab, expect, in_thread
from harness.reads import remembered_size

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
