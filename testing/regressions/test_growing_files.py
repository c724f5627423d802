"""A host that only reads a growing file holds up no writer, and still sees every write that has returned."""

import ctypes
import fcntl
import os
import resource
import signal
import time
from collections.abc import Callable

import pytest
from harness import (
    PAGE,
    AsyncIo,
    Lab,
    Mapping,
    attempt,
    checked,
    eventually,
    expect,
    in_process,
    in_thread,
    known_issue,
    libc,
    read_file,
    wait_until,
    write_file,
)

APPEND = os.O_WRONLY | os.O_APPEND
RECORD = b"0123456789" * 30
# A wait for a frozen host takes a lease of 10 s.
MAX_SECONDS = 5


class Log:
    """Mount 1 writes it, and mount 0 has had it open for a few records."""

    def __init__(self, lab: Lab, flags: int, writers_flags: int = APPEND) -> None:
        lab.up()
        (self.here, self.there), self.size = lab.paths("log"), 0
        write_file(self.there, b"")
        self.ours, self.theirs = os.open(self.here, flags), os.open(self.there, writers_flags)
        self.grow(5)

    def grow(self, records: int) -> None:
        self.size += sum(os.write(self.theirs, RECORD) for _ in range(records))


@pytest.mark.parametrize(
    "habit",
    [
        "idle",
        "O_RDWR",
        pytest.param("O_RDWR and O_APPEND", marks=known_issue("appender-that-reads-holds-up-a-log")),
        "tails",
        "tails a plain writer",
        "opens late and seeks",
    ],
)
def test_no_write_to_a_growing_file_waits_for_a_frozen_reader(lab: Lab, habit: str) -> None:
    flags = os.O_RDWR * ("O_RDWR" in habit) | os.O_APPEND * ("O_APPEND" in habit)
    log = Log(lab, flags | os.O_DIRECT, os.O_WRONLY if "plain" in habit else APPEND)
    # The pauses outlast every lease that is not in use, and the memory of conflicts.
    for pause in [0, 0, 0, 2.5] if "tails" in habit else []:
        log.grow(1)
        time.sleep(pause)
        assert len(os.pread(log.ours, 1 << 20, 0)) == os.fstat(log.ours).st_size == log.size
    if "late" in habit:
        os.close(log.ours)
        log.grow(1)
        log.ours = os.open(log.here, os.O_RDONLY | os.O_DIRECT)
        assert os.lseek(log.ours, 0, os.SEEK_END) == log.size
        time.sleep(1)
    lab.do("pause", "mount-0")
    for pause in 0, 0.1, 2.5:
        time.sleep(pause)
        began = time.monotonic()
        log.grow(1)
        os.fsync(log.theirs)
        expect(time.monotonic() - began < MAX_SECONDS, "a write has waited for the frozen host")
    lab.do("resume", "mount-0")
    expect(AsyncIo.read(log.ours, PAGE, log.size - 1).wait() == 1, "a read ends at an old size")


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_RDWR])
def test_every_kind_of_read_of_a_growing_file_ends_at_its_true_end(lab: Lab, flags: int) -> None:
    def piped(move: Callable[[int], int]) -> bytes:
        found = b""
        while length := move(last + len(found)):
            found += os.read(pipe[0], length)
        return found

    def loaded() -> bytes:
        expect(isinstance(attempt(mapping.try_load, log.size + PAGE, 1), OSError), "a load passes the end")
        return mapping.try_load(last, len(RECORD))

    log, pipe = Log(lab, flags), os.pipe()
    direct, copy = os.open(log.here, os.O_DIRECT), os.open(lab.path(0, "copy"), os.O_RDWR | os.O_CREAT)
    mapping = Mapping(log.ours, 1 << 20, writable=False)
    reads: dict[str, Callable[[], bool]] = {
        "read": lambda: os.pread(log.ours, PAGE, last) == RECORD,
        "fstat": lambda: os.fstat(log.ours).st_size == log.size,
        "io_submit": lambda: AsyncIo.read(direct, PAGE, last).wait() == len(RECORD),
        "copy_file_range": lambda: (
            os.pread(copy, os.copy_file_range(log.ours, copy, PAGE, last, 0), 0) == RECORD
        ),
        "lseek": lambda: os.lseek(log.ours, 0, os.SEEK_END) == log.size,
        "SEEK_HOLE": lambda: os.lseek(log.ours, 0, os.SEEK_HOLE) == log.size,
        "sendfile": lambda: piped(lambda at: os.sendfile(pipe[1], log.ours, at, PAGE)) == RECORD,
        "splice": lambda: piped(lambda at: os.splice(log.ours, pipe[1], PAGE, at)) == RECORD,
        "a load": lambda: loaded() == RECORD,
    }
    for name, is_right in [*reads.items()] * 2:
        # A size is not inflated just after a page has been read.
        time.sleep(1.1 * (name in ("read", "splice", "a load")))
        log.grow(3)
        last = log.size - len(RECORD)
        expect(is_right(), f"{name} does not end at {log.size}")


