"""A write that returns has its room, in the drives' blocks and in its file's layout."""

import errno
import itertools
import os

import pytest
from harness import CHUNK, KIB, MIB, PAGE, Lab, attempt, expect, in_thread, read_file, wait_until, write_file
from harness.wire import Encoded, Session, encode, record
from test_full_cluster import expect_clean_close, free_bytes, leave_free, stream, until_refused
from test_hostile_clients import COMMIT, CREATE, LEAVE, connect_to_meta

ROOT, RELEASE, MAX_RUNS, MAX_LAYOUT_BYTES = 1, 2, 500_000, 24 * MIB


def up_on_small_drives(lab: Lab, servers: int, mib: int) -> None:
    for number in range(servers):
        (place := lab.data(f"storage-{number}")).mkdir(parents=True)
        lab.run("mount", "-t", "tmpfs", "-o", f"size={mib}m", "drive", place)
    lab.up("--drive-gib=1", servers=servers, cache_mib=0)
    wait_until(lambda: free_bytes(lab), "the free space is known")


def test_a_full_cluster_drops_no_append_to_a_sparse_file(lab: Lab) -> None:
    up_on_small_drives(lab, 1, 300)
    paths, data = [lab.path(0, f"sparse-{number}") for number in range(24)], b"a" * 3 * MIB
    for path in paths:
        write_file(path, b"x", 2 * CHUNK)
    stream(lab.path(1, "filler"), MIB)
    for path in paths:
        file = os.open(path, os.O_WRONLY | os.O_APPEND)
        outcome = attempt(os.write, file, data)
        is_refused = getattr(outcome, "errno", None) == errno.ENOSPC
        expect(is_refused or outcome == len(data), f"an append gives {outcome!r}")
        expect_clean_close(file)
        found = read_file(lab.path(1, path.name), 2 * CHUNK)
        expect(found == b"x" + (b"" if is_refused else data), f"{path.name} ends with {len(found)} bytes")


