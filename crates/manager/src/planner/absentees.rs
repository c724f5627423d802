//! Detects that the replicas which brought a chain back had all lost writes, and protects the copy that has
//! them.
//!
//! After an outage a chain resumes without some of its copies if a holder has proved itself, or if the operator says
//! so (`reconcile`, `trust`), or without a damaged drive that has nothing newer. The operator may be wrong. So the chain records its newest version at that moment, and
//! the former members that were still down: its *absentees*. An absentee may not join, nor be told to discard its
//! copy, until it has reported its own newest version.
//!
//! A replica commits a version only after every member has it on disk. So an absentee that has committed a
//! newer version than the recorded one proves that writes were lost. So does an older version that all the members had
//! *skipped*, since writes to different chunks overtake each other. The chain raises an alert. Then:
//! - If the chain has taken no write since, it stops, and the absentee joins as an unreconciled replica. The newer data wins.
//! - Otherwise the two have diverged. The chain carries on, and the copy is kept until the operator decides.
//!
//! A chain that is unproven after a further outage cannot tell whether it has taken a write since: its one
//! member may have lost exactly those writes. The absentee lacks them too, so it waits until the chain is no
//! longer unproven.
//!
//! A newer version that is only staged proves nothing, as every power cut leaves some. It is merged in the first case. In
//! the second the chain raises a warning, since commits are recorded late and the write may have been acknowledged. The copy
//! is then kept until the operator decides, unless the chain resumed from a holder that had provably lost nothing.

use catena_types::heartbeat::Note;
use catena_types::{ChainId, Feature, JoinStage, StagedVersions, TargetId, Version};
use catena_wire::manager::{Drives, Resolution, Response, RolledBackChain};
use tracing::{error, warn};

use super::record::AbsenteeStage::{Away, Diverged, Merging, Pausing};
use super::record::{Absentee, AbsenteeStage, ChainRecord, Key, Record};
use super::rollbacks::Resumption;
use super::{Batch, Planner};

/// The most chains that a warning names.
const NAMED_CHAINS: usize = 10;

impl Planner {
    /// The newest version that a member has staged or committed, or `None` if no member has reported yet.
    pub(super) fn newest_among_members(&self, chain: &ChainRecord) -> Option<Version> {
        chain.members.iter().filter_map(|membership| self.newest_on(membership.target, chain.id)).max()
    }

    pub(super) fn newest_on(&self, target: TargetId, chain: ChainId) -> Option<Version> {
        let inventory = self.fleet.targets[&target].report.inventory.as_ref()?;
        Some(inventory.get(&chain).map(|chain_inventory| chain_inventory.highest).unwrap_or_default())
    }

    /// Records the absentees of a chain that is about to resume without its remaining unreconciled replicas.
    /// An absentee of an earlier outage stays as it is.
    pub(super) fn record_absentees(&self, chain: &mut ChainRecord, resumed_at: Version) {
        let unreconciled = chain.unreconciled.iter().map(|membership| membership.target);
        for target in Vec::from_iter(unreconciled.chain(chain.former.iter().copied())) {
            let is_known = chain.members_and_joiner().any(|membership| membership.target == target)
                || chain.has_absentee(target);
            if !is_known && !self.fleet.targets[&target].is_given_up() {
                let was_holder = chain.is_unreconciled(target);
                chain.absentees.push(Absentee { target, resumed_at, was_holder, stage: Away });
            }
        }
    }

    /// Stores the versions that a trusted chain lacks below its newest, for as long as it has absentees. The members forget
    /// them after a few more chain versions.
    pub(super) fn record_skipped(&self, next: &ChainRecord, batch: &mut Batch) {
        let stored = self.skipped.get(&next.id);
        let mut holders =
            next.absentees.iter().filter(|it| it.was_holder && !it.is_former_holder()).peekable();
        if holders.peek().is_none() && stored.is_some() {
            batch.records.insert(Key::Skipped(next.id), None);
        } else if let Some(new) = holders.find(|it| !self.table[next.id].record.has_absentee(it.target))
            && self.is_unverified(next.id)
            && self.upgrade.level.allows(Feature::SkippedVersions)
        {
            let mut runs = StagedVersions::skipped_by_all(&self.staged_on_members(next), new.resumed_at);
            if !runs.is_empty() {
                runs.extend(stored.into_iter().flatten().filter(|run| run.0.chain != new.resumed_at.chain));
                batch.put(Record::Skipped(next.id, runs));
            }
        }
    }

