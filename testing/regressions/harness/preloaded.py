"""The library of `catena run`, loaded into the test's own process so that a test can call it step by step."""

import contextlib
import ctypes
import os
from collections.abc import Iterator
from pathlib import Path

from .calls import wait_until
from .files import KIB, MIB, checked
from .lab import Lab


class Preloaded:
    """Its `pread` is the one that a program under `catena run` gets."""

    def __init__(self, lab: Lab) -> None:
        self.calls = ctypes.CDLL(lab.catena("run", "--print-library").stdout.strip(), use_errno=True)
        self.calls.pread.argtypes = [ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int64]
        self.calls.pread.restype = ctypes.c_ssize_t
        self.calls.posix_fadvise.argtypes = [ctypes.c_int, ctypes.c_int64, ctypes.c_int64, ctypes.c_int]

    def pread(self, descriptor: int, length: int, offset: int) -> bytes:
        buffer = ctypes.create_string_buffer(length)
        return ctypes.string_at(buffer, checked(self.calls.pread(descriptor, buffer, length, offset)))

    def open(self, path: Path, flags: int = 0) -> int:
        descriptor = os.open(path, os.O_RDONLY | flags)
        self.warm_up(descriptor)
        return descriptor

    def warm_up(self, descriptor: int) -> None:
        """Returns once the library serves this thread's reads of the file."""

        def is_served() -> bool:
            before = bytes_through_kernel()
            self.pread(descriptor, 32 * KIB, 0)
            return bytes_through_kernel() - before < 16 * KIB

        wait_until(lambda: any(is_served() for _ in range(64)), "the library serves the file")


def bytes_through_kernel() -> int:
    """What this thread's system calls have read."""
    return int(Path("/proc/thread-self/io").read_text().split()[1])


@contextlib.contextmanager
def around_fuse() -> Iterator[None]:
    """Checks the set-up: the library serves this thread's reads, and does not merely pass them on."""
    before = bytes_through_kernel()
    yield
    assert bytes_through_kernel() - before < MIB // 4, "the reads went through FUSE"
