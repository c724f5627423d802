"""What a call's answer promises about a write: that it is saved, whole, visible, or has not happened."""

import contextlib
import ctypes
import errno
import fcntl
import functools
import os
import select
import signal
import tarfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import (
    CHUNK,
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

PUNCH_HOLE, KEEP_SIZE = 2, 1
MS_BIND, MNT_DETACH = 4096, 2


def take_turns(descriptors):
    """Makes a file shared, so that its writes are no longer buffered."""
    for descriptor in descriptors * 5:
        os.pwrite(descriptor, b"x", 0)


def test_an_appender_is_told_once_of_appends_that_were_lost_before_its_open(lab):
    lab.up()
    here, there = lab.paths("log")
    os.write(os.open(here, os.O_WRONLY | os.O_CREAT | os.O_APPEND), b"lost")
    lab.crash("mount-0")
    healthy = os.open(there, os.O_WRONLY | os.O_APPEND)
    os.write(healthy, b"kept")
    lab.catena("remount", lab.path(1))
    synced, found = attempt(os.fsync, healthy), read_file(there)
    expect(isinstance(synced, OSError) or found == b"lostkept", "fsync hid the loss")
    expect(found.endswith(b"kept"), f"the log has {found}")
    for outcome in attempt(os.fsync, healthy), attempt(os.rename, there, lab.path(1, "rotated")):
        expect(outcome is None, f"a later call gives {outcome}")


def test_a_logs_other_writers_see_neither_an_error_nor_a_loss_when_one_dies(lab):
    lab.up()
    here, there = lab.paths("log")
    healthy, dying = os.open(there, os.O_WRONLY | os.O_CREAT | os.O_APPEND), os.open(here, os.O_WRONLY)
    lab.catena("remount", lab.path(1))
    os.pwritev(dying, [b"first"], 0, os.RWF_APPEND)
    os.write(os.open(here, os.O_WRONLY | os.O_APPEND), b"second")
    lab.crash("mount-0")
    synced, found = attempt(os.fsync, healthy), read_file(there)
    expect(synced is None and found == b"firstsecond", f"fsync gives {synced}, and the log has {found}")


@pytest.mark.parametrize(
    "opened",
    [
        "as the creator",
        "before the write",
        "after the write",
        "before an upgrade",
        pytest.param("only to read", marks=known_issue("healthy-host-hears-of-another-hosts-loss")),
    ],
)
def test_only_the_host_that_failed_sees_an_error(lab, opened):
    lab.up()
    here, there = lab.paths("checkpoint")
    flags = os.O_CREAT | (os.O_RDONLY if opened == "only to read" else os.O_WRONLY)
    if opened == "as the creator":
        healthy = os.open(there, flags)
    dying = os.open(here, os.O_WRONLY | os.O_CREAT)
    os.write(dying, b"old")
    if opened not in ("as the creator", "after the write"):
        healthy = os.open(there, flags)
    if opened == "before an upgrade":
        lab.catena("remount", lab.path(1))
    os.pwrite(dying, b"new", 0)
    if opened == "after the write":
        healthy = os.open(there, flags)
    os.pwrite(dying, b"N", 0)
    lab.crash("mount-0")
    synced, found = attempt(os.fsync, healthy), read_file(there)
    expect(synced is None and found == b"New", f"fsync gives {synced}, and the file has {found}")


def drop_a_write(lab, name):
    """Mount 0 loses a write that has returned."""
    os.pwrite(os.open(lab.path(0, name), os.O_WRONLY), b"lost", 0)
    lab.crash("mount-0")


def errnos(*calls):
    return [getattr(outcome, "errno", outcome) for outcome in map(attempt, calls)]


@pytest.mark.parametrize("how", ["upgrade", "crash"])
def test_a_descriptor_hears_of_a_loss_although_its_mounts_process_is_replaced(lab, how):
    def replace():
        lab.crash("mount-1") if how == "crash" else lab.catena("remount", lab.path(1))

    lab.up(mounts=3)
    write_file(lab.path(2, "checkpoint"), b"header")
    coordinator = os.open(lab.path(1, "checkpoint"), os.O_RDONLY)
    drop_a_write(lab, "checkpoint")
    assert isinstance(attempt(os.fsync, os.open(lab.path(2, "checkpoint"), os.O_RDONLY)), OSError)
    later = os.open(lab.path(1, "checkpoint"), os.O_RDONLY)
    replace()
    found = errnos(*[functools.partial(os.fsync, each) for each in (coordinator, coordinator, later)])
    expect(found == [errno.EIO, None, None], f"two syncs, and one of a later descriptor, give {found}")
    replace()
    expect(attempt(os.fsync, coordinator) is None, "the loss is reported again")


@pytest.mark.parametrize("how", ["through the proxy", "after a fork"])
def test_a_python_file_hears_of_a_loss_that_another_host_has_reported(lab, how):
    lab.up()
    write_file(lab.path(1, "checkpoint"), b"header")
    client = lab.package().Client(read_proxy=how == "through the proxy")
    coordinator = client.open("/checkpoint")
    drop_a_write(lab, "checkpoint")
    assert isinstance(attempt(os.fsync, os.open(lab.path(1, "checkpoint"), os.O_RDONLY)), OSError)
    syncs = (coordinator.fsync, coordinator.fsync, client.open("/checkpoint").fsync)
    found = in_process(errnos, *syncs).result() if how == "after a fork" else errnos(*syncs)
    expect(found == [errno.EIO, None, None], f"two syncs, and one of a later file, give {found}")


def test_a_move_between_volumes_fails_until_a_sync_has_reported_the_loss(lab):
    lab.up("--volumes=2")
    write_file(lab.path(1, "draft"), b"header")
    drop_a_write(lab, "draft")
    system = lab.package().CatenaFileSystem()
    move = functools.partial(system.mv, "/draft", "/volume-1/checkpoint")
    found = errnos(move, move, system.client.open("/draft").fsync, move)
    expect(found == [errno.EIO] * 3 + [None], f"two moves, a sync and a move give {found}")


def test_a_move_between_volumes_keeps_a_change_that_comes_just_before_the_removal(lab):
    lab.up("--volumes=2", servers=1, mounts=1)
    write_file(lab.path(0, "latest"), b"old")
    system = lab.package().CatenaFileSystem()
    remove = system._remove

    def replace_and_remove(*arguments, **options):
        write_file(lab.path(0, "next"), b"new")
        os.rename(lab.path(0, "next"), lab.path(0, "latest"))
        remove(*arguments, **options)

    system._remove = replace_and_remove
    outcome = attempt(system.mv, "/latest", "/volume-1/latest", seconds=60)
    assert outcome is None or outcome.errno == errno.EBUSY
    found = [attempt(read_file, lab.path(0, name)) for name in ("latest", "volume-1/latest")]
    expect(b"new" in found, f"the source and the target hold {found}")


@pytest.mark.parametrize("flags", [0, os.O_APPEND], ids=["overwrite", "append"])
@pytest.mark.parametrize("writers", [1, 2])
def test_a_move_between_volumes_keeps_an_unsynced_write_just_before_the_removal(lab, flags, writers):
    lab.up("--volumes=2", servers=1)
    write_file(lab.path(0, "latest"), b"old")
    descriptors = [os.open(path, os.O_WRONLY | flags) for path in lab.paths("latest")[:writers]]
    system = lab.package().CatenaFileSystem()
    remove = system._remove

    def write_and_remove(*arguments, **options):
        os.write(descriptors[0], b"new")
        remove(*arguments, **options)

    system._remove = write_and_remove
    outcome = attempt(system.mv, "/latest", "/volume-1/latest", seconds=60)
    expect(getattr(outcome, "errno", None) == errno.EBUSY, f"the move gives {outcome!r}")
    assert read_file(lab.path(1, "latest")).endswith(b"new")
    # The descriptors are still open, but idle.
    system._remove = remove
    system.mv("/latest", "/volume-1/latest")
    assert read_file(lab.path(1, "volume-1/latest")).endswith(b"new") and not system.exists("/latest")


@pytest.mark.parametrize("call", ["overwrite", "slice"])
@pytest.mark.skip_silent_witnesses
def test_a_host_that_dies_in_a_write_leaves_no_error_for_another_that_reads_and_writes(lab, call):
    lab.up()
    here, there = lab.paths("file")
    write_file(there, b"old")
    healthy = os.open(there, os.O_RDWR)
    dying = os.open(here, os.O_WRONLY)
    if call == "slice":
        take_turns([healthy, dying])
    length, offset = (CHUNK, CHUNK) if call == "slice" else (1, 0)
    lab.each("pause", *lab.servers())
    writing = in_thread(os.pwrite, dying, b"n" * length, offset).settle()
    assert not writing.has_ended(0.3)
    lab.crash("mount-0")
    lab.each("resume", *lab.servers())
    synced = attempt(os.fsync, healthy, seconds=60)
    expect(synced is None, f"fsync gives {synced}")


def test_syncfs_saves_an_open_files_writes_or_fails_without_a_loop_device(lab):
    if os.path.exists("/dev/loop-control"):
        checked(libc.mount(b"/dev/null", b"/dev/loop-control", None, MS_BIND, None))
    lab.up()
    here, there = lab.paths("checkpoint")
    descriptor, data = os.open(here, os.O_WRONLY | os.O_CREAT), os.urandom(MIB)
    os.write(descriptor, data)
    result = libc.syncfs(descriptor)
    lab.kill("mount-0")
    found = in_thread(read_file, there).result()
    expect(result != 0 or found == data, f"syncfs succeeded, and the file has {summary(found)}")


@pytest.mark.parametrize("call", ["append", "overwrite", "copy", "allocate"])
def test_a_mount_without_syncfs_buffers_no_change(lab, call):
    lab.up("--syncfs=false")
    here, there = lab.paths("file")
    write_file(there, b"old")
    descriptor = os.open(here, os.O_RDWR | (os.O_APPEND if call == "append" else 0))
    change, expected = {
        "append": (lambda: os.write(descriptor, b"new"), b"oldnew"),
        "overwrite": (lambda: os.write(descriptor, b"new"), b"new"),
        "copy": (lambda: os.copy_file_range(descriptor, descriptor, 3, 0, 3), b"oldold"),
        "allocate": (lambda: os.posix_fallocate(descriptor, 0, 4), b"old\0"),
    }[call]
    change()
    lab.kill("mount-0")
    found = in_thread(read_file, there).result()
    expect(found == expected, f"the file has {found}")


@pytest.mark.skip_silent_witnesses
def test_an_operator_may_buffer_without_syncfs_and_is_told_what_that_gives_up(lab):
    lab.up("--syncfs=false", "--flag=mount=--buffer-without-syncfs")
    descriptor = os.open(lab.path(0, "file"), os.O_WRONLY | os.O_CREAT)
    lab.each("pause", *lab.servers())
    expect(attempt(os.write, descriptor, b"data") == 4, "the write waits for the servers")
    expect("syncfs and sync save nothing" in lab.log("mount-0"), "the mount gives no warning")


def up_with_syncfs(lab):
    if not os.access("/dev/loop-control", os.W_OK):
        pytest.skip("there are no loop devices")
    lab.up()
    assert " - fuseblk.catena catena " in Path("/proc/self/mountinfo").read_text()


def test_syncfs_saves_writes_and_stores(lab):
    up_with_syncfs(lab)
    write_file(lab.path(0, "mapped"), b"old")
    descriptor, data = os.open(lab.path(0, "written"), os.O_WRONLY | os.O_CREAT), os.urandom(5 * MIB)
    lab.catena("remount", lab.path(0))
    os.write(descriptor, data)
    mapping = Mapping(os.open(lab.path(0, "mapped"), os.O_RDWR), PAGE)
    mapping.store(0, b"new")
    checked(libc.syncfs(descriptor))
    lab.kill("mount-0")
    found = [in_thread(read_file, lab.path(1, name)).result() for name in ("written", "mapped")]
    expect(found == [data, b"new"], f"the files have {list(map(summary, found))}")


@pytest.mark.parametrize("is_plain", [False, True], ids=["fuseblk", "plain"])
def test_a_mount_tells_the_operator_if_it_was_started_without_syncfs(lab, is_plain):
    def scrape():
        url = f"http://{lab.flag('mount-0', '--metrics-listen')}/metrics"
        with contextlib.suppress(OSError), urllib.request.urlopen(url, timeout=30) as reply:
            return reply.read()

    def complains():
        return b"catena_mount_lacks_syncfs 1" in wait_until(scrape, "the serving process has its port")

    if is_plain:
        lab.up("--syncfs=false")
    else:
        up_with_syncfs(lab)
    assert not complains()
    lab.catena("remount", lab.path(0), "--", "--syncfs=true")
    told = [complains(), "buffer-without-syncfs" in lab.log("mount-0")]
    expect(told == [is_plain] * 2, f"the metric and the log give {told}")


def test_syncfs_reports_writes_that_a_crash_has_dropped(lab):
    up_with_syncfs(lab)
    descriptor = os.open(lab.path(0, "file"), os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"data")
    lab.crash("mount-0")
    expect(libc.syncfs(descriptor) != 0, "syncfs succeeded")
    assert isinstance(attempt(os.fsync, descriptor), OSError)
    checked(libc.syncfs(descriptor))


def test_a_mount_for_syncfs_stops_although_nobody_serves_it(lab):
    up_with_syncfs(lab)
    supervisor = os.pidfd_open(lab.supervisor("mount-0"))
    lab.do("cut", "mount-0")
    lab.do("crash", "mount-0")
    signal.pidfd_send_signal(supervisor, signal.SIGTERM)
    expect(select.select([supervisor], [], [], 20)[0], "the supervisor does not exit")


def test_a_mount_for_syncfs_is_unmounted_although_nobody_serves_it(lab):
    up_with_syncfs(lab)
    supervisor, point = os.pidfd_open(lab.supervisor("mount-0")), bytes(lab.path(0))
    serving = lab.pid("mount-0")
    children = Path("/proc/{0}/task/{0}/children".format(lab.supervisor("mount-0")))
    lab.do("cut", "mount-0")
    lab.do("crash", "mount-0")
    wait_until(lambda: set(children.read_text().split()) - {str(serving)}, "a new process starts")
    unmounted = attempt(libc.umount2, point, 0)
    expect(unmounted == 0, f"umount gives {unmounted}")
    lab.do("heal", "mount-0")
    expect(select.select([supervisor], [], [], 30)[0], "the supervisor does not exit")


def test_a_mount_for_syncfs_is_unmounted_although_its_serving_process_is_frozen(lab):
    up_with_syncfs(lab)
    supervisor = os.pidfd_open(lab.supervisor("mount-0"))
    lab.signal(signal.SIGSTOP, "mount-0")
    unmounted = attempt(libc.umount2, bytes(lab.path(0)), MNT_DETACH)
    expect(unmounted == 0, f"umount -l gives {unmounted}")
    lab.signal(signal.SIGCONT, "mount-0")
    expect(select.select([supervisor], [], [], 30)[0], "the supervisor does not exit")


def test_a_detached_mount_for_syncfs_is_let_go_although_nobody_serves_it(lab):
    up_with_syncfs(lab)
    reference = os.open(lab.path(0), os.O_PATH)
    checked(libc.umount2(bytes(lab.path(0)), MNT_DETACH))
    lab.do("cut", "mount-0")
    lab.signal(signal.SIGKILL, "mount-0")
    expect(attempt(os.close, reference) is None, "the mount's last user hangs")


def test_a_mount_for_syncfs_can_be_killed_as_the_last_in_its_namespace(lab):
    up_with_syncfs(lab)
    (point := lab.scratch / "alone").mkdir()
    cluster = ["--managers", lab.flag("mount-0", "--managers"), "--credentials", lab.credentials("client")]
    flags = ["--cache-mib=64", "--pid-file", pid_file := lab.scratch / "pid"]
    mount = lab.spawn("unshare", "--mount", lab.binary, "mount", *cluster, *flags, point)
    wait_until(lambda: "mounted on" in mount.output(), "the mount starts")
    serving = os.pidfd_open(int(pid_file.read_text()))
    # It would otherwise start another supervisor.
    signal.pidfd_send_signal(serving, signal.SIGSTOP)
    os.kill(mount.pid, signal.SIGKILL)
    expect(mount.has_ended(20), "the supervisor hangs")
    with contextlib.suppress(ProcessLookupError):
        signal.pidfd_send_signal(serving, signal.SIGKILL)
    expect(select.select([serving], [], [], 20)[0], "the serving process hangs")


def expect_whole_appends(large_path, small_path, length, append=os.write, flags=os.O_APPEND):
    """One host appends large records, while another appends single bytes."""
    large = os.open(large_path, os.O_WRONLY | os.O_CREAT | flags)
    small = os.open(small_path, os.O_WRONLY | os.O_APPEND)
    appends = in_thread(lambda: [append(large, bytes([number]) * length) for number in range(1, 11)])
    while not appends.has_ended():
        os.write(small, b"\0")
    assert appends.result() == [length] * 10
    log = read_file(small_path)
    split = [number for number in range(1, 11) if log.rindex(number) - log.index(number) >= length]
    expect(not split, f"another host's records lie inside the appends {split}")


def test_an_append_of_20_mib_is_stored_in_one_piece(lab):
    lab.up()
    expect_whole_appends(*lab.paths("log"), 20 * MIB)


@pytest.mark.skip_silent_witnesses
def test_long_appends_stay_whole_however_long_another_host_waits(lab):
    lab.up()
    large_path, small_path = lab.paths("log")
    large, length = os.open(large_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_SYNC), 44 * MIB
    small = os.open(small_path, os.O_WRONLY | os.O_APPEND)
    os.write(large, b"\0")
    lab.each("pause", *lab.servers())
    appends = in_thread(lambda: [os.write(large, bytes([number]) * length) for number in range(1, 5)])
    assert not appends.has_ended(1)
    # A recall used to wait for only 5 s.
    rival = in_thread(os.write, small, b"\0")
    assert not appends.has_ended(6)
    lab.each("resume", *lab.servers())
    assert rival.result() == 1
    while not appends.has_ended():
        os.write(small, b"\0")
    assert appends.result() == [length] * 4
    log = read_file(small_path)
    split = [number for number in range(1, 5) if log.rindex(number) - log.index(number) >= length]
    expect(not split, f"another host's records lie inside the appends {split}")


def test_a_flagged_append_of_20_mib_is_stored_in_one_piece(lab):
    def append(descriptor, record):
        return os.pwritev(descriptor, [record], 0, os.RWF_APPEND)

    lab.up()
    expect_whole_appends(*lab.paths("log"), 20 * MIB, append, flags=0)


def test_an_append_that_just_fills_a_request_lets_other_hosts_go_on(lab):
    lab.up()
    large, small = (os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND) for path in lab.paths("log"))
    os.write(large, bytes(16 * MIB))
    expect(attempt(os.write, small, b"x", seconds=30) == 1, "the append waits for a part that does not come")


