"""A change to a snapshot's chunk is whole or absent, whichever node dies at whichever step of the copy."""

import json
import os
import signal

import pytest
from harness import (
    CHUNK,
    HUNG,
    attempt,
    checked,
    eventually,
    expect,
    in_thread,
    libc,
    read_file,
    summary,
    wait_until,
    write_file,
)

PUNCH_HOLE = 3
SIZE, AT, LENGTH = CHUNK + 300_000, 100_000, 5000
STEPS = ["reading", "storing", "publishing", "published"]


def changes(old, new):
    """For each file: its first contents, the calls that change it, and what it holds after each of those."""
    short, cut = old[: 2 * AT], old[: CHUNK + AT]

    def overwrite(before):
        after = before[:AT] + new + before[AT + LENGTH :]
        return before, lambda file: os.pwrite(file, new, AT), [after]

    def truncate_and_grow(file):
        os.ftruncate(file, len(cut))
        os.pwrite(file, new, len(cut) + AT)

    def punch(file):
        checked(libc.fallocate(file, PUNCH_HOLE, AT, LENGTH))

    return {
        "large": overwrite(old),
        "small": overwrite(short),
        "punched": (old, punch, [old[:AT] + bytes(LENGTH) + old[AT + LENGTH :]]),
        "truncated": (old, truncate_and_grow, [cut, cut + bytes(AT) + new]),
        "appended": (short, lambda file: os.write(file, new), [short + new]),
    }


def change_and_sync(path, change):
    file = os.open(path, os.O_WRONLY | (os.O_APPEND if path.name == "appended" else 0))
    try:
        change(file)
        os.fsync(file)
    finally:
        os.close(file)


def run_until(lab, step, start_calls, new):
    """Returns the calls, and the nodes that are stopped to hold them at this step."""
    *others, last = servers = lab.servers()

    def copies():
        return sum(lab.find_on_drive(server, new) >= 0 for server in servers)

    lab.signal(signal.SIGSTOP, *servers)
    calls = start_calls()
    eventually(lambda: all(call.has_ended() for call in calls), 0.5)
    if step == "reading":
        return calls, servers
    lab.signal(signal.SIGSTOP, "meta-0")
    lab.signal(signal.SIGCONT, *others)
    eventually(copies, 5)
    if step == "storing":
        return calls, ["meta-0", last]
    lab.signal(signal.SIGCONT, last)
    eventually(lambda: copies() > 1, 5)
    if step == "publishing":
        return calls, ["meta-0"]
    lab.signal(signal.SIGCONT, "meta-0")
    wait_until(lambda: all(call.has_ended() for call in calls), "the calls have ended")
    return calls, []


def strike(lab, victim, stopped):
    servers = lab.servers()
    killed = {"host": ["mount-0"], "meta": ["meta-0"], "servers": servers}.get(victim, [])
    if victim == "serving process":
        lab.signal(signal.SIGKILL, "mount-0")
    if victim == "everything":
        killed = ["manager-0", "meta-0", "mount-0"]
    lab.kill(*killed)
    if victim in ["servers' power", "everything"]:
        lab.power_cut(*servers)
        killed = servers + killed
    lab.signal(signal.SIGCONT, *[node for node in stopped if node not in killed])
    lab.each("start", *killed)


def expect_contents(directory, wanted, when):
    for name, data in wanted.items():
        found = attempt(read_file, directory / name, seconds=60)
        expect(found == data, f"{when}, {directory / name} reads {summary(found)}")


def crash_a_copy(lab, name, victim, hold):
    """Returns what the files hold afterwards. Their snapshot is left in place."""
    (here, there), new = lab.paths(name), os.urandom(LENGTH)
    files = changes(os.urandom(SIZE), new)
    os.mkdir(here)
    for file, (before, _, _) in files.items():
        write_file(here / file, before)
    lab.catena("snapshot", "create", here, "old")
    calls, stopped = hold(lambda: [in_thread(change_and_sync, here / it, files[it][1]) for it in files], new)
    strike(lab, victim, stopped)

    contents = {}
    for call, (file, (before, _, states)) in zip(calls, files.items(), strict=True):
        outcome = call.outcome(60)
        expect(outcome is not HUNG, f"the change to {name}/{file} hangs")
        contents[file] = found = attempt(read_file, there / file, seconds=60)
        allowed = states[-1:] if outcome is None else [before, *states]
        expect(found in allowed, f"its change gave {outcome!r}, and {name}/{file} reads {summary(found)}")
    assert lab.becomes_healthy()
    for directory in [here, there]:
        expect_contents(directory, contents, "after the crash")
        expect_contents(directory / ".snapshots/old", {it: files[it][0] for it in files}, "after the crash")
    return contents


def delete_snapshots_and_check(lab, contents):
    def fsck():
        checked = lab.admin("fsck", "--data", "--json", check=False)
        expect(checked.status == 0, f"fsck says {checked.stdout} {checked.stderr}")
        return json.loads(checked.stdout)

    fsck()
    for name in contents:
        lab.catena("snapshot", "delete", lab.path(1, name), "old")
    # A new leader soon sweeps the whole volume, and new mounts have nothing in their caches.
    lab.kill("meta-0")
    lab.each("start", "meta-0")
    expect(eventually(lambda: not fsck()["findings"], 60), f"chunks are left: {fsck()}")
    lab.crash("mount-1")
    for name, wanted in contents.items():
        expect_contents(lab.path(1, name), wanted, "after the sweep")


@pytest.mark.time_limit(400)
@pytest.mark.parametrize(
    "victim", ["serving process", "host", "meta", "servers", "servers' power", "everything"]
)
def test_a_crash_during_a_copy_harms_neither_the_file_nor_its_snapshot(lab, victim):
    lab.up()
    contents = {
        step: crash_a_copy(lab, step, victim, lambda *arguments, step=step: run_until(lab, step, *arguments))
        for step in STEPS
    }
    delete_snapshots_and_check(lab, contents)
