# Steady CI

**Summary.** CI could refuse a good commit by chance, and pass a bad one in silence. Four jobs drew a new seed in every run, and 15 tests of upgrades and the random operator never ran.
Now a hash of the source code gives the seed, the seeds that have failed are replayed, but for six that still fail, and a skip that is not listed fails CI. The previous release is built from the Git history.
Each suite starts when its own builds end, and neither a failed build nor a lint hides another suite's results.

## Seeds

| Option | Why it was or was not chosen |
|---|---|
| A new seed in each run, as before | A run on the developer's machine says little about CI's. [Long campaigns](chaos.md) are the place for new faults |
| One fixed seed | Every commit would meet the same faults for ever |
| The commit's hash | A change to a document, or a rebase, would draw new faults |
| **A hash of the product's and the harnesses' source files** | Chosen (`scripts/pool/seeds.py`). Documents, recorded costs and other tests do not change it |

The pool passes the seed to chaos, the races, `proptest` and the regression tests. Python reseeds `random` from the system after each `fork`, so `in_process` seeds its child from the parent.
The regression tests that already had fixed seeds keep them. `catena-test` without `--seed` still draws a new one, so long campaigns explore.

A seed fixes the faults, but not their timing, so it makes a failure likelier to repeat, and no more. A few Rust tests still pick offsets and identifiers at random. None draws a fault that way.

`testing/failed-seeds.tsv` lists the seeds that the journal names as having failed. Two have no other account. With 527727 the races on plain FUSE mounts once reported a hung call, and with 9100185757 the simulator reported a stall of 3.04 s.
The seeds of the [outside checks](outside-checks.md) are not listed, because those programs are not in the repository.

## Skips

The pool printed `ok` for a skipped test. It now reads the reason from pytest's summary, or from the line `skipped: REASON` that a Rust test prints, and CI fails unless `scripts/pool/skips.tsv` has it.
Elsewhere a skip is only printed, since a developer without root must skip more. A listed skip that does not occur is no failure, so the list holds on several kernels.

## The previous release

`scripts/build-previous-release` unpacks the released commit with `git archive`, and builds it with optimisation level `s`. A stored binary would be large, and would hold for one architecture.
`test_upgrade_under_load.py` upgrades ten nodes, rolls them back, upgrades them again and finalises, beside eight loads that may get no error.

## Builds and lints

All suites used to wait for all six builds, which shared every core, and any failure or warning stopped the run before its first test.
Now a build is a job with cores of its own, so that a test never shares a core with a compiler. The builds divide the machine between them.

Lints still run inside the build of the tests, which [saves a second pass](test-time.md), but only warn. Cargo repeats a finished build's warnings, so the job `rust lints` runs the build again, and fails on any.
A dead function, a broken link in the documentation and two of clippy's lints, each planted in a small crate, left the build passing and failed that job.
We first meant to build again without lints after a failure. Cargo would then have taken those crates for finished, and the next run would have hidden the lint.

## The safeguard that tests switch off

Sixty regression cases froze every storage server, and had meta [commit without its witnesses](named-witnesses.md). That a case passes without the flag proves little, because a call that waits for meta may no longer provoke the bug.
So we built a meta that logs each commit which only the flag lets through, and ran all sixty, and then those with no such commit again. 37 cases never had one, and lost the flag.
That test was too weak: in the first full run, one of them waited for a commit that a different timing had brought about. So ten cases that need an answer during the freeze have the flag again, and 27 run with production's settings.

| Cases that keep the flag | Why |
|---|---|
| Four in `test_mount_hangs.py` that kill a mount during a raise, and one in `test_mapped_stores.py` about a truncate and a `stat` | Another host's truncate must commit while a page read is stalled |
| Four in `test_stale_kernel_state.py`, and two in `test_stalled_calls.py` | A slice or an append must be ordered, or its size published, while the drives are away |
| Four in `test_write_guarantees.py`, one in `test_paused_mappers.py`, and two in `test_mapped_stores.py` about a held write-back | Meta commits while the write is stalled, for a new session, a recall or a write-back, and the test is about what follows |
| Two in `test_client_stalls.py` | They separate the wait for a chain from the wait for witnesses. A third case runs without the flag |
| Three in `test_mount_hangs.py` about other files' calls, and those ten | They had no such commit, but they need an answer during the freeze, which one commit in the background would hold up |

Cutting the mounts off from the servers is no substitute for a freeze, because meta then relays their reads and writes. Meta's relay and its calls to witnesses use the same port, so a packet filter cannot stop only the first.

## Costs

