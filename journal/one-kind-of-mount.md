# One kind of mount

**Summary.** A mount used to run without root, or without sight of its callers, and guessed where it could not know.
Those guesses caused or widened eight of the open wrong answers. Now a live tree is mounted only by root with five
capabilities, and a caller outside the mount's PID namespace gets `EACCES`. The mount reaches its own files even if its
mount point is covered, moved or detached. A mount that gets no `SYNCFS` buffers no writes, which slows writes of 4 KiB
from about 7,600 a second to 125, and writes of 16 MiB by a third.

## Which mounts and callers are served

The mount needs `/proc` to learn what a call means, and `open_by_handle_at` to correct its kernel. Under a confined
mount, a review found that a C log which another host emptied lost 20 lines of 20.

| Option | Verdict |
|---|---|
| Keep confined mounts, and fail each ambiguous call | What we had. Every fix needed a second version with a timer in it, and the timers ended in wrong answers |
| Allow confined mounts if they are read-only | Readers need the kernel's size and mode corrected too |
| Demand the host's PID namespace | Refuses a privileged container that serves only its own processes, as in CI, although it sees every caller |
| **Check privileges at start, and refuse thread 0 at each request** | Chosen. It costs one comparison a request |

The kernel sends some requests with thread 0 on its own account, or from whoever last closes a file: `FORGET`, `RELEASE`,
write-backs, syncs and unlocks. Those pass. Nothing in a snapshot changes, so a mount of one needs neither rule.

Every test that had run only with hidden callers was run with visible ones. Three cases failed, and showed that a
visible caller's append of 17 MiB [could be split](bugs/long-calls-are-split.md) where a hidden caller's gave `EIO`.

## Reaching the mount's own files

| Option | Verdict |
|---|---|
| The mount point's path | Fails once that is covered, moved or detached, which is routine with containers |
| A descriptor of the root | `umount` gives `EBUSY` for ever. Not built |
| A clone from `open_tree`, kept open | `umount` succeeds, but the superblock lives on, and nothing tells the mount that its last user has gone. Not built |
| Search the callers' `/proc/PID/fd` | Another host's recall has no caller. Not built |
| **The path, or else a new private mount for each call** | Chosen |

`fsopen` finds an existing FUSE superblock by its block device, or by a descriptor of its connection (`fuse_get_tree` in
`fs/fuse/inode.c`). So nothing is held between calls. A private mount takes the superblock's `s_umount`, and so waits for a `syncfs`.

A read-only mount always goes that way, because the kernel refuses a settle on it. Its superblock is made writable, so the
mount now refuses changes itself. The first `fstat` after another host's `chmod` took a median of 4.9 ms there, and 2.5 ms
through the mount point (100 calls each, on the machine below).

## Without `SYNCFS`

Before Linux 6.18, or without a loop device, the kernel answers `syncfs` by itself. Such a mount now opens every file as
if with `O_DSYNC`. One Python thread wrote a new file and closed it, alternately on the two kinds of mount, and another
mount checked the bytes. This was a development build and a lab of three servers, on three cores of an overloaded machine,
so only the ratios mean much:

| | Buffered | Unbuffered |
|---|---|---|
| 300 writes of 4 KiB, a second | 5,147, 7,618, 8,627 | 124, 125, 137 |
| 8 writes of 16 MiB, MiB/s | 390, 579, 677 | 243, 408, 474 |

`--buffer-without-syncfs` gives the first column back to an operator whose programs rely only on `fsync` and `close`.

Ways to hold `sync` instead, of which none was built:

- **Keep a page of the mount dirty.** The call [does not wait for it](bugs/syncfs-saves-nothing.md).
- **Keep an inode dirty**, so that `fuse_write_inode` sends a `SETATTR`. FUSE dirties times only with the write-back cache,
  under which the kernel trusts its own sizes.
- **Keep a page of the loop device dirty.** `sync_filesystem` waits for the block device of a `fuseblk` mount. If a second FUSE
  connection backed that device, its write could stand for `SYNCFS` on older kernels. It needs recovery for that
  connection, and a page that is dirty again before each write returns. This is the one worth trying, and [it worked](syncfs-through-the-loop-device.md).
