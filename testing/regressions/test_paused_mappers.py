"""A mount pauses the processes that could use a page wrongly, after a fault or a race, and for no longer."""

import contextlib
import ctypes
import errno
import os
import signal
import threading
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import (
    CHUNK,
    HUNG,
    MIB,
    PAGE,
    Killed,
    Lab,
    Mapping,
    attempt,
    calls_in_progress,
    checked,
    eventually,
    expect,
    freeze,
    in_process,
    in_thread,
    known_issue,
    libc,
    metric,
    overwrite,
    read_file,
    wait_until,
    write_file,
)
from harness.workers import Worker, is_paused
from test_mapped_stores import skip_before_linux_6_16
from test_short_of_resources import STACK_BYTES, refuse_threads

OLD, NEW = b"old", b"new"
LAST = 2000 * PAGE
MADV_RANDOM, MADV_POPULATE_READ, PUNCH_HOLE = 1, 22, 3
CLONE_NEWNS, MS_REC, MS_PRIVATE = 0x20000, 0x4000, 0x40000
FIRST_PID_NAMESPACE = 0xEFFF_FFFC
PTRACE_CONT, PTRACE_SEIZE, WAIT_FOR_ALL = 7, 0x4206, 0x40000000


def pauses(lab: Lab, mount: str = "mount-0") -> int:
    return metric(lab, mount, "catena_mount_paused_processes_total")


