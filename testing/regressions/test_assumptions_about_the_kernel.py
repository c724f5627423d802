"""The mount copes where the kernel does not treat all signals alike, or has renamed a function."""

import os
import resource
import signal
from pathlib import Path

import pytest
from harness import MIB, AsyncIo, Lab, attempt, expect, in_process, read_file, wait_until, write_file
from harness.calls import Killed
from harness.workers import is_paused


def test_a_signal_that_dumps_core_ends_a_call_that_waits_for_the_cluster(lab: Lab) -> None:
    def read(number: signal.Signals, action: object, name: str) -> bytes:
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        signal.signal(number, action)
        return read_file(lab.path(0, name))

    lab.up()
    write_file(lab.path(1, "file"), b"data")
    lab.signal(signal.SIGSTOP, "meta-0")
    fatal = {
        it: in_process(read, it, signal.SIG_DFL, "file").settle(0.2)
        for it in (signal.SIGQUIT, signal.SIGABRT)
    }
    caught = in_process(read, signal.SIGQUIT, lambda *_: None, "file").settle(0.2)
    caught.kill(signal.SIGQUIT)
    for number, reader in fatal.items():
        reader.kill(number)
        outcome = reader.outcome(20)
        expect(outcome == Killed(number), f"20 s after {number.name} the reader gives {outcome!r}")
    lab.signal(signal.SIGCONT, "meta-0")
    expect((outcome := caught.outcome(60)) == b"data", f"a reader that catches the signal gives {outcome!r}")


def test_a_fatal_signal_ends_a_wait_although_another_signal_is_pending(lab: Lab) -> None:
    def read() -> bytes:
        signal.signal(signal.SIGUSR1, lambda *_: None)
        return read_file(lab.path(0, "file"))

    lab.up()
    write_file(lab.path(1, "file"), b"data")
    lab.signal(signal.SIGSTOP, "meta-0")
    (reader := in_process(read).settle(0.2)).kill(signal.SIGUSR1)
    assert not reader.has_ended(1)
    reader.kill(signal.SIGTERM)
    outcome = reader.outcome(20)
    expect(outcome == Killed(signal.SIGTERM), f"20 s after SIGTERM the reader gives {outcome!r}")


def test_a_core_file_is_whole_although_another_signal_is_pending(lab: Lab) -> None:
    def size_of_core_in(directory: Path) -> int:
        directory.mkdir()
        job = lab.spawn("bash", "-c", "ulimit -c hard; kill -STOP $$", directory=directory)
        wait_until(lambda: is_paused(job.pid), "the job has stopped")
        for number in signal.SIGABRT, signal.SIGTERM, signal.SIGCONT:
            os.kill(job.pid, number)
        assert job.has_ended(60)
        return sum(file.stat().st_size for file in directory.iterdir())

    lab.up()
    if not (local := size_of_core_in(lab.scratch / "local")):
        pytest.skip("this machine writes no core files in the working directory")
    mounted = size_of_core_in(lab.path(0, "run"))
    expect(mounted > local // 2, f"the core file has {mounted} bytes, and {local} on a local disk")


def test_a_kernel_whose_functions_have_other_names_is_reported_and_served(lab: Lab) -> None:
    symbols = lab.scratch / "kallsyms"
    symbols.write_text(Path("/proc/kallsyms").read_text().replace(" fuse_direct_IO", " fuse_async_io"))
    lab.run("mount", "--bind", symbols, "/proc/kallsyms")
    lab.up()
    wait_until(lambda: "this kernel has no function fuse_direct_IO" in lab.log("mount-0"), "the mount warns")
    (here, there), data = lab.paths("file"), os.urandom(40 * MIB)
    write_file(here, data)
    expect(read_file(there) == data, "a long write or read has gone wrong")
    read = AsyncIo.read(os.open(there, os.O_RDONLY | os.O_DIRECT), 4 * MIB, MIB)
    expect(
        attempt(read.wait) == 4 * MIB and read.buffer[:] == data[MIB : 5 * MIB], "an asynchronous read fails"
    )
    ours, theirs = (os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND) for path in lab.paths("log"))
    for log, record in (ours, b"a"), (theirs, b"b"), (ours, b"c"):
        os.write(log, record)
    expect(read_file(lab.path(1, "log")) == b"abc", "an append is misplaced")
