# A hostile writer could have its volume's store refused as an old copy

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** A client that may write a volume joined with a made-up position in its log. The leader marked the store as an old copy and stopped.
The mark outlasted the client's revocation. The way back was `catena backup --from-store` and a restore, which fails every open writer.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** [Running clients are witnesses](old-copy-of-etcd-was-served.md) against an old copy of etcd, and meta could not check what they said.

**Fix.** A leader signs each position with the key of its `server.pem`, and a client's join carries the signature. A leader marks its store only if
the signer's certificate is a server's, from the cluster's authority. Any other client that claims a later position merely gets no session.
A key in the store would not do, because a copy from before the key was made would dismiss honest witnesses. Clients that may only read now count as witnesses too.

**Cost.** One signature for each commit, and about 450 bytes more in each of meta's replies. If the authority is replaced while the store goes back,
the witnesses wait but cannot stop the volume. The same holds for a signature whose signer has been revoked, until the client's next reply replaces it.
Otherwise a leaked `server.pem` could stop any volume for ever after. The drives remain witnesses in both cases.

**Test.** `a_writer_cannot_stop_its_volume_by_claiming_to_have_seen_later_changes` in `crates/catena/tests/files/scopes.rs`,
and `a_revoked_servers_signature_does_not_count` in `crates/wire`.
`testing/regressions/test_old_stores.py` shows that honest witnesses are still believed.
