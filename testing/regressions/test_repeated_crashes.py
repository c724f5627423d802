"""A serving process that keeps crashing during an outage costs its host no more than one crash does."""

import mmap
import os
import signal

from harness import PAGE, Lab, Mapping, expect, in_thread, write_file

PAGES = 1024


def test_crashes_during_an_outage_add_no_threads_to_the_supervisor(lab: Lab) -> None:
    def threads_after_crashes() -> int:
        for _ in range(3):
            lab.crash("mount-0")
        return len(os.listdir(f"/proc/{lab.supervisor('mount-0')}/task"))

    lab.up()
    here, there = lab.paths("array")
    write_file(there, b"a" * PAGES * PAGE)
    mapping = Mapping(os.open(here, os.O_RDONLY), PAGES * PAGE, writable=False)
    mapping.advise(mmap.MADV_RANDOM)
    lab.signal(signal.SIGSTOP, *lab.servers())
    offsets = [page * PAGE for page in [*range(0, PAGES, 100), PAGES - 1]]
    loads = [in_thread(mapping.load, offset, 1).settle() for offset in offsets]
    before, after = threads_after_crashes(), threads_after_crashes()
    expect(after < before + len(offsets), f"{before} threads have become {after}")

    lab.signal(signal.SIGCONT, *lab.servers())
    assert {load.result() for load in loads} == {b"a"}
    os.pwrite(os.open(there, os.O_WRONLY), b"b" * PAGES * PAGE, 0)
    expect({mapping.load(offset, 1) for offset in offsets} == {b"b"}, "a page is stale")
