"""A narrow link to etcd makes a meta server slow, and does not stop it."""

import os
from pathlib import Path

from harness import Lab, eventually, expect, in_thread, write_file

VALUE_BYTES = 60_000  # Those of all files take 12 s at 1 Mbit/s, which is twice a request's time limit.


def make_files(lab: Lab) -> list[Path]:
    lab.up("--etcd", mounts=1)
    lab.kill("meta-1")
    files = [lab.path(0, f"file-{number}") for number in range(24)]
    for file in files:
        write_file(file, b"")
    return files


def narrow_links(lab: Lab, meta: str) -> None:
    for member in range(3):
        lab.do("cut", meta, "--from", f"etcd-{member}", "--mbit", 1)


def test_a_leader_with_no_standby_commits_a_large_group_over_a_narrow_link(lab: Lab) -> None:
    files = make_files(lab)
    narrow_links(lab, "meta-0")
    changes = [in_thread(os.setxattr, file, "user.a", os.urandom(VALUE_BYTES)) for file in files]
    expect(eventually(lambda: all(change.has_ended() for change in changes), 120), "the changes wait")
    for change in changes:
        change.result()


def test_a_standby_loads_a_large_log_over_a_narrow_link(lab: Lab) -> None:
    for file in make_files(lab):
        os.setxattr(file, "user.a", os.urandom(VALUE_BYTES))
    narrow_links(lab, "meta-1")
    lab.forget_logs("meta-1")
    lab.spawn(lab.binary, "lab", "start", lab.directory, "meta-1")
    expect(eventually(lambda: "loaded" in lab.log("meta-1"), 120), "the standby is still loading")
