"""What an ordinary user, or root in a container, can do to others."""

import contextlib
import ctypes
import errno
import itertools
import os
import re
import selectors
import signal
import socket
import struct
import time
from pathlib import Path

import pytest
from harness import (
    MIB,
    PAGE,
    Mapping,
    attempt,
    checked,
    eventually,
    expect,
    in_process,
    in_thread,
    known_issue,
    libc,
    starved_after,
    wait_until,
    write_file,
)

USER = 5001
CLONE_NEWPID = 0x20000000


def take_snapshots(lab, directory, count, user=None):
    """How many it could take."""
    for number in range(count):
        if lab.catena("snapshot", "create", directory, number, user=user, check=False).status != 0:
            return number
    return count


def test_root_can_take_a_snapshot_after_a_user_has_taken_all_she_can(lab):
    lab.up(mounts=1)
    homes = [lab.path(0, f"home-{number}") for number in range(8)]
    for home in homes:
        home.mkdir()
        os.chown(home, USER, USER)
    takers = [in_thread(take_snapshots, lab, home, 600, USER) for home in homes]
    taken = sum(taker.result(200) for taker in takers)
    assert taken > 0
    lab.path(0, "corpus").mkdir()
    create = lab.catena("snapshot", "create", lab.path(0, "corpus"), "first", check=False)
    expect(create.status == 0, f"after a user's {taken} snapshots: {create.stderr}")


def peak_memory_mib(pid):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) // 1024


def test_status_costs_meta_little_although_a_hot_file_is_deep_in_many_snapshots(lab):
    lab.up(mounts=1)
    (home := lab.path(0, "home")).mkdir()
    os.chdir(home)
    for _ in range(1500):
        os.mkdir("d" * 255)
        os.chdir("d" * 255)
    write_file("file", b"")
    assert take_snapshots(lab, home, 600) == 600

    def keep_the_file_hot():
        while True:
            write_file("file", bytes(MIB), 0)
            time.sleep(0.05)

    before = peak_memory_mib(lab.pid("meta-0"))
    in_thread(keep_the_file_hot)
    for _ in range(10):
        time.sleep(1)
        lab.admin("status", check=False)
        growth = peak_memory_mib(lab.pid("meta-0")) - before
        expect(growth < 100, f"meta's memory has grown by {growth} MiB")


def race_with_chmod(lab, call, modes=(0o755, 0o700), is_covered=False):
    """Whether `call(descriptor)` ever works for a user after another host's `chmod` to the second mode."""
    lab.up()
    here, there = lab.paths("directory")
    there.mkdir()
    write_file(there / "secret", b"secret")
    directory, core = os.open(here, os.O_RDONLY), max(os.sched_getaffinity(0))
    if is_covered:
        lab.run("mount", "--no-canonicalize", "-t", "tmpfs", "cover", lab.path(0, ""))

    def apply_old_answers_late():
        os.sched_setaffinity(0, {core})
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        while True:
            os.fstat(directory)
            time.sleep(0.001)

    def works_for_user():
        os.seteuid(USER)
        try:
            return call(directory) is not False
        except PermissionError:
            return False
        finally:
            os.seteuid(0)

    for _ in range(8):
        in_process(apply_old_answers_late)
    end = time.monotonic() + 25
    while time.monotonic() < end:
        there.chmod(modes[0])
        os.fstat(directory)
        time.sleep(0.003)
        there.chmod(modes[1])
        if works_for_user():
            return True
    return False


@pytest.mark.parametrize("is_covered", [False, True])
def test_another_hosts_chmod_of_a_directory_applies_at_once(lab, is_covered):
    opened = race_with_chmod(
        lab,
        lambda directory: os.close(os.open("secret", os.O_RDONLY, dir_fd=directory)),
        is_covered=is_covered,
    )
    expect(not opened, "a user opened a file after chmod 700 of its directory had returned")


def may_use(mode):
    return lambda directory: os.access(f"/proc/self/fd/{directory}", mode, effective_ids=True)


@pytest.mark.parametrize("is_covered", [False, True])
def test_access_answers_by_the_mode_that_another_host_has_just_set(lab, is_covered):
    expect(not race_with_chmod(lab, may_use(os.X_OK), is_covered=is_covered), "access went by the old mode")


def test_fchdir_goes_by_the_mode_that_another_host_has_just_set(lab):
    expect(not race_with_chmod(lab, os.fchdir, is_covered=True), "fchdir went by the old mode")


