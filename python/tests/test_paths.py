"""Paths, permissions and error numbers, compared call by call with what the kernel makes of the mount."""

import errno
import os
import random
import stat
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from support import Child

NAMES = ["a", "b", "c"]
MODES = [0o777, 0o777, 0o1777, 0o2777, 0o6777, 0o755, 0o775, 0o757, 0o733, 0o766, 0o700, 0o077, 0o555]
USERS = [(0, 0), (1001, 1001), (1001, 1001), (1002, 1001), (1003, 1003), (1004, 1004)]


class Kernel:
    """The calls of `catena.Client`, made through a mount."""

    def __getattr__(self, name):
        return getattr(os, name)

    def open(self, path, mode):
        return open(path, mode, buffering=0)

    def touch(self, path):
        os.utime(path)


def random_call(chance):
    def path():
        return "/".join(chance.choices(NAMES, k=chance.choice([1, 1, 1, 2, 2, 3])))

    def use(host, path, mode):
        with host.open(path, mode) as file:
            return file.read() if mode == "rb" else file.write(b"x")

    one, two, mode = path(), path(), chance.choice(MODES)
    how, winding = chance.choice(["rb", "r+b", "wb", "xb", "ab"]), f"{one}/../{two}/."
    calls = {
        f"open {one} {how}": lambda host, top: use(host, top + one, how),
        f"mkdir {one} {mode:o}": lambda host, top: host.mkdir(top + one, mode),
        f"chmod {one} {mode:o}": lambda host, top: host.chmod(top + one, mode),
        f"rename {one} {two}": lambda host, top: host.rename(top + one, top + two),
        f"symlink {two} {one}": lambda host, top: host.symlink(two, top + one),
        f"truncate {one}": lambda host, top: host.truncate(top + one, 2),
        f"listdir {one}": lambda host, top: sorted(host.listdir(top + one)),
        f"stat {one}": lambda host, top: describe(host.stat(top + one)),
        f"stat {winding}": lambda host, top: describe(host.stat(top + winding)),
        f"lstat {one}": lambda host, top: describe(host.stat(top + one, follow_symlinks=False)),
    }
    for name in ("unlink", "rmdir", "readlink", "touch"):
        calls[f"{name} {one}"] = lambda host, top, name=name: getattr(host, name)(top + one)
    return chance.choice(list(calls.items()))


def describe(status):
    return stat.filemode(status.st_mode), status.st_uid, status.st_gid, status.st_nlink, status.st_size


def outcome(call, host, top):
    try:
        return call(host, top)
    except OSError as error:
        return errno.errorcode[error.errno]


@pytest.mark.skipif(os.geteuid() != 0, reason="acting as several users takes root")
def test_random_calls_by_several_users_end_as_through_the_mount(client, home, mounted):
    def compare():
        seen = set()
        client.stat("/")
        for seed in range(40):
            chance = random.Random(seed)
            os.umask(chance.choice([0, 0, 0o002, 0o022]))
            for side in ("ours", "kernel"):
                client.mkdir(f"{home}/{side}{seed}")
                client.chmod(f"{home}/{side}{seed}", [0o777, 0o1777, 0o2777][seed % 3])
            for step in range(150):
                (name, call), (uid, gid) = random_call(chance), chance.choice(USERS)
                os.setgroups([1001] if uid == 1004 else [])
                os.setegid(gid)
                os.seteuid(uid)
                ours = outcome(call, client, f"{home}/ours{seed}/")
                kernels = outcome(call, Kernel(), f"{mounted[0]}/kernel{seed}/")
                os.seteuid(0)
                assert ours == kernels, f"seed {seed}, step {step}, user {uid}: {name}"
                seen.add(str(ours))
        return seen

    expected = {"EACCES", "EPERM", "ELOOP", "ENOTDIR", "EISDIR", "ENOTEMPTY", "EEXIST", "EINVAL", "ENOENT"}
    assert expected <= Child(compare).result(limit_seconds=240)


