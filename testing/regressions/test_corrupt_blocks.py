"""Corrupt and unreadable blocks, together with writes, resyncs and rebuilds."""

import errno
import os
import signal
import threading
import time

import pytest
from harness import (
    CHUNK,
    KIB,
    attempt,
    checked,
    eventually,
    expect,
    in_process,
    in_thread,
    libc,
    read_file,
    summary,
    wait_until,
    write_file,
)

BLOCK = 32 * KIB


def store(lab, servers=3):
    """Starts a cluster without caches that holds one chunk, and returns its bytes and its servers."""
    lab.up(servers=servers, cache_mib=0)
    data = bytearray(os.urandom(CHUNK))
    write_file(lab.path(0, "file"), data)
    return data, lab.members("file")


def corrupt(lab, server, data, block):
    lab.flip_bit(server, data[block * BLOCK + 20000 :][:64])


def expect_contents(lab, data):
    def read():
        return attempt(read_file, lab.path(1, "file"))

    expect(eventually(lambda: read() == data, 60), f"the file reads as {summary(read())}")


def expect_only_copy_is_whole(lab, data, server):
    """Destroys the other members' drives, once the chain has been checked."""
    expect(lab.becomes_healthy(), "the chain stays short of copies")
    expect_contents(lab, data)
    lab.admin("fsck", "--data")
    others = [member for member in lab.members("file") if member != server]
    lab.each("wipe", *others)
    lab.each("start", *others)
    expect_contents(lab, data)


def interrupt_overwrite(lab, data, offset, members):
    """Kills the members when only the head has staged an overwrite. Returns the call, which will retry."""
    head, *others = members
    data[offset : offset + 100] = new = os.urandom(100)
    log = lab.drive(head) / "log-mirror"
    lab.signal(signal.SIGSTOP, *others)
    before = log.read_bytes()
    call = in_thread(write_file, lab.path(0, "file"), new, offset)
    # A head that cannot read the rest of the block stages nothing.
    eventually(lambda: lab.find_on_drive(head, new) >= 0 and log.read_bytes() != before, 1.5)
    lab.kill(*members)
    return call


def test_a_write_into_a_block_that_no_replica_can_read_fails_and_destroys_nothing(lab):
    data, members = store(lab)
    for server in members:
        corrupt(lab, server, data, 5)
    outcome = attempt(write_file, lab.path(0, "file"), b"new", 5 * BLOCK)
    expect(isinstance(outcome, OSError), f"the write gave {summary(outcome)}")
    # The fault was not in the stored bytes after all, and ends on one drive.
    flipped = bytearray(data[5 * BLOCK + 20000 :][:64])
    flipped[0] ^= 1
    lab.flip_bit(members[2], flipped)
    expect_contents(lab, data)


@pytest.mark.parametrize("intact", [0, 2])
def test_a_write_into_a_block_that_one_replica_can_read_is_readable_on_the_others(lab, intact):
    data, members = store(lab)
    victims = [server for server in members if server != members[intact]]
    for server in victims:
        corrupt(lab, server, data, 5)
    data[5 * BLOCK : 5 * BLOCK + 3] = b"new"
    write_file(lab.path(0, "file"), b"new", 5 * BLOCK)
    lab.each("wipe", members[intact])
    expect_contents(lab, data)


@pytest.mark.parametrize("block", [5, 77], ids=["overwritten", "untouched"])
@pytest.mark.parametrize("is_tail_late", [True, False], ids=["tail_is_late", "together"])
def test_a_corrupt_copy_with_the_newest_version_neither_spreads_nor_blocks_the_chain(
    lab, block, is_tail_late
):
    data, members = store(lab)
    head, middle, tail = members
    corrupt(lab, head, data, block)
    call = interrupt_overwrite(lab, data, 5 * BLOCK, members)
    lab.each("start", head, middle)
    if is_tail_late:
        eventually(lambda: len(lab.members("file")) == 2, 10)
    lab.each("start", tail)
    expect(call.outcome(90) is None, "the interrupted write did not succeed")
    expect_only_copy_is_whole(lab, data, middle)


def test_an_unreadable_copy_with_the_newest_version_does_not_spread(lab):
    data, members = store(lab)
    head, middle, tail = members
    lab.do(
        "drive-fault", head, "unreadable", "--offset", lab.find_on_drive(head, data[:64]), "--length", CHUNK
    )
    call = interrupt_overwrite(lab, data, 5 * BLOCK, members)
    lab.each("start", head, middle)
    eventually(lambda: len(lab.members("file")) == 2, 10)
    lab.each("start", tail)
    expect(call.outcome(90) is None, "the interrupted write did not succeed")
    lab.each("wipe", head)
    lab.each("start", head)
    expect(lab.becomes_healthy(), "the chain stays short of copies")
    expect_contents(lab, data)


