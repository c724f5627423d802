//! How much space each volume's chunks take on a drive, whether or not a file names them.

use std::collections::BTreeMap;

use catena_types::{ChainId, ChunkId, ChunkState};
use serde::{Deserialize, Serialize};

use crate::disk::runs::whole_units;
use crate::record::{Entry, Key};

/// The totals by chain and volume. They count committed chunks, without tombstones. This is a stored format.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct VolumeBytes(BTreeMap<(ChainId, u16), u64>);

impl VolumeBytes {
    pub fn account(&mut self, key: Key, before: &Entry, after: &Entry) {
        let bytes =
            |entry: &Entry| entry.committed.as_ref().map_or(0, |record| space_for(key.1, &record.state));
        self.replace(key, bytes(before), bytes(after));
    }

    pub fn add(&mut self, key: Key, state: &ChunkState) {
        self.replace(key, 0, space_for(key.1, state));
    }

    fn replace(&mut self, (chain, chunk): Key, before: u64, after: u64) {
        if before != after {
            let key = (chain, chunk.inode.volume_number());
            let total = self.0.remove(&key).unwrap_or(0).saturating_add(after).saturating_sub(before);
            self.0.extend((total > 0).then_some((key, total)));
        }
    }

    pub fn to_vec(&self) -> Vec<((ChainId, u16), u64)> {
        self.0.iter().map(|(&key, &bytes)| (key, bytes)).collect()
    }
}

/// An empty chunk counts as one unit, because it takes room in the index. A fence does not, since one small file can
/// have a fence on many chains.
fn space_for(chunk: ChunkId, state: &ChunkState) -> u64 {
    if state.deleted { 0 } else { whole_units(state.length.max((!chunk.is_fence()).into())) }
}
