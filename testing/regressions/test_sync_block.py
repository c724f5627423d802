"""`syncfs` and `sync` on a mount that learns of them through its loop device, as before Linux 6.18.

A newer kernel is made to do the same. `sync` would wait for every other test's mounts, so it is called only
in an emulated machine: see testing/kernels.
"""

import contextlib
import errno
import fcntl
import itertools
import os
import re
import select
import signal
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import (
    HUNG,
    MIB,
    PAGE,
    Lab,
    Mapping,
    attempt,
    checked,
    eventually,
    expect,
    in_process,
    in_thread,
    known_issue,
    libc,
    read_file,
    summary,
    wait_until,
    write_file,
)
from harness.lab import freeze

KERNEL = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))
CALLS = ["syncfs", "sync"] if "CATENA_EMULATED" in os.environ else ["syncfs"]
HAS_SHARED_MAPPINGS, HAS_TRIPWIRE, HAS_SYNCFS = KERNEL >= (6, 6), KERNEL < (6, 16), KERNEL >= (6, 18)
MNT_FORCE, MNT_DETACH = 1, 2


def up(lab: Lab) -> None:
    if not HAS_TRIPWIRE:
        os.environ["CATENA_SYNC_BLOCK"] = "true"
    lab.up()


def syncfs(descriptor: int) -> None:
    checked(libc.syncfs(descriptor))


def call_of(name: str, descriptor: int) -> Callable[[], None]:
    return os.sync if name == "sync" else lambda: syncfs(descriptor)


def create(path: Path) -> int:
    return os.open(path, os.O_RDWR | os.O_CREAT)


def device_of(path: Path) -> Path:
    number = path.stat().st_dev
    return Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}")


def watch_loop_device(path: Path) -> Callable[[], bool]:
    """Returns a function that tells whether the device has been freed. Another test may take it at once."""
    sequence = device_of(path) / "diskseq"
    attached = sequence.read_text()
    return lambda: sequence.read_text() != attached


def processes_of(lab: Lab) -> dict[str, int]:
    def is_guard(process: Path) -> bool:
        with contextlib.suppress(OSError):
            # Reading the command line of another test's process could wait for that test's mount.
            is_a_guard = (process / "comm").read_bytes() == b"fuse-guard\n"
            return is_a_guard and bytes(lab.path(0)) in (process / "cmdline").read_bytes().split(b"\0")
        return False

    guard = wait_until(lambda: next(filter(is_guard, Path("/proc").glob("[0-9]*")), None), "the guard runs")
    return {"serving": lab.pid("mount-0"), "supervisor": lab.supervisor("mount-0"), "guard": int(guard.name)}


def kill_together(*pids: int) -> None:
    freeze(*pids)
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)


def crash_under_a_new_supervisor(lab: Lab) -> None:
    lab.forget_logs("mount-0")
    os.kill(lab.supervisor("mount-0"), signal.SIGKILL)
    wait_until(lambda: "is now the mount's supervisor" in lab.log("mount-0"), "another supervisor runs")
    lab.signal(signal.SIGKILL, "mount-0")
    wait_until(lambda: "has been restarted" in lab.log("mount-0"), "another process serves")


EVENTS: dict[str, Callable[[Lab], object]] = {
    "nothing": lambda lab: None,
    "crash": lambda lab: lab.crash("mount-0"),
    "remount": lambda lab: lab.catena("remount", lab.path(0)),
    "new supervisor": crash_under_a_new_supervisor,
}