def test_a_nearly_full_cluster_drops_no_write_that_is_smaller_than_a_block(lab: Lab) -> None:
    def offset(number: int) -> int:
        return number % chunks * CHUNK + (number // chunks + 1) * 128 * KIB - PAGE

    up_on_small_drives(lab, 1, 300)
    file, chunks, data = os.open(lab.path(0, "image"), os.O_RDWR | os.O_CREAT), 3000, b"w" * PAGE
    for index in range(chunks):
        os.pwrite(file, b"synced", index * CHUNK)
    os.ftruncate(file, chunks * CHUNK)
    os.fsync(file)
    wait_until(lambda: free_bytes(lab) > 100 * MIB, "the promised room has come back")
    leave_free(lab, 40)
    count = until_refused(lambda number: os.pwrite(file, data, offset(number)))
    expect_clean_close(file)
    theirs = os.open(lab.path(1, "image"), os.O_RDONLY)
    lost = sum(os.pread(theirs, PAGE, offset(number)) != data for number in range(count))
    expect(lost == 0, f"{lost} of {count} writes are gone")


def commit_alternate_chunks(lab: Lab, runs: int, stripes: list[bytes], positions: bytes) -> int:
    """Writing so many chunks would take minutes, so a client only says that it has. Returns the size."""
    session = Session(connect_to_meta(lab, lab.credentials("client")))
    new_file = record(0, 0o644, 0, 0, 0, None, True, False)
    created = session.call([CREATE, record(ROOT, list(b"file"), new_file)])[1][1]
    inode, epoch = created[0], created[5][0][1]
    assert epoch >= 1 << 32, "a generation is shorter than was reckoned"
    pair = encode([epoch, Encoded()])
    listed = Encoded(b"\x9a" + len(stripes).to_bytes(4) + pair + pair.join(stripes))
    size, layout = 2 * runs * CHUNK + PAGE, record(listed, Encoded(positions))
    session.call([COMMIT, record(inode, epoch, size, 0, None, layout, [], RELEASE)])
    session.call(LEAVE)
    return size


def test_a_layout_that_fills_a_message_refuses_a_write_and_drops_none(lab: Lab) -> None:
    lab.up(servers=1)
    stripes, room = [], MAX_LAYOUT_BYTES - 2 * KIB
    while room > 0:
        # The widest stripe, with the longest numbers. No such chain exists, and nothing reads these chunks.
        stripes.append(b"\x98\x40" + (b"\x1a" + ((1 << 16) + len(stripes)).to_bytes(4)) * 64)
        bytes_of_position = 1 + sum(len(stripes) > least for least in (24, 256, 1 << 16, 1 << 16))
        room -= 10 + len(stripes[-1]) + 6 + bytes_of_position
    runs = len(stripes)
    # The session renews no lease, so the slow part comes first.
    positions = encode([record(1, 1, position) for position in range(runs)])
    size = commit_alternate_chunks(lab, runs, stripes, positions)
    file = os.open(lab.path(0, "file"), os.O_WRONLY)
    os.pwrite(file, b"xx", size - 1)  # A write across the end makes this host the owner.
    offsets = range((2 * runs + 2) * CHUNK, (2 * runs + 1000) * CHUNK, 2 * CHUNK)
    accepted = list(itertools.takewhile(lambda it: attempt(os.pwrite, file, b"x", it) == 1, offsets))
    expect((synced := attempt(os.fsync, file)) is None, f"the sync of the accepted writes gives {synced!r}")
    expect(0 < len(accepted) < len(offsets), f"{len(accepted)} writes are accepted")
    expect(read_file(lab.path(1, "file"), accepted[-1], 1) == b"x", "the last one is gone")


def test_a_full_layout_refuses_a_write_and_drops_none(lab: Lab) -> None:
    lab.up(servers=1)
    runs = MAX_RUNS - 5
    size = commit_alternate_chunks(lab, runs, [encode([0])], encode([record(1, 1, 0)] * runs))

    file, accepted = os.open(lab.path(0, "file"), os.O_WRONLY), []
    assert os.fstat(file).st_size == size
    os.pwrite(file, b"xx", size - 1)  # A write across the end makes this host the owner.
    for offset in range((2 * runs + 2) * CHUNK, (2 * runs + 26) * CHUNK, 2 * CHUNK):
        if (outcome := attempt(os.pwrite, file, b"x", offset)) != 1:
            break
        accepted.append(offset)
        expect((synced := attempt(os.fsync, file)) is None, f"the sync of an accepted write gives {synced!r}")
    expect(getattr(outcome, "errno", None) == errno.EFBIG, f"the last write gives {outcome!r}")
    expect_clean_close(file)
    found = [read_file(lab.path(1, "file"), offset, 1) for offset in accepted]
    expect(accepted and found == [b"x"] * len(accepted), f"the accepted writes read as {found}")


def test_a_preallocation_whose_room_a_drain_has_taken_drops_no_write(lab: Lab) -> None:
    up_on_small_drives(lab, 4, 300)
    file, mib = os.open(lab.path(0, "checkpoint"), os.O_WRONLY | os.O_CREAT), free_bytes(lab) // MIB - 16
    wait_until(lambda: attempt(os.posix_fallocate, file, 0, mib * MIB) is None, "the room is set aside")
    lab.admin("drain", "storage-3", "--wait")
    wait_until(lambda: free_bytes(lab) == 0, "the drained server's space is gone")
    count = until_refused(lambda number: os.write(file, b"w" * MIB))
    expect_clean_close(file)
    kept = read_file(lab.path(1, "checkpoint")).count(b"w")
    expect(0 < kept == count * MIB, f"{count} MiB were accepted, and the file has {kept / MIB}")


@pytest.mark.skip_silent_witnesses
def test_a_write_waits_for_a_chain_that_is_down_if_the_others_are_full(lab: Lab) -> None:
    def save_until_refused() -> None:
        for number in itertools.count():
            file = os.open(lab.path(0, f"shard-{number}"), os.O_WRONLY | os.O_CREAT)
            outcomes = [attempt(os.write, file, b"s" * CHUNK, seconds=150) for _ in range(4)]
            closes = [attempt(call, file, seconds=150) for call in (os.fsync, os.close)]
            expect(closes == [None, None], f"accepted writes were dropped: fsync and close give {closes}")
            saved.append(number)
            if outcomes != [CHUNK] * 4:
                return

    def has_stalled() -> bool:
        count = len(saved)
        return job.has_ended(14) or len(saved) == count

    up_on_small_drives(lab, 6, 250)
    write_file(lab.path(0, "probe"), b"x")
    down, saved = lab.members("probe"), []
    lab.kill(*down)
    job = in_thread(save_until_refused)
    wait_until(has_stalled, "the drives that are up are full", 120)
    lab.each("start", *down)
    job.result(150)
