# Loaders read a transaction's uncommitted files

**Status:** fixed. **Kind:** wrong answer. **Area:** other.

**How it showed.** A loader of `catena://corpus/*` got a shard that a producer was still writing in a transaction.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** The file's temporary name begins with a dot, but fsspec's `*` matches dots.

**Fix.** `ls`, on which every search rests, omits such names.

**Cost.** A killed transaction's files can be found only through a mount or `Client.listdir`.

**Test.** `test_no_listing_shows_a_file_that_has_not_been_committed` in `python/tests/test_fsspec_arguments.py`.
