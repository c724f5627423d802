//! Decides which members leave a chain, and which replica takes the chain over when all members have failed.
//!
//! While one member is intact, the failed ones can be evicted: the intact member has all the data, and knows
//! which writes are in flight. While none is intact, the chain stays as it is, because any of its members may
//! be the only one to return. The planner then picks one of the first holders that return, and the rest join
//! from it.
//!
//! A holder that can no longer be relied on, because it is an old copy or was dropped as an heir, stays on record as a
//! *former holder* until the chain takes writes again. It may be the best copy that is left (`reconcile`, `trust`).
//!
//! A member whose heartbeats have just stopped is neither intact nor dead, and the chain waits to learn which
//! it is. Writes are stalled by that member anyway, and members that fail together should leave together, so
//! that all become heirs.

use std::cmp::Reverse;
use std::time::Duration;

use catena_types::heartbeat::Note;
use catena_types::sabotage::Bug;
use catena_types::{JoinStage, Moment, TargetId};

use super::Planner;
use super::fleet::Target;
use super::progress::Verdict;
use super::record::{ChainRecord, Intent, Membership};

/// The state of one member, as far as the manager knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Condition {
    /// Up, in the drive incarnation in which it joined.
    Intact,
    /// Up again with its drive as it left it, but nothing of what it held in memory.
    Restarted,
    /// Its server has sent no recent heartbeat, but has not been declared dead.
    Quiet,
    /// Its server has been declared dead.
    Dead,
    /// Its server is up, but the drive has failed or is missing.
    Lost,
    /// Its copy does not match the chain's.
    Broken,
    /// The drive is an old copy of the one that joined.
    OldCopy,
}

/// What the review of a chain's members found.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Outcome {
    /// A lease must end or a heartbeat must arrive, so the chain must be reviewed again soon.
    pub waiting: bool,
    /// The members or the heirs changed.
    pub changed: bool,
}

impl Planner {
    pub(super) fn review_members(&mut self, chain: &mut ChainRecord) -> Outcome {
        let before = (chain.members.clone(), chain.heirs.clone());
        for heir in Vec::from_iter(chain.heirs.extract_if(.., |&mut heir| self.fleet.is_old_copy(heir))) {
            chain.add_former_holder(heir.target);
        }
        let members = self.conditions(chain);
        let any = |wanted: Condition| members.iter().any(|&(_, condition)| condition == wanted);

        let waiting = if let Some(is_lease_out) = self.obey_trust(chain) {
            is_lease_out
        } else if any(Condition::Quiet) {
            !members.iter().all(|(_, condition)| matches!(condition, Condition::Intact | Condition::Quiet))
        } else if any(Condition::Dead) && self.is_recovering(chain) {
            true
        } else if let Some(copy) = self.superseding_copy(chain) {
            self.supersede(chain, copy)
        } else if let Some((joiner, JoinStage::Live | JoinStage::Prevailing)) = chain.joiner
            && self.fleet.is_serving(joiner)
            && self.fleet.has_noted(joiner, chain, Note::Ahead)
        {
            self.take_over_after_merge(chain, joiner)
        } else if let Some(heir) = self.heir_of_hung_member(chain) {
            self.take_over(chain, heir)
        } else if any(Condition::Intact) {
            let leavers = self.leavers(chain, &members);
            self.remove(chain, &members, &leavers)
        } else if let Some(successor) = self.successor(chain) {
            self.take_over(chain, successor)
        } else {
            let leavers = invalid_copies(&members);
            self.remove(chain, &members, &leavers)
        };

        // Keep reviewing while a lease is withheld, so that it is renewed if the member is to stay after all.
        let waiting = waiting || self.has_withheld(chain);
        if let [(member, Condition::Intact)] = members[..]
            && chain.members == [member]
            && self.fleet.has_noted(member, chain, Note::BlockedByHeirs)
            && !self.is_stuck(member.target)
            && !self.awaits_copy_of_lost_block(chain)
        {
            if chain.heirs.is_empty() {
                self.release_for_fence(chain);
            }
            drop_heirs(chain);
        }
        let changed = (&chain.members, &chain.heirs) != (&before.0, &before.1);
        // A restored table lists former members even for a chain that then turns out to have all its copies.
        if !waiting
            && !changed
            && members.len() >= usize::from(self.settings.copies)
            && members.iter().all(|&(_, condition)| condition == Condition::Intact)
            && chain.unreconciled.is_empty()
            && !chain.is_suspect
        {
            chain.former.clear();
        }
        Outcome { waiting, changed }
    }

