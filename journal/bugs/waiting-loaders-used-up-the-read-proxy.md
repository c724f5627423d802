# Loaders that waited for one volume stopped all reads through the proxy

**Status:** fixed. **Kind:** hang or crash. **Area:** other.

**How it showed.** While 64 loaders waited for a volume that was down, another job could not read a healthy one, even after those loaders had been killed.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** The proxy had 512 threads, and a call outlived its process.

**Fix.** Each call in progress has a thread, and is interrupted within a second of its process's end.

**Test.** `test_many_calls_that_wait_for_one_volume_delay_no_read_of_another` in `python/tests/test_proxy_sharing.py`.
