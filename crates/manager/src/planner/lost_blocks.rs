//! A block that is corrupt at every member may be intact on a former member. So while a member reports such a block, no
//! copy of its chain is discarded, and each grant tells the member where the copies are. The member repairs itself.
//!
//! The manager stores none of this. A joiner saves its lost blocks on its drive before it installs the copy that lacks
//! them, so it reports them before it becomes a member, and after any restart.

use std::collections::BTreeSet;

use catena_types::heartbeat::Heartbeat;
use catena_types::{ChainId, Holder, Holders, Member, Standing, TargetId};

use super::Planner;
use super::record::ChainRecord;

impl Planner {
    pub(super) fn has_lost_blocks(&self, chain: &ChainRecord) -> bool {
        chain
            .members
            .iter()
            .map(|membership| &self.fleet.targets[&membership.target].report)
            .any(|report| report.lost_chains.contains(&chain.id))
    }

    /// Whether the only member keeps its heirs until another replica is up. It could settle no damaged orphan without that
    /// replica, which the chain waits for in any case.
    pub(super) fn awaits_copy_of_lost_block(&self, chain: &ChainRecord) -> bool {
        let replicas = || chain.unreconciled.iter().map(|replica| replica.target);
        chain.is_suspect
            && self.has_lost_blocks(chain)
            && replicas().any(|target| !self.is_usable(target) && self.is_expected(chain, target))
            && !replicas().any(|target| self.is_usable(target) && self.is_proven(chain, target))
    }

    pub(super) fn other_copies(&self, heartbeat: &Heartbeat) -> Vec<(ChainId, Member)> {
        let chains = self.lost_chains_in(heartbeat);
        chains.flat_map(|chain| self.other_holders(chain).map(|holder| (chain.id, holder))).collect()
    }

    /// Unlike [`Self::other_copies`], these include the drives that are down, until they are forgotten or replaced.
    pub(super) fn holders_of_lost_chains(&self, heartbeat: &Heartbeat) -> Vec<Holders> {
        let of_chain = |chain: &ChainRecord| {
            let targets =
                BTreeSet::from_iter(chain.targets().chain(self.other_holders(chain).map(|it| it.target)));
            let others =
                targets.into_iter().filter(|&it| !chain.has_member(it) && self.is_expected(chain, it));
            let describe = |target| Holder {
                member: self.fleet.membership(target).member(),
                name: self.drive_of(target).to_string(),
                is_up: self.is_usable(target),
                standing: self.standing(chain, target),
            };
            Holders { chain: chain.id, version: chain.version, drives: others.map(describe).collect() }
        };
        // Only a chain's only member has orphans to settle.
        self.lost_chains_in(heartbeat).filter(|chain| chain.members.len() == 1).map(of_chain).collect()
    }

    fn standing(&self, chain: &ChainRecord, target: TargetId) -> Standing {
        let recorded = chain.heirs.iter().chain(&chain.unreconciled).copied().find(|it| it.target == target);
        let former = self.former_membership(chain, target);
        let is_behind =
            |it| self.fleet.is_old_copy(it) || chain.has_absentee(target) || chain.may_have_lost_writes;
        match recorded.or(chain.has_former_holder(target).then_some(former)) {
            Some(membership) if is_behind(membership) => Standing::Behind,
            Some(_) if self.is_proven(chain, target) => Standing::Proven,
            Some(_) => Standing::Current,
            None if chain.absentees.iter().any(|it| it.target == target && it.was_holder) => Standing::Behind,
            None => Standing::Bystander,
        }
    }

    fn lost_chains_in(&self, heartbeat: &Heartbeat) -> impl Iterator<Item = &ChainRecord> {
        let lost = BTreeSet::from_iter(heartbeat.targets.iter().flat_map(|report| &report.lost_chains));
        lost.into_iter().filter_map(|&chain| self.table.get(chain)).map(|entry| &entry.record)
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
