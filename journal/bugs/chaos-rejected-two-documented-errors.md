# Chaos rejected two documented errors

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** Two of ten runs on a busy machine failed. In one, `catena remount` gave up because calls in flight took over 10 s while another
host was dead. In the other, a host that had been silent got one `EIO` from `fsync`, and its `close` then succeeded. No data was lost in either.

**Cause.** Chaos demanded that every upgrade succeed, although other faults can hold calls up for longer than the command waits. And it took every
failed sync on a host that had been hit for a failed write-back, although meta also tells that host [of a loss that it only
assumes](healthy-host-hears-of-another-hosts-loss.md).

**Fix.** Beside another fault, an upgrade that was refused for that reason is repeated, and must succeed within a minute. A failed sync need not be
repeated if its descriptor took a write after the lease had ended. Its writes then count as durable, and are checked as such.

**Test.** `a_descriptor_that_took_a_write_after_its_hosts_silence_need_not_repeat_an_assumed_loss` in `testing/chaos/src/check/errors.rs`. Only chaos
itself tests the repeated upgrade.
