# A hostile writer can have its volume's store refused as an old copy

**Status:** open. **Kind:** security. **Area:** security.

**How it showed.** A client that may write a volume joined with a made-up position in its log. The leader marked the store as an old copy and stopped.
The mark outlasts the client's revocation. The way back is `catena backup --from-store` and a restore, which fails every open writer.
A client that may only read cannot do this, and no other volume is affected.

**Cause.** [Running clients are witnesses](old-copy-of-etcd-was-served.md) against an old copy of etcd, and meta cannot check what they say.

**Fix.** Not attempted. Leaders could sign positions with a key in the store. But a copy from before the key was made would then dismiss honest witnesses,
and lose data silently. A writer can already delete all of the volume's files, so we kept the protection against lost data.

**Test.** `a_writer_cannot_stop_its_volume_by_claiming_to_have_seen_later_changes` in `crates/catena/tests/files/scopes.rs`.
