"""Signals and exits lose no write in silence, and let nothing happen that they should have stopped."""

import contextlib
import errno
import gc
import itertools
import signal
import sys
import time
from pathlib import Path
from typing import Any

import pytest
from support import LEASE_SECONDS, MIB, eventually, interpreter

import catena

AFTER_SIGTERM = {
    "a rename": "client.rename(f'{path}/new', f'{path}/good')",
    "a removal": "client.unlink(f'{path}/good')",
    "a truncation": "client.open(f'{path}/good', 'wb')",
    "an exit with success": "os._exit(0)",
}


@pytest.mark.parametrize("call", AFTER_SIGTERM)
def test_no_call_takes_effect_while_sigterm_waits_for_writes_to_be_saved(
    lab: Any, home: str, mounted: list[Path], call: str
) -> None:
    (mounted[0] / "good").write_bytes(b"whole")
    (mounted[0] / "new").write_bytes(b"half")
    program = f"""
        log = client.open("/volume-1" + path, "wb")
        log.write(b"unsynced")
        print("written")
        input()
        os.kill(os.getpid(), signal.SIGTERM)
        {AFTER_SIGTERM[call]}
    """
    process = interpreter(program, home)
    assert process.stdout.readline() == "written\n"
    lab.run("pause", "meta-1")
    try:
        process.stdin.write("\n")
        time.sleep(1)
    finally:
        lab.run("resume", "meta-1")
    assert process.wait(60) == -signal.SIGTERM
    assert (mounted[1] / "good").read_bytes() == b"whole"
    assert (lab.mounts[1] / f"volume-1{home}").read_bytes() == b"unsynced"


def test_a_worker_whose_native_handler_exits_at_sigterm_saves_its_writes(
    home: str, mounted: list[Path]
) -> None:
    """PyTorch gives its workers such a handler, and `multiprocessing` signals them at a normal exit."""
    program = """
        import ctypes, multiprocessing
        def work():
            libc = ctypes.CDLL(None)
            libc.signal(signal.SIGTERM, libc._exit)
            log = client.open(path, "ab")
            log.write(b"served")
            written.set()
            signal.pause()
        context = multiprocessing.get_context("fork")
        written = context.Event()
        context.Process(target=work, daemon=True).start()
        written.wait()
    """
    assert interpreter(program, f"{home}/log").wait(60) == 0
    began = time.monotonic()
    assert (mounted[0] / "log").read_bytes() == b"served"
    assert time.monotonic() - began < LEASE_SECONDS, "the lease was waited out"


def test_a_native_handler_that_returns_runs_once_and_the_files_stay_usable(
    home: str, mounted: list[Path]
) -> None:
    program = """
        import faulthandler
        faulthandler.register(signal.SIGTERM, sys.stdout, all_threads=False)
        with client.open(path, "wb") as file:
            for _ in range(3):
                file.write(b"before, ")
                signal.raise_signal(signal.SIGTERM)
                file.write(b"after. ")
    """
    process = interpreter(program, f"{home}/f")
    assert process.communicate(timeout=60)[0].count("Stack") == 3 and process.returncode == 0
    assert (mounted[0] / "f").read_bytes() == b"before, after. " * 3


def test_a_native_handler_that_passes_sigterm_on_still_ends_the_process(
    home: str, mounted: list[Path]
) -> None:
    program = """
        import faulthandler
        file = client.open(path, "wb")
        faulthandler.register(signal.SIGTERM, sys.stdout, chain=True)
        file.write(b"unsynced")
        signal.raise_signal(signal.SIGTERM)
        input()
    """
    assert interpreter(program, f"{home}/f").wait(60) == -signal.SIGTERM
    assert (mounted[0] / "f").read_bytes() == b"unsynced"


def test_an_abrupt_exit_saves_many_files_although_meta_stalls_for_as_long_as_a_failover(
    lab: Any, home: str, mounted: list[Path]
) -> None:
    program = """
        files = [client.open(f"{path}/{number}", "wb") for number in range(500)]
        for file in files:
            file.write(b"!")
        print("written")
        input()
        os._exit(0)
    """
    process = interpreter(program, home)
    assert process.stdout.readline() == "written\n"
    lab.run("pause", "meta-0")
    try:
        process.stdin.write("\n")
        time.sleep(3)
    finally:
        lab.run("resume", "meta-0")
    assert process.wait(120) == 0
    assert [path.read_bytes() for path in mounted[0].iterdir()] == [b"!"] * 500


