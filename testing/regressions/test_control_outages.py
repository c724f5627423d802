"""A job goes on while etcd's majority, all managers or all meta servers are down, and reads nothing stale."""

import itertools
import json
import mmap
import os
import random
import signal
import time
from pathlib import Path

import pytest
from harness import (
    CHUNK,
    HUNG,
    MIB,
    PAGE,
    Lab,
    Mapping,
    attempt,
    eventually,
    expect,
    in_process,
    read_file,
    summary,
    wait_until,
    write_file,
)

# Twice a host's lease. `CATENA_OUTAGE_SECONDS=600` checks the full promise.
OUTAGE_SECONDS = int(os.environ.get("CATENA_OUTAGE_SECONDS", "20"))
OUTAGES = {
    "etcd": ["etcd-0", "etcd-1"],
    "managers": ["manager-0", "manager-1"],
    "metas": ["meta-0", "meta-1"],
}
SHARD_BYTES = 8 * CHUNK

# Each step reads a random part of the shard, and prints how long that took.
# Through the mount it opens the shard too.
JOB = f"""
import contextlib, mmap, os, random, sys, time
kind, root = sys.argv[1:]
if kind == "package":
    import catena
    client = catena.Client()
    client.open("/recalled", "rb").read()
    kept = client.open("/data/shard", "rb")
expected, buffer = random.Random(0).randbytes({SHARD_BYTES}), mmap.mmap(-1, {MIB})
while True:
    began, offset = time.monotonic(), random.randrange({SHARD_BYTES - MIB} // 4096) * 4096
    if kind == "package":
        shard = kept
    else:
        shard = open(os.open(root + "/data/shard", os.O_DIRECT if kind == "direct" else os.O_RDONLY), "rb", 0)
    with contextlib.nullcontext() if kind == "package" else shard:
        if kind == "mapped":
            with mmap.mmap(shard.fileno(), 0, prot=mmap.PROT_READ) as view:
                buffer[:] = view[offset : offset + {MIB}]
        else:
            shard.seek(offset)
            assert shard.readinto(buffer) == {MIB}
    assert buffer[:] == expected[offset : offset + {MIB}], "wrong bytes"
    print("step", time.monotonic() - began)
    time.sleep(0.2)
"""


def steps(output: str) -> list[float]:
    return [float(words[1]) for words in map(str.split, output.split("\n")[:-1]) if words[:1] == ["step"]]


def await_token(lab: Lab) -> None:
    """A host can extend its leases once meta has answered a poll, and a recall comes in such an answer."""
    for mount in 0, 1:
        write_file(lab.path(mount, "recalled"), b"x")
        read_file(lab.path(1 - mount, "recalled"))


@pytest.mark.time_limit(OUTAGE_SECONDS + 240)
@pytest.mark.parametrize("outage", OUTAGES)
def test_leased_files_are_opened_and_read_through_an_outage(lab: Lab, outage: str) -> None:
    lab.up("--etcd", cache_mib=0)
    lab.path(1, "data").mkdir()
    write_file(lab.path(1, "data/shard"), random.Random(0).randbytes(SHARD_BYTES))
    write_file(lab.path(1, "recalled"), b"x")
    jobs = {kind: lab.spawn_python(JOB, kind, lab.path(0)) for kind in ["direct", "mapped", "package"]}

    def stalled_jobs() -> dict[str, str]:
        before = {kind: len(steps(job.output())) for kind, job in jobs.items()}

        def stalled() -> dict[str, str]:
            outputs = {kind: job.output() for kind, job in jobs.items()}
            return {
                kind: text[-400:] for kind, text in outputs.items() if len(steps(text)) < before[kind] + 3
            }

        eventually(lambda: not stalled(), 60)
        return stalled()

    assert not (stalled := stalled_jobs()), f"the jobs do not start: {stalled}"
    await_token(lab)
    lab.kill(*OUTAGES[outage])
    time.sleep(OUTAGE_SECONDS)
    expect(not (stalled := stalled_jobs()), f"jobs wait: {stalled}")
    lab.each("start", *OUTAGES[outage])
    expect(not (stalled := stalled_jobs()), f"jobs wait after the outage: {stalled}")
    for kind, job in jobs.items():
        print(
            f"{outage}, {kind}: {len(durations := steps(job.output()))} steps, at most {max(durations):.2f} s"
        )


def lease_a_file(lab: Lab, data: bytes) -> int:
    """Returns a descriptor of the first host, which can extend its lease on the file."""
    await_token(lab)
    write_file(lab.path(1, "file"), data)
    descriptor = os.open(lab.path(0, "file"), os.O_RDONLY)
    assert os.pread(descriptor, 9, 0) == data
    return descriptor


