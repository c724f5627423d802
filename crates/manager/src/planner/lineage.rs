//! Detects a store that is empty, another cluster's, or an old copy.
//!
//! A manager on such a store would create chains over drives that hold data, or give a chain to a drive that
//! left it long ago, and would then order the current copies discarded. So every drive remembers the
//! [`Lineage`] of the chain table, and a planner that sees a later lineage than its own stops permanently.
//!
//! The manager likewise remembers each volume's lineage, which meta servers use to check their own stores. That record
//! is often in the same etcd as the volume, and goes back in time with it. So the drives remember the volumes' lineages
//! too, and a planner takes the later of its own and theirs.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;

use catena_types::heartbeat::{Heartbeat, Lineage, TargetReport, VolumeLineages};
use catena_types::{ChainId, ChainVersion, Era, Feature, Moment, TargetId, VolumeRevisions};
use catena_wire::manager::Response;

use super::record::{ChainRecord, Key, Record};
use super::{Batch, Planner};

/// Far more versions than a chain gets before its drives have recorded the first of them.
const VERSIONS_SKIPPED_BY_A_TERM: u64 = 1024;

#[derive(Clone, Debug, Default)]
pub(super) struct Lineages {
    pub lineage_id: u64,
    pub volumes: BTreeMap<u32, Lineage>,
    pub forgotten: BTreeSet<u32>,
    /// Whether each volume is to be forgotten, by the last order or report about it in this term.
    forgetting: BTreeMap<u32, bool>,
    /// The latest lineage of each volume that was reported in this term, whether committed or not.
    noted: BTreeMap<u32, Lineage>,
    /// The drives that have reported in this term, and whether each has worked in it.
    reported: BTreeMap<TargetId, bool>,
    /// When the drives' reports first became enough to check a volume against, but for those still on their way.
    witnessed_at: Option<Moment>,
    /// The servers that have reported a working drive, until `witnessed_at` is set.
    servers: BTreeSet<String>,
    wanted_era: Era,
    wrong_store: Option<String>,
}

impl Lineages {
    pub fn committed_volumes(&self) -> VolumeLineages {
        VolumeLineages(self.volumes.iter().map(|(&volume, &lineage)| (volume, lineage)).collect())
    }
}

impl Planner {
    /// The revision that this term began with.
    fn inherited_revision(&self) -> u64 {
        self.inherited_changes.last().map_or(0, |it| it.0)
    }

    /// Why this manager must stop, if it must. From then on it plans nothing and grants nothing.
    pub fn wrong_store(&self) -> Option<&str> {
        self.lineages.wrong_store.as_deref()
    }

    /// Stops this manager for good, and returns the reason.
    pub(super) fn stop_for(&mut self, reason: String) -> String {
        self.lineages.wrong_store.get_or_insert(reason).clone()
    }

    /// The latest lineage of a volume that this store or any drive has. Answers `NotYet` until there are chains and
    /// their drives have reported. Otherwise a meta server whose store was lost or rolled back together with the
    /// manager's would serve from it.
    pub fn recall_volume(&self, volume: u32) -> Response {
        if self.table.revision() > 0 && self.has_heard_the_drives() {
            Response::Volume(self.latest_volume(volume))
        } else {
            Response::NotYet
        }
    }

    /// Every member of a chain was up when the table last changed, and has had each grant since. So one member is enough,
    /// and the others are awaited only for as long as a running server needs to be heard.
    fn has_heard_the_drives(&self) -> bool {
        let mut members = self.fleet.targets.iter().filter(|(_, target)| target.usage.memberships > 0);
        self.lineages.witnessed_at.is_some_and(|since| {
            self.now - since >= self.settings.lease
                || members.all(|(id, _)| self.lineages.reported.get(id) == Some(&true))
        })
    }

    /// Whether a member of one of the chains has reported in this term.
    pub fn has_own_drives(&self) -> bool {
        let is_member = |id| self.fleet.targets.get(id).is_some_and(|target| target.usage.memberships > 0);
        self.lineages.reported.keys().any(is_member)
    }

    /// The numbers of all volumes that have a recorded lineage, and have not been forgotten.
    pub fn volumes(&self) -> Vec<u32> {
        self.lineages.volumes.keys().copied().filter(|it| !self.lineages.forgotten.contains(it)).collect()
    }

