"""A log's small writes wait for no drive, whoever else has it open, and are soon durable all the same."""

import os
import signal
import time

import pytest
from harness import HUNG, Lab, attempt, expect, read_file

CREATE = os.O_WRONLY | os.O_CREAT
MODES = pytest.mark.parametrize("mode", [os.O_APPEND, 0], ids=["appended", "redirected"])


class Log:
    def __init__(self, lab: Lab, mode: int) -> None:
        self.descriptor, self.written = os.open(lab.path(0, "log"), CREATE | mode), b""

    def write(self, count: int, pause: float = 0) -> None:
        for _ in range(count):
            line = b"%19d\n" % len(self.written)
            assert os.write(self.descriptor, line) == len(line)
            self.written += line
            time.sleep(pause)


@MODES
@pytest.mark.skip_silent_witnesses
@pytest.mark.parametrize("beside_a_writer", [False, True])
def test_small_writes_return_while_no_drive_answers_and_outlive_meta(
    lab: Lab, mode: int, beside_a_writer: bool
) -> None:
    lab.up()
    log = Log(lab, mode)
    if beside_a_writer:
        os.open(lab.path(1, "log"), os.O_WRONLY | mode)
    log.write(3)
    lab.signal(signal.SIGSTOP, *lab.servers())
    expect(attempt(log.write, 200, 0.005) is not HUNG, "the writes wait for the drives")
    lab.kill("meta-0")
    lab.signal(signal.SIGCONT, *lab.servers())
    lab.do("start", "meta-0")
    expect(attempt(read_file, lab.path(1, "log"), seconds=60) == log.written, "another host misses lines")
    expect(attempt(os.close, log.descriptor) is None, "close fails")


@MODES
def test_a_dead_hosts_log_has_its_last_lines(lab: Lab, mode: int) -> None:
    lab.up()
    log = Log(lab, mode)
    log.write(100, 0.005)
    # Half a second is promised. Other writes stay buffered for five.
    time.sleep(3)
    lab.kill("mount-0")
    expect(attempt(read_file, lab.path(1, "log"), seconds=60) == log.written, "lines are lost")
    expect(attempt(os.fsync, os.open(lab.path(1, "log"), os.O_RDONLY)) is None, "a loss is reported")


@pytest.mark.parametrize(
    "also_dies", [[], ["meta-0", "storage-0", "storage-1", "storage-2"]], ids=["host", "all"]
)
def test_each_close_of_a_file_that_is_reopened_for_every_append_is_durable(
    lab: Lab, also_dies: list[str]
) -> None:
    lab.up()
    events = [b"%49d\n" % number for number in range(50)]
    for event in events:
        with open(lab.path(0, "events"), "ab") as file:
            file.write(event)
    lab.kill("mount-0", *also_dies)
    lab.each("start", *also_dies)
    expect(attempt(read_file, lab.path(1, "events"), seconds=60) == b"".join(events), "events are lost")