def test_a_host_that_alone_has_lost_meta_does_not_read_what_another_has_replaced(lab: Lab) -> None:
    lab.up()
    descriptor = lease_a_file(lab, b"old")
    lab.kill("meta-0")
    lab.do("cut", "mount-0", "--from", "meta-0")
    time.sleep(11)
    found = attempt(os.pread, descriptor, 3, 0, seconds=60)
    expect(found == b"old", f"while meta is down, a read gives {summary(found)}")
    lab.do("start", "meta-0")
    expect(attempt(write_file, lab.path(1, "file"), b"new", seconds=60) is None, "the other host waits")
    found = attempt(os.pread, descriptor, 3, 0, seconds=3)
    expect(found is HUNG, f"a read gives {summary(found)}")


def test_an_open_behind_anothers_lookup_of_the_same_name_can_be_killed(lab: Lab) -> None:
    lab.up()
    write_file(lab.path(1, "unknown"), b"new")
    lease_a_file(lab, b"old")
    lab.kill("meta-0")
    time.sleep(2)  # The lease on the directory's times has ended.
    first = in_process(read_file, lab.path(0, "unknown"))
    assert not first.has_ended(5)
    second = in_process(read_file, lab.path(0, "unknown"))
    assert not second.has_ended(2)
    second.kill()
    expect(second.has_ended(30), "the second process cannot be killed")
    lab.do("start", "meta-0")
    expect((found := first.outcome(60)) == b"new", f"the first process gets {summary(found)}")


def test_a_chain_that_serves_without_the_manager_is_not_abandoned(lab: Lab) -> None:
    lab.up(servers=4, mounts=1, cache_mib=0)
    file: Path = lab.path(0, "file")
    write_file(file, b"checkpoint")
    servers = lab.members("file")
    lab.do("pause", "manager-0")  # It would replace the first while it still heard the others.
    for server in servers:
        lab.do("cut", server, "--from", "manager-0")
    lab.do("resume", "manager-0")
    wait_until(lambda: lab.log("manager-0").count("counts as dead") >= 3, "the manager takes them for dead")
    found = attempt(read_file, file, seconds=60)
    expect(found == b"checkpoint", f"a read gives {summary(found)}")

    def abandon() -> str:
        """Returns why it was refused."""
        code = json.loads(lab.admin("abandon", "--json", check=False).stdout)["code"]
        done = lab.catena("abandon", lab.directory, "--accept-data-loss", "--listed", code, check=False)
        return done.stderr if done.status else ""

    expect(eventually(lambda: "confirm-off" in abandon(), 60), "a chain that serves is abandoned")
    lab.kill(*servers)
    expect(eventually(lambda: "confirm-off" in abandon(), 60), "a refused connection counts as a stop")
    lab.admin("confirm-off", "--servers", ",".join(servers))
    expect(eventually(lambda: not abandon(), 60), "the chain cannot be abandoned")


def test_a_loader_outlives_an_outage_that_begins_while_its_host_returns_from_a_failover(lab: Lab) -> None:
    """The host lowers the size that it had inflated, which waits for page reads, which wait for meta."""

    def load_pages(first: int) -> bool:
        mapping = Mapping(os.open(here, os.O_RDONLY), SHARD_BYTES, writable=False)
        mapping.advise(mmap.MADV_RANDOM)
        for offset in itertools.cycle(range(first * PAGE, SHARD_BYTES, 4 * PAGE)):
            if mapping.load(offset, 8) != data[offset : offset + 8] or state[4]:
                break
            state[first] = True
            time.sleep(0.05)
        return mapping.load(offset, 8) == data[offset : offset + 8]

    lab.up()
    (here, there), data, state = lab.paths("shard"), random.randbytes(SHARD_BYTES), mmap.mmap(-1, 5)
    write_file(there, data)
    Mapping(os.open(there, os.O_RDONLY), PAGE, writable=False).load(0, 1)
    loaders = [in_process(load_pages, first) for first in range(4)]
    wait_until(lambda: all(state[:4]), "every loader runs")
    lab.do("cut", "mount-0")
    lab.kill("meta-0")
    lab.do("start", "meta-0")
    time.sleep(11)  # The host's lease runs out.
    write_file(lab.path(1, "joined"), b"")
    # The new leader does not know which size this host's kernel has, and now cannot ask.
    lab.signal(signal.SIGSTOP, "mount-1")
    lab.do("heal", "mount-0")
    lab.path(0, "returned").mkdir()
    time.sleep(1)
    lab.kill("meta-0")
    lab.signal(signal.SIGCONT, "mount-1")
    time.sleep(35)  # The kernel repeats a read that has failed, once.
    lab.do("start", "meta-0")
    state[4] = True
    outcomes = [loader.outcome(60) for loader in loaders]
    expect(outcomes == [True] * 4, f"the loaders end with {outcomes}")
