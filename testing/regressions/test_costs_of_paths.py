"""A path through a directory that other hosts change costs no call to meta, and `stat` stays exact."""

import os
from pathlib import Path

from harness import Lab, attempt, expect, in_process, metric, write_file

ROUNDS = 30


def lookups_at_meta(lab: Lab) -> int:
    return metric(lab, "meta-0", 'catena_meta_call_seconds_count{volume="0",kind="lookup"}')


def open_path(path: Path) -> None:
    os.close(os.open(path, os.O_PATH))


def test_a_path_through_a_busy_directory_costs_no_call(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("busy")
    here.mkdir()
    write_file(here / "file", b"data")
    free_walks = 0
    for number in range(ROUNDS):
        os.mknod(there / str(number))
        before = lookups_at_meta(lab)
        open_path(here / "file")
        free_walks += lookups_at_meta(lab) == before
        if free_walks == 3:
            break
    # A walk still asks if the directory is checked often, or if its thread is slow to get a core.
    expect(free_walks == 3, f"{free_walks} of {ROUNDS} walks cost no call")


def test_stat_and_permissions_follow_another_host_between_such_walks(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("busy")
    here.mkdir()
    write_file(here / "file", b"data")
    held = os.open(here, os.O_PATH)
    for number in range(ROUNDS):
        (there / str(number)).mkdir()
        wanted = there.stat()
        open_path(here / "file")
        found = os.fstat(held) if number % 2 else here.stat()
        expect(found.st_nlink == 3 + number, f"the directory has {found.st_nlink} links in round {number}")
        expect(found.st_mtime_ns == wanted.st_mtime_ns, f"the directory has an old time in round {number}")

    def enter() -> None:
        os.close(os.open("file", os.O_PATH, dir_fd=held))

    for mode in 0o755, 0o700, 0o755, 0o700:
        open_path(here / "file")
        there.chmod(mode)
        os.mknod(there / f"after-{len(os.listdir(there))}")
        outcome = attempt(in_process(enter, user=1000).result)
        expect(isinstance(outcome, PermissionError) == (mode == 0o700), f"mode {mode:o} gives {outcome!r}")
