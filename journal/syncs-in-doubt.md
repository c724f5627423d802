# A sync asks whether its file is in doubt

A chain acknowledges a write, loses it, and resumes from an older copy. The writer's `fsync` has nothing left to send, so [it succeeded, and so did the rename](bugs/sync-succeeds-on-a-file-in-doubt.md) that published the checkpoint.

Only the last option was built. The others were rejected by reasoning, and nothing was measured.

| Option | Outcome |
|---|---|
| At a rollback, record dropped writes for each file that has a writer | Unpublished chunks may be on any chain, so one chain's rollback would fail every writer in the volume. The error would outlast a merge, and would miss a file that is closed and not yet renamed. |
| Refuse the commit | That drops the layout, so the file stays lost even if the drives return. |
| Fail whenever a doubt concerns one of the file's chunks | Meta does not know a chunk's version or length. A file that had been overwritten whole, or a complete checkpoint, could then be read and never renamed. |
| The host reads the chunks before a sync or a rename | It needs the layout, and so a lease, which recalls another host's writer. |
| Meta reads the chunks that a doubt concerns, and the call waits for that | Chosen. The answer is the one that a reader would get. Renames and links need no change in the client. |

An intact chunk stays intact until the next rollback, so meta reads it once. A chunk in doubt may be replaced at any time, so each call has it read again.

A sync that was waiting for the chain goes on as soon as the chain resumes, which may be before meta has heard of the rollback. So the host sends the rollbacks that it knows of, and meta waits for those on the file's chains.
A host that knows of none, or has been told that the volume has no doubt left, sends nothing. Its chain table is normally at most a second old. In that second a sync can still succeed, as it could just before `catena trust`.
