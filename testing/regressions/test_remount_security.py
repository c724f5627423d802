"""`catena remount --all` runs as root at every upgrade, among users who may pose as supervisors."""

import os
import socket
from multiprocessing import Event
from pathlib import Path

from harness import checked, expect, in_process, libc

EVE = 5001
MS_BIND = 0x1000
OPEN_TREE, CLONE_RECURSIVELY = 428, 0x8001


def mount_for(user, path):
    """Makes a mount of Catena's type, as `fusermount3` does for any user. Returns its device number."""
    path.mkdir()
    with open("/dev/fuse", "r+b", buffering=0) as device:
        options = f"fd={device.fileno()},rootmode=40000,user_id={user},group_id={user}"
        checked(libc.mount(b"none", bytes(path), b"fuse.catena", 0, options.encode()))
    lines = [line.split() for line in Path("/proc/self/mountinfo").read_text().splitlines()]
    return next(fields[2] for fields in lines if fields[4] == str(path))


def disguise(file, name, directory):
    """A descriptor of the file that looks like a memory file's. With a user namespace, anyone can get one."""
    relative = f"memfd:{name} (deleted)"
    (directory / relative).parent.mkdir(parents=True)
    (directory / relative).touch()
    checked(libc.mount(bytes(file), bytes(directory / relative), None, MS_BIND, None))
    tree = checked(libc.syscall(OPEN_TREE, -1, bytes(directory), CLONE_RECURSIVELY))
    return os.open(relative, os.O_PATH, dir_fd=tree)


def test_remount_sends_a_false_supervisor_no_file_of_her_choice(lab):
    secret = lab.scratch / "secret"
    secret.touch(0o600)
    name = f"catena-mount/{mount_for(EVE, lab.scratch / 'eve')}/0"
    held = disguise(secret, name, lab.scratch / "tree")
    assert os.readlink(f"/proc/self/fd/{held}") == f"/memfd:{name} (deleted)"
    listens = Event()

    def pose_as_supervisor():
        listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        listener.bind(f"\0{name}")
        listener.listen()
        listens.set()
        while True:
            request, descriptors, _, _ = socket.recv_fds(listener.accept()[0], 4096, 8)
            if request:
                return descriptors

    eve = in_process(pose_as_supervisor, user=EVE)
    assert listens.wait(60)
    lab.catena("remount", "--all", check=False)
    expect(eve.result() == [], "she was sent a descriptor")
