"""Restoring a volume other than volume 0."""

import os

from harness import MIB, Lab, expect, write_file


def test_a_restore_does_not_list_another_volumes_intact_file(lab: Lab) -> None:
    lab.up("--volumes=2", mounts=1)
    for name in "checkpoint", "volume-1/checkpoint":
        write_file(lab.path(0, name), os.urandom(MIB))
    backup, store = lab.scratch / "backup", lab.flag("meta-1", "--store")
    lab.admin("backup", "--to", backup)
    write_file(lab.path(0, "volume-1/checkpoint"), b"later", 0)
    lab.kill("meta-1")
    restore = lab.admin("restore volume", "--volume", 1, "--from", backup, "--store", store, "--replace")
    (listed,) = restore.stdout.splitlines()
    expect(listed != "/checkpoint", "the damaged file is listed under the path of an intact one")
