"""Samples one machine's processor, link, disk and Catena processes, and prints a line of JSON each time.

`machines gauge` starts this, and `time_table.py` reads what it prints. A line has the growth of each counter,
and leaves out those that did not grow. The gauge also times small UDP packets to the gauges of other
machines, which gives the network's own delay, apart from Catena's.
"""

import argparse
import contextlib
import itertools
import json
import os
import re
import socket
import struct
import threading
import time
import urllib.request
from collections import Counter
from pathlib import Path

GAUGE_SECONDS = 2
PROBE_PORT = 7201
PROBE = struct.Struct("d")
PROBE_EACH_EVERY_SECONDS = 10
TICK_SECONDS = 1 / os.sysconf("SC_CLK_TCK")
METRIC = re.compile(
    r"^catena_(mount_(?:call_seconds_(?:sum|count)|hedges_total|\w+_retries_total|errors_total|paused_\w+)"
    r"|drive_(?:read|write)_seconds_(?:sum|count)|drive_(?:read|copied)_bytes_total"
    r"|storage_(?:cache_hit_bytes|refusals)_total|meta_commit_seconds_(?:sum|count)|cluster_chain_changes_total)"
    r'(?:\{(?:(?:kind|reason|errno)="(\w+)")?.*\})? (\S+)$',
    re.MULTILINE,
)
Counters = dict[str, float]


def processor() -> Counters:
    user, nice, system, idle, waiting, irq, soft, stolen = map(int, text("/proc/stat").split()[1:9])
    busy = user + nice + system + irq + soft
    ticks = {"cpu_busy": busy, "cpu_stolen": stolen, "cpu_all": busy + idle + waiting + stolen}
    return {name: count * TICK_SECONDS for name, count in ticks.items()}


def link(device: str) -> Counters:
    devices = dict(line.strip().split(":") for line in text("/proc/net/dev").splitlines()[2:])
    received, sent = map(int, devices[device].split()[::8])
    return {"received": received, "sent": sent}


def disk(directory: Path) -> Counters:
    device = directory.stat().st_dev
    with contextlib.suppress(FileNotFoundError):  # The directory is not on a block device.
        fields = [
            int(field) for field in text(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").split()
        ]
        return {"disk_read": fields[2] * 512, "disk_written": fields[6] * 512, "disk_busy": fields[9] / 1000}
    return {}


def process(pid: str, name: str) -> Counters:
    with contextlib.suppress(OSError):  # It has ended.
        ticks = sum(map(int, text(f"/proc/{pid}/stat").rpartition(")")[2].split()[11:13]))
        return {f"cpu_{name}": ticks * TICK_SECONDS}
    return {}


def family(pid: str) -> list[str]:
    """A mount's supervisor leaves the work to a child."""
    children = []
    for thread in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            children += thread.read_text().split()
    return [pid, *children]


def metrics(address: str) -> Counters:
    found: Counter[str] = Counter()
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.suppress(OSError), direct.open(f"http://{address}/metrics", timeout=1) as page:
        for name, label, value in METRIC.findall(page.read().decode()):
            found[f"{name}:{label}" if label else name] += float(value)  # type: ignore[assignment]
    return dict(found)


def text(path: str | Path) -> str:
    return Path(path).read_text()


def sample(directory: Path, device: str) -> dict[str, Counters]:
    """The counters by their source, so that a process which restarts or is silent disturbs no others."""
    sources = {"processor": processor(), "link": link(device), "disk": disk(directory / "data")}
    for file in (directory / "pid").iterdir():
        with contextlib.suppress(OSError):
            sources |= {pid: process(pid, file.name.split("-")[0]) for pid in family(text(file).strip())}
    return sources | {file.name: metrics(file.name) for file in (directory / "metrics").iterdir()}


class Probes:
    """Answers other gauges, and times round trips to each of `peers` in turn."""

    def __init__(self, address: str, peers: list[str]) -> None:
        self.round_trips: list[float] = []
        self.sent = 0
        self.answering, self.asking = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
        self.answering.bind((address, PROBE_PORT))
        self.asking.bind((address, 0))
        for work in (self.answer, self.listen, lambda: self.ask(peers)):
            threading.Thread(target=work, daemon=True).start()

    def answer(self) -> None:
        while True:
            with contextlib.suppress(OSError):
                self.answering.sendto(*self.answering.recvfrom(PROBE.size))

    def ask(self, peers: list[str]) -> None:
        for peer in itertools.cycle(peers):
            with contextlib.suppress(OSError):
                self.asking.sendto(PROBE.pack(time.monotonic()), (peer, PROBE_PORT))
            self.sent += 1
            time.sleep(PROBE_EACH_EVERY_SECONDS / len(peers))

    def listen(self) -> None:
        while True:
            with contextlib.suppress(OSError, struct.error):
                (sent,) = PROBE.unpack(self.asking.recv(PROBE.size))
                self.round_trips.append(time.monotonic() - sent)

    def take(self) -> Counters:
        times, sent, self.round_trips, self.sent = self.round_trips, self.sent, [], 0
        late = sum(seconds > 0.5 for seconds in times)
        return {"probes": sent, "echoes": len(times), "echo_seconds": sum(times), "late_echoes": late}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("address", metavar="IP", help="this machine's")
    parser.add_argument("device", help="its network interface")
    parser.add_argument("peers", nargs="*", metavar="PEER_IP")
    options = parser.parse_args()

    probes, known = Probes(options.address, options.peers), dict[str, Counters]()
    while True:
        now, grown = time.time(), probes.take()
        for source, counters in sample(options.directory, options.device).items():
            before = known.get(source, counters)
            for name, value in counters.items():
                grown[name] = grown.get(name, 0) + max(0, value - before.get(name, 0))
            if counters:
                known[source] = counters
        line = {name: round(value, 3) for name, value in grown.items() if value > 0}
        print(json.dumps({"at": round(now, 2), **line}, separators=(",", ":")), flush=True)
        time.sleep(GAUGE_SECONDS - time.time() % GAUGE_SECONDS)


if __name__ == "__main__":
    main()
