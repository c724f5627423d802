"""Under `catena run`, files are mapped through twins. That keeps their pages, and changes no answer."""

import ctypes
import errno
import fcntl
import mmap
import os
import struct
from pathlib import Path

import pytest
from harness import MIB, PAGE, Lab, Mapping, attempt, expect, in_process, read_file, wait_until, write_file
from harness.files import checked, libc
from harness.preloaded import Preloaded

LENGTH = 2 * MIB
OLD, NEW = b"o" * 8, b"n" * 8
TWIN_FLAGS = os.O_APPEND | os.O_NONBLOCK | os.O_ASYNC
WHOLE_FILE = struct.pack("hhqqi4x", fcntl.F_RDLCK, os.SEEK_SET, 0, 0, 0)


class Twin(Mapping):
    """A mapping that the library has made, of a twin unless it has declined."""

    def __init__(
        self, library: Preloaded, descriptor: int, access: int = mmap.PROT_READ, flags: int = mmap.MAP_SHARED
    ) -> None:
        self.calls, self.length = library.calls, LENGTH
        self.calls.mmap.argtypes, self.calls.mmap.restype = libc.mmap.argtypes, libc.mmap.restype
        self.calls.munmap.argtypes = libc.munmap.argtypes
        self.address = checked(self.calls.mmap(None, LENGTH, access, flags, descriptor, 0))

    def unmap(self) -> None:
        checked(self.calls.munmap(self.address, self.length))

    def has_first_page(self) -> bool:
        present = ctypes.c_ubyte()
        checked(libc.mincore(ctypes.c_void_p(self.address), ctypes.c_size_t(PAGE), ctypes.byref(present)))
        return bool(present.value & 1)


