"""Page faults must not use up the threads that a mount keeps for dropping pages."""

import os
import random
import time
from collections.abc import Callable

from harness import HUNG, MIB, Lab, Mapping, attempt, expect, in_process, in_thread, write_file
from harness.workers import Worker
from test_short_of_resources import STACK_BYTES, refuse_threads


def test_a_busy_mapping_is_dropped_although_its_cut_off_mount_can_start_no_thread(lab: Lab) -> None:
    def keep_loading(mapping: Mapping, seed: int) -> None:
        chance = random.Random(seed)
        while True:
            mapping.load(chance.choice([*offsets, chance.randrange(size)]), 1)
            time.sleep(0.001)

    def prepare() -> Callable[[], list[object]]:
        mapping = Mapping(os.open(here, os.O_RDONLY), size, writable=False)
        assert {mapping.load(offset, 1) for offset in offsets} == {b"o"}
        for seed in range(4):
            in_process(keep_loading, mapping, seed)
        return lambda: [attempt(mapping.try_load, offset, 1, seconds=0.3) for offset in offsets]

    lab.up()
    lab.kill("mount-0")
    lab.do("start", "mount-0", environment={"RUST_MIN_STACK": str(STACK_BYTES)})
    (here, there), size = lab.paths("file"), 24 * MIB
    offsets = [start + within for start in range(0, size, 8 * MIB) for within in (0, 8 * MIB - 1)]
    write_file(there, b"o" * size)
    mapper = Worker(prepare)
    time.sleep(0.5)  # The mount starts its threads for these readers.
    in_thread(refuse_threads, lab.pid("mount-0"))
    lab.do("cut", "mount-0")
    write_file(there, b"n" * size, 0)
    found = mapper.ask(seconds=5)
    expect(found is HUNG or b"o" not in found, f"after another host's synced write, loads give {found}")
