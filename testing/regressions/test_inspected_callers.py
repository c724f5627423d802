"""To tell appends from writes, the mount reads its callers' memory and tracks the kernel's size."""

import contextlib
import ctypes
import errno
import mmap
import os
import select
import signal
import struct
import threading
import time
import urllib.request
from ctypes import c_long

import pytest
from harness import (
    CHUNK,
    HUNG,
    MIB,
    PAGE,
    AsyncIo,
    Mapping,
    attempt,
    calls_in_progress,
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

RWF_NOAPPEND = 0x20
IO_URING_SETUP, IO_URING_ENTER, IORING_OFF_SQES = 425, 426, 0x10000000
IORING_OP_WRITEV, IORING_OP_WRITE, IOSQE_ASYNC = 2, 23, 0x10
MAP_FIXED, MAP_32BIT = 0x10, 0x40
AT_EMPTY_PATH, AT_STATX_DONT_SYNC = 0x1000, 0x4000


def test_a_page_that_never_arrives_does_not_keep_its_owners_write_unanswered(lab):
    lab.up(mounts=3)
    here, there, _ = lab.paths("file")
    write_file(lab.path(2, "pages"), bytes(PAGE))
    unread = Mapping(os.open(lab.path(2, "pages"), os.O_RDONLY), PAGE, writable=False)
    # If it could read, it would follow the size, and the mount would not need to inspect the call.
    descriptor = os.open(here, os.O_WRONLY | os.O_CREAT)
    write_file(there, b"x")
    lab.signal(signal.SIGSTOP, "mount-2")

    # The kernel has not touched the second control block when it sends the first one's write.
    context, data = c_long(), ctypes.create_string_buffer(b"ours")
    checked(libc.syscall(AsyncIo.SETUP, 2, ctypes.byref(context)))
    block = struct.pack("16xHhIQQq16x", AsyncIo.WRITE, 0, descriptor, ctypes.addressof(data), 4, 0)
    first = ctypes.create_string_buffer(block)
    blocks = (c_long * 2)(ctypes.addressof(first), unread.address)
    in_thread(libc.syscall, AsyncIo.SUBMIT, context, c_long(2), blocks)

    def await_completion():
        event = ctypes.create_string_buffer(32)
        return checked(libc.syscall(AsyncIo.GET_EVENTS, context, c_long(1), c_long(1), event, None))

    expect(attempt(await_completion) is not HUNG, "the mount waits for the caller's page")


@pytest.mark.parametrize("call", ["append", "ftruncate"])
def test_a_caller_that_gets_no_core_for_seconds_is_not_refused(lab, call):
    lab.up()
    here, there = lab.paths("file")
    write_file(here, bytes(100))
    descriptor = os.open(here, os.O_WRONLY)
    os.ftruncate(descriptor, 4)
    write_file(there, b"theirs", 4)
    data, has_no_core = ctypes.create_string_buffer(b"ours"), threading.Event()
    vector = (c_long * 2)(ctypes.addressof(data), 4)
    # Python's own calls would hide an EINTR by trying again.
    calls = {
        "append": lambda: libc.pwritev2(descriptor, vector, 1, c_long(0), os.RWF_APPEND),
        "ftruncate": lambda: libc.ftruncate(descriptor, c_long(4)),
    }
    caller = in_thread(lambda: has_no_core.wait() and checked(calls[call]()))

    # This is how /proc shows a thread that has sent its request, and has had no core to go to sleep on.
    shown, system_call = lab.scratch / "syscall", f"/proc/{caller.pid}/syscall"
    shown.write_text("running\n")
    lab.run("mount", "--bind", shown, system_call)
    has_no_core.set()
    if not caller.has_ended(seconds=5):
        lab.run("umount", "--lazy", system_call)
    outcome = caller.outcome()
    expect(isinstance(outcome, int), f"the {call} gives {outcome!r}")
    expect(read_file(there) == bytes(4) + (b"theirsours" if call == "append" else b""), "wrong contents")


@pytest.mark.parametrize("shrinker", ["this host", "another host"])
def test_appends_go_to_the_end_after_a_truncate_has_overtaken_an_asynchronous_write(lab, shrinker):
    lab.up()
    for number in range(40):
        here, there = lab.paths(f"file-{number}")
        direct = os.open(here, os.O_RDWR | os.O_CREAT | os.O_DIRECT)
        appender, far = os.open(here, os.O_WRONLY | os.O_APPEND), os.open(there, os.O_RDWR)
        os.ftruncate(direct, CHUNK)
        write = AsyncIo.write(direct, b"w" * CHUNK, 0)
        os.ftruncate(direct if shrinker == "this host" else far, 100)
        if shrinker == "another host":
            os.fstat(direct)
        assert write.wait() == CHUNK
        before = read_file(there)
        outcomes = [
            attempt(os.write, appender, b"first"),
            attempt(os.pwritev, direct, [b"second"], 0, os.RWF_APPEND),
        ]
        found = read_file(there)
        expect(outcomes == [5, 6], f"the appends gave {outcomes}")
        expect(found == before + b"firstsecond", f"the file holds {summary(found)}")
        for descriptor in direct, appender, far:
            os.close(descriptor)
        os.unlink(here)


def test_an_append_goes_to_the_end_after_a_truncate_has_overtaken_a_write_in_a_full_queue(lab):
    def submit(operation, descriptor, count):
        address = ctypes.addressof(ctypes.c_char.from_buffer(buffers[operation]))
        block = struct.pack("QIIHhIQQq16x", 0, 0, 0, operation, 0, descriptor, address, PAGE, 0)
        blocks = (ctypes.c_char_p * count)(*[block] * count)
        checked(libc.syscall(AsyncIo.SUBMIT, contexts[operation], c_long(count), blocks))

    def has_written(seconds):
        event, limit = ctypes.create_string_buffer(32), struct.pack("qq", seconds, 0)
        context = contexts[AsyncIo.WRITE]
        return libc.syscall(AsyncIo.GET_EVENTS, context, c_long(1), c_long(1), event, limit) == 1

    def move_limit():
        usual = setting.read_bytes()
        with open(setting, "wb", buffering=0) as file:
            while not stop[0]:
                file.write(b"%d" % reads)
                file.write(usual)

    lab.up()
    reads, stop = 800, mmap.mmap(-1, 1)
    buffers, contexts = [mmap.mmap(-1, PAGE), mmap.mmap(-1, PAGE)], [c_long(), c_long()]
    buffers[AsyncIo.WRITE][:] = b"w" * PAGE
    for context, depth in zip(contexts, (reads, 1), strict=True):
        checked(libc.syscall(AsyncIo.SETUP, depth, ctypes.byref(context)))
    device = os.stat(lab.path(0)).st_dev
    setting = lab.scratch / "connections" / str(os.major(device) << 20 | os.minor(device)) / "max_background"
    write_file(lab.path(0, "file"), bytes(2 * PAGE))
    write_file(lab.path(0, "other"), bytes(PAGE))
    direct = os.open(lab.path(0, "file"), os.O_RDWR | os.O_DIRECT)
    other = os.open(lab.path(0, "other"), os.O_RDONLY | os.O_DIRECT)
    os.write(os.open(lab.path(1, "other"), os.O_WRONLY), b"theirs")
    lab.do("pause", "mount-1")  # The reads wait for its lease, and keep their places in the queue.
    submit(AsyncIo.READ, other, reads)

    # A write waits in the queue if that fills just as the kernel admits it. A moving limit makes that likely.
    in_process(move_limit)
    deadline, is_queued = time.monotonic() + 5, False
    while not is_queued and time.monotonic() < deadline:
        submit(AsyncIo.WRITE, direct, 1)
        is_queued = not has_written(1)
    stop[0] = 1
    os.ftruncate(direct, 100)
    lab.do("resume", "mount-1")
    wait_until(lambda: not is_queued or has_written(1), "the write has ended")
    os.fsync(direct)
    before = os.pread(direct, 2 * PAGE, 0)
    outcome = attempt(os.pwritev, direct, [b"appended"], 0, os.RWF_APPEND, seconds=60)
    found = os.pread(direct, 2 * PAGE, 0)
    expect(found == before + b"appended", f"the append gave {outcome!r}, and the file holds {summary(found)}")


@pytest.mark.parametrize("has_ring", [False, True])
def test_an_append_that_is_not_found_is_refused_once_only_if_its_process_has_a_ring(lab, has_ring):
    def append():
        may_start.wait()
        count = libc.write(descriptor, data, 4)
        if has_ring and count < 0 and ctypes.get_errno() == errno.EINTR:
            expect(read_file(there) == b"theirs", "the refused append has changed the file")
            count = libc.write(descriptor, data, 4)
        return checked(count)

    lab.up()
    here, there = lab.paths("file")
    ring = libc.syscall(IO_URING_SETUP, 1, ctypes.create_string_buffer(120))
    if ring < 0:
        pytest.skip("io_uring is not allowed")
    write_file(here, bytes(100))
    descriptor = os.open(here, os.O_WRONLY | os.O_APPEND)
    os.ftruncate(descriptor, 0)
    write_file(there, b"theirs", 0)

    # The caller waits in no system call. With a ring, the request could be an earlier `RWF_NOAPPEND` write.
    data = ctypes.create_string_buffer(b"ours")
    with mmap.mmap(ring, PAGE, offset=IORING_OFF_SQES) if has_ring else contextlib.nullcontext():
        (shown := lab.scratch / "syscall").write_text("-1 0x0 0x0\n")
        may_start = threading.Event()
        caller = in_thread(append)
        lab.run("mount", "--bind", shown, f"/proc/{caller.pid}/syscall")
        may_start.set()
        outcome = caller.outcome()
    expect(outcome == 4 and read_file(there) == b"theirsours", f"the append gives {outcome!r}")


def require_flags(flags):
    if isinstance(attempt(os.pwritev, os.memfd_create("probe"), [b"X"], 0, flags), OSError):
        pytest.skip("the kernel has no RWF_NOAPPEND")


def test_a_noappend_write_is_not_appended_because_its_thread_keeps_waking(lab):
    def write_all():
        libc.mmap(None, PAGE, mmap.PROT_READ, mmap.MAP_SHARED, ring, IORING_OFF_SQES)
        signal.signal(signal.SIGALRM, lambda *_: None)
        for number in range(300):
            here, there = lab.paths(f"file-{number}")
            descriptor = os.open(here, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
            write_file(there, b"theirs", 0)
            os.fstat(descriptor)
            signal.setitimer(signal.ITIMER_REAL, 2e-4, 2e-4)
            write, event = AsyncIo.write(descriptor, b"X", 0, RWF_NOAPPEND), ctypes.create_string_buffer(32)
            while libc.syscall(write.GET_EVENTS, write.context, c_long(1), c_long(1), event, None) != 1:
                pass
            signal.setitimer(signal.ITIMER_REAL, 0)
            os.close(descriptor)
            if (found := read_file(there)) not in (b"theirs", b"Xheirs"):
                return found

    require_flags(RWF_NOAPPEND)
    lab.up()
    ring = libc.syscall(IO_URING_SETUP, 1, ctypes.create_string_buffer(120))
    if ring < 0:
        pytest.skip("io_uring is not allowed")
    found = in_process(write_all).result(220)
    expect(found is None, f"a write at offset 0 left {found}")


@pytest.mark.parametrize("grown_by", ["another host", "this host"])
def test_a_noappend_write_at_a_size_that_the_kernel_has_passed_goes_there_or_fails(lab, grown_by):
    require_flags(RWF_NOAPPEND)
    lab.up()
    here, there = lab.paths("file")
    write_file(there, b"old")
    appender = os.open(here, os.O_RDWR | os.O_APPEND)
    os.truncate(there, 0)
    os.fstat(appender)
    write_file(there if grown_by == "another host" else here, b"theirs", 10)
    outcome = attempt(os.pwritev, appender, [b"X"], 0, RWF_NOAPPEND)
    found = read_file(there)
    expected = (b"X" if outcome == 1 else bytes(1)) + bytes(9) + b"theirs"
    expect(found == expected, f"{outcome!r} left {found}")


def test_a_noappend_write_at_an_old_end_goes_there_or_fails(lab):
    require_flags(RWF_NOAPPEND)
    lab.up()
    here, there = lab.paths("file")
    write_file(here, b"head")
    appender = os.open(here, os.O_WRONLY | os.O_APPEND)
    write_file(there, b"theirs", 4)
    outcome = attempt(os.pwritev, appender, [b"X"], 4, RWF_NOAPPEND)
    found = read_file(there)
    expect(found == (b"headXheirs" if outcome == 1 else b"headtheirs"), f"{outcome!r} left {found}")


@pytest.mark.parametrize(
    ("is_noappend", "next_call"),
    [(True, "wait"), (True, "exit"), (True, "append"), (True, "longer append"), (False, "longer append")],
)
def test_an_asynchronous_write_at_an_old_end_goes_there_or_fails(lab, is_noappend, next_call):
    lab.up()
    here, there = lab.paths("file")
    mode, flags = (os.O_APPEND, RWF_NOAPPEND) if is_noappend else (0, 0)
    descriptor = os.open(here, os.O_WRONLY | os.O_CREAT | os.O_DIRECT | mode)
    write_file(there, b"theirs", 0)
    os.fstat(descriptor)
    record = {"append": b"1", "longer append": b"123"}.get(next_call, b"")
    require_flags(flags)

    def submit():
        write = AsyncIo.write(descriptor, b"X", 0, flags)
        if record:
            os.pwritev(descriptor, [record], 0, os.RWF_APPEND)
        return write if next_call == "exit" else write.wait()

    # The caller has gone on to its next call before the mount can look at it.
    lab.signal(signal.SIGSTOP, "mount-0")
    submitted = []
    caller = in_thread(lambda: submitted.append(submit())).settle()
    lab.signal(signal.SIGCONT, "mount-0")
    outcome = caller.outcome() or (attempt(submitted[0].wait) if next_call == "exit" else submitted[0])
    found = read_file(there)
    expect(found == (b"Xheirs" if outcome == 1 else b"theirs") + record, f"{outcome!r} left {found}")
    if outcome != 1:
        outcome = attempt(lambda: AsyncIo.write(descriptor, b"X", 0, flags).wait())
        expect(read_file(there) == b"Xheirs" + record, f"the repeated write gives {outcome!r}")


def test_a_long_asynchronous_append_is_stored_whole_or_not_at_all(lab):
    lab.up()
    record = b"r" * 17 * MIB
    for number in range(20):
        descriptor = os.open(path := lab.path(0, f"log-{number}"), os.O_RDWR | os.O_CREAT | os.O_DIRECT)
        write_file(lab.path(1, f"log-{number}"), b"old", 0)
        os.fstat(descriptor)
        outcome = attempt(AsyncIo.write(descriptor, record, 0, os.RWF_APPEND).wait)
        found = read_file(path)
        expect(found == b"old" + record * (outcome == len(record)), f"{outcome!r} left {summary(found)}")
        os.unlink(path)


def record_of_two_parts(lab, is_late):
    """The kernel sends a part only when it has that part's pages. Those of a late one are on mount 2."""
    record = mmap.mmap(-1, 17 * MIB)
    record[:] = b"r" * len(record)
    if is_late:
        write_file(lab.path(1, "tail"), b"r" * MIB)
        tail = os.open(lab.path(2, "tail"), os.O_RDONLY)
        address = ctypes.addressof(ctypes.c_char.from_buffer(record)) + 16 * MIB
        checked(
            libc.mmap(ctypes.c_void_p(address), MIB, mmap.PROT_READ, mmap.MAP_SHARED | MAP_FIXED, tail, 0)
        )
    return record


def test_a_write_after_one_that_is_known_to_be_no_append_does_not_give_eio(lab):
    lab.up(mounts=3)
    here, there, _ = lab.paths("file")
    descriptor, other = (os.open(it, os.O_WRONLY | os.O_CREAT) for it in (here, lab.path(2, "other")))
    os.ftruncate(os.open(there, os.O_WRONLY), 32 * MIB)
    os.fstat(descriptor)
    # The first write is found in its `io_submit`, which then waits for mount 2. The second is not.
    context, data = c_long(), ctypes.create_string_buffer(b"d" * 8 * MIB)
    checked(libc.syscall(AsyncIo.SETUP, 2, ctypes.byref(context)))
    blocks = [
        struct.pack("16xHhIQQq16x", AsyncIo.WRITE, 0, target, ctypes.addressof(data), length, 0)
        for target, length in [(descriptor, 8 * MIB), (other, 1)]
    ]
    lab.signal(signal.SIGSTOP, "mount-0", "mount-2")
    in_thread(libc.syscall, AsyncIo.SUBMIT, context, c_long(2), (ctypes.c_char_p * 2)(*blocks)).settle()
    second = in_thread(lambda: AsyncIo.write(descriptor, b"next", 8 * MIB).wait()).settle()
    lab.signal(signal.SIGCONT, "mount-0")
    outcome = second.outcome()
    lab.signal(signal.SIGCONT, "mount-2")
    expect(outcome == 4 or isinstance(outcome, InterruptedError), f"the second write gives {outcome!r}")


@pytest.mark.parametrize("case", ["prompt", "late", "late, and followed", "late, after a stat"])
def test_another_host_cannot_cut_an_asynchronous_append_short(lab, case):
    lab.up(mounts=3)
    (here, there, _), is_late = lab.paths("log"), "late" in case
    descriptor = os.open(here, (os.O_RDWR if "followed" in case else os.O_WRONLY) | os.O_CREAT | os.O_DIRECT)
    theirs = os.open(there, os.O_WRONLY | os.O_APPEND)
    record = record_of_two_parts(lab, is_late)
    # Either the last part waits for its pages, or the first for a follower.
    if not is_late:
        os.open(lab.path(2, "log"), os.O_RDONLY)
    lab.signal(signal.SIGSTOP, "mount-2", *["mount-0"] * (not is_late))
    ours = in_thread(lambda: AsyncIo(AsyncIo.WRITE, descriptor, record, 0, os.RWF_APPEND).wait())
    ours.settle()
    lab.signal(signal.SIGCONT, "mount-0")
    wait_until(lambda: calls_in_progress(lab, "mount-0"), "the first part is being served")
    wait_until(lambda: is_late or os.fstat(theirs).st_size > 0, "the first part is stored")
    appending = in_thread(os.write, theirs, b"theirs")
    # A recall used to wait for only 5 s.
    assert appending.has_ended(30 if is_late else 6) or not is_late
    if "stat" in case:
        os.fstat(descriptor)
    lab.signal(signal.SIGCONT, "mount-2")
    outcome, _ = ours.outcome(), appending.result()
    found, expected = read_file(there), b"theirs" + record[:] if is_late else record[:] + b"theirs"
    expect((outcome, found) == (len(record), expected), f"{outcome!r} left {summary(found)}")
    os.pwritev(descriptor, [b"next"], 0, os.RWF_APPEND)
    expect(read_file(there) == found + b"next", "the next append is not at the end")


@pytest.mark.parametrize("mode", [os.O_WRONLY, os.O_RDWR])
def test_a_write_that_follows_a_full_request_can_be_repeated(lab, mode):
    lab.up()
    here, there = lab.paths("file")
    descriptor, piece = os.open(here, mode | os.O_CREAT), b"p" * 16 * MIB
    assert AsyncIo.write(descriptor, piece, 0).wait() == len(piece)
    write_file(there, b"theirs", 2 * len(piece))
    outcome = attempt(os.pwrite, descriptor, piece, len(piece))  # Python repeats it after an `EINTR`.
    expect(outcome == len(piece) and read_file(there) == 2 * piece + b"theirs", f"the write gives {outcome}")


def skip_without_noappend():
    if isinstance(attempt(os.pwritev, os.memfd_create("probe"), [b"X"], 0, RWF_NOAPPEND), OSError):
        pytest.skip("the kernel has no RWF_NOAPPEND")


@pytest.mark.parametrize("case", ["fsync", "exec", "long append", "old entry in a ring"])
def test_a_noappend_write_is_not_appended_whatever_its_thread_does_next(lab, case):
    def submit():
        entries = mmap.mmap(ring, PAGE, offset=IORING_OFF_SQES)
        if case == "old entry in a ring":
            address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
            struct.pack_into("B3xIQQI", entries, 0, IORING_OP_WRITE, descriptor, 0, address, length)
        os.read(gate, 1)
        write = AsyncIo(AsyncIo.WRITE, descriptor, buffer, 0, RWF_NOAPPEND)
        if case == "exec":
            os.execv("/bin/true", ["true"])
        elif case == "fsync":
            os.fsync(elsewhere)
        elif record:
            os.write(descriptor, record)
        return write.wait()

    skip_without_noappend()
    lab.up()
    ring = libc.syscall(IO_URING_SETUP, 1, ctypes.create_string_buffer(120))
    if ring < 0:
        pytest.skip("io_uring is not allowed")
    here, there = lab.paths("file")
    length, record = (9 * MIB, b"r" * 10 * MIB) if case == "long append" else (1, b"")
    buffer, old = mmap.mmap(-1, length), b"t" * (length + 5)
    buffer[:] = b"X" * length
    elsewhere = os.open(lab.path(1, "other"), os.O_WRONLY | os.O_CREAT)
    descriptor = os.open(here, os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DIRECT)
    write_file(there, old, 0)
    os.fstat(descriptor)
    gate, opener = os.pipe()
    caller = in_process(submit).settle()

    # The caller is in its next call when the mount looks at it. Two of those calls wait for the other mount.
    lab.signal(signal.SIGSTOP, "mount-0", *["mount-1"] * (case in ("fsync", "exec")))
    os.write(opener, b"x")
    caller.settle()
    lab.signal(signal.SIGCONT, "mount-0")
    caller.has_ended(seconds=2)
    lab.signal(signal.SIGCONT, "mount-1")
    assert caller.has_ended(seconds=60)
    found = read_file(there)
    expect(found in (old + record, buffer[:] + old[length:] + record), f"the file holds {summary(found)}")


@pytest.mark.parametrize("flags", [0, RWF_NOAPPEND])
def test_a_32_bit_call_appends_unless_it_asks_not_to(lab, flags):
    def write():
        # In the lowest 4 GiB: the code, a vector, and one byte to write.
        memory = mmap.mmap(-1, PAGE, mmap.MAP_PRIVATE | MAP_32BIT, mmap.PROT_WRITE | mmap.PROT_EXEC)
        address = ctypes.addressof(ctypes.c_char.from_buffer(memory))
        # `mov` to eax, ebx, ecx, edx, esi, edi and ebp, which are the number and the arguments of pwritev2.
        registers = {0: 379, 3: descriptor, 1: address + 100, 2: 1, 6: 4, 7: 0, 5: flags}
        moves = b"".join(struct.pack("<BI", 0xB8 + number, value) for number, value in registers.items())
        push_rbx_rbp, int_0x80, pop_and_return = b"\x53\x55", b"\xcd\x80", b"\x5d\x5b\xc3"
        memory.write((push_rbx_rbp + moves + int_0x80 + pop_and_return).ljust(100))
        memory.write(struct.pack("<II", address + 108, 1) + b"X")
        return ctypes.CFUNCTYPE(ctypes.c_int)(address)()

    skip_without_noappend()
    descriptor = os.memfd_create("probe")
    if os.uname().machine != "x86_64" or in_process(write).outcome() != 1:
        pytest.skip("the kernel takes no 32-bit calls")
    lab.up()
    here, there = lab.paths("file")
    write_file(here, b"head")
    descriptor = os.open(here, os.O_WRONLY | os.O_APPEND)
    write_file(there, b"theirs", 4)
    outcome, found = in_process(write).outcome(), read_file(there)
    allowed = [(1, b"headXheirs"), (-errno.EINTR, b"headtheirs")] if flags else [(1, b"headtheirsX")]
    expect((outcome, found) in allowed, f"{outcome!r} left {found}")


@pytest.mark.parametrize("caller", ["O_APPEND", "RWF_APPEND"])
def test_a_long_asynchronous_append_to_a_shared_file_is_stored_in_order(lab, caller):
    lab.up()
    mode, flags = (os.O_APPEND, 0) if "O_APPEND" in caller else (0, os.RWF_APPEND)
    record = os.urandom(8 * CHUNK + 4)
    for number in range(5):
        here, there = lab.paths(f"file-{number}")
        descriptor = os.open(here, os.O_WRONLY | os.O_CREAT | os.O_DIRECT | mode)
        write_file(there, b"theirs", 0)
        outcome = attempt(lambda it=descriptor: AsyncIo.write(it, record, 0, flags).wait(), seconds=60)
        found = read_file(there)
        expect(found.startswith(b"theirs"), f"{outcome!r} left {summary(found)}")
        expect(outcome == len(record) and found == b"theirs" + record, f"{outcome!r} left {summary(found)}")
        os.close(descriptor)
        os.unlink(here)


def test_a_long_asynchronous_append_that_fails_in_part_does_not_erase_another_hosts_bytes(lab):
    lab.up()
    here, there = lab.paths("file")
    descriptor = os.open(here, os.O_WRONLY | os.O_CREAT | os.O_DIRECT | os.O_APPEND)
    write_file(there, b"theirs", 0)
    # Only one request fits. When the other has failed, the kernel truncates the file to its remembered size.
    lab.admin("quota", "--bytes", "24M")
    outcome = attempt(lambda: AsyncIo.write(descriptor, b"x" * 8 * CHUNK, 0).wait(), seconds=60)
    assert isinstance(outcome, OSError), outcome
    found = read_file(there)
    expect(found.startswith(b"theirs"), f"{outcome!r} left {summary(found)}")
    os.pwritev(descriptor, [b"next"], 0, os.RWF_APPEND)
    expect(read_file(there) == found + b"next", "the next append is not at the end")


def test_each_part_of_a_long_vector_is_found_to_be_an_append(lab):
    lab.up()
    here, there = lab.paths("file")
    descriptor = os.open(here, os.O_WRONLY | os.O_CREAT)
    # After a truncate, the mount cannot tell from the offset that the caller waits.
    os.ftruncate(descriptor, 100 * MIB)
    os.ftruncate(descriptor, 0)
    write_file(there, b"theirs", 0)
    segments = [os.urandom(70_001) for _ in range(800)]
    outcome = attempt(os.pwritev, descriptor, segments, 0, os.RWF_APPEND, seconds=60)
    found = read_file(there)
    expect(found == b"".join([b"theirs", *segments]), f"{outcome!r} left {summary(found)}")


def test_a_noappend_write_far_beyond_the_end_goes_there_or_fails(lab):
    skip_without_noappend()
    lab.up()
    write_file(path := lab.path(0, "file"), b"head")
    outcome = attempt(os.pwritev, os.open(path, os.O_WRONLY | os.O_APPEND), [b"X"], 20 * MIB, RWF_NOAPPEND)
    found = read_file(path)
    expected = b"head".ljust(20 * MIB, b"\0") + b"X" if outcome == 1 else b"head"
    expect(found == expected, f"{outcome!r} left {summary(found)}")


def write_through_ring(lab, descriptor, data, offset, flags, reused=None, entry_flags=0):
    """Its entry or its vector may be `reused` before the mount can look. Returns the kernel's result."""
    parameters = ctypes.create_string_buffer(120)
    ring = libc.syscall(IO_URING_SETUP, 1, parameters)
    if ring < 0:
        pytest.skip("io_uring is not allowed")
    tail, completions = (struct.unpack_from("I", parameters, position)[0] for position in (44, 100))
    queues, entry = mmap.mmap(ring, PAGE), mmap.mmap(ring, 64, offset=IORING_OFF_SQES)
    buffer = ctypes.c_char.from_buffer(data if isinstance(data, mmap.mmap) else bytearray(data))
    vector = (ctypes.c_size_t * 2)(ctypes.addressof(buffer), len(data))
    address = ctypes.addressof(vector)
    struct.pack_into(
        "BB2xIQQII", entry, 0, IORING_OP_WRITEV, entry_flags, descriptor, offset, address, 1, flags
    )
    struct.pack_into("I", queues, tail, 1)
    # io_uring polls the file, which takes a request until the kernel knows that the mount has no `poll`.
    select.select([], [descriptor], [])
    if reused:
        lab.signal(signal.SIGSTOP, "mount-0")
    checked(libc.syscall(IO_URING_ENTER, ring, 1, 0, 0, None, 0))
    if reused == "entry":
        entry[:] = bytes(64)
    elif reused == "vector":
        vector[:] = [0, 0]
    lab.signal(signal.SIGCONT, "mount-0")
    checked(libc.syscall(IO_URING_ENTER, ring, 0, 1, 1, None, 0))
    return struct.unpack_from("8xi", queues, completions)[0]


@pytest.mark.parametrize("mode", [0, os.O_DIRECT], ids=["buffered", "direct"])
def test_a_split_append_through_a_ring_is_stored_whole_or_refused(lab, mode):
    lab.up("--flag=mount=--max-request-kib=1024")
    here, there = lab.paths("file")
    near, far = (os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND | mode) for path in (here, there))
    records = [bytes([number]) * 3 * MIB for number in range(1, 9)]
    appends = in_thread(lambda: {write_through_ring(lab, near, record, 0, 0) for record in records})
    while not appends.has_ended():
        os.write(far, b"\0")
    outcomes, found = appends.result(), read_file(there)
    is_whole = outcomes == {3 * MIB} and all(record in found for record in records)
    # An older kernel gives such a write to a worker, which sends one part at a time.
    is_refused = mode == 0 and outcomes == {-errno.EMSGSIZE} and not any(found)
    expect(is_whole or is_refused, f"{outcomes} left {summary(found)}")


def test_an_append_through_a_reused_entry_or_vector_is_refused_only_once_after_another_hosts_append(lab):
    lab.up()
    here, there = lab.paths("file")
    near, far = (os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND) for path in (here, there))
    # After a truncate, the mount cannot tell from the offset that the caller waits.
    for size, reused in [(0, "entry"), (0, "vector"), (MIB, "entry"), (MIB, "vector")]:
        os.truncate(here, size)
        os.truncate(here, 0)
        os.write(far, b"theirs")
        outcomes = [write_through_ring(lab, near, b"ours", 0, 0, reused)]
        if outcomes == [-errno.EAGAIN]:
            expect(read_file(there) == b"theirs", "the refused append has changed the file")
            outcomes = [write_through_ring(lab, near, b"ours", 0, 0, reused)]
        outcomes.append(write_through_ring(lab, near, b"next", 0, 0, reused))
        found = read_file(there)
        expect((outcomes, found) == ([4, 4], b"theirsoursnext"), f"{reused} reused: {outcomes} left {found}")


