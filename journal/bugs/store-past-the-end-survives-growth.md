# A store past the end of a file can survive its growth through an alias

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A host mapped a file, and stored to the last page, past the end of the file. Another host had renamed the file or changed its mode, and the first host extended it through a descriptor that it had opened since.
Other hosts then read those bytes where the file should have zeros. No store inside the file was lost. On a busy machine it showed in 16 runs of 146.

**Found by.** CI.

**Cause.** Not traced.

**No fix has been built.** Do not store past the end of a file.

**Test.** `test_a_store_past_the_end_is_gone_after_growth_through_an_alias` in `testing/regressions/test_aliases.py` is expected to fail, though not every time.
