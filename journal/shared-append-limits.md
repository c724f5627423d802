# What limits shared appends

**Summary.** An append takes 0.035 ms while its host has the file to itself, and 2 to 2.8 ms once another host has it open. Each such append waits for one chain write and then one commit, and nothing is batched with it.
Two rules demand that, and we found no small change that keeps both. So nothing was changed. This entry records where the time goes. [Tailed logs](tailed-logs.md) have since made each round cheaper.

## The profile

One process appends 100 bytes at a time for 2 s, on release 0.3.0. Two mounts, three servers and meta with its own store shared four cores of a busy VM.
The figures are for one append, in milliseconds, from meta's metrics and each process's processor time. They come from one run, in which every byte was checked.
`testing/measure/every-call append/alone append/idle-reader append/idle-writer append/tailer` times such cases.

| The other host | Time on a disk | In memory | Commits | Calls to meta | Processor: servers | Meta | Writer's mount | Other mount |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Has not opened the file | 0.035 | 0.032 | 0 | 0 | 0 | 0 | 0.02 | 0 |
| Has it open to append | 1.97 | 1.46 | 1 | The append | 1.64 | 0.50 | 0.23 | 0 |
| Has it open to read | 2.42 | 1.60 | 1 | Also a size's announcement, fetch and confirmation | 1.73 | 0.91 | 0.34 | 0.39 |
| Both | 2.78 | 2.58 | 1 | The same | 1.53 | 0.81 | 0.31 | 0.63 |

Beside an appender, meta holds the call for 1.61 ms. The commit takes 0.46 ms of that, and the chain write most of the rest. In memory those are 1.09 and 0.16 ms, so the disk is only a quarter of the cost.
The servers' processor time is the largest part: about 0.5 ms on each replica, for 100 bytes.

## The two rules

- **Beside another writer, an append is durable when it returns,** so that a host's death [leaves the others no error](bugs/appenders-sync-hid-lost-appends.md). Without that rule, two mounts made [5,800 a second](ordered-appends.md).
- **Beside a reader, it returns only once that host's kernel has the new size,** or an asynchronous read there could end early. The reader fetches the size, and meta tells no size that is not durable. A dead reader is waited for until its lease ends.

The kernel lets one append at a time through each mount. A host's rate is thus the inverse of this latency, and only appends from different hosts share a batch.

## The floor, and the options

Under both rules an append needs a chain write and a commit in sequence, and then a round trip to each reader. That is the 1.6 ms above plus the round, so no change to the mount can gain a factor of two.

| Option | Verdict |
|---|---|
| Keep readers' sizes above the true one, and let appends return before they are durable | Built in 3c45cc8b. Beside 64 idle readers it made 14,625 appends a second, not 50. But 15 hosts that also tail made 300, not 240, and it gave four wrong answers. |
| Commit the size while the chain write is on its way | Would save at most the commit, a quarter. A new leader would have to find out whether the bytes had landed. Not built. |
| Put the size in the reader's notice, to save its fetch | The size would not be durable yet, and could be taken back. Not built. |
| [Write less for a short append](short-appends.md) | It addresses the largest part, on the servers. Its gain here was not measured. |
