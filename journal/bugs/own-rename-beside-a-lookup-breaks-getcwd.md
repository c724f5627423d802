# `getcwd` gives `ENOENT` after a rename on its own host

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A working directory was renamed while three processes polled for a file under its old name. After about half of 300 renames `getcwd` gave `ENOENT`, and still did 5 s later.
On ext4 it never did.

**Found by.** Running real programs on a lab's mounts.

**Cause.** Probably: the kernel revalidates the old name without the directory's lock. If that lookup's `ENOENT` (`mount/src/adapter/names.rs`) comes after the rename's reply, the kernel unhashes the entry that it has just moved.

**Fix.** None has been built. Answer a lookup that overlaps this host's rename of that name with the old entry.

**Test.** `test_getcwd_follows_its_own_hosts_rename_beside_lookups_of_the_old_name` in `testing/regressions/test_kernels_own_answers.py` is expected to fail, though not in every run.
