"""A restore keeps what survived, and never gives a wrong byte."""

import json
import os
import signal
import time

from harness import (
    CHUNK,
    MIB,
    Lab,
    attempt,
    eventually,
    expect,
    in_process,
    known_issue,
    read_file,
    summary,
    wait_until,
    write_file,
)

METAS = ["meta-0", "meta-1"]


def back_up(lab, name="backup"):
    lab.admin("backup", "--to", lab.scratch / name)


def restore(lab, name="backup", meanwhile=lambda: None):
    """Returns the damaged files."""
    store = lab.flag("meta-0", "--store")
    lab.kill(*METAS)
    restored = lab.admin("restore volume", "--from", lab.scratch / name, "--store", store, "--replace")
    meanwhile()
    lab.each("start", *METAS)
    return restored.stdout.split()


def stored_bytes(lab):
    return sum(drive["stored_bytes"] for server in lab.status()["servers"] for drive in server["targets"])


def test_the_bytes_that_a_truncation_left_are_restored_and_the_rest_give_an_error(lab):
    lab.up("--etcd")
    data, (here, there) = os.urandom(3 * MIB), lab.paths("tree/file")
    os.mkdir(here.parent)
    write_file(here, data)
    back_up(lab)
    left = 2 * MIB + 5
    os.truncate(here, left)
    os.truncate(here, left + 10)
    assert restore(lab) == ["/tree/file"]
    checked = lab.admin("fsck", check=False)
    expect(checked.status != 0 and "/tree/file" in checked.stdout, f"fsck says: {checked.stdout}")

    found = attempt(read_file, there, 0, left)
    expect(found == data[:left], f"the bytes that survived read {summary(found)}")
    expect(isinstance(attempt(write_file, here, b"x", left), OSError), "a write to lost bytes succeeds")
    assert lab.catena("snapshot", "create", here.parent, "damaged", check=False).status == 6
    log = os.open(here, os.O_WRONLY | os.O_APPEND)
    os.write(log, b"appended")
    expect(isinstance(attempt(os.fsync, log), OSError), "a sync vouches for the damaged file")
    expect(isinstance(attempt(os.close, log), OSError), "a close vouches for the damaged file")
    expect(attempt(read_file, there, len(data)) == b"appended", "the append is lost")
    in_snapshot = there.parent / ".snapshots" / "damaged" / "file"
    for path in [there, in_snapshot]:
        expect(read_file(path, 0, left) == data[:left], "the bytes that survived have changed")
        expect(isinstance(attempt(read_file, path, left, 1), OSError), "a lost byte can be read")
    os.truncate(here, left)
    write_file(here, b"new", left + 1)
    expect(attempt(read_file, there) == data[:left] + b"\0new", "a truncation does not remove the damage")


def test_bytes_that_were_truncated_since_the_backup_are_not_restored_as_zeros(lab):
    lab.up("--etcd")
    data, (here, there) = os.urandom(3 * MIB), lab.paths("file")
    write_file(here, data)
    back_up(lab)
    os.truncate(here, MIB)
    write_file(here, b"x", 3 * MIB)
    damaged = restore(lab)
    found = attempt(read_file, there, 2 * MIB, MIB)
    is_reported = damaged == ["/file"] and isinstance(found, OSError)
    expect(found == data[2 * MIB :] or is_reported, f"listed: {damaged}; the file reads {summary(found)}")


def test_a_restore_puts_what_was_overwritten_in_doubt_and_keeps_what_was_only_appended_to(lab):
    lab.up("--etcd")
    data = os.urandom(CHUNK + MIB)
    for name in "overwritten", "replaced", "appended", "earlier":
        write_file(lab.path(0, name), data)
    write_file(lab.path(0, "earlier"), data[:5], 0)
    write_file(lab.path(0, "sparse"), b"start")
    os.truncate(lab.path(0, "sparse"), 100)
    back_up(lab)
    write_file(lab.path(0, "overwritten"), b"later", CHUNK)
    write_file(lab.path(0, "replaced"), b"later", CHUNK)
    write_file(lab.path(0, "sparse"), b"later", 5)
    for count in range(50):
        write_file(lab.path(0, "appended"), b"x", len(data) + count)
    damaged = restore(lab)
    expect(sorted(damaged) == ["/overwritten", "/replaced", "/sparse"], f"the restore lists {damaged}")

    there = lab.path(1, "overwritten")
    for path, offset in (there, CHUNK), (lab.path(1, "sparse"), 5):
        expect(isinstance(attempt(read_file, path, offset), OSError), f"{path} has later bytes")
    expect(attempt(read_file, there, 0, CHUNK) == data[:CHUNK], "an unchanged chunk cannot be read")
    write_file(lab.path(0, "replaced"), data, 0)
    for name in "replaced", "appended", "earlier":
        expect(attempt(read_file, lab.path(1, name)) == data, f"{name} is not as it was")
    expect("/overwritten" in lab.admin("fsck", check=False).stdout, "fsck does not list the file")
    lab.admin("accept", "--all", "--accept-zeros")
    expect(attempt(read_file, there, CHUNK, 5) == b"later", "the accepted file cannot be read")
    lab.admin("fsck")


