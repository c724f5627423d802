# Inflating sizes from the supervisor

**Summary.** The kernel ends `sendfile`, `splice`, copies and asynchronous reads at its remembered size, with no request. A host that is cut off [inflates](settled-sizes.md) that size, so that those calls wait.
A serving process that was frozen or kept crashing inflated nothing, and after 10 s programs met [a false end of file](bugs/false-end-of-file-at-the-remembered-size.md).
The supervisor now does it, from a list in shared memory, one second before the lease ends. It first takes the inode lock of each file that is open for writing, so that no append sees the inflated size.
Without a fault this costs an entry in the list for each open file, and one atomic load at each use of a size.

The list is `mount/src/fuse/followed_nodes.rs`. The supervisor's part is `supervisor/inflater.rs` and `appenders.rs`, and the serving process's is `kernel/files/listing.rs` and `adapter/sizes/supervisor.rs`.
Commit 3c45cc8b had a first version, on other rules for appends. The options were judged by reading unless a result is given.

## A process can freeze between deciding and answering

Three answers do harm after an inflation. The kernel ignores the size in any other, because the inflation changes the attributes' version.

| Answer | Harm | What the supervisor does with it |
|---|---|---|
| To an `lseek` | The call returns 2^62 | Sends the answer itself. The kernel's size was right when the process decided. |
| To a `SETATTR` or a `LINK` | The kernel applies its size, which undoes the inflation | Fails it with `EIO`, as a crash would |
| To a read of the file's last page | `sendfile` gives out the zeros that fill the page | Fails it with `EIO`. The kernel repeats a read-ahead that has failed. |

| Option | Verdict |
|---|---|
| Kill the frozen process | It drops that host's unsynced writes, which a freeze of 9 s need not lose. |
| Fail every such request in the request slots | A truncate that has failed could still take effect when the process wakes. |
| **The process claims the answer in a shared word, and the supervisor fences that word** | Chosen. Only a request whose work is done is ended, and only if the freeze falls in the microseconds before its answer. |

A request cannot be ended while the kernel copies its answer, and its caller acts on the answer only when it next runs. So the supervisor waits until the answering thread, and then the caller, has slept or has run for 0.5 ms.
It does so for each file separately, so that a caller without a core delays only its own. After 0.3 s, that file's users are [paused](paused-mappers.md) meanwhile.

## Appends

| Option | Verdict |
|---|---|
| Refuse an append that comes at the inflated size | The kernel checks `RLIMIT_FSIZE` first, and sends `SIGXFSZ`. It stays as the last resort. |
| Take the lock as the serving process does, by a file handle and `fchownat` | Opening by a handle needs an answer from the frozen process. |
| Keep a descriptor of each writable file in the supervisor | Every open for writing would pay for a thread and a request. |
| Take the lock only if `/proc` shows `O_APPEND`, as 3c45cc8b did | It misses `RWF_APPEND`, and `fcntl` can set the flag with no request. |
| **Find every descriptor that can write in `/proc`, and remove a trusted extended attribute through it** | Chosen. That call takes the lock with no earlier request, and its own request waits in the kernel's queue with the lock held. |

Calls behind that lock cannot be killed, so the search begins only 3 s before the inflation. If the supervisor was frozen too, it wakes past its deadline, and still gives the search 150 ms.

## When

A crash costs nothing: a successor keeps its predecessor's deadline until it has [answered the size notices that it inherits](bugs/healthy-successor-was-taken-for-dead.md), and a crash loop therefore ends in one inflation, when the last healthy process's lease would end.

## Where the list is

3c45cc8b put it in the file of mapped nodes, which each serving process makes anew. The supervisor now makes one file for the mount's life, and sends it after the recovery table, where release 0.3.0 ignores it.
Before that release serves again, the supervisor stops inflating and empties the list. A supervisor of that release inflates nothing, so a mount that it began has the fix only after an unmount.
