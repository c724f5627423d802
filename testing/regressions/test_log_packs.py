"""A volume outgrows etcd, and no name is lost with its meta servers, its store or a chain."""

import os
import random

import pytest
from harness import Lab, attempt, eventually, expect, wait_until, write_file

METAS = ["meta-0", "meta-1"]
VALUE_BYTES = 60_000


def value(number: int) -> bytes:
    return random.Random(number).randbytes(VALUE_BYTES // 10) * 10


def start_and_fill(lab: Lab, files: int) -> None:
    """Without packs, this store would have room for about 140 of these files."""
    flags = ["--flag=meta=--store-mib=40", "--flag=storage=--no-preallocate"]
    lab.up("--etcd", *flags, servers=6)
    store = lab.flag("meta-0", "--store")
    for number in range(files):
        write_file(lab.path(0, str(number)), b"")
        os.setxattr(lab.path(0, str(number)), "user.value", value(number))
        if number == files // 2:
            expect(eventually(lambda: has_packs(lab, store), 120), "the log stays in etcd")
    assert lab.becomes_healthy(120)


def has_packs(lab: Lab, store: str) -> bool:
    """Also makes a backup of the store."""
    copied = lab.catena("backup", "--to", lab.scratch / "store", "--from-store", store, check=False)
    return "from the chains" in copied.stdout


def expect_all(lab: Lab, files: int) -> None:
    def wrong_numbers() -> list[int]:
        return [it for it in range(files) if os.getxattr(lab.path(1, str(it)), "user.value") != value(it)]

    wrong = attempt(wrong_numbers, seconds=120)
    expect(wrong == [], f"reading the files' attributes gives {wrong}")


@pytest.mark.time_limit(480)
@pytest.mark.parametrize("source", ["cluster", "store"])
def test_a_volume_that_is_too_large_for_its_store_is_checked_backed_up_and_restored(
    lab: Lab, source: str
) -> None:
    files, backup = 170, lab.scratch / source
    start_and_fill(lab, files)
    store = lab.flag("meta-0", "--store")
    checked = lab.admin("fsck", check=False)
    expect(checked.status == 0, f"fsck says {checked.stdout:.600} {checked.stderr}")
    if source == "cluster":
        lab.admin("backup", "--to", backup)
        os.unlink(lab.path(0, "0"))
    lab.kill(*METAS)
    assert has_packs(lab, store)
    lab.admin("restore volume", "--from", backup, "--store", store, "--replace", seconds=240)
    expect(has_packs(lab, store), "the restore has left the whole log in etcd")
    lab.each("start", *METAS)
    expect_all(lab, files)


@pytest.mark.time_limit(480)
def test_meta_starts_with_every_name_although_a_whole_chain_is_gone(lab: Lab) -> None:
    files = 60
    start_and_fill(lab, files)
    write_file(lab.path(0, "data"), b"data")
    lab.kill(*METAS, *lab.members("data"))
    lab.each("start", *METAS)

    def loses_files() -> bool:
        # The dead servers may have been the volume's witnesses.
        lab.admin("trust", "--drives-are-current", check=False)
        return "/data" in lab.admin("abandon", check=False).stdout

    wait_until(loses_files, "a meta server leads, and lists the file on the lost chain", 180)
    expect_all(lab, files)
