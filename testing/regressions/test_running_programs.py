"""No host writes a file that any host executes, and no host executes a file that any host may write."""

import errno
import os
import shutil
from pathlib import Path

import pytest
from harness import Lab, attempt, expect, in_process, read_file, wait_until, write_file
from harness.commands import Command

PROGRAM = Path(shutil.which("sleep") or "/bin/sleep").read_bytes()


def install(lab: Lab) -> Path:
    """Returns the program's path on host 0."""
    write_file(path := lab.path(0, "sleep"), PROGRAM)
    path.chmod(0o755)
    return path


def start(lab: Lab, host: int) -> Command:
    job = lab.spawn(lab.path(host, "sleep"), 600)
    wait_until(lambda: "nanosleep" in Path(f"/proc/{job.pid}/wchan").read_text(), "the program runs")
    return job


def stop(job: Command) -> None:
    job.kill()
    job.result()


def is_busy(outcome: object) -> bool:
    return getattr(outcome, "errno", None) == errno.ETXTBSY


def is_refused(lab: Lab, host: int) -> bool:
    """Whether the program fails to start with `ETXTBSY`."""
    ended = lab.run("env", lab.path(host, "sleep"), 0, check=False, environment={"LC_ALL": "C"})
    assert ended.status == 0 or "Text file busy" in ended.stderr, ended
    return ended.status != 0


@pytest.mark.parametrize("fault", ["none", "crash", "remount", "failover"])
def test_no_other_host_changes_a_running_program(lab: Lab, fault: str) -> None:
    lab.up(mounts=3)
    path = install(lab)
    jobs = [start(lab, 1), start(lab, 2)]
    stop(jobs.pop())
    for host in range(2):
        if fault == "crash":
            lab.crash(f"mount-{host}")
        elif fault == "remount":
            lab.catena("remount", lab.path(host))
    if fault == "failover":
        lab.kill("meta-0")
        lab.do("start", "meta-0")
    outcomes = [attempt(os.open, path, flags) for flags in (os.O_RDWR, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)]
    outcomes.append(attempt(os.truncate, path, 10))
    expect(all(map(is_busy, outcomes)), f"two opens for writing and a truncate give {outcomes}")
    expect(read_file(path) == PROGRAM and not is_refused(lab, 0), "the program cannot be read or run")
    stop(jobs.pop())
    outcome = attempt(write_file, path, PROGRAM)
    expect(outcome is None, f"the program has ended, and overwriting it gives {outcome}")


def test_a_running_program_can_be_replaced_by_a_rename(lab: Lab) -> None:
    lab.up()
    path = install(lab)
    job = start(lab, 1)
    os.utime(path)
    write_file(lab.path(0, "new"), b"new")
    os.rename(lab.path(0, "new"), path)
    expect(attempt(write_file, path, b"newer") is None and not job.has_ended(), "the new file is busy")


def test_a_file_that_another_host_has_open_for_writing_cannot_be_executed(lab: Lab) -> None:
    lab.up()
    path = install(lab)
    for _ in range(3):
        descriptor = os.open(path, os.O_WRONLY)
        in_process(int).result()  # A child's exit closes its copy of the descriptor.
        expect(is_refused(lab, 1), "the program runs")
        os.close(descriptor)
        expect(not is_refused(lab, 1), "the file has been closed, and is still busy")


def test_a_program_can_be_rebuilt_and_run_on_another_host_without_a_pause(lab: Lab) -> None:
    lab.up()
    for _ in range(30):
        expect(not is_busy(attempt(install, lab)), "the program has ended, and is still busy")
        expect(not is_refused(lab, 1), "the file has been closed, and is still busy")


def test_a_lost_hosts_program_keeps_writers_out_only_until_its_lease_ends(lab: Lab) -> None:
    lab.up()
    path = install(lab)
    start(lab, 1)
    lab.do("cut", "mount-1")
    outcome = attempt(write_file, path, PROGRAM)
    expect(outcome is None, f"overwriting the program gives {outcome}")


def test_a_returning_writer_does_not_change_a_program_that_has_started_meanwhile(lab: Lab) -> None:
    lab.up()
    descriptor = os.open(install(lab), os.O_WRONLY)
    lab.do("cut", "mount-0")
    start(lab, 1)
    lab.do("heal", "mount-0")
    outcome = attempt(os.pwrite, descriptor, b"changed", 0)
    expect(isinstance(outcome, OSError), f"the write gives {outcome}")
    assert read_file(lab.path(1, "sleep")) == PROGRAM
