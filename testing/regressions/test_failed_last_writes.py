"""A save whose last write failed is not published, even if only a finaliser saw the error."""

import os
import shutil
from collections.abc import Callable

from harness import Lab, attempt, expect, known_issue, read_file, summary, write_file


def open_drafts_and_lose_them(lab: Lab, starts: dict[str, bytes]) -> dict[str, int]:
    """Host 0 syncs the start of each draft, and then loses its leases. Returns its descriptors."""
    drafts = {}
    for name, start in starts.items():
        lab.path(0, name).parent.mkdir(parents=True, exist_ok=True)
        drafts[name] = os.open(lab.path(0, name), os.O_WRONLY | os.O_CREAT)
        if start:
            os.write(drafts[name], start)
            os.fsync(drafts[name])
    lab.do("pause", "mount-0")
    for name, start in starts.items():
        assert lab.path(1, name).stat().st_size == len(start)
    lab.kill("meta-0")
    lab.do("start", "meta-0")
    lab.do("resume", "mount-0")
    return drafts


def finalise(draft: int) -> None:
    """As in `pickle.dump(state, open(path, "wb"))`, which ignores both errors."""
    attempt(os.write, draft, b"weights", seconds=60)
    attempt(os.close, draft)


def sync(path: os.PathLike[str]) -> None:
    file = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
    try:
        os.fsync(file)
    finally:
        os.close(file)


def test_a_save_whose_last_write_failed_after_a_pause_is_not_published(lab: Lab) -> None:
    lab.up(servers=1)
    write_file(latest := lab.path(1, "latest"), b"good")
    starts = {"draft": b"", "begun": b"header", "step/draft": b"", "synced": b"", "restarted": b""}
    for draft in open_drafts_and_lose_them(lab, starts).values():
        finalise(draft)

    def check(publish: Callable[..., object], name: str) -> None:
        attempt(publish, lab.path(0, name), lab.path(0, "latest"), seconds=60)
        is_whole = (found := read_file(latest)) in (b"good", starts[name] + b"weights")
        expect(is_whole, f"{name} is published with {summary(found)}")

    for name in ("draft", "begun"):
        check(os.rename, name)
        check(shutil.move, name)
    for _ in range(2):
        attempt(os.rename, lab.path(0, "step"), lab.path(0, "done"))
        is_whole = not (done := lab.path(1, "done/draft")).exists() or read_file(done) == b"weights"
        expect(is_whole, "the directory is published")
    is_reported = isinstance(attempt(sync, lab.path(0, "synced")), OSError)
    expect(is_reported or read_file(lab.path(1, "synced")) == b"weights", "a sync vouches for the draft")
    lab.crash("mount-0")
    check(os.rename, "restarted")


def test_each_directory_above_a_failed_save_stays_refused(lab: Lab) -> None:
    lab.up(servers=1)
    finalise(open_drafts_and_lose_them(lab, {"run/step/draft": b""})["run/step/draft"])
    for name in ["run/step", "run"] * 2:
        outcome = attempt(os.rename, lab.path(0, name), lab.path(0, f"{name}.done"))
        expect(isinstance(outcome, OSError), f"{name} is published")


def test_a_failed_last_write_spoils_no_later_save(lab: Lab) -> None:
    lab.up(servers=1)
    names = ["taken before", "taken after", "saved again", "accepted", "unwritten", "step/deleted"]
    drafts = open_drafts_and_lose_them(lab, dict.fromkeys(names, b"header"))
    write_file(lab.path(1, "taken before"), b"second")
    attempt(os.close, drafts.pop("unwritten"))
    for name, draft in drafts.items():
        finalise(draft)
        if name != "taken before":
            attempt(os.link, lab.path(0, name), lab.path(0, name + ".link"))
    write_file(lab.path(1, "taken after"), b"second")
    write_file(lab.path(0, "saved again"), b"second")
    attempt(sync, lab.path(0, "accepted"))
    lab.path(1, "step/deleted").unlink()
    for name in [*names[:-1], "step"]:
        outcome = attempt(os.rename, lab.path(0, name), lab.path(0, name + ".done"))
        expect(outcome is None, f"the rename of {name!r} gives {outcome!r}")
    for name in names[:3]:
        found = [read_file(path) for path in lab.paths(name + ".done")]
        expect(found == [b"second"] * 2, f"{name!r} has {found}")


@known_issue("failed-last-write-is-published-by-another-host")
def test_another_host_does_not_publish_a_save_whose_last_write_failed(lab: Lab) -> None:
    lab.up(servers=1)
    write_file(latest := lab.path(1, "latest"), b"good")
    finalise(open_drafts_and_lose_them(lab, {"draft": b""})["draft"])
    attempt(os.rename, lab.path(1, "draft"), latest)
    expect((found := read_file(latest)) in (b"good", b"weights"), f"the rename publishes {summary(found)}")
