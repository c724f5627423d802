//! Keeps track of whether the volume has files whose bytes are missing, so that the status can say so.

use catena_types::{ChainId, ChunkId, Feature};
use catena_wire::meta::{LostChunk, Reply, SearchCursor};

use super::Volume;
use crate::tree::Change;

impl Volume {
    pub(super) fn has_lost_files(&self) -> bool {
        self.has_abandoned_files || !self.tree.lost_chunks.is_empty()
    }

    /// Searches one page of the namespace. Returns whether a file there has data on these chains, and where the next page
    /// begins.
    pub fn search_abandoned_chains(
        &mut self,
        chains: &[ChainId],
        from: Option<SearchCursor>,
    ) -> (bool, Option<SearchCursor>) {
        let Reply::FilesOnChains { paths, next } = self.tree.files_on_chains(chains.into(), from) else {
            unreachable!("a search has one kind of reply")
        };
        let is_found = !paths.is_empty();
        if is_found || next.is_none() {
            self.has_abandoned_files = is_found;
        }
        (is_found, next)
    }

    /// Takes in what a [check](crate::check) has found.
    pub(super) fn record_losses(&mut self, rows: Vec<(ChunkId, Option<LostChunk>)>) {
        for (chunk, lost) in rows {
            if self.tree.format_level.allows(Feature::RestoreRecords)
                && self.tree.lost_chunks.get(&chunk).copied() != lost
                && lost.is_none_or(|lost| self.tree.has_loss(chunk, lost))
            {
                self.change(Change::LostChunk { chunk, lost });
            }
        }
    }
}
