"""A chain that is down holds up nothing on the other chains."""

import json
import os
import signal
import time

from harness import (
    CHUNK,
    HUNG,
    MIB,
    PAGE,
    Lab,
    attempt,
    eventually,
    expect,
    in_thread,
    known_issue,
    wait_until,
    write_file,
)
from test_call_memory import BLOCK, LITTLE_MEMORY

# One server's death then takes its chains down, and leaves the volume most of its witnesses.
ONE_COPY = "--flag=manager=--copies=1"


def servers_by_chunk(lab: Lab, name: str) -> dict[int, list[str]]:
    """Each chunk's servers, from the head to the tail, by the chunk's index."""
    chains = json.loads(lab.admin("locate", f"/{name}", "--json").stdout)["chains"]
    return {index: [member["server"] for member in it["members"]] for it in chains for index in it["chunks"]}


def write_sparse_file(lab: Lab, name: str, chunks: int) -> None:
    with lab.path(0, name).open("wb", buffering=0) as file:
        for index in range(chunks):
            os.pwrite(file.fileno(), b"x", index * CHUNK)


def place_chunks(lab: Lab, name: str, chunks: int, servers: list[str]) -> list[int]:
    """Writes a sparse file, and returns the offsets of its chunks on those servers."""

    def write_anew() -> list[int]:
        write_sparse_file(lab, name, chunks)
        return sorted(index * CHUNK for index, it in servers_by_chunk(lab, name).items() if it == servers)

    # A host places no chunk on a server that has just been slow.
    return wait_until(write_anew, f"a chunk is on {servers}")


def up_with_witnesses(lab: Lab, *options: str, mounts: int = 1) -> None:
    lab.up(*options, mounts=mounts)
    wait_until(lambda: "the witnesses are" in lab.log("meta-0"), "the volume has witnesses")


@known_issue("garbage-on-a-down-chain-holds-up-all-space")
def test_a_deleted_files_space_returns_although_other_garbage_is_on_a_chain_that_is_down(lab: Lab) -> None:
    def stored_by_the_living() -> int:
        servers = lab.status()["servers"][1:]
        return sum(drive["stored_bytes"] for server in servers for drive in server["targets"])

    up_with_witnesses(lab, ONE_COPY)
    for name in (old := [f"old-{number}" for number in range(12)]):
        write_sparse_file(lab, name, 250)
    lab.kill("storage-0")
    for name in old:
        lab.path(0, name).unlink()
    in_thread(write_file, new := lab.path(0, "new"), b"n" * 32 * MIB).result()
    wait_until(lambda: stored_by_the_living() >= 32 * MIB, "the status counts the new file")
    new.unlink()
    expect(eventually(lambda: stored_by_the_living() < 16 * MIB, 20), "the space has not come back")


@known_issue("writers-of-a-down-chain-block-their-mount")
def test_writers_of_a_chain_that_is_down_stop_no_write_to_another(lab: Lab) -> None:
    def open_at_a_chunk_on(server: str, name: str) -> tuple[int, int]:
        offset = place_chunks(lab, name, 64, [server])[0]
        return os.open(lab.path(0, name), os.O_WRONLY | os.O_SYNC), offset

    up_with_witnesses(lab, ONE_COPY, LITTLE_MEMORY)
    doomed = [open_at_a_chunk_on("storage-0", f"shard-{number}") for number in range(8)]
    healthy, place = open_at_a_chunk_on("storage-1", "other")
    lab.kill("storage-0")
    writes = [in_thread(os.pwrite, file, BLOCK, offset + PAGE) for file, offset in doomed]
    # The first rounds may come before those writes have taken the memory.
    for _ in range(20):
        outcome = attempt(os.pwrite, healthy, b"w" * MIB, place, seconds=20)
        expect(outcome is not HUNG, "the write waits for the other files' chain")
        assert outcome == MIB and not writes[0].has_ended(1)


# The order in which the chains get their second copies decides how long the write waits.
@known_issue("chains-with-one-copy-block-their-drive", sometimes=True)
def test_chains_that_are_left_with_one_copy_stop_no_write_to_their_drives_other_chains(lab: Lab) -> None:
    def overwrite(length: int) -> None:
        for offset in doomed:
            os.pwrite(state, b"s" * length, offset)
        os.fsync(state)

    up_with_witnesses(lab, "--flag=manager=--copies=2", mounts=2)
    doomed = place_chunks(lab, "state", 200, ["storage-0", "storage-1"])
    healthy = place_chunks(lab, "other", 200, ["storage-0", "storage-2"])
    state = os.open(lab.path(0, "state"), os.O_WRONLY)
    other = os.open(lab.path(1, "other"), os.O_WRONLY | os.O_SYNC)
    overwrite(CHUNK)
    os.pwrite(other, b"w", healthy[0])
    lab.do("slow", "storage-2", "--drive", 0, "--mibps", 2)  # The new copies take a minute.
    lab.signal(signal.SIGSTOP, "storage-1")
    in_thread(overwrite, 3 * MIB)
    for _ in range(3):
        time.sleep(1)
        outcome = attempt(os.pwrite, other, b"w" * MIB, healthy[0], seconds=20)
        expect(outcome is not HUNG, "the write waits for the chains that have one copy")
