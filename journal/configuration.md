# One definition of each setting

**Summary.** Catena's processes took only command-line flags, and operators needed a configuration file too. To avoid
defining each setting twice, the file's values become the flags' defaults, so one parser checks both and a flag
overrides the file. We chose this by reasoning, as there was nothing to measure. Listing an operator's likely mistakes
then found four bugs. The worst was that a downgrade could have erased every drive, because a newer on-disk format
looked like damage.

**Problem.** Nodes took only flags. A file was wanted, with flags over it, and new settings arrive every week.

| Option | Verdict |
|---|---|
| A structure for the file, merged with the flags | Every setting twice, and checked in two ways |
| An environment file for systemd | Does nothing for `mount` or an operator's commands, and a mistyped name is silently ignored |
| Put the file's values in front of the arguments | A list in the file and one on the command line would be joined, and errors would name flags that nobody typed |
| **The file's values become the flags' defaults** | Chosen. The flag's own parser checks each, and the message has the file's line |

An operator's commands take from it only where the cluster is. Otherwise `accept-data-loss = true` would be a setting.

## What listing the mistakes found

- A mount with a wrong address waited for a year, and said nothing. Its first contact now has a limit.
- When the time ran out between two rounds of asking, "connection refused" became "none of them is the leader; check their store". The test saw it only
  when the pause between rounds overran.
- **Going back a release could have erased every drive.** A later format was refused only if its identity file still had today's layout. Otherwise it read as damaged, and
  damaged drives are emptied. The number is now read first, from two lines that every format must keep.
- The manager's store had no format number at all.

Versions are all or nothing: equal protocol numbers mix freely, and unequal ones refuse each other. Messages are encoded without field names, so
negotiating would mean keeping every old layout, and there is no old release yet to keep one for. The numbers are raised by hand, and no test notices if that is forgotten.

## Restarts

`Restart=always` is the usual choice for a unit, and is wrong here. A storage server stops when another takes its name; started again it would take the name back, and the two
would evict each other's drives in turn. So only a crash is restarted.
