"""Catena's files from Python, with no mount. See docs/python.md.

`CatenaFileSystem` is fsspec's `catena://`. Under it, `Client` has the calls of `os` and batched reads.
"""

from . import _file, _native, _process, _wrappers
from ._client import Client, Snapshot
from ._file import File
from ._fsspec import CatenaFileSystem

__all__ = ["CatenaFileSystem", "Client", "File", "Snapshot"]

for _module in (_file, _native, _process, _wrappers):
    _process.keep_for_finalisers(_module)
