"""An example of a test, and checks that the harness can be trusted."""

import json
import os
import signal
import threading

import pytest
from harness import (
    HUNG,
    BrokenPromise,
    Killed,
    Lab,
    attempt,
    expect,
    in_process,
    libc,
    read_file,
    sandbox,
    summary,
    wait_until,
    write_file,
)
from harness.lab import process_fields


def test_a_synced_file_outlives_its_host_and_a_server(lab):
    lab.up()
    here, there = lab.paths("file")
    write_file(here, b"checkpoint")
    lab.kill("mount-0", lab.members("file")[0])
    found = attempt(read_file, there)
    expect(found == b"checkpoint", f"another host reads {summary(found)}")


def test_calls_report_errors_hangs_and_signals(lab):
    lab.up(mounts=1)
    write_file(lab.path(0, "secret"), b"root's")
    lab.path(0, "secret").chmod(0o600)
    assert isinstance(in_process(read_file, lab.path(0, "secret"), user=1000).outcome(), PermissionError)
    assert lab.catena("--version", user=1000).stdout.startswith("catena")
    lab.crash("mount-0")
    lab.do("pause", "mount-0")
    call = in_process(os.mkdir, lab.path(0, "directory"))
    assert call.outcome(1) is HUNG
    call.kill()
    lab.do("resume", "mount-0")
    assert call.outcome() == Killed(signal.SIGKILL)


def test_a_test_that_hangs_on_a_mount_is_ended_and_fails(scratch):
    lab = Lab(scratch)

    def hang():
        lab.up(mounts=1)
        descriptor = os.open(lab.path(0, "file"), os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"data")
        lab.do("pause", "mount-0")
        os.close(descriptor)

    with pytest.raises(AssertionError, match=r"did not end in 10 s. It was at test_harness.py:\d+"):
        sandbox.run(hang, scratch, 10)
    assert not any(lab.is_running(node.name) for node in lab.directory.glob("pid/*"))


def test_a_node_runs_until_its_last_thread_has_ended(lab):
    """A killed server's main thread ends at once, while one that waits for the disk keeps the ports open."""

    def end_the_main_thread():
        os.setsid()
        threading.Thread(target=threading.Event().wait).start()
        libc.pthread_exit(None)

    node = in_process(end_the_main_thread)
    wait_until(lambda: process_fields(node.pid)[0] == "Z", "the main thread has ended")
    process = {"id": node.pid, "start_tick": int(process_fields(node.pid)[19])}
    for folder, record in [("pid", node.pid), ("run", {"process": process})]:
        (lab.directory / folder).mkdir(parents=True)
        (lab.directory / folder / "etcd-0").write_text(json.dumps(record))
    assert lab.is_running("etcd-0")
    node.kill()
    wait_until(lambda: not lab.is_running("etcd-0"), "the node has ended")


def test_a_broken_promise_reaches_pytest(scratch):
    with pytest.raises(BrokenPromise, match="stale"):
        sandbox.run(lambda: in_process(expect, False, "stale").result(), scratch, 60)


def test_a_skip_reaches_pytest(scratch):
    with pytest.raises(pytest.skip.Exception, match="too old"):
        sandbox.run(lambda: pytest.skip("the kernel is too old"), scratch, 60)
