"""A process that is killed in a write to a shared file changes all of that write's chunks, or none."""

import itertools
import os
import signal

from harness import CHUNK, Lab, expect, in_process, read_file

OLD, NEW = b"old!", b"new!"


def write_from_both_hosts(lab: Lab, boundary: int) -> int:
    """Puts `OLD` on either side of a boundary between chunks. Gives the first host's descriptor."""
    ours, theirs = (os.open(path, os.O_RDWR | os.O_CREAT) for path in lab.paths("file"))
    for descriptor in 2 * [theirs, ours]:
        os.pwrite(descriptor, 2 * OLD, boundary - len(OLD))
    return ours


def halves(lab: Lab, boundary: int) -> list[bytes]:
    return [read_file(lab.path(1, "file"), offset, len(OLD)) for offset in (boundary - len(OLD), boundary)]


def test_a_write_that_is_killed_while_one_of_its_chains_is_slow_is_finished(lab: Lab) -> None:
    lab.up(servers=4)
    for boundary in itertools.count(CHUNK, CHUNK):
        file = write_from_both_hosts(lab, boundary)
        chains = [lab.members("file", offset) for offset in (boundary - 1, boundary)]
        heads = [chain[0] for chain, other in itertools.permutations(chains) if chain[0] not in other]
        if heads:
            break
    lab.signal(signal.SIGSTOP, heads[0])
    writer = in_process(os.pwrite, file, 2 * NEW, boundary - len(NEW)).settle(0.2)
    writer.kill()
    writer.outcome(60)
    lab.kill(heads[0])
    found = halves(lab, boundary)
    expect(found[0] == found[1], f"the two chunks of the write have {found}")
