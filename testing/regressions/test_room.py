"""Room that was promised or preallocated stays, and no call is refused while there is room."""

import contextlib
import itertools
import os
import signal
import threading
import time
from pathlib import Path

import pytest
from harness import (
    CHUNK,
    KIB,
    MIB,
    PAGE,
    Lab,
    attempt,
    checked,
    eventually,
    expect,
    in_thread,
    known_issue,
    libc,
    read_file,
    wait_until,
    write_file,
)
from test_full_cluster import expect_clean_close, free_bytes, until_refused
from test_restores import stored_bytes

PUNCH_HOLE = 3


def up(lab: Lab, *options: str, mounts: int = 2) -> None:
    """A cluster of 1 GiB."""
    lab.up("--drive-gib=1", *options, servers=1, mounts=mounts)
    wait_until(lambda: free_bytes(lab), "the free space is known")


def create(path: Path, flags: int = 0) -> int:
    return os.open(path, os.O_WRONLY | os.O_CREAT | flags)


def fill(file: int) -> None:
    with pytest.raises(OSError, match="No space"):
        while True:
            os.write(file, b"f" * CHUNK)


def expect_room(file: int, mib: int, seconds: int = 90) -> None:
    def write() -> None:
        for index in range(mib):
            assert os.pwrite(file, b"x" * MIB, index * MIB) == MIB
        os.fsync(file)

    expect((outcome := attempt(write, seconds=seconds)) is None, f"writing {mib} MiB gives {outcome!r}")


def test_hosts_that_fill_a_shared_file_in_stripes_leave_other_writers_their_room(lab: Lab) -> None:
    def keep_logging(name: str) -> int:
        log, accepted = create(lab.path(2, name), os.O_APPEND), 0
        with contextlib.suppress(OSError):
            while not is_full.wait(0.05):
                accepted += os.write(log, bytes(64 * KIB))
        attempt(os.close, log)
        return accepted

    def fill_stripes(host: int) -> None:
        for column, row in itertools.product(range(4), range(host, 512, 2)):
            os.pwrite(arrays[host], b"x" * MIB, row * CHUNK + column * MIB)

    up(lab, mounts=3)
    arrays, is_full, logs = [create(lab.path(host, "array")) for host in range(2)], threading.Event(), {}
    os.ftruncate(arrays[0], 512 * CHUNK)
    for name in "abcd":
        logs[name] = in_thread(keep_logging, name)
        time.sleep(1.2)  # A log is synced every five seconds, so some log always has unsynced writes.
    for filler in [in_thread(fill_stripes, host) for host in range(2)]:
        assert isinstance(filler.outcome(150), OSError)
    is_full.set()
    lost = [log.result() - lab.path(0, name).stat().st_size for name, log in logs.items()]
    expect(not any(lost), f"the logs lack {lost} bytes of writes that had returned")


def test_a_punch_of_bytes_that_were_never_written_takes_no_space(lab: Lab) -> None:
    up(lab)
    file = create(lab.path(0, "sparse"))
    os.ftruncate(file, 32 * CHUNK)
    for offset in range(0, 32 * CHUNK, CHUNK):
        os.pwrite(file, b"h" * PAGE, offset)
    os.fsync(file)
    for offset in range(0, 32 * CHUNK, CHUNK):
        checked(libc.fallocate(file, PUNCH_HOLE, offset + PAGE, CHUNK - 2 * PAGE))
    os.close(file)
    expect(not eventually(lambda: stored_bytes(lab) > 32 * MIB, 5), "the holes are stored as zeros")


# The other host must fill the cluster before the first sends its writes by itself, after five seconds.
def test_buffered_writes_keep_their_room_through_a_restart_of_meta(lab: Lab) -> None:
    up(lab)
    filler, parts = create(lab.path(1, "filler")), [create(lab.path(0, f"part-{it}")) for it in range(40)]
    for _ in range(110):
        os.write(filler, b"f" * CHUNK)
    os.fsync(filler)
    time.sleep(3)  # The filler's unused room is given back.
    for write in [in_thread(os.write, part, bytes(CHUNK - PAGE)) for part in parts]:
        write.result()
    lab.kill("meta-0")
    lab.do("start", "meta-0")
    fill(filler)
    failures = [outcome for part in parts if (outcome := attempt(os.fsync, part))]
    expect(not failures, f"{len(failures)} syncs fail, with {failures[:1]}")


