# Chunks that were punched out still count against the quota

**Status:** open. **Kind:** broken promise. **Area:** other.

**How it shows.** A program writes 32 MiB under a quota of 40 MiB, and punches out 28 MiB. The drives free that space, but `du` still counts it, and a new file of 32 MiB gives `EDQUOT`.
Truncating or removing the file gives the quota back.

**Cause.** A punch empties each chunk on its chain, and leaves it bound. Meta counts bound chunks.

**Why it is open.** No fix has been tried. Meta would have to unbind the chunks and end the write epoch, or the owner could create one again under the identifier that is about to be deleted.
That recalls the caller's own lease while its kernel has the file's pages locked, as a truncate does.

**Test.** `test_a_punch_gives_back_the_quota_of_whole_chunks` in `testing/regressions/test_posix_gaps.py`.
