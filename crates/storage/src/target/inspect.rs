//! Describes this drive's copies, so that they can be compared with the other members'.

use catena_chunks::{Error, Pinned};
use catena_types::{Checks, ChunkId, ChunkState, Refusal, checksum};
use catena_wire::storage::{ChunkCopy, CopyCondition, Inspection};

use crate::replica::ReplicaHandle;

const PAGE_CHUNKS: usize = 1024;
/// Few enough for a busy drive to read them well before the request times out.
const PAGE_CHUNKS_WITH_DATA: usize = 8;

impl ReplicaHandle {
    /// A page of the chain's chunks, for a client. A salvaged drive refuses if that could stop it.
    pub fn list(&self, after: Option<ChunkId>, limit: usize) -> Result<Vec<(ChunkId, ChunkState)>, Refusal> {
        if self.target.drive.lacks_records_of(self.id) {
            return Err(Refusal::Unavailable);
        }
        self.target.check(self.target.drive.list(self.id, after, limit)).ok_or(Refusal::Unavailable)
    }

    /// A chunk that changes meanwhile may be left out.
    pub fn inspect(&self, after: Option<ChunkId>, reads_data: bool) -> Result<Inspection, Refusal> {
        let limit = if reads_data { PAGE_CHUNKS_WITH_DATA } else { PAGE_CHUNKS };
        let page = self.list(after, limit)?;
        let mut copies = Vec::new();
        for (chunk, state @ ChunkState { version, length, .. }) in
            page.iter().filter(|(_, state)| !state.deleted)
        {
            let Some(pinned) = self.pin(*chunk, *version) else { continue };
            let checks = pinned.checks(0..*length);
            let (digest, check_kind, condition) = (digest(&checks), checks.kind(), CopyCondition::Intact);
            let copy = ChunkCopy {
                chunk: *chunk,
                version: *version,
                length: *length,
                digest,
                check_kind,
                condition,
                in_place_change: state.in_place_change().filter(|_| !chunk.is_fence()),
                fence: chunk.is_fence().then_some(state.fence),
            };
            copies.push(if self.target.has_damaged_orphan(self.id, *chunk) {
                ChunkCopy { condition: CopyCondition::Corrupt, ..copy }
            } else if reads_data && *length > 0 {
                self.verify(copy, &pinned)?
            } else {
                copy
            });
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

fn digest(checks: &Checks) -> u32 {
    checksum(&match checks {
        Checks::Crc(crcs) => Vec::from_iter(crcs.iter().flat_map(|crc| crc.to_le_bytes())),
        Checks::Xxh3(hashes) => Vec::from_iter(hashes.iter().flat_map(|hash| hash.to_le_bytes())),
    })
}