def test_an_overwrite_of_20_mib_changes_each_chunk_at_once(lab):
    lab.up()
    write_file(lab.path(0, "file"), bytes(24 * MIB))
    writer, reader = os.open(lab.path(0, "file"), os.O_WRONLY), os.open(lab.path(1, "file"), os.O_RDONLY)
    # The kernel splits each call at 18 MiB.
    writes = in_thread(lambda: [os.pwrite(writer, bytes([value]) * 20 * MIB, 2 * MIB) for value in range(10)])
    while not writes.has_ended():
        values = set(os.pread(reader, 2, 18 * MIB - 1))
        expect(len(values) == 1, f"one read of one chunk mixes the writes {values}")


def test_tar_on_another_host_archives_what_was_written_into_a_hole(lab):
    lab.up()
    for name in ("first", "second", "third"):
        descriptor, data = os.open(lab.path(0, name), os.O_RDWR | os.O_CREAT), os.urandom(MIB)
        os.ftruncate(descriptor, len(data))
        os.pwrite(descriptor, data, 0)
        tar = lab.run("tar", "--sparse", "-cf", lab.scratch / "tar", "-C", lab.path(1), name, check=False)
        with tarfile.open(lab.scratch / "tar") as archive:
            found = archive.extractfile(name).read()
        expect(tar.status != 0 or found == data, f"tar succeeded, and archived {summary(found)}")


