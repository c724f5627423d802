//! Chooses the chains for a pack's copies, writes the copies and reads them. Every call blocks.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use catena_chunk_client::{Arbiter, ChunkClient, Deadline, Error, Outcome, Piece};
use catena_types::sabotage::Bug;
use catena_types::{ChainId, ChunkId, Epoch, Operation, Patch, Payload, Place, TargetId};
use catena_wire::meta::VolumeId;
use catena_wire::meta::{DoubtQuery, Verdict};

use super::{ChunkOwner, Pack};
use crate::worker::in_parallel;

/// A large volume has thousands of packs. With two copies, ten drives that die in one power cut would often stop both
/// copies of some pack.
const MAX_COPIES: usize = 3;
/// Two of a pack's chains must share no drive, and have this many together.
const MIN_DRIVES: usize = 4;
const CANDIDATE_CHAINS: usize = 32;
/// In a small cluster the best chains may all share drives, so this many others are tried too.
const FURTHER_CHAINS: u32 = 256;
const TIMEOUT: Duration = Duration::from_secs(3);
/// Further time for each KiB, so that a slow link is only slow.
const TIMEOUT_PER_KIB: Duration = Duration::from_millis(4);

/// Why a copy could not be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unread {
    /// Its chain does not have these bytes.
    Lost,
    /// Its chain did not answer.
    Silent,
}

/// The chains, as the home of one volume's packs.
#[derive(Clone)]
pub struct Copies {
    pub volume: VolumeId,
    pub chunks: ChunkClient,
}

/// A pack never changes, and its reader checks every byte. So any chain may serve it, even one that is unproven.
struct ByDigest;

impl Arbiter for ByDigest {
    fn judge(&self, _: DoubtQuery, _: &dyn Fn() -> bool) -> Option<Verdict> {
        Some(Verdict::ChunkIsClear)
    }

    fn is_settled(&self, _: DoubtQuery, _: &dyn Fn() -> bool) -> bool {
        true
    }
}

impl Copies {
    /// Chains for the copies of a new pack, if the cluster has enough that take writes.
    pub fn choose_chains(&self) -> Option<Vec<ChainId>> {
        let candidates = self.chunks.choose_chains(CANDIDATE_CHAINS, &[]);
        let further = (0..self.chunks.chain_count().min(FURTHER_CHAINS)).map(ChainId);
        let further = further.filter(|&chain| self.chunks.chain(chain).is_some_and(|it| it.takes_writes()));
        let beginning_with = |&first: &ChainId| {
            let (mut chosen, mut used) = (vec![first], self.drives(first));
            for chain in candidates.iter().copied().chain(further.clone()) {
                if chosen.len() == MAX_COPIES {
                    break;
                } else if !chosen.contains(&chain) && are_apart(&used, &self.drives(chain)) {
                    chosen.push(chain);
                    used.extend(self.drives(chain));
                }
            }
            chosen
        };
        let choices = candidates.iter().map(beginning_with).filter(|chains| self.are_enough(chains));
        choices.min_by_key(|chains| MAX_COPIES - chains.len())
    }

    /// Whether every copy's chain serves, and the copies are still far enough apart. It asks only the chain table.
    pub fn look_whole(&self, pack: &Pack) -> bool {
        pack.copies.iter().all(|copy| !self.drives(copy.chain).is_empty())
            && self.are_enough(&chains_of(pack))
    }

    /// Gives a pack that has no copies one on each chain that takes it. Fails unless those are enough.
    pub fn write(
        &self,
        pack: &mut Pack,
        bytes: Bytes,
        chains: &[ChainId],
        owner: &dyn ChunkOwner,
    ) -> Result<()> {
        pack.copies = owner.reserve(chains, pack.bytes)?;
        let (payload, length) = (Payload::checksummed(0, bytes), pack.bytes);
        let operation = Operation::Patch { patch: Patch::replace(length), create: true };
        self.keep_where(pack, owner, |_, copy| {
            let (epoch, deadline) = (Epoch(copy.generation), deadline(length).without_waiting_for_copies());
            self.chunks.write(copy.chain, self.chunk(copy), epoch, operation, &payload, deadline)?;
            Ok(())
        })
    }

