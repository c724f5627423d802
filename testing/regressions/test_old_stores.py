"""etcd comes back with less than it had confirmed."""

import json
import os
import re
import shlex
import shutil
import signal
import time
from pathlib import Path

import pytest
from harness import (
    Lab,
    attempt,
    eventually,
    expect,
    in_thread,
    read_file,
    summary,
    wait_until,
    write_file,
)
from harness.etcd import etcdctl

DEPLOY = Path(__file__).parents[2] / "deploy"
ETCD = ["etcd-0", "etcd-1", "etcd-2"]
MANAGERS, METAS = ["manager-0", "manager-1"], ["meta-0", "meta-1"]
LEADERS = MANAGERS + METAS
MOUNTS = ["mount-0", "mount-1"]


def start(lab, *nodes):
    """Starts the nodes together. A server that refuses its store may exit before it listens."""
    starts = [lab.spawn(lab.binary, "lab", "start", lab.directory, node) for node in nodes]
    assert all(command.has_ended(120) for command in starts)


def is_refused(lab):
    """Whether all the managers or all the meta servers exit, for an old copy."""

    def has_exited(nodes):
        return all(not lab.is_running(node) for node in nodes) and "old copy" in "".join(map(lab.log, nodes))

    return eventually(lambda: has_exited(METAS) or has_exited(MANAGERS))


def save_for_the_drives(lab, name, data):
    """Writes a file, and then gives the drives time to learn of the volume's revision."""
    files = [lab.drive(server) / "volumes" for server in lab.servers()]

    def recorded():
        return [file.read_bytes() if file.exists() else b"" for file in files]

    write_file(lab.path(0, name), data)
    # The first two records may have been on their way before the write.
    for round in range(3):
        before = recorded()
        write_file(lab.path(0, f"{name}-{round}"), b"")
        eventually(lambda before=before: all(map(bytes.__ne__, before, recorded())), 10)


def stop_the_drives_learning(lab):
    """From now on only etcd, meta and its witnesses know of new changes."""
    lab.kill(*MANAGERS)


def rebuild_etcd(lab, survivor, command):
    """The guide's steps, for a lab whose etcd is down."""
    others = [member for member in ETCD if member != survivor]
    lab.each("wipe", *others)
    url = next(word for word in command if word.startswith("--listen-client-urls")).split("=")[1]
    alone = lab.spawn(*command, "--force-new-cluster")
    wait_until(lambda: etcdctl(lab, url, "endpoint", "health").status == 0, "the survivor serves")
    os.kill(alone.pid, signal.SIGTERM)
    assert alone.has_ended(60)
    start(lab, survivor)


def test_an_old_copy_of_etcd_is_refused_when_every_host_has_died_and_can_be_restored(lab):
    lab.up("--etcd")
    write_file(lab.path(0, "old"), b"old")
    lab.copy_disks(*ETCD)
    save_for_the_drives(lab, "new", b"new")
    store = lab.flag("meta-0", "--store")
    lab.kill(*ETCD, *LEADERS, *MOUNTS)
    lab.forget_logs(*METAS)
    lab.power_cut(*lab.servers())
    lab.roll_back(*ETCD)
    start(lab, *ETCD, *LEADERS)
    # The drives are the only witnesses, and they are the last to return.
    wait_until(lambda: lab.status(), "a manager leads")
    start(lab, *lab.servers())
    expect_refusal_before_serving(lab)

    backup = lab.scratch / "backup"
    lab.catena("backup", "--from-store", store, "--to", backup)
    assert lab.becomes_healthy()
    lab.admin("restore volume", "--from", backup, "--store", store, "--replace")
    start(lab, *METAS, "mount-0")
    assert attempt(read_file, lab.path(0, "old")) == b"old"


def lose_the_last_write(lab, members, mounts, drives_know=False, servers=3):
    """A file is synced just before a power cut, in which these members lose it and these mounts die."""
    lab.up("--etcd", servers=servers)
    write_file(lab.path(0, "old"), b"old")
    stop_the_drives_learning(lab)
    records = {
        file: file.read_bytes()
        for file in (lab.drive(it) / "positions" for it in lab.servers())
        if file.exists()
    }
    lab.copy_disks(*members)
    os.mkdir(lab.path(0, "new"))
    # Gives the member that keeps its disk time to apply the write, which it has logged already.
    time.sleep(1)
    command = lab.command_line("etcd-2")
    lab.kill(*ETCD, *METAS, *mounts)
    lab.forget_logs(*METAS)
    lab.roll_back(*members)
    if not drives_know:
        lab.kill(*lab.servers())
        for file, record in records.items():
            file.write_bytes(record)
        start(lab, *lab.servers())
    return command


