# 3,000 ranks in one directory

**Summary.** Before a checkpoint's first byte, every rank makes the same directory and creates a file in it. Later it renames and deletes that file.
Each rank cost meta 33 requests for that, of which four change something. Most of the rest fetched a directory's times for a permission check, or gave leases back.
Now a permission check needs no call, and a recall is answered in the next poll. A rank costs 18 requests.
A crowd's listings cost meta a quarter of what they did, and its shared locks a tenth. **We missed the aim** of 0.3 s for all of a checkpoint's names.

## The problem

On 91 machines, with 3,000 mounts and round trips of 2 ms, `makedirs` typically took 1.4 s, the create 1.4 s and the `unlink` 0.65 s. With meta's queues, they took 0.5, 0.4 and 0.65 s.
The ranks are in step, so each request waits behind one of every other rank's. The time is the number of requests, divided by the rate at which meta's network threads serve them.
A profile of the leader is flat: no function of the state machine has 2%.

## Requests for each rank

32 real mounts, counted at the leader. A poll that carries a recall counts as one request.

| | Before | Of those: directories' attributes; recalls | After | The least |
|---|--:|--:|--:|--:|
| `os.makedirs` | 6.1 | 3.8; 0.6 | 3.4 | 2 |
| Create | 6.6 | 2.6; 2.0 | 3.0 | 2 |
| Rename | 6.7 | 3.3; 1.4 | 2.0 to 2.7 | 2 |
| `unlink`, 0.1 s after the directory's rename and another rank's `open` | 13.4 | 3.0; 6.4 | 9.4 | 2 |
| All | 32.8 | 12.7; 10.4 | 17.8 | 8 |

The least is a lookup and a change, since the kernel looks a name up first. The `unlink` is dear here because meta withholds the names lease on a directory for a second after its rename.

- **Permission checks save 9.7 requests.** The kernel sends `GETATTR` for each directory of a path. The names lease covers the owners and the mode, but the times need a lease that each new entry recalls.
  The caller's kernel stack shows whether it is in `fuse_permission`. If so, the mount answers with the times that it has. A `stat` gets the attributes in its own reply, and so never sees those.
- **Answers in polls save 5.3.** A recall cost a poll and a call. The thread that polls now drops a names lease or a directory's lease itself, and its next poll carries the release. That also passes the queue of calls.

**Cost.** A look at the stack takes about 25 µs, and needs root and Linux 5.11. After 16 looks at one directory within a second, the mount asks for the lease.
It also does so after two lookups there have found nothing. Our first version did not, and a host that polled for a file paid a call for each look, where it had paid two a second.
A walk that begins in the first 1.2 s of an outage now gets as far as its first uncached name, as it did whenever it had the lease. There it can wait for another thread's lookup of that name, which no signal ends.
So a directory's checks ask meta once its lookups have gone unanswered for 0.1 s. Later walks wait at their first check, as before.

## 3,000 ranks on one machine

`testing/measure/measure-volumes ranks` drives models of mounts, which make the requests counted above. The lab and the models had two cores each, of a machine with a load of 170 or more.
Both builds were optimised, without LTO. For the first column the models also fetched times for their checks, as the old mount did. Three runs each, in turn. Meta's time includes its idle work for 3,000 sessions.

| | Before: requests | Seconds | Meta's µs for each rank | After: requests | Seconds | Meta's µs for each rank |
|---|--:|--:|--:|--:|--:|--:|
| `makedirs` | 3.2 to 6.4 | 1.75, 2.34, 0.75 | 663, 656, 270 | 2 | 0.68, 0.66, 0.63 | 263, 210, 206 |
| Create | 4.7 to 6.9 | 1.40, 3.82, 1.33 | 563, 1,103, 453 | 3 | 0.94, 1.27, 0.84 | 356, 366, 273 |
| Rename | 8.0 to 8.7 | 1.77, 5.21, 2.01 | 776, 1,486, 756 | 2 | 0.45, 0.89, 0.54 | 183, 243, 186 |
| Open another rank's file | 4 | 0.67, -, 1.31 | 320, -, 390 | 1 | 0.56, 0.45, 0.24 | 176, 140, 73 |
| `unlink` | 9.1 to 11.4 | 1.92, -, 3.50 | 830, -, 1,243 | 4 | 2.55, 1.88, 1.20 | 806, 586, 460 |
| List 3,000 names | 6 | 6.29, -, 7.15 | 2,663, -, 2,420 | 4 | (7.24), 5.16, 2.89 | (2,403), 803, 586 |
| Take and drop a shared lock | 20 | 10.4, -, - | 3,163, -, - | 2 | 0.87, 1.27, 0.97 | 323, 313, 316 |

A dash is a step that the run's time limit cut off. The second run of the old build met a slow spell of the machine.

- **Listings.** We first kept only a page's encoding, and compared each new page with the last. That is the figure in brackets, and it gained nothing: the time went to allocating and freeing nine million names.
  Now the volume keeps its last 16 pages until their directory changes, and shares them. The seconds that are left include the models' decoding, in a debug build.
- **Shared locks** [were each logged with all the others](bugs/shared-locks-of-a-crowd-stalled-the-volume.md).

## What stands in the way

- **A request costs the leader about 100 µs here**, in system calls, TLS and tasks. A checkpoint's names take at least 24,000 requests, so 0.3 s needs 80,000 a second. The leader has four threads for the network.
  On the 91 machines it also spent 0.65 cores on the polls and check-ins of idle hosts.
- **Each tick attempts the first call that waits on each file.** 3,000 removals that each wait for one reader are thus all attempted every 25 ms. Searches of B-trees were an eighth of that step's profile.
- **One exclusive lock passes through 3,000 hosts in no less than 3,000 round trips and commits**, which is 6 s at 2 ms. No run here finished that step within its limit.
- **PyTorch 2.13's `file://` rendezvous of 64 ranks ends, but takes 19 s**, on four mounts that share four busy cores with the ranks. It took 22 to 27 s before these changes, and takes 0.5 s on a local disk.
  The ranks write in turn, under the exclusive lock. In a trace each turn had about four small writes. Each of those asked meta for a reservation, reported its end, and waited until the other hosts had confirmed the new size.

## Rejected, by reasoning

| Option | Why not |
|---|---|
| Tell a check by the caller's system call | A `stat` also checks each directory on its way. And an overlay reads a directory's times inside an `open` |
| Grant a crowd no lease on a directory at its first request | It saves the recalls, and costs as many calls |
| Answer the lookup before a create without asking | The mount cannot tell that the name is the path's last |
| Let the kernel cache directories' attributes | [Its timeouts can outlast a lease](path-requests.md) |