def test_an_lseek_beside_appends_never_gives_the_inflated_size(lab: Lab) -> None:
    log = Log(lab, os.O_RDONLY)
    for _ in range(300):
        log.grow(1)
        found = os.lseek(log.ours, 0, os.SEEK_END)
        expect(found == log.size, f"lseek gives {found} in a file of {log.size} bytes")


@pytest.mark.skip_silent_witnesses
def test_an_append_that_outlasts_its_lease_is_announced_to_a_new_follower(lab: Lab) -> None:
    lab.up(mounts=3)
    write_file(lab.path(1, "log"), b"")
    appender, _ = (os.open(lab.path(host, "log"), APPEND | os.O_DSYNC) for host in (1, 2))
    os.write(appender, RECORD)
    lab.signal(signal.SIGSTOP, *lab.servers())
    append = in_thread(os.write, appender, RECORD)
    assert not append.has_ended(3)
    reader = in_thread(os.open, lab.path(0, "log"), os.O_RDWR | os.O_APPEND | os.O_DIRECT)
    reader.has_ended(5)
    lab.signal(signal.SIGCONT, *lab.servers())
    append.result(60)
    found = AsyncIo.read(reader.result(), PAGE, len(RECORD)).wait()
    expect(found == len(RECORD), "a read ends before an append that has returned")


def test_a_truncate_by_a_host_that_had_stopped_following_hides_no_later_write(lab: Lab) -> None:
    log = Log(lab, os.O_RDWR | os.O_DIRECT)
    os.ftruncate(log.ours, 10)
    log.grow(1)
    expect(AsyncIo.read(log.ours, PAGE, 10).wait() == len(RECORD), "a read ends at the truncate's size")


def test_a_lock_from_the_end_of_a_growing_file_begins_at_its_true_end(lab: Lab) -> None:
    log = Log(lab, os.O_RDONLY)
    fcntl.lockf(log.ours, fcntl.LOCK_SH, 5, -5, os.SEEK_END)
    refusals = [
        attempt(fcntl.lockf, log.theirs, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, log.size - it)
        for it in (6, 5, 1, 0)
    ]
    expect([isinstance(it, OSError) for it in refusals] == [False, True, True, False], f"{refusals}")


def test_an_append_beside_a_reader_of_a_growing_file_has_its_position_after_an_open_or_a_lock(
    lab: Lab,
) -> None:
    log = Log(lab, os.O_RDONLY)
    appender = os.open(log.here, APPEND)
    log.size += os.write(appender, RECORD)
    expect(os.lseek(appender, 0, os.SEEK_CUR) == log.size, "the position is wrong after an open")
    log.grow(5)
    fcntl.flock(appender, fcntl.LOCK_EX)
    log.grow(5)
    log.size += os.write(appender, RECORD)
    expect(os.lseek(appender, 0, os.SEEK_CUR) == log.size, "the position is wrong under a lock")


@pytest.mark.parametrize("earlier_writer", ["none", "before the open", "after the open", "at the same time"])
@pytest.mark.parametrize(("mode", "tailer"), [("ab", 0), ("ab+", 0), ("ab+", 1)])
def test_a_files_only_writer_has_its_position_after_an_append(
    lab: Lab, mode: str, tailer: int, earlier_writer: str
) -> None:
    def append_and_close(host: int) -> None:
        with open(lab.path(host, "log"), "ab", buffering=0) as log:
            for _ in range(20):
                log.write(RECORD)
                os.read(tail, PAGE)

    lab.up()
    write_file(lab.path(1, "log"), b"")
    tail = os.open(lab.path(tailer, "log"), os.O_RDONLY)
    if earlier_writer == "before the open":
        append_and_close(1)
    with open(lab.path(0, "log"), mode) as ours:
        hosts = {"after the open": [1], "at the same time": [0, 1]}.get(earlier_writer, [])
        for writer in [in_thread(append_and_close, host) for host in hosts]:
            writer.result()
        size = 20 * len(RECORD) * (len(hosts) + (earlier_writer == "before the open"))
        for _ in range(10):
            size += ours.write(RECORD)
            ours.flush()
            expect(ours.tell() == size, f"the position is {ours.tell()} in a file of {size} bytes")
            os.read(tail, PAGE)


@pytest.mark.parametrize("direct", [0, os.O_DIRECT])
@pytest.mark.parametrize("means", ["RWF_APPEND", "fcntl"])
def test_a_files_only_writer_has_its_position_after_an_unmarked_append(
    lab: Lab, means: str, direct: int
) -> None:
    """Python repeats the call after its `EINTR`."""
    log = Log(lab, os.O_RDWR | direct)
    os.close(log.theirs)
    fcntl.fcntl(log.ours, fcntl.F_SETFL, direct | os.O_APPEND * (means == "fcntl"))
    log.size += os.pwritev(log.ours, [RECORD], -1, os.RWF_APPEND if means == "RWF_APPEND" else os.RWF_DSYNC)
    expect(os.lseek(log.ours, 0, os.SEEK_CUR) == log.size, "the position is inflated")
    expect(read_file(log.there) == RECORD * 6, "the record is not there exactly once")


