"""The mount copes where the kernel does not treat all signals alike, or has renamed a function."""

import os
import resource
import signal
from pathlib import Path

from harness import MIB, AsyncIo, Lab, attempt, expect, in_process, read_file, wait_until, write_file
from harness.calls import Killed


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
