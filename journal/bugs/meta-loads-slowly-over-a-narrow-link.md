# Meta may never load a large log over a narrow link

**Status:** open. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** It has not been seen. A standby loaded a log of 30 MB at 20 Mbit/s in 17 s, where an estimate said that it never would.
Narrower links have not been tried.

**Found by.** Reading the code.

**Cause.** A load asks for up to 8 MiB at once, with a time limit that counts keys and not bytes (`store/src/etcd/scan.rs`).
The request is sent again without being cancelled, so its copies share the link.

**Fix.** None has been built. Allow one large read in flight, and halve the page after a timeout.

**Test.** None, because the one attempt to show it on a lab has failed.
