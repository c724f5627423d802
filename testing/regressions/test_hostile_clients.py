"""What a client with limited credentials and a program of its own can do to other clients."""

import contextlib
import os
import re
import resource
import selectors
import time
from pathlib import Path

from harness import (
    CHUNK,
    KIB,
    MIB,
    attempt,
    eventually,
    expect,
    in_process,
    in_thread,
    known_issue,
    read_file,
    summary,
    write_file,
)
from harness.wire import Connection, Session, record

# Positions of variants in `crates/wire`.
USAGE_REQUEST = 3
CREATE, REMOVE, COMMIT, LEAVE = 9, 11, 19, 2
NO_LEASE, CACHED_LEASE = 0, 1
WRITE_REQUEST, WRITTEN, REFUSED, NEWER_CHAIN = 1, 2, 5, 0

ROOT_OF_VOLUME_1 = (1 << 48) + 1


def issue(lab, *limits):
    credentials = lab.scratch / "limited.pem"
    lab.catena("credentials", "issue", lab.directory / "credentials", "client", *limits, "--out", credentials)
    return credentials


def revoke(lab, credentials):
    """This replaces the server.pem that the lab's servers read."""
    identity = re.search(r"ID (\w+)", lab.catena("credentials", "show", credentials).stdout)[1]
    lab.catena("credentials", "revoke", lab.directory / "credentials", identity)


def connect_to_meta(lab, credentials, node="meta-0", seconds=30):
    return Connection(lab.flag(node, "--listen"), credentials, "meta", seconds)


def claim(inode, names, mode):
    return record(inode, 0, names, mode, False)


def expect_that_it_keeps_working(what, step, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        outcome = attempt(step, seconds=25)
        expect(outcome is None, f"{what} gives {outcome!r}")
        time.sleep(0.2)


def test_a_client_that_sends_one_byte_on_each_lane_leaves_threads_for_others(lab):
    lab.up("--volumes=2", servers=1)
    address, credentials = lab.flag("storage-0", "--listen"), issue(lab, "--read", 1)
    Connection(address, credentials)

    def hold_3000_lanes():
        lanes = selectors.DefaultSelector()
        while True:
            is_full = len(lanes.get_map()) == 3000
            for closed, _ in lanes.select(1 if is_full else 0):
                lanes.unregister(closed.fileobj).fileobj.close()
            with contextlib.suppress(OSError):
                if not is_full:
                    lane = Connection(address, credentials).socket
                    lane.sendall(b"\x10")
                    lanes.register(lane, selectors.EVENT_READ)

    def save_and_read():
        write_file(lab.path(0, "file"), os.urandom(MIB))
        read_file(lab.path(1, "file"))

    for _ in range(3):
        in_process(hold_3000_lanes)
    expect_that_it_keeps_working("another client's write and read", save_and_read, 40)


def test_frames_that_a_guest_never_sends_do_not_hold_up_appends(lab):
    lab.up("--volumes=2")
    logs = [os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND) for path in lab.paths("log")]

    def append_on_both_hosts():
        for log in logs * 4:
            os.write(log, bytes(100 * KIB))
        for log in logs:
            os.fsync(log)

    append_on_both_hosts()
    credentials = issue(lab, "--read", 1)
    connections = [connect_to_meta(lab, credentials)]
    with contextlib.suppress(OSError):
        while len(connections) < 64:
            connections.append(connect_to_meta(lab, credentials))
    for connection in connections:
        with contextlib.suppress(OSError):
            connection.announce(32 * MIB)
    expect_that_it_keeps_working("an append", append_on_both_hosts, 10)


def test_a_guests_claims_do_not_block_a_writer(lab):
    lab.up("--volumes=2", mounts=1)
    write_file(path := lab.path(0, "checkpoint"), b"old")
    connection = connect_to_meta(lab, issue(lab, "--read", 1))
    claims = [claim(path.stat().st_ino, True, CACHED_LEASE)]
    Session(connection, claims)
    write = in_thread(write_file, path, b"new", 0)
    for _ in range(20):
        if not write.has_ended(2):
            Session(connection, claims)
    expect(write.outcome(0) is None, f"after 40 s the write gives {write.outcome(0)!r}")


def test_a_guest_does_not_learn_which_inodes_exist(lab):
    lab.up("--volumes=2", mounts=1)
    write_file(path := lab.path(0, "secret"), b"data")
    inode, connection = path.stat().st_ino, connect_to_meta(lab, issue(lab, "--read", 1))
    joined = Session(connection, [claim(number, False, NO_LEASE) for number in (inode, inode + 1000)]).joined
    lost = joined[2] if joined else []
    expect(len(lost) != 1, f"of a real inode and a made-up one, meta reports as lost only {lost}")


def test_a_guest_cannot_keep_a_deleted_files_space_in_use(lab):
    lab.up("--volumes=2", mounts=1)
    write_file(path := lab.path(0, "checkpoint"), bytes(CHUNK))
    connection = connect_to_meta(lab, issue(lab, "--read", 1))
    session = Session(connection, [claim(path.stat().st_ino, False, NO_LEASE)])
    path.unlink()

    def is_freed():
        if session.joined:
            session.poll()
        return re.search(r"^0 +0 B", lab.admin("quota").stdout, re.MULTILINE)

    expect(
        eventually(is_freed, 25), f"the space is in use 25 s after the unlink:\n{lab.admin('quota').stdout}"
    )


