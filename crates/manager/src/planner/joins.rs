//! Decides which target joins a chain, and when. Repair, draining and rebalancing all work one join at a
//! time.
//!
//! A chain that is short of a copy prefers a former member, which needs to copy only what it missed. The
//! chain takes a spare after `rebuild_after`, or at once if it cannot take writes. To move a copy, a fully
//! replicated chain adds one more member and then removes the outgoing one, so it is never short of copies.
//!
//! A joiner becomes a member only by reporting, as a live joiner, that it caught up with exactly the current
//! version. It holds no lease, so it can be dropped at any time.

use std::time::Duration;

use catena_types::heartbeat::Note;
use catena_types::sabotage::Bug;
use catena_types::{JoinStage, Moment, TargetId};

use super::Planner;
use super::fleet::{Joins, Target};
use super::membership::Outcome;
use super::progress::Verdict;
use super::record::{ChainRecord, Intent, Membership};

/// A drive that is being opened is awaited for so many times `rebuild_after`. There is a limit because it may be hung.
const WAITS_FOR_AN_OPENING_DRIVE: u32 = 4;
/// A chain of at most this size is copied in a moment.
const SMALL_CHAIN_BYTES: u64 = 8 << 20;

/// A former member that is back within this has missed little.
const SHORT_ABSENCE: Duration = Duration::from_secs(5);

const BROKEN_JOINER_BACKOFF: Duration = Duration::from_secs(5);

/// A join starts only if the joiner and the tail each have fewer than this under way. Several copies at once
/// keep a drive busy between one join's end and the next one's start. Moves leave room for repairs.
const REPAIR_LIMIT: Joins = Joins { all: 32, copying: 4 };
const MOVE_LIMIT: Joins = Joins { all: 8, copying: 2 };

/// How a join would start, and which limit on concurrent joins applies to it.
#[derive(Clone, Copy)]
pub(super) struct JoinPlan {
    stage: JoinStage,
    /// The join will not keep a drive busy for long, so it need not queue behind the joins that do.
    is_brief: bool,
    limit: Joins,
}

impl JoinPlan {
    pub fn fits(self, joins: Joins) -> bool {
        joins.all < self.limit.all && (self.is_brief || joins.copying < self.limit.copying)
    }
}

impl Planner {
    pub(super) fn review_joiner(
        &mut self,
        chain: &mut ChainRecord,
        outcome: Outcome,
        emptiest: Option<TargetId>,
    ) {
        let is_steady = !outcome.waiting
            && !chain.members.is_empty()
            && chain.members.iter().all(|&membership| self.fleet.is_serving(membership));
        if let Some((membership, stage)) = chain.joiner {
            if self.fleet.has_noted(membership, chain, Note::Broken) {
                let barred = &mut self.table[chain.id].barred;
                barred.retain(|_, until| self.now < *until);
                barred.insert(membership.target, self.now + BROKEN_JOINER_BACKOFF);
                if is_steady && !outcome.changed && self.fleet.has_noted(membership, chain, Note::CaughtUp) {
                    self.count_comparison_without_room(chain, membership.target);
                }
            }
            if self.must_drop(chain, membership) {
                chain.joiner = None;
            } else if is_steady && !outcome.changed && self.has_finished_pass(chain, membership, stage) {
                self.advance_joiner(chain, membership, stage);
            } else if stage == JoinStage::Copying
                && !chain.has_enough_to_write()
                && !self.must_copy_first(chain, membership.target)
            {
                chain.joiner = Some((membership, JoinStage::Live));
            }
        }
        let copies = usize::from(self.settings.copies);
        if chain.joiner.is_none() && chain.members.len() <= copies {
            chain.outgoing = None;
        }
        if !is_steady {
            return;
        }
        if chain.members.len() < copies || chain.is_suspect {
            self.repair(chain);
        } else if chain.members.len() == copies && chain.joiner.is_none() {
            self.start_move(chain, emptiest);
        }
    }

    /// Whether the chain needs a joiner without waiting for the next scan, because it cannot take writes or
    /// is two copies short.
    pub(super) fn lacks_urgent_joiner(&self, chain: &ChainRecord) -> bool {
        self.is_endangered(chain)
            && chain.joiner.is_none()
            && chain.members.iter().any(|&membership| self.fleet.is_serving(membership))
    }

