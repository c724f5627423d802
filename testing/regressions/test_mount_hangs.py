"""Calls that hang inside one mount, although the cluster could serve them."""

import contextlib
import fcntl
import mmap
import os
import shutil
import signal
import socket
import threading
import time
from itertools import count
from pathlib import Path

import pytest
from harness import (
    HUNG,
    MIB,
    PAGE,
    AsyncIo,
    Mapping,
    attempt,
    calls_in_progress,
    checked,
    eventually,
    expect,
    in_process,
    in_thread,
    known_issue,
    libc,
    sandbox,
    wait_until,
    write_file,
)
from harness.lab import process_fields
from harness.sandbox import fuse_mounts


def test_one_thread_can_map_a_file_while_another_writes_it(lab):
    lab.up(mounts=1)
    size = 64 * MIB

    def write_and_map(name):
        descriptor = os.open(lab.path(0, name), os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, size)
        untouched = libc.mmap(None, size, mmap.PROT_READ, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, 0)
        write = in_thread(libc.pwrite, descriptor, untouched, size, 0)
        time.sleep(0.005)
        while not write.has_ended():
            Mapping(descriptor, PAGE, writable=False).unmap()

    for number in range(8):
        outcome = in_process(write_and_map, f"file-{number}").outcome(20)
        expect(outcome is not HUNG, "mmap and pwrite wait for each other")
        assert outcome is None


def open_around_a_rename(lab, size, flags=0):
    """Two descriptors of one file on host 0, which host 1 renamed between the two opens."""
    before = os.open(lab.path(0, "file"), os.O_RDWR | os.O_CREAT)
    os.ftruncate(before, size)
    os.rename(lab.path(1, "file"), lab.path(1, "renamed"))
    return before, os.open(lab.path(0, "renamed"), os.O_RDWR | flags)


def test_large_writes_go_on_beside_a_mapping_of_a_renamed_file(lab):
    lab.up()
    writers, size = 16, 16 * MIB
    before, after = open_around_a_rename(lab, (writers + 1) * size)
    mapping, block, end, finished = Mapping(before, size), bytes(size), time.monotonic() + 10, []

    def store():
        mapping.store(0, os.urandom(1) * size)
        mapping.sync()

    def repeat(step, *arguments):
        while time.monotonic() < end:
            finished.append(step(*arguments))

    calls = [in_thread(repeat, store)]
    calls += [in_thread(repeat, os.pwrite, after, block, (1 + number) * size) for number in range(writers)]
    while not all(call.has_ended() for call in calls):
        count = len(finished)
        moves = eventually(
            lambda count=count: len(finished) > count or all(call.has_ended() for call in calls)
        )
        expect(moves, f"after {count} calls, none has ended for 30 s")
    for call in calls:
        call.result()


def test_asynchronous_writes_go_on_beside_a_mapping_of_a_renamed_file(lab):
    lab.up()
    before, after = open_around_a_rename(lab, 32 * MIB, os.O_DIRECT)
    Mapping(before, 16 * MIB).store(0, b"s" * 16 * MIB)

    def write():
        writes = [AsyncIo.write(after, bytes(PAGE), 16 * MIB + number * PAGE) for number in range(512)]
        return sum(write.wait(destroys=False) for write in writes)

    outcome = attempt(write, seconds=40)
    expect(outcome == 512 * PAGE, f"512 asynchronous writes give {outcome!r}")


def block_the_mount_on_a_page(lab):
    """Pauses the servers, and makes a thread of mount 0 wait in the kernel for a page that it is reading.

    The wait comes when a `stat` raises the remembered size. Returns the load that began the read.
    """
    here, there = lab.paths("file")
    write_file(there, b"7" * 100)
    descriptor = os.open(here, os.O_RDONLY)
    mapping = Mapping(descriptor, PAGE, writable=False)
    write_file(there, b"7" * 200)
    lab.each("pause", *lab.servers())
    load = in_thread(mapping.try_load, 0, 1).settle()
    in_thread(os.fstat, descriptor).settle()
    return load


def test_the_mount_recovers_from_a_panic_during_a_page_fault(lab):
    lab.up()
    load = block_the_mount_on_a_page(lab)
    lab.signal(signal.SIGABRT, "mount-0")
    lab.each("resume", *lab.servers())
    listing = attempt(os.listdir, lab.path(0))
    expect(listing == ["file"], f"after SIGABRT a listing gives {listing!r}")
    expect(load.outcome() == b"7", f"the page fault gives {load.outcome(0)!r}")


