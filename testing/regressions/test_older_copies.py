"""After a chain resumes from a copy that may be behind, bytes that may be old or missing give an error."""

import os
import signal
import time
from collections.abc import Callable
from pathlib import Path

from harness import (
    CHUNK,
    MIB,
    Mapping,
    attempt,
    eventually,
    expect,
    in_process,
    read_file,
    summary,
    wait_until,
    write_file,
)
from harness.lab import Lab
from harness.older_copies import (
    OTHERS,
    do_all_chains_wait,
    expect_contents,
    expect_error,
    fill_every_chain,
    has_doubts,
    is_io_error,
    leave_storage_0_behind,
    listed,
    lose,
    restore_the_table,
    trust_older_copies,
)

OLD, NEW, LOST = b"A" * 4096, b"N" * 4096, b"B" * 1000


def test_synced_appends_that_an_older_copy_lacks_give_an_error(lab: Lab) -> None:
    lab.up(cache_mib=0)
    here, there = lab.paths("log")
    write_file(here, OLD)
    lose(lab, lambda: write_file(here, LOST, len(OLD)))
    expect_error(there, len(OLD))
    expect(listed(lab, "missing") == {"/log"}, "fsck does not say that bytes are missing")

    lab.admin("accept", "--all", "--accept-zeros")
    expect(attempt(read_file, there, 0, len(OLD)) == OLD, "the accepted bytes cannot be read")
    expect(is_io_error(attempt(write_file, here, b"C", len(OLD + LOST))), "an append follows the lost bytes")
    expect_error(there, len(OLD), len(LOST))
    os.truncate(here, len(OLD))
    write_file(here, b"C", len(OLD))
    expect_contents(there, OLD + b"C")


def test_a_synced_overwrite_that_an_older_copy_lacks_gives_an_error_until_it_is_accepted(lab: Lab) -> None:
    lab.up()
    names = ["tree/overwritten", "other", "untouched"]
    lab.path(0, "tree").mkdir()
    for name in names:
        write_file(lab.path(0, name), OLD)
    lose(lab, lambda: [write_file(lab.path(0, name), NEW, 0) for name in names[:2]])
    for path in lab.paths(names[0]):
        expect_error(path)
    expect_contents(lab.path(1, "untouched"), OLD)
    for name in "untouched", "new":
        write_file(lab.path(0, name), b"C", 1)
        write_file(lab.path(1, name), b"D", 0)
        expect(attempt(read_file, lab.path(0, name), 0, 2) == b"DC", f"{name} cannot be written")
    expect(is_io_error(attempt(write_file, lab.path(0, "other"), b"C", 1)), "old bytes can be patched")
    expect(listed(lab, "in_doubt") == {"/tree/overwritten", "/other"}, "fsck lists the wrong files")
    expect(lab.admin("fsck", check=False).status != 0 and has_doubts(lab), "nothing warns of the files")

    lab.kill("meta-0", "manager-0")
    lab.each("start", "manager-0", "meta-0")
    expect_error(lab.path(1, "other"))
    lab.admin("lost-writes", "--acknowledge")
    for words in [], ["--path", "/untouched"]:
        expect(lab.admin("accept", *words, check=False).status != 0, f"accept {words} succeeds")
    lab.admin("accept", "--path", "/tree")
    for path in lab.paths(names[0]):
        expect_contents(path, OLD)
    expect_error(lab.path(1, "other"))
    lab.admin("accept", "--all")
    expect_contents(lab.path(1, "other"), OLD)
    expect(eventually(lambda: not has_doubts(lab)), "the warning stays")
    lab.admin("fsck")


