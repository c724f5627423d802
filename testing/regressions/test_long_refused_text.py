"""A text file must not close without an error if it holds bytes of a write that raised."""

import errno

from harness import MIB, Lab, attempt, expect, known_issue, read_file, summary
from test_refused_text import up_with_a_quota


@known_issue("long-refused-write-leaves-its-first-bytes")
def test_a_long_write_that_raises_stores_nothing_or_fails_the_close(lab: Lab) -> None:
    text = up_with_a_quota(lab).open("/results", "w")
    assert attempt(text.write, "x" * 40 * MIB).errno in (errno.EDQUOT, errno.EIO)
    attempt(text.write, "skipped\n")
    closed, found = attempt(text.close), read_file(lab.path(0, "results"))
    is_reported = isinstance(closed, OSError)
    expect(is_reported or found == b"skipped\n", f"close gives {closed!r}, and the file has {summary(found)}")
