# If the newer copy dies during a merge, the older one takes over with no doubt

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** Chains had resumed from an older copy. A server with the lost writes returned, and was killed before the others had copied from it.
Most files then gave their old bytes, with no error. After `catena lost-writes --merge` they went on doing so once the server was back.

**Found by.** Tests of the recovery commands, on a lab.

**Cause.** The rollback is undone as soon as the returned drive is the only member (`count_merges` in `manager/src/planner/rollbacks.rs`).
The members that it replaces become its heirs before they have copied anything (`planner/membership.rs`), and take over when it dies.
Its newest version is then below theirs, so it is overwritten when it returns.

**Fix.** When a drive takes over with writes that other copies may lack, those become former holders and not heirs. That holds too if the older copy was down at the time.
The rollback is still undone at the takeover: the older copies can serve again only after `catena trust`, which records a new rollback. Leaving them heirs and the doubt open would have let a half-merged copy overwrite the returned one.

**Cost.** If the returned drive dies during a merge, the chain waits for it or for `catena trust`.

**Test.** `test_the_older_copy_stays_in_doubt_if_the_newer_one_dies_during_the_merge` in `testing/regressions/test_ends_of_doubts.py`. `test_an_older_copy_that_was_down_is_no_heir_of_the_drive_with_the_lost_writes` in `testing/regressions/test_merged_copies.py` has the variant.
