"""What survives the death of one of a mount's two processes."""

import contextlib
import ctypes
import fcntl
import functools
import itertools
import os
import re
import resource
import select
import signal
import socket
import struct
import time
from ctypes import c_long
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
    freeze,
    in_thread,
    known_issue,
    libc,
    read_file,
    wait_until,
    write_file,
)

PIDFD_GETFD, PROCESS_MADVISE, PROCESS_MRELEASE = 438, 440, 448
MADV_PAGEOUT = 21


def kill_while_reading(lab, kill):
    """Calls `kill` with the serving process's ID and a descriptor for it, again and again."""
    write_file(lab.path(1, "file"), os.urandom(32 * MIB))

    def read_for_ever(offset):
        descriptor, buffer = os.open(lab.path(0, "file"), os.O_RDONLY), bytearray(16 * MIB)
        while True:
            os.preadv(descriptor, [buffer], offset)

    readers = [in_thread(read_for_ever, offset) for offset in (0, 16 * MIB)]
    for kills in range(1, 31):
        time.sleep(0.4)
        old = lab.pid("mount-0")
        kill(old, os.pidfd_open(old))
        wait_until(lambda old=old: lab.pid("mount-0") != old, "there is a new serving process")
        errors = [reader.outcome() for reader in readers if reader.has_ended()]
        expect(not errors, f"after {kills} kills, a read gives {errors}")


def test_reads_are_served_again_after_a_kill_for_memory(lab):
    def kill(_, process):
        # The OOM killer sends SIGKILL, and frees the victim's memory without waiting for it to exit.
        signal.pidfd_send_signal(process, signal.SIGKILL)
        libc.syscall(PROCESS_MRELEASE, process, 0)

    lab.up()
    kill_while_reading(lab, kill)


def buffers_address(pid):
    lines = Path(f"/proc/{pid}/maps").read_text().splitlines()
    shared = [[int(it, 16) for it in line.split()[0].split("-")] for line in lines if " rw-s " in line]
    return max(shared, key=lambda addresses: addresses[1] - addresses[0])[0]


def swap_out(process, address):
    # The kernel unmaps a page before it looks for swap, so this works on a host that has none.
    buffers = struct.pack("PN", address, 1024 * MIB)
    checked(libc.syscall(PROCESS_MADVISE, process, buffers, c_long(1), MADV_PAGEOUT, 0))


def swap_out_and_kill(pid, process):
    address = buffers_address(pid)
    signal.pidfd_send_signal(process, signal.SIGSTOP)
    swap_out(process, address)
    signal.pidfd_send_signal(process, signal.SIGCONT)
    time.sleep(0.0001)
    signal.pidfd_send_signal(process, signal.SIGKILL)


def skip_without_noswap(lab):
    (probe := lab.scratch / "probe").mkdir()
    if lab.run("mount", "-t", "tmpfs", "-o", "noswap", "none", probe, check=False).status != 0:
        pytest.skip("the kernel has no tmpfs that is never swapped out")
    lab.run("umount", probe)


def test_the_mounts_buffers_cannot_be_swapped_out(lab):
    skip_without_noswap(lab)
    lab.up()
    write_file(lab.path(1, "file"), os.urandom(32 * MIB))
    read_file(lab.path(0, "file"))
    freeze(pid := lab.pid("mount-0"))
    address = buffers_address(pid)

    def resident_kib():
        mappings = Path(f"/proc/{pid}/smaps").read_text()
        return int(re.search(rf"^0*{address:x}-.*?^Rss: +(\d+)", mappings, re.MULTILINE | re.DOTALL)[1])

    before = resident_kib()
    swap_out(os.pidfd_open(pid), address)
    after = resident_kib()
    # Swappable memory loses nearly all. The kernel may also unmap a few pages to move them.
    expect(after > before / 2, f"of {before} KiB of buffers, {after} KiB stay in memory")


