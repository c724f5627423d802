"""Finds the streams that write to a file. Text files and codecs forget the bytes of a write that fails."""

from __future__ import annotations

import errno
import gc
import io
from builtins import OSError, isinstance, len, type  # noqa: UP029
from codecs import IncrementalEncoder
from contextlib import suppress
from gc import get_referents
from io import TextIOWrapper
from types import MethodType
from typing import Any

BUFFERS = (io.BufferedWriter, io.BufferedRandom)
NO_ROOM = (errno.ENOSPC, errno.EDQUOT)

#: What a text file is passing on: text whose `write` has returned, that of the running `write`, or either.
ACCEPTED, OFFERED, UNKNOWN = range(3)
# A text file passes this much on at once.
_CHUNK_BYTES = 8192


class Text(TextIOWrapper):
    """Says whose bytes it is passing on. The program may repeat a `write` that raises, but no earlier one."""

    passes = UNKNOWN
    _passes_next = OFFERED
    _has_accepted = False

    def __init__(self, buffer: Any, **options: Any) -> None:
        TextIOWrapper.__init__(self, buffer, **options)
        self._encoder = self._stateful_encoder()

    def write(self, text: str) -> int:
        encoder = self._encoder
        state = 0 if encoder is None else encoder.getstate()
        self.passes, self._passes_next = self._passes_next, UNKNOWN
        try:
            count = TextIOWrapper.write(self, text)
        except OSError as error:
            self._passes_next = OFFERED
            # The refused bytes may have had a shift sequence, or a character that the encoder had held back.
            if encoder is not None and error.errno in NO_ROOM:
                encoder.setstate(state)
            if not self._has_accepted:
                self._reset_encoder()
            raise
        finally:
            self.passes = UNKNOWN
        self._has_accepted = True
        if len(text) > _CHUNK_BYTES:
            self._passes_next = OFFERED
        return count

    def flush(self) -> None:
        self.passes = ACCEPTED
        try:
            TextIOWrapper.flush(self)
        except OSError:
            self._passes_next = OFFERED
            raise
        finally:
            self.passes = UNKNOWN
        self._passes_next = OFFERED

    def seek(self, cookie: int, whence: int = io.SEEK_SET) -> int:
        position = TextIOWrapper.seek(self, cookie, whence)
        if position == 0:
            self._has_accepted = False
        return position

    def reconfigure(self, **options: Any) -> None:
        try:
            TextIOWrapper.reconfigure(self, **options)
        finally:
            self._encoder = self._stateful_encoder()

    def close(self) -> None:
        """The native `close` drops the pending text if a signal handler raises as it enters `flush`.

        So it is given the native `flush`, before which no handler can run.
        """
        self.passes, self.__dict__["flush"] = ACCEPTED, MethodType(TextIOWrapper.flush, self)
        try:
            TextIOWrapper.close(self)
        finally:
            self.passes = UNKNOWN
            self.__dict__.pop("flush", None)

    def _stateful_encoder(self) -> IncrementalEncoder | None:
        """A text file shows its encoder only to the collector."""
        for each in get_referents(self):
            if isinstance(each, IncrementalEncoder):
                return None if type(each).getstate is IncrementalEncoder.getstate else each
        return None

    def _reset_encoder(self) -> None:
        """A refused first write has taken the byte order mark with it."""
        with suppress(OSError):
            if self.tell() == 0:
                self.seek(0)


def wrappers_of(stream: object) -> list[object]:
    """The text files and codecs that write to the stream, directly or through buffers."""
    # The collector hides what `gc.freeze` has set aside. A stream's wrappers are younger than it is.
    is_frozen = gc.get_freeze_count() > 0 and not any(each is stream for each in gc.get_objects())
    try:
        if is_frozen:
            gc.unfreeze()
        holders = gc.get_referrers(stream)
        # The list is among these. With `+=` it would contain itself, and so keep the stream open.
        holders = holders + gc.get_referrers(*(each for each in holders if type(each) is dict))
    finally:
        if is_frozen:
            gc.freeze()
    # `isinstance` would ask each object for its class, which can run any code.
    streams = [each for each in holders if issubclass(type(each), io.IOBase) and each is not stream]
    found: list[object] = [each for each in streams if not issubclass(type(each), BUFFERS)]
    for buffer in [each for each in streams if issubclass(type(each), BUFFERS)]:
        found += wrappers_of(buffer)
    return found
