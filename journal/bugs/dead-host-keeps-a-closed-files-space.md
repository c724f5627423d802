# A dead host keeps the space of a file that it had closed

**Status:** open. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** A host wrote, closed and renamed a file, and died. Another host deleted it at once. 60 s later the empty volume still gave `EDQUOT`.
By the code that lasts an hour.

**Found by.** Tests of the metadata service, on a lab.

**Cause.** The dead host's idle holds count as open files. Meta cannot tell a dead host from one that is cut off, nor an open file from a cached one, because `open` and `close` often send it nothing.
It keeps them until the session ends, after an hour. A host's silence is stored only until its lease ends (`tick_sessions` in `meta/src/volume/sessions.rs`), so a new leader starts the hour again.

**What failed.** Release 0.3.0 freed such a file once a call on its volume lacked room. A host that was only cut off then [lost a file that it had open](open-file-is-deleted-under-a-silent-host.md), which is worse, so 0.4.0 undid that.
A first version also freed them whenever they took more than the cluster had free. A cut-off host then lost a large open file whose room nobody needed.

**Fix.** None without an operator. `catena status` says what each silent host keeps, and `catena forget --host` frees it. [The options](../silent-hosts.md) include an exact one, which would cost each `open` a round trip.

**Test.** None for the wait, which takes an hour. `test_the_space_of_a_deleted_file_comes_back_although_its_writer_has_died`, which forgets the host, and `test_a_cut_off_hosts_large_open_file_outlasts_its_name_while_no_call_lacks_room` in `testing/regressions/test_room.py`.
