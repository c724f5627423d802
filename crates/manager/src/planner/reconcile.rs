//! Decides when a chain may serve again after all its members were down. No single drive is trusted to be
//! current.
//!
//! The holder that takes over may have been restored from a snapshot that is too recent for its commit
//! sequence to reveal it. So the other holders become *unreconciled replicas*. They join one by one, and keep
//! any version that is newer than the chain's. A replica that has such a version ends up with the newest data
//! of both, and takes the chain over.
//!
//! What the chain waits for depends on the continuity tokens. A drive keeps its token only while it has provably lost
//! no writes.
//! - If a member has kept its token, the chain takes writes once two holders agree, and so does every other holder
//!   that is up and able to join. While no other is up, that member serves reads, and takes a spare after the wait for
//!   a lost member.
//! - Until then the chain is *unproven* (`is_suspect`), since any number of drives can lose the same writes. It serves
//!   nothing and takes no spare until every holder and former holder has joined, or has been forgotten or replaced. If
//!   that leaves one member, or if a holder does not return, it waits for `catena trust`. A drive that is too damaged
//!   to open is waited for too, unless its log shows that it has no version that the members lack.
//!
//! A replica that has nothing newer counts as compared even if it has no room for what it lacks, so that a chain on full
//! drives serves reads.

use catena_types::heartbeat::Note;
use catena_types::sabotage::Bug;
use catena_types::{StagedVersions, TargetId};

use super::Planner;
use super::record::{ChainRecord, Membership};

/// Servers that went down together get at least this many leases to return, however short `rebuild_after` is.
const MIN_WAIT_LEASES: u32 = 5;

impl Planner {
    /// Whether the chain is unproven once `successor` is its only member.
    pub(super) fn is_unproven_under(&self, chain: &ChainRecord, successor: TargetId) -> bool {
        let is_joiner = chain.joiner.is_some_and(|(joiner, _)| {
            self.fleet.is_serving(joiner)
                && joiner.target == successor
                && self.fleet.has_noted(joiner, chain, Note::Ahead)
        });
        // A joiner that is ahead has all that the members have, and they are still running. One that takes over as the
        // heir of a hung member may have copied nothing yet.
        let is_continued =
            is_joiner && !chain.is_suspect && chain.members.iter().any(|&it| self.fleet.is_serving(it));
        !self.is_proven(chain, successor) && !is_continued && !Bug::LoneSurvivorTrusted.is_on()
    }

    /// Whether the target was a holder when the chain last served, and has provably lost nothing since.
    pub(super) fn is_proven(&self, chain: &ChainRecord, target: TargetId) -> bool {
        let mut holders = chain.holders().filter(|_| !chain.is_suspect).chain(self.uncompared_holders(chain));
        let is_relied_on = !chain.has_former_holder(target) || Bug::LateProofAccepted.is_on();
        let unproven_in = self.fleet.targets[&target].record.unproven_in;
        is_relied_on
            && holders.any(|it| {
                it.target == target && it.drive_incarnation >= unproven_in && !self.fleet.is_old_copy(it)
            })
    }