def test_a_restore_lists_the_files_that_were_in_doubt_at_the_backup(lab: Lab) -> None:
    lab.up("--etcd")
    for name in "file", "untouched":
        write_file(lab.path(0, name), b"first")
    back_up(lab, "monday")
    write_file(lab.path(0, "file"), b"later", 0)
    assert restore(lab, "monday") == ["/file"]
    assert isinstance(attempt(read_file, lab.path(1, "file"), seconds=60), OSError)
    back_up(lab, "tuesday")
    damaged = restore(lab, "tuesday")
    expect(damaged == ["/file"], f"the restore lists {damaged}")


@known_issue("truncated-file-is-needlessly-in-doubt")
def test_an_append_after_a_backup_costs_a_file_that_was_truncated_before_it_nothing(lab: Lab) -> None:
    lab.up("--etcd")
    write_file(path := lab.path(0, "file"), b"kept and cut")
    os.truncate(path, 4)
    back_up(lab)
    write_file(path, b"appended", 4)
    damaged = restore(lab)
    expect(not damaged and attempt(read_file, path) == b"kept", f"the file is in doubt: {damaged}")


def test_the_status_tells_of_files_that_a_restore_has_lost(lab: Lab) -> None:
    lab.up("--etcd")
    write_file(path := lab.path(0, "file"), os.urandom(MIB))
    back_up(lab)
    wait_until(lambda: stored_bytes(lab) >= 3 * MIB, "the drives report the file")
    path.unlink()
    wait_until(lambda: stored_bytes(lab) < MIB, "its chunk has been deleted", 90)
    assert restore(lab) == ["/file"]
    assert isinstance(attempt(read_file, lab.path(1, "file"), seconds=60), OSError)
    expect(eventually(lambda: lab.admin("status", check=False).status != 0, 5), "the status tells of no loss")
    lab.path(1, "file").unlink()
    expect(eventually(lambda: lab.admin("status", check=False).status == 0), "the alert outlives the file")


def test_an_append_after_a_backup_costs_a_file_that_was_once_in_a_snapshot_nothing(lab):
    lab.up("--etcd")
    data, (here, there) = os.urandom(3 * MIB), lab.paths("tree/file")
    os.mkdir(here.parent)
    write_file(here, data)
    lab.catena("snapshot", "create", here.parent, "old")
    back_up(lab)
    write_file(here, b"one more record", len(data))
    lab.catena("snapshot", "delete", here.parent, "old")
    eventually(lambda: stored_bytes(lab) < 3 * 4 * MIB, 3)
    lab.admin("fsck")
    damaged = restore(lab)
    expect(not damaged and attempt(read_file, there) == data, f"the file is lost: {damaged}")


def back_up_the_store(lab):
    """The volume does not learn of this backup."""
    lab.admin("backup", "--to", lab.scratch / "backup", "--from-store", lab.flag("meta-0", "--store"))


def expect_that_an_append_costs_the_backup_nothing(lab, data):
    here, there = lab.paths("tree/file")
    write_file(here, b"one more record", len(data))
    # Gives meta time to delete what it takes for garbage.
    time.sleep(5)
    damaged = restore(lab)
    expect(not damaged and attempt(read_file, there) == data, f"the file is lost: {damaged}")


def test_a_backup_that_has_been_restored_can_be_restored_again_after_an_append(lab):
    lab.up("--etcd")
    os.mkdir(lab.path(0, "tree"))
    write_file(lab.path(0, "tree/file"), data := os.urandom(3 * MIB))
    back_up_the_store(lab)
    assert not restore(lab)
    assert read_file(lab.path(0, "tree/file")) == data
    lab.admin("restore finish")
    expect_that_an_append_costs_the_backup_nothing(lab, data)


def test_a_drive_that_was_reopened_without_its_last_writes_while_the_table_was_lost_serves_nothing_old(lab):
    lab.up(cache_mib=0)
    old, new, paths = b"o" * 100_000, b"n" * 100_000, lab.paths("file")
    write_file(paths[0], old)
    back_up(lab)
    server = lab.members("file")[0]
    lab.copy_disks(server)
    assert lab.becomes_healthy()
    write_file(paths[0], new, 0)
    manager = [word for flag in ["--store", "--listen"] for word in [flag, lab.flag("manager-0", flag)]]
    lab.do("wipe", "manager-0")
    lab.forget_logs(server)
    lab.do("drive-fault", server, "dead")
    wait_until(lambda: "the drive has stopped" in lab.log(server), "the drive has failed", 100)
    lab.drive(server).rename(lab.scratch / "failed")
    (lab.scratch / server / "drive-0").rename(lab.drive(server))
    wait_until(lambda: "opened a drive" in lab.log(server), "the drive is back", 60)

    credentials = lab.credentials("server")
    lab.catena("restore", "table", "--from", lab.scratch / "backup", *manager, "--credentials", credentials)
    lab.do("start", "manager-0")
    assert lab.becomes_healthy()
    found = {attempt(read_file, path) == new for path in list(paths) * 30}
    expect(found == {True}, "a read does not give the synced write")
    expect(lab.admin("fsck", check=False).status == 0, "the copies differ")