def test_a_size_that_another_host_has_seen_outlives_the_writer(lab):
    lab.up()
    here, there = lab.paths("log")
    os.write(os.open(here, os.O_WRONLY | os.O_CREAT | os.O_APPEND), b"x" * 1000)
    assert there.stat().st_size == 1000
    lab.crash("mount-0")
    expect(there.stat().st_size == 1000, f"the size has fallen from 1000 to {there.stat().st_size}")


def test_a_flagged_append_leaves_no_hole_where_another_hosts_record_was_dropped(lab):
    lab.up()
    here, there = lab.paths("log")
    write_file(here, b"first")
    ours = os.open(there, os.O_WRONLY)
    os.write(os.open(here, os.O_WRONLY | os.O_APPEND), b"second")
    assert os.fstat(ours).st_size == 11
    lab.do("crash", "mount-0")
    attempt(os.pwritev, ours, [b"third"], 0, os.RWF_APPEND)
    expect(b"\0" not in read_file(there), f"the log is {read_file(there)}")


def test_a_hole_that_was_punched_after_a_write_across_the_end_outlives_a_crash(lab):
    lab.up()
    here, there = lab.paths("file")
    write_file(here, b"S" * 100_000)
    descriptor = os.open(here, os.O_RDWR)
    os.pwrite(descriptor, b"n" * 2000, 99_000)
    checked(libc.fallocate(descriptor, PUNCH_HOLE | KEEP_SIZE, 0, 50_000))
    lab.crash("mount-0")
    found = read_file(there, 0, 50_000)
    expect(found == bytes(50_000), f"the hole has {summary(found)}")