def test_access_goes_by_the_new_mode_of_a_directory_that_may_still_be_searched(lab):
    expect(not race_with_chmod(lab, may_use(os.W_OK), (0o777, 0o755)), "access went by the old mode")


def test_no_caller_is_refused_by_the_old_mode(lab):
    def is_refused(directory):
        return not may_use(os.R_OK)(directory)

    was_refused = race_with_chmod(lab, is_refused, (0o700, 0o755))
    expect(not was_refused, "access went by the old mode")


def test_access_goes_by_the_new_mode_although_the_mount_point_is_covered(lab):
    is_allowed = race_with_chmod(lab, may_use(os.W_OK), (0o777, 0o755), is_covered=True)
    expect(not is_allowed, "access went by the old mode")


def test_a_mount_ends_if_it_is_killed_while_it_makes_the_kernel_fetch_a_mode(lab):
    lab.up(servers=1)
    here, there = lab.paths("directory")
    there.mkdir()
    directory = os.open(here, os.O_PATH)

    def keep_changing_the_mode():
        for mode in itertools.cycle([0o777, 0o755]):
            there.chmod(mode)

    def keep_looking():
        while True:
            os.fstat(directory)

    users = [in_process(keep_looking, user=USER) for _ in range(8)]
    in_process(keep_changing_the_mode)
    time.sleep(1)
    assert not any(user.has_ended(0) for user in users)
    processes = [lab.supervisor("mount-0"), lab.pid("mount-0")]
    for number, process in itertools.product([signal.SIGSTOP, signal.SIGKILL], processes):
        os.kill(process, number)
    expect(all(isinstance(user.outcome(), OSError) for user in users), "a call hangs on the killed mount")


def test_a_former_owner_cannot_label_a_sticky_directory(lab):
    lab.up()
    here, there = lab.paths("directory")
    there.mkdir()
    there.chmod(0o1777)
    os.chown(there, USER, USER)
    directory = os.open(here, os.O_RDONLY)
    assert in_process(os.setxattr, directory, "user.label", b"hers", user=USER).outcome(20) is None
    os.chown(there, 0, 0)
    outcome = in_process(os.removexattr, directory, "user.label", user=USER).outcome(20)
    expect(isinstance(outcome, PermissionError), f"removexattr gives {outcome!r}")


def test_groups_and_capabilities_still_count_after_another_hosts_chmod(lab):
    lab.up()
    here, there = lab.paths("directory")
    there.mkdir()
    directory = os.open(here, os.O_RDONLY)
    os.chown(there, 0, USER + 1)
    there.chmod(0o770)

    def use_as(groups, capabilities):
        os.setgroups(groups)
        os.seteuid(USER)
        header = ctypes.create_string_buffer(struct.pack("Ii", 0x20080522, 0))
        checked(libc.capset(header, struct.pack("II16x", capabilities, capabilities)))
        os.mkdir("new", dir_fd=directory)
        os.rmdir("new", dir_fd=directory)

    dac_override = 1 << 1
    outcomes = [in_process(use_as, *it).outcome(20) for it in [([USER + 1], 0), ([], dac_override), ([], 0)]]
    expect(outcomes[:2] == [None, None] and isinstance(outcomes[2], PermissionError), f"{outcomes}")


def test_roots_link_that_a_user_has_moved_into_a_sticky_directory_is_not_followed(lab):
    lab.up(mounts=1)
    home, shared, victim = (lab.path(0, name) for name in ("home", "shared", "victim"))
    for directory in home, shared, victim:
        directory.mkdir()
    os.chown(home, USER, USER)
    shared.chmod(0o1777)
    # As after root has unpacked her archive.
    (home / "link").symlink_to(victim)
    assert in_process(os.rename, home / "link", shared / "hers", user=USER).outcome(20) is None
    lab.catena("snapshot", "create", victim, "monday")
    delete = lab.catena("snapshot", "delete", shared / "hers", "monday", check=False)
    expect(delete.status != 0, "root deleted another user's snapshot through her link")


def in_a_container(function):
    """Runs it as root, with a PID namespace of its own and no capabilities."""

    def without_capabilities():
        header = ctypes.create_string_buffer(struct.pack("Ii", 0x20080522, 0))
        checked(libc.capset(header, bytes(24)))
        function()

    def enter():
        checked(libc.unshare(CLONE_NEWPID))
        in_process(without_capabilities).result(240)

    return in_process(enter)


