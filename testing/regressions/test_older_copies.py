"""`catena trust --accept-data-loss` keeps what an older copy has, and gives an error for what it lacks."""

import os
import signal

import pytest
from harness import CHUNK, attempt, expect, in_thread, read_file, summary, wait_until, write_file

OLD, LOST, NEW = b"A" * 4096, b"B" * 1000, b"C" * 1000


def leave_only_the_older_copy(lab):
    """storage-0 has been killed before the last writes."""
    lab.each("wipe", "storage-1", "storage-2")
    lab.each("start", *lab.servers())

    def is_stranded():
        status = lab.status()
        is_up = all(server["up"] for server in status["servers"])
        return is_up and any(chain["older_copies"] for chain in status["unavailable"])

    wait_until(is_stranded, "only an older copy is up", 60)


def abandon_the_rest(lab):
    """The chains of which storage-0 has no chunk."""
    wait_until(lambda: not any(it["older_copies"] for it in lab.status()["unavailable"]), "they have resumed")
    lab.admin("abandon", "--accept-data-loss")


def test_synced_appends_that_an_older_copy_lacks_give_an_error(lab):
    lab.up(cache_mib=0, mounts=3)
    os.mkdir(tree := lab.path(0, "tree"))
    for name in ["idle", "read", "intact"]:
        write_file(tree / name, OLD)
    lab.kill("storage-0")
    for name in ["idle", "read"]:
        write_file(tree / name, LOST, len(OLD))
    lab.catena("snapshot", "create", lab.path(0, "tree"), "one")
    leave_only_the_older_copy(lab)
    reader = in_thread(read_file, lab.path(1, "tree/read"), len(OLD))
    reader.has_ended(1)
    lab.admin("trust", "--accept-data-loss")

    expect(isinstance(reader.outcome(60), OSError), f"a waiting read gives {summary(reader.outcome(0))}")
    for name in ["tree/idle", "tree/.snapshots/one/idle"]:
        found = attempt(read_file, lab.path(2, name), len(OLD))
        expect(isinstance(found, OSError), f"the lost bytes of {name} read {summary(found)}")
        found = attempt(read_file, lab.path(2, name), 0, len(OLD))
        expect(found == OLD, f"the first bytes of {name} read {summary(found)}")
    expect(attempt(read_file, lab.path(2, "tree/intact")) == OLD, "a file that missed nothing is damaged")
    abandon_the_rest(lab)
    checked = lab.admin("fsck", check=False).stdout
    expect("/tree/idle" in checked and "intact" not in checked, f"fsck says: {checked}")


@pytest.mark.parametrize("is_synced", [True, False])
def test_an_append_that_waits_for_an_older_copy_does_not_hide_the_loss_of_earlier_ones(lab, is_synced):
    lab.up(cache_mib=0)
    log = os.open(lab.path(0, "log"), os.O_WRONLY | os.O_CREAT)
    os.write(log, OLD)
    os.fsync(log)
    lab.kill("storage-0")
    # Returns once the chains have gone on without that server.
    write_file(lab.path(1, "other"), OLD)
    if is_synced:
        os.write(log, LOST)
        os.fsync(log)
    else:
        # A full chunk is sent at once, and meta hears of it later.
        os.write(log, LOST.ljust(CHUNK - len(OLD), b"."))
    wait_until(lambda: all(lab.find_on_drive(f"storage-{it}", LOST) >= 0 for it in [1, 2]), "it is written")
    lab.signal(signal.SIGKILL, "storage-1", "storage-2")
    writer = in_thread(lambda: os.write(log, NEW) and os.fsync(log))
    leave_only_the_older_copy(lab)
    lab.admin("trust", "--accept-data-loss")
    if not writer.has_ended(10):
        abandon_the_rest(lab)

    synced, found = writer.outcome(60), attempt(read_file, lab.path(1, "log"), len(OLD), len(LOST))
    is_reported = isinstance(found, OSError) or not is_synced and isinstance(synced, OSError)
    expect(
        is_reported or found == LOST, f"the sync gives {synced!r}, and the lost bytes read {summary(found)}"
    )
