"""A job that is cancelled during an outage ends, and none of its changes lands after that."""

import fcntl
import itertools
import os
import signal
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import MIB, Killed, Lab, expect, in_process, known_issue, read_file, wait_until, write_file

# Each is repeated, with a file's path, a descriptor of it, and a count.
CALLS: dict[str, Callable[[Path, int, int], object]] = {
    "chmod": lambda _, file, count: os.fchmod(file, 0o600 | count % 64),
    "truncate": lambda _, file, count: os.ftruncate(file, 1_000_000 - count),
    "mkdir": lambda path, _, count: os.mkdir(f"{path}-{count}"),
    "link": lambda path, _, count: os.link(path, f"{path}-{count}"),
    "flock": lambda _, file, count: fcntl.flock(file, fcntl.LOCK_UN if count % 2 else fcntl.LOCK_EX),
    "append": lambda _, file, count: os.write(file, b"record"),
    "large append": lambda _, file, count: os.write(file, bytes(MIB // 2)),
}


def state(directory: Path) -> dict[str, tuple[int, int]]:
    return {it.name: (it.stat().st_mode, it.stat().st_size) for it in directory.glob("*/*")}


@pytest.mark.parametrize(
    ("fault", "cure", "node"), [("pause", "resume", "meta-0"), ("cut", "heal", "mount-0")]
)
def test_a_change_that_has_been_sent_can_be_killed(lab: Lab, fault: str, cure: str, node: str) -> None:
    def repeat(name: str) -> None:
        path = lab.path(0, f"{name}/{name}")
        file = os.open(path, os.O_WRONLY | os.O_APPEND * ("append" in name))
        for count in itertools.count():
            CALLS[name](path, file, count)
            (lab.scratch / name).touch()
            wait_until((lab.scratch / "go on").exists, "the fault has begun", seconds=120)

    lab.up()
    for name in CALLS:
        lab.path(1, name).mkdir()
        write_file(lab.path(1, f"{name}/{name}"), b"")
    job = {name: in_process(repeat, name) for name in CALLS}
    wait_until(lambda: all((lab.scratch / name).exists() for name in CALLS), "the job runs")
    logs = [os.open(lab.path(1, f"{it}/{it}"), os.O_WRONLY | os.O_APPEND) for it in CALLS if "append" in it]
    for log in logs:
        os.write(log, b"first")
        os.fsync(log)
    lab.do(fault, node)
    (lab.scratch / "go on").touch()
    job["chmod"].has_ended(2)
    for process in job.values():
        process.kill()
    for name, process in job.items():
        expect(process.outcome(20) == Killed(signal.SIGKILL), f"the caller of {name} cannot be killed")
    lab.do(cure, node)
    for log in logs:
        os.write(log, b"last")
    before = state(lab.path(1))
    lab.path(0, "the host is back").mkdir()
    expect(state(lab.path(0)) == state(lab.path(1)) == before, "a killed caller's change has landed late")
    expect(read_file(lab.path(0, "append/append")).endswith(b"last"), "a record has landed late")


@pytest.mark.parametrize("size", [1, MIB])
def test_a_truncate_that_publishes_buffered_writes_can_be_killed(lab: Lab, size: int) -> None:
    def truncate() -> None:
        file = os.open(lab.path(0, "file"), os.O_WRONLY | os.O_CREAT)
        os.write(file, bytes(MIB // 2))
        lab.signal(signal.SIGSTOP, "meta-0")
        (lab.scratch / "truncates").touch()
        os.ftruncate(file, size)

    lab.up()
    caller = in_process(truncate)
    wait_until((lab.scratch / "truncates").exists, "the truncate begins")
    assert not caller.has_ended(2)
    caller.kill()
    expect(caller.outcome(20) == Killed(signal.SIGKILL), "the caller cannot be killed")
    lab.signal(signal.SIGCONT, "meta-0")
    write_file(lab.path(1, "file"), b"later")
    expect(read_file(lab.path(0, "file")) == b"later", "the truncate has landed late")


def test_an_appender_that_also_reads_can_be_killed_on_a_host_that_is_cut_off(lab: Lab) -> None:
    def append() -> None:
        log = os.open(lab.path(0, "log"), os.O_RDWR | os.O_APPEND | os.O_CREAT)
        lab.do("cut", "mount-0")
        wait_until(lambda: "session has expired" in lab.log("meta-0"), "the size is inflated")
        (lab.scratch / "appends").touch()
        os.write(log, b"record")

    lab.up()
    appender = in_process(append)
    wait_until((lab.scratch / "appends").exists, "the append begins", seconds=90)
    assert not appender.has_ended(1)
    appender.kill()
    expect(appender.outcome(20) == Killed(signal.SIGKILL), "the appender cannot be killed")
    lab.do("heal", "mount-0")
    expect(read_file(lab.path(0, "log")) == b"", "the record has landed late")


@known_issue("waiting-callers-cannot-be-killed", sometimes=True)
def test_an_overwrite_of_a_shared_file_can_be_killed_on_its_way_to_the_drives(lab: Lab) -> None:
    lab.up()
    write_file(lab.path(0, "file"), bytes(8 * MIB))
    ours, theirs = (os.open(path, os.O_WRONLY) for path in lab.paths("file"))
    for file in [theirs, ours] * 5:
        os.pwrite(file, b"shared", 0)
    lab.signal(signal.SIGSTOP, *lab.servers(), "meta-0")
    writer = in_process(os.pwrite, ours, b"killed", 0)
    assert not writer.has_ended(2)
    writer.kill()
    expect(writer.outcome(6) == Killed(signal.SIGKILL), "the writer cannot be killed")
