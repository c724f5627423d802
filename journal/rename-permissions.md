# Permission checks that a race defeated

**Summary.** The kernel checks the permissions for a rename or a removal against the inodes that its lookups found, but
the metadata service acted on whatever the names led to later. A user could therefore replace another user's file in a
sticky directory, 19 times in 20. The metadata service now makes the checks that depend on the inode behind a name. A
call by the owner or by root costs nothing more. A call that is allowed only through a group or a capability costs a
second request.

## The problem

A review found it. A rename first flushes its source, so a user with many buffered bytes can stretch the time between the kernel's check and meta's
action at will. Three checks read the inode behind a name:

| Check | Calls |
|---|---|
| In a sticky directory, the caller owns the entry or the directory | `unlink`, `rmdir`, both names of a `rename` |
| The caller may write a directory that changes its parent | The source of a `rename`, and the target of an exchange |
| `fs.protected_regular`: no `O_CREAT` on another user's file in a sticky directory | An `open` whose lookup found nothing. The mount now hands this case back to the kernel |

`link` names its source by inode, so it has no such race.

## Options

FUSE tells the mount the caller's user and primary group, but not its other groups or its capabilities. The first three options were ruled out by
argument, and not built.

| Option | Verdict |
|---|---|
| Meta judges by user ID alone | It would refuse every move of a team's directory by a member who does not own it |
| Read the groups from `/proc` | Fails for callers in another PID namespace, and an answer must not depend on that look |
| Send the inode that the kernel checked, and have meta compare | The request does not say which that was. The last lookup of the name may be another thread's, made by the attacker for this purpose |
| **Meta judges by user ID. If it refuses, the kernel checks again while the mount records the lookups** | Chosen |

After a refusal the mount answers `ESTALE`, and the kernel repeats the call once. If all lookups of a name since the refusal gave the same kind, owner,
group and mode, the kernel must have checked those, and meta accepts an inode that still has them. The user gets `EPERM` or `EACCES` from the kernel, or
`ESTALE` if the names changed again. The Python package knows its own groups and capabilities, and sends them.

## Tests

`cargo test -p catena --test mount removals` pauses the storage servers to hold a rename in its flush, so it needs no luck. Before the change the rename
succeeded.
