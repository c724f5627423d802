# A long append through the library was split

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** An append of over 16 MiB through the Rust library or the Python package succeeded, but other writers' records lay inside it. If a quota refused it, its first 16 MiB stayed.

**Found by.** Reading the code, after the same bug had been fixed in the mount.

**Cause.** `Client::append` made a separate append of each 16 MiB.

**Fix.** Such a record is one [direct append](../large-appends.md), whoever else uses the file. Meta checks the quota for all of it, and extends the file over it in one step, so a fault or Ctrl-C cannot leave a part either.
A record of over 16 GiB gives `EMSGSIZE`, and so does one of over 16 MiB while meta is of the previous release.

The mount's way, which owns the file from the first step to the last, would not have kept out the process's other threads, and leaves the first steps of a record that fails.

**Cost.** The record is copied once, and the call returns only when it is durable.

**Test.** `crates/catena/tests/files/long_appends.rs`.
