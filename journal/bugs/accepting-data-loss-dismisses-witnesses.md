# `catena trust --accept-data-loss` also makes volumes go on without their witnesses

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** A new file was renamed over an old one, and the volume's store lost that change in a power cut. The volume waited for its witnesses.
The operator ran `catena trust --accept-data-loss` for the chains, which vouches for nothing. The volume was then served, and the name gave the old file with no error.

**Found by.** Tests of the operator's commands, on a lab.

**Cause.** `catena/src/trust.rs` dismisses the witnesses for either flag. The other flag, `--drives-are-current`, has the converse flaw: it is the advised way to end a wait for witnesses, and also vouches for every unproven drive, which serves old bytes if one has lost writes.

**Fix.** `--accept-data-loss` dismisses only the witnesses of a server that already leads, and so knows that its store is current. A server that is still checking its store needs `--drives-are-current`.
That flag still vouches for witnesses and chains alike, so give `--accept-data-loss` first if the drives may have lost writes.

**Cost.** After a power cut that destroys most witnesses, the operator runs two commands.

**Test.** `test_trusting_older_chains_does_not_let_an_old_store_go_on_without_its_witnesses` in `testing/regressions/test_missed_doubts.py`.