    /// For each skipped version that the absentee has staged, whether it has committed that too.
    fn skipped_on(&self, chain: ChainId, absentee: TargetId) -> impl Iterator<Item = bool> {
        let report = &self.fleet.targets[&absentee].report;
        let (skipped, staged) =
            (self.skipped.get(&chain).into_iter().flatten(), report.staged_versions.get(&chain));
        let versions = skipped.filter_map(move |&run| Some(staged?.between(run))).flatten();
        versions
            .map(move |version| report.uncommitted.as_ref().is_some_and(|it| !it.contains(&(chain, version))))
    }

    /// Call it once the members are settled, and before a joiner is chosen.
    pub(super) fn review_absentees(&mut self, chain: &mut ChainRecord) {
        let resolution = self.resolving.remove(&chain.id);
        chain.has_lost_writes &= resolution.is_none();
        chain.may_have_lost_writes &= resolution.is_none();
        let mut kept = Vec::new();
        for absentee in chain.absentees.clone() {
            if absentee.is_former_holder() {
                kept.push(absentee);
                continue;
            }
            let stage = self.next_stage(chain, absentee, resolution);
            if stage != Some(absentee.stage) || stage == Some(Merging) {
                self.readmit_absentee(chain, absentee, stage);
            }
            kept.extend(stage.map(|stage| Absentee { stage, ..absentee }));
        }
        chain.absentees = kept;
    }

    /// Returns `None` once the absentee's copy needs no more protection.
    fn next_stage(
        &mut self,
        chain: &mut ChainRecord,
        absentee: Absentee,
        resolution: Option<Resolution>,
    ) -> Option<AbsenteeStage> {
        let target = &self.fleet.targets[&absentee.target];
        if chain.has_member(absentee.target) || target.is_given_up() {
            return None;
        }
        match (absentee.stage, resolution) {
            (Away, _) if self.is_usable(absentee.target) => self.evaluate_return(chain, absentee),
            (Diverged, Some(Resolution::Merge)) => {
                self.resumptions.push(Resumption::MergeOrdered(absentee.target));
                Some(Merging)
            }
            (Diverged, Some(Resolution::Discard)) => None,
            (Away | Diverged, _) => Some(absentee.stage),
            _ if !self.awaits_reconciliation(chain, absentee.target) => Some(Away),
            (Pausing, _) if self.has_written_since(chain, absentee) => Some(Away),
            (Pausing, _) if !self.has_stopped(chain) => Some(Pausing),
            (Pausing | Merging, _) => Some(Merging),
        }
    }

    fn evaluate_return(&mut self, chain: &mut ChainRecord, absentee: Absentee) -> Option<AbsenteeStage> {
        let Absentee { target, resumed_at, was_holder, .. } = absentee;
        let Some(newest) = self.newest_on(target, chain.id) else { return Some(Away) };
        let committed = self.fleet.targets[&target].report.newest_committed.get(&chain.id);
        let is_proven = committed.is_some_and(|&committed| committed > resumed_at)
            || was_holder && self.skipped_on(chain.id, target).any(|is_committed| is_committed);
        let is_newer = is_proven
            || was_holder && (newest > resumed_at || self.skipped_on(chain.id, target).next().is_some());
        if !(is_newer || was_holder && self.may_have_overtaken_writes(chain, target)) {
            return None;
        }
        if is_proven && !std::mem::replace(&mut chain.has_lost_writes, true) {
            error!(chain = %chain.id, %target, ?resumed_at, ?committed, "a chain has lost committed writes");
        }
        if chain.is_suspect {
            return Some(Away);
        }
        self.resumptions.extend(is_proven.then_some(Resumption::ContradictedBy(target)));
        if !self.has_written_since(chain, absentee) && self.could_merge(chain, target) {
            return Some(Pausing);
        }
        let is_kept = self.is_unverified(chain.id) && (is_newer || self.has_overtaken_writes(chain, target));
        if (is_newer || is_kept) && !is_proven {
            chain.may_have_lost_writes = true;
            warn!(chain = %chain.id, %target, ?newest, is_kept, "only this drive has staged a write");
        }
        (is_proven || is_kept).then_some(Diverged)
    }

