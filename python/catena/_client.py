"""One host's view of a cluster: calls by path, named as in `os`, and batched reads."""

from __future__ import annotations

import os
from collections.abc import Iterable, Sequence
from contextlib import ExitStack
from dataclasses import asdict, dataclass
from typing import TYPE_CHECKING, Any, Self, TypeAlias

from . import _proxy
from ._file import READ_THREADS, File, as_buffer, natural, outlives_proxy, read_batch
from ._process import PerProcess, native

if TYPE_CHECKING:
    from ._file import Memory
    from ._native import Session

Path: TypeAlias = str | os.PathLike[str]


@dataclass(frozen=True)
class Settings:
    managers: tuple[str, ...]
    credentials: str
    encrypt_bulk: bool
    write_behind_mib: int | None
    read_ahead_mib: int | None
    cache_mib: int | None
    wait_seconds: int | None
    read_proxy: bool | None


@dataclass(frozen=True)
class Snapshot:
    """One snapshot of a directory. Its files are under `.snapshots/NAME` there."""

    name: str
    created: float
    """In seconds since the Unix epoch."""
    inodes: int
    """How many files, directories and links it holds."""
    inode: int
    """The number of its root. A later snapshot of the same name has another."""


class Client:
    """A client of the cluster, as a mount is. It connects at its first call, and again in each forked child.

    `managers` are `IP:PORT`, and default to $CATENA_MANAGERS. `credentials` is the path of `client.pem`, and
    defaults to $CATENA_CREDENTIALS. `wait_seconds` limits the first connection, so that a wrong address is
    an error; from then on an outage only makes calls wait. `cache_mib` is 16 by default, and up to 1024
    in the proxy. The rest are as for `catena mount`.

    Until it first changes something, a process reads through the host's proxy if `read_proxy` is true. By
    default, worker processes do, and all but the first of the host's other processes.
    """

    def __init__(
        self,
        managers: str | Sequence[str] | None = None,
        credentials: Path | None = None,
        *,
        # Keeps this client's file data from anyone who can read or alter packets; only the cost was measured,
        # and not from Python. Off because reads then took 1.10 to 1.13 CPU-s/GiB against 0.28 to 0.31 (both
        # ends; three runs of 16 readers, from memory over loopback, on a busy machine). Turn it on if the
        # network is not trusted. See journal/connections.md.
        encrypt_bulk: bool = False,
        write_behind_mib: int | None = None,
        read_ahead_mib: int | None = None,
        cache_mib: int | None = None,
        wait_seconds: int | None = 30,
        # By default the proxy is off only for a host's first process, so that a lone script starts no daemon.
        # True saves meta that process's session. False saves a copy: 0.38 CPU-s/GiB against 0.48 (large
        # batches, medians of nine, from the servers' memory), but each process then costs the cluster as much
        # as a host, so use it only on a small cluster. See journal/read-proxy.md and journal/proxy-copy.md.
        read_proxy: bool | None = None,
    ) -> None:
        managers = managers or os.environ.get("CATENA_MANAGERS")
        credentials = credentials or os.environ.get("CATENA_CREDENTIALS")
        if not managers or not credentials:
            raise ValueError(
                "say which cluster: pass managers= and credentials=, "
                "or set CATENA_MANAGERS and CATENA_CREDENTIALS"
            )
        addresses = managers.split(",") if isinstance(managers, str) else managers
        self._settings = Settings(
            tuple(address.strip() for address in addresses),
            os.path.abspath(credentials),
            encrypt_bulk,
            write_behind_mib,
            read_ahead_mib,
            cache_mib,
            wait_seconds,
            read_proxy,
        )
        self._has_connected = False
        self._sessions: PerProcess[Session] = PerProcess()
        self._reading_sessions: PerProcess[Session] = PerProcess()

    def read_into(
        self, ranges: Iterable[tuple[File | Path, int, Memory]], *, threads: int = READ_THREADS
    ) -> list[int]:
        """Fills each `(file or path, offset, buffer)`, in parallel, and returns how many bytes each got.

        A buffer is anything writable and contiguous: a `bytearray`, a `memoryview`, a numpy array, or a
        tensor in the host's memory. If any range fails, the call raises, and no buffer can be trusted.
        """
        return self._read(((file, at, memoryview(as_buffer(into))) for file, at, into in ranges), threads)

    def read_ranges(
        self, ranges: Iterable[tuple[File | Path, int, int]], *, threads: int = READ_THREADS
    ) -> list[bytes]:
        """As `read_into`, for `(file or path, offset, length)`, into new `bytes`."""
        return self._read(((file, at, natural(length)) for file, at, length in ranges), threads)

    # `sync` makes each write outlive this host; neither gain nor cost was measured. No reason for the default
    # is recorded, but each write then waits for the drives. Turn it on if a write must be durable before the
    # next `fsync` or `close`. No journal entry covers it; see docs/semantics.md.
    @outlives_proxy
    def open(self, path: Path, mode: str = "rb", *, sync: bool = False) -> File:
        """With `sync`, each write is durable when it returns."""
        return File(self, plain(path), mode, sync=sync)

    @outlives_proxy
    def stat(self, path: Path, *, follow_symlinks: bool = True) -> os.stat_result:
        return self._reading_session().stat(plain(path), follow_symlinks)

    @outlives_proxy
    def listdir(self, path: Path) -> list[str]:
        return self._reading_session().names(plain(path))

    @outlives_proxy
    def scan(self, path: Path) -> dict[str, os.stat_result]:
        """Each name in a directory with its `stat`, fetched in parallel. Links are not followed."""
        return dict(self._reading_session().scan(plain(path)))

    def mkdir(self, path: Path, mode: int = 0o777) -> None:
        self._session().mkdir(plain(path), mode)

    def rmdir(self, path: Path) -> None:
        self._session().remove(plain(path), is_directory=True, levels=0)

    def unlink(self, path: Path) -> None:
        self._session().remove(plain(path), is_directory=False, levels=0)

    def rename(self, source: Path, target: Path, *, replace: bool = True) -> None:
        """Atomic and durable, as are the writes to the file by then."""
        self._session().rename(plain(source), plain(target), replace)

    def symlink(self, target: Path, path: Path) -> None:
        self._session().symlink(os.fspath(target), plain(path))

    @outlives_proxy
    def readlink(self, path: Path) -> str:
        return self._reading_session().readlink(plain(path))

    def chmod(self, path: Path, mode: int) -> None:
        self._session().chmod(plain(path), mode & 0o7777)

    def touch(self, path: Path) -> None:
        """Sets the times of an existing file or directory to now."""
        self._session().touch(plain(path))

    def truncate(self, path: Path, size: int) -> None:
        self._session().truncate(plain(path), natural(size))

    def create_snapshot(self, path: Path, name: str) -> None:
        """Freezes a directory's tree, with every write that has returned. Needs its owner, or root.

        If a file in it lacks writes that a host had dropped, the snapshot stays, and this raises `EIO`.
        """
        self._session().create_snapshot(plain(path), name)

    def delete_snapshot(self, path: Path, name: str) -> None:
        """The space that only this snapshot used comes back in the background."""
        self._session().delete_snapshot(plain(path), name)

    def list_snapshots(self, path: Path) -> list[Snapshot]:
        """Oldest first."""
        return [Snapshot(*fields) for fields in self._session().list_snapshots(plain(path))]

    def schedule_snapshots(self, path: Path, *, every_seconds: int, keep: int) -> None:
        """Has the cluster take snapshots regularly, and delete all but the newest `keep` of them.

        `keep=0` removes the schedule for that interval, and leaves its snapshots.
        """
        self._session().schedule_snapshots(plain(path), natural(every_seconds), natural(keep))

    def close(self) -> None:
        """Makes every write durable and hands back every lease, as the end of the process does.

        Raises if a write was dropped, and no `fsync` has reported that. Files that are open stop working. A
        later call by path connects again.
        """
        reading, session = self._reading_sessions.take(), self._sessions.take()
        if reading is not None and reading is not session:
            reading.close()
        if session is not None:
            try:
                session.close()
            except KeyboardInterrupt:
                # It is still connected, and the next `close` must not succeed without it.
                self._sessions.here().fill(lambda: session)
                raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __reduce__(self) -> tuple[Any, ...]:
        return _unpickle, (self._settings, self._has_connected)

    def _shared(self) -> Client:
        """The process's one client with these settings, so that its users share leases and memory."""
        return _SHARED.setdefault(self._settings, self)

    def _session(self) -> Session:
        return self._sessions.here().fill(self._connect)

    def _reading_session(self) -> Session:
        """A process that has its own client reads through it, so reading its own writes recalls no lease."""
        return self._sessions.here().value or self._reading_sessions.here().fill(self._connect_to_read)

    def _leave_proxy(self) -> None:
        self._session()

    def _connect_to_read(self) -> Session:
        session = _proxy.connect(self._settings, self._has_connected or self._settings.wait_seconds is None)
        self._has_connected |= session is not None
        return session or self._session()

    def _connect(self) -> Session:
        wait_seconds = None if self._has_connected else self._settings.wait_seconds
        session: Session = native().Session(self._settings, wait_seconds)
        self._has_connected = True
        return session

    def _read(self, ranges: Iterable[tuple[File | Path, int, memoryview | int]], threads: int) -> list[Any]:
        with ExitStack() as stack:
            opened: dict[Path, File] = {}
            requests: list[tuple[File, int, memoryview | int]] = []
            for file, offset, target in ranges:
                if not isinstance(file, File):
                    file = opened.get(file) or opened.setdefault(file, stack.enter_context(self.open(file)))
                requests.append((file, natural(offset), target))
            return read_batch(requests, threads)


_SHARED: dict[Settings, Client] = {}
# Apart from those of the file systems, because a task may close the client that it was sent.
_UNPICKLED: dict[Settings, Client] = {}


def _unpickle(settings: Settings, has_connected: bool) -> Client:
    client = _UNPICKLED.setdefault(settings, Client(**asdict(settings)))
    client._has_connected |= has_connected
    return client


def plain(path: Path) -> str:
    """`catena://data/x`, `catena:///data/x`, `data/x` and `/data/x` are all `/data/x`."""
    return "/" + os.fspath(path).removeprefix("catena://").strip("/")
