# A create on a host that is frozen past its lease can take effect twice

**Status:** open. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** Once, in `catena-test races --faults pause --seed 596849`. A mount was frozen for 14 s during an `open` with `O_CREAT`. Another host removed the new file meanwhile. The `open` then succeeded, and the name was back, as an empty file.

**Cause.** Not confirmed. `Client::create` opens the inode that it has made, which gives `ESTALE` if the inode has gone since. The kernel then repeats the whole call, as in [a similar bug](create-is-applied-twice.md).

**Fix.** None has been tried. That `ESTALE` should probably be `EIO`.

**Test.** None yet. Freezing the mount just before meta's reply, and removing the file after the lease had ended, did not show it, with `O_WRONLY` or with `O_RDWR`.
