# Truncates of a file that other hosts map can stall all its calls

**Status:** partly fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** First in `catena-test upgrade`, 30 s after its last step. It needed no fault. One host truncated a file again and again, another wrote it, and three
called `stat` and loaded from mappings. Every call on that file then stalled for 5 s, about ten times a minute. Other files went on.

**Found by.** `catena-test upgrade`.

**Cause.** A `stat` that finds a mapped file shorter [holds up recalls until the kernel has zeroed a page](kernel-zeroed-another-hosts-later-write.md), for at most 5 s. The kernel first waits for a read of that page.
The stacks of seven stalls showed two ways in which that read waited for the recall:

- It was queued behind a write of the same host, which waited at meta behind the call that had caused the recall. A truncate or a punch excludes writes by the kernel's inode lock, but a `stat` takes no lock.
- It waited for a second `stat` to get a lease, though the first had got one. The second waited for the recall to be answered.

Mending only the second had left the stalls as they were. With both mended, about one run of the test in five still stalled, in a third way:
a page read whose lease had ended asked meta again, and the host's own truncate meanwhile began to keep a lease.

**Fix.** Such a `stat` now takes turns with the host's own writes, punches and changes of attributes (`crates/mount/src/kernel/turns.rs`). A page read goes on as soon as there is a lease for it, and no lease is kept while any page read is asking meta.

At first the turns added a stall of 5 s on a host that also stored. Its truncate waited for a `stat`, whose caller waited for a write-back, which the kernel holds back during a truncate. A truncate now waits for only 0.25 s.
That caller had mostly gone on to `mmap` the file, so the lease is no longer kept for a caller that waits in `mmap`.

Two more stalls needed no stores, only a page read that a busy machine had made slow. One of them [is fixed](truncate-waited-for-a-slow-page-read.md).

With stores too, stalls of 5 s and 20 s remained. Each was a cycle of waits that a time limit ended. The limits are now gone.
A `stat` no longer changes the kernel's size, so it keeps no lease and needs no turns. A truncate under modified pages [never waits for its own host's recall](../stores-across-hosts.md).

Without the limits, the test's stacks showed four more causes:

- A lowering of the kernel's size waited for a write-back, which a truncate held up while it waited for the lowering. The truncate now interrupts the lowering, or passes it once the size has been applied.
- A truncate could not keep the lease that such a lowering was keeping already.
- A keeper under a cached lease lost it to a write-back before the kernel had zeroed its page. A writable file that has had pages is now kept under ownership.
- One truncate after another starved the host's page reads. An old read now gets a turn first.

After that the test with stores still hung for good, 4 times in about 50 minutes of running, with two labs on each core. The mounts' stacks and meta's waiting calls showed one cycle twice:

1. A page read asked meta for a lease. Before the request arrived, the host had become the owner by another call, and a rival had recalled that. So the request waited for the recall.
2. The recall waited for a drop, which the host's truncate held up.
3. The truncate, which extended the file as its owner, waited until no page read was asking meta.

Meta already answered such a request at once if a truncate had brought the ownership. It now does so for any owner (`may_hold_up_own_recall`).
By reading, a truncate could wait in the same way for the task that applies write-backs. An owner's truncate now applies them itself. [The order of these waits](../order-of-waits.md) is written down.

**What remains.** If one host stores, writes and truncates while another truncates, a call can still take seconds: 8.6 and 9.9 s in 2 runs of 20, with five labs on three cores. Those two were not traced.
The last stalls that were traced showed no cycle, but a page read that kept losing its lease.

One more hang was seen after that fix, once in about 100 minutes of running, on a badly overloaded machine. A truncate had no answer after 20 s. On its host, a lowering of the size waited for a page,
and a reader's recall waited in `sync_file_range`. Only the kernel's stacks were caught.

It hung again in one of 0.5.0's two full runs: a call had no answer in 90 s, and both storing processes got `SIGBUS`. Their mount logged about every 10 s that it had failed a page read that a truncate waited for.
A delay before each page read made that recur once in 30 runs, and a print of both sides' state gave the cycle, which is older than 0.5.0:

1. A truncate began between two write-backs of a drop. Its host was to give the file up after those, in case another host had stores. So the truncate kept no lease, although meta had said that nobody's stores waited.
2. Another host extended the file while the first kernel still waited for a page. Its round of notices waited for the first host's raise, and that for the truncate.
3. The page's read waited for the followers. The extending host was one of them, and only the next round would have told it.

Such a truncate now keeps its lease (`record_turn` in `client/src/write/merge.rs`). And a wait for the followers no longer depends on its own host's answer: after 100 ms meta tells the others beside the round (`tell_beside_round`).

The second change alone was not enough. With a third of the truncates made to keep no lease, 7 of 8 runs still had a round that took over 2 s.
A page read can also wait for a lease that another host keeps, whose own page read waits for the followers. A truncate that has really passed another host's stores still keeps no lease, so that wait can still end in `SIGBUS` after 15 s.

**Test.** `test_truncates_of_a_file_that_other_hosts_map_stall_no_call` in `testing/regressions/test_mapped_stores.py` must pass without stores. With them it may fail.
`an_owners_request_for_pages_does_not_wait_for_its_own_recall` in `meta/src/volume/tests/stores.rs` forces the cycle's first step.
`test_a_truncate_between_two_write_backs_holds_up_no_load_and_no_other_hosts_growth` forces the last cycle, and `a_reader_does_not_wait_for_its_own_answer_to_a_notice` its third step.
