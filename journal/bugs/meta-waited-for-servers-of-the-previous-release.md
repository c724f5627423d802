# During an upgrade, meta waited 5 s for storage servers that were up

**Status:** fixed. **Kind:** hang or crash. **Area:** metadata and backups.

**How it showed.** Meta servers are upgraded before storage servers. One that started with no leader beside it then stalled calls for 5 s more, and logged `waiting for storage servers`.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The previous release refuses the request for its positions. Meta took that for silence, and gave the servers [time to answer](new-manager-ends-metas-wait-for-witnesses.md).

**Fix.** The refusal counts as an answer. It is an incomplete one, so the leader goes on asking.

**Test.** `a_server_of_the_previous_release_is_not_taken_to_be_silent` in `crates/chunk-client/tests/faults/witnesses.rs`.
