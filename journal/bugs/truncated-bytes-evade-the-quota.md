# Truncated bytes evaded the quota, and could stop a volume's writers for ever

**Status:** fixed. **Kind:** hang or crash. **Area:** security.

**How it showed.** A program wrote files of 4 MiB and truncated each to three bytes. The volume's quota of 8 MiB looked unused, but the chunks soon passed
[their limit](limited-clients-and-containers-are-trusted-too-far.md), and from then on the volume took no write with limited credentials. On a host with other credentials, any user could fill the drives in this way.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** A truncation frees only whole chunks. The rest of the last chunk is a dirty tail, which meta removed only before the file's next write or snapshot.
The quota does not count those bytes, the storage servers do, and the sweep cannot delete a chunk that a file names.

**Fix.** While a volume's chunks are over their limit, meta also trims the dirty tails of the files that nobody is writing, 32 at a time.
The first version tried 32 files twice a second, which a writer can outrun, and let a file's readers take it back between tries.
Now each tick starts more, and a trim goes ahead of the calls that wait on its file.

**Cost.** Each such trim recalls the file's read leases, and new readers wait for that. A volume that is within its limit, or has no quota, still keeps up to one chunk's worth for each truncated file.

**Test.** `bytes_that_were_truncated_away_do_not_keep_a_limited_writer_waiting` in `crates/catena/tests/files/scopes.rs`, and
`a_dirty_tail_can_be_trimmed_without_a_writer_once_its_readers_have_let_go`, `readers_that_keep_coming_back_cannot_keep_a_dirty_tail_from_being_trimmed` and
`one_pass_trims_all_dirty_tails_a_few_at_a_time` in `crates/meta/src/volume/tests/writing.rs`.
