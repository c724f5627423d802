//! Mends a copy whose bytes no longer match their checksums, from another member's copy of the same version.
//!
//! The chain does not take part: the version stays what it is, so no reader can tell.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_chunks::{Error, Pinned};
use catena_types::{Buffer, CHUNK_BYTES, Chain, ChunkId, Member, Payload, Refusal, Version};
use catena_wire::storage::{Read, Request, Response, Route};

use crate::slot::Slot;

const LONGEST_FETCH: Duration = Duration::from_secs(5);

pub enum Repair {
    Mended(Payload),
    /// A member was busy or away, or has another version.
    NotNow,
    /// Every member's copy is corrupt.
    Lost,
}

impl Slot {
    pub fn repair_soon(self: &Arc<Self>, chunk: ChunkId, version: Version) {
        if self.repairing.lock().insert(chunk) {
            let slot = self.clone();
            self.target.background_workers.run(move || {
                // The reader may have been one of many, and the copy mended since.
                if let Some(pinned) =
                    slot.pin(chunk, version).filter(|pinned| pinned.read(0..CHUNK_BYTES).is_err())
                {
                    slot.repair(chunk, version, &pinned);
                }
                slot.repairing.lock().remove(&chunk);
            });
        }
    }

    pub fn repair(&self, chunk: ChunkId, version: Version, pinned: &Pinned) -> Repair {
        let (chain, target) = (self.chain(), &self.target);
        let mut outcome = Repair::Lost;
        for &member in chain.members.iter().filter(|member| member.target != target.id) {
            match self.fetch(&chain, member, chunk, version) {
                Ok(Repair::Mended(payload)) => {
                    match target.drive.repair(pinned, &payload) {
                        Ok(()) => target.meter.count(|counters| counters.repaired_chunks += 1),
                        Err(Error::NoSpace) => {}
                        failed => _ = target.check(failed),
                    }
                    tracing::warn!(target = %target.id, %chunk, from = %member.target, "found and mended a corrupt copy");
                    return Repair::Mended(payload);
                }
                Ok(Repair::Lost) => {}
                Ok(Repair::NotNow) | Err(_) => outcome = Repair::NotNow,
            }
        }
        tracing::error!(target = %target.id, chain = %chain.id, %chunk, "a copy is corrupt, and no member has a good one now");
        outcome
    }

    /// The whole chunk for a joiner, and whether it is lost. A lost chunk is copied as a marked blank, which
    /// reads as corrupt: otherwise it would keep the rest of its chain from ever being copied.
    pub fn read_for_copy(
        &self,
        chunk: ChunkId,
        version: Version,
        pinned: &Pinned,
    ) -> Option<(Payload, bool)> {
        match pinned.read(0..CHUNK_BYTES) {
            Err(Error::Corrupt) => match self.repair(chunk, version, pinned) {
                Repair::Mended(payload) => Some((payload, false)),
                Repair::NotNow => None,
                Repair::Lost => Some((Payload::seal(0, vec![0; pinned.length() as usize].into()), true)),
            },
            outcome => Some((self.target.check(outcome)?, false)),
        }
    }

    fn fetch(&self, chain: &Chain, member: Member, chunk: ChunkId, version: Version) -> io::Result<Repair> {
        let lanes = &self.target.peers.lanes;
        let mut lane = lanes.get(member.address, Instant::now() + LONGEST_FETCH)?;
        let route = Route { chain: chain.id, version: chain.version, target: member.target };
        lane.send(&Request::Read(Read {
            route,
            chunk,
            offset: 0,
            length: CHUNK_BYTES,
            known: None,
            verify: false,
        }))?;
        let data = match lane.receive()? {
            Response::Data(data) if data.version == version && data.length <= CHUNK_BYTES => data,
            Response::Refused(Refusal::Corrupt) => return Ok(Repair::Lost),
            _ => return Ok(Repair::NotNow),
        };
        let mut buffer = Buffer::new(data.length as usize);
        lane.receive_bytes(&mut buffer)?;
        lanes.put(lane);
        Ok(Payload::verify(0, buffer.freeze(), &data.checksums).map_or(Repair::Lost, Repair::Mended))
    }
}
