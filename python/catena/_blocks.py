"""The kind of file that fsspec's `blockcache::` needs, since it replaces the file's cache with its own."""

from __future__ import annotations

from typing import Any

from fsspec import AbstractFileSystem
from fsspec.spec import AbstractBufferedFile

from ._file import File


class BlockFile(AbstractBufferedFile):
    """Reads an open file in blocks, up to the size that it had at first."""

    def __init__(self, fs: AbstractFileSystem, file: File, **options: Any) -> None:
        self._file = file
        super().__init__(fs, file.name, **(options | {"size": file.stat().st_size}))

    def _fetch_range(self, start: int, end: int) -> bytes:
        return self._file.pread(end - start, start)

    def close(self) -> None:
        super().close()
        self._file.close()
