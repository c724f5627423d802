"""The commands and procedures of docs/operations.md and docs/recovery.md, on clusters that have faults."""

import fcntl
import os

from harness import (
    CHUNK,
    attempt,
    eventually,
    expect,
    in_thread,
    read_file,
    summary,
    wait_until,
    write_file,
)


def drives_of(lab, server):
    servers = lab.status().get("servers", [])
    return [drive for found in servers if found["name"] == server for drive in found["targets"]]


def fail_drive(lab, server, drive):
    """Kills a drive's controller, and writes files until its server has noticed."""
    lab.do("drive-fault", server, "--drive", drive, "dead")

    def has_failed():
        write_file(lab.path(0, os.urandom(8).hex()), b"x")
        return drives_of(lab, server)[drive]["state"] == "failed"

    wait_until(has_failed, "the drive fails")


def test_a_drive_can_be_moved_while_its_old_server_runs(lab):
    lab.up("--flag=manager=--rebuild-after-seconds=600", servers=4, drives=2, mounts=1)
    fail_drive(lab, "storage-0", 1)
    moved = lab.drive("storage-0", 1).rename(lab.scratch / "moved")
    for fault in moved.glob("*fault*"):
        fault.unlink()
    # A drive that is really moved leaves its old server's lock behind.
    directory = os.open(moved, os.O_RDONLY)
    in_thread(fcntl.flock, directory, fcntl.LOCK_EX).result()
    os.close(directory)
    command = lab.command_line("storage-1")
    lab.kill("storage-1")
    server = lab.spawn(*command, "--drive", moved)
    serves = eventually(lambda: [drive["state"] for drive in drives_of(lab, "storage-1")] == ["up"] * 3)
    expect(serves, f"the server does not serve its three drives: {server.output()[-300:]}")


def test_draining_a_server_with_a_failed_drive_ends(lab):
    lab.up(servers=4, drives=2, mounts=1)
    fail_drive(lab, "storage-0", 1)
    drain = lab.spawn(lab.binary, "drain", lab.directory, "storage-0", "--wait")
    wait_until(
        lambda: [drive["chains"] for drive in drives_of(lab, "storage-0")] == [0, 0], "it is empty", 120
    )
    expect(drain.has_ended(20), "the command still waits 20 s after the last chain has left")
    assert drain.result().status == 0, drain.output()


def test_a_drive_whose_removal_was_refused_returns_after_its_fault(lab):
    lab.up(mounts=1, cache_mib=0)
    data = os.urandom(CHUNK)
    write_file(lab.path(0, "file"), data)
    lab.each("wipe", "storage-1", "storage-2")
    wait_until(lambda: (chains := lab.status()["chains"])["read_only"] == chains["total"], "one copy is left")
    lab.do("drive-fault", "storage-0", "dead")
    in_thread(read_file, lab.path(0, "file"))
    wait_until(lambda: drives_of(lab, "storage-0")[0]["state"] == "failed", "the drive fails")
    assert lab.admin("drive remove", "storage-0", "--drive", 0, check=False).status != 0
    lab.do("drive-fault", "storage-0")
    found = attempt(read_file, lab.path(0, "file"), seconds=40)
    expect(found == data, f"after the fault has ended, a read gives {summary(found)}")


def test_the_chain_table_can_be_restored_while_a_drive_has_failed(lab):
    lab.up(drives=2, mounts=1)
    fail_drive(lab, "storage-0", 1)
    assert lab.becomes_healthy()
    lab.admin("backup", "--to", backup := lab.scratch / "backup")
    manager = ["--store", lab.flag("manager-0", "--store"), "--listen", lab.flag("manager-0", "--listen")]
    lab.do("wipe", "manager-0")
    credentials = ["--credentials", lab.credentials("server")]
    restore = lab.catena("restore", "table", "--from", backup, *manager, *credentials, check=False)
    assert lab.is_running("storage-0") and (restore.status == 0 or "not heard" in restore.stderr), (
        restore.stderr
    )
    expect(restore.status == 0, restore.stderr)
