//! What the manager tells a member about the other copies of its chain, so that it can judge a damaged orphan.

use serde::{Deserialize, Serialize};

use crate::{ChainId, ChainVersion, Member};

/// The drives besides a chain's members that may have a copy of it, at one chain version.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Holders {
    pub chain: ChainId,
    pub version: ChainVersion,
    pub drives: Vec<Holder>,
}

/// One of the [`Holders`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Holder {
    pub member: Member,
    /// As the operator knows the drive.
    pub name: String,
    pub is_up: bool,
    pub standing: Standing,
}

/// What is known of a holder's copy, from the least to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Standing {
    /// It was not in the chain when that last took writes.
    Bystander,
    /// It was, but is known to have lost writes or to have missed some since.
    Behind,
    /// It has every acknowledged write, unless its device has lost one unnoticed.
    Current,
    /// It provably has every acknowledged write.
    Proven,
}