@pytest.mark.parametrize("has_keys, has_fuse", [(False, False), (True, False), (True, True)])
def test_root_in_a_container_cannot_answer_for_a_supervisor(lab, has_keys, has_fuse):
    lab.up(mounts=1)
    device, serving = lab.path(0).stat().st_dev, lab.pid("mount-0")
    is_listening = lab.scratch / "listening"

    def pose():
        if has_fuse:
            os.open("/dev/fuse", os.O_RDWR)
        # The command tries the sockets in the order of their names' hashes, so one of these comes first.
        listeners = selectors.DefaultSelector()
        for number in range(4096):
            listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
            name = f"catena-mount/{os.major(device)}:{os.minor(device)}/{os.urandom(8).hex()}{number}"
            listener.bind(f"\0{name}")
            if has_keys:
                os.memfd_create(name)
            listener.listen()
            listeners.register(listener, selectors.EVENT_READ)
        is_listening.touch()
        callers = []
        while True:
            for ready, _ in listeners.select():
                callers.append(ready.fileobj.accept()[0])
                with contextlib.suppress(OSError):
                    callers[-1].send(b'{"Ok":null}')

    in_a_container(pose)
    wait_until(is_listening.exists, "the container listens")
    if has_fuse:
        # Processes are searched in the order of their IDs, so the supervisor must be the younger.
        os.kill(first := lab.supervisor("mount-0"), signal.SIGKILL)
        [successor] = wait_until(
            lambda: re.findall(r"process (\d+) is now the mount's supervisor", lab.log("mount-0")),
            f"{first} is replaced",
        )
        # Before Linux 6.16, this directory does not say which mount a descriptor serves.
        lab.run("mount", "-t", "tmpfs", "empty", f"/proc/{successor}/fdinfo")
    remount = lab.catena("remount", lab.path(0), check=False)
    expect(
        remount.status != 0 or lab.pid("mount-0") != serving, "the remount reports success, and did nothing"
    )


@pytest.mark.parametrize("way", ["the writer's host", "another host", "python"])
def test_only_a_user_who_may_write_a_file_clears_its_loss(lab, way):
    def sync():
        if way == "python":
            # The credentials are root's.
            client = lab.package().Client()
            client.stat("/")
            os.setgroups([])
            os.setresgid(user, user, user)
            os.setresuid(user, user, user)
            return client.open(f"/{name}", "rb").fsync()
        return os.fsync(os.open(path, os.O_RDONLY))

    lab.up()
    # The owner, a member of the group, and anybody.
    writers = {"owner": (USER, 0, 0o444), "member": (0, USER, 0o664), "anybody": (0, 0, 0o666)}
    for name, (owner, group, mode) in {"reader": (0, 0, 0o644), **writers}.items():
        descriptor = os.open(lab.path(0, name), os.O_WRONLY | os.O_CREAT)
        os.fchown(descriptor, owner, group)
        os.fchmod(descriptor, mode)
        os.write(descriptor, b"lost")
    lab.crash("mount-0")
    for name in ["reader", *writers]:
        path, user = lab.path(int(way != "the writer's host"), name), USER
        synced = in_process(sync, user=None if way == "python" else user).outcome()
        assert isinstance(synced, OSError) and synced.errno == errno.EIO, synced
        renamed = attempt(os.rename, path, f"{path}.done")
        expect((renamed is None) == (name in writers), f"after the {name}'s sync, rename gives {renamed!r}")


def sizes_behind_a_starved_truncate(lab) -> list[int]:
    """What 400 calls of `stat` give. No more than 256 may keep a thread of the mount."""

    def size_or_errno() -> int:
        try:
            return os.stat(here).st_size
        except OSError as error:
            return -error.errno

    lab.up(mounts=3)
    here, there = lab.paths("file")[:2]
    write_file(here, b"old")
    os.chown(here, USER, USER)
    with starved_after(lab, lambda: os.truncate(here, 0), user=USER, locked=here):
        write_file(there, b"new", 0)
        sizes, threads = [], Path(f"/proc/{lab.pid('mount-0')}/task")
        before = len(os.listdir(threads))
        # Each call has one of the mount's 4,096 threads for as long as it waits.
        calls = [in_thread(lambda: sizes.append(size_or_errno())) for _ in range(400)]
        calls[-1].settle(2)
        is_bounded = eventually(lambda: len(sizes) >= 400 - 256 or len(os.listdir(threads)) <= before + 256)
        expect(is_bounded, f"{400 - len(sizes)} calls wait for her thread, each on a thread of the mount")
    wait_until(lambda: len(sizes) == 400, "all the calls have returned")
    return sizes