def test_a_running_host_shows_that_etcd_has_lost_its_last_write(lab):
    lose_the_last_write(lab, ETCD, mounts=["mount-1"])
    start(lab, *ETCD, *LEADERS)
    expect(is_refused(lab), "the old copy is served")
    lab.kill("mount-0")
    start(lab, *METAS)
    expect(is_refused(lab), "the old copy is served once the witness has gone")


def test_a_host_that_returns_late_shows_the_loss_however_far_the_old_copy_has_come(lab):
    lose_the_last_write(lab, ETCD, mounts=["mount-1"])
    lab.do("pause", "mount-0")
    start(lab, *ETCD, *LEADERS)
    start(lab, "mount-1")
    for number in range(20):
        write_file(lab.path(1, f"later-{number}"), b"later")
    lab.do("resume", "mount-0")
    expect(is_refused(lab), "the old copy is served")


def has_led(lab):
    """Since `forget_logs`. Before that, a slow disk may have caused any number of failovers."""
    return any("leading" in lab.log(meta) for meta in METAS)


def expect_refusal_before_serving(lab):
    expect(is_refused(lab), "the old copy is served")
    expect(not has_led(lab), "it was served for a moment")


def test_the_drives_show_that_etcd_has_lost_its_last_write_when_every_host_has_died(lab):
    lose_the_last_write(lab, ETCD, mounts=MOUNTS, drives_know=True)
    start(lab, *ETCD, *LEADERS)
    expect_refusal_before_serving(lab)


def make_one_server_no_witness(lab):
    """Returns that server, and then the others. All are stopped."""
    lab.power_cut(*lab.servers())
    first, *others = lab.servers()
    (lab.drive(first) / "positions").unlink(missing_ok=True)
    return first, others


def test_meta_waits_after_a_power_cut_for_the_drives_that_may_know_of_the_last_write(lab):
    lose_the_last_write(lab, ETCD, mounts=MOUNTS, drives_know=True)
    first, others = make_one_server_no_witness(lab)
    start(lab, *ETCD, *LEADERS, first)
    expect(eventually(lambda: "waiting for storage servers" in lab.log("meta-0")), "meta does not wait")
    wait_until(lambda: lab.status().get("unproven"), "the chains are unproven")
    start(lab, *others)
    expect_refusal_before_serving(lab)


def test_meta_keeps_waiting_for_witnesses_when_the_manager_changes(lab):
    lose_the_last_write(lab, ETCD, mounts=MOUNTS, drives_know=True)
    first, _ = make_one_server_no_witness(lab)
    before = {meta: len(lab.log(meta)) for meta in METAS}
    start(lab, *ETCD, *LEADERS, first)
    wait_until(lambda: lab.status().get("unproven"), "the chains are unproven")
    lab.kill(*MANAGERS)
    start(lab, *MANAGERS)
    has_stood_by = eventually(lambda: any("standing by" in lab.log(it)[before[it] :] for it in METAS), 15)
    expect(not has_stood_by, "meta stops waiting")


def test_meta_keeps_waiting_for_witnesses_through_further_failures_and_the_status_says_why(lab):
    lose_the_last_write(lab, ETCD, mounts=MOUNTS, drives_know=True)
    first, others = make_one_server_no_witness(lab)
    before = {meta: len(lab.log(meta)) for meta in METAS}

    def expect_wait(seconds, when):
        has_stood_by = eventually(
            lambda: any("standing by" in lab.log(it)[before[it] :] for it in METAS), seconds
        )
        expect(not has_stood_by, f"meta stops waiting {when}")

    start(lab, *ETCD, *LEADERS, first)
    wait_until(lambda: lab.status().get("unproven"), "the chains are unproven")
    lab.power_cut(first)
    expect_wait(20, "when the survivor loses power again")
    lab.kill(*MANAGERS)
    start(lab, *MANAGERS, first)
    expect_wait(8, "when the manager changes")
    lab.kill(*METAS)
    start(lab, *METAS)
    expect_wait(8, "when it restarts")
    wait_until(lambda: lab.status().get("unproven"), "the chains are unproven again")
    (warning,) = wait_until(
        lambda: [it for it in lab.status()["warnings"] if "witnesses" in it], "it is reported"
    )
    expect(all(it in warning for it in [*others, "catena trust --drives-are-current"]), warning)
    start(lab, *others)
    expect_refusal_before_serving(lab)


