"""Imitates threads that get no core: a caller that has had its answer from a mount, or the mount's own."""

import contextlib
import os
import re
import signal
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from .calls import attempt, in_process, in_thread
from .files import PAGE, Mapping, checked, libc, write_file
from .lab import Lab

NO_ACCESS = 0
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT, WAIT_FOR_THREADS = 17, 0x4206, 0x4207, 0x40000000
PTRACE_SYSCALL, PTRACE_O_TRACESYSGOOD = 24, 1


@contextlib.contextmanager
def threads_stopped(pid: int, name: str) -> Iterator[None]:
    """Stops the process's threads of this name."""
    tasks = Path(f"/proc/{pid}/task").iterdir()
    threads = [int(it.name) for it in tasks if attempt((it / "comm").read_text) == f"{name}\n"]
    threads = [thread for thread in threads if libc.ptrace(PTRACE_SEIZE, thread, None, None) == 0]
    assert threads
    for thread in threads:
        libc.ptrace(PTRACE_INTERRUPT, thread, None, None)
        os.waitpid(thread, WAIT_FOR_THREADS)
    yield
    for thread in threads:
        libc.ptrace(PTRACE_DETACH, thread, None, None)


@contextlib.contextmanager
def main_thread_stopped(pid: int, begin: Callable[[], object], when: Callable[[], bool]) -> Iterator[None]:
    """Calls `begin`, and stops the process's main thread at its first system call at which `when` holds."""
    checked(libc.ptrace(PTRACE_SEIZE, pid, None, PTRACE_O_TRACESYSGOOD))
    libc.ptrace(PTRACE_INTERRUPT, pid, None, None)
    os.waitpid(pid, WAIT_FOR_THREADS)
    begin()
    while not when():
        checked(libc.ptrace(PTRACE_SYSCALL, pid, None, None))
        os.waitpid(pid, WAIT_FOR_THREADS)
    yield
    libc.ptrace(PTRACE_DETACH, pid, None, None)


@contextlib.contextmanager
def starved_after(
    lab: Lab,
    change: Callable[[], object],
    user: int | None = None,
    locked: Path | None = None,
    awaits_page: bool = False,
) -> Iterator[None]:
    """`change` has been answered, and /proc shows its thread as waiting for a core, or else for a page.

    Such a thread would still have the inode lock. So that of `locked` is held too, which needs mount 2.
    """
    is_answered, tell = os.pipe()

    def compute() -> None:
        while True:
            sum(range(300_000))
            time.sleep(0.03)

    def call() -> None:
        # The time that the rest of its process gets says nothing about the thread.
        threading.Thread(target=compute, daemon=True).start()
        with contextlib.suppress(PermissionError):
            change()
        os.write(tell, b"x")
        threading.Event().wait()

    lock = inode_lock_held(lab, os.open(locked, os.O_WRONLY)) if locked else contextlib.nullcontext()
    caller = in_process(call, user=user)
    assert attempt(os.read, is_answered, 1) == b"x"
    directory, state = Path(f"/proc/{caller.pid}"), "D (disk sleep)" if awaits_page else "R (running)"
    shown = {"wchan": "folio_wait_bit_common"} if awaits_page else {}
    shown["status"] = re.sub("State:.*", f"State:\t{state}", (directory / "status").read_text())
    caller.settle()
    for name, text in shown.items():
        (lab.scratch / name).write_text(text)
        lab.run("mount", "--bind", lab.scratch / name, directory / name)
    with lock:
        yield
    for name in shown:
        lab.run("umount", "--lazy", directory / name)


@contextlib.contextmanager
def inode_lock_held(lab: Lab, descriptor: int) -> Iterator[None]:
    """A write waits for its buffer, which is in a frozen mount. It then fails, and has sent no request."""
    write_file(lab.path(2, "buffer"), b"")
    os.truncate(lab.path(2, "buffer"), PAGE)  # A hole needs no storage server.
    buffer = Mapping(os.open(lab.path(2, "buffer"), os.O_RDONLY), PAGE, writable=False)
    lab.signal(signal.SIGSTOP, "mount-2")
    write = in_thread(libc.pwrite, descriptor, buffer.address, 1, 0).settle(0.2)
    assert not write.has_ended()
    yield
    checked(libc.mprotect(buffer.address, PAGE, NO_ACCESS))
    lab.signal(signal.SIGCONT, "mount-2")
    assert write.result() == -1
