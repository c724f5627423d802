"""A log that has lost appends reports that, and then stays writable."""

import itertools
import os

from harness import Lab, attempt, eventually, expect, read_file, wait_until
from harness.older_copies import is_io_error
from test_unsaved_writes import lose_a_line


def test_a_resumed_log_can_be_appended_to_after_a_remount(lab: Lab) -> None:
    def can_append() -> bool:
        return attempt(os.write, log, b"next\n") == 5

    log = lose_a_line(lab, os.O_APPEND)
    wait_until(can_append, "appends resume")
    lab.catena("remount", lab.path(0))
    expect(eventually(can_append, 3), "every later append fails")


def test_a_log_outlives_a_crash_that_stops_a_checkpoint(lab: Lab) -> None:
    def rename(host: int, old: str, new: str) -> object:
        return attempt(os.rename, lab.path(host, old), lab.path(host, new), seconds=60)

    lab.up()
    log = os.open(lab.path(0, "log"), os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    draft = os.open(lab.path(0, "draft"), os.O_WRONLY | os.O_CREAT)
    os.write(log, b"synced\n")
    os.fsync(log)
    for file in log, draft:
        os.write(file, b"lost\n")
    lab.crash("mount-0")
    expect(is_io_error(attempt(os.write, log, b"refused\n")), "a record was skipped silently")
    expect(attempt(os.write, log, b"next\n") == 5, "the log does not go on")
    expect(all(is_io_error(attempt(os.write, draft, b"next\n")) for _ in range(2)), "the checkpoint goes on")
    lab.catena("remount", lab.path(0))
    for host, name in itertools.product((0, 1), ("draft", "log")):
        expect(is_io_error(rename(host, name, "published")), f"host {host} renames the {name}")
    there = lab.path(1, "log")
    reader = os.open(there, os.O_RDONLY | os.O_NONBLOCK)  # As `sync FILE` does.
    expect(is_io_error(attempt(os.fsync, reader)), "another host hears of no loss")
    expect(all(is_io_error(attempt(os.fsync, log)) for _ in range(2)), "the writer's sync succeeds")
    expect(attempt(os.write, log, b"last\n") == 5, "an append fails again")
    expect((found := read_file(there)) == b"synced\nnext\nlast\n", f"the log holds {found!r}")
