"""A process can use a file through the Python package while it has that file mapped on a mount."""

import os
import time

import pytest
from harness import PAGE, Lab, Mapping, expect, in_process, write_file


@pytest.mark.parametrize("call", ["mmap", "munmap"])
def test_a_call_that_writes_stores_back_does_not_wait_for_its_own_process(lab: Lab, call: str) -> None:
    def work() -> None:
        client = lab.package().Client(read_proxy=False)
        mapping = Mapping(file := os.open(lab.path(0, "array"), os.O_RDWR), PAGE)
        with client.open("/log", "wb") as log:
            log.write(b"line")
            mapping.store(0, b"a")
            with client.open("/array", "rb") as array:
                assert array.read(1) == b"a"
            time.sleep(2)  # Idle threads end.
            mapping.store(0, b"b")
            Mapping(file, PAGE) if call == "mmap" else mapping.unmap()

    lab.up(mounts=1)
    write_file(lab.path(0, "array"), bytes(PAGE))
    outcome = in_process(work).outcome(40)
    expect(outcome is None, f"the process gets {outcome!r}")
    expect("has expired" not in lab.log("meta-0"), "the package's session has expired")
