//! A client's side of an append whose bytes it writes to the chains itself.

use bytes::Bytes;

use super::*;

/// One record, from the call that orders it until it is published or lost.
#[derive(Debug)]
pub struct DirectAppend {
    pub inode: InodeId,
    /// The record's first bytes. The rest of it is zeros, which the simulated chains do not store.
    pub label: Bytes,
    pub length: u64,
    placement: Serial,
    writes_in_flight: usize,
    has_failed: bool,
}

impl DirectAppend {
    pub fn new(inode: InodeId, label: Bytes, random: &mut StdRng) -> Self {
        let length = label.len() as u64 + [0, 1, CHUNK - 4, CHUNK + 1][random.random_range(0..4)];
        Self { inode, label, length, placement: Serial(0), writes_in_flight: 0, has_failed: false }
    }

    /// Reports on the last placement, if there was one.
    pub fn ask_for_place(&self, ordered_by: u64, random: &mut StdRng) -> Operation {
        let stripe = Vec::from_iter((0..2).map(|_| ChainId(random.random_range(0..4)))).into();
        let written = PlacementOutcome::Written { has_unhealthy_chain: random.random() };
        let filled = if self.has_failed { PlacementOutcome::Retry } else { written };
        let report = (self.placement != Serial(0)).then_some((self.placement, filled));
        Operation::PlaceDirectAppend { inode: self.inode, ordered_by, stripe, last_outcome: report }
    }

    /// One write for each byte of the label, and an empty one at the record's last byte in each chunk.
    pub fn placed(&mut self, placement: &Placement) -> Vec<ChunkWrite> {
        let label = (placement.offset..).zip(&self.label).map(|(offset, &byte)| (offset, vec![byte]));
        let end = placement.offset + self.length;
        let chunks =
            placement.chunks.places().map(|(index, _)| (end.min((index + 1) * CHUNK) - 1, Vec::new()));
        let write = |(offset, bytes): (u64, Vec<u8>)| {
            let place = placement.chunks.place(offset / CHUNK).expect("a placement covers its record");
            let create = placement.bound.place(offset / CHUNK) != Some(place);
            ChunkWrite { inode: self.inode, place, epoch: placement.epoch, offset, bytes, create }
        };
        let writes = Vec::from_iter(label.chain(chunks).map(write));
        (self.placement, self.writes_in_flight, self.has_failed) = (placement.id, writes.len(), false);
        writes
    }

    /// Returns whether that was the last write.
    pub fn written(&mut self, has_landed: bool) -> bool {
        self.has_failed |= !has_landed;
        self.writes_in_flight -= 1;
        self.writes_in_flight == 0
    }
}