def test_two_volumes_cannot_preallocate_more_than_the_cluster_has(lab: Lab) -> None:
    up(lab, "--volumes=2", mounts=1)
    files = [create(lab.path(0, name)) for name in ("file", "volume-1/file")]
    for _ in range(5):
        time.sleep(2)  # Both volumes hear how much is free.
        calls = [in_thread(os.posix_fallocate, file, 0, 600 * MIB) for file in files]
        outcomes = [call.outcome() for call in calls]
        expect(outcomes.count(None) == 1, f"two calls for 600 MiB of 1 GiB give {outcomes}")
        for file in files:
            os.ftruncate(file, 0)


def test_a_preallocated_chunk_keeps_its_room_after_a_small_write(lab: Lab) -> None:
    up(lab)
    os.posix_fallocate(file := create(lab.path(0, "reserved")), 0, 512 * MIB)
    for offset in range(0, 512 * MIB, CHUNK):
        os.pwrite(file, b"header", offset)
    os.fsync(file)
    fill(other := create(lab.path(1, "other")))
    os.close(other)
    expect_room(file, 512)


def make_small_writes_on_two_hosts(lab: Lab, flags: int) -> tuple[list[int], bytearray]:
    """Returns the hosts' descriptors of a preallocated file, and the bytes that it must have."""
    files, expected = [create(path, flags) for path in lab.paths("reserved")], bytearray(128 * MIB)
    os.posix_fallocate(files[0], 0, len(expected))
    for start, host in itertools.product(range(0, len(expected), CHUNK), range(2)):
        os.pwrite(files[host], b"h", offset := start + PAGE * (host + 1))
        expected[offset] = ord("h")
    for file in files:
        os.fsync(file)
    return files, expected


@pytest.mark.parametrize("flags", [0, os.O_SYNC])
def test_small_writes_of_two_hosts_to_a_preallocation_keep_each_others_bytes(lab: Lab, flags: int) -> None:
    up(lab)
    _, expected = make_small_writes_on_two_hosts(lab, flags)
    expect(all(path.read_bytes() == expected for path in lab.paths("reserved")), "the file has other bytes")


@known_issue("small-write-ends-a-preallocation")
@pytest.mark.parametrize("flags", [0, os.O_SYNC])
def test_small_writes_of_two_hosts_keep_a_preallocation(lab: Lab, flags: int) -> None:
    up(lab)
    files, _ = make_small_writes_on_two_hosts(lab, flags)
    fill(other := create(lab.path(1, "other")))
    os.close(other)
    expect_room(files[0], 128)


def touch_chunks(file: int, chunks: int) -> int:
    os.ftruncate(file, chunks * CHUNK)
    for index in range(chunks):
        os.pwrite(file, b"h", index * CHUNK)
    os.fsync(file)
    return file


def use_up_the_margin(sparse: int) -> None:
    """Writes into nearly empty chunks count as overwrites, but free nothing."""
    mib = until_refused(lambda number: os.pwrite(sparse, b"s" * MIB, number * MIB))
    until_refused(lambda number: os.pwrite(sparse, b"s" * 128 * KIB, mib * MIB + number * 128 * KIB))
    expect_clean_close(sparse)


@pytest.mark.parametrize("is_padded", [False, True])
def test_writes_into_sparse_chunks_leave_a_preallocation_its_room(lab: Lab, is_padded: bool) -> None:
    up(lab)
    sparse = touch_chunks(create(lab.path(1, "sparse")), 64)
    os.posix_fallocate(file := create(lab.path(0, "reserved")), 0, 64 * MIB)
    for offset in range(0, 64 * MIB * is_padded, CHUNK):
        os.pwrite(file, b"header", offset)
    read_file(lab.path(1, "reserved"), 0, 1)  # Its owner gives back the room that it had in advance.
    fill(other := create(lab.path(1, "other")))
    os.close(other)
    use_up_the_margin(sparse)
    expect_room(file, 64)


