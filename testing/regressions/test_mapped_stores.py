"""A store to a mapping is in the file once it has been synced, or else the sync fails."""

import os
import signal
import urllib.request

from harness import (
    PAGE,
    Mapping,
    attempt,
    checked,
    expect,
    in_process,
    in_thread,
    libc,
    read_file,
    summary,
    wait_until,
    write_file,
)

CURRENT_DIRECTORY, RENAME_EXCHANGE = -100, 2


def opened(path):
    return os.open(path, os.O_RDWR | os.O_CREAT)


def calls_in_progress(lab, mount):
    with urllib.request.urlopen(f"http://{lab.flag(mount, '--metrics-listen')}/metrics", timeout=30) as reply:
        lines = reply.read().decode().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("catena_mount_calls "))


def test_a_copy_into_part_of_a_page_keeps_the_stores_to_the_rest(lab):
    lab.up()
    here, there = lab.paths("file")
    write_file(lab.path(1, "source"), b"s" * 1000)
    source, target = os.open(lab.path(0, "source"), os.O_RDONLY), opened(here)
    os.pwrite(target, b"." * PAGE, 0)
    mapping = Mapping(target, PAGE)
    mapping.load(0, 1)
    lab.each("pause", *lab.servers())
    copy = in_thread(os.copy_file_range, source, target, 1000, 0, 0)
    wait_until(lambda: calls_in_progress(lab, "mount-0"), "the copy waits for its source")
    mapping.store(2000, b"x")
    lab.each("resume", *lab.servers())
    assert copy.result() == 1000
    mapping.sync()
    found = read_file(there)
    expect(found == (b"s" * 1000 + b"." * 1000 + b"x").ljust(PAGE, b"."), f"the file has {summary(found)}")


def test_a_new_name_is_given_only_once_the_stores_are_durable(lab):
    def exchange(old, new):
        write_file(new, b"other")
        checked(libc.renameat2(CURRENT_DIRECTORY, bytes(new), CURRENT_DIRECTORY, bytes(old), RENAME_EXCHANGE))

    lab.up()
    calls = [os.rename, os.link, exchange]
    for call in calls:
        temporary = lab.path(0, f"{call.__name__}.new")
        descriptor = opened(temporary)
        os.ftruncate(descriptor, 4)
        Mapping(descriptor, 4).store(0, b"abcd")
        call(temporary, lab.path(0, call.__name__))
    # A killed mount would be unmounted, which writes pages back.
    lab.signal(signal.SIGSTOP, "mount-0")
    found = [read_file(lab.path(1, call.__name__)) for call in calls]
    expect(found == [b"abcd"] * 3, f"without their host, the files have {found}")


def test_a_write_back_that_dies_in_a_crash_fails_the_rename(lab):
    lab.up()
    here, there = lab.paths("array.new")
    write_file(there, b"old")

    def fill():
        descriptor = opened(here)
        mapping = Mapping(descriptor, 3)
        os.close(descriptor)
        mapping.store(0, b"new")
        os.kill(os.getpid(), signal.SIGSTOP)
        mapping.unmap()  # This writes the page back, and reports no error.

    writer = in_process(fill)
    os.waitpid(writer.pid, os.WUNTRACED)
    lab.each("pause", "meta-0", *lab.servers())
    writer.kill(signal.SIGCONT)
    wait_until(lambda: calls_in_progress(lab, "mount-0"), "the write-back waits")
    lab.crash("mount-0")
    lab.each("resume", "meta-0", *lab.servers())
    writer.result()
    renamed = attempt(os.rename, here, lab.path(0, "array"))
    found = renamed or read_file(lab.path(1, "array"))
    expect(isinstance(found, OSError) or found == b"new", f"the rename published {found}")
