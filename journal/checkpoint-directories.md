# 3,000 ranks in one directory

**Summary.** Before a checkpoint's first byte, every rank makes the same directory and creates a file in it. Later it renames and deletes that file.
Each rank cost meta 33 requests for that, of which four change something. Most of the rest fetched a directory's times for a permission check, or gave leases back.
Now a permission check needs no call, and a recall is answered in the next poll. A rank costs 18 requests.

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
Later walks wait at their first check, as before.

## Rejected, by reasoning

| Option | Why not |
|---|---|
| Tell a check by the caller's system call | A `stat` also checks each directory on its way. And an overlay reads a directory's times inside an `open` |
| Grant a crowd no lease on a directory at its first request | It saves the recalls, and costs as many calls |
| Answer the lookup before a create without asking | The mount cannot tell that the name is the path's last |
| Let the kernel cache directories' attributes | [Its timeouts can outlast a lease](path-requests.md) |