Costs were recorded only by a run with a special flag, so 84 of 120 regression files had none. Their tests started last, with two cores each.
Every run now prints each job's time and use of its cores, and `scripts/record-costs` reads any log.

The first full run took 1,716 s on 32 cores, so **the aim of 25 minutes is missed**. Its jobs reserved 54,000 core-seconds: 27,600 for the regression tests, 11,200 for builds, 7,800 for the Rust tests and 3,500 for the old seeds.
We had expected the missing rows to explain most of the time, and they do not. Giving one core to each test that mostly waits would save about 70 s. So `costs.tsv` has that run's times, and the cores that its tests had, with which they are known to pass.
The builds used two thirds of their cores, so each now has fewer. That gain has not been measured. The next steps are the tests under 8 s, which reserve 7,300 core-seconds, and the fuzzers' build, which takes 2,100.

## What the first full run found

19 of 2,952 jobs failed.

| Jobs | Cause |
|--:|---|
| 6 | Tests that expected a dead host's deleted files to be freed at once. They are now [kept](silent-hosts.md) |
| 2 | A test of stores that cannot be merged, on both kinds of mount. Another host's `fsync` now reports dropped stores too |
| 2 | Loads and a punch beside two hosts that change a file's end got `SIGBUS` or `EIO`, after the changes for [seen sizes](seen-sizes.md) |
| 1 | A field was added to a recovery record, and not to the test of its layout |
| 1 | Two public comments linked to private items |
| 1 | A test had lost the flag that skips silent witnesses, and needed it: see above |
| 6 | Old seeds of the races, with faults that CI had never run |

Those six are in `testing/open-seeds.tsv`, and **CI does not run them**.

| Seeds | What they showed |
|---|---|
| 719889 | A punch gave `EIO` with no fault. This was a new bug, of the same changes as the third row above |
| 10168, 628793 | After a crash an unlock gave `EIO`, as the contract says. [The checker did not allow that](bugs/races-took-documented-errors-for-violations.md) |
| 60109, 596849 | The harness had lost a lock in one round, so its `mkdir` for another gave `EIO`, as the contract says. The same file covers that |
| 837987 | [A remount gave up](bugs/host-that-keeps-failing-holds-up-calls.md) while meta failed over ten times in 35 s |

## The regression tests on overloaded cores

After those fixes, all 1,471 regression cases ran once on a debug build, 44 at a time beside the Rust tests, at a load of about 300.
One failed: in `test_a_write_whose_last_part_finds_the_kernels_queue_full_is_whole`, the asynchronous write gave `EINTR`. That is not traced. Nine more runs under that load, meant to show the cause, passed.

## The second full run

Chaos with seed 185712 failed. A frozen host dropped a store, and the next `msync` on each of three other hosts gave `EIO`. That is [the new rule](bugs/directory-rename-ignores-losses.md): dropped stores are reported as dropped writes are.
The check still had the old rule. Allowing each descriptor one such report for each store that a lost host had failed made that history pass, but for a stall that CI ignores.
A second reading showed that this excused every later error, because the workload opens the file again after each. The check now counts reports for each host. The history was gone by then, so only a unit test covers that. A third reading showed that an unused allowance never expired. It now ends with the first `msync` after the loss is on record.

## The third full run

`test_a_mount_can_be_upgraded_while_it_opens_files_that_another_host_extends` failed: a remount gave up after 40 s. It had taken 62 s in the first run, and takes 4 s on 0.3.0, so it was a regression that passed by luck.
An `open` now asked the kernel for its remembered size. That sends the mount a request, which a handover does not receive, so some `open` was always in flight.
Our first fix did not ask during a handover. That could give a needless `EAGAIN`, and left a size unverified, so we took it out.
A handover now leaves its gate ajar while an own call is under way. The opens that arrive meanwhile are suspended, since each could make another.

## Failures that came and went

| Test | Cause | Change |
|---|---|---|
| `blocks_without_hashes_are_all_read_before_finalising` | [Finalising gave up too soon](bugs/finalising-gave-up-before-the-drives-knew.md) | It pauses between its readings |
| `a_hole_is_zeros_but_a_missing_chunk_is_an_error` | By reading: a lone write is hedged after 750 ms, so its chunk lay on two chains, and the test counted two | It and four other tests count each chunk once, or delete all its copies |
| `test_random_operator.py`, seed 2 | In 1 of 40 runs, with four to six labs for each core, `fsck` listed a file that could be read. The test took every finding for damage, even an orphaned chunk, which a killed write leaves. That this was the finding is inferred | It leaves out orphaned chunks, and prints the findings |
| `test_full_chains.py`, with `ENOSPC` | Not reproduced in 120 runs under load, nor in 32 with a stuttering node. By reading: the search for another chain ended after 2 s, however few rounds a busy machine had fitted in, and half of that lab's 64 chains are full | The search makes seven rounds at least, as it does on an idle machine |
| A timeout of meta's unit tests | Not traced. They use no clock and never sleep, so they were probably only slow | None |

