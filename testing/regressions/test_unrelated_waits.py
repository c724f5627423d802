"""A call waits only for the hosts and servers that its own answer depends on."""

import fcntl
import os
import re
import signal
import struct
import time
from pathlib import Path

import pytest
from harness import (
    Lab,
    attempt,
    eventually,
    expect,
    in_process,
    in_thread,
    known_issue,
    libc,
    read_file,
    wait_until,
    write_file,
)
from test_stuck_leaders import SlowLink, with_flag


def test_a_listing_goes_on_while_an_unrelated_change_waits_for_the_witnesses(lab: Lab) -> None:
    lab.up()
    lab.path(0, "corpus/shard").mkdir(parents=True)
    lab.path(0, "runs").mkdir()
    wait_until(lambda: "the witnesses are" in lab.log("meta-0"), "the volume has witnesses")
    lab.signal(signal.SIGSTOP, *lab.servers())
    assert not in_thread(os.mkdir, lab.path(0, "runs/next")).has_ended(2)
    found = attempt(os.listdir, lab.path(1, "corpus"), seconds=15)
    expect(found == ["shard"], f"another host's listing gives {found!r}")


@pytest.mark.parametrize(
    "access",
    [
        pytest.param(os.O_RDONLY, id="reader"),
        pytest.param(os.O_RDWR, id="writer", marks=known_issue("absent-witnesses-block-reads")),
    ],
)
def test_a_mount_that_crashes_without_witnesses_can_list_a_directory(lab: Lab, access: int) -> None:
    lab.up(mounts=1)
    file = os.open(lab.path(0, "file"), os.O_CREAT | access)
    if access == os.O_RDWR:
        os.write(file, b"data")
    os.fsync(file)
    lab.signal(signal.SIGSTOP, *lab.servers())
    lab.crash("mount-0")
    found = attempt(os.listdir, lab.path(0), seconds=15)
    expect(found == ["file"], f"the listing gives {found!r}")


def test_other_calls_that_change_nothing_go_on_while_a_change_waits_for_the_witnesses(lab: Lab) -> None:
    lab.up("--volumes=2")
    (corpus := lab.path(0, "corpus")).mkdir()
    lab.path(0, "runs").mkdir()
    lab.path(0, "volume-1/data").mkdir()
    write_file(corpus / "shard", b"")
    os.link(corpus / "shard", corpus / "link")
    os.setxattr(corpus / "shard", "user.tag", b"value")
    lab.catena("snapshot", "create", corpus, "first")
    wait_until(lambda: "the witnesses are" in lab.log("meta-0"), "the volume has witnesses")
    lab.signal(signal.SIGSTOP, *lab.servers())
    assert not in_thread(os.mkdir, lab.path(0, "runs/next")).has_ended(2)
    os.chdir(lab.path(1, "corpus"))
    calls = {
        "getxattr": lambda: os.getxattr("shard", "user.tag") == b"value",
        "listxattr": lambda: os.listxattr("shard") == ["user.tag"],
        "a stat of two links": lambda: os.path.samefile("shard", "../corpus/link"),
        "a snapshot's listing": lambda: sorted(os.listdir(".snapshots/first")) == ["link", "shard"],
        "another volume's listing": lambda: os.listdir("../volume-1") == ["data"],
    }
    for name, call in calls.items():
        expect((outcome := attempt(call, seconds=15)) is True, f"{name} gives {outcome!r}")
    listing = in_thread(os.listdir, "../runs")
    expect(
        not listing.has_ended(1) or listing.result() == [], "a listing shows a change that may yet be lost"
    )


def test_a_snapshot_does_not_wait_for_that_of_another_tree(lab: Lab) -> None:
    lab.up()
    for tree in "stalled", "other":
        lab.path(0, tree).mkdir()
        write_file(lab.path(0, f"{tree}/file"), b"data")
    lab.kill("storage-1", "storage-2")
    in_thread(os.truncate, lab.path(0, "stalled/file"), 2).result()  # Its trim needs a second copy.
    stalled = lab.spawn(lab.binary, "snapshot", "create", lab.path(0, "stalled"), "first")
    assert not stalled.has_ended(2), stalled.output()
    lab.catena("snapshot", "create", lab.path(1, "other"), "first")
    expect(not stalled.has_ended(1), "the snapshot has waited until the other one gave up")


def test_a_schedule_goes_on_after_one_writers_host_has_died(lab: Lab) -> None:
    lab.up()
    (tree := lab.path(0, "tree")).mkdir()
    os.write(os.open(lab.path(1, "tree/log"), os.O_WRONLY | os.O_CREAT), b"line")
    lab.kill("mount-1")
    time.sleep(12)  # Its lease ends.
    lab.catena("snapshot", "schedule", tree, "--every", "10s", "--keep", 2, check=False)
    expect(eventually(lambda: list(tree.glob(".snapshots/*")), 22), "the schedule takes no snapshot")


