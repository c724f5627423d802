"""Pins what the kernel never tells a FUSE mount, and what a local disk does too. See docs/semantics.md.

If one of these tests fails on a newer kernel, the limit may have gone.
"""

import ctypes
import fcntl
import gzip
import mmap
import os
import socket
from pathlib import Path

import pytest
from harness import (
    MIB,
    PAGE,
    Lab,
    Mapping,
    attempt,
    checked,
    eventually,
    expect,
    in_thread,
    libc,
    read_file,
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


def test_the_kernel_answers_getcwd_without_asking_the_mount(lab: Lab) -> None:
    lab.up()
    for name in ("running/job", "finished"):
        lab.path(1, name).mkdir(parents=True)
    os.chdir(lab.path(0, "running/job"))
    os.rename(lab.path(1, "running/job"), lab.path(1, "finished/job"))
    lab.do("pause", "mount-0")
    found = attempt(os.getcwd)
    lab.do("resume", "mount-0")
    expect(found == str(lab.path(0, "running/job")), f"on a paused mount, getcwd gives {found!r}")
    os.stat(".")
    expect(os.getcwd() == str(lab.path(0, "finished/job")), "getcwd is still wrong after a request")


def test_the_kernel_ends_syncfs_on_a_plain_mount_without_asking_it_or_saving_a_store(lab: Lab) -> None:
    lab.up("--syncfs=false")
    here, there = lab.paths("mapped")
    write_file(here, b"old")
    Mapping(descriptor := os.open(here, os.O_RDWR), PAGE).store(0, b"new")
    lab.do("pause", "mount-0")
    outcome = attempt(libc.syncfs, descriptor)
    lab.kill("mount-0")
    found = in_thread(read_file, there).result()
    expect((outcome, found) == (0, b"old"), f"on a paused mount, syncfs gives {outcome!r} and leaves {found}")


def test_the_kernel_ends_msync_of_a_read_only_descriptor_without_asking_the_mount(lab: Lab) -> None:
    lab.up(mounts=1)
    write_file(path := lab.path(0, "file"), b"old")
    read_only, writable = (os.open(path, mode) for mode in (os.O_RDONLY, os.O_RDWR))
    lab.do("pause", "mount-0")
    outcome = attempt(lambda: Mapping(read_only, PAGE, writable=False).sync())
    assert not in_thread(lambda: Mapping(writable, PAGE, writable=False).sync()).has_ended(1)
    expect(outcome is None, f"on a paused mount, mmap and msync give {outcome!r}")


def test_the_kernel_stores_to_a_loaded_page_without_asking_the_mount(lab: Lab) -> None:
    """So a host that dies then has sent only what a reader sends. Not even `mprotect` sends a request."""
    lab.up(mounts=1)
    write_file(path := lab.path(0, "array"), b"old")
    mapping = Mapping(os.open(path, os.O_RDWR), PAGE, writable=False)
    assert mapping.load(0, 3) == b"old"

    def store() -> bytes:
        checked(libc.mprotect(ctypes.c_void_p(mapping.address), PAGE, mmap.PROT_READ | mmap.PROT_WRITE))
        ctypes.memmove(mapping.address, b"new", 3)
        return mapping.load(0, 3)

    lab.do("pause", "mount-0")
    expect((found := attempt(store)) == b"new", f"on a paused mount, a store and a load give {found!r}")


def mount_ext4(lab: Lab) -> tuple[Path, Path]:
    """Returns a sparse image, on a file system of 32 MiB, and where it is mounted."""
    for name in "memory", "ext4":
        (lab.scratch / name).mkdir()
    lab.run("mount", "-t", "tmpfs", "-o", "size=32M", "memory", lab.scratch / "memory")
    lab.run(
        "mkfs.ext4", "-q", "-b", "4096", "-O", "^has_journal", image := lab.scratch / "memory/image", "16M"
    )
    lab.run("mount", "-o", "loop", image, lab.scratch / "ext4")
    return image, lab.scratch / "ext4"


def test_msync_of_a_read_only_descriptor_leaves_a_local_disks_pages_dirty(lab: Lab) -> None:
    image, point = mount_ext4(lab)

    def is_saved_by_msync(path: Path) -> bool:
        os.write(os.open(path, os.O_WRONLY | os.O_CREAT), data := os.urandom(PAGE))
        Mapping(reader := os.open(path, os.O_RDONLY), PAGE, writable=False).sync()
        is_saved = data in image.read_bytes()
        os.fsync(reader)
        assert data in image.read_bytes()
        return is_saved

    # The kernel may write a page at any time, so one file would not be enough.
    expect(not all(is_saved_by_msync(point / name) for name in "abcde"), "msync saves another's writes")


def test_syncfs_reports_a_failed_write_back_once_through_each_open_file(lab: Lab) -> None:
    image, point = mount_ext4(lab)
    writer, other = os.open(point / "file", os.O_WRONLY | os.O_CREAT), os.open(point, os.O_RDONLY)
    os.posix_fallocate(writer, 0, MIB)
    assert libc.syncfs(writer) == 0
    assert os.write(os.open(image.with_name("filler"), os.O_WRONLY | os.O_CREAT), bytes(32 * MIB)) < 32 * MIB
    os.write(writer, os.urandom(MIB))
    outcomes = [libc.syncfs(descriptor) for descriptor in (writer, other, os.dup(writer), other)]
    expect(outcomes == [-1, -1, 0, 0], f"on ext4, syncfs gives {outcomes}")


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


def test_a_load_of_a_cached_page_needs_no_process_of_the_mount(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("file")
    write_file(there, b"old")
    mapping = Mapping(os.open(here, os.O_RDONLY), 3, writable=False)
    assert mapping.load(0, 3) == b"old"
    lab.do("pause", "mount-0")
    write_file(there, b"new", 0)
    expect(attempt(mapping.load, 0, 3) == b"old", "the kernel has let the page expire")
    lab.do("resume", "mount-0")
    expect(eventually(lambda: mapping.load(0, 3) == b"new"), "the mount runs again, and the page stays")
