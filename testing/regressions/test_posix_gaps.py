"""Things that a local file system does, and programs may rely on."""

import errno
import fcntl
import multiprocessing
import os

from harness import MIB, attempt, checked, eventually, expect, in_process, known_issue, libc, write_file


@known_issue("gaps-beside-a-local-file-system")
def test_fallocate_does_not_promise_more_than_the_cluster_holds(lab):
    lab.up("--drive-gib=1", mounts=1)
    descriptor = os.open(lab.path(0, "file"), os.O_WRONLY | os.O_CREAT)
    outcome = attempt(lambda: checked(libc.fallocate(descriptor, 0, 0, 4096 * MIB)))
    expect(isinstance(outcome, OSError), f"reserving 4 GiB on drives of 1 GiB gives {outcome!r}")


@known_issue("gaps-beside-a-local-file-system")
def test_a_deadlock_of_fcntl_locks_is_detected(lab):
    lab.up()
    write_file(lab.path(0, "file"), b"01")
    both_hold_a_byte = multiprocessing.Barrier(2)

    def lock_both_bytes(host):
        descriptor = os.open(lab.path(host, "file"), os.O_RDWR)
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, host)
        both_hold_a_byte.wait()
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 1 - host)

    processes = [in_process(lock_both_bytes, host) for host in (0, 1)]
    eventually(lambda: all(process.has_ended() for process in processes), 20)
    outcomes = [process.outcome(0) for process in processes]
    expect(
        errno.EDEADLK in [getattr(outcome, "errno", 0) for outcome in outcomes], f"the locks give {outcomes}"
    )


@known_issue("corrupt-frozen-chunk-blocks-writes")
def test_a_file_can_be_extended_although_a_block_of_its_frozen_last_chunk_is_lost(lab):
    lab.up(mounts=1, cache_mib=0)
    (tree := lab.path(0, "tree")).mkdir()
    data = os.urandom(MIB)
    write_file(tree / "file", data)
    lab.catena("snapshot", "create", tree, "old")
    for server in lab.servers():
        lab.flip_bit(server, data[:64])
    outcome = attempt(write_file, tree / "file", b"more", MIB)
    expect(outcome is None, f"a write at the end gives {outcome!r}")
