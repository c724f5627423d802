"""The writer at the end of a shared file buffers again after its last chunk has been published."""

import os

from harness import CHUNK, MIB, Lab, expect, in_thread, read_file, write_file
from harness.lab import metric

CALL = CHUNK // 2 + 1
START = 10 * CHUNK + 11


def begin_last_slice(lab: Lab) -> int:
    lab.up()
    write_file(lab.path(0, "file"), b"")
    ours, theirs = (os.open(path, os.O_WRONLY) for path in lab.paths("file"))
    for descriptor in [ours, theirs] * 3:
        os.pwrite(descriptor, b"x", 0)
    os.pwrite(theirs, bytes(3 * MIB), CHUNK)
    return ours


def test_an_unaligned_last_slice_is_not_written_through_for_ever_after_a_sync(lab: Lab) -> None:
    ours, data = begin_last_slice(lab), os.urandom(41 * CALL)
    os.pwrite(ours, data[:CALL], START)
    os.fsync(ours)
    commits = 'catena_meta_commit_seconds_count{volume="0"}'
    before = metric(lab, "meta-0", commits)
    for at in range(CALL, len(data), CALL):
        os.pwrite(ours, data[at : at + CALL], START + at)
    # A call that is written through takes two.
    count = metric(lab, "meta-0", commits) - before
    expect(count < 40, f"40 calls took {count} commits")
    expect(read_file(lab.path(1, "file"), START, len(data) + 1) == data, "the slice has wrong bytes")


def test_every_size_of_an_unaligned_last_slice_ends_a_call_whose_bytes_are_there(lab: Lab) -> None:
    ours, data = begin_last_slice(lab), os.urandom(60 * CALL)
    os.pwrite(ours, data[:CALL], START)
    calls = range(CALL, len(data), CALL)
    writer = in_thread(lambda: sum(os.pwrite(ours, data[at : at + CALL], START + at) for at in calls))
    looks = 0
    while not writer.has_ended(0.01 * ((looks := looks + 1) % 8)):
        end = os.stat(lab.path(1, "file")).st_size - START
        expect(end % CALL == 0, f"the file ends {end % CALL} bytes into a call")
        if looks % 4 == 0:
            found = read_file(lab.path(0, "file"), START + end - CALL, CALL)
            expect(found == data[end - CALL : end], "the last call's bytes are wrong")
    assert writer.result() == len(data) - CALL
    expect(read_file(lab.path(1, "file"), START, len(data) + 1) == data, "the slice has wrong bytes")
