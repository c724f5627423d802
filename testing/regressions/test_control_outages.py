"""A job goes on while etcd's majority, all managers or all meta servers are down, and reads nothing stale."""

import os
import random
import sys
import time
from pathlib import Path

import pytest
from harness import (
    CHUNK,
    HUNG,
    MIB,
    Lab,
    attempt,
    eventually,
    expect,
    in_thread,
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
PIECE_BYTES = MIB // 8

# Each step reads a random part of the shard, adds a piece to a checkpoint, and prints how long it took.
JOB = f"""
import mmap, os, random, sys, time
kind, root, stop = sys.argv[1:]
if kind == "package":
    import catena
    opener = catena.Client().open
    shard, checkpoint = opener("/shard", "rb"), opener("/package", "wb")
else:
    shard = open(os.open(root + "/shard", os.O_RDONLY | (os.O_DIRECT if kind == "mount" else 0)), "rb", 0)
    checkpoint = open(root + "/" + kind, "wb", 0)
expected, buffer, steps = random.Random(0).randbytes({SHARD_BYTES}), mmap.mmap(-1, {MIB}), 0
while not os.path.exists(stop):
    began, offset = time.monotonic(), random.randrange({SHARD_BYTES - MIB} // 4096) * 4096
    shard.seek(offset)
    assert shard.readinto(buffer) == {MIB} and buffer[:] == expected[offset : offset + {MIB}], "wrong bytes"
    if kind != "package":
        with open(root + "/shard", "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as view:
            assert view[offset : offset + 9000] == expected[offset : offset + 9000], "wrong bytes"
    checkpoint.write(random.Random(steps).randbytes({PIECE_BYTES}))
    steps += 1
    print("step", steps, time.monotonic() - began)
    time.sleep(0.8)
checkpoint.close()
print("closed")
"""


def steps(output: str) -> list[float]:
    return [float(words[2]) for words in map(str.split, output.split("\n")[:-1]) if words[:1] == ["step"]]


@pytest.mark.time_limit(OUTAGE_SECONDS + 240)
@pytest.mark.parametrize("outage", OUTAGES)
def test_leased_files_are_read_and_new_chunks_written_through_an_outage(lab: Lab, outage: str) -> None:
    lab.up("--etcd")
    write_file(lab.path(1, "shard"), random.Random(0).randbytes(SHARD_BYTES))
    stop = lab.scratch / "stop"
    launchers = {"mount": [], "preloaded": [lab.binary, "run", "--"], "package": []}
    jobs = {
        kind: lab.spawn(*launcher, sys.executable, "-u", "-c", JOB, kind, lab.path(0), stop)
        for kind, launcher in launchers.items()
    }

    def stalled_jobs() -> dict[str, str]:
        before = {kind: len(steps(job.output())) for kind, job in jobs.items()}

        def stalled() -> dict[str, str]:
            outputs = {kind: job.output() for kind, job in jobs.items()}
            return {
                kind: text[-400:] for kind, text in outputs.items() if len(steps(text)) < before[kind] + 3
            }

        eventually(lambda: not stalled())
        return stalled()

    assert not (stalled := stalled_jobs()), f"the jobs do not start: {stalled}"
    lab.kill(*OUTAGES[outage])
    time.sleep(OUTAGE_SECONDS)
    expect(not (stalled := stalled_jobs()), f"jobs wait: {stalled}")
    lab.each("start", *OUTAGES[outage])
    expect(not (stalled := stalled_jobs()), f"jobs wait after the outage: {stalled}")
    stop.touch()
    for kind, job in jobs.items():
        expect(job.has_ended(60) and "closed" in job.output(), f"{kind} ends with {job.output()[-400:]}")
        durations = steps(job.output())
        written = b"".join(random.Random(step).randbytes(PIECE_BYTES) for step in range(len(durations)))
        expect(
            attempt(read_file, lab.path(1, kind), seconds=60) == written, f"the checkpoint of {kind} differs"
        )
        print(f"{outage}, {kind}: {len(durations)} steps, of which the longest took {max(durations):.2f} s")


def test_leases_are_extended_through_the_death_of_a_server_while_meta_is_down(lab: Lab) -> None:
    lab.up()
    write_file(lab.path(1, "file"), b"shard")
    descriptor = os.open(lab.path(0, "file"), os.O_RDONLY)
    assert os.pread(descriptor, 9, 0) == b"shard"
    time.sleep(2)
    lab.kill("meta-0")
    wait_until(lambda: "to extend the leases" in lab.log("mount-0"), "the mount turns to the servers")
    lab.kill("storage-0")
    time.sleep(15)
    found = attempt(os.pread, descriptor, 9, 0)
    expect(found == b"shard", f"a read gives {summary(found)}")


def test_an_owner_writes_beyond_its_grant_while_meta_is_down_but_never_more_than_fits(lab: Lab) -> None:
    lab.up("--drive-gib=1")
    descriptor, piece = os.open(lab.path(0, "file"), os.O_WRONLY | os.O_CREAT), os.urandom(PIECE_BYTES)
    pieces, pause = [], [0.3]

    def write() -> None:
        while pause:
            pieces.append(os.write(descriptor, piece))
            time.sleep(sum(pause))

    writer = in_thread(write)
    wait_until(lambda: len(pieces) > 8, "the owner is writing")
    lab.kill("meta-0")
    pause[0] = 0
    # A grant is a few MiB here, and each of the two hosts gets half of what meta could promise.
    expect(eventually(lambda: sum(pieces) > 32 * MIB), f"the writes stop after {sum(pieces)} bytes")
    time.sleep(5)
    expect(sum(pieces) < 400 * MIB, f"{sum(pieces)} bytes are accepted")
    pause.clear()
    lab.do("start", "meta-0")
    writer.result()
    os.close(descriptor)
    expect(read_file(lab.path(1, "file")) == piece * len(pieces), "the file differs")


def test_a_host_that_alone_has_lost_meta_does_not_read_what_another_has_replaced(lab: Lab) -> None:
    lab.up()
    write_file(lab.path(1, "file"), b"old")
    descriptor = os.open(lab.path(0, "file"), os.O_RDONLY)
    assert os.pread(descriptor, 3, 0) == b"old"
    time.sleep(2)
    # The host is extending its leases when the next leader begins.
    lab.kill("meta-0")
    lab.do("cut", "mount-0", "--from", "meta-0")
    time.sleep(11)
    lab.do("start", "meta-0")
    expect(attempt(write_file, lab.path(1, "file"), b"new", seconds=60) is None, "the other host waits")
    found = attempt(os.pread, descriptor, 3, 0, seconds=3)
    expect(found is HUNG, f"a read gives {summary(found)}")


def test_a_chain_that_serves_without_the_manager_is_not_abandoned(lab: Lab) -> None:
    lab.up(servers=4, mounts=1)
    file: Path = lab.path(0, "file")
    write_file(file, b"checkpoint")
    servers = lab.members("file")
    for server in servers:
        lab.do("cut", server, "--from", "manager-0")
    wait_until(lambda: lab.log("manager-0").count("counts as dead") >= 3, "the manager takes them for dead")
    found = attempt(read_file, file)
    expect(found == b"checkpoint", f"a read gives {summary(found)}")
    abandon = lab.admin("abandon", "--accept-data-loss", check=False)
    expect("confirm-off" in abandon.stderr, f"abandon says {abandon.stdout} {abandon.stderr}")
    lab.kill(*servers)
    lab.admin("confirm-off", "--servers", ",".join(servers))
    lab.admin("abandon", "--accept-data-loss")
