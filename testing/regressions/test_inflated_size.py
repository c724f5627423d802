"""No append takes its limit or its position from the size that a cut-off host gives its kernel."""

import ctypes
import errno
import fcntl
import os
import resource
import signal
import time
from collections.abc import Callable

import pytest
from harness import (
    Lab,
    attempt,
    checked,
    expect,
    in_process,
    in_thread,
    libc,
    read_file,
    wait_until,
    write_file,
)
from harness.lab import freeze
from harness.reads import remembered_size

INFLATED_SIZE = 1 << 62


def append(descriptor: int) -> int:
    """Appends three bytes, and returns the position. Unlike Python's calls, this does not hide an EINTR."""
    record = ctypes.create_string_buffer(b"new")
    vector = (ctypes.c_long * 2)(ctypes.addressof(record), 3)
    checked(libc.pwritev2(descriptor, vector, 1, ctypes.c_long(-1), os.RWF_APPEND))
    return os.lseek(descriptor, 0, os.SEEK_CUR)


def open_log(lab: Lab, name: str, flags: int = 0) -> int:
    descriptor = os.open(lab.path(0, name), os.O_RDWR | os.O_CREAT | flags)
    os.write(descriptor, b"old")
    return descriptor


def healer(lab: Lab) -> Callable[[], object]:
    """Call before any file is open: a process that started later would close its copies, and so wait."""
    reader, writer = os.pipe()
    in_process(lambda: (os.read(reader, 1), lab.do("heal", "mount-0")))
    return lambda: os.write(writer, b"x")


def limit_file_sizes() -> None:
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 50, resource.RLIM_INFINITY))


def test_appends_on_a_cut_off_host_get_the_true_size(lab: Lab) -> None:
    lab.up()
    heal = healer(lab)
    earlier_calls: dict[str, Callable[[int], object]] = {
        "nothing": lambda _: None,
        "fcntl": lambda log: fcntl.fcntl(log, fcntl.F_SETFL, os.O_APPEND),
        "fsync": os.fsync,
        "fchmod": lambda log: os.fchmod(log, 0o600),
        "overwrite": lambda log: os.pwritev(log, [b"o"], 0, os.RWF_DSYNC),
    }
    logs = {name: open_log(lab, name) for name in earlier_calls}
    lab.do("cut", "mount-0")
    earlier = [in_thread(earlier_calls[name], log) for name, log in logs.items()]
    wait_until(lambda: min(map(remembered_size, logs.values())) >= INFLATED_SIZE, "the sizes are inflated")
    limit_file_sizes()
    appends = {name: in_thread(append, log).settle(0.1) for name, log in logs.items()}
    heal()
    positions = {name: call.outcome(60) for name, call in appends.items()}
    expect(set(positions.values()) == {6}, f"behind each earlier call, the position is {positions}")
    assert all(call.has_ended(30) for call in earlier)
    assert {read_file(lab.path(1, name)) for name in logs} == {b"oldnew"}


@pytest.mark.parametrize("flags", [0, os.O_APPEND | os.O_SYNC])
def test_an_append_behind_a_truncate_that_fails_hears_that_its_file_was_lost(lab: Lab, flags: int) -> None:
    lab.up()
    heal, stale = healer(lab), open_log(lab, "log")
    log = os.open(lab.path(0, "log"), os.O_RDWR | flags)
    lab.do("cut", "mount-0")
    truncate = in_thread(os.ftruncate, stale, 1).settle()
    call = in_thread(append, log).settle()
    write_file(lab.path(1, "log"), b"old")
    wait_until(lambda: remembered_size(log) >= INFLATED_SIZE, "the size is inflated")
    heal()
    assert isinstance(truncate.outcome(60), OSError), "the descriptor's write was not dropped"
    outcome = call.outcome(60)
    expect(getattr(outcome, "errno", None) == errno.EIO, f"the append gives {outcome!r}")
    expect(read_file(lab.path(1, "log")) == b"old", "the failed append has changed the file")
    expect(os.lseek(log, 0, os.SEEK_CUR) == 0, "the failed append has set the position")


def test_an_append_behind_a_truncate_that_a_crash_fails_is_refused_once(lab: Lab) -> None:
    """A kernel limit: it ignores the size in other replies during a truncate, and an error carries none."""
    lab.up()
    heal, log = healer(lab), open_log(lab, "log", os.O_SYNC)
    lab.do("cut", "mount-0")
    truncate = in_thread(os.ftruncate, log, 1).settle()
    call = in_thread(append, log).settle()
    wait_until(lambda: remembered_size(log) >= INFLATED_SIZE, "the size is inflated")
    lab.signal(signal.SIGKILL, "mount-0")
    heal()
    assert isinstance(truncate.outcome(60), OSError), "the crash has not failed the truncate"
    outcome = call.outcome(60)
    expect(getattr(outcome, "errno", None) == errno.EINTR, f"the append gives {outcome!r}")
    expect(read_file(lab.path(1, "log")) == b"old", "the refused append has changed the file")
    expect((outcome := attempt(append, log)) == 6, f"its repetition gives {outcome!r}")
    assert read_file(lab.path(1, "log")) == b"oldnew"


