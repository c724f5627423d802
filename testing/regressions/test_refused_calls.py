"""A valid call on a healthy cluster gets no error for the mount's own reasons."""

import itertools
import os
import signal
import time
from ctypes import c_long

from harness import Lab, checked, eventually, expect, in_thread, known_issue, libc, write_file
from test_retried_opens import MAX_ROUND_SECONDS, lose_the_race, openat
from test_short_of_resources import STACK_BYTES, refuse_threads


# A thread that ends leaves its stack to the next, so the calls must overlap to meet the shortage.
@known_issue("calls-fail-while-the-mount-has-no-thread", sometimes=True)
def test_a_truncate_succeeds_or_waits_while_its_mount_can_start_no_thread(lab: Lab) -> None:
    def keep_truncating(file: int) -> None:
        """Unlike Python's calls, this does not hide an EINTR."""
        for size in itertools.count(100):
            checked(libc.ftruncate(file, c_long(size)))

    lab.up(mounts=1)
    lab.kill("mount-0")
    lab.do("start", "mount-0", environment={"RUST_MIN_STACK": str(STACK_BYTES)})
    for path in (paths := [lab.path(0, f"file-{number}") for number in range(6)]):
        write_file(path, b"x" * 8192)
    files = [os.open(path, os.O_RDWR) for path in paths]
    in_thread(refuse_threads, lab.pid("mount-0"))
    calls = [in_thread(keep_truncating, file) for file in files]
    errors = eventually(lambda: [it.outcome() for it in calls if it.has_ended()], 10)
    expect(not errors, f"ftruncate gives {errors}")


# The host must lose a race that it wins about half of the time.
@known_issue("creating-open-through-a-link-gives-estale", sometimes=True)
def test_a_repeated_open_through_an_absolute_link_falls_back_on_the_file_that_it_met(lab: Lab) -> None:
    """A second CREATE could meet another file, and the program would then get ESTALE."""
    lab.up(mounts=3)
    lab.path(0, "links").mkdir()
    (link := lab.path(0, "links/latest")).symlink_to(lab.path(0))
    for number in range(8):
        link.stat()
        path = lab.path(2, f"../0/links/latest/{number}/file")
        loser, theirs, began = lose_the_race(lab, str(number), lambda _, path=path: in_thread(openat, path))
        lab.path(1, f"{number}/file").unlink()
        lab.signal(signal.SIGCONT, "mount-2")
        ours = loser.result()
        if time.monotonic() - began < MAX_ROUND_SECONDS:
            expect(os.fstat(ours).st_ino == os.fstat(theirs).st_ino, "the open has made a second CREATE")
            return
