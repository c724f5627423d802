# A chunk that has moved off a trusted chain is not put in doubt later

**Status:** open. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** An operator ran `catena trust --drives-are-current` on drives that had lost writes. A write then [moved a chunk](../moved-chunks.md) off that chain.
When a returning drive proved the loss, the file went on giving its old bytes, and not `EIO`.

**Found by.** `test_files_are_in_doubt_once_a_drive_shows_that_the_trusted_ones_had_lost_writes`, in 4 runs of 8.

**Cause.** Doubt follows the chain that a chunk is on now. A move copies the chunk's other bytes, and the layout keeps no record of where they came from.

**Fix.** The needless move that the test met is gone. A trusted chain that stays at one copy still has its chunks moved. An owner could refuse to move a part of a chunk off a chain that may yet be rolled back.

**Test.** None yet for what remains, which needs a trusted chain that is kept from repair.
