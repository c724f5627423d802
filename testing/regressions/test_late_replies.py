"""A call succeeds although a recall reaches its host long before its own reply does."""

import itertools
import os
import re
import time
from pathlib import Path

from harness import PAGE, Lab, Mapping, attempt, eventually, expect, in_thread, write_file

SLOW_SYNC = """
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int file) {
    usleep(300000);
    return syscall(SYS_fdatasync, file);
}
"""


def slow_down_commits(lab: Lab) -> None:
    source, library = lab.scratch / "slow.c", lab.scratch / "slow.so"
    source.write_text(SLOW_SYNC)
    lab.run("cc", "-shared", "-fPIC", "-o", library, source)
    lab.kill("meta-0")
    lab.do("start", "meta-0", environment={"LD_PRELOAD": str(library)})


def address_of_calls(lab: Lab, mount: int) -> list[str]:
    """The host and the port of the mount's calls to meta. Recalls come over another connection."""
    os.setxattr(lab.path(mount), "user.a", bytes(60_000))
    connections = lab.run("ss", "-tniOH", "dst", lab.flag("meta-0", "--listen")).stdout.splitlines()
    busiest = max(connections, key=lambda line: [*map(int, re.findall(r"bytes_acked:(\d+)", line))])
    return busiest.split()[3].split(":")


def test_a_create_succeeds_although_its_name_is_replaced_before_the_reply_arrives(lab: Lab) -> None:
    lab.up()
    slow_down_commits(lab)
    write_file(other := lab.path(1, "other"), b"other")
    host, port = address_of_calls(lab, 0)
    # Bare acknowledgements pass, so that the host can still answer recalls.
    rule = f"ip daddr {host} tcp dport {port} meta length > 80 drop"
    for number in itertools.count():
        here, there = lab.paths(f"file-{number}")
        create = in_thread(os.open, here, os.O_CREAT | os.O_RDWR).settle(0.1)
        lab.run("nft", f"table ip late {{ chain replies {{ type filter hook input priority 0; {rule}; }}; }}")
        if eventually(there.exists, 3):
            break
        # On a busy machine the rule can stop the reply to the lookup instead.
        lab.run("nft", "delete table ip late")
        create.result()
    other.rename(there)
    time.sleep(2.5)  # Meta keeps an unlinked file that nobody holds for a second.
    lab.run("nft", "delete table ip late")
    file = create.outcome(60)
    expect(isinstance(file, int), f"the open gives {file!r}")
    expect(attempt(os.pwrite, file, b"own", 0) == 3, "the new file cannot be written")
    expect((os.pread(file, 9, 0), here.read_bytes()) == (b"own", b"other"), "the two files are mixed up")


def test_a_load_ends_while_commits_are_slow_and_other_hosts_take_turns_at_writing(lab: Lab) -> None:
    lab.up(mounts=3)
    here, *others = lab.paths("file")
    write_file(here, b"old" + bytes(PAGE))
    slow_down_commits(lab)
    turns: list[Path] = []

    def keep_writing(path: Path) -> None:
        file = os.open(path, os.O_WRONLY)
        while True:
            os.pwrite(file, b"new", PAGE)
            turns.append(path)
            time.sleep(0.005)

    mapping = Mapping(os.open(here, os.O_RDONLY), PAGE, writable=False)
    for path in others:
        in_thread(keep_writing, path)
    for _ in range(3):
        turns.clear()
        expect(eventually(lambda: set(turns) == set(others), 60), "a writer gets no turn")
        found = attempt(mapping.try_load, 0, 3, seconds=40)
        expect(found == b"old", f"the load gives {found!r}")
