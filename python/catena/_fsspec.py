"""fsspec's `catena://`. It caches neither listings nor blocks, which could go stale."""

from __future__ import annotations

import errno
import functools
import os
import posixpath
import shutil
import stat
import sys
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from datetime import UTC, datetime
from glob import escape, has_magic
from operator import index
from os import PathLike, stat_result
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.compression import compr
from fsspec.core import get_compression
from fsspec.implementations.local import make_path_posix
from fsspec.utils import other_paths, stringify_path

from ._cacheable import CacheableFile
from ._client import Client, Path, plain
from ._file import MARGIN_BYTES, File
from ._transaction import Compressed, Draft, Transaction, hidden_beside, is_hidden
from ._wrappers import Text

_COPY_BYTES = 16 << 20
_SETTINGS = ("encrypt_bulk", "write_behind_mib", "read_ahead_mib", "cache_mib", "wait_seconds", "read_proxy")
# The errors which say that a path leads to nothing that the caller may see.
_ABSENT = (errno.ENOENT, errno.ENOTDIR, errno.ELOOP, errno.EACCES, errno.ENAMETOOLONG)
_TYPES = {stat.S_IFREG: "file", stat.S_IFDIR: "directory", stat.S_IFLNK: "link"}


class CatenaFileSystem(AbstractFileSystem):
    """Takes the settings of `Client`. With `auto_mkdir`, a new file gets the directories that it lacks."""

    protocol = "catena"
    root_marker = "/"
    transaction_type = Transaction
    _started: Transaction | None = None

    def __init__(
        self,
        managers: str | Sequence[str] | None = None,
        credentials: Path | None = None,
        *,
        auto_mkdir: bool = True,
        **options: Any,
    ) -> None:
        settings = {name: options.pop(name) for name in _SETTINGS if name in options}
        super().__init__(**options)
        self.auto_mkdir = auto_mkdir
        self.client = Client(managers, credentials, **settings)._shared()

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        if isinstance(path, list):
            return [cls._strip_protocol(each) for each in path]
        return plain(stringify_path(path))

    def info(self, path: Path, **_: Any) -> dict[str, Any]:
        path = plain(path)
        status = self.client.stat(path, follow_symlinks=False)
        if stat.S_ISLNK(status.st_mode):
            return _describe(path, self.client.stat(path), is_link=True)
        return _describe(path, status)

    def ls(self, path: Path, detail: bool = False, **_: Any) -> list[Any]:
        """It omits the files of transactions that have not been committed."""
        path = plain(path)
        if (info := self.info(path))["type"] != "directory":
            return [info if detail else path]
        if not detail:
            names = sorted(self.client.listdir(path))
            return [posixpath.join(path, name) for name in names if not is_hidden(name)]
        entries = sorted(entry for entry in self.client.scan(path).items() if not is_hidden(entry[0]))
        return [self._entry(posixpath.join(path, name), status) for name, status in entries]

    def walk(
        self,
        path: Path,
        maxdepth: int | None = None,
        topdown: bool = True,
        on_error: str | Callable[[OSError], object] = "omit",
        **options: Any,
    ) -> Iterator[Any]:
        """fsspec's own omits a directory whatever the error, so `find` and `glob` would hide an outage."""

        def omit_if_absent(error: OSError) -> None:
            if error.errno not in _ABSENT:
                raise error

        handler = on_error if on_error == "raise" or callable(on_error) else omit_if_absent
        yield from super().walk(path, maxdepth, topdown, handler, **options)

    def _entry(self, path: str, status: stat_result) -> dict[str, Any]:
        """Only a link to a file is reported as its target, so that a directory walk cannot loop."""
        is_link = stat.S_ISLNK(status.st_mode)
        if is_link and (target := self._status(path)) and stat.S_ISREG(target.st_mode):
            status = target
        return _describe(path, status, is_link)

    # fsspec's own versions of these treat every failure as a missing file, and `exists` even swallows Ctrl-C.

    def exists(self, path: Path, **_: Any) -> bool:
        return self._status(path) is not None

    def lexists(self, path: Path, **_: Any) -> bool:
        return self._status(path, follow=False) is not None

    def isfile(self, path: Path) -> bool:
        return self._kind(path) == stat.S_IFREG

    def isdir(self, path: Path) -> bool:
        return self._kind(path) == stat.S_IFDIR

    def islink(self, path: Path) -> bool:
        return self._kind(path, follow=False) == stat.S_IFLNK

    def _kind(self, path: Path, follow: bool = True) -> int | None:
        status = self._status(path, follow)
        return None if status is None else stat.S_IFMT(status.st_mode)

    def _status(self, path: Path, follow: bool = True) -> stat_result | None:
        try:
            return self.client.stat(path, follow_symlinks=follow)
        except OSError as error:
            if error.errno in _ABSENT:
                return None
            raise

    def created(self, path: Path) -> datetime:
        return datetime.fromtimestamp(self.client.stat(path).st_ctime, UTC)

    def modified(self, path: Path) -> datetime:
        return datetime.fromtimestamp(self.client.stat(path).st_mtime, UTC)

    def mkdir(self, path: Path, create_parents: bool = True, mode: int = 0o777, **_: Any) -> None:
        if create_parents and not self.exists(parent := self._parent(path)):
            self.makedirs(parent, exist_ok=True)
        self.client.mkdir(path, mode)

    def makedirs(self, path: Path, exist_ok: bool = False) -> None:
        try:
            self.mkdir(path)
        except FileExistsError:
            if not (exist_ok and self.isdir(path)):
                raise

    def rmdir(self, path: Path) -> None:
        self.client.rmdir(path)

    def rm_file(self, path: Path) -> None:
        self.client.unlink(path)

    def rm(self, path: Path | list[Path], recursive: bool = False, maxdepth: int | None = None) -> None:
        """Removes a link itself, and never what it leads to."""
        tops = sorted(self._match(path, maxdepth).items(), reverse=True)
        if not tops:
            raise FileNotFoundError(path)
        for top, _ in tops:
            # Such a directory could only be emptied. An empty path, as from an unset variable, is the root.
            if posixpath.basename(top) in ("", ".", ".."):
                raise OSError(errno.EINVAL, "cannot remove the root, `.` or `..`", top)
        for top, depth in tops:
            self._remove(top, (-1 if depth is None else depth) if recursive else 0)

    def _remove(self, path: str, depth: int, levels: int = 0, copied: stat_result | None = None) -> None:
        """`levels` is how far `path` lies below the top of the removal. It must still match `copied`."""
        is_directory = self._kind(path, follow=False) == stat.S_IFDIR
        for name in self.client.listdir(path) if is_directory and depth else ():
            with suppress(FileNotFoundError):
                self._remove(posixpath.join(path, name), depth - 1, levels + 1)
        self.client._session().remove(path, is_directory, levels, copied)

    def expand_path(
        self,
        path: Path | Iterable[Path],
        recursive: bool = False,
        maxdepth: int | None = None,
        assume_literal: bool = False,
        withdirs: bool = True,
        **_: Any,
    ) -> list[str]:
        """As fsspec's, except that a name which exists is never taken for a pattern."""
        found: set[str] = set()
        for top, depth in self._match(path, maxdepth, assume_literal).items():
            if not recursive or self.lexists(top) and (withdirs or not self.isdir(top)):
                found.add(top)
            if recursive and depth != 0:
                found.update(self.find(top, maxdepth=depth, withdirs=withdirs))
        if not found:
            raise FileNotFoundError(path)
        return sorted(found)

    def _match(
        self, path: Path | Iterable[Path], maxdepth: int | None, assume_literal: bool = False
    ) -> dict[str, int | None]:
        """What the names and patterns stand for, each with the levels of `maxdepth` that remain below it."""
        if maxdepth is not None and maxdepth < 1:
            raise ValueError("maxdepth must be at least 1")
        # A caller that omits the files which it cannot read must not omit all of them for an outage.
        self.client._reading_session()
        tops: dict[str, int | None] = {}
        for typed in map(_as_text, [path] if isinstance(path, str | PathLike) else path):
            if not assume_literal and (pattern := self._pattern(plain(typed))):
                # A slash at the end selects directories. The match uses up one level.
                matches = self.glob(pattern + "/" * typed.endswith("/"), maxdepth=maxdepth)
                tops = dict.fromkeys(matches, maxdepth and maxdepth - 1) | tops
            else:
                tops[plain(typed)] = maxdepth
        return tops

    def _pattern(self, path: str) -> str | None:
        """What to match, unless `path` is just a name. As much of it as exists stands for itself."""
        head = path
        while has_magic(head) and not self.lexists(head):
            head = posixpath.dirname(head)
        rest = path[len(head) :]
        return escape(head) + rest if has_magic(rest) else None

    def copy(
        self,
        path1: Any,
        path2: Any,
        recursive: bool = False,
        maxdepth: int | None = None,
        on_error: str | None = None,
        **options: Any,
    ) -> None:
        sources, targets = self._pair(_as_text(path1), _as_text(path2), recursive, maxdepth, self.isdir)
        super().copy(sources, targets, recursive, maxdepth, on_error, **options)

    def get(
        self,
        rpath: Any,
        lpath: Any,
        recursive: bool = False,
        callback: Any = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        rpath, lpath = _as_text(rpath), _as_text(lpath)
        local = make_path_posix(lpath) if isinstance(lpath, str) else lpath
        sources, targets = self._pair(rpath, local, recursive, maxdepth, os.path.isdir)
        super().get(sources, lpath if targets is local else targets, recursive, callback, maxdepth, **options)

    def put(self, lpath: Any, rpath: Any, *arguments: Any, **options: Any) -> None:
        super().put(_as_text(lpath), _as_text(rpath), *arguments, **options)

    def _pair(
        self, source: Any, target: Any, recursive: bool, maxdepth: int | None, isdir: Callable[[str], bool]
    ) -> tuple[Any, Any]:
        """fsspec would place the copy of a name that only looks like a pattern as it places a match."""
        if not (isinstance(source, str) and isinstance(target, str) and has_magic(source)):
            return source, target
        if self._pattern(plain(source)):
            return source, target
        sources = self.expand_path(source, recursive, maxdepth)
        if not recursive or maxdepth is not None:
            sources = [each for each in sources if not self.isdir(each)]
        is_into = (target.endswith("/") or isdir(target)) and not source.endswith("/")
        return sources, other_paths(sources, target, exists=is_into) if sources else []

    def mv(
        self, path1: Any, path2: Any, recursive: bool = False, maxdepth: int | None = None, **_: Any
    ) -> None:
        """An atomic rename for each thing that is moved; a copy only between volumes."""
        if maxdepth is not None:
            raise ValueError("a directory moves as a whole, so maxdepth has no meaning")
        if isinstance(path1, list) and isinstance(path2, list):
            moves = list(zip(path1, path2, strict=True))
        elif isinstance(path1, list) or self._pattern(plain(path1)):
            moves = [(source, _inside(path2, source)) for source in self.expand_path(path1)]
        elif plain(path1) == plain(path2):
            return
        else:
            # One link to a directory replaces another, which is how a name like `latest` is switched.
            is_switch = self.islink(path2) and self.islink(path1) and not self.isfile(path1)
            # A slash after both names says only that the source is a directory.
            is_directory = str(path1).endswith("/") and self._kind(path1, follow=False) == stat.S_IFDIR
            is_marked = str(path2).endswith("/") and not is_directory
            is_into = is_marked or self.isdir(path2) and not is_switch
            moves = [(path1, _inside(path2, path1) if is_into else path2)]
        moves = [(plain(source), plain(target)) for source, target in moves]
        self._check_moves(moves)
        for source, target in moves:
            self._move(source, target)

    def _check_moves(self, moves: list[tuple[str, str]]) -> None:
        @functools.cache
        def identify(path: str) -> tuple[object, ...]:
            """The same for all paths to a directory, even to one that the move has yet to create."""
            try:
                status = self.client.stat(path)
                return status.st_dev, status.st_ino
            except FileNotFoundError:
                if path == "/":
                    raise
                return entry(posixpath.normpath(path))

        def entry(path: str) -> tuple[object, ...]:
            return *identify(posixpath.dirname(path)), posixpath.basename(path)

        taken = set()
        for source, target in moves if len(moves) > 1 else []:
            if entry(source) in taken:
                raise OSError(errno.EEXIST, "it would be replaced before it is moved", source)
            if entry(target) in taken:
                raise OSError(errno.EEXIST, "several files would be moved to one name", target)
            taken.add(entry(target))

    def _move(self, source: str, target: str) -> None:
        if (status := self._status(source, follow=False)) is not None:
            self._prepare_for(target)
            if stat.S_ISLNK(status.st_mode) and (file := self._status(source)):
                if (replaced := self._status(target, follow=False)) and replaced.st_ino == file.st_ino:
                    raise shutil.SameFileError(f"{source} is a link to {target}")
        try:
            self.client.rename(source, target)
        except OSError as error:
            if error.errno != errno.EXDEV:
                raise
            # Only what was copied is removed, so a file that has appeared or changed meanwhile is not lost.
            for path, copied, version in self._copy_tree(source, target):
                # Meta compares this status again as it removes, so it is taken before the last look.
                status = self.client.stat(path, follow_symlinks=False)
                if _contents(status) != _contents(copied) or self._version(path) != version:
                    raise OSError(errno.EBUSY, "it changed while it was being moved", path) from None
                self._remove(path, depth=0, copied=status)

    def _version(self, path: str) -> tuple[object, ...]:
        """What a move copies besides the contents."""
        status = self.client.stat(path, follow_symlinks=False)
        attributes = self.client._session().extended_attributes(path, status.st_ino)
        return status.st_ino, status.st_mode, status.st_uid, status.st_gid, sorted(attributes)

    def _copy_tree(self, source: str, target: str) -> list[tuple[str, stat_result, object]]:
        """Returns what it has copied, as it was before, and each directory after its contents.

        A move is no part of a transaction, which could otherwise discard the only copy.
        """
        version = self._version(source)
        status, copied = self.client.stat(source, follow_symlinks=False), []
        if stat.S_ISLNK(status.st_mode):
            self._replace_with_link(self.client.readlink(source), target)
        elif stat.S_ISDIR(status.st_mode):
            # As a rename does, it replaces only an empty directory.
            with suppress(FileNotFoundError):
                self.client.rmdir(target)
            inode = self.client._session().mkdir(target, 0o700)
            for name in self.client.listdir(source):
                copied += self._copy_tree(posixpath.join(source, name), posixpath.join(target, name))
            self.client._session().copy_attributes(target, inode, status)
        else:
            status = self._replace_with_copy(source, target)
        return [*copied, (source, status, version)]

    def _replace_with_link(self, destination: str, target: str) -> None:
        self.client.symlink(destination, hidden := hidden_beside(target))
        try:
            self.client.rename(hidden, target)
        except BaseException:
            with suppress(OSError):
                self.client.unlink(hidden)
            raise

    def _replace_with_copy(self, source: str, target: str) -> stat_result:
        with self.client.open(source) as original:
            # Like a rename, this fails until a sync has reported dropped writes. It settles the times too.
            original._sync(clears_loss=False)
            status, draft = original.stat(), Draft(self.client, target, "wb", permissions=0o600)
            try:
                _copy(original, draft)
                draft.close()
                self.client._session().copy_attributes(target, draft._inode, status)
                draft.commit()
            except BaseException:
                with suppress(OSError):
                    draft.discard()
                raise
        return status

    def cp_file(self, path1: Path, path2: Path, mode: str = "overwrite", **options: Any) -> None:
        if self.isdir(path1):
            return self.makedirs(path2, exist_ok=True)
        with self.client.open(path1) as source:
            if (existing := self._status(path2)) and existing.st_ino == source.stat().st_ino:
                raise shutil.SameFileError(f"{path1} and {path2} are the same file")
            _check_readable(source)
            # A copy has the same bytes, whatever their compression.
            options.pop("compression", None)
            with self.open(path2, "wb", exclusive=_is_exclusive(mode), **options) as target:
                _copy(source, target)

    def symlink(self, target: Path, path: Path) -> None:
        self.client.symlink(target, path)

    def chmod(self, path: Path, mode: int) -> None:
        self.client.chmod(path, mode)

    def touch(self, path: Path, truncate: bool = True, **options: Any) -> None:
        if truncate or not self.exists(path):
            self.open(path, "wb" if truncate else "ab", **options).close()
        else:
            self.client.touch(path)

    def pipe_file(self, path: Path, value: bytes, mode: str = "overwrite", **options: Any) -> None:
        with self.open(path, "wb", exclusive=_is_exclusive(mode), **options) as file:
            file.write(value)

    def put_file(
        self, lpath: Any, rpath: Any, callback: Any = DEFAULT_CALLBACK, mode: str = "overwrite", **extra: Any
    ) -> None:
        """fsspec only looks whether the name is free, and would overwrite a file that appears after that."""
        if not (exclusive := _is_exclusive(mode)):
            self._refuse_same_file(rpath, lpath)
        elif self.exists(rpath):
            raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), rpath)
        if os.path.isdir(lpath):
            return self.makedirs(rpath, exist_ok=True)
        with open(lpath, "rb") as source:
            callback.set_size(size := source.seek(0, os.SEEK_END))
            source.seek(0)
            self.makedirs(self._parent(rpath), exist_ok=True)
            with self.open(rpath, "wb", exclusive=exclusive, **extra) as target:
                # fsspec's loop never ends if the source has become shorter.
                while source.tell() < size and (data := source.read(self.blocksize)):
                    target.write(data)
                    callback.relative_update(len(data))

    def get_file(self, rpath: Any, lpath: Any = None, *arguments: Any, **options: Any) -> None:
        self._refuse_same_file(rpath, lpath)
        if self.isfile(rpath):
            with self.client.open(rpath) as source:
                _check_readable(source)
        super().get_file(rpath, lpath, *arguments, **options)

    def _refuse_same_file(self, remote: Any, local: Any) -> None:
        """A local path may be on a mount, where emptying the target would empty the source."""

        def local_status() -> stat_result | None:
            try:
                return os.stat(local)
            except (OSError, TypeError):
                return None

        if (before := local_status()) is None or not stat.S_ISREG(before.st_mode):
            return
        if (status := self._status(remote)) is None or status.st_ino != before.st_ino:
            return
        # Another file system may use the same number, but hardly the same time. A write may change that time.
        times = [before.st_ctime_ns, (local_status() or before).st_ctime_ns]
        if min(times) <= status.st_ctime_ns <= max(times):
            raise shutil.SameFileError(f"{remote} and {local} are the same file")

    def cat_file(self, path: Path, start: int | None = None, end: int | None = None, **options: Any) -> bytes:
        if get_compression(plain(path), options.get("compression")) is not None:
            with self.open(path, **options) as decompressed:
                return bytes(decompressed.read()[start:end])
        with self.client.open(path) as file:
            return _read_slice(file, _as_int(start), _as_int(end))

    def cat_ranges(
        self,
        paths: list[Path],
        starts: list[int | None] | int | None,
        ends: list[int | None] | int | None,
        max_gap: int | None = None,
        on_error: str = "return",
        **options: Any,
    ) -> list[Any]:
        """One parallel batch. Should that fail, each range is tried alone, to find which are to blame."""
        if not isinstance(paths, list):
            raise TypeError("paths must be a list")
        starts, ends = (each if isinstance(each, list) else [each] * len(paths) for each in (starts, ends))

        # Older versions of fsspec's own `cat_ranges` drop the options, and so would give compressed bytes.
        def read_alone(path: Path, start: int | None, end: int | None) -> bytes | Exception:
            try:
                return self.cat_file(path, start, end, **options)
            except Exception as error:
                if on_error != "return":
                    raise
                return error

        ranges = list(zip(paths, starts, ends, strict=True))
        if options.get("compression") is not None:
            return [read_alone(*each) for each in ranges]
        files: dict[Path, File] = {}
        try:
            files.update((path, self.client.open(path)) for path in set(paths))
            return self._read_slices(
                [(files[path], _as_int(start), _as_int(end)) for path, start, end in ranges]
            )
        except OSError:
            if on_error != "return":
                raise
            return [read_alone(*each) for each in ranges]
        finally:
            for file in files.values():
                file.close()

    def _read_slices(self, slices: list[tuple[File, int | None, int | None]]) -> list[bytes]:
        """One batch. A slice whose file changes its size meanwhile is read again alone."""
        sizes = {file: file.size for file in {file for file, _, _ in slices}}
        guesses = [(file, *_guess_range(start, end, sizes[file])) for file, start, end in slices]
        answers = []
        for (file, start, end), (_, offset, length), data in zip(
            slices, guesses, self.client.read_ranges(guesses), strict=True
        ):
            answer = _slice_of(data, offset, length, start, end)
            answers.append(_read_slice(file, start, end) if answer is None else answer)
        return answers

    def open(
        self,
        path: Path,
        mode: str = "rb",
        block_size: int | None = None,
        cache_options: Any = None,
        compression: str | None = None,
        *,
        exclusive: bool = False,
        **options: Any,
    ) -> Any:
        """As fsspec's, but `close` and a commit reach every layer of a file that is being written."""
        if "r" in mode:
            options.pop("cache_type", None)
            return super().open(path, mode, block_size, cache_options, compression, **options)
        path = self._strip_protocol(path)
        compression = get_compression(path, compression)
        if compression == "zip" and "a" in mode:
            raise ValueError("cannot append to a zip archive")
        binary = mode if "b" in mode else mode.replace("t", "") + "b"
        transaction = self._transaction if self._intrans else None
        autocommit = options.get("autocommit", transaction is None)
        file = self._open(path, binary.replace("w", "x") if exclusive else binary, autocommit)
        layers: list[Any] = [file]
        try:
            if compression is not None:
                layers.insert(0, Compressed(file, compr[compression](file, mode=binary[0])))
            if "b" not in mode:
                text = {name: options[name] for name in ("encoding", "errors", "newline") if name in options}
                layers.insert(0, Text(layers[0], **text))
            if isinstance(file, Draft):
                file.wrappers = layers[:-1]
                (transaction or self.transaction).add(file)
        except BaseException:
            with suppress(OSError):
                file.discard() if isinstance(file, Draft) else file.close()
            raise
        return layers[0]

    def _open(
        self, path: str, mode: str = "rb", autocommit: bool = True, **options: Any
    ) -> File | CacheableFile:
        # `blockcache::` bypasses `open`, and names a cache that it will replace.
        if mode == "rb" and "cache_type" in options:
            return CacheableFile(self, self.client.open(path, mode), **options)
        if "r" in mode:
            return self.client.open(path, mode)
        self._prepare_for(path)
        if autocommit:
            return self.client.open(path, mode)
        replaced = self._status(path) if "w" in mode else None
        if replaced is None or not stat.S_ISREG(replaced.st_mode):
            return Draft(self.client, plain(path), mode)
        draft = Draft(self.client, plain(path), mode, permissions=0o600)
        try:
            permissions = replaced.st_mode & 0o777
            try:
                if draft.stat().st_gid != replaced.st_gid:
                    self.client._session().chgrp(draft.name, replaced.st_gid)
            except PermissionError:
                # Another group gets no more than it had, which is what everybody had.
                permissions &= 0o707 | (permissions & 0o7) << 3
            self.client.chmod(draft.name, permissions)
        except BaseException:
            with suppress(OSError):
                draft.discard()
            raise
        return draft

    def start_transaction(self) -> Any:
        if self._intrans:
            raise RuntimeError("this file system is already in a transaction")
        self._started = super().start_transaction()
        return self._started

    def end_transaction(self) -> None:
        """A `with` that has joined the transaction may have ended it already."""
        started, self._started = self._started, None
        if started is not None and started.has_failed and not self._intrans:
            raise RuntimeError("the transaction has failed, and its files were discarded")
        super().end_transaction()

    def _prepare_for(self, path: str) -> None:
        if self.auto_mkdir and not self.exists(parent := self._parent(path)):
            self.makedirs(parent, exist_ok=True)