@pytest.mark.parametrize("ending", ["pass", "file.close()"])
def test_a_process_that_may_start_no_thread_saves_its_writes(
    home: str, mounted: list[Path], ending: str
) -> None:
    program = f"""
        import resource
        file = client.open(path, "wb")
        os.setuid(60123)  # Root has no such limit.
        resource.setrlimit(resource.RLIMIT_NPROC, (1, 1))
        file.write(b"unsynced")
        {ending}
    """
    assert interpreter(program, f"{home}/f").wait(30) == 0
    assert (mounted[0] / "f").read_bytes() == b"unsynced"


def test_an_exit_does_not_wait_for_a_file_that_a_daemon_thread_was_using(
    home: str, mounted: list[Path]
) -> None:
    (mounted[0] / "f").write_bytes(b"contents")
    program = """
        import threading
        class Closer:
            def __del__(self):
                self.file.close()
        sys.closer, is_inside = Closer(), threading.Event()
        sys.closer.file = client.open(path)
        class Position:
            def __index__(self):
                is_inside.set()
                threading.Event().wait()
        threading.Thread(target=sys.closer.file.seek, args=[Position()], daemon=True).start()
        is_inside.wait()
    """
    assert interpreter(program, f"{home}/f").wait(30) == 0


def test_a_handlers_exception_during_fsync_leaves_a_loss_to_be_reported(
    client: catena.Client, home: str, mounted: list[Path]
) -> None:
    (mounted[0] / "next").write_bytes(bytes(7))
    program = """
        def give_up(*_):
            raise TimeoutError
        signal.signal(signal.SIGALRM, give_up)
        file = client.open(path)
        print("opened")
        input()
        signal.alarm(1)
        for call in (file.fsync, lambda: client.rename(path, path + ".done"), file.fsync, file.fsync):
            try:
                print(call())
            except OSError as error:
                print(error.errno or "late")
    """
    syncer = interpreter(program, f"{home}/next")
    assert syncer.stdout.readline() == "opened\n"
    dying = "file = client.open(path, 'r+b'); file.write(b'weights'); os.kill(os.getpid(), signal.SIGKILL)"
    assert interpreter(dying, f"{home}/next").wait(60) == -signal.SIGKILL
    assert syncer.communicate("\n", timeout=60)[0].split() == ["late", *[str(errno.EIO)] * 2, "None"]


WRAPPERS = {
    "a text file": ("fs.open(path, 'a')", "'line'"),
    "fsspec's text file": ("fsspec.open(f'catena://{path}', 'a').open()", "'line'"),
    "a codec": ("fs.open(path, 'ab', compression='gzip')", "b'line'"),
}


def test_close_fails_if_ctrl_c_has_made_a_wrapper_drop_bytes(
    lab: Any, home: str, mounted: list[Path]
) -> None:
    program = """
        import fsspec
        fs = fsspec.filesystem("catena")
        file = eval(sys.argv[2])
        file.write(eval(sys.argv[3]))
        try:
            print("written")
            input()
            print("flushing")
            file.flush()
        except KeyboardInterrupt:
            print("interrupted")
        try:
            file.close()
        except OSError as error:
            print(error.errno)
    """
    processes = {name: interpreter(program, f"{home}/{name}", *case) for name, case in WRAPPERS.items()}
    for name, process in processes.items():
        assert process.stdout.readline() == "written\n"
        # The next write needs a lease again.
        (mounted[0] / name).read_bytes()
    lab.run("pause", "meta-0")
    try:
        for name, process in processes.items():
            process.stdin.write("\n")
            assert process.stdout.readline() == "flushing\n"
            eventually(lambda pid=process.pid: "futex" in Path(f"/proc/{pid}/wchan").read_text())
            process.send_signal(signal.SIGINT)
            assert process.stdout.readline() == "interrupted\n", name
    finally:
        lab.run("resume", "meta-0")
    found = {name: process.communicate(timeout=60)[0] for name, process in processes.items()}
    assert found == dict.fromkeys(WRAPPERS, f"{errno.EIO}\n")


def test_ctrl_c_works_after_another_thread_has_put_back_the_packages_handler(
    home: str, mounted: list[Path]
) -> None:
    """`system(3)` does that, if it begins during a call."""
    (mounted[0] / "f").write_bytes(bytes(32 * MIB))
    program = """
        import ctypes, threading
        libc = ctypes.CDLL(None)
        def action():
            libc.sigaction(signal.SIGINT, None, found := ctypes.create_string_buffer(256))
            return found.raw
        pythons, seen = action(), []
        def watch():
            while (found := action())[:8] == pythons[:8]:
                pass
            seen.append(found)
        threading.Thread(target=watch).start()
        while not seen:
            client.read_ranges([(path, 0, 32 << 20)])
        libc.sigaction(signal.SIGINT, seen[0], None)
        client.stat(path)
        try:
            signal.raise_signal(signal.SIGINT)
        except KeyboardInterrupt:
            sys.exit(3)
    """
    assert interpreter(program, f"{home}/f").wait(60) == 3


