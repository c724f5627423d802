"""A log that loses appends reports that and carries on. No other file that loses writes can be renamed."""

import errno
import os
import signal
from collections.abc import Callable

import pytest
from harness import Lab, attempt, eventually, expect, in_thread, read_file, write_file

LOG = os.O_WRONLY | os.O_CREAT | os.O_APPEND


def fails(call: Callable[..., object], *arguments: object) -> bool:
    outcome = attempt(call, *arguments, seconds=60)
    return isinstance(outcome, OSError) and outcome.errno == errno.EIO


def open_log(lab: Lab, name: str, flags: int = LOG) -> int:
    descriptor = os.open(lab.path(0, name), flags)
    os.write(descriptor, b"synced\n")
    os.fsync(descriptor)
    return descriptor


def lose(lab: Lab, write: Callable[[], object], fault: Callable[[], object]) -> None:
    """The storage servers are frozen from before the writes until after the fault."""
    lab.signal(signal.SIGSTOP, *lab.servers())
    write()
    fault()
    lab.signal(signal.SIGCONT, *lab.servers())


def list_while_paused(lab: Lab, name: str) -> None:
    in_thread(os.stat, lab.path(1, name)).result(60)
    lab.do("resume", "mount-0")
    os.listdir(lab.path(0))


@pytest.mark.skip_silent_witnesses
@pytest.mark.parametrize("fault", ["pause", "crash"])
def test_a_log_that_has_lost_appends_fails_one_append_and_every_sync(lab: Lab, fault: str) -> None:
    lab.up()
    log, synchronous = open_log(lab, "log"), os.open(lab.path(0, "log"), LOG | os.O_SYNC)
    inject = {"pause": lambda: lab.do("pause", "mount-0"), "crash": lambda: lab.crash("mount-0")}
    lose(lab, lambda: os.write(log, b"lost\n"), inject[fault])
    if fault == "pause":
        list_while_paused(lab, "log")
    for descriptor in log, synchronous:
        expect(fails(os.write, descriptor, b"refused\n"), "a record was skipped silently")
        expect(attempt(os.write, descriptor, b"next\n") == 5, "the log does not carry on")
    expect(fails(os.close, os.dup(log)), "close succeeds")
    lab.crash("mount-0")
    for host, old, new in (0, "log", "log.1"), (1, "log.1", "log.2"):
        expect(attempt(os.rename, lab.path(host, old), lab.path(host, new)) is None, "a rename fails")
    expect(fails(os.fsync, os.open(lab.path(1, "log.2"), os.O_RDONLY)), "another host hears of no loss")
    for _ in range(2):
        expect(fails(os.fsync, log), "the writer's sync succeeds")
        expect(attempt(os.write, log, b"last\n") == 5, "an append fails again")
    found = read_file(lab.path(1, "log.2"))
    expect(found == b"synced\nnext\nnext\nlast\nlast\n", f"the log holds {found}")


def test_a_log_that_has_lost_only_its_lease_notices_nothing(lab: Lab) -> None:
    lab.up()
    log = open_log(lab, "log")
    lab.do("pause", "mount-0")
    list_while_paused(lab, "log")
    outcomes = [attempt(os.write, log, b"next\n"), attempt(os.fsync, log), attempt(os.close, log)]
    expect(outcomes == [5, None, None], f"an append, a sync and close give {outcomes}")
    expect(read_file(lab.path(1, "log")) == b"synced\nnext\n", "the log is wrong")


@pytest.mark.skip_silent_witnesses
def test_one_lost_overwrite_among_appends_stops_the_log_for_good(lab: Lab) -> None:
    lab.up()
    log, other = open_log(lab, "log"), os.open(lab.path(0, "log"), os.O_WRONLY)

    def write() -> None:
        for descriptor in log, other, log:
            os.write(descriptor, b"lost\n")

    lose(lab, write, lambda: lab.crash("mount-0"))
    expect(all(fails(os.write, log, b"next\n") for _ in range(3)), "an append works")
    for host in 0, 1:
        expect(fails(os.rename, lab.path(host, "log"), lab.path(host, "log.1")), "a rename works")


@pytest.mark.skip_silent_witnesses
def test_a_dead_hosts_log_can_be_renamed_and_its_checkpoint_is_named_with_the_cure(lab: Lab) -> None:
    lab.up()
    files = [open_log(lab, "log"), open_log(lab, "model.tmp", os.O_WRONLY | os.O_CREAT)]
    lose(lab, lambda: [os.write(it, b"lost\n") for it in files], lambda: lab.kill("mount-0"))
    log, rotated, temporary, model = (lab.path(1, it) for it in ("log", "log.1", "model.tmp", "model"))
    expect(attempt(os.rename, log, rotated, seconds=60) is None, "the log cannot be renamed")
    expect(fails(os.fsync, os.open(rotated, os.O_RDONLY)), "the log's loss is not reported")
    expect(fails(os.rename, temporary, model) and fails(os.link, temporary, model), "it is published")

    def names_the_cure(text: str) -> bool:
        return "model.tmp" in text and "sync FILE" in text

    expect(names_the_cure(lab.log("mount-1")), "the mount's log does not name the file and the cure")
    expect(eventually(lambda: names_the_cure(lab.admin("status").stdout)), "nor does the status")
    write_file(temporary, b"again")
    expect(attempt(os.rename, temporary, model) is None, "writing the file again is no cure")
    expect(eventually(lambda: "sync FILE" not in lab.admin("status").stdout), "the status still warns")
