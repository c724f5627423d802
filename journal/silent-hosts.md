# What is kept for a silent host

**Summary.** Meta cannot tell a dead host from one that is cut off, and does not know which of a host's cached files are open. Release 0.3.0 freed a silent host's deleted files when their room was needed, so a job on a cut-off host could lose a file that it was reading.
Now those files are kept until the host returns or its session ends, which takes an hour. `catena status` says what each silent host keeps, and `catena forget --host` ends its sessions at once.
The price is that a dead host can hold quota for that hour if no operator steps in.

## How we knew

A test cut a host off, deleted a file that it had open, and filled the quota from another host. The reader got `EIO` when it returned ([the bug](bugs/open-file-is-deleted-under-a-silent-host.md)).

## Options

| Option | Result |
|---|---|
| Free the files when a call lacks room, as 0.3.0 did | Loses an open file after a partition of 11 s. It needed three sets of files in meta, and a mark in the stored session. |
| Report each `open` and `close` to meta | Not built. It is exact, but adds a round trip to every `open` of a cached file. |
| Keep the files. Once a session has over 4,096 files, keep every deleted file in the volume | Tried as a sketch. A training host nearly always has that many cached, so each death would stop all collection in its volume for an hour. |
| Keep the files, and fall back to keeping more only after a failover | Chosen. The leader that saw the session expire knows all its holds, however many. |

After a failover, the new leader may lack the list: the session had not yet expired, or had over 4,096 files. That leader keeps every deleted file that was created before its term, since the host can know no later one.

## Naming a host

A host has one session for each volume and each client, with random IDs. So meta records the IP address of each join, and the commands group sessions by it. The address is stored from format level 7, since the case that keeps the most
is a host that the present leader has never heard from. Below that level, such a session is named by its ID.

`catena forget --host` ends only sessions that have expired, so a mistake cannot harm a host that is being heard. It does what the end of the hour does: the client starts a new session, and fails every descriptor of the old one.
It waits for up to 17 s while the session's last writes to a shared file may still land, as the next holder of its locks would.
