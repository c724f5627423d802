"""A cluster that fills up refuses writes, and loses none that it has accepted."""

import errno
import gzip
import itertools
import json
import mmap
import os
import pickle
import random
import sys
import time
import zipfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from harness import (
    KIB,
    MIB,
    Lab,
    attempt,
    checked,
    eventually,
    expect,
    in_process,
    in_thread,
    libc,
    read_file,
    wait_until,
    write_file,
)

NOISE = random.Random(0).randbytes(17 * MIB)


def piece(number: int, length: int) -> bytes:
    return NOISE[number % MIB : number % MIB + length]


def free_bytes(lab: Lab) -> int:
    space = os.statvfs(lab.path(0))
    return space.f_bavail * space.f_frsize


def until_refused(write: Callable[[int], object]) -> int:
    """Calls `write` with rising numbers until it gives ENOSPC, and returns how many calls succeeded."""
    for number in itertools.count():
        try:
            write(number)
        except OSError as error:
            expect(error.errno == errno.ENOSPC, f"write {number} gives {error!r}")
            return number
    raise AssertionError


def expect_clean_close(descriptor: int) -> None:
    outcomes = [attempt(call, descriptor, seconds=90) for call in (os.fsync, os.close)]
    expect(outcomes == [None, None], f"accepted writes were dropped: fsync and close give {outcomes}")