def test_a_lock_whose_wait_was_interrupted_at_a_restart_of_meta_is_not_held(lab: Lab) -> None:
    def lock(file: int, byte: int, command: int) -> bool:
        return libc.fcntl(file, command, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, byte, 1, 0)) == 0

    def await_the_start() -> None:
        os.write(tell_ready, b"x")
        os.read(start, 1)

    def ask_with_a_timeout(path: Path) -> None:
        file = os.open(path, os.O_RDWR)
        signal.signal(signal.SIGALRM, lambda *_: None)
        await_the_start()
        signal.setitimer(signal.ITIMER_REAL, 0.1)
        (lab.scratch / f"{path.name}.answer").write_text(str(lock(file, 1, fcntl.F_SETLKW)))
        time.sleep(600)

    def unlock_by_closing(path: Path) -> None:
        assert lock(file := os.open(path, os.O_RDWR), 0, fcntl.F_SETLKW)
        await_the_start()
        time.sleep(0.1)
        os.close(file)

    lab.up()
    names = [f"lock-{number}" for number in range(16)]
    (ready, tell_ready), (start, tell_start) = os.pipe(), os.pipe()
    for name in names:
        write_file(lab.path(1, name), b"")
        for work in ask_with_a_timeout, unlock_by_closing:
            in_process(work, lab.path(0, name))
            os.read(ready, 1)
    lab.signal(signal.SIGSTOP, "meta-0")
    os.write(tell_start, bytes(2 * len(names)))
    time.sleep(0.3)
    lab.kill("meta-0")
    lab.do("start", "meta-0")
    for name in names:
        answer, theirs = lab.scratch / f"{name}.answer", os.open(lab.path(1, name), os.O_RDWR)
        wait_until(answer.exists, "the call has returned")
        if wait_until(answer.read_text, "its outcome is known") == "False":
            is_free = eventually(lambda theirs=theirs: lock(theirs, 1, fcntl.F_SETLK), 15)
            expect(is_free, "the call failed, and its process has the lock")


@known_issue("distant-etcd-leaves-no-leader")
def test_calls_go_on_although_every_meta_server_is_far_from_etcd(lab: Lab) -> None:
    lab.up("--etcd", mounts=1)
    link, (urls, tls) = SlowLink(), lab.flag("meta-0", "--store").split("?")
    store = ",".join(map(link.to, urls.split(","))) + f"?{tls}"
    command = with_flag(lab.command_line("meta-0"), "--store", store)
    lab.kill("meta-0", "meta-1")
    lab.spawn(*command)
    in_thread(os.mkdir, lab.path(0, "near")).result()
    link.seconds = 0.32
    time.sleep(3)  # The lease from before the delay ends.
    outcome = attempt(os.mkdir, lab.path(0, "far"), seconds=20)
    expect(outcome is None, f"with a round trip of 0.64 s, mkdir gives {outcome!r}")


def test_a_manager_that_returns_on_the_old_etcd_does_not_keep_new_hosts_out(lab: Lab) -> None:
    lab.up("--etcd", "--volumes=2", mounts=1)  # Volume 1's etcd serves as the new one.
    write_file(lab.path(0, "file"), b"data")
    lab.admin("backup", "--to", backup := lab.scratch / "backup")
    store, managers = lab.flag("meta-2", "--store"), lab.flag("meta-0", "--managers")
    manager, meta = (with_flag(lab.command_line(node), "--store", store) for node in ("manager-1", "meta-1"))
    source, listen = ["--from", backup, "--store", store], lab.flag("manager-1", "--listen")
    old_etcd = ["etcd-0", "etcd-1", "etcd-2"]
    lab.kill(*old_etcd, "manager-0", "manager-1", "meta-0", "meta-1")
    lab.catena("restore", "table", *source, "--listen", listen, "--credentials", lab.credentials("server"))
    restored = lab.spawn(*manager)
    wait_until(lambda: "leads" in restored.output(), "the new manager leads")
    lab.catena(
        "restore", "volume", *source, "--managers", managers, "--credentials", lab.credentials("admin")
    )
    lab.spawn(*meta)
    assert in_thread(read_file, lab.path(0, "file")).result() == b"data"

    lab.forget_logs("manager-0")
    for node in *old_etcd, "manager-0":
        lab.do("start", node, check=False)
    eventually(lambda: re.search("leads|leading", lab.log("manager-0")) or not lab.is_running("manager-0"))
    (point := lab.scratch / "new-host").mkdir()
    lab.spawn(
        lab.binary,
        "mount",
        "--managers",
        managers,
        "--credentials",
        lab.credentials("client"),
        "--cache-mib=64",
        point,
    )
    expect(eventually((point / "file").exists, 20), "a new host cannot mount")
