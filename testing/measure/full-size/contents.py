"""The bytes that the job writes. Any rank can tell what any range of a file should hold."""

import random
import zlib
from collections.abc import Iterator

MIB = 1 << 20
BLOCK_BYTES = 1 << 18
RECORD_BYTES = 200
NOISE = memoryview(random.Random(0).randbytes(16 * MIB + BLOCK_BYTES))


def blocks(key: str, offset: int, length: int) -> Iterator[memoryview]:
    """Each block is a stretch of the noise that depends on the file's key and on the block's index."""
    end = offset + length
    for index in range(offset // BLOCK_BYTES, -(-end // BLOCK_BYTES)):
        start = index * BLOCK_BYTES
        block = NOISE[zlib.crc32(f"{key} {index}".encode()) % (16 * MIB) :][:BLOCK_BYTES]
        yield block[max(offset - start, 0) : end - start]


def matches(data: bytes, key: str, offset: int, length: int) -> bool:
    position = 0
    for block in blocks(key, offset, length):
        if not data.startswith(block, position):
            return False
        position += len(block)
    return position == len(data)


def record(rank: int, number: int, written_at: float) -> bytes:
    fields = f"{rank} {number} {written_at:.3f} ".encode()
    return (fields + b"%08x" % zlib.crc32(fields) * RECORD_BYTES)[: RECORD_BYTES - 1] + b"\n"


def parse_record(line: bytes) -> tuple[int, int, float]:
    """The arguments of `record`. Raises `ValueError` if the line is not a whole record."""
    rank, number, written_at, _ = line.split(b" ")
    fields = int(rank), int(number), float(written_at)
    if line != record(*fields):
        raise ValueError(f"a damaged record: {line!r}")
    return fields