@known_issue("read-fails-when-the-mount-is-killed-for-memory", sometimes=True)
def test_reads_are_served_again_after_a_kill_while_the_host_swaps(lab):
    skip_without_noswap(lab)
    lab.up()
    kill_while_reading(lab, swap_out_and_kill)


@known_issue("read-fails-when-the-mount-is-killed-for-memory", sometimes=True)
def test_reads_are_served_again_after_a_kill_if_the_mounts_buffers_can_be_swapped_out(lab):
    lab.up()
    # With a limit on the size of files, a mount gets the same memory as it does without root.
    lab.kill("mount-0")
    lab.run("prlimit", f"--fsize={1 << 40}", lab.binary, "lab", "start", lab.directory, "mount-0")
    kill_while_reading(lab, swap_out_and_kill)


def test_a_file_that_was_created_and_not_written_reports_nothing_after_a_crash(lab):
    lab.up(mounts=1)
    descriptor = os.open(lab.path(0, "old"), os.O_WRONLY | os.O_CREAT | os.O_EXCL)
    lab.crash("mount-0")
    outcomes = [attempt(os.close, descriptor), attempt(os.rename, lab.path(0, "old"), lab.path(0, "new"))]
    expect(outcomes == [None, None], f"close and rename give {outcomes}")


def test_the_mount_survives_a_crash_long_after_its_recovery_table_was_full(lab):
    lab.up(mounts=1)
    # A limit on the size of files stands for a shortage of memory. Its signal must not kill the mount.
    lab.kill("mount-0")
    lab.run("sh", "-c", 'trap "" XFSZ; exec "$@"', "sh", lab.binary, "lab", "start", lab.directory, "mount-0")
    write_file(lab.path(0, "file"), b"data")
    descriptor, serving = os.open(lab.path(0, "file"), os.O_RDONLY), lab.pid("mount-0")
    limits = resource.prlimit(serving, resource.RLIMIT_FSIZE, (MIB, resource.RLIM_INFINITY))
    # The table grows whenever it first needs a record of some size, and a node's record has its name.
    for length in range(1, 256):
        attempt(os.mkdir, lab.path(0, "d" * length))
    resource.prlimit(serving, resource.RLIMIT_FSIZE, limits)
    write_file(lab.path(0, "other"), b"data")
    time.sleep(5)  # The mount has room, and time to make the table whole again.
    lab.do("crash", "mount-0")
    found = attempt(os.pread, descriptor, 4, 0, seconds=90)
    expect(found == b"data", f"after the crash, a read gives {found!r}")


def replace_supervisor(log, supervisor):
    """Kills a supervisor, and returns the next."""

    def started():
        return re.findall(r"process (\d+) is now the mount's supervisor", log())

    before = len(started())
    os.kill(supervisor, signal.SIGKILL)
    expect(eventually(lambda: len(started()) > before), "no new supervisor starts")
    return int(started()[-1])


def test_open_files_survive_the_death_of_the_supervisor(lab):
    lab.up()
    descriptor, supervisor = os.open(lab.path(0, "file"), os.O_RDWR | os.O_CREAT), lab.supervisor("mount-0")
    serving = lab.pid("mount-0")
    for data in (b"once", b"more"):
        os.pwrite(descriptor, data, 0)
        supervisor = replace_supervisor(lambda: lab.log("mount-0"), supervisor)
        found = attempt(os.pread, descriptor, 4, 0)
        expect(found == data, f"a read gives {found!r}")
        expect(attempt(os.fsync, descriptor) is None, "an unsynced write was lost")
    assert lab.pid("mount-0") == serving

    for replace in (
        lambda pid: os.kill(pid, signal.SIGKILL),
        lambda _: lab.catena("remount", lab.path(0, "")),
    ):
        serving = lab.pid("mount-0")
        replace(serving)
        wait_until(lambda: lab.pid("mount-0") != serving, "another process serves")  # noqa: B023
        found = attempt(os.pread, descriptor, 4, 0)
        expect(found == b"more", f"once the serving process is replaced too, a read gives {found!r}")
        supervisor = replace_supervisor(lambda: lab.log("mount-0"), supervisor)

    os.pwrite(descriptor, b"last", 0)
    os.kill(supervisor, signal.SIGTERM)
    expect(eventually(lambda: not lab.is_running("mount-0")), "the new supervisor does not stop the mount")
    expect(read_file(lab.path(1, "file")) == b"last", "the last write is lost")