def has_metrics(address):
    host, port = address.split(":")
    try:
        with socket.create_connection((host, int(port)), timeout=5) as connection:
            connection.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
            return bool(connection.recv(100))
    except OSError:
        return False


def test_the_metrics_return_after_a_crash_during_a_page_fault(lab):
    lab.up()
    address = lab.flag("mount-0", "--metrics-listen")
    block_the_mount_on_a_page(lab)
    wait_until(lambda: has_metrics(address), "the mount has metrics")
    lab.crash("mount-0")
    expect(eventually(lambda: has_metrics(address), 20), "the metrics are not served 20 s after the crash")


def test_a_remount_with_a_program_on_the_mount_succeeds_or_is_refused(lab):
    lab.up()
    shutil.copy(lab.binary, lab.path(1, "catena"))
    remount = lab.spawn(lab.path(0, "catena"), "remount", lab.path(0))
    expect(remount.has_ended(45), "the remount has not ended after 45 s")
    listing = attempt(os.listdir, lab.path(0))
    expect(listing == ["catena"], f"after the remount a listing gives {listing!r}")


@pytest.mark.parametrize("call", ["page fault", "release of a lock"])
@pytest.mark.skip_silent_witnesses
def test_a_stalled_msync_leaves_other_files_alone(lab, call):
    lab.up()
    pages = 1200
    write_file(lab.path(1, "array"), b"o" * pages * PAGE)
    write_file(lab.path(1, "hole"), b"")
    os.truncate(lab.path(1, "hole"), MIB)
    array = Mapping(os.open(lab.path(0, "array"), os.O_RDWR), pages * PAGE)
    time.sleep(2)  # The pages of a file that was just written are dropped once more.
    array.load(0, pages * PAGE)
    lab.each("pause", *lab.servers())
    for page in range(0, pages, 2):
        array.store(page * PAGE, b"n")
    assert not in_thread(array.sync).settle(2).has_ended()
    descriptor = os.open(lab.path(0, "hole"), os.O_RDONLY)
    if call == "page fault":
        outcome = attempt(Mapping(descriptor, MIB, writable=False).try_load, 0, 1, seconds=20)
        expect(outcome == b"\0", f"a load from a hole gives {outcome!r}")
    else:
        # An unlock rightly waits for stores that the kernel still has. Only the msync may be left.
        is_alone = eventually(lambda: calls_in_progress(lab, "mount-0") <= 1, 20)
        expect(is_alone, "the write-backs keep their places in the kernel's queue")
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.close(descriptor)
        outcome = attempt(fcntl.flock, os.open(lab.path(1, "hole"), os.O_RDONLY), fcntl.LOCK_EX, seconds=20)
        expect(outcome is None, f"after the holder's close, another host's flock gives {outcome!r}")


@pytest.mark.skip_silent_witnesses
def test_a_read_that_meta_delayed_does_not_wait_for_other_files_chains(lab):
    lab.up()
    size = 16 * MIB
    write_file(lab.path(1, "stalled"), b"s" * size)
    write_file(lab.path(1, "hole"), b"")
    stalled, hole = (os.open(lab.path(0, name), os.O_RDONLY) for name in ("stalled", "hole"))
    os.truncate(lab.path(1, "hole"), size)  # This ends host 0's lease, so its next read asks meta.

    def use_up_the_memory_for_reads():
        reads = [in_thread(os.pread, stalled, size, 0) for _ in range(14)]
        reads[-1].settle(2)

    lab.each("pause", *lab.servers())
    use_up_the_memory_for_reads()
    lab.do("pause", "meta-0")
    read = in_thread(os.pread, hole, MIB, 0).settle(0.2)
    use_up_the_memory_for_reads()
    lab.do("resume", "meta-0")
    expect(read.outcome(25) == bytes(MIB), "the read of a hole still waits 25 s after meta came back")


def test_a_mount_can_be_upgraded_beside_slow_calls_that_overlap(lab):
    lab.up(mounts=1)
    files = [os.open(lab.path(0, f"file-{index}"), os.O_WRONLY | os.O_CREAT) for index in range(6)]
    for server in lab.servers():
        lab.do("slow", server, "--mibps", 4)
    is_done, syncs = False, []

    def save(descriptor):
        while not is_done:
            os.pwrite(descriptor, os.urandom(2 * MIB), 0)
            os.fsync(descriptor)
            syncs.append(descriptor)

    # Each round takes 3 s at the drives' rate, however fast the machine is.
    threads = [in_thread(save, descriptor) for descriptor in files]
    wait_until(lambda: set(syncs) == set(files), "every file has been saved")
    remount = lab.catena("remount", lab.path(0), check=False)
    is_done = True
    for thread in threads:
        thread.result()
    expect(remount.status == 0, remount.stderr)


