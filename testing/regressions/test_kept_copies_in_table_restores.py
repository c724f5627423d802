"""Only the operator's decision destroys the copy that is kept of a chain's lost writes."""

import time
from pathlib import Path

from harness import Lab, attempt, eventually, expect, known_issue, read_file, summary, wait_until, write_file
from harness.older_copies import (
    OTHERS,
    bring_back_diverged,
    diverge,
    lose,
    lose_for_a_while,
    restore_the_table,
)
from test_restores import back_up


def keep_writes_through_a_restore(lab: Lab) -> Path:
    """Returns a file whose synced `new` is only on the drives that its chain has left."""
    lab.up()
    here, there = lab.paths("file")
    write_file(here, b"old")
    back_up(lab)
    lose_for_a_while(lab, lambda: write_file(here, b"new", 0))
    diverge(lab, "file")
    bring_back_diverged(lab, "file", *OTHERS)
    restore_the_table(lab, lambda: None)
    wait_until(lambda: lab.admin("quota", check=False).status == 0, "meta has found the new manager")
    return there


def test_a_restore_of_the_chain_table_keeps_the_copies_of_lost_writes(lab: Lab) -> None:
    file = keep_writes_through_a_restore(lab)
    expect(
        eventually(lambda: "kept on" in lab.admin("lost-writes", check=False).stdout, 30), "no copy is kept"
    )
    wait_until(lambda: lab.admin("lost-writes", "--merge", check=False).status == 0, "the drives can join")
    wait_until(lambda: set(OTHERS) & set(lab.members("file")), "a kept drive has rejoined")
    lab.admin("accept", "--all")
    expect((found := attempt(read_file, file)) == b"new", f"the synced write reads {summary(found)}")


@known_issue("table-restore-discards-kept-writes")
def test_lost_writes_can_be_merged_after_the_chain_table_has_been_restored(lab: Lab) -> None:
    there = keep_writes_through_a_restore(lab)

    def is_merged() -> bool:
        lab.admin("lost-writes", "--merge", check=False)
        return bool(attempt(read_file, there) == b"new")

    expect(eventually(is_merged, 30), f"the synced write reads {summary(attempt(read_file, there))}")


def test_a_copy_that_has_left_after_a_rollback_rejoins_by_itself_after_a_table_restore(lab: Lab) -> None:
    lab.up()
    write_file(file := lab.path(0, "file"), b"old")
    back_up(lab)
    lose(lab, lambda: None)
    assert lab.becomes_healthy(90)
    lab.admin("accept", "--all", check=False)
    time.sleep(5)  # Nothing shows when a drive has saved the chains that it has joined.
    lab.kill("storage-2")
    wait_until(lambda: "storage-2" not in lab.members("file"), "the server has left the chain")
    write_file(file, b"new", 0)
    restore_the_table(lab, lambda: lab.do("start", "storage-2"))
    expect(lab.becomes_healthy(60), "the stale copy waits for the operator")
