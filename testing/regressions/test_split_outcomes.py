"""A split write has one outcome, and no part of an append replaces or cuts off another host's bytes."""

import contextlib
import errno
import mmap
import os
import random
import resource
import signal
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from harness import (
    KIB,
    MIB,
    PAGE,
    AsyncIo,
    Killed,
    Lab,
    calls_in_progress,
    checked,
    eventually,
    expect,
    in_process,
    in_thread,
    libc,
    metric,
    read_file,
    summary,
    wait_until,
    write_file,
)
from harness.calls import Call, Child
from harness.transfers import (
    MAP_32BIT,
    Ring,
    address,
    call_with_32_bits,
    require_32_bit_calls,
    transfer_with_32_bits,
)
from test_inspected_callers import write_through_ring
from test_split_calls import buffer_with_late_tail, up

LENGTH, THEIRS = 3 * MIB, b"t" * (5 * MIB + 1)
RECORD = b"n" * LENGTH
APPENDS = pytest.mark.parametrize(
    ("mode", "flags"), [(os.O_APPEND, 0), (0, os.RWF_APPEND)], ids=["O_APPEND", "RWF_APPEND"]
)


def open_outdated_log(lab: Lab, mode: int) -> int:
    """Host 0's kernel takes the log for empty, and has seen it longer. Host 1 has synced `THEIRS`."""
    descriptor = os.open(lab.path(0, "log"), os.O_WRONLY | os.O_CREAT | mode)
    os.ftruncate(descriptor, 100 * MIB)
    os.ftruncate(descriptor, 0)
    write_file(lab.path(1, "log"), THEIRS, 0)
    return descriptor


def expect_appended(lab: Lab, outcome: object, record: bytes = RECORD) -> None:
    found = read_file(lab.path(1, "log"))
    expect((outcome, found) == (len(record), THEIRS + record), f"{outcome!r} left {summary(found)}")


@contextlib.contextmanager
def showing(lab: Lab, path: str, shown: str | Path) -> Iterator[None]:
    """Has a file of `/proc` show this text, or another file."""
    if isinstance(shown, str):
        (lab.scratch / "shown").write_text(shown)
        shown = lab.scratch / "shown"
    lab.run("mount", "--bind", shown, path)
    yield
    lab.run("umount", "--lazy", path, check=False)


def test_a_ring_append_that_waits_for_single_pages_cuts_nothing_off(lab: Lab) -> None:
    up(lab, LENGTH, mounts=3)
    descriptor, ring = open_outdated_log(lab, os.O_APPEND), Ring()
    os.fstat(descriptor)
    os.write(os.open(lab.path(1, "log"), os.O_WRONLY | os.O_APPEND | os.O_SYNC), b"more")
    buffer = buffer_with_late_tail(lab, LENGTH)
    checked(libc.madvise(address(buffer), LENGTH, mmap.MADV_RANDOM))
    appending = in_thread(ring.call, Ring.WRITE, descriptor, address(buffer), LENGTH)
    appending.has_ended(2)
    lab.signal(signal.SIGCONT, "mount-2")
    outcome, found = appending.outcome(), read_file(lab.path(1, "log"))
    expect(found == THEIRS + b"more" + RECORD * (outcome == LENGTH), f"{outcome!r} left {summary(found)}")
    # An older kernel gives such a write to a worker, which sends one part at a time.
    expect(outcome in (LENGTH, -errno.EMSGSIZE), f"the append gives {outcome!r}")


@APPENDS
def test_an_asynchronous_append_waits_while_its_thread_seems_to_have_just_woken(
    lab: Lab, mode: int, flags: int
) -> None:
    up(lab, LENGTH, mounts=3)
    descriptor, buffer = open_outdated_log(lab, mode | os.O_DIRECT), buffer_with_late_tail(lab, LENGTH)
    lab.signal(signal.SIGSTOP, "mount-0")
    appending = in_thread(lambda: AsyncIo(AsyncIo.WRITE, descriptor, buffer, 0, flags).wait()).settle()
    with showing(lab, f"/proc/{appending.pid}/wchan", "0"):
        lab.signal(signal.SIGCONT, "mount-0")
        appending.has_ended(2)
    lab.signal(signal.SIGCONT, "mount-2")
    expect_appended(lab, appending.outcome())


