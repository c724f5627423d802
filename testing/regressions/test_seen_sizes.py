"""Once a call has depended on a file's new size, no later call on any host ends at the old size."""

import os
import signal
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import (
    MIB,
    PAGE,
    Lab,
    checked,
    expect,
    freeze,
    in_process,
    in_thread,
    known_issue,
    libc,
    read_file,
    summary,
    wait_until,
    write_file,
)
from harness.reads import Reader, remembered_size
from test_lowered_sizes import unread_bytes


def read_beside_unannounced_growth(lab: Lab, host: int, call: Callable[[int], object]) -> bytes:
    """Makes `call` through a descriptor of host 0, while a write of the third and fourth pages has not
    returned. Then reads the fourth on `host`.

    The frozen host only keeps meta from starting the next round of notices."""

    def call_and_read() -> bytes:
        call(ours)
        return reader.read("io_submit", 3 * PAGE, PAGE)

    lab.up(mounts=5)
    lab.path(1, "tree").mkdir()
    paths = lab.paths("tree/file")
    write_file(paths[1], b"a" * PAGE)
    first, second = (os.open(paths[writer], os.O_WRONLY) for writer in (1, 2))
    os.pwrite(first, b"a", 0)
    ours, reader = os.open(paths[0], os.O_WRONLY), Reader(paths[host])
    os.open(paths[3], os.O_RDONLY)
    freeze(lab.pid("mount-3"))
    in_thread(os.pwrite, first, b"b" * PAGE, PAGE)
    wait_until(lambda: remembered_size(reader.descriptor) == 2 * PAGE, "the first round has begun")
    write = in_thread(os.pwrite, second, b"c" * 2 * PAGE, 2 * PAGE).settle(1)
    calls = in_thread(call_and_read)
    calls.has_ended(2)  # The call may wait for the frozen host.
    lab.signal(signal.SIGCONT, "mount-3")
    write.result()
    return calls.result()


@pytest.mark.parametrize("mode", [0x11, 0x03], ids=["ZERO_RANGE", "PUNCH_HOLE"])
@pytest.mark.parametrize("host", [0, 4], ids=["same host", "other host"])
def test_after_part_of_a_write_has_been_zeroed_its_rest_can_be_read(lab: Lab, mode: int, host: int) -> None:
    found = read_beside_unannounced_growth(
        lab, host, lambda file: checked(libc.fallocate(file, mode, 2 * PAGE, PAGE))
    )
    came_first = read_file(lab.path(1, "tree/file"), 2 * PAGE, 1) == b"c"
    expect(came_first or found == b"c" * PAGE, f"of the rest of the write, a read gives {summary(found)}")


def test_what_a_snapshot_holds_can_be_read_on_every_host(lab: Lab) -> None:
    found = read_beside_unannounced_growth(
        lab, 4, lambda _: lab.catena("snapshot", "create", lab.path(0, "tree"), "taken")
    )
    held = read_file(lab.path(1, "tree/.snapshots/taken/file"), 3 * PAGE)
    expect(
        not held or found == held, f"of a write that the snapshot holds, a later read gives {summary(found)}"
    )