def running_for(point):
    """The processes of the mount on `point`."""
    found, namespace = [], os.readlink("/proc/self/ns/mnt")
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if os.readlink(process / "ns/mnt") == namespace and bytes(point) in read_file(
                process / "cmdline"
            ):
                found.append(int(process.name))
    return found


def is_guard(pid):
    return attempt(read_file, f"/proc/{pid}/comm") == b"fuse-guard\n"


def expect_to_be_whole(lab, point, descriptor):
    found = attempt(os.pread, descriptor, 4, 0)
    expect(found == b"data", f"a read gives {found!r}")
    expect(attempt(os.fsync, descriptor) is None, "an unsynced write was lost")
    is_whole = eventually(lambda: sorted(map(is_guard, running_for(point))) == [False, False, True])
    expect(is_whole, "the mount is not two processes and a guard")


def test_open_files_survive_the_death_of_the_supervisor_between_two_serving_processes(lab):
    lab.up(mounts=1)
    (point := lab.scratch / "point").mkdir()
    mount, old = start_mount(lab, point)
    os.write(descriptor := os.open(point / "file", os.O_RDWR | os.O_CREAT), b"data")
    freeze(old)
    lab.spawn(lab.binary, "remount", point)
    orders = checked(libc.syscall(PIDFD_GETFD, os.pidfd_open(old), 0, 0))
    assert select.select([orders], [], [], 60)[0], "the old process is not ordered to hand over"
    os.close(orders)
    (successor,) = (it for it in running_for(point) if b"=replacement" in read_file(f"/proc/{it}/environ"))
    freeze(successor)
    os.kill(old, signal.SIGCONT)
    wait_until(lambda: int((lab.scratch / "pid").read_text()) != old, "the old process has ended")
    mount.kill(signal.SIGKILL)
    expect_to_be_whole(lab, point, descriptor)


def test_an_upgrade_leaves_no_stale_page_and_loses_no_store(lab):
    """One file is used again after the handover's first drop. The last drop leaves out the other."""

    def has_page(mapping):
        checked(libc.mincore(ctypes.c_void_p(mapping.address), PAGE, found := (ctypes.c_ubyte * 1)()))
        return found[0] & 1

    lab.up(mounts=1)
    (point := lab.scratch / "point").mkdir()
    _, old = start_mount(lab, point)
    names = ["used", "idle"]
    for name in names:
        write_file(lab.path(0, name), b"o" * 2 * PAGE)
    used = Mapping(os.open(point / "used", os.O_RDONLY), 2 * PAGE, writable=False)
    idle = Mapping(os.open(point / "idle", os.O_RDWR), 2 * PAGE)
    mappings = [used, idle]
    assert [it.load(0, 1) for it in mappings] == [b"o", b"o"]
    idle.store(0, b"s")
    freeze(old)
    lab.spawn(lab.binary, "remount", point)
    orders = checked(libc.syscall(PIDFD_GETFD, os.pidfd_open(old), 0, 0))
    assert select.select([orders], [], [], 60)[0], "the old process is not ordered to hand over"
    os.close(orders)
    # The successor would drop the pages too. The handover must save the store, and so waits for the servers.
    freeze(successor := await_process(point, b"=replacement"))
    lab.signal(signal.SIGSTOP, *lab.servers())
    os.kill(old, signal.SIGCONT)
    wait_until(lambda: not has_page(used), "the first drop has begun")
    in_thread(used.load, PAGE, 1).settle(0.2)
    lab.signal(signal.SIGCONT, *lab.servers())
    wait_until(lambda: old not in running_for(point), "the old process has ended")

    for name in names:
        write_file(lab.path(0, name), b"n", PAGE)
    loads = [in_thread(it.load, PAGE, 1).settle(0.2) for it in mappings]
    os.kill(successor, signal.SIGCONT)
    found = [load.outcome() for load in loads]
    expect(found == [b"n", b"n"], f"after another host's writes, the mappings show {found}")
    idle.sync()
    found = read_file(lab.path(0, "idle"))[::PAGE]
    expect(found == b"sn", f"the file's pages begin with {found}")