@pytest.mark.parametrize(
    ("mode", "flags"),
    [(os.O_APPEND, 0), (0, os.RWF_APPEND), (0, 0)],
    ids=["O_APPEND", "RWF_APPEND", "overwrite"],
)
def test_a_crash_fails_the_parts_of_a_write_that_are_yet_to_come(lab: Lab, mode: int, flags: int) -> None:
    up(lab, LENGTH, mounts=3)
    descriptor, buffer = open_outdated_log(lab, mode | os.O_DIRECT), buffer_with_late_tail(lab, LENGTH)
    writing = in_thread(lambda: AsyncIo(AsyncIo.WRITE, descriptor, buffer, 0, flags).wait())
    wait_until(lambda: calls_in_progress(lab, "mount-0") == 2, "two parts have been received")
    for _ in range(2):
        lab.crash("mount-0")
        os.statvfs(lab.path(0))
    lab.signal(signal.SIGCONT, "mount-2")
    outcome, found = writing.outcome(60), read_file(lab.path(1, "log"))
    expect(
        (getattr(outcome, "errno", None), found) == (errno.EIO, THEIRS), f"{outcome!r} left {summary(found)}"
    )
    expect_appended(lab, AsyncIo.write(descriptor, RECORD, 0, os.RWF_APPEND).wait())


@APPENDS
def test_a_split_append_of_32_bits_goes_to_the_end(lab: Lab, mode: int, flags: int) -> None:
    require_32_bit_calls()
    up(lab, LENGTH)
    descriptor, buffer = open_outdated_log(lab, mode), mmap.mmap(-1, LENGTH, mmap.MAP_PRIVATE | MAP_32BIT)
    buffer[:] = RECORD
    expect_appended(
        lab, transfer_with_32_bits("pwritev2" if flags else "write", descriptor, buffer, 0, flags)
    )


@pytest.mark.parametrize("number", [93, 194], ids=["ftruncate", "ftruncate64"])
def test_a_truncate_of_32_bits_is_not_taken_for_the_kernels(lab: Lab, number: int) -> None:
    require_32_bit_calls()
    lab.up()
    outcome, found = call_with_32_bits(number, open_outdated_log(lab, 0), 0, 0), read_file(lab.path(1, "log"))
    expect((outcome, found) == (0, b""), f"{outcome} left {summary(found)}")


@APPENDS
def test_a_split_append_goes_to_the_end_although_its_descriptor_is_closed(
    lab: Lab, mode: int, flags: int
) -> None:
    up(lab, LENGTH)
    descriptor = open_outdated_log(lab, mode)
    lab.signal(signal.SIGSTOP, "mount-0")
    appending = in_thread(os.pwritev, descriptor, [RECORD], 0, flags).settle()
    in_thread(os.close, descriptor).settle()
    lab.signal(signal.SIGCONT, "mount-0")
    expect_appended(lab, appending.outcome())


@pytest.mark.parametrize("is_outdated", [False, True], ids=["current", "outdated"])
def test_a_split_append_that_cannot_be_found_stores_what_it_counts(lab: Lab, is_outdated: bool) -> None:
    up(lab, LENGTH)
    descriptor = open_outdated_log(lab, os.O_APPEND)
    if not is_outdated:
        os.fstat(descriptor)
    lab.signal(signal.SIGSTOP, "mount-0")
    appending = in_thread(os.write, descriptor, RECORD).settle()
    with showing(lab, f"/proc/{appending.pid}/syscall", "-1 0x0 0x0\n"):
        lab.signal(signal.SIGCONT, "mount-0")
        count = appending.result()
    expect_appended(lab, count, RECORD[:count] if is_outdated else RECORD)


@pytest.mark.parametrize(
    ("call", "mode"),
    [
        ("io_submit", os.O_APPEND),
        ("io_submit", 0),
        ("ring", os.O_APPEND),
        ("ring", 0),
    ],
)
def test_an_asynchronous_writer_that_is_killed_while_it_waits_for_its_buffer_leaves_nothing(
    lab: Lab, call: str, mode: int
) -> None:
    def write(buffer: mmap.mmap) -> int:
        if call == "io_submit":
            return AsyncIo(AsyncIo.WRITE, descriptor, buffer, 0).wait()
        return Ring().call(Ring.WRITE, descriptor, address(buffer), len(buffer), options=Ring.BY_WORKER)

    if call == "ring" and not Ring.is_allowed():
        pytest.skip("io_uring is not allowed")
    lab.up(mounts=3)
    here, there, _ = lab.paths("file")
    write_file(here, THEIRS)
    descriptor = os.open(here, os.O_WRONLY | os.O_DIRECT | mode)
    for resident_bytes, number in [
        (PAGE, signal.SIGKILL),
        (64 * KIB, signal.SIGTERM),
        (2 * MIB, signal.SIGKILL),
    ]:
        buffer = buffer_with_late_tail(lab, resident_bytes + MIB)
        writer = in_process(write, buffer).settle()
        writer.kill(number)
        writer.has_ended(2)
        lab.signal(signal.SIGCONT, "mount-2")
        assert isinstance(writer.outcome(), Killed)
        expect((found := read_file(there)) == THEIRS, f"the writer left {summary(found)}")


