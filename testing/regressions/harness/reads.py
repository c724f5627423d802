"""The ways to read a file that go by the size which the kernel remembers."""

import ctypes
import errno
import os
import struct
from pathlib import Path

from .calls import in_thread
from .files import PAGE, AsyncIo, Mapping, checked, libc


def remembered_size(descriptor: int) -> int:
    """Asks only the kernel."""
    empty_path_and_do_not_sync, size_wanted, size_offset = 0x5000, 0x200, 40
    status = ctypes.create_string_buffer(256)
    checked(libc.statx(descriptor, b"", empty_path_and_do_not_sync, size_wanted, status))
    return struct.unpack_from("Q", status, size_offset)[0]


class Reader:
    """Reads one open file in each of the `WAYS`. None makes a `stat`, which would correct the size."""

    WAYS = ("io_submit", "copy_file_range", "sendfile", "splice", "load")

    def __init__(self, path: Path) -> None:
        self.descriptor = os.open(path, os.O_RDONLY)
        self._direct = os.open(path, os.O_RDONLY | os.O_DIRECT)
        self._copy = os.open(f"{path}.{os.urandom(4).hex()}", os.O_RDWR | os.O_CREAT)
        self._pipe = os.pipe()

    def read(self, way: str, offset: int, length: int) -> bytes:
        """Reads a few pages at most."""
        return getattr(self, f"_by_{way}")(offset, length)

    def _by_pread(self, offset: int, length: int) -> bytes:
        return os.pread(self.descriptor, length, offset)

    def _by_io_submit(self, offset: int, length: int) -> bytes:
        read = AsyncIo.read(self._direct, length, offset)
        count = read.wait(destroys=False)
        in_thread(libc.syscall, read.DESTROY, read.context)
        return read.buffer[:count]

    def _by_copy_file_range(self, offset: int, length: int) -> bytes:
        return os.pread(self._copy, os.copy_file_range(self.descriptor, self._copy, length, offset, 0), 0)

    def _by_sendfile(self, offset: int, length: int) -> bytes:
        return os.read(self._pipe[0], os.sendfile(self._pipe[1], self.descriptor, offset, length))

    def _by_splice(self, offset: int, length: int) -> bytes:
        return os.read(self._pipe[0], os.splice(self.descriptor, self._pipe[1], length, offset))

    def _by_load(self, offset: int, length: int) -> bytes:
        """Gives nothing where a load would get SIGBUS, and zeros for the rest of the last page."""
        mapping = Mapping(self.descriptor, offset % PAGE + length, offset // PAGE * PAGE, writable=False)
        try:
            return mapping.try_load(offset % PAGE, length)
        except OSError as error:
            assert error.errno == errno.EFAULT
            return b""
        finally:
            mapping.unmap()
