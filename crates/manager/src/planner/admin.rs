//! The operator's orders. An order about drives only records an intent for their targets, and `joins` moves
//! the data.
//!
//! A chain whose data is lost is abandoned, never restarted empty: an empty chain could not tell a chunk that
//! it has lost from one that was never written. New chains take its place as the table grows.

use std::collections::BTreeSet;
use std::time::Duration;

use catena_types::sabotage::Bug;
use catena_types::{ChainId, Moment, TargetId};
use catena_wire::manager::{Admin, Drives, Response};

use super::fleet::Target;
use super::progress::Verdict;
use super::record::{ChainRecord, Intent, Key, Record, TargetRecord};
use super::trust::Trusted;
use super::{Batch, Planner};

impl Planner {
    /// Answers `NotYet` until the order has been committed, and then `Done`; or `Refused`.
    pub fn admin(&mut self, order: &Admin, now: Moment) -> Response {
        self.advance(now);
        let outcome = self.check_nothing_in_the_way(order).and_then(|()| match order {
            Admin::Drain(drives) => self.intend(drives, Intent::Drain),
            Admin::Undrain(drives) => self.intend(drives, Intent::Serve),
            Admin::Forget(drives) => self.intend(drives, Intent::Forget),
            Admin::Abandon(chains) => self.abandon(chains),
            Admin::Trust(chains) => Ok(self.trust(chains, Trusted::Holders)),
            Admin::TrustOlderCopies(chains) => Ok(self.trust(chains, Trusted::OlderCopies)),
            Admin::AnnounceDoubts(chains) => Ok(self.announce_doubts(chains)),
            Admin::Resolve(chains, resolution) => self.resolve_lost_writes(chains, *resolution),
            Admin::AdvanceEra(era) => Ok(self.advance_era(*era)),
            Admin::ForgetVolume(volume) => self.forget_volume(*volume),
            Admin::Finalise(level) => self.finalise(*level),
            Admin::ConfirmOff(servers) => self.confirm_off(servers),
            Admin::ReachEveryChain => Ok(self.reach_every_chain()),
        });
        outcome.unwrap_or_else(Response::Refused)
    }

    fn abandon(&mut self, chains: &[ChainId]) -> Result<Response, String> {
        for &id in chains {
            let chain = &self.table.get(id).ok_or_else(|| format!("there is no chain {id}"))?.record;
            self.check_lost(chain)?;
        }
        let left: Vec<_> = chains.iter().filter(|id| !self.table.abandoned.contains(id)).collect();
        self.abandoning.extend(left.iter().copied());
        self.watched.extend(left.iter().copied());
        let revision = chains.iter().map(|&id| self.table[id].record.revision).max();
        let is_done = left.is_empty() && revision.is_none_or(|it| self.have_drives_learnt(it));
        Ok(if is_done { Response::Done } else { Response::NotYet })
    }

    /// Whether a table that is [rebuilt](super::rebuild) from the drives would have this revision. With every drive down
    /// there is nothing to wait for.
    fn have_drives_learnt(&self, revision: u64) -> bool {
        let has_learnt = |target: &&Target| {
            self.fleet.host(target.record.id).applied.is_some_and(|it| it.table >= revision)
        };
        let (informed, others): (Vec<_>, Vec<_>) =
            self.fleet.targets.values().filter(|it| !self.is_down(it)).partition(has_learnt);
        others.iter().all(|it| !informed.is_empty() && !self.fleet.is_up(it))
    }

    /// Fails if a holder may yet bring the chain back, by itself or after `catena trust`.
    pub(super) fn check_lost(&self, chain: &ChainRecord) -> Result<(), String> {
        let id = chain.id;
        let holders = chain.holders().chain(self.uncompared_holders(chain));
        let mut holders = holders.filter(|&membership| !self.fleet.is_old_copy(membership));
        if let Some(holder) = holders.find(|it| !self.is_down(&self.fleet.targets[&it.target])) {
            let server = &self.fleet.host(holder.target).record.name;
            return Err(format!("chain {id} is not lost: {server} holds it, and is not known to be down"));
        }
        match self
            .last_resorts(chain, Trusted::Holders)
            .first()
            .filter(|_| !Bug::FormerHolderAbandoned.is_on())
        {
            Some(&copy) => {
                Err(format!("chain {id} is not lost: {} has a copy; see `catena trust`", self.drive_of(copy)))
            }
            None => Ok(()),
        }
    }

    /// Whether the drive is hung. Only so many drives get a verdict at a time, so a long stall counts too.
    pub(super) fn is_stalled(&self, target: &Target) -> bool {
        (self.has_hung_for_long(target) || self.suspects.verdict_on(target) == Some(Verdict::Stalled))
            && !Bug::HungHolderAwaited.is_on()
    }

    pub(super) fn has_hung_for_long(&self, target: &Target) -> bool {
        Duration::from_micros(target.report.stalled_us) > self.settings.lease * 5
    }

    pub(super) fn is_down(&self, target: &Target) -> bool {
        !self.fleet.is_present(target)
            || target.report.failure.is_some()
            || self.fleet.host(target.record.id).dead
    }

    fn intend(&mut self, drives: &Drives, intent: Intent) -> Result<Response, String> {
        let targets = self.check(drives, intent)?;
        let is_durable = |id: &TargetId| {
            self.fleet.targets[id].record.intent == intent
                && !self.orders.contains_key(id)
                && self.in_flight.as_ref().is_none_or(|batch| match batch.records.get(&Key::Target(*id)) {
                    Some(Some(Record::Target(record))) => record.intent == intent,
                    _ => true,
                })
        };
        if targets.iter().all(is_durable) {
            return Ok(Response::Done);
        }
        self.orders.extend(targets.into_iter().map(|id| (id, intent)));
        Ok(Response::NotYet)
    }

