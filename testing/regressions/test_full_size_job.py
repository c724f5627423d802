"""The job that measures many machines runs on two mounts of a lab, and notices wrong bytes."""

import socket
import sys
from pathlib import Path

from harness import Lab, attempt, expect, wait_until

JOB = (sys.executable, Path(__file__).parents[1] / "measure/full-size")


def run_and_report(lab: Lab, port: int, results: Path, *stages: str) -> tuple[int, str]:
    runs = []
    for machine in range(2):
        (results / str(machine)).mkdir(parents=True)
        place = ("--machine", machine, "--mount", lab.path(machine), "--results", results / str(machine))
        site = ("--machines", 2, "--barrier", "127.0.0.1", "--port", port)
        runs.append(lab.spawn(*JOB, "run", results.name, *stages, *place, *site))
    expect(all(run.has_ended(120) for run in runs), "the job does not end")
    report = lab.run(*JOB, "report", results, check=False)
    return report.status, "\n".join([report.stdout, *(run.output() for run in runs)])


def test_every_task_passes_until_a_shard_is_overwritten(lab: Lab, scratch: Path) -> None:
    lab.up(mounts=2)
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    lab.spawn(*JOB, "barrier", "127.0.0.1", "--machines", 2, "--port", port)
    wait_until(
        lambda: attempt(lambda: socket.create_connection(("127.0.0.1", port)).close()) is None, "a barrier"
    )

    reads = "train:seconds=0.2,shards=1+probe:seconds=0.2,every=0.1,shards=1"
    writes = "checkpoint:mib=1+slices:mib=1,sized=true+log:seconds=0.5,every=0.05,tailers=1"
    status, output = run_and_report(lab, port, scratch / "good", "prepare:shards=1", reads, writes)
    expect(status == 0 and output.count(": 2 ranks") == 6 and " of seen" in output, output)

    shard = lab.path(0, "corpus/0")
    shard.write_bytes(bytes(shard.stat().st_size))
    status, output = run_and_report(lab, port, scratch / "bad", reads)
    expect(status == 1 and "wrong bytes in corpus/0" in output, output)