def test_open_files_survive_the_death_of_the_supervisor_at_any_time_in_a_remount(lab):
    lab.up(mounts=1)
    (point := lab.scratch / "point").mkdir()
    mount, _ = start_mount(lab, point)
    supervisor, descriptor = mount.pid, os.open(point / "file", os.O_RDWR | os.O_CREAT)
    began = time.monotonic()
    lab.catena("remount", point)
    duration = time.monotonic() - began
    for step in range(25):
        os.pwrite(descriptor, b"data", 0)
        remount = lab.spawn(lab.binary, "remount", point)
        time.sleep(duration * step / 20)
        supervisor = replace_supervisor(mount.output, supervisor)
        assert remount.has_ended(60)
        expect_to_be_whole(lab, point, descriptor)
        wait_until(lambda: lab.catena("remount", point, check=False).status == 0, "no handover is under way")


def await_process(point, variable):
    """Waits for a process of the mount on `point` that has `variable` in its environment."""

    def has_it(pid):
        with contextlib.suppress(OSError):
            return variable in read_file(f"/proc/{pid}/environ")

    return wait_until(lambda: next(filter(has_it, running_for(point)), None), f"a process has {variable}")


def crash_and_hold_up_the_restart(lab, serving):
    """A new process waits in reading its credentials, until the function that this returns is called."""
    path, aside = Path(lab.credentials("client")), lab.scratch / "credentials"
    path.rename(aside)
    os.mkfifo(path)
    os.kill(serving, signal.SIGKILL)

    def let_it_go_on():
        waiting = os.open(path, os.O_WRONLY)
        aside.rename(path)
        os.close(waiting)

    return let_it_go_on


def test_open_files_survive_the_death_of_the_supervisor_during_a_restart(lab):
    lab.up(mounts=1)
    (point := lab.scratch / "point").mkdir()
    mount, serving = start_mount(lab, point)
    write_file(point / "file", b"data")
    supervisor, descriptor = mount.pid, os.open(point / "file", os.O_RDONLY)
    let_it_go_on = crash_and_hold_up_the_restart(lab, serving)
    for _ in range(2):
        restarted = await_process(point, b"=restart")
        supervisor = replace_supervisor(mount.output, supervisor)
        wait_until(lambda: restarted not in running_for(point), "it dies with the supervisor")  # noqa: B023
    let_it_go_on()
    expect_to_be_whole(lab, point, descriptor)


def test_a_restart_that_is_stopped_leaves_no_process_behind(lab):
    lab.up(mounts=1)
    (point := lab.scratch / "point").mkdir()
    mount, serving = start_mount(lab, point)
    crash_and_hold_up_the_restart(lab, serving)
    await_process(point, b"=restart")
    mount.kill(signal.SIGTERM)
    expect(mount.has_ended(30) and eventually(lambda: not running_for(point)), "the mount does not stop")
    expect(not point.is_mount(), "it is still mounted")


