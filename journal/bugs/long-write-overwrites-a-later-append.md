# A write of over 16 MiB that extends a file can overwrite another host's append

**Status:** open. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** One host wrote 40 MiB at 1 MiB of an empty file, while another appended a record and synced it. In either order of the two calls the record would survive. In 17 of 20 tries it was gone.

**Found by.** A check of recorded calls, on a lab.

**Cause.** Each step of a plain write publishes its own size. The record is placed at the end of one step, and the next step replaces it.

**Fix.** None has been built. Owning the file from the first step to the last would make the writers of one checkpoint's slices take turns. Setting the size first would show zeros, and leave them after a failure.
Meta could instead be told where the call ends, and hold appends back until then.

**Test.** `test_an_append_beside_a_long_write_that_extends_the_file_survives` in `testing/regressions/test_split_outcomes.py` is expected to fail.
