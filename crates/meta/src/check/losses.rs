//! Compares the chunks that a check has found missing with those that their volume has on record for the status.

use std::collections::{BTreeMap, BTreeSet};

use catena_types::{ChainId, ChainVersion, ChunkId};
use catena_wire::meta::{LostChunk, Verdict};

use super::Contents;
use crate::tree::Tree;

/// How one volume's records of lost chunks should change.
#[derive(Debug, Default)]
pub struct Losses {
    /// Rows to add or to remove.
    pub changes: Vec<(ChunkId, Option<LostChunk>)>,
    /// Rows to add when their files are accepted. Until then the status reports the doubt, which a returning drive may end.
    pub in_doubt: BTreeMap<ChunkId, LostChunk>,
}

/// What a volume had on record before the chains were scanned. The scan says nothing of a loss that came later, by a restore
/// or a rollback.
#[derive(Debug, Default)]
pub(super) struct EarlierLosses {
    rows: BTreeMap<ChunkId, LostChunk>,
    rollbacks: Vec<(ChainId, ChainVersion)>,
}

impl EarlierLosses {
    pub fn of(tree: &Tree) -> Self {
        Self { rows: tree.lost_chunks.clone(), rollbacks: known_rollbacks(tree) }
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }
}

fn known_rollbacks(tree: &Tree) -> Vec<(ChainId, ChainVersion)> {
    tree.doubts.chains.iter().map(|(&chain, doubts)| (chain, doubts.known)).collect()
}

impl Losses {
    /// `is_complete` says that the check has covered every chain.
    pub(super) fn new(
        tree: &Tree,
        earlier: &EarlierLosses,
        contents: &Contents,
        missing: impl Iterator<Item = (ChainId, ChunkId)>,
        is_complete: bool,
    ) -> Self {
        let cut = BTreeSet::from_iter(tree.chunks_with_lost_bytes().into_iter().map(|(_, chunk)| chunk));
        let (mut settled, mut in_doubt) = (BTreeMap::new(), BTreeMap::new());
        for (chain, chunk) in missing {
            let is_partial = cut.contains(&chunk);
            let may_return = !is_partial && matches!(tree.verdict(chain, chunk), Verdict::InDoubt { .. });
            if may_return { &mut in_doubt } else { &mut settled }.insert(chunk, is_partial);
        }
        let (stored, found) = (&tree.lost_chunks, tree.rows_for_losses(&settled));
        let is_complete = is_complete && earlier.rollbacks == known_rollbacks(tree);
        let is_judged = |chunk: &ChunkId| {
            is_complete
                && earlier.rows.get(chunk) == stored.get(chunk)
                && contents.can_judge(tree, chunk.inode)
        };
        let added = found
            .iter()
            .filter(|&(chunk, lost)| stored.get(chunk).is_none_or(|it| it != lost && is_judged(chunk)));
        let is_whole = |chunk: &&ChunkId| !found.contains_key(chunk) && is_judged(chunk);
        let removed = stored.keys().filter(is_whole).map(|&chunk| (chunk, None));
        Self {
            changes: added.map(|(&chunk, &lost)| (chunk, Some(lost))).chain(removed).collect(),
            in_doubt: tree.rows_for_losses(&in_doubt),
        }
    }
}

#[cfg(test)]
mod tests {
    use catena_types::InodeId;

    use super::*;
    use crate::tree::Change;

    #[test]
    fn a_check_clears_no_loss_that_was_recorded_after_it_began() {
        let (mut tree, chunk) = (Tree::default(), ChunkId { inode: InodeId(7), generation: 1, index: 0 });
        let before = EarlierLosses::of(&tree);
        tree.apply(Change::LostChunk { chunk, lost: Some(LostChunk { end: 1, is_partial: false }) });
        let changes =
            |earlier| Losses::new(&tree, earlier, &Contents::default(), std::iter::empty(), true).changes;
        let after = EarlierLosses::of(&tree);
        assert_eq!(changes(&before), []);
        assert_eq!(changes(&after), [(chunk, None)]);
    }
}
