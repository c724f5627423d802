"""Appends that the kernel does not mark as such, while a mount's serving process is replaced."""

import os
import random
import time
from pathlib import Path

from harness import Lab, expect, in_process, read_file, write_file

HOSTS, FILES, UPGRADES = 3, 6, 40


def record(host: int, number: int) -> bytes:
    return b"%d %97d\n" % (host, number)


def keep_appending(path: Path, host: int, done: Path) -> list[bytes]:
    descriptor = os.open(path, os.O_RDWR | (os.O_APPEND if host == 0 else 0))
    appended: list[bytes] = []
    while not done.exists():
        appended.append(record(host, len(appended)))
        os.pwritev(descriptor, [appended[-1]], 0, os.RWF_APPEND)
        time.sleep(random.uniform(0, 0.08))
    os.close(descriptor)
    return appended


def test_no_append_is_misplaced_while_its_mount_is_upgraded_again_and_again(lab: Lab) -> None:
    lab.up(mounts=HOSTS)
    done, names = lab.scratch / "done", [f"log-{number}" for number in range(FILES)]
    for name in names:
        write_file(lab.path(0, name), b"")
    writers = {
        name: [in_process(keep_appending, lab.path(host, name), host, done) for host in range(HOSTS)]
        for name in names
    }
    for _ in range(UPGRADES):
        lab.do("upgrade", "mount-2", "--binary", lab.binary)
        time.sleep(0.15)
    done.touch()
    for name in names:
        appended = sorted(line for writer in writers[name] for line in writer.result())
        size = os.stat(lab.path(0, name)).st_size
        expect(size == sum(map(len, appended)), f"{len(appended)} records of 100 bytes made {size} bytes")
        expect(sorted(read_file(lab.path(0, name)).splitlines(True)) == appended, "a record was overwritten")
