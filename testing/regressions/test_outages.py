"""Chains that lose all their members at once: what they wait for, and what brings them back."""

import errno
import os
import signal
import time

import pytest
from harness import (
    CHUNK,
    HUNG,
    attempt,
    eventually,
    expect,
    in_thread,
    read_file,
    summary,
    wait_until,
    write_file,
)


def trust_when_asked(lab, is_ready=lambda status: status["unproven"]):
    """Does what the status says, once."""
    expect(eventually(lambda: is_ready(lab.status()), seconds=60), "no chain is listed for `catena trust`")
    command = "catena trust --drives-are-current"
    expect(any(command in warning for warning in lab.status()["warnings"]), "the status gives no command")
    lab.admin("trust", "--drives-are-current")


def accept_the_file(lab, path):
    """The destroyed copy may have committed a write that the others lack, so the file is in doubt."""
    expect(eventually(lambda: isinstance(attempt(read_file, path), OSError)), "the file is not in doubt")
    lab.admin("accept", "--all", "--accept-zeros")


def all_chains_wait(status):
    return len(status["unproven"]) == status["chains"]["total"]


def memberships(lab, server):
    (found,) = [each for each in lab.status()["servers"] if each["name"] == server]
    return sum(target["chains"] for target in found["targets"])


def expect_contents(path, data):
    found = attempt(read_file, path, seconds=60)
    expect(found == data, f"the file reads as {summary(found)}")


def overwrite(path, data):
    descriptor = os.open(path, os.O_WRONLY)
    os.pwrite(descriptor, data, 0)
    os.fsync(descriptor)
    os.close(descriptor)


@pytest.mark.parametrize("fate", ["destroyed", "rebooted"])
def test_a_chain_outlives_its_last_member(lab, fate):
    lab.up()
    here, there = lab.paths("file")
    write_file(here, b"old")
    head, middle, tail = lab.members("file")
    descriptors = [os.open(path, os.O_RDWR) for path in (here, there)]
    # After a few turns a write needs nothing of meta, and so reaches the head before the eviction.
    for _ in range(3):
        os.pwrite(descriptors[0], b"old", 0)
        os.pread(descriptors[1], 3, 0)
    lab.each("pause", middle, tail)
    in_thread(os.pwrite, descriptors[0], b"new", 0)
    wait_until(lambda: lab.members("file") == [head], "the chain is down to its head")
    # To serve the chunk, the head must commit the unfinished write alone.
    assert attempt(os.pread, descriptors[1], 3, 0) in (b"old", b"new")
    lab.power_cut(head, middle, tail)
    if fate == "destroyed":
        lab.do("wipe", head)
    lab.each("start", head, middle, tail)
    if fate == "destroyed":
        wait_until(lambda: all(server["up"] for server in lab.status()["servers"]), "all servers are up")
        trust_when_asked(lab, lambda status: len(status["unproven"]) == len(status["unavailable"]) > 0)
        accept_the_file(lab, there)
    found = attempt(os.pread, descriptors[1], 3, 0, seconds=60)
    expect(found in (b"old", b"new"), f"the file reads as {summary(found)}")


@pytest.mark.parametrize("survivors", [1, 3])
def test_older_data_survives_when_every_drive_loses_its_last_writes(lab, survivors):
    lab.up()
    servers, data = lab.servers(), os.urandom(10 * CHUNK)
    write_file(lab.path(0, "old"), data)
    lab.copy_disks(*servers[:survivors])
    assert lab.becomes_healthy()

    def written():
        return [server["targets"][0]["counters"]["writes"] for server in lab.status()["servers"]]

    # The manager must hear of writes that the copies lack. The first report may be of earlier ones.
    for number in range(3):
        before = written()
        write_file(lab.path(0, f"new-{number}"), os.urandom(CHUNK))
        wait_until(lambda: all(map(int.__gt__, written(), before)), "every drive has reported a write")  # noqa: B023
    lab.power_cut(*servers)
    lab.roll_back(*servers[:survivors])
    lab.each("start", *servers[:survivors])
    trust_when_asked(lab, all_chains_wait)
    expect_contents(lab.path(1, "old"), data)
    expect(lab.status()["possibly_rolled_back"], "there is no warning of lost writes")


