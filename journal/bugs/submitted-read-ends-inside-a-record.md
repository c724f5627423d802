# An asynchronous read can end inside a record that is appended after its submission

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A host submitted a read of 32 MiB on a log of 1,300,000 bytes. While the read waited for the storage servers, another host appended 16,000,000 bytes.

| Requests | Earlier change by the other host | The read gives |
|---|---|---|
| Default | None | 16 MiB, a size that the file never had |
| 1 MiB | A truncate from 3 MiB | 3 MiB, which ends inside the new record |
| 1 MiB | A truncate from 2,700,000 bytes | `EINTR` |

Without the append, or with requests of 1 MiB and no truncate, it gives 1,300,000 bytes. Release 0.2.0 gives a wrong length in all three cases.

**Found by.** The outside check of the promises met the `EINTR` on a host with no fault. The wrong lengths appeared while that was being traced.

**Cause.** From reading, these are gaps in [the fix that ends such a read at the old size](asynchronous-read-ends-inside-a-record.md):

- By default the kernel rounds the read up to 24 MiB, but a request holds 16 MiB. The second request meets the old end of the file at once, and the first is filled after the append.
- A truncate on another host does not lower the kernel's size, so the old size is one that the file no longer has.

The model of the rounding was wrong too. It is a bit mask, so the default cuts are at 24, 32, 56 and 64 MiB, and not at multiples of 24.

**Fix.** The mount no longer rebuilds the old length. It [refuses the read](../cut-reads.md) with `EAGAIN` if any filled part ends at or past a size that the kernel can have had at the submission.

We also tried taking any full request near the remembered end for a part of a cut read, and ending it at that size. A test showed that this gave a read of exactly 16 MiB new bytes with the old length.

**Test.** `test_a_read_that_was_cut_before_the_file_grew_is_refused_and_can_be_repeated` in `testing/regressions/test_cut_reads.py` forces it for three sizes, and
`test_a_read_that_was_cut_at_a_size_from_before_a_truncate_is_refused` after a truncate.
`test_a_long_read_ends_between_records_although_the_log_outgrows_it` in `test_long_cut_reads.py`, and `test_an_asynchronous_read_gets_whole_records_after_a_truncate` and `test_a_long_asynchronous_read_ends_between_records` in `test_costs_of_split_reads.py`, have the cases above.
