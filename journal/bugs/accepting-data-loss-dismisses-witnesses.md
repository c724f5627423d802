# `catena trust --accept-data-loss` also makes volumes go on without their witnesses

**Status:** open. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** A new file was renamed over an old one, and the volume's store lost that change in a power cut. The volume waited for its witnesses.
The operator ran `catena trust --accept-data-loss` for the chains, which vouches for nothing. The volume was then served, and the name gave the old file with no error.

**Found by.** Tests of the operator's commands, on a lab.

**Cause.** `catena/src/trust.rs` dismisses the witnesses for either flag. The other flag, `--drives-are-current`, has the converse flaw: it is the advised way to end a wait for witnesses, and also vouches for every unproven drive, which serves old bytes if one has lost writes.

**Fix.** None has been built. Give the witnesses a flag or a command of their own, and advise `--accept-data-loss` for chains.

**Test.** `test_trusting_older_chains_does_not_let_an_old_store_go_on_without_its_witnesses` in `testing/regressions/test_missed_doubts.py` is expected to fail.
