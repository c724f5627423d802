"""A crash or a remount leaves nothing behind, and a passing condition ends no node for good."""

import contextlib
import os
import re
import signal
import time
from pathlib import Path

from harness import (
    MIB,
    PAGE,
    AsyncIo,
    Lab,
    attempt,
    eventually,
    expect,
    in_process,
    in_thread,
    read_file,
    wait_until,
    write_file,
)
from harness.sandbox import REPOSITORY

# Runs PROGRAM as on a kernel that has no `close_range`.
WITHOUT_CLOSE_RANGE = """
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int argc, char **argv) {
    struct sock_filter steps[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_close_range, 1, 0),
        BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
        BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | ENOSYS),
    };
    struct sock_fprog filter = {sizeof steps / sizeof *steps, steps};
    if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0) execv(PROGRAM, argv);
    return 1;
}
"""
# Credentials last a day at least, so the command that issues them gets a clock that is almost a day behind.
EARLY_CLOCK = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    long failed = syscall(SYS_clock_gettime, clock, time);
    time->tv_sec -= clock == CLOCK_REALTIME ? 24 * 3600 - LIFETIME : 0;
    return failed;
}
"""

# The real program, but for its version.
TWO_RELEASES_OLD = r"""
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int count, char **arguments) {
    if (strcmp(arguments[count - 1], "--version")) return execv(PROGRAM, arguments);
    return puts("catena 0.1.0\nprotocol 8 (oldest supported 7)") < 0;
}
"""


def build(lab: Lab, code: str, *flags: str) -> Path:
    (source := lab.scratch / "built.c").write_text(code)
    lab.run("cc", *flags, "-o", source.with_suffix(""), source)
    return source.with_suffix("")


def test_a_remount_to_a_process_that_cannot_serve_leaves_a_working_mount(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("file")
    write_file(there, b"data")
    confined = build(lab, WITHOUT_CLOSE_RANGE, f'-DPROGRAM="{lab.binary}"')
    lab.run(confined, "--version")
    remount = lab.catena("remount", lab.path(0), "--binary", confined, check=False)
    found = attempt(read_file, here)
    expect(found == b"data", f"the remount exits with {remount.status}, and a read gives {found!r}")


def test_a_remount_refuses_a_program_from_before_the_previous_release(lab: Lab) -> None:
    lab.up(mounts=1)
    write_file(lab.path(0, "file"), b"data")
    serving, old = lab.pid("mount-0"), build(lab, TWO_RELEASES_OLD, f'-DPROGRAM="{lab.binary}"')
    remount = lab.catena("remount", lab.path(0), "--binary", old, check=False)
    expect(remount.status != 0 and "too old" in remount.stderr, f"the remount gives {remount}")
    assert lab.pid("mount-0") == serving and read_file(lab.path(0, "file")) == b"data"


def test_a_mount_whose_log_does_not_drain_outlives_a_restart_of_meta(lab: Lab) -> None:
    lab.up(mounts=1)
    point, fifo = lab.scratch / "host", lab.scratch / "fifo"
    os.mkfifo(fifo)
    log = os.open(fifo, os.O_RDWR | os.O_NONBLOCK)
    write_file(lab.path(0, "file"), b"data")
    lab.spawn_mount(point, under=["sh", "-c", f'exec "$@" >{fifo} 2>&1', "sh"])
    wait_until(lambda: "mounted on" in str(attempt(os.read, log, MIB)), "the mount starts")
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(log, b"\n")
    lab.kill("meta-0")
    lab.do("start", "meta-0")
    in_thread(write_file, lab.path(0, "other"), b"data").result()
    outcome = attempt(write_file, point / "new", b"data", seconds=15)
    expect(outcome is None, f"a write gives {outcome!r}")


def test_a_mount_that_crashes_with_expired_credentials_waits_for_their_renewal(lab: Lab) -> None:
    lab.up(mounts=1)
    write_file(lab.path(0, "file"), b"data")
    library = build(lab, EARLY_CLOCK, "-shared", "-fPIC", "-DLIFETIME=5")
    credentials = lab.flag("mount-0", "--credentials")
    issue = [
        "credentials",
        "issue",
        lab.directory / "credentials",
        "client",
        "--days",
        1,
        "--out",
        credentials,
    ]
    file = os.open(lab.path(0, "file"), os.O_RDONLY)
    lab.catena(*issue, environment={"LD_PRELOAD": str(library)})
    wait_until(
        lambda: "EXPIRED" in lab.catena("credentials", "show", credentials, check=False).stdout, "they expire"
    )
    lab.signal(signal.SIGKILL, "mount-0")
    read = in_thread(os.pread, file, 4, 0)
    read.has_ended(45)  # Longer than the supervisor keeps restarting a process that fails.
    lab.catena(*issue)
    expect((found := read.outcome()) == b"data", f"after the renewal, the read gives {found!r}")


def test_a_server_whose_second_address_is_late_waits_for_it_or_is_restarted(lab: Lab) -> None:
    lab.up(mounts=1)
    command = lab.command_line("storage-0")
    lab.kill("storage-0")
    server = lab.spawn(*command, "--extra-ips=192.0.2.1")
    if server.has_ended(10):
        assert "192.0.2.1" in server.output(), server.output()
        unit = dict(re.findall(r"(?m)^(\w+)=(.*)$", (REPOSITORY / "deploy/systemd/server.conf").read_text()))
        status, final = server.result().status, unit.get("RestartPreventExitStatus", "").split()
        is_restarted = unit["Restart"] in ("on-failure", "always") and str(status) not in final
        expect(is_restarted, f"the server exits with {status}, after which systemd leaves it down")


def test_a_crash_during_an_open_for_writing_does_not_leave_the_file_busy(lab: Lab) -> None:
    def keep_opening(seconds: float) -> None:
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            with contextlib.suppress(OSError):
                os.close(os.open(here, os.O_WRONLY))

    def can_be_run() -> bool:
        return lab.run("env", there, check=False).status == 0

    lab.up()
    here, there = lab.paths("script")
    write_file(there, b"#!/bin/sh\n")
    there.chmod(0o755)
    end = time.monotonic() + 20
    while time.monotonic() < end:
        openers = [in_process(keep_opening, 0.3) for _ in range(16)]
        time.sleep(0.1)
        lab.crash("mount-0")
        for opener in openers:
            opener.result()
        expect(eventually(can_be_run, 15), "no process has the script open, and it is busy")


def test_asynchronous_overwrites_succeed_across_remounts(lab: Lab) -> None:
    def keep_overwriting(offset: int) -> None:
        file = os.open(path, os.O_RDWR | os.O_DIRECT)
        while True:
            assert AsyncIo.write(file, bytes(PAGE), offset).wait() == PAGE

    lab.up(mounts=1)
    write_file(path := lab.path(0, "file"), bytes(MIB))
    writers = [in_thread(keep_overwriting, page * PAGE) for page in range(1, 33)]
    for _ in range(20):
        lab.catena("remount", lab.path(0))
        failures = eventually(lambda: [it.outcome() for it in writers if it.has_ended()], 0.3)
        assert all(isinstance(it, InterruptedError) for it in failures), failures
        expect(not failures, f"an overwrite gives {failures[:1]}")


def test_a_long_append_that_fails_during_a_remount_erases_no_other_hosts_bytes(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("log")
    log = os.open(here, os.O_WRONLY | os.O_CREAT | os.O_DIRECT | os.O_APPEND)
    write_file(there, b"theirs", 0)
    lab.admin("quota", "--bytes", "24M")
    lab.do("pause", "meta-0")
    append = in_thread(lambda: AsyncIo.write(log, bytes(32 * MIB), 0).wait()).settle()
    remount = lab.spawn(lab.binary, "remount", lab.path(0))
    remount.has_ended(1)  # It waits for the append, so the kernel's truncate goes to the successor.
    lab.do("resume", "meta-0")
    assert isinstance(append.outcome(60), OSError)
    remount.result()  # It may give up on the paused cluster, which must lose nothing either.
    expect((found := read_file(there, 0, 6)) == b"theirs", f"the log begins with {found!r}")
