//! Compares the chunks that a check has found missing with those that their volume has on record for the status.

use std::collections::{BTreeMap, BTreeSet};

use catena_types::{ChainId, ChunkId};
use catena_wire::meta::{LostChunk, Verdict};

use crate::tree::Tree;

/// How one volume's records of lost chunks should change.
#[derive(Debug, Default)]
pub struct Losses {
    /// Rows to add or to remove.
    pub changes: Vec<(ChunkId, Option<LostChunk>)>,
    /// Rows to add when their files are accepted. Until then the status reports the doubt, which a returning drive may end.
    pub in_doubt: BTreeMap<ChunkId, LostChunk>,
}

impl Losses {
    /// `is_complete` says that the check has covered every chain.
    pub(super) fn new(
        tree: &Tree,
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
        let added = found
            .iter()
            .filter(|&(chunk, lost)| stored.get(chunk).is_none_or(|it| is_complete && it != lost));
        // A check finds no short chunk in a file that is being written.
        let is_whole = |chunk: &&ChunkId| {
            is_complete && !found.contains_key(chunk) && !tree.is_being_written(chunk.inode)
        };
        let removed = stored.keys().filter(is_whole).map(|&chunk| (chunk, None));
        Self {
            changes: added.map(|(&chunk, &lost)| (chunk, Some(lost))).chain(removed).collect(),
            in_doubt: tree.rows_for_losses(&in_doubt),
        }
    }
}