def test_a_later_backups_snapshot_is_intact_after_an_earlier_backup_has_been_in_use(lab):
    lab.up("--etcd")
    tree, first, second = lab.path(0, "tree"), b"1" * 4096, b"2" * 4096
    os.mkdir(tree)
    for name in ["log", "table", "removed"]:
        write_file(tree / name, first)
    back_up(lab, "monday")
    write_file(tree / "log", second, len(first))
    lab.catena("snapshot", "create", tree, "tuesday")
    back_up(lab, "tuesday")

    restore(lab, "monday")
    os.utime(tree)  # A removal fails if it begins before its host has heard of the restore.
    os.unlink(tree / "removed")
    write_file(tree / "log", b"3", len(first))
    write_file(tree / "table", b"NEW", 0)
    # Gives meta time to delete what it takes for garbage.
    time.sleep(3)
    restore(lab, "tuesday")
    for name, wanted in [("log", first + second), ("table", first), ("removed", first)]:
        found = attempt(read_file, lab.path(1, f"tree/.snapshots/tuesday/{name}"))
        expect(found == wanted, f"{name} reads {summary(found)}")


def test_a_host_that_slept_through_a_restore_changes_neither_a_file_nor_a_new_snapshot(lab):
    lab.up("--etcd")
    old, (here, there) = b"1" * 100_000, lab.paths("tree/file")
    os.mkdir(here.parent)
    write_file(here, old)
    back_up(lab)

    def write_and_sync_later():
        file = os.open(here, os.O_RDWR)
        os.pwrite(file, b"LATE", 50_000)
        (lab.scratch / "written").touch()
        wait_until((lab.scratch / "resumed").exists, "the host is back", 200)
        os.fsync(file)

    writer = in_process(write_and_sync_later)
    wait_until((lab.scratch / "written").exists, "the write has returned")
    lab.signal(signal.SIGSTOP, "mount-0")
    restore(lab)
    lab.catena("snapshot", "create", there.parent, "new")
    # The host then reaches the chains, and cannot learn that its lease has gone.
    lab.signal(signal.SIGSTOP, *METAS)
    lab.signal(signal.SIGCONT, "mount-0")
    eventually(lambda: any(lab.find_on_drive(server, b"LATE") >= 0 for server in lab.servers()), 3)
    lab.signal(signal.SIGCONT, *METAS)
    (lab.scratch / "resumed").touch()
    assert isinstance(writer.outcome(60), OSError)
    for path in [there.parent / ".snapshots" / "new" / "file", there]:
        expect(attempt(read_file, path) == old, f"{path} has the late write")


def test_a_writer_without_a_lease_is_told_of_a_restore_even_if_its_mount_crashes_meanwhile(lab):
    lab.up("--etcd", mounts=3)
    paths = [lab.path(mount, f"log-{mount}") for mount in range(2)]
    files = [os.open(path, os.O_WRONLY | os.O_CREAT) for path in paths]
    reader = os.open(lab.path(2, "log-0"), os.O_RDONLY)

    def write(data):
        for file, path in zip(files, paths, strict=True):
            os.write(file, data)
            os.fsync(file)
            # Takes the writer's lease.
            os.utime(lab.path(2, path.name), (1, 1))

    write(b"A" * 1000)
    back_up(lab)
    write(b"B" * 1000)
    restore(lab, meanwhile=lambda: lab.signal(signal.SIGKILL, "mount-1"))
    for file in files:
        expect(isinstance(attempt(os.write, file, b"C"), OSError), "a write succeeds after a run of zeros")
    expect(attempt(os.pread, reader, 5000, 0) == b"A" * 1000, "a reader does not see the restored file")


def test_no_list_of_files_leaves_out_a_volume_whose_meta_servers_are_down(lab):
    lab.up("--volumes", 2, mounts=1)
    write_file(lab.path(0, "file"), b"data")

    def drives_up() -> set[int]:
        return {
            it["id"] for server in lab.status()["servers"] for it in server["targets"] if it["state"] == "up"
        }

    destroyed = drives_up()
    lab.kill("meta-1", *lab.servers())
    lab.each("wipe", *lab.servers())
    lab.each("start", *lab.servers())
    wait_until(
        lambda: len(drives_up() - destroyed) == 3, "the manager knows that every drive has been replaced"
    )

    def is_forgotten():
        status = lab.status()
        return status["unavailable"] and all(meta["volume"] == 0 for meta in status["metas"])

    wait_until(is_forgotten, "the chains are unavailable, and the meta server is no longer listed", 60)
    files = json.loads(lab.admin("abandon", "--json", check=False).stdout)["files"]
    expect("volume 1" in files.get("reason", ""), f"abandon lists {files}")
    lab.admin("abandon", "--accept-data-loss")
    expect(lab.admin("status", "--lost-files", check=False).status != 0, "the lost files omit a volume")
    expect(lab.admin("quota", check=False).status != 0, "the quotas omit a volume")
