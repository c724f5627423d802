# A punch gave `EBUSY` after another host had died

**Status:** fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** A log's appender died together with meta. A healthy host's punch of that log then failed. No release had this bug.

**Found by.** The outside check of the promises.

**Cause.** A punch first lowers the kernel's size. That asked for the attributes in the way meant for background work, which fails rather than cost a silent writer its lease.

**Fix.** A program's call asks in the ordinary way.

**Test.** The first in `testing/regressions/test_needless_errors.py`.
