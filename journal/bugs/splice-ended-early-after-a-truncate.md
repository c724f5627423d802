# `splice` ended early after another host's truncate had returned

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Once, with no fault and requests of 1 MiB. A host opened a file while another shortened it to 1.1 MB. That other host then truncated it to 3.4 MB, beside two long appends from further hosts.
14 ms after that truncate had returned, and before the appends had, a `splice` at 1.9 MB on the first host reported the end of the file.

**Found by.** The outside check of the promises, with seed 40961.

**Cause.** The record was not traced, so **it is unproven that this fix ends what was seen.** One cause that fits every detail has been forced on release 0.3.0.

A host that truncates a file holds no write lease, so meta does not tell it of a new follower. It learns of one from the reply to its truncate.
If another host's write recalled the lease in that reply, and the recall was handled first, the client ignored the whole reply. It then went by its previous truncate, which had preceded the follower's `open`, and announced nothing.
The follower got the size from the next writer, or from meta after 100 ms.

Two other causes had been suspected: the follower's kernel had lost a size that was raised, or the follower had answered the notice with an older size.

**Fix.** A reply that a recall has overtaken still tells its client that the file is followed. The suspected causes are ended too:

- Before a notice or an `open` skips a raise because the kernel should have the size, the mount asks the kernel. If the size has been lost, it logs a warning and raises it again.
- A follower [no longer answers with its own older size](owner-missed-a-size-that-another-host-had-seen.md) during its last commit.

**Hunt.** The outside check ran on the fix for about 12 minutes in all, with no fault and 186,000 calls, and showed no outdated size. An hour had been planned.

**Test.** `test_a_truncate_whose_answer_a_recall_overtakes_waits_for_a_new_follower` in `testing/regressions/test_seen_sizes.py`, `a_reply_that_a_recall_overtook_still_tells_of_a_follower` in `crates/client/src/inode.rs`,
and `a_size_that_the_kernel_has_lost_is_raised_again` in `crates/mount/src/kernel/sizes.rs`.