## The runner is in no session

This section describes commit `900dbf0b`.

A tree that had passed all its 3,194 jobs from a terminal then failed in CI, which kept no output. So we looked for what differs between the two.
`getsid` gives 0 in CI, and we first took that for a PID namespace. It is none: one test fails in any nested namespace, because FUSE then has no asynchronous reads, and it had passed in CI.
The runner descends from the first process, and so is in Linux's default *autogroup*. That changes the scheduling:

| The tests are started | A test's threads, on a core that they share with a lab's node |
|---|---|
| From a terminal | All jobs together weigh as much as one node, and that weight is spread over all 32 cores |
| By the runner | Each thread weighs as much as a whole node |

Every timed test was written, and repeated under load, in the first condition. `.ci/run` now starts a session, so that both are the same. That this caused the failure is not shown.

## A stalled disk

While eight suites ran at once beside compilers, the shared disk stalled for seconds, and several tests failed that pass on a quiet machine.
A write that takes 750 ms is hedged, so a test that counts, deletes or corrupts a chunk finds two copies. Six such tests now handle every copy. The other users of `Lab.flip_bit` still corrupt only the first.
Labs on a drive in memory would end those failures. We did not move them, because that changes the timing of every fault test, and would hide real faults:
meta waits only 1.5 s for a deletion's space to show, and so refused a `create` on a full cluster during one stall.

## Four tests that were wrong

Each failed now and then on a busy machine.

| Test | What was wrong | Now |
|---|---|---|
| Those that use `flip_bit` | A write that stalls for 0.8 s leaves three copies on a drive, and only the first was corrupted | Every copy is |
| `test_random_restores.py` | Its model lacked a rule: if a backup catches an unsynced append, the first sync after the restore gives `EIO` | It syncs the log after each restore, allows that error once, and requires the next sync to succeed |
| Two tests of lost locks | The mount can drop a page between a store's fault and its instruction, which then rightly gets `SIGBUS`. That order is inferred, and was not forced | That store may be refused, and the sync must still fail |
| `test_mount_hangs.py` | It closed a file while write-backs were still arriving, and so raced with them | It waits for them, and no longer covers that overlap |

The tests that take under 8 s used to start last, so a failure among them showed after 25 minutes. They now follow those of a minute or more.

## The first full run of 0.5.0's fixes

It took 2,193 s: 3,108 jobs passed, and 7 failed.

| Failure | Cause | Change |
|---|---|---|
| The fuzzers' build, and so their suite | They are outside the workspace, and lacked a new field | Added |
| Python's lints | A long line | Shortened |
| Two tests in `promises/frozen.rs` | A writer's `close` now reports what its `fsync` would, and these expected success | They expect `EIO` |
| A directory's rename over an abandoned chain | One fix made it fail once, and another for as long as the file lacks bytes | The test expects the second |
| `test_drops_that_wait_for_the_cluster_use_no_processor` | Fewer than 32 drops were waiting, in 7 of 45 runs beside busy loops. They did not wait for the cluster at all: each write-back was answered after an attempt to keep its pages, of 2 s at most. On a busy machine the first drops ended before the pool had grown for the last. An early write-back was a wrong guess | A stalled read fills the kernel's queue, so all 32 wait until the cut ends |

Three of the seven were tests that one change had outdated, in suites that had not been run with it.

## The first full run of the work on speed

`f9f41cf6` had 3,219 passes and 4 failures.

