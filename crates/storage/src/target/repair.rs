//! Repairs a copy whose bytes are unreadable or fail their checksums, from the other members' copies, and then from
//! those that former members still have.
//!
//! Repair works block by block, so a chunk survives damage to every copy unless all copies lose the same block. The
//! chain protocol is not involved: the version does not change, so readers see no difference. Nor does a repair wait for
//! the protocol, because a write or a resync may be waiting for the repair.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use catena_chunks::{Error, PartialCopy, Pinned, Reservation};
use catena_types::{
    BLOCK_BYTES, Buffer, Chain, CheckKind, ChunkId, ChunkState, Holder, Member, Payload, Refusal, Standing,
    Version,
};
use catena_wire::storage::{Data, Read, Request, Response, Route};

use crate::replica::ReplicaHandle;
use crate::target::Target;

const FETCH_TIMEOUT: Duration = Duration::from_secs(5);

/// The result of a repair.
pub struct RepairedChunk {
    /// Every block for which some drive had a good copy.
    pub copy: PartialCopy,
    /// False if a block is missing and some member could not be asked, because it is busy, down or has another version.
    pub is_final: bool,
    /// A drive that was in the chain when that last took writes is expected back, and may have the missing blocks.
    awaits_holder: bool,
}

impl RepairedChunk {
    pub fn is_whole(&self) -> bool {
        self.copy.lost_blocks.is_empty()
    }

    /// What to tell a client that needs one of the lost blocks.
    fn refusal(&self, chain: &Chain) -> Refusal {
        // An heir or an unreconciled replica may have the block, and will be asked once it is back.
        let is_everywhere =
            self.is_final && !self.awaits_holder && chain.heirs.is_empty() && chain.unreconciled.is_empty();
        if is_everywhere { Refusal::Corrupt } else { Refusal::Unavailable }
    }
}

/// What another drive answered when it was asked for a version.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Held {
    /// That version if it has it, and otherwise its committed one.
    Version(Version),
    Nothing,
    /// It cannot answer now.
    Refused,
}

/// A chunk that is being pieced together.
pub(super) struct Reassembly<'a> {
    pub own: &'a Pinned,
    bytes: Vec<u8>,
    /// In order.
    missing: Vec<Range<usize>>,
}

impl<'a> Reassembly<'a> {
    fn from_own_copy(own: &'a Pinned) -> Self {
        let (bytes, missing) = own.read_intact(0..own.length());
        Self { own, bytes, missing }
    }

    /// Only to find out whether the other drives have these blocks.
    pub fn lacking(own: &'a Pinned, blocks: Vec<Range<u32>>) -> Self {
        let missing = blocks.into_iter().map(|it| it.start as usize..it.end as usize).collect();
        Self { own, bytes: vec![0; own.length() as usize], missing }
    }

    /// From the first missing block to the last.
    pub fn gap(&self) -> Option<Range<usize>> {
        Some(self.missing.first()?.start..self.missing.last()?.end)
    }

    /// Takes what is missing and intact from another drive's bytes. A block of another version will do if it is the same.
    fn fill(&mut self, chunk: ChunkId, mut data: Data, theirs: &[u8]) {
        let (state, their_checks, offset) = (self.own.state(), data.take_checks(), data.offset as usize);
        let other =
            ChunkState { version: data.version, overwrites: data.overwrites, ..ChunkState::default() };
        self.missing.retain(|block| {
            let Some(found) = theirs.get(block.start - offset..block.end - offset) else { return true };
            let (range, number) = (block.start as u32..block.end as u32, block.start as u32 / BLOCK_BYTES);
            let wanted = if data.version == state.version {
                // This drive's own check may be one that nothing matches.
                their_checks.get(chunk, data.offset / BLOCK_BYTES, number)
            } else {
                Some(self.own.check(number)).filter(|&own| state.may_take_block_of(&other, &range, own))
            };
            let is_intact = wanted.is_some_and(|check| check.matches(found));
            if is_intact {
                self.bytes[block.clone()].copy_from_slice(found);
            }
            !is_intact
        });
    }