@pytest.mark.parametrize(("mode", "flags"), [(os.O_APPEND, 0), (0, os.RWF_APPEND)])
@pytest.mark.parametrize("former_size", [0, MIB])
def test_a_direct_append_through_a_ring_is_not_refused_because_its_process_uses_io_submit(
    lab, mode, flags, former_size
):
    lab.up()
    here, there = lab.paths("file")
    checked(libc.syscall(AsyncIo.SETUP, 1, ctypes.byref(c_long())))
    descriptor = os.open(here, os.O_WRONLY | os.O_CREAT | os.O_DIRECT | mode)
    # After a truncate, the mount cannot tell from the offset that the caller waits.
    os.truncate(here, former_size)
    os.truncate(here, 0)
    write_file(there, b"theirs", 0)
    outcome, found = write_through_ring(lab, descriptor, b"ours", 0, flags), read_file(there)
    expect((outcome, found) == (4, b"theirsours"), f"{outcome} left {found}")


def test_a_direct_overwrite_through_a_ring_is_not_refused_because_its_process_uses_io_submit(lab):
    lab.up()
    checked(libc.syscall(AsyncIo.SETUP, 1, ctypes.byref(c_long())))
    for number in range(10):
        here, there = lab.paths(f"file-{number}")
        descriptor = os.open(here, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
        write_file(there, b"theirs", 0)
        os.fstat(descriptor)
        outcome, found = write_through_ring(lab, descriptor, b"ours", 0, 0), read_file(there)
        expect((outcome, found) == (4, b"oursrs"), f"{outcome} left {found}")


@pytest.mark.parametrize("offset", [2, 5, 20])
def test_a_reused_noappend_write_that_extends_the_file_from_elsewhere_goes_to_its_offset(lab, offset):
    require_flags(RWF_NOAPPEND)
    lab.up()
    here, there = lab.paths("file")
    write_file(here, b"head")
    descriptor = os.open(here, os.O_WRONLY | os.O_APPEND)
    outcome = write_through_ring(lab, descriptor, b"XXXX", offset, RWF_NOAPPEND, "entry")
    found, wanted = read_file(there), b"head"[:offset].ljust(offset, b"\0") + b"XXXX"
    expect((outcome, found) == (4, wanted), f"{outcome} left {found}")


@pytest.mark.parametrize(("reused", "offset"), [("vector", 4), ("entry", 1), ("entry", 4)])
def test_a_noappend_write_through_a_ring_goes_to_its_offset_or_fails(lab, reused, offset):
    require_flags(RWF_NOAPPEND)
    lab.up()
    here, there = lab.paths("file")
    write_file(here, b"head")
    descriptor = os.open(here, os.O_WRONLY | os.O_APPEND)
    write_file(there, b"theirs", 4)
    outcome, old = write_through_ring(lab, descriptor, b"X", offset, RWF_NOAPPEND, reused), b"headtheirs"
    if outcome == -errno.EAGAIN:
        expect(read_file(there) == old, "the refused write has changed the file")
        outcome = write_through_ring(lab, descriptor, b"X", offset, RWF_NOAPPEND, reused)
    found = read_file(there)
    expect((outcome, found) == (1, old[:offset] + b"X" + old[offset + 1 :]), f"{outcome} left {found}")


@pytest.mark.parametrize("is_late", [False, True], ids=["prompt", "late"])
@pytest.mark.parametrize("size", [6, 16 * MIB], ids=["short file", "file ends at the second part"])
def test_a_refused_long_append_leaves_no_part_and_can_be_repeated(lab, size, is_late):
    def append():
        return write_through_ring(lab, descriptor, record, 0, os.RWF_APPEND, "entry", IOSQE_ASYNC)

    if libc.syscall(IO_URING_SETUP, 1, ctypes.create_string_buffer(120)) < 0:
        pytest.skip("io_uring is not allowed")
    lab.up(mounts=3)
    here, there, _ = lab.paths("log")
    descriptor = os.open(here, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    record = record_of_two_parts(lab, is_late)
    write_file(there, theirs := b"t" * size, 0)
    lab.signal(signal.SIGSTOP, "mount-2")
    ours = in_thread(append)
    ours.has_ended(2)
    lab.signal(signal.SIGCONT, "mount-2")
    outcome, found = ours.outcome(60), read_file(there)
    expect((outcome, found) == (-errno.EINTR, theirs), f"{outcome!r} left {summary(found)}")
    outcome, found = attempt(append, seconds=60), read_file(there)
    is_whole = (outcome, found) == (len(record), theirs + record[:])
    expect(is_whole, f"repeated, it gives {outcome!r} and leaves {summary(found)}")


@pytest.mark.parametrize(
    ("offset", "length"),
    [
        (100, 1),
        (20 * MIB, 1),
        (100, 9 * MIB),
    ],
)
def test_a_refused_write_through_a_ring_is_not_sent_again_and_again(lab, offset, length):
    require_flags(RWF_NOAPPEND)
    lab.up(mounts=1)
    path = lab.path(0, "file")
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DIRECT)
    outcome = write_through_ring(lab, descriptor, b"X" * length, offset, RWF_NOAPPEND)
    allowed = [(-errno.EOPNOTSUPP, b""), (length, bytes(offset) + b"X" * length)]
    assert (outcome, read_file(path)) in allowed
    with urllib.request.urlopen(f"http://{lab.flag('mount-0', '--metrics-listen')}/metrics") as reply:
        writes = int(reply.read().split(b'catena_mount_call_seconds_count{kind="write"}')[1].split()[0])
    expect(writes <= 2, f"the mount served the write {writes} times")


@pytest.mark.parametrize("is_noappend", [False, True])
def test_an_asynchronous_write_is_not_taken_for_a_later_append_of_the_same_bytes(lab, is_noappend):
    def submit():
        os.read(gate, 1)
        write = AsyncIo.write(descriptor, b"X", 0, flags)
        os.pwritev(descriptor, [b"X"], 0, os.RWF_APPEND)
        return write.wait()

    mode, flags = (os.O_APPEND, RWF_NOAPPEND) if is_noappend else (0, 0)
    require_flags(flags)
    lab.up()
    here, there = lab.paths("file")
    descriptor = os.open(here, os.O_WRONLY | os.O_CREAT | os.O_DIRECT | mode)
    write_file(there, b"theirs", 0)
    os.fstat(descriptor)
    gate, opener = os.pipe()
    caller = in_process(submit).settle()
    lab.signal(signal.SIGSTOP, "mount-0")
    os.write(opener, b"x")
    caller.settle()
    lab.signal(signal.SIGCONT, "mount-0")
    outcome, found = caller.outcome(), read_file(there)
    expect(found == (b"XheirsX" if outcome == 1 else b"theirsX"), f"{outcome!r} left {found}")


def test_a_long_asynchronous_append_is_in_order_even_if_a_part_starts_at_an_old_size(lab):
    lab.up()
    record = os.urandom(4 * CHUNK + 4)
    for number in range(5):
        here, there = lab.paths(f"file-{number}")
        descriptor = os.open(here, os.O_WRONLY | os.O_CREAT | os.O_DIRECT | os.O_APPEND)
        for size in (4 * CHUNK, 0):
            os.truncate(there, size)
            os.fstat(descriptor)
        write_file(there, b"theirs", 0)
        outcome = attempt(lambda it=descriptor: AsyncIo.write(it, record, 0).wait(), seconds=60)
        found = read_file(there)
        expect(outcome == len(record) and found == b"theirs" + record, f"{outcome!r} left {summary(found)}")
        os.close(descriptor)
        os.unlink(here)


def test_a_long_asynchronous_append_stays_whole_while_another_host_waits_to_append(lab):
    lab.up(mounts=3)
    here, there, follower = lab.paths("log")
    descriptor = os.open(here, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    theirs, record = os.open(there, os.O_WRONLY | os.O_APPEND), b"r" * 33 * MIB
    os.open(follower, os.O_RDONLY)
    lab.signal(signal.SIGSTOP, "mount-0", "mount-2")
    ours = in_thread(lambda: AsyncIo.write(descriptor, record, 0, os.RWF_APPEND).wait()).settle()
    lab.signal(signal.SIGCONT, "mount-0")
    wait_until(lambda: os.fstat(theirs).st_size > 0, "the first part is stored")
    appending = in_thread(os.write, theirs, b"theirs")
    appending.has_ended(0.5)
    lab.signal(signal.SIGCONT, "mount-2")
    outcome, _ = ours.outcome(), appending.result()
    found = read_file(there)
    expect((outcome, found) == (len(record), record + b"theirs"), f"{outcome!r} left {summary(found)}")


def test_a_repeated_long_append_is_stored_whole_after_the_file_has_shrunk(lab):
    lab.up()
    here, there = lab.paths("log")
    write_file(here, b"a long first record")
    descriptor, record = os.open(here, os.O_WRONLY | os.O_DIRECT), os.urandom(33 * MIB)
    os.truncate(there, 6)
    for _ in range(3):
        # While the mount is stopped, the kernel queues all the parts.
        lab.signal(signal.SIGSTOP, "mount-0")
        appending = in_thread(lambda: AsyncIo.write(descriptor, record, 0, os.RWF_APPEND).wait()).settle()
        lab.signal(signal.SIGCONT, "mount-0")
        if not isinstance(outcome := appending.outcome(), InterruptedError):
            break
    found = read_file(there)
    expect((outcome, found) == (len(record), b"a long" + record), f"{outcome!r} left {summary(found)}")
