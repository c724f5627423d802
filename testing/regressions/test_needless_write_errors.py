"""A pause or a partition gives no error for a loss that did not happen, has ended or has been reported."""

import os
import signal
from pathlib import Path

from harness import (
    PAGE,
    Lab,
    Mapping,
    attempt,
    calls_in_progress,
    checked,
    eventually,
    expect,
    in_thread,
    known_issue,
    libc,
    read_file,
    wait_until,
    write_file,
)
from harness.lab import is_stopped
from harness.reads import remembered_size
from test_inflated_size import INFLATED_SIZE

APPENDING = os.O_WRONLY | os.O_CREAT | os.O_APPEND


@known_issue("pause-fails-a-log-that-lost-nothing")
def test_a_synced_log_goes_on_after_its_host_has_paused(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("log")
    os.write(log := os.open(here, APPENDING), b"first\n")
    os.fsync(log)
    lab.do("pause", "mount-0")
    assert in_thread(read_file, there).result() == b"first\n"
    lab.do("resume", "mount-0")
    outcomes = [attempt(os.write, log, b"next\n"), attempt(os.fsync, log), attempt(os.close, log)]
    expect(outcomes == [5, None, None], f"an append, a sync and the close give {outcomes}")


@known_issue("log-fails-for-good-after-a-pause")
def test_a_suspended_job_can_append_through_the_package_again(lab: Lab) -> None:
    program = """if True:
        import catena, os, signal
        log = catena.Client(read_proxy=False).open("/log", "ab")
        log.append(b"first\\n")
        log.fsync()
        os.kill(os.getpid(), signal.SIGSTOP)
        for _ in range(5):
            try:
                log.append(b"next\\n")
                print("appended")
            except OSError:
                print("refused")
    """
    lab.up(mounts=1)
    job = lab.spawn_python(program)
    wait_until(lambda: is_stopped(job.pid), "the job is suspended")
    in_thread(lab.path(0, "log").stat).result()
    job.kill(signal.SIGCONT)
    outcomes = job.result().stdout.split()
    assert len(outcomes) == 5, job.output()
    expect(outcomes[-1] == "appended", f"the appends are {outcomes}")


@known_issue("append-fails-again-after-the-report")
def test_the_append_after_one_that_waited_and_reported_a_lost_lease_succeeds(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("log")
    os.write(log := os.open(here, APPENDING), b"first\n")
    lab.do("cut", "mount-0")
    in_thread(there.stat).result()
    lab.signal(signal.SIGSTOP, "meta-0")
    lab.do("heal", "mount-0")
    report = in_thread(os.write, log, b"refused\n").settle()
    wait_until(lambda: calls_in_progress(lab, "mount-0"), "the append has been received")
    lab.signal(signal.SIGCONT, "meta-0")
    assert report.has_ended(60)
    outcome = attempt(os.write, log, b"next\n")
    expect(outcome == 5, f"the appends give {report.outcome()!r}, and then {outcome!r}")


def rewrite_during_a_partition(lab: Lab, path: Path) -> None:
    lab.signal(signal.SIGSTOP, "mount-0")  # So it saves nothing while the cut is being made.
    lab.do("cut", "mount-0")
    lab.signal(signal.SIGCONT, "mount-0")
    in_thread(write_file, path, b"new").result()
    lab.do("heal", "mount-0")


def rename_and_back(path: Path) -> None:
    path.rename(path.with_name("final")).rename(path)


@known_issue("returning-host-fails-a-rewritten-file")
def test_a_host_that_lost_writes_can_rename_the_file_once_another_has_rewritten_it(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("file")
    os.write(file := os.open(here, os.O_WRONLY | os.O_CREAT), b"old")
    rewrite_during_a_partition(lab, there)
    attempt(os.close, file)
    wait_until(lambda: attempt(read_file, here) == b"new", "the host is back")
    expect((outcome := attempt(rename_and_back, here)) is None, f"the rename gives {outcome!r}")


@known_issue("returning-host-fails-a-rewritten-file")
def test_a_host_that_lost_stores_does_not_mark_the_file_that_another_has_rewritten(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("file")
    write_file(here, bytes(PAGE))
    Mapping(os.open(here, os.O_RDWR), PAGE).store(0, b"old")
    rewrite_during_a_partition(lab, there)
    outcome = eventually(lambda: attempt(rename_and_back, there), 20)
    expect(outcome is None, f"the rename on the healthy host gives {outcome!r}")


# The process must wake after the supervisor has inflated the sizes, and before the host's lease ends.
@known_issue("append-is-refused-after-crashes-in-a-partition", sometimes=True)
def test_a_log_that_is_opened_while_the_serving_process_is_frozen_can_be_appended_to(lab: Lab) -> None:
    def open_and_append(path: Path) -> int:
        """Unlike Python's calls, this does not hide an EINTR."""
        return checked(libc.write(os.open(path, os.O_RDWR | os.O_APPEND), b"line", 4))

    lab.up(mounts=1)
    for path in (paths := [lab.path(0, f"log-{number}") for number in range(24)]):
        write_file(path, b"x" * 48000)
    for reader in (readers := [os.open(path, os.O_RDONLY) for path in paths]):
        os.pread(reader, 100, 0)
    lab.signal(signal.SIGSTOP, "mount-0")
    appends = [in_thread(open_and_append, path) for path in paths]
    eventually(lambda: min(map(remembered_size, readers)) >= INFLATED_SIZE, 9)
    lab.signal(signal.SIGCONT, "mount-0")
    failed = [outcome for append in appends if (outcome := append.outcome()) != 4]
    expect(not failed, f"{len(failed)} appends fail: {failed[:1]}")
