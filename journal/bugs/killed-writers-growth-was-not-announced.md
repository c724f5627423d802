# Growth by a writer that was killed was never announced

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A process was killed in a write that extended a file. On another host `pread` had the bytes, and copies and asynchronous reads ended before them until the next `stat`.

**Found by.** The outside check of the promises, with killed callers.

**Cause.** Only the writer's own call announced a size. A fatal signal or an error ended that call first.

**Fix.** Meta [tells followers of any published size](../shown-sizes.md#growth-that-nobody-announces) that they still lack after 100 ms. For growth that is only buffered, the writer's client announces in the background, and its mount raises its own size.

**Cost.** A follower that is also the only writer of a shared file gets up to ten notices a second.

**Test.** `test_followers_hear_of_growth_whose_writer_is_killed` in `testing/regressions/test_every_read_agrees.py`, and `followers_hear_of_growth_that_nobody_announces` in `crates/meta/src/volume/tests/followers.rs`.
