"""etcd must stay compacted under its access control, on Debian 12's version and on a current one."""

import os
import re
import shutil
import textwrap
import time
import urllib.request

import pytest
from harness import attempt, eventually, expect, in_thread, read_file, wait_until, write_file
from harness.etcd import etcdctl, etcdctl_environment
from harness.lab import Lab
from harness.sandbox import REPOSITORY

CURRENT = REPOSITORY / "target" / "current-etcd"
needs_current_etcd = pytest.mark.skipif(
    not (CURRENT / "etcd").exists(), reason="needs a current etcd: run `scripts/provide current-etcd`"
)
on_each_version = pytest.mark.parametrize(
    "version", ["installed", pytest.param("current", marks=needs_current_etcd)]
)
# The volume keeps a log of up to 16 MiB, and etcd ten seconds of history.
QUOTA_BYTES = 48 << 20
VALUE_BYTES = 50_000
CURE = "etcdctl user grant-role catena root"


def up(lab: Lab, version: str, quota_bytes: int = QUOTA_BYTES) -> str:
    """Returns the members' URLs."""
    if version == "current":
        os.environ["PATH"] = f"{CURRENT}:{os.environ['PATH']}"
    lab.up("--etcd", f"--flag=etcd=--quota-backend-bytes={quota_bytes}", mounts=1)
    assert lab.command_line("etcd-0")[0] == shutil.which("etcd")
    write_file(lab.path(0, "file"), b"data")
    return lab.flag("meta-0", "--store").split("?")[0]


def output(lab: Lab, command: str) -> str:
    finished = lab.admin(command, check=False)
    return finished.stdout + finished.stderr


def expect_reports(lab: Lab, condition: str, advice: str) -> None:
    expect(
        eventually(lambda: advice in " ".join(output(lab, "status").split())),
        f"the status says {output(lab, 'status')}",
    )
    doctor = lab.admin("doctor", check=False)
    expect(doctor.status != 0 and advice in doctor.stdout, f"doctor says {doctor.stdout}")

    def is_logged_and_exported(node: str) -> bool:
        with urllib.request.urlopen(
            f"http://{lab.flag(node, '--metrics-listen')}/metrics", timeout=30
        ) as reply:
            metric = re.search(rf'^catena_node_condition\{{.*"{condition}".* 1$', reply.read().decode(), re.M)
        return bool(metric) and advice in lab.log(node)

    expect(
        eventually(lambda: any(map(is_logged_and_exported, ["meta-0", "meta-1"]))),
        "no log or metric shows it",
    )


@on_each_version
def test_etcd_stays_compacted_under_access_control(lab: Lab, version: str) -> None:
    urls = up(lab, version)
    stranger = {
        name: value.replace("certificates/root/", "certificates/etcd-0/")
        for name, value in etcdctl_environment(lab, urls).items()
    }
    refused = lab.run("etcdctl", "get", "catena/", check=False, environment=stranger)
    expect("permission denied" in refused.stderr, f"a certificate of no user gets {refused.stderr}")

    def write_more_than_the_quota() -> None:
        for _ in range(QUOTA_BYTES * 5 // 4 // VALUE_BYTES):
            os.setxattr(lab.path(0, "file"), "user.value", os.urandom(VALUE_BYTES))
            time.sleep(0.04)

    expect(in_thread(write_more_than_the_quota).has_ended(180), "calls wait")
    expect(lab.admin("doctor", check=False).status == 0, f"doctor says {output(lab, 'doctor')}")


@needs_current_etcd
def test_a_cluster_with_the_users_of_the_previous_guide_is_told_the_cure(lab: Lab) -> None:
    urls = up(lab, "current")
    for order in [
        "role add catena",
        "role grant-permission catena --prefix readwrite catena/",
        "user grant-role catena catena",
        "user revoke-role catena root",
    ]:
        etcdctl(lab, urls, *order.split(), check=True)
    expect_reports(lab, "etcd_uncompacted", CURE)
    etcdctl(lab, urls, *CURE.split()[1:], check=True)
    expect(eventually(lambda: lab.admin("doctor", check=False).status == 0), "the cure does not help")


@on_each_version
def test_a_full_etcd_is_reported_and_the_guide_brings_it_back(lab: Lab, version: str) -> None:
    urls = up(lab, version, quota_bytes=8 << 20)
    fill = "while head -c 1500000 /dev/zero | etcdctl put filler-$n; do n=$((n+1)); done; etcdctl alarm list"
    environment = etcdctl_environment(lab, urls)
    wait_until(lambda: "NOSPACE" in lab.run("sh", "-c", fill, environment=environment).stdout, "etcd is full")
    change = in_thread(os.mkdir, lab.path(0, "new"))
    expect_reports(lab, "etcd_alarm", "When etcd is full")

    # The filler is now history, as if etcd had never been compacted.
    etcdctl(lab, urls, "del", "--prefix", "filler-", check=True)
    section = (REPOSITORY / "docs" / "recovery.md").read_text().split("# When etcd is full\n")[1]
    recipe = textwrap.dedent(section.split("```")[1]).split("etcdctl.env\n")[1]
    lab.run("sh", "-ec", recipe, environment=environment)
    expect(
        change.outcome() is None and attempt(read_file, lab.path(0, "file")) == b"data", "calls still wait"
    )
    expect(eventually(lambda: lab.admin("doctor", check=False).status == 0), "doctor still complains")


def test_the_lab_shows_why_etcd_does_not_start(lab: Lab) -> None:
    failed = lab.do("up", "--etcd", "--flag=etcd=--no-such-flag", check=False)
    expect(failed.status != 0 and "not defined: -no-such-flag" in failed.stderr, failed.stderr)
