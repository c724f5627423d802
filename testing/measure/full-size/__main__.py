"""The main job with a rank on every mount of many machines. README.md has the recipe."""

import argparse
import gzip
import json
import queue
import sys
import time
from dataclasses import dataclass
from multiprocessing.queues import Queue
from pathlib import Path
from typing import Any

import barrier
import plain_tcp
from rank import Rank, Record
from report import report
from tasks import TASKS


@dataclass
class Task:
    """As in `train:seconds=60,compute=5`."""

    text: str

    def __post_init__(self) -> None:
        self.name, _, settings = self.text.partition(":")
        if self.name not in TASKS:
            raise ValueError(f"there is no task called {self.name}")
        pairs = (setting.split("=") for setting in settings.split(",") if setting)
        self.settings = {key: value if key == "servers" else json.loads(value) for key, value in pairs}


def stage(text: str) -> list[Task]:
    return [Task(task) for task in text.split("+")]


def run_rank(task: Task, label: str, results: "Queue[tuple[str, dict[str, Any]]]", *identity: Any) -> None:
    rank = Rank(*identity)
    TASKS[task.name](rank, **task.settings)
    results.put((label, vars(rank.record)))


def run_stage(options: argparse.Namespace, name: str, tasks: list[Task]) -> dict[str, list[dict[str, Any]]]:
    """Returns each task's records. A rank that has not finished within the limit counts as failed."""
    mounts, results = options.mount, barrier.FORK.Queue()
    records: dict[str, list[dict[str, Any]]] = {}
    processes = []
    # All must outlive the ranks. One that is collected gives its shared memory to the next.
    server, names = (options.barrier, options.port), [f"{name}-{index}" for index in range(len(tasks))]
    meetings = [barrier.Barrier(server, unique, len(mounts)) for unique in names]
    for task, unique, meeting in zip(tasks, names, meetings, strict=True):
        label = f"{unique} {task.name} { {key: it for key, it in task.settings.items() if key != 'servers'} }"
        records[label] = []
        for local, mount in enumerate(mounts):
            # Neighbouring ranks are on different machines, so that no restore reads its own machine's file.
            number, count = local * options.machines + options.machine, len(mounts) * options.machines
            arguments = (task, label, results, number, count, mount, unique, meeting)
            processes.append(barrier.FORK.Process(target=run_rank, args=arguments, daemon=True))
            processes[-1].start()
    deadline = time.monotonic() + options.limit
    try:
        for _ in processes:
            label, record = results.get(timeout=max(0, deadline - time.monotonic()))
            records[label].append(record)
    except queue.Empty:
        for finished in records.values():
            finished += [vars(Record(failures=["a rank did not finish"]))] * (len(mounts) - len(finished))
    for process in processes:
        process.kill()
    return records


def run(options: argparse.Namespace) -> bool:
    records: dict[str, list[dict[str, Any]]] = {}
    for index, tasks in enumerate(options.stages):
        records |= run_stage(options, f"{options.name}-{index}", tasks)
        (options.results / f"{options.name}.json.gz").write_bytes(gzip.compress(json.dumps(records).encode()))
        if any(record["failures"] for task in records.values() for record in task):
            return False
    return True


def main() -> bool:
    parser = argparse.ArgumentParser(prog="full-size", description=__doc__)
    commands = parser.add_subparsers(required=True)

    command = commands.add_parser("barrier", help="serve the ranks' barrier, on one machine")
    command.add_argument("address")
    command.add_argument("--machines", type=int, required=True, help="how many have mounts")
    command.add_argument("--port", type=int, default=barrier.PORT)
    command.set_defaults(act=lambda it: barrier.serve(it.address, it.machines, it.port))

    command = commands.add_parser("tcp", help="serve plain TCP, on each storage machine")
    command.add_argument("address")
    command.set_defaults(act=lambda it: plain_tcp.serve(it.address))

    command = commands.add_parser("run", help="run stages in turn, on every machine of mounts at once")
    command.add_argument("name", help="a new one for each run")
    command.add_argument(
        "stages", nargs="+", type=stage, help=f"tasks joined by +, out of {', '.join(TASKS)}"
    )
    command.add_argument("--mount", nargs="+", type=Path, required=True)
    command.add_argument("--machine", type=int, required=True, help="this one's number, from 0")
    command.add_argument("--machines", type=int, required=True)
    command.add_argument("--barrier", required=True, metavar="ADDRESS")
    command.add_argument("--port", type=int, default=barrier.PORT)
    command.add_argument("--results", type=Path, required=True, help="a folder")
    command.add_argument("--limit", type=float, default=150, help="the seconds that a stage may take")
    command.set_defaults(act=run)

    command = commands.add_parser("report", help="sum up a folder with all machines' results, and gauges")
    command.add_argument("folder", type=Path)
    command.set_defaults(act=lambda it: report(it.folder))

    options = parser.parse_args()
    return bool(options.act(options))


sys.exit(0 if main() else 1)
