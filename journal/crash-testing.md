# Crashing mounts under chaos

**Summary.** A mount's serving process can now crash or be upgraded while programs go on using the mount. Chaos used to excuse almost any `EIO` on a
host that a fault had hit, which would have hidden most mistakes in the recovery. So a crash is recorded as a different kind of event, which excuses
only two kinds of error, and an upgrade excuses none. In 591 crashes and 147 upgrades with all workloads, no crash or upgrade gave a reader an error, and no write was lost without a report.
A crash stalled calls for 1.41 s at most, and an upgrade for 0.63 s. The runs found two bugs, and none after their fixes. The tester wrote none of the recovery code.

## What a crash may excuse

A killed, frozen or partitioned host is *hit*: any descriptor that it had open may fail, its locks may go, and its stalls are not counted.
Treating a crash as a short hit was the easy option, but every promise about a crash is among the things that a hit excuses. Instead:

- A crash lasts from the SIGKILL until the process's last thread has exited, typically 15 to 35 ms.
- A call that changes something may give `EIO` if it overlaps that time. A read, `stat`, listing, lock call or plain `open` may not.
- A file may report [dropped writes](../docs/semantics.md#dropped-writes) if it had a write on that host that no sync had covered, or a change in progress.
- Locks must stay held, and the crashed host's stalls count like any other's.

The existing workloads already fail if a write is missing after a successful sync or `close`, so an unreported loss needed no new check. These did:

| Gap | What was added |
|---|---|
| Every call used an absolute path, from the host's namespaces | The `kept` workload, whose readers have a working directory, an open listing and a container |
| When a load from a mapping failed, the recorder used `pread`, and so hid a `SIGBUS` | For a mapping of a file of fixed size, the failure is now recorded |
| A failed write could take effect at any later time | One that failed in a crash must have taken effect when it returns, or never |
| A rename was seldom in progress on a host that could crash | The `moves` workload |
| A lock's holder did no I/O | It reads the file before it unlocks. If the read succeeds, no other host may have held the lock |

## Planted bugs

Each was a temporary change of one or two lines, run with `--faults crash --seconds 15` and only the workloads that should find it.

| Bug | Crashes | What chaos reported |
|---|--:|---|
| The mark of unsynced writes is never saved | 13 | Two stale reads and a lost slice |
| A read in flight fails instead of being repeated | 13 | Six errors in `kept` |
| A creation or a rename in flight is repeated | 12 | Two that did not take effect exactly once |
| The new process does not restore the locks | 11 | Nothing, because meta also moves the locks to the new process |
| The same, and meta does not move the locks | 13 | Two holders at once, on each of the four files |

We first blamed the fourth row on the workload, in which 99% of holds lasted under 30 ms, and added two files whose locks are held for up to 1.5 s.
The history then showed locks that were held across most crashes, and that still excluded other hosts.

## What it found

**An `fsync` in flight gave `EIO`, and the next `close` succeeded.** Both crashes of the first run showed it. The new process refused to repeat an `fsync`, in case the
first attempt had cleared the file's error. But a descriptor that is open when the error is cleared keeps the error, so repeating is safe, and it is now repeated.

**A store that began 20 ms after a crash was dropped, with `EIO`**, once in 355 crashes. The page had been mapped before the crash, and another host changed it too.
The copy that the mount needs to merge such a page had died with the process.

The mount now saves the latest 16 MiB of copies in the recovery table, leaving out requests of more than 32 pages that are not zeros, so that a scan is not slowed.
Saving all 256 MiB would have tripled their memory, since a record of one page takes a block of 8 KiB. **A store to an older page can still be dropped in this way**, with `EIO`.
With `--workloads mappings`, the mounts logged one refused merge in 205 crashes before the change, and none in 205 after it. That is too rare to prove the fix, so a unit test covers it.

## Results

Release build, Linux 7.3. Each run had a virtual machine with eight cores to itself, with the lab in memory. Each row is one run of 70 s and one of 120 s,
or two of each in the first and last rows. The `fsync` bug had been fixed, and the dropped store had not.

    catena-test chaos /dev/shm/chaos --seconds 120 --gibps 0.02 --overlap 1 --faults crash

| Faults | Crashes | Upgrades | Longest call | Violations |
|---|--:|--:|---|---|
| `crash` alone | 222 | 0 | 1.06 s (limit 3 s) | 4 failed calls, all from the one dropped store |
| `crash-in-failover` alone | 33 | 0 | 1.41 s (limit 3 s) | 0 |
| `upgrade` alone | 0 | 80 | 0.63 s (limit 1 s) | 0 |
| Those three, with up to two of `kill`, `pause`, `cut`, `mute`, `split`, `wipe`, `chase`, `outage` and `machine-kill` | 100 | 14 | 15.8 s (no limit) | 0 |

After both fixes, with runs of 120 s, and the seed that had dropped the store among them:

| Faults | Crashes | Upgrades | Longest call | Violations |
|---|--:|--:|---|---|
| `crash` alone | 149 | 0 | 0.60 s | 0 |
| `crash-in-failover` alone | 19 | 0 | 1.19 s | 0 |
| `upgrade` alone | 0 | 47 | 0.34 s | 0 |
| Mixed, as above | 68 | 6 | 10.6 s, for a frozen mount's lease | 0 |

In the mixed runs, each run's longest call that took over 3 s overlapped an outage of all servers, or a killed, frozen or partitioned mount, whose lease lasts ten seconds.
With a development build, on a machine with a load average of twice its cores, calls took up to 2.7 s during upgrades, and up to 2.2 s with no fault.
