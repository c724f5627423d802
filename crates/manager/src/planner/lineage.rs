//! Detects a store that is empty, another cluster's, or an old copy.
//!
//! A manager on such a store would create chains over drives that hold data, or give a chain to a drive that
//! left it long ago, and would then order the current copies discarded. So every drive remembers the
//! [`Lineage`] of the chain table, and a planner that sees a later lineage than its own stops permanently.
//! The manager likewise remembers each volume's lineage, which meta servers use to check their own stores.

use std::collections::BTreeMap;

use catena_types::heartbeat::{Heartbeat, Lineage, TargetReport};
use catena_types::{ChainId, Era};
use catena_wire::manager::Response;

use super::record::{Key, Record};
use super::{Batch, Planner};

#[derive(Clone, Debug, Default)]
pub(super) struct Lineages {
    pub lineage_id: u64,
    pub volumes: BTreeMap<u32, Lineage>,
    /// The latest lineage of each volume that was reported in this term, whether committed or not.
    noted: BTreeMap<u32, Lineage>,
    wanted_era: Era,
    wrong_store: Option<String>,
}

impl Planner {
    /// Why this manager must stop, if it must. From then on it plans nothing and grants nothing.
    pub fn wrong_store(&self) -> Option<&str> {
        self.lineages.wrong_store.as_deref()
    }

    /// Stops this manager for good, and returns the reason.
    pub(super) fn stop_for(&mut self, reason: String) -> String {
        self.lineages.wrong_store.get_or_insert(reason).clone()
    }

    /// The recorded lineage of a volume. Answers `NotYet` until there are chains, because only then have the
    /// drives validated this store. Otherwise a meta server whose store was lost together with the manager's
    /// would create its volume again, empty.
    pub fn recall_volume(&self, volume: u32) -> Response {
        if self.table.revision() == 0 { Response::NotYet } else { Response::Volume(self.volume(volume)) }
    }

    /// The numbers of all volumes that have a recorded lineage.
    pub fn volumes(&self) -> Vec<u32> {
        self.lineages.volumes.keys().copied().collect()
    }

    /// The era of the chain table, which rises with each restore from a backup.
    pub fn era(&self) -> Era {
        Era::of_revision(self.table.revision())
    }

    pub(super) fn advance_era(&mut self, era: Era) -> Response {
        self.lineages.wanted_era = self.lineages.wanted_era.max(era);
        if self.table.revision() >= era.first_revision() { Response::Done } else { Response::NotYet }
    }

    /// Moves the table's revision into the requested era. The revision is that of the latest chain, so chain
    /// 0 gets a version that changes nothing else.
    pub(super) fn begin_era(&mut self, batch: &mut Batch) {
        let leap = self.lineages.wanted_era.first_revision().saturating_sub(self.table.revision());
        let first = self.table.get(ChainId(0)).filter(|_| leap > 0 && !batch.has(Key::Chain(ChainId(0))));
        if let Some(chain) = first.map(|entry| entry.record.clone()) {
            batch.chain_count += leap;
            self.propose(chain, batch);
        }
    }

    fn volume(&self, volume: u32) -> Option<Lineage> {
        self.lineages.volumes.get(&volume).copied()
    }

    /// Answers `NotYet` until the lineage has been committed, and then `Done`; or `Refused`.
    pub fn record_volume(&mut self, volume: u32, lineage: Lineage) -> Response {
        let durable = self.volume(volume);
        let noted = self.lineages.noted.entry(volume).or_insert(durable.unwrap_or(lineage));
        if noted.lineage_id != lineage.lineage_id {
            return Response::Refused(format!("volume {volume} was created in another store"));
        }
        if Era::of_revision(lineage.revision) < Era::of_revision(noted.revision) {
            return Response::Refused(format!("volume {volume} has been restored into another store"));
        }
        noted.revision = noted.revision.max(lineage.revision);
        let is_durable = durable.is_some_and(|durable| durable.revision >= lineage.revision);
        if is_durable { Response::Done } else { Response::NotYet }
    }

    pub(super) fn record_volumes(&self, batch: &mut Batch) {
        for (&volume, &noted) in &self.lineages.noted {
            if self.volume(volume) != Some(noted) && !batch.is_full() {
                batch.put(Record::Volume(volume, noted));
            }
        }
    }

    pub(super) fn check_lineage(&mut self, heartbeat: &Heartbeat) -> Result<(), String> {
        if let Some(flaw) = heartbeat.targets.iter().find_map(|report| self.flaw_shown_by(report)) {
            self.lineages.wrong_store.get_or_insert_with(|| {
                format!(
                    "the manager's store {flaw}: {} holds data under a chain table that it lacks. Nothing has \
                     been changed. Start the manager with the --store that this cluster last used. If that is lost, see 'catena restore'",
                    heartbeat.server
                )
            });
        }
        if let Some(reason) = self.wrong_store() {
            return Err(reason.into());
        }
        // A drive from another cluster gets its own server refused, but must not stop this manager.
        let is_foreign = |report: &&TargetReport| {
            report.lineage.is_some_and(|lineage| lineage.lineage_id != self.lineages.lineage_id)
        };
        heartbeat.targets.iter().find(is_foreign).map_or(Ok(()), |report| {
            Err(format!(
                "drive {} of {} holds data under another chain table. Either the manager was started on the \
                 wrong --store, or the drive must be emptied before it can be used here",
                report.drive_number, heartbeat.server
            ))
        })
    }

    fn flaw_shown_by(&self, report: &TargetReport) -> Option<&'static str> {
        // A drive records its lineage a moment after its first chunks.
        let has_served = report.lineage.is_some() || report.inventory.iter().flatten().next().is_some();
        let is_ahead = |lineage: Lineage| {
            lineage.lineage_id == self.lineages.lineage_id && lineage.revision > self.table.revision()
        };
        if self.table.revision() == 0 && has_served {
            Some("has no chains")
        } else {
            report.lineage.is_some_and(is_ahead).then_some("is an old copy")
        }
    }
}
