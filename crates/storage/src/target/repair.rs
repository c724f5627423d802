//! Repairs a copy whose bytes are unreadable or fail their checksums, from other members' copies of the same version.
//!
//! Repair works block by block, so a chunk survives damage to every copy unless all copies lose the same block. The
//! chain protocol is not involved: the version does not change, so readers see no difference.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use catena_chunks::{Error, Pinned};
use catena_types::{BLOCK_BYTES, Buffer, Chain, ChunkId, Member, Payload, Refusal, Version, checksum};
use catena_wire::storage::{Read, Request, Response, Route};

use crate::replica::ReplicaHandle;

const FETCH_TIMEOUT: Duration = Duration::from_secs(5);

/// The result of a repair: every block of a chunk for which some member had a good copy.
pub struct RepairedChunk {
    /// The whole chunk, with zeros for what is lost.
    pub payload: Payload,
    /// The numbers of the blocks that are corrupt at every member.
    pub lost_blocks: Vec<u32>,
}

/// A chunk that is being pieced together.
struct Reassembly {
    bytes: Vec<u8>,
    /// In order.
    missing: Vec<Range<usize>>,
}

impl Reassembly {
    fn from_own_copy(pinned: &Pinned) -> Self {
        let (bytes, missing) = pinned.read_intact(0..pinned.length());
        Self { bytes, missing }
    }

    /// From the first missing block to the last.
    fn gap(&self) -> Option<Range<usize>> {
        Some(self.missing.first()?.start..self.missing.last()?.end)
    }

    /// Takes what is missing and intact from a member's bytes, which start at `offset`.
    fn fill(&mut self, offset: usize, theirs: &[u8], checksums: &[u32]) {
        self.missing.retain(|block| {
            let found = &theirs[block.start - offset..][..block.len()];
            let is_intact =
                checksums.get((block.start - offset) / BLOCK_BYTES as usize) == Some(&checksum(found));
            if is_intact {
                self.bytes[block.clone()].copy_from_slice(found);
            }
            !is_intact
        });
    }

    fn finish(self) -> RepairedChunk {
        let lost_blocks = self.missing.iter().map(|block| block.start as u32 / BLOCK_BYTES).collect();
        RepairedChunk { payload: Payload::checksummed(0, self.bytes.into()), lost_blocks }
    }
}

impl ReplicaHandle {
    /// Whole blocks, verified. If they are corrupt here the reader waits for their repair, because every other
    /// member may be missing some other block of the same range.
    pub fn read_or_repair(
        &self,
        chunk: ChunkId,
        version: Version,
        pinned: &Pinned,
        range: Range<u32>,
    ) -> Result<Payload, Refusal> {
        match pinned.read(range.clone()) {
            Err(Error::Corrupt) => {}
            outcome => return self.target.check(outcome).ok_or(Refusal::Unavailable),
        }
        let _permit = self.repair_lock.lock();
        // Another reader may have repaired the chunk while this one waited for the lock.
        let pinned = self.pin(chunk, version).ok_or(Refusal::Unavailable)?;
        let chain = self.chain();
        pinned.read(range.clone()).or_else(|_| {
            let RepairedChunk { payload, lost_blocks } =
                self.repair(chunk, version, &pinned).ok_or(Refusal::Unavailable)?;
            if lost_blocks.iter().any(|block| range.contains(&(block * BLOCK_BYTES))) {
                // An heir or an unreconciled replica may have the block, and will be asked once it has joined.
                let is_everywhere = chain.heirs.is_empty() && chain.unreconciled.is_empty();
                return Err(if is_everywhere { Refusal::Corrupt } else { Refusal::Unavailable });
            }
            Ok(Payload::checksummed(
                range.start,
                payload.bytes().slice(range.start as usize..range.end as usize),
            ))
        })
    }

    /// Fetches the bad blocks from other members, and rewrites the local copy if all were found. Returns `None` if a
    /// block is still missing and some member could not be asked, because it is busy, down or has another version.
    pub fn repair(&self, chunk: ChunkId, version: Version, pinned: &Pinned) -> Option<RepairedChunk> {
        let (chain, target) = (self.chain(), &self.target);
        let (mut reassembly, mut all_answered) = (Reassembly::from_own_copy(pinned), true);
        for &member in chain.members.iter().filter(|member| member.target != target.id) {
            all_answered &= self.fetch_missing(&chain, member, chunk, version, &mut reassembly).is_ok();
        }
        let repaired = reassembly.finish();
        if !repaired.lost_blocks.is_empty() {
            tracing::error!(target = %target.id, chain = %chain.id, %chunk, "a copy is corrupt or unreadable, and no member has a good one now");
            if all_answered {
                target.meter.unrepairable.fetch_add(1, Relaxed);
                target.lost_chunks.record(chain.id, chunk);
            }
            return all_answered.then_some(repaired);
        }
        match target.drive.repair(pinned, &repaired.payload) {
            Ok(()) => {
                target.meter.count(|counters| counters.repaired_chunks += 1);
                tracing::warn!(target = %target.id, %chunk, "found and repaired a corrupt or unreadable copy");
            }
            Err(Error::NoSpace) => {}
            failed => _ = target.check(failed),
        }
        Some(repaired)
    }

    fn fetch_missing(
        &self,
        chain: &Chain,
        member: Member,
        chunk: ChunkId,
        version: Version,
        reassembly: &mut Reassembly,
    ) -> io::Result<()> {
        let Some(gap) = reassembly.gap() else { return Ok(()) };
        let (offset, length) = (gap.start as u32, gap.len() as u32);
        let lanes = &self.target.peers.lanes;
        let mut lane = lanes.get(member.address, Instant::now() + FETCH_TIMEOUT)?;
        let route = Route { chain: chain.id, version: chain.version, target: member.target };
        lane.send(&Request::Read(Read {
            route,
            chunk,
            offset,
            length,
            cached_version: None,
            verify: false,
            is_hot: false,
        }))?;
        let data = match lane.receive()? {
            Response::Data(data) if (data.version, data.offset, data.length) == (version, offset, length) => {
                data
            }
            _ => return Err(io::Error::other("the member does not serve that version of the chunk now")),
        };
        let mut buffer = Buffer::new(gap.len());
        lane.receive_bytes(&mut buffer)?;
        lanes.put(lane);
        reassembly.fill(gap.start, &buffer, &data.checksums);
        Ok(())
    }
}
