# A damaged list of lost chunks counted as empty

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** A block was corrupt on all members, whose `lost` files were damaged too. A former member returned with the block, and was told to discard its copy.

**Found by.** A review of the design, and then a test on a lab.

**Cause.** Every unreadable side file counted as absent, and an absent list as empty.

**Fix.** A drive whose list is damaged lists all its chunks, and reads each. From format level 6 on, every drive has the file, so a missing one is damage too.

**Cost.** Such a drive reads all its data once.

**Test.** `test_a_damaged_list_of_lost_chunks_does_not_cost_the_only_good_copy` in `testing/regressions/test_damaged_drives.py`.
Its first form failed once in CI, although the block was repaired 50 ms later. It took a reported size of zero for the discard, and read before the manager had heard from the returning server.
