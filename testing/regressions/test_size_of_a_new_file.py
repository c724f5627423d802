"""Linux 6.12 applies a new file's size whenever its creator next runs. `make test-kernels` runs this."""

import mmap
import os
import signal
import time

from harness import AsyncIo, Lab, expect, in_process, in_thread, wait_until, write_file

MAX_STARVED_SECONDS = 20


def test_a_creator_that_waits_for_a_core_does_not_take_a_later_size_back(lab: Lab) -> None:
    def run_on_the_core(priority: int) -> None:
        """The kernel lets ordinary threads past a real-time one now and then, but none of lower priority."""
        os.sched_setaffinity(0, {core})
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(priority))

    def create() -> None:
        run_on_the_core(1)
        # An `open` checks a permission afterwards, which gives the kernel the true size again.
        os.mknod(lab.path(0, "old/file"))

    def take_the_core() -> None:
        run_on_the_core(2)
        is_starving[0], end = True, time.monotonic() + MAX_STARVED_SECONDS
        while is_starving[0] and time.monotonic() < end:
            pass

    cores, is_starving = os.sched_getaffinity(0), mmap.mmap(-1, 1)
    core = max(cores)
    os.sched_setaffinity(0, cores - {core} or cores)
    lab.up()
    for directory in "old", "new":
        lab.path(0, directory).mkdir()
    time.sleep(1.5)
    # With the directory's lease, only the creation itself needs meta.
    assert lab.path(0).is_dir() and lab.path(0, "old").is_dir() and not lab.path(0, "old/file").exists()
    lab.signal(signal.SIGSTOP, "meta-0")
    creator = in_process(create).settle(0.2)
    spinner = in_process(take_the_core)
    wait_until(lambda: is_starving[0], "the creator's core is taken")
    lab.signal(signal.SIGCONT, "meta-0")
    wait_until(lab.path(1, "old/file").exists, "the file has been created")
    os.rename(lab.path(1, "old/file"), lab.path(1, "new/file"))
    write_file(lab.path(1, "new/file"), b"a", 0)
    opening = in_thread(os.open, lab.path(0, "new/file"), os.O_RDONLY | os.O_DIRECT).settle(0.3)
    is_starving[0] = False
    spinner.result()
    creator.result()
    count = AsyncIo.read(opening.result(), 1, 0).wait()
    expect(count == 1, "the read ends at the size with which the file was created")
