"""What one host has read, every host can read afterwards."""

import os
import signal

import pytest
from harness import PAGE, Lab, expect, freeze, in_thread, summary
from harness.reads import Reader


@pytest.mark.parametrize(
    ("way", "host"), [("pread", 2), ("sendfile", 2), ("fstat", 2), ("lseek", 2), ("pread", 0), ("fstat", 0)]
)
def test_a_record_that_one_host_has_read_is_inside_the_file_on_another(lab: Lab, way: str, host: int) -> None:
    """Host 0 appends the record."""

    def sees_record() -> bool:
        if way == "fstat":
            return os.fstat(first.descriptor).st_size > PAGE
        if way == "lseek":
            return os.lseek(first.descriptor, 0, os.SEEK_END) > PAGE
        return first.read(way, PAGE, PAGE) == record

    def read_after_the_first() -> bytes:
        while not sees_record():
            pass
        return second.read("sendfile", PAGE, PAGE)

    lab.up(mounts=3)
    paths, record = lab.paths("log"), b"r" * PAGE
    log = os.open(paths[0], os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    os.write(log, bytes(PAGE))  # The readers then get no lease, for which the next append would wait.
    first, second = Reader(paths[host]), Reader(paths[1])
    freeze(lab.pid("mount-1"))
    append, reads = in_thread(os.write, log, record), in_thread(read_after_the_first)
    reads.outcome(5)  # Either read may wait for the frozen mount.
    lab.signal(signal.SIGCONT, "mount-1")
    later = reads.result()
    assert append.result() == PAGE
    expect(later == record, f"after another host has seen the record, sendfile gives {summary(later)}")
