"""Shares the machine's cores between jobs, so that no two have the same core."""

import os
import queue
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor

from .costs import Costs
from .jobs import Job, Result, run

LONG_SECONDS = 60


class Pool:
    """Starts builds first, in the order given, and then the long tests. The short and the new ones follow, so
    that most failures show early, and then the rest, longest first. No job is run twice."""

    def __init__(self, costs: Costs) -> None:
        self.costs = costs
        self.waiting: list[Job] = []

    def add(self, jobs: Iterable[Job]) -> None:
        """May be called while `results` is being read."""
        self.waiting = sorted([*self.waiting, *jobs], key=self.rank)

    def rank(self, job: Job) -> tuple[int, ...]:
        cost = self.costs.of(job)
        if job.suite == "build":
            return (0,)
        turn = 1 if cost.seconds >= LONG_SECONDS else 3 if cost.seconds else 2
        return (turn, -cost.seconds, -cost.cores)

    def results(self) -> Iterator[Result]:
        free = sorted(os.sched_getaffinity(0))
        all_cores = len(free)
        running: dict[Future[Result], tuple[Job, list[int]]] = {}
        ended: queue.Queue[Future[Result]] = queue.Queue()
        with ThreadPoolExecutor(all_cores) as threads:
            while self.waiting or running:
                while self.waiting and len(free) >= (
                    count := min(self.costs.of(self.waiting[0]).cores, all_cores)
                ):
                    job, cores, free = self.waiting.pop(0), free[:count], free[count:]
                    future = threads.submit(run, job, cores)
                    running[future] = job, cores
                    future.add_done_callback(ended.put)
                job, cores = running.pop(future := ended.get())
                free = sorted(free + cores)
                error = future.exception()
                yield Result(job, False, f"It could not be run: {error!r}") if error else future.result()