def _describe(path: str, status: stat_result, is_link: bool = False) -> dict[str, Any]:
    return {
        "name": path,
        "size": status.st_size,
        "type": _TYPES.get(stat.S_IFMT(status.st_mode), "other"),
        "islink": is_link,
        "created": status.st_ctime,
        **{name: getattr(status, f"st_{name}") for name in ("mode", "uid", "gid", "mtime", "ino", "nlink")},
    }


def _contents(status: stat_result) -> tuple[int, ...]:
    """A directory's size and time change as the move empties it."""
    return () if stat.S_ISDIR(status.st_mode) else (status.st_size, status.st_mtime_ns)


def _as_text(path: Any) -> Any:
    """Leaves a list or an open file as it is."""
    return os.fspath(path) if isinstance(path, PathLike) else path


def _as_int(offset: int | None) -> int | None:
    """Sums of numpy's integers can overflow."""
    return None if offset is None else index(offset)


def _is_exclusive(mode: str) -> bool:
    if mode not in ("create", "overwrite"):
        raise ValueError(f"the mode must be create or overwrite, and not {mode!r}")
    return mode == "create"


def _inside(directory: Path, source: Path) -> str:
    return posixpath.join(plain(directory), posixpath.basename(plain(source)))


def _check_readable(source: File) -> None:
    """A file that has lost writes still opens. Its copy must fail before it empties its target."""
    source.pread(1, 0)


