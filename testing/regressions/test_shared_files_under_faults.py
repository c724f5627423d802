"""Several hosts use one file at random while the cluster is full or slow, and while writers are killed.

Every call must end once its fault has, and nothing that was synced may be lost.
"""

import errno
import mmap
import os
import random
import struct
import time

import pytest
from harness import (
    CHUNK,
    HUNG,
    KIB,
    MIB,
    attempt,
    eventually,
    expect,
    in_process,
    read_file,
    wait_until,
    write_file,
)

HOSTS = 3


def shared_numbers(count):
    """Zeros that forked processes can change."""
    return memoryview(mmap.mmap(-1, 8 * count)).cast("Q")


def stamped(stamp, length):
    return struct.pack("Q", stamp) * (length // 8)


def throttle(lab, *limit):
    for server in lab.servers():
        lab.do("slow", server, *limit)


def restart_meta(lab):
    lab.kill("meta-0")
    lab.do("start", "meta-0")


def expect_that_all_end(calls, what):
    eventually(lambda: all(call.has_ended() for call in calls), 90)
    outcomes = [call.outcome(0) for call in calls]
    expect(HUNG not in outcomes, f"the {what} give {outcomes}")
    return outcomes


# The test checks its own time, since a busy machine makes it several times slower.
@pytest.mark.time_limit(600)
@pytest.mark.parametrize("is_sized_first", [False, True])
def test_a_shared_checkpoint_that_fills_the_cluster_ends_and_succeeds_once_there_is_room(lab, is_sized_first):
    began = time.monotonic()
    lab.up("--drive-gib=1", servers=1, mounts=HOSTS)
    seconds_without_a_core = lab.time_waits_for_a_core("storage-0", *(f"mount-{it}" for it in range(HOSTS)))
    fillers, data = [], os.urandom(16 * MIB)
    while attempt(write_file, filler := lab.path(0, f"filler-{len(fillers)}"), data) is None:
        fillers.append(filler)
    ranks, length = range(1, 4 * HOSTS + 1), 10 * MIB + 4096

    def save(name, rank):
        descriptor, step = os.open(lab.path(rank % HOSTS, name), os.O_RDWR), random.choice([3, 4, 5])
        for offset in range(0, length, step * MIB):
            os.pwrite(descriptor, stamped(rank, min(step * MIB, length - offset)), rank * length + offset)
        os.fsync(descriptor)

    def checkpoint(name, meanwhile=lambda: None):
        write_file(lab.path(0, name), b"")
        os.truncate(lab.path(0, name), is_sized_first * ranks.stop * length)
        saves = [in_process(save, name, rank) for rank in ranks]
        meanwhile()
        outcomes = expect_that_all_end(saves, "ranks")
        found = attempt(read_file, lab.path(1, name))
        expect(isinstance(found, bytes), f"a read of the checkpoint gives {found!r}")
        for rank, outcome in zip(ranks, outcomes, strict=True):
            part = found[rank * length :][:length]
            expect(outcome or part == stamped(rank, length), f"rank {rank} has synced its slice, and lost it")
            expect(not part.translate(None, bytes([0, rank])), f"the slice of rank {rank} has foreign bytes")
            expect(
                not outcome or outcome.errno in (errno.ENOSPC, errno.EIO), f"rank {rank} gives {outcome!r}"
            )
        os.unlink(lab.path(0, name))
        return outcomes

    for _ in range(3):
        os.unlink(fillers.pop())
    for turn in range(15):
        time.sleep(2 * random.random())  # Some of the last checkpoint's space comes back.
        meanwhile = (lambda: restart_meta(lab)) if turn == 10 else (lambda: None)
        assert any(checkpoint(f"too-large-{turn}", meanwhile))
    for filler in fillers:
        os.unlink(filler)
    wait_until(lambda: attempt(write_file, lab.path(0, "probe"), data * 20) is None, "the space is free")
    outcomes = checkpoint("fits")
    expect(not any(outcomes), f"once there is room, the ranks give {outcomes}")
    whole, waits = time.monotonic() - began, seconds_without_a_core()
    expect(whole - waits < 240, f"the test took {whole:.0f} s, and waits for a core explain {waits:.0f} s")


@pytest.mark.parametrize("appends", [False, True])
def test_writers_that_are_killed_in_their_calls_block_nobody_and_lose_nobody_a_record(lab, appends):
    lab.up(mounts=HOSTS)
    write_file(lab.path(0, "file"), b"")
    writers, lengths = 2 * HOSTS, [4 * KIB, 60 * KIB, 600 * KIB]
    # Record N has the stamp N, and unless it is appended, the place N. Each writer has every sixth.
    latest, synced, stop = shared_numbers(writers), shared_numbers(100_000), shared_numbers(1)

    def write(writer, turn):
        descriptor = os.open(lab.path(writer % HOSTS, "file"), os.O_WRONLY | appends * os.O_APPEND)
        while not stop[0]:
            latest[writer], stamp = turn, turn * writers + writer
            length = random.Random(stamp).choice(lengths)
            assert os.pwrite(descriptor, stamped(stamp, length), stamp * max(lengths)) == length
            os.fsync(descriptor)
            synced[stamp], turn = length, max(latest) + 1
            time.sleep(0.02)

    running, failures = [in_process(write, writer, 1) for writer in range(writers)], []
    for turn in range(30):
        throttle(lab, f"--mibps={random.choice([0, 2, 20])}")
        time.sleep(random.random() / 3)
        victim = running[writer := random.randrange(writers)]
        failures += [victim.outcome()] if victim.has_ended() else []
        if not appends:
            # It repeats the victim's write, and so waits for that write's reservation.
            running[writer] = in_process(write, writer, latest[writer] or 1)
            time.sleep(random.random() / 10)
        victim.kill()
        time.sleep(random.random() / 5)
        if turn % 10 == 5:
            restart_meta(lab)
        throttle(lab)
        expect_that_all_end([victim], "killed writers")
        if appends:
            running[writer] = in_process(write, writer, latest[writer] + 1)
    stop[0] = 1
    failures += filter(None, expect_that_all_end(running, "writers"))
    expect(not failures, f"writers that were not killed give {failures}")
    found = read_file(lab.path(0, "file"))
    assert any(synced)
    places = {}
    for offset in range(0, len(found), 4 * KIB):
        places.setdefault(struct.unpack_from("Q", found, offset)[0], []).append(offset)
    for stamp, length in enumerate(synced):
        if length:
            offset = places.get(stamp, [0])[0] if appends else stamp * max(lengths)
            expect(found[offset : offset + length] == stamped(stamp, length), f"record {stamp} is lost")
            expect(len(places[stamp]) * 4 * KIB == length, f"record {stamp} is there twice")


def test_reads_that_take_seconds_end_and_are_current_while_their_leases_keep_ending(lab):
    lab.up("--flag=mount=--cache-mib=0", mounts=HOSTS, cache_mib=1)
    # The first block has a version, and each version adds a block. The chunks between make a read slow.
    block, middle = 4 * KIB, os.urandom(2 * CHUNK)
    write_file(lab.path(0, "file"), stamped(0, block) + middle)
    written, stop, reads = shared_numbers(1), shared_numbers(1), shared_numbers(HOSTS)

    def change(host):
        while not stop[0]:
            version, descriptor = written[0] + 1, os.open(lab.path(host, "file"), os.O_WRONLY)
            os.pwrite(descriptor, stamped(version, block), version * block + len(middle))
            os.pwrite(descriptor, stamped(version, block), 0)
            written[0] = version
            os.close(descriptor)
            os.utime(lab.path(random.randrange(HOSTS), "file"))
            host = random.randrange(HOSTS)
            time.sleep(random.random() / 5)

    def read(host):
        descriptor = os.open(lab.path(host, "file"), os.O_RDONLY)
        while not stop[0]:
            before, found = written[0], os.pread(descriptor, 3 * CHUNK, 0)
            (version,), tail = struct.unpack_from("Q", found), found[block + len(middle) :]
            expect(version >= before, f"a read finds version {version} after {before} was written")
            expect(found.startswith(stamped(version, block) + middle), "a read is torn")
            versions = range(1, max(before, len(tail) // block) + 1)
            expect(tail == b"".join(stamped(it, block) for it in versions), "a read has a wrong end")
            reads[host] += 1

    def counts():
        return reads[1], reads[2], written[0]

    throttle(lab, "--mibps=3")
    calls = [in_process(change, 0), in_process(read, 1), in_process(read, 2)]
    for fault in [lambda: None, lambda: restart_meta(lab)]:
        fault()
        goal = [count + 2 for count in counts()]

        def has_progressed(goal=goal):
            is_reached = all(now >= it for now, it in zip(counts(), goal, strict=True))
            return is_reached or any(call.has_ended() for call in calls)

        expect(eventually(has_progressed, 90), f"there are {list(reads)} reads and {written[0]} writes")
    stop[0] = 1
    outcomes = expect_that_all_end(calls, "writer and the readers")
    expect(not any(outcomes), f"the writer and the readers give {outcomes}")
