//! One version of one chain, as the manager publishes it.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::{ChainId, ChainVersion, TargetId};

/// A target and where to reach it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    pub target: TargetId,
    pub address: SocketAddr,
}

/// How far a [`Joiner`]'s resync has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum JoinStage {
    /// Copies from the tail in the background. Writes do not wait for it.
    Copying,
    /// Follows the tail in the path of every write, while it copies what it still lacks.
    Live,
    /// As `Live`, for an unreconciled replica that the chain was rolled back without. The members may have brought back writes
    /// that the chain had dropped, so it takes none that its own fences rule out. Needs `Feature::PrevailingJoiners`.
    Prevailing,
}

impl JoinStage {
    pub fn is_live(self) -> bool {
        self != Self::Copying
    }
}

/// A target on its way to becoming the tail. It serves nothing, and does not count as a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Joiner {
    pub member: Member,
    pub stage: JoinStage,
}

/// The members of a chain and its state, at one chain version. Published versions start at 1.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Chain {
    pub id: ChainId,
    pub version: ChainVersion,
    /// Head first. Members leave from anywhere, enter only as the tail, and change places only in a reorder.
    pub members: Vec<Member>,
    pub joiner: Option<Joiner>,
    /// Former members that still hold every write that was acknowledged or read, so that any one of them can take over
    /// should the last member be lost. To keep that true, nothing commits while there are heirs. Only a chain of at
    /// most one member has any.
    pub heirs: Vec<TargetId>,
    /// Holders from before an outage of the whole chain, whose copies have yet to be compared with the members'.
    /// As joiners they keep whatever they have that is newer. While there are any, the chain takes no writes.
    pub unreconciled: Vec<TargetId>,
    /// Reads are refused too, until the unreconciled replicas have been compared.
    pub withholds_reads: bool,
    /// With fewer members than this, the chain serves reads and refuses new writes.
    pub min_copies: u8,
    /// The operator has declared the chain's data lost. The chain has no members, and never will again.
    pub abandoned: bool,
    /// The head holds new writes back, so that the next version can put the members in another order.
    pub is_reordering: bool,
}

impl Chain {
    pub fn head(&self) -> Option<Member> {
        self.members.first().copied()
    }

    pub fn tail(&self) -> Option<Member> {
        self.members.last().copied()
    }

    pub fn has_member(&self, target: TargetId) -> bool {
        self.members.iter().any(|member| member.target == target)
    }

    pub fn live_joiner(&self) -> Option<Member> {
        self.joiner.filter(|joiner| joiner.stage.is_live()).map(|joiner| joiner.member)
    }

    /// Everyone that a write must reach, in order: the members, then a live joiner.
    pub fn write_path(&self) -> impl Iterator<Item = Member> + '_ {
        self.members.iter().copied().chain(self.live_joiner())
    }

    /// The head starts no new writes, and the manager may be waiting for those in flight to end.
    pub fn is_paused(&self) -> bool {
        self.is_reordering || !self.unreconciled.is_empty()
    }

    /// Whether the chain has enough members, and neither heirs nor unreconciled replicas.
    pub fn takes_writes(&self) -> bool {
        self.heirs.is_empty()
            && self.unreconciled.is_empty()
            && self.members.len() >= usize::from(self.min_copies.max(1))
    }
}
