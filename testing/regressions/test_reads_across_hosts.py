"""What one host has read, every host can read afterwards."""

import os
import signal

import pytest
from harness import PAGE, Lab, expect, freeze, in_thread, summary, wait_until
from harness.reads import Reader, remembered_size


@pytest.mark.parametrize(
    ("way", "host", "is_overwritten"),
    [
        *((way, 2, False) for way in ("pread", "sendfile", "fstat", "lseek")),
        *((way, 0, False) for way in ("pread", "fstat")),
        ("sendfile", 2, True),
    ],
)
def test_a_record_that_one_host_has_read_is_inside_the_file_on_another(
    lab: Lab, way: str, host: int, is_overwritten: bool
) -> None:
    """Host 0 appends the record."""

    def sees_record() -> bool:
        if way == "fstat":
            return os.fstat(first.descriptor).st_size > PAGE
        if way == "lseek":
            return os.lseek(first.descriptor, 0, os.SEEK_END) > PAGE
        return first.read(way, PAGE, PAGE) == record

    def read_after_the_first() -> bytes:
        expect(sees_record(), f"{way} misses a record that a follower has been told of")
        return second.read("sendfile", PAGE, PAGE)

    lab.up(mounts=4)
    paths, record = lab.paths("log"), b"r" * PAGE
    log = os.open(paths[0], os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    os.write(log, bytes(PAGE))  # The readers then get no lease, for which the next append would wait.
    first, second = Reader(paths[host]), Reader(paths[1])
    overwriter, follower = os.open(paths[3], os.O_WRONLY), os.open(paths[2], os.O_RDONLY)
    freeze(lab.pid("mount-1"))
    append = in_thread(os.write, log, record)
    wait_until(lambda: remembered_size(follower) > PAGE, "meta has published the record")
    reads = in_thread(read_after_the_first)
    reads.outcome(2)  # Either read may wait for the frozen mount.
    if is_overwritten:
        in_thread(os.pwrite, overwriter, b"o", 0)
    reads.outcome(4)
    lab.signal(signal.SIGCONT, "mount-1")
    later = reads.result()
    assert append.result() == PAGE
    expect(later == record, f"after another host has seen the record, sendfile gives {summary(later)}")