    /// Whether a holder that has just returned reports only versions that the members had when the chain resumed.
    pub(super) fn is_known_to_add_nothing(&self, chain: &ChainRecord, absentee: Absentee) -> bool {
        let Absentee { target, resumed_at, was_holder, stage } = absentee;
        was_holder
            && stage == Away
            && !chain.is_suspect
            && !absentee.is_former_holder()
            && self.fleet.targets[&target].record.trusted_from == 0
            && self.newest_on(target, chain.id).is_some_and(|newest| newest <= resumed_at)
            && self.skipped_on(chain.id, target).next().is_none()
            && !self.has_overtaken_writes(chain, target)
    }

    /// Whether an absentee whose newest version is no newer than the chain's may still have an earlier write that the members
    /// lack.
    fn may_have_overtaken_writes(&self, chain: &ChainRecord, absentee: TargetId) -> bool {
        let mut missing = self.missing_copies(chain.id).flatten();
        self.has_overtaken_writes(chain, absentee)
            || missing.any(|it| it.target == absentee && !self.fleet.is_old_copy(it))
    }

    /// A drive that has gone back in time may also have writes that the chain dropped, and must not bring them back.
    fn has_overtaken_writes(&self, chain: &ChainRecord, absentee: TargetId) -> bool {
        let target = &self.fleet.targets[&absentee];
        let staged = target.report.staged_versions.get(&chain.id).filter(|_| target.record.trusted_from == 0);
        staged.is_some_and(|staged| self.members_lack_some_of(chain, staged))
    }

    /// A write may have been staged only on a replica that has left since, and that will bring it back.
    fn has_written_since(&self, chain: &ChainRecord, absentee: Absentee) -> bool {
        let copies = chain.holders().chain(chain.unreconciled.iter().copied());
        let mut others = copies.filter(|it| chain.has_member(it.target) || !chain.has_absentee(it.target));
        others.any(|it| self.newest_on(it.target, chain.id) > Some(absentee.resumed_at))
    }

    /// Whether no write is in flight, so that the members' reports are final. A chain that has heirs takes none anyway,
    /// but its member reports its newest version at once only when it has learnt of the pause.
    fn has_stopped(&self, chain: &ChainRecord) -> bool {
        chain.members.iter().all(|&member| {
            let has_learnt =
                self.fleet.host(member.target).applied.is_some_and(|it| it.table >= chain.revision);
            self.fleet.has_noted(member, chain, Note::Quiesced) || !chain.heirs.is_empty() && has_learnt
        })
    }

    fn could_merge(&self, chain: &ChainRecord, target: TargetId) -> bool {
        let unreconciled = vec![self.fleet.membership(target)];
        let merging = ChainRecord { unreconciled, absentees: Vec::new(), ..chain.clone() };
        !chain.is_suspect
            && self.is_usable(target)
            && self.is_acceptable_joiner(&merging, &self.fleet.targets[&target])
    }

    fn awaits_reconciliation(&self, chain: &ChainRecord, target: TargetId) -> bool {
        chain.unreconciled.contains(&self.fleet.membership(target)) && self.could_merge(chain, target)
    }

    /// Makes the absentee an unreconciled replica and the joiner, or no longer so, as its next stage needs.
    fn readmit_absentee(&self, chain: &mut ChainRecord, absentee: Absentee, stage: Option<AbsenteeStage>) {
        let membership = self.fleet.membership(absentee.target);
        if matches!(stage, Some(Pausing | Merging)) {
            if !chain.is_unreconciled(membership.target) {
                chain.unreconciled.push(membership);
            }
            if stage == Some(Merging) && chain.joiner.is_none_or(|(it, _)| !chain.is_unreconciled(it.target))
            {
                chain.joiner = Some((membership, JoinStage::Live));
            }
        } else if matches!(absentee.stage, Pausing | Merging) {
            chain.unreconciled.retain(|replica| replica.target != membership.target);
            chain.joiner.take_if(|(joiner, _)| joiner.target == membership.target);
        }
    }

