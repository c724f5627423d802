"""A host's stall or death changes no size, and loses no write that was to be durable."""

import fcntl
import os
import struct
import termios
import time

from harness import Lab, attempt, eventually, expect, known_issue, read_file, write_file


@known_issue("fionread-gives-zero-on-a-cut-off-host")
def test_fionread_counts_an_unchanged_files_bytes_on_a_host_that_is_cut_off(lab: Lab) -> None:
    def bytes_left() -> int:
        return struct.unpack("i", fcntl.ioctl(file, termios.FIONREAD, bytes(4)))[0]

    lab.up(mounts=1)
    write_file(lab.path(0, "data"), bytes(1000))
    os.read(file := os.open(lab.path(0, "data"), os.O_RDONLY), 10)
    lab.do("cut", "mount-0")
    expect(not eventually(lambda: bytes_left() != 990, 60), f"FIONREAD gives {bytes_left()}")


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
