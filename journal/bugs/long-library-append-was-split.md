# A long append through the library was split

**Status:** fixed. **Kind:** lost data. **Area:** other.

**How it showed.** Two processes each appended records of 20 MiB. Most records had 4 MiB of another inside, with no error. A record that the quota refused left its first 32 MiB.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** `Client::append` made a separate append of each 16 MiB.

**Fix.** Such a record is one [direct append](../large-appends.md). Meta checks the quota for all of it, and grows the file over it in one step.
Owning the file from the first step to the last would not have kept out the process's other threads, and would leave the first steps of a record that fails.

**Cost.** The record is copied once, and the call returns only when it is durable. A record of over 16 GiB gives `EMSGSIZE`, as does one of over 16 MiB while meta runs 0.2.0.

**Test.** `crates/catena/tests/files/long_appends.rs`, and `test_long_appends_of_two_hosts_lie_whole_where_they_say` in `python/tests/test_growing_files.py`.
