"""A host with read-only credentials cannot keep writers out, but no program there runs two builds."""

import os
from pathlib import Path

import pytest
from harness import PAGE, Lab, attempt, expect, read_file, wait_until, write_file
from harness.commands import Command
from test_hostile_clients import issue
from test_running_programs import PROGRAM, install, is_busy, start, stop

# The loader ignores the padding in the header's identification.
PADDING, NEW = 9, b"new"


def mount_with_read_only_credentials(lab: Lab) -> None:
    point, managers = lab.path(1), lab.flag("meta-0", "--managers")
    point.mkdir()
    flags = "--managers", managers, "--credentials", issue(lab, "--read", "all"), "--cache-mib=64"
    mount = lab.spawn(lab.binary, "mount", *flags, "--read-only", point)
    wait_until(lambda: "mounted on" in mount.output(), "the mount starts")


def first_page(job: Command) -> object:
    line = next(it for it in Path(f"/proc/{job.pid}/maps").read_text().splitlines() if it.endswith("/sleep"))
    return attempt(read_file, f"/proc/{job.pid}/mem", int(line.split("-")[0], 16), PAGE)


@pytest.mark.parametrize("event", ["nothing", "remount", "the time is set back"])
def test_a_new_build_runs_only_once_the_old_one_has_ended(lab: Lab, event: str) -> None:
    lab.up(mounts=1)
    path = install(lab)
    mount_with_read_only_credentials(lab)
    before, job = path.stat(), start(lab, 1)
    if event == "remount":
        lab.catena("remount", lab.path(1))
    write_file(path, NEW, PADDING)
    if event == "the time is set back":
        os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
    expect(isinstance(first_page(job), OSError), "the running program is given a page after the write")
    outcome = attempt(lambda: os.waitpid(os.posix_spawn(lab.path(1, "sleep"), ["sleep", "0"], {}), 0))
    expect(is_busy(outcome), f"beside the old build, the new one gives {outcome!r}")
    expect(read_file(lab.path(1, "sleep"), PADDING, len(NEW)) == NEW, "a read misses the write")
    stop(job)
    found = first_page(start(lab, 1))
    expect(
        isinstance(found, bytes) and found[PADDING:].startswith(NEW), "the next run is not of the new build"
    )


def test_a_program_runs_on_when_its_file_is_touched_renamed_or_replaced(lab: Lab) -> None:
    lab.up(mounts=1)
    path = install(lab)
    mount_with_read_only_credentials(lab)
    job = start(lab, 1)
    address = int(Path(f"/proc/{job.pid}/maps").read_text().split("-")[0], 16)
    lab.run("touch", path)
    path.chmod(0o555)
    path.rename(lab.path(0, "old"))
    install(lab).rename(lab.path(0, "old"))
    # A handover drops every page.
    lab.catena("remount", lab.path(1))
    found = attempt(read_file, f"/proc/{job.pid}/mem", address, 64)
    expect(found == PROGRAM[:64], f"the program's first bytes are {found!r}")