def test_a_standby_that_has_outlived_the_power_cut_waits_for_the_witnesses_too(lab):
    up_with_a_standby(lab)
    stop_the_drives_learning(lab)
    standby, leader = standby_and_leader(lab)
    # It reads the log ten times a second, and so misses the last change.
    lab.signal(signal.SIGSTOP, standby)
    lab.forget_logs(standby)
    lab.copy_disks(*ETCD)
    os.mkdir(lab.path(0, "new"))
    lab.kill(*ETCD, leader, *MOUNTS)
    lab.signal(signal.SIGCONT, standby)
    first, others = make_one_server_no_witness(lab)
    lab.roll_back(*ETCD)
    time.sleep(4)  # No machine reboots faster.
    start(lab, *ETCD, *MANAGERS, first)
    wait_until(lambda: lab.status().get("unproven"), "the chains are unproven")
    expect(not eventually(lambda: "leading" in lab.log(standby), 3), "the standby does not wait")
    start(lab, *others)
    has_exited = eventually(lambda: not lab.is_running(standby))
    expect(has_exited and "old copy" in lab.log(standby), "the old copy is not refused")
    expect("leading" not in lab.log(standby), "it was served for a moment")


def up_with_a_standby(lab):
    lab.up("--etcd")
    write_file(lab.path(0, "old"), b"old")
    wait_until(lambda: all("standing by" in lab.log(it) for it in METAS), "both have loaded")


def standby_and_leader(lab):
    def last_term(meta):
        return max(map(int, re.findall(r"leading.*term=(\d+)", lab.log(meta))), default=0)

    return sorted(METAS, key=last_term)


def copy_etcd_behind_a_stopped_standby(lab: Lab) -> tuple[str, str]:
    """The standby stops first. One that has read past the copy needs no witness. And the copy stalls etcd,
    which could depose the leader, and a deposed leader needs a manager before it leads again."""
    standby, leader = standby_and_leader(lab)
    lab.signal(signal.SIGSTOP, standby)
    stop_the_drives_learning(lab)
    lab.copy_disks(*ETCD)
    return standby, leader


def expect_refusal_by(lab, meta, log_before):
    """Waits until the meta server exits, which it must do without leading again."""

    def log():
        return lab.log(meta)[len(log_before) :]

    eventually(lambda: not lab.is_running(meta) or "leading" in log())
    expect("leading" not in log(), "the old copy is served for a moment")
    expect("is an old copy" in log() or "gone back in time" in log(), "the old copy is not refused")


def test_a_standby_asks_the_witnesses_however_quickly_etcd_has_restarted(lab):
    up_with_a_standby(lab)
    commands = [lab.command_line(member) for member in ETCD]
    # Lets the volume fall idle, and the standby catch up.
    time.sleep(3)
    standby, leader = copy_etcd_behind_a_stopped_standby(lab)
    log_before = lab.log(standby)
    os.mkdir(lab.path(0, "new"))
    lab.signal(signal.SIGSTOP, leader, *MOUNTS)
    lab.signal(signal.SIGKILL, *ETCD)
    wait_until(lambda: not any(map(lab.is_running, ETCD)), "etcd is down")
    lab.roll_back(*ETCD)
    members = [lab.spawn(*command) for command in commands]
    lab.signal(signal.SIGCONT, standby)
    lab.kill(leader, *MOUNTS)
    start(lab, *MANAGERS)
    for member in members:
        assert eventually(lambda it=member: "ready to serve" in it.output(), 60), member.output()
    expect_refusal_by(lab, standby, log_before)


