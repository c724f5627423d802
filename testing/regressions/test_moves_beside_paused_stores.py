"""What another host's change of names does to the stores of a host that is paused."""

import os
from collections.abc import Callable

from harness import PAGE, Lab, Mapping, attempt, expect, read_file, write_file
from test_needless_write_errors import pause_during


def sync_after(lab: Lab, change_names: Callable[[], None]) -> object:
    """Stores to `job/array`, alias `link` and `kept`, pauses during the change, and calls `msync`."""
    lab.up()
    lab.path(1, "job").mkdir()
    write_file(path := lab.path(1, "job/array"), b"old")
    for name in ("link", "kept"):
        os.link(path, lab.path(1, name))
    array = Mapping(os.open(lab.path(0, "job/array"), os.O_RDWR), PAGE)
    array.store(0, b"new")
    pause_during(lab, change_names)
    return attempt(array.sync)


def test_a_paused_hosts_stores_outlive_the_removal_of_another_link(lab: Lab) -> None:
    outcome = sync_after(lab, lambda: lab.path(1, "link").unlink())
    found = attempt(read_file, lab.path(1, "kept"))
    expect(found == b"new", f"msync gives {outcome!r}, and the file has {found!r}")


def test_a_paused_job_whose_directory_is_moved_aside_is_told_that_its_stores_are_lost(lab: Lab) -> None:
    def move_aside() -> None:
        # The first rename reports the silent mapper.
        if isinstance(attempt(os.rename, lab.path(1, "job"), lab.path(1, "old")), OSError):
            os.rename(lab.path(1, "job"), lab.path(1, "old"))

    expect(isinstance(sync_after(lab, move_aside), OSError), "the job goes on in the file that has moved")


def test_another_hosts_mapping_does_not_let_a_paused_writer_go_on_in_a_moved_file(lab: Lab) -> None:
    lab.up()
    lab.path(1, "job").mkdir()
    write_file(lab.path(1, "job/draft"), b"old")
    Mapping(os.open(lab.path(1, "job/draft"), os.O_RDWR), PAGE).load(0, 1)
    draft = os.open(lab.path(0, "job/draft"), os.O_WRONLY)
    os.write(draft, b"new")
    os.fsync(draft)
    pause_during(lab, lambda: os.rename(lab.path(1, "job"), lab.path(1, "old")))
    expect(
        isinstance(attempt(os.write, draft, b"more"), OSError), "the job goes on in the file that has moved"
    )
