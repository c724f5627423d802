# The margin hid a full cluster from a small save

**Status:** fixed. **Kind:** lost data. **Area:** other.

**How it showed.** On a full cluster, `pickle.dump(state, open(path, "wb"))` of a 66 KB and a 100 KB value raised nothing and left only the first, 122 times in a row.

**Found by.** An outside tester of a filling cluster.

**Cause.** A file's first write could use the margin, and a longer second one could not. Python makes that one inside the `close` whose error it ignores.

**Fix.** Within a file's first MiB, any write that follows a full buffer may use the margin.
A larger file's last write can still be refused unseen, and [its rename then fails](refused-last-write-was-published.md).

**Test.** `test_a_save_whose_second_write_is_its_last_and_longest_raises_or_loads` in `testing/regressions/test_full_cluster.py`.