def append_behind_a_killed_call(lab: Lab, prepare: Callable[[], None]) -> tuple[int, object]:
    """That append gets the inode lock ahead of the mount. Returns its descriptor and its outcome."""
    lab.up()
    heal = healer(lab)
    log, other = open_log(lab, "log"), os.open(lab.path(0, "log"), os.O_RDONLY)
    # This host then has no lease, so an `lseek` must ask meta.
    write_file(lab.path(1, "log"), b"o", 0)
    lab.do("cut", "mount-0")
    seek = in_process(os.lseek, other, 0, os.SEEK_END).settle()
    prepare()
    call = in_thread(append, log).settle()
    wait_until(lambda: remembered_size(log) >= INFLATED_SIZE, "the size is inflated")
    seek.kill()
    call.has_ended(2)
    heal()
    return log, call.outcome(60)


def test_an_append_that_has_read_the_inflated_size_does_not_set_the_position(lab: Lab) -> None:
    log, outcome = append_behind_a_killed_call(lab, lambda: None)
    if getattr(outcome, "errno", None) == errno.EINTR:
        outcome = append(log)
    expect(outcome == 6, f"the position is {outcome}")
    assert read_file(lab.path(1, "log")) == b"oldnew"


def test_an_append_behind_a_killed_call_does_not_exceed_the_size_limit(lab: Lab) -> None:
    _, outcome = append_behind_a_killed_call(lab, limit_file_sizes)
    expect(outcome == 6, f"the append gives {outcome}")


def test_a_mount_that_holds_inode_locks_can_be_stopped(lab: Lab) -> None:
    lab.up()
    heal = healer(lab)
    log = open_log(lab, "log", os.O_DSYNC)
    lab.do("cut", "mount-0")
    wait_until(lambda: remembered_size(log) >= INFLATED_SIZE, "the size is inflated")
    call = in_thread(append, log).settle()
    os.kill(lab.supervisor("mount-0"), signal.SIGTERM)
    expect(isinstance(call.outcome(60), OSError), "the append is not failed")
    heal()
    wait_until(lambda: not lab.is_running("mount-0"), "the mount has stopped")


def test_an_append_does_not_exceed_the_size_limit_when_the_serving_process_crashes(lab: Lab) -> None:
    lab.up()
    heal, log = healer(lab), open_log(lab, "log")
    os.fsync(log)  # Or else the crash would drop that write, and the append would rightly give EIO.
    lab.do("cut", "mount-0")
    wait_until(lambda: remembered_size(log) >= INFLATED_SIZE, "the size is inflated")
    limit_file_sizes()
    call = in_thread(append, log).settle()
    lab.signal(signal.SIGKILL, "mount-0")
    call.has_ended(10)
    heal()
    expect((outcome := call.outcome(60)) == 6, f"the append gives {outcome}")


def test_no_append_is_refused_when_a_frozen_host_comes_back(lab: Lab) -> None:
    """The size is inflated and lowered again within moments, while the next append is already waiting."""

    def keep_appending(log: int, pause: float) -> set[int]:
        errors = set()
        while time.monotonic() < end[0]:
            if libc.write(log, b"new", 3) < 0:
                errors.add(ctypes.get_errno())
            time.sleep(pause)
        return errors

    lab.up()
    names, end = [f"log-{number}" for number in range(24)], [float("inf")]
    logs = [open_log(lab, name, os.O_APPEND | os.O_SYNC) for name in names]
    theirs = [os.open(lab.path(1, name), os.O_WRONLY | os.O_APPEND) for name in names]
    loops = [in_thread(keep_appending, log, 0.01 * number) for number, log in enumerate(logs * 2)]
    processes = lab.supervisor("mount-0"), lab.pid("mount-0")
    freeze(*processes)
    for write in [in_thread(os.write, log, b"new") for log in theirs]:
        write.result()
    for process in processes:
        os.kill(process, signal.SIGCONT)
    end[0] = time.monotonic() + 3
    errors = set().union(*(loop.result() for loop in loops))
    expect(errors <= {errno.EIO}, f"the appends give {sorted(map(os.strerror, errors))}")