def test_a_write_that_two_drives_lost_is_neither_hidden_nor_destroyed(lab):
    lab.up()
    *losers, third = lab.servers()
    here, there = lab.paths("file")
    write_file(here, b"old")
    # The manager's store goes back too, as if it had had no time to record the drives' last commits.
    lab.copy_disks("manager-0", *losers)
    overwrite(here, b"new")
    lab.signal(signal.SIGSTOP, "manager-0")
    lab.power_cut(*losers, third)
    lab.kill("manager-0")
    lab.roll_back("manager-0", *losers)
    lab.each("start", "manager-0", *losers)
    wait_until(
        lambda: all(memberships(lab, server) > 0 for server in losers) and memberships(lab, third) == 0,
        "two are back",
    )
    found = attempt(read_file, there, seconds=5)
    expect(found is HUNG, f"without the third drive, the file reads as {summary(found)}")
    lab.each("start", third)
    expect_contents(there, b"new")


def test_a_fenced_writer_overwrites_nothing_although_the_only_copy_of_its_fence_is_destroyed(lab):
    lab.up()
    here, there = lab.paths("file")
    # A whole chunk needs no trim, which would bring a second fence.
    data = os.urandom(CHUNK)
    write_file(here, data)
    *others, tail = lab.members("file")
    descriptor = os.open(here, os.O_WRONLY)
    os.pwrite(descriptor, b"old", 0)
    os.fsync(descriptor)
    lab.kill(*others)
    os.pwrite(descriptor, b"bad", 0)
    late = in_thread(os.fsync, descriptor)
    wait_until(lambda: lab.members("file") == [tail], "the chain is down to one copy")
    lab.do("cut", "mount-0", "--from", "meta-0")
    lab.do("pause", "mount-0")
    assert attempt(read_file, there, seconds=60) == b"old" + data[3:]
    lab.do("wipe", tail)
    lab.each("start", tail, *others)
    wait_until(lambda: all(server["up"] for server in lab.status()["servers"]), "all servers are up")
    trust_when_asked(lab, lambda status: len(status["unproven"]) == len(status["unavailable"]) > 0)
    accept_the_file(lab, there)
    lab.run("sync", there, check=False)
    overwrite(there, b"new")
    lab.do("resume", "mount-0")
    # The write either lands or is refused, and its host cannot learn from meta that it has lost the file.
    eventually(lambda: lab.find_on_drive(others[0], b"bad" + data[3:64]) >= 0 or late.has_ended(0), 5)
    lab.crash("mount-1")
    expect_contents(there, b"new" + data[3:])


def test_a_fenced_write_does_not_land_between_trust_and_the_next_writer(lab):
    lab.up()
    here, there = lab.paths("file")
    data = os.urandom(CHUNK)
    write_file(here, data)
    *others, tail = lab.members("file")
    descriptor = os.open(here, os.O_WRONLY)
    os.pwrite(descriptor, b"old", 0)
    os.fsync(descriptor)
    lab.kill(*others)
    os.pwrite(descriptor, b"bad", 0)
    late = in_thread(os.fsync, descriptor)
    wait_until(lambda: lab.members("file") == [tail], "the chain is down to one copy")
    lab.do("cut", "mount-0", "--from", "meta-0")
    lab.do("pause", "mount-0")
    assert attempt(read_file, there, seconds=60) == b"old" + data[3:]
    lab.do("wipe", tail)
    lab.each("start", tail, *others)
    wait_until(lambda: all(server["up"] for server in lab.status()["servers"]), "all servers are up")
    trust_when_asked(lab, lambda status: len(status["unproven"]) == len(status["unavailable"]) > 0)
    accept_the_file(lab, there)
    lab.do("resume", "mount-0")
    eventually(lambda: lab.find_on_drive(others[0], b"bad" + data[3:64]) >= 0 or late.has_ended(0), 30)
    # A write that is on a drive may not be committed yet, so look several times, each with an empty cache.
    for _ in range(10):
        lab.crash("mount-1")
        found = in_thread(read_file, there).result()
        expect(found == b"old" + data[3:], f"with no writer, the file has changed to {summary(found)}")
        time.sleep(1)
    lab.do("heal", "mount-0")
    expect(isinstance(late.outcome(60), OSError), "the lost writer's fsync does not fail")
    lab.crash("mount-1")
    expect_contents(there, b"old" + data[3:])