def test_a_file_that_was_truncated_before_the_loss_is_not_in_doubt(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("file")
    write_file(here, OLD + LOST)
    os.truncate(here, len(OLD))
    time.sleep(4)  # Nothing shows when the manager has heard how far the volume's log has come.
    lose(lab, lambda: None)
    expect_contents(there, OLD)


def test_a_file_in_doubt_can_be_replaced_or_deleted(lab: Lab) -> None:
    lab.up()
    paths = [lab.path(0, name) for name in ["overwritten", "truncated", "renamed over", "deleted"]]
    for path in paths:
        write_file(path, OLD)
    lose(lab, lambda: [write_file(path, b"lost", 0) for path in paths])
    write_file(paths[0], NEW, 0)
    write_file(paths[1], NEW)
    write_file(lab.path(0, "next"), NEW)
    lab.path(0, "next").rename(paths[2])
    paths[3].unlink()
    for path in paths[:3]:
        expect_contents(lab.path(1, path.name), NEW)
    checked = lab.admin("fsck", check=False)
    expect(checked.status == 0, f"fsck says: {checked.stdout}")
    paths[0].unlink()
    expect(eventually(lambda: not has_doubts(lab)), "the warning outlasts the files")


def test_hosts_that_had_the_file_or_its_snapshot_open_get_no_old_bytes(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("tree/file")
    before, after = (there.parent / ".snapshots" / name / "file" for name in ["before", "after"])
    here.parent.mkdir()
    write_file(here, b"first")
    lab.catena("snapshot", "create", here.parent, "before")
    write_file(here, OLD, 0)
    files = []

    def overwrite_and_open() -> None:
        write_file(here, NEW, 0)
        lab.catena("snapshot", "create", here.parent, "after")
        files.extend(os.open(path, os.O_RDONLY) for path in [there, after])
        assert os.pread(files[0], 4096, 0) == Mapping(files[0], 4096, writable=False).load(0, 4096) == NEW

    lose(lab, overwrite_and_open)
    expect(is_io_error(attempt(os.pread, files[1], 4096, 0)), "the snapshot can be read")
    # The host's cache has the right bytes, so it may serve them until its lease has been recalled.
    expect(eventually(lambda: attempt(os.pread, files[0], 4096, 0) != NEW), "the cache stays")
    expect(is_io_error(attempt(os.pread, files[0], 4096, 0)), "the open file can be read")
    mapped = in_process(lambda: Mapping(files[0], 4096, writable=False).try_load(0, 4096)).outcome()
    expect(not isinstance(mapped, bytes), f"a mapping shows {summary(mapped)}")
    expect(listed(lab, "in_doubt") == {"/tree/file", "/tree/.snapshots/after/file"}, "fsck's list is wrong")
    os.close(files[0])
    here.unlink()
    expect_contents(before, b"first")
    expect_error(after)


def test_writers_that_had_the_file_open_cannot_hide_the_loss(lab: Lab) -> None:
    lab.up()
    write_file(lab.path(0, "log"), OLD)
    logs = [os.open(path, os.O_WRONLY | os.O_APPEND) for path in lab.paths("log")]
    owned = os.open(lab.path(0, "checkpoint"), os.O_WRONLY | os.O_CREAT)

    def append(file: int, data: bytes) -> None:
        os.write(file, data)
        os.fsync(file)

    append(owned, OLD)
    lose(lab, lambda: [append(file, LOST) for file in [*logs, owned]])
    for file, data in zip([*logs, owned], [b"C", b"D" * MIB, b"E"], strict=True):
        expect(is_io_error(attempt(append, file, data)), "an append follows the lost bytes")
    for name in "log", "checkpoint":
        expect_error(lab.path(1, name), len(OLD), len(LOST))


def test_the_python_package_gives_an_error_for_old_bytes(lab: Lab) -> None:
    lab.up(mounts=1)
    write_file(lab.path(0, "file"), OLD)
    file = lab.package().Client().open("/file")
    lose(lab, lambda: write_file(lab.path(0, "file"), NEW, 0))
    expect(is_io_error(found := attempt(file.read)), f"the file reads {summary(found)}")


def test_the_doubt_ends_when_the_newer_copies_return(lab: Lab) -> None:
    lab.up(cache_mib=0)
    here, there = lab.paths("file")
    write_file(here, OLD)
    leave_storage_0_behind(lab)
    write_file(here, NEW + LOST, 0)
    lab.kill(*OTHERS)
    lab.do("start", "storage-0")
    trust_older_copies(lab)
    expect_error(there)
    lab.each("start", *OTHERS)
    assert lab.becomes_healthy()
    expect_contents(there, NEW + LOST)
    expect(eventually(lambda: not has_doubts(lab)), "the warning stays")


def test_a_table_that_is_restored_without_the_newer_copies_serves_nothing_old(lab: Lab) -> None:
    lab.up(cache_mib=0)
    for name in "file", "untouched":
        write_file(lab.path(0, name), OLD)
    lab.admin("backup", "--to", lab.scratch / "backup")
    time.sleep(4)  # Nothing shows when the drive has recorded how far the volume's log has come.
    lab.kill("storage-0")
    write_file(lab.path(0, "file"), NEW, 0)

    def destroy_the_others() -> None:
        lab.each("wipe", *OTHERS)
        for server in lab.servers():
            lab.do("start", server, check=False)

    restore_the_table(lab, destroy_the_others, "--without", ",".join(OTHERS))
    assert lab.becomes_healthy()
    expect_error(lab.path(1, "file"))
    expect_contents(lab.path(1, "untouched"), OLD)

    restore_the_table(lab, lambda: None, "--without", ",".join(OTHERS))
    assert lab.becomes_healthy()
    expect_error(lab.path(1, "file"))
    expect(listed(lab, "in_doubt") == {"/file"}, "a second restore has changed what is in doubt")


def test_files_from_the_previous_release_are_in_doubt_only_if_they_were_written_since(lab: Lab) -> None:
    new = lab.use_previous_release()
    lab.up(cache_mib=0)
    for name in "file", "sparse":
        write_file(lab.path(0, name), OLD)
    os.truncate(lab.path(0, "sparse"), MIB)
    for node in ["manager-0", *lab.servers(), "meta-0", "mount-0", "mount-1"]:
        lab.do("upgrade", node, "--binary", new)
    lab.binary = new
    wait_until(lambda: lab.admin("upgrade finalise", check=False).status == 0, "it is finalised", 60)
    assert lab.becomes_healthy()
    lose(lab, lambda: write_file(lab.path(0, "file"), NEW, 0))
    expect_error(lab.path(1, "file"))
    expect_contents(lab.path(1, "sparse"), OLD.ljust(MIB, b"\0"))


def lose_writes_on_the_only_drive_that_returns(lab: Lab, *rolled_back: str) -> None:
    lab.up(cache_mib=0)
    for name in "untouched", "overwritten", "appended":
        write_file(lab.path(0, name), OLD)
    fill_every_chain(lab)
    time.sleep(4)  # Nothing shows when the drive has recorded how far the volume's log has come.
    lab.copy_disks(*rolled_back)
    write_file(lab.path(0, "overwritten"), NEW, 0)
    write_file(lab.path(0, "appended"), LOST, len(OLD))
    if "manager-0" not in rolled_back:
        time.sleep(2)  # Nor when the manager has saved the drive's commit sequence.
    lab.signal(signal.SIGSTOP, "manager-0")
    lab.power_cut(*lab.servers())
    lab.kill("manager-0")
    lab.roll_back(*rolled_back)
    lab.each("wipe", *OTHERS)
    lab.each("start", "manager-0", *lab.servers())
    wait_until(lambda: do_all_chains_wait(lab), "every chain waits", 60)


def test_a_drive_that_is_known_to_be_an_old_copy_serves_only_what_is_older_still(lab: Lab) -> None:
    lose_writes_on_the_only_drive_that_returns(lab, "storage-0")
    lab.admin("trust", "--drives-are-current")
    expect_error(lab.path(1, "overwritten"))
    expect_error(lab.path(1, "appended"), len(OLD))
    expect_contents(lab.path(1, "untouched"), OLD)


def test_an_unproven_drive_that_nobody_calls_current_serves_only_what_is_older_than_it(lab: Lab) -> None:
    lose_writes_on_the_only_drive_that_returns(lab, "manager-0", "storage-0")
    lab.admin("trust", "--accept-data-loss")
    expect_error(lab.path(1, "overwritten"))
    expect_contents(lab.path(1, "untouched"), OLD)


def test_a_short_chunk_gives_an_error_although_its_drive_was_called_current(lab: Lab) -> None:
    lose_writes_on_the_only_drive_that_returns(lab, "manager-0", "storage-0")
    lab.admin("trust", "--drives-are-current")
    here, there = lab.paths("appended")
    expect(attempt(read_file, there, 0, len(OLD)) == OLD and not has_doubts(lab), "the drive is not believed")
    expect(is_io_error(attempt(write_file, here, b"C", len(OLD + LOST))), "an append follows the lost bytes")
    expect_error(there, len(OLD), len(LOST))
    expect(listed(lab, "missing") == {"/appended"}, "fsck does not say that bytes are missing")


def test_files_are_in_doubt_once_a_drive_shows_that_the_trusted_ones_had_lost_writes(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("file")
    write_file(here, OLD)
    lab.copy_disks("manager-0", *OTHERS)
    for _ in range(2):  # Staging the second write makes the first one's commit durable.
        write_file(here, NEW, 0)
    lab.signal(signal.SIGSTOP, "manager-0")
    lab.power_cut(*lab.servers())
    lab.kill("manager-0")
    lab.roll_back("manager-0", *OTHERS)
    lab.each("start", "manager-0", *OTHERS)
    wait_until(lambda: do_all_chains_wait(lab), "every chain waits", 60)
    lab.admin("trust", "--drives-are-current")
    write_file(here, b"C", 0)
    assert read_file(there) == b"C" + OLD[1:]
    lab.do("start", "storage-0")
    expect(eventually(lambda: is_io_error(attempt(read_file, there)), 60), "the old bytes are still served")
    expect(listed(lab, "in_doubt") == {"/file"}, "fsck does not list the file")


def test_the_copies_of_a_snapshots_chunks_come_into_doubt_with_their_originals(lab: Lab) -> None:
    lab.up()
    changes: dict[str, Callable[[Path], object]] = {
        "written": lambda it: write_file(it, b"C", 0),
        "punched": lambda it: lab.run("fallocate", "--punch-hole", "--length", 1, it),
        "cut and grown": lambda it: [os.truncate(it, size) for size in (len(OLD) - 1, len(OLD))],
    }
    names = {f"tree/{name}-{number}": change for name, change in changes.items() for number in range(4)}
    lab.path(0, "tree").mkdir()
    for name in names:
        write_file(lab.path(0, name), OLD)
    lab.copy_disks("manager-0", *OTHERS)
    for name in [*names] * 2:  # Staging the second write makes the first one's commit durable.
        write_file(lab.path(0, name), NEW, 0)
    lab.catena("snapshot", "create", lab.path(0, "tree"), "frozen")
    chains = {name: lab.chain(name)["chain"] for name in names}
    lab.signal(signal.SIGSTOP, "manager-0")
    lab.power_cut(*lab.servers())
    lab.kill("manager-0")
    lab.roll_back("manager-0", *OTHERS)
    lab.each("start", "manager-0", *OTHERS)
    wait_until(lambda: do_all_chains_wait(lab), "every chain waits", 60)
    lab.admin("trust", "--drives-are-current")
    for name, change in names.items():
        change(lab.path(0, name))
    moved = [name for name in names if lab.chain(name)["chain"] != chains[name]]
    expect(not moved, f"a doubt on their originals' chains would not cover {moved}")
    lab.do("start", "storage-0")
    for name in names:
        path = lab.path(1, name)
        expect(eventually(lambda: is_io_error(attempt(read_file, path)), 60), f"{name} has old bytes")  # noqa: B023


def test_chunks_that_are_short_for_a_good_reason_read_as_zeros(lab: Lab) -> None:
    lab.up(cache_mib=0)
    tree, local = lab.path(0, "tree"), lab.scratch / "local"
    punch = lambda path, *words: lab.run("fallocate", *words, path)  # noqa: E731
    steps: dict[str, list[Callable[[Path], object]]] = {
        "grown": [lambda it: os.truncate(it, 3 * CHUNK)],
        "cut and grown": [lambda it: os.truncate(it, 5), lambda it: os.truncate(it, 2 * CHUNK)],
        "out of order": [
            lambda it: write_file(it, b"z", 3 * CHUNK),
            lambda it: write_file(it, b"y", 2 * CHUNK),
        ],
        "end punched": [lambda it: punch(it, "-p", "-o", MIB + 1, "-l", CHUNK - MIB - 1)],
        "zeroed": [lambda it: punch(it, "-z", "-o", 0, "-l", CHUNK + MIB)],
        "refilled": [lambda it: punch(it, "-p", "-o", 0, "-l", CHUNK), lambda it: write_file(it, b"x", 0)],
    }
    for directory in tree, local:
        directory.mkdir()
        for name in steps:
            write_file(directory / f"frozen {name}", b"A" * (CHUNK + MIB))
    lab.catena("snapshot", "create", tree, "first")
    for directory in tree, local:
        for name, changes in steps.items():
            write_file(directory / name, b"A" * (CHUNK + MIB))
            for change in changes:
                change(directory / name)
                change(directory / f"frozen {name}")
    lab.catena("snapshot", "create", tree, "second")
    for model in local.iterdir():
        expect_contents(lab.path(1, "tree") / model.name, model.read_bytes())
        write_file(tree / model.name, b"dense again")
        expect_contents(lab.path(1, "tree/.snapshots/second") / model.name, model.read_bytes())
    lab.admin("fsck")
