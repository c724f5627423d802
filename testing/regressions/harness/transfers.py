"""Reads and writes through io_uring and through 32-bit system calls."""

import ctypes
import mmap
import os
import struct

import pytest

from .calls import in_process
from .files import PAGE, checked, libc

MAP_FIXED, MAP_32BIT = 0x10, 0x40
READS_OF_32_BITS = {"read": 3, "readv": 145, "pread64": 180, "preadv": 333, "preadv2": 378}
WRITES_OF_32_BITS = {"write": 4, "writev": 146, "pwrite64": 181, "pwritev": 334, "pwritev2": 379}


def address(buffer: mmap.mmap) -> int:
    return ctypes.addressof(ctypes.c_char.from_buffer(buffer))


class Ring:
    """An io_uring for one call at a time. If it `polls`, a thread of the kernel's submits the calls."""

    SETUP, ENTER, REGISTER = 425, 426, 427
    FILES = 2
    READ, WRITE = 22, 23
    REGISTERED_FILE, BY_WORKER = 0x1, 0x10

    def __init__(self, polls: bool = False) -> None:
        parameters = ctypes.create_string_buffer(struct.pack("8xI4xI", 2 * polls, polls), 120)
        self.descriptor = libc.syscall(self.SETUP, 1, parameters)
        if self.descriptor < 0:
            pytest.skip("io_uring is not allowed")
        self._entry = mmap.mmap(self.descriptor, 64, offset=0x10000000)
        self._words = memoryview(mmap.mmap(self.descriptor, PAGE)).cast("i")
        places = (struct.unpack_from("I", parameters, field)[0] // 4 for field in (44, 80, 84, 100))
        self._submitted, self._taken, self._completed, self._completions = places

    @classmethod
    def is_allowed(cls) -> bool:
        return in_process(libc.syscall, cls.SETUP, 1, ctypes.create_string_buffer(120)).result() >= 0

    def call(
        self,
        operation: int,
        descriptor: int,
        start: int,
        length: int,
        offset: int = 0,
        flags: int = 0,
        options: int = 0,
    ) -> int:
        """The count, or minus the error's number. `flags` are those of `pwritev2`."""
        words = self._words
        self._entry[:] = struct.pack(
            "BB2xIqQII32x", operation, options, descriptor, offset, start, length, flags
        )
        words[self._submitted] += 1
        wait_and_wake_poller = 3
        while words[self._completed] == words[self._taken]:
            checked(libc.syscall(self.ENTER, self.descriptor, 1, 1, wait_and_wake_poller, None, 0))
        result = words[self._completions + 4 * (words[self._taken] % 2) + 2]
        words[self._taken] += 1
        return result


def call_with_32_bits(*number_and_arguments: int) -> int:
    """The result, or minus the error's number."""
    code = mmap.mmap(-1, PAGE, mmap.MAP_PRIVATE, mmap.PROT_WRITE | mmap.PROT_EXEC)
    # `mov` to eax, ebx, ecx, edx, esi, edi and ebp.
    registers = zip([0, 3, 1, 2, 6, 7, 5], number_and_arguments, strict=False)
    moves = b"".join(struct.pack("<BI", 0xB8 + register, value) for register, value in registers)
    push_rbx_rbp, int_0x80, pop_and_return = b"\x53\x55", b"\xcd\x80", b"\x5d\x5b\xc3"
    code.write(push_rbx_rbp + moves + int_0x80 + pop_and_return)
    return ctypes.CFUNCTYPE(ctypes.c_int)(address(code))()


def takes_32_bit_calls() -> bool:
    probe = (call_with_32_bits, WRITES_OF_32_BITS["write"], os.memfd_create("probe"), 0, 0)
    return os.uname().machine == "x86_64" and in_process(*probe).outcome() == 0


def require_32_bit_calls() -> None:
    if not takes_32_bit_calls():
        pytest.skip("the kernel takes no 32-bit calls")


def transfer_with_32_bits(
    name: str, descriptor: int, buffer: mmap.mmap, offset: int = 0, flags: int = 0
) -> int:
    """The buffer must have been mapped with `MAP_32BIT`."""
    start, count = address(buffer), len(buffer)
    if "v" in name:
        vector = mmap.mmap(-1, PAGE, mmap.MAP_PRIVATE | MAP_32BIT)
        vector.write(struct.pack("<4I", start, 1, start + 1, count - 1))
        start, count = address(vector), 2
    if not name.startswith("p"):
        os.lseek(descriptor, offset, os.SEEK_SET)
    high, low = divmod(offset, 1 << 32)
    return call_with_32_bits(
        (READS_OF_32_BITS | WRITES_OF_32_BITS)[name], descriptor, start, count, low, high, flags
    )
