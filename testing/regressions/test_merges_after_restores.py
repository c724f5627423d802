"""A merge after a restore leaves no file that passes for whole although it is not."""

import os

from harness import Lab, attempt, expect, known_issue, read_file, wait_until
from harness.older_copies import OTHERS, is_io_error, lose_for_a_while
from test_lasting_losses import restore, sync
from test_restores import back_up


@known_issue("merge-vouches-for-a-half-written-file")
def test_a_half_written_file_does_not_pass_for_whole_when_drives_return_after_a_restore(lab: Lab) -> None:
    def finish_save() -> None:
        os.write(file, b"rest")
        os.fsync(file)
        os.close(file)

    def is_readable() -> bool:
        lab.admin("lost-writes", "--merge", check=False)
        return attempt(read_file, lab.path(1, "checkpoint")) == b"half"

    lab.up()
    file = os.open(lab.path(0, "checkpoint"), os.O_WRONLY | os.O_CREAT)
    os.write(file, b"half")
    os.fsync(file)
    back_up(lab)
    lose_for_a_while(lab, finish_save)
    wait_until(lambda: not lab.status()["unavailable"], "the older copies serve", 60)
    restore(lab)
    lab.each("start", *OTHERS)
    wait_until(is_readable, "the merge has ended the doubt", 90)
    outcome = attempt(sync, lab.path(1, "checkpoint"), seconds=60)
    expect(is_io_error(outcome), f"a sync gives {outcome!r}")
