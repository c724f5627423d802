"""Three hosts change one file at once, at random, and some of the callers are killed.

After each round every way to read must agree with `pread` on every host. During a round, which then has no
truncate, bytes that `pread` has returned must not lie past the end. A seed fixes the calls, but not their
timing. `CATENA_READS_SEED` and `CATENA_READS_ROUNDS` choose a longer run.
"""

import contextlib
import os
import random
import signal
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import pytest
from harness import (
    PAGE,
    AsyncIo,
    Killed,
    Lab,
    checked,
    eventually,
    expect,
    in_process,
    libc,
    read_file,
    summary,
    write_file,
)
from harness.reads import Reader, remembered_size

HOSTS, ROUNDS = 3, int(os.environ.get("CATENA_READS_ROUNDS", "60"))
SEEDS = [int(seed) for seed in os.environ.get("CATENA_READS_SEED", "1 2").split()]
ZERO_RANGE, PUNCH_HOLE = 0x10, 3


def write_asynchronously(file: int, data: bytes, offset: int) -> None:
    with contextlib.suppress(InterruptedError):  # An ambiguous write is refused, and changes nothing.
        AsyncIo.write(file, data, offset).wait(destroys=False)


def write_beside_a_truncate(file: int, data: bytes, _: int) -> None:
    write = AsyncIo.write(file, data, 0)
    os.ftruncate(file, 0)
    with contextlib.suppress(InterruptedError):
        write.wait(destroys=False)


# The flags with which each call's file is opened, and the call.
GROWING: dict[str, tuple[int, Callable[[int, bytes, int], object]]] = {
    "append": (os.O_APPEND, lambda file, data, _: os.write(file, data)),
    "synced append": (os.O_APPEND | os.O_DSYNC, lambda file, data, _: os.write(file, data)),
    "RWF_APPEND": (0, lambda file, data, _: os.pwritev(file, [data], 0, os.RWF_APPEND)),
    "pwrite": (0, os.pwrite),
    "io_submit": (os.O_DIRECT, write_asynchronously),
    "ZERO_RANGE": (0, lambda file, data, at: libc.fallocate(file, ZERO_RANGE, at, len(data))),
    "punch": (0, lambda file, data, at: libc.fallocate(file, PUNCH_HOLE, at, len(data))),
}
CALLS = GROWING | {
    "ftruncate": (0, lambda file, _, offset: os.ftruncate(file, offset)),
    "io_submit and ftruncate": (os.O_DIRECT, write_beside_a_truncate),
}


@dataclass
class Change:
    host: int
    call: str
    offset: int
    length: int
    delay: float
    killed_after: float | None

    @classmethod
    def choose(cls, chance: random.Random, calls: list[str], size: int) -> "Change":
        offset = max(0, size + chance.randrange(-3 * PAGE, 2 * PAGE))
        killed_after = chance.uniform(0, 0.02) if chance.random() < 0.25 else None
        length, delay = chance.randrange(1, 2 * PAGE), chance.uniform(0, 0.003)
        return cls(chance.randrange(HOSTS), chance.choice(calls), offset, length, delay, killed_after)

    def make(self, path: Path, is_ready: int, may_begin: int) -> None:
        flags, call = CALLS[self.call]
        file = os.open(path, os.O_WRONLY | flags)
        os.write(is_ready, b"x")
        os.read(may_begin, 1)
        time.sleep(self.delay)
        if self.killed_after is not None:
            signal.signal(signal.SIGALRM, signal.SIG_DFL)
            signal.setitimer(signal.ITIMER_REAL, self.killed_after)
        checked(call(file, os.urandom(self.length), self.offset))
        os.close(os.open(path, os.O_PATH))


def check_growing(reader: Reader, way: str, old_size: int) -> None:
    if added := reader.read("pread", old_size, 16 * PAGE):
        last = old_size + len(added) - 1
        expect(reader.read(way, last, 1), f"pread has returned byte {last}, and {way} then ends before it")


def check_at_rest(reader: Reader, ways: list[str], whole: bytes, what: str) -> None:
    offset = max(0, len(whole) - 2 * PAGE)
    for way in [*ways, "pread"]:
        length = len(whole) - offset if way == "load" else 4 * PAGE
        found = reader.read(way, offset, length) if length else b""
        expect(found == whole[offset:], f"{way} gives {summary(found)} from {offset} of {len(whole)} {what}")


@pytest.mark.time_limit(240 + ROUNDS)
@pytest.mark.parametrize("seed", SEEDS)
def test_every_way_to_read_agrees_with_pread(lab: Lab, seed: int) -> None:
    lab.up(mounts=HOSTS + 1)
    chance, (*paths, witness), size = random.Random(seed), lab.paths("file"), 0
    write_file(witness, b"")
    readers, ready, begin = [Reader(path) for path in paths], os.pipe(), os.pipe()
    for number in range(ROUNDS):
        calls = chance.choice([GROWING, CALLS])
        changes = [Change.choose(chance, list(calls), size) for _ in range(chance.randrange(2, 5))]
        ways = chance.sample(Reader.WAYS, len(Reader.WAYS))
        watcher = chance.choice([*readers, None, None]) if calls is GROWING else None
        callers = [in_process(it.make, paths[it.host], ready[1], begin[0]) for it in changes]
        os.write(begin[1], b"".join(os.read(ready[0], 1) for _ in callers))
        while watcher and not all(caller.has_ended() for caller in callers):
            check_growing(watcher, ways[0], size)
        outcomes = [caller.outcome(60) for caller in callers]
        assert all(it is None or isinstance(it, Killed) for it in outcomes), f"{changes} give {outcomes}"
        size = len(whole := read_file(witness))
        for host, reader in enumerate(readers):
            if any(outcomes):
                # A killed call has promised nothing, so its growth is announced in the background.
                eventually(lambda it=reader, size=size: remembered_size(it.descriptor) >= size, 15)
            check_at_rest(reader, ways, whole, f"on host {host}, in round {number}, after {changes}")