def test_a_leader_that_was_deposed_before_the_power_cut_asks_the_witnesses(lab):
    up_with_a_standby(lab)
    second, first = standby_and_leader(lab)
    lab.signal(signal.SIGSTOP, first)
    log_before = lab.log(first)
    write_file(lab.path(0, "later"), b"later")
    stop_the_drives_learning(lab)
    lab.copy_disks(*ETCD)
    os.mkdir(lab.path(0, "new"))
    lab.kill(*ETCD, second, *MOUNTS)
    lab.roll_back(*ETCD)
    lab.signal(signal.SIGCONT, first)
    start(lab, *ETCD, *MANAGERS)
    expect_refusal_by(lab, first, log_before)


def test_a_leader_that_outlives_the_power_cut_does_not_vouch_for_the_old_copy(lab):
    up_with_a_standby(lab)
    standby, leader = copy_etcd_behind_a_stopped_standby(lab)
    log_before = lab.log(standby)
    os.mkdir(lab.path(0, "new"))
    lab.kill(*ETCD, *MOUNTS)
    lab.signal(signal.SIGCONT, standby)
    lab.roll_back(*ETCD)
    start(lab, *ETCD)
    # The standby sees any renewals, but no session expires yet, which would take a commit.
    eventually(lambda: "another server leads" in lab.log(leader), 3)
    lab.kill(leader)
    start(lab, *MANAGERS)
    expect_refusal_by(lab, standby, log_before)


def serves_without(lab, count):
    """Whether the old copy is served while `count` witnesses are away, and no other server reboots."""
    lab.up("--etcd", servers=6)
    write_file(lab.path(0, "old"), b"old")
    stop_the_drives_learning(lab)
    lab.copy_disks(*ETCD)
    files = {server: lab.drive(server) / "positions" for server in lab.servers()}

    def recorded():
        return {server: file.read_bytes() for server, file in files.items() if file.exists()}

    before = recorded()
    os.mkdir(lab.path(0, "new"))
    # On a busy machine, meta passes over a server that is slow.
    eventually(lambda: len(recorded().items() - before.items()) >= 3, 2)
    lab.kill(*ETCD, *METAS, *MOUNTS)
    lab.forget_logs(*METAS)
    lab.power_cut(*[server for server, _ in sorted(recorded().items() - before.items())][:count])
    lab.roll_back(*ETCD)
    start(lab, *ETCD, *LEADERS)
    eventually(lambda: has_led(lab) or not any(map(lab.is_running, METAS)))
    return has_led(lab)


def test_an_old_copy_is_refused_while_two_witnesses_are_away_and_their_chains_serve(lab):
    expect(not serves_without(lab, 2), "the old copy is served")


def test_an_old_copy_is_not_served_while_every_witness_is_away(lab):
    expect(not serves_without(lab, None), "the old copy is served")


def test_two_witnesses_that_were_absent_do_not_vouch_for_the_store_without_the_third(lab):
    lab.up("--etcd")
    *absent, last = lab.servers()
    lab.copy_disks(*ETCD)
    assert not lab.path(0, "new").exists()
    lab.signal(signal.SIGSTOP, *absent)
    assert attempt(os.mkdir, lab.path(0, "new")) is None
    lab.kill(*ETCD, *LEADERS, *MOUNTS, *lab.servers())
    lab.forget_logs(*METAS)
    lab.roll_back(*ETCD)
    start(lab, *ETCD, *LEADERS, *absent)
    eventually(lambda: has_led(lab) or "waiting for storage servers" in lab.log("meta-0"))
    expect(not eventually(lambda: has_led(lab), 8), "the old copy is served")
    start(lab, last)
    expect_refusal_before_serving(lab)


@pytest.mark.parametrize("dead", [1, 2])
def test_new_leaders_do_not_wait_for_servers_that_have_died_while_the_others_kept_running(lab, dead):
    lab.up(servers=5, mounts=1)
    write_file(lab.path(0, "file"), b"data")
    lab.kill(*lab.members("file")[:dead], "manager-0", "meta-0")
    start(lab, "manager-0", "meta-0")
    made = attempt(os.mkdir, lab.path(0, "new"))
    expect(made is None, f"mkdir gives {made!r}")


