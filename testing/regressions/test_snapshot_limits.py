"""Snapshots beside quotas, schedules and users."""

import contextlib
import json
import os
import re
import signal
import time
import urllib.request
from datetime import datetime

import pytest
from harness import MIB, attempt, eventually, expect, known_issue, read_file, wait_until, write_file

USER = 12345


def snapshots_of(lab, directory):
    return [row["name"] for row in json.loads(lab.catena("snapshot", "list", directory, "--json").stdout)]


@pytest.mark.parametrize("call", ["overwrite", "truncate"])
def test_a_quota_allows_changes_to_a_file_whose_snapshot_is_gone(lab, call):
    lab.up(mounts=1)
    (tree := lab.path(0, "tree")).mkdir()
    write_file(tree / "file", os.urandom(16 * MIB))
    lab.catena("snapshot", "create", tree, "old")
    lab.catena("snapshot", "delete", tree, "old")
    lab.admin("quota", "--volume", 0, "--bytes", "16M")
    change = (
        (write_file, tree / "file", b"x", 0)
        if call == "overwrite"
        else (os.truncate, tree / "file", 5_000_000)
    )
    # The snapshot is collected in the background.
    expect(eventually(lambda: attempt(*change) is None, 15), f"the {call} gives {attempt(*change)!r}")


def test_a_stopped_schedule_deletes_no_snapshot(lab):
    lab.up()
    (tree := lab.path(0, "tree")).mkdir()
    write_file(tree / "file", b"text")
    lab.catena("snapshot", "schedule", tree, "--every", "10s", "--keep", 1)
    wait_until(lambda: snapshots_of(lab, tree), "there is a snapshot")
    # Host 1 reads the snapshot and freezes just before the next is due, so its deletion waits for that host.
    wait_until(lambda: 7 < time.time() % 10 < 9, "the next snapshot is almost due")
    oldest = snapshots_of(lab, tree)[0]
    attempt(read_file, lab.path(1, f"tree/.snapshots/{oldest}/file"))
    lab.do("pause", "mount-1")
    wait_until(lambda: snapshots_of(lab, tree) != [oldest], "there is another snapshot")
    time.sleep(1.5)
    lab.catena("snapshot", "schedule", tree, "--every", "10s", "--stop")
    kept = set(snapshots_of(lab, tree))
    lab.do("resume", "mount-1")
    gone = eventually(lambda: kept - set(snapshots_of(lab, tree)), 10)
    expect(not gone, f"{gone} was deleted after --stop had returned")


@known_issue("schedule-stalled-without-a-word")
def test_a_schedule_goes_on_after_all_hosts_have_died(lab):
    lab.up(servers=1, mounts=3)
    (tree := lab.path(0, "tree")).mkdir()
    write_file(tree / "file", b"text")
    assert all(read_file(path) == b"text" for path in lab.paths("tree/file"))
    lab.catena("snapshot", "schedule", tree, "--every", "10s", "--keep", 100)
    wait_until(lambda: snapshots_of(lab, tree), "there is a snapshot")
    metrics = f"http://{lab.flag('meta-0', '--metrics-listen')}/metrics"

    def count():
        """Asks no host, since meta would hear from it."""
        with contextlib.suppress(OSError), urllib.request.urlopen(metrics, timeout=30) as reply:
            text = reply.read().decode()
            return sum(map(int, re.findall(r"(?m)^catena_volume_snapshots\b.* (\d+)$", text)))
        return 0

    descriptor, nodes = os.open(tree / "file", os.O_WRONLY), ["mount-0", "mount-1", "mount-2", "meta-0"]

    def stops_as_a_writer():
        """The next snapshot must wait for this host. One that came first would have ended its lease."""
        lab.signal(signal.SIGCONT, *nodes)
        (schedule,) = json.loads(lab.catena("snapshot", "schedule", tree, "--json").stdout)
        os.write(descriptor, b"more")
        os.fsync(descriptor)
        lab.signal(signal.SIGSTOP, *nodes)
        return time.time() < datetime.fromisoformat(schedule["due"]).timestamp()

    wait_until(stops_as_a_writer, "the nodes stop between a write and the next snapshot")
    lab.kill(*nodes)
    lab.do("start", "meta-0")
    before = wait_until(count, "meta has loaded the volume")
    expect(eventually(lambda: count() > before, 22), "the schedule has taken no snapshot for 22 s")


def test_the_schedules_of_removed_directories_do_not_count(lab):
    lab.up(mounts=1)
    directories = [lab.path(0, f"tree-{number}") for number in range(128)]
    for directory in directories:
        directory.mkdir()
        schedule = [lab.binary, "snapshot", "schedule", directory, "--keep", 1, "--every"]
        commands = [lab.spawn(*schedule, f"{days}d") for days in range(40_000, 40_008)]
        assert all(command.result().status == 0 for command in commands)
    for directory in directories:
        # Each schedule takes its first snapshot at once, and its second in a century.
        wait_until(
            lambda directory=directory: len(snapshots_of(lab, directory)) == 8, "the schedules have run"
        )
        names = os.listdir(directory / ".snapshots")
        commands = [lab.spawn(lab.binary, "snapshot", "delete", directory, name) for name in names]
        assert all(command.result().status == 0 for command in commands)
        directory.rmdir()
    (home := lab.path(0, "home")).mkdir()

    def add_a_schedule():
        return lab.catena("snapshot", "schedule", home, "--every", "1h", "--keep", 24, check=False)

    expect(eventually(lambda: add_a_schedule().status == 0, 10), add_a_schedule().stderr)


def test_a_user_can_restore_a_directory_that_has_a_security_attribute(lab):
    lab.up(mounts=1)
    home = lab.path(0, "home")
    (home / "project").mkdir(parents=True)
    write_file(home / "project/file", b"text")
    os.setxattr(home / "project", "security.label", b"value")
    for path in (home, home / "project/file"):
        os.chown(path, USER, USER)
    lab.catena("snapshot", "create", home, "old")
    restore = lab.catena(
        "snapshot", "restore", home / ".snapshots/old/project", home / "copy", user=USER, check=False
    )
    expect(restore.status == 0, restore.stderr)
    assert read_file(home / "copy/file") == b"text"
