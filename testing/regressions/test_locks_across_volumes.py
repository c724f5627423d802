"""A lock guards the files of other volumes too."""

import fcntl
import os
import time

import pytest
from harness import (
    CHUNK,
    PAGE,
    Lab,
    attempt,
    expect,
    in_process,
    in_thread,
    read_file,
    wait_until,
    write_file,
)

# The lock's volume then gives the host up well before the file's does.
HEAD_START_SECONDS = 5


@pytest.mark.parametrize("offset", [0, CHUNK - PAGE // 2], ids=["one chunk", "two chunks"])
def test_a_write_that_waited_through_the_loss_of_a_lock_in_another_volume_is_not_sent_again(
    lab: Lab, offset: int
) -> None:
    def hold() -> object:
        fcntl.flock(os.open(lab.path(0, "volume-1/lock"), os.O_RDWR), fcntl.LOCK_EX)
        file = os.open(lab.path(0, "data"), os.O_WRONLY)
        while not told.exists():
            os.pwrite(file, b"early", PAGE)
            sharing.touch()
            time.sleep(0.05)
        idle.touch()
        wait_until(cut.exists, "the host is cut off")
        return attempt(os.pwrite, file, b"O" * PAGE, offset, seconds=120)

    sharing, told, idle, cut = (lab.scratch / name for name in ("sharing", "told", "idle", "cut"))
    lab.up("--volumes=2")
    write_file(lab.path(1, "volume-1/lock"), b"")
    write_file(lab.path(1, "data"), b"a" * 2 * CHUNK)
    holder = in_process(hold)
    wait_until(sharing.exists, "the holder has written")
    file, lock = (os.open(lab.path(1, name), os.O_WRONLY) for name in ("data", "volume-1/lock"))
    lab.do("cut", "mount-0", "--from", "meta-1")
    granted, began = in_thread(fcntl.flock, lock, fcntl.LOCK_EX), time.monotonic()
    # Both hosts keep writing, so that neither has the file to itself.
    while not granted.has_ended(0.05):
        os.pwrite(file, b"early", PAGE)
        if time.monotonic() > began + HEAD_START_SECONDS:
            told.touch()
        if idle.exists() and not cut.exists():
            lab.do("cut", "mount-0")
            cut.touch()
    granted.result()
    told.touch()
    cut.touch()
    os.pwrite(file, b"N" * PAGE, offset)
    os.fsync(file)
    lab.do("heal", "mount-0")
    outcome, found = holder.result(120), read_file(lab.path(1, "data"), offset, PAGE)
    expect(found == b"N" * PAGE, f"the former holder's write gives {outcome!r}, and has landed")
