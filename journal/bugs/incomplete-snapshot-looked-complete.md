# A snapshot that had left a file out looked complete to programs

**Status:** fixed. **Kind:** wrong answer. **Area:** snapshots.

**How it showed.** A data set had the files a, b and c, and a host that appended to b died. A job that read the newest scheduled snapshot got a and c, and no error. Only the command and the status said that it was incomplete.

**Found by.** A review of the design, and then an outside test of the Python package.

**Cause.** An entry that led to no member of the snapshot was skipped.

**Fix.** Such an entry leads to a view that stands for all of the snapshot's left-out files. It has one byte and no layout, so reading it gives `EIO`, and `catena snapshot restore` skips it.
That view is numbered by the snapshot's ID, so nothing new is stored, and older snapshots get it too.
It needs format level 8: an outside test found that 0.4.0's command, on a host that is yet to be upgraded, stops at that name and restores nothing.

Opening it fails too. At first only reads did, and a test of that fix showed that `cp` then emptied the live file that it was to replace.

**An option that lost.** Keeping the file as a member would freeze its chunks under a host that may still be writing them in place.

**Test.** `test_a_file_that_a_schedule_left_out_keeps_its_name_and_gives_an_error`.
