"""The drives that witness a volume's log fail. In `test_old_stores.py` the store fails too."""

import os
import re
import signal
import time

import pytest
from harness import attempt, eventually, expect, in_thread, read_file, wait_until, write_file
from harness.lab import Lab


def witnesses(lab: Lab, meta: str = "meta-0") -> list[str]:
    """The servers that the meta server has named last."""
    lists = wait_until(lambda: re.findall("the witnesses are (.*)", lab.log(meta)), "witnesses are named")
    return re.findall(r"storage-\d+", lists[-1])


def awaited(lab: Lab) -> set[str]:
    """The servers whose witnesses the status asks for."""
    warnings = [it for it in lab.status().get("warnings", []) if "witnesses" in it and "catena trust" in it]
    return set(re.findall(r"storage-\d+", "".join(warnings)))


def expect_changes(lab: Lab, when: str) -> None:
    made = attempt(lambda: [os.mkdir(lab.path(0, f"{when} {number}")) for number in range(100)])
    expect(isinstance(made, list), f"{when}, 100 directories give {made!r}")


def restart_meta(lab: Lab) -> None:
    lab.kill("meta-0")
    lab.do("start", "meta-0")


def test_a_change_waits_while_most_witnesses_hang_and_the_status_names_them(lab: Lab) -> None:
    lab.up(servers=6, mounts=1)
    wait_until(lambda: len(witnesses(lab)) == 5, "five are named")
    hung = witnesses(lab)[:3]
    lab.signal(signal.SIGSTOP, *hung)
    change = in_thread(os.mkdir, lab.path(0, "new"))
    expect(not change.has_ended(6), "the change is confirmed without its witnesses")
    expect(eventually(lambda: awaited(lab) == set(hung)), f"the status asks for {awaited(lab)}")
    lab.signal(signal.SIGCONT, hung[0])
    expect(change.outcome() is None, "three witnesses are not enough")
    expect(eventually(lambda: not awaited(lab)), "the status still asks for witnesses")


def test_hosts_mount_and_read_while_most_witnesses_are_dead(lab: Lab) -> None:
    lab.up(servers=5)
    write_file(lab.path(0, "file"), b"data")
    last = lab.members("file")[0]
    lab.kill("mount-1", *[it for it in lab.servers() if it != last][:3])
    lab.do("start", "mount-1")
    expect(attempt(read_file, lab.path(1, "file")) == b"data", "the last copy cannot be read")


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_witnesses_that_fail_one_after_another_are_replaced(lab: Lab, fault: str) -> None:
    lab.up(servers=6, mounts=1)
    for _ in range(4):
        victim = witnesses(lab)[0]
        lab.do(fault, victim)
        expect_changes(lab, f"without {victim}")
        expect(eventually(lambda it=victim: it not in witnesses(lab)), f"{victim} is not replaced")
    restart_meta(lab)
    expect_changes(lab, "after a restart")
    lab.do(fault, witnesses(lab)[0])
    expect_changes(lab, "with one server")


def test_a_rack_may_fail_together_with_the_meta_server(lab: Lab) -> None:
    lab.up("--rack=3", servers=9, mounts=1)
    for rack in range(3):
        servers = lab.servers()[3 * rack : 3 * rack + 3]
        wait_until(lambda: len(witnesses(lab)) == 5, "five are named")
        lab.kill(*servers, "meta-0")
        lab.do("start", "meta-0")
        expect_changes(lab, f"without rack {rack}")
        wait_until(lambda: len(witnesses(lab)) == 4, "the other racks have two each")
        lab.each("start", *servers)


@pytest.mark.parametrize("servers", [1, 2, 3])
def test_a_small_cluster_restarts_and_needs_all_but_one_of_its_servers(lab: Lab, servers: int) -> None:
    lab.up(servers=servers, mounts=1)
    restart_meta(lab)
    expect_changes(lab, "after a restart")
    for server in lab.servers() if servers > 1 else []:
        lab.kill(server)
        expect_changes(lab, f"without {server}")
        lab.do("start", server)


