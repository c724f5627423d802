"""Reduces the record of `catena bench phases` and the machines' gauges to tables of where the time went.

The gauges are found under GAUGES by their names: server-N.gauge, control-N.gauge, and host-N.gauge for the
machine of rank N. They may be compressed with xz. The machines' clocks must agree to a tenth of a second.
"""

import argparse
import bisect
import json
import lzma
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from statistics import mean, median
from typing import Any

from gauge import GAUGE_SECONDS

COPIES = 3
GIB = 1 << 30
Json = dict[str, Any]
Row = list[str]


class Gauge:
    """What one machine did. Each line holds the growth of its counters since the line before."""

    def __init__(self, path: Path) -> None:
        with (lzma.open if path.suffix == ".xz" else open)(path, "rt") as file:
            self.lines = [json.loads(line) for line in file if line.endswith("}\n")]
        self.times = [line.pop("at") for line in self.lines]

    def intervals(self, start: float, end: float) -> Iterator[Json]:
        """The parts of its intervals that lie in the span, each with its length as `seconds`."""
        for index in range(max(1, bisect.bisect(self.times, start)), len(self.times)):
            first, last = self.times[index - 1 : index + 1]
            seconds = min(last, end) - max(first, start)
            if first >= end:
                return
            if seconds > 0:
                share = seconds / (last - first)
                yield {name: value * share for name, value in self.lines[index].items()} | {
                    "seconds": seconds
                }


@dataclass
class Cluster:
    gauges: dict[str, dict[int, Gauge]]
    link_bytes_per_second: float

    def usage(self, gauges: Iterable[Gauge], start: float, end: float) -> Json:
        """The sum of the counters, and of the seconds spent on each resource.

        A machine computes, sends and reads at once. So it counts as waiting only for the part of each
        interval that its busiest resource left idle.
        """
        total: Json = defaultdict(float)
        for interval in (interval for gauge in gauges for interval in gauge.intervals(start, end)):
            get, seconds = interval.get, interval["seconds"]
            busy = {
                "computing": seconds * ratio(get("cpu_busy", 0), get("cpu_all", 0)),
                "sending": get("sent", 0) / self.link_bytes_per_second,
                "receiving": get("received", 0) / self.link_bytes_per_second,
                "on_disk": get("disk_busy", 0),
            }
            for name, value in (interval | busy | {"waiting": max(0, seconds - max(busy.values()))}).items():
                total[name] += value
        return total

    def of(self, role: str, start: float, end: float) -> Json:
        return self.usage(self.gauges[role].values(), start, end)

    def each(self, role: str, start: float, end: float) -> dict[int, Json]:
        usages = {number: self.usage([gauge], start, end) for number, gauge in self.gauges[role].items()}
        return {number: usage for number, usage in usages.items() if usage["seconds"]}


class Phase:
    def __init__(self, record: Json) -> None:
        self.record, self.name, self.bytes = record, str(record["name"]), int(record["bytes"])
        self.start, self.seconds = record["started_unix_seconds"], record["seconds"]
        self.hosts = sorted(record["hosts"], key=lambda host: host["finished_seconds"])
        self.writes = bool({"load", "write"} & record["operations"].keys())
        self.most_done, self.end = self.start + self.finished(90), self.start + self.seconds

    def finished(self, percent: int) -> float:
        return float(self.hosts[math.ceil(len(self.hosts) * percent / 100) - 1]["finished_seconds"])

    def limit(self, cluster: Cluster, phases: list["Phase"]) -> float:
        """The seconds that the servers' links need, or the accelerators if they are slower.

        Servers receive every copy of a write, and send all but the first. So training shares their links with
        the checkpoint beside it. If that outlasts the training, only a part of it is counted.
        """
        links = len(cluster.gauges["server"]) * cluster.link_bytes_per_second
        if self.writes:
            return COPIES * self.bytes / links
        seconds = self.bytes / links
        if self.name == "train, saving":
            save = phases[phases.index(self) + 1]
            seconds += (COPIES - 1) * save.bytes * min(1, self.seconds / save.seconds) / links
        if steps := self.record["steps"]:
            return max(
                seconds, float(steps[-1]["start_seconds"] - sum(step["stall_seconds"] for step in steps))
            )
        return seconds