def test_an_unmarked_append_that_sets_no_position_is_not_refused(lab: Lab) -> None:
    log, buffer = Log(lab, os.O_RDWR), ctypes.create_string_buffer(RECORD)
    vector = (ctypes.c_size_t * 2)(ctypes.addressof(buffer), len(RECORD))
    count = libc.pwritev2(log.ours, vector, 1, ctypes.c_long(0), os.RWF_APPEND)
    expect(count == len(RECORD) and read_file(log.there) == RECORD * 6, f"the append gives {count}")
    expect(os.lseek(log.ours, 0, os.SEEK_CUR) == 0, "the position has moved")


@pytest.mark.parametrize("early_appenders", [0, 2])
def test_a_files_only_writer_has_its_position_after_an_append_to_a_frozen_mount(
    lab: Lab, early_appenders: int
) -> None:
    def append(file: int) -> int:
        """Unlike `os.write`, this is not repeated after `EINTR`."""
        checked(libc.write(file, RECORD, len(RECORD)))
        return os.lseek(file, 0, os.SEEK_CUR)

    lab.up()
    flags = os.O_RDWR | os.O_APPEND | os.O_CREAT
    late, *early = (os.open(lab.path(0, "log"), flags) for _ in range(1 + early_appenders))
    lab.signal(signal.SIGSTOP, "mount-0")
    appends = [in_thread(append, file).settle() for file in early]
    wait_until(lambda: "now wait for it" in lab.log("mount-0"), "the supervisor has inflated the size")
    appends.append(in_thread(append, late).settle())
    lab.signal(signal.SIGCONT, "mount-0")
    found = {it.outcome(60) for it in appends}
    expect(found == {len(RECORD) * (it + 1) for it in range(len(appends))}, f"the positions are {found}")


def test_an_append_is_not_refused_while_a_new_serving_process_is_slow_to_learn_the_sizes(lab: Lab) -> None:
    lab.up()
    writer = os.open(lab.path(1, "other"), os.O_WRONLY | os.O_CREAT)
    os.open(lab.path(0, "other"), os.O_RDONLY)
    ours = os.open(lab.path(0, "log"), os.O_RDWR | os.O_APPEND | os.O_CREAT)
    os.ftruncate(writer, PAGE)
    time.sleep(2.5)  # Meta forgets the conflict, and lets the writer own the file.
    os.write(writer, RECORD)
    # The new process waits for that owner, past the time at which the supervisor inflates the sizes.
    lab.signal(signal.SIGSTOP, "mount-1")
    lab.crash("mount-0")
    eventually(lambda: "now wait for it" in lab.log("mount-0"), 12)
    count = attempt(libc.write, ours, RECORD, len(RECORD), seconds=60)
    expect(count == len(RECORD) == os.lseek(ours, 0, os.SEEK_CUR), f"the append gives {count}")


def test_an_append_that_another_hosts_has_overtaken_is_not_hidden_from_its_own_host(lab: Lab) -> None:
    log = Log(lab, os.O_RDWR | os.O_APPEND | os.O_DIRECT)
    for _ in range(20):
        lab.signal(signal.SIGSTOP, "mount-0")
        appends = [in_thread(os.write, file, RECORD).settle(0.05) for file in (log.ours, log.theirs)]
        lab.signal(signal.SIGCONT, "mount-0")
        log.size += sum(append.result() for append in appends)
        expect(AsyncIo.read(log.ours, PAGE, log.size - 1).wait() == 1, "a read ends before the last append")


def test_a_write_at_the_position_after_an_unlocked_append_does_not_make_the_file_huge(lab: Lab) -> None:
    log = Log(lab, os.O_RDWR)
    log.size += os.pwritev(log.ours, [RECORD], -1, os.RWF_APPEND)
    outcome = attempt(os.write, log.ours, RECORD)
    log.size += len(RECORD)
    expect(os.stat(log.there).st_size == log.size, f"the write gives {outcome}, and misplaces its bytes")


def test_an_appender_with_a_limit_on_file_sizes_may_also_read_a_growing_file(lab: Lab) -> None:
    def append() -> int:
        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 30, 1 << 30))
        appender = os.open(log.here, APPEND)
        log.grow(5)
        return os.write(appender, RECORD)

    log = Log(lab, os.O_RDONLY)
    expect(in_process(append).outcome() == len(RECORD), "the append exceeds the limit")
    assert read_file(log.there) == RECORD * 11
