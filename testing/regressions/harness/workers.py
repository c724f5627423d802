"""A process that makes calls for the test, so that a mount can pause it and not the test."""

import contextlib
from collections.abc import Callable
from multiprocessing import Pipe

from .calls import HUNG, PATIENCE_SECONDS, in_process, send_answer
from .lab import process_fields


class Worker:
    """`prepare` runs in the new process, and returns the function that `ask` calls there.

    Open and map the files in `prepare`: a mount also pauses the processes that only have a file open.
    """

    def __init__(
        self, prepare: Callable[[], Callable[..., object]], seconds: float = PATIENCE_SECONDS
    ) -> None:
        self._connection, theirs = Pipe()

        def serve() -> None:
            function = prepare()
            theirs.send((False, None))
            while True:
                send_answer(theirs, function, theirs.recv())

        self.process = in_process(serve)
        self.pid: int = self.process.pid
        theirs.close()
        assert self.answer(seconds) is None, "a worker did not get ready"

    def ask(self, *arguments: object, seconds: float = PATIENCE_SECONDS) -> object:
        """The function's value, the `OSError` that it raised, or `HUNG`."""
        self._connection.send(arguments)
        return self.answer(seconds)

    def has_answered(self) -> bool:
        return self._connection.poll()

    def answer(self, seconds: float = PATIENCE_SECONDS) -> object:
        """Waits again, after `HUNG`."""
        if not self._connection.poll(seconds):
            return HUNG
        try:
            has_raised, value = self._connection.recv()
        except EOFError:
            return self.process.outcome()
        if has_raised and not isinstance(value, OSError):
            raise value
        return value


def is_paused(pid: int) -> bool:
    """Whether a tracer or a signal has stopped the process."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return process_fields(pid)[0] in "tT"
    return False
