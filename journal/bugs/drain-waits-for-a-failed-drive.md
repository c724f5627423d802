# `drain --wait` never returns for a server with a failed drive

**Status:** open. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** The server had no chains left and the cluster was healthy, but the command went on waiting.

**Cause.** The command waits until every drive is shown as drained, and a failed drive is always shown as failed.

**Fix.** Not yet attempted. Count a failed drive that has no chains as drained.

**Test.** `test_draining_a_server_with_a_failed_drive_ends` in `testing/regressions/test_operators_commands.py`.
