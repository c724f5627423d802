"""A cluster of the previous release is upgraded under load, rolled back, upgraded again and finalised.

No call may fail. After each stage both hosts must show every byte and attribute of a local copy.
"""

import fcntl
import hashlib
import itertools
import os
import random
import stat
import time
from collections.abc import Callable, Iterator
from multiprocessing import RawArray, RawValue
from pathlib import Path

import pytest
from harness import CHUNK, MIB, Lab, Mapping, attempt, expect, in_process, read_file, wait_until, write_file

SERVERS = [f"storage-{number}" for number in range(4)]
NODES = ["manager-0", "manager-1", "meta-0", "meta-1", *SERVERS, "mount-0", "mount-1"]
LARGE_BYTES, SHARD_BYTES = 10 * CHUNK + 5, 24 * CHUNK

Survey = dict[Path, list[object]]
Load = Callable[[Lab, int], Iterator[None]]


def noise(seed: object, length: int) -> bytes:
    return random.Random(str(seed)).randbytes(length)


def put(path: Path, data: bytes, offset: int = 0) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o644)
    assert os.pwrite(descriptor, data, offset) == len(data)
    os.close(descriptor)


def append(path: Path, data: bytes) -> None:
    with open(path, "ab") as file:
        file.write(data)


def fill(lab: Lab, tree: Path, same_tree: Path) -> None:
    """Makes every kind of file. `same_tree` is another host's path for it."""
    (tree / "a/b/c").mkdir(parents=True)
    edges = [edge + step for edge in (4096, 16384, 32768, MIB, CHUNK) for step in (-1, 0, 1)]
    for size in 0, 1, LARGE_BYTES, *edges:
        put(tree / f"size-{size}", noise(size, size))
    for number in range(200):
        put(tree / f"a/b/{number}", noise(number, number * 97))
    for name in "é 日本", "new\nline", "back\\slash", os.fsdecode(b"\xff\xfe"), "n" * 255:
        put(tree / "a" / name, os.fsencode(name))
    for offset in 5, CHUNK - 3, 30 * MIB:
        put(tree / "sparse", noise(offset, 50_000), offset)
    os.truncate(tree / "sparse", 50 * MIB)
    for name in "punched", "regrown":
        put(tree / name, noise(name, 13 * MIB))
    lab.run("fallocate", "--punch-hole", "--offset=3000001", "--length=6000000", tree / "punched")
    os.truncate(tree / "regrown", 5 * MIB + 1)
    os.truncate(tree / "regrown", 11 * MIB)
    lab.run("fallocate", "--length=12M", tree / "preallocated")
    put(tree / "preallocated", b"middle", 6 * MIB)
    for number in range(100):
        append((tree, same_tree)[number % 2] / "log", noise(number, number * 1000))
    os.link(tree / "size-4097", tree / "a/b/c/link")
    os.symlink("../size-1", tree / "a/symlink")
    os.mkfifo(tree / "a/fifo")
    for name, length in ("size-1", 0), ("size-4097", 2000), ("a", 30):
        os.setxattr(tree / name, "user.note", noise(name, length))
    os.chown(tree / "size-1", 1234, 5678)
    os.chmod(tree / "size-1", 0o4751)


def change(tree: Path, turn: int) -> None:
    for name, offset in [
        (f"size-{LARGE_BYTES}", turn * CHUNK - 9),
        ("sparse", turn * 7 * MIB),
        ("punched", turn * MIB + 3_000_000),
        ("preallocated", turn * MIB),
        ("a/b/c/link", turn),
    ]:
        put(tree / name, noise(turn, 40_001), offset)
    append(tree / "log", noise(turn, 777))
    os.truncate(tree / "regrown", 5 * MIB - turn * 50_001)
    os.truncate(tree / "regrown", 11 * MIB)
    os.rename(tree / f"a/b/{turn}", tree / f"a/b/{turn + 100}")


