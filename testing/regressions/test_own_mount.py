"""A mount reaches its own files wherever its mount point has gone, and still ends when nobody uses it."""

import errno
import os

import pytest
from harness import (
    PAGE,
    Lab,
    Mapping,
    attempt,
    eventually,
    expect,
    in_process,
    in_thread,
    libc,
    read_file,
    write_file,
)

KINDS = {"fuseblk": [], "plain": ["--syncfs=false"], "read-only": ["--read-only"]}


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("fate", ["covered", "moved", "detached"])
def test_a_mount_corrects_its_kernel_although_its_mount_point_is_gone(lab: Lab, fate: str, kind: str) -> None:
    lab.up(mounts=1)
    for parent in ("old", "new"):
        lab.path(0, parent).mkdir()
        write_file(lab.path(0, f"{parent}/name"), parent.encode())
    lab.path(0, "old/job").mkdir()
    mount = lab.mount(point := lab.scratch / "point", *KINDS[kind])
    job = os.open(point / "old/job", os.O_RDONLY)
    (elsewhere := lab.scratch / "elsewhere").mkdir()
    command, left = {
        "covered": (["mount", "-t", "tmpfs", "cover", point], [point, point]),
        "moved": (["mount", "--move", point, elsewhere], [elsewhere]),
        "detached": (["umount", "--lazy", point], []),
    }[fate]
    lab.run(*command)
    # Only a lookup by the mount itself tells the kernel of the directory's new parent.
    os.rename(lab.path(0, "old/job"), lab.path(0, "new/job"))
    found = attempt(read_file, f"/proc/self/fd/{job}/../name")
    expect(found == b"new", f"../name gives {found!r}")
    os.close(job)
    for path in left:
        lab.run("umount", path)
    expect(eventually(mount.has_ended), "the mount's processes outlive it")


def test_syncfs_and_the_own_calls_of_a_covered_mount_do_not_wait_for_each_other(lab: Lab) -> None:
    lab.up()
    ours, theirs = (os.open(path, os.O_RDWR | os.O_CREAT) for path in lab.paths("file"))
    os.ftruncate(ours, PAGE)
    mapping = Mapping(ours, PAGE)
    lab.run("mount", "--no-canonicalize", "-t", "tmpfs", "cover", lab.path(0))

    def store_and_sync() -> None:
        for turn in range(100):
            mapping.store(0, bytes([turn // 2]))
            os.pwrite(ours, b"x", 100)
            assert libc.syncfs(ours) == 0

    def change() -> None:
        for turn in range(100):
            os.fchmod(theirs, 0o600 | turn % 8)
            os.ftruncate(theirs, 2 * PAGE + turn % 3 * 1000)
            os.fstat(ours)

    def keep_reading() -> None:
        while True:
            os.pread(theirs, 1, 0)

    in_thread(keep_reading)
    outcomes = [call.outcome(100) for call in [in_thread(store_and_sync), in_thread(change)]]
    expect(outcomes == [None, None], f"the calls give {outcomes}")


def test_a_page_read_ends_although_a_covered_mount_is_synced_without_pause(lab: Lab) -> None:
    lab.up()
    ours, theirs = (os.open(path, os.O_RDWR | os.O_CREAT) for path in lab.paths("file"))
    copy = os.open(lab.scratch / "copy", os.O_WRONLY | os.O_CREAT)
    lab.run("mount", "--no-canonicalize", "-t", "tmpfs", "cover", lab.path(0))

    def keep_syncing() -> None:
        while True:
            libc.syncfs(ours)

    def send_shortened() -> int:
        # The page read must ask the kernel for its size, which is slow on a covered mount.
        os.ftruncate(theirs, 4 * PAGE)
        os.ftruncate(theirs, 100)
        return os.sendfile(copy, ours, 0, 4 * PAGE)

    in_process(keep_syncing)
    counts = in_thread(lambda: [send_shortened() for _ in range(50)]).outcome(60)
    expect(counts == [100] * 50, f"the calls give {counts}")


def test_a_read_only_mount_changes_nothing_through_a_writable_bind_mount(lab: Lab) -> None:
    lab.up(mounts=1)
    write_file(lab.path(0, "file"), b"data")
    lab.mount(point := lab.scratch / "point", "--read-only")
    assert os.statvfs(point).f_flag & os.ST_RDONLY
    (bound := lab.scratch / "bound").mkdir()
    lab.run("mount", "--bind", point, bound)
    lab.run("mount", "-o", "remount,bind,rw", bound)
    file, new = bound / "file", bound / "new"
    calls = [
        (os.open, file, os.O_WRONLY),
        (os.open, file, os.O_RDONLY | os.O_TRUNC),
        (os.open, new, os.O_CREAT),
        (os.truncate, file, 0),
        (os.chmod, file, 0),
        (os.setxattr, file, "user.name", b""),
        (os.mkdir, new),
        (os.mkfifo, new),
        (os.symlink, file, new),
        (os.link, file, new),
        (os.rename, file, new),
        (os.unlink, file),
    ]
    errors = [getattr(attempt(*call), "errno", None) for call in calls]
    expect(errors == [errno.EROFS] * len(calls), f"the calls give {errors}")
    expect(read_file(file) == b"data", "the file has changed")
