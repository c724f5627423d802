"""Pins what the kernel never tells a FUSE mount, and what a local disk does too. See docs/semantics.md.

If one of these tests fails on a newer kernel, the limit may have gone.
"""

import fcntl
import gzip
import os
import socket
from pathlib import Path

import pytest
from harness import (
    MIB,
    PAGE,
    Lab,
    attempt,
    expect,
    in_thread,
    write_file,
)

EXCLUSIVE = fcntl.LOCK_EX | fcntl.LOCK_NB
UNCLOSED_GZIP = """
import gzip, sys, threading, time
if sys.argv[1] == "package":
    import catena
    file = catena.CatenaFileSystem().open("/log", "w", compression="gzip")
else:
    file = gzip.open(sys.argv[1], "wt")
file.write("text")
threading.Thread(target=lambda: time.sleep(999), daemon=True).start()
"""


def test_the_kernel_grants_flock_on_a_directory_without_asking_the_mount(lab: Lab) -> None:
    lab.up()
    lab.path(0, "run").mkdir()
    ours, neighbours, theirs = (os.open(lab.path(host, "run"), os.O_RDONLY) for host in (0, 0, 1))
    fcntl.flock(theirs, EXCLUSIVE)
    lab.do("pause", "mount-0")
    outcomes = [attempt(fcntl.flock, descriptor, EXCLUSIVE) for descriptor in (ours, neighbours)]
    expect(outcomes[0] is None, f"on a paused mount, flock gives {outcomes[0]!r}")
    expect(isinstance(outcomes[1], BlockingIOError), "the lock does not exclude its own host")


@pytest.mark.parametrize("place", ["local disk", "mount"])
def test_one_sendfile_gives_each_page_as_it_is_when_its_turn_comes(lab: Lab, place: str) -> None:
    if place == "mount":
        lab.up()
    here, there = lab.paths("file") if place == "mount" else [lab.scratch / "file"] * 2
    write_file(there, b"a" * MIB)
    source, (sender, receiver) = os.open(here, os.O_RDONLY), socket.socketpair()
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, PAGE)
    sending = in_thread(os.sendfile, sender.fileno(), source, 0, MIB)
    found = receiver.recv(1)
    in_thread(write_file, there, b"b" * MIB, 0).result()
    found += receiver.recv(MIB - 1, socket.MSG_WAITALL)
    assert sending.result() == MIB
    old = found.count(b"a")
    expect(0 < old < MIB and found == b"a" * old + b"b" * (MIB - old), f"it gives {old} of the old bytes")


@pytest.mark.parametrize("place", ["local disk", "package"])
def test_python_does_not_end_a_compressed_file_that_a_daemon_thread_keeps(lab: Lab, place: str) -> None:
    if place == "package":
        lab.up()
    path: Path = lab.path(1, "log") if place == "package" else lab.scratch / "log"
    assert lab.spawn_python(UNCLOSED_GZIP, place if place == "package" else path).result(60).status == 0
    try:
        found = gzip.decompress(path.read_bytes())
    except EOFError:
        return
    expect(path.stat().st_size == 0, f"the unclosed file reads as a complete one, with {found}")
