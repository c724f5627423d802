"""A write that fails as a Python job exits must not cost the job its other files."""

import pytest
from harness import Lab, expect, known_issue, read_file, summary

JOB = """
import catena, os
files = catena.CatenaFileSystem()
archive = files.open("/volume-1/samples", "wb", compression="bz2")
archive.write(os.urandom(1 << 19))
log = files.open("/log", "wb")
log.write(b"the last line")
"""
KNOWN = known_issue("failed-write-in-a-finaliser-aborts-the-job")


@pytest.mark.parametrize("has_room", [True, pytest.param(False, marks=KNOWN)])
def test_an_exit_saves_the_log_whatever_becomes_of_an_unclosed_archive(lab: Lab, has_room: bool) -> None:
    lab.up("--volumes=2", servers=1, mounts=1)
    if not has_room:
        lab.admin("quota", "--volume=1", "--bytes=1")
    ended = lab.spawn_python(JOB).result()
    found = read_file(lab.path(0, "log"))
    expect(
        (ended.status, found) == (0, b"the last line"),
        f"the job ends with {ended.status}, and its log has {summary(found)}: {ended.stderr[:300]}",
    )
