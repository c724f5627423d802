# Limited credentials

**Summary.** Any host that could read the training data could also delete it, by talking to a storage server directly.
Now a client's certificate lists the volumes that it may read and those that it may write. A chunk's identifier includes
its volume, so a storage server enforces the limit without asking anyone. Going through the protocol as an attacker gave
eight attacks that a read-only client could still try, such as blocking a writer for ever by never returning a lease,
and each now has a defence. Such a client can still flood a server or starve a rename.

**Problem.** Any host that could read the corpus could also delete it, by speaking to a storage server directly. We wanted credentials that are
read-only or good for some volumes, and that hold against someone who writes his own client.

## Where the limit lives

| Option | Verdict |
|---|---|
| Meta hands out a signed token with each layout | Could follow file modes, but the host states the user's ID, so it would prove nothing more. It adds a key, an expiry and a check to every read |
| A table of rights at the manager | Can be changed at once, but must reach 240 servers, and be right while no manager leads |
| **In the certificate** | Chosen. An inode's top 16 bits are its volume, so a storage server decides from the chunk's name alone |

Reading and writing are listed apart, because the usual job reads one volume and writes another.

## What a reader could still have done

Refusing the calls that change things was the easy part. Going through the protocol as an attacker gave this list.

| Attack | Answer |
|---|---|
| Send a write to the tail, which relays it to the head under a server's credentials | Checked where it enters |
| Ask for ownership in a `Lookup`, or bring an append in a `Join` | Meta lists what is allowed, and refuses the rest, so a new call is closed until someone opens it |
| **Cache a file, keep polling, and never answer the recall.** The writer waited for ever: only silence ended a lease | A client that may not write is not renewed once a recall is 5 s old, and lapses like a dead host. Writers are exempt: an owner may rightly need longer to flush |
| After a failover, send `Join` pages for ever. The new leader held back nearly every change meanwhile | The same, after one lease |
| Take a shared lock and keep it | Readers get no locks. Granting them locally and silently, as NFS's `nolock` does, would tell SQLite that it had kept a writer out |
| Learn a writer's session ID, and end its session or give up its lease | IDs are random and never sent to others, but do appear in logs. Meta sets the ID's top bit from the credentials, so the two kinds cannot name each other, and nothing more is stored |
| Open sessions until no writer can | Readers get half of the places |
| Replay a writer's request ID, so that its write is taken for a duplicate | That is a write, and is refused before the ID is looked at |

A reader can still take a right again as soon as it is free, and so starve a rename, which needs several at once. It can also flood a server.
[The user's page](../docs/security.md) says that limits are no defence against that.

## Reaching a volume through the root

Mounting the volume's own root would have been simplest, but then a path in a job's configuration means different things on different hosts.
Allowing every lookup of a directory would let a stranger test names. So meta keeps an index of grafts, and shows such a client only the
directories above its own.

## Revocation

A list at the manager would need a record, a field in every grant and announcement, and a rule for a server that has not heard it yet. But every
server already reads its credentials file each second, and operators already replace that file. So the list is the file's first lines, which a
half-copied file cannot lack. It costs a copy to every server, and works with no leader.

`cargo test -p catena --test files scopes` makes the raw calls against a lab, and `cargo test -p catena-meta access` has the stubborn readers.
