//! Who leaves a chain, and who takes it over when nobody is left.
//!
//! While one member is sound, the others can go: the sound one has everything, and knows which writes are
//! in flight. While none is, the chain stays as it is, since each of its members may be the only one to
//! return. The first holders to come back then elect one of themselves, and the rest join from it.
//!
//! A member that has gone quiet is neither sound nor dead, and the chain waits to learn which. Writes are
//! stalled by it anyway, and members that fail together should leave together, so that all become heirs.

use std::cmp::Reverse;

use catena_types::heartbeat::Note;
use catena_types::sabotage::Bug;
use catena_types::{JoinStage, Moment, TargetId};

use super::Planner;
use super::fleet::Target;
use super::progress::Verdict;
use super::record::{ChainRecord, Intent, Membership};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Condition {
    /// Up, in the incarnation that took the membership.
    Intact,
    /// Up again with its drive as it left it, but nothing of what it held in memory.
    Restarted,
    Quiet,
    Dead,
    /// Its server is up, but the drive has failed or is missing.
    Lost,
    /// It says that its copy does not match the chain's.
    Broken,
    /// An old copy of the drive that took the membership.
    Void,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Outcome {
    /// Something must leave or be heard from. The chain must be looked at again soon.
    pub waiting: bool,
    /// The members or the heirs changed.
    pub changed: bool,
}

impl Planner {
    pub(super) fn settle_members(&mut self, chain: &mut ChainRecord) -> Outcome {
        let before = (chain.members.clone(), chain.heirs.clone());
        chain.heirs.retain(|&membership| !self.fleet.is_void(membership));
        let since = self.heard_since(chain);
        let members: Vec<(Membership, Condition)> = chain
            .members
            .iter()
            .map(|&membership| (membership, self.condition(chain, membership, since)))
            .collect();
        let any = |wanted: Condition| members.iter().any(|&(_, condition)| condition == wanted);

        let waiting = if any(Condition::Quiet) {
            !members.iter().all(|(_, condition)| matches!(condition, Condition::Intact | Condition::Quiet))
        } else if any(Condition::Dead) && self.is_recovering(chain) {
            true
        } else if let Some((joiner, JoinStage::Live)) = chain.joiner
            && self.fleet.is_serving(joiner)
            && self.fleet.has_noted(joiner, chain, Note::Ahead)
        {
            self.take_over(chain, &members, joiner.target)
        } else if any(Condition::Intact) {
            let leavers = self.leavers(chain, &members);
            self.remove(chain, &members, &leavers)
        } else if let Some(successor) = self.successor(chain, &members) {
            let is_lease_out = self.take_over(chain, &members, successor);
            if !is_lease_out && members.len() > 1 {
                // An unreconciled replica of an earlier outage has missed what these members did since, and is no second opinion.
                chain
                    .unreconciled
                    .retain(|replica| chain.heirs.iter().any(|heir| heir.target == replica.target));
            }
            is_lease_out
        } else {
            let leavers = worthless(&members);
            self.remove(chain, &members, &leavers)
        };

        // A withheld lease must never outlast the wish to have it back.
        let waiting = waiting || self.has_withheld(chain);
        if let [(member, Condition::Intact)] = members[..]
            && self.fleet.has_noted(member, chain, Note::BlockedByHeirs)
        {
            chain.heirs.clear();
        }
        Outcome { waiting, changed: (&chain.members, &chain.heirs) != (&before.0, &before.1) }
    }

    fn has_withheld(&self, chain: &ChainRecord) -> bool {
        chain
            .members
            .iter()
            .any(|membership| self.fleet.targets[&membership.target].withheld.contains_key(&chain.id))
    }

    /// A member counts as up if it was heard after this. A power cut that restarted one member may have hit
    /// the others too, so they must have spoken since.
    fn heard_since(&self, chain: &ChainRecord) -> Moment {
        let restarted = chain.members.iter().filter(|membership| {
            membership.drive_incarnation != self.fleet.targets[&membership.target].record.drive_incarnation
        });
        let recently = Moment(self.now.0.saturating_sub(self.settings.lease / 2));
        restarted.map(|membership| self.fleet.host(membership.target).admitted_at).fold(recently, Moment::max)
    }

    fn condition(&self, chain: &ChainRecord, membership: Membership, since: Moment) -> Condition {
        let (target, server) = (&self.fleet.targets[&membership.target], self.fleet.host(membership.target));
        if self.fleet.is_void(membership) {
            Condition::Void
        } else if !self.fleet.is_present(target) || target.report.failure.is_some() {
            Condition::Lost
        } else if self.fleet.has_noted(membership, chain, Note::Broken) {
            Condition::Broken
        } else if server.dead {
            Condition::Dead
        } else if !server.greeted || server.heard_at < since {
            Condition::Quiet
        } else if membership.drive_incarnation != target.record.drive_incarnation {
            Condition::Restarted
        } else {
            Condition::Intact
        }
    }

    /// Every holder that is up has only just returned. If it was the manager that was away, the rest will
    /// follow in a moment, and the first one back must not evict them.
    fn is_recovering(&self, chain: &ChainRecord) -> bool {
        let hosts = chain.holders().map(|membership| self.fleet.host(membership.target));
        let mut up = hosts.filter(|server| !server.dead).peekable();
        up.peek().is_some()
            && up.all(|server| server.revived_at.is_some_and(|at| self.now - at < self.settings.lease))
    }

    /// Who should leave a chain that has a sound member. At least one sound member stays.
    fn leavers(&self, chain: &ChainRecord, members: &[(Membership, Condition)]) -> Vec<Membership> {
        let sound = members.iter().filter(|(_, condition)| *condition == Condition::Intact);
        let mut staying: Vec<Membership> = sound.map(|&(membership, _)| membership).collect();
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
        if staying.len() > usize::from(self.settings.copies) {
            let surplus = self.surplus(chain, &staying);
            staying.retain(|membership| membership.target != surplus);
        }
        chain.members.iter().copied().filter(|membership| !staying.contains(membership)).collect()
    }

    /// The worst of these members, if it is faulty and the chain is better off without it.
    ///
    /// A slow one stays until there are enough copies without it. A stalled one blocks the chain's writes and its repair
    /// alike, so it leaves even a chain of two, provided that a healthy member remains and there is somewhere to rebuild.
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
    /// chain, and otherwise stays to serve reads and deletes. It also stays while copies are compared after an outage.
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
        let eagerness = |membership: &&Membership| {
            let target = &self.fleet.targets[&membership.target];
            let shares_domain = self.shares_domain(membership.target, members);
            let is_draining = target.record.intent != Intent::Serve;
            (shares_domain, Some(membership.target) == chain.outgoing, is_draining, target.usage.load)
        };
        members.iter().max_by_key(eagerness).expect("a surplus is never empty").target
    }

    /// The holder that has seen the most, among those that are up. Any would do, as the rest are its unreconciled replicas.
    fn successor(&self, chain: &ChainRecord, members: &[(Membership, Condition)]) -> Option<TargetId> {
        let restarted = members.iter().filter(|(_, condition)| *condition == Condition::Restarted);
        let evicted = chain.former.iter().copied().filter(|_| Bug::EvictedTakesOver.is_on());
        let heirs = chain.heirs.iter().map(|membership| membership.target).chain(evicted);
        let heirs = heirs.filter(|target| self.fleet.is_up(&self.fleet.targets[target]));
        restarted.map(|(membership, _)| membership.target).chain(heirs).min_by_key(|target| {
            Reverse(self.fleet.targets[target].report.chain_inventory(chain.id).unwrap_or_default().highest)
        })
    }

    /// Returns whether a lease is still out.
    fn take_over(
        &mut self,
        chain: &mut ChainRecord,
        members: &[(Membership, Condition)],
        successor: TargetId,
    ) -> bool {
        let leases_out =
            members.iter().filter(|&&(membership, _)| !self.withhold(chain.id, membership)).count();
        if leases_out == 0 {
            self.note_suspicion(chain, successor);
            chain.members = vec![self.fleet.membership(successor)];
            chain.joiner = None;
            record_departures(chain, members, !Bug::RecentCopyTrusted.is_on());
        }
        leases_out > 0
    }

    /// Removes all the leavers in one version, or none. Returns whether a lease is still out.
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

/// Who can go although no holder is up. A broken copy stays if it is all there is.
fn worthless(members: &[(Membership, Condition)]) -> Vec<Membership> {
    let with = |wanted| {
        members.iter().filter(move |(_, condition)| *condition == wanted).map(|&(membership, _)| membership)
    };
    let has_better = with(Condition::Dead).chain(with(Condition::Lost)).next().is_some();
    with(Condition::Void).chain(with(Condition::Broken).skip(usize::from(!has_better))).collect()
}

/// Those of the earlier members that are members no more become former ones, and heirs if nothing can be
/// committed without them. If the chain `is_reconciling`, they and the heirs become unreconciled replicas.
fn record_departures(chain: &mut ChainRecord, earlier: &[(Membership, Condition)], is_reconciling: bool) {
    let intact =
        earlier.iter().filter(|(_, condition)| !matches!(condition, Condition::Void | Condition::Broken));
    chain.heirs.extend(intact.map(|&(membership, _)| membership));
    for membership in chain.heirs.clone() {
        if is_reconciling && !chain.has_member(membership.target) && !chain.is_unreconciled(membership.target)
        {
            chain.unreconciled.push(membership);
        }
    }
    let is_frozen = chain.members.len() <= 1 && !chain.has_enough_to_write();
    for &(membership, _) in earlier {
        if !chain.former.contains(&membership.target) {
            chain.former.push(membership.target);
        }
    }
    let members: Vec<TargetId> = chain.members.iter().map(|membership| membership.target).collect();
    chain.heirs.retain(|membership| is_frozen && !members.contains(&membership.target));
    chain.former.retain(|target| !members.contains(target));
    chain.outgoing = chain.outgoing.filter(|target| members.contains(target));
}
