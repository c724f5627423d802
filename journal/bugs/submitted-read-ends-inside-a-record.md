# An asynchronous read can end inside a record that is appended after its submission

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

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

**Fix.** A full request that has the remembered end of the file, or comes just before the one that has it, gathers the requests after it. If the file has grown past them all, the read ends at the remembered size.

We also tried taking any full request near the remembered end for a part of a cut read. That covered larger files, but a tester showed that it gave a read of exactly 16 MiB new bytes with the old length, so we undid it.

**Cost.** Those last requests are served in turn. Reads that are exactly 24 or 48 MiB long together look the same as a cut one, so they can meet [its faults](cut-read-mixes-new-bytes-with-an-old-length.md).

**Still open** after another host's truncate, and if the file ends 32 MiB or more past the read's start. By reading, it is also open if the kernel is still pinning the second part's buffer when the first is served.

**Test.** `test_a_long_read_ends_between_records_although_the_log_outgrows_it` in `testing/regressions/test_long_cut_reads.py`. Its largest file is expected to fail.
In `testing/regressions/test_costs_of_split_reads.py`, `test_an_asynchronous_read_gets_whole_records_after_a_truncate` is expected to fail.
`test_a_long_asynchronous_read_ends_between_records` now passes, unless its buffer is slow to pin.
