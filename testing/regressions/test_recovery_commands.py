"""The operator's commands for backups and drives, on a cluster that has changed or has a fault."""

import json
import os
import signal
import time

from harness import (
    Lab,
    attempt,
    eventually,
    expect,
    freeze,
    in_thread,
    known_issue,
    read_file,
    summary,
    wait_until,
    write_file,
)
from harness.older_copies import expect_contents, restore_the_table


def back_up(lab: Lab) -> None:
    lab.admin("backup", "--to", lab.scratch / "backup")


def restore_the_volume(lab: Lab) -> list[str]:
    """Returns the lines that name damaged files."""
    store = lab.flag("meta-0", "--store")
    lab.kill("meta-0")
    restored = lab.admin("restore volume", "--from", lab.scratch / "backup", "--store", store, "--replace")
    lab.do("start", "meta-0")
    return restored.stdout.splitlines()


def total_on(lab: Lab, server: str, field: str) -> int:
    servers = wait_until(lab.status, "a manager leads")["servers"]
    return sum(drive[field] for it in servers if it["name"] == server for drive in it["targets"])


def replace_drives(lab: Lab, *servers: str) -> None:
    lab.kill(*servers)
    lab.each("wipe", *servers)
    lab.each("start", *servers)
    wait_until(lambda: lab.status()["unavailable"], "some chains have no copy")
    time.sleep(10)  # The other chains take in the new drives.


def test_abandon_spares_the_chains_of_a_server_that_went_down_after_the_listing(lab: Lab) -> None:
    lab.up(servers=7, mounts=1)
    write_file(lab.path(0, "file"), b"data")
    lab.kill(*(lost := lab.members("file")))
    wait_until(lambda: lab.status()["unavailable"], "some chains have no copy")
    shown = json.loads(lab.admin("abandon", "--json", check=False).stdout)
    lab.kill(*sorted(set(lab.servers()) - set(lost))[:3])
    wait_until(lambda: len(lab.status()["unavailable"]) > len(shown["chains"]), "other chains are down too")
    confirmations = [["--accept-data-loss"], ["--accept-data-loss", "--listed", shown.get("code", "")]]

    def is_obeyed() -> bool:
        return any(lab.admin("abandon", *flags, check=False).status == 0 for flags in confirmations)

    expect(not eventually(is_obeyed, 20) and not lab.status()["abandoned"], "unlisted chains are abandoned")
    now = json.loads(lab.admin("abandon", "--json", check=False).stdout)
    lab.admin("abandon", "--accept-data-loss", "--listed", now["code"])
    expect(eventually(lambda: len(lab.status()["abandoned"]) == len(now["chains"])), "listed chains remain")


def test_chains_stay_abandoned_when_an_earlier_table_is_restored(lab: Lab) -> None:
    lab.up(servers=4, mounts=0)
    back_up(lab)
    replace_drives(lab, *(replaced := lab.servers()[:3]))
    lab.admin("abandon", "--accept-data-loss")
    abandoned = wait_until(lambda: lab.status()["abandoned"], "chains are abandoned")
    restore_the_table(lab, lambda: None, "--without", ",".join(replaced))
    expect(eventually(lambda: lab.status().get("abandoned") == abandoned, 10), "the chains are awaited again")


def test_chains_stay_abandoned_if_the_table_is_lost_as_soon_as_the_command_returns(lab: Lab) -> None:
    lab.up(servers=4, mounts=0)
    back_up(lab)
    replace_drives(lab, *(replaced := lab.servers()[:3]))
    chains = [it["chain"] for it in lab.status()["unavailable"]]
    pids = [lab.pid(server) for server in lab.servers()]

    def thaw() -> None:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)

    for pid in pids:
        freeze(pid)
    command = in_thread(lambda: lab.admin("abandon", "--accept-data-loss", check=False).status)
    if not eventually(command.has_ended, 1) or command.result() != 0:
        thaw()
        # A command that starts late finds every chain down, and refuses.
        if command.result() != 0:
            wait_until(lambda: len(lab.status()["unavailable"]) <= len(chains), "the other chains serve")
            lab.admin("abandon", "--accept-data-loss")
    restore_the_table(lab, thaw, "--without", ",".join(replaced))
    found = wait_until(lab.status, "a manager leads")["abandoned"]
    expect(found == sorted(chains), f"{found} are abandoned, of {chains}")


def test_a_drained_server_stays_empty_when_an_earlier_table_is_restored(lab: Lab) -> None:
    lab.up(servers=4, mounts=0)
    back_up(lab)
    lab.admin("drain", "storage-0", "--wait")
    restore_the_table(lab, lambda: None)
    expect(not eventually(lambda: total_on(lab, "storage-0", "chains"), 60), "it has replicas again")


