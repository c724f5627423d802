# A slow read of a shared file never returned

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** While one host appended to a file, another read 8 MiB of it from slow drives. Alone the read took 2 s. Beside the appender it fetched its bytes over and over, and never returned.

**Found by.** An independent review of the clients.

**Cause.** The client gave up a shared lease that no call had *begun* to use for a second, although a read was in progress. A read whose lease ends starts again.

**Fix.** A lease for reading is not idle while a read is in progress, and its idle time counts from the end of the last read. A lease that ends for any other reason [waits for a repeated read](read-starved-by-recalls.md).

**Test.** `a_slow_read_of_a_file_that_is_being_appended_to_returns` in `crates/catena/tests/files/progress.rs`.
