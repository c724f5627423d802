"""A host's stall or death changes no size, and loses no write that was to be durable."""

import os
import time

import pytest
from harness import Lab, attempt, expect, read_file, write_file


@pytest.mark.parametrize("opened_first", [False, True])
def test_a_write_is_durable_although_another_writer_has_closed_a_copy_of_its_descriptor(
    lab: Lab, opened_first: bool
) -> None:
    lab.up()
    write_file(lab.path(1, "results"), b"-" * 8)
    theirs = os.open(lab.path(1, "results"), os.O_WRONLY)
    ours = os.open(lab.path(0, "results"), os.O_WRONLY) if opened_first else None
    os.pwrite(theirs, b"1111", 4)
    time.sleep(3)
    os.close(os.dup(theirs))
    os.pwrite(ours or os.open(lab.path(0, "results"), os.O_WRONLY), b"0000", 0)
    lab.kill("mount-0")
    found = attempt(read_file, lab.path(1, "results"), seconds=60)
    expect(found == b"00001111", f"the file has {found!r}")
