//! Records until when each copy of a chain was current, so that a [rollback](super::rollbacks) to that copy puts only the
//! files that were written later in doubt.
//!
//! Invariant: a copy has every acknowledged write of the write epochs that had ended by its recorded moment. A copy that has
//! no record may lack anything.
//!
//! - A member that leaves was current until then, because every acknowledged write went through it.
//! - A drive that may have lost writes was current only until the moment that it has recorded itself.

use catena_types::heartbeat::TargetReport;
use catena_types::sabotage::Bug;
use catena_types::{ChainId, Feature, TargetId, VolumeRevisions};
use serde::{Deserialize, Serialize};

use super::record::{ChainRecord, Key, Membership, Record, TargetRecord};
use super::{Batch, Planner};

/// The chains of which one drive was current until each moment. A drive usually leaves all its chains at once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Departures(Vec<(VolumeRevisions, Vec<ChainId>)>);

impl Departures {
    pub(super) fn of(&self, chain: ChainId) -> Option<&VolumeRevisions> {
        self.0.iter().find(|(_, chains)| chains.contains(&chain)).map(|(moment, _)| moment)
    }

    pub(super) fn retain(&mut self, is_kept: impl Fn(ChainId) -> bool) {
        self.0.iter_mut().for_each(|(_, chains)| chains.retain(|&chain| is_kept(chain)));
        self.0.retain(|(_, chains)| !chains.is_empty());
    }

    pub(super) fn set(&mut self, chain: ChainId, moment: VolumeRevisions) {
        self.retain(|other| other != chain);
        match self.0.iter_mut().find(|(other, _)| *other == moment) {
            Some((_, chains)) => chains.push(chain),
            None => self.0.push((moment, vec![chain])),
        }
    }

    pub(super) fn chains(&self) -> impl Iterator<Item = ChainId> {
        self.0.iter().flat_map(|(_, chains)| chains).copied()
    }

    fn limit_to(&mut self, latest: &VolumeRevisions) {
        self.0.iter_mut().for_each(|(moment, _)| *moment = moment.earliest(latest));
    }
}

impl TargetRecord {
    /// Whether the drive has provably lost nothing since it got this membership.
    pub(super) fn is_intact_since(&self, membership: Membership) -> bool {
        membership.drive_incarnation >= self.unproven_in.max(self.trusted_from)
    }
}

impl Planner {
    /// Until when the target's copy of the chain was current, if that is known.
    pub(super) fn current_until(&self, target: TargetId, chain: ChainId) -> Option<&VolumeRevisions> {
        self.departures.get(&target)?.of(chain)
    }

    /// Call it with each new version of a chain.
    pub(super) fn record_leavers(&self, next: &ChainRecord, batch: &mut Batch) {
        let Some(before) = self.table.get(next.id).map(|entry| &entry.record) else { return };
        if before.is_suspect || !self.upgrade.level.allows(Feature::Doubts) {
            return;
        }
        for &leaver in before.members.iter().filter(|member| !next.has_member(member.target)) {
            let target = &self.fleet.targets[&leaver.target];
            let record = match batch.records.get(&Key::Target(leaver.target)) {
                Some(Some(Record::Target(admitted))) => admitted,
                _ => &target.record,
            };
            if record.is_intact_since(leaver) || Bug::OldCopyCurrentUntilEviction.is_on() {
                let mut departures = self.take_departures(leaver.target, batch);
                departures.retain(|chain| {
                    target.usage.chains.contains(&chain)
                        || target.report.inventory.as_ref().is_none_or(|held| held.contains_key(&chain))
                });
                self.change_settled(leaver.target, batch, |settled| {
                    settled.retain(|chain| chain != next.id && departures.of(chain).is_some())
                });
                departures.set(next.id, self.unless_unverified(next.id, self.latest_revisions()));
                batch.put(Record::Departures(leaver.target, departures));
            }
        }
    }

    /// Call it when a drive is admitted with the record `admitted`.
    pub(super) fn record_age(&self, report: &TargetReport, admitted: &TargetRecord, batch: &mut Batch) {
        let Some(before) = self.fleet.targets.get(&report.id) else { return };
        if admitted.is_intact_since(self.fleet.membership(report.id))
            || !self.upgrade.level.allows(Feature::Doubts)
        {
            return;
        }
        let (mut departures, age) =
            (self.take_departures(report.id, batch), report.age.clone().unwrap_or_default());
        departures.limit_to(&age.recorded_at);
        if admitted.trusted_from == admitted.drive_incarnation {
            // Its other copies may be left over from memberships that are no longer on record.
            departures.retain(|chain| age.member_of.contains(&chain));
        }
        let is_own = |it: &Membership| it.target == report.id && before.record.is_intact_since(*it);
        let chains = before.usage.chains.iter().filter_map(|&id| self.table.get(id)).map(|it| &it.record);
        let served = Vec::from_iter(
            chains.filter(|it| !it.is_suspect && it.members.iter().any(is_own)).map(|it| it.id),
        );
        for &chain in served.iter().filter(|chain| age.member_of.contains(chain)) {
            departures.set(chain, self.unless_unverified(chain, age.recorded_at.clone()));
        }
        self.record_settled_age(report, admitted, &served, &departures, batch);
        batch.put(Record::Departures(report.id, departures));
    }

    fn take_departures(&self, target: TargetId, batch: &mut Batch) -> Departures {
        match batch.take(Key::Departures(target)) {
            Some(Record::Departures(_, departures)) => departures,
            _ => self.departures.get(&target).cloned().unwrap_or_default(),
        }
    }
}