def test_meta_waits_for_two_late_servers_of_many_before_their_chains_are_found_unproven(lab):
    lose_the_last_write(lab, ETCD, mounts=MOUNTS, drives_know=True, servers=8)
    lab.power_cut(*lab.servers())
    files = {server: lab.drive(server) / "positions" for server in lab.servers()}
    *early, one, other = sorted(files, key=lambda it: files[it].stat().st_mtime if files[it].exists() else 0)
    for server in early:
        files[server].unlink(missing_ok=True)
    before = {meta: len(lab.log(meta)) for meta in METAS}
    start(lab, *ETCD, *LEADERS)
    wait_until(lambda: any(it["silent_ms"] > 4000 for it in lab.status().get("servers", [])), "they are dead")
    # Meta goes on 2 s after the first server's return, but a chain only 2 s after that of its last.
    start(lab, early[0])
    time.sleep(1)
    start(lab, *early[1:])
    wait_until(lambda: lab.status().get("unproven"), "the chains are unproven")
    has_stood_by = eventually(lambda: any("standing by" in lab.log(it)[before[it] :] for it in METAS), 3)
    expect(not has_stood_by, "meta does not wait")
    start(lab, one, other)
    expect_refusal_before_serving(lab)


def test_a_meta_server_that_starts_beside_a_leader_can_take_over_while_chains_are_unproven(lab):
    lab.up("--etcd", mounts=1)
    first, *_ = lab.servers()
    lab.power_cut(*lab.servers())
    start(lab, first)
    wait_until(lambda: lab.status().get("unproven"), "the chains wait for two servers")
    standby, leader = standby_and_leader(lab)
    lab.kill(standby)
    os.mkdir(lab.path(0, "old"))
    before = len(lab.log(standby))
    start(lab, standby)
    eventually(lambda: "standing by" in lab.log(standby)[before:])
    lab.kill(leader)
    made = attempt(os.mkdir, lab.path(0, "new"))
    expect(made is None, f"after the leader's death, mkdir gives {made!r}")


def test_meta_does_not_wait_after_a_power_cut_for_a_drive_that_failed_long_before(lab):
    lab.up(servers=5, drives=2, mounts=1)
    dies_in_the_cut, *survivors = lab.servers()
    lab.do("drive-fault", survivors[-1], "--drive", 0, "dead")
    for number in range(20):
        write_file(lab.path(0, f"file-{number}"), b"data")
    wait_until(lambda: lab.status()["servers"][-1]["targets"][0]["chains"] == 0, "it has left its chains")
    assert lab.becomes_healthy()
    lab.kill("meta-0")
    lab.power_cut(*survivors, dies_in_the_cut)
    start(lab, *survivors)
    wait_until(lambda: lab.status().get("unproven"), "chains wait for the server that died")
    start(lab, "meta-0")
    made = attempt(os.mkdir, lab.path(0, "new"))
    expect(made is None, f"though only one witness can be missing, mkdir gives {made!r}")


def test_a_drive_that_returns_late_shows_the_loss_however_far_the_old_copy_has_come(lab):
    lose_the_last_write(lab, ETCD, mounts=MOUNTS, drives_know=True)
    first, others = make_one_server_no_witness(lab)
    start(lab, *ETCD, *LEADERS, first)
    wait_until(lambda: lab.status().get("unproven"), "the chains are unproven")
    wait_until(lambda: "witnesses answer" in str(lab.status().get("warnings")), "meta waits")
    lab.admin("trust", "--drives-are-current")
    start(lab, "mount-1")
    for number in range(20):
        os.mkdir(lab.path(1, f"later-{number}"))
    start(lab, *others)
    expect(is_refused(lab), "the old copy is served")


def test_the_member_that_returns_last_is_awaited_and_brings_back_what_the_others_lost(lab):
    command = lose_the_last_write(lab, ETCD[:2], mounts=MOUNTS)
    start(lab, *ETCD[:2], *LEADERS)
    waits = eventually(lambda: all("has not returned" in lab.log(node) for node in LEADERS))
    expect(waits and not lab.status(), "the servers do not wait for the third member")
    before = len(lab.log("etcd-2"))
    start(lab, "etcd-2")
    # A member that is ahead of etcd's leader may not answer at all.
    wait_until(lambda: "publish" in lab.log("etcd-2")[before:], "it ran")
    expect(not eventually(lab.status, 5), "the majority is served although the third member has more")

    lab.each("kill", *LEADERS, *ETCD)
    rebuild_etcd(lab, "etcd-2", command)
    start(lab, *LEADERS)
    start(lab, "mount-1")
    expect(attempt(os.path.isdir, lab.path(1, "new")) is True, "the directory is gone")


