# Long writes beside appends

A plain write of over 16 MiB is stored in [steps](split-calls.md), and each step publishes its own size. Another host's append was placed at the end of one step, and the next step
[replaced it](bugs/long-write-overwrites-a-later-append.md) in 17 of 20 tries.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Own the file from the first step to the last, as a long append does | The writers of one checkpoint's slices would take turns. A lease would also be kept between two parts, while the caller may wait for a page. |
| Set the size first, or write the last step first | A reader of the growing file would see zeros, and a failure would leave them. |
| Detect the append, and end the write early | Nothing is lost, but a valid call fails with no fault. It remains as the fallback. |
| Meta holds appends back until the write ends | Chosen. Readers and the writers of other slices wait for nothing. |

## How it works

The client numbers each beginning and end of such a write, and puts the number in its releases and claims, as it does for open descriptors. So an owner sends nothing before it is recalled,
a new leader learns of the write at the join, and a late message changes nothing.

Meta then admits no other client's append. An owner appends without asking, so an appender also gets no write lease, and an owner does not become an appender.

The kernel never says that a call has ended early. So the mount lets appends through if the caller is gone, or has sent no part for 30 s. A remount and an expired session do the same.
The next step then asks for the size, and fails if the file has grown from the last step's end with no gap. Another host's slice leaves a gap, so a checkpoint goes on across a remount.

## Limits

- After such a lapse, a record is not noticed if a third call has made a gap behind it.
- The parts of [a call that the mount cannot see](bugs/unseen-calls-are-split.md) count as separate writes.
- After a lapse, another host's plain write from the last step's end looks like a record, so the write ends early although nobody has appended.
