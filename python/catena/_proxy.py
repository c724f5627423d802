"""Finds or starts the host's read proxy: a background process whose one client reads for all the others.

There is one for each user, cluster and build of the package. It ends once no process has used it for a while.
"""

from __future__ import annotations

import errno
import fcntl
import hashlib
import json
import multiprocessing
import os
import resource
import stat
import sys
import tempfile
import time
from dataclasses import asdict
from pathlib import Path
from typing import TYPE_CHECKING

from . import _native
from ._process import native

if TYPE_CHECKING:
    from ._client import Settings

# It forks first, so that the proxy is nobody's child, and keeps none of its starter's pipes open.
# Some builds of Python close a range number by number. The listing includes its own, closed descriptor.
# It does not start if its starter's priority has been lowered since the socket was chosen.
_PROGRAM = """
import json, os, resource, signal, sys, types
if os.fork():
    os._exit(0)
os.setsid()
signal.pthread_sigmask(signal.SIG_SETMASK, [])
for descriptor in map(int, os.listdir("/proc/self/fd")):
    os.closerange(max(3, descriptor), descriptor + 1)
if os.nice(0) > int(sys.argv[3]):
    os._exit(1)
for limit in map(int, sys.argv[4:]):
    resource.setrlimit(limit, resource.getrlimit(limit)[1:] * 2)
sys.path.insert(0, sys.argv[1])
import _native
os.chdir("/")
settings = json.loads(sys.argv[2])
_native.serve_proxy(types.SimpleNamespace(**settings), min(settings["wait_seconds"] or 30, 30))
"""

_RETRY_PAUSE_SECONDS = 0.05
# A proxy's buffers are files in memory, so it cannot work under a lower limit on the size of a file.
_MIN_FILE_LIMIT_BYTES = 32 << 20

# One job's limits must not bind another. A proxy lifts its soft ones, and serves one set of hard ones.
_LIMITS = [getattr(resource, f"RLIMIT_{name}") for name in ("AS", "CPU", "DATA", "FSIZE", "NOFILE", "NPROC")]

# Closing any descriptor of a file would drop this process's lock on it, so they stay open.
_lock_files: dict[Path, int] = {}


def connect(settings: Settings, waits_for_ever: bool) -> _native.Session | None:
    """A session that reads through the proxy, or None if this process should use a client of its own."""
    if settings.read_proxy is False or not sys.executable or getattr(sys, "frozen", False):
        return None
    if 0 <= resource.getrlimit(resource.RLIMIT_FSIZE)[1] < _MIN_FILE_LIMIT_BYTES:
        return None
    try:
        socket = _socket_path(settings)
        if (
            settings.read_proxy is None
            and not _is_worker()
            and _is_first_on_host(socket.with_suffix(".first"))
        ):
            return None
    except OSError:
        return None
    library = os.path.dirname(_native.__file__)
    command = [sys.executable, "-I", "-S", "-c", _PROGRAM, library, json.dumps(asdict(settings))]
    command += map(str, [os.nice(0), *_LIMITS])
    # The proxy may have been started by another job, and gives up by that job's limit.
    gives_up_at = time.monotonic() + (settings.wait_seconds or 0)
    while True:
        try:
            session: _native.Session = native().Session.through_proxy(str(socket), command)
            return session
        except ConnectionRefusedError:
            return None
        except TimeoutError:
            if not waits_for_ever and time.monotonic() >= gives_up_at:
                raise
            time.sleep(_RETRY_PAUSE_SECONDS)


def _socket_path(settings: Settings) -> Path:
    directory = Path(tempfile.gettempdir(), f"catena-{os.geteuid()}")
    directory.mkdir(mode=0o700, exist_ok=True)
    found = directory.lstat()
    if not stat.S_ISDIR(found.st_mode) or found.st_uid != os.geteuid() or found.st_mode & 0o077:
        raise OSError(errno.EPERM, "another user could reach a socket there", directory)
    library = os.stat(_native.__file__)
    identity = (
        # The directory may be shared between hosts.
        Path("/proc/sys/kernel/random/boot_id").read_bytes(),
        Path(settings.credentials).read_bytes(),
        (settings.credentials, settings.managers, settings.encrypt_bulk),
        (settings.read_ahead_mib, settings.cache_mib),
        [resource.getrlimit(limit)[1] for limit in _LIMITS],
        # An ordinary user cannot raise a priority again.
        (os.nice(0), os.sched_getscheduler(0)),
        (library.st_size, library.st_mtime_ns),
    )
    return directory / hashlib.sha256(repr(identity).encode()).hexdigest()[:20]


def _is_worker() -> bool:
    """Workers are often killed, and a killed client would block other clients until its lease expired."""
    return _native.is_inherited() or multiprocessing.parent_process() is not None


def _is_first_on_host(lock: Path) -> bool:
    """The lock belongs to this process until it ends. A forked child does not inherit it."""
    if lock not in _lock_files:
        _lock_files.setdefault(lock, os.open(lock, os.O_RDWR | os.O_CREAT, 0o600))
    try:
        fcntl.lockf(_lock_files[lock], fcntl.LOCK_EX | fcntl.LOCK_NB)
    except (BlockingIOError, PermissionError):
        return False
    return True
