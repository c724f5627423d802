"""Compares the package with the mount on a running lab, three times each in turn. Every byte is checked.

catena lab up /dev/shm/lab
scripts/python testing/measure/measure-python.py /dev/shm/lab reads
scripts/python --pytorch testing/measure/measure-python.py /dev/shm/lab save
"""

import argparse
import ctypes
import os
import random
import shlex
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy

import catena

MIB, GIB = 1 << 20, 1 << 30
SHARDS = 8
LIBC = ctypes.CDLL(None)
# By process ID. An earlier run's proxy may end during this one, and its time must not leave the sum.
proxy_seconds = {}


def cpu_seconds(lab):
    """Of this host, which is this process, the mount and any read proxy, and of the whole lab."""

    def used(process):
        fields = Path(f"/proc/{int(process)}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    nodes = {node.name: used(node.read_text()) for node in (lab / "pid").iterdir()}
    search = ["pgrep", "--full", f"serve_proxy.*{os.environ['CATENA_CREDENTIALS']}"]
    for process in subprocess.run(search, stdout=subprocess.PIPE).stdout.split():
        proxy_seconds[process] = used(process)
    proxies = sum(proxy_seconds.values())
    return numpy.array([nodes["mount-0"], sum(nodes.values())]) + proxies + time.process_time()


def is_same(one, other):
    addresses = (ctypes.c_void_p(array.ctypes.data) for array in (one, other))
    return len(one) == len(other) and LIBC.memcmp(*addresses, ctypes.c_size_t(len(one))) == 0


def time_batches(read, shards, options):
    """Leaves out the time and the processor time that checking takes."""
    rows = numpy.ones((options.batch, options.most_kib << 10), "u1")
    total_bytes, reading_seconds, checking_seconds, before = 0, 0.0, 0.0, cpu_seconds(options.lab)
    while reading_seconds < options.seconds:
        sizes = (random.randint(options.least_kib << 10, options.most_kib << 10) for _ in rows)
        batch = [
            (random.randrange(SHARDS), random.randrange(len(shards[0]) - size), row[:size])
            for row, size in zip(rows, sizes, strict=True)
        ]
        began = time.perf_counter()
        total_bytes += sum(read(batch))
        reading_seconds += time.perf_counter() - began
        began = time.thread_time()
        assert all(is_same(into, shards[shard][at : at + len(into)]) for shard, at, into in batch)
        checking_seconds += time.thread_time() - began
    host, whole = (cpu_seconds(options.lab) - before - checking_seconds) / (total_bytes / GIB)
    return total_bytes / GIB / reading_seconds, host, whole


def reads(directory, options):
    client = catena.Client(read_proxy=options.proxy, cache_mib=options.cache_mib)
    shards = [numpy.frombuffer(os.urandom(options.shard_mib * MIB), "u1") for _ in range(SHARDS)]
    for number, shard in enumerate(shards):
        (directory / str(number)).write_bytes(shard)
    descriptors = [os.open(directory / str(number), os.O_RDONLY) for number in range(SHARDS)]
    files = [client.open(f"{directory.name}/{number}") for number in range(SHARDS)]
    pool = ThreadPoolExecutor(options.threads)

    def by_mount(batch):
        return list(pool.map(lambda each: os.preadv(descriptors[each[0]], [each[2]], each[1]), batch))

    def by_package(batch):
        return client.read_into([(files[shard], *rest) for shard, *rest in batch], threads=options.threads)

    time_batches(by_mount, shards, options)
    print("GiB/s, then CPU-s for each GiB: on the reading host, and with the servers")
    for _ in range(3):
        mount, package = (time_batches(read, shards, options) for read in (by_mount, by_package))
        shares = f"{package[1] / mount[1]:.0%} {package[2] / mount[2]:.0%}"
        print("mount {:.2f} {:.3f} {:.3f} | package {:.2f} {:.3f} {:.3f} |".format(*mount, *package), shares)
    for descriptor in descriptors:
        os.close(descriptor)


def save(directory, options):
    import torch

    client = catena.Client()
    sizes = [64 * MIB, 16 * MIB, 48 * MIB - 4096, 4096] * 16
    state = {
        str(n): torch.frombuffer(bytearray(os.urandom(size)), dtype=torch.int16)
        for n, size in enumerate(sizes)
    }

    def by_package(path):
        with client.open(f"{directory.name}/{path.name}", "wb") as file:
            torch.save(state, file)

    def by_path(path):
        torch.save(state, path)

    def rate(write, path):
        began = time.perf_counter()
        write(path)
        seconds = time.perf_counter() - began
        loaded = torch.load(path)
        assert loaded.keys() == state.keys() and all(torch.equal(loaded[name], state[name]) for name in state)
        path.unlink()
        return sum(sizes) / GIB / seconds

    print("GiB/s of torch.save until the file is closed, and the share of tmpfs's")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
        for _ in range(3):
            tmpfs = rate(by_path, Path(memory, "model.pt"))
            mount, package = (rate(write, directory / "model.pt") for write in (by_path, by_package))
            shares = f"{mount / tmpfs:.0%} {package / tmpfs:.0%}"
            print(f"tmpfs {tmpfs:.2f} | mount {mount:.2f} | package {package:.2f} |", shares)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lab", type=Path)
    parser.add_argument("what", choices=["reads", "save"])
    parser.add_argument("--binary", default=Path(__file__).resolve().parents[2] / "target/release/catena")
    # Measures what loaders pay: 0.48 CPU-s/GiB against 0.38 with a client of their own (medians of nine, from
    # the servers' memory). No reason for the default is recorded. Turn it on after a change to the proxy. See
    # journal/proxy-copy.md.
    parser.add_argument("--proxy", action="store_true", help="read through the proxy, as loaders do")
    parser.add_argument("--shard-mib", type=int, default=256, help=f"of each of the {SHARDS} files")
    parser.add_argument("--cache-mib", type=int, help="of the package's client, or of the proxy")
    parser.add_argument("--seconds", type=float, default=1.5, help="of reading, in each run")
    for name, default in {"batch": 32, "threads": 8, "least-kib": 1024, "most-kib": 8192}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    settings = subprocess.check_output([options.binary, "lab", "env", options.lab], text=True)
    os.environ.update(setting.split("=", 1) for setting in shlex.split(settings)[1:])
    with tempfile.TemporaryDirectory(dir=options.lab / "mnt/0") as scratch:
        {"reads": reads, "save": save}[options.what](Path(scratch), options)
