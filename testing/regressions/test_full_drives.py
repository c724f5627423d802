"""What calls give when every drive is full."""

import errno
import os

import pytest
from harness import CHUNK, MIB, attempt, checked, expect, libc, write_file

PUNCH_HOLE = 3


def test_a_punch_does_not_say_that_the_mount_has_gone(lab):
    lab.up()
    (tree := lab.path(0, "tree")).mkdir()
    write_file(tree / "file", b"a" * 2 * CHUNK)
    lab.catena("snapshot", "create", tree, "frozen")
    for server in lab.servers():
        lab.do("drive-fault", server, "full")
    for number in range(100):
        attempt(write_file, lab.path(0, f"filler-{number}"), os.urandom(MIB // 2))

    def punch(file):
        return checked(libc.fallocate(file, PUNCH_HOLE, MIB, MIB))

    for _ in range(30):
        file = os.open(tree / "file", os.O_RDWR)
        attempt(os.pwrite, file, b"b" * MIB, CHUNK + MIB)
        found = attempt(punch, file)
        expect(found == 0 or found.errno in (errno.ENOSPC, errno.EIO), f"a punch gives {found!r}")
        attempt(os.fsync, file)
        attempt(os.close, file)


@pytest.mark.parametrize("mode", ["w", "wb"])
def test_closing_a_compressed_file_of_fsspec_reports_dropped_writes(lab, mode):
    lab.up()
    fs, text = lab.package().CatenaFileSystem(), os.urandom(MIB // 2).hex()
    file = fs.open("/checkpoint", mode, compression="gzip")
    for server in lab.servers():
        lab.do("drive-fault", server, "full")
    attempt(file.write, text.encode() if "b" in mode else text)
    found = attempt(file.close, seconds=90)
    expect(isinstance(found, OSError) and found.errno == errno.ENOSPC, f"close gives {found!r}")
