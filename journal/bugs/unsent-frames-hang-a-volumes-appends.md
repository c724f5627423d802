# 832 bytes from another volume's client hang a volume's appends

**Status:** open. **Kind:** security. **Area:** security.

**How it showed.** A client with no right to the volume announced 64 large frames to its meta server, and never sent them. Appends hung on every host,
and so did those hosts' other calls.

**Cause.** A large frame takes its announced length from one budget, in the order of arrival, whoever sent it.

**Fix.** Not yet attempted. Give each limited credentials file a share of that budget, as storage servers do.

**Test.** `test_frames_that_a_guest_never_sends_do_not_hold_up_appends` in `testing/regressions/test_hostile_clients.py`.
