"""After the operator has accepted a loss, a file can be published if, and only if, it has all its bytes."""

import os

from harness import Lab, attempt, expect, known_issue, read_file, summary, wait_until, write_file
from harness.older_copies import OTHERS, is_io_error, lose_for_a_while
from test_recovery_commands import replace_drives

DATA = b"N" * 4096


def write_draft(lab: Lab) -> None:
    write_file(lab.path(0, "draft"), DATA)
    read_file(lab.path(1, "draft"))  # This ends the write lease.


def publish(lab: Lab) -> object:
    return attempt(lab.path(2, "draft").rename, lab.path(2, "checkpoint"))


@known_issue("file-with-missing-chunks-can-be-published")
def test_a_file_on_an_abandoned_chain_is_not_published_silently(lab: Lab) -> None:
    lab.up(servers=4, mounts=3, cache_mib=0)
    write_draft(lab)
    replace_drives(lab, *lab.members("draft"))
    lab.admin("abandon", "--accept-data-loss")
    assert is_io_error(attempt(read_file, lab.path(2, "draft")))
    expect(is_io_error(outcome := publish(lab)), f"the rename gives {summary(outcome)}")


@known_issue("accepted-file-is-refused-after-its-bytes-return")
def test_an_accepted_file_can_be_published_once_its_bytes_have_returned(lab: Lab) -> None:
    lab.up(mounts=3, cache_mib=0)
    lose_for_a_while(lab, lambda: write_draft(lab))
    draft = lab.path(2, "draft")
    with draft.open("rb") as file:
        wait_until(lambda: is_io_error(attempt(os.fsync, file)), "meta has put the file in doubt")
    lab.admin("accept", "--all")
    lab.each("start", *OTHERS)
    wait_until(lambda: attempt(read_file, draft) == DATA, "the bytes have returned", 60)
    expect(not is_io_error(outcome := publish(lab)), f"the rename gives {summary(outcome)}")
