# A directory's old name was found after another host had seen the new one

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** One host renamed a directory, and another saw the new name. Until the `rename` returned, calls on the first host still found the directory by its old name, and could create files through it.

**Found by.** The chaos check of names.

**Cause.** If the kernel's check of a cached name fails during a rename, the kernel drops the record that the rename moves. That [breaks `getcwd`](own-rename-beside-a-lookup-breaks-getcwd.md), and unmounts what is below the directory.
So the mount gave such a lookup the directory. That is right on one host, where nobody can see the new name before the old one is gone, but not on two.

**Fix.** The lookup still gets the directory, and its thread gets `ENOENT` at the `GETATTR` that follows (`mount/src/adapter/old_names.rs`). If the name has been given to another inode, it gets `ESTALE`, and the kernel starts the call again.
The kernel sends that request whenever a path goes through the directory, and for `stat`, `access`, `chdir` and an `open` for reading.
`statfs`, and the owner's `chmod` and `utimensat`, get the error at their own requests. `readlink` gets the directory if the name still is one, since its answer is then the same.
Any other call on the old name itself gets `EINTR` from the lookup, because `fuse_dentry_revalidate` keeps its record only after `EINTR` and `ENOMEM`.

Our first version also gave `EINTR` when the kernel was checking a later file of that name, which another host had removed. Chaos found that in its second run.
The mount now notes when the old name is reused. A lookup that arrives after that gets no `EINTR`, so a thread that has waited for a core all that time, in a call that sends no `GETATTR`, can still get the directory.
That is wrong only if the call began after another host had seen the new name and before the `rename` returned, and the old name was then both reused and removed before its lookup arrived. No run has shown it.

| Option | Why not |
|---|---|
| `EINTR` for every such lookup | Programs that poll for a file below the old name would fail, and `stat` is seldom repeated |
| Wait until the rename has returned, and then give `ENOENT` | The kernel drops the moved record all the same |
| Give `ENOENT` before the rename is answered | The kernel unmounts what is below the directory, and `getcwd` fails for a moment |

**Cost.** During its host's rename of a directory, a call such as `chown`, `readlink` or `open` with `O_PATH` on the old name can give `EINTR`, having done nothing.
If the name still exists, as after `RENAME_EXCHANGE`, a call that meets the rename twice gives `ESTALE`: 4 of 15,204 calls did, beside 1,186 exchanges. Release 0.3.0 gave neither error.
If the mount cannot read its callers' kernel stacks, so can such calls on a path below that name.

**Test.** None for what remains, which needs a thread to stall inside the kernel between two steps of one lookup. For the rest, `test_an_old_name_is_not_found_once_another_host_has_seen_the_new_one` and the test after it, in `testing/regressions/test_kernels_own_answers.py`.
