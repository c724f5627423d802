"""Starts programs for a test from another process, which has no file open on a mount.

A program that the test started itself would close its copies of the test's descriptors. Each such close syncs
a file, which would hide the bug, or block while the cluster is down.
"""

import os
import subprocess
import tempfile
import threading
from dataclasses import dataclass
from multiprocessing.connection import Client, Listener
from pathlib import Path

from .calls import Process

# An abstract socket, which only the sandbox's network namespace can see.
ADDRESS = "\0catena-test-commands"


@dataclass
class Finished:
    """How a program ended. A negative status is a signal's number."""

    status: int
    stdout: str
    stderr: str


class Command(Process):
    """A running program. Its result is a `Finished`."""

    def __init__(self, words, user=None, environment=None, directory="/"):
        connection = Client(ADDRESS)
        connection.send(([str(word) for word in words], user, os.environ | (environment or {}), directory))
        started = connection.recv()
        if isinstance(started, Exception):
            raise RuntimeError(f"cannot start {words[0]}: {started}")
        pid, self._stdout, self._stderr = started
        super().__init__(connection, pid)

    def output(self):
        """All that it has printed so far."""
        return text_of(self._stdout) + text_of(self._stderr)


def text_of(path):
    return Path(path).read_text(errors="replace")


def listen():
    return Listener(ADDRESS, "AF_UNIX", backlog=128)


def serve(listener):
    while True:
        threading.Thread(target=run_one, args=(listener.accept(),), daemon=True).start()


def run_one(connection):
    words, user, environment, directory = connection.recv()
    identity = {} if user is None else {"user": user, "group": user, "extra_groups": []}
    stdout, stderr = (tempfile.NamedTemporaryFile(prefix="output-", delete=False) for _ in range(2))
    streams = {"stdin": subprocess.DEVNULL, "stdout": stdout, "stderr": stderr}
    try:
        with stdout, stderr:
            child = subprocess.Popen(words, env=environment, cwd=directory, **streams, **identity)
    except OSError as error:
        connection.send(error)
        return
    try:
        connection.send((child.pid, stdout.name, stderr.name))
        connection.send((False, Finished(child.wait(), text_of(stdout.name), text_of(stderr.name))))
    except OSError:
        pass  # The test has no use for the answer.