- Two were caused by that day's fixes: [the package's `open`](bugs/package-opened-an-unreadable-file.md), and [an `msync` after another mapper's death](bugs/directory-rename-ignores-losses.md). The product was changed, and not the tests.
- One was [a race in the lab](bugs/lab-overwrote-a-mounts-process-id.md).
- One is [an older refusal of an append](bugs/append-is-refused-after-crashes-in-a-partition.md), whose test is now expected to fail sometimes.

The random fault test had a false alarm. On an overloaded debug build, a reader listed a snapshot's directory, and the snapshot was then deleted and taken again under the same name.
The reader's `open` of a listed file rightly gave `ENOENT`, which the check reported. It now takes that answer for a fact about the new snapshot, which must agree with the tree's history, and with every listing and `open` in that snapshot.

`6e635d91` had 3,225 passes and 1 failure: the test of a fenced write that only the trusted copy had staged, after a power cut. The cut took the drives' record of the fence's commit.
The manager preserved both returning copies, and rightly listed the chain under `possibly_diverged`, but the test waited for it under `rolled_back`. That case now accepts either.
It passed 30 runs beside busy loops, none of which met that order. With the servers frozen just before the cut, 3 of 30 more runs met it, and all 30 passed.

## One test's stall held up the end of all others

Eight runs of one test stood still together for 90 s after their last step, and one failed with "some of the test's processes cannot be killed".
The sandbox found its children by reading `stat` of every process on the machine. That read waits while its process is in `execve`, and an `execve` closes files, so it can hang on another test's mount. This is from reading the kernel: the process that blocked was not caught.
The sandbox now reads only its own threads' lists of children.

## A hang that left no logs

CI kept only that `test_a_file_in_doubt_can_be_replaced_or_deleted` had not ended. Reading found [a change of witnesses that never ended](bugs/change-of-witnesses-never-ended.md), at the times at which that test kills its servers.
Our first guess was the set-up's endless search for a file on each chain.

A failure's first lines now give the test's line, and the kernel's function in which a hung call waits. A test whose only thread waited for a mount used to print no stack at all, since it could not take the signal.
Each job also has a mount namespace of its own, since [one lab's pause stopped other labs' servers](bugs/tracer-outlived-its-pause.md).

Not traced: `test_an_overwrite_that_outlasts_its_lease_changes_the_files_times` gave `EIO` in both of two runs on a disk whose writes took seconds. It passed on a quiet disk, and in memory.

## What repeating the regression tests showed

We ran about 3,200 of them on a shared, overloaded machine. Nearly all failures fell in a few stalls of the whole machine, from its disk or from labs with thousands of threads. We matched those to the stalls by their times, and did not trace each. One was a fault of a test: its set-up needed a chunk on a given server, which a host may be avoiding.
Repeating one suspect test beside busy loops found more than that sweep did. [A test that had failed once in CI](bugs/meta-ignored-a-mapper-while-finalising.md) failed 39 of 60 runs.

A full run needs about 45 GB of free disk. Five chaos labs of 4 to 6 GB each run at once, and a failed one is kept, so a run that began with 29 GB failed from then on.

These have not been traced:

- A new drive took 47 s to open, on tmpfs, while its server's other threads ran. Another lab's pause may have held that thread.
- `slices_stop_at_the_quota_and_none_that_was_accepted_is_lost` accepted 41 chunks under a quota of 40, in a run that was starved for 52 s. It passed the next 20.
- `test_an_overwrite_that_outlasts_its_lease_changes_the_files_times` gave `EIO` twice on a stalled disk.
- `test_a_process_whose_mappings_cannot_be_read_is_paused_too` failed three times beside other tests, and passed alone.
- Chaos with seed 884213 reported 77 violations in a lab whose drives had probably filled. Its history was not kept.

## Chaos called the loss of an unfinished write a stale read

A full run failed with seed 1. A host began a plain write 93 ms after chaos had begun to kill everything. Another thread of that host read its bytes, and the mount was killed before the write returned. After the restart, the file had the previous write.
The checker already lets a lost host's unsynced write vanish if no other host has seen it, but only once that write has returned, or if just the serving process crashed. A write that never returns is promised no more than that. Other hosts had the file open for writing, so this one would have been durable had it returned. We took it to be still in its host's buffer, because no other host was writing, and both of its chunks went back together.
Such a write may now vanish too. One with `O_SYNC` or `O_DSYNC` still may not, nor one that another host has seen.

## A kill that left no proof of a commit

A full run waited in vain for a chain to count as having lost writes. The test had killed two drives 0.1 s after a fence, and drives record commits lazily, so both showed it only as staged. The manager kept their copies all the same.
The test now accepts either reason for keeping them, as it already did after a power cut.

## Chaos on the debug build

With the debug build on three or four shared cores, chaos failed in 5 of about 20 runs. The release build then passed 14 of 14, seven each before and after that day's fixes, with one of the failing seeds and with only upgrades, crashes and kills.

- Two appends gave `EINTR` after three crashes in a row, [a known issue](bugs/append-is-refused-after-crashes-in-a-partition.md). In one, by reading, the successor had inflated the size because the log's writer was dead.
- Two upgrades were refused because calls took seconds, and never all ended at once. The mounts served on.
- One supervisor [took 16 s to see a crash](bugs/some-hangs-were-never-traced.md).