RESTORING_HANDLER = """
        def pass_on(number, _):
            signal.signal(number, signal.SIG_DFL)
            os.kill(os.getpid(), number)
        signal.signal(signal.SIGTERM, pass_on)
"""


@pytest.mark.parametrize("handler", ["", RESTORING_HANDLER], ids=["default", "restored"])
def test_sigterm_saves_the_writes_and_stops_the_next_call_to_another_file_system(
    home: str, mounted: list[Path], tmp_path: Path, handler: str
) -> None:
    program = f"""{handler}
        file = client.open(path, "wb")
        file.write(b"unsynced")
        os.kill(os.getpid(), signal.SIGTERM)
        os.mkdir(sys.argv[2])
    """
    assert interpreter(program, f"{home}/f", tmp_path / "published").wait(60) == -signal.SIGTERM
    assert list(tmp_path.iterdir()) == []
    assert (mounted[0] / "f").read_bytes() == b"unsynced"


@pytest.mark.parametrize("kind", [ValueError, TimeoutError])
@pytest.mark.parametrize("compression", [None, "gzip"])
def test_an_exception_at_any_step_of_a_flush_loses_no_text_in_silence(
    fs: Any, home: str, kind: type[Exception], compression: str | None
) -> None:
    """A tracer raises where a signal handler can: at the start of each function."""

    def raise_at_step(*_: object) -> None:
        if next(steps) == step:
            raise kind

    for step in itertools.count():
        file, steps = fs.open(f"{home}/{step}", "w", compression=compression), itertools.count()
        file.write("line")
        gc.collect()  # A finaliser would swallow the exception.
        with contextlib.suppress(kind):
            sys.settrace(raise_at_step)
            file.flush()
            sys.settrace(None)
        try:
            file.close()
        except OSError as error:
            assert error.errno == errno.EIO
        else:
            assert fs.cat_file(f"{home}/{step}", compression=compression) == b"line", f"step {step}"
        if next(steps) <= step:
            break
    assert step > 3


def test_a_broken_connection_does_not_kill_a_program_that_gives_sigpipe_its_default(
    lab: Any, home: str, mounted: list[Path]
) -> None:
    program = """
        import contextlib, ctypes, socket
        signal.signal(signal.SIGPIPE, signal.SIG_DFL)
        client.mkdir(f"{path}/before")
        print("connected")
        input()
        for descriptor in range(3, 100):
            with contextlib.suppress(OSError):
                if (connection := socket.socket(fileno=descriptor)).family == socket.AF_INET:
                    ctypes.CDLL(None).shutdown(descriptor, socket.SHUT_WR)
                connection.detach()
        print("broken")
        client.mkdir(f"{path}/after")
    """
    process = interpreter(program, home)
    assert process.stdout.readline() == "connected\n"
    # A running server would close its end, and the client would learn of that by reading.
    lab.run("pause", "meta-0")
    try:
        process.stdin.write("\n")
        assert process.stdout.readline() == "broken\n"
        time.sleep(1)
    finally:
        lab.run("resume", "meta-0")
    assert process.wait(60) == 0
    assert (mounted[0] / "after").is_dir()


def test_each_of_two_chained_native_handlers_runs_once(home: str, mounted: list[Path]) -> None:
    program = """
        import ctypes, time
        Handler = ctypes.CFUNCTYPE(None, ctypes.c_int, ctypes.c_void_p, ctypes.c_void_p)
        libc, calls, log = ctypes.CDLL(None), [], client.open(path, "wb")
        libc.signal.restype = Handler
        libc.signal(signal.SIGTERM, first := Handler(lambda *_: calls.append("first")))
        log.write(b"one, ")
        second = Handler(lambda number, *_: (calls.append("second"), displaced(number, None, None))[1])
        displaced = libc.signal(signal.SIGTERM, second)
        log.write(b"two")
        signal.raise_signal(signal.SIGTERM)
        while "first" not in calls:
            time.sleep(1)
        print(*calls)
        signal.raise_signal(signal.SIGKILL)
    """
    assert interpreter(program, f"{home}/log").communicate(timeout=60)[0] == "second first\n"
    assert (mounted[0] / "log").read_bytes() == b"one, two"
