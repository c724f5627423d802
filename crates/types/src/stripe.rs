//! Stripes: the rules that give each chunk index a chain.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::xxh3::xxh3_64_with_seed;
use crate::{ChainId, InodeId};

/// A stripe is stored as a list of chains. One that begins with this is [`Stripe::Cluster`], and its fields follow.
const CLUSTER_TAG: ChainId = ChainId(u32::MAX);
const MAX_CLUSTER_CHAINS: u32 = 1 << 20;

/// Spreads chunks over chains in *rounds*: each `width` chunks, counted from index 0, use every chain once.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "Vec<ChainId>", try_from = "Stored")]
pub enum Stripe {
    /// Chunk `index` is on the chain at `index % length`. Never empty.
    Listed(Arc<[ChainId]>),
    /// All the chains numbered below `chains`, in a few bytes. Each round begins at a place drawn from the seed, so
    /// that writers whose slices are a whole number of rounds apart do not meet on one chain.
    Cluster { chains: u32, seed: u32 },
}

impl Stripe {
    /// The stripe over a cluster of this many chains, unless it has none. All of a file's writers get the same one, so
    /// their chunks join into one run.
    pub fn of_cluster(chains: u32, inode: InodeId) -> Option<Self> {
        (chains > 0).then(|| Self::Cluster { chains: chains.min(MAX_CLUSTER_CHAINS), seed: inode.0 as u32 })
    }

    pub fn chain(&self, index: u64) -> ChainId {
        let width = self.width() as u64;
        match self {
            Self::Listed(chains) => chains[(index % width) as usize],
            Self::Cluster { seed, .. } => {
                let first = xxh3_64_with_seed(&(index / width).to_le_bytes(), u64::from(*seed)) % width;
                ChainId(((first + index % width) % width) as u32)
            }
        }
    }

    pub fn width(&self) -> usize {
        match self {
            Self::Listed(chains) => chains.len(),
            Self::Cluster { chains, .. } => *chains as usize,
        }
    }

    /// How many numbers it takes to store.
    pub fn stored_length(&self) -> usize {
        match self {
            Self::Listed(chains) => chains.len(),
            Self::Cluster { .. } => 3,
        }
    }
}

impl<const WIDTH: usize> From<[ChainId; WIDTH]> for Stripe {
    fn from(chains: [ChainId; WIDTH]) -> Self {
        Self::Listed(chains.into())
    }
}

impl From<Vec<ChainId>> for Stripe {
    fn from(chains: Vec<ChainId>) -> Self {
        Self::Listed(chains.into())
    }
}

impl FromIterator<ChainId> for Stripe {
    fn from_iter<Chains: IntoIterator<Item = ChainId>>(chains: Chains) -> Self {
        Self::Listed(chains.into_iter().collect())
    }
}

impl From<Stripe> for Vec<ChainId> {
    fn from(stripe: Stripe) -> Self {
        match stripe {
            Stripe::Listed(chains) => chains.to_vec(),
            Stripe::Cluster { chains, seed } => vec![CLUSTER_TAG, ChainId(chains), ChainId(seed)],
        }
    }
}

#[derive(Deserialize)]
struct Stored(Vec<ChainId>);

impl TryFrom<Stored> for Stripe {
    type Error = &'static str;

    fn try_from(Stored(list): Stored) -> Result<Self, Self::Error> {
        match list[..] {
            [CLUSTER_TAG, ChainId(chains @ 1..=MAX_CLUSTER_CHAINS), ChainId(seed)] => {
                Ok(Self::Cluster { chains, seed })
            }
            [CLUSTER_TAG, ..] => Err("a stripe over the cluster is malformed"),
            _ => Ok(list.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn each_round_over_the_cluster_uses_every_chain_once() {
        for chains in [1, 2, 96, 30_000] {
            let stripe = Stripe::of_cluster(chains, InodeId(7)).unwrap();
            let round = (5 * u64::from(chains)..).take(chains as usize).map(|index| stripe.chain(index));
            assert!(BTreeSet::from_iter(round).into_iter().eq((0..chains).map(ChainId)));
        }
    }

    /// A change to either would make stored files unreadable.
    #[test]
    fn the_stored_forms_and_their_meanings_are_fixed() {
        let listed: Stripe = postcard::from_bytes(&[2, 9, 4]).unwrap();
        assert_eq!([0, 1, 2].map(|index| listed.chain(index).0), [9, 4, 9]);
        let cluster: Stripe = postcard::from_bytes(&[3, 255, 255, 255, 255, 15, 100, 7]).unwrap();
        assert_eq!(cluster, Stripe::of_cluster(100, InodeId(7)).unwrap());
        assert_eq!([0, 1, 100, 3_600_000].map(|index| cluster.chain(index).0), [77, 78, 12, 38]);
    }
}
