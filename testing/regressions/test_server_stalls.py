"""Servers and leaders that stop serving after a fault which they should ride out."""

import os
import signal
import threading
import time

from harness import CHUNK, MIB, PAGE, eventually, expect, in_thread, wait_until, write_file

NO_REBUILD = "--flag=manager=--rebuild-after-seconds=600"


def test_writes_end_after_their_head_restarts_during_a_short_partition(lab):
    lab.up("--flag=storage=--write-memory-mib=32", mounts=1, cache_mib=0)
    files = {}
    for number in range(200):
        write_file(lab.path(0, f"file-{number}"), b"x", CHUNK - 1)
        head, one, other = lab.members(f"file-{number}")
        files[head, one, other] = lab.path(0, f"file-{number}")
        if (head, other, one) in files:
            break
    # Each of the two servers holds a write that it must pass to the other.
    paths, data = [files[head, one, other], files[head, other, one]], os.urandom(CHUNK - 2 * PAGE)
    lab.do("cut", one, "--from", other)
    writes = [in_thread(write_file, path, data, PAGE) for path in paths]
    time.sleep(0.2)
    lab.kill(head)
    lab.do("start", head)
    time.sleep(0.25)
    lab.do("heal", one)
    eventually(lambda: all(write.has_ended() for write in writes))
    outcomes = [write.outcome(0) for write in writes]
    expect(outcomes == [None, None], f"30 s after the last fault, the writes give {outcomes}")


def test_the_loss_of_one_of_three_racks_stalls_writes_for_three_seconds(lab):
    lab.up("--rack=4", NO_REBUILD, servers=12, mounts=1, cache_mib=0)
    write_file(lab.path(0, "file"), bytes(MIB))
    # A loaded machine can only add to a stall, so the shortest counts.
    stalls = []
    for first in (0, 4, 8):
        rack = lab.servers()[first : first + 4]
        began = time.monotonic()
        lab.signal(signal.SIGKILL, *rack)
        in_thread(write_file, lab.path(0, "file"), b"new", 0).result()
        stalls.append(round(time.monotonic() - began, 1))
        if min(stalls) <= 3:
            break
        lab.each("kill", *rack)
        lab.each("start", *rack)
        assert lab.becomes_healthy()
    expect(min(stalls) <= 3, f"an overwrite waited {stalls} s")


def share_the_file(lab, name):
    """A descriptor on each host, which have taken turns so that every write goes straight to the chain."""
    descriptors = [os.open(path, os.O_RDWR) for path in lab.paths(name)]
    for descriptor in descriptors * 5:
        os.pwrite(descriptor, b"x", 0)
    return descriptors


def test_a_write_after_a_servers_stop_succeeds_in_a_chunk_of_258_writers(lab):
    lab.up(cache_mib=0)
    write_file(lab.path(1, "slots"), bytes(MIB))
    for slot in range(258):
        with lab.package().Client() as client, client.open("/slots", "r+b") as file:
            file.pwrite(b"x", slot)
    # Host 0 learns of the new chain from its head, as any host does whose table is a moment old.
    write_file(lab.path(0, "other"), b"x")
    lab.do("cut", "mount-0", "--from", "manager-0")
    tail = lab.members("slots")[-1]
    lab.signal(signal.SIGTERM, tail)
    wait_until(lambda: tail not in lab.members("slots"), "the tail has left")
    time.sleep(0.3)  # The head has the new chain by now, and host 0 has not yet asked a server for it.
    write = in_thread(write_file, lab.path(0, "slots"), b"y", PAGE)
    write.has_ended(2)
    lab.do("heal", "mount-0")
    expect(write.outcome() is None, f"the write gives {write.outcome(0)!r}")


def test_an_interrupted_write_succeeds_although_258_others_overtake_its_retry(lab):
    lab.up(cache_mib=0)
    write_file(lab.path(0, "slots"), bytes(CHUNK + MIB))
    head = lab.members("slots")[0]
    others = [lab.package().Client().open("/slots", "r+b") for _ in range(258)]
    ours, _ = share_the_file(lab, "slots")
    lab.signal(signal.SIGSTOP, head)
    write = in_thread(os.pwrite, ours, b"y", PAGE).settle(0.05)
    lab.signal(signal.SIGSTOP, "mount-0")
    # Host 0 must return within its lease, however long a busy machine takes over the next steps.
    timer = threading.Timer(7, lab.signal, (signal.SIGCONT, "mount-0"))
    timer.start()
    lab.kill(head)
    overtaking = [in_thread(file.pwrite, b"x", slot) for slot, file in enumerate(others)]
    eventually(lambda: all(call.has_ended() for call in overtaking), 6)
    lab.signal(signal.SIGCONT, "mount-0")
    failures = [call.outcome(0) for call in [write, *overtaking] if call.outcome() != 1]
    expect(not failures, f"{len(failures)} writes give {failures[:1]}")


def test_a_drive_that_hangs_while_it_is_opened_leaves_its_server_up(lab):
    lab.up(drives=2, mounts=1, cache_mib=0)
    drive = lab.drive("storage-0", 1)
    wait_until((drive / "chains").exists, "the drive has recorded its chains")

    def is_up():
        return next(server for server in lab.status()["servers"] if server["name"] == "storage-0")["up"]

    lab.kill("storage-0")
    wait_until(lambda: not is_up(), "the server counts as down")
    # Opening a FIFO waits for a writer, so it stands for a read that never returns.
    (drive / "chains").unlink()
    os.mkfifo(drive / "chains")
    lab.do("start", "storage-0", check=False)
    expect(eventually(is_up), "the server sends no heartbeats")
