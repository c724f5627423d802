"""A text file must not close without an error if it holds bytes of a write that raised."""

import errno

import pytest
from harness import MIB, Lab, attempt, expect, known_issue, read_file, summary, wait_until
from test_refused_text import up_with_a_quota


def test_a_long_write_that_raises_stores_nothing_or_fails_the_close(lab: Lab) -> None:
    skip_a_long_record(lab, "w", "x" * 40 * MIB, "skipped\n")


@known_issue("long-refused-write-leaves-its-first-bytes")
def test_a_long_binary_write_that_raises_stores_nothing_or_fails_the_close(lab: Lab) -> None:
    skip_a_long_record(lab, "wb", b"x" * 40 * MIB, b"skipped\n")


def skip_a_long_record(lab: Lab, mode: str, record: str | bytes, notice: str | bytes) -> None:
    file = up_with_a_quota(lab).open("/results", mode)
    assert attempt(file.write, record).errno in (errno.EDQUOT, errno.EIO)
    attempt(file.write, notice)
    closed, found = attempt(file.close), read_file(lab.path(0, "results"))
    is_reported = isinstance(closed, OSError)
    expect(is_reported or found == b"skipped\n", f"close gives {closed!r}, and the file has {summary(found)}")


@pytest.mark.parametrize("remedy", ["repeat", "truncate"])
def test_a_file_closes_once_the_refused_text_is_replaced_or_cut_off(lab: Lab, remedy: str) -> None:
    text, record = up_with_a_quota(lab).open("/results", "w"), "x" * 40 * MIB
    text.write("first\n")
    text.flush()
    with pytest.raises(OSError, match="quota"):
        text.write(record)
    if remedy == "repeat":
        lab.admin("quota", "--volume=0", "--bytes=1G")
        wait_until(lambda: attempt(text.write, record) == len(record), "there is room")
        text.seek(0)
    else:
        text.truncate()
    expect((closed := attempt(text.close)) is None, f"close gives {closed!r}")
    found, wanted = read_file(lab.path(0, "results")), "first\n" + record * (remedy == "repeat")
    expect(found == wanted.encode(), f"the file has {summary(found)}")
