"""A doubt ends only when the chain has the lost writes again, and can no longer lose them unnoticed."""

import os

from harness import MIB, attempt, eventually, expect, in_thread, read_file, wait_until, write_file
from harness.lab import Lab
from harness.older_copies import lose_for_a_while


def test_an_older_copy_that_was_down_is_no_heir_of_the_drive_with_the_lost_writes(lab: Lab) -> None:
    lab.up(cache_mib=0)
    here, there = lab.paths("file")
    old, new = os.urandom(MIB), os.urandom(MIB)
    write_file(here, old)
    chain = lab.chain("file")["chain"]

    def is_down() -> bool:
        """Meta cannot be asked: it may be waiting for its only witness, which is the older copy."""
        return any(it["chain"] == chain for it in lab.status()["unavailable"])

    lose_for_a_while(lab, lambda: write_file(here, new, 0))
    lab.kill("storage-0")
    wait_until(is_down, "the chain is down")
    lab.do("start", "storage-1")
    wait_until(lambda: not is_down(), "the newer copy has taken over")
    lab.kill("storage-1")
    lab.do("start", "storage-0")
    read = in_thread(eventually, lambda: attempt(read_file, there) == old, 10)
    read.has_ended(10)
    lab.do("start", "storage-1")
    expect(not read.result(60), "the overwritten bytes are read")
    expect(eventually(lambda: attempt(read_file, there) == new), "the write does not come back")
