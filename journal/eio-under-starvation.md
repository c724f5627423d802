# The `EIO` under a dying meta leader

**Summary.** A test that kills and freezes the metadata leader [failed once](lab.md) on two overloaded cores: one write
and one append returned `EIO`. We listed every path to that error, and injected faults to reproduce it. Only one fault
did: stopping one client's lease-renewing thread for 12 or 14 s, while the other two clients ran, gave exactly those two
errors in both runs. That is the promised behaviour for a host that is silent past its lease while other hosts want its
files. The failed run kept no client log, so this is the only cause that fits, not a proof. The code and the test are
unchanged.

The test is `the_meta_leader_dying_or_freezing_causes_no_error_no_stale_answer_and_no_repeat`.

## Every way in which those calls can give `EIO`

The test's appends wait until they are durable, and its overwrites lie inside the file.

| Path | Verdict |
|---|---|
| Meta takes the leases of a lapsed session, and the client learns of it when it rejoins | **Fits.** Client 0 has both files open for writing, so both its write and its append fail. Client 1 only reads the overwritten file |
| The session has expired | Needs an hour of silence. A new leader cannot have forgotten a session, since a join is answered only once it is durable |
| A new leader rejects the write lease of a client that has not lapsed | A grant is durable before it is sent, and a client stops using a lease before it builds the release. A late release carries an older serial than the claim, and is ignored |
| An acknowledged append is overtaken after a failover | Only for appends that return early, which this test does not make. It also needs a lapse |
| An owner's commit is refused, or its chunk is fenced | Needs a lapse. A deposed leader's fence is older than any later grant, and meta starts a repair only once the writers' removal is durable |
| A shared write is fenced, or its lease recalled | The write is repeated under a new lease |
| Meta's append finds its chunk missing or corrupt | It would fail the append alone. Timeouts and fences are retried |
| A call to meta or to a chain times out | Both are retried for ever |
| A chunk has forgotten its writers | Needs over 256 of them; the test has one |

Meta takes a lapsed client's write lease only on behalf of another host: one that reads, writes, truncates or removes the file, asks for its exact size, or goes on using a file that the two shared.

## Experiments

Each ran the unchanged test, and injected its fault within two seconds of a meta leader's election. Processes were stopped with SIGSTOP, and single threads with `ptrace`.

| Fault | Runs | Sessions that lapsed | Result |
|---|---|---|---|
| Client 0's session thread stopped for 12 or 14 s | 2 | 1 | **One write and one append give `EIO`**, both times |
| The same for 7 s | 1 | 0 | Passes |
| Client 1's session thread stopped for 12 s | 1 | 1 | Passes |
| All three clients stopped for 12 s | 8 | 3 | Passes |
| All three clients stopped for 7 s | 1 | 0 | Passes |
| The meta leader, all of etcd, all storage servers or all managers stopped for 15 s | 1 each | 0 | Passes |
| The meta leader running for 1 ms in every 500 or 900, for 25 s, on two cores | 2 | 0 | Passes |

Nine more runs gave no verdict: we ended them at our own time limit, with the test's output still captured. Six of those shared two cores; in the four of them that starved meta, no session lapsed.

We had guessed that stopping all three clients would reproduce the failure, since they share one process. It does not, probably because they rejoin within milliseconds of each other, before any of them asks for a file.
One client has to fall behind the others. We had also suspected that a client could spend its lease waiting on the frozen leader, but it gives up on a silent server after 1.25 s.
The one step of 61 s in the failed run remains unexplained.

`a_host_that_sleeps_through_its_lease_and_a_new_meta_leader_only_stalls_if_nobody_wants_its_files` now covers the other half of the promise, for an owned file, a shared one and a shared log.
