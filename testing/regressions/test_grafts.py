"""A volume has one place in the tree, and holds up no other volume while it is down."""

import errno
import fcntl
import os
import signal
import time

import pytest
from harness import (
    PAGE,
    Lab,
    Mapping,
    attempt,
    eventually,
    expect,
    freeze,
    in_process,
    in_thread,
    known_issue,
    libc,
    read_file,
    wait_until,
    write_file,
)
from harness.commands import Command

OWNER, STRANGER = 1001, 1002
AT_EMPTY_PATH = 0x1000


def spawn_meta(lab: Lab, volume: int) -> Command:
    """Starts the meta server of a new volume, and waits until it leads."""
    cluster = ["--managers", lab.flag("meta-0", "--managers"), "--credentials", lab.credentials("server")]
    place = ["--listen", f"127.0.0.1:{7010 + volume}", "--store", lab.scratch / f"store-{volume}"]
    meta = lab.spawn(lab.binary, "meta", "--volume", volume, *place, *cluster)
    wait_until(
        lambda: {0, volume} <= {it["volume"] for it in lab.status()["metas"] if it["term"]},
        "the new volume has a leader",
    )
    return meta


def test_a_second_graft_of_a_volume_does_not_move_its_working_directories(lab: Lab) -> None:
    lab.up("--volumes=2", mounts=1)
    lab.path(0, "teams").mkdir()
    write_file(lab.path(0, "settings"), b"top")
    write_file(lab.path(0, "teams/settings"), b"teams")
    lab.admin("graft", "--volume", 1, "--at", "/teams/vision", check=False)
    os.chdir(lab.path(0, "volume-1"))
    attempt(os.listdir, lab.path(0, "teams/vision"))
    expect((found := attempt(read_file, "../settings")) == b"top", f"../settings reads {found!r}")


def test_a_volume_is_grafted_once_under_the_previous_releases_meta(lab: Lab) -> None:
    new = lab.use_previous_release()
    lab.up(mounts=0)
    spawn_meta(lab, 1)
    for path, is_allowed in ("/first", True), ("/second", False):
        graft = lab.run(new, "graft", lab.directory, "--volume", 1, "--at", path, check=False)
        expect((graft.status == 0) == is_allowed, f"the graft at {path} says {graft.stderr!r}")


def test_only_one_of_two_simultaneous_grafts_of_a_volume_succeeds(lab: Lab) -> None:
    lab.up("--volumes=2", mounts=1)
    spawn_meta(lab, 2)
    for parent in (parents := ["teams", "volume-1/teams"]):
        lab.path(0, parent).mkdir()
    time.sleep(2)  # A directory that has just changed is not leased.
    for parent in parents:
        os.listdir(lab.path(0, parent))
    lab.do("pause", "mount-0")  # Both grafts must wait for its leases.
    grafts = [
        lab.spawn(lab.binary, "graft", lab.directory, "--volume=2", f"--at=/{it}/new") for it in parents
    ]
    outcomes = [graft.result() for graft in grafts]
    expect([it.status for it in outcomes].count(0) == 1, f"the grafts give {outcomes}")


def test_a_graft_that_was_frozen_until_another_had_succeeded_fails(lab: Lab) -> None:
    lab.up(mounts=1)
    middle = spawn_meta(lab, 1)
    spawn_meta(lab, 2)
    lab.admin("graft", "--volume", 1, "--at", "/teams")
    freeze(middle.pid)  # The command stops there, when it has learnt that volume 0 has no such graft.
    frozen = lab.spawn(lab.binary, "graft", lab.directory, "--volume=2", "--at=/teams/new")
    time.sleep(0.7)
    freeze(frozen.pid)
    middle.kill(signal.SIGCONT)
    other = lab.admin("graft", "--volume", 2, "--at", "/new", check=False)
    frozen.kill(signal.SIGCONT)
    outcomes = [frozen.result(), other]
    expect([it.status for it in outcomes].count(0) == 1, f"the grafts give {outcomes}")


def test_a_graft_cannot_be_moved_by_renaming_its_parent(lab: Lab) -> None:
    lab.up(mounts=1)
    spawn_meta(lab, 1)
    lab.path(0, "teams").mkdir()
    lab.admin("graft", "--volume", 1, "--at", "/teams/vision")
    write_file(file := lab.path(0, "teams/vision/file"), b"data")
    attempt(os.rename, lab.path(0, "teams"), lab.path(0, "former"))
    expect((found := attempt(read_file, file)) == b"data", f"the volume's file gives {found!r}")


def test_a_volume_that_was_started_by_mistake_and_never_grafted_does_not_stop_backups(lab: Lab) -> None:
    lab.up(mounts=1)
    stray = spawn_meta(lab, 11)
    time.sleep(3)  # The manager records the volume.
    stray.kill(signal.SIGTERM)
    stray.result()
    lab.admin("forget", "--volume", 11, check=False)
    backup = lab.spawn(lab.binary, "backup", lab.directory, "--to", lab.scratch / "backup")
    expect(backup.has_ended(20) and backup.result().status == 0, f"the backup says {backup.output()!r}")
    spawn_meta(lab, 11)
    expect(eventually(lambda: 11 in lab.status()["recorded_volumes"]), "a volume that runs is left out")


def test_a_volume_that_is_grafted_is_neither_grafted_in_another_nor_forgotten(lab: Lab) -> None:
    lab.up("--volumes=3", mounts=1)
    for command, *flags in ["graft", "--at", "/volume-1/again"], ["forget"]:
        said = lab.admin(command, "--volume", 2, *flags, check=False).stderr
        expect("grafted at /volume-2" in said, f"{command} says {said!r}")


