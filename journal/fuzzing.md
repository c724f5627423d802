# Fuzzing

**Summary.** A release build aborts on a panic, so one malformed message could stop a leader and then each standby, and
one bad record could keep a server from starting. We wrote eleven libFuzzer targets, which build with the stable
compiler. They share one generator that makes a plausible value of any message type, so inputs reach the state machines
and not only the decoders. Ten minutes for each target, on one core, found six bugs, but nothing that a client can send
caused a crash. A timeout in the FUSE target later exposed a `copy_file_range` that ran for minutes.

**Problem.** Release builds abort on a panic. So one bad message could stop a leader, and then each standby in turn as the client retried; one bad
record could keep a server from ever starting. Our tests of hostile input were random noise, which rarely gets past a message's first byte.

## How

`make fuzz` builds `testing/fuzz` with libFuzzer. `cargo-fuzz` wants a nightly compiler, but only for its sanitizers, so the script passes the coverage flags
itself. There is no AddressSanitizer: the decoders have no `unsafe`.

| Obstacle | Options | Chosen |
|---|---|---|
| Checksums | Seal each input again, which needs a second copy of every format; or switch them off | `checksum` gives zero under `cfg(fuzzing)`. All our formats use that one function |
| Random numbers name nothing | Derive `Arbitrary` on every message; or mutate encoded bytes, where one changed length spoils all that follows | One serde `Deserializer` that makes any type from any bytes. It is told each newtype's name, so an `Epoch` is usually one that meta has just granted. A new message is fuzzed with no new code |
| Bugs need a state | Decode only | Most targets go on: a volume with commits, jobs and failovers, a chain with a joiner, a real drive, real servers in the process |

## Ten minutes each

One core each, niced, on a machine that others kept at a load of 100 to 200. Edges count all the code that ran, libraries too. Each is the target's last run,
and most began with the corpus of an earlier one.

| Target | What it feeds | Inputs | Edges |
|---|---|--:|--:|
| `messages` | Raw bytes to every request, response and layout | 8,139,212 | 6,772 |
| `connections` | Greeting, TLS, purpose, frames and lanes, at all three kinds of server | 128,948 | 23,329 |
| `fuse` | Up to 12 requests to the adapter, over a real client and servers | 37,686 | 25,547 |
| `replica` | Writes, reads and forged peers' messages to a chain | 489,152 | 2,907 |
| `volume` | Five clients' requests to meta, two of them limited | 459,491 | 8,237 |
| `planner` | Heartbeats and orders | 108,891 | 5,361 |
| `manager-records` | Stored records, then a term on them | 1,584,193 | 4,499 |
| `drive` | Identity, log and index records, then reads and writes | 87,355 | 7,128 |
| `store-journal` | The embedded store's journal | 3,134,596 | 425 |
| `meta-log` | Segments and changes, then a rewrite | 2,173,502 | 4,367 |
| `backup` | A backup's file and its parts | 5,341,415 | 3,110 |

## Found

All six came within the first minute of their target. Nothing that a *client* can send crashed anything.

| Input | Effect | Fix | Test |
|---|---|---|---|
| A drive's record with too few checksums | The server aborted at each read of that chunk | A record must agree with itself to decode, and name files that exist. Otherwise the drive is damaged, and is refilled | `a_record_that_contradicts_itself_does_not_decode` |
| A target's record whose server has none | Every manager aborted on taking office | Records are checked against each other first, and the error names the key | `records_that_do_not_fit_together_are_refused` |
| A joiner promoted while a copy was landing, then a write to that chunk | Abort. Our manager waits until it has caught up, so this takes a broken one | The replica reports itself broken | `a_joiner_that_is_promoted_while_a_copy_lands_leaves_and_does_not_crash` |
| A log segment with a counter near 2^64 | It wrapped | Refused as damaged | `a_segment_with_an_impossible_extent_is_damaged` |
| A cookie stated twice with different names | The volume's size went below zero | Replacing an entry takes the old one out | `an_entry_that_comes_back_under_another_name_leaves_no_trace_of_the_first` |
| A vast limit in a volume's usage | The count of free files wrapped | It saturates | `room_beyond_counting_does_not_wrap_around` |

One more alarm was the harness's own: `connections` died without a word, as libFuzzer's `main` does not ignore `SIGPIPE`.

`fuse` timed out twice, and we blamed large copies on a crowded machine. That was wrong. It timed out again, after 57,281 inputs, and the input alone did nothing. Four runs that were stopped at the alarm and shown
to a debugger were all inside one copy, which followed the end of a file that it was itself extending ([the fix](bugs-found.md)). With no cap on copies, `scripts/fuzz fuse` has since passed its ten minutes twice
(22,000 and 19,414 inputs, 27,559 edges). Its first version also ran only 17,344 tiny inputs, so arguments now follow each opcode's shape.

## Added later

A review found holes behind requests that no target made. Inputs may now have 4,096 bytes, and these are generated too:

| Target | Now also makes |
|---|---|
| `volume` | Guests' raw requests and takeovers; links, renames and restores that meet each other; deep trees; schedules that run again; snapshots that take several steps; syncs, resumed writes and garbage collection |
| `messages` | Edits of a leader's signature of a log position |
| `connections` | A server's read of stored bytes, limited credentials, three connections at once, a sender that pauses, and large or deeply nested frames |
| `fuse` | Permits, and well-formed `ioctl`s about snapshots; `syncfs`; a caller that can be inspected |

CI builds the targets, and replays the failed inputs that were kept, in `testing/fuzz/failed`. The six above were not kept, so CI has only their unit tests.
With these additions, all eleven targets passed four minutes each on a loaded machine.

## Left out

- Whether a request is allowed, or holds others up. A target notices only a panic, a hang or exhausted memory.
- Whatever depends on the kernel's caches or on the caller's system call, since `fuse` has no kernel.
- The pages of the index and of the embedded store, which are redb's. A forged page with a true checksum can panic it: see [the chunk index](chunk-index.md).
- A volume's log whose changes decode, but make no sense together, such as an entry that leads to no inode. It loads, and [only a unit test covers what the leader does then](bugs/senseless-log-stops-each-meta-leader.md).
- Overflow in the manager and the drive, which only servers' own numbers reach. It wraps there, as in a release build; everywhere else it is a finding.
- A client that is answered by a hostile server. Responses are decoded, but not acted on.
