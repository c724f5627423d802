"""Says in one line where a test or a call was. CI's summary keeps only the first lines of each failure."""

import faulthandler
import os
import re
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterable
from pathlib import Path

TESTS = str(Path(__file__).resolve().parents[1])
# These say nothing about what the test was doing.
PLUMBING = {"calls.py", "conftest.py", "sandbox.py", "verdicts.py"}
DUMP_SECONDS = 1


def describe(frames: Iterable[tuple[str, int | None]]) -> str:
    """Those of the frames that are in a test or in the harness. Each is a file and a line."""
    own = [(Path(file).name, line) for file, line in frames if file.startswith(TESTS)]
    return " > ".join(f"{file}:{line}" for file, line in own if file not in PLUMBING)


def in_the_kernel(thread: int | None) -> str:
    try:
        function = Path(f"/proc/{thread}/wchan").read_text()
    except OSError:
        return ""
    return ", running" if function == "0" else f", in the kernel's {function}"


def of_call(thread: int | None) -> str:
    """The end of a sentence about a call. Only a thread of this process shows its lines."""
    frames = sys._current_frames()
    own = (frames.get(it.ident or 0) for it in threading.enumerate() if it.native_id == thread)
    stack = traceback.extract_stack(frame) if (frame := next(own, None)) else traceback.StackSummary()
    place = describe((it.filename, it.lineno) for it in stack)
    return (f", at {place}" if place else "") + in_the_kernel(thread)


def dump_on_request(dump: Path) -> None:
    """Lets another process call `of_test`."""
    faulthandler.register(signal.SIGUSR2, file=os.open(dump, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644))


def of_test(pid: int, dump: Path, abort_calls: Callable[[], None]) -> tuple[str, str]:
    """Where the process's main thread is, and the stacks of all its threads."""
    wait = in_the_kernel(pid)
    os.kill(pid, signal.SIGUSR2)
    time.sleep(DUMP_SECONDS)
    abort_calls()  # A thread that waits for a mount's answer takes the signal only once its call ends.
    time.sleep(DUMP_SECONDS)
    stacks = dump.read_text(errors="replace")
    main = next((it for it in stacks.split("\n\n") if "in answer_and_stay" in it), "")
    frames = re.findall(r'File "(.*)", line (\d+)', main.partition("in answer_and_stay")[0])
    place = describe((file, int(line)) for file, line in reversed(frames))
    return (place or "an unknown line") + wait, stacks