def test_an_overwrite_whose_chain_changes_while_meta_is_down_is_saved_afterwards(lab):
    lab.up()
    here, there = lab.paths("file")
    write_file(here, b"old")
    *others, tail = lab.members("file")
    descriptor = os.open(here, os.O_WRONLY)
    os.pwrite(descriptor, b"own", 0)
    os.fsync(descriptor)
    lab.kill(*others)
    os.pwrite(descriptor, b"new", 0)
    synced = in_thread(os.fsync, descriptor).settle()
    lab.kill("meta-0")
    lab.do("cut", "mount-0", "--from", tail)  # The host would extend its leases through that server.
    wait_until(lambda: attempt(os.fstat, descriptor, seconds=1) is HUNG, "the host's session has run out")
    lab.each("start", *others)
    wait_until(lambda: all(memberships(lab, server) > 0 for server in others), "the chains have changed")
    lab.do("heal", "mount-0")
    synced.has_ended(3)  # The host meets the changed chain.
    lab.do("start", "meta-0")
    outcome = synced.outcome(60)
    expect(outcome is None, f"fsync gives {outcome!r}")
    expect_contents(there, b"new")


def fence_a_write_that_only_heirs_have(lab):
    """Returns the chain's servers, of which only the tail runs, and what a host has read since the fence."""
    lab.up(mounts=3)
    data, new = os.urandom(1000), os.urandom(64)
    write_file(lab.path(0, "file"), data)
    head, middle, tail = lab.members("file")
    descriptor = os.open(lab.path(0, "file"), os.O_WRONLY)
    os.pwrite(descriptor, data[:3], 0)
    os.fsync(descriptor)
    lab.do("pause", middle)
    os.pwrite(descriptor, new, 0)
    in_thread(os.fsync, descriptor)
    wait_until(lambda: new in (lab.drive(head) / "log-mirror").read_bytes(), "the head has staged the write")
    lab.kill("mount-0", head, middle)
    before = attempt(read_file, lab.path(1, "file"), seconds=60)
    assert before in (data, new + data[64:])
    return (head, middle, tail), before


def test_a_write_that_only_dropped_heirs_have_does_not_land_after_the_fence(lab):
    (head, middle, tail), before = fence_a_write_that_only_heirs_have(lab)
    lab.power_cut(tail)
    lab.each("start", head, middle, tail)
    assert lab.becomes_healthy()
    expect_contents(lab.path(2, "file"), before)


def test_a_write_that_only_dropped_heirs_have_does_not_land_when_they_are_trusted(lab):
    (head, middle, tail), _ = fence_a_write_that_only_heirs_have(lab)
    lab.do("wipe", tail)
    lab.each("start", tail, head, middle)
    wait_until(lambda: all(server["up"] for server in lab.status()["servers"]), "all servers are up")
    trust_when_asked(lab, lambda status: len(status["unproven"]) == len(status["unavailable"]) > 0)
    found = attempt(read_file, lab.path(2, "file"), seconds=60)
    is_refused = isinstance(found, OSError) and found.errno == errno.EIO
    expect(is_refused, f"a file that may have changed with no writer reads {summary(found)}")
    expect("/file" in lab.admin("fsck", check=False).stdout, "fsck does not list the file")


def lose_a_write_while_the_third_drive_is_damaged(lab, passes):
    """If the damage `passes`, the drive's index is whole at its second opening. Returns the file's path."""
    lab.up(cache_mib=0)
    *losers, third = lab.servers()
    here, there = lab.paths("file")
    write_file(here, b"old")
    lab.copy_disks("manager-0", *losers)
    overwrite(here, b"new")
    lab.signal(signal.SIGSTOP, "manager-0")
    lab.power_cut(*losers, third)
    lab.kill("manager-0")
    lab.roll_back("manager-0", *losers)
    with (lab.drive(third) / "index").open("r+b", buffering=0) as index:
        pages = index.read()[8192:]
        os.pwrite(index.fileno(), bytes(len(pages)), 8192)
        lab.each("start", "manager-0")
        lab.do("start", third, check=False)
        wait_until(lambda: "damaged" in str(lab.status()), "the third drive is reported as damaged")
        if passes:
            os.pwrite(index.fileno(), pages, 8192)
    lab.each("start", *losers)
    return there


