"""A save whose last write failed is not published, even if only a finaliser saw the error."""

import os

from harness import Lab, attempt, expect, known_issue, read_file, summary, write_file


@known_issue("failed-last-write-is-published")
def test_a_save_whose_last_write_failed_after_a_pause_is_not_published(lab: Lab) -> None:
    lab.up(servers=1)
    (here, there), latest = lab.paths("draft"), lab.path(1, "latest")
    write_file(latest, b"good")
    draft = os.open(here, os.O_WRONLY | os.O_CREAT)
    lab.do("pause", "mount-0")
    assert there.stat().st_size == 0
    lab.kill("meta-0")
    lab.do("start", "meta-0")
    lab.do("resume", "mount-0")
    # As in `pickle.dump(state, open(path, "wb"))`, which ignores both errors.
    attempt(os.write, draft, b"weights", seconds=60)
    attempt(os.close, draft)
    attempt(os.rename, here, lab.path(0, "latest"))
    expect((found := read_file(latest)) in (b"good", b"weights"), f"the rename publishes {summary(found)}")
