"""Tells a broken promise, which a known issue excuses, from a failed set-up, which nothing excuses."""

import copyreg

import pytest


class BrokenPromise(Exception):
    """The check that a test exists for has failed."""


def skipped(reason):
    return pytest.skip.Exception(reason)


# A skip must leave the test's process, and pytest's own class cannot be pickled.
copyreg.pickle(pytest.skip.Exception, lambda skip: (skipped, (skip.msg,)))


def expect(holds, otherwise):
    """Checks the promise that the test is about. Check its set-up with `assert`."""
    __tracebackhide__ = True
    if not holds:
        raise BrokenPromise(otherwise)


# `sometimes` keeps a chance pass from failing CI; the gain was not measured. Off so that a fix must remove
# the mark. Turn it on only for a bug that does not show in every run. No journal entry covers it; see
# testing/regressions/README.md.
def known_issue(slug, *, sometimes=False):
    """Marks a test whose `expect` fails because of the bug in journal/bugs/SLUG.md.

    A pass fails the run, unless the bug shows only `sometimes`. So does any failure other than `expect`'s.
    """
    return pytest.mark.xfail(reason=slug, raises=BrokenPromise, strict=not sometimes)


def summary(value):
    """A value, shortened for a message."""
    if isinstance(value, bytes) and len(value) > 48:
        return f"{len(value)} bytes, {value[:16]!r} ... {value[-16:]!r}"
    return repr(value)