    fn check(&self, drives: &Drives, intent: Intent) -> Result<BTreeSet<TargetId>, String> {
        let mut targets = self.resolve(drives)?;
        // A number can stand for two drives: one that is missing, and the one that is in its bay.
        for missing in targets.clone().iter().map(|id| &self.fleet.targets[id]) {
            let Some(present) = self.fleet.replacement(missing) else { continue };
            if intent == Intent::Forget && drives.drive_number.is_some() && !self.is_down(present) {
                targets.remove(&present.record.id);
            } else if intent != Intent::Forget && missing.is_given_up() {
                targets.remove(&missing.record.id);
            }
        }
        match intent {
            Intent::Serve => {}
            Intent::Drain => self.check_room_without(drives, &targets)?,
            Intent::Forget => {
                targets.iter().try_for_each(|id| self.check_dispensable(drives, &self.fleet.targets[id]))?
            }
        }
        Ok(targets)
    }

    fn resolve(&self, drives: &Drives) -> Result<BTreeSet<TargetId>, String> {
        let server = self.fleet.by_name.get(&drives.server).map(|id| &self.fleet.servers[id]);
        let targets = server.iter().flat_map(|server| &server.targets).copied();
        let at_drive_number = |id: &TargetId| {
            drives
                .drive_number
                .is_none_or(|drive_number| self.fleet.targets[id].record.drive_number == drive_number)
        };
        let targets: BTreeSet<TargetId> = targets.filter(at_drive_number).collect();
        if targets.is_empty() {
            return Err(format!("{drives} is not part of this cluster; `catena status` lists what is"));
        }
        Ok(targets)
    }

    fn check_room_without(&self, drives: &Drives, targets: &BTreeSet<TargetId>) -> Result<(), String> {
        let staying = self.fleet.targets.values().filter(|target| {
            target.record.intent == Intent::Serve
                && self.fleet.is_present(target)
                && target.report.failure.is_none()
                && !targets.contains(&target.record.id)
        });
        let domains: BTreeSet<_> =
            staying.map(|target| &self.fleet.host(target.record.id).record.domain).collect();
        if domains.len() < usize::from(self.settings.copies) {
            return Err(format!(
                "without {drives}, {} failure domains would be left for {} copies; add a server first",
                domains.len(),
                self.settings.copies
            ));
        }
        Ok(())
    }

    fn check_dispensable(&self, drives: &Drives, target: &Target) -> Result<(), String> {
        let id = target.record.id;
        if !self.is_down(target) {
            return Err(format!("{drives} is not down; drain it, stop it, and then forget it"));
        }
        let mut chains =
            target.usage.chains.iter().filter_map(|&chain| self.table.get(chain)).map(|entry| &entry.record);
        match chains.find(|chain| {
            chain.may_resume_from(id)
                && !chain.members.iter().any(|&membership| self.fleet.is_serving(membership))
                && !self.uncompared_holders(chain).any(|it| self.fleet.is_up(&self.fleet.targets[&it.target]))
        }) {
            Some(chain) => Err(format!(
                "{drives} may hold the last copy of chain {}; bring it back, or see `catena trust` and `catena abandon`",
                chain.id
            )),
            None => Ok(()),
        }
    }

    pub(super) fn record_orders(&mut self, batch: &mut Batch) {
        self.orders.retain(|id, &mut intent| {
            let Some(target) = self.fleet.targets.get(id).filter(|target| target.record.intent != intent)
            else {
                return false;
            };
            let must_wait = batch.has(Key::Target(*id)) || batch.is_full();
            if !must_wait {
                batch.put(Record::Target(TargetRecord { intent, ..target.record.clone() }));
            }
            must_wait
        });
    }

    /// Deletes the retired targets that no chain mentions, and then the dead servers that have no targets.
    pub(super) fn drop_unused_records(&self, batch: &mut Batch) {
        // A batch that changes a chain or admits a server might refer to these records, so wait for one that
        // does neither.
        if batch.chain_count > 0 || !batch.admitted.is_empty() {
            return;
        }
        let targets = self.fleet.targets.values().filter(|target| {
            target.usage.chains.is_empty() && self.fleet.is_retired(target) && !self.fleet.is_up(target)
        });
        let servers = self.fleet.servers.values().filter(|server| server.dead && server.targets.is_empty());
        let targets = targets.map(|target| Key::Target(target.record.id));
        for key in targets.chain(servers.map(|server| Key::Server(server.record.id))) {
            if !batch.is_full() {
                batch.records.insert(key, None);
                if let Key::Target(id) = key {
                    batch.records.extend(self.departures.get(&id).map(|_| (Key::Departures(id), None)));
                    batch.records.extend(self.settled.get(&id).map(|_| (Key::Settled(id), None)));
                }
            }
        }
        let dropped = batch.records.iter().filter(|(_, record)| record.is_none());
        batch.displaced.extend(dropped.filter_map(|(key, _)| match key {
            Key::Server(id) => Some(*id),
            Key::Target(id) => {
                Some(self.fleet.host(*id)).filter(|server| server.dead).map(|server| server.record.id)
            }
            _ => None,
        }));
    }
}
