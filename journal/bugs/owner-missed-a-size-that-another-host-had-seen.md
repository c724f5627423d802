# The host that owned a file ended a call before a size that another host had seen

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A host's own write had just returned, beside another host's write that extended the file and had not returned. A load inside the new bytes then gave `SIGBUS` on the first host, although other calls had shown those bytes already.

**Found by.** The outside check of the promises, with seed 60109. Only an excerpt of that record was kept, so the call that showed the bytes is not known.
The excerpt fits this cause, and also [a write that followed the growth](change-missed-the-growth-that-it-followed.md). Each has been forced on release 0.3.0.

**Cause.** A `stat` that shows a new size [waits for the followers](growth-seen-on-one-host-is-missed-on-another.md), but meta left the file's owner out, as if it had made the file that long itself.
The growth may be older than the ownership. And the kernel counts even the owner's own write only when the writer has had a core again.
Meta also did not know that an owner follows if it had opened the file under its lease.

A reading of the code found a second way. A host that was giving up its ownership answered a notice with its own size until the reply to its last commit had arrived, although another host could have extended the file by then.

**Fix.** An owner that follows says so when it answers another host's `stat`. Meta assumes nothing about its kernel's size, and waits for it as for any follower. During a last commit, a notice is answered with the larger of the two sizes.

**Cost.** A `stat` of a file that its owner is extending, and also has open for reading, takes a round of notices.

**Test.** `test_a_size_that_another_host_has_seen_is_inside_the_file_on_its_owner` in `testing/regressions/test_seen_sizes.py`, and `a_reader_waits_for_an_owner_that_follows` in `crates/meta/src/volume/tests/followers.rs`. No test forces the second way.
