"""Plain reads in the orders that loaders and file formats produce. Each reads a file that is not cached."""

import concurrent.futures
import io
import itertools
import os
import tarfile
import time

import numpy
from harness import MIB, measured, on_ranks, require

KIB = 1024


def write_random(place, name, mib):
    content = numpy.random.bytes(place.scaled(mib) * MIB)
    (place.written / name).write_bytes(content)
    return content


def read_all(descriptor, content, offsets, length):
    """Returns the number of bytes read."""
    used = 0
    for offset in offsets:
        piece = os.pread(descriptor, length, offset)
        require(piece == content[offset : offset + length], f"the bytes at {offset} differ")
        used += len(piece)
    return used


def figures(name, used, cost):
    return {
        f"{name}, MiB/s": used / MIB / cost.seconds,
        f"{name}, times fetched": cost.fetched_mib * MIB / used,
    }


def read_orders(place):
    """One descriptor, read in several orders. With four threads, each takes the next offset in turn."""
    orders = {
        "4K forward": (64, 4 * KIB, 1, lambda size: range(0, size, 4 * KIB)),
        "128K forward": (512, 128 * KIB, 1, lambda size: range(0, size, 128 * KIB)),
        "128K by 4 threads": (512, 128 * KIB, 4, lambda size: range(0, size, 128 * KIB)),
        "64K backward": (256, 64 * KIB, 1, lambda size: range(0, size, 64 * KIB)[::-1]),
        "64K of each 256K": (512, 64 * KIB, 1, lambda size: range(0, size, 256 * KIB)),
        "4K random": (512, 4 * KIB, 1, lambda size: numpy.random.randint(size // 4096, size=3000) * 4096),
    }
    results = {}
    for name, (mib, length, threads, choose) in orders.items():
        content = write_random(place, name, mib)
        offsets = iter([int(offset) for offset in choose(len(content))])
        with open(place.read / name, "rb") as file, concurrent.futures.ThreadPoolExecutor(threads) as pool:
            with measured() as cost:
                readers = [
                    pool.submit(read_all, file.fileno(), content, offsets, length) for _ in range(threads)
                ]
                used = sum(reader.result() for reader in readers)
        results |= figures(name, used, cost)
        (place.written / name).unlink()
    return results


def tar_shards(place):
    """Streams tar files of 110 kB members to their ends in 8 KiB calls, as WebDataset does."""
    shards = [[numpy.random.bytes(110_000) for _ in range(place.scaled(300))] for _ in range(8)]
    for number, members in enumerate(shards):
        with tarfile.open(place.written / f"{number}.tar", "w") as shard:
            for index, member in enumerate(members):
                header = tarfile.TarInfo(str(index))
                header.size = len(member)
                shard.addfile(header, io.BytesIO(member))
    with measured() as cost:
        for number, members in enumerate(shards):
            with open(place.read / f"{number}.tar", "rb", buffering=8 * KIB) as file:
                shard = tarfile.open(fileobj=file, mode="r|")
                require([shard.extractfile(header).read() for header in shard] == members, "a member differs")
    return figures("streamed", sum(map(len, itertools.chain(*shards))), cost)


def ranks_read(place):
    """Eight ranks read all of one file in 4 MiB calls: together, and with starts half a second apart."""
    results = {}
    for name, gap_seconds in [("together", 0), ("staggered", 0.5)]:
        content = write_random(place, name, 2048)

        def load(rank, name=name, gap_seconds=gap_seconds, content=content):
            time.sleep(rank * gap_seconds)
            with open(place.read / name, "rb") as file:
                read_all(file.fileno(), content, range(0, len(content), 4 * MIB), 4 * MIB)

        cost = on_ranks(8, load)
        results |= {
            f"{name}, seconds": cost.seconds,
            f"{name}, times fetched": cost.fetched_mib * MIB / len(content),
        }
        (place.written / name).unlink()
    return results
