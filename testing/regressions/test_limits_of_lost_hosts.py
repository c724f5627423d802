"""Pins what no metadata server can know of a host or a process that has died. See docs/semantics.md.

If one of these tests fails on a newer kernel, the limit may have gone.
"""

import fcntl

from harness import Lab, expect, in_thread, known_issue, read_file, write_file
from test_lost_locks import kill_in_a_ring_write
from test_mapped_stores import opened


@known_issue("late-change-escapes-a-lost-lock")
def test_a_killed_processs_write_to_a_registered_file_does_not_land_late(lab: Lab) -> None:
    found = kill_in_a_ring_write(lab, "nothing", is_registered=True)
    expect(found == b"next", f"the file has {found!r}")


def test_a_lock_that_is_lost_in_one_volume_fences_no_file_in_another(lab: Lab) -> None:
    lab.up("--volumes=2")
    write_file(lab.path(1, "volume-1/lock"), b"")
    fcntl.flock(opened(lab.path(0, "volume-1/lock")), fcntl.LOCK_EX)
    lab.do("cut", "mount-0", "--from", "meta-1")
    in_thread(fcntl.flock, opened(lab.path(1, "volume-1/lock")), fcntl.LOCK_EX).result(60)
    expect("session has expired" not in lab.log("meta-0"), "the other volume has given up the host too")
    lab.run("sh", "-c", 'printf "the host still writes" >"$0"', lab.path(0, "data"))
    assert read_file(lab.path(1, "data")) == b"the host still writes"