def test_a_lookup_in_a_volume_that_is_down_does_not_hold_up_the_directory_above_it(lab: Lab) -> None:
    lab.up("--volumes=2")
    write_file(lab.path(0, "settings"), b"top")
    lab.kill("meta-1")
    in_thread(os.stat, lab.path(1, "volume-1/file")).settle()
    steps = [(os.mkdir, "new"), (os.listdir, ""), (read_file, "settings")]
    calls = [in_thread(call, lab.path(1, name)).settle() for call, name in steps]
    expect(eventually(lambda: all(call.has_ended() for call in calls), 15), "calls in volume 0 wait")
    for call in calls:
        call.result()


@pytest.mark.parametrize("was_used", [False, True], ids=["new", "used"])
def test_calls_that_lock_the_parent_of_a_graft_are_answered_while_its_volume_is_down(
    lab: Lab, was_used: bool
) -> None:
    lab.up("--volumes=2")
    here, there = lab.paths("volume-1")
    fcntl.flock(os.open(lab.path(0, "lock"), os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    if was_used:
        here.stat()
    there.chmod(0o750)  # No lease on the volume's root is left.
    lab.kill("meta-1")
    calls = [(os.mkdir, here), (os.rmdir, here), (os.rename, here, lab.path(0, "other"))]
    outcomes = [attempt(*call, seconds=15) for call in calls]
    errors = [getattr(outcome, "errno", None) for outcome in outcomes]
    expect(errors == [errno.EEXIST, errno.EBUSY, errno.EBUSY], f"the calls give {outcomes}")


def give_away_and_stop_volume(lab: Lab) -> None:
    lab.up("--volumes=2")
    os.chown(lab.path(1, "volume-1"), OWNER, OWNER)
    lab.path(1, "volume-1").chmod(0o700)
    lab.kill("meta-1")


@pytest.mark.parametrize("first", [OWNER, STRANGER], ids=["owner first", "stranger first"])
def test_callers_who_find_a_graft_while_its_volume_is_down_get_the_rights_that_it_gives(
    lab: Lab, first: int
) -> None:
    def start(user: int, *words: str) -> Command:
        command = lab.spawn(*words, lab.path(0, "volume-1"), user=user)
        expect(not command.has_ended(1), f"{words} does not wait, and says {command.output()!r}")
        return command

    give_away_and_stop_volume(lab)
    users = [first, OWNER + STRANGER - first]
    calls = [(user, start(user, "perl", "-e", "chmod 0700, shift or die $!")) for user in users]
    calls += [(user, start(user, "ls")) for user in users]
    status = start(STRANGER, "stat", "-c", "%u %a")
    expect(attempt(os.mkdir, lab.path(0, "new"), seconds=15) is None, "a call in volume 0 waits")
    lab.do("start", "meta-1")
    for user, call in calls:
        expect((call.result().status == 0) == (user == OWNER), f"user {user} gets {call.output()!r}")
    expect(status.result().stdout == f"{OWNER} 700\n", f"stat gives {status.output()!r}")


def test_root_without_capabilities_gains_no_rights_by_finding_a_graft_first(lab: Lab) -> None:
    give_away_and_stop_volume(lab)
    program = ["perl", "-e", "chmod 0777, shift or die $!", lab.path(0, "volume-1")]
    call = lab.spawn("setpriv", "--bounding-set=-all", "--inh-caps=-all", *program)
    assert not call.has_ended(2), call.output()
    lab.do("start", "meta-1")
    expect("not permitted" in call.result().stderr, f"chmod gives {call.output()!r}")


def test_the_kernel_gets_a_grafts_true_owner_when_its_volume_returns(lab: Lab) -> None:
    give_away_and_stop_volume(lab)
    opening = in_thread(os.open, lab.path(0, "volume-1"), os.O_PATH)
    opening.has_ended(2)
    lab.do("start", "meta-1")
    graft = opening.result()

    def chown() -> int:
        return libc.fchownat(graft, b"", OWNER, OWNER, AT_EMPTY_PATH)

    expect(eventually(lambda: in_process(chown, user=OWNER).result() == 0), "the owner is refused")


@known_issue("provisional-owner-refuses-a-path-descriptor")
def test_a_grafts_owner_is_not_refused_while_its_volume_is_down(lab: Lab) -> None:
    give_away_and_stop_volume(lab)
    opening = in_thread(os.open, lab.path(0, "volume-1"), os.O_PATH)
    if opening.has_ended(30):
        call = in_process(libc.fchownat, opening.result(), b"", OWNER, OWNER, AT_EMPTY_PATH, user=OWNER)
        expect(not call.has_ended(30), "the call does not wait for the volume")


@known_issue("down-volume-blocks-unlocks")
def test_stores_in_a_volume_that_is_down_do_not_hold_up_an_unlock_in_another(lab: Lab) -> None:
    lab.up("--volumes=2")
    here, there = lab.paths("volume-1/array")
    write_file(there, bytes(PAGE))
    os.utime(there, (1, 1))  # The pages of an old file need no write lease.
    Mapping(os.open(here, os.O_RDWR), PAGE).store(0, b"x")
    ours, theirs = (os.open(path, os.O_RDWR | os.O_CREAT) for path in lab.paths("lock"))
    lab.kill("meta-1")
    fcntl.flock(ours, fcntl.LOCK_EX)
    in_thread(fcntl.flock, ours, fcntl.LOCK_UN)
    outcome = attempt(fcntl.flock, theirs, fcntl.LOCK_EX, seconds=20)
    expect(outcome is None, f"another host's lock gives {outcome!r}")