def test_an_upgrade_waits_for_a_write_that_another_host_holds_up_for_more_than_a_lease(lab):
    lab.up()
    here, there = lab.paths("file")
    write_file(here, b"old")
    assert os.pread(os.open(there, os.O_RDONLY), 9, 0) == b"old"
    descriptor = os.open(here, os.O_WRONLY)
    lab.do("pause", "mount-1")
    write = in_thread(os.pwrite, descriptor, b"new", 3).settle(0.2)
    remount = lab.spawn(lab.binary, "remount", lab.path(0))
    # A new leader gives the silent host a whole lease again, as the takeover of a crashing mount does.
    write.has_ended(5)
    lab.kill("meta-0")
    lab.do("start", "meta-0")
    expect(remount.result(120).status == 0, remount.output())
    assert write.result() == 3


def test_an_upgrade_is_refused_while_a_call_hangs(lab):
    lab.up(mounts=1)
    serving = lab.pid("mount-0")
    lab.signal(signal.SIGSTOP, "meta-0")
    hung = in_thread(os.mkdir, lab.path(0, "directory"))
    wait_until(lambda: calls_in_progress(lab, "mount-0") > 0, "the call has arrived")
    remount = lab.catena("remount", lab.path(0), check=False)
    expect("calls in flight did not finish within" in remount.stderr, f"the remount gives {remount}")
    expect(lab.log("mount-0").count("delay the handover") == 1, "other calls were held up again and again")
    lab.signal(signal.SIGCONT, "meta-0")
    hung.result()
    expect(lab.pid("mount-0") == serving and lab.path(0, "directory").is_dir(), "the mount serves no more")


def test_a_remount_refuses_credentials_on_the_mount(lab):
    lab.up(mounts=1)
    credentials = shutil.copy(lab.flag("mount-0", "--credentials"), lab.path(0))
    remount = lab.catena("remount", lab.path(0), "--", f"--credentials={credentials}", check=False)
    expect(remount.status != 0 and "on the mount itself" in remount.stderr, f"the remount gives {remount}")


def kill_during_a_raise(lab, with_guard):
    """Kills the processes of a mount that waits in the kernel. Returns a page fault that waits for it."""
    lab.up()
    here, there = lab.paths("file")
    write_file(there, b"x" * 100)
    mapping = Mapping(os.open(here, os.O_RDONLY), PAGE, writable=False)
    # The page stays locked while it is read, and the new end of the file is in it.
    lab.signal(signal.SIGSTOP, *lab.servers())
    loading = in_process(mapping.load, 0, 1).settle(1)
    in_thread(os.truncate, there, 200).has_ended(3)
    if with_guard:
        os.kill(wait_until(lambda: guard_of(lab.path(0)), "the mount has a guard"), signal.SIGKILL)
    os.killpg(os.getpgid(lab.pid("mount-0")), signal.SIGKILL)
    return loading


def guard_of(mount_point):
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (process / "comm").read_bytes() == b"fuse-guard\n":
                if bytes(mount_point) in (process / "cmdline").read_bytes().split(b"\0"):
                    return int(process.name)


@pytest.mark.skip_silent_witnesses
def test_calls_end_when_a_whole_mount_is_killed_while_it_raises_a_size(lab):
    loading = kill_during_a_raise(lab, with_guard=False)
    expect(loading.outcome(20) is not HUNG, "the page fault outlives the mount")
    expect(attempt(os.stat, lab.path(0, "file")) is not HUNG, "a new call hangs on the dead mount")
    wait_until(lambda: not guard_of(lab.path(0)), "the guard has ended")


@pytest.mark.skip_silent_witnesses
def test_a_new_mount_ends_the_calls_of_one_that_was_killed_with_its_guard(lab):
    loading = kill_during_a_raise(lab, with_guard=True)
    cluster = ["--managers", lab.flag("mount-1", "--managers"), "--credentials", lab.credentials("client")]
    lab.spawn(lab.binary, "mount", *cluster, "--cache-mib=64", lab.path(0))
    expect(loading.outcome(20) is not HUNG, "the page fault outlives the mount")
    expect(eventually(lambda: attempt(os.listdir, lab.path(0)) == ["file"]), "the new mount does not serve")


