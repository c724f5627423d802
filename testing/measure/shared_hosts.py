"""For `shared-files`: a lab's mounts, and processes that use them at the same time."""

import contextlib
import itertools
import multiprocessing
import os
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

from trials import Lab

# Its name, its unit, and what measures it. Only in "ms" is less better.
Case = tuple[str, str, Callable[[], float]]
# Returns once the measurement is over or the given time has passed, and says which.
IsOver = Callable[[float], bool]
MAX_WAIT_SECONDS = 300
NUMBERS = itertools.count()
now = time.monotonic


@dataclass
class Hosts:
    lab: Lab
    seconds: float
    counts: list[int]
    slices_mib: int

    @contextlib.contextmanager
    def file(self, contents: bytes = b"") -> Iterator[list[str]]:
        """A new file, by its path on each host."""
        name = f"file-{next(NUMBERS)}"
        paths = [f"{mount}/{name}" for mount in self.lab.mounts]
        with open(paths[0], "wb") as file:
            file.write(contents)
        yield paths
        os.unlink(paths[0])


def spawn(function: Callable[[], Any]) -> Callable[[], Any]:
    """Runs it in a process of its own. Returns a function that waits for its result."""
    near, far = multiprocessing.Pipe(False)
    process = multiprocessing.get_context("fork").Process(target=lambda: far.send(function()), daemon=True)
    process.start()
    far.close()

    def result() -> Any:
        assert near.poll(MAX_WAIT_SECONDS), "a host hangs"
        value = near.recv()
        process.join()
        return value

    return result


def together(count: int, work: Callable[[int, Callable[[], object]], Any]) -> list[Any]:
    """Calls `work(host, meet)` for each host. `meet` waits for all the others."""
    barrier = multiprocessing.Barrier(count, timeout=MAX_WAIT_SECONDS)
    results = [spawn(lambda host=host: work(host, barrier.wait)) for host in range(count)]
    return [result() for result in results]


@contextlib.contextmanager
def beside(paths: Sequence[str], flags: int, work: Callable[[int, IsOver], Any]) -> Iterator[list[Any]]:
    """Other hosts have the file open, and run `work` on it. The list gets their results at the end."""

    def run(path: str) -> Any:
        descriptor = os.open(path, flags)
        opened.wait()
        return work(descriptor, over.wait)

    opened, over = multiprocessing.Barrier(len(paths) + 1, timeout=MAX_WAIT_SECONDS), multiprocessing.Event()
    waits = [spawn(lambda path=path: run(path)) for path in paths]
    results: list[Any] = []
    opened.wait()
    yield results
    over.set()
    results.extend(wait() for wait in waits)


def rate(seconds: float, call: Callable[[int], object]) -> tuple[int, float]:
    """Repeats the call with its number. Returns the count, and the calls each second."""
    began, count = now(), 0
    while now() - began < seconds:
        call(count)
        count += 1
    return count, count / (now() - began)