    fn is_endangered(&self, chain: &ChainRecord) -> bool {
        !chain.has_enough_to_write() || chain.members.len() + 1 < usize::from(self.settings.copies)
    }

    /// A live joiner that is ahead takes the chain over instead (`membership`).
    fn has_finished_pass(&self, chain: &ChainRecord, joiner: Membership, stage: JoinStage) -> bool {
        self.fleet.has_noted(joiner, chain, Note::CaughtUp)
            || stage == JoinStage::Copying && self.fleet.has_noted(joiner, chain, Note::Ahead)
    }

    /// Whether the target begins in the background although the chain has no writes to slow down. An old copy may hold
    /// staged versions that the chain has since dropped, and only the background pass replaces those.
    fn must_copy_first(&self, chain: &ChainRecord, target: TargetId) -> bool {
        chain.unreconciled.iter().any(|&replica| replica.target == target && self.fleet.is_old_copy(replica))
    }

    fn must_drop(&self, chain: &ChainRecord, joiner: Membership) -> bool {
        let target = &self.fleet.targets[&joiner.target];
        // A copy may move within its failure domain, but not stand in for a lost member from another.
        let would_share_domain = chain.members.len() < usize::from(self.settings.copies)
            && self.shares_domain(joiner.target, &chain.members)
            && !chain.is_unreconciled(joiner.target);
        chain.members.is_empty()
            || would_share_domain
            || joiner.drive_incarnation != target.record.drive_incarnation
            || !self.fleet.is_presumed_up(target)
            || !self.is_acceptable_joiner(chain, target)
    }

    /// Whether a target may join a chain, leaving aside join limits and failure domains. A chain that cannot
    /// take writes accepts a draining, slow or suspect target, and a stalled one if there is no other. A
    /// chain that has unreconciled replicas waits for those. A draining member may return if nothing can take its place.
    pub(super) fn is_acceptable_joiner(&self, chain: &ChainRecord, target: &Target) -> bool {
        let server = target.record.server;
        let is_partitioned = |membership: &Membership| {
            self.suspects.are_partitioned(server, self.fleet.targets[&membership.target].record.server)
        };
        let is_last_resort = || {
            !chain.has_enough_to_write()
                && (self.suspects.verdict_on(target) < Some(Verdict::Stalled)
                    || !self.has_substitute(chain, target.record.id))
        };
        let is_stand_in = || {
            target.record.intent == Intent::Drain
                && self.is_sound(target)
                && chain.members.len() < usize::from(self.settings.copies)
                && chain.former.contains(&target.record.id)
                && !self.has_substitute(chain, target.record.id)
        };
        let is_overlooked = Bug::FaultyJoinerKept.is_on() && target.record.intent == Intent::Serve;
        (self.is_eligible(target) || is_last_resort() || is_stand_in() || is_overlooked)
            && (chain.unreconciled.is_empty() && !chain.is_suspect
                || chain.is_unreconciled(target.record.id)
                || self.has_waited_for_reconciliation(chain))
            && !self.is_full_and_replaceable(chain, target)
            && !self.fleet.servers[&server].is_stopping
            && !chain.protects(target.record.id)
            && !self.would_stop_a_salvaged_drive(chain, target)
            && !self.is_barred(chain, target.record.id)
            && !chain.members.iter().any(is_partitioned)
    }

    /// A resync lists the chunks of the joiner and of the tail. A drive that stops for that takes its other chains with it,
    /// which is only worthwhile if an heir then takes this one over.
    fn would_stop_a_salvaged_drive(&self, chain: &ChainRecord, joiner: &Target) -> bool {
        let tail = chain.members.last().map(|tail| &self.fleet.targets[&tail.target]);
        joiner.report.lacks_records_of(chain.id)
            || tail.is_some_and(|tail| tail.report.lacks_records_of(chain.id))
                && !chain.has_heir(joiner.record.id)
    }

    pub(super) fn is_barred(&self, chain: &ChainRecord, target: TargetId) -> bool {
        let until = self.table.get(chain.id).and_then(|entry| entry.barred.get(&target));
        until.is_some_and(|&until| self.now < until)
    }

