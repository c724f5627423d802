"""A host's stall or death changes no size, and loses no write that was to be durable."""

import os
import time

from harness import Lab, attempt, expect, known_issue, read_file, write_file


# The write must come within a second of the close.
@known_issue("closed-copy-lets-other-hosts-buffer", sometimes=True)
def test_a_write_is_durable_although_another_writer_has_closed_a_copy_of_its_descriptor(lab: Lab) -> None:
    lab.up()
    write_file(lab.path(1, "results"), b"-" * 8)
    ours, theirs = (os.open(path, os.O_WRONLY) for path in lab.paths("results"))
    os.pwrite(theirs, b"1111", 4)
    time.sleep(3)
    os.close(os.dup(theirs))
    os.pwrite(ours, b"0000", 0)
    lab.kill("mount-0")
    found = attempt(read_file, lab.path(1, "results"), seconds=60)
    expect(found == b"00001111", f"the file has {found!r}")
