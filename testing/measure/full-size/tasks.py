"""What the ranks can do. A task's keyword arguments are its settings on the command line."""

import os
import time
import zlib
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import contents
import plain_tcp
from contents import MIB, RECORD_BYTES
from rank import Rank

CHUNK_BYTES = 4 * MIB
SHARD_BYTES = 32 * MIB
SHARDS = 480


def prepare(rank: Rank, shards: int = SHARDS) -> None:
    """Writes the corpus."""
    with rank.phase("write"):
        for shard in range(rank.number, shards, rank.count):
            (rank.mount / "corpus").mkdir(exist_ok=True)
            with rank.opened(f"corpus/{shard}", os.O_WRONLY | os.O_CREAT) as file:
                rank.write(file, f"corpus/{shard}", 0, SHARD_BYTES)


def read_sample(rank: Rank, shards: int, length: int) -> None:
    path = f"corpus/{rank.random.randrange(shards)}"
    with rank.opened(path, os.O_RDONLY) as file:
        rank.check(file, path, rank.random.randint(0, SHARD_BYTES - length), length)


def train(rank: Rank, seconds: float = 30, compute: float = 0, batch: int = 1, shards: int = SHARDS) -> None:
    """In lock step, reads samples of 1 to 8 MiB while it computes for so many seconds."""
    while rank.last_met - rank.began < seconds:
        with rank.phase("step"):
            for _ in range(batch):
                read_sample(rank, shards, rank.random.randint(MIB, 8 * MIB))
            time.sleep(max(0, rank.last_met + compute - time.time()))


def probe(rank: Rank, seconds: float = 30, every: float = 6, shards: int = SHARDS) -> None:
    """A bystander's small reads, which show the stalls."""
    with rank.phase("probe"):
        for _ in rank.ticks(seconds, every):
            read_sample(rank, shards, 16 << 10)


def checkpoint(rank: Rank, mib: int = 4, delay: float = 0) -> None:
    """Saves a file for each rank, publishes their directory, restores from it, and deletes it."""
    size, draft, final = mib * MIB + 1234, rank.mount / f"{rank.name}.draft", rank.mount / rank.name
    time.sleep(delay)
    rank.add_up(0)
    with rank.phase("save"):
        rank.timed("makedirs", os.makedirs, draft, 0o755, True)
        with rank.opened(f"{draft}/{rank.number}.part", os.O_WRONLY | os.O_CREAT | os.O_EXCL) as file:
            rank.write(file, f"{rank.name} {rank.number}", 0, size)
            rank.timed("fsync", os.fsync, file)
        rank.timed("rename", os.rename, draft / f"{rank.number}.part", draft / str(rank.number))
    with rank.phase("publish"):
        if rank.number == 0:
            draft.rename(final)
    other = (rank.number + 1) % rank.count
    with rank.phase("restore"), rank.opened(f"{final}/{other}", os.O_RDONLY) as file:
        check_size(file, size)
        rank.check(file, f"{rank.name} {other}", 0, size)
    with rank.phase("delete"):
        rank.timed("unlink", os.unlink, final / str(rank.number))


def slices(rank: Rank, mib: int = 4, rdwr: bool = False, sized: bool = False) -> None:
    """The same checkpoint in one file, whose size may be set first."""
    size, path = mib * MIB, rank.mount / rank.name
    with rank.phase("create"):
        if rank.number == 0:
            path.touch()
            os.truncate(path, size * rank.count if sized else 0)
    with rank.phase("save"), rank.opened(rank.name, os.O_RDWR if rdwr else os.O_WRONLY) as file:
        rank.write(file, rank.name, rank.number * size, size)
        rank.timed("fsync", os.fsync, file)
    with rank.phase("restore"), rank.opened(rank.name, os.O_RDONLY) as file:
        check_size(file, size * rank.count)
        rank.check(file, rank.name, (rank.number + 1) % rank.count * size, size)
    with rank.phase("delete"):
        if rank.number == 0:
            path.unlink()


def check_size(file: int, expected: int) -> None:
    if (size := os.fstat(file).st_size) != expected:
        raise ValueError(f"a size of {size}, and not {expected}")


def log(rank: Rank, seconds: float = 30, every: float = 1, tailers: int = 0) -> None:
    """All append to one log, and some also tail it. The time until a record is read is the call `seen`."""
    path, appended, tail = rank.mount / rank.name, 0, Tail(rank)
    is_tailer = rank.number < tailers
    with rank.phase("create"), rank.opened(rank.name, os.O_WRONLY | os.O_CREAT):
        pass
    with ThreadPoolExecutor() as pool:
        tailing = pool.submit(tail.follow) if is_tailer else None
        with rank.phase("append"), rank.opened(rank.name, os.O_WRONLY | os.O_APPEND) as file:
            for number in rank.ticks(seconds, every):
                rank.timed("append", os.write, file, contents.record(rank.number, number, time.time()))
                appended += 1
        tail.is_complete = True
    records, checksum = rank.add_up(appended), 0
    with rank.phase("verify"):
        if rank.number == 0:
            checksum = verify_log(path.read_bytes(), records)
    checksum = rank.add_up(checksum)
    with rank.phase("compare"):
        if tailing and tailing.result() != checksum:
            raise ValueError("the tail differs from the log")


class Tail:
    """Reads a log ten times a second, as `tail -f` does, until it is complete."""

    def __init__(self, rank: Rank) -> None:
        self.rank, self.is_complete = rank, False

    def follow(self) -> int:
        """Returns the checksum of all that it has read."""
        checksum, position = 0, 0
        with self.rank.opened(self.rank.name, os.O_RDONLY) as file:
            while True:
                was_complete = self.is_complete
                data = self.rank.timed("tail", os.read, file, MIB)
                oldest = data[-position % RECORD_BYTES :][:RECORD_BYTES]
                if len(oldest) == RECORD_BYTES:
                    delay = time.time() - contents.parse_record(oldest)[2]
                    self.rank.record.calls["seen"].append(round(delay, 3))
                checksum, position = zlib.crc32(data, checksum), position + len(data)
                if was_complete and not data:
                    return checksum
                time.sleep(0.1 if len(data) < MIB else 0)


def verify_log(data: bytes, records: int) -> int:
    """Every record must be there once, and in its rank's order. Returns the log's checksum."""
    found: Counter[int] = Counter()
    for line in data.splitlines(keepends=True):
        writer, number, _ = contents.parse_record(line)
        if number != found[writer]:
            raise ValueError(f"record {number} of rank {writer} is in the place of {found[writer]}")
        found[writer] += 1
    if found.total() != records:
        raise ValueError(f"{found.total()} records, of {records} that were appended")
    return zlib.crc32(data)


def tcp(rank: Rank, servers: str, mib: int = 0) -> None:
    """Plain TCP's time for a checkpoint of `mib` in three copies, or else for a training step's sample."""
    length, machines = mib * MIB or rank.random.randint(MIB, 8 * MIB), servers.split("/")

    def move(start: int) -> None:
        chunk = min(CHUNK_BYTES, length - start)
        if mib:
            plain_tcp.write(rank.random.sample(machines, 3), chunk)
        else:
            plain_tcp.read(rank.random.choice(machines), chunk)

    with rank.phase("save" if mib else "step"), ThreadPoolExecutor(2) as pool:
        list(pool.map(move, range(0, length, CHUNK_BYTES)))


TASKS: dict[str, Callable[..., None]] = {
    task.__name__: task for task in (prepare, train, probe, checkpoint, slices, log, tcp)
}