    /// The holders from before the outage that an unproven chain has yet to compare. The chain has served nothing
    /// since, so each has everything that was acknowledged or read, unless its drive has lost it.
    pub(super) fn uncompared_holders<'a>(
        &'a self,
        chain: &'a ChainRecord,
    ) -> impl Iterator<Item = Membership> + 'a {
        chain.unreconciled.iter().copied().filter(|&replica| {
            chain.is_suspect && !chain.has_former_holder(replica.target) && !self.fleet.is_old_copy(replica)
        })
    }

    /// The unreconciled replicas that are worth waiting for. One on a damaged drive that is not becomes an absentee.
    fn expected_replicas(&self, chain: &ChainRecord) -> impl Iterator<Item = Membership> {
        chain.unreconciled.iter().copied().filter(|it| self.is_expected(chain, it.target))
    }

    /// An unproven chain waits even for a damaged drive, unless that drive shows that it has nothing that the members
    /// lack. While a chain waits for it, the drive is not reformatted.
    pub(super) fn is_expected(&self, chain: &ChainRecord, target: TargetId) -> bool {
        let drive = &self.fleet.targets[&target];
        let is_unproven = chain.is_suspect && !drive.is_given_up();
        !self.fleet.is_retired(drive) && !drive.report.lacks_records_of(chain.id)
            || is_unproven && self.is_damaged_drive_ahead(chain, target) != Some(false)
    }

    /// Whether the target, which is too damaged to open, has a version that no member has. `None` if that is unknown.
    pub(super) fn is_damaged_drive_ahead(&self, chain: &ChainRecord, target: TargetId) -> Option<bool> {
        let newest = self.fleet.newest_on_damaged(&self.fleet.targets[&target], chain.id)?;
        Some(
            newest.highest > self.newest_among_members(chain)?
                || self.members_lack_some_of(chain, &newest.staged),
        )
    }

    /// Whether one of these versions was overtaken on its way to the members, and reached none of them.
    pub(super) fn members_lack_some_of(&self, chain: &ChainRecord, staged: &StagedVersions) -> bool {
        let members = self.staged_on_members(chain);
        // Members that have staged nothing got all that they have from resyncs, in which no write is overtaken.
        !members.is_empty() && staged.has_more_than(&members)
    }

    pub(super) fn staged_on_members(&self, chain: &ChainRecord) -> Vec<&StagedVersions> {
        let reports = chain.members.iter().map(|it| &self.fleet.targets[&it.target].report);
        reports.filter_map(|report| report.staged_versions.get(&chain.id)).collect()
    }

    /// Call it when `joiner` has caught up and has nothing that the members lack, before it becomes a member.
    pub(super) fn count_comparison(&mut self, chain: &mut ChainRecord, joiner: TargetId) {
        chain.is_suspect &= !self.is_proven(chain, joiner);
        self.roll_back_if_others_are_old(chain);
    }

    /// Call it before a joiner becomes a member or takes over, since its new membership hides that it is an old copy.
    pub(super) fn roll_back_if_others_are_old(&mut self, chain: &mut ChainRecord) {
        // The other drives of this chain are known to have lost writes, and nothing shows that the member has not.
        let are_all_old = self.expected_replicas(chain).all(|replica| self.fleet.is_old_copy(replica));
        if chain.is_suspect && chain.members.len() == 1 && are_all_old {
            self.roll_back(chain, self.members_current_until(chain), Vec::new());
        }
    }

    /// Like [`Self::count_comparison`], for a joiner that had no room for what it lacks. The chain stops waiting for it.
    pub(super) fn count_comparison_without_room(&mut self, chain: &mut ChainRecord, joiner: TargetId) {
        if chain.is_unreconciled(joiner) && !chain.has_absentee(joiner) {
            self.count_comparison(chain, joiner);
            chain.add_compared(joiner);
        }
    }

    /// Makes the former holders unreconciled replicas.
    pub(super) fn await_former_holders(&self, chain: &mut ChainRecord) {
        for target in Vec::from_iter(chain.former_holders()) {
            if !chain.has_member(target) && !chain.is_unreconciled(target) && !chain.has_absentee(target) {
                chain.unreconciled.push(self.former_membership(chain, target));
            }
        }
    }

    pub(super) fn former_membership(&self, chain: &ChainRecord, target: TargetId) -> Membership {
        Membership {
            drive_incarnation: chain.incarnation_of_former_holder(target),
            ..self.fleet.membership(target)
        }
    }

    fn may_reconcile(&self, chain: &ChainRecord, replica: TargetId) -> bool {
        let target = &self.fleet.targets[&replica];
        !self.is_down(target)
            && !self.is_stalled(target)
            && !target.report.lacks_records_of(chain.id)
            && (!self.shares_domain(replica, &chain.members) || self.may_share_domain(chain, replica))
    }

    /// An outage in the middle of a move can leave an unreconciled replica in the only member's failure
    /// domain. Two drives in one domain are likelier to have lost the same writes, so unreconciled replicas
    /// elsewhere get time to return first. After that the replica joins anyway, and a later move separates
    /// the two copies. An unproven chain compares every replica, so the order does not matter there.
    pub(super) fn may_share_domain(&self, chain: &ChainRecord, target: TargetId) -> bool {
        let are_all_there =
            || self.expected_replicas(chain).all(|it| self.shares_domain(it.target, &chain.members));
        chain.is_unreconciled(target)
            && (chain.is_suspect || chain.members.len() == 1 && (are_all_there() || self.is_wait_over(chain)))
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
        if chain.is_suspect {
            self.await_former_holders(chain);
        }
        let needs_old_copies = chain.is_suspect || chain.may_have_lost_writes;
        let mut unreconciled = std::mem::take(&mut chain.unreconciled);
        unreconciled.retain(|&membership| {
            let is_gone = self.fleet.is_old_copy(membership) && !needs_old_copies
                || self.fleet.targets[&membership.target].is_given_up();
            let is_compared = chain.compared().any(|target| target == membership.target);
            !is_gone && !is_compared && !chain.has_member(membership.target)
        });
        chain.unreconciled = unreconciled;
        let has_waited = self.has_waited_for_reconciliation(chain);
        let can_ask = chain.unreconciled.iter().any(|membership| {
            let replica = &self.fleet.targets[&membership.target];
            if replica.refuses_writes_to(chain.id) && self.is_barred(chain, membership.target) {
                false
            } else if has_waited {
                self.can_join(chain, replica) && !self.is_stalled(replica)
            } else {
                self.may_reconcile(chain, membership.target)
                    && (chain.members.len() < 2 || self.is_acceptable_joiner(chain, replica))
            }
        });
        let enough = if has_waited { usize::from(chain.min_copies) } else { 2 };
        let is_fully_replicated = chain.members.len() >= usize::from(self.settings.copies);
        let has_enough = is_fully_replicated || chain.members.len() >= enough && !can_ask;
        let must_ask_all = chain.is_suspect && !Bug::TwoUnprovenTrusted.is_on();
        let may_resume = self.expected_replicas(chain).next().is_none() || has_enough && !must_ask_all;
        if let Some(newest) = self.newest_among_members(chain).filter(|_| was_reconciling && may_resume) {
            let unreconciled = &chain.unreconciled;
            chain.joiner.take_if(|(joiner, _)| unreconciled.iter().any(|it| it.target == joiner.target));
            self.record_absentees(chain, newest);
            chain.unreconciled.clear();
        }
        if chain.has_enough_to_write() {
            chain.heirs.clear();
        }
        // An operator who set `min_copies` to 1 has chosen to trust a single drive.
        let agreeing = chain.members.len() + chain.compared().filter(|&it| !chain.has_member(it)).count();
        chain.is_suspect &= !chain.unreconciled.is_empty() || agreeing < 2 && chain.min_copies > 1;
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
