# `drain --wait` never returns for a server with a failed drive

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** The server had no chains left and the cluster was healthy, but the command went on waiting.

**Found by.** An independent review of the control plane.

**Cause.** The command waits until every drive is shown as drained, and a failed drive is always shown as failed.

**Fix.** A failed drive that is being drained is shown as drained, with its failure, once no chain names it.

**Test.** `test_draining_a_server_with_a_failed_drive_ends` in `testing/regressions/test_operators_commands.py`.
