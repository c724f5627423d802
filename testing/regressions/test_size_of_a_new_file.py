"""The kernel applies a new file's size whenever its creator next runs."""

import os
import signal
import time

from harness import AsyncIo, Lab, expect, in_process, in_thread, wait_until, write_file


def test_a_creator_that_waits_for_a_core_does_not_take_a_later_size_back(lab: Lab) -> None:
    def create() -> None:
        os.sched_setaffinity(0, {core})
        os.open(lab.path(0, "old/file"), os.O_WRONLY | os.O_CREAT | os.O_EXCL)

    def take_the_core() -> None:
        os.sched_setaffinity(0, {core})
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        os.write(has_core[1], b"x")
        end = time.monotonic() + 0.7
        while time.monotonic() < end:
            pass

    cores, has_core = os.sched_getaffinity(0), os.pipe()
    core = max(cores)
    os.sched_setaffinity(0, cores - {core} or cores)
    lab.up()
    for directory in "old", "new":
        lab.path(0, directory).mkdir()
    time.sleep(1.5)
    # With the directory's lease, only the creation itself needs meta.
    assert not lab.path(0, "old/file").exists()
    lab.signal(signal.SIGSTOP, "meta-0")
    creator = in_process(create).settle(0.2)
    spinner = in_process(take_the_core)
    os.read(has_core[0], 1)
    lab.signal(signal.SIGCONT, "meta-0")
    wait_until(lab.path(1, "old/file").exists, "the file has been created")
    os.rename(lab.path(1, "old/file"), lab.path(1, "new/file"))
    write_file(lab.path(1, "new/file"), b"a", 0)
    reader = in_thread(os.open, lab.path(0, "new/file"), os.O_RDONLY | os.O_DIRECT).result()
    spinner.result()
    creator.result()
    expect(
        AsyncIo.read(reader, 1, 0).wait() == 1, "the read ends at the size with which the file was created"
    )
