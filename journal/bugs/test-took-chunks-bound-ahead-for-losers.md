# A test took empty chunks past the end for losing copies

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** On a busy machine, `slices_go_around_a_hung_drive_and_the_losing_copies_are_collected` failed in 10 of 48 runs. It waited for
exactly 14 chunks, and found 15 to 17.

**Found by.** A test that failed on a busy machine.

**Cause.** No chunk had two copies. Since [no write is split past the end of a shared file](stat-shows-a-size-inside-a-write.md), the test's last call
may be written through, and meta then binds up to three empty chunks after it, as it always has.

**Fix.** The test now compares the chunks' indexes: each of the 14 exactly once, followed at most by those three.

**Test.** That test, in `crates/catena/tests/files/slices.rs`. It passed 72 runs of 72.
