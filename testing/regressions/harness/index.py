"""Finds and damages the pages of a stopped drive's index."""

import os
import struct

from .calls import wait_until
from .files import CHUNK
from .lab import Lab

SECTOR = 512
STORED_PAGE = 9 * SECTOR
SHARE = 456  # What one sector holds of a page.
KEY = struct.Struct("<IQQQ")

# A chunk's chain, inode, generation and number in its file.
Key = tuple[int, int, int, int]


def write_many_chunks(path: os.PathLike[str], count: int, data: bytes) -> None:
    """Begins each of the file's first chunks with `data`."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    for number in range(count):
        os.pwrite(descriptor, data, number * CHUNK)
        if number % 128 == 127:
            os.fsync(descriptor)
    os.close(descriptor)


def stop_with_an_empty_log(lab: Lab, server: str) -> None:
    """A drive moves its log into its index when it is opened."""
    lab.kill(server)
    lab.forget_logs(server)
    lab.do("start", server)
    wait_until(lambda: "opened a drive" in lab.log(server), f"{server} has opened its drive")
    assert lab.becomes_healthy()
    lab.kill(server)


class IndexFile:
    """The index as it was when this object was made."""

    def __init__(self, lab: Lab, server: str) -> None:
        self.path = lab.drive(server) / "index"
        self.stored = self.path.read_bytes()
        pages = range(1, len(self.stored) // STORED_PAGE)
        # The keys of each leaf of chunks, including those that the tree has freed.
        self.leaves = {number: keys for number in pages if (keys := self._keys(number))}

    def page(self, number: int) -> bytes:
        return self.stored[number * STORED_PAGE : (number + 1) * STORED_PAGE]

    def overwrite(self, number: int, data: bytes) -> None:
        with self.path.open("r+b") as file:
            os.pwrite(file.fileno(), data, number * STORED_PAGE)

    def damage_chain(self, chain: int, sector: bytes) -> Key:
        """Puts `sector` in the leaf that has the chain's middle chunk, and returns that chunk."""
        keys = sorted({key for keys in self.leaves.values() for key in keys if key[0] == chain})
        middle = keys[len(keys) // 2]
        for number, held in self.leaves.items():
            if middle in held:
                self.overwrite(number, sector)
        return middle

    def _keys(self, number: int) -> list[Key]:
        stored = self.page(number)
        page = b"".join(stored[start : start + SHARE] for start in range(0, STORED_PAGE, SECTOR))
        kind, count, first_value_end = struct.unpack_from("<BxHI", page)
        start, end = 4 + 4 * count, 4 + (4 + KEY.size) * count
        if kind != 1 or not end < first_value_end <= len(page):
            return []
        keys = list(KEY.iter_unpack(page[start:end]))
        return keys if keys == sorted(keys) and all(chain < 1024 for chain, *_ in keys) else []
