"""Open files. They keep no bytes of their own, so that every call is as current as one through the mount.
The exception is text that was refused for want of room, which its text file has forgotten.

The client under them reads ahead and writes behind, under leases.

A finaliser may write when the interpreter has emptied `os`, `sys` and even `builtins`. So writing, seeking
and syncing use only names that this module has imported for itself.

A signal handler can run at any Python call, and its exception replaces the one that is on its way. So `fsync`
and `close` make no call once they have an error to report.
"""

from __future__ import annotations

import atexit
import errno
import functools
import gc
import io
import os
import sys
from builtins import ConnectionRefusedError, OSError, hasattr, isinstance, len, max, memoryview, min  # noqa: UP029
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from operator import index
from os import O_ACCMODE, O_APPEND, O_RDONLY, SEEK_CUR, SEEK_END, SEEK_SET
from sys import is_finalizing, modules
from types import MethodType, ModuleType
from typing import TYPE_CHECKING, Any, Protocol, TypeAlias, TypeVar, cast

from ._native import bind_write
from ._process import PerProcess, native
from ._wrappers import ACCEPTED, BUFFERS, NO_ROOM, OFFERED, UNKNOWN, Text, wrappers_of

if TYPE_CHECKING:
    from typing_extensions import Buffer

    from ._client import Client
    from ._native import Handle

    class Tensor(Protocol):
        def data_ptr(self) -> int: ...

    class Array(Protocol):
        @property
        def __array_interface__(self) -> Any: ...

    Memory: TypeAlias = Buffer | Array | Tensor

Method = TypeVar("Method", bound=Callable[..., Any])

#: Enough to keep several servers busy with one batch.
READ_THREADS = 8

_LINE_GUESS_BYTES = 4 << 10
_LINES_BYTES = 256 << 10
# Above this, it pays to ask for the size before allocating a buffer that the file may not fill.
_LARGE_READ_BYTES = 16 << 20
#: A read to the end of a file asks for this much more than the size, since only a short read proves the end.
MARGIN_BYTES = 4 << 10

# The processes that have opened a file for writing: this one, or those that it was forked from.
_writers: set[ModuleType] = set()

# A file keeps this much refused text. Any more is a gap.
_MAX_KEPT_BYTES = 16 << 20
# The client stores a longer write in steps, any of which can be refused.
_MAX_STEP_BYTES = 16 << 20

_FLAGS = {
    "r": O_RDONLY,
    "w": os.O_WRONLY | os.O_CREAT | os.O_TRUNC,
    "x": os.O_WRONLY | os.O_CREAT | os.O_EXCL,
    "a": os.O_WRONLY | os.O_CREAT | O_APPEND,
}


def as_buffer(memory: Memory) -> Any:
    """Tensors and arrays of times lack the buffer protocol, so numpy gives a view. Nothing is copied."""
    torch, numpy = modules.get("torch"), modules.get("numpy")
    # Another thread may still be importing either of them.
    numpy = numpy if hasattr(numpy, "ndarray") else None
    if numpy is not None and isinstance(memory, numpy.ndarray) and memory.dtype.kind in "mM":
        memory = memory.view(numpy.int64)
    if torch is None or not hasattr(torch, "Tensor") or not isinstance(memory, torch.Tensor):
        # The native code needs a shape and strides, which scalars and ctypes objects leave out.
        view = memoryview(cast(Any, memory))
        return view if view.ndim else view.cast("B")
    if not memory.is_contiguous():
        raise ValueError("the tensor is not contiguous")
    # A tensor of one element counts as contiguous whatever its stride.
    return memory.detach().as_strided([memory.numel()], [1]).view(torch.uint8).numpy()


def natural(number: int) -> int:
    if not 0 <= (number := index(number)) < 1 << 63:
        raise OSError(errno.EINVAL, f"{number} is no offset or size")
    return number


def outlives_proxy(method: Method) -> Method:
    """If the read proxy has gone and none can be started, connects to the cluster and calls again."""

    @functools.wraps(method)
    def call(self: Any, *arguments: Any, **options: Any) -> Any:
        try:
            return method(self, *arguments, **options)
        except ConnectionRefusedError:
            self._leave_proxy()
            return method(self, *arguments, **options)

    return cast(Method, call)


