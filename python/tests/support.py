"""Data that can be checked at any offset, and child processes that cannot hang a test."""

import ctypes
import os
import pickle
import random
import select
import signal
import socket
import struct
import subprocess
import sys
import textwrap
import time
import traceback
from pathlib import Path

from catena import _proxy

REPOSITORY = Path(__file__).parents[2]
MIB = 1 << 20
#: A client that vanishes without a word holds its files for at least this long.
LEASE_SECONDS = 7
PR_SET_PDEATHSIG = 1
prctl = ctypes.CDLL(None).prctl


def noise(length, seed=0):
    return random.Random(seed).randbytes(length)


def eventually(condition, limit_seconds=60):
    deadline = time.monotonic() + limit_seconds
    while not condition():
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.02)


def die_with_parent():
    """So that a test that fails leaves nothing behind."""
    prctl(PR_SET_PDEATHSIG, signal.SIGKILL)


class Child:
    """Runs a function in a forked process."""

    def __init__(self, work):
        self.reader, writer = os.pipe()
        self.pid = os.fork()
        if self.pid == 0:
            try:
                die_with_parent()
                os.write(writer, pickle.dumps((True, work())))
            except BaseException:
                os.write(writer, pickle.dumps((False, traceback.format_exc())))
            finally:
                os._exit(0)
        os.close(writer)

    def result(self, limit_seconds=60):
        with open(self.reader, "rb") as pipe:
            if not select.select([pipe], [], [], limit_seconds)[0]:
                os.kill(self.pid, signal.SIGKILL)
            message = pipe.read()
        assert os.waitpid(self.pid, 0)[1] == 0, "the child hung or crashed"
        succeeded, value = pickle.loads(message)
        assert succeeded, value
        return value


def interpreter(program, *arguments):
    """Starts a fresh Python, with `client` and `path` ready."""
    prelude = """
        import catena, os, signal, sys
        signal.signal(signal.SIGINT, signal.default_int_handler)
        client, path = catena.Client(), sys.argv[1]
    """
    command = [sys.executable, "-uc", textwrap.dedent(prelude) + textwrap.dedent(program), *arguments]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
    return subprocess.Popen(command, preexec_fn=die_with_parent, **pipes)


def proxy_process(client):
    with socket.socket(socket.AF_UNIX) as probe:
        probe.connect(str(_proxy._socket_path(client._settings)))
        # The listener's credentials are its starter's, so the proxy is found as the sender of a reply.
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1)
        get_root_attributes = b"\2\0\0\0\1\1"
        probe.sendall(get_root_attributes)
        return struct.unpack("iii", probe.recvmsg(1, 64)[1][0][2])[0]
