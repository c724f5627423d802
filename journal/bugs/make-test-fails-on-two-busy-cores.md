# `make test` failed on two busy cores

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** `make test` was confined to two cores of a busy machine, and four tests failed, although the same commit passed on 30 cores. Two later runs failed in new ways.

| Failure | Cause | Fix |
|---|---|---|
| In two chaos tests, an append gave `EINTR`. | The product: a deadline counted the time for which the caller had no core. | [Only time asleep counts.](busy-host-refused-valid-writes.md) |
| In chaos, a rename gave `EIO` after its mount had aborted. | The product: the abort came between a file's creation and its `close`, and meta assumed that writes were lost. | [An owner has lost nothing until it has asked to write.](unused-grant-counted-as-lost-writes.md) |
| In `history_is_linearizable_through_kills`, a read of the final audit timed out. | Probably the test: the audit's 4,500 reads shared one limit of 90 s, and each goes to a drive. | The audit keeps that one limit, and makes twelve reads at a time. |
| In two chaos tests, "a read was stale". | The checker: a host read its own store to a mapping, and was killed before the store's `msync` had ended. | Such a store may be lost, like any unsynced write, unless another host has seen it. |
| In chaos, a wait for a lock gave `EDEADLK`. | The product: threads of one process that locked different files counted as one waiter. | [Only a process with one thread counts.](lock-deadlocks-go-undetected.md) |
| `hedges_stay_rare_when_every_drive_is_slow` counted 134 hedges, and allows 60. | The product: handshakes that waited for a core were taken for silent servers and stalled drives. Those are hedged outside the budget, and each hedge began another handshake. | Both limits grow while other handshakes are slow, and a handshake counts as stalled after 1 s, not 0.5 s. |

The cause of the timeout is inferred. It came once more, while another test was writing gigabytes to the same disk, and not in the next 30 runs, in which the audit took 1 to 4 s and no read took over 50 ms.
Beside twelve sequential writers, a direct read of that disk took 13 ms and not 0.3 ms. If the timeout returns, one read has really hung.

The hedges were reproduced with four copies of that test at a nice value of 12, beside twelve busy loops on two cores. In 20 runs it counted up to 61, with a median of about 12.
With the fix it counted at most 10. The cost: for up to 2 s after a slow handshake, a read that the budget cannot hedge may wait 0.5 s for a frozen server, and not 0.15 s.

**Found by.** A run of `make test` on two cores.

**Later runs** failed with no wrong answer, and each time something in the test's own processes was late. Chaos counted mapped calls as hung. The manager's status did not arrive within 3 s.
Three conformance checks reached their limit of 600 s. In the races, a mount went unheard for longer than its lease, and gave `EIO`.

**Cause.** Each node of a lab has its own session, and Linux shares the processors equally between sessions. All of `make test` is one more. That includes the tests' clients, the conformance programs, and the relay
that carries every message of the races. With two runs of chaos beside two other labs, that session got 8% of one core. Its threads waited 60 to 450 ms each time they woke, and the nodes' threads about 10 ms.

That this caused each of those failures is inferred. We starved the races in the same way four times, and no lease ran out. The relay's threads then waited up to 200 ms on average, and the mounts' keep-alive threads under 2 ms.
That thread has its own connections, and shares no queue with reads or writes. It has no raised priority. On one core with 64 busy callers and 12 busy loops it waited 78 ms on average, and kept its lease.

**Fix.** With fewer than eight cores, `scripts/test` runs chaos, the fleet and the races one at a time, after the other tests on labs. Conformance follows, and then the unit tests. No test's limits or workload changed.
The threads of chaos then waited 2 to 13 ms.

**After that fix.** Of two runs with it, the first failed in [a wrong test](two-checks-rejected-correct-runs.md), since replaced, and in pjdfstest because `TMPDIR` was too long for a socket's path.
In the second, on a virtual machine whose other cores were overloaded, only `every_promise_holds_under_random_faults` failed among the tests on labs. Its calls took up to 26 s, and `catena remount` gave up four times.
At each attempt some call of 1 to 6 s was in flight, so the serving process never quiesced within its 10 s. The old process went on serving, and no answer was wrong. That [has since been fixed](slow-calls-starved-an-upgrade.md).
That test then ran twice on two cores that other work shared, and no upgrade was refused. One run passed. In the other, opening and mapping a file took 97 s, and so counted as a hang.
Beside ten busy loops on two cores, such a call took 70 s, of which `open` took 0.1 s. The rest passed in the test's process that holds all of one mount's mappings.
A page fault can hold its address space while it waits for the mount, and each change to that space waits for the fault. The process started a thread for each mapping, one at a time, and each start makes several changes.
It now uses its threads again, and in two such runs the longest waits to map a file were 14 and 22 s.

The next run failed in one test, because [a sweep was not repeated](failed-sweep-kept-a-dead-writers-chunks.md). With that fixed, `make test` passed on two cores in 36 minutes, while the machine's other cores had a load of up to 560.
That is one pass, so it does not show that no rarer failure is left.

The mount no longer assumes that a caller [acts on a truncate's answer](size-raised-before-a-starved-truncate.md) within a second, unless that caller is [hidden](hidden-caller-races-with-a-refusal-or-a-truncate.md),
or that it [hears of a last `close`](busy-host-kept-a-closed-lock.md) within one. No failure had been traced to these.

**Test.** `taskset -c 0,1 make test`. The product's first three have tests, named in their files, and the hedges have `a_slow_handshake_gives_the_others_more_time_but_only_briefly` in `crates/chunk-client/src/liveness.rs`. For the checker, `a_store_that_only_its_own_host_saw_is_lost_if_that_host_is_hit_before_the_sync_ends` in `testing/chaos/src/workloads/overwrite.rs`.
