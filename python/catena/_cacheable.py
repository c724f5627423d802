"""A file for fsspec's `blockcache::`, which replaces the `cache` through which it is read."""

from typing import Any

from fsspec import AbstractFileSystem
from fsspec.spec import AbstractBufferedFile

from ._file import File


class CacheableFile(AbstractBufferedFile):
    def __init__(self, fs: AbstractFileSystem, file: File, **options: Any) -> None:
        self._file = file
        super().__init__(fs, file.name, "rb", **options)

    def _fetch_range(self, start: int, end: int) -> bytes:
        return self._file.pread(end - start, start)

    def close(self) -> None:
        super().close()
        self._file.close()