    pub(super) fn forget_volume(&mut self, volume: u32) -> Result<Response, String> {
        if !self.upgrade.level.allows(Feature::ForgottenVolumes) {
            return Err("a volume can be forgotten only after `catena upgrade finalise`".into());
        }
        self.volume(volume).ok_or_else(|| format!("there is no volume {volume}"))?;
        self.lineages.forgetting.insert(volume, true);
        Ok(if self.lineages.forgotten.contains(&volume) { Response::Done } else { Response::NotYet })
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

    /// The number of the chain's next version. The store may have lost its last versions before any drive recorded them, and
    /// a client that knows one ignores every version up to it. So a term does not use the numbers that those may have had.
    pub(super) fn version_after(&self, chain: &ChainRecord) -> ChainVersion {
        let is_inherited = (1..=self.inherited_revision()).contains(&chain.revision);
        ChainVersion(chain.version.0 + 1 + if is_inherited { VERSIONS_SKIPPED_BY_A_TERM } else { 0 })
    }

    fn volume(&self, volume: u32) -> Option<Lineage> {
        self.lineages.volumes.get(&volume).copied()
    }

    fn latest_volume(&self, volume: u32) -> Option<Lineage> {
        self.lineages.noted.get(&volume).copied().or(self.volume(volume))
    }

    /// A moment that has passed, as late as this manager can tell.
    pub(super) fn latest_revisions(&self) -> VolumeRevisions {
        let lineages = self.lineages.volumes.iter().chain(&self.lineages.noted);
        lineages.map(|(&volume, &lineage)| (volume, lineage)).collect()
    }

    /// Answers `NotYet` until the lineage has been committed, and then `Done`; or `Refused`. If a later lineage is
    /// known, it answers with that.
    pub fn record_volume(&mut self, volume: u32, lineage: Lineage) -> Response {
        let durable = self.volume(volume);
        let noted = self.lineages.noted.entry(volume).or_insert(durable.unwrap_or(lineage));
        if noted.lineage_id != lineage.lineage_id {
            return Response::Refused(format!("volume {volume} was created in another store"));
        }
        if Era::of_revision(lineage.revision) < Era::of_revision(noted.revision) {
            return Response::Refused(format!("volume {volume} has been restored into another store"));
        }
        if noted.revision > lineage.revision {
            return Response::Volume(Some(*noted));
        }
        noted.revision = lineage.revision;
        self.lineages.forgetting.insert(volume, false);
        let is_durable = durable.is_some_and(|durable| durable.revision >= lineage.revision);
        if is_durable { Response::Done } else { Response::NotYet }
    }

    pub(super) fn record_volumes(&self, batch: &mut Batch) {
        let Lineages { forgotten, forgetting, .. } = &self.lineages;
        let named = forgotten.iter().chain(forgetting.keys()).copied();
        let wanted = BTreeSet::from_iter(named.filter(|it| forgetting.get(it) != Some(&false)));
        if wanted != *forgotten {
            batch.put(Record::ForgottenVolumes(wanted));
        }
        for (&volume, &noted) in &self.lineages.noted {
            if self.volume(volume) != Some(noted) && !batch.is_full() {
                batch.put(Record::Volume(volume, noted));
            }
        }
    }

    /// Stops this manager if `server`, which may be getting its lease from another, has seen a later table.
    pub fn check_against(&mut self, lineage: Lineage, server: impl Display) {
        if lineage.lineage_id == self.lineages.lineage_id && lineage.revision > self.table.revision() {
            self.refuse_store("is an old copy", server);
        }
    }

    fn refuse_store(&mut self, flaw: &str, server: impl Display) {
        self.stop_for(format!(
            "the manager's store {flaw}: {server} holds data under a chain table that it lacks. Nothing has been changed. \
             Start the manager with the --store that this cluster last used. If that is lost, see 'catena restore'"
        ));
    }

    pub(super) fn check_lineage(&mut self, heartbeat: &Heartbeat) -> Result<(), String> {
        if let Some(flaw) = heartbeat.targets.iter().find_map(|report| self.flaw_shown_by(report)) {
            self.refuse_store(flaw, &heartbeat.server);
        }
        if let Some(reason) = self.wrong_store() {
            return Err(reason.into());
        }
        // A drive from another cluster gets its own server refused, but must not stop this manager.
        let is_foreign = |report: &&TargetReport| {
            report.lineage.is_some_and(|lineage| lineage.lineage_id != self.lineages.lineage_id)
        };
        if let Some(report) = heartbeat.targets.iter().find(is_foreign) {
            return Err(format!(
                "drive {} of {} holds data under another chain table. Either the manager was started on the \
                 wrong --store, or the drive must be emptied before it can be used here",
                report.drive_number, heartbeat.server
            ));
        }
        self.learn_from_drives(heartbeat);
        Ok(())
    }

    fn learn_from_drives(&mut self, heartbeat: &Heartbeat) {
        for &(volume, lineage) in &heartbeat.volumes.0 {
            if self.latest_volume(volume).is_none_or(|known| known.revision < lineage.revision) {
                self.lineages.noted.insert(volume, lineage);
            }
        }
        for report in &heartbeat.targets {
            *self.lineages.reported.entry(report.id).or_default() |= report.failure.is_none();
        }
        let mut working = heartbeat.targets.iter().filter(|report| report.failure.is_none()).peekable();
        if self.lineages.witnessed_at.is_none() && working.peek().is_some() {
            self.lineages.servers.insert(heartbeat.server.clone());
            let is_member = |report: &TargetReport| {
                self.fleet.targets.get(&report.id).is_some_and(|target| target.usage.memberships > 0)
            };
            // If every server has other drives now, there is no witness left to wait for.
            if working.any(is_member)
                || self.fleet.by_name.keys().all(|name| self.lineages.servers.contains(name))
            {
                self.lineages.witnessed_at = Some(self.now);
            }
        }
    }

    fn flaw_shown_by(&self, report: &TargetReport) -> Option<&'static str> {
        // A drive records its lineage a moment after its first chunks.
        let has_served = report.lineage.is_some() || report.inventory.iter().flatten().next().is_some();
        // A drive that returns late has had no grant in this term, however far the table has come in it.
        let has_reported = self.lineages.reported.contains_key(&report.id);
        let revision = if has_reported { self.table.revision() } else { self.inherited_revision() };
        let is_ahead =
            |lineage: Lineage| lineage.lineage_id == self.lineages.lineage_id && lineage.revision > revision;
        if self.table.revision() == 0 && has_served {
            Some("has no chains")
        } else {
            report.lineage.is_some_and(is_ahead).then_some("is an old copy")
        }
    }
}
