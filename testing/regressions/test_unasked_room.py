"""No call takes room that it has not asked for, and a write that finds none changes nothing."""

import errno
import os

from harness import (
    CHUNK,
    MIB,
    PAGE,
    Lab,
    attempt,
    checked,
    expect,
    known_issue,
    libc,
    read_file,
    wait_until,
    write_file,
)
from test_chains_that_are_down import ONE_COPY, servers_by_chunk
from test_full_cluster import free_bytes
from test_room import PUNCH_HOLE, create, expect_room

# Together these take far more than the margin that the cluster keeps back.
PIECES, PIECE_BYTES = 40, CHUNK - 2 * PAGE


def up_on_a_small_drive(lab: Lab) -> int:
    """Returns the free bytes."""
    (place := lab.data("storage-0")).mkdir(parents=True)
    lab.run("mount", "-t", "tmpfs", "-o", "size=500m", "drive", place)
    lab.up("--drive-gib=1", servers=1, cache_mib=0)
    return wait_until(lambda: free_bytes(lab), "the free space is known")


def preallocate(lab: Lab, length: int) -> int:
    """Waits for room that earlier writers were promised, and did not use."""
    file = create(lab.path(0, "checkpoint"))
    wait_until(lambda: libc.fallocate(file, 0, 0, length) == 0, "the checkpoint has its room")
    return file


@known_issue("punch-takes-preallocated-room")
def test_punches_leave_another_file_its_preallocated_room(lab: Lab) -> None:
    room = up_on_a_small_drive(lab) - 24 * MIB
    image = create(lab.path(1, "image"))
    for within in 0, PIECE_BYTES:
        for index in range(PIECES):
            os.pwrite(image, b"x" * PAGE, index * CHUNK + within)
        os.fsync(image)
    os.ftruncate(image, PIECES * CHUNK)
    checkpoint = preallocate(lab, room)
    for index in range(PIECES):
        attempt(lambda at: checked(libc.fallocate(image, PUNCH_HOLE, at, PIECE_BYTES)), index * CHUNK + PAGE)
    expect_room(checkpoint, room // MIB)


@known_issue("copy-of-a-last-chunk-takes-preallocated-room")
def test_appends_after_a_snapshot_leave_another_file_its_preallocated_room(lab: Lab) -> None:
    def append(name: str) -> None:
        os.truncate(lab.path(1, name), PIECE_BYTES - 100)
        with lab.path(1, name).open("ab", buffering=0) as log:
            log.write(b"line")

    room = up_on_a_small_drive(lab) - PIECES * CHUNK - 24 * MIB
    lab.path(1, "logs").mkdir()
    for name in (names := [f"logs/{number}" for number in range(PIECES)]):
        write_file(lab.path(1, name), b"x" * PIECE_BYTES)
    lab.catena("snapshot", "create", lab.path(1, "logs"), "hourly")
    checkpoint = preallocate(lab, room)
    for name in names:
        attempt(append, name)
    expect_room(checkpoint, room // MIB)


def test_a_shared_write_that_gives_enospc_has_changed_nothing(lab: Lab) -> None:
    # The drives have too little room for the manager to move a chain off the one that fills.
    for number in range(3):
        (place := lab.data(f"storage-{number}")).mkdir(parents=True)
        lab.run("mount", "-t", "tmpfs", "-o", "size=800m", "drive", place)
    lab.up("--drive-gib=16", ONE_COPY)
    wait_until(lambda: free_bytes(lab), "the free space is known")
    files = [os.open(path, os.O_RDWR | os.O_CREAT) for path in lab.paths("shared")]
    os.ftruncate(files[0], 64 * CHUNK)
    for index in range(64):
        os.pwrite(files[index % 2], b"x", index * CHUNK + 2 * MIB)
    for file in files:
        os.fsync(file)
    is_full = {index: it == ["storage-1"] for index, it in servers_by_chunk(lab, "shared").items()}
    edges = [index * CHUNK for index in range(1, 64) if is_full[index - 1] != is_full[index]]
    assert edges, "no write would reach two drives"
    lab.do("drive-fault", "storage-1", "full")
    for turn, edge in enumerate(edges[:12]):
        outcome = attempt(os.pwrite, files[turn % 2], b"w" * 2 * MIB, edge - MIB)
        if getattr(outcome, "errno", None) == errno.ENOSPC:
            left = read_file(lab.path(1 - turn % 2, "shared"), edge - MIB, 2 * MIB).count(b"w")
            expect(left == 0, f"the refused write has stored {left} bytes")
        else:
            found = read_file(lab.path(1 - turn % 2, "shared"), edge - MIB, 2 * MIB).count(b"w")
            expect(outcome == found == 2 * MIB, f"the write gives {outcome!r}, and has stored {found} bytes")
