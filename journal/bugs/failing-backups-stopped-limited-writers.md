# Backups that kept failing stopped a volume's limited writers

**Status:** fixed. **Kind:** hang or crash. **Area:** metadata and backups.

**How it showed.** In a test of meta, a file that filled the quota was replaced after each of several backups that began and did not finish.
The kept chunks passed the volume's [limit on chunks](limited-clients-and-containers-are-trusted-too-far.md), beyond which writes with limited credentials wait.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Each attempt makes meta [keep another copy](append-after-a-backup-lost-older-bytes.md) of every chunk that is then replaced, and only complete backups let copies go. The limit allowed for a fixed number.

**Fix.** Meta counts the attempts, and the limit grows with them until their copies have gone. It does not delete those copies sooner, because it cannot tell a failed backup from a slow one that will need them.

**Cost.** Three more numbers in a record of format level 4. The copies take space until three more backups are complete.

**Test.** `backups_that_keep_failing_do_not_take_a_volume_beyond_its_limit_on_chunks` in `crates/meta/src/volume/tests/frozen_chunks.rs`.
