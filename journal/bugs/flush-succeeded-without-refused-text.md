# Python: `flush` and `close` succeeded without text that `write` had accepted

**Status:** partly fixed. **Kind:** lost data. **Area:** the Python package.

**How it showed.** A text file's `flush` gave `EDQUOT`. The job made room, repeated the `flush` and closed. Both succeeded, and 50 lines were missing. With gzip the whole file was unreadable.
After `gc.freeze`, Ctrl-C in a `flush` dropped lines in the same silence.

**Found by.** An outside test of the Python package.

**Cause.** A text file or a codec forgets the bytes of a write that fails. The package took a refusal to be harmless, since the program had seen an error, although the bytes were from earlier calls.
For other failures it asked the collector whether the file had a wrapper, and the collector hides frozen objects.

**Fix.** The package's own text file says whose bytes it is passing on. What its `flush` could not store for want of room is kept, and written first by the next `write`, `flush`, `fsync` or `close`.
A refusal of nothing but the running `write`'s text is harmless. Any other failed write under a wrapper fails every later `fsync` and `close`.
A file that is frozen is looked for with the collector thawed, which is then frozen again.
A text file's `close` calls the native `flush`, because a signal handler that raised on entering the package's own dropped the pending text. After a refused first `write`, also one that follows `seek(0)`, the encoder starts again, so the byte order mark is not lost.
After any refused `write` the encoder gets its earlier state back. Otherwise `iso2022_jp` and `hz` lost a shift sequence, so that the text after it was garbled, and `big5hkscs` lost a letter that it had held back.
Python's text file has no attribute for its encoder, so the package asks the collector for it.

**Cost.** Each `write` in an encoding that can have a state saves that state. UTF-8 has none.

**Options that lost.** Failing `close` after every refusal in such an encoding would report losses that did not happen, since `gbk` and `shift_jis` have the same kind of encoder and no state.
Counting every refused write as a gap needs no search, but then a program that writes bytes directly, and has handled `ENOSPC`, gets an error from `close`.
The first fix kept all that any text file passed on. An outside test then repeated a refused `write` three times, and found its record four times in the file.
Keeping a codec's bytes is unsafe: gzip skips its checksum for a write that raises.

**Left.** A codec that the program itself puts around the file, and that is no `io.IOBase`, is not found. The program gets that write's error, and no later one, as with an unbuffered local file.
No search can end this. An object that holds the file and has a `write` method may be such a codec, or a logger that passes its lines straight on. The file sees the same calls from both, and failing the logger's `close` would report a loss that did not happen.

**Test.** `testing/regressions/test_refused_text.py`, where `test_close_fails_once_the_bytes_of_a_codec_that_is_no_stream_have_been_refused` is expected to fail.