def ratio(part: float, whole: float) -> float:
    return part / whole if whole else 0


def percent(part: float, whole: float) -> str:
    return f"{100 * ratio(part, whole):.0f}%"


def times(cluster: Cluster, phases: list[Phase]) -> Iterator[Row]:
    yield [
        "Phase",
        "GiB",
        "Took, s",
        "Limit, s",
        "Times the limit",
        "50% done",
        "90%",
        "All",
        "Accelerators busy",
    ]
    for phase in phases:
        limit, use = phase.limit(cluster, phases), phase.record["accelerator_use_percent"]
        finishes = [f"{phase.finished(share):.1f}" for share in (50, 90, 100)]
        took = [
            f"{phase.bytes / GIB:.1f}",
            f"{phase.seconds:.1f}",
            f"{limit:.1f}",
            f"{phase.seconds / limit:.2f}",
        ]
        yield [phase.name, *took, *finishes, f"{use:.1f}%" if use else ""]


def requests(_: Cluster, phases: list[Phase]) -> Iterator[Row]:
    yield ["Phase", "Request", "Count", "Median, ms", "p99", "Longest"]
    for phase in phases:
        for name, calls in phase.record["operations"].items():
            waits = [f"{calls[key]:,.0f}" for key in ("p50_ms", "p99_ms", "longest_ms")]
            yield [phase.name, name.replace("_", " "), f"{calls['count']:,}", *waits]


def machines(cluster: Cluster, phases: list[Phase]) -> Iterator[Row]:
    yield [
        "Until 90% were done",
        "Machines",
        "Computing",
        "In Catena",
        "Sending",
        "Receiving",
        "On disk",
        "Waiting",
    ]
    for phase in phases:
        for role in ("server", "host"):
            used = cluster.of(role, phase.start, phase.most_done)
            shares = [
                percent(used[key], used["seconds"]) for key in ("sending", "receiving", "on_disk", "waiting")
            ]
            own = percent(used["cpu_storage"] + used["cpu_mount"], used["cpu_all"])
            yield [phase.name, f"{role}s", percent(used["computing"], used["seconds"]), own, *shares]


def waits(cluster: Cluster, phases: list[Phase]) -> Iterator[Row]:
    yield [
        "Phase",
        "The job's threads: in reads or writes",
        "The mounts' time, by call",
        "A server's answer, ms",
        "Bare round trip, ms",
        "Probes lost",
        "Cores: meta, manager, etcd",
    ]
    for phase in phases:
        hosts, servers, control = (
            cluster.of(role, phase.start, phase.most_done) for role in ("host", "server", "control")
        )
        alive = sum(host["finished_seconds"] for host in phase.hosts) * phase.record["threads_per_host"]
        # A mount counts a call when it ends, which a gauge may see an interval later.
        ended = cluster.of("host", phase.start + GAUGE_SECONDS, phase.end + GAUGE_SECONDS)
        calls = Counter(
            {key.split(":")[1]: ended[key] for key in ended if key.startswith("mount_call_seconds_sum:")}
        )
        kinds = [
            f"{kind} {percent(spent, calls.total())}"
            for kind, spent in calls.most_common(3)
            if spent > calls.total() / 200
        ]
        answer = "drive_write_seconds" if phase.writes else "drive_read_seconds"
        yield [
            phase.name,
            percent(sum(host["in_calls_seconds"] for host in phase.hosts), alive),
            ", ".join(kinds),
            f"{1000 * ratio(servers[answer + '_sum'], servers[answer + '_count']):,.0f}",
            f"{1000 * ratio(hosts['echo_seconds'], hosts['echoes']):.0f}",
            percent(max(0, hosts["probes"] - hosts["echoes"]), hosts["probes"]),
            ", ".join(
                f"{control['cpu_' + name] / (phase.most_done - phase.start):.2f}"
                for name in ("meta", "manager", "etcd")
            ),
        ]


