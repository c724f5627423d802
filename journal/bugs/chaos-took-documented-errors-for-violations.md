# The random fault test failed on two errors that the documents require

**Status:** fixed. **Kind:** faulty test. **Area:** other.

**How it showed.** Both of CI's runs of `catena-test chaos` with a random seed failed on a commit that had passed before. Of 12 more runs, two failed with "an error reached an application".
CI's own output was not kept, so that it had these causes is inferred.

**Found by.** CI.

**Cause.** There were two, both in the test.

- An unlock gives `EIO` if its process has lost stores to a mapping while it held the lock. The workloads of locks and of mappings were threads of one process, so a crash
  of a mount that dropped the second's stores failed the first's unlock (seeds 765269 and 185712). Giving the lock holders their own table of descriptors had hidden that, until the mount learnt to count a thread's siblings.
- Hosts share the pages of a file that has not changed for 30 s, and their first stores to one word then collide. The workload pauses its stores at random, and had paused for 34 s (seed 185712).

**Fix.** The lock holders are a process of their own, so an unlock is still allowed no error. The checker excuses a collision only if no store had succeeded for 30 s, and another host's
store to the same word overlapped it and succeeded. The summary of `make test` now repeats each failure's seed and cause.

**Cost.** None in the product.

**Test.** `only_simultaneous_stores_to_one_word_of_an_unchanged_file_may_collide` in `testing/chaos/src/workloads/mappings.rs`, and `catena-test chaos --workloads locks,mappings --faults crash,abort`.
