//! Decides when a copy of a chain may be destroyed, by a discard or by the reformatting of its drive.
//!
//! Invariant: a copy is destroyed only if [`Planner::need_for`] finds that other copies hold all that it does. What the
//! manager does not know counts against that.

use std::collections::BTreeSet;

use catena_types::heartbeat::{Heartbeat, TargetReport};
use catena_types::sabotage::Bug;
use catena_types::{ChainId, Moment, TargetId};
use catena_wire::manager::Response;

use super::Planner;
use super::record::{ChainRecord, Key};

/// Whether a chain can do without one of its copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Need {
    None,
    /// The chain has too few sound members to rely on, until one of them has read all its chunks back.
    UntilReadBack,
    Indefinite,
}

impl Planner {
    fn need_for(&self, chain: &ChainRecord, copy: TargetId) -> Need {
        if chain.abandoned {
            return Need::None;
        }
        let others = chain.members.iter().filter(|it| it.target != copy && self.fleet.is_serving(**it));
        let others = Vec::from_iter(others.map(|it| &self.fleet.targets[&it.target].report));
        let may_lack_a_block = others.iter().any(|it| it.lost_chains.contains(&chain.id));
        if others.is_empty()
            || chain.is_suspect
            || may_lack_a_block && !Bug::LastGoodBlockDiscarded.is_on()
            || self.may_be_preserved(chain, copy)
        {
            return Need::Indefinite;
        }
        // No repair or comparison could read such a copy, so waiting would save nothing.
        let Some(target) = self.fleet.targets.get(&copy).filter(|it| !self.fleet.is_unreadable(it)) else {
            return Need::None;
        };
        let min_copies = usize::from(chain.min_copies);
        let is_working_member = chain.has_member(copy) && self.fleet.is_up(target);
        if chain.protects(copy)
            || chain.may_resume_from(copy) && !chain.unreconciled.is_empty()
            || is_working_member && target.report.damaged_chains.is_empty() && others.len() < min_copies
            || !is_working_member && self.has_committed_more_than_members(chain, copy)
        {
            return Need::Indefinite;
        }
        let sound = others.iter().filter(|it| it.is_sound_for(chain.id));
        if sound.clone().count() >= min_copies || sound.clone().any(|it| it.read_back.contains(&chain.id)) {
            Need::None
        } else {
            Need::UntilReadBack
        }
    }

    /// Whether the copy may be one that awaits the operator's decision. A drive that has lost its identity could be any
    /// that is down.
    fn may_be_preserved(&self, chain: &ChainRecord, copy: TargetId) -> bool {
        let is_unknown = !self.fleet.targets.contains_key(&copy);
        chain.diverged().any(|it| it == copy || is_unknown && !self.fleet.is_up(&self.fleet.targets[&it]))
    }

    /// Every member has what any replica has committed, unless the table names the wrong members.
    fn has_committed_more_than_members(&self, chain: &ChainRecord, copy: TargetId) -> bool {
        self.fleet.targets[&copy].report.newest_committed.get(&chain.id).copied()
            > self.newest_among_members(chain)
    }

    /// The copies that a drive should discard. Nothing is gained by haste, so their chains must also be at rest.
    pub(super) fn unneeded_copies(&self, report: &TargetReport) -> impl Iterator<Item = (TargetId, ChainId)> {
        let is_at_rest_without_it = |chain: &ChainRecord| {
            chain.targets().all(|target| target != report.id)
                && chain.members.len() >= usize::from(self.settings.copies)
                && chain.members.iter().all(|&membership| self.fleet.is_serving(membership))
                && !self.watched.contains(&chain.id)
                && self.in_flight.as_ref().is_none_or(|batch| !batch.has(Key::Chain(chain.id)))
        };
        let held = report.inventory.iter().flatten().filter_map(|it| self.table.get(it.chain));
        held.map(|entry| &entry.record)
            .filter(move |chain| chain.abandoned || is_at_rest_without_it(chain))
            .filter(|chain| self.need_for(chain, report.id) == Need::None)
            .map(|chain| (report.id, chain.id))
    }

    /// Answers `Done` if a damaged drive may be reformatted now. Drives that still work do so one at a time, so that
    /// several which find damage together do not each rely on the others' copies.
    pub fn allow_reformat(&mut self, id: TargetId, now: Moment) -> Response {
        self.advance(now);
        let held = self.chains_held_by(id);
        let chains =
            self.table.records().filter(|chain| held.as_ref().is_none_or(|it| it.contains(&chain.id)));
        let needs = Vec::from_iter(chains.map(|chain| (chain.id, self.need_for(chain, id))));
        let unread = needs.iter().filter(|(_, need)| *need == Need::UntilReadBack);
        self.read_backs.extend(unread.map(|&(chain, _)| (chain, id)));

        let is_working = self.fleet.targets.get(&id).is_some_and(|target| self.fleet.is_up(target));
        let is_unnoticed =
            |&(other, at): &(TargetId, Moment)| other != id && self.now - at < self.settings.lease * 5;
        if is_working && self.last_reformat.as_ref().is_some_and(is_unnoticed)
            || needs.iter().any(|(_, need)| *need != Need::None)
        {
            return Response::NotYet;
        }
        if is_working {
            self.last_reformat = Some((id, self.now));
        }
        Response::Done
    }

    /// `None` if the drive may hold any chain.
    fn chains_held_by(&self, id: TargetId) -> Option<BTreeSet<ChainId>> {
        let target = self.fleet.targets.get(&id);
        let reported = target.and_then(|it| it.report.inventory.as_ref());
        let logged = || {
            let mut bays = self.fleet.servers.values().flat_map(|server| &server.unusable);
            Some(
                bays.find(|bay| bay.damaged == Some(id))?
                    .newest
                    .as_ref()?
                    .iter()
                    .map(|it| it.chain)
                    .collect(),
            )
        };
        let mut held = reported.map(|it| BTreeSet::from_iter(it.keys().copied())).or_else(logged)?;
        held.extend(target.iter().flat_map(|it| &it.usage.chains));
        Some(held)
    }

    /// The copies that this server must read back, because a damaged drive is kept until it has.
    pub(super) fn copies_to_read_back(&self, heartbeat: &Heartbeat) -> Vec<(TargetId, ChainId)> {
        let copies =
            self.read_backs.keys().flat_map(|&chain| heartbeat.targets.iter().map(move |it| (it.id, chain)));
        let is_sound_member = |&(target, chain): &(TargetId, ChainId)| {
            self.table[chain].record.has_member(target)
                && self.fleet.targets[&target].report.is_sound_for(chain)
        };
        copies.filter(is_sound_member).collect()
    }

    /// Ends the read-backs whose damaged drives have been reformatted, so that none vouches for a later reformat.
    pub(super) fn end_read_backs(&mut self) {
        self.read_backs
            .retain(|_, damaged| self.fleet.targets.get(damaged).is_some_and(|it| !it.is_given_up()));
    }
}
