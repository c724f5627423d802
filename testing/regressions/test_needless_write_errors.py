"""A pause or a partition gives no error for a loss that did not happen, has ended or has been reported."""

import fcntl
import os
import signal
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import (
    PAGE,
    Lab,
    Mapping,
    attempt,
    calls_in_progress,
    checked,
    eventually,
    expect,
    in_thread,
    known_issue,
    libc,
    read_file,
    wait_until,
    write_file,
)
from harness.lab import is_suspended
from harness.reads import remembered_size
from test_inflated_size import INFLATED_SIZE

APPENDING = os.O_WRONLY | os.O_CREAT | os.O_APPEND


def pause_during(lab: Lab, use: Callable[..., object], *arguments: object) -> None:
    """Returns once the first host's write lease has been taken for `use`, and the host runs again."""
    lab.do("pause", "mount-0")
    in_thread(use, *arguments).result()
    lab.do("resume", "mount-0")


@pytest.mark.parametrize("flags", [APPENDING, os.O_WRONLY | os.O_CREAT], ids=["appending", "plain"])
def test_a_synced_log_goes_on_after_its_host_has_paused(lab: Lab, flags: int) -> None:
    lab.up()
    here, there = lab.paths("log")
    fcntl.flock(lock := os.open(lab.path(0, "lock"), os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    os.write(log := os.open(here, flags), b"first\n")
    os.fsync(log)
    pause_during(lab, lambda: [read_file(path) for path in (there, lab.path(1, "lock"))])
    outcomes = [attempt(os.write, log, b"next\n"), attempt(os.fsync, log)]
    outcomes += [attempt(os.close, log), attempt(os.close, lock)]
    expect(outcomes == [5, None, None, None], f"a write, a sync and the closes give {outcomes}")
    expect((found := read_file(there)) == b"first\nnext\n", f"the log has {found!r}")


def test_a_synced_log_goes_on_after_another_host_has_appended_during_a_pause(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("log")
    os.write(log := os.open(here, APPENDING), b"first\n")
    os.fsync(log)
    pause_during(lab, lambda: os.write(os.open(there, APPENDING), b"other\n"))
    outcomes = [attempt(os.write, log, b"next\n") for _ in range(2)] + [attempt(os.close, log)]
    expect(outcomes == [5, 5, None], f"two appends and the close give {outcomes}")
    expect((found := read_file(there)) == b"first\nother\nnext\nnext\n", f"the log has {found!r}")


def test_a_paused_writer_does_not_go_on_in_the_file_that_another_has_rewritten(lab: Lab) -> None:
    def truncate(path: Path) -> None:
        write_file(path, b"new")

    def overwrite(path: Path) -> None:
        write_file(path, b"new", 0)

    def overwrite_and_keep_time(path: Path) -> None:
        before = path.stat()
        overwrite(path)
        os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))

    def replace(path: Path) -> None:
        path.stat()
        path.unlink()
        write_file(path, b"new")

    def publish(path: Path) -> None:
        path.stat()
        path.rename(f"{path}.final")
        write_file(path, b"new")

    def write(file: int) -> None:
        os.write(file, b"late")

    def write_in_place(file: int) -> None:
        fcntl.fcntl(file, fcntl.F_SETFL, 0)
        os.pwrite(file, b"late", 0)

    plain = os.O_WRONLY | os.O_CREAT
    cases = [
        (APPENDING, truncate, write),
        (plain, overwrite, write),
        (plain, overwrite_and_keep_time, write),
        (plain, replace, write),
        (APPENDING, replace, write),
        (APPENDING, publish, write),
        (APPENDING, overwrite, write_in_place),
        (APPENDING, overwrite, lambda file: os.ftruncate(file, 1)),
        (os.O_RDWR | os.O_CREAT | os.O_APPEND, overwrite, write),
    ]
    lab.up()
    files = [os.open(lab.path(0, str(number)), flags) for number, (flags, _, _) in enumerate(cases)]
    for file in files:
        os.write(file, b"old")
        os.fsync(file)
    pause_during(lab, lambda: [case[1](lab.path(1, str(number))) for number, case in enumerate(cases)])
    for number, (file, (_, _, go_on)) in enumerate(zip(files, cases, strict=True)):
        outcome, found = attempt(go_on, file), read_file(lab.path(1, str(number)))
        is_stopped = isinstance(outcome, OSError) and found == b"new"
        expect(is_stopped, f"case {number} gives {outcome!r}, leaving {found!r}")


def open_synced(path: Path, flags: int = os.O_WRONLY | os.O_CREAT) -> int:
    os.write(file := os.open(path, flags), b"old")
    os.fsync(file)
    return file


def test_a_paused_writer_does_not_go_on_in_a_file_that_was_renamed_and_then_read(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("draft")
    file = open_synced(here)
    pause_during(lab, lambda: read_file(there.rename(lab.path(1, "final"))))
    attempt(os.write, file, b"late")
    expect((found := read_file(lab.path(1, "final"))) == b"old", f"the published file has {found!r}")


def test_a_paused_writer_goes_on_only_in_a_file_that_has_kept_its_path(lab: Lab) -> None:
    def move(path: Path) -> Path:
        return path.rename(f"{path}.old")

    def replace(draft: Path) -> None:
        write_file(other := draft.with_name("other"), b"new")
        other.rename(draft)

    uses: dict[str, Callable[[Path], object]] = {
        "read-and-top-moved": lambda draft: (read_file(draft), move(draft.parent.parent)),
        "moved": move,
        "removed": Path.unlink,
        "replaced": replace,
        "parent-moved": lambda draft: move(draft.parent),
        "top-moved": lambda draft: move(draft.parent.parent),
        "top-moved-and-read": lambda draft: read_file(move(draft.parent.parent) / "step/draft"),
        "neighbour-moved": lambda draft: (read_file(draft), move(draft.parent.with_name("earlier"))),
        "untouched": lambda _: None,
    }
    lab.up()
    for name in uses:
        for directory in "step", "earlier":
            lab.path(0, f"{name}/{directory}").mkdir(parents=True)
    files = {name: open_synced(lab.path(0, f"{name}/step/draft")) for name in uses}
    writer = open_synced(finished := lab.path(0, "top-moved/finished"))
    reader = os.open(finished, os.O_RDONLY)
    os.close(writer)
    pause_during(lab, lambda: [use(lab.path(1, f"{name}/step/draft")) for name, use in uses.items()])
    go_on = [name for name, file in files.items() if attempt(os.write, file, b"late") == 4]
    expect(go_on == ["neighbour-moved", "untouched"], f"the writers that go on are {go_on}")
    expect((outcome := attempt(os.read, reader, 9)) == b"old", f"a finished file gives {outcome!r}")


@pytest.mark.parametrize("restart", ["remount", "crash"])
def test_a_log_that_another_has_written_still_only_appends_after_a_restart(lab: Lab, restart: str) -> None:
    lab.up()
    here, there = lab.paths("log")
    log = open_synced(here, APPENDING)
    pause_during(lab, write_file, there, b"new", 0)
    os.write(log, b"next")
    os.fsync(log)
    if restart == "crash":
        lab.crash("mount-0")
    else:
        lab.catena("remount", lab.path(0))
    os.write(log, b"last")
    os.fsync(log)
    fcntl.fcntl(log, fcntl.F_SETFL, 0)
    outcomes = [attempt(os.pwrite, log, b"late", 0), attempt(os.ftruncate, log, 1)]
    expect((found := read_file(there)) == b"newnextlast", f"{outcomes} leave {found!r}")
    write_file(here, b"own", 0)
    expect((found := read_file(there)) == b"ownnextlast", f"a new descriptor leaves {found!r}")


@pytest.mark.parametrize("fault", ["death", "crash", "pause"])
def test_a_log_that_has_been_cut_back_to_its_synced_length_can_be_synced(lab: Lab, fault: str) -> None:
    lab.up()
    lengths = {"synced": 3, "shorter": 2, "longer": 4}
    logs = [open_synced(lab.path(0, name), APPENDING) for name in lengths]
    for log in logs:
        os.write(log, b"lost")
    if fault == "death":
        lab.kill("mount-0")
    elif fault == "crash":
        lab.crash("mount-0")
    else:
        pause_during(lab, lambda: [lab.path(1, name).stat() for name in lengths])
        in_thread(os.listdir, lab.path(0)).result()
    for name, length in lengths.items():
        os.ftruncate(requeued := os.open(lab.path(1 if fault == "death" else 0, name), APPENDING), length)
        os.write(requeued, b"next")
        outcome, found = attempt(os.fsync, requeued), read_file(lab.path(1, name))
        is_whole = outcome is None and found == b"oldlost"[:length] + b"next"
        # The host may have saved the line by itself, so the longer log need not fail.
        is_reported = name == "longer" and isinstance(outcome, OSError)
        expect(is_whole or is_reported, f"the sync of the {name} log gives {outcome!r} for {found!r}")


def test_a_suspended_job_does_not_append_to_the_file_that_another_has_rewritten(lab: Lab) -> None:
    program = """if True:
        import catena, contextlib, signal
        log = catena.Client(read_proxy=False).open("/log", "ab")
        log.append(b"old")
        log.fsync()
        signal.raise_signal(signal.SIGSTOP)
        for _ in range(3):
            with contextlib.suppress(OSError):
                log.append(b"late")
    """
    lab.up(mounts=1)
    job = lab.spawn_python(program)
    wait_until(lambda: is_suspended(job.pid), "the job is suspended")
    in_thread(write_file, lab.path(0, "log"), b"new").result()
    job.kill(signal.SIGCONT)
    assert job.result().status == 0, job.output()
    expect((found := read_file(lab.path(0, "log"))) == b"new", f"the file has {found!r}")


@pytest.mark.parametrize("kind", ["synced", "unsynced"])
def test_a_suspended_job_can_append_through_the_package_again(lab: Lab, kind: str) -> None:
    program = """if True:
        import catena, os, signal, sys
        log = catena.Client(read_proxy=False).open("/log", "ab")
        log.append(b"first\\n")
        if sys.argv[1] == "synced":
            log.fsync()
        os.kill(os.getpid(), signal.SIGSTOP)
        for call in [lambda: log.append(b"next\\n")] * 3 + [log.close]:
            try:
                call()
                print("done")
            except OSError:
                print("refused")
    """
    lab.up(mounts=1)
    job = lab.spawn_python(program, kind)
    wait_until(lambda: is_suspended(job.pid), "the job is suspended")
    is_kept = in_thread(lab.path(0, "log").stat).result().st_size > 0
    assert is_kept or kind == "unsynced"
    job.kill(signal.SIGCONT)
    outcomes, found = job.result().stdout.split(), read_file(lab.path(0, "log"))
    wanted = ["done"] * 4 if is_kept else ["refused", "done", "done", "refused"]
    expect(outcomes == wanted, f"three appends and the close are {outcomes}")
    expect(found == b"first\nnext\n" * is_kept + b"next\n" * 2, f"the log has {found!r}")


def test_the_append_after_one_that_waited_and_reported_a_lost_lease_succeeds(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("log")
    os.write(log := os.open(here, APPENDING), b"first\n")
    lab.do("cut", "mount-0")
    in_thread(there.stat).result()
    lab.signal(signal.SIGSTOP, "meta-0")
    lab.do("heal", "mount-0")
    report = in_thread(os.write, log, b"refused\n").settle()
    wait_until(lambda: calls_in_progress(lab, "mount-0"), "the append has been received")
    lab.signal(signal.SIGCONT, "meta-0")
    assert report.has_ended(60)
    outcome = attempt(os.write, log, b"next\n")
    expect(outcome == 5, f"the appends give {report.outcome()!r}, and then {outcome!r}")


def rewrite_during_a_partition(lab: Lab, path: Path) -> None:
    lab.signal(signal.SIGSTOP, "mount-0")  # So it saves nothing while the cut is being made.
    lab.do("cut", "mount-0")
    lab.signal(signal.SIGCONT, "mount-0")
    in_thread(write_file, path, b"new").result()
    lab.do("heal", "mount-0")


def rename_and_back(path: Path) -> None:
    path.rename(path.with_name("final")).rename(path)


def test_a_host_that_lost_writes_can_rename_the_file_once_another_has_rewritten_it(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("file")
    os.write(file := os.open(here, os.O_WRONLY | os.O_CREAT), b"old")
    rewrite_during_a_partition(lab, there)
    attempt(os.close, file)
    wait_until(lambda: attempt(read_file, here) == b"new", "the host is back")
    expect((outcome := attempt(rename_and_back, here)) is None, f"the rename gives {outcome!r}")


def test_a_host_that_lost_stores_does_not_mark_the_file_that_another_has_rewritten(lab: Lab) -> None:
    lab.up()
    here, there = lab.paths("file")
    write_file(here, bytes(PAGE))
    Mapping(os.open(here, os.O_RDWR), PAGE).store(0, b"old")
    rewrite_during_a_partition(lab, there)
    outcome = eventually(lambda: attempt(rename_and_back, there), 20)
    expect(outcome is None, f"the rename on the healthy host gives {outcome!r}")


# The process must wake after the supervisor has inflated the sizes, and before the host's lease ends.
@known_issue("append-is-refused-after-crashes-in-a-partition", sometimes=True)
def test_a_log_that_is_opened_while_the_serving_process_is_frozen_can_be_appended_to(lab: Lab) -> None:
    def open_and_append(path: Path) -> int:
        """Unlike Python's calls, this does not hide an EINTR."""
        return checked(libc.write(os.open(path, os.O_RDWR | os.O_APPEND), b"line", 4))

    lab.up(mounts=1)
    for path in (paths := [lab.path(0, f"log-{number}") for number in range(24)]):
        write_file(path, b"x" * 48000)
    for reader in (readers := [os.open(path, os.O_RDONLY) for path in paths]):
        os.pread(reader, 100, 0)
    lab.signal(signal.SIGSTOP, "mount-0")
    appends = [in_thread(open_and_append, path) for path in paths]
    eventually(lambda: min(map(remembered_size, readers)) >= INFLATED_SIZE, 9)
    lab.signal(signal.SIGCONT, "mount-0")
    failed = [outcome for append in appends if (outcome := append.outcome()) != 4]
    expect(not failed, f"{len(failed)} appends fail: {failed[:1]}")
