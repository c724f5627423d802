# Python: a forked child could not choose its temporary directory

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** A program imported the package and forked, and the child set `TMPDIR`. Python's `tempfile` ignored that, so the child could not have [a read proxy of its own](../../docs/python.md) either. No release has had this.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** To keep [a child from hanging](python-child-hung-in-its-first-read.md), the package searched for the temporary directory before each fork. Python remembers what the first search finds.

**Fix.** The package searches for nothing at a fork. It gives the child a new lock for the search.

**Test.** `test_a_forked_python_process_can_choose_its_own_temporary_directory` in `testing/regressions/test_client_stalls.py`.
