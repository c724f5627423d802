"""What survives the death of one of a mount's two processes."""

import os
import resource
import signal
import time
from pathlib import Path

from harness import (
    MIB,
    attempt,
    eventually,
    expect,
    in_thread,
    known_issue,
    libc,
    read_file,
    wait_until,
    write_file,
)

PROCESS_MRELEASE = 448


def test_reads_are_served_again_after_a_kill_for_memory(lab):
    lab.up()
    write_file(lab.path(1, "file"), os.urandom(32 * MIB))

    def read_for_ever(offset):
        descriptor, buffer = os.open(lab.path(0, "file"), os.O_RDONLY), bytearray(16 * MIB)
        while True:
            os.preadv(descriptor, [buffer], offset)

    readers = [in_thread(read_for_ever, offset) for offset in (0, 16 * MIB)]
    for kills in range(1, 31):
        time.sleep(0.4)
        old = lab.pid("mount-0")
        # The OOM killer sends SIGKILL, and frees the victim's memory without waiting for it to exit.
        process = os.pidfd_open(old)
        signal.pidfd_send_signal(process, signal.SIGKILL)
        libc.syscall(PROCESS_MRELEASE, process, 0)
        wait_until(lambda old=old: lab.pid("mount-0") != old, "there is a new serving process")
        errors = [reader.outcome() for reader in readers if reader.has_ended()]
        expect(not errors, f"after {kills} kills, a read gives {errors}")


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


@known_issue("gaps-beside-a-local-file-system")
def test_open_files_survive_the_death_of_the_supervisor(lab):
    lab.up(mounts=1)
    write_file(lab.path(0, "file"), b"data")
    descriptor, supervisor = os.open(lab.path(0, "file"), os.O_RDONLY), lab.supervisor("mount-0")
    os.kill(supervisor, signal.SIGKILL)
    for _ in range(50):
        found = attempt(os.pread, descriptor, 4, 0)
        expect(found == b"data", f"a read gives {found!r}")
        time.sleep(0.1)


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
