# Python: a refused write keeps its file open, so the short save can be published

**Status:** fixed. **Kind:** lost data. **Area:** the Python package.

**How it showed.** At a quota, `pickle.dump(state, bz2.open(fs.open(draft, "wb"), "wb"))` and `fs.mv` raised nothing, and replaced a good checkpoint with an empty file. On a mount that rename gives `EIO`.

**Found by.** An independent test that compared refused saves through the package with those on a mount.

**Cause.** After a failed write, `wrappers_of` in `python/catena/_wrappers.py` lists what refers to the file, and then what refers to the dictionaries among those. The list is one of them, and so contains itself.
That cycle keeps the file open until Python's next collection. Meta hears of [a refused last write](refused-last-write-was-published.md) only at the `close`, which then comes after the rename.

**Fix.** The two results go into a new list.

**Test.** `test_a_save_whose_codec_was_refused_in_its_finaliser_is_not_published` in `testing/regressions/test_unclosed_saves.py`.
