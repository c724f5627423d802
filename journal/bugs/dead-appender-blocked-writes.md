# A host that died in a large append blocked another host's writes without limit

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** A host died while it appended 600 kB. Another host's overwrite of the last chunk was still waiting after 95 s. A `stat` from a third host freed it.

**Found by.** The outside check of the promises.

**Cause.** Meta keeps an expired host's records until another host's call waits for them, and looked for such a call only at the end of each tick. But at the start of each tick it recalled the lease of the waiting writer, whom it took to be alone on the file. That refused the call, so none was waiting. The client got its lease again and repeated the call, for ever.

**Fix.** A writer is not alone while another host has records in the backlog. Meta also looks at the backlog as soon as a call begins to wait on the file.

**Test.** `a_silent_writer_loses_its_record_to_the_only_other_writer` and `a_call_that_waits_for_an_expired_writer_need_not_last_until_the_next_tick` in `crates/meta/src/volume/tests/direct_appends.rs`.
