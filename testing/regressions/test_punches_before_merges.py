"""A punch that was synced while a drive with newer copies was away outlasts the merge."""

from harness import CHUNK, Lab, attempt, expect, read_file, summary, wait_until, write_file
from harness.older_copies import OTHERS, bring_back_diverged, diverge, lose_for_a_while

OFFSET, LENGTH = 8192, 4096


def test_bytes_that_were_punched_past_an_older_copys_end_do_not_return_with_the_merge(lab: Lab) -> None:
    lab.up(cache_mib=0)
    here, there = lab.paths("file")
    write_file(here, b"header")
    write_file(here, b"trailer", CHUNK)
    lose_for_a_while(lab, lambda: write_file(here, b"L" * LENGTH, OFFSET))
    diverge(lab, "file")
    lab.admin("accept", "--all", "--accept-zeros")
    lab.run("fallocate", "--punch-hole", f"--offset={OFFSET}", f"--length={LENGTH}", here)
    lab.run("sync", here)
    assert read_file(there, OFFSET, LENGTH) == bytes(LENGTH)
    bring_back_diverged(lab, "file", *OTHERS)

    def is_merged() -> bool:
        lab.admin("lost-writes", "--merge", check=False)
        return lab.becomes_healthy(3) and not any(it["preserved_on"] for it in lab.status()["rolled_back"])

    wait_until(is_merged, "the chains are merged", 120)
    found = attempt(read_file, there, OFFSET, LENGTH, seconds=60)
    expect(found == bytes(LENGTH), f"the punched bytes read {summary(found)}")