    /// Lets the only member take a fence, by ending the wait for the unreconciled replicas. They become former holders, as
    /// heirs do, and also absentees, so that the fence hides nothing from the check at their return.
    fn release_for_fence(&self, chain: &mut ChainRecord) {
        if self.has_proven_successor(chain)
            && chain.joiner.is_none()
            && !chain.withholds_reads
            && !chain.unreconciled.is_empty()
            && let Some(newest) = self.newest_among_members(chain)
        {
            self.record_absentees(chain, newest);
            for replica in std::mem::take(&mut chain.unreconciled) {
                chain.add_former_holder(replica.target);
            }
        }
    }

    /// Whether the chain's only member is as good as one that never stopped. One that an operator has trusted is not.
    fn has_proven_successor(&self, chain: &ChainRecord) -> bool {
        self.proven_successors.get(&chain.id).is_some_and(|&member| chain.members == [member])
    }

    /// Whether the drive has finished none of its I/O for a whole lease. It could commit nothing without its heirs either,
    /// and one of them may have to take over.
    fn is_stuck(&self, target: TargetId) -> bool {
        Duration::from_micros(self.fleet.targets[&target].report.stalled_us) > self.settings.lease
    }

    fn conditions(&self, chain: &ChainRecord) -> Vec<(Membership, Condition)> {
        let since = self.heard_since(chain);
        chain.members.iter().map(|&member| (member, self.condition(chain, member, since))).collect()
    }

    fn has_withheld(&self, chain: &ChainRecord) -> bool {
        chain
            .members
            .iter()
            .any(|membership| self.fleet.targets[&membership.target].withheld.contains_key(&chain.id))
    }

    /// A member counts as up only if its last heartbeat is later than this. A power cut that restarted one
    /// member may have hit the others too, so they must have sent a heartbeat since that restart.
    fn heard_since(&self, chain: &ChainRecord) -> Moment {
        let restarted = chain.members.iter().filter(|membership| {
            membership.drive_incarnation != self.fleet.targets[&membership.target].record.drive_incarnation
        });
        let recently = Moment(self.now.0.saturating_sub(self.settings.lease / 2));
        restarted.map(|membership| self.fleet.host(membership.target).admitted_at).fold(recently, Moment::max)
    }

    fn condition(&self, chain: &ChainRecord, membership: Membership, since: Moment) -> Condition {
        let (target, server) = (&self.fleet.targets[&membership.target], self.fleet.host(membership.target));
        if self.fleet.is_old_copy(membership) {
            Condition::OldCopy
        } else if !self.fleet.is_present(target) || target.report.failure.is_some() {
            Condition::Lost
        } else if self.is_broken(chain, membership) {
            Condition::Broken
        } else if server.dead {
            Condition::Dead
        } else if !server.has_reported || server.heard_at < since {
            Condition::Quiet
        } else if membership.drive_incarnation != target.record.drive_incarnation {
            Condition::Restarted
        } else {
            Condition::Intact
        }
    }

    /// A member that disagrees with those before it is the one at fault, unless it has a version that they have lost.
    fn is_broken(&self, chain: &ChainRecord, member: Membership) -> bool {
        let is_ahead = |it: &Membership| self.fleet.has_noted(*it, chain, Note::Ahead);
        self.fleet.has_noted(member, chain, Note::Broken) && !is_ahead(&member)
            || chain.members.iter().skip_while(|it| **it != member).skip(1).any(is_ahead)
    }

