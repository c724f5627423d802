# Reporting dropped writes

**Summary.** A host can be forced to drop buffered writes, for example when it loses its lease on a file. It used to
report that only through the descriptors that were open at the time. A script that then synced its checkpoint by path
was told that the file was safe, with 1,000 of 1,001,000 bytes left. The error now stays with the file on that host.
Every sync, `close`, `rename` and `link` returns it, until a sync has returned it or the file is truncated to zero.

The rule for users is in
[docs/semantics.md](../docs/semantics.md#dropped-writes), and the code is `client/src/handle/errors.rs`.

## How we knew

A review froze a mount past its lease while another host called `stat`, and then synced through a new descriptor. Reading the code showed four more ways to the same wrong answer:

- `rename` looked for an unreported error only while the file was open for writing. A `close` counted as a report, even the one at a process's exit.
- `link` neither synced nor checked.
- The client evicted the inode, and the error with it, within 250 ms of the last close.
- A mapping's pages that were refused (by a quota, for instance) left no error in the client at all.

## What clears the error

We chose among these by argument. There was nothing to measure.

| Option | Why not |
|---|---|
| Any call that returns it | The kernel sends the same `FLUSH` for `close`, for `exec` and for a process's exit, and nobody sees the last two. A `rename` that clears it publishes the damaged file when it is retried |
| Only truncating or removing the file | A host that once lost one record could never again sync a log that 3,000 hosts share |
| Record the damage in meta, for all hosts | Meta knows that it took a lease, but not whether the silent host had unsynced writes. Every lost lease would mark its files as damaged |
| **A sync that returns it, or truncation to zero** | Chosen. Linux treats write-back errors in the same way, so programs that check `fsync` already expect it |

Plain writes through a descriptor that was opened after the loss succeed. If they failed, a logger that never syncs would lose every later line too.

## Details that mattered

- Losing a lease is not always losing a write. An owner counts its changes, and how many a commit or a proposal has made durable, so a file that was fully synced
  reports nothing to new descriptors. A commit that was in flight counts as dropped, since the host cannot tell.
- Page write-back through an `O_SYNC` descriptor used to call the client's `fsync`, which would now clear the error with no program to see it. It no longer does.
- We expected the first sync after a refused page to give `EDQUOT`. On Linux 7.3 the kernel first returns an `EIO` of its own without asking the mount, and the second sync gives ours.
- The chaos checker allowed errors only through descriptors that were open while their host was hit. It now also allows this report, but only from a host that had
  unsynced writes to that file when it was hit, and only until a sync has made the report.

## Costs

An inode with an unreported error stays in the client's cache, at about 1 KiB. It leaves when the error is cleared, or when the host hears that the file was removed. If another
host removes it while this one has no hold, it stays until the unmount. The error does not survive a restart of the mount, and each process that uses the Python package is a host of its own.
