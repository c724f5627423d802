"""A loader waits through an outage of meta, and gets no error."""

import itertools
import mmap
import os
import random
import signal
import time

from harness import CHUNK, PAGE, Lab, Mapping, expect, in_process, wait_until, write_file

SHARD_BYTES = 8 * CHUNK


def test_a_loader_outlives_an_outage_that_begins_while_its_host_returns_from_a_failover(lab: Lab) -> None:
    """The host lowers the size that it had inflated, which waits for page reads, which wait for meta."""

    def load_pages(first: int) -> bool:
        mapping = Mapping(os.open(here, os.O_RDONLY), SHARD_BYTES, writable=False)
        mapping.advise(mmap.MADV_RANDOM)
        for offset in itertools.cycle(range(first * PAGE, SHARD_BYTES, 4 * PAGE)):
            if mapping.load(offset, 8) != data[offset : offset + 8] or state[4]:
                break
            state[first] = True
            time.sleep(0.05)
        return mapping.load(offset, 8) == data[offset : offset + 8]

    lab.up()
    (here, there), data, state = lab.paths("shard"), random.randbytes(SHARD_BYTES), mmap.mmap(-1, 5)
    write_file(there, data)
    Mapping(os.open(there, os.O_RDONLY), PAGE, writable=False).load(0, 1)
    loaders = [in_process(load_pages, first) for first in range(4)]
    wait_until(lambda: all(state[:4]), "every loader runs")
    lab.do("cut", "mount-0")
    lab.kill("meta-0")
    lab.do("start", "meta-0")
    time.sleep(11)  # The host's lease runs out.
    write_file(lab.path(1, "joined"), b"")
    # The new leader does not know which size this host's kernel has, and now cannot ask.
    lab.signal(signal.SIGSTOP, "mount-1")
    lab.do("heal", "mount-0")
    lab.path(0, "returned").mkdir()
    time.sleep(1)
    lab.kill("meta-0")
    lab.signal(signal.SIGCONT, "mount-1")
    time.sleep(35)  # The kernel repeats a read that has failed, once.
    lab.do("start", "meta-0")
    state[4] = True
    outcomes = [loader.outcome(60) for loader in loaders]
    expect(outcomes == [True] * 4, f"the loaders end with {outcomes}")
