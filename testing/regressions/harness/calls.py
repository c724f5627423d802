"""Calls that may block for ever, and waiting for conditions."""

import os
import random
import signal
import threading
import time
import traceback
from dataclasses import dataclass
from multiprocessing import Pipe
from pathlib import Path

from . import places

# For steps that should be quick. It is long so that a loaded machine meets it.
PATIENCE_SECONDS = 60


class Hung:
    """The outcome of a call that has not returned."""

    def __repr__(self):
        return "no answer"


HUNG = Hung()


@dataclass
class Killed(Exception):
    """The outcome of a process that a signal ended."""

    signal: signal.Signals

    def __reduce__(self):
        return Killed, (self.signal,)


class Call:
    """Work that runs beside the test, and sends back whether it raised, and its value or exception."""

    def __init__(self, connection, pid=None):
        self.pid = pid
        self._connection = connection
        self._answer = None

    def has_ended(self, seconds=0):
        """Whether it ends within this time."""
        if self._answer is None and self._connection.poll(seconds):
            self._answer = self._receive()
        return self._answer is not None

    def result(self, seconds=PATIENCE_SECONDS):
        """What it returned. Raises what it raised, and fails the test if it does not end in time."""
        assert self.has_ended(seconds), f"a call did not return in {seconds} s{places.of_call(self.pid)}"
        has_raised, value = self._answer
        if has_raised:
            raise value
        return value

    def outcome(self, seconds=30):
        """What it returned, the `OSError` that it raised, `Killed(signal)`, or `HUNG`."""
        try:
            return self.result() if self.has_ended(seconds) else HUNG
        except (OSError, Killed) as error:
            return error

    def settle(self, seconds=0.5):
        """Waits until it has ended, or has slept this long without waking. A wait for a core is no sleep."""

        def is_settled():
            before = sleeps_of(self.pid)
            return self.has_ended(seconds) or (before is not None and sleeps_of(self.pid) == before)

        wait_until(is_settled, "a call blocks")
        return self

    def _receive(self):
        return self._connection.recv()


class Process(Call):
    """A call in a process of its own."""

    def kill(self, number=signal.SIGKILL):
        """Sends the signal, and does not wait."""
        if not self.has_ended():
            os.kill(self.pid, number)


class Child(Process):
    """A forked copy of the test. It has ended only once it has exited, and so has closed its files."""

    _sent = None

    def has_ended(self, seconds=0):
        return self._answer is not None or eventually(self._collect, seconds)

    def _collect(self):
        self._take_message()
        pid, status = os.waitpid(self.pid, os.WNOHANG)
        if pid and os.WIFSIGNALED(status):
            self._answer = True, Killed(signal.Signals(os.WTERMSIG(status)))
        elif pid:
            self._take_message()
            self._answer = self._sent or (True, RuntimeError("the process exited without an answer"))
        return bool(pid)

    def _take_message(self):
        try:
            if self._sent is None and self._connection.poll():
                self._sent = self._receive()
        except (EOFError, OSError):
            pass  # It died before or while it answered, which its exit status will show.


def sleeps_of(thread):
    """How often a thread has gone to sleep, or `None` if it is not asleep now."""
    try:
        status = Path(f"/proc/{thread}/status").read_text(errors="replace")
    except OSError:
        return None
    fields = dict(line.split(":\t", 1) for line in status.splitlines() if ":\t" in line)
    return fields["voluntary_ctxt_switches"] if fields["State"][0] in "SD" else None


def send_answer(connection, function, arguments):
    try:
        answer = False, function(*arguments)
    except BaseException as error:
        # A traceback cannot be pickled, but a note can.
        frames = traceback.extract_tb(error.__traceback__.tb_next)
        if place := places.describe((it.filename, it.lineno) for it in frames):
            error.add_note(f"at {place}")
        error.add_note("".join(frames.format()))
        answer = True, error
    try:
        connection.send(answer)
    except BrokenPipeError:
        pass  # The test has no use for the answer.
    except Exception:
        connection.send((True, RuntimeError(f"cannot pickle {answer[1]!r}")))


def in_thread(function, *arguments):
    """Starts a call that shares the test's descriptors, mappings and locks. It cannot be killed."""
    reader, writer = Pipe(duplex=False)
    thread = threading.Thread(target=send_answer, args=(writer, function, arguments), daemon=True)
    thread.start()
    return Call(reader, thread.native_id)


def in_process(function, *arguments, user=None):
    """Starts a call in a forked process, with `user` as its user and group ID.

    When the process exits, it closes its copies of the test's descriptors, which syncs those files.
    """
    reader, writer = Pipe(duplex=False)
    seed = random.getrandbits(64)
    if pid := os.fork():
        writer.close()
        return Child(reader, pid)
    try:
        random.seed(seed)  # Python has reseeded the child from the system.
        if user is not None:
            os.setgroups([])
            os.setgid(user)
            os.setuid(user)
        send_answer(writer, function, arguments)
    finally:
        os._exit(0)


def attempt(function, *arguments, seconds=30):
    """The outcome of a call in a thread: its value, the `OSError` that it raised, or `HUNG`."""
    return in_thread(function, *arguments).outcome(seconds)


def eventually(condition, seconds=30):
    """The condition's first true value, or its last false one once the time is up."""
    deadline, pause = time.monotonic() + seconds, 0.001
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(pause)
        pause = min(2 * pause, 0.05)
    return value


def wait_until(condition, what, seconds=PATIENCE_SECONDS):
    """A step of the set-up: fails the test unless the condition comes true."""
    value = eventually(condition, seconds)
    assert value, f"waited {seconds} s in vain until {what}"
    return value
