"""Targets for stalls. Each test exaggerates the cause of a miss, so that it shows on any machine."""

import os
import time

from harness import (
    CHUNK,
    MIB,
    PAGE,
    Mapping,
    attempt,
    expect,
    in_process,
    known_issue,
    wait_until,
    write_file,
)


def test_a_read_past_the_end_returns_while_other_hosts_keep_storing_to_the_file(lab):
    lab.up(mounts=4)
    write_file(lab.path(0, "file"), bytes(PAGE))
    reader = os.open(lab.path(3, "file"), os.O_RDONLY)

    def keep_storing(mount):
        mapping = Mapping(os.open(lab.path(mount, "file"), os.O_RDWR), PAGE)
        while True:
            mapping.store(mount, b"x")
            time.sleep(0.001)

    storers = [in_process(keep_storing, mount) for mount in range(3)]
    wait_until(lambda: os.pread(reader, 3, 0) == b"xxx", "all three hosts store")
    for _ in range(10):
        found = attempt(os.pread, reader, 100, CHUNK)
        expect(found == b"", f"the read gives {found!r}")
    for storer in storers:
        storer.kill()


def test_a_host_sends_few_chunks_at_once_over_a_slow_network(lab):
    lab.up()
    lab.run("tc", *"qdisc add dev lo root tbf rate 48mbit burst 256k latency 100ms".split())
    host = lab.flag("mount-0", "--metrics-listen").rsplit(":", 1)[0]

    def chunks_being_sent():
        connections = lab.run("ss", "--tcp", "--no-header", "src", host).stdout.splitlines()
        return sum(int(line.split()[2]) > 64 << 10 for line in connections)

    writer = in_process(write_file, lab.path(0, "checkpoint"), os.urandom(128 * MIB))
    wait_until(chunks_being_sent, "the checkpoint has begun")
    for _ in range(10):
        writer.has_ended(0.2)
        count = chunks_being_sent()
        expect(count < 16, f"an append would share the network with {count} chunks")


@known_issue("some-stalls-exceed-their-targets", sometimes=True)
def test_an_append_is_durable_within_ten_seconds_while_a_checkpoint_saturates_the_network(lab):
    lab.up()
    write_file(lab.path(0, "log"), b"")
    here, there = (os.open(path, os.O_WRONLY | os.O_APPEND) for path in lab.paths("log"))

    def append(descriptor, length):
        os.write(descriptor, os.urandom(length))
        os.fsync(descriptor)

    for descriptor in (here, there, here, there):
        append(descriptor, 100)
    # Alone, the append would cross this network in half a second.
    lab.run(
        "tc",
        "qdisc",
        "add",
        "dev",
        "lo",
        "root",
        "tbf",
        "rate",
        "48mbit",
        "burst",
        "256k",
        "latency",
        "100ms",
    )
    in_process(write_file, lab.path(0, "checkpoint"), os.urandom(256 * MIB)).has_ended(2)
    for _ in range(3):
        outcome = attempt(append, here, 400_000, seconds=10)
        expect(outcome is None, f"after 10 s the append gives {outcome!r}")
