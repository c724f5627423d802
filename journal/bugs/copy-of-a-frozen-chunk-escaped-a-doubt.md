# The copy of a snapshot's chunk escaped the doubt on its original

**Status:** fixed. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** Two drives lost their last writes in a power cut, and the operator wrongly ran `catena trust --drives-are-current`. A job then changed a few bytes of files that were in a snapshot.
The third drive returned, and showed that the others had lost writes. The chains were [put in doubt](../data-in-doubt.md), but the changed chunks were now on other chains, where only another doubt would cover them.

**Found by.** Reading the code. In the test, the copies did leave their originals' chains.

**Cause.** A frozen chunk is [changed by copying it](../copy-on-write.md), to whichever chain takes the copy first. A doubt belongs to one chain, and this one is opened only after the old bytes have been copied.

**Fix.** When an operator vouches for a chain, its version leaps as for a restore's announcement, which tells clients and meta without putting anything in doubt.
On a chain whose version has ever leapt, the copy of a frozen chunk stays beside its original (`copy_beside` in `client/src/write/copy_on_write.rs`, and `copy` in `meta/src/worker.rs`).

| Option | Why not |
|---|---|
| Keep every copy on its original's chain | All clusters would lose the hedging of these writes, and wait for chains with one copy |
| Find the copies when the doubt opens | Nothing records a copy's original, and the snapshot may have been deleted by then |

**Cost.** On such a chain, a partial overwrite after a snapshot waits for that chain, as one without a snapshot does. Each host asks meta once about the chain.

**What it does not cover.** `--drives-are-current` on a drive that has lost writes still lets applications read old bytes until a newer drive returns, and no later doubt covers what they have copied.
Nor does it cover a chunk that had to leave a full chain in that time. `--accept-data-loss` has neither gap.

**Test.** `test_the_copies_of_a_snapshots_chunks_come_into_doubt_with_their_originals` in `testing/regressions/test_older_copies.py`.
