# `splice` ended early after another host's truncate had returned

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Once, with no fault and requests of 1 MiB. A host opened a file while another shortened it to 1.1 MB. That other host then truncated it to 3.4 MB, beside two long appends from further hosts.
14 ms after that truncate had returned, and before the appends had, a `splice` at 1.9 MB on the first host reported the end of the file.

**Found by.** The outside check of the promises, with seed 40961.

**Cause.** Not traced. The `splice` took 0.1 ms, so the kernel probably ended it at its remembered size. A test with a frozen follower and an unreturned append did not show it.
So the follower may have raised its size and then lost it, or have answered the truncate's notice with an older size.

**Fix.** None has been tried.

**Test.** None, because it has been seen once, and the one attempt to force it failed.
