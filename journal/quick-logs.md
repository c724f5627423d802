# Quick logs

**Summary.** In the last release, every small write to a log that another host had open waited for the drives. Now such a write returns once two machines have it,
or at once if the other hosts only read. Small writes are durable within half a second by themselves, and a file that is reopened for each record closes in one step.
`fsync` and `close` promise what they did. [Semantics](../docs/semantics.md#data) has the contract.

## Beside other writers

The wait was there so that [one writer's death leaves the others no loss to report](bugs/appenders-sync-hid-lost-appends.md). That needs a second copy, not a drive.

| Option | Cost for each record | Verdict |
|---|---|---|
| Wait for the batch to be durable | The drives, and meta's save | The last release |
| Stream records to the standby meta servers | A second round trip, and a new protocol | Rejected: it only helps if two machines die at once |
| The writer and the leader both keep it | One round trip | Chosen. Writers already [hand their records to a new leader](ordered-appends.md) |

- A writer on the leader's machine would make only one copy, so it still waits. The leader tells by whether the writer's address is one of its own. A boot ID would make a whole lab one machine, and leave the quick path untested.
  A container with an address of its own on that machine is not recognised. Its loss is still reported.
- A new leader must know whether a missing writer took records with it. Meta saves that once for each session, not for each file or record, and withdraws it when the session falls silent.
- `program > log` writes at an offset, so its record must not move. It returns early only behind what is durable, or behind its own writer's other such writes.

## Beside a reader

| Option | Verdict |
|---|---|
| Pass ownership back and forth | The last release: a sync for every look that the reader takes |
| Order each record at meta | A round trip for each: 2,000-2,900 a second, where a lone writer made 13,000-14,000 |
| An *append lease*: the next place in the backlog, for one record that the writer gathers | Chosen. Any call that needs the file's end recalls it, and readers keep their leases |

## One interest

Hosts reported their writing and their appending descriptors in two protocols. They now send one `Interest`, and `Policy::beside` derives what the others may buffer.
Meta still takes the last release's separate report. Following a file is still reported by itself.

## Durable within half a second

The first attempt was an ordinary sync after 100 ms. But a sync holds new writes back until the chains answer, so on a full link it would stall a job at every line.
The owner now commits the file as it was when its sends began, and goes on buffering. A busy log costs meta up to eight calls a second.

If nothing had been written meanwhile, that commit at first also told meta that the owner had no more to lose. The next write then had to ask meta, and hung a test in which meta is down.
The owner now says so only after 1.5 s. A host that dies sooner after its last line is reported to have lost writes, although it has not.

## Open, append, close

A close wrote to the chain, and then waited for meta to save the size. After four such closes in a row, the host stays the owner for a second and *proposes* to extend the last chunk, so the chain's answer is enough.
If the host dies, the repair goes by the chunk's length. Leaving the size to the chain for every file was rejected, because backups and reports of loss need it in meta.

The simulator found that a restore took later appends for proposed ones, which is fixed. It also found [an older bug](bugs/copy-in-flight-escaped-a-doubt.md).

## Measurements

Release builds, two mounts and three servers on three cores of a very busy machine. Each figure is one run, so only large ratios mean anything: the lone writer's figures vary by half from run to run.
Pairs are `O_APPEND`, then plain writes at the end.

| Case | Last release | Now | Owed to |
|---|---|---|---|
| One writer alone, records a second | 15,900 and 18,500 | 9,400 and 12,200 | Unclear: another pair of runs gave 11,900 and 10,800 against 14,100 and 13,200 |
| Beside an idle writer | 66 and 58 | 1,240 and 2,210 | Two copies |
| Beside `tail -f` | 56 and 34 | 8,960 and 9,800 | The append lease, with the readers' inflated size. Without that, 54 and 67 |
| Open, append and close | 27 ms | 9.6 ms | Lingering and proposals |
| A step of 100 ms with 30 of those | 740 ms | 308 ms | The same |

The step misses its target of 130 ms on this machine. In the fleet harness, 200 clients appended 2,000 records a second, and 30 tailers saw each within 343 ms.

## Tests

The file simulator's workloads, with the new `lone-log`, catch five planted bugs in these rules, and meta's tests two more (`types/src/sabotage.rs`).
`test_quick_logs.py` checks them on mounts. `catena-test fleet-log` has a fleet append to one log and tail it.