    fn finish(self) -> PartialCopy {
        let numbers = self.missing.iter().map(|block| block.start as u32 / BLOCK_BYTES);
        let lost_blocks = numbers.map(|number| (number, self.own.check(number))).collect();
        PartialCopy { payload: Payload::checksummed(0, self.bytes.into()), lost_blocks }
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
            let repaired = self.repair(chunk, &pinned);
            if repaired.copy.lost_blocks.iter().any(|(block, _)| range.contains(&(block * BLOCK_BYTES))) {
                return Err(repaired.refusal(&chain));
            }
            let bytes = repaired.copy.payload.bytes().slice(range.start as usize..range.end as usize);
            Ok(Payload::checksummed(range.start, bytes))
        })
    }

    /// Gives a write the old contents of the blocks that it changes in part, from this drive or else from another.
    pub fn gather_edges(&self, chunk: ChunkId, reservation: &mut Reservation) -> Result<(), Refusal> {
        let Target { meter, drive, .. } = &*self.target;
        let read_edges = |reservation: &mut Reservation| {
            self.target.check(meter.time_busy(drive, || reservation.read_edges())).ok_or(Refusal::Unavailable)
        };
        let Some(base) = read_edges(reservation)? else { return Ok(()) };
        let repaired = self.repair(chunk, &base);
        reservation.supply_edges(&base, &repaired.copy.payload);
        match read_edges(reservation)? {
            None => Ok(()),
            Some(later) if later.state() != base.state() => Err(Refusal::Unavailable),
            Some(_) => Err(repaired.refusal(&self.chain())),
        }
    }

    /// Fetches the bad blocks from other drives, and rewrites the local copy with those that it finds.
    pub fn repair(&self, chunk: ChunkId, pinned: &Pinned) -> RepairedChunk {
        let (chain, target) = (self.chain(), &self.target);
        let (mut reassembly, mut all_answered) = (Reassembly::from_own_copy(pinned), true);
        let (bad_blocks, awaits_holder) = (reassembly.missing.len(), self.awaits_holder(&chain));
        let holders = chain.members.iter().copied().chain(target.lost_chunks.other_copies(chain.id));
        for holder in holders.filter(|holder| holder.target != target.id) {
            let mut fetch = |wanted| self.fetch_missing(&chain, holder, chunk, wanted, &mut reassembly);
            let own = pinned.state().version;
            let sent = fetch(Some(own));
            if chain.has_member(holder.target) {
                all_answered &= sent.is_ok_and(|it| it == Held::Version(own));
            } else if sent.is_ok_and(|it| it != Held::Version(own)) {
                // Commits are recorded lazily, so a former member may have its last acknowledged write only as staged.
                let _ = fetch(None);
            }
        }
        let copy = reassembly.finish();
        let repaired =
            RepairedChunk { is_final: all_answered || copy.lost_blocks.is_empty(), awaits_holder, copy };
        if !repaired.is_whole() {
            tracing::error!(target = %target.id, chain = %chain.id, %chunk, "a copy is corrupt or unreadable, and no member has a good one now");
            let is_lost = all_answered && !awaits_holder;
            target.meter.unrepairable.fetch_add(is_lost.into(), Relaxed);
            target.lost_chunks.record(chain.id, chunk, is_lost);
        }
        if repaired.is_whole() || repaired.copy.lost_blocks.len() < bad_blocks {
            match target.drive.repair_with_losses(pinned, &repaired.copy) {
                Ok(()) => {
                    target.meter.count(|counters| counters.repaired_chunks += 1);
                    tracing::warn!(target = %target.id, %chunk, "found and repaired a corrupt or unreadable copy");
                }
                Err(Error::NoSpace) => {}
                failed => _ = target.check(failed),
            }
        }
        repaired
    }

    /// The manager names a chain's holders only once it has heard of a lost block. Until then there may be some.
    fn awaits_holder(&self, chain: &Chain) -> bool {
        let is_awaited = |holder: &Holder| !holder.is_up && holder.standing >= Standing::Current;
        chain.members.len() == 1
            && !chain.takes_writes()
            && self.target.lost_chunks.holders(chain).is_none_or(|holders| holders.iter().any(is_awaited))
    }

    /// `wanted` is as for [`Request::ReadStored`].
    pub(super) fn fetch_missing(
        &self,
        chain: &Chain,
        holder: Member,
        chunk: ChunkId,
        wanted: Option<Version>,
        reassembly: &mut Reassembly<'_>,
    ) -> io::Result<Held> {
        let Some(gap) = reassembly.gap() else { return Ok(wanted.map_or(Held::Nothing, Held::Version)) };
        let (offset, length) = (gap.start as u32, gap.len() as u32);
        let lanes = &self.target.peers.lanes;
        let mut lane = lanes.get(holder.address, Instant::now() + FETCH_TIMEOUT)?;
        let route = Route { chain: chain.id, version: chain.version, target: holder.target };
        let read = Read {
            route,
            chunk,
            offset,
            length,
            cached_version: wanted,
            verify: false,
            is_hot: false,
            is_settled: false,
        };
        lane.send(&Request::ReadStored(read))?;
        let data = match lane.receive()? {
            Response::Data(data)
                if data.offset == offset && data.length <= length.next_multiple_of(BLOCK_BYTES) =>
            {
                data
            }
            Response::Refused(Refusal::Absent) => return Ok(Held::Nothing),
            Response::Refused(_) => return Ok(Held::Refused),
            _ => return Err(io::Error::other("the drive's answer does not fit the request")),
        };
        let mut buffer = Buffer::new(data.length as usize);
        lane.receive_bytes(&mut buffer)?;
        lanes.put(lane);
        // A version that is only staged may have been dropped, unless the history names it. A CRC might not show that.
        let (own, held) = (reassembly.own, Held::Version(data.version));
        let is_named = own.state().overwrites.iter().any(|it| it.base == data.version);
        if wanted.is_some() || is_named || own.check(0).kind() == CheckKind::Xxh3 {
            reassembly.fill(chunk, data, &buffer);
        }
        Ok(held)
    }
}

impl Target {
    /// The answer to [`Request::ReadStored`].
    pub fn read_stored(&self, read: &Read) -> Result<(Data, Vec<u8>), Refusal> {
        let (chain, chunk) = (read.route.chain, read.chunk);
        let pin = |version: Option<Version>| self.check(self.drive.pin(chain, chunk, version?))?;
        let committed = || self.check(self.drive.pin_committed(chain, chunk))?;
        let staged = || self.drive.staged().into_iter().find(|it| (it.0, it.1) == (chain, chunk));
        let pinned = match read.cached_version {
            None => pin(staged().map(|(.., state)| state.version)),
            wanted => pin(wanted).or_else(committed),
        };
        // A lookup that fails must not pass for proof that the drive lacks the version.
        if self.has_failed() {
            return Err(Refusal::Unavailable);
        }
        let pinned = pinned.ok_or(Refusal::Absent)?;
        let (offset, length) = read.span(pinned.length());
        let (version, chunk_length, range) =
            (pinned.state().version, pinned.length(), offset..offset + length);
        let overwrites = pinned.state().overwrites.clone();
        let data = Data { version, chunk_length, offset, length, overwrites, ..Data::default() };
        Ok((data.with_checks(pinned.checks(range.clone())), pinned.read_intact(range).0))
    }
}
