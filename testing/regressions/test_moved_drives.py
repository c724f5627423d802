"""A drive is the same drive in another server."""

from harness import expect, wait_until, write_file
from harness.index import SECTOR, IndexFile
from harness.lab import Lab
from test_changed_hardware import exchange_drives


def test_a_drive_that_is_damaged_in_a_move_is_refilled(lab: Lab) -> None:
    lab.up(cache_mib=0)
    write_file(lab.path(0, "file"), b"data")
    lab.power_cut(*lab.servers())
    exchange_drives(lab, "storage-0", "storage-1")
    IndexFile(lab, "storage-0").overwrite(0, bytes(SECTOR))
    lab.each("start", *lab.servers())
    wait_until(lambda: lab.log("manager-0").count("a server has started") == 6, "all are admitted")
    expect(lab.becomes_healthy(45), f"the damaged drive is not refilled: {lab.status()['chains']}")
