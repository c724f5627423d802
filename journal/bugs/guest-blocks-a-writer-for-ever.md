# A client with no right to a volume blocks its writers for ever

**Status:** open. **Kind:** security. **Area:** security.

**How it showed.** The client claimed a lease on a file from a new session every 4 s, and a write to that file never returned.

**Cause.** A session that names any predecessor may send claims, and meta grants a claimed read lease although it never gave it, and although a writer
is waiting.

**Fix.** Not yet attempted. Honour a claimed lease only from a session that this leader inherited, and grant no lease while a conflicting call waits.

**Test.** `test_a_guests_claims_do_not_block_a_writer` in `testing/regressions/test_hostile_clients.py`.
