"""Tests of the Python package that need a lab of their own. Its other tests are in python/tests."""

import errno
import mmap
import os
from typing import Any

from harness import MIB, Lab, attempt, expect, wait_until, write_file


def test_a_move_between_volumes_keeps_a_change_of_owner_that_comes_just_before_the_removal(lab: Lab) -> None:
    lab.up("--volumes=2")
    write_file(source := lab.path(0, "file"), b"contents")
    system = lab.package().CatenaFileSystem()

    def change_and_remove(*arguments: Any, remove: Any = system._remove, **options: Any) -> None:
        os.chown(source, 1234, 1234)
        remove(*arguments, **options)

    system._remove = change_and_remove
    attempt(system.mv, "/file", "/volume-1/file")
    owner = os.stat(source if os.path.exists(source) else lab.path(0, "volume-1/file")).st_uid
    expect(owner == 1234, f"the file belongs to {owner}")


def test_a_read_into_memory_that_cannot_be_filled_ends(lab: Lab) -> None:
    def read() -> None:
        os.ftruncate(memory := os.memfd_create("batch"), 4 * MIB)
        batch = mmap.mmap(memory, 0)
        os.ftruncate(memory, MIB)
        lab.package().Client(read_proxy=False).open("/shard").pread_into(batch, 4 * MIB)

    lab.up()
    write_file(lab.path(0, "shard"), b"x" * 16 * MIB)
    outcome = attempt(read, seconds=15)
    expect(getattr(outcome, "errno", None) == errno.EFAULT, f"the read gives {outcome!r}")


def test_sigterm_saves_a_write_from_before_its_default_was_restored(lab: Lab) -> None:
    lab.up()
    program = (
        "import catena, signal; file = catena.Client().open('/log', 'wb'); file.write(b'line')\n"
        "signal.signal(signal.SIGTERM, signal.SIG_DFL); signal.raise_signal(signal.SIGTERM)"
    )
    assert lab.spawn_python(program).has_ended(60)
    found = attempt(lab.path(0, "log").read_bytes)
    expect(found == b"line", f"the log has {found}")


def test_a_transaction_fails_if_a_pwrite_to_its_file_has(lab: Lab) -> None:
    def replace() -> None:
        with system.transaction:
            assert isinstance(attempt(system.open("/file", "wb").pwrite, b"new", (1 << 63) - 1), OSError)

    lab.up()
    write_file(lab.path(0, "file"), b"old")
    system = lab.package().CatenaFileSystem()
    attempt(replace)
    expect(lab.path(0, "file").read_bytes() == b"old", "an empty file was committed")


def test_a_thread_that_has_the_interpreters_lock_runs_on_while_sigterm_saves_the_writes(lab: Lab) -> None:
    """Pins a limit: the kernel stops all threads at once only for a signal that has no handler."""
    lab.up()
    program = (
        "import catena, ctypes, os, signal, sys, threading\n"
        "file = catena.Client().open('/log', 'wb'); file.write(b'line'); libc = ctypes.PyDLL(None)\n"
        "def publish():\n"
        "    libc.kill(int(sys.argv[1]), signal.SIGSTOP); libc.usleep(500_000)\n"
        "    libc.kill(os.getpid(), signal.SIGTERM); libc.mkdir(sys.argv[2].encode(), 0o700)\n"
        "sys.setswitchinterval(100); threading.Thread(target=publish).start()"
    )
    job = lab.spawn_python(program, lab.pid("meta-0"), published := lab.scratch / "published")
    wait_until(lambda: job.has_ended() or published.exists(), "the job ends")
    expect(published.exists(), "the thread stopped at once, so the limit may have gone")
    lab.do("resume", "meta-0")
    wait_until(job.has_ended, "the signal ends the job")
    found = attempt(lab.path(0, "log").read_bytes)
    expect(found == b"line", f"the log has {found}")
