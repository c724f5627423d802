# A verdict holds for one version of its chain

A host reads a chunk from a chain that was rolled back, and then asks meta whether the chunk is in doubt. If the lost writes were merged in between, "clear" covered old bytes.
That happened to [up to 4 of 60 files](bugs/read-races-the-end-of-a-doubt.md) that jobs kept retrying.

Only the last option was built. The others were rejected by reasoning, and nothing was measured.

| Option | Outcome |
|---|---|
| Ask first, and read afterwards | Meta can hear of the merge while the older copy still has its lease. A host with an old chain table would still read from it. |
| Meta answers `Busy` for a version from before the merge | It needs no new message, but the previous release repeats the same question for ever. |
| After each verdict, ask the manager for the chain's version | Reads would depend on the manager, on every chain that was ever rolled back. |
| The question names the version that was read, and meta may answer `Outdated` | Chosen. Only a sender that sets a new field gets the new answer. |

A later leader must give the same answer, although the doubt has been closed. Each chain's row already holds the version up to which the volume knows its rollbacks.
Meta raises that to the version at which it heard of the merge. The previous release compares it only with the versions of rollbacks, so the stored format is unchanged.