def behind_modified_pages(lab: Lab) -> Worker:
    """Each call loads from a page that no drop reaches until 1,000 write-backs have been answered."""

    def prepare() -> Callable[[], bytes]:
        mapping = Mapping(file := os.open(lab.path(0, "array"), os.O_RDWR), LAST + PAGE)
        os.close(file)
        assert mapping.load(LAST, len(OLD)) == OLD
        for offset in range(0, LAST, PAGE):
            mapping.store(offset, b"x")
        threading.Thread(target=threading.Event().wait).start()
        return lambda: mapping.try_load(LAST // 2 + 8, len(NEW))

    write_file(lab.path(1, "array"), OLD, LAST)
    return Worker(prepare)


def overwrite_behind_a_frozen_mount(lab: Lab) -> None:
    """The write overtakes a store to each page before `LAST`. Only their loss may fail its sync."""
    lab.signal(signal.SIGSTOP, "mount-0")
    if overwrite(array := lab.path(1, "array"), NEW, LAST // 2 + 8):
        expect(set(read_file(array)[:LAST:PAGE]) != set(b"x"), "the sync fails, although no store is lost")


def expect_to_go_on(worker: Worker) -> None:
    """A mapping whose stores another host has overtaken gives `SIGBUS`, and so `try_load` gives `EFAULT`."""
    found = worker.answer()
    is_refused = isinstance(found, OSError) and found.errno == errno.EFAULT
    expect(found == NEW or is_refused, f"once the fault is over, the page gives {found!r}")


def expect_to_wait_until_the_thaw(lab: Lab, worker: Worker) -> None:
    found = worker.ask(seconds=1)
    expect(found is HUNG, f"after another host's synced write, the frozen mount's page gives {found!r}")
    lab.signal(signal.SIGCONT, "mount-0")
    expect_to_go_on(worker)


def test_a_pause_is_logged_and_counted_and_spares_other_processes(lab: Lab) -> None:
    def prepare_bystander() -> Callable[[], int]:
        os.open(lab.path(0, "other"), os.O_RDONLY | os.O_CREAT)
        return os.getpid

    lab.up()
    mapper, bystander = behind_modified_pages(lab), Worker(prepare_bystander)
    overwrite_behind_a_frozen_mount(lab)
    expect(bystander.ask() == bystander.pid, "a process that has only opened another file is paused")
    changed = os.waitid(os.P_PID, mapper.pid, os.WSTOPPED | os.WNOHANG | os.WNOWAIT)
    expect(changed is None, "a shell would report the process as stopped")
    expect_to_wait_until_the_thaw(lab, mapper)
    expect(f"process {mapper.pid} is paused" in lab.log("mount-0"), "the pause is not logged")
    expect(eventually(lambda: pauses(lab) > 0), "the pause is not counted")


def read_through_an_overlay(lab: Lab, layer: str, way: str, earlier_files: int) -> None:
    """The path of the overlay's layer is `layer`, in the lab's scratch directory.

    A pause in any lab stops the users of an overlay's file with its inode number, so each test takes its own.
    """

    def prepare() -> Callable[[], bytes]:
        (reading, writing), file = os.pipe(), os.open("merged/array", os.O_RDONLY)
        if way == "sendfile":
            return lambda: os.read(reading, os.sendfile(writing, file, LAST // 2 + 8, len(NEW)))
        mapping = Mapping(file, LAST + PAGE, writable=False)
        os.close(file)
        return lambda: mapping.try_load(LAST // 2 + 8, len(NEW))

    def prepare_bystander() -> Callable[[], int]:
        Mapping(os.open("merged/local", os.O_RDONLY), PAGE, writable=False)
        return os.getpid

    lab.up()
    os.chdir(lab.scratch)
    for name in "merged", "top":
        os.mkdir(name)
    write_file(Path("top/local"), bytes(PAGE))
    checked(libc.mount(b"none", b"merged", b"overlay", 0, f"lowerdir=top:{layer}".encode()))
    for number in range(earlier_files):
        os.mknod(lab.path(1, f"earlier-{number}"))
    write_file(lab.path(1, "array"), OLD, LAST)
    reader, bystander, _storer = Worker(prepare), Worker(prepare_bystander), behind_modified_pages(lab)
    assert reader.ask() == bytes(len(NEW))
    overwrite_behind_a_frozen_mount(lab)
    # A load can also wait because a drop happens to have its page locked.
    expect(is_paused(reader.pid), "the process is not paused")
    found = reader.ask(seconds=1)
    expect(found is HUNG, f"after another host's synced write, {way} gives {found!r}")
    if not Path(layer).is_relative_to(lab.path(0)):
        expect(bystander.ask() == bystander.pid, "a process that uses another file of the overlay is paused")


def test_a_mapping_through_an_overlay_gives_no_old_bytes(lab: Lab) -> None:
    read_through_an_overlay(lab, str(lab.path(0)), "a load", earlier_files=150)


def test_a_mapping_through_an_overlay_on_a_symbolic_link_gives_no_old_bytes(lab: Lab) -> None:
    (link := lab.scratch / "link").symlink_to(lab.path(0))
    read_through_an_overlay(lab, str(link), "a load", earlier_files=175)


def test_sendfile_through_an_overlay_on_a_relative_path_gives_no_old_bytes(lab: Lab) -> None:
    read_through_an_overlay(lab, os.path.relpath(lab.path(0), lab.scratch), "sendfile", earlier_files=200)


@known_issue("mapping-through-an-overlay-stays-stale")
def test_a_job_that_is_chrooted_below_its_overlay_is_paused(lab: Lab) -> None:
    def prepare() -> Callable[[], bytes]:
        checked(libc.unshare(CLONE_NEWNS))
        checked(libc.mount(b"none", b"/", None, MS_REC | MS_PRIVATE, None))
        checked(libc.mount(b"none", b"merged", b"overlay", 0, f"lowerdir=top:{lab.path(0)}".encode()))
        mapping = Mapping(os.open("merged/array", os.O_RDONLY), LAST + PAGE, writable=False)
        os.chroot("merged/root")
        return lambda: mapping.load(LAST // 2 + 8, len(NEW))

    lab.up()
    os.chdir(lab.scratch)
    for name in "merged", "top/root":
        os.makedirs(name)
    write_file(lab.path(1, "array"), OLD, LAST)
    reader, _storer = Worker(prepare), behind_modified_pages(lab)
    assert reader.ask() == bytes(len(NEW))
    overwrite_behind_a_frozen_mount(lab)
    expect(is_paused(reader.pid), "the process is not paused, and can load old bytes")


def test_sendfile_gives_no_old_bytes_to_a_process_that_has_no_mapping(lab: Lab) -> None:
    def prepare() -> Callable[[], bytes]:
        (reading, writing), file = os.pipe(), os.open(lab.path(0, "array"), os.O_RDONLY)
        return lambda: os.read(reading, os.sendfile(writing, file, LAST // 2 + 8, len(NEW)))

    lab.up()
    behind_modified_pages(lab)
    sender = Worker(prepare)
    overwrite_behind_a_frozen_mount(lab)
    expect_to_wait_until_the_thaw(lab, sender)


@pytest.mark.parametrize("fault", ["freeze", "crash"])
def test_sendfile_gives_no_old_bytes_from_the_one_modified_page_of_a_frozen_mount(
    lab: Lab, fault: str
) -> None:
    def prepare() -> Callable[[], bytes]:
        (reading, writing), file = os.pipe(), os.open(here, os.O_RDWR)
        Mapping(file, PAGE).store(100, b"x")
        return lambda: os.read(reading, os.sendfile(writing, file, 0, len(OLD)))

    skip_before_linux_6_16()
    lab.up()
    here, there = lab.paths("file")
    write_file(there, OLD.ljust(PAGE))
    sender = Worker(prepare)
    if fault == "crash":
        lab.each("cut", "mount-0")
        lab.each("crash", "mount-0")
    else:
        lab.signal(signal.SIGSTOP, "mount-0")
    write_file(there, NEW, 0)
    found = sender.ask(seconds=3)
    expect(found is HUNG, f"after another host's synced write, sendfile gives {found!r}")
    lab.do("heal", "mount-0") if fault == "crash" else lab.signal(signal.SIGCONT, "mount-0")
    found = sender.answer()
    expect(found == NEW or isinstance(found, OSError), f"once the fault is over, sendfile gives {found!r}")


def test_a_pause_for_a_modified_page_does_not_wait_for_a_page_that_is_being_read(lab: Lab) -> None:
    def prepare() -> Callable[[str], object]:
        mapping = Mapping(os.open(here, os.O_RDWR), 4 * PAGE)
        mapping.advise(MADV_RANDOM)
        mapping.store(0, b"x")
        calls = {"load": lambda: in_thread(mapping.try_load, 2 * PAGE, 1).settle().pid, "run": os.getpid}
        return lambda name: calls[name]()

    skip_before_linux_6_16()
    lab.up()
    here, there = lab.paths("file")
    write_file(there, b"." * 4 * PAGE)
    mapper = Worker(prepare)
    lab.signal(signal.SIGSTOP, "mount-0")
    mapper.ask("load")
    lab.do("cut", "mount-0")
    wait_until(lambda: is_paused(mapper.pid), "the process is paused")
    lab.signal(signal.SIGCONT, "mount-0")
    expect(mapper.ask("run") == mapper.pid, "the pause lasts for as long as the host is cut off")


def test_the_supervisors_search_for_writers_takes_no_core_from_other_programs(lab: Lab) -> None:
    """It visits every process, again and again, for as long as the serving process is frozen."""
    lab.up(mounts=1)
    threads = Path(f"/proc/{lab.supervisor('mount-0')}/task").iterdir()
    [search] = [int(it.name) for it in threads if attempt((it / "comm").read_text) == "find-writers\n"]
    expect(os.sched_getscheduler(search) == os.sched_getscheduler(0), "the search has a real-time priority")


def test_a_supervisor_that_is_short_of_cores_pauses_in_time(lab: Lab) -> None:
    """Its ordinary threads get the share of a core that they would get among hundreds of busy ones."""

    def spin() -> None:
        os.setsid()
        os.sched_setaffinity(0, {core})
        while True:
            pass

    lab.up()
    mapper, core = behind_modified_pages(lab), max(os.sched_getaffinity(0))
    supervisor = Path(f"/proc/{lab.supervisor('mount-0')}")
    # Linux may share the cores between sessions first. Only a real-time priority overrides that.
    starves_session = (supervisor / "autogroup").exists() and "not use a real-time" not in lab.log("mount-0")
    lab.signal(signal.SIGSTOP, "mount-0")
    if starves_session:
        (supervisor / "autogroup").write_text("19")
    for thread in map(int, os.listdir(supervisor / "task")):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread, {core})
            if os.getpriority(os.PRIO_PROCESS, thread) >= os.getpriority(os.PRIO_PROCESS, 0):
                os.setpriority(os.PRIO_PROCESS, thread, 19)
    spinners = [in_process(spin) for _ in range(4)]
    overwrite_behind_a_frozen_mount(lab)
    found = mapper.ask(seconds=1)
    expect(found is HUNG, f"after another host's synced write, the frozen mount's page gives {found!r}")
    for spinner in spinners:
        spinner.kill()
    if starves_session:
        (supervisor / "autogroup").write_text("0")  # The serving process is in that session too.
    lab.signal(signal.SIGCONT, "mount-0")
    expect_to_go_on(mapper)


def debug(pid: int) -> None:
    """Traces the process as `strace` does, but leaves it in each stop until it gets `SIGCONT`."""
    listen, is_attached = 0x4208, threading.Event()

    def trace() -> None:
        checked(libc.ptrace(PTRACE_SEIZE, pid, None, None))
        is_attached.set()
        while os.WIFSTOPPED(status := os.waitpid(pid, WAIT_FOR_ALL)[1]):
            number, is_event = os.WSTOPSIG(status), status >> 16 != 0
            request = listen if is_event and number == signal.SIGSTOP else PTRACE_CONT
            libc.ptrace(request, pid, None, ctypes.c_long(0 if is_event else number))

    in_thread(trace)
    assert is_attached.wait(60)


def test_a_process_under_a_debugger_is_paused_too(lab: Lab) -> None:
    lab.up()
    mapper = behind_modified_pages(lab)
    debug(mapper.pid)
    overwrite_behind_a_frozen_mount(lab)
    expect_to_wait_until_the_thaw(lab, mapper)


@pytest.mark.parametrize("is_debugged", [False, True])
def test_no_pause_outlives_the_process_that_began_it(lab: Lab, is_debugged: bool) -> None:
    lab.up()
    mapper, supervisor = behind_modified_pages(lab), lab.supervisor("mount-0")
    if is_debugged:
        debug(mapper.pid)
    overwrite_behind_a_frozen_mount(lab)
    expect(is_paused(mapper.pid), "the process is not paused")
    os.kill(supervisor, signal.SIGKILL)
    expect(eventually(lambda: not is_paused(mapper.pid)), "the pause outlives the supervisor")


@pytest.mark.parametrize("is_suspended_first", [True, False])
def test_a_suspended_job_stays_suspended_through_two_pauses(lab: Lab, is_suspended_first: bool) -> None:
    """Only the first pause can trace it. A second mount's stands for that of a woken serving process."""

    def prepare() -> Callable[[], None]:
        for host in 0, 1:
            Mapping(os.open(lab.path(host, f"array-{host}"), os.O_RDWR), PAGE).store(0, b"x")
        return lambda: None

    def count_in_log(host: int, words: str) -> int:
        return lab.log(f"mount-{host}").count(words)

    skip_before_linux_6_16()
    lab.up()
    for host in 0, 1:
        write_file(lab.path(host, f"array-{host}"), OLD)
    job = Worker(prepare)
    if is_suspended_first:
        freeze(job.pid)
    lab.signal(signal.SIGSTOP, "mount-0", "mount-1")
    wait_until(
        lambda: all(count_in_log(it, f"process {job.pid} is paused") for it in (0, 1)), "both pause it"
    )
    time.sleep(1)  # For the second to find that it cannot trace the job.
    if not is_suspended_first:
        os.kill(job.pid, signal.SIGSTOP)
    lab.signal(signal.SIGCONT, "mount-0", "mount-1")
    wait_until(
        lambda: all(count_in_log(it, "a pause of processes has ended") for it in (0, 1)), "the pauses end"
    )
    expect(job.ask(seconds=2) is HUNG, "the suspended job runs")
    os.kill(job.pid, signal.SIGCONT)
    expect(job.answer() is None, "the job cannot be resumed")


def stopped_by_two_mounts(lab: Lab, tracer: str) -> Worker:
    """Its call would send an old page of the first mount, whose supervisor no longer repeats its stop.

    That repeat comes every 50 ms, and would hide a resumption from a job that is short of a core.
    """
    hosts = [1, 0] if tracer == "a debugger" else [2, 1, 0]

    def prepare() -> Callable[[], bytes]:
        reading, writing = os.pipe()
        files = {host: os.open(lab.path(host, f"array-{host}"), os.O_RDWR) for host in hosts}
        for file in files.values():
            Mapping(file, PAGE).store(100, b"x")
        return lambda: os.read(reading, os.sendfile(writing, files[0], 0, len(OLD)))

    def await_pause(mount: str) -> None:
        wait_until(lambda: f"process {job.pid} is paused" in lab.log(mount), "the pause begins")
        wait_until(lambda: is_paused(job.pid), "the job is paused")

    skip_before_linux_6_16()
    lab.up(mounts=len(hosts) + 1)
    for host in hosts:
        write_file(lab.path(len(hosts), f"array-{host}"), OLD.ljust(PAGE))
    job = Worker(prepare)
    if tracer == "a debugger":
        debug(job.pid)
    for host in hosts:
        lab.signal(signal.SIGSTOP, f"mount-{host}")
        await_pause(f"mount-{host}")
    write_file(lab.path(len(hosts), "array-0"), NEW, 0)
    assert job.ask(seconds=2) is HUNG
    freeze(lab.supervisor("mount-0"))
    return job


@pytest.mark.parametrize("tracer", ["a debugger", "a third mount"])
def test_a_mount_does_not_resume_a_process_that_another_has_stopped_too(lab: Lab, tracer: str) -> None:
    def thaw(mount: str) -> None:
        lab.signal(signal.SIGCONT, mount)
        wait_until(lambda: "a pause of processes has ended" in lab.log(mount), "its pause ends")

    job = stopped_by_two_mounts(lab, tracer)
    if tracer == "a third mount":
        thaw("mount-2")
    thaw("mount-1")
    found = job.answer(seconds=2)
    expect(found is HUNG, f"after another host's synced write, sendfile gives {found!r}")
    os.kill(lab.supervisor("mount-0"), signal.SIGCONT)
    thaw("mount-0")
    found = job.answer()
    expect(found == NEW or isinstance(found, OSError), f"once the fault is over, sendfile gives {found!r}")


@known_issue("mapping-through-an-overlay-stays-stale")
def test_the_death_of_a_mount_does_not_resume_a_process_that_another_has_stopped_too(lab: Lab) -> None:
    job = stopped_by_two_mounts(lab, "a debugger")
    lab.kill("mount-1")
    expect(job.answer() != OLD, "after another host's synced write, sendfile gives the old bytes")


def test_a_paused_process_can_be_killed(lab: Lab) -> None:
    def prepare() -> Callable[[], None]:
        os.open(lab.path(0, "array"), os.O_PATH)
        threading.Thread(target=threading.Event().wait).start()
        return lambda: None

    lab.up()
    behind_modified_pages(lab)
    holder = Worker(prepare)
    overwrite_behind_a_frozen_mount(lab)
    expect(is_paused(holder.pid), "the process is not paused")
    holder.process.kill()
    outcome = holder.process.outcome()
    expect(outcome == Killed(signal.SIGKILL), f"its parent gets {outcome!r}")


def test_a_pause_lasts_from_a_crash_until_the_successor_has_let_the_pages_go(lab: Lab) -> None:
    lab.up()
    mapper = behind_modified_pages(lab)
    overwrite_behind_a_frozen_mount(lab)
    found = mapper.ask(seconds=1)
    expect(found is HUNG, f"after another host's synced write, a load gives {found!r}")
    lab.crash("mount-0")
    expect_to_go_on(mapper)


def test_a_process_whose_mappings_cannot_be_read_is_paused_too(lab: Lab) -> None:
    """Opening a FIFO stands for the wait for a lock on the process's memory."""
    lab.up()
    mapper = behind_modified_pages(lab)
    os.mkfifo(lab.scratch / "maps")
    lab.run("mount", "--bind", lab.scratch / "maps", f"/proc/{mapper.pid}/maps")
    overwrite_behind_a_frozen_mount(lab)
    expect_to_wait_until_the_thaw(lab, mapper)


def test_a_writable_mapping_gives_no_old_bytes_while_one_thread_drops_its_pages(lab: Lab) -> None:
    def prepare() -> Callable[[], bytes]:
        file = os.open(here, os.O_RDWR)
        mappings = [Mapping(file, size) for _ in range(3072)]
        for mapping in mappings:
            mapping.advise(MADV_POPULATE_READ)
        return lambda: mappings[-1].try_load(size - len(OLD), len(OLD))

    lab.up()
    (here, there), size = lab.paths("tokens"), 64 * MIB
    write_file(there, OLD, size - len(OLD))
    mapper = Worker(prepare, seconds=200)
    lab.do("cut", "mount-0")
    write_file(there, NEW, size - len(OLD))
    expect(mapper.ask(seconds=1) != OLD, "a load gives the old bytes after another host's synced write")


@pytest.mark.parametrize("has_threads", [True, False])
def test_a_cut_off_host_gives_no_old_bytes_while_the_kernel_holds_its_drops_up(
    lab: Lab, has_threads: bool
) -> None:
    """A truncate that waits for meta stops a file's write-backs, and so keeps the thread of its drop."""
    held_up, others = ([f"{kind}-{number}" for number in range(8)] for kind in ("held-up", "other"))
    loaded = held_up if has_threads else others

    def prepare() -> Callable[[str], object]:
        files = {name: os.open(lab.path(0, name), os.O_RDWR) for name in held_up + others}
        mappings = {name: Mapping(file, 2 * PAGE) for name, file in files.items()}
        assert {mapping.load(PAGE, len(OLD)) for mapping in mappings.values()} == {OLD}
        for name in held_up:
            mappings[name].store(0, b"x")
        calls = {
            "truncate": lambda: [
                in_thread(os.ftruncate, files[name], 3 * PAGE).settle(0.05).pid for name in held_up
            ],
            "load": lambda: [
                attempt(mappings[name].try_load, PAGE, len(OLD), seconds=0.1) for name in loaded
            ],
        }
        return lambda name: calls[name]()

    lab.up()
    lab.kill("mount-0")
    lab.do("start", "mount-0", environment={"RUST_MIN_STACK": str(STACK_BYTES)})
    for name in held_up + others:
        write_file(lab.path(1, name), OLD, PAGE)
    mapper = Worker(prepare)
    lab.do("cut", "mount-0")
    mapper.ask("truncate")
    if not has_threads:
        in_thread(refuse_threads, lab.pid("mount-0"))
    for name in loaded:
        write_file(lab.path(1, name), NEW, PAGE)
    found = mapper.ask("load", seconds=2)
    expect(found is HUNG or OLD not in found, f"after another host's synced writes, loads give {found}")


def store_before_the_discard(lab: Lab, call: str) -> tuple[Worker, Callable[[], None]]:
    """The call has been answered, and waits for its first page. A worker then stores to a later page.

    Returns that worker, and a function that lets the first page be read and waits for the call.
    """
    here, start, length = lab.path(0, "file"), CHUNK - 100, CHUNK + 100

    def prepare_storer() -> Callable[[str], object]:
        mapping = Mapping(file := os.open(here, os.O_RDWR), 3 * CHUNK)
        mapping.advise(MADV_RANDOM)
        calls = {
            "read": lambda: os.pread(file, 1, CHUNK),
            "store": lambda: mapping.store(CHUNK, b"stored"),
            "sync": mapping.sync,
        }
        return lambda name: calls[name]()

    def prepare_caller() -> Callable[[str], object]:
        file, zeros = os.open(here, os.O_WRONLY), os.open(lab.path(0, "zeros"), os.O_RDONLY)
        readable = os.open(here, os.O_RDONLY)
        os.pwrite(file, b".", 3 * CHUNK - 1)
        calls = {
            "read ahead": lambda: os.posix_fadvise(readable, CHUNK - PAGE, PAGE, os.POSIX_FADV_WILLNEED),
            "copy": lambda: os.copy_file_range(zeros, file, length, 0, start),
            "punch": lambda: checked(libc.fallocate(file, PUNCH_HOLE, start, length)),
        }
        return lambda name: calls[name]()

    lab.up()
    write_file(lab.path(1, "file"), b"." * 3 * CHUNK)
    write_file(lab.path(1, "zeros"), b"")
    os.truncate(lab.path(1, "zeros"), length)
    storer, loader, caller = map(Worker, (prepare_storer, prepare_caller, prepare_caller))
    device = here.stat().st_dev
    queue = lab.scratch / "connections" / str(os.major(device) << 20 | os.minor(device)) / "max_background"
    places = queue.read_text()

    def finish() -> None:
        queue.write_text(places)
        lab.each("resume", *lab.servers() * (call == "copy"))
        assert isinstance(caller.answer(), int)

    # The page's read waits for the servers. But a punch needs them too, so there it waits in the kernel.
    lab.each("pause", *lab.servers())
    if call == "copy":
        # In any PID namespace but the machine's first, a thread waits for its own read-ahead.
        is_asynchronous = os.stat("/proc/self/ns/pid").st_ino == FIRST_PID_NAMESPACE
        caller.ask("read ahead") if is_asynchronous else loader.ask("read ahead", seconds=0)
        wait_until(lambda: calls_in_progress(lab, "mount-0"), "the page's read waits")
        caller.ask(call, seconds=0)
    else:
        caller.ask(call, seconds=0)
        caller.process.settle()
        queue.write_text("0")
        loader.ask("read ahead", seconds=0)
        loader.process.settle()
        lab.each("resume", *lab.servers())
    wait_until(lambda: "folio" in Path(f"/proc/{caller.pid}/wchan").read_text(), "the caller discards pages")
    assert storer.ask("read") == b"\0"
    storer.ask("store", seconds=0)
    wait_until(lambda: is_paused(storer.pid) or storer.has_answered(), "the store is made, or held back")
    return storer, finish


@pytest.mark.parametrize("call", ["copy", "punch"])
@pytest.mark.skip_silent_witnesses
def test_a_store_before_the_kernel_has_discarded_the_pages_of_a_call_is_kept(lab: Lab, call: str) -> None:
    storer, finish = store_before_the_discard(lab, call)
    finish()
    assert storer.answer() is None
    outcomes = [storer.ask("sync"), read_file(lab.path(1, "file"), CHUNK, 6)]
    expect(outcomes == [None, b"stored"], f"msync and a read give {outcomes}")


@pytest.mark.skip_silent_witnesses
def test_a_crash_that_ends_a_pause_for_a_copy_loses_no_store_in_silence(lab: Lab) -> None:
    storer, finish = store_before_the_discard(lab, "copy")
    lab.crash("mount-0")
    finish()
    # A mapping whose stores are reported as lost gives `SIGBUS`.
    error, found = storer.answer() or storer.ask("sync"), read_file(lab.path(1, "file"), CHUNK, 6)
    is_reported = isinstance(error, OSError) or error == Killed(signal.SIGBUS)
    expect(is_reported or found == b"stored", f"the store and msync give {error!r}, and a read {found!r}")


def test_a_signal_does_not_make_a_copy_replace_a_later_write(lab: Lab) -> None:
    def copy_under_signals() -> None:
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
        source, target = os.open(lab.path(0, "source"), os.O_RDONLY), os.open(here, os.O_WRONLY)
        while os.copy_file_range(source, target, length):
            pass

    lab.up()
    (here, there), length = lab.paths("target"), 64 * MIB + 1
    write_file(lab.path(0, "source"), b"c" * length)
    write_file(here, b".", length + PAGE)
    mapping = Mapping(os.open(here, os.O_RDWR), PAGE, 64 * MIB, writable=False)
    theirs, copy = os.open(there, os.O_RDWR), in_process(copy_under_signals)
    wait_until(lambda: os.pread(theirs, 1, CHUNK) == b"c", "the copy has begun")
    os.pwrite(theirs, b"later", CHUNK)
    mapping.load(0, 1)
    copy.result(200)
    expect(read_file(there, CHUNK, 5) == b"later", "the copy has replaced a later write")


def test_a_mapping_that_keeps_storing_is_current_after_a_remount(lab: Lab) -> None:
    def keep_storing(part: int) -> None:
        mapping = Mapping(os.open(here, os.O_RDWR), LAST)
        while True:
            for offset in range(part * LAST // 2, (part + 1) * LAST // 2, PAGE):
                mapping.store(offset, b"x")
            (lab.scratch / f"stored-{part}").touch()

    lab.up()
    here, there = lab.paths("array")
    write_file(there, OLD, LAST)
    storers = [in_process(keep_storing, part) for part in (0, 1)]
    wait_until(lambda: len([*lab.scratch.glob("stored-*")]) == 2, "the stores have begun")
    mapping = Mapping(os.open(here, os.O_RDONLY), PAGE, LAST, writable=False)
    for turn in b"abc":
        mapping.load(0, 1)
        lab.catena("remount", lab.path(0))
        write_file(there, bytes([turn]), LAST)
        expect(mapping.load(0, 1) == bytes([turn]), "a load gives the old byte after another host's write")
    expect(not any(storer.has_ended() for storer in storers), "a store fails")
    expect(eventually(lambda: not any(is_paused(it.pid) for it in storers)), "a pause outlasts the remount")


def test_loaders_and_checkpoints_are_never_paused(lab: Lab) -> None:
    """Half of the loaders open their shards with `O_RDWR`, as `numpy.memmap` does."""
    shards = {f"shard-{number}": os.urandom(2 * MIB) for number in range(4)}

    def load(host: int, flags: int) -> None:
        while not (lab.scratch / "done").exists():
            for name, data in shards.items():
                file = os.open(lab.path(host, name), flags)
                mapping = Mapping(file, len(data), writable=flags == os.O_RDWR)
                assert mapping.load(0, len(data)) == data
                mapping.unmap()
                os.close(file)

    def save(host: int) -> None:
        for step, (name, data) in enumerate(shards.items()):
            draft, final = (lab.path(host, f"checkpoint-{host}-{step}{end}") for end in (".new", ""))
            source, target = (
                os.open(lab.path(host, name), os.O_RDONLY),
                os.open(draft, os.O_RDWR | os.O_CREAT),
            )
            os.posix_fallocate(target, 0, 3 * len(data))
            os.write(target, data)
            assert os.copy_file_range(source, target, len(data)) == len(data)
            mapping = Mapping(target, 3 * len(data))
            assert in_thread(mapping.load, len(data), len(data)).result() == data
            mapping.store(2 * len(data), data)
            mapping.sync()
            os.rename(draft, final)
            assert read_file(lab.path(1 - host, final.name)) == 3 * data

    lab.up()
    for name, data in shards.items():
        write_file(lab.path(0, name), data)
    loaders = [in_process(load, host, flags) for host in (0, 1) for flags in (os.O_RDONLY, os.O_RDWR)]
    for saver in [in_process(save, host) for host in (0, 1)]:
        saver.result(120)
    (lab.scratch / "done").touch()
    assert [loader.result() for loader in loaders] == [None] * 4
    counts = [pauses(lab, mount) for mount in ("mount-0", "mount-1")]
    expect(counts == [0, 0], f"with no fault, the mounts have paused {counts} processes")
