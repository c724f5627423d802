//! A block that is corrupt at every member may be intact on a former member. So while a member reports such a block, no
//! copy of its chain is discarded, and each grant tells the member where the copies are. The member repairs itself.
//!
//! The manager stores none of this. A joiner saves its lost blocks on its drive before it installs the copy that lacks
//! them, so it reports them before it becomes a member, and after any restart.

use std::collections::BTreeSet;

use catena_types::heartbeat::Heartbeat;
use catena_types::{ChainId, Member};

use super::Planner;
use super::record::ChainRecord;

impl Planner {
    pub(super) fn has_lost_blocks(&self, chain: &ChainRecord) -> bool {
        chain.members.iter().map(|membership| &self.fleet.targets[&membership.target].report).any(|report| {
            // The previous release does not say in which chains.
            report.lost_chains.contains(&chain.id) || report.has_lost_blocks && report.lost_chains.is_empty()
        })
    }

    /// Whether the only member keeps its heirs until another replica is up. Once they are dropped, it commits or drops each
    /// damaged orphan according to what the drives that are up have of it. The chain waits for that replica in any case.
    pub(super) fn awaits_copy_of_lost_block(&self, chain: &ChainRecord) -> bool {
        let replicas = || chain.unreconciled.iter().map(|replica| replica.target);
        chain.is_suspect
            && self.has_lost_blocks(chain)
            && replicas().any(|target| !self.is_usable(target) && self.is_expected(chain, target))
            && !replicas().any(|target| self.is_usable(target) && self.is_proven(chain, target))
    }

    pub(super) fn other_copies(&self, heartbeat: &Heartbeat) -> Vec<(ChainId, Member)> {
        let lost = BTreeSet::from_iter(heartbeat.targets.iter().flat_map(|report| &report.lost_chains));
        let chains = lost.into_iter().filter_map(|&chain| self.table.get(chain)).map(|entry| &entry.record);
        chains.flat_map(|chain| self.other_holders(chain).map(|holder| (chain.id, holder))).collect()
    }

    fn other_holders(&self, chain: &ChainRecord) -> impl Iterator<Item = Member> {
        let holders = self.fleet.targets.iter().filter(move |(id, target)| {
            (target.report.chain_inventory(chain.id).is_some() || chain.is_unreconciled(**id))
                && self.fleet.is_up(target)
                && chain.members.iter().all(|membership| membership.target != **id)
        });
        holders.map(|(&id, _)| self.fleet.membership(id).member())
    }
}
