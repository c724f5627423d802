//! Decides when a chain may serve again after all its members were down. No single drive is trusted to be
//! current.
//!
//! The holder that takes over may have been restored from a snapshot that is too recent for its commit
//! sequence to reveal it. So the other holders become *unreconciled replicas*. They join one by one, and keep
//! any version that is newer than the chain's. A replica that has such a version ends up with the newest data
//! of both, and takes the chain over.
//!
//! The chain takes no writes until two holders agree, and so does every other holder that is up and able to
//! join. What a lone survivor may do depends on its continuity token, which it keeps only while the drive has
//! provably lost no writes:
//! - With its token, it serves reads while no other holder is up, and takes a spare after the wait for a lost
//!   member.
//! - Without it, the chain is *unproven* (`is_suspect`). It does neither until a second holder has joined or
//!   the operator runs `catena trust`.

use catena_types::sabotage::Bug;
use catena_types::{ChainId, TargetId};
use catena_wire::manager::Response;

use super::Planner;
use super::record::ChainRecord;

/// Servers that went down together get at least this many leases to return, however short `rebuild_after` is.
const MIN_WAIT_LEASES: u32 = 5;

impl Planner {
    /// Marks the chain as unproven if `successor`, which is about to become the only member, may have lost
    /// writes.
    pub(super) fn mark_if_unproven(&self, chain: &mut ChainRecord, successor: TargetId) {
        let unproven_in = self.fleet.targets[&successor].record.unproven_in;
        let is_unproven = chain
            .holders()
            .any(|membership| membership.target == successor && membership.drive_incarnation < unproven_in);
        chain.is_suspect |= is_unproven && !Bug::LoneSurvivorTrusted.is_on();
    }

    pub(super) fn trust(&mut self, chains: &[ChainId]) -> Response {
        let is_suspect = |id: &ChainId| self.table.get(*id).is_some_and(|entry| entry.record.is_suspect);
        let left: Vec<ChainId> = chains.iter().copied().filter(is_suspect).collect();
        self.trusting.extend(&left);
        self.watched.extend(&left);
        if left.is_empty() { Response::Done } else { Response::NotYet }
    }

    /// The holder that is up, if the chain is unproven and there is no other holder to compare it with.
    pub(super) fn unproven_survivor(&self, chain: &ChainRecord) -> Option<TargetId> {
        let [survivor] = chain.members[..] else { return None };
        let is_alone =
            || !chain.unreconciled.iter().any(|membership| self.may_reconcile(chain, membership.target));
        (chain.is_suspect && self.fleet.is_serving(survivor) && is_alone()).then_some(survivor.target)
    }

    fn may_reconcile(&self, chain: &ChainRecord, replica: TargetId) -> bool {
        !self.is_down(&self.fleet.targets[&replica])
            && (!self.shares_domain(replica, &chain.members) || self.may_share_domain(chain, replica))
    }

    /// An outage in the middle of a move can leave an unreconciled replica in the only member's failure
    /// domain. Two drives in one domain are likelier to have lost the same writes, so unreconciled replicas
    /// elsewhere get time to return first. After that the replica joins anyway, and a later move separates
    /// the two copies.
    pub(super) fn may_share_domain(&self, chain: &ChainRecord, target: TargetId) -> bool {
        let are_all_there =
            || chain.unreconciled.iter().all(|it| self.shares_domain(it.target, &chain.members));
        chain.members.len() == 1
            && chain.is_unreconciled(target)
            && (are_all_there() || self.is_wait_over(chain))
    }

    /// Call it once the members and the joiner are settled.
    pub(super) fn review_reconciliation(&self, chain: &mut ChainRecord) {
        if chain.unreconciled.is_empty() && !chain.withholds_reads && !chain.is_suspect {
            return;
        }
        if chain.awaits_absentee() {
            chain.withholds_reads = true;
            return;
        }
        let was_reconciling = !chain.unreconciled.is_empty();
        let mut unreconciled = std::mem::take(&mut chain.unreconciled);
        unreconciled.retain(|&membership| {
            let is_gone = self.fleet.is_old_copy(membership)
                || self.fleet.is_retired(&self.fleet.targets[&membership.target]);
            !is_gone && !chain.has_member(membership.target)
        });
        chain.unreconciled = unreconciled;
        let has_waited = self.has_waited_for_reconciliation(chain);
        let can_ask = chain.unreconciled.iter().any(|membership| {
            let replica = &self.fleet.targets[&membership.target];
            if has_waited {
                self.can_join(chain, replica)
            } else {
                self.may_reconcile(chain, membership.target)
                    && (chain.members.len() < 2 || self.is_acceptable_joiner(chain, replica))
            }
        });
        let enough = if has_waited { usize::from(chain.min_copies) } else { 2 };
        let is_fully_replicated = chain.members.len() >= usize::from(self.settings.copies);
        let may_resume =
            is_fully_replicated || chain.members.len() >= enough && !can_ask || chain.unreconciled.is_empty();
        if let Some(newest) = self.newest_among_members(chain).filter(|_| was_reconciling && may_resume) {
            self.record_absentees(chain, newest);
            chain.unreconciled.clear();
        }
        if chain.has_enough_to_write() {
            chain.heirs.clear();
        }
        // An operator who set `min_copies` to 1 has chosen to trust a single drive.
        chain.is_suspect &= !chain.unreconciled.is_empty() || chain.members.len() < 2 && chain.min_copies > 1;
        chain.withholds_reads = chain.is_suspect || !chain.unreconciled.is_empty() && can_ask;
    }

    /// Whether the chain has waited long enough for its unreconciled replicas, and may take a spare.
    pub(super) fn has_waited_for_reconciliation(&self, chain: &ChainRecord) -> bool {
        !chain.is_suspect && self.is_wait_over(chain)
    }

    fn is_wait_over(&self, chain: &ChainRecord) -> bool {
        let wait = self.settings.rebuild_after.max(self.settings.lease * MIN_WAIT_LEASES);
        let since = self.table[chain.id].reconciling_since;
        since.is_some_and(|since| self.now - since >= wait)
    }
}
