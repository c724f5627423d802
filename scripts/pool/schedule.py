"""Shares the machine's cores between jobs, so that no two have the same core."""

import os
import queue
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor

from .costs import Costs
from .jobs import Job, Result, run


def run_all(jobs: list[Job], costs: Costs) -> Iterator[Result]:
    """Starts the longest job first, and yields each result as it comes. No job is run twice."""
    free = sorted(os.sched_getaffinity(0))
    all_cores = len(free)
    waiting = sorted(jobs, key=lambda job: (costs.of(job).seconds, costs.of(job).cores))
    running: dict[Future[Result], list[int]] = {}
    ended: queue.Queue[Future[Result]] = queue.Queue()
    with ThreadPoolExecutor(all_cores) as threads:
        while waiting or running:
            while waiting and len(free) >= (count := min(costs.of(waiting[-1]).cores, all_cores)):
                cores, free = free[:count], free[count:]
                future = threads.submit(run, waiting.pop(), cores)
                running[future] = cores
                future.add_done_callback(ended.put)
            future = ended.get()
            free = sorted(free + running.pop(future))
            yield future.result()


def run_together(jobs: list[Job]) -> Iterator[Result]:
    """For builds, which keep no time: all at once, on all the cores."""
    cores = sorted(os.sched_getaffinity(0))
    with ThreadPoolExecutor(len(jobs)) as threads:
        yield from threads.map(lambda job: run(job, cores), jobs)
