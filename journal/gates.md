# Bringing in unreleased work behind shut gates

**Summary.** Commit `3c45cc8b` holds work that was never released, and it conflicts with release 0.3.0 in 192 files. We merged the crates below the client and meta, and will port the rest feature by feature.
Each feature that lacks a half or a test, or that is only for speed, stays behind a *gate*: a constant that is false in every build that ships. A test can open one for its own thread.
Nine gates were shut. [`gates.rs`](../crates/types/src/gates.rs) says what each that remains gains, and when to open it.

## The options

| Option | Why not |
|---|---|
| One merge of everything | 464 conflicts, and the mount has two rival designs. It would also bring in that commit's known wrong answers |
| Give the features level 7, and nothing more | A new cluster starts at that level, so it would use half of a protocol at once |
| Give them a level that no cluster reaches | The tests of the planner and the simulator reach a level only by finalising an upgrade, which refuses an unknown one. And some gates guard no stored format |
| Leave the halves out until they are needed | They share functions with what is in use, so each later port would have to separate them again |

Meta's new messages were not merged. Nothing below the client sends or answers them, and a message that a release has had can never be removed. Each will come with its feature.

## What a shut gate still costs

- **Servers answer the gated requests,** such as `WriteEach`, `ListEach` and a read of a settled chunk. A gate stops only the sender, so no node of this release sends one.
- **A replica that has just restarted waits a second before it becomes a head,** in case it had made a promise. None can exist while `LeasesThroughOutages` is shut. The wait stays because the search of leases proves the rule only with it.

## What merged without a conflict, and was wrong

| Place | What would have happened | Now |
|---|---|---|
| The manager's record of departures had gained a field | Stored records have no room for one, so the manager could not have loaded an existing cluster | A record of its own, last in its enum |
| The compact page of the chain table had changed its type | Hosts of the previous release could not have read the table | A new field, sent only from protocol version 11 |
| Six features were at level 5, or tested an older feature | Finalised clusters would have used them at once | Features of their own at level 7, each with a gate |
| Both sides subtracted a former holder's drive incarnation | It would have counted twice, so an old copy could pass for a current one | The released code, and a test of the stored value |
| A read that was sent ahead could be older than the verdict on a chunk in doubt | Old bytes after a merge of copies | An answer from another version of the chain is discarded |
| An answer that a chunk is settled was cached without its era | It would have outlived a restore | It is cached with the era, as verdicts are |
| A lent write uses `splice`, which cannot suppress `SIGPIPE` | A reset lane could have killed a program that uses the Python package | The signal is blocked during the call |
| Large reads were copied from a small buffer to their destination | A bad destination gives `EFAULT` to `recvmsg`, but would have crashed that copy | Left out, until the library that needs it is ported |
| The limit on chunks for each server was removed | Its replacement is in the client, so [a checkpoint would have crowded out appends](bugs/checkpoint-crowds-out-appends.md) again | The limit stays |

Where both sides had fixed one bug, we kept the released fix: narrow links to etcd, and dated former holders.

## Work that is in the history and not in the tree

| Commit | What it has | Why it is out |
|---|---|---|
| `b35ea959` | The simulator of files, which runs the production client and meta. It finds six planted bugs | Only about 3,000 seeds have run, and two failures among them are untraced: dropped writes with no lost writer, and a kernel's size one record behind. Its `journal/file-simulator.md` has the details |
| `53a21c3a` | The same, with nine more planted bugs | Short searches did not find those |
| `62a249eb` | `catena guard` | It has never been built |
