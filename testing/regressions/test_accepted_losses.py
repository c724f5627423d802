"""A file that lacks bytes is reported until it is gone, also after the operator has accepted the loss."""

import os

import pytest
from harness import Lab, attempt, eventually, expect, read_file, summary, wait_until, write_file
from harness.older_copies import (
    OTHERS,
    expect_contents,
    has_doubts,
    is_io_error,
    listed,
    lose,
    lose_for_a_while,
)
from test_recovery_commands import replace_drives

OLD, NEW = b"A" * 4096, b"N" * 4096


def reports_lost_files(lab: Lab) -> bool:
    return any(it["name"] == "files_lost" for it in wait_until(lab.status, "a manager leads")["conditions"])


def lose_an_append(lab: Lab, kept: bytes) -> None:
    """Accepts a closed file, `draft`, that has lost all but these bytes."""
    lab.up(cache_mib=0)
    write_file(draft := lab.path(0, "draft"), kept)

    def append() -> None:
        write_file(draft, NEW, len(kept))
        attempt(read_file, lab.path(1, "draft"), 0, 1)  # This ends the write lease.

    lose(lab, append)
    assert lab.becomes_healthy()
    lab.admin("accept", "--all", "--accept-zeros")
    wait_until(lambda: not has_doubts(lab), "no file is in doubt")


@pytest.mark.parametrize("kept", [b"", OLD], ids=["chunk", "end"])
def test_a_closed_file_that_lacks_bytes_is_not_published_silently(lab: Lab, kept: bytes) -> None:
    lose_an_append(lab, kept)
    draft = lab.path(1, "draft")
    outcome = attempt(draft.rename, lab.path(1, "checkpoint"))
    expect(is_io_error(outcome), f"the rename gives {summary(outcome)}")
    outcome = attempt(os.fsync, os.open(draft, os.O_RDONLY))
    expect(is_io_error(outcome), f"the sync gives {summary(outcome)}")
    outcome = attempt(draft.rename, lab.path(1, "checkpoint"))
    expect(is_io_error(outcome), f"after the sync, the rename gives {summary(outcome)}")
    lab.path(1, "filler/1").rename(lab.path(1, "intact"))


@pytest.mark.parametrize("remedy", ["delete", "truncate"])
def test_the_status_reports_an_accepted_file_while_it_lacks_bytes(lab: Lab, remedy: str) -> None:
    lose_an_append(lab, OLD)
    expect(eventually(lambda: reports_lost_files(lab)), "the status reports no lost file")
    if remedy == "delete":
        lab.path(1, "draft").unlink()
        expect(eventually(lambda: not reports_lost_files(lab), 60), "a deleted file is reported")
    else:
        os.truncate(lab.path(1, "draft"), len(OLD))
        is_cleared = eventually(lambda: not listed(lab, "missing") and not reports_lost_files(lab), 60)
        expect(is_cleared, "the status disagrees with fsck")


def test_the_status_forgets_missing_chunks_when_their_drives_return(lab: Lab) -> None:
    lab.up(cache_mib=0)
    lose_for_a_while(lab, lambda: write_file(lab.path(0, "file"), NEW))
    wait_until(lambda: "/file" in listed(lab, "missing"), "fsck lists the file")
    lab.each("start", *OTHERS)
    wait_until(lambda: not has_doubts(lab), "no file is in doubt")
    expect_contents(lab.path(1, "file"), NEW)
    expect(not reports_lost_files(lab), "an intact file is reported")


def test_the_status_reports_a_file_on_an_abandoned_chain_until_it_is_deleted(lab: Lab) -> None:
    lab.up(servers=4, mounts=1, cache_mib=0)
    write_file(file := lab.path(0, "file"), NEW)
    replace_drives(lab, *lab.members("file"))
    lab.admin("abandon", "--accept-data-loss")
    expect(eventually(lambda: reports_lost_files(lab)), "the status reports no lost file")
    file.unlink()
    expect(eventually(lambda: not reports_lost_files(lab)), "a deleted file is reported")


@pytest.mark.parametrize("path", ["/volume-1/file", "/"])
def test_accept_follows_a_path_through_a_graft(lab: Lab, path: str) -> None:
    lab.up("--volumes=2", cache_mib=0)
    names = ["volume-1/file", "file"]
    for name in names:
        write_file(lab.path(0, name), OLD)
    lose(lab, lambda: [write_file(lab.path(0, name), NEW, 0) for name in names])
    assert lab.becomes_healthy()
    accepted = lab.admin("accept", "--path", path, "--accept-zeros", check=False)
    expect(accepted.status == 0, f"accept says {accepted.stderr!r}")
    expect_contents(lab.path(1, "volume-1/file"), OLD)
    expect(("/file" in listed(lab, "in_doubt")) == (path != "/"), "the path covers the wrong files")
