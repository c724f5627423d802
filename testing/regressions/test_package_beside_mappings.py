"""A process can use a file through the Python package while it has that file mapped on a mount."""

import os
import signal
import threading
import time

import pytest
from harness import (
    MIB,
    PAGE,
    Lab,
    Mapping,
    eventually,
    expect,
    in_process,
    in_thread,
    known_issue,
    wait_until,
    write_file,
)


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


@known_issue("mmap-deadlocks-with-the-package", sometimes=True)
def test_mmap_does_not_wait_for_its_own_process_beside_other_recalls(lab: Lab) -> None:
    def work() -> None:
        client = lab.package().Client(read_proxy=False)
        mapping = Mapping(file := os.open(lab.path(0, "array"), os.O_RDWR), PAGE)
        mapping.store(0, b"a")
        with client.open("/array", "rb") as array:
            assert array.read(1) == b"a"
        logs = [client.open(f"/volume-1/{name}", "wb") for name in "ab"]
        for log in logs:
            log.write(b"line")
        has_written.touch()
        wait_until(is_recalled.exists, "the logs have been recalled")
        time.sleep(2)  # Idle threads end.
        threading.stack_size(2 * MIB)
        for _ in range(32):  # These take the stacks that the C library has kept for new threads.
            threading.Thread(target=signal.pause, daemon=True).start()
        mapping.store(0, b"b")
        Mapping(file, PAGE)
        has_mapped.touch()

    lab.up("--volumes=2")
    write_file(lab.path(0, "array"), bytes(PAGE))
    has_written, is_recalled, has_mapped = (lab.scratch / str(step) for step in range(3))
    in_process(work)
    wait_until(has_written.exists, "the job has written")
    lab.signal(signal.SIGSTOP, *lab.servers())
    # The job gets two recalls, which wait for storage and then for their meta server.
    for name in "ab":
        in_thread(os.truncate, lab.path(1, f"volume-1/{name}"), 0).settle()
    lab.signal(signal.SIGSTOP, "meta-1")
    lab.signal(signal.SIGCONT, *lab.servers())
    is_recalled.touch()
    expect(eventually(has_mapped.exists, 20), "mmap hangs")
    expect("has expired" not in lab.log("meta-0"), "the package's session has expired")
