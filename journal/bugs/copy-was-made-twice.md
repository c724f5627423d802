# `copy_file_range` was made twice, and undid another host's later write

**Status:** partly fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** Another host saw the first bytes of a long copy, overwrote them and synced. The copying host then read its first page of the target. The copy's bytes came back.

**Found by.** Races of mappings against other calls, on a lab.

**Cause.** The mount answered `EOPNOTSUPP` after it had copied, to keep the kernel from discarding stores. The kernel then copied everything again.

**Fix.** A mapping that cannot be written no longer causes that. Nor does a page that the copy has replaced whole, or has not touched: the mount has the stores written back, and the copy succeeds.

A copy that begins or ends inside such a page must still be refused, or the kernel would [discard stores](kernel-discards-a-store-after-a-copy-or-a-punch.md) to bytes that were never copied.
The mount now remembers that copy (`mount/src/split/finished_copies.rs`), and answers the kernel's writes without storing them again. It does so only while `/proc` shows their thread in a copy from the same source.

**What remains.** A signal ends the kernel's own copy with a short count, although the mount has stored more. The program's next call then writes those bytes again.
The mount cannot simply skip those too: the source may have changed between the two calls, and the second must then store the new bytes.
Leaving every copy into a mapped file to the kernel from the start [was built, and tore chunks](kernel-discards-a-store-after-a-copy-or-a-punch.md).

**Test.** None shows what remains, because no test has placed a signal inside the kernel's repetition.
`test_a_copy_is_made_once_although_its_target_gets_a_page` in `testing/regressions/test_calls_beside_mappings.py` covers the rest.