    pub(super) fn is_eligible(&self, target: &Target) -> bool {
        target.record.intent == Intent::Serve && self.is_sound(target)
    }

    fn is_sound(&self, target: &Target) -> bool {
        self.suspects.verdict_on(target).is_none() && !self.suspects.blames(target.record.server)
    }

    fn advance_joiner(&mut self, chain: &mut ChainRecord, membership: Membership, stage: JoinStage) {
        if stage == JoinStage::Copying && !Bug::EarlyPromotion.is_on() {
            chain.joiner = Some((membership, JoinStage::Live));
            return;
        }
        chain.joiner = None;
        self.count_comparison(chain, membership.target);
        chain.members.push(membership);
        chain.heirs.clear();
        let is_fully_replicated = chain.members.len() >= usize::from(self.settings.copies);
        chain.former.retain(|&target| target != membership.target && !is_fully_replicated);
    }

    fn repair(&self, chain: &mut ChainRecord) {
        let former = || chain.former.iter().map(|target| &self.fleet.targets[target]);
        let unreconciled = chain.unreconciled.iter().map(|replica| &self.fleet.targets[&replica.target]);
        let returned = former().chain(unreconciled).find(|target| self.can_join(chain, target));
        let choice = match (chain.joiner, returned) {
            // A spare that has a long way to go makes way for a former member.
            (Some((membership, _)), Some(_))
                if chain.former.contains(&membership.target)
                    || chain.is_unreconciled(membership.target)
                    || self.is_small(chain) =>
            {
                None
            }
            (_, Some(target)) => Some(target),
            (Some(_), None) => None,
            (None, None) => {
                let mut replacements = former().filter_map(|target| self.fleet.replacement(target));
                replacements.find(|target| self.can_join(chain, target)).or_else(|| self.repair_spare(chain))
            }
        };
        if let Some(target) = choice {
            let join = self.plan_join(chain, Some(target.record.id), REPAIR_LIMIT);
            let replaces_spare = chain.joiner.is_some();
            if join.fits(target.usage.inbound) && (replaces_spare || join.fits(self.source_joins(chain))) {
                chain.joiner = Some((self.fleet.membership(target.record.id), join.stage));
            }
        }
    }

    fn repair_spare(&self, chain: &ChainRecord) -> Option<&Target> {
        let former = chain.former.iter().map(|target| &self.fleet.targets[target]);
        let awaited = former.filter(|target| {
            let will_not_return = target.report.failure.is_some()
                || target.refuses_writes_to(chain.id)
                || self.fleet.is_retired(target)
                || self.is_due_for_replacement(target, &chain.members)
                || self.shares_domain(target.record.id, &chain.members);
            target.record.intent == Intent::Serve && !will_not_return
        });
        let members = chain.members.iter().map(|membership| &self.fleet.targets[&membership.target]);
        let lasting = members.filter(|target| !self.is_due_for_replacement(target, &[]));
        let is_opening = awaited.clone().any(|target| self.fleet.may_be_opening(target));
        let patience = self.settings.rebuild_after.saturating_mul(if is_opening {
            WAITS_FOR_AN_OPENING_DRIVE
        } else {
            1
        });
        let is_worth_waiting = chain.has_enough_to_write()
            && lasting.count() + awaited.count() >= usize::from(self.settings.copies)
            && self.time_short(chain) < patience;
        let join = self.plan_join(chain, None, REPAIR_LIMIT);
        if is_worth_waiting || !join.fits(self.source_joins(chain)) {
            return None;
        }
        self.pick_spare(chain, Some(join))
    }

