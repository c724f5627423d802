"""Pins that the kernel leaves a FUSE server no way to tell a ring's `RWF_NOAPPEND` write from an append.

The test is the server, so it sees every request. If it fails on a newer kernel, the limit may have gone.
"""

import ctypes
import errno
import mmap
import os
import queue
import select
import struct
from pathlib import Path

import pytest
from harness import PAGE, Lab, attempt, checked, expect, in_thread, libc, wait_until

RWF_NOAPPEND = 0x20
IO_URING_SETUP, IO_URING_ENTER, IORING_OFF_SQES, IORING_OP_WRITE = 425, 426, 0x10000000, 23
GETATTR, OPEN, WRITE, INIT = 3, 14, 16, 26
FOPEN_DIRECT_IO, FOPEN_PARALLEL_DIRECT_WRITES = 1, 1 << 6
SIZE = 4
REPLIES = {
    INIT: struct.pack("4I2HI40x", 7, 38, 0, 0, 0, 0, PAGE),
    GETATTR: struct.pack("16xQQ44xII20x", 1, SIZE, 0o100600, 1),
    OPEN: struct.pack("QI4x", 1, FOPEN_DIRECT_IO | FOPEN_PARALLEL_DIRECT_WRITES),
}


class Server:
    """Serves one file, and leaves the answers to its writes to the test."""

    def __init__(self, path: Path) -> None:
        self.device, self.writes = os.open("/dev/fuse", os.O_RDWR), queue.Queue[bytes]()
        self.opcodes: list[int] = []
        path.touch()
        options = f"fd={self.device},rootmode=100000,user_id=0,group_id=0"
        checked(libc.mount(b"toy", bytes(path), b"fuse", 0, options.encode()))
        in_thread(self.serve)
        self.descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
        os.fstat(self.descriptor)
        # The kernel stops asking for `poll` and for extended attributes once each has been refused.
        select.select([], [self.descriptor], [])
        attempt(os.getxattr, self.descriptor, "user.any")

    def serve(self) -> None:
        while True:
            request = os.read(self.device, 1 << 17)
            self.opcodes.append(opcode := struct.unpack_from("4xI", request)[0])
            if opcode == WRITE:
                self.writes.put(request)
            else:
                self.answer(request, 0 if opcode in REPLIES else errno.ENOSYS, REPLIES.get(opcode, b""))

    def answer(self, request: bytes, error: int, body: bytes = b"") -> None:
        os.write(self.device, struct.pack("Ii", 16 + len(body), -error) + request[8:16] + body)

    def observe_write(self, flags: int, outcome: int) -> dict[str, object]:
        """All that a server can learn of a write at the size, whose entry is reused after submission."""
        parameters, data = ctypes.create_string_buffer(120), ctypes.create_string_buffer(b"ab")
        ring = checked(libc.syscall(IO_URING_SETUP, 1, parameters))
        tail, completions = (struct.unpack_from("I", parameters, position)[0] for position in (44, 100))
        queues, entry = mmap.mmap(ring, PAGE), mmap.mmap(ring, 64, offset=IORING_OFF_SQES)
        write = IORING_OP_WRITE, self.descriptor, SIZE, ctypes.addressof(data), 2, flags
        struct.pack_into("B3xIQQII", entry, 0, *write)
        struct.pack_into("I", queues, tail, 1)
        self.opcodes.clear()
        checked(libc.syscall(IO_URING_ENTER, ring, 1, 0, 0, None, 0))
        entry[:] = bytes(64)
        request = self.writes.get(timeout=30)
        worker = Path("/proc", str(struct.unpack_from("I", request, 32)[0]))
        wait_until(lambda: (worker / "wchan").read_text() != "0", "the worker sleeps")
        seen = {
            "request, but for its number and its thread": request[:8] + request[16:32] + request[36:],
            "ring": queues[:] + entry[:],
            "descriptor": Path(f"/proc/self/fdinfo/{self.descriptor}").read_text(),
            "state of the ring": Path(f"/proc/self/fdinfo/{ring}").read_text().partition("SqMask")[2],
            "stack": (worker / "stack").read_text(),
        }
        self.answer(request, max(-outcome, 0), struct.pack("I4x", outcome) if outcome >= 0 else b"")
        in_thread(libc.syscall, IO_URING_ENTER, ring, 0, 1, 1, None, 0).result()
        expect(self.opcodes.count(WRITE) == 1, f"the kernel has sent the requests {self.opcodes}")
        seen["requests"] = self.opcodes.copy()
        assert struct.unpack_from("8xi", queues, completions)[0] in (outcome, outcome or -errno.EAGAIN)
        os.fstat(self.descriptor)
        return seen


def test_the_kernel_neither_marks_nor_repeats_a_rings_noappend_write_at_the_size(lab: Lab) -> None:
    if isinstance(attempt(os.pwritev, os.memfd_create("probe"), [b"X"], 0, RWF_NOAPPEND), OSError):
        pytest.skip("the kernel has no RWF_NOAPPEND")
    if libc.syscall(IO_URING_SETUP, 1, ctypes.create_string_buffer(120)) < 0:
        pytest.skip("io_uring is not allowed")
    server = Server(lab.scratch / "file")
    # If any answer made the kernel send the write again, its offset at a new size would show its kind.
    for outcome in 2, 1, 0, -errno.EINTR, -errno.EAGAIN, -errno.ESTALE, -errno.EOPNOTSUPP:
        append, overwrite = (server.observe_write(flags, outcome) for flags in (0, RWF_NOAPPEND))
        expect(append == overwrite, f"an append shows as {append}, and the other write as {overwrite}")
