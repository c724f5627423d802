"""A reader of a file that another host keeps writing gets its turn."""

import os
import resource

from harness import PAGE, Lab, Mapping, expect, in_process, wait_until, write_file

LOADS = 10


def test_a_load_that_waits_for_a_core_does_not_lose_its_page_again_and_again(lab: Lab) -> None:
    def write() -> None:
        file = os.open(there, os.O_WRONLY)
        while True:
            os.pwrite(file, os.urandom(8), 0)

    def compute() -> None:
        os.sched_setaffinity(0, {core})
        while True:
            pass

    def sleeps_of_loads() -> list[int]:
        def sleeps() -> int:
            before = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
            seen.add(mapping.load(0, 8))
            return resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw - before

        mapping, seen, counts = Mapping(os.open(here, os.O_RDONLY), PAGE, writable=False), set(), []
        os.sched_setaffinity(0, {core})
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        os.nice(17)
        wait_until(lambda: counts.append(sleeps()) or len(seen) >= LOADS, "the bytes change", seconds=150)
        return counts

    lab.up()
    (here, there), core = lab.paths("file"), max(os.sched_getaffinity(0))
    write_file(there, bytes(PAGE))
    for work in write, *[compute] * 6:
        in_process(work)
    found = in_process(sleeps_of_loads).result(180)
    expect(found.count(1) >= LOADS // 5, f"the loads have slept {[it for it in found if it]} times")
