"""How long the longer tests take, and how many cores they need. The figures decide only order and cores."""

from dataclasses import dataclass
from pathlib import Path

from .jobs import Job, Result

FILE = Path(__file__).with_name("costs.tsv")
MIN_RECORDED_SECONDS = 8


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

    def record(self, results: list[Result]) -> None:
        """Replaces the file. A test that mostly waits gets one core, and one that fills two gets four."""
        rows = []
        for result in sorted(results, key=lambda result: str(result.job)):
            cores = 1 if result.busy_cores < 0.2 else 2 if result.busy_cores < 1.5 else 4
            if result.seconds >= MIN_RECORDED_SECONDS:
                rows.append(f"{result.seconds:.0f}\t{result.job.cores or cores}\t{result.job}\n")
        FILE.write_text("".join(rows))
