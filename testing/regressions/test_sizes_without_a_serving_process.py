"""The supervisor inflates remembered sizes while no serving process runs, and no program sees that size."""

import contextlib
import ctypes
import os
import resource
import signal
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from harness import (
    HUNG,
    PAGE,
    AsyncIo,
    Lab,
    Mapping,
    checked,
    expect,
    in_process,
    in_thread,
    known_issue,
    libc,
    read_file,
    wait_until,
    write_file,
)
from harness.lab import freeze
from harness.reads import Reader, remembered_size
from harness.starving import main_thread_stopped, starved_after
from harness.workers import Worker

INFLATED_SIZE = 1 << 62


def append(descriptor: int) -> int:
    """Appends one byte, and returns the position. Unlike Python's calls, this does not hide an EINTR."""
    record = ctypes.create_string_buffer(b"c")
    vector = (ctypes.c_long * 2)(ctypes.addressof(record), 1)
    checked(libc.pwritev2(descriptor, vector, 1, ctypes.c_long(-1), os.RWF_APPEND))
    return os.lseek(descriptor, 0, os.SEEK_CUR)


def seek(descriptor: int) -> int:
    return os.lseek(descriptor, 0, os.SEEK_END)


def chmod_and_seek(descriptor: int) -> int:
    os.fchmod(descriptor, 0o600)
    return seek(descriptor)


def serving_processes(supervisor: int) -> Iterator[int]:
    for child in Path(f"/proc/{supervisor}/task/{supervisor}/children").read_text().split():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if b"CATENA_SERVING_PROCESS=" in read_file(f"/proc/{child}/environ", 0, 1 << 20):
                yield int(child)


def extend_on_the_other_host(lab: Lab, names: list[str]) -> None:
    for write in [in_thread(write_file, lab.path(1, name), b"b", 1) for name in names]:
        write.result(60)


@pytest.mark.parametrize("is_waiting_already", [False, True])
def test_no_call_takes_up_the_size_that_the_supervisor_has_inflated(
    lab: Lab, is_waiting_already: bool
) -> None:
    calls: dict[str, tuple[Callable[[int], int], int]] = {
        "lseek": (seek, os.O_RDONLY),
        "chmod": (chmod_and_seek, os.O_RDONLY),
        "append": (append, os.O_WRONLY | os.O_APPEND),
        "unmarked-append": (append, os.O_RDWR),
    }
    lab.up()
    for name in calls:
        write_file(lab.path(1, name), b"a")
    ours = {name: os.open(lab.path(0, name), flags) for name, (_, flags) in calls.items()}
    readers = [os.open(lab.path(0, name), os.O_RDONLY | os.O_DIRECT) for name in calls]
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 50, resource.RLIM_INFINITY))

    def begin() -> dict[str, object]:
        return {name: in_thread(call, ours[name]).settle(0.1) for name, (call, _) in calls.items()}

    lab.signal(signal.SIGSTOP, "mount-0")
    made = begin() if is_waiting_already else None
    extend_on_the_other_host(lab, list(calls))
    reads = [in_thread(lambda it=reader: AsyncIo.read(it, 1, 1).wait()).settle(0.1) for reader in readers]
    made = made or begin()
    lab.signal(signal.SIGCONT, "mount-0")
    expect((counts := [read.outcome(60) for read in reads]) == [1] * 4, f"reads at the old end give {counts}")
    for name, call in made.items():
        position, contents = call.outcome(60), b"abc" if "append" in name else b"ab"
        # An append that began first has its position from before the other host's write.
        right = len(contents) - ("append" in name and is_waiting_already)
        expect(position == right, f"the position after the {name} is {position!r}")
        expect(os.stat(lab.path(1, name)).st_size == len(contents), f"the {name} has changed the size")
        expect(read_file(lab.path(1, name)) == contents, f"the {name} is misplaced")


@known_issue("append-is-refused-after-crashes-in-a-partition", sometimes=True)
def test_an_append_behind_another_call_gets_the_true_size_when_the_process_wakes(lab: Lab) -> None:
    """Each earlier call waits for meta with the inode lock, so the append is ahead of the supervisor."""
    earlier_calls: dict[str, Callable[[str], object]] = {
        "rename": lambda path: os.rename(path, f"{path}.1"),
        "unlink": os.unlink,
        "link": lambda path: os.link(path, f"{path}.1"),
        "setxattr": lambda path: os.setxattr(path, "user.name", b"value"),
    }
    lab.up()
    paths = {name: lab.path(0, f"{name}/log") for name in earlier_calls}
    for path in paths.values():
        path.parent.mkdir()
        write_file(path, b"ab")
    logs = {name: os.open(path, os.O_RDWR) for name, path in paths.items()}
    for path in paths.values():
        # The mount has then yet to see that the kernel has acted on this answer.
        path.chmod(0o600)
        path.stat()
    lab.signal(signal.SIGSTOP, "meta-0")
    earlier = [in_thread(call, paths[name]).settle(0.1) for name, call in earlier_calls.items()]
    appends = {name: in_thread(append, log).settle(0.1) for name, log in logs.items()}
    lab.signal(signal.SIGSTOP, "mount-0")
    lab.signal(signal.SIGCONT, "meta-0")
    wait_until(lambda: min(map(remembered_size, logs.values())) >= INFLATED_SIZE, "the sizes are inflated")
    lab.signal(signal.SIGCONT, "mount-0")
    positions = {name: call.outcome(60) for name, call in appends.items()}
    assert all(it == 3 or isinstance(it, InterruptedError) for it in positions.values()), positions
    assert all(call.has_ended(30) for call in earlier)
    expect(set(positions.values()) == {3}, f"behind each earlier call, the position is {positions}")