def test_a_member_that_is_gone_after_a_power_cut_is_awaited_until_it_is_removed(lab):
    lab.up("--etcd")
    write_file(lab.path(0, "file"), b"data")
    url = lab.flag("etcd-0", "--listen-client-urls")
    lab.kill(*ETCD, *LEADERS)
    start(lab, *ETCD[:2], *LEADERS)
    expect(eventually(lambda: "etcdctl member remove" in lab.log("manager-0")), "no command is named")
    members = json.loads(etcdctl(lab, url, "member", "list", "-w", "json").stdout)["members"]
    gone = next(f"{member['ID']:x}" for member in members if member["name"] == "etcd-2")
    wait_until(lambda: etcdctl(lab, url, "member", "remove", gone).status == 0, "the member is removed")
    expect(attempt(read_file, lab.path(1, "file")) == b"data", "the cluster does not go on")


def test_servers_that_restart_while_etcd_runs_do_not_wait_for_a_dead_member(lab):
    lab.up("--etcd")
    lab.kill("etcd-0")
    write_file(lab.path(0, "file"), b"data")
    save_for_the_drives(lab, "later", b"")
    lab.kill(*LEADERS)
    start(lab, *LEADERS)
    expect(attempt(read_file, lab.path(1, "file")) == b"data", "the servers wait")


@pytest.mark.time_limit(900)
def test_a_power_cut_that_loses_nothing_is_never_refused(lab):
    lab.up("--etcd")
    made, is_over = [], []

    def make_directories(mount):
        while not is_over:
            name = f"{mount}-{len(made)}"
            os.mkdir(lab.path(mount, name))
            made.append(name)

    load = [in_thread(make_directories, mount) for mount in range(2)]
    for _ in range(int(os.environ.get("POWER_CUTS", 4))):
        count = len(made)
        expect(eventually(lambda count=count: len(made) > count + 300, 60), "the cluster does not serve")
        lab.kill(*ETCD, *LEADERS, *lab.servers())
        start(lab, *ETCD, *LEADERS, *lab.servers())
    is_over.append(True)
    expect(all(thread.has_ended(60) for thread in load), "the cluster does not serve")
    expect(set(made) <= set(os.listdir(lab.path(0))), "directories are gone")
    expect(all(map(lab.is_running, LEADERS)), "a server has exited")


@pytest.mark.parametrize("is_current", [True, False])
def test_etcd_is_recovered_from_one_member_only_if_that_member_is_current(lab, is_current):
    lab.up("--etcd")
    command = lab.command_line("etcd-0")
    if not is_current:
        lab.kill("etcd-0")
    save_for_the_drives(lab, "file", b"data")
    lab.each("kill", *MOUNTS, *LEADERS, *ETCD[1:], "etcd-0")
    rebuild_etcd(lab, "etcd-0", command)
    start(lab, *LEADERS)
    if is_current:
        start(lab, "mount-1")
        found = attempt(read_file, lab.path(1, "file"))
        expect(found == b"data", f"the file reads {summary(found)}")
    else:
        expect(is_refused(lab), "a member that was behind is served")


def test_a_majority_with_an_empty_member_is_not_served(lab):
    lab.up("--etcd")
    founding = lab.command_line("etcd-2")
    lab.kill("etcd-1")
    write_file(lab.path(0, "file"), b"data")
    lab.kill(*LEADERS, *MOUNTS, "etcd-0", "etcd-2")
    lab.do("wipe", "etcd-2")
    # With a peer to ask, it would find that the cluster exists, and exit.
    empty = lab.spawn(*founding)
    wait_until(lambda: "is starting a new election" in empty.output(), "the empty member runs")
    start(lab, "etcd-1", *LEADERS)
    waits = eventually(lambda: "has not returned" in lab.log("manager-0"))
    expect(waits and not lab.status(), "the stale member and the empty one are served")


