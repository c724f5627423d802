# After a crash in a partition, a late `open` emptied the checkpoint that another host had published

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A host was cut off, and its job waited in `open("draft/shard", "wb")`. Another host wrote that file, and renamed `draft`. The first host's serving process crashed, and the host returned. The `open` succeeded, and the published file was empty.

**Found by.** An outside test of the mount.

**Cause.** [A late change is checked against the lookups that it rests on](late-change-by-path-hits-a-published-file.md). Those had died with the process, so its successor had no name to check.

**Fix.** Meta tells a successor whether the session that it took over had expired. Only then can a leased name have changed unknown to the host.
Such a successor answers a thread's first change with `ESTALE`, and the kernel walks the path again. That applies to the threads that it hears from within 10 s of the takeover (`mount/src/adapter/by_path.rs`).
Our first version spared a walk that it had seen from the root on. An outside test then lost a file through a symbolic link, whose target is walked from the root too.
A walk that has had `ESTALE` already is whole, and the kernel does not repeat a `bind`, so neither is refused. Our first version refused both, which an outside test found.

**Cost.** The kernel repeats a call only once. So if such an `open` then loses a race to create its file, the program gets `ESTALE`.

**Limits.** The fact is not stored. It is lost if the successor crashes too before it has served the change, or if meta fails over while its answer to the takeover is on the way. Meta servers of 0.4.0 do not report it.

**Test.** `test_a_late_change_spares_what_was_published_although_the_serving_process_crashed` in `testing/regressions/test_late_changes_by_path.py`, and the test of a link after it.
