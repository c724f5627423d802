# A host that kept writing a file starved another host's rename of it

**Status:** fixed. **Kind:** hang. **Area:** writes, locks and syncs.

**How it showed.** A review found it, and a test of meta showed it. One host kept writing a file and needed 200 ms to flush it, as with a log that is being rotated.
Another kept using its directory, and needed 75 ms to answer a recall. A third host's `rename` or `link` of the file never returned.

**Found by.** A review; whose is not recorded.

**Cause.** The call first recalled the writer's lease, and then the directory's. While it waited for either, the other was granted again. Meta withholds the leases that a waiting call
needs, but the call had not yet said that it needed the directory's. An exchange of two files that were being written starved in the same way.

**Fix.** The call recalls the directory's leases and the names leases first, so they are withheld while it waits for the writers. It also waits for no ownership that began after it arrived.

**Cost.** While a rename waits for a slow writer, lookups in its directories go to meta.

**Test.** `a_writer_and_a_busy_directory_cannot_starve_a_rename_or_a_link` in `crates/meta/src/volume/tests/syncs.rs`.
