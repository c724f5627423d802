# One lease for directories that nobody changes

**Summary.** Meta kept a hold for each pair of a host and an inode, 300,000 in all, so each of 3,000 hosts could cache 100 files, and nearly every open was a call.
A host now fetches a quiet directory in pages that meta encodes once, and uses all its files with no call and no hold. The first change to an inode turns its readers
into ordinary holders, so recalls work as before. 1,000 clients made 362,000 opens a second, 85% of them first opens. **The aim of 420,000 was not reached in that one run**, and standbys do not share the load yet.

The code is `meta/src/volume/tree_leases.rs`, and `tree_lease.rs` and `tree_pages.rs` in `client/src/names/`.

## Options

Only the last was built.

| Design | Verdict |
|---|---|
| Seal a subtree, and recall every host at its first change | A file does not know its parent, so sealing needs a walk, as a snapshot does. One edit would empty all hosts' caches, and a dead host would stall every change in the subtree |
| The same for one directory | Each host must then report its open files, with their mappings and followed sizes, in a new kind of answer that must survive failovers and takeovers |
| **A row for each reader of a directory and one for each inode. Holds are made when a change needs them** | No new notice or claim. An edit costs one recall of one file, and hard links need no rule |

- **A dead reader.** Directories keep their lease of one second, which polls now renew for all of them at once. So a create waits 1 s for a dead host, as before. Other changes wait 10 s,
  but only in directories whose pages that host had fetched. This is wider than before: it includes files that the host never used. So a host becomes a reader only after eight lookups, or three listings.
- **A changing directory.** Meta covers only what has been quiet for two to three seconds. A host gives a directory back after three recalls, and does not ask again for a minute.
- **A failover.** Nothing is stored. Clients drop their pages and claim only open files, so closed files lose their cached bytes, which they used to keep.
- **Listings** of a changing directory use the same encoding, with no lease. Meta keeps each page until the directory changes. We have not measured that gain.

## What went wrong

- The simulator found that a claim could carry the same serial as an earlier release that was still being retried. The new leader then dropped a hold on which the client relied. Such a claim now has the join's serial.
- Misses were first counted in calls. Prefetching in order doubles with each call, so 100 files took seven calls, and no page was ever fetched.
- Opening a file for writing made a hold for every reader and told none of them. Without a write, those stayed for good. Reading the code found that.
- The planted bug `SuccessorLacksTreeLease` went unnoticed for hundreds of seeds, because a removed file outlives its last hold by a second. The simulator now checks at each commit that the leader would keep every open file.

## Results

`catena-test fleet-opens DIR --clients 1000 --files 3000 --opens 1000`, once, on 32 cores that ran the clients, the lab and some other tests. Clients began with empty caches. An open is two lookups, an open, a `stat` and a close in the library, and reads no data.
The build predates the second fix above.

| Opens a second | First opens of that file by that client | Both meta servers' time for each open | A rename and a truncate afterwards |
|--:|--:|--:|--:|
| 362,000 for 2.8 s | 85% | 6.6 µs | 149 ms |

An open cost the leader [36 to 49 µs](snapshot-caching.md#opens-without-meta) before, in another test. On a mount the lease changes little by itself, because [FUSE requests](same-core.md) take nearly all the time.

## What is left

Pages pay only if a host opens about one in a hundred of a directory's files, and a host keeps pages for a million files. If 3,000 hosts share out 100 million files at random, most opens are still calls to the leader.
That needs lookups that standbys answer.