@pytest.mark.parametrize("event", ["nothing", "remount", "new supervisor"])
def test_every_way_to_read_waits_for_a_frozen_serving_process(lab: Lab, event: str) -> None:
    lab.up()
    for way in Reader.WAYS:
        write_file(lab.path(1, way), b"a")
    readers = {way: Reader(lab.path(0, way)) for way in Reader.WAYS if way != "load"}
    if event == "remount":
        lab.catena("remount", lab.path(0))
    elif event == "new supervisor":
        os.kill(lab.supervisor("mount-0"), signal.SIGKILL)
        wait_until(lambda: "is now the mount's supervisor" in lab.log("mount-0"), "another has taken over")
    # The kernel then has the last page, whose rest is zeros.
    assert {reader.read(way, 0, 1) for way, reader in readers.items()} == {b"a"}
    lab.signal(signal.SIGSTOP, "mount-0")
    extend_on_the_other_host(lab, list(readers))
    reads = {way: in_thread(reader.read, way, 1, 100).settle(0.1) for way, reader in readers.items()}
    lab.signal(signal.SIGCONT, "mount-0")
    found = {way: read.outcome(60) for way, read in reads.items()}
    expect(set(found.values()) == {b"b"}, f"the reads at the old end give {found}")
    wait_until(
        lambda: {remembered_size(it.descriptor) for it in readers.values()} == {2}, "the sizes are lowered"
    )


@pytest.mark.parametrize("fault", ["freeze", "cut"])
def test_a_caller_without_a_core_causes_no_false_end_of_file(lab: Lab, fault: str) -> None:
    """The size cannot be inflated until that caller has acted on its answer."""

    def prepare() -> Callable[[], int]:
        reader = os.open(here, os.O_RDONLY | os.O_DIRECT)
        return lambda: AsyncIo.read(reader, 1, 1).wait()

    def prepare_write() -> Callable[[], int]:
        """It keeps the inode lock in that caller's place, while its buffer is in a frozen mount."""
        buffer = Mapping(os.open(lab.path(2, "buffer"), os.O_RDONLY), PAGE, writable=False)
        ours = os.open(here, os.O_WRONLY)
        return lambda: libc.pwrite(ours, buffer.address, 1, 0)

    lab.up(mounts=3)
    here, there, _ = lab.paths("file")
    write_file(there, b"a")
    write_file(lab.path(1, "buffer"), b"a")
    reader, writer = Worker(prepare), Worker(prepare_write)
    with starved_after(lab, lambda: os.chmod(here, 0o600)):
        if fault == "cut":
            lab.signal(signal.SIGSTOP, "mount-2")
            writer.ask(seconds=0)
            writer.process.settle()
            lab.do("cut", "mount-0")
        else:
            lab.signal(signal.SIGSTOP, "mount-0")
        write_file(there, b"b", 1)
        found = reader.ask(seconds=1)
    expect(found is HUNG, f"after another host's synced write, a read at the old end gives {found!r}")
    lab.signal(signal.SIGCONT, "mount-0", "mount-2")
    if fault == "cut":
        lab.do("heal", "mount-0")
    expect((found := reader.answer()) == 1, f"once the fault is over, that read gives {found!r}")


def test_a_busy_process_that_is_frozen_gives_no_program_the_inflated_size(lab: Lab) -> None:
    """Some answers have been decided on, and have not been sent, when the process stops."""

    def repeat(call: Callable[[], int]) -> set[int]:
        found = set()
        while time.monotonic() < end[0]:
            found.add(call())
        return found

    lab.up()
    names, end = [f"file-{number}" for number in range(32)], [float("inf")]
    for name in names:
        write_file(lab.path(1, name), b"a")
    descriptors = [os.open(lab.path(0, name), os.O_RDONLY) for name in names]
    loops = [in_thread(repeat, lambda it=descriptor: seek(it)) for descriptor in descriptors]
    time.sleep(0.5)
    lab.signal(signal.SIGSTOP, "mount-0")
    wait_until(lambda: min(map(remembered_size, descriptors)) >= INFLATED_SIZE, "the sizes are inflated")
    lab.signal(signal.SIGCONT, "mount-0")
    end[0] = time.monotonic() + 1
    found = [loop.outcome(60) for loop in loops]
    expect(all(it == {1} for it in found), f"lseek gives {[it for it in found if it != {1}]}")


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
        for process in serving_processes(supervisor):
            with contextlib.suppress(ProcessLookupError):
                os.kill(process, signal.SIGKILL)

    while not write.has_ended(0.001):
        kill_serving_process()
    told.touch()
    for _ in range(300):
        read.has_ended(0.001)
        kill_serving_process()
    expect(read.result() == 1, "the read ends at the old size")


def test_a_slow_handover_inflates_no_size_while_the_hosts_lease_lasts(lab: Lab) -> None:
    """The old process outlives its sessions by a moment, and its successor then gets no core for a second."""
    lab.up()
    write_file(lab.path(1, "file"), b"a")
    reader = os.open(lab.path(0, "file"), os.O_RDONLY)
    old, supervisor = lab.pid("mount-0"), lab.supervisor("mount-0")

    def remount() -> None:
        lab.spawn(lab.binary, "remount", lab.path(0))

    with main_thread_stopped(old, remount, when=lambda: "handed over" in lab.log("mount-0")):
        (successor,) = set(serving_processes(supervisor)) - {old}
        freeze(successor)
        time.sleep(0.3)
    time.sleep(1)
    expect((size := remembered_size(reader)) == 1, f"the kernel has been given a size of {size}")
    extend_on_the_other_host(lab, ["file"])
    expect(remembered_size(reader) >= 2, "the file has grown, and the kernel keeps its old size")
    os.kill(successor, signal.SIGCONT)
    assert os.pread(reader, 3, 0) == b"ab"
