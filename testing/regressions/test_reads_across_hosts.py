"""What one host has read, every host can read afterwards."""

import os
import signal

from harness import PAGE, Lab, expect, freeze, in_thread, known_issue, summary
from harness.reads import Reader


@known_issue("growth-seen-on-one-host-is-missed-on-another")
def test_a_record_that_one_host_has_read_is_inside_the_file_on_another(lab: Lab) -> None:
    def await_record() -> bytes:
        while not (found := os.pread(first, PAGE, PAGE)):
            pass
        return found

    lab.up(mounts=3)
    (writing, slow, quick), record = lab.paths("log"), b"r" * PAGE
    log = os.open(writing, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    os.write(log, bytes(PAGE))  # The readers then get no lease, for which the next append would wait.
    first, second = os.open(quick, os.O_RDONLY), Reader(slow)
    freeze(lab.pid("mount-1"))
    append = in_thread(os.write, log, record)
    reads = in_thread(lambda: (await_record(), second.read("sendfile", PAGE, PAGE)))
    reads.outcome(5)  # Either read may wait for the frozen mount.
    lab.signal(signal.SIGCONT, "mount-1")
    earlier, later = reads.result()
    assert (append.result(), earlier) == (PAGE, record)
    expect(later == record, f"after another host has read the record, sendfile gives {summary(later)}")