def test_an_append_does_not_take_effect_after_its_error(lab):
    lab.up()
    logs = [os.open(path, os.O_RDWR | os.O_CREAT | os.O_APPEND | os.O_SYNC) for path in lab.paths("log")]
    for log in logs * 10:
        os.write(log, b"old\n")
    lab.signal(signal.SIGSTOP, *lab.servers())
    append = in_thread(os.write, logs[0], b"new\n")
    assert not append.has_ended(2)  # After one idle second, the waiting host gives its shared lease back.
    lab.crash("mount-0")
    has_failed = isinstance(append.outcome(3), OSError)
    after_the_error = attempt(os.fstat, logs[1], seconds=3)
    lab.signal(signal.SIGCONT, *lab.servers())
    if has_failed and after_the_error is not HUNG:
        size = after_the_error.st_size
        has_grown = eventually(lambda: os.fstat(logs[1]).st_size != size, 20)
        expect(not has_grown, f"after the error the log had {size} bytes, and then the record appeared")


def stop(lab, mount):
    """Sends SIGTERM to a mount's supervisor, and returns a condition for its exit."""
    os.kill(lab.supervisor(mount), signal.SIGTERM)
    return lambda: not lab.is_running(mount)


@pytest.mark.skip_silent_witnesses
def test_a_write_that_gives_eintr_at_sigterm_has_not_happened(lab):
    lab.up()
    write_file(lab.path(0, "file"), b"x" * PAGE)
    ours, theirs = descriptors = [os.open(path, os.O_RDWR) for path in lab.paths("file")]
    take_turns(descriptors)
    lab.signal(signal.SIGSTOP, *lab.servers())
    write = in_thread(lambda: checked(libc.pwrite(ours, b"new", 3, 0))).settle(0.1)
    has_exited = stop(lab, "mount-0")
    write.has_ended(1)
    lab.signal(signal.SIGCONT, *lab.servers())
    wait_until(has_exited, "the mount exits")
    if isinstance(write.outcome(), InterruptedError):
        has_happened = eventually(lambda: os.pread(theirs, 3, 0) == b"new", 5)
        expect(not has_happened, "the write gave EINTR, and its bytes are in the file")


