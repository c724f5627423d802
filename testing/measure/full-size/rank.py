"""One rank of one task: its checked calls, and the record of how long they took."""

import os
import random
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar

import contents
from barrier import Barrier

CALL_BYTES = 8 * contents.MIB
T = TypeVar("T")


@dataclass
class Record:
    """`phases` has each phase's name, when it began, and how long this rank took over it."""

    phases: list[tuple[str, float, float]] = field(default_factory=list)
    calls: defaultdict[str, list[float]] = field(default_factory=lambda: defaultdict(list))
    failures: list[str] = field(default_factory=list)


class Rank:
    def __init__(self, number: int, count: int, mount: Path, name: str, barrier: Barrier) -> None:
        self.number, self.count, self.mount, self.barrier = number, count, mount, barrier
        self.name = name
        self.random = random.Random(f"{name} {number}")
        self.record = Record()
        self.began = self.last_met = barrier.meet()[1]

    def add_up(self, number: int) -> int:
        total, self.last_met = self.barrier.meet(number)
        return total

    @contextmanager
    def phase(self, name: str) -> Iterator[None]:
        """An error or a wrong answer ends this rank's part in the phase. All ranks meet after it."""
        try:
            yield
        except (OSError, ValueError) as error:
            self.record.failures.append(f"rank {self.number}, {name}: {error}")
        self.record.phases.append((name, self.last_met, round(time.time() - self.last_met, 3)))
        self.add_up(0)

    def timed(self, name: str, call: Callable[..., T], *arguments: object) -> T:
        began = time.monotonic()
        try:
            return call(*arguments)
        finally:
            self.record.calls[name].append(round(time.monotonic() - began, 4))

    @contextmanager
    def opened(self, path: str, flags: int) -> Iterator[int]:
        name = "create" if flags & os.O_CREAT else "open"
        descriptor = self.timed(name, os.open, self.mount / path, flags, 0o644)
        try:
            yield descriptor
        finally:
            self.timed("close", os.close, descriptor)

    def write(self, descriptor: int, key: str, offset: int, length: int) -> None:
        for start in range(offset, offset + length, CALL_BYTES):
            blocks = list(contents.blocks(key, start, min(CALL_BYTES, offset + length - start)))
            if self.timed("write", os.pwritev, descriptor, blocks, start) != sum(map(len, blocks)):
                raise ValueError(f"a short write to {key} at {start}")

    def check(self, descriptor: int, key: str, offset: int, length: int) -> None:
        for start in range(offset, offset + length, CALL_BYTES):
            wanted = min(CALL_BYTES, offset + length - start)
            data = self.timed("read", os.pread, descriptor, wanted, start)
            if not contents.matches(data, key, start, wanted):
                raise ValueError(f"wrong bytes in {key} at {start}")

    def ticks(self, seconds: float, every: float) -> Iterator[int]:
        """Counts at a steady pace, out of step with the other ranks. Ticks that are missed are skipped."""
        due, end, number = self.last_met + self.random.uniform(0, every), self.last_met + seconds, 0
        while due < end:
            time.sleep(max(0, due - time.time()))
            yield number
            due, number = max(due + every, time.time()), number + 1