    pub(super) fn resolve_lost_writes(
        &mut self,
        chains: &[ChainId],
        resolution: Resolution,
    ) -> Result<Response, String> {
        let records = chains.iter().filter_map(|&id| self.table.get(id)).map(|entry| &entry.record);
        let left: Vec<_> =
            records.filter(|chain| chain.has_lost_writes || chain.may_have_lost_writes).collect();
        for (chain, target) in left.iter().flat_map(|chain| chain.diverged().map(move |it| (chain, it))) {
            let obstacle = match resolution {
                Resolution::Acknowledge => "holds writes that the chain lacks; merge or discard them",
                Resolution::Merge if !self.could_merge(chain, target) => {
                    "cannot join now; see `catena status`"
                }
                Resolution::Merge | Resolution::Discard => continue,
            };
            return Err(format!("chain {}: {} {obstacle}", chain.id, self.drive_of(target)));
        }
        let left = Vec::from_iter(left.iter().map(|chain| chain.id));
        self.resolving.extend(left.iter().map(|&id| (id, resolution)));
        self.watched.extend(&left);
        Ok(if left.is_empty() { Response::Done } else { Response::NotYet })
    }

    pub(super) fn rolled_back(&self) -> impl Iterator<Item = RolledBackChain> {
        self.table
            .unsettled_records()
            .filter(|chain| chain.has_lost_writes)
            .map(|chain| self.preserved_copies(chain))
    }

    /// The chains with a copy that is kept for writes which it has only staged.
    pub(super) fn possibly_diverged(&self) -> impl Iterator<Item = RolledBackChain> {
        let chains =
            self.table.unsettled_records().filter(|it| !it.has_lost_writes && it.diverged().next().is_some());
        chains.map(|chain| self.preserved_copies(chain))
    }

    fn preserved_copies(&self, chain: &ChainRecord) -> RolledBackChain {
        let preserved_on = chain.diverged().map(|target| self.drive_of(target)).collect();
        RolledBackChain { chain: chain.id, preserved_on }
    }

    pub(super) fn rollback_warning(&self) -> Option<String> {
        let count = self.rolled_back().count();
        let diverged = self.rolled_back().filter(|chain| !chain.preserved_on.is_empty()).count();
        (count > 0).then(|| {
            format!(
                "DATA LOSS: {count} chains served without writes that they had committed, because their drives lost \
                 them in an outage. {diverged} have been written since, and need your decision. Run `catena lost-writes`."
            )
        })
    }

    pub(super) fn possibly_rolled_back(&self) -> impl Iterator<Item = ChainId> {
        self.table.unsettled_records().filter(|chain| chain.may_have_lost_writes).map(|chain| chain.id)
    }

    pub(super) fn possible_rollback_warning(&self) -> Option<String> {
        let count = self.possibly_rolled_back().count();
        let named = Vec::from_iter(self.possibly_rolled_back().take(NAMED_CHAINS).map(|id| id.to_string()));
        let names = named.join(", ") + if count > NAMED_CHAINS { " and others" } else { "" };
        let kept = match self.possibly_diverged().count() {
            0 => String::new(),
            kept => format!(" On {kept} chains that drive's copy is kept out of use until you decide."),
        };
        (count > 0).then(|| {
            format!(
                "Writes MAY have been lost on {count} chains ({names}): they resumed from copies that may be behind, \
                 or a drive that returned late from an outage held writes that the others lacked. Check that the drives \
                 honour flushes and were not restored from snapshots. Run `catena fsck` and `catena lost-writes`.{kept}"
            )
        })
    }

    pub(super) fn drive_of(&self, target: TargetId) -> Drives {
        let server = self.fleet.host(target).record.name.clone();
        Drives { server, drive_number: Some(self.fleet.targets[&target].record.drive_number) }
    }
}
