"""Snapshots, through the package and as the mounts see them."""

import errno
import time

import pytest


def test_a_snapshot_holds_unsynced_writes_and_cannot_change(client, other, home, mounted):
    with other.open(f"{home}/file", "wb") as file:
        file.write(b"old")
        client.create_snapshot(home, "first")
        file.pwrite(b"new", 0)
    assert (mounted[1] / ".snapshots/first/file").read_bytes() == b"old"
    assert client.read_ranges([(f"{home}/.snapshots/first/file", 0, 9)]) == [b"old"]
    [snapshot] = other.list_snapshots(home)
    assert (snapshot.name, snapshot.inodes) == ("first", 2)
    assert snapshot.inode == client.stat(f"{home}/.snapshots/first").st_ino
    with pytest.raises(FileExistsError, match="already has a snapshot"):
        client.create_snapshot(home, "first")
    with pytest.raises(OSError) as refusal:
        client.unlink(f"{home}/.snapshots/first/file")
    assert refusal.value.errno == errno.EROFS

    other.delete_snapshot(home, "first")
    with pytest.raises(FileNotFoundError):
        client.stat(f"{home}/.snapshots/first/file")
    assert client.list_snapshots(home) == []


def test_a_schedule_takes_its_first_snapshot_at_once(client, home):
    client.schedule_snapshots(home, every_seconds=86400, keep=7)
    deadline = time.monotonic() + 60
    while not (snapshots := client.list_snapshots(home)) and time.monotonic() < deadline:
        time.sleep(0.05)
    client.schedule_snapshots(home, every_seconds=86400, keep=0)
    assert snapshots[0].name.startswith("every-1d-")
