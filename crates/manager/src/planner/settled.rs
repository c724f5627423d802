//! Records until when each copy of a drive that may have lost writes was *settled*, from the drive's
//! [settled age](catena_types::Settling). An unproven chain may serve the files that have not been written since, without an
//! operator's word.
//!
//! Invariant: a copy has every write of the write epochs that had ended by its settled moment, even if its drive ignored flushes.

use catena_types::heartbeat::TargetReport;
use catena_types::{ChainId, ChainVersion, Feature, TargetId};

use super::departures::Departures;
use super::record::{ChainRecord, Key, Membership, Record, TargetRecord};
use super::{Batch, Planner};

impl Planner {
    /// The version of each of these chains, and the revision of the volume until which its members are settled. They have
    /// been merged, so each has what the best had.
    pub fn settled(&self, volume: u32, chains: &[ChainId]) -> Vec<(ChainId, ChainVersion, u64)> {
        let of_chain = |chain: &ChainRecord| {
            let of_member = |member: &Membership| {
                let settled = self.settled.get(&member.target)?.of(chain.id)?;
                Some(settled.of(volume).min(self.current_until(member.target, chain.id)?.of(volume)))
            };
            let until = chain.members.iter().filter(|_| chain.is_suspect).filter_map(of_member).max();
            (chain.id, chain.version, until.unwrap_or(0))
        };
        chains.iter().filter_map(|&id| self.table.get(id)).map(|entry| of_chain(&entry.record)).collect()
    }

    /// For a drive that is admitted without proof. It had `served` those chains until it went down.
    pub(super) fn record_settled_age(
        &self,
        report: &TargetReport,
        admitted: &TargetRecord,
        served: &[ChainId],
        departures: &Departures,
        batch: &mut Batch,
    ) {
        let is_old_copy = admitted.trusted_from == admitted.drive_incarnation;
        let age = report.settled_age.clone().filter(|_| !is_old_copy).unwrap_or_default();
        self.change_settled(report.id, batch, |settled| {
            // A copy that keeps its moment has taken no write since an earlier reboot.
            settled.retain(|chain| !is_old_copy && !served.contains(&chain));
            for chain in departures.chains() {
                if settled.of(chain).is_none() {
                    let moment = age.member_of.contains(&chain).then(|| age.recorded_at.clone());
                    settled.set(chain, moment.unwrap_or_default());
                }
            }
        });
    }

    pub(super) fn change_settled(
        &self,
        target: TargetId,
        batch: &mut Batch,
        change: impl FnOnce(&mut Departures),
    ) {
        if !self.upgrade.level.allows(Feature::SettledFiles) {
            return;
        }
        let mut settled = match batch.take(Key::Settled(target)) {
            Some(Record::Settled(_, settled)) => settled,
            _ => self.settled.get(&target).cloned().unwrap_or_default(),
        };
        change(&mut settled);
        batch.put(Record::Settled(target, settled));
    }
}
