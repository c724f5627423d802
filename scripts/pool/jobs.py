"""One command, run to its end on given cores, with its output and its cost."""

import functools
import os
import signal
import subprocess
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path

TIME_LIMIT_SECONDS = 1800
# A copy of another lab's mount would keep that alive. None of these options sends it a request.
DETACH_MOUNTS = "umount --all --lazy --no-canonicalize --internal-only --quiet --types fuse.catena"


@dataclass(frozen=True)
class Job:
    suite: str
    name: str
    command: list[str]
    # `None` leaves the number to the job's recorded cost.
    cores: int | None = None
    environment: dict[str, str] = field(default_factory=dict)
    directory: str = "."

    def __str__(self) -> str:
        return f"{self.suite} {self.name}"


@dataclass(frozen=True)
class Result:
    job: Job
    has_passed: bool
    output: str
    seconds: float = 0
    cores: int = 0
    busy_cores: float = 0


@functools.cache
def isolation() -> list[str]:
    """The start of a command line that gives a job a mount namespace of its own, if this user may have one.

    A mount pauses any process that can see it and is slow to inspect, and so would stop other jobs' servers.
    """
    words = ["unshare", "--mount", "sh", "-c", f'{DETACH_MOUNTS}; exec "$@"', "sh"]
    return words if subprocess.run([*words, "true"], capture_output=True).returncode == 0 else []


def run(job: Job, cores: list[int]) -> Result:
    """The job's children, such as a lab's nodes, inherit its cores."""
    command = ["taskset", "--cpu-list", ",".join(map(str, cores)), *isolation(), *job.command]
    began, busy_before = time.monotonic(), busy_seconds(cores)
    # Not a pipe, which a lab that outlives its test would hold open.
    with tempfile.TemporaryFile("a+", errors="replace") as log:
        process = subprocess.Popen(
            command,
            cwd=job.directory,
            env=os.environ | job.environment,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
        )
        try:
            has_passed = process.wait(TIME_LIMIT_SECONDS) == 0
        except subprocess.TimeoutExpired:
            process.send_signal(signal.SIGKILL)
            has_passed = False
            log.write(f"\nKilled after {TIME_LIMIT_SECONDS} s.\n")
        log.seek(0)
        seconds = time.monotonic() - began
        busy_cores = (busy_seconds(cores) - busy_before) / seconds
        return Result(job, has_passed, log.read(), seconds, len(cores), busy_cores)


def busy_seconds(cores: list[int]) -> float:
    names = {f"cpu{core}" for core in cores}
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    ticks = sum(int(row[column]) for row in rows if row[0] in names for column in (1, 2, 3, 6, 7))
    return ticks / os.sysconf("SC_CLK_TCK")
