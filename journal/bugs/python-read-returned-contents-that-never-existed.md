# Python: `read()` returned contents that the file never had

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A file went from `step 99` to `step 100` in one write, and a reader got `step 10`. `cat_file` and `cat_ranges`
did the same.

**Found by.** An independent review of the clients.

**Cause.** They asked for the size, and then read that many bytes.

**Fix.** They ask for more than the size, since only a short read proves where the file ends, and repeat a read that comes back
full. A range that counts from the end is cut from the end that the read itself found.

**Cost.** `cat_ranges` copies a range that reaches the end of its file once more. A range with a negative bound reads on to the
end of the file.

**Test.** `test_a_file_that_grows_after_its_size_was_asked_for_is_read_whole` in `python/tests/test_files.py`.