    /// Gives the chain the configured minimum. While it is down or comparing its copies, it takes no writes anyway, and the
    /// minimum under which it was written decides how many copies must agree.
    pub(super) fn review_min_copies(&self, chain: &mut ChainRecord) {
        if chain.min_copies != self.settings.min_copies
            && !chain.is_suspect
            && chain.unreconciled.is_empty()
            && chain.members.iter().any(|&member| self.fleet.is_serving(member))
        {
            chain.min_copies = self.settings.min_copies;
            if chain.has_enough_to_write() {
                drop_heirs(chain);
            }
        }
    }

    /// Whether every holder that is up has only just returned. If the manager was the one that was
    /// unreachable, the rest will follow in a moment, and must not be evicted first.
    fn is_recovering(&self, chain: &ChainRecord) -> bool {
        let hosts = chain.holders().map(|membership| self.fleet.host(membership.target));
        let mut up = hosts.filter(|server| !server.dead).peekable();
        up.peek().is_some()
            && up.all(|server| server.revived_at.is_some_and(|at| self.now - at < self.settings.lease))
    }

    /// The members that should leave a chain that has an intact member. At least one intact member stays.
    fn leavers(&self, chain: &ChainRecord, members: &[(Membership, Condition)]) -> Vec<Membership> {
        let intact = members.iter().filter(|(_, condition)| *condition == Condition::Intact);
        let mut staying: Vec<Membership> = intact.map(|&(membership, _)| membership).collect();
        while let Some(loser) = self.partitioned_among(&staying) {
            staying.retain(|&membership| membership != loser);
        }
        while let Some(faulty) = self.faulty_among(chain, &staying) {
            staying.retain(|&membership| membership != faulty);
        }
        let is_full = |membership: &Membership| {
            self.is_full_and_replaceable(chain, &self.fleet.targets[&membership.target])
        };
        let is_healthy = |membership: &Membership| {
            !is_full(membership)
                && self.suspects.verdict_on(&self.fleet.targets[&membership.target]).is_none()
        };
        if staying.iter().any(is_healthy) {
            staying.retain(|membership| !is_full(membership));
        }
        while let Some(stopping) = self.stopping_among(chain, &staying) {
            staying.retain(|&membership| membership != stopping);
        }
        // A move within a failure domain ends even if others leave too, or both remaining copies could be there.
        let has_moved = chain.members.len() > usize::from(self.settings.copies)
            && staying
                .iter()
                .any(|it| Some(it.target) == chain.outgoing && self.shares_domain(it.target, &staying));
        if (has_moved || staying.len() > usize::from(self.settings.copies)) && !chain.is_suspect {
            let surplus = self.surplus(chain, &staying);
            staying.retain(|membership| membership.target != surplus);
        }
        chain.members.iter().copied().filter(|membership| !staying.contains(membership)).collect()
    }

    /// A member whose server is about to exit, if the chain still takes writes and has two copies without it. It hands
    /// its lease back, so the chain need not wait for the lease to run out.
    fn stopping_among(&self, chain: &ChainRecord, members: &[Membership]) -> Option<Membership> {
        let can_spare = members.len() > usize::from(chain.min_copies).max(2) && chain.unreconciled.is_empty();
        members.iter().copied().find(|membership| can_spare && self.fleet.host(membership.target).is_stopping)
    }

    /// The worst of these members, if it is faulty and the chain is better off without it.
    ///
    /// A slow member stays until there are enough copies without it. A stalled member blocks both the chain's
    /// writes and its repair, so it leaves even a chain of two, provided that a healthier member remains and
    /// there is somewhere to rebuild.
    fn faulty_among(&self, chain: &ChainRecord, members: &[Membership]) -> Option<Membership> {
        let verdict =
            |membership: &Membership| self.suspects.verdict_on(&self.fleet.targets[&membership.target]);
        let worst =
            members.iter().copied().filter(|membership| verdict(membership).is_some()).max_by_key(verdict)?;
        let min_copies_needed = usize::from(chain.min_copies);
        let blocks_the_rest = || {
            verdict(&worst) == Some(Verdict::Stalled)
                && members.iter().any(|membership| verdict(membership) < verdict(&worst))
                && (members.len() > min_copies_needed || self.has_substitute(chain, worst.target))
                && !Bug::StalledMemberKept.is_on()
        };
        (members.len() > min_copies_needed.max(2) || blocks_the_rest()).then_some(worst)
    }

