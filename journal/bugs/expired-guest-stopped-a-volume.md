# A client with no right to a volume could stop it for an hour

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** In a test of meta, a guest let one of its sessions expire. After a failover, that session named another of the guest's as its predecessor.
An unlink then did not return. In the same way, with no failover, a reader held up a write that extended a file.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** A successor inherits meta's waits for its predecessor's claims and sizes, which end when the session answers or expires. The takeover came before the check of the join's floor.
A join with the wrong floor left the successor expired, so it could not expire again, and the waits lasted until it ended an hour later.

**Fix.** An expired session takes another over only in a join that also ends its expiry.

**Cost.** None.

**Test.** `a_guest_cannot_stop_a_volume_after_a_failover_by_leaving_its_claims_to_an_expired_session` and the test before it in `crates/meta/src/volume/tests/access.rs`.
The `volume` fuzzer now checks that meta stops waiting for silent clients' claims.
