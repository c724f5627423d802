"""The bounds that docs/security.md and docs/operations.md put on users, guests and `catena remount`."""

import contextlib
import ctypes
import os
import time
from pathlib import Path

from harness import (
    MIB,
    PAGE,
    Lab,
    checked,
    expect,
    in_process,
    in_thread,
    libc,
    wait_until,
    write_file,
)
from harness.wire import Connection, Session, record

# The position of this operation in `crates/wire`.
FOLLOW_SIZE = 47


def test_a_users_unfinished_listings_take_little_of_the_mounts_memory(lab: Lab) -> None:
    lab.up(servers=1, mounts=1)
    for number in range(1100):
        lab.path(0, f"{number:0250}").symlink_to("target")
    statm = Path(f"/proc/{lab.pid('mount-0')}/statm")

    def resident_bytes() -> int:
        return int(statm.read_text().split()[1]) * PAGE

    def begin_listings() -> None:
        limit, entry = resident_bytes() + 512 * MIB, ctypes.create_string_buffer(400)
        for count in range(3000):
            with contextlib.suppress(OSError):
                checked(libc.getdents64(os.open(lab.path(0), os.O_RDONLY), entry, len(entry)))
            expect(resident_bytes() < limit, f"{count} descriptors of one directory take 512 MiB")

    in_process(begin_listings, user=1000).result(200)


def test_a_guest_with_many_sessions_delays_an_append_only_twice(lab: Lab) -> None:
    """Each wait takes 16 s. The limit allows 9 s for a loaded machine, which is less than a third wait."""
    lab.up(mounts=1)
    write_file(path := lab.path(0, "log"), b"old")
    inode, credentials = path.stat().st_ino, lab.scratch / "guest.pem"
    authority = lab.directory / "credentials"
    lab.catena("credentials", "issue", authority, "client", "--read=all", "--out", credentials)
    notices: list[object] = []

    def follow_and_never_answer() -> None:
        session = Session(Connection(lab.flag("meta-0", "--listen"), credentials, "meta"))
        session.call([FOLLOW_SIZE, record(inode)])

        def poll() -> None:
            while True:
                match session.poll():
                    case [0, [_, {0: received}]]:
                        notices.extend(received)
                time.sleep(0.3)

        in_thread(poll)

    follow_and_never_answer()
    log = os.open(path, os.O_WRONLY | os.O_APPEND)
    began, append = time.monotonic(), in_thread(os.write, log, b"new")
    wait_until(lambda: notices, "the first session hears of the growth")
    while not append.has_ended() and time.monotonic() - began < 32 + 9:
        in_thread(follow_and_never_answer)
        append.outcome(4)
    expect(
        append.outcome(0) == 3 and time.monotonic() - began < 32 + 9,
        f"the append gives {append.outcome(0)!r}",
    )


def test_root_cannot_remount_with_fewer_capabilities_than_the_supervisor(lab: Lab) -> None:
    lab.up(mounts=1)
    confined = "setpriv", "--bounding-set=-sys_admin", "--inh-caps=-sys_admin"
    remount = lab.run(*confined, lab.binary, "remount", lab.path(0), check=False)
    expect(remount.status != 0, "a caller without CAP_SYS_ADMIN has chosen the program that serves")
