"""A buffered write to a chunk on a full chain is kept, if another chain has room."""

import itertools
import os
import time

import pytest
from harness import MIB, Lab, attempt, expect, read_file, summary, wait_until
from test_full_cluster import expect_clean_close, free_bytes, piece
from test_restores import back_up, restore

FIRST, REST = piece(1, MIB + 5), piece(2, 2 * MIB)


def begin_chunk(lab: Lab, *options: str, mounts_binary: str | None = None) -> int:
    """The drives have room for new chunks, but too little for the manager to move a whole chain to them."""
    for server, number in itertools.product(range(3), range(2)):
        (place := lab.drive(f"storage-{server}", number)).mkdir(parents=True)
        lab.run("mount", "-t", "tmpfs", "-o", "size=800m", "drive", place)
    lab.up("--drive-gib=16", *options, drives=2)
    if mounts_binary:
        lab.do("upgrade", "mount-0", "--binary", mounts_binary)
    wait_until(lambda: free_bytes(lab), "the free space is known")
    file = os.open(lab.path(0, "file"), os.O_RDWR | os.O_CREAT)
    os.write(file, FIRST)
    os.fsync(file)
    return file


def finish_chunk_on_a_full_chain(lab: Lab, file: int, server: str) -> None:
    [drive] = [it for it in range(2) if has_first_bytes(lab, server, it)]
    lab.do("drive-fault", server, "--drive", drive, "full")
    time.sleep(0.5)  # The drive notices.
    assert os.write(file, REST) == len(REST)
    expect_clean_close(file)
    lab.do("drive-fault", server, "--drive", drive)
    time.sleep(3)  # Meta deletes what it takes for garbage.


def has_first_bytes(lab: Lab, server: str, drive: int) -> bool:
    return any(FIRST[:4096] in path.read_bytes() for path in lab.drive(server, drive).glob("data-0"))


@pytest.mark.parametrize("position", [0, 2])
@pytest.mark.parametrize("is_owned_anew", [False, True])
def test_the_rest_of_a_chunk_is_kept_although_its_chain_has_filled(
    lab: Lab, position: int, is_owned_anew: bool
) -> None:
    file = begin_chunk(lab)
    if is_owned_anew:
        os.ftruncate(file, len(FIRST))  # Meta takes the file back for this.
    finish_chunk_on_a_full_chain(lab, file, f"storage-{position}")
    for path in lab.paths("file"):
        expect((found := attempt(read_file, path)) == FIRST + REST, f"the file has {summary(found)}")
    expect((checked := lab.admin("fsck", check=False)).status == 0, f"fsck says: {checked.stdout}")


def test_a_backup_keeps_a_chunk_that_has_since_left_a_full_chain(lab: Lab) -> None:
    file = begin_chunk(lab, "--etcd")
    back_up(lab)
    finish_chunk_on_a_full_chain(lab, file, "storage-0")
    # Its writer had not finished at the backup.
    expect_whole_backup(lab, listed=["/file"])


def test_the_previous_releases_backup_outlasts_a_write_to_a_full_chain(lab: Lab) -> None:
    new = lab.use_previous_release()
    file = begin_chunk(lab, "--etcd", mounts_binary=str(new))
    back_up(lab)
    finish_chunk_on_a_full_chain(lab, file, "storage-0")
    expect_whole_backup(lab, listed=[])


def expect_whole_backup(lab: Lab, listed: list[str]) -> None:
    damaged = restore(lab)
    found = attempt(read_file, lab.path(1, "file"))
    expect(damaged == listed, f"the restore lists {damaged}")
    expect(found == FIRST, f"the file has {summary(found)}")
