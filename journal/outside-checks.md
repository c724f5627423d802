# The outside check, up to 01a14f72

**Summary.** These are the runs of [the outside check](../testing/promises.md#the-outside-check) while the bugs of `ad02260` were being fixed.
The promises that it found broken fell from 25 to between 8 and 18, depending on the machine's load.

| Commit | Seed | Calls | Faults | Promises that held | Broken | Not exercised |
|---|--:|--:|--:|--:|--:|--:|
| `ad02260`, before the [bug fixes](bugs/README.md) | 7311 | 677,013 | 126 | 61 | 25 | 30 |
| `56687981`, with most of them | 58211 | 434,237 | 119 | 64 | 21 | 31 |
| `fd4992b3` | 77403 | 462,237 | 126 | 72 | 13 | 31 |
| `96dcf591` | 31957 | 504,267 | 125 | 77 | 8 | 31 |
| `577f5bc7` | 64849 | 415,631 | 113 | 76 | 9 | 31 |
| `2ac1d08a` | 20563 | 448,489 | 118 | 73 | 12 | 31 |
| `bd489013` | 83219 | 413,765 | 114 | 77 | 8 | 31 |
| `3f55e4f3` | 46507 | 365,488 | 109 | 76 | 9 | 31 |
| `6930b604`, in two parts | 71593 | 382,173 | 132 | 75 | 10 | 31 |
| `56c3c43b` | 28711 | 325,554 | 111 | 75 | 10 | 31 |
| `56c3c43b` | 95317 | 379,322 | 120 | 76 | 9 | 31 |
| `5f9477e6`, which adds one fix to meta | 60443 | 387,924 | 110 | 74 | 11 | 31 |
| `d38d1700` | 37879 | 383,202 | 113 | 76 | 9 | 31 |
| `f01214c2` | 52631 | 398,716 | 117 | 77 | 8 | 31 |
| `e36188b7` | 68227 | 317,473 | 103 | 74 | 11 | 31 |
| `4aeae473` | 41957 | 275,790 | 100 | 67 | 18 | 31 |

One breach can break many promises. No run after the fixes lost synced data, or gave `read` stale or mixed bytes.
These were all the breaches of the runs with seeds 28711, 95317 and 60443, which shared their machine with other tests. The next two runs had no other kind, but one had a stall of 5.9 s, and the other one of 16.1 s behind a frozen host, where 13 s is promised.
The run with seed 68227, on an overloaded machine, had stalls of up to 5.1 s, and found [one new bug](bugs/hidden-append-took-effect-after-eintr.md), which is fixed.
In the last run, also on an overloaded machine, a write to a mapped file stalled for 11.6 s while another host's mount kept crashing. And [a healthy host's `fsync` gave `EIO`](bugs/healthy-host-hears-of-another-hosts-loss.md) after an appender had crashed, which alone breaks eight promises.

| Breach | Times in each run | Cause |
|---|--:|---|
| A valid write or `ftruncate` failed with `EINTR` or `EOPNOTSUPP`. | 2,542, 3,426, 3,278 | [Known issue](bugs/valid-calls-fail-with-no-fault.md) |
| A mapping, `sendfile` or `splice` mixed two writes to one chunk. | 141, 140, 141 | [Known issue](bugs/sendfile-mixes-two-writes.md) |
| During a fault, a call took up to 3.8 s where 3 s is promised, or up to 3.1 s in a mount's upgrade, where 1 s is. | 3, 3, 1 | [Known issue](bugs/some-stalls-exceed-their-targets.md) |
| A `splice` returned bytes past the end of a file that another host had just shortened. | 0, 0, 1 | [Known issue](bugs/sendfile-gives-zeros-past-the-end.md) |
| An `RWF_NOAPPEND` write through io_uring was appended. | 0, 0, 1 | [Known issue](bugs/noappend-write-is-appended.md) |
| A healthy host's sync gave `EIO`, after an appending host had died together with meta. | 0, 0, 1 | [Known issue](bugs/healthy-host-hears-of-another-hosts-loss.md) |
| After a power cut, a chain's only surviving member served nothing without an operator. | 1, 1, 1 | Intended: [it cannot prove that it is current](../docs/recovery.md#when-chains-wait-after-a-power-cut) |
| A rename gave `ENOENT`, where the check expects `EIO`. | 1, 1, 1 | The check assumes that an earlier rename succeeds, which now [reports the lost writes](bugs/sync-ignores-other-hosts-writes.md) |

A later run, with seed 62999, made 387,308 calls under 107 faults. 78 promises held, 6 were broken and 32 were not exercised.

Earlier runs, on more heavily overloaded machines, had stalls of up to 20 s.