def test_a_pause_of_a_server_does_not_fill_a_preallocations_room_with_second_copies(lab: Lab) -> None:
    up(lab)
    os.posix_fallocate(file := create(lab.path(0, "reserved")), 0, 400 * MIB)
    fill(other := create(lab.path(1, "other")))
    os.close(other)
    writing = in_thread(expect_room, file, 400)
    for _ in range(4):
        lab.signal(signal.SIGSTOP, "storage-0")
        time.sleep(0.7)
        lab.signal(signal.SIGCONT, "storage-0")
        time.sleep(0.1)
    writing.result(120)


def begin_to_fill_a_preallocation(lab: Lab) -> None:
    up(lab)
    os.posix_fallocate(file := create(lab.path(0, "reserved")), 0, 860 * MIB)
    for _ in range(50):
        os.write(file, bytes(CHUNK))
    eventually(lambda: not free_bytes(lab), 3)  # Until the next commit, those chunks count twice.


def test_a_preallocation_that_is_being_filled_leaves_other_files_the_rest_of_the_room(lab: Lab) -> None:
    begin_to_fill_a_preallocation(lab)
    expect_room(create(lab.path(1, "other")), 50)


def kill_a_host_that_fills_a_preallocation(lab: Lab) -> None:
    begin_to_fill_a_preallocation(lab)
    lab.kill("mount-0")
    wait_until(lambda: "session has expired" in lab.log("meta-0"), "the host's session expires")
    time.sleep(1)  # The manager hears of it.


def test_small_files_can_be_written_after_a_host_has_died_while_filling_a_preallocation(lab: Lab) -> None:
    kill_a_host_that_fills_a_preallocation(lab)
    outcome = attempt(write_file, lab.path(1, "small"), b"small", seconds=60)
    expect(outcome is None, f"writing a small file gives {outcome!r}")


# On a slow machine the host commits before it is killed.
@known_issue("filling-a-preallocation-refused-other-writes", sometimes=True)
def test_a_host_that_died_while_filling_a_preallocation_leaves_other_files_their_room(lab: Lab) -> None:
    kill_a_host_that_fills_a_preallocation(lab)
    expect_room(create(lab.path(1, "other")), 50)


def test_a_small_shared_write_to_a_preallocated_file_outlives_its_host(lab: Lab) -> None:
    lab.up()
    files = [create(path) for path in lab.paths("reserved")]
    os.posix_fallocate(files[0], 0, 8 * CHUNK)
    for file in files * 3:
        os.pwrite(file, b"shared", 0)
    os.pwrite(files[1], b"record", 5 * CHUNK)
    lab.kill("mount-1")
    found = attempt(read_file, lab.path(0, "reserved"), 5 * CHUNK, 6, seconds=60)
    expect(found == b"record", f"another host reads {found!r}")


def test_a_write_waits_for_the_space_of_a_shared_file_that_was_just_deleted(lab: Lab) -> None:
    lab.up()
    lab.admin("quota", "--bytes", "24M")
    write_file(lab.path(0, "old"), bytes(16 * MIB))
    files = [create(path) for path in lab.paths("old")]
    for file in files * 3:
        os.pwrite(file, b"shared", 0)
    for file in files:
        os.close(file)
    lab.path(0, "old").unlink()
    expect_room(create(lab.path(0, "new")), 16)


def test_a_preallocation_outlives_a_restart_of_the_manager_while_its_volume_is_down(lab: Lab) -> None:
    up(lab, "--volumes=2")
    with open(reserved := lab.path(0, "volume-1/reserved"), "wb") as file:
        os.posix_fallocate(file.fileno(), 0, 600 * MIB)
    wait_until(lambda: free_bytes(lab) < 500 * MIB, "the manager has counted it")
    lab.kill("meta-1", "manager-0")
    lab.do("start", "manager-0")
    time.sleep(4)  # Volume 0 hears from the new manager.
    fill(other := create(lab.path(1, "other")))
    os.close(other)
    lab.do("start", "meta-1")
    expect_room(os.open(reserved, os.O_WRONLY), 600)


def test_a_preallocation_in_one_volume_leaves_the_rest_of_the_room_to_another(lab: Lab) -> None:
    up(lab, "--volumes=2", mounts=1)
    other = create(lab.path(0, "other"))
    with open(lab.path(0, "volume-1/reserved"), "wb") as file:
        os.posix_fallocate(file.fileno(), 0, 600 * MIB)
    time.sleep(3)  # The manager divides the room anew.
    expect_room(other, 100)


