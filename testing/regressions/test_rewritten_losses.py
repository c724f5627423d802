"""A loss ends when all the bytes that it may have hit have been written again, and no sooner."""

import os
from pathlib import Path

import pytest
from harness import PAGE, Lab, attempt, expect, read_file
from test_lost_locks import is_eio
from test_mapped_stores import opened
from test_short_saves import beside

HALF = 4 * PAGE


def save(path: Path, data: bytes, offset: int = 0, size: int | None = None) -> object:
    """Writes in place, with no sync. Gives the outcome of the `close`."""
    os.pwrite(file := opened(path), data, offset)
    if size is not None:
        os.ftruncate(file, size)
    return attempt(os.close, file)


def lose_writes(lab: Lab, offsets: dict[str, list[int]]) -> None:
    for name, starts in offsets.items():
        # With one descriptor, since the late release of another would sync these writes.
        os.write(file := opened(lab.path(0, name)), b"o" * 2 * HALF)
        os.fsync(file)
        for start in starts:
            os.pwrite(file, b"lost", start)
    lab.crash("mount-0")


@pytest.mark.parametrize("host", [0, 1])
def test_a_file_that_lost_overwrites_is_published_once_it_has_been_rewritten_in_place(
    lab: Lab, host: int
) -> None:
    lab.up()
    lose_writes(lab, {"draft": [0, HALF]})
    draft, data = lab.path(host, "draft"), os.urandom(2 * HALF)
    expect(is_eio(attempt(os.rename, draft, beside(draft))), "the short file is published")
    expect(is_eio(closed := save(draft, data[HALF:], HALF)), f"the first half's close gives {closed!r}")
    lab.kill("meta-0")
    lab.do("start", "meta-0")
    expect((closed := save(draft, data[:HALF])) is None, f"the second half's close gives {closed!r}")
    here = lab.path(0, "draft")
    expect((moved := attempt(os.rename, here, beside(here))) is None, f"the rename gives {moved!r}")
    expect(read_file(beside(draft)) == data, "the file has other bytes")


def test_lost_writes_past_the_size_count_until_a_truncate_cuts_them_off(lab: Lab) -> None:
    lab.up()
    sizes = {"not cut": None, "cut": 3 * HALF, "grown": 4 * HALF}
    lose_writes(lab, {name: [0, 3 * HALF] for name in sizes})
    closed = {name: save(lab.path(1, name), bytes(3 * HALF), size=size) for name, size in sizes.items()}
    failed = {name for name, outcome in closed.items() if outcome is not None}
    expect(failed == {"not cut", "grown"}, f"the closes give {closed}")


def test_a_rewrite_does_not_end_a_later_loss(lab: Lab) -> None:
    lab.up()
    lose_writes(lab, {"draft": [0]})
    here, there = lab.paths("draft")
    os.pwrite(file := opened(here), bytes(HALF), 0)
    assert is_eio(attempt(os.close, os.dup(file)))
    os.pwrite(file, b"lost", 0)
    lab.crash("mount-0")
    expect(is_eio(closed := save(there, bytes(HALF), HALF)), f"the close gives {closed!r}")


def test_a_whole_rewrite_ends_a_hosts_own_error_after_another_hosts_slice(lab: Lab) -> None:
    lab.up()
    lose_writes(lab, {"draft": [0]})
    here, there = lab.paths("draft")
    assert is_eio(save(there, bytes(HALF)))
    expect((closed := save(here, bytes(2 * HALF))) is None, f"the close gives {closed!r}")
