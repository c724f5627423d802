# Killing a caller during an outage

**Summary.** A process whose change had been sent to meta [could not be killed](bugs/waiting-callers-cannot-be-killed.md) until meta answered, so a scheduler could not take back its accelerators.
The wait kept the change from [landing after a successor's calls](bugs/killed-writers-change-lands-late.md). Now meta makes a change only while the client is known to hear it, which lasts 2.5 s at a time,
and a client withdraws a killed caller's change in every poll. The caller leaves 2.8 to 3.4 s after the kill. No call has an extra round trip.

The code is `meta/src/volume/contact.rs` and `client/src/session/contact.rs`.

## Options

None of the rejected options was built.

| Option | Verdict |
|---|---|
| Release the caller, and hold up the file's later calls on its host | The successor usually runs on another host, whose synced write a late truncate would destroy. |
| Reset the connection | A frozen leader already has the request in its socket, and a live one may have parked it behind a recall. |
| Wait for the session's lease to end | That takes 10 s, and a leader that hears nobody expires nobody. |
| A deadline in each call | A large append on a slow link would always be too old, and a parked call would have to be sent again every second. |
| Answer the kernel, and let the mount's thread go on waiting | The kernel frees the inode lock, while the mount's model of the remembered size still counts on it. |
| **A deadline for the whole session, which polls extend** | Chosen. |

## Why it is right

Each answer to a poll has a *stamp* from the leader's clock, and the next poll echoes it. A change takes effect only within 2.5 s of the latest stamp that has been echoed, and otherwise waits.
After the kill, every poll lists the call, and meta fails a listed call before it accepts the echo. So the only stamps that could admit the change were made before the kill.
A new leader refuses the old copies for their join serial, and every later copy is a withdrawal.

An append that already has its place is written in any case. When contact ends, later calls therefore begin to wait for that client's records, as they do after an expiry.

The client does not learn whether the change took effect. It has given up the leases that the change would end, or meta recalls them, as for another host's change. A reservation or a range lease that it may have got ends with its shared mode.

Only a fatal signal ends the wait. A `SIGALRM` in `flock` must not leave a live process with a lock of which it knows nothing.

## Costs

After a silence of 2.5 s, a host's first change waits for one more round trip. [Three kinds of call](bugs/waiting-callers-cannot-be-killed.md) still wait for the outage to end.