def test_a_user_who_starves_her_thread_cannot_take_all_the_threads_of_a_mount(lab):
    sizes = sizes_behind_a_starved_truncate(lab)
    expect(set(sizes) <= {3, -errno.EIO} and sizes.count(3) > 200, f"{sizes.count(3)} calls give the size")


@known_issue("starved-caller-holds-up-a-growing-file")
def test_a_user_who_starves_her_thread_makes_no_other_call_fail(lab):
    sizes = sizes_behind_a_starved_truncate(lab)
    expect(sizes == [3] * 400, f"{sizes.count(3)} calls give the size")


def test_a_user_who_may_not_use_a_file_cannot_hold_up_its_writers(lab):
    lab.up(mounts=3)
    here, there = lab.paths("file")[:2]
    write_file(here, b"old")
    os.chmod(here, 0o600)
    writer = os.open(there, os.O_WRONLY)
    os.open(here, os.O_RDONLY)
    with starved_after(lab, lambda: os.chown(here, -1, -1), user=USER, locked=here):
        outcome = attempt(os.pwrite, writer, b"new", 3, seconds=15)
    expect(outcome == 3, f"another host's write gives {outcome!r}")


def test_nor_can_she_if_her_host_opens_the_file_later(lab):
    lab.up()
    here, there = lab.paths("file")
    write_file(there, b"old")
    os.chmod(there, 0o600)
    writer = os.open(there, os.O_WRONLY)
    assert in_process(os.chown, here, -1, -1, user=USER).outcome() is None
    with starved_after(lab, lambda: os.chown(here, -1, -1), user=USER):
        opening = in_thread(os.open, here, os.O_RDONLY)
        opening.has_ended(1)
        outcome = attempt(os.pwrite, writer, b"new", 3, seconds=15)
    expect(outcome == 3, f"another host's write gives {outcome!r}")
    copied = os.sendfile(os.pipe()[1], opening.result(), 0, 100)
    expect(copied == 6, f"sendfile gives {copied} bytes")


@known_issue("starved-caller-holds-up-a-growing-file")
def test_a_user_who_may_write_a_file_cannot_hold_up_its_other_writers(lab):
    lab.up(mounts=3)
    here, there = lab.paths("file")[:2]
    write_file(here, b"old")
    os.chmod(here, 0o666)
    writer = os.open(there, os.O_WRONLY)
    os.open(here, os.O_RDONLY)
    with starved_after(lab, lambda: os.utime(here), user=USER, locked=here):
        outcome = attempt(os.pwrite, writer, b"new", 3, seconds=15)
    expect(outcome == 3, f"another host's write gives {outcome!r}")


def test_the_mount_does_not_hold_an_inode_lock_while_it_waits_for_a_starved_thread(lab):
    lab.up()
    here, there = lab.paths("file")
    write_file(here, b"old")
    os.chown(here, USER, USER)
    ours, theirs = os.open(here, os.O_RDWR), os.open(there, os.O_WRONLY)
    with starved_after(lab, lambda: os.truncate(here, 0), user=USER):
        growing = in_thread(os.pwrite, theirs, b"new", 0)
        growing.has_ended(2)
        outcome = attempt(os.fsync, ours)
        expect(outcome is None, f"a call that needs the inode lock gives {outcome!r}")
    assert growing.result() == 3


def test_a_users_mappings_cost_the_mount_little_memory_when_it_inspects_her(lab):
    def read_beside_many_mappings():
        os.chdir(lab.scratch / "home")
        for _ in range(200):
            os.mkdir("d" * 255)
            os.chdir("d" * 255)
        # Each mapping has a line with the file's whole path in `/proc/PID/maps`.
        deep = os.open("file", os.O_RDWR | os.O_CREAT)
        for _ in range(8000):
            Mapping(deep, PAGE)
        # After a write-back, the mount looks where the buffer of the next read is.
        mapping = Mapping(descriptor := os.open(path, os.O_RDWR), 1)
        mapping.store(0, b"x")
        mapping.sync()
        return os.pread(descriptor, 1, 0)

    lab.up(mounts=1)
    write_file(path := lab.path(0, "file"), b".")
    (lab.scratch / "home").mkdir()
    for owned in path, lab.scratch / "home":
        os.chown(owned, USER, USER)
    mount = lab.pid("mount-0")
    before = peak_memory_mib(mount)
    assert in_process(read_beside_many_mappings, user=USER).result() == b"x"
    growth = peak_memory_mib(mount) - before
    expect(growth < 100, f"the mount's memory has grown by {growth} MiB")
