//! Forgets the chunks that a restore found missing, once no layout names them. Until then the status tells of lost files.

use catena_types::{InodeId, Layout};

use super::Volume;
use crate::tree::{Change, Tree, WriteHistory};

/// The most histories that one tick looks at.
const STEP: usize = 1000;

impl Volume {
    pub(super) fn tick_missing_chunks(&mut self) {
        if self.tree.totals.losses == 0 {
            return;
        }
        let mut rows = self.tree.write_histories.range(self.next_with_missing_chunks..);
        let outdated = rows.by_ref().take(STEP).filter(|&(&inode, history)| {
            !history.missing.is_empty() && !names_missing_chunk(&self.tree, inode, history)
        });
        let changes = Vec::from_iter(outdated.map(|(&inode, history)| Change::WriteHistory {
            inode,
            history: Some(WriteHistory { missing: Vec::new(), ..history.clone() }),
        }));
        self.next_with_missing_chunks = rows.next().map_or(InodeId(0), |(&inode, _)| inode);
        changes.into_iter().for_each(|change| self.change(change));
    }
}

fn names_missing_chunk(tree: &Tree, creator: InodeId, history: &WriteHistory) -> bool {
    history.missing.iter().any(|(generation, indexes)| {
        let names = |layout: &Layout| {
            layout.slice(indexes.clone()).runs().iter().any(|run| run.generation == *generation)
        };
        tree.layouts_using(creator).any(names)
    })
}