@pytest.mark.skip_silent_witnesses
@pytest.mark.parametrize("event", EVENTS)
def test_writes_are_buffered_and_a_sync_waits_until_they_are_saved(lab: Lab, event: str) -> None:
    up(lab)
    EVENTS[event](lab)
    descriptor, data = create(lab.path(0, "file")), os.urandom(MIB)
    lab.signal(signal.SIGSTOP, *lab.servers())
    expect(attempt(os.write, descriptor, data) == MIB, "the write waits for the servers")
    syncs = [in_thread(call_of(call, descriptor)) for call in CALLS * 2]
    expect(not eventually(lambda: any(it.has_ended() for it in syncs), 1), "a sync does not wait")
    # The block is in flight, so it is not SYNCFS that holds the calls.
    assert (device_of(lab.path(0)) / "inflight").read_text().split()[1] != "0"
    lab.signal(signal.SIGCONT, *lab.servers())
    expect((outcomes := [it.outcome(60) for it in syncs]) == [None] * len(syncs), f"they give {outcomes}")
    lab.kill("mount-0")
    expect((found := in_thread(read_file, lab.path(1, "file")).result()) == data, f"it has {summary(found)}")


@pytest.mark.parametrize("call", CALLS)
def test_each_sync_saves_the_writes_and_stores_since_the_last(lab: Lab, call: str) -> None:
    up(lab)
    write_file(lab.path(0, "mapped"), b"0")
    written = create(lab.path(0, "written"))
    mapping = Mapping(create(lab.path(0, "mapped")), PAGE) if HAS_SHARED_MAPPINGS else None
    for turn in b"1", b"2", b"3":
        os.write(written, turn)
        call_of(call, written)()
        # No write follows the store, so nothing but the sync tells the mount of it.
        mapping.store(0, turn) if mapping else write_file(lab.path(0, "mapped"), turn, 0)
        call_of(call, written)()
    lab.kill("mount-0")
    found = [in_thread(read_file, lab.path(1, name)).result() for name in ("written", "mapped")]
    expect(found == [b"123", b"3"], f"the files have {found}")


def cover(lab: Lab) -> None:
    lab.run("mount", "--no-canonicalize", "-t", "tmpfs", "cover", lab.path(0))


def skip_without_shared_mappings() -> None:
    if not HAS_SHARED_MAPPINGS:
        pytest.skip("the kernel refuses shared mappings")


@pytest.mark.parametrize(
    "point", ["visible", pytest.param("covered", marks=known_issue("flusher-drops-the-pages-of-a-read"))]
)
def test_a_read_into_a_mapping_survives_the_flushers_write_of_the_block(lab: Lab, point: str) -> None:
    """An `fsync` of the loop device stands for the flusher, and the second mount for a local disk."""
    skip_without_shared_mappings()
    up(lab)
    write_file(lab.path(1, "source"), data := os.urandom(16 * PAGE))
    source, target = os.open(lab.path(1, "source"), os.O_RDONLY), create(lab.path(0, "array"))
    os.ftruncate(target, len(data))
    array = Mapping(target, len(data))
    array.load(0, len(data))
    block = os.open(f"/dev/{device_of(lab.path(0)).resolve().name}", os.O_RDONLY)
    if point == "covered":
        cover(lab)
    lab.do("pause", "mount-1")
    read = in_thread(libc.pread, source, array.address, len(data), 0).settle()
    os.fsync(block)
    lab.do("resume", "mount-1")
    assert read.result() == len(data)
    expect((synced := attempt(array.sync)) is None, f"msync gives {synced}")
    expect((found := read_file(lab.path(1, "array"))) == data, f"the file has {summary(found)}")


@pytest.mark.parametrize("file", ["old", "leased", "covered"])
def test_syncfs_saves_the_stores_to_a_file_that_is(lab: Lab, file: str) -> None:
    """The mount cannot open the last two itself. The signal for a broken lease would end the test."""
    skip_without_shared_mappings()
    up(lab)
    here, there = lab.paths("array")
    write_file(there, bytes(MIB))
    os.utime(there, (1, 1))
    array = Mapping(descriptor := create(here), MIB)
    if file == "leased":
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    elif file == "covered":
        cover(lab)
    for _ in range(2):
        array.store(0, data := os.urandom(MIB))
        expect((synced := attempt(syncfs, descriptor, seconds=60)) is None, f"syncfs gives {synced}")
    lab.do("pause", "mount-0")
    expect((found := in_thread(read_file, there).result()) == data, f"the file has {summary(found)}")


