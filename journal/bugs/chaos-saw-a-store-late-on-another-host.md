# Chaos once saw a store on its own host, and then the old value on another

**Status:** open. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** Chaos on confined mounts, with seed 700199, reported a stale read of `mappings/contested`, a second after an outage of all storage servers.
One host was in a store's `msync`, and loaded the new value. 38 ms later another host loaded the old one. The `msync` returned 0.45 s after that, and the other host's next load was right.

**Cause.** Not traced. [The semantics](../../docs/semantics.md) promise a store to other hosts only after `msync`, so the checker may be wrong to count a host's load of its own store.
But a host that stores usually owns the file, so the other host's page may also have outlived its lease.

**Fix.** None has been tried, and the checker is unchanged. It can therefore fail CI again.

**Test.** None yet, beyond chaos itself, which has shown it once.