@pytest.mark.parametrize("mode", [os.O_APPEND, 0], ids=["append", "overwrite"])
def test_a_worker_that_is_killed_while_it_writes_inherited_memory_leaves_all_or_nothing(
    lab: Lab, mode: int
) -> None:
    def write() -> None:
        descriptor = os.open(path, os.O_WRONLY | mode)
        signal.signal(signal.SIGALRM, signal.SIG_DFL)
        signal.setitimer(signal.ITIMER_REAL, seconds)
        os.write(descriptor, RECORD)

    lab.up(mounts=1)
    path, before, choices = lab.path(0, "file"), b"o" * 100 * (mode == 0), random.Random(1)
    for _ in range(300):
        write_file(path, before)
        seconds = choices.uniform(2e-5, 2e-4)
        in_process(write).outcome()
        expect((found := read_file(path)) in (before, RECORD), f"the worker left {summary(found)}")


def append_until_stored(lab: Lab) -> Child:
    """Starts a `write`. Its record is stored, and its first part is answered once mount 2 gets SIGCONT."""
    lab.up("--syncfs=false", "--flag=mount=--max-request-kib=1024", mounts=3)
    descriptor = open_outdated_log(lab, os.O_APPEND)
    in_process(lambda: (os.open(lab.path(2, "log"), os.O_RDONLY), signal.pause())).settle()
    lab.signal(signal.SIGSTOP, "mount-2")
    # After the read, the caller's count of calls is not zero.
    appending = in_process(lambda: read_file("/proc/self/io") and os.write(descriptor, RECORD))
    wait_until(lambda: os.stat(lab.path(1, "log")).st_size > len(THEIRS), "the record is stored")
    return appending


def test_an_append_that_was_stored_before_a_crash_returns_its_whole_count(lab: Lab) -> None:
    appending = append_until_stored(lab)
    with showing(lab, f"/proc/{appending.pid}/syscall", "running\n"):
        lab.signal(signal.SIGCONT, "mount-2")
        wait_until(
            lambda: metric(lab, "mount-0", 'catena_mount_call_seconds_count{kind="write"}'),
            "the first part is answered",
        )
        wait_until(
            lambda: calls_in_progress(lab, "mount-0") or appending.has_ended(),
            "the second part is being served",
        )
        lab.crash("mount-0")
    expect_appended(lab, appending.outcome())


@pytest.mark.parametrize("fault", ["unreadable counters", "no descriptors"])
def test_an_append_is_stored_once_although_its_caller_cannot_be_inspected_for_a_while(
    lab: Lab, fault: str
) -> None:
    appending, server = append_until_stored(lab), lab.pid("mount-0")
    with contextlib.ExitStack() as faults:
        if fault == "no descriptors":
            limits = resource.prlimit(server, resource.RLIMIT_NOFILE)
            resource.prlimit(server, resource.RLIMIT_NOFILE, (0, limits[1]))
            faults.callback(resource.prlimit, server, resource.RLIMIT_NOFILE, limits)
        else:
            faults.enter_context(
                showing(
                    lab, f"/proc/{appending.pid}/task/{appending.pid}/io", Path(f"/proc/{os.getpid()}/mem")
                )
            )
        lab.signal(signal.SIGCONT, "mount-2")
        appending.has_ended(2)
    expect_appended(lab, appending.outcome())


def test_a_killed_appender_that_has_not_been_reaped_holds_up_no_remount(lab: Lab) -> None:
    appending = append_until_stored(lab)
    os.kill(appending.pid, signal.SIGKILL)
    lab.signal(signal.SIGCONT, "mount-2")
    os.waitid(os.P_PID, appending.pid, os.WEXITED | os.WNOWAIT)
    remount = lab.catena("remount", lab.path(0), check=False)
    expect(remount.status == 0, remount.stderr)


