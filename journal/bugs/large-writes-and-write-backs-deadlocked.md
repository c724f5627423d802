# Two hosts' large writes and write-backs waited for each other

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** Each of two hosts stored to mappings of 24 files, and then wrote 8 MiB into each of the other's. With no fault, all calls still waited after 100 s.

**Found by.** A test of mappings beside large writes, on a lab.

**Cause.** The writes held all of the mount's memory for writes while they waited for the other host's lease. That host could not give the lease up before its write-backs had ended, and those waited for memory behind its own writes.

**Fix.** Once that budget has not changed for half a second, write-backs go over it. A budget of their own would not do, because a write-back can wait for a lease too.

**Cost.** During such a stall the mount can exceed `--call-memory-mib` by the pages that the kernel is writing back.

**Test.** `test_two_hosts_write_to_files_in_which_the_other_has_unsaved_stores` in `testing/regressions/test_call_memory.py`.
