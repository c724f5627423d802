"""Chains keep their writes when drives move, the number of copies changes, or their table is old."""

import os
import signal

from harness import attempt, expect, in_thread, read_file, summary, wait_until, write_file
from harness.lab import Lab


def exchange_drives(lab: Lab, one: str, other: str) -> None:
    lab.drive(one).rename(lab.scratch / "in-hand")
    lab.drive(other).rename(lab.drive(one))
    (lab.scratch / "in-hand").rename(lab.drive(other))


def test_chains_resume_after_their_two_members_have_changed_places(lab: Lab) -> None:
    lab.up(cache_mib=0)
    here, there = lab.paths("file")
    lab.power_cut("storage-2")
    wait_until(lambda: not lab.status()["servers"][2]["targets"][0]["chains"], "it has left its chains")
    write_file(here, b"data")
    lab.power_cut("storage-0", "storage-1")
    exchange_drives(lab, "storage-0", "storage-1")
    lab.do("start", "storage-0")
    wait_until(lambda: lab.status()["unproven"], "one drive has taken the chains over")
    lab.each("start", "storage-1", "storage-2")
    found = attempt(read_file, there)
    expect(found == b"data", f"with every drive up, the file reads {summary(found)}")


def test_a_dead_drive_can_be_forgotten_after_a_used_one_has_taken_its_bay(lab: Lab) -> None:
    lab.up(servers=4, mounts=0)
    lab.kill("storage-2", "storage-3")
    exchange_drives(lab, "storage-2", "storage-3")
    lab.do("start", "storage-2")
    wait_until(lambda: lab.log("manager-0").count('has started server="storage-2"') == 2, "it is admitted")
    forgotten = lab.admin("forget", "storage-2", "--drive", 0, check=False)
    expect(forgotten.status == 0, f"the dead drive cannot be forgotten: {forgotten.stderr}")
    expect(lab.becomes_healthy(), "the drive that is in its bay is not used")


def test_chains_obey_a_minimum_of_copies_that_was_raised_after_they_were_made(lab: Lab) -> None:
    lab.up("--flag=manager=--copies=1")
    write_file(lab.path(0, "file"), b"old")
    lab.do("down")
    lab.do("up", "--flag=manager=--copies=3")
    assert lab.becomes_healthy()
    lab.kill("storage-1", "storage-2")
    wait_until(lambda: lab.members("file") == ["storage-0"], "one member is left")
    write = in_thread(write_file, lab.path(0, "file"), b"new", 0)
    chains = lab.status()["chains"]
    expect(not chains["degraded"] and not write.has_ended(3), f"chains take writes on one drive: {chains}")
    lab.do("start", "storage-1")
    write.result(60)


def test_a_table_is_not_restored_without_the_servers_that_its_chains_have_moved_to(lab: Lab) -> None:
    lab.up(cache_mib=0)
    write_file(lab.path(0, "file"), data := os.urandom(100_000))
    lab.admin("backup", "--to", backup := lab.scratch / "backup")
    old = lab.servers()
    new = [lab.do("add").stdout.split()[-1] for _ in old]
    wait_until(lambda: len(lab.status()["servers"]) == 6, "the new servers have joined")
    for words in [], ["--wait"]:
        for server in old:
            lab.admin("drain", server, *words)
    place = [word for flag in ("--store", "--listen") for word in (flag, lab.flag("manager-0", flag))]
    restore = ["restore", "table", "--from", backup, "--credentials", lab.credentials("server"), *place]
    lab.do("wipe", "manager-0")
    lab.power_cut(*old, *new)
    lab.each("start", *old)
    expect(lab.catena(*restore, check=False).status != 0, "the chains are given to servers that were drained")
    lab.each("start", *new)
    lab.catena(*restore)
    lab.do("start", "manager-0")
    found = attempt(read_file, lab.path(1, "file"), seconds=60)
    expect(found == data, f"after the restore, the file reads {summary(found)}")


def test_a_host_that_knows_chain_versions_which_the_manager_has_lost_can_read(lab: Lab) -> None:
    lab.up(cache_mib=0)
    here, there = lab.paths("file")
    write_file(here, b"data")
    lab.copy_disks("manager-0")
    for server in 3 * lab.servers():
        revision = lab.status()["revision"]
        lab.kill(server)
        lab.do("start", server)
        wait_until(lambda revision=revision: lab.status()["revision"] > revision, "the chains have changed")
        assert lab.becomes_healthy()
    assert read_file(there) == b"data"
    lab.signal(signal.SIGSTOP, "manager-0")
    lab.power_cut(*lab.servers())
    lab.kill("manager-0")
    lab.roll_back("manager-0")
    for server in lab.servers():
        (lab.drive(server) / "lineage").unlink(missing_ok=True)  # So no drive shows that the store is old.
    lab.each("start", "manager-0", *lab.servers())
    assert lab.becomes_healthy()
    found = attempt(read_file, there)
    expect(found == b"data", f"on a healthy cluster, a read gives {summary(found)}")


def test_chains_take_writes_after_the_number_of_copies_was_lowered_to_one(lab: Lab) -> None:
    lab.up()
    write_file(lab.path(0, "file"), b"old")
    lab.do("down")
    lab.do("up", "--flag=manager=--copies=1", check=False)
    wait_until(lambda: len(lab.members("file")) == 1, "the chain has shrunk")
    outcome = attempt(write_file, lab.path(0, "file"), b"new", 0)
    expect(outcome is None, f"an overwrite gives {summary(outcome)}")
