"""Two hosts append to one log by every kind of call, beside lookups, truncates, kills, crashes and remounts.

No synced record may be lost, and each record is in the log whole and once, or not at all.
README.md says how to run this for longer, and with other seeds.
"""

import ctypes
import errno
import itertools
import mmap
import os
import random
import signal
import threading
import time
from dataclasses import dataclass

import pytest
from harness import (
    KIB,
    MIB,
    PAGE,
    AsyncIo,
    Killed,
    Lab,
    checked,
    expect,
    in_process,
    in_thread,
    libc,
    read_file,
    wait_until,
    write_file,
)
from harness.transfers import MAP_32BIT, MAP_FIXED, Ring, address, takes_32_bit_calls, transfer_with_32_bits

SEED = int(os.environ.get("CATENA_APPENDS_SEED", "1"))
SECONDS = int(os.environ.get("CATENA_APPENDS_SECONDS", "0"))
FAULTS = ["none", "kill", "crash", "truncate", "kill", "crash", "remount"]
RING_CALLS = ["ring", "ring's worker", "polled ring"]
MEMORIES = ["resident", "inherited", "unread"]
WRITERS, RECORDS_EACH, UNREAD_BYTES, NAME_BYTES = 4, 3, 256 * KIB, 16


class Outcome(ctypes.Structure):
    """What a writer has noted of one record, in memory that outlives it."""

    _fields_ = (("began", ctypes.c_double), ("result", ctypes.c_long), ("is_synced", ctypes.c_bool))


@dataclass
class Record:
    """A stretch of the source's random bytes. Its first bytes name it."""

    start: int
    length: int
    call: str
    memory: str

    def __post_init__(self) -> None:
        self.outcome = Outcome.from_buffer(mmap.mmap(-1, PAGE))


@dataclass
class Writer:
    host: int
    mode: int
    records: list[Record]


