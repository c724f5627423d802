"""How long the longer tests take, and how many cores they need. The figures decide only order and cores.

Every run prints each job's cost, so `scripts/record-costs` can rewrite the file from the log of any full run.
"""

import re
from dataclasses import dataclass
from pathlib import Path

from .jobs import Job, Result

FILE = Path(__file__).with_name("costs.tsv")
MIN_RECORDED_SECONDS = 8
LINE = re.compile(r"^(?:ok|FAILED) +([\d.]+) s +([\d.]+) of +(\d+) cores  (?!build )(.+)$", re.MULTILINE)


@dataclass(frozen=True)
class Cost:
    seconds: int = 0
    # Two let a test's threads really race.
    cores: int = 2


class Costs:
    def __init__(self) -> None:
        rows = (line.split("\t") for line in FILE.read_text().splitlines())
        self.by_job = {job: Cost(int(seconds), int(cores)) for seconds, cores, job in rows}

    def of(self, job: Job) -> Cost:
        recorded = self.by_job.get(str(job), Cost())
        return Cost(recorded.seconds, job.cores or recorded.cores)

    def lacks(self, result: Result) -> bool:
        """Whether the job is so long that it should have a row. Without one it counts as short."""
        is_test = result.job.suite != "build"
        return is_test and result.seconds >= 4 * MIN_RECORDED_SECONDS and str(result.job) not in self.by_job


def describe(result: Result) -> str:
    """The line that `LINE` reads back."""
    verdict = "ok" if result.has_passed else "FAILED"
    cores = f"{result.busy_cores:5.2f} of {result.cores:2} cores"
    return f"{verdict:6} {result.seconds:6.1f} s {cores}  {result.job}"


def record(log: str) -> None:
    """Replaces the file. A test that mostly waits gets one core, and one that fills two gets four."""
    rows = {}
    for seconds, busy_cores, _, job in LINE.findall(log):
        cores = 1 if float(busy_cores) < 0.2 else 2 if float(busy_cores) < 1.5 else 4
        if float(seconds) >= MIN_RECORDED_SECONDS:
            rows[job] = f"{float(seconds):.0f}\t{cores}\t{job}\n"
    if not rows:
        raise SystemExit("that is no log of scripts/test")
    FILE.write_text("".join(rows[job] for job in sorted(rows)))
