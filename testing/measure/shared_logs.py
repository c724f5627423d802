"""For `shared-files`: logs that several hosts write and watch, and a checkpoint in one file."""

import hashlib
import os
import random
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from shared_hosts import MAX_WAIT_SECONDS, Case, Hosts, IsOver, beside, now, rate, together
from trials import MIB

RECORD_BYTES, CALL_BYTES = 200, 4 * MIB
APPEND = os.O_WRONLY | os.O_APPEND


def record(host: int, number: int) -> bytes:
    return b"%4d %194d\n" % (host, number)


def watch(interval: float, descriptor: int, is_over: IsOver) -> bytes:
    """Reads what is new at each interval, as `tail -f` does. Returns the hash of all that it has read."""
    digest, position, is_last = hashlib.sha256(), 0, False
    while not is_last:
        is_last = is_over(interval)
        size = os.fstat(descriptor).st_size
        while position < size:
            part = os.read(descriptor, MIB)
            assert part, "a read ends before the size that fstat has given"
            digest.update(part)
            position += len(part)
    return digest.digest()


tail, idle = partial(watch, 0.1), partial(watch, MAX_WAIT_SECONDS)
Watcher = Callable[[int, IsOver], bytes]


def check(path: str, counts: list[int], watched: list[bytes]) -> None:
    """Each host's records are there once, whole and in order, and each watcher has read the same."""
    log, found = Path(path).read_bytes(), [0] * len(counts)
    for start in range(0, len(log), RECORD_BYTES):
        host = int(log[start : start + 4])
        assert log.startswith(record(host, found[host]), start), f"the record at {start} is wrong"
        found[host] += 1
    assert found == counts, f"{counts} records were written, and {found} are there"
    assert set(watched) <= {hashlib.sha256(log).digest()}, "a watcher has read other bytes"


def appends(
    hosts: Hosts, writers: int, flags: int, watchers: slice, their_flags: int, watcher: Watcher
) -> float:
    def write(host: int, meet: Callable[[], object]) -> tuple[int, float]:
        descriptor = os.open(paths[host], flags)
        meet()
        outcome = rate(hosts.seconds, lambda number: os.write(descriptor, record(host, number)))
        os.close(descriptor)
        return outcome

    with hosts.file() as paths:
        with beside(paths[watchers], their_flags, watcher) as watched:
            counts, rates = zip(*together(writers, write), strict=True)
        check(paths[-1], list(counts), watched)
    return sum(rates)


def reopening(hosts: Hosts, events: int, pause: float) -> float:
    """Steps in each second, if each event opens the log, appends and closes it, as TensorBoard does."""

    def step(number: int) -> None:
        time.sleep(pause)
        for event in range(events):
            with open(paths[0], "ab") as log:
                log.write(record(0, number * events + event))

    with hosts.file() as paths:
        count, steps = rate(hosts.seconds, step)
        check(paths[-1], [count * events], [])
    return steps


def logs(hosts: Hosts) -> Iterator[Case]:
    unit, nobody, one = "records/s", slice(0), slice(1, 2)
    for how, flags in ("appender", APPEND), ("writer", os.O_WRONLY):
        lone = partial(appends, hosts, 1, flags)
        yield f"One {how} alone", unit, partial(lone, nobody, os.O_RDONLY, idle)
        yield f"One {how} beside a tailer", unit, partial(lone, one, os.O_RDONLY, tail)
        yield f"One {how} beside an idle one", unit, partial(lone, one, os.O_RDWR | flags & os.O_APPEND, idle)
        for count in hosts.counts:
            readers = slice(1, count)
            yield (
                f"One {how} beside {count - 1} idle readers",
                unit,
                partial(lone, readers, os.O_RDONLY, idle),
            )
    for count in hosts.counts:
        many = partial(appends, hosts, count, APPEND)
        yield f"{count} appenders", unit, partial(many, nobody, os.O_RDONLY, tail)
        yield f"{count} appenders that also tail", unit, partial(many, slice(count), os.O_RDONLY, tail)
    yield "Open, append and close", unit, partial(reopening, hosts, 1, 0)
    yield "A step of 100 ms with 30 such events", "ms", lambda: 1000 / reopening(hosts, 30, 0.1)


def longest_append(hosts: Hosts, their_flags: int, watcher: Watcher) -> float:
    waits = []
    with hosts.file() as paths:
        with beside(paths[1:2], their_flags, watcher) as watched:
            descriptor = os.open(paths[0], APPEND)
            for number in range(100):
                if number == 20:
                    hosts.lab.catena("lab", "pause", hosts.lab.root, "mount-1")
                began = now()
                os.write(descriptor, record(0, number))
                waits.append(now() - began)
                time.sleep(0.05)
            hosts.lab.catena("lab", "resume", hosts.lab.root, "mount-1")
            os.close(descriptor)
        check(paths[-1], [len(waits)], watched)
    return 1000 * max(waits[20:])


def faults(hosts: Hosts) -> Iterator[Case]:
    for who, flags, watcher in (
        ("tailer", os.O_RDONLY, tail),
        ("reader", os.O_RDONLY, idle),
        ("writer", os.O_RDWR, idle),
    ):
        yield (
            f"The longest append beside a frozen {who}",
            "ms",
            partial(longest_append, hosts, flags, watcher),
        )


def checkpoint(hosts: Hosts, count: int, flags: int, layout: str) -> float:
    calls, noise = max(2, hosts.slices_mib * MIB // CALL_BYTES // count), random.randbytes(2 * CALL_BYTES)

    def piece(number: int) -> memoryview:
        start = number * 4099 % CALL_BYTES
        return memoryview(noise)[start : start + CALL_BYTES]

    def place(reader: int, host: int) -> tuple[str, int]:
        return (
            (f"{paths[reader]}.{host}", 0) if layout == "own" else (paths[reader], host * calls * CALL_BYTES)
        )

    def write(host: int, meet: Callable[[], object]) -> tuple[float, float]:
        path, start = place(host, host)
        descriptor = os.open(path, flags | os.O_CREAT)
        meet()
        began = now()
        for call in range(calls):
            os.pwrite(descriptor, piece(host * calls + call), start + call * CALL_BYTES)
        os.fsync(descriptor)
        ended = now()
        meet()
        os.close(descriptor)
        other = (host + 1) % count
        path, start = place(host, other)
        with open(path, "rb") as file:
            file.seek(start)
            assert all(file.read(CALL_BYTES) == bytes(piece(other * calls + call)) for call in range(calls))
        if layout == "own":
            os.unlink(path)
        return began, ended

    with hosts.file() as paths:
        if layout == "sized":
            os.truncate(paths[0], count * calls * CALL_BYTES)
        began, ended = zip(*together(count, write), strict=True)
    return count * calls * CALL_BYTES / MIB / (max(ended) - min(began))


def slices(hosts: Hosts) -> Iterator[Case]:
    for count in hosts.counts:
        for name, flags, layout in [
            ("a file each", os.O_WRONLY, "own"),
            ("one file, O_RDWR, with its size set first", os.O_RDWR, "sized"),
            ("one file, O_RDWR", os.O_RDWR, "growing"),
            ("one file, O_WRONLY", os.O_WRONLY, "growing"),
        ]:
            yield (
                f"A checkpoint from {count} hosts: {name}",
                "MiB/s",
                partial(checkpoint, hosts, count, flags, layout),
            )
