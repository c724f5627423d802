"""For `shared-files`: each kind of call, while another host does nothing, has the file open, or appends."""

import fcntl
import mmap
import os
import random
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from shared_hosts import Case, Hosts, IsOver, beside, rate
from shared_logs import APPEND, idle, record

BLOCK, BLOCKS = 4096, 64


def keep_appending(descriptor: int, is_over: IsOver) -> int:
    count = 0
    while not is_over(0.01):
        os.write(descriptor, record(1, count))
        count += 1
    os.close(descriptor)
    return count


class Calls:
    """Each public method makes one kind of call, and checks its answer."""

    def __init__(self, path: str, contents: bytearray) -> None:
        self._path, self._contents, self._file = path, contents, os.open(path, os.O_RDWR)
        self._copy, self._pipe = os.open(f"{path}.copy", os.O_RDWR | os.O_CREAT), os.pipe()

    def _close(self) -> None:
        for descriptor in self._file, self._copy, *self._pipe:
            os.close(descriptor)
        os.unlink(f"{self._path}.copy")

    def _offset(self) -> int:
        return int(random.random() ** 3 * BLOCKS) * BLOCK

    def _check(self, read: Callable[[int], bytes]) -> None:
        offset = self._offset()
        assert read(offset) == self._contents[offset : offset + BLOCK], "a read gives other bytes"

    def stat(self) -> None:
        assert os.stat(self._path).st_size >= len(self._contents)

    def fstat(self) -> None:
        assert os.fstat(self._file).st_size >= len(self._contents)

    def lseek_to_the_end(self) -> None:
        assert len(self._contents) <= os.lseek(self._file, 0, os.SEEK_END) < 1 << 30

    def open_and_close(self) -> None:
        os.close(os.open(self._path, os.O_RDONLY))

    def pread(self) -> None:
        self._check(lambda offset: os.pread(self._file, BLOCK, offset))

    def pread_past_the_end(self) -> None:
        assert os.pread(self._file, BLOCK * BLOCKS, len(self._contents) - BLOCK).startswith(
            self._contents[-BLOCK:]
        )

    def sendfile(self) -> None:
        self._check(
            lambda offset: os.read(self._pipe[0], os.sendfile(self._pipe[1], self._file, offset, BLOCK))
        )

    def copy_file_range(self) -> None:
        copy = partial(os.copy_file_range, self._file, self._copy, BLOCK)
        self._check(lambda offset: os.pread(self._copy, copy(offset, 0), 0))

    def mmap_and_load(self) -> None:
        with mmap.mmap(self._file, len(self._contents), mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
            self._check(lambda offset: mapping[offset : offset + BLOCK])

    def pwrite(self) -> None:
        offset = self._offset()
        self._contents[offset : offset + BLOCK] = block = random.randbytes(BLOCK)
        os.pwrite(self._file, block, offset)

    def pwrite_and_fsync(self) -> None:
        self.pwrite()
        os.fsync(self._file)

    def flock(self) -> None:
        fcntl.flock(self._file, fcntl.LOCK_EX)
        fcntl.flock(self._file, fcntl.LOCK_UN)

    def chmod(self) -> None:
        os.fchmod(self._file, mode := random.choice([0o600, 0o640, 0o644]))
        assert os.fstat(self._file).st_mode & 0o777 == mode

    def rename_and_back(self) -> None:
        os.rename(self._path, f"{self._path}.moved")
        os.rename(f"{self._path}.moved", self._path)

    def create_truncate_and_unlink(self) -> None:
        new = Path(f"{self._path}.new")
        new.write_bytes(self._contents[:BLOCK])
        os.truncate(new, 100)
        assert new.read_bytes() == self._contents[:100]
        new.unlink()

    def listdir(self) -> None:
        directory, name = os.path.split(self._path)
        assert name in os.listdir(directory)


def measure(hosts: Hosts, name: str, others: int, flags: int, work: Callable[[int, IsOver], object]) -> float:
    contents = bytearray(random.randbytes(BLOCK * BLOCKS))
    with hosts.file(bytes(contents)) as paths:
        with beside(paths[1 : 1 + others], flags, work) as results:
            calls = Calls(paths[0], contents)
            time.sleep(0.1)
            call = getattr(calls, name)
            _, figure = rate(hosts.seconds / 4, lambda _: call())
            calls._close()
        appended = b"".join(record(1, it) for it in range(results[0])) if work is keep_appending else b""
        assert Path(paths[-1]).read_bytes() == contents + appended, "the file has other bytes"
    return figure


def cases(hosts: Hosts) -> Iterator[Case]:
    for name in (name for name in vars(Calls) if not name.startswith("_")):
        for company, *setting in [
            ("alone", 0, os.O_RDONLY, idle),
            ("beside an idle reader", 1, os.O_RDONLY, idle),
            ("beside an appender", 1, APPEND, keep_appending),
        ]:
            yield f"{name}, {company}", "calls/s", partial(measure, hosts, name, *setting)
