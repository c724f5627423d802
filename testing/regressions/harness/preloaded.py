"""The library of `catena run`, loaded into the test's own process so that a test can call it step by step."""

import contextlib
import ctypes
import os
from collections.abc import Iterator
from pathlib import Path

from .files import MIB, checked
from .lab import Lab


class Preloaded:
    """Its `read` and `pread` are those that a program under `catena run` gets."""

    def __init__(self, lab: Lab) -> None:
        self.calls = ctypes.CDLL(lab.catena("run", "--print-library").stdout.strip(), use_errno=True)
        self.calls.read.argtypes = [ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t]
        self.calls.pread.argtypes = [*self.calls.read.argtypes, ctypes.c_int64]
        self.calls.read.restype = self.calls.pread.restype = ctypes.c_ssize_t

    def read(self, descriptor: int, length: int) -> bytes:
        buffer = ctypes.create_string_buffer(length)
        return ctypes.string_at(buffer, checked(self.calls.read(descriptor, buffer, length)))

    def pread(self, descriptor: int, length: int, offset: int) -> bytes:
        buffer = ctypes.create_string_buffer(length)
        return ctypes.string_at(buffer, checked(self.calls.pread(descriptor, buffer, length, offset)))

    def open(self, path: Path, flags: int = 0) -> int:
        """Also reads enough for the library to take this thread's further reads."""
        descriptor = os.open(path, os.O_RDONLY | flags)
        for _ in range(64):
            self.pread(descriptor, 1, 0)
        return descriptor


def bytes_through_kernel() -> int:
    """What this thread's system calls have read."""
    return int(Path("/proc/thread-self/io").read_text().split()[1])


@contextlib.contextmanager
def around_fuse() -> Iterator[None]:
    """Checks the set-up: the library serves this thread's reads, and does not merely pass them on."""
    before = bytes_through_kernel()
    yield
    assert bytes_through_kernel() - before < MIB // 4, "the reads went through FUSE"
