"""Stalls whose targets are missed. The network is slowed, so that the cause shows on any machine."""

import os

from harness import MIB, attempt, expect, in_process, known_issue, write_file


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
