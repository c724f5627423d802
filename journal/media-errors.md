# Media errors

**Summary.** A drive reports a bad sector with `EIO`, but Catena repaired only wrong bytes. A read that met `EIO` caused
no repair and no warning, and hung if all three copies were unreadable; one unreadable sector in a drive's log failed
the whole drive, even if it held the last copies. Now the server turns a media error into a checksum failure, so one
repair path serves both. Each drive also keeps a second copy of its 8 MiB log, for which writers do not wait. With every
copy unreadable, `read` returns `EIO` at once. With any one page of the log unreadable, a drive whose server was killed
opens with all its data.

## Chunks

We found the problem by making `sendfile` and `pread` fail under `strace`. The server had already sent the answer's header when `sendfile`
failed, so it closed the connection. The client took that for a network fault and retried for ever.

| Option | Verdict |
|---|---|
| Read before sending the header | It gives up `sendfile` for every read, to serve a rare case |
| A status word after each answer's bytes | A second way to report damage, in the client, the repair and the protocol |
| Finish the answer with zeros for the unreadable blocks | Chosen. The client's checksums fail, and the existing path takes over: read another replica, ask this one to verify, repair block by block, and give `EIO` if all lack the block |

The zeros cannot reach an application: the checksums come from the index, and they match only if the block really held zeros.
The server reads the rest block by block, so three replicas with three different bad sectors can still repair one another.

## The log

The scrubber now treats an unreadable page like one that fails its checksum: it takes a checkpoint and overwrites the page. It writes whole
pages, because the kernel reads a page before it changes a part of it, and that read would fail again.

Recovery is harder. A batch that is lost from the log may have changed any chunk, so the drive cannot serve even one chunk safely.

| Option | Verdict |
|---|---|
| Skip the batch | Stale reads |
| Checkpoint whenever the drive is idle | It does not help a busy drive |
| A second copy inside the log file | One sync for both, but the previous release would take the file for damaged, and empty the drive |
| A mirror file, synced with each batch | Two syncs for each small write, where [carrying small writes in the log](../crates/chunks/src/log/inline.rs) had just brought it down to one |
| A mirror file, synced within a second | Chosen. It costs one buffered write for each page of the log |

The mirror is complete after the death of a process. After a power cut it can lack the last second. If the log also has a bad sector in just that
part, there are two cases. With a later batch after it, the drive is damaged and stays closed. Otherwise recovery cannot tell a lost last batch from
the end of the log, and opens the drive. That is safe, because a drive whose machine has restarted is never believed alone: it is compared with a
second replica, or waits for `catena trust`.

An unreadable sector of the *index* is still not repairable unless the page cache has it. The drive then starts over when its chains can spare it.

## Injection

`catena lab drive-fault` makes reads fail until the bytes are overwritten, as an SSD does. For `sendfile` it hands out a write-only descriptor, so the
real system call fails and the real fallback runs. A server obeys the `fault` and `throttle` files only with `--inject-faults`; before, a stray file named
`throttle` could stall a production drive.
