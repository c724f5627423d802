# One lock on a few bytes exempted a mapping from every check

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** A rank mapped a new array, raised an 8-byte counter under `lockf`, unlocked, and filled its row. Its host died. A rename, a directory's rename, `fsync` and a snapshot all succeeded, with zeros in the row. While the host lived, they saved none of its stores.

**Found by.** An outside test of mappings under faults.

**Cause.** The client guessed which files are shared memory, as SQLite's `-shm` file is, and did not [register](mappings-that-were-not-registered.md) as their mapper. Any lock on at most 16 bytes during a page read counted, even a brief or an exclusive one, and the verdict lasted until the last close. It could not be narrower, since LMDB reads its first pages under an exclusive lock on one byte.

**Fix.** Every mapper registers, and the client's guess is gone. Meta decides when the session expires or ends. It forgets the mapper only if that host still holds a shared lock on a few bytes of a file that it has reported as locked and mapped. That is the test by which meta already spoils such a file for its other users.

**Cost.** One or two more calls to meta when a host first maps a database's lock file. A rename of its directory asks the hosts that use it for their stores.

**Test.** `test_only_a_lasting_shared_lock_makes_a_mapping_count_as_shared_memory` in `testing/regressions/test_unsaved_stores.py`.
