//! Describes this drive's copies, so that they can be compared with the other members'.

use std::collections::BTreeMap;

use catena_chunks::{Error, Pinned};
use catena_types::{ChainId, ChunkId, ChunkState, Refusal, checksum};
use catena_wire::storage::{ChunkCopy, CopyCondition, Inspection};

use crate::replica::ReplicaHandle;
use crate::target::Target;

const PAGE_CHUNKS: usize = 1024;
/// Few enough for a busy drive to read them well before the request times out.
const PAGE_CHUNKS_WITH_DATA: usize = 8;

impl ReplicaHandle {
    /// A chunk that changes meanwhile may be left out.
    pub fn inspect(&self, after: Option<ChunkId>, reads_data: bool) -> Result<Inspection, Refusal> {
        let limit = if reads_data { PAGE_CHUNKS_WITH_DATA } else { PAGE_CHUNKS };
        let page =
            self.target.check(self.target.drive.list(self.id, after, limit)).ok_or(Refusal::Unavailable)?;
        let mut copies = Vec::new();
        for (chunk, ChunkState { version, length, .. }) in page.iter().filter(|(_, state)| !state.deleted) {
            let Some(pinned) = self.pin(*chunk, *version) else { continue };
            let checksums = Vec::from_iter(pinned.checksums().into_iter().flat_map(u32::to_le_bytes));
            let (digest, condition) = (checksum(&checksums), CopyCondition::Intact);
            let copy = ChunkCopy { chunk: *chunk, version: *version, length: *length, digest, condition };
            copies.push(if reads_data && *length > 0 { self.verify(copy, &pinned)? } else { copy });
        }
        Ok(Inspection { copies, continue_after: page.last().map(|(chunk, _)| *chunk) })
    }

    fn verify(&self, copy: ChunkCopy, pinned: &Pinned) -> Result<ChunkCopy, Refusal> {
        let permit = self.target.yield_to_clients();
        let outcome = pinned.scrub();
        drop(permit);
        if !matches!(outcome, Err(Error::Corrupt)) {
            return self.target.check(outcome).map(|()| copy).ok_or(Refusal::Unavailable);
        }
        let condition = match self.repair(copy.chunk, pinned) {
            repaired if repaired.is_whole() => CopyCondition::Repaired,
            repaired if repaired.is_final => CopyCondition::Corrupt,
            _ => return Err(Refusal::Unavailable),
        };
        Ok(ChunkCopy { condition, ..copy })
    }
}

impl Target {
    /// The answer to `Request::InspectStored`. `None` if the drive has failed.
    pub fn inspect_stored(&self, chain: ChainId, after: Option<ChunkId>) -> Option<Inspection> {
        let committed = self.check(self.drive.list(chain, after, PAGE_CHUNKS))?;
        let continue_after = committed.last().map(|(chunk, _)| *chunk);
        let is_in_page = |chunk| Some(chunk) > after && continue_after.is_none_or(|last| chunk <= last);
        let staged = self.drive.staged().into_iter().filter(|it| it.0 == chain && is_in_page(it.1));
        let states = committed.into_iter().chain(staged.map(|(_, chunk, state)| (chunk, state)));
        let mut copies = BTreeMap::new();
        for (chunk, ChunkState { version, length, .. }) in states.filter(|(_, state)| !state.deleted) {
            let first = ChunkCopy { chunk, version, length, digest: 0, condition: CopyCondition::Intact };
            let copy = copies.entry(chunk).or_insert(first);
            copy.length = copy.length.min(length);
        }
        Some(Inspection { copies: copies.into_values().collect(), continue_after })
    }
}
