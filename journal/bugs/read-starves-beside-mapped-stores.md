# A read never returned while other hosts stored to a mapping of its file

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** Chaos missed its limit of 3 s on stalls, most often in a plain `read` of a file that other hosts had mapped. Such reads took up to 3.7 s with no fault,
and added that to each failover. With three hosts storing to a mapping, a fourth host's read past the end of the file never returned.

**Found by.** `catena-test chaos`.

**Cause.** A read of a contended file gets a shared lease. If it meets a hole or the end of the file, it must then ask meta again, and meta answers only if the lease has not been recalled.
[Hosts that map a file take turns to own it](../leased-pages.md), so the next of them was always waiting, and the recall left meta together with the grant. The read started again, for ever.
Each recall also waited 50 ms for that read, which was waiting for the recall.

**Fix.** A read that has started again twice asks for a cached lease, under which it needs no further answer. Writes already asked for ownership in the same case.
A recall waits only 10 ms for a read that is waiting for meta.

**Cost.** Such a read stops the file's writers for its duration.

**Test.** `test_a_read_past_the_end_returns_while_other_hosts_keep_storing_to_the_file` in `testing/regressions/test_stall_targets.py`.
