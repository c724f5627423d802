"""Calls that use the size or the mode that the kernel remembers, after another host has changed it."""

import contextlib
import os
import random
import time

import pytest
from harness import (
    PAGE,
    Mapping,
    checked,
    expect,
    in_process,
    in_thread,
    libc,
    read_file,
    write_file,
)

LONG, SHORT = 100_000, 50_000
MS_BIND = 4096


@pytest.mark.parametrize("is_covered", [False, True])
def test_a_seek_finds_the_end_of_a_shortened_file_whose_pages_are_being_dropped(lab, is_covered):
    lab.up(mounts=3)
    write_file(lab.path(0, "file"), b"x" * LONG)
    modes = os.O_RDONLY, os.O_WRONLY, os.O_RDWR
    seeking, truncating, overwriting = map(os.open, lab.paths("file"), modes)
    if is_covered:
        lab.run("mount", "--no-canonicalize", "-t", "tmpfs", "cover", lab.path(0, ""))

    def load():
        mapping = Mapping(seeking, PAGE, writable=False)
        while True:
            mapping.load(0, 1)
            time.sleep(0.0002)

    def overwrite():
        while True:
            os.pwrite(overwriting, b"y", 0)
            time.sleep(0.001)

    loading = in_process(load)
    in_process(overwrite)
    deadline = time.monotonic() + 8
    while time.monotonic() < deadline:
        for size in LONG, SHORT:
            os.ftruncate(truncating, size)
            end = os.lseek(seeking, 0, os.SEEK_END)
            expect(end == size, f"a file of {size} bytes ends at {end}")
    expect(not loading.has_ended(), "a load inside the file gives SIGBUS")


def test_a_seek_finds_the_end_of_a_shortened_file_after_a_crash(lab):
    lab.up()
    here, there = lab.paths("file")
    for _ in range(6):
        write_file(here, b"x" * LONG)
        descriptor = os.open(here, os.O_RDONLY)
        Mapping(descriptor, PAGE, writable=False).load(0, 1)
        os.truncate(there, SHORT)
        lab.crash("mount-0")
        end = os.lseek(descriptor, 0, os.SEEK_END)
        expect(end == SHORT, f"a file of {SHORT} bytes ends at {end}")


@pytest.mark.parametrize("is_open", [False, True])
def test_a_bind_mount_on_a_file_outlasts_another_hosts_chmod_and_chown(lab, is_open):
    lab.up()
    here, there = lab.paths("config")
    write_file(there, b"shared")
    write_file(lab.scratch / "own", b"own")
    if is_open:
        os.open(here, os.O_RDONLY)
    lab.run("mount", "--bind", lab.scratch / "own", here)
    for change in lambda: os.chmod(there, 0o600), lambda: os.chown(there, 1000, 1000):
        change()
        expect(read_file(here) == b"own", "the bind mount is gone")


def test_a_bind_mount_on_a_file_that_has_just_been_touched_outlasts_a_chmod(lab):
    lab.up()
    here, there = lab.paths("config")
    write_file(there, b"shared")
    write_file(lab.scratch / "own", b"own")
    os.utime(here)
    checked(libc.mount(bytes(lab.scratch / "own"), bytes(here), None, MS_BIND, None))
    os.chmod(there, 0o600)
    expect(read_file(here) == b"own", "the bind mount is gone")


def test_a_file_that_keeps_its_node_has_its_new_mode_at_once(lab):
    lab.up()
    here, there = lab.paths("file")
    write_file(there, b"secret")
    os.chmod(there.parent, 0o755)
    os.chdir(here.parent)
    node, core = os.open(here, os.O_PATH), random.choice([*os.sched_getaffinity(0)])

    def apply_old_answers_late():
        os.sched_setaffinity(0, {core})
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        while True:
            os.fstat(node)
            time.sleep(0.001)

    for _ in range(8):
        in_process(apply_old_answers_late)
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline:
        for mode in 0o644, 0o600:
            os.chmod(there, mode)
            os.seteuid(1000)
            may_read = os.access("file", os.R_OK, effective_ids=True)
            os.seteuid(0)
            expect(may_read == (mode == 0o644), f"access gives {may_read} after chmod {mode:o}")
            time.sleep(0.003)


@pytest.mark.parametrize("mode", [0o600, 0o644], ids=oct)
def test_another_hosts_chmod_applies_before_a_truncates_caller_has_run_again(lab, mode):
    lab.up()
    os.chmod(lab.path(1, ""), 0o755)
    os.chdir(lab.path(0, ""))
    core = random.choice([*os.sched_getaffinity(0)])

    def spin():
        os.sched_setaffinity(0, {core})
        while True:
            pass

    def truncate_slowly(descriptor):
        os.sched_setaffinity(0, {core})
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        os.ftruncate(descriptor, 1)

    def may_open(name):
        libc.setfsuid(1000)  # `seteuid` would wait for every thread to run.
        try:
            with contextlib.suppress(PermissionError):
                os.close(os.open(name, os.O_RDONLY))
                return True
            return False
        finally:
            libc.setfsuid(0)

    for _ in range(4):
        in_process(spin)
    deadline, count = time.monotonic() + 8, 0
    while time.monotonic() < deadline:
        here, there = lab.paths(str(count := count + 1))
        write_file(there, b"secret")
        os.chmod(there, mode ^ 0o044)
        descriptor = os.open(here, os.O_WRONLY)
        os.chmod(there, mode)
        truncate = in_thread(truncate_slowly, descriptor)
        while os.stat(there).st_size != 1 and not truncate.has_ended():
            pass
        is_allowed = may_open(here.name)
        truncate.result()
        os.close(descriptor)
        expect(is_allowed == (mode == 0o644), f"open is allowed: {is_allowed}, in round {count}")
