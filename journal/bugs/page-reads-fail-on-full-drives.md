# Mappings, `sendfile` and `splice` can fail to read while the drives are full

**Status:** open. **Kind:** hang or crash. **Area:** the kernel's cache.

**How it showed.** Every drive was full, and several hosts kept trying to overwrite one file, part of which a snapshot had frozen.
On those hosts, `sendfile` and `splice` from the file gave `ENOSPC`, and loads from a mapping gave `SIGBUS`. That happened 15 times in one of four such outages.
`read` never failed, and no data was lost.

**Cause.** Not found. A page read now has to give up its host's shared lease for [the lease for pages](../leased-pages.md), and probably
gets the error of the writes or the repair that this waits for.

**Fix.** None has been tried.

**Test.** None. Two short tests, with overwrites and with range leases on full drives, did not show it.