def stream(path: Path, length: int) -> int:
    """Writes pieces until one is refused, and returns how many were accepted."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    count = until_refused(lambda number: os.write(descriptor, piece(number, length)))
    expect_clean_close(descriptor)
    return count


def expect_stream(path: Path, length: int, count: int) -> None:
    size = path.stat().st_size
    expect(size == count * length, f"{path.name} took {count * length} bytes, and has {size}")
    with path.open("rb") as file:
        wrong = [number for number in range(count) if file.read(length) != piece(number, length)]
    expect(not wrong, f"{path.name} has wrong bytes in the pieces {wrong[:10]}")


def leave_free(lab: Lab, mib: int) -> Path:
    """Stores a file that takes all but that much of the space."""
    with (filler := lab.path(0, "filler")).open("wb") as file:
        for _ in range(eventually(lambda: free_bytes(lab)) // MIB - mib):
            file.write(NOISE[:MIB])
    return filler


def up_with_uneven_drives(lab: Lab, mounts: int) -> None:
    """Six drives that all claim 1 GiB, in file systems that are smaller. Two of them share one."""
    places = [
        lab.data("storage-0"),
        *(lab.drive(f"storage-{it}", number) for it in (1, 2) for number in (0, 1)),
    ]
    for place, mib in zip(places, [900, 500, 250, 300, 500], strict=True):
        place.mkdir(parents=True)
        lab.run("mount", "-t", "tmpfs", "-o", f"size={mib}m", "drive", place)
    lab.up("--drive-gib=1", drives=2, mounts=mounts)


def save_as_torch_does(state: list[bytes], path: Path) -> None:
    """`torch.save(state, open(path, "wb"))` writes a zip archive, flushes it, and leaves the file open."""
    with zipfile.ZipFile(open(path, "wb"), "w") as archive:  # noqa: SIM115
        for number, tensor in enumerate(state):
            archive.writestr(str(number), tensor)


def load_as_torch_does(path: Path) -> list[bytes]:
    with zipfile.ZipFile(path) as archive:
        return [archive.read(name) for name in archive.namelist()]


# All but the last leave the close to the garbage collector, which ignores its error.
IDIOMS: dict[str, tuple[Callable[[list[bytes], Path], Any], Callable[[Path], list[bytes]]]] = {
    "torch": (save_as_torch_does, load_as_torch_does),
    "pickle": (
        lambda state, path: pickle.dump(state, path.open("wb")),
        lambda path: pickle.loads(path.read_bytes()),
    ),
    "write": (
        lambda state, path: path.open("wb").write(pickle.dumps(state)),
        lambda path: pickle.loads(path.read_bytes()),
    ),
    "json": (
        lambda state, path: json.dump([it.hex() for it in state], path.open("w")),
        lambda path: [bytes.fromhex(it) for it in json.loads(path.read_text())],
    ),
    "gzip": (
        lambda state, path: pickle.dump(state, gzip.open(path, "wb", compresslevel=0)),  # noqa: SIM115
        lambda path: pickle.loads(gzip.decompress(path.read_bytes())),
    ),
    "pathlib": (
        lambda state, path: path.write_bytes(pickle.dumps(state)),
        lambda path: pickle.loads(path.read_bytes()),
    ),
}


def test_every_save_that_raised_nothing_loads(lab: Lab) -> None:
    lab.up("--drive-gib=1", servers=1, mounts=3)
    leave_free(lab, 300)

    def state_of(length: int) -> list[bytes]:
        return [piece(number, length) for number in range(3)]

    def save_until_full(host: int, idiom: str) -> list[tuple[str, int]]:
        sys.unraisablehook = lambda _: None
        saved = []
        for length in 8 * MIB, MIB, 200 * KIB, 30 * KIB:
            names, state = f"{idiom}-{length}-{{}}".format, state_of(length)
            count = until_refused(lambda it: IDIOMS[idiom][0](state, lab.path(host, names(it))))  # noqa: B023
            saved += [(names(number), length) for number in range(count)]
        return saved

    savers = {idiom: in_process(save_until_full, number % 2, idiom) for number, idiom in enumerate(IDIOMS)}
    expect(all(saver.has_ended(150) for saver in savers.values()), "saves go on although the cluster is full")
    for idiom, saver in savers.items():
        assert saver.result()
        for name, length in saver.result():
            try:
                found: object = IDIOMS[idiom][1](lab.path(2, name))
            except Exception as error:
                found = error
            expect(found == state_of(length), f"saving {name} raised nothing, and it loads as {found!r:.80}")


def test_a_save_whose_second_write_is_its_last_and_longest_raises_or_loads(lab: Lab) -> None:
    lab.up("--drive-gib=1", servers=1)
    leave_free(lab, 20)
    stream(lab.path(0, "rest"), 100 * KIB)
    state = [piece(0, 66_000), piece(1, 120_000)]

    def save(name: str) -> None:
        sys.unraisablehook = lambda _: None
        pickle.dump(state, lab.path(0, name).open("wb"))

    for name in "abc":
        if attempt(save, name, seconds=60) is None:
            found = read_file(lab.path(1, name))
            expect(found == pickle.dumps(state), f"a save raised nothing, and left only {len(found)} bytes")


def test_a_log_keeps_its_lines_and_goes_on_once_there_is_room(lab: Lab) -> None:
    lab.up("--drive-gib=1", servers=1)
    log, accepted = os.open(lab.path(1, "log"), os.O_WRONLY | os.O_CREAT | os.O_APPEND), []

    def add_line(_: int = 0) -> None:
        os.write(log, line := b"%999d\n" % len(accepted))
        accepted.append(line)

    add_line()
    filler = leave_free(lab, 50)
    for length in 4 * MIB, 256 * KIB, 100 * KIB:
        until_refused(lambda it: write_file(lab.path(0, f"{length}-{it}"), piece(it, length)))  # noqa: B023
    expect(eventually(lambda: attempt(add_line), 20), "the log takes lines for which there is no room")
    expect(attempt(os.fsync, log) is None, "the log's accepted lines were dropped")
    status = lab.admin("status", check=False)
    expect(status.status == 5 and "FULL" in status.stdout, f"the status says {status.stdout:.100}")

    filler.unlink()
    outcomes = {attempt(add_line) for _ in range(70)} | {attempt(os.ftruncate, log, 1000 * len(accepted))}
    expect(outcomes == {None}, f"once there is room, the log gives {outcomes}")
    expect_clean_close(log)
    expect(
        read_file(lab.path(0, "log")) == b"".join(accepted), "the log does not have just the accepted lines"
    )


@pytest.mark.parametrize("failing", [None, "meta-0", "manager-0"])
def test_hosts_that_fill_uneven_drives_at_once_lose_nothing(lab: Lab, failing: str | None) -> None:
    up_with_uneven_drives(lab, mounts=4)
    offered, lengths = eventually(lambda: free_bytes(lab)), [64 * KIB, 1_000_000, 5 * MIB] * 4
    writers = [in_process(stream, lab.path(it % 4, str(it)), length) for it, length in enumerate(lengths)]
    if failing:
        time.sleep(0.3)
        lab.kill(failing)
        lab.do("start", failing)
    counts = [writer.result(120) for writer in writers]
    for number, (length, count) in enumerate(zip(lengths, counts, strict=True)):
        expect_stream(lab.path(0, str(number)), length, count)
    stored = sum(length * count for length, count in zip(lengths, counts, strict=True))
    expect(0.8 < stored / offered < 1.25, f"df offered {offered // MIB} MiB, and {stored // MIB} MiB fitted")


@pytest.mark.parametrize("length", [300 * KIB, 3 * MIB])
@pytest.mark.parametrize("appenders", [1, 2])
def test_appends_that_fill_uneven_drives_lose_nothing(lab: Lab, length: int, appenders: int) -> None:
    up_with_uneven_drives(lab, mounts=3)
    filler = leave_free(lab, 150)
    logs = [os.open(lab.path(it, "log"), os.O_WRONLY | os.O_CREAT | os.O_APPEND) for it in range(appenders)]

    def append(host: int) -> int:
        return until_refused(lambda _: os.write(logs[host], piece(host, length)))

    calls = [in_thread(append, host) for host in range(appenders)]
    while not all(call.has_ended(0.01) for call in calls):
        read_file(lab.path(2, "log"), 0, 1)  # A reader makes even one appender's file shared.
    counts = [call.result() + 1 for call in calls]
    filler.unlink()
    for host, log in enumerate(logs):
        outcome = attempt(os.write, log, piece(host, length))
        expect(outcome == length, f"once there is room, an append gives {outcome!r}")
        expect_clean_close(log)
    with lab.path(2, "log").open("rb") as file:
        hosts = [NOISE.find(record, 0, length + 1) for record in iter(lambda: file.read(length), b"")]
    expected = [host for host, count in enumerate(counts) for _ in range(count)]
    expect(sorted(hosts) == expected, f"{counts} records were accepted, and the log has {len(hosts)}")


def test_slices_of_one_file_that_fill_uneven_drives_lose_nothing(lab: Lab) -> None:
    up_with_uneven_drives(lab, mounts=3)
    write_file(lab.path(0, "file"), b"")

    def write_slice(host: int) -> int:
        descriptor = os.open(lab.path(host, "file"), os.O_WRONLY)
        count = until_refused(
            lambda it: os.pwrite(descriptor, piece(it, MIB), (1024 * (host + 1) + it) * MIB)
        )
        expect_clean_close(descriptor)
        return count

    counts = [call.result(120) for call in [in_process(write_slice, host) for host in range(3)]]
    for host, count in enumerate(counts):
        for number in range(count):
            found = read_file(lab.path(0, "file"), (1024 * (host + 1) + number) * MIB, MIB)
            expect(found == piece(number, MIB), f"host {host} has lost piece {number}")
    expect(eventually(lambda: free_bytes(lab) < 64 * MIB, 5), f"only {counts} MiB fitted")


@pytest.mark.parametrize("kind", ["snapshot", "sparse"])
def test_writes_within_a_file_that_take_new_space_lose_nothing(lab: Lab, kind: str) -> None:
    lab.up("--drive-gib=1", servers=1)
    lab.path(0, "tree").mkdir()
    descriptor = os.open(lab.path(0, "tree/file"), os.O_WRONLY | os.O_CREAT)
    for number in range(300):
        os.pwrite(descriptor, bytes(MIB) if kind == "snapshot" else bytes(number % 4 == 0), number * MIB)
    os.fsync(descriptor)
    if kind == "snapshot":
        lab.catena("snapshot", "create", lab.path(0, "tree"), "kept")
        wait_until(lambda: free_bytes(lab) < 680 * MIB, "df counts the file")
    leave_free(lab, 60)
    count = until_refused(lambda number: os.pwrite(descriptor, piece(number, MIB), number * MIB))
    expect_clean_close(descriptor)
    found = read_file(lab.path(1, "tree/file"))
    expected = b"".join(piece(number, MIB) for number in range(count)).ljust(len(found), b"\0")
    expect(count > 30 and found == expected, f"the file does not have just the {count} accepted writes")


def test_the_package_refuses_a_write_for_which_there_is_no_room(lab: Lab) -> None:
    lab.up("--drive-gib=1", servers=1, mounts=1)
    filler = leave_free(lab, 100)
    file = lab.package().CatenaFileSystem().open("/file", "wb")
    count = until_refused(lambda number: file.write(piece(number, 8 * MIB)))
    filler.unlink()
    outcomes = attempt(file.write, piece(count, 8 * MIB)), attempt(file.close)
    expect(outcomes == (8 * MIB, None), f"once there is room, a write and the close give {outcomes}")
    expect_stream(lab.path(0, "file"), 8 * MIB, count + 1)


def test_a_preallocated_file_can_be_written_after_others_have_filled_the_cluster(lab: Lab) -> None:
    lab.up("--drive-gib=1", servers=1)
    descriptor = os.open(lab.path(0, "file"), os.O_WRONLY | os.O_CREAT)
    checked(libc.fallocate(descriptor, 0, 0, 600 * MIB))
    stream(lab.path(1, "filler"), 4 * MIB)
    for number in range(150):
        outcome = attempt(os.write, descriptor, piece(number, 4 * MIB))
        expect(outcome == 4 * MIB, f"write {number} gives {outcome!r}")
    expect_clean_close(descriptor)
    expect_stream(lab.path(1, "file"), 4 * MIB, 150)


def test_a_mapping_can_fill_most_of_the_free_space(lab: Lab) -> None:
    lab.up("--drive-gib=1", servers=1)
    leave_free(lab, 150)
    with lab.path(0, "file").open("w+b") as file:
        file.truncate(100 * MIB)
        with mmap.mmap(file.fileno(), 0) as mapping:
            for number in range(100):
                mapping.write(piece(number, MIB))
            outcome = attempt(mapping.flush, seconds=90)
    expect(outcome is None, f"msync gives {outcome!r}")
    expect_stream(lab.path(1, "file"), MIB, 100)


def test_the_previous_releases_mounts_write_throughout_an_upgrade_and_then_lose_nothing(lab: Lab) -> None:
    new = lab.use_previous_release()
    lab.up("--drive-gib=1", "--etcd", servers=1)
    servers = [
        path.name for path in (lab.directory / "pid").iterdir() if path.name.startswith(("meta", "manager"))
    ]
    for node in sorted(servers, reverse=True):
        lab.do("upgrade", node, "--binary", new)
        outcome = attempt(write_file, lab.path(0, node), piece(0, 8 * MIB))
        expect(outcome is None, f"after the upgrade of {node}, a write gives {outcome!r}")
    count = stream(lab.path(0, "file"), 4 * MIB)
    expect(count > 200, f"only {4 * count} MiB fitted")
    expect_stream(lab.path(1, "file"), 4 * MIB, count)
