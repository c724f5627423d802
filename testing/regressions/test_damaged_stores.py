"""One member of etcd, or one witness, comes back with a damaged disk."""

import os
import shutil
import signal
import time

from harness import Lab, attempt, expect, read_file, summary, wait_until, write_file

MANAGERS, METAS = ["manager-0", "manager-1"], ["meta-0", "meta-1"]


def test_a_flipped_bit_on_one_member_of_etcd_does_not_shorten_a_file(lab: Lab) -> None:
    lab.up("--etcd", mounts=1)
    size, varint, flipped = 9_876_543, bytes.fromhex("bfe8da04"), bytes.fromhex("bfe89a04")
    write_file(file := lab.path(0, "file"), os.urandom(size))
    time.sleep(2)  # etcd writes its database.
    lab.kill("etcd-0")
    database = lab.data("etcd-0") / "member/snap/db"
    database.write_bytes(database.read_bytes().replace(varint, flipped))
    lab.do("start", "etcd-0")
    for _ in range(4):
        lab.each("kill", "mount-0", *METAS)
        lab.each("start", *METAS, "mount-0")
        found = attempt(os.path.getsize, file)
        expect(found == size, f"the file's size is {found}")


def test_a_volume_restarts_although_one_witness_has_a_damaged_record(lab: Lab) -> None:
    lab.up("--etcd")
    write_file(lab.path(0, "file"), b"data")
    record = lab.drive("storage-1") / "positions"
    wait_until(lambda: record.exists() and record.stat().st_size, "the drive is a witness")
    time.sleep(3)  # The store has the list of witnesses.
    lab.kill(*METAS, *MANAGERS, *lab.servers())
    write_file(record, bytes([record.read_bytes()[6] ^ 1]), 6)
    lab.each("start", *MANAGERS, *lab.servers())
    for meta in METAS:
        lab.spawn(lab.binary, "lab", "start", lab.directory, meta)
    found = attempt(read_file, lab.path(1, "file"))
    expect(found == b"data", f"the file reads {summary(found)}")


def rebuild_from_its_database(lab: Lab, member: str) -> None:
    """The guide's third step."""
    name, data = lab.flag(member, "--name"), lab.flag(member, "--data-dir")
    url = lab.flag(member, "--initial-advertise-peer-urls")
    lab.signal(signal.SIGTERM, member)
    wait_until(lambda: not lab.is_running(member), "the member has stopped")
    os.rename(data, old := lab.scratch / "old")
    alone = ["--name", name, "--initial-cluster", f"{name}={url}", "--initial-advertise-peer-urls", url]
    places = [old / "member/snap/db", "--data-dir", data]
    lab.run("etcdctl", "snapshot", "restore", "--skip-hash-check", *places, *alone)


def test_etcd_is_recovered_to_three_members_from_a_current_one_that_crashed(lab: Lab) -> None:
    (wrapper := lab.scratch / "bin/etcd").parent.mkdir()
    (flags := lab.scratch / "flags").touch()
    wrapper.write_text(f'#!/bin/sh\nread -r flag <{flags}\nexec {shutil.which("etcd")} "$@" $flag\n')
    wrapper.chmod(0o755)
    os.environ["PATH"] = f"{wrapper.parent}:{os.environ['PATH']}"
    lab.up("--etcd")
    first_two = ",".join(lab.flag("etcd-0", "--initial-cluster").split(",")[:2])
    write_file(lab.path(0, "file"), b"data")
    lab.kill(*MANAGERS, *METAS)
    time.sleep(2)  # etcd applies its last entry.
    lab.kill("etcd-0")
    lab.each("wipe", "etcd-1", "etcd-2")
    flags.write_text("--force-new-cluster")
    lab.do("start", "etcd-0")
    rebuild_from_its_database(lab, "etcd-0")
    for number, flag in enumerate(["", f"--initial-cluster={first_two}", ""]):
        flags.write_text(flag)
        lab.do("start", f"etcd-{number}")
    for node in MANAGERS + METAS:
        lab.spawn(lab.binary, "lab", "start", lab.directory, node)
    found = attempt(read_file, lab.path(1, "file"), seconds=20)
    expect(found == b"data", f"the file reads {summary(found)}")
