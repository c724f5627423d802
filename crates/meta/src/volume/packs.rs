//! What a volume knows of its log's [packs](crate::packs): which chunks the sweep must spare, and whether the store must
//! have room for the whole log. None of this is stored.

use std::collections::BTreeMap;

use catena_types::sabotage::Bug;
use catena_types::{ChainId, Feature, Layout, Place, Run};

use super::Volume;
use crate::log::{Extent, Progress};

/// A rewrite pauses while the store holds this many times the log's tail.
const MAX_TAILS_IN_STORE: u64 = 4;
/// Packs leave the last of the drives' room to the writes that have been promised it.
const ROOM_FACTOR: u64 = 4;

/// Whether the older part of the log leaves the store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Packing {
    /// The log has no packs.
    #[default]
    Unused,
    Working,
    /// It has some, but no more can be made for now.
    Stuck,
}

#[derive(Debug, Default)]
pub struct PackLedger {
    pub packing: Packing,
    /// The length of each copy that is in use, by its generation. `None` until the store's records have been read.
    copies: Option<BTreeMap<u64, u32>>,
    /// The sum of those lengths.
    pub bytes: u64,
}

impl Volume {
    /// How far the log has come, unless the format level allows no packs.
    pub fn log_to_pack(&self) -> Option<Progress> {
        self.tree.format_level.allows(Feature::LogPacks).then(|| self.log.progress())
    }

    /// The store has no segment before `moved`.
    pub fn record_packing(&mut self, packing: Packing, moved: Extent) {
        self.pack_ledger.packing = packing;
        // A rewrite that fits takes the log back into the store, which ends its need for chains.
        let is_paced =
            packing == Packing::Working || packing == Packing::Stuck && !self.has_room_for_rewrite();
        self.log.record_moved(moved, is_paced.then_some(MAX_TAILS_IN_STORE * self.settings.log_tail_bytes));
    }

    pub fn inherit_pack_copies(&mut self, mut copies: BTreeMap<u64, u32>) {
        if Bug::InheritedPacksSwept.is_on() {
            copies.clear();
        }
        self.pack_ledger.bytes = copies.values().copied().map(u64::from).sum();
        self.pack_ledger.copies = Some(copies);
    }

    /// An unused place on each chain, unless the drives are full.
    pub fn reserve_pack_copies(&mut self, chains: &[ChainId], bytes: u32) -> Option<Vec<Place>> {
        let total_bytes = chains.len() as u64 * u64::from(bytes);
        if self.free_room() < ROOM_FACTOR * total_bytes {
            return None;
        }
        let places =
            Vec::from_iter(chains.iter().map(|&chain| Place { generation: self.next_epoch().0, chain }));
        self.pack_ledger.copies.as_mut()?.extend(places.iter().map(|place| (place.generation, bytes)));
        self.pack_ledger.bytes += total_bytes;
        Some(places)
    }

    /// A later leader's copies are spared, and so are all while a restore is unfinished: the backup of a store names some.
    pub(super) fn is_unused_pack_copy(&self, generation: u64) -> bool {
        generation <= self.serial
            && self.tree.spared_below == 0
            && self.pack_ledger.copies.as_ref().is_some_and(|copies| !copies.contains_key(&generation))
    }

    /// For copies that no record names, or ever will.
    pub fn discard_pack_copies(&mut self, places: &[Place]) {
        for &place in places {
            let bytes = self.pack_ledger.copies.as_mut().and_then(|copies| copies.remove(&place.generation));
            self.pack_ledger.bytes -= u64::from(bytes.unwrap_or(0));
            self.add_garbage(self.settings.volume.log_inode(), Layout::from_iter([Run::single(0, place)]));
        }
    }

    /// Has the tree rewritten, so that the log no longer needs the segments below this number.
    pub fn rewrite_log_before(&mut self, segment: u64) {
        self.log.record_lost(segment);
    }
}
