"""A meta server runs on after its store has gone back in time, or beside a restore of its volume."""

import fcntl
import os
import shutil
import signal
import time

from harness import Lab, attempt, eventually, expect, in_thread, read_file, summary, wait_until, write_file

ETCD = ["etcd-0", "etcd-1", "etcd-2"]
MANAGERS, METAS = ["manager-0", "manager-1"], ["meta-0", "meta-1"]


def leading_meta(lab: Lab) -> str | None:
    addresses = [meta["address"] for meta in lab.status().get("metas", []) if meta["term"]]
    return next((meta for meta in METAS if addresses == [lab.flag(meta, "--listen")]), None)


def lock_after_copying_etcd(lab: Lab, lock: int) -> str:
    """Leaves the drives and the managers frozen, and returns the meta leader.

    If the copy's pause costs etcd an election, meta rightly waits for its witnesses, so this starts again.
    """
    while True:
        leader = wait_until(lambda: leading_meta(lab), "a meta server leads")
        lab.signal(signal.SIGSTOP, *lab.servers(), *MANAGERS)
        lab.copy_disks(*ETCD)
        locking = in_thread(lambda: [fcntl.flock(lock, it) for it in [fcntl.LOCK_EX, fcntl.LOCK_UN] * 10])
        if locking.has_ended(10):
            locking.result()
            return leader
        lab.signal(signal.SIGCONT, *lab.servers(), *MANAGERS)
        locking.result(60)
        assert lab.becomes_healthy()
        for member in ETCD:
            shutil.rmtree(lab.scratch / member)


def test_a_standby_that_read_segments_which_etcd_lost_leads_with_every_confirmed_change(lab: Lab) -> None:
    lab.up("--etcd")
    for name in "model", "model.new", "lock":
        write_file(lab.path(0, name), name.encode())
    lock = os.open(lab.path(1, "lock"), os.O_RDONLY)
    time.sleep(8)  # The write leases end, which would otherwise be among the lost changes.

    # etcd loses only locks, which need no witnesses, and their host dies. So nothing refuses the store.
    leader = lock_after_copying_etcd(lab, lock)
    (standby,) = set(METAS) - {leader}
    time.sleep(0.3)  # A standby reads the log ten times a second.
    lab.signal(signal.SIGSTOP, standby)
    lab.kill("mount-0", "mount-1", leader, *ETCD, *MANAGERS, *lab.servers())
    lab.roll_back(*ETCD)
    starts = [lab.spawn(lab.binary, "lab", "start", lab.directory, member) for member in ETCD]
    assert all(start.result().status == 0 for start in starts)
    lab.each("start", *MANAGERS, *lab.servers(), leader, "mount-0")

    os.rename(lab.path(0, "model.new"), lab.path(0, "model"))
    steps = [f"step-{number}" for number in range(40)]
    for name in steps:
        lab.path(0, name).mkdir()
    lab.signal(signal.SIGCONT, standby)
    lab.kill("mount-0", leader)
    lab.do("start", "mount-1")
    names, found = attempt(os.listdir, lab.path(1), seconds=60), attempt(read_file, lab.path(1, "model"))
    expect(found == b"model.new", f"the renamed file reads {summary(found)}")
    expect(sorted(names) == sorted(["lock", "model", *steps]), f"the volume has {names}")


def test_a_leader_that_slept_through_a_restore_deletes_no_restored_file(lab: Lab) -> None:
    lab.up()
    lab.path(0, "set").mkdir()
    names = {f"set/{number}" for number in range(300)}
    for name in names:
        write_file(lab.path(0, name), name.encode())
    time.sleep(8)  # The write leases end, so that the restore has no doubt of the files.
    lab.admin("backup", "--to", lab.scratch / "backup")
    # Deleting the snapshot makes one page of garbage, and a frozen server holds its deletion up.
    lab.catena("snapshot", "create", lab.path(0, "set"), "last")
    for name in names:
        lab.path(0, name).unlink()
    time.sleep(3)
    lab.signal(signal.SIGSTOP, "storage-0")
    lab.catena("snapshot", "delete", lab.path(0, "set"), "last")
    time.sleep(0.7)
    lab.signal(signal.SIGSTOP, "meta-0")
    lab.signal(signal.SIGCONT, "storage-0")

    store = ["--store", lab.scratch / "store"]
    assert lab.becomes_healthy()
    damaged = lab.admin("restore volume", "--from", lab.scratch / "backup", *store).stdout.split()
    cluster = ["--managers", lab.flag("meta-0", "--managers"), "--credentials", lab.credentials("server")]
    lab.spawn(lab.binary, "meta", *store, *cluster, "--listen", "127.0.0.1:7001")
    intact = [name for name in names if f"/{name}" not in damaged]
    assert all(read_file(lab.path(0, name)) == name.encode() for name in intact)

    # With the manager frozen, the old leader reaches the drives before it hears of the restore.
    lab.signal(signal.SIGSTOP, "manager-0")
    lab.signal(signal.SIGCONT, "meta-0")
    time.sleep(0.5)
    lab.signal(signal.SIGCONT, "manager-0")
    expect(eventually(lambda: not lab.is_running("meta-0")), "the old leader runs on")
    lost = [name for name in intact if attempt(read_file, lab.path(1, name)) != name.encode()]
    expect(not lost, f"{len(lost)} of {len(intact)} restored files are lost")


def test_a_restart_of_the_manager_does_not_let_a_restore_replace_a_running_volume(lab: Lab) -> None:
    lab.up()
    lab.admin("backup", "--to", lab.scratch / "backup")
    places = ["--from", lab.scratch / "backup", "--store", lab.scratch / "store"]
    restore = lab.spawn(lab.binary, "restore", "volume", lab.directory, *places)
    wait_until(lambda: lab.status()["revision"] >> 46, "the restore has begun an era")
    # The restore reaches the new manager before the meta server does.
    lab.signal(signal.SIGSTOP, "meta-0")
    lab.kill("manager-0")
    lab.do("start", "manager-0")
    wait_until(lab.status, "the manager leads")
    time.sleep(1.5)
    lab.signal(signal.SIGCONT, "meta-0")
    write_file(lab.path(0, "file"), b"synced")
    expect("stop the meta server" in restore.result().stderr, f"the restore says: {restore.output()}")
    expect(attempt(read_file, lab.path(1, "file")) == b"synced", "the synced file is lost")
