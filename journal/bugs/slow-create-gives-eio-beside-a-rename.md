# A slow `open` with `O_CREAT` gave `EIO` on a healthy host

**Status:** open. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** Once, on overloaded cores, a creating `open` gave `EIO` while other hosts renamed files over its name. The mount logged that the file had been deleted while the host was out of touch.

**Found by.** `catena-test races --faults pause`.

**Cause.** Not traced. By reading, the create succeeded, another host replaced the name, and meta removed the inode after its grace of 1 s, before the open had registered.

**Fix.** None yet.

**Test.** None yet, because it has been seen once and has not been repeated.