@known_issue("killed-mount-keeps-its-connection", sometimes=True)
@pytest.mark.skip_silent_witnesses
def test_calls_end_when_a_mount_is_killed_with_its_guard(lab):
    loading = kill_during_a_raise(lab, with_guard=True)
    expect(loading.outcome(10) is not HUNG, "the page fault outlives the mount")


def mount_unserved(path):
    """Makes a FUSE mount that nobody answers, and returns its device and its number."""
    path.mkdir()
    device = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={device},rootmode=40000,user_id=0,group_id=0"
    checked(libc.mount(b"other", bytes(path), b"fuse", 0, options.encode()))
    return device, number_of(path)


def number_of(mount_point):
    return next(number for number, path in fuse_mounts() if path == bytes(mount_point))


def test_a_guard_leaves_a_later_connection_with_the_same_number_alone(lab):
    os.environ["CATENA_SYNCFS"] = "false"
    lab.up(mounts=1)
    number, guard = number_of(lab.path(0)), wait_until(lambda: guard_of(lab.path(0)), "the mount has a guard")
    wait_until(lambda: process_fields(guard)[0] == "S", "the guard waits")
    os.kill(guard, signal.SIGSTOP)
    lab.kill("mount-0")
    libc.umount2(bytes(lab.path(0)), 0)
    # The kernel gives out the lowest number that is free, unless another test has been quicker.
    other = next(filter(lambda it: it[1] >= number, (mount_unserved(lab.scratch / str(n)) for n in count())))

    def serve_without_a_main_thread():
        threading.Thread(target=threading.Event().wait).start()
        libc.pthread_exit(None)

    server = in_process(serve_without_a_main_thread)
    wait_until(lambda: process_fields(server.pid)[0] == "Z", "the main thread has ended")
    # A descriptor that is on its way through a socket belongs to no process.
    sender, receiver = socket.socketpair()
    socket.send_fds(sender, [b"x"], [other[0]])
    os.close(other[0])
    os.kill(guard, signal.SIGCONT)
    expect(eventually(lambda: not guard_of(lab.path(0))), "the guard outlives its mount")
    first_request = attempt(os.read, socket.recv_fds(receiver, 1, 1)[1][0], MIB)
    expect(isinstance(first_request, bytes), f"the other file system's device gives {first_request!r}")


def test_a_lab_aborts_no_connection_by_the_number_of_a_mount_that_has_gone(lab):
    lab.up(mounts=1)
    lab.kill("mount-0")
    # An ordinary file stands for the next mount's `abort`, and a lease on it holds up whoever opens it.
    checked(libc.mount(b"none", b"/sys/fs/fuse/connections", b"tmpfs", 0, None))
    abort = Path(f"/sys/fs/fuse/connections/{number_of(lab.path(0))}/abort")
    abort.parent.mkdir()
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    lease = os.open(abort, os.O_RDONLY | os.O_CREAT)
    fcntl.fcntl(lease, fcntl.F_SETLEASE, fcntl.F_RDLCK)
    down = lab.spawn(lab.binary, "lab", "down", lab.directory)
    wait_until(lambda: fcntl.fcntl(lease, fcntl.F_GETLEASE) == fcntl.F_UNLCK, "the lab opens the file")
    checked(libc.umount2(bytes(lab.path(0)), 0))
    os.close(lease)
    assert down.result().status == 0, down.output()
    expect(abort.read_bytes() == b"", "the lab aborts the next mount with that number")


def test_a_sandbox_aborts_no_mount_that_it_has_inherited(lab):
    device, _ = mount_unserved(point := lab.scratch / "other")
    # The inner sandbox cannot detach its copy of a mount that is covered.
    checked(libc.mount(b"none", bytes(point), b"tmpfs", 0, None))
    (inner := lab.scratch / "inner").mkdir()
    sandbox.run(lambda: None, inner, 60)
    first_request = attempt(os.read, device, MIB)
    expect(isinstance(first_request, bytes), f"the other file system's device gives {first_request!r}")


@pytest.mark.skip_silent_witnesses
def test_a_user_who_once_had_a_mounts_number_does_not_pass_for_the_mount(lab):
    os.environ["CATENA_SYNCFS"] = "false"
    earlier = [mount_unserved(lab.scratch / str(number)) for number in range(64)]
    in_process(threading.Event().wait, user=5001)
    for number, (device, _) in enumerate(earlier):
        checked(libc.umount2(bytes(lab.scratch / str(number)), 0))
        os.close(device)
    loading = kill_during_a_raise(lab, with_guard=False)
    expect(loading.outcome(20) is not HUNG, "the page fault outlives the mount")
    expect(eventually(lambda: not guard_of(lab.path(0))), "the guard outlives its mount")
