# CI never ran the Python package's tests or the confined mounts'

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** Nothing kept `make test-python` and `make test-confined` passing, and a regression test for a Python bug would
never have run.

**Found by.** An independent review of the tests.

**Cause.** `.ci/run` called only `make test`.

**Fix.** It then calls `make test-slow`, which installs what it needs and runs those two suites and the regression tests.

**Cost.** CI takes several times as long.

**Test.** `.ci/run` itself.
