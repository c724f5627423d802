# Python: a long write that raises leaves its first bytes in the file

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the Python package.

**How it showed.** At a quota, a text file's `write` of 40 MiB raised `EDQUOT`. The job wrote one line in its place, and `close` succeeded. The file had that line, and then 16 MiB of the refused text.

**Found by.** An independent test that compared refused saves through the package with those on a mount.

**Cause.** `Client::write` stores a long write in steps of 16 MiB, and gives the same error whichever step is refused. The package takes that error to mean that nothing was stored, so it neither moves the position nor counts a gap. A mount returns a short count.

**Fix.** A text file remembers where such a write may have left text. Its `fsync` and `close` fail until later writes have replaced that text, or a truncate has cut it off. The package does not cut it off itself, since another writer's bytes may follow it.

**Cost.** The bytes are reported, and not taken back: the package's README had said that no write which raises stores anything. Over older contents, `close` fails even if the first step was refused.

**Still open.** A binary file records nothing, because `_excuse_gap` in `python/catena/_file.py` looks only at files under a text layer. Its `close` succeeds. Repeat the write, or truncate the file.

**Test.** `test_a_long_write_that_raises_stores_nothing_or_fails_the_close` and `test_a_file_closes_once_the_refused_text_is_replaced_or_cut_off` in `testing/regressions/test_long_refused_text.py`. `test_a_long_binary_write_that_raises_stores_nothing_or_fails_the_close` there is expected to fail.
