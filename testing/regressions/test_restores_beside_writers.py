"""A restore lists exactly the files that differ from its backup, whatever their writers were doing."""

import os
from pathlib import Path

import pytest
from harness import (
    CHUNK,
    MIB,
    Lab,
    attempt,
    eventually,
    expect,
    in_thread,
    known_issue,
    read_file,
    summary,
    wait_until,
    write_file,
)
from harness.older_copies import expect_contents, is_io_error, lose, restore_the_table
from test_restores import back_up, stored_bytes

OLD, LATER = b"A" * 4096, b"later"


def restore(lab: Lab) -> list[str]:
    """Restores the volume of a lab without standbys, and returns the damaged files."""
    store = lab.flag("meta-0", "--store")
    lab.kill("meta-0")
    restored = lab.admin("restore volume", "--from", lab.scratch / "backup", "--store", store, "--replace")
    lab.do("start", "meta-0")
    return restored.stdout.split()


def expect_restored_or_listed(path: Path, offset: int, data: bytes, damaged: list[str]) -> None:
    found = attempt(read_file, path, offset, len(data), seconds=60)
    is_reported = is_io_error(found) and f"/{path.name}" in damaged
    expect(found == data or is_reported, f"the restore lists {damaged}, and the file reads {summary(found)}")


def test_a_restore_finds_an_owners_write_into_a_gap_that_it_had_made(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("array")
    file = os.open(here, os.O_WRONLY | os.O_CREAT)
    os.ftruncate(file, 2 * CHUNK)
    os.write(file, OLD)
    os.fsync(file)
    back_up(lab)
    os.pwrite(file, LATER, MIB)
    os.close(file)
    expect_restored_or_listed(there, MIB, bytes(len(LATER)), restore(lab))


@pytest.mark.parametrize("publisher", ["its writer", "another host"])
def test_a_file_that_was_half_written_at_the_backup_is_not_published_short(lab: Lab, publisher: str) -> None:
    lab.up()
    host, head = int(publisher == "another host"), b"A" * MIB
    file = os.open(lab.path(0, "draft"), os.O_WRONLY | os.O_CREAT)
    os.write(file, head)
    os.fsync(file)
    os.write(file, LATER)
    back_up(lab)
    os.write(file, LATER)
    if publisher == "its writer":
        os.fsync(file)
    restore(lab)
    for root in lab.paths(""):
        attempt(os.listdir, root)
    if not is_io_error(attempt(os.rename, lab.path(host, "draft"), lab.path(host, "checkpoint"))):
        found = attempt(read_file, lab.path(1, "checkpoint"))
        expect(found == head + 2 * LATER, f"the published file reads {summary(found)}")


def test_a_host_that_thaws_during_a_restore_changes_no_file_unseen(lab: Lab) -> None:
    lab.up("--etcd")
    here, there = lab.paths("file")
    write_file(here, OLD)
    for number in range(60):
        write_file(ballast := lab.path(1, f"ballast-{number}"), b"")
        for name in range(15):
            os.setxattr(ballast, f"user.{name}", os.urandom(60_000))
    back_up(lab)
    store, counters = lab.flag("meta-0", "--store"), Path(f"/proc/{lab.pid('etcd-0')}/io")
    os.pwrite(file := os.open(here, os.O_RDWR), LATER, 100)
    lab.do("pause", "mount-0")
    lab.kill("meta-0", "meta-1")

    def written_by_etcd() -> int:
        return int(counters.read_text().split("wchar:")[1].split()[0])

    source = ["--from", lab.scratch / "backup", "--store", store, "--replace"]
    restoring = lab.spawn(lab.binary, "restore", "volume", lab.directory, *source)
    restoring.has_ended(9.5)  # It first waits for the old leader's leases to end.
    before = written_by_etcd()
    wait_until(lambda: restoring.has_ended() or written_by_etcd() > before + MIB, "the store is written")
    lab.do("resume", "mount-0")
    restored = restoring.result(120)
    assert restored.status == 0, restored.stderr
    lab.each("start", "meta-0", "meta-1")
    attempt(os.fsync, file)
    expect_restored_or_listed(there, 0, OLD, restored.stdout.split())


def test_a_file_that_was_replaced_by_rename_since_the_backup_keeps_one_of_its_versions(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("checkpoint")
    write_file(here, old := b"A" * MIB)
    back_up(lab)
    wait_until(lambda: stored_bytes(lab) >= 3 * MIB, "the drives report the file")
    write_file(lab.path(0, "draft"), LATER)
    lab.path(0, "draft").rename(here)
    eventually(lambda: stored_bytes(lab) < MIB, 30)
    restore(lab)
    found = attempt(read_file, there, seconds=60)
    expect(found in (old, LATER), f"the file reads {summary(found)}")


def test_a_file_that_a_restore_lists_gives_an_error_on_a_host_that_had_found_its_chain_clear(
    lab: Lab,
) -> None:
    lab.up(cache_mib=0)
    here, there = lab.paths("file")
    write_file(here, OLD)
    lose(lab, lambda: write_file(here, LATER, 0))
    assert lab.becomes_healthy() and is_io_error(attempt(read_file, there))
    back_up(lab)
    lab.admin("accept", "--all", "--accept-zeros")
    assert read_file(there) == OLD
    expect_restored_or_listed(there, 0, LATER, restore(lab))


@known_issue("open-file-is-needlessly-in-doubt-after-a-restore")
def test_a_file_that_was_only_open_at_the_backup_is_restored(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("database")
    file = os.open(here, os.O_RDWR | os.O_CREAT)
    for data in bytes(len(OLD)), OLD:
        os.pwrite(file, data, 0)
        os.fsync(file)
    back_up(lab)
    os.close(file)
    restore(lab)
    expect_contents(there, OLD)


def test_a_second_restore_from_one_backup_keeps_the_unchanged_files(lab: Lab) -> None:
    lab.up()
    names = [f"file-{number}" for number in range(75)]
    changed, unchanged = names[:15], names[15:]
    for name in names:
        write_file(lab.path(0, name), b"-" + OLD[1:])
        write_file(lab.path(0, name), OLD[:1], 0)
    back_up(lab)
    for name in changed:
        write_file(lab.path(0, name), LATER, 0)
    store = lab.flag("meta-0", "--store")
    for _ in range(2):
        lab.kill("meta-0")
        restore_the_table(lab, lambda: None)
        lab.admin("restore volume", "--from", lab.scratch / "backup", "--store", store, "--replace")
        lab.do("start", "meta-0")
        in_thread(os.listdir, lab.path(1)).result()
    failing = [name for name in unchanged if attempt(read_file, lab.path(1, name)) != OLD]
    expect(not failing, f"{len(failing)} of {len(unchanged)} unchanged files cannot be read")


def test_a_restore_finds_a_shared_write_into_a_gap_that_another_host_had_made(lab: Lab) -> None:
    lab.up()
    ours, theirs = (os.open(path, os.O_WRONLY | os.O_CREAT) for path in lab.paths("array"))
    for file in [ours, theirs] * 3:  # The file becomes shared.
        os.pwrite(file, b"header", 0)
    os.pwrite(ours, OLD, CHUNK)
    os.pwrite(theirs, OLD, 2 * CHUNK)
    backup = in_thread(back_up, lab)
    while not backup.has_ended(0.05):  # An idle writer would give its lease back.
        os.pwrite(ours, b"header", 0)
    backup.result()
    os.pwrite(ours, LATER, CHUNK + MIB)
    for file in ours, theirs:
        os.close(file)
    expect_restored_or_listed(lab.path(1, "array"), CHUNK + MIB, bytes(len(LATER)), restore(lab))


@known_issue("doubt-covers-intact-bytes")
def test_a_restore_keeps_the_bytes_before_a_cut_although_the_file_has_grown_again(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("log")
    write_file(here, 2 * OLD)
    back_up(lab)
    os.truncate(here, len(OLD))
    write_file(here, LATER, len(OLD))
    restore(lab)
    found = attempt(read_file, there, 0, len(OLD), seconds=60)
    expect(found == OLD, f"the bytes that nobody changed read {summary(found)}")
