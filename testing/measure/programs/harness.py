"""What the programs share: their directories, a stopwatch that also counts bytes, and ranks."""

import contextlib
import dataclasses
import multiprocessing
import pathlib
import subprocess
import time

MIB = 1 << 20
# No program should take this long, so a call that hangs fails the run.
LIMIT_SECONDS = 1800
QUIET = subprocess.DEVNULL


@dataclasses.dataclass
class Place:
    """One empty directory as two mounts show it, and an empty directory on the local disk."""

    written: pathlib.Path
    read: pathlib.Path
    local: pathlib.Path
    scale: float
    # A fraction of the full rate of DLIO's workloads, or None for the heaviest that the local disk sustains.
    dlio_load: float | None
    # The `catena` binary, if the data is to be read from a snapshot.
    catena: pathlib.Path | None = None
    # Whether to read that snapshot through a bind mount, as a container would.
    binds: bool = False

    @contextlib.contextmanager
    def published(self):
        """Gives the directory from which to read what has been written."""
        with contextlib.ExitStack() as undo:
            read = self.read
            if self.catena:
                subprocess.run(
                    [self.catena, "snapshot", "create", self.written, "data"], check=True, stdout=QUIET
                )
                undo.callback(
                    subprocess.run, [self.catena, "snapshot", "delete", self.written, "data"], stdout=QUIET
                )
                read = read / ".snapshots" / "data"
            if self.binds:
                bound = self.local / "bound"
                bound.mkdir()
                subprocess.run(["mount", "--bind", read, bound], check=True)
                undo.callback(subprocess.run, ["umount", "--lazy", bound])
                read = bound
            yield read

    def scaled(self, amount):
        return max(1, int(amount * self.scale))


@dataclasses.dataclass
class Cost:
    seconds: float = 0
    # Received by the whole machine, so it means little while anything else uses the network.
    fetched_mib: float = 0


def received_mib():
    with open("/proc/net/netstat") as file:
        names, values = (line.split() for line in file if line.startswith("IpExt:"))
    return int(values[names.index("InOctets")]) / MIB


@contextlib.contextmanager
def measured():
    cost, began, received = Cost(), time.monotonic(), received_mib()
    yield cost
    cost.seconds, cost.fetched_mib = time.monotonic() - began, received_mib() - received


def require(condition, failure):
    if not condition:
        raise SystemExit(f"wrong result: {failure}")


def on_ranks(count, work):
    """Runs `work(rank)` in `count` processes from a common start, and returns their cost."""
    fork = multiprocessing.get_context("fork")
    start = fork.Barrier(count + 1)
    ranks = [fork.Process(target=lambda rank=rank: (start.wait(), work(rank))) for rank in range(count)]
    for rank in ranks:
        rank.start()
    with measured() as cost:
        start.wait()
        for rank in ranks:
            rank.join(LIMIT_SECONDS)
    for rank in ranks:
        rank.kill()
    require(all(rank.exitcode == 0 for rank in ranks), "a rank failed")
    return cost
