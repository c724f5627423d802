"""After the operator has accepted a loss, a file can be published if, and only if, it has all its bytes."""

import os

import pytest
from harness import MIB, Lab, attempt, eventually, expect, read_file, summary, wait_until, write_file
from harness.older_copies import OTHERS, is_io_error, lose_for_a_while
from test_accepted_losses import reports_lost_files
from test_recovery_commands import replace_drives
from test_restores import back_up, restore, stored_bytes

DATA = b"N" * 4096


def write_draft(lab: Lab) -> None:
    write_file(lab.path(0, "draft"), DATA)
    read_file(lab.path(1, "draft"))  # This ends the write lease.


def publish(lab: Lab) -> object:
    return attempt(lab.path(2, "draft").rename, lab.path(2, "checkpoint"))


def expect_refusals(lab: Lab) -> None:
    """Each call fails on each host, however often it is made."""
    for host in range(3):
        expect(is_io_error(outcome := publish(lab)), f"the rename gives {summary(outcome)}")
        outcome = attempt(os.fsync, os.open(lab.path(host, "draft"), os.O_RDONLY))
        expect(is_io_error(outcome), f"the sync gives {summary(outcome)}")


def test_a_file_on_an_abandoned_chain_is_not_published_silently(lab: Lab) -> None:
    lab.up(servers=4, mounts=3, cache_mib=0)
    write_draft(lab)
    replace_drives(lab, *lab.members("draft"))
    lab.admin("abandon", "--accept-data-loss")
    expect_refusals(lab)
    assert is_io_error(attempt(read_file, lab.path(2, "draft")))
    lab.path(0, "draft").write_bytes(DATA)
    expect(not isinstance(outcome := publish(lab), OSError), f"the rewritten file gives {summary(outcome)}")


def test_a_directorys_rename_fails_while_it_has_a_file_on_an_abandoned_chain(lab: Lab) -> None:
    lab.up(servers=4, cache_mib=0)
    lab.path(0, "draft").mkdir()
    write_file(lab.path(0, "draft/shard"), DATA)
    replace_drives(lab, *lab.members("draft/shard"))
    lab.admin("abandon", "--accept-data-loss")
    outcomes = [attempt(lab.path(1, "draft").rename, lab.path(1, "checkpoint")) for _ in range(2)]
    expect(all(map(is_io_error, outcomes)), f"a rename and its repeat give {outcomes}")
    lab.path(1, "draft/shard").unlink()
    lab.path(1, "draft").rename(lab.path(1, "checkpoint"))


@pytest.mark.parametrize("left", [0, 5], ids=["chunk", "end"])
def test_a_file_that_a_restore_found_damaged_is_not_published_silently(lab: Lab, left: int) -> None:
    lab.up("--etcd", mounts=3)
    write_file(draft := lab.path(0, "draft"), os.urandom(MIB))
    write_file(lab.path(0, "intact"), DATA)
    back_up(lab)
    wait_until(lambda: stored_bytes(lab) >= 3 * MIB, "the drives report the file")
    os.truncate(draft, left)
    write_file(draft, b"x", left)
    wait_until(lambda: stored_bytes(lab) < 2 * MIB, "its bytes have been deleted", 90)
    assert restore(lab) == ["/draft"]
    lab.admin("accept", "--all", "--accept-zeros", check=False)
    expect_refusals(lab)
    os.fsync(os.open(lab.path(1, "intact"), os.O_RDONLY))
    lab.path(1, "intact").rename(lab.path(1, "published"))
    expect(reports_lost_files(lab), "the status tells of no loss")
    lab.path(1, "draft").write_bytes(DATA)
    expect(not isinstance(outcome := publish(lab), OSError), f"the rewritten file gives {summary(outcome)}")
    expect(eventually(lambda: not reports_lost_files(lab), 60), "the status still tells of a loss")


def test_an_accepted_file_can_be_published_once_its_bytes_have_returned(lab: Lab) -> None:
    lab.up(mounts=3, cache_mib=0)
    lose_for_a_while(lab, lambda: write_draft(lab))
    draft = lab.path(2, "draft")
    with draft.open("rb") as file:
        wait_until(lambda: is_io_error(attempt(os.fsync, file)), "meta has put the file in doubt")
    lab.admin("accept", "--all", "--accept-zeros")
    lab.each("start", *OTHERS)
    wait_until(lambda: attempt(read_file, draft) == DATA, "the bytes have returned", 60)
    expect(not is_io_error(outcome := publish(lab)), f"the rename gives {summary(outcome)}")
    expect(eventually(lambda: not reports_lost_files(lab), 20), "the status still tells of a loss")
