# Sizes that a truncate removes, or that a change has seen

**Summary.** A follower's kernel got every growth before the writer returned, but a smaller size only when a call met the larger one. And a write raised the size only to its own end.
Those two gaps were behind most of the wrong sizes that the outside check still found. Now a follower lowers its size before another host's truncate returns, and a change raises the size to the one that it met.
A truncate beside a reader is slower for it; see [the costs](#costs).

The code is `mount/src/adapter/sizes/following.rs` and `showing.rs`, `client/src/following.rs` and `meta/src/volume/followers.rs`. This entry builds on [following](followed-sizes.md), [settles](settled-sizes.md) and [shown sizes](shown-sizes.md).

## Lowering at a truncate

| Question | Options | Choice |
|---|---|---|
| Which followers lower? | Only appenders under `ulimit -f`; all | All. Lazy lowering fed [`FIONREAD` and the limit](bugs/size-limit-uses-the-remembered-size.md) and [zeros from `sendfile`](bugs/sendfile-gives-zeros-beside-a-fault-and-a-punch.md), and a successor forgot which appenders had a limit. |
| How does a follower know that it must? | Its kernel's size is larger than the fetched one; the notice says so | Both. The model refutes the first alone in two calls: the follower's own extending write is stored, the truncate removes it, and the kernel counts it after the notice. The comparison stays for a leader that is new or of the previous release. |
| How long does the truncate wait? | Until the size is lowered; 250 ms; less in a cycle | 250 ms, and 10 ms if a call of the follower is announcing. That call has the inode lock, and its round of notices starts only after this one, so a wait without limit would never end. |

## A zeroing that meets too large a size

The kernel waits for the last page with the inode lock, and the read of that page needs the lock. One of the three calls must give way.

| Option | Verdict |
|---|---|
| Answer the read | `sendfile` then gives zeros past the end. It stays as the last resort for a fault, under [a pause](paused-mappers.md). |
| Fail the read | Built, and taken out. A correct program got `SIGBUS` inside the file, when two hosts truncated it at once. |
| Fail the zeroing with `EINTR`, after it has changed the file | Commit 3c45cc8b did. But `EINTR` says that nothing has changed, and it missed a truncate during the call. |
| Fail any zeroing: `EINTR` before the change, `EIO` after it | Built. `catena-test races` met that `EIO` for a punch within ten seconds, with no fault. |
| **Lower the size again under the punch's kept lease, and fail only a `ZERO_RANGE` that may extend the file** | Chosen. The kernel takes no smaller size during that call. |

## Who has seen a size

A read is not the only call that depends on a size. A write or a punch inside another host's new bytes is ordered after that growth, and the file's final contents prove it.
So it raises its own kernel to the published size, and announces that size to the other followers. It goes by the size that the client already has, so it asks meta only if the kernel is behind.

An [owner](bugs/owner-missed-a-size-that-another-host-had-seen.md) needed more, because meta does not know that it follows.

| Option | Verdict |
|---|---|
| Raise the kernel's size before each extending write | Not built. Every writer with `O_RDWR` would pay, and a failed write would leave too large a size. |
| Take every owner for a follower | Not built. A reader of a finished file would wait 11 s if its writer had died since. |
| Say so in each commit | Not built. Each small file that is written with `O_RDWR` would cost a notice. |
| **Say so in the answer to another host's `stat`** | Chosen. It needs no new message, and a file that nobody else looks at pays nothing. |

## Wrong guesses

- Both suspected causes of [the early end of a `splice`](bugs/splice-ended-early-after-a-truncate.md) were on the follower. The one that could be forced was on the truncating host, which had announced nothing.
- We took a fault's last resort to be needed only beside a punch. Once it failed the read, a stress test of appends, faults and another host's truncates got `SIGBUS`.
  An answered append counted its bytes after a lowering behind a barrier, and that lowering then waited for the page. This happened about once a second in that test, and release 0.3.0 had answered each such fault with a padded page.
  The mount now repeats the lowering under the same keeper.
- Three ways to force the race of a plain `pwrite` failed: a frozen mount that gets the notice and the write together, a `chown` that was meant to hold up the round, and a frozen truncater, whose lease held up the write.
  An appender that is frozen while meta has its record works, because it holds only a shared lease.
- Several "outdated sizes" of the outside check were [short copies](bugs/copy-is-short-beside-growth.md), whose bytes were right.

## Costs

A lab of three servers and two mounts, on four cores of a busy machine. Python made each call in a loop for 1.5 s, in three alternating runs.
The new code was a test build and release 0.3.0 a release build. The first two rows show what that alone costs, since their paths gained next to nothing.

| Calls or pairs each second | 0.3.0 | After |
|---|---|---|
| One host extends a file that it has open with `O_RDWR` | 25,157, 30,885, 32,802 | 16,184, 19,528, 16,759 |
| `open` and `close` of a finished file | 8,742, 9,943, 10,363 | 7,581, 7,291, 6,854 |
| One host extends such a file, and then overwrites its start | 12,881, 14,827, 17,241 | 5,121, 6,595, 5,677 |
| One host extends such a file, and another calls `stat` | 217, 239, 265 | 155, 161, 147 |
| One host shortens and extends a file in turn, which another has open | 298, 314, 354 | 174, 193, 195 |

The first overwrite after each growth takes a raise, of about 70 µs. The mount cannot see that the earlier write's caller has counted its bytes.
