# Moving a drive, as documented, locks out the server that gets it

**Status:** open. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** A drive was pulled from a running server and listed in another. The manager refused that second server, with all its drives, for as
long as the first one ran.

**Cause.** The manager counts a drive as in use although its old server reports it as failed.

**Fix.** Not yet attempted. A server is no rival for a drive that it reports as failed. Where a drive is really contested, refuse the drive and not
the server.

**Test.** `test_a_drive_can_be_moved_while_its_old_server_runs` in `testing/regressions/test_operators_commands.py`.