def test_a_standby_that_was_frozen_starts_no_second_serving_process(lab):
    lab.up(mounts=1)
    (point := lab.scratch / "point").mkdir()
    mount, old = start_mount(lab, point)
    os.write(descriptor := os.open(point / "file", os.O_RDWR | os.O_CREAT), b"data")
    freeze(old)
    lab.spawn(lab.binary, "remount", point)
    freeze(standby := await_process(point, b"=standby"))
    guard = await_process(point, b"CATENA_GUARD=")
    orders = checked(libc.syscall(PIDFD_GETFD, os.pidfd_open(old), 0, 0))
    assert select.select([orders], [], [], 60)[0], "the old process is not ordered to hand over"
    os.close(orders)
    mount.kill(signal.SIGKILL)
    assert mount.has_ended(30)
    os.kill(old, signal.SIGCONT)
    wait_until(lambda: "has been restarted" in mount.output(), "a new supervisor has replaced the process")

    serving = int((lab.scratch / "pid").read_text())
    (supervisor,) = map(int, re.findall(r"process (\d+) is now the mount's supervisor", mount.output()))
    freeze(serving)
    os.kill(supervisor, signal.SIGKILL)
    wait_until(lambda: supervisor not in running_for(point), "the supervisor has died")
    os.kill(standby, signal.SIGCONT)
    expect(
        eventually(lambda: set(running_for(point)) == {serving, guard}),
        "the standby takes over beside a live process",
    )
    os.kill(serving, signal.SIGCONT)
    expect_to_be_whole(lab, point, descriptor)


def test_a_new_supervisor_tells_systemd_that_it_is_the_main_process(lab):
    lab.up(mounts=1)
    (point := lab.scratch / "point").mkdir()
    systemd = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    systemd.bind("\0systemd")
    systemd.settimeout(30)
    cluster = ["--managers", lab.flag("mount-0", "--managers"), "--credentials", lab.credentials("client")]
    mount = lab.spawn("env", "NOTIFY_SOCKET=@systemd", lab.binary, "mount", *cluster, "--cache-mib=64", point)
    assert systemd.recv(100) == b"READY=1"
    mount.kill(signal.SIGKILL)
    message = attempt(systemd.recv, 100)
    expect(isinstance(message, bytes) and message.startswith(b"MAINPID="), f"systemd hears {message!r}")
    write_file(point / "file", b"data")
    # A second signal must end the serving process too, which would otherwise start yet another supervisor.
    main = int(message.split(b"=")[1])
    for sent in (signal.SIGSTOP, signal.SIGTERM, signal.SIGINT, signal.SIGCONT):
        os.kill(main, sent)

    def is_served():
        return not isinstance(attempt(os.listdir, point), OSError) and point.is_mount()

    # The connection can end at any moment, and so between those two calls.
    expect(eventually(lambda: attempt(is_served) is False), "it serves on")


def start_mount(lab, point):
    """Returns the supervisor, and the serving process's ID."""
    cluster = ["--managers", lab.flag("mount-0", "--managers"), "--credentials", lab.credentials("client")]
    flags = ["--cache-mib=64", "--pid-file", pid_file := lab.scratch / "pid"]
    mount = lab.spawn(lab.binary, "mount", *cluster, *flags, point)
    wait_until(lambda: "mounted on" in mount.output(), "the mount starts")
    return mount, int(pid_file.read_text())


def test_a_request_to_stop_outlives_the_supervisor(lab):
    lab.up(mounts=1)
    (point := lab.scratch / "point").mkdir()
    mount, serving = start_mount(lab, point)
    freeze(mount.pid)
    os.kill(serving, signal.SIGTERM)
    assert not mount.has_ended(0.5)
    mount.kill(signal.SIGKILL)
    expect(eventually(lambda: "unmounted" in mount.output()), "the mount does not stop")


def test_stopping_a_detached_mount_spares_the_next_on_its_directory(lab):
    lab.up(mounts=1)
    (point := lab.scratch / "point").mkdir()
    old, _ = start_mount(lab, point)
    os.open(point, os.O_PATH)
    lab.run("umount", "--lazy", point)
    start_mount(lab, point)
    old.kill(signal.SIGTERM)
    assert old.has_ended(30)
    expect(point.is_mount(), "the new mount is gone")