def test_a_client_that_opens_all_the_connections_it_can_is_revoked(lab):
    lab.up(mounts=0)
    credentials = issue(lab, "--read", 0)
    resource.prlimit(lab.pid("meta-0"), resource.RLIMIT_NOFILE, (1000, 1000))
    connections = [connect_to_meta(lab, credentials)]
    with contextlib.suppress(OSError):
        while len(connections) < 2000:
            connections.append(connect_to_meta(lab, credentials, seconds=10))

    def is_served():
        answer = attempt(connections[0].call, USAGE_REQUEST)
        return isinstance(answer, list) and answer[0] == 0

    assert is_served()
    revoke(lab, credentials)
    expect(
        eventually(lambda: not is_served(), 20), f"with {len(connections)} connections, it is still served"
    )


def bytes_written_by(pid):
    return int(re.search(r"wchar: (\d+)", Path(f"/proc/{pid}/io").read_text())[1])


def test_a_made_up_layout_neither_aborts_fsck_nor_causes_endless_deletions(lab):
    lab.up("--volumes=2", mounts=0)
    credentials, name = issue(lab, "--write", 1), list(b"file")
    session = Session(connect_to_meta(lab, credentials, "meta-1"))
    attributes = record(0, 0o644, 0, 0, 0, None, True, False)
    created = session.call([CREATE, record(ROOT_OF_VOLUME_1, name, attributes)])[1][1]
    inode, epoch = created[0], created[5][0][1]
    stripe_over_the_cluster = [2**32 - 1, 32, 0]
    layout = record([[epoch, stripe_over_the_cluster]], [record(0, 2**41, 0)])
    session.call([COMMIT, record(inode, epoch, 1, 0, None, layout, [], 2)])
    # The limit keeps it from filling the machine's memory.
    fsck = lab.run("prlimit", f"--as={8 << 30}", lab.binary, "fsck", lab.directory, check=False)
    expect(fsck.status >= 0, f"fsck dies: {fsck.stderr[:200]}")

    as_root, release = (
        record(0, None, True, True, [None, None]),
        record(inode, 2**64 - 1, True, True, True, False),
    )
    session.call([REMOVE, record(ROOT_OF_VOLUME_1, name, False, False, as_root)], [release])
    session.call(LEAVE)
    revoke(lab, credentials)

    def is_idle():
        before = bytes_written_by(lab.pid("storage-0"))
        time.sleep(10)
        return bytes_written_by(lab.pid("storage-0")) - before < 5 * MIB

    expect(eventually(is_idle), "the servers go on deleting 30 s after the client was revoked")


def crc32c(data):
    remainder = 0xFFFFFFFF
    for byte in data:
        remainder ^= byte
        for _ in range(8):
            remainder = remainder >> 1 ^ (0x82F63B78 if remainder & 1 else 0)
    return remainder ^ 0xFFFFFFFF


def test_a_volumes_quota_limits_the_chunks_that_its_writer_can_store(lab):
    lab.up("--volumes=2", servers=1, mounts=1)
    lab.admin("quota", "--volume", 1, "--bytes", "8M")
    write_file(lab.path(0, "volume-1/file"), b"x")
    chain, inode = lab.chain("volume-1/file"), lab.path(0, "volume-1/file").stat().st_ino
    lane = Connection(lab.flag("storage-0", "--listen"), issue(lab, "--write", 1))
    block, blocks, version = os.urandom(32 * KIB), CHUNK // (32 * KIB), 0
    checksums = [crc32c(block)] * blocks

    def store(index):
        route = record(chain["chain"], version, chain["members"][0]["target"])
        patch = [0, record(record(0, 0, CHUNK), True)]
        write = record(record(1, index), record(inode, 2**40, index), 2**40, record(0, 0), patch)
        return lane.exchange([WRITE_REQUEST, record(route, write, checksums)], payload=block * blocks)

    kind, (refusal, newer_chain) = store(0)
    assert (kind, refusal) == (REFUSED, NEWER_CHAIN)
    version = newer_chain[1]
    for index in range(1, 33):
        if store(index)[0] != WRITTEN:
            assert index > 1, "no write is accepted"
            return
        time.sleep(0.25)
    expect(False, "the volume's writer has stored 128 MiB, and its quota is 8 MiB")


def test_revoked_server_credentials_are_refused_and_the_cluster_goes_on(lab):
    lab.up()
    here, there = lab.paths("file")
    write_file(here, b"before")
    stolen = lab.scratch / "stolen.pem"
    stolen.write_bytes((lab.directory / "credentials" / "server.pem").read_bytes())

    def is_served(node, service):
        return attempt(lambda: Connection(lab.flag(node, "--listen"), stolen, service).socket.close()) is None

    nodes = [("meta-0", "meta"), ("manager-0", "manager"), ("storage-0", None)]
    assert all(is_served(*node) for node in nodes)
    revoke(lab, stolen)
    expect(
        eventually(lambda: not any(is_served(*node) for node in nodes)), "the revoked file is still served"
    )
    data = os.urandom(2 * CHUNK)
    expect(attempt(write_file, here, data) is None, "a write fails after the revocation")
    expect(attempt(read_file, there) == data, "a read fails after the revocation")


@known_issue("read-starved-by-recalls", sometimes=True)
def test_a_guests_slow_read_returns_while_its_lease_keeps_ending(lab):
    lab.up(servers=1, mounts=1, cache_mib=0)
    write_file(lab.path(0, "file"), data := os.urandom(5 * CHUNK))
    guest = lab.package().Client(credentials=issue(lab, "--read", 0), read_proxy=False, read_ahead_mib=0)
    file = guest.open("/file")
    lab.do("slow", "storage-0", "--mibps", 1)

    def touch_for_ever():
        while True:
            os.utime(lab.path(0, "file"))
            time.sleep(0.1)

    in_thread(touch_for_ever)
    # An attempt takes 16 s. With full credentials, the lease waits for the fifth at the latest.
    found = attempt(file.pread, 4 * CHUNK, 0, seconds=120)
    expect(found == data[: 4 * CHUNK], f"the read gives {summary(found)}")