def test_every_caller_is_told_of_writes_that_a_crash_drops_while_it_waits(lab: Lab) -> None:
    up(lab)
    writer, others = create(lab.path(0, "file")), [os.open(lab.path(0), os.O_RDONLY) for _ in range(6)]
    os.write(writer, b"data")
    lab.signal(signal.SIGSTOP, "mount-0")
    syncs = [in_thread(syncfs, descriptor).settle(0.1) for descriptor in [writer, *others]]
    lab.crash("mount-0")
    outcomes = [it.outcome(60) for it in syncs]
    expect(all(isinstance(it, OSError) and it.errno == errno.EIO for it in outcomes), f"they give {outcomes}")
    for descriptor in writer, writer, os.open(lab.path(0), os.O_RDONLY):
        expect(isinstance(attempt(syncfs, descriptor), OSError), "a later syncfs succeeds")
    assert isinstance(attempt(os.fsync, writer), OSError)
    # As on a local disk, a descriptor reports once what others have been told since its last call.
    attempt(syncfs, writer)
    expect(
        (outcome := attempt(syncfs, writer)) is None, f"after fsync has reported the loss, it gives {outcome}"
    )


@pytest.mark.skip_silent_witnesses
def test_a_save_that_a_crash_cuts_short_is_answered_by_the_successor(lab: Lab) -> None:
    up(lab)
    writer, others = create(lab.path(0, "file")), [os.open(lab.path(0), os.O_RDONLY) for _ in range(3)]
    lab.signal(signal.SIGSTOP, *lab.servers())
    os.write(writer, b"data")
    syncs = [in_thread(syncfs, descriptor).settle(0.3) for descriptor in others]
    lab.crash("mount-0")
    lab.crash("mount-0")
    lab.signal(signal.SIGCONT, *lab.servers())
    outcomes = [it.outcome(60) for it in syncs]
    expect(all(isinstance(it, OSError) for it in outcomes), f"they give {outcomes}")


def test_a_covered_mount_reports_a_loss(lab: Lab) -> None:
    up(lab)
    os.write(writer := create(lab.path(0, "file")), b"data")
    cover(lab)
    lab.crash("mount-0")
    outcomes = [attempt(syncfs, writer) for _ in range(2)]
    expect(all(isinstance(it, OSError) for it in outcomes), f"syncfs gives {outcomes}")


@pytest.mark.parametrize("victims", ["serving supervisor", "serving supervisor guard"])
@pytest.mark.parametrize("moment", ["before", "during"])
def test_the_death_of_the_whole_mount_fails_syncfs_and_leaves_nothing_stuck(
    lab: Lab, victims: str, moment: str
) -> None:
    up(lab)
    is_freed, pids = watch_loop_device(lab.path(0)), [processes_of(lab)[it] for it in victims.split()]
    writers = [create(lab.path(0, f"file-{number}")) for number in range(4 if HAS_TRIPWIRE else 1)]
    for writer in writers:
        os.write(writer, b"data")
    freeze(*pids) if moment == "during" else kill_together(*pids)
    syncs = [in_thread(syncfs, writer).settle(0.1) for writer in writers]
    others = [in_thread(call_of(call, writers[0])).settle(0.1) for call in CALLS[1:]]
    kill_together(*pids) if moment == "during" else None
    outcomes = [it.outcome() for it in syncs]
    expect(all(isinstance(it, OSError) for it in outcomes), f"syncfs gives {outcomes}")
    expect(all(it.outcome() is None for it in others), "sync hangs")
    for writer in writers:
        attempt(os.close, writer)
    expect(attempt(libc.umount2, bytes(lab.path(0)), 0) == 0, "umount fails")
    expect(eventually(is_freed), "the loop device stays")