    /// A member that has no space fails every write to the chain. It leaves if another drive has room for the
    /// chain, and otherwise stays to serve reads and deletes. It also stays while copies are compared after
    /// an outage.
    pub(super) fn is_full_and_replaceable(&self, chain: &ChainRecord, target: &Target) -> bool {
        let has_substitute = || {
            let bytes = self.fleet.size_of(chain).unwrap_or(0);
            self.substitutes(chain, target.record.id).any(|spare| spare.has_ample_room(chain.id, bytes))
        };
        target.refuses_writes_to(chain.id)
            && chain.unreconciled.is_empty()
            && !chain.is_suspect
            && has_substitute()
    }

    fn surplus(&self, chain: &ChainRecord, members: &[Membership]) -> TargetId {
        let removal_priority = |membership: &&Membership| {
            let target = &self.fleet.targets[&membership.target];
            let shares_domain = self.shares_domain(membership.target, members);
            let is_draining = target.record.intent != Intent::Serve;
            (shares_domain, Some(membership.target) == chain.outgoing, is_draining, target.usage.load)
        };
        members.iter().max_by_key(removal_priority).expect("a surplus is never empty").target
    }

    /// The best of the holders that are up, for a chain that has no intact member: one that can prove that it has lost
    /// nothing, and then the one with the newest version. Any would be correct, because the rest become unreconciled
    /// replicas and are compared with it.
    pub(super) fn successor(&self, chain: &ChainRecord) -> Option<TargetId> {
        let members = self.conditions(chain);
        let restarted = members.iter().filter(|(_, condition)| *condition == Condition::Restarted);
        let is_gone = |&(member, condition): &(Membership, Condition)| {
            condition == Condition::OldCopy || self.fleet.is_retired(&self.fleet.targets[&member.target])
        };
        // A member that may return has perhaps committed writes that these lack.
        let uncompared = self.uncompared_holders(chain).filter(|_| members.iter().all(is_gone));
        let evicted = chain.former.iter().copied().filter(|_| Bug::EvictedTakesOver.is_on());
        let others = chain.heirs.iter().copied().chain(uncompared).map(|it| it.target).chain(evicted);
        let others = others.filter(|target| self.fleet.is_up(&self.fleet.targets[target]));
        restarted.map(|(membership, _)| membership.target).chain(others).min_by_key(|&target| {
            let report = &self.fleet.targets[&target].report;
            let newest = report.chain_inventory(chain.id).unwrap_or_default().highest;
            (report.lacks_records_of(chain.id), !self.is_proven(chain, target), Reverse(newest))
        })
    }

    /// An heir that works, if the only member's drive hangs. Nothing could join from that member.
    pub(super) fn heir_of_hung_member(&self, chain: &ChainRecord) -> Option<TargetId> {
        let [member] = chain.members[..] else { return None };
        let is_hung = self.fleet.is_serving(member) && self.is_stalled(&self.fleet.targets[&member.target]);
        let heirs =
            chain.heirs.iter().map(|heir| heir.target).filter(|&heir| is_hung && self.is_usable(heir));
        heirs.min_by_key(|&heir| !self.is_proven(chain, heir))
    }

