"""Gives each process a native library of its own, so that a forked child shares nothing with its parent.

A child inherits the library's locks in whatever state they were, thread pools without threads, and the state
of its random numbers. Some of those belong to dependencies and cannot be reset. So the child leaves them all
alone, and loads a second copy of the library, whose every static is new.

Nothing here takes a lock that was made before the fork.
"""

import _signal  # type: ignore[import-not-found]
import ctypes
import importlib.machinery
import importlib.util
import itertools
import mmap
import os
import sys
import tempfile
import threading
from _thread import RLock
from collections.abc import Callable
from sys import is_finalizing
from types import ModuleType
from typing import IO, Generic, NoReturn, Self, TypeVar

from . import _native

T = TypeVar("T")

# Mapped now: by the time of a fork, the package may have been upgraded, or the right to read it given up.
with open(_native.__file__, "rb") as _library:
    _IMAGE = mmap.mmap(_library.fileno(), 0, access=mmap.ACCESS_READ)

_successors: dict[ModuleType, ModuleType] = {}
_copies = itertools.count(1)

# The first search for the temporary directory holds this lock, so a child can inherit it from another thread.
os.register_at_fork(after_in_child=lambda: vars(tempfile).update(_once_lock=threading.Lock()))


def native() -> ModuleType:
    """This process's copy of `catena._native`."""
    module: ModuleType = _native
    while module.is_inherited():
        # Of two threads that race here, both take the first one's copy.
        module = _successors.get(module) or _successors.setdefault(module, _load_copy())
    return module


def keep_for_finalisers(module: ModuleType) -> None:
    """At exit the interpreter empties the modules in `sys.modules`, and may run finalisers after that.

    So it gets a copy to empty. The module's functions go on using the original.
    """
    if sys.modules.get(module.__name__) is module:
        sys.modules[module.__name__] = copy = ModuleType(module.__name__)
        vars(copy).update(vars(module))


def _create_file_in_memory() -> int:
    """A Python that was built for an old C library, as conda's is, has no `os.memfd_create`."""
    close_on_exec = 1
    descriptor: int = ctypes.CDLL(None, use_errno=True).memfd_create(b"catena", close_on_exec)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), "cannot create a file in memory")
    return descriptor


def _load_copy() -> ModuleType:
    try:
        return _load_from(open(_create_file_in_memory(), "wb"))
    except (AttributeError, ImportError, OSError):
        # An old C library lacks the call, and some hosts forbid running what is in such a file.
        return _load_from(tempfile.TemporaryFile())


def _load_from(empty: IO[bytes]) -> ModuleType:
    with empty:
        empty.write(_IMAGE)
        empty.flush()
        # The dynamic loader hands back an old library if it has seen the path before.
        path = f"/proc/self/fd{'/' * next(_copies)}{empty.fileno()}"
        loader = importlib.machinery.ExtensionFileLoader(_native.__name__, path)
        spec = importlib.machinery.ModuleSpec(_native.__name__, loader, origin=path)
        module = importlib.util.module_from_spec(spec)
        loader.exec_module(module)
        keep_for_finalisers(module)
        return module


class Slot(Generic[T]):
    """A value and a lock that belong to one process."""

    def __init__(self) -> None:
        self.value: T | None = None
        self.lock = RLock()

    def usable(self) -> Self:
        """At exit the interpreter freezes its daemon threads, which may hold the lock."""
        if is_finalizing():
            self.lock = RLock()
        return self

    def fill(self, make: Callable[[], T]) -> T:
        value = self.value
        if value is None:
            with self.lock:
                if self.value is None:
                    self.value = make()
                value = self.value
        return value


class PerProcess(Generic[T]):
    """A value for each process, as `threading.local` is for each thread."""

    def __init__(self) -> None:
        self._slots: dict[ModuleType, Slot[T]] = {}

    def here(self) -> Slot[T]:
        process = native()
        return (self._slots.get(process) or self._slots.setdefault(process, Slot())).usable()

    def take(self) -> T | None:
        """Empties this process's slot. A child that only tidies up does not load the library for it."""
        for process, slot in list(self._slots.items()):
            if not process.is_inherited():
                with slot.usable().lock:
                    value, slot.value = slot.value, None
                    return value
        return None


def _loaded() -> ModuleType | None:
    """As `native`, but `None` in a forked child that has not used the package."""
    return next((each for each in (_native, *_successors.values()) if not each.is_inherited()), None)


def _set_handler(number: int, handler: object, setter: Callable[..., object] = _signal.signal) -> object:
    module = _loaded()
    return module.set_python_handler(setter, number, handler) if module else setter(number, handler)


def _leave_and_exit(status: int, exit: Callable[[int], NoReturn] = os._exit) -> NoReturn:
    try:
        if module := _loaded():
            module.leave(exit, status)
    finally:
        exit(status)


# Every forked worker ends with `os._exit`, which runs no handlers. Its leases would block others for 10 s.
os._exit = _leave_and_exit
# `signal.signal` calls this. A program that restores SIGTERM's default may never write again.
_signal.signal = _set_handler