def read_batch(requests: Sequence[tuple[File, int, memoryview | int]], threads: int) -> list[Any]:
    """Each request is a file, an offset, and a buffer or a length. It too outlives the proxy."""

    def attempt() -> Any:
        return native().read([(file._reader(), at, target) for file, at, target in requests], threads)

    try:
        return list(attempt())
    except ConnectionRefusedError:
        for file, _, _ in requests:
            file._leave_proxy()
        return list(attempt())


def _flags_of(mode: str) -> int:
    kind = mode.replace("b", "", 1).replace("+", "", 1)
    if kind not in _FLAGS or "b" not in mode:
        raise ValueError(f"the mode must be rb, wb, xb or ab, with or without a +, and not {mode!r}")
    return _FLAGS[kind] & ~O_ACCMODE | os.O_RDWR if "+" in mode else _FLAGS[kind]


def is_misuse(stream: io.IOBase, error: BaseException, data: object) -> bool:
    """Whether a write was refused for its argument or for the stream's mode, before it began.

    A signal handler can raise the same types. But text files and codecs pass on `bytes`, which are valid.
    """
    is_valid = type(data) is bytes and not stream.closed and stream.writable()
    return isinstance(error, TypeError | ValueError | BufferError) and not is_valid


class _Lines:
    """Unlike a generator, it goes on after an exception, and after the end of a file that then grows."""

    def __init__(self, file: File) -> None:
        self._file = file

    def __iter__(self) -> _Lines:
        return self

    def __next__(self) -> bytes:
        if line := self._file._next_line():
            return line
        raise StopIteration


class NativeWrite(property):
    """A method that is found and called without running Python code, and so any signal handler.

    Each stream has its own `_bind_write`, which leads to the library of the process that opened it.
    """

    def __init__(self) -> None:
        def replace(stream: Any, write: object) -> None:
            vars(stream).setdefault("_replaced_bind_write", stream._bind_write)
            stream._bind_write = lambda _: write

        def restore(stream: Any) -> None:
            stream._bind_write = stream._replaced_bind_write

        super().__init__(bind_write, replace, restore)

    def __call__(self, stream: object, data: Memory) -> Any:
        return bind_write(stream)(data)


