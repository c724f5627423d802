# Running programs

**Summary.** Another host's `cp` could change a running program, because each kernel enforces `ETXTBSY` only for itself. Meta now knows which hosts execute a file.
The first execution has every host that holds the file asked whether it has the file open for writing. After that, opens for writing ask meta. A file that nobody executes needs no further request, and nor does a repeated execution.

The code is `meta/src/volume/executions.rs` and `client/src/execution.rs`. The kernel marks the `OPEN` of an `execve` with `__FMODE_EXEC`, and keeps that file open until the program ends.

## The options

Only the last was built. The others were ruled out by reasoning.

| Option | Why not |
|---|---|
| A durable lock for each execution and each writer | Every open for writing would need a commit, and a job's start 3,000 of them. |
| Use the writers that meta knows already | A host with a cached lease tells meta nothing. It also withdraws at the first `close`, which a child's exit causes while the parent can still write. |
| Recall all leases at the first execution | It empties other hosts' caches, and has the second flaw too. |
| **Ask the holders, and keep the executor until a writer asks** | |

## What follows from it

- The kernel reports a last close late. So a refusal always rests on a fresh answer, and a host waits 0.25 s before it says that the file is still open. A program can be rebuilt on one host and run on another with no pause.
- Nothing is stored. A new leader learns of executors from their claims, and until it has them all, opening a file with an execute bit for writing waits.
- A file's first execution waits for the lease of a dead host that holds the file.
- A host that was cut off may have the file open for writing when it returns. Its writes are refused. So are those of the previous release, which cannot be asked.
- Read-only credentials give no claim, for the reason that they give no lock: it could keep writers out for ever.

## Hosts with read-only credentials

Such a host cannot stop a writer, so it stops its own program: it reads no page of the file while an earlier build still runs. It needs a way to tell builds apart.

| Option | Verdict |
|---|---|
| The change time | A `chmod`, or a new build that is renamed over the old one, would end the running programs. |
| The modification time and the size | `touch` would end them, and `cp -p` of a reproducible build with the same size would go unnoticed. It remains for a meta server of release 0.3.0, and for a file that was still being written when the program began. |
| A hash of the file | Every start would read the whole program. |
| **The revision at which the file's last write epoch ended** | Chosen. Meta stores it already, and now sends it in `InodeInfo`. |

A recovery record carries the build to the next serving process. Other processes on that host cannot map the file or `sendfile` from it until the old program has ended, since all share its pages. They can `read` it.
