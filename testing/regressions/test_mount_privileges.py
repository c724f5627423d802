"""There is one kind of live mount: root's, which sees its callers. Other mounts and callers are refused."""

import errno
import os
import socket
import stat
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import (
    Lab,
    attempt,
    checked,
    expect,
    in_process,
    libc,
    read_file,
    wait_until,
    write_file,
)

USER = 1000
CLONE_NEWNS, CLONE_NEWUSER, CLONE_NEWPID = 0x20000, 0x10000000, 0x20000000


def without(capability: str) -> list[str]:
    return ["setpriv", f"--bounding-set=-{capability}", f"--inh-caps=-{capability}"]


CONFINEMENTS = {
    "root's user ID": ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups"],
    "CAP_SYS_ADMIN": without("sys_admin"),
    "CAP_SYS_PTRACE": without("sys_ptrace"),
    "CAP_DAC_READ_SEARCH": without("dac_read_search"),
    "the host's user namespace": ["unshare", "--map-root-user", "--mount"],
    "a /proc of its own PID namespace": ["unshare", "--pid", "--fork"],
}


def mount_as_sidecar(lab: Lab, *flags: str) -> tuple[Path, Callable[[], str]]:
    """Mounts in a PID namespace that lacks this process. Returns the mount point, and a reader of the log."""
    (shared := lab.scratch / "shared").mkdir()
    lab.run("mount", "--bind", "--make-shared", shared, shared)
    container = ["unshare", "--pid", "--fork", "--mount-proc", "--propagation=unchanged"]
    return shared / "point", lab.mount(shared / "point", *flags, under=container).output


@pytest.mark.parametrize("missing", CONFINEMENTS)
def test_a_confined_mount_of_a_live_tree_refuses_to_start_and_says_what_it_lacks(
    lab: Lab, missing: str
) -> None:
    lab.up(mounts=1)
    mount = lab.spawn_mount(point := lab.scratch / "point", under=CONFINEMENTS[missing])
    wait_until(lambda: mount.has_ended() or "mounted on" in mount.output(), "the mount starts or fails")
    expect(f"lacks {missing}." in mount.output(), f"the mount says: {mount.output()}")
    expect(mount.result().status != 0 and not point.is_mount(), "it has mounted")


def test_a_user_can_mount_a_snapshot_and_replace_its_serving_process(lab: Lab) -> None:
    lab.up(mounts=1)
    lab.path(0, "data").mkdir()
    write_file(lab.path(0, "data/file"), b"old")
    lab.catena("snapshot", "create", lab.path(0, "data"), "first")
    write_file(lab.path(0, "data/file"), b"new")
    # As on most hosts, every user may open the device. This copy of it is in the test's namespace only.
    (home := lab.scratch / "home").mkdir()
    lab.run("mount", "-t", "tmpfs", "home", home)
    os.mknod(home / "fuse", stat.S_IFCHR, os.stat("/dev/fuse").st_rdev)
    (home / "fuse").chmod(0o666)
    lab.run("mount", "--bind", home / "fuse", "/dev/fuse")
    (point := home / "point").mkdir()
    write_file(credentials := home / "client.pem", read_file(lab.credentials("client")))
    credentials.chmod(0o600)
    nobody = 65534  # `fusermount3` wants a user with a name.
    for path in (point, credentials):
        os.chown(path, nobody, nobody)
    flags = ["--managers", lab.flag("mount-0", "--managers"), "--credentials", credentials]
    mount = lab.spawn(lab.binary, "mount", *flags, "--subdir=data/.snapshots/first", point, user=nobody)
    wait_until(lambda: mount.has_ended() or "mounted on" in mount.output(), "the mount starts or fails")
    expect(not mount.has_ended(), f"the mount says: {mount.output()}")
    lab.catena("remount", point, user=nobody)
    found = in_process(read_file, point / "file", user=nobody).outcome()
    expect(found == b"old", f"the snapshot's file gives {found!r}")


def test_a_hidden_caller_is_refused_from_its_first_call_and_the_log_says_why(lab: Lab) -> None:
    lab.up(mounts=1)
    write_file(lab.path(0, "file"), b"data")
    point, log = mount_as_sidecar(lab)
    calls = [(os.stat, point), (os.listdir, point), (read_file, point / "file"), (os.mkdir, point / "new")]
    outcomes = [attempt(*call) for call in calls]
    expect(all(isinstance(it, PermissionError) for it in outcomes), f"the calls give {outcomes}")
    expect("outside this mount's PID namespace" in log(), f"the log has: {log()}")


def test_a_hidden_caller_cannot_use_a_descriptor_that_a_visible_one_has_opened(lab: Lab) -> None:
    lab.up(mounts=1)
    point, _ = mount_as_sidecar(lab)
    ours, theirs = socket.socketpair()

    def open_and_send() -> None:
        descriptor = os.open(point / "file", os.O_RDWR | os.O_CREAT)
        os.write(descriptor, b"data")
        socket.send_fds(theirs, [b"."], [descriptor])

    def in_the_sidecar() -> None:
        def is_in_sidecar(process: Path) -> bool:
            words = attempt((process / "cmdline").read_bytes)
            return isinstance(words, bytes) and words.startswith(b"unshare") and bytes(point) in words

        starter = next(filter(is_in_sidecar, Path("/proc").glob("[0-9]*")))
        checked(libc.setns(os.open(starter / "ns/pid_for_children", os.O_RDONLY), CLONE_NEWPID))
        in_process(open_and_send).result()

    in_process(in_the_sidecar).result()
    [descriptor] = socket.recv_fds(ours, 1, 1)[1]
    calls = [(os.pread, 4, 0), (os.write, b"more"), (os.ftruncate, 0), (os.fstat,)]
    errors = [getattr(attempt(call, descriptor, *rest), "errno", None) for call, *rest in calls]
    expect(errors == [errno.EACCES] * 4, f"the calls give {errors}")
    os.close(descriptor)
    expect(read_file(lab.path(0, "file")) == b"data", "the file has changed")


def test_a_hidden_caller_can_read_a_snapshot(lab: Lab) -> None:
    lab.up(mounts=1)
    lab.path(0, "data/inner").mkdir(parents=True)
    write_file(lab.path(0, "data/inner/file"), data := os.urandom(100_000))
    lab.catena("snapshot", "create", lab.path(0, "data"), "first")
    point, _ = mount_as_sidecar(lab, "--subdir=data/.snapshots/first")
    expect(attempt(read_file, point / "inner/file") == data, "the file cannot be read")


def test_a_job_in_its_own_namespaces_loses_nothing_under_the_hosts_mount(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("log")

    def job() -> list[int]:
        log, written = os.open(here, os.O_WRONLY | os.O_CREAT), []
        for _ in range(10):
            # Python's own call would hide an EINTR by trying again.
            written.append(libc.write(log, b"line\n", 5))
            os.truncate(there, 0)
        return written

    def container() -> list[int]:
        checked(libc.unshare(CLONE_NEWUSER | CLONE_NEWPID | CLONE_NEWNS))
        for name, text in [("setgroups", "deny"), ("uid_map", "0 0 1"), ("gid_map", "0 0 1")]:
            Path("/proc/self", name).write_text(text)
        return in_process(job).result()

    written = in_process(container).outcome()
    expect(written == [5] * 10, f"the writes give {written}")
