"""A power cut in which one drive dies: only the files that were written shortly before it wait."""

import itertools
import os
import time
from pathlib import Path

import pytest
from harness import CHUNK, Lab, attempt, eventually, expect, in_thread, read_file, summary, write_file


def write_to(path: Path, mode: str, data: bytes) -> None:
    with open(path, mode) as file:
        file.write(data)


def waiting_files(lab: Lab) -> list[str] | None:
    return (lab.status().get("waiting_files") or {}).get("paths")


@pytest.mark.time_limit(400)
def test_only_a_recently_written_file_waits_for_a_drive_that_is_missing_after_a_power_cut(lab: Lab) -> None:
    lab.up(servers=5, mounts=3)
    old = os.urandom(CHUNK + 5)
    write_file(lab.path(0, "changed"), b"before")
    missing = lab.members("changed")[0]
    for name in map(str, itertools.count()):
        write_file(lab.path(0, name), old + b"cut off")
        if missing in lab.members(name, CHUNK):
            break
    os.truncate(lab.path(0, name), len(old))
    time.sleep(60)
    write_to(lab.path(0, "changed"), "r+b", b"after!")
    lab.power_cut(*lab.servers())
    lab.each("start", *(set(lab.servers()) - {missing}))

    found = attempt(read_file, lab.path(1, name), seconds=60)
    expect(found == old, f"an old file gives {summary(found)}")
    waiting = in_thread(read_file, lab.path(1, "changed"))
    expect(eventually(lambda: waiting_files(lab) == ["/changed"]), f"the status lists {waiting_files(lab)}")
    expect(not waiting.has_ended(10), "a file that was written just before the power cut does not wait")
    expect(
        "/changed" in lab.admin("status", check=False).stdout, "the status does not show the file that waits"
    )

    outcome = attempt(write_file, lab.path(1, "new"), old, seconds=60)
    found = attempt(read_file, lab.path(2, "new"), seconds=60)
    expect(outcome is None and found == old, f"writing a new file gives {outcome!r}, then {summary(found)}")

    lab.do("start", missing)
    found = waiting.outcome(60)
    expect(found == b"after!", f"once the drive is back, the file gives {found!r}")