def test_a_cluster_of_three_goes_on_when_two_servers_hang_at_once(lab: Lab) -> None:
    lab.up(mounts=1)
    lab.signal(signal.SIGSTOP, *lab.servers()[:2])
    expect_changes(lab, "with one server")


@pytest.mark.parametrize("has_restarted", [False, True])
def test_an_operator_lets_a_volume_go_on_without_its_witnesses(lab: Lab, has_restarted: bool) -> None:
    lab.up(servers=5, mounts=1)
    dead = lab.servers()[:3]
    lab.kill(*dead)
    if has_restarted:
        restart_meta(lab)
    change = in_thread(os.mkdir, lab.path(0, "new"))
    expect(eventually(lambda: awaited(lab) == set(dead)), f"the status asks for {awaited(lab)}")
    shown = lab.admin("trust", check=False)
    expect(shown.status != 0 and all(it in shown.stdout for it in dead), f"trust says {shown.stdout}")
    expect(not change.has_ended(3), "the volume goes on by itself")
    lab.admin("trust", "--drives-are-current")
    expect(change.outcome() is None, "the volume does not go on")
    wait_until(lambda: len(witnesses(lab)) == 2, "the others are named")
    restart_meta(lab)
    expect_changes(lab, "after a further restart")


def test_a_leader_replaces_witnesses_whose_drives_have_been_replaced(lab: Lab) -> None:
    lab.up(mounts=1)
    emptied = witnesses(lab)[:2]
    lab.kill(*emptied)
    lab.each("wipe", *emptied)
    lab.each("start", *emptied)
    expect_changes(lab, "with two new drives")


def test_a_leader_replaces_witnesses_that_were_lost_just_as_they_took_over(lab: Lab) -> None:
    """Nothing shows how far a change of witnesses has come. A machine that misses these times tests less."""
    lab.up(mounts=1)
    first, *others = witnesses(lab)

    def let_each_answer_once() -> None:
        lab.signal(signal.SIGSTOP, "meta-0")
        lab.signal(signal.SIGCONT, *others)
        time.sleep(0.1)
        lab.signal(signal.SIGSTOP, *others)
        lab.signal(signal.SIGCONT, "meta-0")
        time.sleep(0.2)

    lab.signal(signal.SIGSTOP, first)
    time.sleep(1.5)
    lab.signal(signal.SIGSTOP, *others)
    time.sleep(1.3)  # The first now counts as silent, and the others, which do not, are nominated.
    let_each_answer_once()  # Those were earlier probes. Now they are asked as nominees.
    change = in_thread(os.mkdir, lab.path(0, "new"))
    time.sleep(0.2)
    let_each_answer_once()  # They are named, and have yet to record the change.
    lab.kill(*others)
    lab.each("wipe", *others)
    lab.signal(signal.SIGCONT, first)
    lab.each("start", *others)
    expect(change.outcome() is None, "the change waits for witnesses that are gone")
    expect_changes(lab, "with two new drives")


def test_an_emptied_drive_does_not_vouch_for_the_store(lab: Lab) -> None:
    lab.up(mounts=1)
    emptied, dead, _ = lab.servers()
    lab.kill(emptied, dead, "meta-0")
    lab.do("wipe", emptied)
    lab.each("start", emptied, "meta-0")
    expect(eventually(lambda: dead in awaited(lab)), "meta does not wait")
    lab.do("start", dead)
    expect_changes(lab, "with two witnesses")


def test_a_leader_that_cannot_reach_the_witnesses_gives_way_to_its_standby(lab: Lab) -> None:
    lab.up("--etcd", mounts=1)
    address = next(it["address"] for it in lab.status()["metas"] if it["term"])
    leader = "meta-0" if lab.flag("meta-0", "--listen") == address else "meta-1"
    lab.signal(signal.SIGSTOP, *lab.servers())
    for server in lab.servers():
        lab.do("cut", leader, "--from", server)
    lab.signal(signal.SIGCONT, *lab.servers())
    expect_changes(lab, "with the leader cut off")
