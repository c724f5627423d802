"""What a serving process inherits from the previous release, and what it leaves for it."""

import contextlib
import os
import shutil
from collections.abc import Callable

import pytest
from harness import PAGE, AsyncIo, Lab, Mapping, attempt, expect, in_thread, read_file, summary, write_file
from test_restarts_of_mounts import build

# Runs PROGRAM without `CAP_SYS_PTRACE`.
CONFINED = """
#include <linux/capability.h>
#include <sys/prctl.h>
#include <unistd.h>
int main(int count, char **arguments) {
    return prctl(PR_CAPBSET_DROP, CAP_SYS_PTRACE) || execv(PROGRAM, arguments);
}
"""
# Makes the program at OLD give the version of release 0.2.0, while the file MARK exists.
OLD_VERSION = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
__attribute__((constructor)) static void answer(int count, char **arguments) {
    char program[4096] = "";
    if (readlink("/proc/self/exe", program, sizeof program - 1) < 0 || strcmp(program, OLD)) return;
    if (access(MARK, F_OK) || strcmp(arguments[count - 1], "--version")) return;
    exit(puts("catena 0.2.0\nprotocol 9 (oldest supported 8)") < 0);
}
"""


def up_with_an_old_mount(lab: Lab, has_syncfs: bool = True) -> Callable[[bool], object]:
    """Starts a lab of the previous release. Returns a function that moves mount 0 to this one, or back."""
    new = lab.use_previous_release()
    lab.up("--syncfs=true" if has_syncfs else "--syncfs=false")
    return lambda is_new: lab.run(new if is_new else lab.binary, "remount", lab.path(0))


def test_a_file_that_is_open_under_two_names_stays_one_file(lab: Lab) -> None:
    switch = up_with_an_old_mount(lab)
    write_file(lab.path(1, "old"), b"." * PAGE)
    descriptors = [os.open(lab.path(0, "old"), os.O_RDWR)]
    os.rename(lab.path(1, "old"), lab.path(1, "new"))
    descriptors.append(os.open(lab.path(0, "new"), os.O_RDWR))
    switch(True)
    mappings = {descriptor: Mapping(descriptor, PAGE) for descriptor in descriptors}
    growths = [
        lambda it, end: os.pwrite(it, bytes(PAGE), end),
        lambda it, end: os.pwrite(it, bytes(1024 * PAGE), end),
        lambda it, end: os.pwritev(it, [bytes(PAGE)], 0, os.RWF_APPEND),
        lambda it, end: os.ftruncate(it, end + PAGE),
        lambda it, end: os.posix_fallocate(it, end, PAGE),
        lambda it, end: os.copy_file_range(it, it, PAGE, PAGE, end),
    ]
    for one, other in descriptors, descriptors[::-1]:
        mappings[one].store(0, stored := os.urandom(8))
        expect(mappings[other].load(0, 8) == stored, "the other mapping misses a store")
        mappings[one].store(0, stored := os.urandom(8))
        expect(os.pread(other, 8, 0) == stored, "the other descriptor misses a store")
        mappings[other].load(0, 8)
        os.pwrite(one, written := os.urandom(8), 0)
        expect(mappings[other].load(0, 8) == written, "the other mapping misses a write")
        for number, grow in enumerate(growths):
            grow(one, end := os.fstat(one).st_size)
            found = AsyncIo.read(other, PAGE, end).wait()
            expect(found == PAGE, f"after growth {number}, the other descriptor reads {found} bytes")


def test_a_descriptor_from_the_previous_release_stops_buffering_without_syncfs(lab: Lab) -> None:
    switch = up_with_an_old_mount(lab, has_syncfs=False)
    descriptor = os.open(lab.path(0, "file"), os.O_RDWR | os.O_CREAT)
    switch(True)
    os.write(descriptor, b"data")
    os.copy_file_range(descriptor, descriptor, 4, 0, 4)
    lab.kill("mount-0")
    found = in_thread(read_file, lab.path(1, "file")).result()
    expect(found == b"datadata", f"the file has {summary(found)}")


@pytest.mark.parametrize("process", ["supervisor", "serving process"])
def test_a_mount_with_a_process_from_before_the_previous_release_is_not_taken_over(
    lab: Lab, process: str
) -> None:
    lab.up(mounts=1)
    point, mark, new = lab.scratch / "point", lab.scratch / "mark", lab.binary
    old = shutil.copy(new, lab.scratch / "old")
    library = build(lab, OLD_VERSION, "-shared", "-fPIC", f'-DOLD="{old}"', f'-DMARK="{mark}"')
    lab.binary, second = (old, new) if process == "supervisor" else (new, old)
    mount = lab.mount(point, under=["env", f"LD_PRELOAD={library}"])
    lab.run(second, "remount", point)
    descriptor = os.open(point / "file", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"before")
    mark.touch()
    remount = lab.run(new, "remount", point, check=False)
    expect(remount.status != 0 and "unmount, and mount again" in remount.stderr, f"it gives {remount}")
    expect(mount.output().count("handed over") == 1, "the old process has stopped serving")
    os.write(descriptor, b" and after")
    os.close(descriptor)
    expect(read_file(lab.path(0, "file")) == b"before and after", "a write is lost")


def test_the_previous_release_finds_this_releases_mounts_for_a_downgrade_of_the_package(lab: Lab) -> None:
    new = lab.use_previous_release()
    lab.up(mounts=1)
    previous, lab.binary = lab.binary, new
    mount = lab.mount(point := lab.scratch / "point")
    write_file(point / "file", b"data")
    lab.run(previous, "remount", "--all")  # As the package's `postinst` does.
    expect(
        f"{previous} now serves" in mount.output(), f"the mount has stayed on this release: {mount.output()}"
    )
    assert read_file(point / "file") == b"data"


def test_a_confined_process_refuses_the_upgrade_and_the_mount_goes_on_serving(lab: Lab) -> None:
    new = lab.use_previous_release()
    lab.up(mounts=1)
    descriptor = os.open(lab.path(0, "file"), os.O_WRONLY | os.O_CREAT)
    confined = build(lab, CONFINED, f'-DPROGRAM="{new}"')
    remount = lab.run(new, "remount", lab.path(0), "--binary", confined, check=False)
    expect(remount.status != 0 and "lacks CAP_SYS_PTRACE" in remount.stderr, f"it says {remount.stderr}")
    expect(attempt(os.write, descriptor, b"data") == 4, "the mount no longer serves")


def test_no_rename_has_two_winners_while_a_mount_is_upgraded_and_rolled_back(lab: Lab) -> None:
    switch, is_done = up_with_an_old_mount(lab), []

    def move(host: int, directory: str) -> int:
        net_moves = 0
        while not is_done:
            for old, new, count in ("a", "b", 1), ("b", "a", -1):
                with contextlib.suppress(FileNotFoundError):
                    os.rename(lab.path(host, directory) / old, lab.path(host, directory) / new)
                    net_moves += count
        return net_moves

    movers = {}
    for directory in "wxyz":
        lab.path(1, directory).mkdir()
        write_file(lab.path(1, directory) / "a", b"")
        movers[directory] = [in_thread(move, host, directory) for host in (0, 1)]
    for is_new in [True, True, False] * 5:
        switch(is_new)
    is_done.append(True)
    for directory, calls in movers.items():
        net_moves = sum(call.result() for call in calls)
        expect(net_moves == (lab.path(1, directory) / "b").exists(), f"the hosts count {net_moves} moves")
