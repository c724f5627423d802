"""A write that fails as a Python job exits must not cost the job its other files."""

import pytest
from harness import Lab, expect, read_file, summary

JOB = """
import catena, os
files = catena.CatenaFileSystem()
archive = files.open("/volume-1/samples", "wb", compression="bz2")
archive.write(os.urandom(1 << 19))
log = files.open("/log", "wb")
log.write(b"the last line")
"""
RENAMING_JOB = """
import catena
class Publisher:
    def __init__(self, client):
        self.client = client
    def __del__(self):
        self.client.rename("/missing", "/latest")
publisher = Publisher(catena.Client())
log = publisher.client.open("/log", "wb")
log.write(b"the last line")
"""


@pytest.mark.parametrize("has_room", [True, False])
def test_an_exit_saves_the_log_whatever_becomes_of_an_unclosed_archive(lab: Lab, has_room: bool) -> None:
    lab.up("--volumes=2", servers=1, mounts=1)
    if not has_room:
        lab.admin("quota", "--volume=1", "--bytes=1")
    expect_the_log_to_be_saved(lab, JOB)


def test_an_exit_saves_the_log_although_a_finalisers_rename_fails(lab: Lab) -> None:
    lab.up(servers=1, mounts=1)
    expect_the_log_to_be_saved(lab, RENAMING_JOB)


def expect_the_log_to_be_saved(lab: Lab, job: str) -> None:
    ended = lab.spawn_python(job).result()
    found = read_file(lab.path(0, "log"))
    expect(
        (ended.status, found) == (0, b"the last line"),
        f"the job ends with {ended.status}, and its log has {summary(found)}: {ended.stderr[:300]}",
    )
