# One moment without descriptors broke large reads through the proxy

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** A loader had no free descriptor at its first large read. Every later one gave `EIO`.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** The descriptor of the shared window was sent only once.

**Fix.** A process that could not map the window has the proxy make a new one.

**Test.** `test_large_reads_work_again_after_one_has_found_no_free_descriptor` in `python/tests/test_proxy_sharing.py`.
