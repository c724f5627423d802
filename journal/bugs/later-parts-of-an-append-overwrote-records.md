# The later parts of a split append overwrote other hosts' records

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** With requests of 1 MiB and no fault, an append of 4 or 8 MiB replaced up to 6 MiB that another host had synced. It took an `io_submit` from a mapping that had not been read,
a 32-bit program, or a `write` whose descriptor another thread closed. The last two reported success.

**Found by.** Tests of split appends beside another host's appends, on a lab.

**Cause.** If the mount did not find a call, or wrongly took its submission for finished, it served each part alone. A later part does not begin at the kernel's size, so it was taken for a plain write, even with `O_APPEND`.
The submission counted as finished unless `wchan` showed one of a few waits. But `wchan` can be "0" for a thread that is asleep.

**Fix.** [One function](../split-outcomes.md) decides every request that may be a part. An append is stored once its thread is seen waiting in `fuse_direct_IO`. If the end of a call was not seen, the mount remembers its last part,
and a request that continues it is written only if the file ends there. With `O_APPEND`, a write goes to its offset only on evidence of `RWF_NOAPPEND`. Calls of 32 bits, and calls whose descriptor is gone, are found.

**Cost.** A synchronous append that cannot be found at all returns a short count if another host has appended. A write with `RWF_NOAPPEND` whose caller shows only appends gives `EINTR` once.

**Test.** `test_an_asynchronous_append_waits_while_its_thread_seems_to_have_just_woken`, `test_a_split_append_of_32_bits_goes_to_the_end`,
`test_a_split_append_goes_to_the_end_although_its_descriptor_is_closed` and `test_a_split_append_that_cannot_be_found_stores_what_it_counts` in `testing/regressions/test_split_outcomes.py`.
