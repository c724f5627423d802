"""A host that has missed the end of an upgrade fails its calls, and leaves none waiting."""

import os

from harness import HUNG, Lab, attempt, expect, known_issue, wait_until, write_file
from test_finalising import finalise


# The host runs the previous release, so a fix shows here only once it has been released.
@known_issue("write-hangs-on-a-host-that-missed-an-upgrade", sometimes=True)
def test_a_shared_write_ends_on_a_host_that_was_cut_off_while_the_upgrade_was_finalised(lab: Lab) -> None:
    new = lab.use_previous_release()
    lab.up()
    lab.binary = new
    for node in "manager-0", "meta-0", *lab.servers(), "mount-0":
        lab.do("upgrade", node, "--binary", new)
    write_file(lab.path(0, "shared"), b"o" * 9999)
    upgraded, outdated = (os.open(path, os.O_RDWR) for path in lab.paths("shared"))
    for file in upgraded, outdated, upgraded, outdated:
        os.pwrite(file, b"p", 0)
    lab.do("cut", "mount-1")
    finalise(lab)
    lab.do("heal", "mount-1")
    wait_until(lambda: "every call fails from now on" in lab.log("mount-1"), "the host learns of the upgrade")
    attempt(os.pwrite, upgraded, b"n", 0)
    attempt(os.fsync, upgraded)
    expect(attempt(os.pwrite, outdated, b"q", 0, seconds=20) is not HUNG, "the write hangs")