# The writer must get that far within the 30 s for which the dead leader's share stays set aside.
def test_an_idle_volume_that_is_down_takes_no_room_from_another(lab: Lab) -> None:
    up(lab, "--volumes=2", mounts=1)
    time.sleep(2)  # Both volumes have their shares.
    lab.kill("meta-1")
    expect_room(create(lab.path(0, "file")), 700)


def test_the_room_of_a_dead_hosts_slices_comes_back(lab: Lab) -> None:
    up(lab, mounts=3)
    for number in range(12):
        _, theirs = (create(lab.path(host, f"shard-{number}")) for host in range(2))
        for offset in 18 * MIB, 20 * MIB:
            os.pwrite(theirs, bytes(2 * MIB), offset)
        time.sleep(0.15)  # The volume's share grows between the files.
    lab.kill("mount-1")
    expect_room(create(lab.path(2, "other")), 800, seconds=45)


def forget_silent_hosts(lab: Lab) -> None:
    """Does what an operator would who knows that they are dead. A command that meets a failover may fail."""
    for silent in (lab.status() or {}).get("silent_hosts", []):
        lab.admin("forget", "--host", silent["host"], check=False)


def test_the_space_of_a_deleted_file_comes_back_although_its_writer_has_died(lab: Lab) -> None:
    lab.up()
    lab.admin("quota", "--bytes", "24M")
    write_file(lab.path(1, "draft"), data := bytes(16 * MIB))
    lab.path(1, "draft").rename(lab.path(1, "first"))
    lab.kill("mount-1")
    lab.path(0, "first").unlink()

    def has_room() -> bool:
        time.sleep(1)
        forget_silent_hosts(lab)
        return attempt(write_file, lab.path(0, "second"), data) is None

    expect(eventually(has_room, 15), "the volume is empty, and its quota is used up")


def test_a_cut_off_hosts_large_open_file_outlasts_its_name_while_no_call_lacks_room(lab: Lab) -> None:
    up(lab)
    expect_room(file := create(lab.path(0, "large")), 600)
    os.close(file)
    reader = os.open(lab.path(1, "large"), os.O_RDONLY)
    lab.path(0, "large").chmod(0o600)  # The removal then has no lease to wait for.
    lab.do("cut", "mount-1")
    lab.path(0, "large").unlink()
    wait_until(lambda: "session has expired" in lab.log("meta-0"), "the host's session expires")
    time.sleep(4)  # Meta would have deleted the file by now.
    lab.do("heal", "mount-1")
    found = attempt(os.pread, reader, 1, 9 * MIB, seconds=60)
    expect(found == b"x", f"a read gives {found!r}")


def test_whole_chunks_that_were_once_in_a_snapshot_can_be_punched_without_room_for_copies(lab: Lab) -> None:
    up(lab, mounts=1)
    (tree := lab.path(0, "tree")).mkdir()
    write_file(tree / "file", bytes(300 * MIB))
    for verb in "create", "delete":
        lab.catena("snapshot", verb, tree, "daily")
    wait_until(lambda: free_bytes(lab) < 700 * MIB, "the file has been counted")
    file = os.open(tree / "file", os.O_WRONLY)
    outcome = attempt(lambda: checked(libc.fallocate(file, PUNCH_HOLE, 0, 296 * MIB)))
    expect(outcome == 0, f"the punch gives {outcome!r}")


def test_files_stay_writable_after_a_snapshot_has_doubled_the_volumes_records(lab: Lab) -> None:
    lab.up("--flag=meta=--store-mib=8", mounts=1)
    write_file(log := lab.path(0, "log"), b"first")
    (tree := lab.path(0, "tree")).mkdir()
    files = [tree / str(number) for number in range(280)]  # With their labels, 70% of the limit.
    for file in files:
        file.touch()
        os.setxattr(file, "user.label", bytes(4000))
    lab.catena("snapshot", "create", tree, "daily", check=False)
    for file in files:
        attempt(file.chmod, 0o600)
    expect((outcome := attempt(write_file, log, b"second", 5)) is None, f"an append gives {outcome!r}")