def survey(tree: Path) -> Survey:
    """What a copy on another file system has too."""
    found: Survey = {}
    for path in tree.rglob("*"):
        status = path.lstat()
        facts = found[path.relative_to(tree)] = [status.st_mode, status.st_uid, status.st_gid]
        if stat.S_ISREG(status.st_mode):
            facts += [status.st_size, status.st_nlink, hashlib.sha1(read_file(path)).hexdigest()]
        if stat.S_ISLNK(status.st_mode):
            facts.append(os.readlink(path))
        else:
            facts += [(key, os.getxattr(path, key)) for key in os.listxattr(path)]
    return found


def survey_inodes(tree: Path) -> Survey:
    statuses = {path: path.lstat() for path in tree.rglob("*")}
    return {path: [it.st_ino, it.st_mtime_ns, it.st_ctime_ns, it.st_blocks] for path, it in statuses.items()}


def expect_same(what: str, found: Survey, wanted: Survey) -> None:
    wrong = [(it, found.get(it), wanted.get(it)) for it in found | wanted if found.get(it) != wanted.get(it)]
    expect(wanted and not wrong, f"{what}: {len(wrong)} names differ, such as {wrong[:2]}")


def line(host: int, step: int) -> bytes:
    return f"{host} {step} {'x' * 3000}\n".encode()


