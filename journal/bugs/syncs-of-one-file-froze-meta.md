# A checkpoint of 3,000 hosts to one file froze meta, and lost slices

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** Each of 3,000 hosts wrote its own 4 MiB of one file, and called `fsync`. With no fault, meta was stuck for 70 and 110 s, and [expired healthy hosts](meta-blamed-hosts-for-its-own-backlog.md).
In the run that ended, 2,999 ranks got `EIO`, and 1,043 unsynced slices were missing.

**Found by.** An outside test on 91 machines.

**Cause.** A sync waits for other hosts' range leases. Each attempt walked all of the file's, and each publication had every waiting sync attempted again: the cube of the number of hosts.
Every recall was also repeated each 50 ms. A waiting sync kept new leases out, so hosts that were still writing had to stop.

**Fix.** Meta indexes a file's range leases by age, holder and next recall (`meta/src/volume/range_index.rs`). All syncs share one recall of each lease, whose repeats back off to 0.8 s.
A sync waits only for the leases that are older than itself, blocks no new one, and [queues](log-of-thousands-of-hosts-overloads-meta.md) behind earlier syncs. A `stat` or a grant no longer walks the leases either.

**Cost.** If a recall overtakes a slow grant of its lease, the sync waits for the repeat: up to 0.8 s in place of 50 ms.

**Test.** `a_crowd_syncs_its_slices_of_one_file` and `a_sync_waits_for_earlier_range_leases_and_holds_up_no_later_one` in `crates/meta/src/volume/tests/crowds.rs`. The first counts 48 steps for each of 300, 3,000 and 12,500 clients.
On 91 machines, 3,000 mounts then saved one file [as quickly as a file each](../time-at-full-size.md#meta), with no error and no expiry.

On four cores, 1,000 Python clients saved one file in 13 s with no error. In two runs beside compilers, sessions expired and slices were lost, although meta answered a bystander within 1.1 s.
We traced the second. Fifty clients share a process and its four network threads, and each of those threads waited for a core for 16 of the 25 s. Only a mount raises their priority.