def test_a_joiner_keeps_its_own_copy_of_a_block_that_every_member_has_lost(lab):
    data, (head, middle, tail) = store(lab)
    lab.kill(tail)
    # A truncation makes the next resync copy the whole chunk.
    del data[-BLOCK:]
    os.truncate(lab.path(0, "file"), len(data))
    data[:3] = b"new"
    write_file(lab.path(0, "file"), b"new", 0)
    for server in (head, middle):
        corrupt(lab, server, data, 77)
    lab.each("start", tail)
    expect_only_copy_is_whole(lab, data, tail)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_former_members_keep_their_copies_until_a_lost_block_has_been_repaired_from_them(lab, is_restarted):
    data, (survivor, *away) = store(lab, servers=5)
    lab.kill(*away)
    corrupt(lab, survivor, data, 77)
    wait_until(lambda: len(set(lab.members("file")) - set(away)) == 3, "the chain is rebuilt", 120)
    data[:3] = b"new"
    write_file(lab.path(0, "file"), b"new", 0)
    for server in lab.members("file") if is_restarted else []:
        lab.kill(server)
        lab.each("start", server)
        assert lab.becomes_healthy()
    lab.each("start", *away)

    def has_unused_copies():
        servers = lab.status()["servers"]
        holders = {server["name"] for server in servers if server["targets"][0]["stored_bytes"] > 0}
        return not holders.issubset(lab.members("file"))

    # Nobody reads the file until the copies are gone. Rebalancing may make their holders members again.
    eventually(has_unused_copies, 5)
    wait_until(lambda: not has_unused_copies(), "their copies are discarded", 90)
    expect_contents(lab, data)


def test_a_corrupt_block_at_the_tail_does_not_block_a_rejoin_during_overwrites(lab):
    data, (_, middle, tail) = store(lab)
    done, stop = [], threading.Event()

    def overwrite(mount):
        while not stop.is_set():
            write_file(lab.path(mount, "file"), data[:100], 0)
            done.append(mount)

    writers = [in_thread(overwrite, number % 2) for number in range(4)]
    lab.kill(tail)
    wait_until(lambda: tail not in lab.members("file"), "the tail has left")
    missed = len(done) + 100
    wait_until(lambda: len(done) > missed, "it has missed too many writes to copy only those")
    corrupt(lab, middle, data, 77)
    lab.each("start", tail)
    expect(lab.becomes_healthy(), "the chain stays short of copies")
    stop.set()
    expect(all(writer.outcome(30) is None for writer in writers), "a write hangs or fails")
    expect_contents(lab, data)