    fn start_move(&self, chain: &mut ChainRecord, emptiest: Option<TargetId>) {
        let members = || chain.members.iter().map(|membership| &self.fleet.targets[&membership.target]);
        let misplaced = members().find(|target| {
            target.record.intent != Intent::Serve
                || self.shares_domain(target.record.id, &chain.members)
                || self.is_due_for_replacement(target, &[])
        });
        let overloaded = || {
            let emptiest = &self.fleet.targets[&emptiest?];
            self.fullest_member(chain).filter(|fullest| is_worth_moving(fullest, emptiest))
        };
        let bytes = || self.fleet.size_of(chain).unwrap_or(0);
        let nearly_full = members().find(|target| target.should_shed_a_chain() && bytes() > 0);
        let Some(outgoing) = misplaced.or(nearly_full).or_else(overloaded) else { return };
        // If small chains could jump the queue, a new server would get its share of chains but not of bytes.
        let join =
            JoinPlan { is_brief: holds_small_chains(outgoing), ..self.plan_join(chain, None, MOVE_LIMIT) };
        if !join.fits(self.source_joins(chain)) {
            return;
        }
        let moving = ChainRecord { outgoing: Some(outgoing.record.id), ..chain.clone() };
        let is_improvement = |spare: &Target| {
            spare.has_ample_room(chain.id, bytes())
                && (nearly_full.is_some() || is_worth_moving(outgoing, spare))
        };
        if let Some(spare) = self.pick_spare(&moving, Some(join))
            && (misplaced.is_some() || is_improvement(spare))
        {
            *chain =
                ChainRecord { joiner: Some((self.fleet.membership(spare.record.id), join.stage)), ..moving };
        }
    }

    fn plan_join(&self, chain: &ChainRecord, joiner: Option<TargetId>, limit: Joins) -> JoinPlan {
        let former = joiner.filter(|target| chain.has_heir(*target) || chain.former.contains(target));
        let has_missed_little =
            former.is_some_and(|target| chain.has_heir(target) || self.time_short(chain) < SHORT_ABSENCE);
        let is_brief = has_missed_little || self.is_small(chain);
        if joiner.is_some_and(|target| self.must_copy_first(chain, target)) {
            return JoinPlan { stage: JoinStage::Copying, is_brief: true, limit };
        }
        // A chain that takes no writes has none to slow down.
        if !chain.has_enough_to_write()
            || is_brief && former.is_some_and(|target| self.is_within_reach(target))
        {
            return JoinPlan { stage: JoinStage::Live, is_brief: true, limit };
        }
        JoinPlan { stage: JoinStage::Copying, is_brief, limit }
    }

    /// Whether the target's server has been free of partitions lately. After a partition, other servers may
    /// take a second longer than the manager to reach it again. Such a target first copies in the background,
    /// which tests the path from the tail before any write depends on it.
    fn is_within_reach(&self, target: TargetId) -> bool {
        let server = self.fleet.host(target);
        let was_away = |back: Moment| back > server.admitted_at && self.now - back < SHORT_ABSENCE;
        !server.revived_at.is_some_and(was_away) && !self.was_partitioned(server.record.id)
    }

    fn source_joins(&self, chain: &ChainRecord) -> Joins {
        let tail = chain.members.last().map(|tail| self.fleet.targets[&tail.target].usage.outbound);
        let Joins { all, copying } = tail.unwrap_or_default();
        // The other members take their share of the copying.
        Joins { all, copying: copying / chain.members.len().max(1) as i32 }
    }

    fn time_short(&self, chain: &ChainRecord) -> Duration {
        self.table[chain.id].short_since.map_or(Duration::ZERO, |since| self.now - since)
    }

    fn is_small(&self, chain: &ChainRecord) -> bool {
        self.fleet.size_of(chain).is_some_and(|bytes| bytes <= SMALL_CHAIN_BYTES)
    }
}

fn holds_small_chains(target: &Target) -> bool {
    target.report.inventory.as_ref().is_some_and(|inventory| {
        let bytes =
            inventory.values().map(|chain_inventory| chain_inventory.bytes).fold(0, u64::saturating_add);
        bytes <= SMALL_CHAIN_BYTES * target.usage.memberships as u64
    })
}

/// Whether the source would still be at least as full as the destination, for its size, after this move and
/// after losing one more chain. Each move thus improves the balance, and no move undoes another.
fn is_worth_moving(source: &Target, destination: &Target) -> bool {
    let weigh = |load: i32, other: &Target| i128::from(load) * i128::from(other.record.capacity_bytes.max(1));
    weigh(source.usage.load - 2, destination) >= weigh(destination.usage.load + 1, source)
}
