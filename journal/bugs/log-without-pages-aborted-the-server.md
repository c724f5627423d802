# A log without pages aborted the server

**Status:** fixed. **Kind:** hang or crash. **Area:** security.

**How it showed.** The fuzzer's `drive` target failed within a second, with a division by zero.

**Found by.** The fuzzer's `drive` target, which an independent review of security ran.

**Cause.** The log's size comes from the index, and was not checked.

**Fix.** A log of fewer than four pages is damage.

**Test.** `a_log_without_pages_is_damage` in `crates/chunks/src/tests/damage.rs`.