def test_a_write_that_two_drives_lost_returns_with_a_drive_that_only_seemed_damaged(lab):
    path = lose_a_write_while_the_third_drive_is_damaged(lab, passes=True)
    assert lab.becomes_healthy()
    expect_contents(path, b"new")


def test_a_write_that_two_drives_lost_is_not_hidden_while_the_third_is_damaged(lab):
    path = lose_a_write_while_the_third_drive_is_damaged(lab, passes=False)
    found = attempt(read_file, path, seconds=30)
    expect(found != b"old" or lab.status()["possibly_rolled_back"], "old data is served with no warning")
    expect(lab.status()["unproven"], "the status does not say what the chain waits for")
    lab.admin("trust", "--drives-are-current")
    expect(isinstance(attempt(read_file, path, seconds=60), OSError), "old data is served with no error")
    lab.admin("accept", "--all", "--accept-zeros")
    expect_contents(path, b"old")
    expect(lab.status()["possibly_rolled_back"], "the damaged drive's writes are given up with no warning")


def test_a_server_logs_a_bad_sector_that_the_mirror_of_the_log_cannot_replace(lab):
    """The operator looks for this message before `catena trust`."""
    lab.up(drives=2)
    write_file(lab.path(0, "file"), b"synced")
    lab.power_cut("storage-0")
    for name, byte in ("log", b"\xaa"), ("log-mirror", b"\0"):
        file = lab.drive("storage-0") / name
        file.write_bytes(byte * file.stat().st_size)
    lab.each("start", "storage-0")
    expect(eventually(lambda: "the log has a bad sector" in lab.log("storage-0")), "the server says nothing")


def test_forget_says_that_a_lone_survivor_still_waits_for_trust(lab):
    lab.up()
    write_file(lab.path(0, "file"), b"synced")
    lab.power_cut(*lab.servers())
    lab.each("start", "storage-0")
    wait_until(lambda: all_chains_wait(lab.status()), "every chain waits")
    for server in "storage-1", "storage-2":
        wait_until(lambda it=server: lab.admin("forget", it, check=False).status == 0, "it is forgotten")
    said = lab.admin("forget", "storage-2", check=False).stdout
    expect("catena trust" in said and "being rebuilt" not in said, f"forget says {said!r}")
    trust_when_asked(lab, all_chains_wait)
    expect_contents(lab.path(1, "file"), b"synced")


def test_a_drive_that_is_restored_to_one_snapshot_and_then_to_a_later_one_serves_nothing_stale(lab):
    if not os.access("/dev/loop-control", os.W_OK):
        pytest.skip("there are no loop devices")
    server, image = "storage-0", lab.scratch / "image"

    def start():
        lab.run("mount", "-o", "loop", image, lab.data(server))
        lab.do("start", server)

    def stop(*others, snapshot=None):
        lab.kill(server, *others)
        lab.run("umount", lab.data(server))
        if snapshot:
            lab.run("cp", "--sparse=always", image, lab.scratch / snapshot)

    lab.up(cache_mib=0)
    write_file(lab.path(0, "file"), b"oldest")
    lab.kill(server)
    lab.run("mkfs.ext4", "-q", "-d", lab.data(server), image, "2G")
    start()
    assert lab.becomes_healthy()
    stop(snapshot="monday")
    start()
    assert lab.becomes_healthy()
    for _ in range(600):  # More commits than all that follow.
        write_file(lab.path(0, "file"), b"older ", 0)
    stop(snapshot="tuesday")

    (lab.scratch / "monday").rename(image)
    start()
    write_file(lab.path(0, "file"), b"newest", 0)
    assert lab.becomes_healthy()
    time.sleep(2)  # Nothing shows when the manager has heard of the last commits.
    stop("storage-1", "storage-2")
    (lab.scratch / "tuesday").rename(image)
    start()
    read = in_thread(read_file, lab.path(1, "file"))
    read.has_ended(8)
    lab.each("start", "storage-1", "storage-2")
    found = read.outcome(60)
    expect(found == b"newest", f"a read gives {found!r}")