@known_issue("table-restore-without-one-server-doubts-intact-files")
def test_a_table_that_is_restored_without_one_server_keeps_every_file(lab: Lab) -> None:
    lab.up(servers=4, drives=2)
    names = [f"log-{number}" for number in range(20)]
    files = [os.open(lab.path(0, name), os.O_WRONLY | os.O_CREAT) for name in names]
    back_up(lab)
    for data in b"older", b"newer":
        for file in files:
            os.pwrite(file, data, 0)
            os.fsync(file)
    restore_the_table(lab, lambda: lab.kill("storage-3"), "--without", "storage-3")
    time.sleep(8)  # Meta and the mounts learn of any rollback.
    for name in names:
        expect_contents(lab.path(1, name), b"newer")


def test_a_drain_that_would_leave_two_working_servers_is_refused(lab: Lab) -> None:
    lab.up(servers=4, mounts=1)
    lab.do("drive-fault", "storage-0", "--drive", 0, "dead")
    for number in range(20):
        write_file(lab.path(0, str(number)), b"data")
    wait_until(lambda: not total_on(lab, "storage-0", "chains"), "the dead drive has left its chains")
    expect(lab.admin("drain", "storage-1", check=False).status != 0, "a drain that cannot end has begun")


def test_adding_a_drive_of_an_earlier_cluster_leaves_its_server_in_service(lab: Lab) -> None:
    lab.up(mounts=1)
    write_file(lab.path(0, "file"), b"data")
    wait_until((lab.drive("storage-0") / "volumes").exists, "the drive has recorded its cluster")
    lab.do("down")
    used = lab.drive("storage-0").rename(lab.scratch / "used")
    lab.drive("storage-0").mkdir()
    lab.each("wipe", *lab.servers(), "meta-0", "manager-0")
    lab.do("up")
    lab.admin("drive add", "storage-0", "--directory", used, check=False)
    expect(not eventually(lambda: lab.status()["chains"]["degraded"]), "the chains have lost a copy")


@known_issue("restore-doubts-a-file-that-only-grew")
def test_a_file_that_was_extended_and_then_filled_since_the_backup_is_restored(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("file")
    write_file(here, data := os.urandom(50_000))
    time.sleep(10)  # The write lease ends.
    back_up(lab)
    os.truncate(here, len(data) + 5000)
    write_file(here, os.urandom(5000), len(data))
    restore_the_volume(lab)
    found = attempt(read_file, there)
    expect(found == data, f"the file reads {summary(found)}")


def test_a_newline_in_a_damaged_files_name_does_not_list_another_file(lab: Lab) -> None:
    lab.up(mounts=1)
    lab.path(0, "odd\n").mkdir()
    write_file(damaged := lab.path(0, "odd\n/intact"), os.urandom(500_000))
    write_file(lab.path(0, "intact"), b"")
    wait_until(lambda: total_on(lab, "storage-0", "stored_bytes") >= 500_000, "the chunk is counted")
    back_up(lab)
    damaged.unlink()
    wait_until(lambda: total_on(lab, "storage-0", "stored_bytes") < 500_000, "the chunk is deleted")
    listed = restore_the_volume(lab)
    expect(listed and "/intact" not in listed, f"the restore lists {listed}")


def test_accept_takes_a_path_as_it_is_listed_or_as_it_is(lab: Lab) -> None:
    lab.up(mounts=1)
    arguments = {"back\\slash": "/back\\slash", "with\ttab": "/with\\ttab"}
    for name in arguments:
        write_file(lab.path(0, name), b"x" * 5000)
    back_up(lab)
    for name in arguments:
        write_file(lab.path(0, name), b"y", 0)
    assert len(restore_the_volume(lab)) == len(arguments)
    lab.path(0, "served").mkdir()
    for argument in arguments.values():
        accepted = lab.admin("accept", "--path", argument, "--accept-zeros", check=False)
        expect(accepted.status == 0, f"accept says {accepted.stderr!r}")


def test_a_backup_to_a_symbolic_link_reaches_its_target_or_fails(lab: Lab) -> None:
    lab.up(mounts=0)
    (target := lab.scratch / "target").write_bytes(b"older")
    (link := lab.scratch / "link").symlink_to(target)
    status = lab.admin("backup", "--to", link, check=False).status
    expect(status != 0 or target.read_bytes() != b"older", "the target still has the older backup")


def test_a_restore_takes_from_the_configuration_only_its_own_volumes_store(lab: Lab) -> None:
    lab.up("--volumes=2", mounts=1)
    write_file(lab.path(0, "volume-1/file"), b"data")
    back_up(lab)
    store, other, settings = lab.flag("meta-1", "--store"), lab.scratch / "other", lab.scratch / "catena.toml"
    lab.kill("meta-1")
    words = ["restore volume", "--config", settings, "--volume=1", "--replace"]
    words += ["--from", lab.scratch / "backup"]
    settings.write_text(top := f'store = "{other}"\n')
    expect(lab.admin(*words, check=False).status != 0, "volume 1 has gone into the store of volume 0")
    settings.write_text(f'{top}[meta]\nvolume = 1\nstore = "{store}"\n')
    lab.admin(*words)
    expect(not other.exists(), "the store of [meta] was passed over")
    lab.do("start", "meta-1")
    expect_contents(lab.path(0, "volume-1/file"), b"data")