def overheads(cluster: Cluster, phases: list[Phase]) -> Iterator[Row]:
    yield [
        "For each byte of",
        "Servers sent",
        "Received",
        "Read from disk",
        "From their caches",
        "Hosts sent",
        "Received",
        "Hedged reads",
        "Errors",
    ]
    for phase in phases:
        servers, hosts = (
            cluster.of("server", phase.start, phase.end),
            cluster.of("host", phase.start, phase.end),
        )
        moved = [
            f"{servers[key] / phase.bytes:.2f}"
            for key in ("sent", "received", "disk_read", "storage_cache_hit_bytes_total")
        ]
        moved += [f"{hosts[key] / phase.bytes:.2f}" for key in ("sent", "received")]
        hedged = (
            "" if phase.writes else percent(hosts["mount_hedges_total"], servers["drive_read_seconds_count"])
        )
        errors = sum(count for key, count in hosts.items() if key.startswith("mount_errors_total"))
        yield [phase.name, *moved, hedged, f"{errors:.0f}"]


def last_ones(cluster: Cluster, phases: list[Phase]) -> Iterator[Row]:
    yield [
        "The last 1% of hosts, against the median host",
        "Bytes",
        "Processor busy",
        "Stolen by the hypervisor",
        "Longest call, s",
        "Busiest server's bytes, against the mean",
        "After 90%: mean link, busiest link",
        "Stalled steps; hosts that were last in them",
    ]
    for phase in phases:
        last, usages = (
            phase.hosts[-math.ceil(len(phase.hosts) / 100) :],
            cluster.each("host", phase.start, phase.end),
        )
        for host in phase.hosts:
            usage = usages.get(host["rank"], defaultdict(float))
            host["busy"] = 100 * ratio(usage["computing"], usage["seconds"])
            host["stolen"] = 100 * ratio(usage["cpu_stolen"], usage["cpu_all"])
        (work, typical_work), busy, stolen, longest = (
            (mean(host[key] for host in last), median(host[key] for host in phase.hosts))
            for key in ("bytes", "busy", "stolen", "longest_call_seconds")
        )
        way = "receiving" if phase.writes else "sending"
        loads = [used[way] for used in cluster.each("server", phase.start, phase.end).values()] or [0]
        late = [
            used[way] / used["seconds"]
            for used in cluster.each("server", phase.most_done, phase.end).values()
        ] or [0]
        culprits = [step["last_host"] for step in phase.record["steps"] if step["last_host"] is not None]
        yield [
            phase.name,
            f"{ratio(work, typical_work):.2f}",
            "{:.0f}% for {:.0f}%".format(*busy),
            "{:.0f}% for {:.0f}%".format(*stolen),
            "{:.1f} for {:.1f}".format(*longest),
            f"{ratio(max(loads), mean(loads)):.2f}",
            f"{100 * mean(late):.0f}%, {100 * max(late):.0f}%",
            f"{len(culprits)} of {len(phase.record['steps'])}; {len(set(culprits))}" if culprits else "",
        ]


def find_gauges(directory: Path) -> dict[str, dict[int, Gauge]]:
    gauges: dict[str, dict[int, Gauge]] = defaultdict(dict)
    for path in directory.rglob("*-*.gauge*"):
        role, number = path.name.split(".")[0].rsplit("-", 1)
        gauges[role][int(number)] = Gauge(path)
    return gauges


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path, metavar="RECORD")
    parser.add_argument("gauges", type=Path, metavar="GAUGES")
    parser.add_argument("link_mbit", type=float, metavar="MBIT", help="what a server's link carries each way")
    options = parser.parse_args()
    cluster = Cluster(find_gauges(options.gauges), options.link_mbit * 1e6 / 8)
    if not cluster.gauges["server"]:
        parser.error(f"there is no server-N.gauge under {options.gauges}")
    phases = [Phase(json.loads(line)) for line in options.record.read_text().splitlines()]
    for table in (times, requests, machines, waits, overheads, last_ones):
        heading, *rows = table(cluster, phases)
        print(*(f"| {' | '.join(row)} |" for row in [heading, ["---"] * len(heading), *rows]), "", sep="\n")


if __name__ == "__main__":
    main()
