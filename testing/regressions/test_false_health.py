"""The status, `doctor` and `fsck` say that all is well only if it is."""

import json
import os
import time

from harness import Lab, attempt, eventually, expect, read_file, wait_until, write_file
from harness.older_copies import is_io_error, lose


def is_healthy(lab: Lab) -> bool:
    return lab.admin("status", "--strict", check=False).status == 0


def expect_a_lasting_warning(lab: Lab, otherwise: str) -> None:
    time.sleep(15)  # The fault has been noticed, and the warnings of its first moments have passed.
    expect(not eventually(lambda: is_healthy(lab), 20), otherwise)


def test_the_status_warns_if_all_copies_have_come_to_share_a_failure_domain(lab: Lab) -> None:
    lab.up(mounts=1)
    write_file(lab.path(0, "file"), b"data")
    commands = [lab.command_line(server) for server in lab.servers()]
    lab.power_cut(*lab.servers())
    for command in commands:
        lab.spawn(*(word for word in command if not word.startswith("--domain=")), "--domain=rack-0")
    wait_until(lambda: {it["domain"] for it in lab.status()["servers"]} == {"rack-0"}, "the servers are back")
    expect_a_lasting_warning(lab, "the status is healthy with three copies in one rack")


def test_the_status_warns_of_a_dead_etcd_member(lab: Lab) -> None:
    lab.up("--etcd", mounts=1)
    wait_until(lambda: is_healthy(lab), "the cluster is healthy")
    lab.kill("etcd-1")
    expect_a_lasting_warning(lab, "the status is healthy with two of three members")


def test_the_doctor_finds_that_the_mounts_credentials_are_revoked(lab: Lab) -> None:
    lab.up(mounts=1)
    authority, client, config = (
        lab.directory / "credentials",
        lab.scratch / "job.pem",
        lab.scratch / "catena.toml",
    )
    (issued,) = json.loads(
        lab.catena("credentials", "issue", authority, "client", "--out", client, "--json").stdout
    )
    config.write_text(f"""
        managers = ["{lab.flag("meta-0", "--managers")}"]
        credentials = "{lab.credentials("server")}"
        meta = {{ listen = "{lab.flag("meta-0", "--listen")}", store = "{lab.flag("meta-0", "--store")}" }}
        mount = {{ credentials = "{client}" }}
        admin = {{ credentials = "{lab.credentials("admin")}" }}
    """)
    for name in "CATENA_CREDENTIALS", "CATENA_MANAGERS":
        os.environ.pop(name, None)

    def problems() -> int:
        return lab.catena("doctor", "--config", config, check=False).stdout.count("PROBLEM")

    assert str(client) in lab.catena("doctor", "--config", config, check=False).stdout
    before = problems()
    lab.catena("credentials", "revoke", authority, issued["id"])
    expect(eventually(lambda: problems() > before, 10), "the doctor finds no problem")


def test_fsck_names_a_snapshots_file_that_has_lost_its_end(lab: Lab) -> None:
    lab.up(cache_mib=0)
    log, kept = lab.path(0, "tree/log"), "tree/.snapshots/daily/log"
    log.parent.mkdir()
    write_file(log, b"first")

    def append_and_remove() -> None:
        write_file(log, b"second", 5)
        lab.catena("snapshot", "create", log.parent, "daily")
        log.unlink()
        time.sleep(3)  # Meta deletes the file in the background.

    lose(lab, append_and_remove)
    assert lab.becomes_healthy()
    lab.admin("accept", "--all", "--accept-zeros")
    assert is_io_error(attempt(read_file, lab.path(1, kept)))
    report = lab.admin("fsck", "--data", check=False)
    expect(report.status != 0 and kept in report.stdout, f"fsck says: {report.stdout}")
