"""Damage to one page of a last copy's index leaves its other chunks readable."""

import os

from harness import CHUNK, attempt, expect, read_file, summary, write_file
from harness.index import SECTOR, IndexFile, stop_with_an_empty_log, write_many_chunks
from harness.lab import Lab


def test_a_last_copy_serves_other_chains_although_its_log_changes_a_damaged_page(lab: Lab) -> None:
    lab.up(servers=1, cache_mib=0)
    write_many_chunks(lab.path(0, "many"), 1000, b"x")
    write_file(lab.path(0, "file"), b"intact")
    chain = (lab.chain("file")["chain"] + 16) % lab.status()["chains"]["total"]
    stop_with_an_empty_log(lab, "storage-0")
    leaves = IndexFile(lab, "storage-0").leaves.values()
    keys = sorted({key for leaf in leaves for key in leaf if key[0] == chain})
    lab.do("start", "storage-0")
    write_file(lab.path(0, "many"), b"y", keys[len(keys) // 2][3] * CHUNK)
    lab.kill("storage-0")
    IndexFile(lab, "storage-0").damage_chain(chain, os.urandom(SECTOR))
    lab.do("start", "storage-0")
    found = attempt(read_file, lab.path(1, "file"))
    expect(found == b"intact", f"a file on another chain reads {summary(found)}")