def test_killing_both_processes_ends_a_mount_that_is_following_a_move(lab):
    lab.up(mounts=1)
    for name in ("x/job", "y"):
        lab.path(0, name).mkdir(parents=True)
    (point := lab.scratch / "point").mkdir()

    def move_back_and_forth():
        for old, new in itertools.cycle(["xy", "yx"]):
            os.rename(lab.path(0, f"{old}/job"), lab.path(0, f"{new}/job"))

    def use(directory):
        while True:
            os.stat(".", dir_fd=directory)

    def is_waiting_for_itself(serving):
        """Leaves the process stopped if it is."""
        os.kill(serving, signal.SIGSTOP)
        time.sleep(0.01)
        for thread in Path(f"/proc/{serving}/task").iterdir():
            with contextlib.suppress(OSError):
                if (thread / "wchan").read_text() == "request_wait_answer":
                    return True
        os.kill(serving, signal.SIGCONT)
        return False

    in_thread(move_back_and_forth)
    # The request may not have been received yet, and then it does no harm.
    for _ in range(8):
        mount, serving = start_mount(lab, point)
        job = wait_until(
            lambda: isinstance(it := attempt(os.open, point / "x/job", os.O_PATH), int) and it, "it opens"
        )
        user = in_thread(use, job)
        eventually(functools.partial(is_waiting_for_itself, serving), 2)
        for number, pid in [
            (signal.SIGSTOP, serving),
            (signal.SIGKILL, mount.pid),
            (signal.SIGKILL, serving),
        ]:
            os.kill(pid, number)
        expect(isinstance(user.outcome(20), OSError), "a call on the dead mount hangs")
        os.close(job)


def test_a_stuck_unmount_delays_neither_the_last_flush_nor_a_second_signal(lab):
    """On older kernels an unmount can wait for a page. Here it waits for the mount point's file system."""
    lab.up()
    point = lab.path(0, "directory/point")
    point.mkdir(parents=True)
    cluster = ["--managers", lab.flag("mount-0", "--managers"), "--credentials", lab.credentials("client")]
    mount = lab.spawn(lab.binary, "mount", *cluster, "--cache-mib=64", point)
    wait_until(point.is_mount, "the inner mount starts")
    os.write(os.open(point / "file", os.O_WRONLY | os.O_CREAT), b"unsynced")
    serving = Path(f"/proc/{mount.pid}/task/{mount.pid}/children").read_text().split()[0]
    lab.do("pause", "mount-0")
    mount.kill(signal.SIGTERM)
    has_stopped = eventually(lambda: not Path(f"/proc/{serving}").exists())
    expect(has_stopped, "the serving process is not told to stop")
    expect(read_file(lab.path(1, "file")) == b"unsynced", "the last writes are lost")
    assert not mount.has_ended(), "the unmount was not stuck"
    mount.kill(signal.SIGTERM)
    expect(mount.has_ended(30), "the supervisor ignores a second signal")


def test_a_lock_outlives_a_crash_while_the_managers_are_down(lab):
    lab.up()
    here, there = (os.open(path, os.O_RDWR | os.O_CREAT) for path in lab.paths("file"))
    fcntl.flock(here, fcntl.LOCK_EX)
    rival = in_thread(fcntl.flock, there, fcntl.LOCK_EX)
    lab.kill("manager-0")
    lab.crash("mount-0")
    expect(not rival.has_ended(60), "another host gets the lock")
    lab.do("start", "manager-0")
    expect(attempt(os.write, here, b"x") == 1, "the holder cannot write")


@pytest.mark.parametrize("size", [10, MIB])
def test_a_snapshots_file_that_was_open_during_a_crash_can_be_opened_again(lab, size: int) -> None:
    lab.up(mounts=1)
    write_file(lab.path(0, "file"), data := os.urandom(size))
    lab.catena("snapshot", "create", lab.path(0), "old")
    view = lab.path(0, ".snapshots/old/file")
    kept = os.open(view, os.O_RDONLY)
    lab.crash("mount-0")
    # This waits for the successor's session.
    write_file(lab.path(0, "other"), b"x")
    opened = attempt(os.open, view, os.O_RDONLY)
    expect(isinstance(opened, int), f"open gives {opened!r}")
    expect(os.pread(opened, size, 0) == os.pread(kept, size, 0) == data, "the file has other bytes")
