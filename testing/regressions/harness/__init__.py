"""Everything that a regression test needs. See ../README.md."""

from .calls import HUNG, Killed, attempt, eventually, in_process, in_thread, wait_until
from .files import CHUNK, KIB, MIB, PAGE, AsyncIo, Mapping, checked, libc, overwrite, read_file, write_file
from .lab import Lab, calls_in_progress, freeze, metric
from .starving import starved_after
from .verdicts import BrokenPromise, expect, known_issue, summary

__all__ = [
    "CHUNK",
    "HUNG",
    "KIB",
    "MIB",
    "PAGE",
    "AsyncIo",
    "BrokenPromise",
    "Killed",
    "Lab",
    "Mapping",
    "attempt",
    "calls_in_progress",
    "checked",
    "eventually",
    "expect",
    "freeze",
    "in_process",
    "in_thread",
    "known_issue",
    "libc",
    "metric",
    "overwrite",
    "read_file",
    "starved_after",
    "summary",
    "wait_until",
    "write_file",
]