def test_an_append_that_gives_eintr_at_sigterm_has_not_happened(lab):
    def append(descriptor):
        """Returns the last record, if it gave `EINTR`. Python's own `pwritev` would hide that error."""
        number = 0
        while True:
            record = ctypes.create_string_buffer(b"<%d>" % number)
            vector = (ctypes.c_size_t * 2)(ctypes.addressof(record), len(record.value))
            is_stored = libc.pwritev2(descriptor, vector, 1, ctypes.c_long(0), os.RWF_APPEND) > 0
            is_refused = not is_stored and ctypes.get_errno() == errno.EINTR
            if stopping:
                return record.value if is_refused else None
            number += not is_refused

    def append_there(name):
        with open(lab.path(1, name), "ab", buffering=0) as log:
            while not stopping:
                log.write(b".")
                time.sleep(0.002)

    lab.up()
    for turn in range(6):
        stopping, names = [], [f"log-{turn}-{number}" for number in range(16)]
        descriptors = [os.open(lab.path(0, name), os.O_WRONLY | os.O_CREAT) for name in names]
        others = [in_thread(append_there, name) for name in names]
        appends = [in_thread(append, descriptor) for descriptor in descriptors]
        time.sleep(1)
        has_exited = stop(lab, "mount-0")
        stopping.append(True)
        wait_until(has_exited, "the mount exits")
        for name, call, other in zip(names, appends, others, strict=True):
            other.outcome()
            refused, found = call.result(), read_file(lab.path(1, name))
            expect(not refused or refused not in found, f"{refused} gave EINTR, and is in the file")
        lab.do("start", "mount-0")


def test_sigterm_saves_the_stores_to_a_mapping(lab):
    lab.up()
    here, there = lab.paths("file")
    write_file(here, b"old")
    time.sleep(
        2
    )  # The pages of a file that was just written are dropped once more, which would save the store.
    Mapping(os.open(here, os.O_RDWR), PAGE).store(0, b"new")
    wait_until(stop(lab, "mount-0"), "the mount exits")
    expect(read_file(there) == b"new", f"the file has {read_file(there)}")


def test_a_create_whose_reply_was_lost_takes_effect_once(lab):
    lab.up()
    here, there = lab.paths("jobs")
    here.mkdir()
    directory = os.open(here, os.O_RDONLY)
    # For the next second host 0 knows that the name is absent, so its first request is the create itself.
    for _ in range(3):
        os.fstat(directory)
        assert not os.access("job", os.F_OK, dir_fd=directory)
    lab.do("cut", "meta-0", "--from", "mount-0", "--one-way")
    create = in_thread(lambda: os.open("job", os.O_WRONLY | os.O_CREAT | os.O_EXCL, dir_fd=directory))
    time.sleep(2)
    was_removed = attempt(os.unlink, there / "job") is None
    create.has_ended(3)  # Host 0 gives up the connection, and with it the reply.
    lab.do("heal", "mount-0")
    assert create.has_ended(60)
    expect(not (was_removed and os.listdir(there)), "the file is back after another host removed it")


def change_unheard(lab, old, change, hold_reply, release_reply):
    """Has host 0 empty or create a file that has `old`, while `hold_reply` keeps meta's answer from it.
    Returns the call and host 1's path. It starts over if host 0 had to ask meta something else first."""
    meta = lab.pid("meta-0")
    # All are made first, because a directory that has just changed is not cached.
    trials = [lab.paths(f"{trial}/file") for trial in range(8)]
    for _, there in trials:
        there.parent.mkdir()
        if old:
            write_file(there, old)
    for here, there in trials:
        for _ in range(3):
            os.stat(here.parent)
            assert here.exists() == bool(old)
        os.kill(meta, signal.SIGSTOP)
        call = in_thread(change, here)
        call.has_ended(0.2)
        hold_reply()
        os.kill(meta, signal.SIGCONT)
        if eventually(lambda there=there: there.exists() and there.stat().st_size == 0, 15):
            return call, there
        release_reply()
        call.result(60)
    raise AssertionError("the change never reached meta")


def remove_unheard(lab: Lab, remove: Callable[[], object], inode: str) -> None:
    """Meta keeps a file that a silent host may have open, until that host is forgotten."""
    free_inodes = os.statvfs(lab.path(1)).f_ffree
    remove()
    (silent,) = wait_until(lambda: lab.status()["silent_hosts"], "the host's session has expired")
    if inode == "gone":
        lab.admin("forget", "--host", silent["host"])
        wait_until(lambda: os.statvfs(lab.path(1)).f_ffree > free_inodes, "the inode has gone")


@pytest.mark.parametrize("inode", ["kept", "gone"])
def test_a_create_that_is_answered_while_its_host_is_frozen_takes_effect_once(lab, inode):
    lab.up()
    freeze, thaw = (functools.partial(lab.signal, it, "mount-0") for it in (signal.SIGSTOP, signal.SIGCONT))
    create, there = change_unheard(lab, None, lambda it: os.open(it, os.O_WRONLY | os.O_CREAT), freeze, thaw)
    remove_unheard(lab, there.unlink, inode)
    # Host 0 must read the reply before it learns that its session has expired.
    lab.do("cut", "mount-0")
    thaw()
    create.has_ended(1)
    lab.do("heal", "mount-0")
    assert create.has_ended(60)
    expect(not there.exists(), "the file is back after another host removed it")


