"""fsspec's transactions, and the compressed files that `open` returns.

No file is closed from outside, except to discard it: a text file ignores a `close` once the file under it is
closed, and so would drop what it still holds without an error.
"""

from __future__ import annotations

import errno
import functools
import io
import os
import posixpath
import re
import secrets
from contextlib import suppress
from types import MethodType
from typing import TYPE_CHECKING, Any, cast

import fsspec.transaction

from ._client import Client
from ._file import File, Method, NativeWrite, is_misuse
from ._process import PerProcess

_HIDDEN = re.compile(r"\.draft-[0-9a-f]{16}")


class Compressed(io.BufferedIOBase):
    """Writes through a codec. Unlike a codec, it closes its file, which alone can report dropped writes."""

    def __init__(self, file: File, codec: Any) -> None:
        self._file, self._codec, self.name = file, codec, file.name
        self._gaps = file._gaps
        self._bind_write = functools.partial(MethodType, file._opener.compress)

    if not TYPE_CHECKING:
        write = NativeWrite()

    def _excuse_gap(self, error: BaseException, data: object) -> None:
        """Whatever else ends a write may make the codec drop bytes that it had taken earlier."""
        if is_misuse(self._codec, error, data):
            self._gaps.pop()
        else:
            self._file._excuse_gap(error, data)

    def flush(self) -> None:
        if not self._codec.closed:
            self._codec.flush()

    def finish(self) -> None:
        """Writes the end of the stream. Later writes fail."""
        if not self._codec.closed:
            try:
                self._codec.close()
            except BaseException:
                self._gaps.append(None)
                raise

    def close(self) -> None:
        try:
            if not self.closed:
                self.finish()
        finally:
            self._file.close()

    @property
    def closed(self) -> bool:
        return self._file.closed

    def writable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return bool(self._codec.seekable())

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        return int(self._codec.seek(offset, whence))

    def tell(self) -> int:
        return int(self._codec.tell())


def hidden_beside(path: str) -> str:
    return posixpath.join(posixpath.dirname(path), f".draft-{secrets.token_hex(8)}")


def is_hidden(name: str) -> bool:
    return _HIDDEN.fullmatch(name) is not None


def _leaves_gap(change: Method) -> Method:
    @functools.wraps(change)
    def call(file: File, *arguments: Any, **options: Any) -> Any:
        try:
            return change(file, *arguments, **options)
        except BaseException as error:
            file._gaps.append(None)
            file._excuse_gap(error, arguments[0] if arguments else options.get("data"))
            raise

    return cast(Method, call)


class Draft(File):
    """A file of a transaction. It is written under a hidden name, and renamed at the commit."""

    def __init__(self, client: Client, path: str, mode: str, permissions: int = 0o666) -> None:
        self._target, self._replaces = path, "w" in mode
        self._failure: BaseException | None = None
        #: What `open` has put around it, outermost first.
        self.wrappers: list[io.TextIOWrapper | Compressed] = []
        super().__init__(client, hidden_beside(path), "x+b" if "+" in mode else "xb", permissions=permissions)
        if "a" in mode:
            self.discard()
            raise ValueError("an append cannot be part of a transaction")

    def close(self) -> None:
        try:
            super().close()
        except BaseException as failure:
            self._failure = failure
            raise

    # A commit is automatic, so it must fail after a failed change, even if the program has caught the error.

    pwrite = _leaves_gap(File.pwrite)
    append = _leaves_gap(File.append)
    truncate = _leaves_gap(File.truncate)

    def _excuse_gap(self, error: BaseException, data: object) -> None:
        if is_misuse(self, error, data):
            self._gaps.pop()

    def finish(self) -> None:
        """A draft that is open stays open, for the sake of buffers that the program has put around it."""
        if not self.closed:
            for wrapper in self.wrappers:
                if isinstance(wrapper, Compressed):
                    wrapper.finish()
                elif wrapper.buffer is not None:
                    wrapper.flush()
            self.fsync()
        if self._failure is not None:
            raise OSError(errno.EIO, "it was not written in full", self._target) from self._failure

    def commit(self) -> None:
        self.finish()
        self._client.rename(self.name, self._target, replace=self._replaces)
        self.wrappers = []

    def discard(self) -> None:
        # A `close` that Ctrl-C has interrupted need not be finished.
        if not self.closed:
            with suppress(OSError):
                self.close()
        self.wrappers = []
        self._client.unlink(self.name)


class Transaction(fsspec.transaction.Transaction):
    """Every draft that it accepts is committed, or else its end raises an error."""

    fs: Any

    def __init__(self, fs: Any, **options: Any) -> None:
        super().__init__(fs, **options)
        self._pid, self._has_started = os.getpid(), False
        self.has_failed = False
        self._locks: PerProcess[None] = PerProcess()

    def start(self) -> None:
        if self._has_started:
            raise RuntimeError("this file system is already in a transaction")
        self._has_started = True
        # fsspec's `start` would forget the drafts made since `start_transaction`.
        if not self.fs._intrans:
            self._pid = os.getpid()
            super().start()

    def __exit__(self, kind: type[BaseException] | None, *details: Any) -> None:
        self.has_failed |= kind is not None
        super().__exit__(kind, *details)

    def add(self, draft: Draft) -> None:
        with self._locks.here().lock:
            if self.fs is None or self.fs._intrans and self._pid != os.getpid():
                raise RuntimeError("the transaction has ended, or belongs to the parent of this process")
            self.files.append(draft)

    def complete(self, commit: bool = True) -> None:
        """It ends first, so that no failure can leave later writes going to drafts."""
        with self._locks.here().lock:
            if self.fs is not None:
                self.fs._intrans, self.fs._transaction, self.fs = False, None, None
        try:
            # No name changes unless every draft is whole.
            for draft in list(self.files) if commit else ():
                if draft._opener.is_inherited():
                    raise RuntimeError("the transaction belongs to the parent of this process")
                draft.finish()
            while commit and self.files:
                self.files[0].commit()
                self.files.popleft()
        finally:
            while self.files:
                self.has_failed |= commit
                # A forked child, which leaves the `with` as it exits, keeps away from its parent's drafts.
                if not (draft := self.files.popleft())._opener.is_inherited():
                    with suppress(OSError):
                        draft.discard()