    /// Makes `successor` the only member, once all members' leases are over. Returns whether a lease is still
    /// running.
    pub(super) fn take_over(&mut self, chain: &mut ChainRecord, successor: TargetId) -> bool {
        let members = self.conditions(chain);
        let leases_out =
            members.iter().filter(|&&(membership, _)| !self.withhold(chain.id, membership)).count();
        if !self.is_bound(chain, successor) && !self.have_promises_ended(chain) {
            return true;
        }
        if leases_out == 0 {
            let is_suspect = self.is_unproven_under(chain, successor);
            let is_joiner = chain.joiner.is_some_and(|(joiner, _)| joiner.target == successor);
            let is_ahead =
                chain.joiner.is_some_and(|(it, _)| is_joiner && self.fleet.has_noted(it, chain, Note::Ahead));
            let outdated = self.outdated_by(chain, successor, is_ahead);
            if is_ahead {
                self.roll_back_if_others_are_old(chain);
            }
            if is_joiner && !is_suspect && chain.has_absentee(successor) {
                self.drop_heirs_after_merge(chain);
            }
            let was_current =
                chain.unreconciled.is_empty() && !chain.is_suspect || self.has_proven_successor(chain);
            if was_current && self.is_proven(chain, successor) {
                self.proven_successors.insert(chain.id, self.fleet.membership(successor));
            } else {
                self.proven_successors.remove(&chain.id);
            }
            if !chain.is_suspect {
                if is_suspect {
                    chain.stop_counting_former_holders_as_absent();
                }
                // A replica left unreconciled by an earlier outage has missed what the members have committed since.
                for replica in chain.unreconciled.clone() {
                    if !chain.has_heir(replica.target) {
                        chain.add_former_holder(replica.target);
                    }
                }
            }
            if !chain.has_member(successor) || !self.is_proven(chain, successor) {
                chain.forget_comparisons();
            }
            chain.members = vec![self.fleet.membership(successor)];
            chain.joiner = None;
            record_departures(chain, &members, !Bug::RecentCopyTrusted.is_on());
            for target in outdated {
                chain.heirs.retain(|heir| heir.target != target);
                chain.add_former_holder(target);
            }
            chain.is_suspect = is_suspect;
        }
        leases_out > 0
    }

    /// As [`Self::take_over`], for a [copy that needs no comparison](Self::superseding_copy) with the older ones.
    fn supersede(&mut self, chain: &mut ChainRecord, copy: TargetId) -> bool {
        let older = self.outdated_by(chain, copy, true);
        let is_lease_out = self.take_over(chain, copy);
        if !is_lease_out {
            chain.stop_comparing(&older);
            chain.is_suspect = false;
        }
        is_lease_out
    }

    /// As [`Self::take_over`], for a joiner that is ahead. If it has refused a fenced write, the members are refilled from it,
    /// because a comparison would bring that write back. It has copied all their other writes.
    fn take_over_after_merge(&mut self, chain: &mut ChainRecord, joiner: Membership) -> bool {
        let has_refused = self.fleet.has_noted(joiner, chain, Note::FencedWriteRefused);
        let members = Vec::from_iter(chain.members.iter().map(|it| it.target));
        let is_lease_out = self.take_over(chain, joiner.target);
        if has_refused && !is_lease_out {
            chain.stop_comparing(&members);
        }
        is_lease_out
    }

    /// The copies that may lack acknowledged writes which `successor` has. They cannot be its heirs: if it failed before they
    /// had caught up, they would serve their old bytes as if they were current.
    fn outdated_by(&self, chain: &ChainRecord, successor: TargetId, is_ahead: bool) -> Vec<TargetId> {
        let names = |copies: &[Membership], target| copies.iter().any(|it| it.target == target);
        let newer = Vec::from_iter(self.missing_copies(chain.id).filter(|copies| names(copies, successor)));
        // An unproven chain's members serve nothing as heirs. One that is proven lacks only writes that were never acknowledged.
        let may_lack_writes = !self.has_proven_successor(chain) || chain.has_absentee(successor);
        let are_members_behind = is_ahead && !chain.is_suspect && may_lack_writes;
        let is_outdated = |&target: &TargetId| {
            are_members_behind && chain.has_member(target)
                || newer.iter().any(|copies| !names(copies, target))
        };
        let copies = chain.holders().chain(chain.unreconciled.iter().copied()).map(|it| it.target);
        copies.filter(|&target| target != successor).filter(is_outdated).collect()
    }

