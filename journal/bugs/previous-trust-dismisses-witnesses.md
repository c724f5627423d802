# Release 0.2.0's `catena trust --accept-data-loss` makes an upgraded cluster serve an old store

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** On a cluster at level 6, a new file was renamed over an old one, and the volume's store lost that change in a power cut. The volume waited for its witnesses.
The operator's machine still had 0.2.0. After its `catena trust --accept-data-loss`, the name gave the old file with no error. After this release's command the volume went on waiting.

**Found by.** Tests of upgrades and restores, on a lab.

**Cause.** [The earlier fix](accepting-data-loss-dismisses-witnesses.md) is only in the command, `catena/src/trust.rs`. Meta obeys `AwaitedWitnesses { dismiss: true }` from protocol 9, whose commands send it for either flag.

**Fix.** A meta server that does not lead refuses a dismissal from protocol 9, which does not say which flag was given.

**Cost.** The previous release's `--drives-are-current` is refused there too, so the operator needs this release's command.

**Test.** `test_an_older_releases_trust_does_not_make_an_unchecked_store_lead` in `testing/regressions/test_two_releases.py`. It sends the old command's request, so that it needs no old binary.
