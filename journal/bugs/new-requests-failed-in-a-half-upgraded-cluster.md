# Mappings and backups failed in a cluster that was half upgraded

**Status:** fixed. **Kind:** hang or crash. **Area:** other.

**How it showed.** A lab was upgraded node by node under load. While a new mount had a meta leader of protocol 7, every page fault
gave `SIGBUS`. While such a leader had a new standby, `catena backup` waited a minute and failed with "none of ... is the leader".
No release had these bugs: they came with [leased pages](../leased-pages.md) and [the chunks that are kept for backups](append-after-a-backup-lost-older-bytes.md).

**Found by.** A rolling upgrade of a lab under load.

**Cause.** Both callers waited for `Unsupported` and then fell back. The mount's fallback looked for a kind of request that it no longer
sent. The backup never saw the error, because the search for a leader goes on while any server says that it is a standby.

**Fix.** `Service::downgrade` chooses the older request in both cases, before anything is sent.

**Test.** The two tests with `protocol_7` in their names, in `crates/wire/src/tests/evolution.rs`. CI has no binary of the last release, so
only `testing/measure/rolling-upgrade` runs the two releases together.
