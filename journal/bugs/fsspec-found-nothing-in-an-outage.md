# `walk`, `find` and `du` found nothing in an outage

**Status:** fixed. **Kind:** wrong answer. **Area:** other.

**How it showed.** A job that started while the managers were down for 40 s found no checkpoints, with no error.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** fsspec's `walk` omits a directory at any `OSError`, such as the first connection's `TimeoutError`.

**Fix.** `walk` omits only what is absent or forbidden. A call that expands names connects first, so that `cat(on_error="omit")` raises too.

**Test.** `test_a_search_that_cannot_reach_the_cluster_raises` in `python/tests/test_fsspec_arguments.py`.