class File(io.BufferedIOBase):
    """A binary file. Reads are short only at its end, and writes are never short. Threads may share it.

    A forked child can go on reading it, with a position of its own, but must open it again to write.
    """

    # `sync` is off by default. `Client.open` says why, and when to turn it on.
    def __init__(
        self, client: Client, path: str, mode: str = "rb", *, sync: bool = False, permissions: int = 0o666
    ) -> None:
        self._handles: PerProcess[Handle] = PerProcess()
        self._owes_close = False
        #: An item for each failed write whose bytes the program cannot write again, and takes for written.
        self._gaps: list[None] = []
        #: Refused text, which is written before anything else, and the error that reports its lack or a gap.
        self._kept, self._gap_errno = b"", errno.EIO
        #: Where a long write that was refused may have left text, and whether the latest writes replace it.
        self._stray_start, self._stray_end, self._replaces_stray = 0, 0, False
        self._client, self.name, self.mode = client, path, mode
        self._flags = _flags_of(mode) | (os.O_DSYNC if sync else 0)
        self._opener = native()
        self._bind_write = functools.partial(MethodType, self._opener.write)
        only_reads = self._flags & O_ACCMODE == O_RDONLY
        if not only_reads:
            _writers.add(self._opener)
        session = client._reading_session() if only_reads else client._session()
        handle = self._handles.here().fill(lambda: session.open(path, self._flags, permissions))
        self._inode, self._known_loss = handle.inode, handle.known_loss()
        self._position = handle.stat().st_size if self._flags & O_APPEND else 0
        self._lines, self._lines_position = io.BytesIO(), 0
        self._has_changed = False
        self._owes_close = not only_reads

    def pread(self, length: int, offset: int) -> bytes:
        """As `os.pread`."""
        length, offset = natural(length), natural(offset)
        if length > _LARGE_READ_BYTES:
            return self._read_at_most(length, offset)
        data: bytes = read_batch([(self, offset, length)], READ_THREADS)[0]
        return data

    def pread_into(self, buffer: Memory, offset: int) -> int:
        """Fills the buffer, and returns how many bytes there were."""
        filled: int = read_batch([(self, natural(offset), memoryview(as_buffer(buffer)))], READ_THREADS)[0]
        return filled

    def pwrite(self, data: Memory, offset: int) -> int:
        """Writes all of `data` at `offset`, whatever the mode."""
        try:
            return self._writer().write(natural(offset), as_buffer(data))
        finally:
            self._has_changed = True

    def append(self, data: Memory) -> int:
        """Writes at the true end of the file, and returns the offset at which `data` landed."""
        return self._writer().append(as_buffer(data))[0]

    def flush(self) -> None:
        """Writes the text that an earlier call could not, for want of room."""
        self._check_open()
        if self._kept and not self._opener.is_inherited():
            with self._handles.here().lock:
                self._write_kept()

    def fsync(self) -> None:
        """Makes the writes to the file durable, and reports any that failed."""
        self._sync(clears_loss=True)

    @outlives_proxy
    def stat(self) -> os.stat_result:
        return self._handle().stat()

    @property
    def size(self) -> int:
        return self.stat().st_size

    def truncate(self, size: int | None = None) -> int:
        size = natural(self._position if size is None else size)
        try:
            self._writer().truncate(size)
        finally:
            self._has_changed = True
        self._stray_end = min(self._stray_end, size)
        return size

    def close(self) -> None:
        """Makes every write durable, and reports any that failed. After Ctrl-C it can be called again."""
        try:
            super().close()
        except OSError as error:
            # The text that its flush could not write is reported once the rest is durable.
            if error.filename != self.name:
                raise
        owes_close = self._owes_close and not self._opener.is_inherited()
        try:
            if (handle := self._handles.take()) is not None:
                handle.close()
            elif owes_close:
                # The handle went with the interrupted call.
                self._client._session().reopen(self.name, self._inode).sync(self, False, then_close=True)
            if owes_close:
                self._check_no_gap()
        except ConnectionRefusedError:
            # Only a proxy refuses, and one that has gone has closed its files.
            pass
        except OSError as error:
            # A signal handler's error, such as a `TimeoutError`, names no file.
            self._owes_close &= error.filename != self.name
            raise
        self._owes_close = False

    def read(self, size: int | None = -1) -> bytes:
        with self._handles.here().lock:
            data = self.pread(sys.maxsize if size is None or size < 0 else size, start := self._position)
            self._advance(start, len(data))
            return data

    def read1(self, size: int = -1) -> bytes:
        return self.read(_LINES_BYTES if size < 0 else size)

    def readinto(self, buffer: Memory) -> int:
        with self._handles.here().lock:
            filled = self.pread_into(buffer, start := self._position)
            self._advance(start, filled)
            return filled

    def readline(self, size: int | None = -1) -> bytes:
        limit, guess = sys.maxsize if size is None or size < 0 else size, _LINE_GUESS_BYTES
        with self._handles.here().lock:
            while True:
                block = self.pread(min(guess, limit), start := self._position)
                if (end := block.find(b"\n") + 1) or len(block) < guess:
                    line = block[: end or None]
                    self._advance(start, len(line))
                    return line
                guess *= 8

    def __iter__(self) -> Iterator[bytes]:
        """Fetches many lines at a time, so it is the only call that can miss another host's overwrite."""
        with self._handles.here().lock:
            self._lines = io.BytesIO()
        return _Lines(self)

    if TYPE_CHECKING:

        def write(self, data: Memory) -> int: ...

    else:
        write = NativeWrite()

    def seek(self, offset: int, whence: int = SEEK_SET) -> int:
        if whence not in (SEEK_SET, SEEK_CUR, SEEK_END):
            raise ValueError(f"whence must be 0, 1 or 2, and not {whence}")
        with self._handles.here().lock:
            origin = self.size if whence == SEEK_END else self.tell() * (whence == SEEK_CUR)
            self._stray_start, self._replaces_stray = self._first_stray_byte(), False
            self._position = natural(origin + index(offset))
            return self._position

    def tell(self) -> int:
        self._check_open()
        return self._position

    def readable(self) -> bool:
        return self._flags & O_ACCMODE != os.O_WRONLY

    def writable(self) -> bool:
        return self._flags & O_ACCMODE != O_RDONLY

    def seekable(self) -> bool:
        return True

    def __del__(self) -> None:
        # A buffer around it may be finalised later. The client syncs its files when the process ends.
        if not is_finalizing():
            super().__del__()

    def __repr__(self) -> str:
        return f"<catena.File name={self.name!r} mode={self.mode!r}>"

    def __reduce__(self) -> tuple[Any, ...]:
        if self.writable():
            raise TypeError(f"cannot pickle {self.name}, which is open for writing")
        return File, (self._client, self.name), {"_position": self.tell()}

    def _sync(self, clears_loss: bool) -> None:
        """Only a file that is not open for writing can leave a loss for the next sync to report."""
        handle = self._handle()
        if self._kept:
            self.flush()
        # The proxy only reads, and knows nothing of this process's writes.
        direct = self._client._session().reopen(self.name, self._inode) if handle.is_proxied else handle
        direct.sync(self, clears_loss, then_close=direct is not handle)
        self._check_no_gap()

    def _excuse_gap(self, error: BaseException, data: object) -> None:
        """For the native `write`, which has counted a gap.

        A text file or a codec forgets the bytes that it passes on, although its own earlier writes have
        returned. Such text is kept if it has no room. A codec's state is wrong after any error.
        """
        refusal = error.errno if isinstance(error, OSError) and error.filename == self.name else None
        is_harmless = is_misuse(self, error, data)
        if not is_harmless and (wrappers := wrappers_of(self)):
            if refusal is None or refusal not in NO_ROOM:
                return
            passes = wrappers[0].passes if type(wrappers[0]) is Text and len(wrappers) == 1 else UNKNOWN
            if passes != OFFERED:
                self._gap_errno = refusal
                if passes != ACCEPTED or type(data) is not bytes or len(self._kept) > _MAX_KEPT_BYTES:
                    return
                with self._handles.here().lock:
                    self._kept += data
            elif type(data) is bytes and len(data) > _MAX_STEP_BYTES and not self._flags & O_APPEND:
                self._gap_errno = refusal
                self._record_stray(min(self._position + len(data), self.size))
        self._gaps.pop()

    def _record_stray(self, end: int) -> None:
        """The text is not cut off, since another writer's bytes may follow it."""
        start, earlier = self._position, self._first_stray_byte()
        if earlier < self._stray_end:
            start, end = min(start, earlier), max(end, self._stray_end)
        self._stray_start, self._stray_end, self._replaces_stray = start, end, False

    def _first_stray_byte(self) -> int:
        return max(self._stray_start, self._position) if self._replaces_stray else self._stray_start

    def _write_kept(self) -> None:
        """The caller holds the lock. The bytes count as a gap while it is unknown whether they are stored."""
        if not self._kept:
            return
        self._gaps.append(None)
        kept, self._kept, self._has_changed = self._kept, b"", True
        try:
            if self._flags & O_APPEND:
                self._position = self._writer().append(kept)[0] + len(kept)
            else:
                self._position += self._writer().write(self._position, kept)
        except OSError as error:
            if error.filename == self.name and error.errno in NO_ROOM:
                self._kept = kept
                self._gaps.pop()
            raise
        self._gaps.pop()
        if not self._gaps:
            self._gap_errno = errno.EIO

    def _check_no_gap(self) -> None:
        if self._gaps or self._kept:
            raise OSError(
                self._gap_errno, "a write did not finish, so the file may lack some bytes", self.name
            )
        if self._stray_end and self._first_stray_byte() < self._stray_end:
            raise OSError(self._gap_errno, "the file holds the first part of a refused write", self.name)

    def _read_at_most(self, length: int, offset: int) -> bytes:
        """The file may grow after its size is known, so a read that fills its buffer is repeated."""
        margin = MARGIN_BYTES
        while True:
            wanted = min(length, max(self.size - offset, 0) + margin)
            # Unlike `bytes`, this can be shortened without a copy.
            buffer = io.BytesIO(bytes(wanted))
            filled = self.pread_into(buffer.getbuffer(), offset)
            if filled < wanted or wanted == length:
                buffer.truncate(filled)
                return buffer.getvalue()
            margin *= 8

    def _next_line(self) -> bytes:
        """All iterators share the fetched lines, which are void after a seek, a read or a change."""
        with self._handles.here().lock:
            start = self._position
            is_current = start == self._lines_position and not self._has_changed
            if not (line := self._lines.readline() if is_current else b""):
                self._has_changed = False
                block = self.pread(_LINES_BYTES, start)
                self._lines = io.BytesIO(block[: block.rfind(b"\n") + 1])
                if not (line := self._lines.readline()):
                    return self.readline()
            self._lines_position = start + len(line)
            self._advance(start, len(line))
            return line

    def _lock(self) -> object:
        return self._handles.here().lock

    def _prepare_write(self, data: Memory) -> tuple[Handle, Any, bool]:
        """For the native `write`, which holds the lock. The last value says whether it appends."""
        prepared = self._writer(), as_buffer(data), self._flags & O_APPEND != 0
        if self._kept:
            self._write_kept()
        if self._stray_end:
            self._replaces_stray |= self._position <= self._stray_start
        return prepared

    def _advance(self, start: int, length: int) -> None:
        """Moves past what was read at `start`. As Python's files do, it fails if a handler came between."""
        if self._position != start:
            raise RuntimeError(f"reentrant call inside {self!r}")
        if self._replaces_stray:
            self._stray_start, self._replaces_stray = self._first_stray_byte(), False
        self._position = start + length

    def _leave_proxy(self) -> None:
        """The next call opens the file again, through this process's own connection."""
        self._client._leave_proxy()
        with (slot := self._handles.here()).lock:
            if slot.value is not None and slot.value.is_proxied:
                slot.value = None

    def _check_open(self) -> None:
        if self.closed:
            raise ValueError("I/O operation on closed file")

    def _handle(self) -> Handle:
        return self._handles.here().fill(self._reopen)

    def _reopen(self) -> Handle:
        self._check_open()
        return self._client._reading_session().reopen(self.name, self._inode)

    def _reader(self) -> Handle:
        if not self.readable():
            raise io.UnsupportedOperation(f"{self.name} is not open for reading")
        return self._handle()

    def _writer(self) -> Handle:
        if not self.writable():
            raise io.UnsupportedOperation(f"{self.name} is not open for writing")
        # Or else a text or gzip wrapper would write what its parent had buffered a second time.
        if self._opener.is_inherited():
            raise OSError(errno.EBADF, "open the file again to write to it after a fork", self.name)
        return self._handle()


@atexit.register
def _flush_wrappers() -> None:
    """Saves what text files and buffers hold for files that were never closed.

    Their finalisers would, but those ignore errors, and some never run.
    """
    if all(process.is_inherited() for process in list(_writers)):
        return
    # `get_objects` leaves out what `gc.freeze` has set aside.
    gc.unfreeze()
    buffers, texts = BUFFERS, io.TextIOWrapper
    # `isinstance` would ask each object for its class, which can run any code.
    for wrapper in [each for each in gc.get_objects() if issubclass(type(each), (texts, *buffers))]:
        # A wrapper raises an error if it is closed or detached, and a subclass may raise any.
        with suppress(Exception):
            file = wrapper.buffer if isinstance(wrapper, texts) else wrapper
            file = file.raw if isinstance(file, buffers) else file
            if isinstance(file, File) and file.writable() and not file._opener.is_inherited():
                try:
                    wrapper.flush()
                    # Exit handlers that are older than this one have yet to run.
                    if isinstance(wrapper, texts):
                        wrapper.reconfigure(write_through=True)
                    file._check_no_gap()
                except OSError as error:
                    print(f"catena: writes that were never flushed are lost: {error}", file=sys.stderr)
