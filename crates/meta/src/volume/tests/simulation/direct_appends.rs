//! A client's side of an append whose bytes it writes to the chains itself.

use bytes::Bytes;

use super::*;

/// The one such append that a client has in progress.
#[derive(Debug)]
pub struct DirectAppend {
    pub inode: InodeId,
    /// The record's first bytes. The rest of it is zeros, which the simulated chains do not store.
    pub label: Bytes,
    pub length: u64,
    /// The step at which it was first sent.
    pub began: u64,
    pub placed_by: u64,
    placement: Option<Serial>,
    writes_in_flight: usize,
    has_failed: bool,
}

impl DirectAppend {
    pub fn new(inode: InodeId, label: Bytes, began: u64, random: &mut StdRng) -> Self {
        let padding = [0, 1, CHUNK - 4, CHUNK + 1][random.random_range(0..4)];
        let length = label.len() as u64 + padding;
        Self {
            inode,
            label,
            length,
            began,
            placed_by: 0,
            placement: None,
            writes_in_flight: 0,
            has_failed: false,
        }
    }

    /// Begins an attempt, with the call that is to have this sequence number.
    pub fn ask_for_place(&mut self, sequence: u64, oldest: Option<Serial>, random: &mut StdRng) -> Operation {
        (self.placed_by, self.placement, self.has_failed) = (sequence, None, false);
        let stripe = (0..2).map(|_| ChainId(random.random_range(0..4))).collect();
        Operation::PlaceAppend { inode: self.inode, length: self.length, stripe, oldest }
    }

    /// One write for each byte of the label, and an empty one for each chunk.
    pub fn placed(&mut self, placement: &Placement) -> Vec<ChunkWrite> {
        let label = (placement.offset..).zip(&self.label).map(|(offset, &byte)| (offset, vec![byte]));
        let chunks = placement.chunks.places().map(|(index, _)| (index * CHUNK, Vec::new()));
        let write = |(offset, bytes): (u64, Vec<u8>)| {
            let place = placement.chunks.place(offset / CHUNK).expect("a placement covers its record");
            let create = placement.bound.place(offset / CHUNK) != Some(place);
            ChunkWrite { inode: self.inode, place, epoch: placement.epoch, offset, bytes, create }
        };
        let writes = Vec::from_iter(label.chain(chunks).map(write));
        (self.placement, self.writes_in_flight) = (Some(placement.serial), writes.len());
        writes
    }

    /// Returns the report for meta, once the last write has ended.
    pub fn written(&mut self, has_landed: bool) -> Option<Operation> {
        self.has_failed |= !has_landed;
        self.writes_in_flight -= 1;
        (self.writes_in_flight == 0).then_some(Operation::FinishAppend {
            inode: self.inode,
            placed_by: self.placed_by,
            written: self.placement.filter(|_| !self.has_failed),
            has_poor_chain: self.has_failed,
        })
    }
}
