//! Says which chunks an unproven chain may serve: those that are *settled*, because their file has not been written since
//! long before the power cut.
//!
//! Such a chain takes no writes, and a replica serves only requests that name its version. So an answer holds for as long as
//! that version does, and nothing need be stored or recalled. Every other chunk waits, as the whole chain would.

use std::collections::{BTreeMap, BTreeSet};

use catena_types::sabotage::Bug;
use catena_types::{ChainId, ChainVersion, ChunkId, Epoch, InodeId};
use catena_wire::meta::{DoubtQuery, Reply, SearchCursor};

use super::Volume;

/// Two rounds of a stripe over far more chains than any cluster has. It bounds the work for a layout that a client made up.
const MAX_CHAINS_OF_A_RUN: usize = 1 << 21;

/// What this leader has been told of one version of a chain that withholds reads.
#[derive(Debug)]
pub struct UnprovenChain {
    version: ChainVersion,
    /// Its members have every write of the write epochs that had ended by this revision.
    settled_until: u64,
    /// The files that were settled here, and have since been written on other chains.
    written_since: BTreeSet<InodeId>,
}

pub type UnprovenChains = BTreeMap<ChainId, UnprovenChain>;

impl Volume {
    /// Takes the versions of all chains that withhold reads, and returns the chains to ask the manager about.
    pub fn follow_unproven(&mut self, withholding: &BTreeMap<ChainId, ChainVersion>) -> Vec<ChainId> {
        self.unproven.retain(|chain, known| withholding.get(chain).is_some_and(|&it| it <= known.version));
        withholding.keys().copied().filter(|chain| !self.unproven.contains_key(chain)).collect()
    }

    /// Takes the manager's answer.
    pub fn learn_settled(&mut self, chains: Vec<(ChainId, ChainVersion, u64)>) {
        for (chain, version, settled_until) in chains {
            self.unproven
                .insert(chain, UnprovenChain { version, settled_until, written_since: BTreeSet::new() });
        }
    }

    /// Whether the chain's members at this version have every write to the chunk. The reply must wait until every change
    /// so far is durable.
    pub fn is_settled(&self, DoubtQuery { chain, version, chunk, .. }: DoubtQuery) -> bool {
        let known =
            self.unproven.get(&chain).filter(|it| it.version == version || Bug::SettledForGood.is_on());
        known.is_some_and(|chain| self.is_settled_on(chain, chunk))
    }

    /// A page of the files that must wait for one of these chains.
    pub(super) fn unsettled_files(&self, chains: &[ChainId], from: Option<SearchCursor>) -> Reply {
        let settled_on_all =
            chains.iter().map(|it| self.unproven.get(it).map_or(0, |it| it.settled_until)).min();
        let all = BTreeSet::from_iter(chains.iter().copied());
        self.tree.files_with_runs(from, |creator, run| {
            let chunk = ChunkId { inode: creator, generation: run.generation, index: run.indexes.start };
            let waits =
                |id: &ChainId| !self.unproven.get(id).is_some_and(|chain| self.is_settled_on(chain, chunk));
            Some(self.changed_until(chunk)) > settled_on_all
                && run.is_on_any(&all)
                && run.chains().take(MAX_CHAINS_OF_A_RUN).any(|id| all.contains(&id) && waits(&id))
        })
    }

    /// Call it before a write epoch or a job begins. Neither can change a chunk on a chain that is unproven already.
    pub(super) fn keep_settled(&mut self, inode: InodeId) {
        let Some(file) = self.tree.inodes.get(&inode).filter(|_| !self.unproven.is_empty()) else { return };
        let changed_until = self.changed_until(ChunkId { inode, generation: u64::MAX - 1, index: 0 });
        if changed_until == u64::MAX {
            return;
        }
        for id in file.layout.chains() {
            let is_settled = |it: &&mut UnprovenChain| {
                changed_until <= it.settled_until || Bug::ReopenedFileSettled.is_on()
            };
            if let Some(chain) = self.unproven.get_mut(&id).filter(is_settled) {
                chain.written_since.insert(inode);
            }
        }
    }

    fn is_settled_on(&self, chain: &UnprovenChain, chunk: ChunkId) -> bool {
        self.changed_until(chunk) <= chain.settled_until || chain.written_since.contains(&chunk.inode)
    }

    /// The revision by which the last write to the chunk had ended. A trim that has begun counts as a write in progress.
    fn changed_until(&self, chunk: ChunkId) -> u64 {
        let is_being_trimmed = self.tree.only_awaits_a_trim(chunk.inode) && self.jobs.is_busy(chunk.inode);
        if is_being_trimmed { u64::MAX } else { self.tree.written_until(chunk, Epoch(u64::MAX)) }
    }
}