    /// Reads back new copies, and keeps those that are right. Fails unless they are enough.
    pub fn verify(&self, pack: &mut Pack, owner: &dyn ChunkOwner) -> Result<()> {
        self.keep_where(pack, owner, |pack, copy| {
            let is_right = Bug::PackNotReadBack.is_on() || self.read(pack, copy).is_ok();
            ensure!(is_right, "chain {} did not give back what it had stored", copy.chain);
            Ok(())
        })
    }

    pub fn read(&self, pack: &Pack, copy: Place) -> Result<Bytes, Unread> {
        let mut buffer = vec![0; pack.bytes as usize];
        let pieces = &mut [Piece::new(copy.chain, self.chunk(copy), 0, &mut buffer)];
        match self.chunks.read(pieces, deadline(pack.bytes).judged_by(&ByDigest)).as_deref() {
            Ok([Outcome::Filled { .. }]) if pack.is_copy(&buffer) => Ok(buffer.into()),
            Ok(_) | Err(Error::Abandoned(_) | Error::Corrupt { .. }) => Err(Unread::Lost),
            Err(_) => Err(Unread::Silent),
        }
    }

    /// Tries each copy once, the most promising first.
    pub fn read_segments(&self, pack: &Pack) -> Result<Vec<Vec<u8>>> {
        self.chunks.wait_for_table(deadline(pack.bytes))?;
        let mut copies = pack.copies.clone();
        copies.sort_by_cached_key(|it| {
            (self.drives(it.chain).is_empty(), self.chunks.has_gone_silent(it.chain))
        });
        match copies.into_iter().find_map(|copy| self.read(pack, copy).ok()) {
            Some(bytes) => pack.unpack(&bytes),
            None => bail!("{}", self.describe_unreadable(pack)),
        }
    }

    pub fn describe_unreadable(&self, pack: &Pack) -> String {
        format!(
            "a part of volume {}'s log can be read on none of the chains {:?}",
            self.volume.0,
            chains_of(pack)
        )
    }

    /// Discards the new copies for which `attempt` fails, and all of them if too few are left.
    fn keep_where(
        &self,
        pack: &mut Pack,
        owner: &dyn ChunkOwner,
        attempt: impl Fn(&Pack, Place) -> Result<()> + Sync,
    ) -> Result<()> {
        let mut reason = "its chains have come to share drives".to_string();
        for (copy, outcome) in in_parallel(&pack.copies, MAX_COPIES, |&copy| (copy, attempt(pack, copy))) {
            if let Err(error) = outcome {
                reason = error.to_string();
                pack.copies.retain(|&other| other != copy);
                owner.discard(&[copy]);
            }
        }
        if !self.are_enough(&chains_of(pack)) {
            owner.discard(&std::mem::take(&mut pack.copies));
            bail!(reason);
        }
        Ok(())
    }

    fn are_enough(&self, chains: &[ChainId]) -> bool {
        let drives =
            Vec::from_iter(chains.iter().map(|&chain| self.drives(chain)).filter(|it| !it.is_empty()));
        drives.iter().enumerate().any(|(position, one)| {
            drives[..position]
                .iter()
                .any(|other| are_apart(one, other) && one.len() + other.len() >= MIN_DRIVES)
        })
    }

    /// The drives that serve the chain now.
    fn drives(&self, chain: ChainId) -> BTreeSet<TargetId> {
        let chain = self.chunks.chain(chain).filter(|chain| !chain.withholds_reads);
        chain.iter().flat_map(|chain| &chain.members).map(|member| member.target).collect()
    }

    fn chunk(&self, copy: Place) -> ChunkId {
        copy.chunk(self.volume.log_inode(), 0)
    }
}

fn are_apart(one: &BTreeSet<TargetId>, other: &BTreeSet<TargetId>) -> bool {
    one.is_disjoint(other) || Bug::PackCopiesShareDrives.is_on()
}

fn chains_of(pack: &Pack) -> Vec<ChainId> {
    pack.copies.iter().map(|copy| copy.chain).collect()
}

fn deadline(bytes: u32) -> Deadline<'static> {
    Deadline::within(TIMEOUT + TIMEOUT_PER_KIB * (bytes >> 10))
}