@pytest.mark.parametrize("call", ["truncate", "open"])
@pytest.mark.parametrize("inode", ["kept", "gone"])
def test_a_truncate_whose_reply_was_lost_spares_the_next_file_of_that_name(lab, call, inode):
    def empty(path):
        return os.truncate(path, 0) if call == "truncate" else os.open(path, os.O_WRONLY | os.O_TRUNC)

    lab.up()
    cut = functools.partial(lab.do, "cut", "meta-0", "--from", "mount-0", "--one-way")
    heal = functools.partial(lab.do, "heal", "mount-0")
    truncate, there = change_unheard(lab, b"old", empty, cut, heal)
    write_file(lab.path(1, "new"), b"new")
    remove_unheard(lab, lambda: os.rename(lab.path(1, "new"), there), inode)
    heal()
    assert truncate.has_ended(60)
    expect(read_file(there) == b"new", "one call has emptied two files")


def test_an_overwrite_of_a_shared_file_changes_its_times(lab):
    lab.up()
    write_file(lab.path(0, "file"), bytes(PAGE))
    writer, reader = descriptors = [os.open(path, os.O_RDWR) for path in lab.paths("file")]

    def times():
        return [
            getattr(os.fstat(one), name) for one in descriptors for name in ("st_mtime_ns", "st_ctime_ns")
        ]

    for number in range(40):
        before = times()
        time.sleep(0.05)
        os.pwrite(writer, bytes([number]), 0)
        assert os.pread(reader, 1, 0) == bytes([number])
        is_later = [new > old for new, old in zip(times(), before, strict=True)]
        expect(all(is_later), f"write {number} advanced mtime and ctime on each host: {is_later}")


def test_a_buffered_slice_changes_the_times_and_a_later_utime_stays(lab):
    lab.up()
    here, there = lab.paths("file")
    writer = os.open(here, os.O_WRONLY | os.O_CREAT)
    os.ftruncate(writer, 256 * MIB)
    other = os.open(there, os.O_WRONLY)
    for descriptor in (other, writer, other):
        os.pwrite(descriptor, b"x", 255 * MIB)

    def times():
        statuses = [os.fstat(writer), os.stat(there)]
        return [getattr(status, name) for status in statuses for name in ("st_mtime_ns", "st_ctime_ns")]

    for number in range(4):
        before = times()
        os.pwrite(writer, bytes(4 * MIB), number * 4 * MIB)
        is_later = [new > old for new, old in zip(times(), before, strict=True)]
        expect(all(is_later), f"write {number} advanced mtime and ctime on each host: {is_later}")
    os.utime(there, (1000, 1000))
    os.close(writer)
    expect(os.stat(here).st_mtime == 1000, "the time that was set after the last write is gone")


def test_stat_shows_no_size_inside_a_write_that_spans_two_chunks(lab):
    lab.up(mounts=3)
    write_file(lab.path(0, "file"), bytes(PAGE))
    *writers, watcher = (os.open(path, os.O_RDWR) for path in lab.paths("file"))

    def extend():
        for number in range(1, 101):
            take_turns(writers)
            os.pwrite(writers[number % 2], bytes(2 * MIB), number * CHUNK - PAGE)

    writes = in_thread(extend)
    while not writes.has_ended():
        size = os.fstat(watcher).st_size
        expect(size % CHUNK != 0, f"stat shows {size // CHUNK} whole chunks, where no write ends")
    writes.result()


def test_a_schedule_leaves_a_cut_off_hosts_writes_alone(lab):
    lab.up(mounts=1)
    (tree := lab.path(0, "tree")).mkdir()
    descriptor = os.open(tree / "file", os.O_WRONLY | os.O_CREAT)
    lab.catena("snapshot", "schedule", tree, "--every", "10s", "--keep", 2)
    wait_until(lambda: (tree / ".snapshots").exists() and 1 < time.time() % 10 < 4, "no snapshot is due")
    os.write(descriptor, b"data")
    lab.do("cut", "mount-0")
    time.sleep(25)  # The host's lease ends, and another snapshot is due after that.
    lab.do("heal", "mount-0")
    outcome = attempt(os.fsync, descriptor, seconds=60)
    expect(outcome is None, f"fsync gives {outcome!r}")
    assert read_file(tree / "file") == b"data"


@pytest.mark.parametrize("event", ["upgrade", "crash"])
def test_a_host_that_only_has_a_file_open_leaves_a_cut_off_writer_its_writes(lab, event):
    lab.up()
    here, there = lab.paths("file")
    write_file(here, b"old")
    os.open(there, os.O_RDONLY)
    writer = os.open(here, os.O_WRONLY)
    time.sleep(4)  # The file stops counting as contended, so that the write is buffered.
    os.write(writer, b"new")
    lab.do("cut", "mount-0")
    wait_until(lambda: "session has expired" in lab.log("meta-0"), "the host's lease ends")
    lab.catena("remount", lab.path(1)) if event == "upgrade" else lab.crash("mount-1")
    time.sleep(4)  # The new process follows the file's size again.
    lab.do("heal", "mount-0")
    outcome = attempt(os.fsync, writer, seconds=60)
    expect(outcome is None, f"fsync gives {outcome!r}")
    assert read_file(there) == b"new"


def test_a_schedule_leaves_a_cut_off_host_its_descriptors_and_stores(lab):
    lab.up()
    (tree := lab.path(0, "tree")).mkdir()
    log, array = (os.open(tree / name, os.O_RDWR | os.O_CREAT) for name in ("log", "array"))
    lab.catena("snapshot", "schedule", tree, "--every", "10s", "--keep", 2)
    wait_until(lambda: (tree / ".snapshots").exists() and 1 < time.time() % 10 < 4, "no snapshot is due")
    for descriptor in log, array:
        os.write(descriptor, b"first")
        os.fsync(descriptor)
    (mapping := Mapping(array, 5)).store(0, b"FIRST")
    lab.do("cut", "mount-0")
    time.sleep(25)  # The host's lease ends, and another snapshot is due after that.
    lab.do("heal", "mount-0")
    outcomes = [attempt(os.write, log, b"next"), attempt(os.fsync, log), attempt(mapping.sync)]
    expect(outcomes == [4, None, None], f"write, fsync and msync give {outcomes}")
    found = [read_file(lab.path(1, f"tree/{name}")) for name in ("log", "array")]
    expect(found == [b"firstnext", b"FIRST"], f"the files have {found}")


