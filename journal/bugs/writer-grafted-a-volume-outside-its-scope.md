# One volume's writer could graft another volume into its own

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** A client that could write only volume 1 attached volume 2 to a directory of volume 1, which can never be undone. It could not enter that volume itself, but hosts with wider credentials could.
Their users thus got past any closed directory above volume 2's proper place, and root's `rm -r` of the client's directory would have emptied volume 2.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Meta checked a request only against the volume that it serves. A graft also names a second volume.

**Fix.** A graft needs the right to write both volumes.

**Test.** `a_writer_cannot_graft_a_volume_that_it_may_not_write` in `crates/catena/tests/files/scopes.rs`.