def test_stat_has_every_field_that_the_mount_gives(client, home, mounted):
    (mounted[0] / "f").write_bytes(b"12345")
    os.utime(mounted[0] / "f", ns=(-1_500_000_001, 1_700_000_000_123_456_789))
    ours, kernels = client.stat(f"{home}/f"), os.stat(mounted[1] / "f")
    for field in "mode ino nlink uid gid size blocks atime_ns mtime_ns ctime_ns".split():
        assert getattr(ours, f"st_{field}") == getattr(kernels, f"st_{field}"), field
    assert ours.st_mtime == pytest.approx(kernels.st_mtime, abs=1e-6)


def test_odd_names_and_absolute_links(client, home, mounted):
    name = os.fsdecode(b"\xff\xfe \n")
    client.open(f"{home}/{name}", "xb").close()
    assert client.listdir(home) == list(client.scan(home)) == os.listdir(mounted[0]) == [name]
    client.symlink(f"{home}/{name}", f"{home}/link")
    assert client.stat(f"/../..{home}/link") == client.stat(f"{home}/{name}")
    assert pytest.raises(OSError, client.mkdir, f"{home}/{'x' * 256}").value.errno == errno.ENAMETOOLONG
    assert pytest.raises(OSError, client.stat, f"{home}/a\0b").value.errno == errno.EINVAL
    pytest.raises(FileExistsError, client.rename, f"{home}/link", f"{home}/{name}", replace=False)


def test_an_open_that_races_a_rename_gets_the_old_file_or_the_new(client, home, mounted):
    def publish():
        for number in range(1, 200):
            (mounted[0] / "new").write_text(str(number))
            os.rename(mounted[0] / "new", mounted[0] / "latest")

    (mounted[0] / "latest").write_text("0")
    publisher, seen = Child(publish), 0
    while seen < 199:
        with client.open(f"{home}/latest") as file:
            seen, before = int(file.read()), seen
        assert seen >= before
    publisher.result()


def test_of_several_hosts_that_make_the_same_move_only_one_succeeds(client, home, mounted):
    jobs = range(300)
    for job in jobs:
        client.open(f"{home}/todo-{job}", "xb").close()

    def claim(job):
        return outcome(lambda host, top: host.rename(f"{top}/todo-{job}", f"{top}/taken-{job}"), client, home)

    claimants = [Child(lambda: [job for job in jobs if claim(job) != "ENOENT"]) for _ in range(4)]
    assert sorted(job for claimant in claimants for job in claimant.result()) == list(jobs)

    os.link(mounted[0] / "taken-0", mounted[0] / "link")
    client.rename(f"{home}/taken-0", f"{home}/link")
    assert client.stat(f"{home}/taken-0").st_nlink == 2


def test_a_listing_has_each_file_once_while_another_host_renames_them(client, other, home):
    names = [str(number) for number in range(3000)]
    for name in names:
        client.open(f"{home}/{name}", "xb").close()

    def rename_some():
        for name in names[:600]:
            other.rename(f"{home}/{name}", f"{home}/{name}.done")

    renamer, listed = Child(rename_some), []
    while "599.done" not in listed:
        listed = client.listdir(home)
        files = [name.removesuffix(".done") for name in listed]
        assert len(files) == len(set(files)) and set(files) >= set(names[600:])
    renamer.result()


def test_a_scan_has_every_entry_although_its_directory_is_being_renamed(client, other, home, mounted):
    names = {str(number) for number in range(300)}
    (mounted[0] / "a").mkdir()
    for name in names:
        (mounted[0] / "a" / name).touch()

    def swap_names():
        for _ in range(50):
            other.rename(f"{home}/a", f"{home}/b")
            other.rename(f"{home}/b", f"{home}/a")

    with ThreadPoolExecutor(1) as pool:
        swapping = pool.submit(swap_names)
        while not swapping.done():
            with suppress(FileNotFoundError):
                assert len(client.scan(f"{home}/a")) == len(names)
        swapping.result()
    assert client.scan(f"{home}/a").keys() == names
