"""Mappings that the mount serves under `catena run` behave as mappings through FUSE do."""

import ctypes
import errno
import mmap
import os
import random
import signal
import stat
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from ctypes import c_int, c_long, c_size_t, c_void_p
from pathlib import Path

import pytest
from harness import (
    CHUNK,
    KIB,
    MIB,
    PAGE,
    Lab,
    Mapping,
    attempt,
    checked,
    eventually,
    expect,
    freeze,
    in_process,
    in_thread,
    libc,
    metric,
    read_file,
    wait_until,
    write_file,
)
from harness.preloaded import Preloaded

SIZE = 6 * CHUNK + 70_001
MAP_FIXED, MAY_MOVE, MOVE_TO = 0x10, 1, 3
NOBODY = 65534


class Served(Mapping):
    """A mapping that is made through the library, which must serve it unless `may_be_refused`."""

    def __init__(
        self,
        library: ctypes.CDLL,
        path: Path,
        length: int = SIZE,
        offset: int = 0,
        flags: int = mmap.MAP_SHARED,
        may_be_refused: bool = False,
    ) -> None:
        descriptor = os.open(path, os.O_RDONLY)
        self.library, self.length, self.device = library, length, os.fstat(descriptor).st_dev
        self.address = checked(library.mmap(None, length, mmap.PROT_READ, flags, descriptor, offset))
        os.close(descriptor)
        assert may_be_refused or self.is_served(), "the mapping goes through FUSE"

    def is_served(self) -> bool:
        lines = Path("/proc/self/maps").read_text().splitlines()
        device = next(line.split()[3] for line in lines if line.startswith(f"{self.address:x}-"))
        return device != f"{os.major(self.device):02x}:{os.minor(self.device):02x}"

    def unmap(self) -> None:
        checked(self.library.munmap(self.address, self.length))


def start(lab: Lab, *options: str, size: int = SIZE, **shape: int) -> tuple[ctypes.CDLL, bytes]:
    """Returns the library, and the bytes of a file that host 1 has written."""
    lab.up(*options, **shape)
    write_file(lab.path(1, "file"), data := os.urandom(size))
    library = Preloaded(lab).calls
    library.mmap.argtypes = [c_void_p, c_size_t, c_int, c_int, c_int, c_long]
    library.mremap.argtypes = [c_void_p, c_size_t, c_size_t, c_int, c_void_p]
    library.munmap.argtypes = [c_void_p, c_size_t]
    library.mprotect.argtypes = library.madvise.argtypes = [c_void_p, c_size_t, c_int]
    library.mmap.restype = library.mremap.restype = c_long
    return library, data


def start_mapped(lab: Lab) -> tuple[Served, bytes]:
    """The first MiB has been loaded."""
    library, data = start(lab)
    mapping = Served(library, lab.path(0, "file"))
    assert mapping.load(0, MIB) == data[:MIB] and mapping.is_served()
    return mapping, data


def served_bytes(lab: Lab) -> int:
    return metric(lab, "mount-0", "catena_mount_served_mapping_bytes_total")


def arenas(pid: int | str) -> list[Path]:
    links = Path(f"/proc/{pid}/fd").iterdir()
    return [link for link in links if getattr(attempt(link.stat), "st_size", 0) == 1 << 62]


def arena_bytes(lab: Lab) -> int:
    return sum(getattr(attempt(it.stat), "st_blocks", 0) * 512 for it in arenas(lab.pid("mount-0")))


def test_threads_load_the_files_bytes_from_any_mappings_on_two_mounts(lab: Lab) -> None:
    library, _ = start(lab)
    write_file(lab.path(1, "file"), b"after a hole", SIZE + 2 * CHUNK)
    data = read_file(lab.path(0, "file"))

    def load(seed: int) -> None:
        choose = random.Random(seed)
        for _ in range(40):
            offset = choose.randrange(len(data) - 2 * MIB) // PAGE * PAGE
            length = choose.randrange(2 * MIB, len(data) - offset + 1)
            flags = choose.choice([mmap.MAP_SHARED, mmap.MAP_PRIVATE])
            mapping = Served(library, choose.choice(lab.paths("file")), length, offset, flags, True)
            first = choose.randrange(length)
            found = mapping.load(first, length - first)
            expect(found == data[offset + first : offset + length], f"wrong bytes at {offset + first}")
            mapping.unmap()

    with ThreadPoolExecutor(8) as threads:
        list(threads.map(load, range(8)))
        for _ in range(10):
            shared = Served(library, lab.path(0, "file"), len(data))
            found = threads.map(shared.load, [0] * 8, [len(data)] * 8)
            expect(all(it == data for it in found), "threads that share a mapping load wrong bytes")
    assert served_bytes(lab) > 500 * MIB