def append_lines(lab: Lab, host: int) -> Iterator[None]:
    log = os.open(lab.path(host, "shared-log"), os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    for step in itertools.count():
        os.write(log, line(host, step))
        yield


def count_under_a_lock(lab: Lab, host: int) -> Iterator[None]:
    counter = os.open(lab.path(host, "counter"), os.O_RDWR | os.O_CREAT)
    while True:
        fcntl.flock(counter, fcntl.LOCK_EX)
        os.pwrite(counter, b"%d" % (int(os.pread(counter, 20, 0) or 0) + 1), 0)
        fcntl.flock(counter, fcntl.LOCK_UN)
        yield


def read_samples(lab: Lab, host: int) -> Iterator[None]:
    data, shard = noise("shard", SHARD_BYTES), os.open(lab.path(host, "shard"), os.O_RDONLY)
    while True:
        offset, length = random.randrange(SHARD_BYTES - 8 * MIB), random.randrange(MIB, 8 * MIB)
        expect(os.pread(shard, length, offset) == data[offset : offset + length], "a sample is wrong")
        yield


def save_checkpoints(lab: Lab, host: int) -> Iterator[None]:
    for step in itertools.count():
        put(lab.path(host, "draft"), data := noise(step, 9 * MIB + step))
        os.rename(lab.path(host, "draft"), lab.path(host, "checkpoint"))
        expect(read_file(lab.path(1 - host, "checkpoint")) == data, f"checkpoint {step} is wrong")
        yield


def hold_a_lock_a_mapping_and_a_removed_file(lab: Lab, host: int) -> Iterator[None]:
    write_file(lab.path(host, "mapped"), bytes(MIB))
    write_file(lab.path(host, "removed"), data := noise("removed", 100_000))
    mapped, removed = (os.open(lab.path(host, name), os.O_RDWR) for name in ("mapped", "removed"))
    os.remove(lab.path(1 - host, "removed"))
    fcntl.flock(mapped, fcntl.LOCK_EX)
    mapping = Mapping(mapped, MIB)
    for step in itertools.count():
        mapping.store(5000, stored := b"%9d" % step)
        mapping.sync()
        with open(lab.path(1 - host, "mapped"), "rb", buffering=0) as other:
            expect(os.pread(other.fileno(), 9, 5000) == stored, "the other host misses a synced store")
            locked = attempt(fcntl.flock, other, fcntl.LOCK_EX | fcntl.LOCK_NB, seconds=60)
            expect(isinstance(locked, BlockingIOError), f"the other host's lock gives {locked!r}")
        expect(os.pread(removed, MIB, 0) == data, "the removed file has changed")
        yield


# Each with its host, and the pause after a step.
LOADS: list[tuple[Load, int, float]] = [
    *((load, host, 0.02) for load in (append_lines, count_under_a_lock) for host in (0, 1)),
    *((read_samples, host, 0.2) for host in (0, 1)),
    (save_checkpoints, 0, 0.2),
    (hold_a_lock_a_mapping_and_a_removed_file, 0, 0.2),
]


class Loads:
    def __init__(self, lab: Lab) -> None:
        self.lab, self.must_stop, self.steps = lab, RawValue("b"), RawArray("i", len(LOADS))
        self.processes = [in_process(self.run, number) for number in range(len(LOADS))]

    def run(self, number: int) -> None:
        load, host, pause = LOADS[number]
        for _ in load(self.lab, host):
            self.steps[number] += 1
            if self.must_stop.value:
                return
            time.sleep(pause)

    def await_progress(self) -> None:
        """Every load makes a whole step. One that has failed raises its error."""
        for number, (before, process) in enumerate(zip(self.steps[:], self.processes, strict=True)):
            wait_until(
                lambda: self.steps[number] > before + 1 or process.has_ended(),  # noqa: B023
                f"{LOADS[number][0].__name__} goes on",
            )
            assert not process.has_ended(), process.result()

    def stop(self) -> None:
        self.must_stop.value = True
        for process in self.processes:
            process.result()

    def check_what_they_left(self) -> None:
        lines = sorted(read_file(self.lab.path(1, "shared-log")).splitlines(True), key=lambda it: it[0])
        wanted = [line(host, step) for host in (0, 1) for step in range(self.steps[host])]
        expect(lines == wanted, f"the log's {len(lines)} lines are not the {len(wanted)} that were appended")
        counted = int(read_file(self.lab.path(1, "counter")))
        expect(counted == sum(self.steps[2:4]), f"{self.steps[2:4]} steps have counted to {counted}")


class Tree:
    """A directory on the cluster, its snapshot, and a local copy that gets the same changes."""

    def __init__(self, lab: Lab) -> None:
        self.paths, self.copy, self.turns = lab.paths("tree"), lab.scratch / "copy", itertools.count(1)
        fill(lab, *self.paths)
        fill(lab, self.copy, self.copy)
        lab.catena("snapshot", "create", self.paths[0], "old")
        self.snapshot = survey(self.copy)
        self.change()

    def change(self) -> None:
        turn = next(self.turns)
        for tree in self.paths[0], self.copy:
            change(tree, turn)
        self.inodes = survey_inodes(self.paths[1])

    def check_and_change(self, stage: str) -> None:
        wanted = survey(self.copy)
        for path in self.paths:
            expect_same(f"{stage}, {path}", survey(path), wanted)
            expect_same(f"{stage}, the snapshot of {path}", survey(path / ".snapshots/old"), self.snapshot)
        expect_same(f"{stage}, inodes and times", survey_inodes(self.paths[1]), self.inodes)
        self.change()


@pytest.mark.time_limit(900)
def test_an_upgrade_a_rollback_and_a_second_upgrade_fail_no_call_and_keep_every_byte(lab: Lab) -> None:
    new = lab.use_previous_release()
    old = lab.binary
    lab.up("--etcd", "--flag=storage=--no-preallocate", servers=len(SERVERS))
    tree = Tree(lab)
    write_file(lab.path(0, "shard"), noise("shard", SHARD_BYTES))
    lab.admin("quota", "--volume=0", "--bytes=50G", "--files=100000")
    loads = Loads(lab)
    loads.await_progress()
    lab.admin("backup", "--to", lab.scratch / "backup")
    lab.binary = new

    for stage, nodes, binary in [
        ("upgraded", NODES, new),
        ("rolled back", NODES[::-1], old),
        ("upgraded again", NODES, new),
    ]:
        for node in nodes:
            for release in old, new:
                lab.run(release, "status", lab.directory, "--wait")
            lab.do("upgrade", node, "--binary", binary)
            loads.await_progress()
        tree.check_and_change(stage)

    lab.admin("upgrade finalise")
    loads.await_progress()
    tree.check_and_change("finalised")
    loads.stop()
    lab.do("down")
    lab.do("up")
    lab.admin("status", "--wait")
    tree.check_and_change("restarted")
    loads.check_what_they_left()
    lab.admin("fsck", "--data")