def test_an_outage_of_meta_costs_a_volumes_only_host_nothing(lab):
    lab.up("--volumes=2", mounts=5)
    here, *elsewhere = lab.paths("volume-1/checkpoint")
    descriptor = os.open(here, os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"checkpoint")
    # It still reaches the storage servers, without whose word it would let no session expire.
    for mount in range(5):
        lab.do("cut", "meta-1", "--from", f"mount-{mount}")
    time.sleep(3)
    looks = [in_thread(os.stat, path).settle(0.3) for path in elsewhere]
    wait_until(lambda: "session has expired" in lab.log("meta-1"), "the host's lease ends")
    lab.do("heal", "meta-1")
    sizes = [look.result().st_size for look in looks]
    outcome = attempt(os.fsync, descriptor)
    expect(outcome is None and sizes == [10] * 4, f"fsync gives {outcome!r}, and other hosts see {sizes}")


# A host gives an idle shared lease back after a second. A slower set-up begins again, on a new file.
FRESH_NAMES = [f"file-{number}" for number in range(10)]


def test_writers_of_slices_that_are_cut_off_together_keep_their_writes(lab):
    lab.up(mounts=4)
    write_file(lab.path(3, "other"), b"this host stays connected")
    for name in FRESH_NAMES:
        descriptors = [os.open(path, os.O_RDWR | os.O_CREAT) for path in lab.paths(name)[:3]]
        for turn in range(6):
            began = time.monotonic()
            for host, descriptor in enumerate(descriptors):
                os.pwrite(descriptor, b"abc"[host : host + 1] * MIB, (16 * (host + 1) + turn) * MIB)
        # The lab would cut and heal them one after another, which is slow on a busy machine.
        lab.signal(signal.SIGSTOP, "mount-0", "mount-1", "mount-2")
        if time.monotonic() - began <= 0.9:
            break
        lab.signal(signal.SIGCONT, "mount-0", "mount-1", "mount-2")
    else:
        raise AssertionError("the hosts are never frozen in time")
    wait_until(lambda: lab.log("meta-0").count("session has expired") >= 3, "their leases end")
    lab.signal(signal.SIGCONT, "mount-0", "mount-1", "mount-2")
    for host in range(3):
        read_file(lab.path(host, "other"))  # It has rejoined.
    outcomes = [attempt(os.fsync, descriptor) for descriptor in descriptors]
    found = read_file(lab.path(3, name))
    kept = [found.count(letter) / MIB for letter in b"abc"]
    expect(outcomes == [None] * 3 and kept == [6] * 3, f"fsync gives {outcomes}, and MiB kept of 6: {kept}")


def freeze_in_a_shared_write(lab, beside=lambda there: None):
    """Returns host 0's write, host 1's descriptor for the file, and the file's name."""
    for name in FRESH_NAMES:
        write_file(lab.path(2, name), b"0" * MIB)
        here, there = (os.open(path, os.O_RDWR) for path in lab.paths(name)[:2])
        beside(there)
        for descriptor in [there, here] * 50:
            began = time.monotonic()
            os.pwrite(descriptor, b"1", 5000)
        for server in lab.servers():
            lab.do("cut", "mount-0", "--from", server)
        late = in_thread(os.pwrite, here, b"late", 0).settle(0.05)
        lab.signal(signal.SIGSTOP, "mount-0")
        if time.monotonic() - began <= 0.9:
            return late, there, name
        lab.do("heal", "mount-0")
        lab.signal(signal.SIGCONT, "mount-0")
        late.result()
    raise AssertionError("the host is never frozen in time")


def test_a_frozen_hosts_write_to_a_shared_file_is_not_redone_over_another_hosts(lab):
    lab.up(mounts=3)

    def keep_sharing(there):
        while True:
            os.pwrite(there, b"2", 6000)
            time.sleep(0.01)

    late, there, name = freeze_in_a_shared_write(lab, lambda there: in_thread(keep_sharing, there))
    lab.do("cut", "mount-0")
    wait_until(lambda: "session has expired" in lab.log("meta-0"), "the host's lease ends")
    os.pwrite(there, b"kept", 0)
    os.fsync(there)
    lab.do("heal", "mount-0")
    lab.signal(signal.SIGCONT, "mount-0")
    outcome, found = late.outcome(60), read_file(lab.path(2, name), 0, 4)
    expect(found == b"kept", f"the frozen host's write gives {outcome!r}, and the file has {found}")


def freeze_a_lock_holder_in_a_shared_write(lab):
    """Returns what `freeze_in_a_shared_write` does, and host 2's descriptor for the locked file."""
    lab.up(mounts=3)
    held, _, wanted = (os.open(path, os.O_RDWR | os.O_CREAT) for path in lab.paths("lock"))
    fcntl.flock(held, fcntl.LOCK_EX)
    return *freeze_in_a_shared_write(lab), wanted


def test_a_frozen_hosts_write_replaces_nothing_that_was_written_after_its_lock_had_passed_on(lab):
    late, there, name, wanted = freeze_a_lock_holder_in_a_shared_write(lab)
    began = time.monotonic()

    def keep_sharing(until):
        while time.monotonic() < began + until:
            attempt(os.pwrite, there, b"2", 6000)
            time.sleep(0.01)

    sharing = in_thread(keep_sharing, 9.6)
    lab.do("cut", "mount-0")
    sharing.has_ended(max(0, began + 5.3 - time.monotonic()))
    lab.signal(signal.SIGSTOP, "mount-1")
    time.sleep(2.7)
    lab.signal(signal.SIGCONT, "mount-1")
    attempt(fcntl.flock, wanted, fcntl.LOCK_EX)
    write = in_thread(lambda: (os.pwrite(there, b"kept", 0), os.fsync(there)))
    write.has_ended(1.2)
    lab.do("heal", "mount-0")
    lab.signal(signal.SIGCONT, "mount-0")
    outcomes, found = (late.outcome(), write.outcome()), attempt(read_file, lab.path(2, name), 0, 4)
    expect(found == b"kept", f"the two writes give {outcomes}, and the file has {found}")


