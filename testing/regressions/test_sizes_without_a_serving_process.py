"""The supervisor inflates remembered sizes while no serving process runs, and no program sees that size."""

import fcntl
import os
import signal

import pytest
from harness import AsyncIo, Lab, expect, in_process, in_thread, read_file, wait_until, write_file


@pytest.mark.parametrize("is_waiting_already", [False, True])
@pytest.mark.parametrize("call", ["lseek", "chmod", "append", "unmarked append"])
def test_no_call_takes_up_the_size_that_the_supervisor_has_inflated(
    lab: Lab, call: str, is_waiting_already: bool
) -> None:
    def make() -> int:
        if call == "chmod":
            os.fchmod(ours, 0o600)
        if "append" not in call:
            return os.lseek(ours, 0, os.SEEK_END)
        os.pwritev(ours, [b"c"], -1, os.RWF_APPEND)
        return os.lseek(ours, 0, os.SEEK_CUR)

    lab.up()
    here, there = lab.paths("file")
    write_file(there, b"a")
    ours = os.open(here, os.O_RDWR | (os.O_APPEND if call == "append" else 0))
    reader = os.open(here, os.O_RDONLY | os.O_DIRECT)
    fcntl.flock(ours, fcntl.LOCK_EX)
    lab.signal(signal.SIGSTOP, "mount-0")
    made = in_thread(make).settle() if is_waiting_already else None
    write_file(there, b"b", 1)
    read = in_thread(lambda: AsyncIo.read(reader, 1, 1).wait()).settle()
    made = made or in_thread(make).settle()
    lab.signal(signal.SIGCONT, "mount-0")
    expect(read.result() == 1, "the read ends at the old size")
    position, expected = made.result(), b"abc" if "append" in call else b"ab"
    # An append that began first has its position from before the other host's write.
    right = len(expected) - ("append" in call and is_waiting_already)
    expect(position == right, f"the position is {position}")
    expect(os.stat(there).st_size == len(expected) and read_file(there) == expected, "a write is misplaced")


def test_a_serving_process_that_keeps_crashing_causes_no_false_end_of_file(lab: Lab) -> None:
    def read_when_told() -> int:
        reader = os.open(here, os.O_RDONLY | os.O_DIRECT)
        opened.touch()
        wait_until(told.exists, "the file has grown", seconds=120)
        return AsyncIo.read(reader, 1, 1).wait()

    lab.up()
    (here, there), opened, told = lab.paths("file"), lab.scratch / "opened", lab.scratch / "told"
    write_file(there, b"a")
    read = in_process(read_when_told)
    wait_until(opened.exists, "the file is open")
    lab.signal(signal.SIGSTOP, "mount-0")
    write = in_thread(write_file, there, b"b", 1)
    supervisor = lab.supervisor("mount-0")

    def kill_serving_process() -> None:
        with open(f"/proc/{supervisor}/task/{supervisor}/children") as children:
            for child in children.read().split():
                try:
                    if b"CATENA_SERVING_PROCESS=" in read_file(f"/proc/{child}/environ", 0, 1 << 20):
                        os.kill(int(child), signal.SIGKILL)
                except (FileNotFoundError, ProcessLookupError):
                    pass

    while not write.has_ended(0.001):
        kill_serving_process()
    told.touch()
    for _ in range(300):
        read.has_ended(0.001)
        kill_serving_process()
    expect(read.result() == 1, "the read ends at the old size")
