# The last check

**Summary.** A tester who had written none of the system checked commits `511f423` and `d247b10` against the documented
promises, on one machine and on eight VMs with power cuts. The standard fault campaigns made over 13 million calls on
one machine with no violation. The VMs and the tester's own scripts found two wrong answers: half of a write survived
the death of its host, and an asynchronous append overwrote two of 175,685 records. Both were fixed and tested again.
One read stalled for 3.13 s where 3 s is promised, and that miss stands. The title dates from those commits, and many
entries describe later changes.

A tester who had written none of the system listed the promises from the documents, asked which of them chaos and races could not see, and wrote probes for those. Then all were run on the frozen code,
`511f423`, and again after the fix that this led to, `d247b10`. The one machine was shared with other work, at loads of up to 460 on 32 cores.

    catena-test chaos DIR --python PYTHON --keep-going --seconds N --seed S [--overlap 1]
    catena-test races DIR --faults reset,meta,manager,storage,expiry --keep-going --seconds N --seed S [--large]

| Commit | Campaign | Seeds | Faults | Calls | Violations |
|---|---|---|--:|--:|---|
| `511f423` | Chaos, 600 and 480 s, each with and without `--overlap 1` | 104101, 104102, 104201, 104301 | 293 | 8,902,498 | 0 |
| `511f423` | Races, 300 s, and 150 s large | 104103, 104105 | 294 | 352,464 | 0 |
| `d247b10` | Chaos, 480 s, with and without | 105101, 105102 | 129 | 4,101,118 | 0 |
| `d247b10` | Races, 240 s, and 120 s large | 105103, 105105 | 246 | 304,405 | 0 |

## Separate machines

The eight VMs and the first two plans are [as before](separate-machines.md#every-promise-checked-from-outside). The third cuts the power five times, four of them to every server, and empties each `--run-dir` as a reboot would.

| Commit | Plan | Calls | Longest call | Violations |
|---|---|--:|--:|---|
| `511f423` | One at a time | 721,208 | 2.75 s | 0 |
| `511f423` | Everything | 732,162 | 15.7 s | **[Half of a write](write-behind.md#a-write-across-the-end) survived its killed host**; and two stalls, below |
| `511f423` | Reboots | 443,782 | 22.1 s | 0 |
| `d247b10` | Everything | 629,523 | 15.8 s | 0 |
| `d247b10` | One at a time | 673,583 | **3.13 s** | **That stall** |

The two stalls were the plan's fault. It cut every server's power while the witnesses were still setting up, when they expect no faults. At `d247b10` the same plans began once they were recording.

The 3.13 s is a true miss, and was not run again. It was a read at the end of a log that six writers were appending to, when a machine with a storage server and the managers' leader lost power.
[The same kind of read](one-machine.md) has taken 3.3 s before.

## Probes

Each logged what it asked and was told, through mounts, and checked the log afterwards. They were scripts for the occasion, and are not kept. The two bugs have tests of their own.

| Probe | Faults | Outcome |
|---|---|---|
| Small new files: closed, or closed through a duplicate and held; then rewritten, truncated, renamed or read elsewhere | The host killed, frozen or cut off just after a `close`, alone or with meta, a server, a drive or everything. On VMs, amid the reboots | 19,359 files through 121 losses of their host, 4,088 of them at `d247b10`: all right |
| `RWF_APPEND` by `pwritev2`, `io_submit` and four kinds of ring request, on three mounts | Servers and leaders, one at a time | **[Two records overwritten](unmarked-appends.md#a-wrong-proof)** of 175,685. Since the fix, none of 349,848; and beside threads in `stat`, none of 2.2 million, of which 8 got `EAGAIN` |
| Four processes make the same rename; writes of 1 to 16 MiB from a buffer that is scribbled on at once; 180 reads of up to 16 MiB together, a third of them killed | The same | At the two commits, 4,831 races, 1,705 writes and 6,240 reads: all right |
| Writes across the end of a file, with and without syncs | The host killed, alone or with meta or a server | **10 of 36 files torn** at `511f423`; none of 492 at `d247b10` |
| One holder returns: current or restored in place, with its tally or without | Every server killed | Only the current one with its tally served alone, and nothing was stale. Seven cases, before `d247b10` |
| A witness, while three servers restart and are left until their chains turn | A fault within 1.2 s of the first turn, 21 times | 906,655 calls, before `d247b10`: all right |

Two probes failed by their own mistakes. One took a drive that had been recognised as an old copy for a second holder; the calls rightly waited for the third. The other waited for a reader before it restarted the only meta server.

## A test that had become weaker

The simulator gained an operator, who trusted whatever the planner called unproven. A planner that wrongly ignored a witness would thus have been rescued. Now a chain whose witness is back gets no help, and 60,000 seeds pass.
Trying it with no operator at all, where no drive had been destroyed, stuck 20 seeds of 10,000. In the three that we traced, a chain was down to one copy when the power failed. [The guide](../docs/recovery.md#when-chains-wait-after-a-power-cut) had not mentioned that case.
