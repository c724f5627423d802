//! Records each time that a chain resumes from copies that may be behind: a *rollback*. Meta works out from the record which
//! files are in doubt, and clients ask meta before they use a chunk from before a rollback.
//!
//! Invariants:
//! - A rollback is committed together with the chain version that announces it.
//! - Rollbacks are never forgotten, because a volume that is restored from a backup must learn of them again.
//!
//! A rollback is *undone* when the members that were missing have been merged into the chain: one that has provably lost
//! nothing, or all of them if there are several. The last need not join if it reports no write that the members lack.
//! No chunk in doubt can have been patched meanwhile, so the newest version of
//! each chunk is then the right one, unless it is a write that had been fenced. The copies that have yet to get the merged data are no heirs, so only another rollback
//! can bring the chain back from them.

use catena_types::sabotage::Bug;
use catena_types::{
    ChainId, ChainRollbacks, ChainVersion, Feature, JoinStage, Rollback, TargetId, VolumeRevisions,
};
use catena_wire::manager::Response;
use serde::{Deserialize, Serialize};

use super::record::{ChainRecord, Membership, Record};
use super::{Batch, Planner};

/// Beyond this many, a chain's two oldest rollbacks become one that covers both.
const MAX_ROLLBACKS: usize = 8;

/// One chain's rollbacks, as they are stored.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Rollbacks {
    /// Oldest first.
    entries: Vec<Entry>,
    /// Set while copies that the chain has resumed without may still show that it lacks writes.
    unverified: Option<Unverified>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Entry {
    at: ChainVersion,
    current_until: VolumeRevisions,
    /// The copies that have what the chain may lack, and have not been merged.
    missing: Vec<Membership>,
    /// One of them has been merged, but could not prove that it had lost nothing. Or the operator has ordered a merge, and so
    /// stands in for such a copy.
    has_merged_one: bool,
    is_undone: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Unverified {
    current_until: VolumeRevisions,
    /// The operator has said that the copies were current, so no rollback covers what they may lack.
    is_vouched_for: bool,
}

/// What a chain's review has found out about the copies from which the chain goes on.
#[derive(Clone, Debug)]
pub(super) enum Resumption {
    /// The operator says that they are current. They provably were until this moment.
    VouchedFor(VolumeRevisions),
    /// They may lack what was written after `current_until`, and the `missing` copies have it.
    Behind { current_until: VolumeRevisions, missing: Vec<Membership> },
    /// This absentee has committed writes that they lack.
    ContradictedBy(TargetId),
    /// The operator has ordered this absentee's copy merged.
    MergeOrdered(TargetId),
}

impl Rollbacks {
    /// The rollbacks of a chain whose table is rebuilt, given those in the backup and the last that a drive knows of.
    pub(super) fn rebuilt(mut self, last: Option<ChainVersion>) -> Self {
        self.unverified = None;
        self.entries.iter_mut().for_each(|entry| entry.missing.clear());
        if let Some(at) = last.filter(|&at| self.entries.iter().all(|it| it.at < at)) {
            self.push(at, VolumeRevisions::default(), Vec::new());
        }
        self
    }

    pub(super) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub(super) fn push(
        &mut self,
        at: ChainVersion,
        current_until: VolumeRevisions,
        missing: Vec<Membership>,
    ) {
        self.entries.push(Entry { at, current_until, missing, ..Entry::default() });
        if self.entries.len() > MAX_ROLLBACKS {
            let (oldest, next) = (self.entries.remove(0), &mut self.entries[0]);
            next.current_until = next.current_until.earliest(&oldest.current_until);
            next.is_undone &= oldest.is_undone;
            next.missing.clear();
        }
    }

    fn leave_unverified(&mut self, mut current_until: VolumeRevisions, mut is_vouched_for: bool) {
        if let Some(earlier) = &self.unverified {
            current_until = current_until.earliest(&earlier.current_until);
            is_vouched_for |= earlier.is_vouched_for;
        }
        self.unverified = Some(Unverified { current_until, is_vouched_for });
    }
}

impl Planner {
    /// The rollbacks of these chains, in the revisions of one volume.
    pub fn rollbacks(&self, volume: u32, chains: &[ChainId]) -> Vec<ChainRollbacks> {
        let of_volume = |&Entry { at, ref current_until, is_undone, .. }: &Entry| Rollback {
            at,
            current_until: current_until.of(volume),
            is_undone,
        };
        let of_chain = |&chain: &ChainId| {
            let entries = self.rollbacks.get(&chain).into_iter().flat_map(|it| &it.entries);
            let version = self.table.get(chain)?.record.version;
            let rollbacks = entries.map(of_volume).collect();
            Some(ChainRollbacks {
                chain,
                version,
                rollbacks,
                newer_copies_before: self.newer_copies_before(chain),
            })
        };
        chains.iter().filter_map(of_chain).collect()
    }

    /// See [`ChainRollbacks::newer_copies_before`].
    fn newer_copies_before(&self, chain: ChainId) -> ChainVersion {
        let Some(Rollbacks { entries, unverified }) = self.rollbacks.get(&chain) else {
            return ChainVersion::default();
        };
        let is_any_away = unverified.is_some() || self.missing_copies(chain).any(|copies| !copies.is_empty());
        match (unverified, entries.last()) {
            // No version marks the moment at which the operator vouched for the members.
            (Some(Unverified { is_vouched_for: true, .. }), _) => ChainVersion(u64::MAX),
            (_, Some(last)) if is_any_away => last.at,
            _ => ChainVersion::default(),
        }
    }

    /// Gives each chain a version that announces a rollback later than the given version, so that clients ask meta about
    /// its chunks. The chains themselves lack nothing.
    pub(super) fn announce_doubts(&mut self, chains: &[(ChainId, ChainVersion)]) -> Response {
        let is_due = |&&(id, known): &&(ChainId, ChainVersion)| {
            let version = self.table.get(id).map(|entry| entry.record.version);
            version.is_some_and(|version| known <= version && version.last_rollback() <= Some(known))
        };
        let left = Vec::from_iter(chains.iter().filter(is_due).map(|&(id, _)| id));
        self.announcing.extend(&left);
        self.watched.extend(&left);
        if left.is_empty() { Response::Done } else { Response::NotYet }
    }

    /// Call it during a review, when the chain goes on from copies that may lack what was written after `current_until`.
    pub(super) fn roll_back(
        &mut self,
        chain: &mut ChainRecord,
        current_until: VolumeRevisions,
        missing: Vec<Membership>,
    ) {
        chain.may_have_lost_writes = true;
        self.resumptions.push(Resumption::Behind { current_until, missing });
    }

    /// For each of the chain's rollbacks that has not been undone, the copies that have what the chain may lack.
    pub(super) fn missing_copies(&self, chain: ChainId) -> impl Iterator<Item = Vec<Membership>> {
        let entries = self.rollbacks.get(&chain).into_iter().flat_map(|it| &it.entries);
        let is_kept = move |it: &Membership| keeps_its_copy(&self.table[chain].record, it.target);
        entries.filter(|it| !it.is_undone).map(move |it| it.missing.iter().copied().filter(is_kept).collect())
    }

    /// Whether the chain has resumed, or is now resuming, from copies that may lack writes.
    pub(super) fn is_unverified(&self, chain: ChainId) -> bool {
        !self.resumptions.is_empty() || self.rollbacks.get(&chain).is_some_and(|it| it.unverified.is_some())
    }

    /// A missing copy that is back, and provably has all that the chain has ever acknowledged. It replaces the older copies
    /// and is not merged with them: whatever they have that is newer, the chain had dropped after they left.
    pub(super) fn superseding_copy(&self, chain: &ChainRecord) -> Option<TargetId> {
        let was_vouched_for = self.rollbacks.get(&chain.id)?.unverified.as_ref()?.is_vouched_for;
        let missing = Vec::from_iter(self.missing_copies(chain.id));
        let supersedes = |copy: &&Membership| {
            // Only a copy that the chain has taken writes without is an absentee.
            chain.is_unreconciled(copy.target)
                && !chain.has_absentee(copy.target)
                && chain.members_and_joiner().all(|it| it.target != copy.target)
                && missing.iter().all(|copies| copies.iter().any(|it| it.target == copy.target))
                && self.is_usable(copy.target)
                && self.fleet.targets[&copy.target].record.is_intact_since(**copy)
                && self.fleet.targets[&copy.target].report.is_sound_for(chain.id)
        };
        missing
            .first()?
            .iter()
            .find(supersedes)
            .map(|it| it.target)
            .filter(|_| !was_vouched_for && !chain.is_suspect)
    }

    /// Lets a missing copy that is about to be merged refuse the writes that were fenced before the rollback.
    pub(super) fn let_missing_copy_prevail(&self, chain: &mut ChainRecord) {
        if let Some((joiner, JoinStage::Live)) = chain.joiner
            && chain.is_unreconciled(joiner.target)
            && self.upgrade.level.allows(Feature::PrevailingJoiners)
            && let Some(missing) = self.missing_copies(chain.id).last()
            && missing.iter().any(|&it| it.target == joiner.target && !self.fleet.is_old_copy(it))
        {
            chain.joiner = Some((joiner, JoinStage::Prevailing));
        }
    }

    /// Until when all these copies were current. The first is the one that the chain relies on. The others can bring back
    /// writes that the chain dropped after they left.
    pub(super) fn all_current_until(
        &self,
        chain: ChainId,
        copies: impl IntoIterator<Item = TargetId>,
    ) -> VolumeRevisions {
        let mut moments = copies.into_iter().map(|target| self.current_until(target, chain));
        let first = moments.next().flatten().cloned().unwrap_or_default();
        moments.flatten().fold(first, |earliest, moment| earliest.earliest(moment))
    }

    /// Until when an unproven chain's members were current. They have been merged, so each has what the best had.
    pub(super) fn members_current_until(&self, chain: &ChainRecord) -> VolumeRevisions {
        let moments = chain.members.iter().filter_map(|it| self.current_until(it.target, chain.id));
        moments.max().cloned().unwrap_or_default()
    }

    /// `moment`, or an earlier one if the chain may yet get writes from before it, by merging a copy that is away.
    pub(super) fn unless_unverified(&self, chain: ChainId, moment: VolumeRevisions) -> VolumeRevisions {
        match self.rollbacks.get(&chain).and_then(|it| it.unverified.as_ref()) {
            Some(unverified) => moment.earliest(&unverified.current_until),
            None => moment,
        }
    }

    /// Stores what the review of a chain has found. Returns the number of the chain's next version.
    pub(super) fn record_rollbacks(&mut self, next: &ChainRecord, batch: &mut Batch) -> ChainVersion {
        let (resumptions, at) = (std::mem::take(&mut self.resumptions), next.version.next_rollback());
        let (is_announced, stored) = (self.announcing.remove(&next.id), self.rollbacks.get(&next.id));
        // A copy that returns may still prove the operator wrong. Clients must know that this can happen.
        let is_first_vouched_for = resumptions.iter().any(|it| matches!(it, Resumption::VouchedFor(_)))
            && next.version.last_rollback().is_none()
            && self.upgrade.level.allows(Feature::MarkedAnnouncements);
        let mut is_rolled_back = is_announced && stored.is_some_and(|it| !it.is_empty());
        if self.upgrade.level.allows(Feature::Doubts) && (stored.is_some() || !resumptions.is_empty()) {
            let mut rollbacks = stored.cloned().unwrap_or_default();
            self.count_merges(next, &mut rollbacks);
            resumptions.into_iter().for_each(|it| self.add_resumption(next, &mut rollbacks, it));
            rollbacks.unverified.take_if(|_| next.unreconciled.is_empty() && next.absentees.is_empty());
            is_rolled_back |= rollbacks.entries.last().is_some_and(|entry| entry.at == at);
            if stored != Some(&rollbacks) {
                batch.put(Record::Rollbacks(next.id, rollbacks));
            }
        }
        if is_rolled_back && !Bug::RollbackUnannounced.is_on() {
            at
        } else if is_announced || is_first_vouched_for {
            next.version.next_announcement()
        } else if self.is_merge_behind_leases(next) {
            self.version_after(next).announcing_merge()
        } else {
            self.version_after(next)
        }
    }

    /// Whether a copy becomes a member that may have writes without which the chain has been serving reads.
    fn is_merge_behind_leases(&self, next: &ChainRecord) -> bool {
        next.version.last_rollback().is_some()
            && next.members.iter().any(|it| self.table[next.id].record.is_unreconciled(it.target))
    }

    fn add_resumption(&self, next: &ChainRecord, rollbacks: &mut Rollbacks, resumption: Resumption) {
        let at = next.version.next_rollback();
        match resumption {
            Resumption::VouchedFor(current_until) => rollbacks.leave_unverified(current_until, true),
            Resumption::Behind { current_until, missing } => {
                rollbacks.leave_unverified(current_until.clone(), false);
                rollbacks.push(at, current_until, missing);
            }
            Resumption::MergeOrdered(absentee) => {
                for entry in &mut rollbacks.entries {
                    entry.has_merged_one |= entry.missing.iter().any(|it| it.target == absentee);
                }
            }
            Resumption::ContradictedBy(absentee) => {
                let current_until = match rollbacks.unverified.take() {
                    Some(unverified) if unverified.is_vouched_for => unverified.current_until,
                    None => VolumeRevisions::default(),
                    covered => return rollbacks.unverified = covered,
                };
                let missing = vec![self.fleet.membership(absentee)];
                self.add_resumption(next, rollbacks, Resumption::Behind { current_until, missing });
            }
        }
    }

    fn count_merges(&self, next: &ChainRecord, rollbacks: &mut Rollbacks) {
        let before = &self.table[next.id].record;
        let is_merged = |it: &mut Membership| {
            next.has_member(it.target) && before.is_unreconciled(it.target)
                || Bug::RollbackUndoneUnmerged.is_on() && !next.may_resume_from(it.target)
        };
        for entry in &mut rollbacks.entries {
            entry.missing.retain(|it| keeps_its_copy(before, it.target));
            for merged in Vec::from_iter(entry.missing.extract_if(.., is_merged)) {
                let Some(target) = self.fleet.targets.get(&merged.target) else { continue };
                if !self.fleet.is_old_copy(merged) {
                    let have_all_agreed = entry.has_merged_one && entry.missing.is_empty();
                    entry.is_undone |= target.record.is_intact_since(merged) || have_all_agreed;
                    entry.has_merged_one = true;
                }
            }
            entry.is_undone |= entry.has_merged_one
                && !entry.missing.is_empty()
                && entry.missing.iter().all(|&it| self.has_nothing_to_merge(next, it));
        }
    }

    /// Whether this review has found that a missing copy, which returned after the chain had been written again, has no write
    /// that the members lack. It is then refilled, and a merge would have changed nothing.
    fn has_nothing_to_merge(&self, next: &ChainRecord, copy: Membership) -> bool {
        let mut absentees = self.table[next.id].record.absentees.iter();
        absentees.find(|it| it.target == copy.target).is_some_and(|&absentee| {
            !next.has_absentee(copy.target)
                && self.is_usable(copy.target)
                && !self.fleet.is_old_copy(copy)
                && self.is_known_to_add_nothing(next, absentee)
        })
    }
}

/// Whether the target's copy is as it left it. Otherwise it may have been discarded or overwritten, and comparing that drive
/// after a later outage would bring nothing back.
fn keeps_its_copy(chain: &ChainRecord, target: TargetId) -> bool {
    let is_refilled = chain.members_and_joiner().any(|it| it.target == target);
    chain.is_unreconciled(target)
        || !is_refilled && (chain.may_resume_from(target) || chain.has_absentee(target))
}
