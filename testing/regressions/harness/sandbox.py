"""Runs one test so that it can neither hang the run nor disturb another test.

pytest forks a watchdog, which enters new mount and network namespaces and forks the test. Only the test and
its children touch a mount. When the test ends or runs out of time, the watchdog aborts the FUSE connections,
which ends every hung call, and kills all its descendants. Their mounts and packet filters end with them.
"""

import contextlib
import fcntl
import os
import resource
import signal
import socket
import struct
import sys
import tempfile
import threading
import time
from multiprocessing import Pipe
from pathlib import Path

from . import commands, places
from .calls import PATIENCE_SECONDS, Call, eventually, in_process, send_answer
from .files import checked, libc

REPOSITORY = Path(__file__).resolve().parents[3]
BINARY = Path(os.environ.get("CATENA_BINARY", REPOSITORY / "target/release/catena")).resolve()

CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000
MS_BIND, MS_REC, MS_PRIVATE = 0x1000, 0x4000, 0x40000
MNT_DETACH = 2
PR_SET_CHILD_SUBREAPER = 36
SIOCSIFFLAGS, IFF_UP = 0x8914, 1


def run(test, scratch, seconds):
    """Raises what the test raised."""
    assert os.geteuid() == 0, "the regression tests need root"
    assert BINARY.exists(), f"{BINARY} is missing: build it, or set CATENA_BINARY"
    watchdog = in_process(watch, test, scratch, seconds, os.getpid())
    try:
        watchdog.result(seconds + 2 * PATIENCE_SECONDS)
    except KeyboardInterrupt:
        watchdog.kill(signal.SIGINT)
        watchdog.has_ended(PATIENCE_SECONDS)
        raise


def watch(test, scratch, seconds, runner):
    os.setsid()
    isolate(scratch)
    connections = Connections(scratch / "connections")
    listener = commands.listen()
    reader, writer = Pipe(duplex=False)
    child, call = in_process(answer_and_stay, writer, test, scratch / "stacks"), Call(reader)
    threading.Thread(target=commands.serve, args=(listener,), daemon=True).start()
    deadline = time.monotonic() + seconds
    try:
        while not call.has_ended(0.1) and os.getppid() == runner:
            connections.notice_new()
            assert not child.has_ended(), f"the test's process died: {child.outcome()!r}"
            if time.monotonic() > deadline:
                place, stacks = places.of_test(child.pid, scratch / "stacks", connections.abort_all)
                print(stacks, file=sys.stderr, flush=True)
                raise AssertionError(f"the test did not end in {seconds} s. It was at {place}")
        call.result(0)
    finally:
        connections.abort_all()
        assert eventually(kill_children, PATIENCE_SECONDS), "some of the test's processes cannot be killed"


def answer_and_stay(connection, test, stacks):
    """The test's process answers without exiting, because an exit closes files, and so may block."""
    places.dump_on_request(stacks)
    send_answer(connection, test, ())
    threading.Event().wait()


def isolate(scratch):
    checked(libc.unshare(CLONE_NEWNS | CLONE_NEWNET))
    checked(libc.mount(None, b"/", None, MS_REC | MS_PRIVATE, None))
    # Our copies of other people's mounts would keep those alive, and `remount --all` would find them.
    for _, path in reversed(fuse_mounts()):
        libc.umount2(path, MNT_DETACH)
    with socket.socket() as any_socket:
        fcntl.ioctl(any_socket, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
    # Orphans, such as the lab's nodes, become our children.
    checked(libc.prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
    # Other users may be unable to reach the binary where it was built.
    (scratch / "catena").touch()
    checked(libc.mount(bytes(BINARY), bytes(scratch / "catena"), None, MS_BIND, None))
    (scratch / "tmp").mkdir()
    (scratch / "tmp").chmod(0o1777)
    os.environ["TMPDIR"] = tempfile.tempdir = str(scratch / "tmp")
    os.environ["CATENA_CONFIG"] = "/dev/null"
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    os.umask(0o022)
    _, max_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_files, max_files))
    resource.setrlimit(resource.RLIMIT_CORE, (0, resource.getrlimit(resource.RLIMIT_CORE)[1]))


def fuse_mounts():
    """The connection's number and the path of each FUSE mount."""
    found = []
    for line in Path("/proc/self/mountinfo").read_bytes().splitlines():
        fields = line.split()
        if fields[fields.index(b"-") + 1].split(b".")[0] in (b"fuse", b"fuseblk"):
            major, minor = map(int, fields[2].split(b":"))
            found.append((major << 20 | minor, fields[4].replace(b"\\040", b" ")))
    return found


class Connections:
    """The `abort` files of the sandbox's FUSE connections.

    They are opened early, because a mount that was unmounted can still have hung calls, and because the
    kernel gives a connection's number to someone else once it has ended.
    """

    def __init__(self, directory):
        self.directory, self.aborts = directory, {}
        directory.mkdir()
        checked(libc.mount(b"none", bytes(directory), b"fusectl", 0, None))
        # Other people's mounts that could not be detached, such as those that are covered.
        self.notice_new()
        self.inherited = set(self.aborts)

    def notice_new(self):
        for number, _ in fuse_mounts():
            with contextlib.suppress(FileNotFoundError):
                abort = open(self.directory / str(number) / "abort", "wb", buffering=0)
                if number in dict(fuse_mounts()):
                    self.aborts[os.fstat(abort.fileno()).st_ino] = abort

    def abort_all(self):
        self.notice_new()
        for own in self.aborts.keys() - self.inherited:
            with contextlib.suppress(OSError):
                self.aborts[own].write(b"1")


def kill_children():
    """Whether none is left. The children of those that die become ours, for the next round."""
    # Reading a process's `stat` waits while it is in `execve`, which can hang on another test's mount.
    for thread in Path("/proc/self/task").iterdir():
        with contextlib.suppress(OSError):
            for child in (thread / "children").read_text().split():
                os.kill(int(child), signal.SIGKILL)
    try:
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass
    except ChildProcessError:
        return True
    return False
