"""A job that uses the Python package can be ended, and leaves nothing behind that hinders the next one."""

import contextlib
import os
import signal
import sys
from pathlib import Path
from textwrap import dedent

from harness import (
    MIB,
    Lab,
    attempt,
    calls_in_progress,
    eventually,
    expect,
    in_thread,
    wait_until,
    write_file,
)
from harness.commands import Command
from harness.lab import is_suspended

CHECKPOINT = b"c" * 6 * MIB
LOAD = """
import catena, sys
with catena.Client(read_proxy=sys.argv[1] == "proxy").open("/old") as file:
    file.read()
"""


def up_with_room_for_one_checkpoint(lab: Lab) -> None:
    lab.up(mounts=1)
    lab.admin("quota", "--bytes", "10M")
    write_file(lab.path(0, "old"), CHECKPOINT)


def expect_room_for_the_next(lab: Lab) -> None:
    in_thread(lab.path(0, "old").unlink).result()
    is_saved = eventually(lambda: attempt(write_file, lab.path(0, "new"), CHECKPOINT) is None, 20)
    expect(is_saved, "the deleted checkpoint still takes the quota")


def start(lab: Lab, program: str, *arguments: object) -> Command:
    """Waits until the program has printed something."""
    job = lab.spawn_python(dedent(program), *arguments)
    wait_until(job.output, "the job is ready")
    assert not job.has_ended(), job.output()
    return job


def test_a_killed_job_keeps_no_space_of_a_file_that_it_had_closed(lab: Lab) -> None:
    up_with_room_for_one_checkpoint(lab)
    job = lab.spawn_python(LOAD + "import signal; signal.raise_signal(signal.SIGKILL)", "own")
    assert job.result().status == -signal.SIGKILL, job.output()
    expect_room_for_the_next(lab)


def test_a_job_that_is_killed_while_suspended_keeps_no_space_of_a_file_that_it_had_open(lab: Lab) -> None:
    program = """
        import catena, signal
        file = catena.Client(read_proxy=False).open("/old")
        file.read(1)
        signal.raise_signal(signal.SIGSTOP)
    """
    up_with_room_for_one_checkpoint(lab)
    job = lab.spawn_python(dedent(program))
    wait_until(lambda: is_suspended(job.pid), "the job is suspended")
    in_thread(os.chmod, lab.path(0, "old"), 0o600).result()  # This waits until the job's lease has ended.
    job.kill(signal.SIGKILL)
    expect_room_for_the_next(lab)


def test_a_job_that_is_only_suspended_keeps_a_deleted_file_that_it_has_open(lab: Lab) -> None:
    program = """
        import catena, signal
        file = catena.Client(read_proxy=False).open("/old")
        signal.raise_signal(signal.SIGSTOP)
        print(len(file.read()))
    """
    up_with_room_for_one_checkpoint(lab)
    job = lab.spawn_python(dedent(program))
    wait_until(lambda: is_suspended(job.pid), "the job is suspended")
    in_thread(lab.path(0, "old").unlink).result()
    is_freed = eventually(lambda: attempt(write_file, lab.path(0, "new"), CHECKPOINT) is None, 5)
    job.kill(signal.SIGCONT)
    expect(job.result().stdout.split() == [str(len(CHECKPOINT))] and not is_freed, job.output())


def test_a_container_that_has_ended_keeps_no_space_of_a_file_that_its_proxy_had_read(lab: Lab) -> None:
    up_with_room_for_one_checkpoint(lab)
    lab.run("unshare", "--pid", "--fork", "--mount-proc", sys.executable, "-c", LOAD, "proxy")
    expect_room_for_the_next(lab)


def test_a_worker_with_a_native_handler_for_sigterm_returns_its_leases(lab: Lab) -> None:
    program = """
        import catena, ctypes, signal, time
        libc = ctypes.CDLL(None)
        libc.signal(signal.SIGTERM, ctypes.cast(libc._exit, ctypes.c_void_p))
        client = catena.Client(read_proxy=False)
        with client.open("/log", "wb") as log, client.open("/shard") as shard:
            log.write(shard.read())
        print("ready")
        time.sleep(600)
    """
    lab.up(mounts=1)
    write_file(shard := lab.path(0, "shard"), b"old")
    (job := start(lab, program)).kill(signal.SIGTERM)
    assert job.result().status == signal.SIGTERM, job.output()
    in_thread(write_file, shard, b"new").result()
    expect("session has expired" not in lab.log("meta-0"), "another host's write has waited for the lease")


def test_sigterm_ends_a_wait_on_a_mount_although_the_job_has_used_the_package(lab: Lab) -> None:
    program = """
        import catena, os, signal, sys
        with catena.Client(read_proxy=False).open("/log", "wb") as log:
            log.write(b"started")
        os.kill(os.getpid(), signal.SIGSTOP)
        os.stat(sys.argv[1])
    """
    lab.up("--volumes=2")
    write_file(lab.path(1, "volume-1/shard"), b"rows")
    job = lab.spawn_python(dedent(program), lab.path(0, "volume-1/shard"))
    wait_until(lambda: is_suspended(job.pid), "the job has used the package")
    lab.kill("meta-1")
    job.kill(signal.SIGCONT)
    wait_until(lambda: calls_in_progress(lab, "mount-0"), "the mount has the job's call")
    assert not job.settle().has_ended(), job.output()
    job.kill(signal.SIGTERM)
    expect(job.has_ended(20), "the job goes on waiting")


def test_a_sigterm_that_the_job_has_blocked_stays_pending(lab: Lab) -> None:
    program = """
        import catena, os, signal, time
        catena.Client(read_proxy=False).open("/log", "wb").write(b"started")
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        os.kill(os.getpid(), signal.SIGTERM)
        time.sleep(2)
        print(signal.sigwait([signal.SIGTERM]) == signal.SIGTERM)
    """
    lab.up(mounts=1)
    result = lab.spawn_python(dedent(program)).result()
    expect((result.status, result.stdout) == (0, "True\n"), f"the job ends with {result}")


def priorities_of_proxies() -> list[tuple[int, set[int]]]:
    """The niceness and the cores of each. Other tests' proxies are in other network namespaces."""
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            is_ours = (process / "ns/net").samefile("/proc/self/ns/net")
            if is_ours and b"serve_proxy" in (process / "cmdline").read_bytes():
                pid = int(process.name)
                found.append((os.getpriority(os.PRIO_PROCESS, pid), os.sched_getaffinity(pid)))
    return found


def test_a_job_does_not_read_at_the_priority_of_the_one_that_started_the_proxy(lab: Lab) -> None:
    program = """
        import catena, os, sys, time
        os.nice(int(sys.argv[1]))
        if sys.argv[2] == "bound":
            os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
        client = catena.Client(read_proxy=True)
        print(client.open("/shard").read())
        time.sleep(600)
    """
    lab.up(mounts=1)
    write_file(lab.path(0, "shard"), b"rows")
    for niceness, cores in (1, "bound"), (0, "bound"), (0, "free"):
        start(lab, program, niceness, cores)
    assert (found := priorities_of_proxies())
    wanted = os.nice(0), os.sched_getaffinity(0)
    expect(wanted in found, f"the last job's niceness and cores are {wanted}, and the proxies have {found}")
