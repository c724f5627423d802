# `getcwd` gives `ENOENT` after a rename on its own host

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A working directory was renamed while three processes polled for a file under its old name. After about half of 300 renames `getcwd` gave `ENOENT`, and still did 5 s later.
On ext4 it never did.

**Found by.** Running real programs on a lab's mounts.

**Cause.** The kernel revalidates the old name without the directory's lock. If that lookup's `ENOENT` came after the rename's reply, the kernel unhashed the entry that it had just moved.

**Fix.** Such a lookup began before the rename returned, so it gets the directory (`mount/src/adapter/old_names.rs`), and [its call fails at the next request](own-rename-keeps-the-old-name.md). A lookup that arrives during the rename must be of that kind, since any other needs the lock that the rename has.
For one that arrives in the next ten seconds, the caller's kernel stack decides.
The first version failed once in 14 runs. By reading, a lookup from before the rename could be recorded after it, and a void look at the stack was not repeated.

**Cost.** For those ten seconds, a lookup of the old name inspects its caller. On a kernel that shows no stacks, only the lookups that arrive during the rename are recognised.

**Test.** `test_getcwd_follows_its_own_hosts_rename_beside_lookups_of_the_old_name` and `test_getcwd_follows_many_renames_while_the_old_names_are_polled` in `testing/regressions/test_kernels_own_answers.py`.