@pytest.mark.parametrize("way", ["umount", "frozen", "crashed", "forced", "SIGTERM"])
def test_an_unmount_frees_the_loop_device(lab: Lab, way: str) -> None:
    up(lab)
    is_freed, supervisor = watch_loop_device(lab.path(0)), os.pidfd_open(lab.supervisor("mount-0"))
    os.write(writer := create(lab.path(0, "file")), b"data")
    if way == "SIGTERM":
        signal.pidfd_send_signal(supervisor, signal.SIGTERM)
    elif way == "forced":
        checked(libc.umount2(bytes(lab.path(0)), MNT_FORCE | MNT_DETACH))
    else:
        os.close(writer)
        if way == "frozen":
            lab.signal(signal.SIGSTOP, "mount-0")
        elif way == "crashed":
            lab.do("cut", "mount-0")
            lab.do("crash", "mount-0")
        expect((outcome := attempt(libc.umount2, bytes(lab.path(0)), 0)) == 0, f"umount gives {outcome}")
        lab.signal(signal.SIGCONT, "mount-0") if way == "frozen" else lab.do("heal", "mount-0")
    expect(select.select([supervisor], [], [], 60)[0], "the supervisor does not exit")
    expect(all(attempt(call_of(call, writer)) is None for call in CALLS[1:]), "sync hangs")
    if way in ("SIGTERM", "forced"):
        attempt(os.close, writer)
    expect(eventually(is_freed), "the loop device stays")
    expect((found := in_thread(read_file, lab.path(1, "file")).result()) == b"data", f"the file has {found}")


def test_a_mount_that_is_killed_as_the_last_in_its_namespace_exits(lab: Lab) -> None:
    up(lab)
    mount = lab.mount(
        point := lab.scratch / "alone", "--pid-file", lab.scratch / "pid", under=["unshare", "-m"]
    )
    is_freed = watch_loop_device(Path(f"/proc/{mount.pid}/root{point}"))
    serving = os.pidfd_open(pid := int((lab.scratch / "pid").read_text()))
    kill_together(mount.pid, pid)
    expect(mount.has_ended(30) and select.select([serving], [], [], 30)[0], "a process of the mount hangs")
    expect(eventually(is_freed), "the loop device stays")


def test_a_program_that_reads_the_loop_device_does_not_hang(lab: Lab) -> None:
    up(lab)
    device = Path("/dev") / device_of(lab.path(0)).resolve().name
    for words in ["dd", f"if={device}", "of=/dev/null", "iflag=direct", "bs=1M"], ["losetup", device]:
        expect(lab.spawn(*words).has_ended(30), f"{words[0]} hangs")
    os.write(writer := create(lab.path(0, "file")), b"data")
    syncfs(writer)
    lab.kill("mount-0")
    expect((found := in_thread(read_file, lab.path(1, "file")).result()) == b"data", f"the file has {found}")


def expect_buffering(lab: Lab) -> None:
    descriptor = create(lab.path(0, "buffered"))
    lab.signal(signal.SIGSTOP, *lab.servers())
    expect(attempt(os.write, descriptor, b"data") == 4, "a write waits for the servers")
    lab.signal(signal.SIGCONT, *lab.servers())
    os.close(descriptor)


def expect_no_buffering(lab: Lab) -> None:
    descriptor = create(lab.path(0, "waiting"))
    lab.signal(signal.SIGSTOP, *lab.servers())
    writing = in_thread(os.write, descriptor, b"data")
    expect(not writing.has_ended(1), "a write is buffered")
    lab.signal(signal.SIGCONT, *lab.servers())
    assert writing.result(60) == 4