def test_a_frozen_hosts_write_replaces_nothing_of_a_writer_whose_session_had_expired_too(lab):
    late, there, name, wanted = freeze_a_lock_holder_in_a_shared_write(lab)
    writes, has_lock_passed_on = [], False

    def write_on():  # An idle host would give its lease back.
        while not has_lock_passed_on:
            writes.append(os.pwrite(there, b"2", 6000))
        os.pwrite(there, b"kept", 0)
        os.fsync(there)

    write = in_thread(write_on)
    wait_until(lambda: len(writes) > 20, "the other host writes")
    lab.signal(signal.SIGSTOP, "mount-1")
    lab.do("cut", "mount-0")
    wait_until(lambda: lab.log("meta-0").count("session has expired") >= 2, "their leases end")
    fcntl.flock(wanted, fcntl.LOCK_EX)
    has_lock_passed_on = True
    lab.signal(signal.SIGCONT, "mount-1")
    write.has_ended(0.5)
    lab.do("heal", "mount-0")
    lab.do("cut", "mount-0", "--from", "meta-0")
    lab.signal(signal.SIGCONT, "mount-0")
    write.result(60)
    lab.do("heal", "mount-0")
    outcome, found = late.outcome(60), read_file(lab.path(2, name), 0, 4)
    expect(found == b"kept", f"the frozen host's write gives {outcome!r}, and the file has {found}")


def test_a_holder_that_has_lost_its_lock_cannot_empty_the_file_by_its_path(lab):
    lab.up()
    here, there = lab.paths("file")
    write_file(here, b"old")
    old, new = os.open(here, os.O_RDONLY), os.open(there, os.O_RDWR)
    fcntl.flock(old, fcntl.LOCK_EX)
    lab.do("cut", "mount-0")
    fcntl.flock(new, fcntl.LOCK_EX)
    os.pwrite(new, b"new", 0)
    os.fsync(new)
    late = in_thread(os.open, here, os.O_WRONLY | os.O_TRUNC).settle()
    lab.do("heal", "mount-0")
    assert late.has_ended(60)
    expect(read_file(there) == b"new", f"the file has {read_file(there)}")


@pytest.mark.parametrize("again", [fcntl.LOCK_EX, fcntl.LOCK_EX | fcntl.LOCK_NB])
def test_a_holder_that_asks_for_its_flock_again_still_learns_that_it_has_lost_it(lab, again):
    lab.up()
    write_file(lab.path(0, "file"), b"old")
    old, new = os.open(lab.path(0, "file"), os.O_RDWR), os.open(lab.path(1, "file"), os.O_RDWR)
    fcntl.flock(old, fcntl.LOCK_EX)
    lab.do("cut", "mount-0")
    asking = in_thread(fcntl.flock, old, again).settle()
    fcntl.flock(new, fcntl.LOCK_EX)
    os.pwrite(new, b"new", 0)
    os.close(new)
    lab.do("heal", "mount-0")
    assert asking.has_ended(60)
    late = attempt(os.pwrite, old, b"late", 0)
    expect(isinstance(late, OSError), "the holder writes as if nobody else had had the lock")


def lose_locks(lab, *names):
    """The second host takes the first's locks, and writes to all but `empty`. Returns the old descriptors."""
    lab.up()
    old = [os.open(lab.path(0, name), os.O_RDWR | os.O_CREAT) for name in names]
    new = [os.open(lab.path(1, name), os.O_RDWR) for name in names]
    for descriptor in old:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
    lab.do("cut", "mount-0")
    for name, descriptor in zip(names, new, strict=True):
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.write(descriptor, b"" if name == "empty" else b"new")
        os.close(descriptor)
    lab.do("heal", "mount-0")
    wait_until(lambda: isinstance(attempt(os.pread, old[0], 1, 0), OSError), "the loss is reported")
    return old


def test_a_host_that_has_lost_a_lock_changes_the_file_only_after_a_close_or_a_new_lock(lab):
    old, old_of_empty = lose_locks(lab, "file", "empty")
    here, there = lab.paths("file")
    write_file(lab.path(1, "draft"), b"late")
    draft = lab.path(0, "draft")
    again = os.open(here, os.O_RDWR)
    changes = [
        (os.pwrite, again, b"late", 0),
        (os.truncate, here, 1),
        (os.rename, draft, here),
        (os.unlink, here),
    ]
    for change in changes:
        outcome = attempt(*change)
        expect(isinstance(outcome, OSError), f"{change[0].__name__} gives {outcome!r}")
    lab.crash("mount-0")
    expect(isinstance(attempt(os.truncate, here, 1), OSError), "a new serving process forgets the loss")
    assert read_file(there) == b"new"

    os.close(os.open(lab.path(0, "empty"), os.O_WRONLY | os.O_TRUNC))
    fcntl.flock(again, fcntl.LOCK_EX)
    os.pwrite(again, b"own", 0)
    os.close(again)
    assert read_file(there) == b"own"
    attempt(os.close, old)
    attempt(os.close, old_of_empty)
    os.truncate(here, 1)
    assert read_file(there) == b"o"


LATE_WRITER = """
import atexit, io, sys
atexit.register(lambda: sys.log.write(b"last"))
import catena
sys.log = io.BufferedWriter(catena.Client().open("/log", "wb"))
sys.log.write(b"first ")
"""


def test_python_saves_what_a_late_exit_handler_writes_to_a_buffer(lab):
    lab.up()
    assert lab.spawn_python(LATE_WRITER).result(60).status == 0
    found = lab.path(1, "log").read_bytes()
    assert found.startswith(b"first ")
    expect(found == b"first last", f"the program ended with status 0, and its file holds {found}")