def _copy(source: File, target: File) -> None:
    buffer = memoryview(bytearray(min(source.size + 1, _COPY_BYTES)))
    while length := source.readinto(buffer):
        target.write(buffer[:length])


def _counts_from_end(start: int | None, end: int | None) -> bool:
    return min(start or 0, end or 0) < 0


def _guess_range(start: int | None, end: int | None, size: int) -> tuple[int, int]:
    """An offset and a length that settle `contents[start:end]`, unless the file's size changes."""
    offset = max(size + start, 0) if start and start < 0 else start or 0
    length = max(size - offset, 0) + MARGIN_BYTES
    if end is not None and not _counts_from_end(start, end):
        length = min(length, max(end - offset, 0))
    return offset, length


def _slice_of(data: bytes, offset: int, length: int, start: int | None, end: int | None) -> bytes | None:
    """`contents[start:end]`, from what one read has returned. None if that read does not settle it."""
    reached_end = len(data) < length
    if not _counts_from_end(start, end):
        return data if reached_end or end is not None and offset + length >= end else None
    first, last, _ = slice(start, end).indices(offset + len(data))
    return data[first - offset : max(last - offset, 0)] if reached_end and first >= offset else None


def _read_slice(file: File, start: int | None, end: int | None) -> bytes:
    """`contents[start:end]`, of contents that the file really had."""
    while True:
        offset, _ = _guess_range(start, end, file.size)
        length = sys.maxsize if end is None or _counts_from_end(start, end) else max(end - offset, 0)
        if (answer := _slice_of(file.pread(length, offset), offset, length, start, end)) is not None:
            return answer
