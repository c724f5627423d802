# A truncate could be answered with the old size

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** fsx extended a file with `ftruncate`, stored to the new end through a mapping, and got `SIGBUS`. One host was enough, with no fault.
fsx met it twice in 87 upgrades, and a loop that starts read-ahead just before the truncate within about 30 tries. It came with [the lease for pages](../leased-pages.md).

**Found by.** fsx.

**Cause.** Read-ahead took ownership while the truncate was on its way, so meta recalled it. The reply to the truncate then overtook the reply to the owner's last commit.
Until that came, the client took its own size for the more recent one, and gave it to the kernel.

**Fix.** A change of attributes waits for that commit before it reads its reply. If an ownership has ended during the call, it asks for the attributes again, as `stat` does.

**Cost.** One more call to meta, in that case only.

**Test.** `test_a_mapping_reaches_the_end_of_a_file_that_was_extended_during_its_read_ahead` in `testing/regressions/test_mapped_stores.py`.
