"""Only the operator's decision destroys the copy that is kept of a chain's lost writes."""

from harness import Lab, attempt, eventually, expect, known_issue, read_file, summary, write_file
from harness.older_copies import OTHERS, bring_back_diverged, diverge, lose_for_a_while, restore_the_table
from test_restores import back_up


@known_issue("table-restore-discards-kept-writes")
def test_lost_writes_can_be_merged_after_the_chain_table_has_been_restored(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("file")
    write_file(here, b"old")
    back_up(lab)
    lose_for_a_while(lab, lambda: write_file(here, b"new", 0))
    diverge(lab, "file")
    bring_back_diverged(lab, "file", *OTHERS)
    restore_the_table(lab, lambda: None)

    def is_merged() -> bool:
        lab.admin("lost-writes", "--merge", check=False)
        return bool(attempt(read_file, there) == b"new")

    expect(eventually(is_merged, 30), f"the synced write reads {summary(attempt(read_file, there))}")
