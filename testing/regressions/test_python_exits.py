"""A Python job's other threads and signal handlers, while an exit or a finaliser saves its writes."""

import os
import signal
import time
from textwrap import dedent

import pytest
from harness import Lab, attempt, expect, known_issue, wait_until, write_file

ENDINGS = {"return": "pass", "os._exit": "os._exit(0)", "SIGTERM": "signal.raise_signal(signal.SIGTERM)"}


def end_while_paused(lab: Lab, program: str, *nodes: str) -> None:
    """Pauses the nodes when the program calls `pause`. Once it prints "ending", resumes one a second."""
    prelude = """
        import catena, os, signal, sys, threading, time
        client = catena.Client(read_proxy=False)
        def pause():
            print("ready")
            while not os.path.exists(sys.argv[1]):
                time.sleep(0.01)
    """
    job = lab.spawn_python(dedent(prelude) + dedent(program), is_paused := lab.scratch / "paused")
    wait_until(lambda: "ready\n" in job.output(), "the job is ready")
    lab.signal(signal.SIGSTOP, *nodes)
    is_paused.touch()
    wait_until(lambda: "ending\n" in job.output(), "the job begins to end")
    for node in nodes:
        time.sleep(1)
        lab.signal(signal.SIGCONT, node)
    expect(job.has_ended(30), "the exit hangs")
    assert job.result().status in (0, -signal.SIGTERM), job.output()


@pytest.mark.parametrize("ending", ENDINGS)
def test_a_write_that_waits_for_its_lease_at_an_exit_leaves_no_report_of_dropped_writes(
    lab: Lab, ending: str
) -> None:
    program = f"""
        file = client.open("/old", "r+b")
        file.read()
        log = client.open("/volume-1/log", "wb")
        log.write(b"line")
        pause()
        threading.Thread(target=file.pwrite, args=[b"new", 0], daemon=True).start()
        time.sleep(0.3)
        print("ending")
        {ENDINGS[ending]}
    """
    lab.up("--volumes=2", mounts=1)
    write_file(lab.path(0, "old"), b"old")
    end_while_paused(lab, program, "meta-0", "meta-1")
    with lab.path(0, "old").open("rb") as file:
        outcome = attempt(os.fsync, file)
    expect(outcome is None, f"a sync after the exit gives {outcome!r}")
    assert lab.path(0, "volume-1/log").read_bytes() == b"line"


def test_no_call_begins_after_os_exit(lab: Lab) -> None:
    program = """
        log = client.open("/volume-1/log", "wb")
        log.write(b"line")
        pause()
        def publish():
            while "closing\\n" not in map(name_of, os.listdir("/proc/self/task")):
                time.sleep(0.01)
            client.mkdir("/published")
        def name_of(thread):
            try:
                return open(f"/proc/self/task/{thread}/comm").read()
            except OSError:
                return None
        threading.Thread(target=publish).start()
        print("ending")
        os._exit(0)
    """
    lab.up("--volumes=2", mounts=1)
    end_while_paused(lab, program, "meta-1")
    expect(not lab.path(0, "published").exists(), "the job made a directory after `os._exit`")


def test_os_exit_ends_although_a_signal_handler_writes(lab: Lab) -> None:
    program = """
        log = client.open("/log", "wb")
        log.write(b"line")
        signal.signal(signal.SIGALRM, lambda *_: log.write(b"!"))
        pause()
        print("ending")
        signal.setitimer(signal.ITIMER_REAL, 0.5)
        os._exit(0)
    """
    lab.up(mounts=1)
    end_while_paused(lab, program, "meta-0")
    assert lab.path(0, "log").read_bytes().startswith(b"line")


@known_issue("finaliser-swallows-ctrl-c", sometimes=True)
def test_ctrl_c_ends_a_job_that_waits_in_a_files_finaliser(lab: Lab) -> None:
    program = """
        import contextlib, io
        signal.signal(signal.SIGINT, signal.default_int_handler)
        log = io.TextIOWrapper(client.open("/log", "wb"), write_through=True)
        log.write("line")
        pause()
        print("ending")
        with contextlib.suppress(KeyboardInterrupt):
            (timer := threading.Timer(0.3, os.kill, [os.getpid(), signal.SIGINT])).start()
            del log
            timer.join()
            client.mkdir("/published")
    """
    lab.up(mounts=1)
    end_while_paused(lab, program, "meta-0")
    expect(not lab.path(0, "published").exists(), "the job went on after Ctrl-C")
