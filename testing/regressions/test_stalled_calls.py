"""Calls on one file while a host, meta or the drives are partly out of action."""

import os
import re
import signal
import time

import pytest
from harness import (
    CHUNK,
    HUNG,
    MIB,
    attempt,
    eventually,
    expect,
    in_thread,
    read_file,
    summary,
    write_file,
)


def open_shared_log(lab):
    """Each host's descriptor, once their taking turns has made the file shared."""
    logs = [os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND) for path in lab.paths("log")]
    for log in logs * 4:
        os.write(log, b"start\n")
    return logs


@pytest.mark.skip_silent_witnesses
def test_an_append_on_its_way_does_not_follow_lost_records(lab):
    lab.up("--drive-gib=1", servers=1)
    log = open_shared_log(lab)[1]

    def append(number, length):
        return os.write(log, b"<%d>" % number + bytes(length))

    append(0, 10)
    os.fsync(log)
    lab.signal(signal.SIGSTOP, "storage-0")
    lab.do("drive-fault", "storage-0", "full")
    for number in range(1, 8):
        attempt(append, number, 10 if number == 1 else 400_000, seconds=1)
        time.sleep(0.09)
    # The host hears that those records are lost, but meta does not hear of the next before it restarts.
    lab.do("cut", "mount-1", "--from", "meta-0", "--one-way")
    last = in_thread(append, 8, 10)
    time.sleep(0.05)
    lab.signal(signal.SIGCONT, "storage-0")
    eventually(lambda: "unsynced writes are lost" in lab.log("mount-1"), 5)
    lab.do("drive-fault", "storage-0")
    lab.kill("meta-0")
    lab.do("heal", "mount-1")
    lab.do("start", "meta-0")
    expect(last.outcome() is not HUNG, "the last append does not return")
    numbers = [int(number) for number in re.findall(rb"<(\d+)>", read_file(lab.path(0, "log")))]
    expect(numbers == list(range(len(numbers))), f"the log has the records {numbers}")


@pytest.mark.parametrize(
    "node, lengths, mibps",
    [("mount-1", [16 * MIB], 4), ("meta-0", [400_000] * 48, 2)],
    ids=["large", "small"],
)
def test_slow_appends_end_while_one_server_is_out_of_reach(lab, node, lengths, mibps):
    lab.up(f"--drive-mibps={mibps}")
    lab.do("cut", node, "--from", "storage-2")
    # Meanwhile the host learns that the server is silent.
    write_file(lab.path(1, "other"), os.urandom(CHUNK))
    log = open_shared_log(lab)[1]
    records = [os.urandom(length) for length in lengths]

    def append_and_sync():
        for record in records:
            os.write(log, record)
        os.fsync(log)

    outcome = attempt(append_and_sync, seconds=90)
    expect(outcome is None, f"the appends and their sync give {outcome!r}")
    expect(read_file(lab.path(0, "log")).endswith(b"".join(records)), "the log lacks the records")


@pytest.mark.skip_silent_witnesses
def test_a_stalled_slice_leaves_other_files_alone(lab):
    lab.up()
    write_file(lab.path(1, "other"), b"")
    os.stat(lab.path(0, "other"))
    offsets = [index * CHUNK for index in range(11, 19)]
    # The file is shared for only a second after the header. A host that needs longer waits for the drives.
    quick_tries = 0
    for trial in range(5):
        began = time.monotonic()
        reader = os.open(lab.path(1, f"checkpoint-{trial}"), os.O_CREAT | os.O_RDWR)
        os.pwrite(reader, b"header", 0)
        writer = os.open(lab.path(0, f"checkpoint-{trial}"), os.O_RDWR)
        os.pwrite(writer, bytes(CHUNK), 10 * CHUNK)
        lab.signal(signal.SIGSTOP, *lab.servers())
        quick_tries += time.monotonic() - began < 0.5
        writes = in_thread(lambda writer=writer: [os.pwrite(writer, b"s" * CHUNK, it) for it in offsets])
        if writes.has_ended(10):
            break
        # One may be due to a machine that was busy only afterwards.
        assert quick_tries < 2, "slices that began in good time are not buffered"
        lab.signal(signal.SIGCONT, *lab.servers())
        writes.result()
        assert lab.becomes_healthy()
    else:
        raise AssertionError("the slice is never buffered")
    writes.result()
    reads = [in_thread(os.pread, reader, 1, offset) for offset in offsets]

    grows = eventually(lambda: len(os.listdir(f"/proc/{lab.pid('mount-0')}/task")) > 500, 8)
    expect(not grows, "the writer's mount has over 500 threads")
    renamed = attempt(os.rename, lab.path(1, "other"), lab.path(1, "renamed"))
    expect(renamed is None, f"the rename of another file gives {renamed!r}")
    lab.signal(signal.SIGCONT, *lab.servers())
    expect(all(read.outcome() == b"s" for read in reads), "the reads do not find the slice")


def test_a_host_that_reaches_only_meta_learns_of_new_heads(lab):
    lab.up(servers=4)
    writer = os.open(lab.path(0, "file"), os.O_CREAT | os.O_RDWR)
    os.pwrite(writer, b"old", 0)
    os.fsync(writer)
    head = lab.members("file")[0]
    for node in ["manager-0", *lab.servers()]:
        lab.do("cut", "mount-0", "--from", node)
    lab.kill(head)
    os.pwrite(writer, b"new", 0)
    found = attempt(read_file, lab.path(1, "file"), seconds=40)
    expect(found == b"new", f"another host reads {summary(found)}")