    /// A write that only an heir has staged was not built on the absentee's, and must not replace those once they have been
    /// read. Unless the member is known to have all that the unreconciled replicas have committed, those become absentees,
    /// for which the merge counts as a write.
    fn drop_heirs_after_merge(&self, chain: &mut ChainRecord) {
        let copies = chain.heirs.iter().chain(&chain.unreconciled).map(|copy| copy.target);
        let mut dropped = Vec::from_iter(copies.filter(|&target| !chain.has_absentee(target)));
        if !self.has_proven_successor(chain) {
            match self.newest_among_members(chain) {
                Some(newest) => self.record_absentees(chain, newest),
                None => dropped.retain(|&target| !chain.is_unreconciled(target)),
            }
        }
        for target in dropped {
            chain.heirs.retain(|heir| heir.target != target);
            chain.unreconciled.retain(|replica| replica.target != target);
            chain.add_former_holder(target);
        }
    }

    /// Removes all the leavers in one version, or none. Returns whether a leaver's lease is still running.
    fn remove(
        &mut self,
        chain: &mut ChainRecord,
        members: &[(Membership, Condition)],
        leavers: &[Membership],
    ) -> bool {
        for &(membership, _) in members.iter().filter(|(membership, _)| !leavers.contains(membership)) {
            self.cover_again(chain.id, membership);
        }
        let leases_out = leavers.iter().filter(|&&membership| !self.withhold(chain.id, membership)).count();
        if leases_out == 0 && !leavers.is_empty() {
            chain.members.retain(|membership| !leavers.contains(membership));
            record_departures(chain, members, !chain.unreconciled.is_empty());
            if chain.members.len() >= usize::from(self.settings.copies) {
                chain.former.clear();
            }
        }
        leases_out > 0
    }
}

/// Lets the only member commit. The heirs still have every acknowledged write, as one member acknowledges none, but
/// may come to lack a write that has been read. An unproven chain serves no reads, so its heirs lose nothing by this.
fn drop_heirs(chain: &mut ChainRecord) {
    for heir in std::mem::take(&mut chain.heirs) {
        if !chain.is_suspect && !Bug::DroppedHeirForgotten.is_on() {
            chain.add_former_holder(heir.target);
        }
    }
}

/// The members that can be removed although no holder is up: old copies and broken ones. One broken copy
/// stays if there is nothing better.
fn invalid_copies(members: &[(Membership, Condition)]) -> Vec<Membership> {
    let with = |wanted| {
        members.iter().filter(move |(_, condition)| *condition == wanted).map(|&(membership, _)| membership)
    };
    let has_better = with(Condition::Dead).chain(with(Condition::Lost)).next().is_some();
    with(Condition::OldCopy).chain(with(Condition::Broken).skip(usize::from(!has_better))).collect()
}

/// Records the `earlier` members that have left as former members, and also as heirs if the chain can commit
/// nothing without them. If the chain `is_reconciling`, they and the existing heirs become unreconciled
/// replicas.
fn record_departures(chain: &mut ChainRecord, earlier: &[(Membership, Condition)], is_reconciling: bool) {
    let intact =
        earlier.iter().filter(|(_, condition)| !matches!(condition, Condition::OldCopy | Condition::Broken));
    chain.heirs.extend(intact.map(|&(membership, _)| membership));
    for membership in chain.heirs.clone() {
        if is_reconciling && !chain.has_member(membership.target) && !chain.is_unreconciled(membership.target)
        {
            chain.unreconciled.push(membership);
        }
    }
    let is_frozen = chain.members.len() <= 1 && !chain.has_enough_to_write();
    for &(membership, condition) in earlier {
        let is_old_copy = condition == Condition::OldCopy && !Bug::OldCopyForgotten.is_on();
        // That it has lost nothing since it joined an unproven chain proves nothing about the outage.
        if is_old_copy
            || chain.is_suspect && condition != Condition::Broken && !Bug::LateProofAccepted.is_on()
        {
            chain.add_former_holder(membership.target);
        }
        if !chain.former.contains(&membership.target) {
            chain.former.push(membership.target);
        }
    }
    let members: Vec<TargetId> = chain.members.iter().map(|membership| membership.target).collect();
    chain.heirs.retain(|membership| is_frozen && !members.contains(&membership.target));
    chain.former.retain(|target| !members.contains(target));
    chain.outgoing = chain.outgoing.filter(|target| members.contains(target));
}