def test_after_part_of_a_record_has_been_replaced_its_rest_can_be_read(lab: Lab) -> None:
    """The appender is frozen while meta has its record, so the follower hears of it only after 100 ms."""
    lab.up()
    late_writes = 0
    for turn in range(50):
        here, there = lab.paths(f"file-{turn}")
        log = os.open(there, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        ours, reader = os.open(here, os.O_WRONLY), Reader(here)
        for _ in range(4):  # The two hosts then share the file.
            os.write(log, b"a")
            os.pwrite(ours, b"a", 0)
        os.fsync(log)
        freeze(lab.pid("meta-0"))
        append = in_thread(os.write, log, b"c" * 2 * PAGE).settle(0.05)
        freeze(lab.pid("mount-1"))
        lab.signal(signal.SIGCONT, "meta-0")
        time.sleep(0.01 * (turn % 5 + 1))
        os.pwrite(ours, b"o", 5)
        found = reader.read("io_submit", PAGE, PAGE)
        lab.signal(signal.SIGCONT, "mount-1")
        append.result()
        if read_file(there, 4, 3) == b"coc":
            late_writes += 1
            expect(found == b"c" * PAGE, f"of the rest of the record, a read gives {summary(found)}")
        if late_writes == 3:
            break
    assert late_writes > 0


def test_a_size_that_another_host_has_seen_is_inside_the_file_on_its_owner(lab: Lab) -> None:
    """The kernel counts a write only once the writer has had a core again."""

    def spin() -> None:
        os.sched_setaffinity(0, {core})
        while True:
            pass

    def grow(descriptor: int) -> None:
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        os.sched_setaffinity(0, {core})
        os.pwrite(descriptor, b"b", 1)

    lab.up()
    core = max(os.sched_getaffinity(0))
    spinner = in_process(spin)
    for turn in range(4):
        here, there = lab.paths(f"file-{turn}")
        ours = os.open(here, os.O_RDWR | os.O_CREAT)
        os.write(ours, b"a")
        growth = in_process(grow, ours)
        while os.stat(there).st_size < 2:
            pass
        size = remembered_size(ours)
        growth.result()
        expect(size == 2, f"in round {turn} another host has seen 2 bytes, and the owner's kernel has {size}")
    spinner.kill()


def test_a_truncate_whose_answer_a_recall_overtakes_waits_for_a_new_follower(lab: Lab) -> None:
    """Host 1 learns only from that answer that host 0 follows. Host 2 holds the truncates up at meta."""
    lab.up(mounts=4)
    truncated, followed, changed = [], [], []
    for number in range(16):
        paths = lab.paths(f"file-{number}")
        owner = os.open(paths[2], os.O_WRONLY | os.O_CREAT)
        truncated.append(os.open(paths[1], os.O_WRONLY))
        os.ftruncate(truncated[-1], 10)
        followed.append(os.open(paths[0], os.O_RDONLY))
        changed.append(os.open(paths[3], os.O_WRONLY))
        os.fchmod(owner, 0o600)
        os.pwrite(owner, b"b", 0)  # The other hosts now have no lease left.
    freeze(lab.pid("mount-0"), lab.pid("mount-2"))
    truncates = [in_thread(os.ftruncate, file, 2 * PAGE) for file in truncated]
    truncates[-1].settle(0.5)
    freeze(lab.pid("mount-1"))
    lab.signal(signal.SIGCONT, "mount-2")
    time.sleep(0.3)
    [in_thread(os.pwrite, file, b"c", 0) for file in changed][-1].settle(0.5)
    # The threads that wait for the answers come last.
    for thread in Path(f"/proc/{lab.pid('mount-1')}/task").iterdir():
        os.sched_setaffinity(int(thread.name), {max(os.sched_getaffinity(0))})
        if (thread / "comm").read_text().startswith("fuse"):
            os.sched_setscheduler(int(thread.name), os.SCHED_IDLE, os.sched_param(0))
    lab.signal(signal.SIGCONT, "mount-1")
    truncates[-1].has_ended(1)
    sizes = [
        remembered_size(file) for file, call in zip(followed, truncates, strict=True) if call.has_ended()
    ]
    lab.signal(signal.SIGCONT, "mount-0")
    for call in truncates:
        call.result()
    expect(all(size >= 2 * PAGE for size in sizes), f"after the truncates, the follower's kernel has {sizes}")


def test_a_copy_that_growth_overtakes_is_short_and_the_next_goes_on(lab: Lab) -> None:
    """A kernel limit: it shortens the copy to the old size before it sends the request."""
    lab.up()
    (here, there), chunk = lab.paths("file"), 4 * MIB
    theirs, start = os.open(there, os.O_WRONLY | os.O_CREAT), chunk - PAGE
    os.pwrite(theirs, b"a" * 2 * PAGE, start)
    source, target = os.open(here, os.O_RDONLY), os.open(lab.path(0, "copy"), os.O_RDWR | os.O_CREAT)
    os.pwrite(theirs, b"a", start)  # Host 0 then has no lease, for which the growth would wait.
    freeze(lab.pid("mount-0"))
    copy = in_thread(os.copy_file_range, source, target, MIB, start, 0).settle()
    growth = in_thread(os.pwrite, theirs, b"b" * 2 * PAGE, chunk).settle()
    lab.signal(signal.SIGCONT, "mount-0")
    count, _ = copy.result(), growth.result()
    assert count == PAGE
    assert os.copy_file_range(source, target, MIB, start + count, count) == 2 * PAGE
    assert os.pread(target, MIB, 0) == b"a" * PAGE + b"b" * 2 * PAGE


def test_an_lseek_that_a_raise_overtakes_waits_until_other_hosts_have_that_size(lab: Lab) -> None:
    """Host 2 holds up the first round of notices, and host 1 the second."""
    lab.up(mounts=5)
    paths = lab.paths("log")
    write_file(paths[0], b"")
    first, second = (os.open(path, os.O_WRONLY | os.O_APPEND) for path in paths[3:])
    ours, theirs, _ = (os.open(path, os.O_RDONLY) for path in paths[:3])
    for log in first, second, first, second:  # The two hosts then share the file.
        os.write(log, b"a")
    freeze(lab.pid("mount-2"))
    in_thread(os.write, first, b"b")
    wait_until(lambda: remembered_size(theirs) >= 5, "the first round has begun")
    seek = in_thread(os.lseek, ours, 0, os.SEEK_END).settle(0.5)
    freeze(lab.pid("mount-1"))
    in_thread(os.write, second, b"c").settle(0.5)
    in_thread(os.fstat, ours).settle(0.5)
    lab.signal(signal.SIGCONT, "mount-2")
    if not seek.has_ended(2):
        lab.signal(signal.SIGCONT, "mount-1")
    size, reached = seek.result(), remembered_size(theirs)
    expect(reached >= size, f"`lseek` gives {size}, and another host's reads end at {reached}")


# The caller of an `lseek` must get no core for 250 ms after its answer.
@known_issue("seek-shows-a-size-before-other-hosts-have-it", sometimes=True)
def test_sendfile_reaches_the_end_that_another_hosts_lseek_has_given(lab: Lab) -> None:
    def append_for_ever(host: int) -> None:
        log = os.open(paths[host], os.O_WRONLY | os.O_APPEND)
        while True:
            os.write(log, b"line\n")

    lab.up(mounts=6)
    paths, sink = lab.paths("log"), os.memfd_create("sink")
    write_file(paths[0], b"header\n")
    for host in range(2, 6):
        in_process(append_for_ever, host)
    ours, theirs = (os.open(path, os.O_RDONLY) for path in paths[:2])
    end = time.monotonic() + 10
    while time.monotonic() < end:
        size = os.lseek(ours, 0, os.SEEK_END)
        # Most rounds need no read.
        is_reached = remembered_size(theirs) >= size or os.sendfile(sink, theirs, size - 1, 1) == 1
        expect(is_reached, f"the file ends before {size}")


# The writer may have published its size by the time that it is killed.
@known_issue("fionread-shows-a-buffered-size", sometimes=True)
def test_fionread_shows_no_size_that_a_writers_death_takes_back(lab: Lab) -> None:
    lab.up(mounts=3)
    paths = lab.paths("checkpoint")
    write_file(paths[0], b"")
    reader = os.open(paths[0], os.O_RDONLY)
    for host in 1, 2:
        file = os.open(paths[host], os.O_WRONLY)
        for step in range(18):
            os.pwrite(file, b"x" * MIB, (32 * (host - 1) + step) * MIB)
    seen = unread_bytes(reader)
    lab.kill("mount-2")
    size = paths[0].stat().st_size
    expect(size >= seen, f"a reader saw {seen} bytes, and the file has {size}")