def test_an_append_that_is_longer_than_the_mounts_memory_is_stored_whole(lab: Lab) -> None:
    lab.up("--flag=mount=--call-memory-mib=48")
    record = os.urandom(50 * MIB)
    expect_appended(lab, os.write(open_outdated_log(lab, os.O_APPEND), record), record)


def test_a_long_append_through_a_reused_entry_that_the_quota_refuses_leaves_nothing(lab: Lab) -> None:
    lab.up()
    lab.admin("quota", "--bytes", "30M")
    descriptor = os.open(lab.path(0, "log"), os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    outcome = write_through_ring(lab, descriptor, b"r" * 40 * MIB, 0, os.RWF_APPEND, "entry", Ring.BY_WORKER)
    assert outcome == -errno.EDQUOT
    expect(not (found := read_file(lab.path(1, "log"))), f"the append left {summary(found)}")


def test_a_long_append_that_cannot_be_collected_becomes_durable_all_at_once(lab: Lab) -> None:
    lab.up(mounts=3)
    point, length = lab.path(3), 40 * MIB
    lab.mount(point, "--call-memory-mib=48", under=["env", "TMPDIR=/proc"])
    log = os.open(point / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    in_thread(os.write, log, buffer_with_late_tail(lab, length))
    # A size that another host has seen is durable.
    size = eventually(lambda: lab.path(1, "log").stat().st_size, 20)
    expect(size in (0, length), f"the log has {size} bytes of the record")


def append_beside_a_long_write(lab: Lab, offset: int) -> tuple[Call, Call]:
    """The write waits for the end of its buffer, which `mount-2` has. It begins past the end of the file,
    so the record survives in either order of the two calls."""
    lab.up(mounts=3)
    here, there, _ = lab.paths("log")
    writer, appender = (
        os.open(here, os.O_WRONLY | os.O_CREAT),
        os.open(there, os.O_WRONLY | os.O_APPEND | os.O_SYNC),
    )
    writing = in_thread(os.pwrite, writer, buffer_with_late_tail(lab, 40 * MIB), offset).settle(2)
    return writing, in_thread(os.write, appender, b"record")


@pytest.mark.parametrize("offset", [MIB, 16 * MIB])
def test_an_append_beside_a_long_write_that_extends_the_file_survives(lab: Lab, offset: int) -> None:
    writing, appending = append_beside_a_long_write(lab, offset)
    appending.has_ended(5)
    lab.signal(signal.SIGCONT, "mount-2")
    assert (writing.result(), appending.result()) == (40 * MIB, 6)
    expect(b"record" in read_file(lab.path(1, "log")), "the synced record is gone")


def test_an_append_survives_the_long_write_of_a_host_that_had_the_file_to_itself(lab: Lab) -> None:
    lab.up(mounts=3)
    here, there, _ = lab.paths("log")
    writer = os.open(here, os.O_WRONLY | os.O_CREAT)
    writing = in_thread(os.pwrite, writer, buffer_with_late_tail(lab, 40 * MIB), MIB).settle(2)
    appending = in_thread(lambda: os.write(os.open(there, os.O_WRONLY | os.O_APPEND | os.O_SYNC), b"record"))
    appending.has_ended(5)
    lab.signal(signal.SIGCONT, "mount-2")
    assert (writing.result(), appending.result()) == (40 * MIB, 6)
    expect(b"record" in read_file(there), "the synced record is gone")


FAULTS_BETWEEN_STEPS: dict[str, Callable[[Lab], object]] = {
    "a caller that is overdue": lambda lab: None,
    "a remount": lambda lab: lab.catena("remount", lab.path(0)),
    "a restart of meta": lambda lab: (lab.kill("meta-0"), lab.do("start", "meta-0")),
}


@pytest.mark.parametrize("fault", FAULTS_BETWEEN_STEPS)
def test_a_long_write_stops_rather_than_replace_a_record_that_got_through(lab: Lab, fault: str) -> None:
    writing, appending = append_beside_a_long_write(lab, MIB)
    FAULTS_BETWEEN_STEPS[fault](lab)
    assert appending.result() == 6
    lab.signal(signal.SIGCONT, "mount-2")
    written, found = writing.result(), read_file(lab.path(1, "log"))
    expect(b"record" in found, "the synced record is gone")
    expect(found.count(b"n") == written, f"the write gives {written}, and left {summary(found)}")