def test_the_end_of_the_file_gives_zeros_and_then_sigbus_until_the_file_grows(lab: Lab) -> None:
    library, data = start(lab)
    end = -(-SIZE // PAGE) * PAGE
    mapping = Served(library, lab.path(0, "file"), SIZE + MIB)
    expect(mapping.load(0, end) == data.ljust(end, b"\0") and mapping.is_served(), "the last page is wrong")
    outcome = in_process(lambda: Served(library, lab.path(0, "file"), SIZE + MIB).load(end, 1)).outcome()
    expect("SIGBUS" in repr(outcome), f"a load past the end gives {outcome!r}")
    write_file(lab.path(1, "file"), b"m" * 2 * PAGE, SIZE)
    expect(mapping.load(SIZE, 2 * PAGE) == b"m" * 2 * PAGE, "the mapping lacks the new bytes")


def store(path: Path) -> None:
    Mapping(os.open(path, os.O_RDWR), PAGE).store(0, b"new")


CHANGES: dict[str, tuple[int, Callable[[Path], object], bytes | None]] = {
    "another host's write": (1, lambda path: write_file(path, b"new", 0), b"new"),
    "write": (0, lambda path: write_file(path, b"new", 0), b"new"),
    "store": (0, store, b"new"),
    "another host's truncate": (1, lambda path: os.truncate(path, 0), None),
    "truncate": (0, lambda path: os.truncate(path, 0), None),
    "open that truncates": (0, lambda path: os.open(path, os.O_RDONLY | os.O_TRUNC), None),
}


@pytest.mark.parametrize("first_writer", [0, 1])
def test_a_load_sees_every_change_that_has_returned(lab: Lab, first_writer: int) -> None:
    library, _ = start(lab, size=0)
    for name, (host, change, wanted) in CHANGES.items():
        write_file(lab.path(first_writer, name), b"o" * 2 * MIB)
        wait_until(
            lambda name=name: Served(library, lab.path(0, name), may_be_refused=True).is_served(),
            "the writer's close has arrived",
        )
        mapping = Served(library, lab.path(0, name), 2 * MIB)
        assert mapping.load(0, 2 * MIB) == b"o" * 2 * MIB and mapping.is_served()
        change(lab.path(host, name))
        found = attempt(mapping.try_load, 0, 3)
        expect(found == wanted if wanted else isinstance(found, OSError), f"after {name}: {found!r}")


def test_a_mapping_outlives_its_files_name(lab: Lab) -> None:
    mapping, data = start_mapped(lab)
    write_file(lab.path(1, "other"), b"other")
    os.rename(lab.path(1, "other"), lab.path(1, "file"))
    expect(mapping.load(0, SIZE) == data, "the replaced file's bytes are gone")


def test_a_stopped_process_delays_no_writer_and_then_loads_the_new_bytes(lab: Lab) -> None:
    library, _ = start(lab)

    def load_twice() -> bytes:
        mapping = Served(library, lab.path(0, "file"))
        mapping.load(0, MIB)
        os.kill(os.getpid(), signal.SIGSTOP)
        return mapping.load(0, 3)

    reader = in_process(load_twice)
    os.waitpid(reader.pid, os.WUNTRACED)
    expect(attempt(write_file, lab.path(1, "file"), b"new", 0) is None, "the write waits for the reader")
    expect(arena_bytes(lab) == 0, "the stopped process still has its pages")
    reader.kill(signal.SIGCONT)
    expect(reader.result() == b"new", "the load is stale")


@pytest.mark.parametrize("fault", ["frozen", "frozen with a new supervisor", "cut off"])
def test_pages_do_not_outlive_their_hosts_lease(lab: Lab, fault: str) -> None:
    mapping, _ = start_mapped(lab)
    if "supervisor" in fault:
        os.kill(lab.supervisor("mount-0"), signal.SIGKILL)
        wait_until(lambda: "is now the mount's" in lab.log("mount-0"), "there is a new supervisor")
    lab.do("cut", "mount-0") if fault == "cut off" else freeze(lab.pid("mount-0"))
    assert mapping.is_served()
    write_file(lab.path(1, "file"), b"new", 0)
    load = in_thread(mapping.load, 0, 3).settle()
    lab.do("heal", "mount-0") if fault == "cut off" else lab.signal(signal.SIGCONT, "mount-0")
    expect(load.outcome(60) == b"new", f"after another host's write, a load gives {load.outcome()!r}")


@pytest.mark.parametrize("fault", ["crash", "remount", "recall", "server"])
def test_loads_in_progress_outlast_a_fault(lab: Lab, fault: str) -> None:
    library, data = start(lab)
    ended, served = [], []

    def keep_loading() -> None:
        while not ended:
            mapping = Served(library, lab.path(0, "file"), may_be_refused=True)
            served.extend([True] * mapping.is_served())
            expect(mapping.load(0, SIZE) == data, "a load gives wrong bytes")
            mapping.unmap()

    loaders = [in_thread(keep_loading) for _ in range(4)]
    for _ in range({"server": 1, "recall": 30}.get(fault, 5)):
        before = len(served)
        wait_until(lambda before=before: len(served) > before + 4, "mappings are being served")
        match fault:
            case "crash":
                lab.crash("mount-0")
            case "remount":
                lab.catena("remount", lab.path(0))
            case "recall":
                write_file(lab.path(1, "file"), data[:3], 0)
            case "server":
                lab.kill("storage-0")
    ended.append(True)
    for loader in loaders:
        loader.result()
    expect("failed their checksums" not in lab.log("mount-0"), "a sound server is blamed for bad bytes")


def test_bytes_that_fail_their_check_are_never_shown(lab: Lab) -> None:
    library, data = start(lab)
    for server in lab.servers():
        lab.flip_bit(server, data[MIB : MIB + 64])
        lab.kill(server)
        lab.do("start", server)
    found = attempt(Served(library, lab.path(0, "file")).try_load, MIB, 64, seconds=120)
    expect(isinstance(found, OSError), f"a load gives {found!r}")


def test_system_calls_can_be_given_pages_that_nobody_has_touched(lab: Lab) -> None:
    library, data = start(lab)
    for target in lab.scratch / "copy", lab.path(0, "copy"), lab.path(0, "file"):
        mapping = Served(library, lab.path(0, "file"))
        descriptor = os.open(target, os.O_WRONLY | os.O_CREAT)
        expect(libc.pwrite(descriptor, mapping.address, SIZE, SIZE) == SIZE, f"cannot write {target}")
        expect(read_file(target, SIZE, SIZE) == data, f"{target} has other bytes")


def test_a_forked_child_has_its_parents_mapping_and_gets_its_own(lab: Lab) -> None:
    mapping, data = start_mapped(lab)

    def work() -> bool:
        own = Served(mapping.library, lab.path(0, "file"))
        is_right = mapping.load(0, SIZE) == data == own.load(0, SIZE)
        mapping.unmap()
        return is_right and own.is_served()

    expect(all(it.result() for it in [in_process(work) for _ in range(3)]), "a child loads wrong bytes")
    expect(mapping.load(0, SIZE) == data and mapping.is_served(), "the children have spoiled the mapping")


def test_calls_that_change_a_mapping_do_what_they_do_through_fuse(lab: Lab) -> None:
    library, data = start(lab)
    path, writable = lab.path(0, "file"), mmap.PROT_READ | mmap.PROT_WRITE

    def fresh(length: int = SIZE, flags: int = mmap.MAP_SHARED) -> Served:
        mapping = Served(library, path, length, flags=flags)
        mapping.load(0, 2 * MIB)
        return mapping

    it = fresh(CHUNK)
    it.address = checked(library.mremap(it.address, CHUNK, SIZE, MAY_MOVE, None))
    expect(it.load(0, SIZE) == data, "a mapping that has grown is wrong")
    it, other = fresh(), fresh()
    checked(library.mremap(other.address + MIB, MIB, MIB, MOVE_TO, it.address))
    expect(it.load(0, SIZE) == data[MIB : 2 * MIB] + data[MIB:], "a mapping that was moved onto is wrong")
    it = fresh()
    checked(library.mmap(it.address, PAGE, writable, mmap.MAP_PRIVATE | mmap.MAP_ANON | MAP_FIXED, -1, 0))
    expect(it.load(0, SIZE) == bytes(PAGE) + data[PAGE:], "a mapping that was partly replaced is wrong")
    it = fresh()
    checked(library.munmap(it.address, MIB))
    expect(it.load(MIB, SIZE - MIB) == data[MIB:], "a mapping that was partly unmapped is wrong")
    outcome = attempt(lambda: checked(library.mprotect(fresh().address, PAGE, writable)))
    expect(getattr(outcome, "errno", 0) == errno.EACCES, f"making it writable gives {outcome}")
    it = fresh(flags=mmap.MAP_PRIVATE)
    checked(library.mprotect(it.address, SIZE, writable))
    it.store(0, b"own")
    expect(it.load(0, SIZE) == b"own" + data[3:], "a private store is wrong")
    for advice in mmap.MADV_DONTNEED, mmap.MADV_SEQUENTIAL, mmap.MADV_WILLNEED, mmap.MADV_DOFORK:
        for length in SIZE, MIB + PAGE:
            it = fresh()
            checked(library.madvise(it.address, length, advice))
            found = [it.load(0, SIZE), in_process(it.load, 0, SIZE).result()]
            expect(found == [data] * 2, f"advice {advice} on {length} bytes changes them")


def test_memory_that_has_replaced_a_mapping_unseen_is_left_alone(lab: Lab) -> None:
    mapping, _ = start_mapped(lab)
    other = Served(mapping.library, lab.path(0, "file"))
    flags = mmap.MAP_PRIVATE | mmap.MAP_ANON | MAP_FIXED
    checked(libc.mmap(c_void_p(mapping.address), SIZE, mmap.PROT_READ | mmap.PROT_WRITE, flags, -1, 0))
    mapping.store(0, b"own")
    write_file(lab.path(1, "file"), b"new", 0)
    expect([other.load(0, 3), mapping.load(0, 3)] == [b"new", b"own"], "the memory was overwritten")


def test_a_program_may_close_the_librarys_descriptors_and_reuse_their_numbers(lab: Lab) -> None:
    library, data = start(lab)
    before = set(os.listdir("/proc/self/fd"))
    mapping, (reading, writing) = Served(library, lab.path(0, "file")), os.pipe()
    numbers = set(map(int, set(os.listdir("/proc/self/fd")) - before)) - {reading, writing}
    os.write(writing, b"own")
    for number in numbers:
        os.dup2(reading, number)
    wait_until(lambda: not mapping.is_served(), "the library notices")
    expect(mapping.load(0, SIZE) == data, "a load gives wrong bytes")
    expect(all(map(os.fstat, numbers)) and attempt(os.read, reading, 9) == b"own", "the pipe was used")


def test_a_scan_of_a_mapping_larger_than_the_host_takes_limited_memory_and_gives_it_back(lab: Lab) -> None:
    library, data = start(lab)
    os.truncate(lab.path(1, "file"), size := 8 << 40)
    mapping, most = Served(library, lab.path(0, "file"), size), 0
    for start_at in 0, (4 << 30) - 200 * MIB, size - 400 * MIB:
        for offset in range(start_at, start_at + 400 * MIB, 40 * MIB):
            found = mapping.load(offset, 40 * MIB)
            expect(found == data[offset:].ljust(40 * MIB, b"\0"), f"wrong bytes at {offset}")
            most = max(most, arena_bytes(lab))
    assert mapping.is_served()
    expect(0 < most <= 64 * MIB, f"the mapping took {most // MIB} MiB")
    others = [Served(library, lab.path(0, "file")) for _ in range(20)]
    expect(all(it.load(0, SIZE) == data for it in others), "one of many mappings has wrong bytes")
    expect(arena_bytes(lab) <= 272 * MIB, f"many mappings take {arena_bytes(lab) // MIB} MiB")
    expect(others[0].load(0, SIZE) == data, "pages that made room come back wrong")
    for other in others:
        other.unmap()
    expect(mapping.load(0, 100 * MIB)[:SIZE] == data, "evicted pages come back wrong")
    expect(not mapping.is_served(), "a mapping that is read again is not left to the page cache")
    in_process(lambda: len(Served(library, lab.path(0, "file")).load(0, SIZE))).result()
    expect(eventually(lambda: not arenas(lab.pid("mount-0"))), "arenas outlive their use")


def test_a_mapping_that_is_read_repeatedly_keeps_its_pages_until_the_file_changes(lab: Lab) -> None:
    library, data = start(lab, size=64 * MIB, cache_mib=2048)
    mapping = Served(library, lab.path(0, "file"), len(data))
    for _ in range(4):
        expect(mapping.load(0, len(data)) == data, "a pass has wrong bytes")
    expect(mapping.is_served() and arena_bytes(lab) >= len(data), f"it keeps {arena_bytes(lab) // MIB} MiB")
    write_file(lab.path(1, "file"), b"new", 0)
    expect(mapping.load(0, len(data)) == b"new" + data[3:], "a kept page is stale")


def test_a_mapping_that_is_touched_in_small_pieces_is_left_to_the_page_cache(lab: Lab) -> None:
    library, data = start(lab)
    mapping = Served(library, lab.path(0, "file"))
    for offset in random.Random(1).sample(range(0, SIZE - 8, 256 * KIB), 60):
        expect(mapping.load(offset, 8) == data[offset : offset + 8], f"wrong bytes at {offset}")
    expect(not mapping.is_served() and served_bytes(lab) < 2 * MIB, f"{served_bytes(lab)} bytes were served")


@pytest.mark.parametrize("may_use_device", [False, True])
def test_another_user_is_served_only_with_the_right_to_a_userfaultfd(lab: Lab, may_use_device: bool) -> None:
    device, own = Path("/dev/userfaultfd"), lab.scratch / "devices"
    if not device.exists() or Path("/proc/sys/vm/unprivileged_userfaultfd").read_text() != "0\n":
        pytest.skip("the device does not decide that here")
    library, data = start(lab)
    # Only this test's mount namespace sees these.
    own.mkdir()
    lab.run("mount", "-t", "tmpfs", "none", own)
    os.mknod(own / "node", stat.S_IFCHR, device.stat().st_rdev)
    (own / "node").chmod(0o666 if may_use_device else 0o600)
    lab.run("mount", "--bind", own / "node", device)

    def load() -> list[bool]:
        mapping = Served(library, lab.path(0, "file"), may_be_refused=True)
        libc.prctl(4, 1)  # PR_SET_DUMPABLE, to look at its own descriptors.
        may_write = any(isinstance(attempt(os.open, it, os.O_RDWR), int) for it in arenas("self"))
        return [mapping.load(0, SIZE) == data, mapping.is_served(), may_write]

    found = in_process(load, user=NOBODY).result()
    expect(found == [True, may_use_device, False], f"right, served and writable: {found}")


def test_unmodified_programs_are_served_in_a_container_and_under_signals(lab: Lab) -> None:
    start(lab)
    program = """
import mmap, signal, sys
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.0005, 0.0005)
with open(sys.argv[1], "rb") as file:
    data = file.read()
    for _ in range(20):
        with mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as mapping:
            assert mapping[:] == data
signal.setitimer(signal.ITIMER_REAL, 0)
"""
    container = ["unshare", "--pid", "--fork", "--net", "--ipc", "--mount-proc"]
    lab.catena("run", "--", *container, sys.executable, "-c", program, lab.path(0, "file"))
    expect(served_bytes(lab) == 20 * SIZE, f"{served_bytes(lab)} bytes were served")
