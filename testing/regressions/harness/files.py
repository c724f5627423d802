"""System calls that Python lacks, or makes while holding the lock that its other threads need."""

import ctypes
import errno
import mmap
import os
import struct
import tempfile
from ctypes import c_int, c_long, c_size_t, c_ssize_t, c_void_p

import pytest

KIB, MIB = 1 << 10, 1 << 20
PAGE, CHUNK = mmap.PAGESIZE, 4 * MIB
MS_SYNC = 4

libc = ctypes.CDLL(None, use_errno=True)
libc.syscall.restype = libc.mmap.restype = c_long
libc.mmap.argtypes = [c_void_p, c_size_t, c_int, c_int, c_int, c_long]
libc.munmap.argtypes = [c_void_p, c_size_t]
libc.msync.argtypes = libc.madvise.argtypes = libc.mprotect.argtypes = [c_void_p, c_size_t, c_int]
libc.memcpy.argtypes = [c_void_p, c_void_p, c_size_t]
libc.pread.restype = libc.pwrite.restype = c_ssize_t
libc.pread.argtypes = libc.pwrite.argtypes = [c_int, c_void_p, c_size_t, c_long]
libc.fallocate.argtypes = [c_int, c_int, c_long, c_long]


def checked(result):
    """The result of a call to `libc`, or its `OSError`."""
    if result == -1:
        number = ctypes.get_errno()
        raise OSError(number, os.strerror(number))
    return result


def write_file(path, data, offset=None):
    """Writes, syncs and closes. With an offset, the rest of the file is kept."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | (os.O_TRUNC if offset is None else 0), 0o666)
    try:
        assert os.pwrite(descriptor, data, offset or 0) == len(data), "a short write"
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def overwrite(path: os.PathLike[str], data: bytes, offset: int) -> bool:
    """As `write_file`, beside another host's mapping. Returns whether the first sync reported lost stores."""
    descriptor, has_reported = os.open(path, os.O_WRONLY), False
    try:
        assert os.pwrite(descriptor, data, offset) == len(data), "a short write"
        try:
            os.fsync(descriptor)
        except OSError as error:
            assert error.errno == errno.EIO, error
            has_reported = True
            os.fsync(descriptor)
    finally:
        os.close(descriptor)
    return has_reported


def read_file(path, offset=0, length=-1):
    with open(path, "rb", buffering=0) as file:
        file.seek(offset)
        return file.read(length)


class Mapping:
    """A shared mapping. Unlike with `mmap.mmap`, other threads run during a page fault, and no descriptor is
    duplicated. An access that may give SIGBUS belongs in `in_process`."""

    def __init__(self, descriptor, length, offset=0, writable=True):
        if tuple(map(int, os.uname().release.split(".")[:2])) < (6, 6):
            pytest.skip("shared mappings need Linux 6.6")
        protection = mmap.PROT_READ | (mmap.PROT_WRITE if writable else 0)
        self.address = checked(libc.mmap(None, length, protection, mmap.MAP_SHARED, descriptor, offset))
        self.length = length

    def load(self, offset, length):
        buffer = ctypes.create_string_buffer(length)
        libc.memcpy(buffer, self.address + offset, length)
        return buffer.raw

    def try_load(self, offset, length):
        """Loads up to a page, and raises `OSError` where `load` would get SIGBUS."""
        with tempfile.TemporaryFile(buffering=0) as copy:
            checked(libc.pwrite(copy.fileno(), self.address + offset, length, 0))
            return copy.read()

    def store(self, offset, data):
        libc.memcpy(self.address + offset, data, len(data))

    def store_doomed(self, offset: int, data: bytes) -> None:
        """A store that the mount is to drop. If its page is written back between the fault and the
        instruction, the mount drops it already then, and `store` would rightly get SIGBUS."""
        with tempfile.TemporaryFile(buffering=0) as copy:
            copy.write(data)
            count = libc.pread(copy.fileno(), self.address + offset, len(data), 0)
            assert count >= 0 or ctypes.get_errno() == errno.EFAULT

    def advise(self, advice):
        checked(libc.madvise(self.address, self.length, advice))

    def sync(self):
        checked(libc.msync(self.address, self.length, MS_SYNC))

    def unmap(self):
        checked(libc.munmap(self.address, self.length))


class AsyncIo:
    """One read or write through `io_submit`."""

    SETUP, DESTROY, GET_EVENTS, SUBMIT = (
        (206, 207, 208, 209) if os.uname().machine == "x86_64" else (0, 1, 4, 2)
    )
    READ, WRITE = 0, 1

    def __init__(self, operation, descriptor, buffer, offset, flags=0):
        self.buffer, self.context = buffer, c_long()
        checked(libc.syscall(self.SETUP, 1, ctypes.byref(self.context)))
        address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
        block = struct.pack(
            "QIIHhIQQq16x", 0, 0, flags, operation, 0, descriptor, address, len(buffer), offset
        )
        checked(libc.syscall(self.SUBMIT, self.context, c_long(1), ctypes.byref(ctypes.c_char_p(block))))

    @classmethod
    def read(cls, descriptor, length, offset):
        """The bytes arrive in `buffer`."""
        return cls(cls.READ, descriptor, mmap.mmap(-1, length), offset)

    @classmethod
    def write(cls, descriptor, data, offset, flags=0):
        buffer = mmap.mmap(-1, len(data))
        buffer[:] = data
        return cls(cls.WRITE, descriptor, buffer, offset, flags)

    def wait(self, destroys=True):
        """How many bytes it read or wrote. Destroying its context can take 50 ms, and may be left to exit."""
        event = ctypes.create_string_buffer(32)
        checked(libc.syscall(self.GET_EVENTS, self.context, c_long(1), c_long(1), event, None))
        if destroys:
            libc.syscall(self.DESTROY, self.context)
        count = struct.unpack("QQqq", event.raw)[2]
        if count < 0:
            raise OSError(-count, os.strerror(-count))
        return count
