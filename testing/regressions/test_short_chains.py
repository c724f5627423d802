"""Files whose last chunk is on a chain that is down to one copy, and stays so."""

import os
import signal

import pytest
from harness import MIB, Lab, attempt, eventually, expect, read_file, summary

pytestmark = pytest.mark.skip_silent_witnesses


def open_log(lab: Lab, mount: int) -> int:
    return os.open(lab.path(mount, "log"), os.O_WRONLY | os.O_CREAT | os.O_APPEND)


def append(descriptor: int, record: bytes) -> None:
    assert os.write(descriptor, record) == len(record)
    os.fsync(descriptor)


def leave_one_copy(lab: Lab, *others: str) -> None:
    """Kills two members of the log's chain, and keeps any spare from copying the third."""
    survivor, *victims = lab.members("log")
    for spare in set(lab.servers()) - {survivor, *victims}:
        lab.do("cut", survivor, "--from", spare)
    lab.kill(*victims, *others)


@pytest.mark.parametrize(
    ("hosts", "length"), [(1, 10), (2, 10), (2, MIB // 2)], ids=["owned", "shared", "large"]
)
def test_a_log_goes_on_while_its_chain_has_one_copy(lab: Lab, hosts: int, length: int) -> None:
    lab.up(servers=5, mounts=3)
    logs = [open_log(lab, mount) for mount in range(hosts)]
    records = [os.urandom(length) for _ in range(7)]
    for number, record in enumerate(records):
        if number == 3:
            first = lab.chain("log")["chain"]
            leave_one_copy(lab)
        outcome = attempt(append, logs[number % hosts], record, seconds=40)
        expect(outcome is None, f"append {number} gives {outcome!r}")
    expect(lab.chain("log")["chain"] != first, "the appends waited for the chain's repair")
    found = attempt(read_file, lab.path(2, "log"))
    expect(found == b"".join(records), f"another host reads {summary(found)}")


def test_a_dead_writers_log_goes_on_while_its_chain_has_one_copy(lab: Lab) -> None:
    lab.up(servers=5, mounts=3)
    log = open_log(lab, 0)
    append(log, b"first\n")
    leave_one_copy(lab, "mount-0")
    outcome = attempt(lambda: append(open_log(lab, 1), b"second\n"), seconds=50)
    expect(outcome is None, f"the next append gives {outcome!r}")
    found = attempt(read_file, lab.path(2, "log"))
    expect(found == b"first\nsecond\n", f"another host reads {summary(found)}")


def test_a_move_leaves_the_chain_able_to_outlive_its_last_member(lab: Lab) -> None:
    lab.up(servers=5, mounts=1)
    log = open_log(lab, 0)
    append(log, b"before\n")
    survivor, *victims = lab.members("log")
    spares = set(lab.servers()) - {survivor, *victims}
    chain = lab.chain("log")["chain"]
    for spare in spares:
        lab.do("cut", survivor, "--from", spare)
    # The append reaches the head before the others are evicted.
    os.write(log, b"after\n")
    lab.signal(signal.SIGSTOP, *victims)
    assert attempt(os.fsync, log, seconds=40) is None
    lab.kill(survivor, *victims)
    lab.each("start", *victims)

    def serves() -> bool:
        status = lab.status()
        is_noticed = {server["name"] for server in status.get("servers", []) if server["up"]} == {
            *victims,
            *spares,
        }
        return is_noticed and all(
            other["chain"] != chain for other in status["unavailable"] + status["unproven"]
        )

    expect(eventually(serves), "the members that left last cannot take the chain over")
