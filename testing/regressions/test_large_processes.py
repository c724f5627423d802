"""A process with very many descriptors or mappings delays no pause, and escapes none."""

import os
import signal
from collections.abc import Callable

from harness import Lab, attempt, eventually, expect, read_file, write_file
from harness.workers import Worker, is_paused
from test_paused_mappers import behind_modified_pages, overwrite_behind_a_frozen_mount

# More than one look's budget.
DESCRIPTORS = 3000


def with_endless_mappings(lab: Lab) -> Worker:
    """It never uses the mount. A real gigabyte of `maps` would slow the mounts of other tests too."""

    def prepare() -> Callable[[], int]:
        os.setuid(5001)
        return os.getpid

    worker = Worker(prepare)
    lab.run("mount", "--bind", "/dev/urandom", f"/proc/{worker.pid}/maps")
    return worker


def with_many_descriptors(lab: Lab, name: str) -> Worker:
    def prepare() -> Callable[[], int]:
        for _ in range(DESCRIPTORS):
            os.open("/dev/null", os.O_RDONLY)
        os.open(lab.path(0, name), os.O_PATH)
        os.setuid(5002)
        return os.getpid

    return Worker(prepare)


def test_a_mapper_is_paused_in_time_beside_large_processes(lab: Lab) -> None:
    lab.up()
    write_file(lab.path(0, "other"), b"")
    mapper = behind_modified_pages(lab)
    holder, bystander = with_many_descriptors(lab, "array"), with_many_descriptors(lab, "other")
    endless = with_endless_mappings(lab)
    overwrite_behind_a_frozen_mount(lab)
    expect(is_paused(holder.pid), "a large process that has the file open is not paused")
    expect(bystander.ask() == bystander.pid, "a large process that does not use the file stays paused")
    expect(is_paused(mapper.pid), "the mapper is not paused")
    expect(eventually(lambda: is_paused(endless.pid)), "a process that cannot be inspected is not paused")


def test_a_large_process_does_not_stop_the_mount_at_a_crash(lab: Lab) -> None:
    lab.up()
    write_file(lab.path(1, "other"), b"other")
    behind_modified_pages(lab)
    with_endless_mappings(lab)
    overwrite_behind_a_frozen_mount(lab)
    lab.signal(signal.SIGKILL, "mount-0")
    found = attempt(read_file, lab.path(0, "other"), seconds=90)
    expect(found == b"other", f"a read of another file gives {found!r}")