def sealed_records(length):
    """Random records that end with their own CRC-32C, so that all blocks of them have the same checksum."""

    def sealed(record):
        crc = 0xFFFFFFFF
        for byte in record:
            crc ^= byte
            for _ in range(8):
                crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
        return record + (crc ^ 0xFFFFFFFF).to_bytes(4, "little")

    return b"".join(sealed(os.urandom(4 * KIB - 4)) for _ in range(length // (4 * KIB)))


def records_with_the_checksum_of_zeros(length):
    """Records that end with their CRC-32C as Linux computes it, with no inversion."""
    record, crc = os.urandom(4 * KIB - 4), 0
    for byte in record:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return (record + crc.to_bytes(4, "little")) * (length // (4 * KIB))


def test_an_unreadable_block_that_has_the_checksum_of_zeros_is_not_read_as_zeros(lab):
    lab.up("--flag=mount=--cache-mib=0", cache_mib=0)
    data, names = records_with_the_checksum_of_zeros(2 * BLOCK), [f"file-{number}" for number in range(12)]
    for name in names:
        write_file(lab.path(0, name), data)
    lab.do("drive-fault", "storage-0", "--drive", 0, "unreadable")
    wrong = {name: summary(found) for name in names * 5 if (found := read_file(lab.path(1, name))) != data}
    expect(not wrong, f"with one unreadable drive, the files have {wrong}")


def test_a_corrupt_block_that_has_the_checksum_of_zeros_is_not_repaired_with_zeros(lab):
    lab.up(cache_mib=0)
    data = os.urandom(BLOCK) + records_with_the_checksum_of_zeros(BLOCK) + os.urandom(2 * BLOCK)
    write_file(lab.path(0, "file"), data)
    for server in lab.servers():
        lab.flip_bit(server, data[BLOCK : 2 * BLOCK])
    lab.admin("fsck", "--data", check=False)
    found = [attempt(read_file, lab.path(1, "file")) for _ in range(5)]
    wrong = [summary(it) for it in found if isinstance(it, bytes)]
    expect(not wrong, f"a block is corrupt on every drive, and reads give {wrong}")


def test_a_killed_write_stores_no_other_files_bytes_that_have_the_same_checksums(lab):
    lab.up(servers=4, cache_mib=0)
    old, new, foreign = (sealed_records(4 * KIB) * 64 for _ in range(3))
    write_file(lab.path(0, "file"), old)
    head = lab.members("file")[0]
    for other in (f"other-{number}" for number in range(200)):
        write_file(lab.path(0, other), old)
        if head not in lab.members(other):
            break
    # Writes to a file that both hosts write are sent at once.
    descriptors = {name: [os.open(path, os.O_RDWR) for path in lab.paths(name)] for name in ("file", other)}
    for both in descriptors.values():
        for descriptor in both * 4:
            os.pwrite(descriptor, old, 0)

    lab.signal(signal.SIGSTOP, head)
    writer = in_process(os.pwrite, descriptors["file"][0], new, 0)
    writer.settle(0.15)
    writer.kill()
    time.sleep(0.4)  # Nothing shows when the mount has given the write up.
    for _ in range(3):
        os.pwrite(descriptors[other][0], foreign, 0)
    lab.signal(signal.SIGCONT, head)
    writer.outcome()
    found = read_file(lab.path(1, "file"))
    expect(found in (old, new), "the file has another's bytes" if found == foreign else "the file is mixed")


def test_a_server_that_was_frozen_stores_no_other_files_bytes_that_have_the_same_checksums(lab):
    def write_all(descriptors, data):
        for descriptor in descriptors:
            os.pwrite(descriptor, data, 0)
        for sync in [in_thread(os.fsync, descriptor) for descriptor in descriptors]:
            sync.result()

    lab.up(cache_mib=0)
    old, new, foreign = (sealed_records(4 * KIB) * 64 for _ in range(3))
    names = [f"file-{number}" for number in range(48)]
    descriptors = [os.open(lab.path(0, name), os.O_RDWR | os.O_CREAT) for name in names]
    write_all(descriptors, old)
    write_all(descriptors, old)  # By now the servers have lanes to each other.
    lab.do("pause", "storage-1")
    write_all(descriptors[:24], new)
    write_all(descriptors[24:], foreign)
    # The server takes in the writes that await it, before it hears that it has left their chains.
    lab.do("cut", "manager-0", "--from", "storage-1")
    lab.do("resume", "storage-1")
    time.sleep(0.3)
    lab.do("heal", "storage-1")
    assert lab.becomes_healthy()
    lab.kill("storage-0", "storage-2")
    wrong = [name for name in names[:24] if read_file(lab.path(1, name)) != new]
    expect(not wrong, f"these synced files have other bytes: {wrong}")


def test_a_lost_block_is_not_repaired_from_an_older_one_that_has_the_same_checksum(lab):
    lab.up(cache_mib=0)
    old, new = sealed_records(BLOCK), sealed_records(BLOCK)
    write_file(lab.path(0, "file"), old)
    head, middle, tail = lab.members("file")
    lab.kill(tail)
    write_file(lab.path(0, "file"), new, 0)
    for server in (head, middle):
        corrupt(lab, server, new, 0)
    lab.each("start", tail)
    assert lab.becomes_healthy()
    found = attempt(read_file, lab.path(1, "file"))
    expect(found != old, "a read gives the bytes from before a synced overwrite")


def test_a_joiner_keeps_its_own_copy_of_a_lost_block_of_a_log_that_has_grown_meanwhile(lab):
    lab.up(cache_mib=0)
    data = bytearray()

    def append(count):
        for _ in range(count):
            record = os.urandom(8 * KIB)
            write_file(lab.path(0, "file"), record, len(data))
            data.extend(record)

    append(100)
    head, middle, tail = lab.members("file")
    lab.kill(tail)
    append(100)
    for server in (head, middle):
        # The block's last bytes, which only its last version on the drive has.
        lab.flip_bit(server, data[3 * BLOCK - 64 : 3 * BLOCK])
    lab.each("start", tail)
    expect_only_copy_is_whole(lab, data, tail)


def test_a_write_that_replaces_a_lost_block_of_a_frozen_chunk_repairs_the_file(lab):
    lab.up(cache_mib=0)
    data = bytearray(os.urandom(10 * BLOCK + 5))
    write_file(lab.path(0, "file"), data)
    lab.catena("snapshot", "create", lab.path(0), "old")
    for server in lab.servers():
        corrupt(lab, server, data, 5)
    data[5 * BLOCK : 6 * BLOCK] = block = os.urandom(BLOCK)
    outcome = attempt(write_file, lab.path(0, "file"), block, 5 * BLOCK)
    expect(outcome is None, f"the write gives {outcome!r}")
    expect_contents(lab, data)


def lose_a_frozen_block(lab):
    """Returns the bytes of a file that a snapshot has frozen, and of which block 5 is lost."""
    lab.up(cache_mib=0)
    data = bytearray(os.urandom(10 * BLOCK + 5))
    write_file(lab.path(0, "file"), data)
    lab.catena("snapshot", "create", lab.path(0), "old")
    for server in lab.servers():
        corrupt(lab, server, data, 5)
    return data


def test_a_punch_of_a_lost_block_of_a_frozen_chunk_repairs_the_file(lab):
    data, punch_hole = lose_a_frozen_block(lab), 3
    descriptor = os.open(lab.path(0, "file"), os.O_WRONLY)
    outcome = attempt(lambda: checked(libc.fallocate(descriptor, punch_hole, 5 * BLOCK, BLOCK)))
    expect(outcome == 0, f"the punch gives {outcome!r}")
    data[5 * BLOCK : 6 * BLOCK] = bytes(BLOCK)
    expect_contents(lab, data)


def expect_repair_by_a_write(lab, data):
    data[5 * BLOCK : 6 * BLOCK] = block = os.urandom(BLOCK)
    outcome = attempt(write_file, lab.path(0, "file"), block, 5 * BLOCK)
    expect(outcome is None, f"the write of the lost block gives {outcome!r}")
    expect_contents(lab, data)


@pytest.mark.parametrize("flag", [0, os.O_APPEND], ids=["write", "append"])
def test_a_write_that_a_lost_frozen_block_has_failed_does_not_keep_the_file_from_repair(lab, flag):
    data = lose_a_frozen_block(lab)

    def write():
        with open(os.open(lab.path(0, "file"), os.O_WRONLY | os.O_SYNC | flag), "wb", buffering=0) as file:
            file.write(b"more")

    assert isinstance(attempt(write), OSError)
    snapshot = lab.catena("snapshot", "create", lab.path(0), "new", check=False)
    expect(snapshot.status == 0, f"a snapshot gives {snapshot.stderr}")
    expect_repair_by_a_write(lab, data)


def test_a_truncate_that_keeps_a_lost_frozen_block_does_not_keep_the_file_from_repair(lab):
    data = lose_a_frozen_block(lab)
    os.truncate(lab.path(0, "file"), 8 * BLOCK)
    expect_repair_by_a_write(lab, data[: 8 * BLOCK])


def expect_no_growth(path):
    """Tries each way to grow the file, just after an overwrite has made this host its owner."""
    size = os.stat(path).st_size
    for name, flag, grow in [
        ("a write", 0, lambda descriptor: os.pwrite(descriptor, b"x", 3 * CHUNK)),
        ("an append", os.O_APPEND, lambda descriptor: os.write(descriptor, b"x")),
        ("a truncate", 0, lambda descriptor: os.ftruncate(descriptor, 3 * CHUNK)),
        ("fallocate", 0, lambda descriptor: checked(libc.fallocate(descriptor, 0, 0, 3 * CHUNK))),
    ]:
        descriptor = os.open(path, os.O_RDWR | flag)
        outcome = attempt(write_file, path, os.pread(descriptor, BLOCK, 0), 0)
        expect(outcome is None, f"a write to another chunk gives {outcome!r}")
        outcome = attempt(grow, descriptor)
        expect(getattr(outcome, "errno", None) == errno.EIO, f"{name} gives {outcome!r}")
        attempt(os.close, descriptor)
        expect(os.stat(path).st_size == size, f"{name} has changed the size")


@pytest.mark.parametrize("chunk", ["frozen", "plain"])
def test_bytes_that_a_lost_block_keeps_from_being_trimmed_block_only_growth_and_never_come_back(lab, chunk):
    lab.up(cache_mib=0)
    (tree := lab.path(0, "tree")).mkdir()
    data, lost = bytearray(os.urandom(CHUNK + 10 * BLOCK)), CHUNK + 5 * BLOCK
    write_file(lab.path(0, "file"), data)
    os.link(lab.path(0, "file"), tree / "file")
    if chunk == "frozen":
        lab.catena("snapshot", "create", tree, "old")
    for server in lab.servers():
        corrupt(lab, server, data, lost // BLOCK)
    # A frozen chunk is copied whole. Of any other, a trim reads only the block in which the file ends.
    del data[lost + (2 * BLOCK if chunk == "frozen" else 100) :]
    os.truncate(tree / "file", len(data))
    expect_no_growth(tree / "file")
    snapshot = lab.catena("snapshot", "create", tree, "new", check=False)
    expect(snapshot.status == 0, f"a snapshot gives {snapshot.stderr}")
    lab.catena("snapshot", "restore", tree / ".snapshots/new", lab.path(0, "restored"))

    data[lost : lost + BLOCK] = bytes(len(data[lost : lost + BLOCK]))
    for path in (tree / "file", lab.path(0, "restored") / "file"):
        descriptor, punch_hole = os.open(path, os.O_RDWR), 3
        checked(libc.fallocate(descriptor, punch_hole, lost, BLOCK))
        outcome = attempt(os.pwrite, descriptor, b"x", 2 * CHUNK)
        expect(outcome == 1, f"after the repair, a write gives {outcome!r}")
        os.close(descriptor)
    data = data.ljust(2 * CHUNK, b"\0") + b"x"
    expect_contents(lab, data)
    expect(read_file(lab.path(1, "restored") / "file") == data, "the restored file has its truncated bytes")


@pytest.mark.parametrize("chunk", ["frozen", "plain"])
def test_a_write_can_replace_all_that_a_truncate_has_left_of_a_lost_block(lab, chunk):
    data, servers = store(lab)
    if chunk == "frozen":
        lab.catena("snapshot", "create", lab.path(0), "old")
    for server in servers:
        corrupt(lab, server, data, 5)
    os.truncate(lab.path(0, "file"), 5 * BLOCK + 100)
    data[5 * BLOCK :] = rest = os.urandom(100)
    outcome = attempt(write_file, lab.path(0, "file"), rest, 5 * BLOCK)
    expect(outcome is None, f"the write gives {outcome!r}")
    expect_contents(lab, data)
    os.truncate(lab.path(0, "file"), CHUNK)
    expect_contents(lab, data.ljust(CHUNK, b"\0"))


def test_a_dead_writers_file_can_be_read_although_the_block_in_which_it_ends_is_lost(lab):
    lab.up(cache_mib=0)
    data = os.urandom(5 * BLOCK + 100)
    write_file(lab.path(0, "file"), data)
    # A full chunk is sent at once, and the new size only some seconds later.
    unsynced = os.urandom(CHUNK - len(data))
    os.pwrite(os.open(lab.path(0, "file"), os.O_WRONLY), unsynced, len(data))
    wait_until(lambda: all(lab.find_on_drive(it, unsynced[-64:]) >= 0 for it in lab.servers()), "it is sent")
    lab.kill("mount-0")
    for server in lab.servers():
        lab.flip_bit(server, unsynced[:64])
    found = attempt(lambda: os.pread(os.open(lab.path(1, "file"), os.O_RDONLY | os.O_DIRECT), BLOCK, 0))
    expect(found == data[:BLOCK], f"the first block reads as {summary(found)}")


def test_an_heir_that_cannot_read_the_rest_of_a_block_drops_the_write_and_not_the_block(lab):
    data, (head, middle, tail) = store(lab)
    corrupt(lab, middle, data, 5)
    lab.signal(signal.SIGSTOP, middle, tail)
    in_thread(write_file, lab.path(0, "file"), data[5 * BLOCK :][:100], 5 * BLOCK)
    wait_until(lambda: lab.members("file") == [head], "the chain is down to its head")
    lab.kill("mount-0", head, tail)
    lab.do("wipe", head)
    # The middle finds the write in its socket, and can get the rest of the block from nobody.
    lab.signal(signal.SIGCONT, middle)
    wait_until(lambda: lab.members("file") == [middle], "the middle has taken over")
    lab.each("start", head, tail)
    expect_contents(lab, data)


@pytest.mark.parametrize("lost", [4, 5], ids=["replaced", "avoided"])
def test_scattered_writes_are_saved_although_a_block_among_them_is_lost(lab, lost):
    data, servers = store(lab)
    for server in servers:
        corrupt(lab, server, data, lost)
    descriptor = os.open(lab.path(0, "file"), os.O_WRONLY)
    for offset in range(0, 10 * BLOCK, 2 * BLOCK):
        data[offset : offset + BLOCK] = block = os.urandom(BLOCK)
        os.pwrite(descriptor, block, offset)
    outcome = attempt(os.fsync, descriptor)
    expect(outcome is None, f"fsync gives {outcome!r}")
    write_file(lab.path(0, "file"), data[5 * BLOCK :][:BLOCK], 5 * BLOCK)
    expect_contents(lab, data)


def lose_a_write_of_sealed_records(lab, *others):
    """Cuts the power to `others` and to storage-0, which loses a write. Returns the file's versions."""
    lab.up(cache_mib=0)
    server, length = "storage-0", 8 * BLOCK
    data_file, versions = lab.drive(server) / "data-0", []

    def overwrite():
        """Returns where the write went, and what was there, if that was an older version."""
        before = data_file.read_bytes() if versions else b""
        versions.append(sealed_records(4 * KIB) * (length // (4 * KIB)))
        write_file(lab.path(0, "file"), versions[-1], 0)
        offset = lab.find_on_drive(server, versions[-1])
        return offset >= 0 and (old := before[offset : offset + length]) in versions[:-1] and (offset, old)

    offset, old = wait_until(overwrite, "a write reuses the space of an older version")
    lab.power_cut(server, *others)
    with open(data_file, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), old, offset)
        os.fsync(file.fileno())
    lab.each("start", server, *others)
    assert lab.becomes_healthy()
    return versions


def test_a_drive_that_loses_a_write_serves_no_old_block_that_has_the_same_checksum(lab):
    versions = lose_a_write_of_sealed_records(lab)
    lab.kill("storage-1", "storage-2")
    found = attempt(read_file, lab.path(1, "file"))
    expect(found not in versions[:-1], "a read gives the bytes from before a synced write")


def test_an_old_block_that_has_the_same_checksum_is_repaired_after_a_power_cut_to_the_whole_chain(lab):
    versions = lose_a_write_of_sealed_records(lab, "storage-1", "storage-2")
    expect_only_copy_is_whole(lab, versions[-1], "storage-0")


def test_a_repair_takes_no_block_of_a_write_that_the_chain_went_on_without(lab):
    lab.up("--flag=mount=--cache-mib=0", cache_mib=0)
    kept, dropped = sealed_records(2 * BLOCK) + os.urandom(6 * BLOCK), sealed_records(2 * BLOCK)
    write_file(lab.path(0, "file"), kept)
    *others, tail = lab.members("file")
    lab.copy_disks(*others)
    write_file(lab.path(0, "file"), dropped, 0)
    time.sleep(1.5)  # Nothing shows when the commit has been recorded.
    lab.power_cut(*others, tail)
    lab.roll_back(*others)
    lab.each("start", *others)

    def trust():
        lab.admin("trust", "--drives-are-current", check=False)
        lab.admin("accept", "--all", "--accept-zeros", check=False)
        return attempt(write_file, lab.path(0, "file"), os.urandom(2 * BLOCK), 6 * BLOCK, seconds=2) is None

    wait_until(trust, "the chunk takes writes", 60)
    for server in others:
        # A resync may have left an earlier copy in free space.
        while lab.find_on_drive(server, kept[:64]) >= 0:
            lab.flip_bit(server, kept[:64])
    assert isinstance(attempt(read_file, lab.path(1, "file"), 0, BLOCK), OSError)
    lab.each("start", tail)
    is_taken = eventually(lambda: attempt(read_file, lab.path(1, "file"), 0, BLOCK) == dropped[:BLOCK], 8)
    expect(not is_taken, "a read gives a block of the dropped write")


def test_a_joiner_that_has_patched_a_corrupt_block_saves_that_before_it_is_a_member(lab):
    data, (*_, tail) = store(lab)
    lab.kill(tail)
    corrupt(lab, tail, data, 5)
    data[5 * BLOCK : 5 * BLOCK + 3] = b"new"
    write_file(lab.path(0, "file"), b"new", 5 * BLOCK)
    lab.each("start", tail)
    wait_until(lambda: tail in lab.members("file"), "the tail is back")
    lab.kill(tail)
    expect((lab.drive(tail) / "lost").exists(), "after a restart, nothing would have the block repaired")
