"""A host that reaches meta, but no storage server, finishes its changes through meta."""

import os

import pytest
from harness import CHUNK, Lab, attempt, checked, expect, in_thread, libc, read_file, write_file

PUNCH_HOLE = 3


@pytest.mark.parametrize("length", [20, CHUNK])
def test_a_punch_on_a_host_without_storage_servers_holds_up_nobody(lab: Lab, length: int) -> None:
    lab.up()
    write_file(lab.path(0, "file"), data := b"d" * 2 * CHUNK)
    file = os.open(lab.path(1, "file"), os.O_WRONLY)
    for server in lab.servers():
        lab.do("cut", "mount-1", "--from", server)
    outcome = in_thread(lambda: checked(libc.fallocate(file, PUNCH_HOLE, 10, length))).outcome(45)
    expect(outcome == 0, f"the punch gives {outcome!r}")
    expected = data[:10] + bytes(length) + data[10 + length :]
    expect(attempt(read_file, lab.path(0, "file")) == expected, "another host does not read the hole")