def append_once(call: str, descriptor: int, buffer: mmap.mmap, flags: int) -> int:
    """The count, or minus the error's number. Python's own calls would hide an `EINTR`."""
    start, length = address(buffer), len(buffer)
    if call in RING_CALLS:
        options = Ring.BY_WORKER * (call == "ring's worker")
        return Ring(call == "polled ring").call(Ring.WRITE, descriptor, start, length, 0, flags, options)
    if call == "32-bit":
        return transfer_with_32_bits("pwritev2" if flags else "write", descriptor, buffer, 0, flags)
    try:
        if call == "io_submit":
            return AsyncIo(AsyncIo.WRITE, descriptor, buffer, 0, flags).wait(destroys=False)
        if call == "plain" and not flags:
            return checked(libc.write(descriptor, ctypes.c_void_p(start), length))
        size = length // 1000 + 1 if call == "vector" else length
        words = [word for at in range(0, length, size) for word in (start + at, min(size, length - at))]
        vector = (ctypes.c_size_t * len(words))(*words)
        return checked(libc.pwritev2(descriptor, vector, len(words) // 2, ctypes.c_long(0), flags))
    except OSError as error:
        return -error.errno


class Round:
    """One log, its writers, and one fault."""

    def __init__(self, lab: Lab, source: bytes, number: int, request_bytes: int, calls: list[str]) -> None:
        self.lab, self.source, self.number = lab, source, number
        self.random = choices = random.Random(f"{SEED}-{number}")
        self.fault, self.paths = FAULTS[number % len(FAULTS)], lab.paths(f"log-{number}")
        self.emptied_at, starts = 0.0, itertools.count(0, PAGE)
        lengths = [100, 70_000, MIB, request_bytes, request_bytes + 5000, request_bytes + 2 * MIB]

        def record() -> Record:
            return Record(
                next(starts), choices.choice(lengths), choices.choice(calls), choices.choice(MEMORIES)
            )

        def mode() -> int:
            return sum(map(choices.choice, [(os.O_WRONLY, os.O_RDWR), (0, os.O_APPEND), (0, os.O_DIRECT)]))

        self.writers = [
            Writer(index % 2, mode(), [record() for _ in range(RECORDS_EACH)]) for index in range(WRITERS)
        ]
        self.records = [record for writer in self.writers for record in writer.records]

    def bytes_of(self, record: Record) -> memoryview:
        return memoryview(self.source)[record.start : record.start + record.length]

    def buffer_for(self, record: Record) -> mmap.mmap:
        buffer = mmap.mmap(-1, record.length, mmap.MAP_PRIVATE | MAP_32BIT * (record.call == "32-bit"))
        buffer[:] = self.bytes_of(record)
        if record.memory == "unread":
            # Its end comes a page at a time, from a mount that has no faults.
            skipped = max(record.length - UNREAD_BYTES, 0) // PAGE * PAGE
            tail, file = (
                (address(buffer) + skipped, record.length - skipped),
                os.open(self.lab.path(2, "source"), os.O_RDONLY),
            )
            checked(
                libc.mmap(*tail, mmap.PROT_READ, mmap.MAP_PRIVATE | MAP_FIXED, file, record.start + skipped)
            )
            checked(libc.madvise(*tail, mmap.MADV_RANDOM))
        return buffer

    def write(self, writer: Writer, inherited: dict[int, mmap.mmap]) -> None:
        descriptor = os.open(self.paths[writer.host], writer.mode)
        flags = 0 if writer.mode & os.O_APPEND else os.RWF_APPEND
        for record in writer.records:
            buffer, outcome = inherited.get(record.start) or self.buffer_for(record), record.outcome
            outcome.began = time.monotonic()
            results = (append_once(record.call, descriptor, buffer, flags) for _ in range(20))
            outcome.result = next((result for result in results if result != -errno.EINTR), -errno.EINTR)
            os.fsync(descriptor)
            outcome.is_synced = outcome.result == record.length

    def look_up(self, is_over: threading.Event) -> None:
        while not is_over.wait(0.02):
            for path in self.paths[: self.number % 3]:
                os.stat(path)

    def run(self) -> None:
        # Each host's kernel has seen the log longer, so that no offset shows which writes extend it.
        write_file(self.paths[0], b"")
        for size, path in itertools.product([self.random.choice([0, 1 << 30]), 0], self.paths[:2]):
            os.truncate(path, size)
        inherited = {it.start: self.buffer_for(it) for it in self.records if it.memory == "inherited"}
        processes = [in_process(self.write, writer, inherited) for writer in self.writers]
        lookups = in_thread(self.look_up, is_over := threading.Event())
        victim = self.random.randrange(WRITERS)
        self.strike(self.writers[victim], processes[victim].pid)
        for index, process in enumerate(processes):
            outcome = process.outcome(120)
            is_excused = (self.fault == "crash" and getattr(outcome, "errno", None) == errno.EIO) or (
                (self.fault, index) == ("kill", victim) and isinstance(outcome, Killed)
            )
            self.expect(outcome is None or is_excused, f"writer {index} ends with {outcome!r}")
        is_over.set()
        lookups.result()
        self.check(read_file(self.paths[1]))
        os.unlink(self.paths[1])

    def strike(self, writer: Writer, process: int) -> None:
        """Injects the fault during one of the writer's calls."""
        mount, outcome = f"mount-{writer.host}", self.random.choice(writer.records).outcome
        server, deadline = self.lab.pid(mount), time.monotonic() + 60
        while not outcome.began and time.monotonic() < deadline:
            time.sleep(0.0001)
        time.sleep(10 ** self.random.uniform(-4.5, -1.3))
        if self.fault == "kill":
            os.kill(process, signal.SIGKILL)
        elif self.fault == "crash":
            os.kill(server, signal.SIGKILL)
            wait_until(lambda: self.lab.pid(mount) != server, "the mount has a new serving process")
        elif self.fault == "remount":
            self.lab.catena("remount", self.lab.path(writer.host))
        elif self.fault == "truncate":
            os.truncate(self.random.choice(self.paths), 0)
            self.emptied_at = time.monotonic()

    def check(self, log: bytes) -> None:
        absent, offset = {bytes(self.bytes_of(it)[:NAME_BYTES]): it for it in self.records}, 0
        while offset < len(log):
            record = absent.pop(log[offset : offset + NAME_BYTES], None)
            self.expect(record is not None, f"no new record begins at {offset} of {len(log)}")
            self.expect(
                log.startswith(self.bytes_of(record), offset),
                f"{record} is broken, at {offset} of {len(log)}",
            )
            self.expect(
                record.outcome.result not in (-errno.EINTR, -errno.EMSGSIZE),
                f"{record} was refused, and is stored",
            )
            offset += record.length
        for record in absent.values():
            self.expect(
                not record.outcome.is_synced or record.outcome.began < self.emptied_at,
                f"{record} was synced, and is lost",
            )
        for record in self.records:
            allowed = [
                0,
                record.length,
                -errno.EIO * (self.fault == "crash"),
                -errno.EMSGSIZE * (record.call in RING_CALLS),
            ]
            self.expect(record.outcome.result in allowed, f"{record} gives {record.outcome.result}")

    def expect(self, holds: bool, otherwise: str) -> None:
        calls = (
            f"host {writer.host}, mode {writer.mode:#o}: {record} gave {record.outcome.result}"
            for writer in self.writers
            for record in writer.records
        )
        expect(
            holds, "\n".join([f"seed {SEED}, round {self.number}, fault {self.fault}: {otherwise}", *calls])
        )


@pytest.mark.time_limit(240 + SECONDS)
@pytest.mark.parametrize(("request_mib", "rounds"), [(1, 28), (16, 14)])
def test_random_appends_are_whole_or_absent_and_synced_ones_stay(
    lab: Lab, request_mib: int, rounds: int
) -> None:
    calls = [
        "plain",
        "vector",
        "io_submit",
        *RING_CALLS * Ring.is_allowed(),
        *["32-bit"] * takes_32_bit_calls(),
    ]
    lab.up(f"--flag=mount=--max-request-kib={request_mib * KIB}", mounts=3)
    write_file(lab.path(2, "source"), source := random.Random(SEED).randbytes((request_mib + 3) * MIB))
    deadline = time.monotonic() + SECONDS
    for number in itertools.takewhile(
        lambda it: it < rounds or time.monotonic() < deadline, itertools.count()
    ):
        Round(lab, source, number, request_mib * MIB, calls).run()