@pytest.mark.skip_silent_witnesses
@pytest.mark.parametrize("supervisor", ["stays", "is replaced"])
def test_a_mount_is_rolled_back_and_upgraded_again(lab: Lab, supervisor: str) -> None:
    new = lab.use_previous_release()
    up(lab)
    lab.do("upgrade", "mount-0", "--binary", new)
    expect_buffering(lab)
    # Only a new mount has this release's supervisor.
    lab.kill("mount-0")
    lab.run(new, "lab", "start", lab.directory, "mount-0")
    assert (device_of(lab.path(0)) / "size").read_text().strip() != "0", "the mount has a sync block"
    os.write(writer := create(lab.path(0, "file")), b"1")
    lab.catena("remount", lab.path(0))
    expect_buffering(lab)
    if supervisor == "is replaced":
        crash_under_a_new_supervisor(lab)
    os.write(writer, b"2")
    # It fails once if the block was dirty when its connection ended with the supervisor.
    expect(attempt(syncfs, writer) is not HUNG and attempt(syncfs, writer) is None, "syncfs fails or hangs")
    lab.run(new, "remount", lab.path(0))
    expect_buffering(lab)
    os.write(writer, b"3")
    syncfs(writer)
    lab.kill("mount-0")
    expect((found := in_thread(read_file, lab.path(1, "file")).result()) == b"123", f"the file has {found}")


@pytest.mark.skip_silent_witnesses
def test_a_mount_stops_buffering_if_the_connection_of_its_block_is_aborted(lab: Lab) -> None:
    up(lab)
    writer, device = create(lab.path(0, "file")), Path("/dev") / device_of(lab.path(0)).resolve().name
    os.write(writer, b"1")
    major, minor = lab.run("losetup", "--noheadings", "--output=BACK-MAJ:MIN", device).stdout.split(":")
    assert int(major) == 0 and int(minor) != 0
    (lab.scratch / "connections" / minor.strip() / "abort").write_text("1")
    expect(eventually(lambda: "syncfs no longer reaches" in lab.log("mount-0")), "the mount does not notice")
    expect_no_buffering(lab)
    os.write(writer, b"2")
    lab.kill("mount-0")
    expect((found := in_thread(read_file, lab.path(1, "file")).result()) == b"12", f"the file has {found}")


def test_no_confirmed_record_is_lost_while_the_mount_crashes_and_is_remounted(lab: Lab) -> None:
    def keep_writing(number: int) -> None:
        """Each record is a file of its own, since a descriptor whose writes were dropped fails for good."""
        with open(lab.scratch / f"confirmed-{number}", "w", buffering=1) as confirmed:
            for name in (f"{number}-{turn}" for turn in itertools.count()):
                descriptor = create(lab.path(0, name))
                try:
                    os.write(descriptor, name.encode())
                    syncfs(descriptor)
                    print(name, file=confirmed)
                except OSError:
                    os.fsync(descriptor)

    def outlast_errors(number: int) -> None:
        for attempt_number in itertools.count():
            with contextlib.suppress(OSError):
                keep_writing(number + 4 * attempt_number)
            if not lab.is_running("mount-0") and (lab.scratch / "ended").exists():
                return

    def confirmed() -> list[str]:
        return [name for file in lab.scratch.glob("confirmed-*") for name in file.read_text().split()]

    def await_progress() -> None:
        before = len(confirmed())
        expect(eventually(lambda: len(confirmed()) >= before + 8, 60), "no syncfs succeeds any more")

    up(lab)
    writers = [in_process(outlast_errors, number) for number in range(4)]
    for event in ["crash", "remount"] * 3 + ["new supervisor"]:
        await_progress()
        EVENTS[event](lab)
    await_progress()
    (lab.scratch / "ended").touch()
    names = confirmed()
    lab.kill("mount-0")
    assert all(writer.has_ended(60) for writer in writers)
    # Without a tripwire, only one caller learns of the mount's death.
    names = confirmed() if HAS_TRIPWIRE else names
    lost = in_thread(lambda: [name for name in names if read_file(lab.path(1, name)) != name.encode()])
    expect(not lost.result(120), f"syncfs confirmed {lost.result()}, which were lost")
