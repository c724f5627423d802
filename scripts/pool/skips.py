"""Finds the tests that have skipped their checks. In CI, only those in skips.tsv may."""

import re
from dataclasses import replace
from fnmatch import fnmatchcase
from pathlib import Path

from .jobs import Result

FILE = Path(__file__).with_name("skips.tsv")
# What a Rust test or a script prints, and pytest's summary.
SKIP = re.compile(r"^(?:skipped: |SKIPPED \[\d+\] \S+: )(.*)$", re.MULTILINE)


def reasons(result: Result) -> list[str]:
    return sorted(set(SKIP.findall(result.output)))


def is_listed(job: str, reason: str) -> bool:
    rows = (line.split("\t") for line in FILE.read_text().splitlines() if line and not line.startswith("#"))
    return any(fnmatchcase(job, pattern) and reason == listed for pattern, listed in rows)


def fail_unless_listed(result: Result) -> Result:
    unlisted = [reason for reason in reasons(result) if not is_listed(str(result.job), reason)]
    if not unlisted:
        return result
    complaints = "".join(f"\nUNLISTED SKIP, which {FILE.name} does not allow: {it}" for it in unlisted)
    return replace(result, has_passed=False, output=result.output + complaints)