def test_the_service_of_etcd_starts_an_empty_member_only_when_allowed(lab):
    lab.up("--etcd", mounts=0)
    data, marker = lab.scratch / "catena-data" / "catena", lab.scratch / "marker"
    assert "ETCD_DATA_DIR=/var/lib/etcd/catena\n" in (DEPLOY / "etcd.default").read_text()

    def may_start(directory=data):
        environment = {"ETCD_DATA_DIR": str(directory)}
        return lab.run(DEPLOY / "check-etcd-data", marker, check=False, environment=environment).status == 0

    expect(not may_start(), "an empty member starts")
    expect(may_start(lab.scratch / "default"), "an etcd that is not Catena's does not start")
    marker.touch()
    expect(may_start(), "a new member does not start")
    lab.kill("etcd-0")
    shutil.copytree(lab.data("etcd-0"), data)
    expect(may_start() and not marker.exists(), "a member with data does not start, or keeps the permission")
    shutil.rmtree(data / "member" / "wal")
    expect(not may_start(), "a member that has lost its log starts")


@pytest.mark.parametrize("ending", ["/", "//", "/."])
def test_an_empty_member_is_refused_however_its_directory_is_spelt(lab, ending):
    environment = {"ETCD_DATA_DIR": f"{lab.scratch}/catena{ending}"}
    check = lab.run(DEPLOY / "check-etcd-data", lab.scratch / "marker", check=False, environment=environment)
    expect(check.status != 0, "an empty member starts")


def test_the_service_of_etcd_runs_the_check_only_while_the_package_is_installed(lab):
    """systemd keeps the command that it has loaded, although the package's files have been removed."""
    (line,) = re.findall(r"^ExecStartPre=\+(.*)", (DEPLOY / "systemd" / "etcd.conf").read_text(), re.M)

    def may_start(share):
        command = line.replace("/usr/share/catena", str(share)).replace("/run/", f"{lab.scratch}/")
        environment = {"ETCD_DATA_DIR": f"{lab.scratch}/catena"}
        return lab.run("env", *shlex.split(command), check=False, environment=environment).status == 0

    expect(not may_start(DEPLOY), "an empty member starts")
    expect(may_start(lab.scratch / "removed"), "etcd does not start once the package has been removed")
    (lab.scratch / "etcd-may-start-empty").touch()
    expect(may_start(DEPLOY), "a new member does not start")


def test_a_volume_that_is_newer_than_the_restored_table_is_not_made_again(lab):
    lab.up("--etcd", mounts=1)
    old, new, store = lab.scratch / "old", lab.scratch / "new", lab.flag("meta-0", "--store")
    lab.admin("backup", "--to", old)
    listen, manager = (
        lab.flag("meta-0", "--listen").split(":")[0] + ":7999",
        lab.flag("manager-0", "--listen"),
    )
    own = ("--volume", "--listen", "--metrics")
    meta = [word for word in lab.command_line("meta-0") if not word.startswith(own)]
    meta += ["--volume=1", f"--listen={listen}"]
    first = lab.spawn(*meta)
    wait_until(lambda: lab.admin("graft", "--volume", 1, "--at", "/team", check=False).status == 0, "grafted")
    save_for_the_drives(lab, "team/file", b"data")
    lab.admin("backup", "--to", new)

    founding = [lab.command_line(member) for member in ETCD]
    first.kill()
    assert first.has_ended(60)
    lab.kill("mount-0", *LEADERS)
    lab.each("wipe", *ETCD)
    for command in founding:
        lab.spawn(*command)
    credentials = lab.credentials("server")
    lab.catena(
        *"restore table --from".split(),
        old,
        "--store",
        store,
        "--listen",
        manager,
        "--credentials",
        credentials,
    )
    start(lab, *MANAGERS)
    second = lab.spawn(*meta)
    expect(second.has_ended(30) and "store is empty" in second.output(), "the volume is made again")

    def restore(volume, *source):
        return in_thread(lambda: lab.admin("restore volume", "--volume", volume, "--store", store, *source))

    for restoring in [restore(0, "--from", new), restore(1, "--empty")]:
        restoring.result(120)
    restore(1, "--from", new, "--replace").result(120)
    lab.spawn(*meta)
    start(lab, *METAS, "mount-0")
    expect(attempt(read_file, lab.path(0, "team/file")) == b"data", "the later backup does not bring it back")