def start(lab: Lab) -> int:
    lab.up()
    write_file(lab.path(1, "file"), OLD * (LENGTH // len(OLD)))
    return os.open(lab.path(0, "file"), os.O_RDONLY)


def keeps_pages(library: Preloaded, descriptor: int) -> bool:
    first = Twin(library, descriptor)
    first.load(0, 8)
    second = Twin(library, descriptor)
    has_page = second.has_first_page()
    first.unmap()
    second.unmap()
    return has_page


def await_twins(library: Preloaded, descriptor: int) -> None:
    """A lease that ends also drops the pages, so one try may not show a twin."""
    wait_until(lambda: keeps_pages(library, descriptor), "a new mapping keeps the file's pages")


def is_locked(path: Path) -> bool:
    with path.open("r+b") as file:
        locks = (fcntl.flock, fcntl.lockf)
        return any(isinstance(attempt(lock, file, fcntl.LOCK_EX | fcntl.LOCK_NB), OSError) for lock in locks)


def test_an_ordinary_users_new_mapping_keeps_the_pages_and_leaves_no_descriptor(lab: Lab) -> None:
    def map_often() -> bool:
        before = os.listdir("/proc/self/fd")
        await_twins(library, descriptor)
        return os.listdir("/proc/self/fd") == before

    library, descriptor = Preloaded(lab), start(lab)
    # Only its owner is shown which pages of a file are present.
    os.chown(lab.path(0, "file"), 1000, 1000)
    expect(in_process(map_often, user=1000).result(90), "a descriptor is left open")


def test_a_twin_shows_every_change_at_once(lab: Lab) -> None:
    library, descriptor = Preloaded(lab), start(lab)
    await_twins(library, descriptor)
    twin = Twin(library, descriptor)
    for turn in range(6):
        twin.load(0, LENGTH)
        write_file(lab.path(turn % 2, "file"), bytes([turn]) * 8, turn * PAGE)
        for mapping in (twin, Twin(library, descriptor)):
            expect(mapping.load(turn * PAGE, 8) == bytes([turn]) * 8, f"host {turn % 2}'s write is missed")
    Mapping(os.open(lab.path(0, "file"), os.O_RDWR), LENGTH).store(MIB, NEW)
    for mapping in (twin, Twin(library, descriptor)):
        expect(mapping.load(MIB, 8) == NEW, "this host's store is missed")
    os.truncate(lab.path(1, "file"), PAGE)
    expect(isinstance(attempt(twin.try_load, MIB, 8), OSError), "bytes past the end can be loaded")


def test_a_twin_allows_the_stores_that_its_original_allows(lab: Lab) -> None:
    library, descriptor = Preloaded(lab), start(lab)
    await_twins(library, descriptor)
    writable = mmap.PROT_READ | mmap.PROT_WRITE
    expect(attempt(Twin, library, descriptor, writable).errno == errno.EACCES, "a reader may store")
    expect(libc.mprotect(Twin(library, descriptor).address, LENGTH, writable) == -1, "a reader may store")
    private = Twin(library, descriptor, writable, mmap.MAP_PRIVATE)
    private.store(0, NEW)
    shared = Twin(library, os.open(lab.path(0, "file"), os.O_RDWR))
    checked(libc.mprotect(shared.address, LENGTH, writable))
    shared.store(8, NEW)
    shared.unmap()
    expect(private.load(0, 8) == NEW, "a private store is lost")
    expect(read_file(lab.path(1, "file"), 0, 16) == OLD + NEW, "the file has the wrong stores")


def test_an_open_with_a_twins_flags_is_an_ordinary_one(lab: Lab) -> None:
    library, descriptor = Preloaded(lab), start(lab)
    await_twins(library, descriptor)
    expect(os.pread(os.open(lab.path(0, "file"), TWIN_FLAGS), 8, 8) == OLD, "it cannot be read")


def test_mapping_a_file_leaves_the_processs_lock_on_it(lab: Lab) -> None:
    library, descriptor = Preloaded(lab), start(lab)
    fcntl.lockf(descriptor, fcntl.LOCK_SH)
    Twin(library, descriptor).unmap()
    expect(is_locked(lab.path(1, "file")), "the lock has gone")


@pytest.mark.parametrize(("kind", "event"), [("flock", None), ("open-file", "crash"), ("flock", "upgrade")])
def test_an_open_files_lock_lasts_until_its_last_mapping_goes(lab: Lab, kind: str, event: str | None) -> None:
    def interrupt() -> None:
        if event == "crash":
            lab.crash("mount-0")
        elif event:
            lab.do(event, "mount-0", "--binary", lab.binary)

    library, descriptor = Preloaded(lab), start(lab)
    await_twins(library, descriptor)
    twins = [Twin(library, descriptor), Twin(library, descriptor)]
    interrupt()
    if kind == "flock":
        fcntl.flock(descriptor, fcntl.LOCK_SH)
    else:
        fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, WHOLE_FILE)
    os.close(descriptor)
    for twin in twins:
        expect(is_locked(lab.path(1, "file")), "the lock has gone before its mapping")
        interrupt()
        expect(twin.load(MIB, 8) == OLD, "the mapping has the wrong bytes")
        twin.unmap()
    expect(not is_locked(lab.path(1, "file")), "the lock outlasts its mappings")


def test_a_twin_stays_current_through_a_rollback_and_another_upgrade(lab: Lab) -> None:
    library = Preloaded(lab)
    new = lab.use_previous_release()
    descriptor = start(lab)
    lab.do("upgrade", "mount-0", "--binary", new)
    await_twins(library, descriptor)
    kept, unmapped = Twin(library, descriptor), Twin(library, descriptor)
    for turn, binary in enumerate([lab.binary, new]):
        lab.do("upgrade", "mount-0", "--binary", binary)
        kept.load(0, LENGTH)
        write_file(lab.path(1, "file"), NEW, turn * PAGE)
        later = Twin(library, descriptor)
        for mapping in (kept, later):
            expect(mapping.load(turn * PAGE, 8) == NEW, "another host's write is missed")
        later.unmap()
        if turn == 0:
            unmapped.unmap()
    fcntl.flock(descriptor, fcntl.LOCK_SH)
    os.close(descriptor)
    expect(is_locked(lab.path(1, "file")), "the lock has gone before its mapping")
    kept.unmap()
    expect(not is_locked(lab.path(1, "file")), "the lock outlasts its mappings")
