"""A mapping gives the current bytes, or waits. It gives SIGBUS only past the end, or without a mount."""

import os
import random
import signal
import time
from collections.abc import Callable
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
    in_process,
    libc,
    read_file,
    wait_until,
    write_file,
)
from harness.workers import Worker
from test_hostile_clients import issue
from test_paused_mappers import LAST, overwrite_behind_a_frozen_mount
from test_running_programs import install, start

OLD, NEW = b"old", b"new"
MADV_POPULATE_READ, PUNCH_HOLE = 22, 3


def expect_no_old_bytes(mapping: Mapping, offset: int) -> None:
    found = attempt(mapping.try_load, offset, len(OLD), seconds=3)
    expect(found != OLD, "a load gives the old bytes after another host's synced write")


def test_a_read_only_mapping_gives_no_old_bytes_after_an_orderly_stop_of_its_mount(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("file")
    write_file(there, OLD)
    mapping = Mapping(os.open(here, os.O_RDONLY), PAGE, writable=False)
    assert mapping.load(0, len(OLD)) == OLD
    os.kill(lab.supervisor("mount-0"), signal.SIGTERM)
    wait_until(lambda: not lab.is_running("mount-0"), "the mount has stopped")
    write_file(there, NEW, 0)
    expect_no_old_bytes(mapping, 0)


def test_a_cut_off_hosts_pages_are_gone_with_its_lease_however_often_they_are_mapped(lab: Lab) -> None:
    def prepare() -> Callable[[], bytes]:
        file = os.open(here, os.O_RDONLY)
        mappings = [Mapping(file, size, writable=False) for _ in range(3072)]
        for mapping in mappings:
            mapping.advise(MADV_POPULATE_READ)
        return lambda: mappings[-1].try_load(size - len(OLD), len(OLD))

    lab.up()
    (here, there), size = lab.paths("tokens"), 64 * MIB
    write_file(there, OLD, size - len(OLD))
    mapper = Worker(prepare, seconds=200)
    lab.do("cut", "mount-0")
    write_file(there, NEW, size - len(OLD))
    expect(mapper.ask(seconds=3) != OLD, "a load gives the old bytes after another host's synced write")


def test_a_frozen_serving_process_leaves_no_old_page_behind_many_modified_ones(lab: Lab) -> None:
    def prepare() -> Callable[[int, int], bytes]:
        mapping = Mapping(os.open(here, os.O_RDWR), last + PAGE)
        assert mapping.load(last, len(OLD)) == OLD
        for offset in range(0, last, PAGE):
            mapping.store(offset, b"x")
        return mapping.try_load

    lab.up()
    (here, there), last = lab.paths("array"), LAST
    write_file(there, OLD, last)
    mapper, middle = Worker(prepare), last // 2 + 8
    overwrite_behind_a_frozen_mount(lab)
    found = mapper.ask(middle, len(NEW), seconds=3)
    expect(found != bytes(len(NEW)), "a load gives the old bytes after another host's synced write")


@pytest.mark.parametrize("change", ["punch", "truncate"])
def test_a_load_inside_a_file_succeeds_while_two_hosts_change_its_end(lab: Lab, change: str) -> None:
    floor = PAGE + PAGE // 2

    def keep_truncating(path: Path) -> None:
        while True:
            os.truncate(path, random.randrange(floor, 2 * PAGE))
            time.sleep(random.random() / 200)

    def keep_loading(path: Path) -> None:
        mapping = Mapping(file := os.open(path, os.O_RDWR), MIB, writable=False)
        while True:
            offset, length = random.randrange(floor, 4 * PAGE), random.randrange(1, PAGE)
            if random.random() < 0.4:
                os.pwrite(file, b"e" * length, offset)
            elif change == "punch":
                checked(libc.fallocate(file, PUNCH_HOLE, offset, length))
            else:
                os.ftruncate(file, random.randrange(floor, 2 * PAGE))
            assert mapping.load(PAGE, 1) == b"x"

    lab.up()
    loaders = []
    for here, there in map(lab.paths, "abc"):
        write_file(here, b"x" * floor)
        in_process(keep_truncating, there)
        loaders += [in_process(keep_loading, here) for _ in range(2)]
    ended = eventually(lambda: [it.outcome() for it in loaders if it.has_ended()], 15)
    expect(not ended, f"a loader ends with {ended}")


def test_a_program_on_a_host_with_read_only_credentials_never_runs_another_builds_bytes(lab: Lab) -> None:
    lab.up(mounts=1)
    path, point, credentials = install(lab), lab.path(1), issue(lab, "--read", "all")
    point.mkdir()
    managers = lab.flag("meta-0", "--managers")
    lab.spawn(
        lab.binary,
        "mount",
        "--managers",
        managers,
        "--credentials",
        credentials,
        "--read-only",
        "--cache-mib=64",
        point,
    )
    wait_until((point / path.name).exists, "the mount starts")
    job = start(lab, 1)
    attempt(write_file, path, NEW, 0)
    first_page = next(it for it in Path(f"/proc/{job.pid}/maps").read_text().splitlines() if str(point) in it)
    found = attempt(read_file, f"/proc/{job.pid}/mem", int(first_page.split("-")[0], 16), len(NEW))
    expect(found != NEW, "the running program's memory has another host's bytes")


def test_the_kernel_keeps_a_mapping_usable_while_its_whole_mount_is_frozen(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("file")
    write_file(there, OLD)
    mapping = Mapping(os.open(here, os.O_RDONLY), len(OLD), writable=False)
    assert mapping.load(0, len(OLD)) == OLD
    lab.do("pause", "mount-0")
    write_file(there, NEW, 0)
    found = attempt(mapping.try_load, 0, len(OLD), seconds=3)
    lab.do("resume", "mount-0")
    wait_until(lambda: mapping.load(0, len(NEW)) == NEW, "the mount has dropped the page", 30)
    expect(found == OLD, f"the kernel has kept a load from a cached page, which gives {found!r}")
