# 832 bytes from another volume's client hang a volume's appends

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** A client with no right to the volume announced 64 large frames to its meta server, and never sent them. Appends hung on every host,
and so did those hosts' other calls.

**Found by.** An independent review of security.

**Cause.** A large frame takes its announced length from one budget, in the order of arrival, whoever sent it.

**Fix.** Each limited credentials file has a budget of its own, as large as the one that unlimited credentials share. All such files together have
three times that.

**Cost.** With several limited credentials files, a meta server's or a manager's large frames may take 1 GiB, in place of 256 MiB.

**Test.** `test_frames_that_a_guest_never_sends_do_not_hold_up_appends` in `testing/regressions/test_hostile_clients.py`.
