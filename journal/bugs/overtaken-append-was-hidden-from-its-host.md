# An append that another host's had overtaken lay past its own host's remembered size

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Two hosts appended at the same time, and stopped. On the one that also read the file, the position after the next append was one record short, and an asynchronous read ended early.

**Found by.** The regression tests.

**Cause.** The kernel counts an append from the size at which it began. The other host's notice raised that size only past the other record, and no host is told of its own changes.

**Fix.** A follower that has had a notice since its last append fetches and raises the size before it answers. The previous release has this bug too.

**Test.** `test_an_append_that_another_hosts_has_overtaken_is_not_hidden_from_its_own_host` in `testing/regressions/test_growing_files.py`.
