//! Records on a drive the revision of the latest chain table that it has served under, and its own chains in that
//! table. After a restart, the drive can then show a manager that the manager's store is empty or an old copy, and can
//! help to rebuild a lost table. The drive records the cluster's format level too, so that an older release refuses it.
//! It also records each volume's lineage, because the manager's record of that may be in the same etcd as the volume.
//! Last, it records its [settled](Settling) age, which says what it may serve unproven after a power cut.

use std::collections::BTreeMap;

use catena_chunks::Drive;
use catena_types::heartbeat::{Grant, Lineage, VolumeLineages};
use catena_types::{
    Chain, ChainId, DriveAge, Era, Feature, FormatLevel, Moment, Operation, SETTLING_TIME, Settling,
    TargetId, Write,
};
use catena_wire::meta::VolumeId;
use parking_lot::Mutex;

use crate::target::involves;

/// One drive's lineage and chains. The heartbeat updates them in memory, and the maintenance thread saves them.
pub struct LineageGuard {
    target: TargetId,
    pub settled_at_open: DriveAge,
    latest: Mutex<Seen>,
    /// Held across disk I/O, so never by the heartbeat.
    recorded: Mutex<Option<Lineage>>,
}

struct Seen {
    lineage: Option<Lineage>,
    /// Includes chains that the drive has left, and all abandoned ones, so that a table rebuild learns what became of them.
    chains: BTreeMap<ChainId, Chain>,
    are_chains_recorded: bool,
    volumes: VolumeLineages,
    /// Recorded together with `volumes`.
    is_draining: Option<bool>,
    are_volumes_recorded: bool,
    /// The drive has lost writes from before it recorded `volumes`, and has had no grant since.
    is_older_than_volumes: bool,
    settling: Settling,
    settled: DriveAge,
    is_settled_recorded: bool,
    format_level: FormatLevel,
    recorded_format_level: FormatLevel,
}

impl LineageGuard {
    pub fn new(drive: &Drive) -> Self {
        let lineage = drive.lineage();
        let chains = drive.chains().into_iter().map(|chain| (chain.id, chain)).collect();
        let (format_level, settled_at_open) = (drive.format_level(), drive.settled_age());
        let latest = Seen {
            lineage,
            chains,
            are_chains_recorded: true,
            volumes: drive.volumes(),
            is_draining: drive.is_draining(),
            are_volumes_recorded: true,
            is_older_than_volumes: drive.is_older_than_its_volumes(),
            settling: Settling::default(),
            settled: settled_at_open.clone(),
            is_settled_recorded: true,
            format_level,
            recorded_format_level: format_level,
        }
        .into();
        Self { target: drive.id(), settled_at_open, latest, recorded: lineage.into() }
    }

    pub fn latest(&self) -> Option<Lineage> {
        self.latest.lock().lineage
    }

    /// Merges what this drive knows of the volumes into `volumes`.
    pub fn report_volumes(&self, volumes: &mut VolumeLineages) {
        volumes.merge(&self.latest.lock().volumes);
    }

    /// Whether the write's volume has been restored since its writer got its epoch. That fences every file at once.
    pub fn is_from_before_restore(&self, write: &Write) -> bool {
        // No chunk has generation zero. A restore sends this write to learn of the file's own fence.
        let changes_nothing =
            write.chunk.generation == 0 && matches!(write.operation, Operation::Patch { create: false, .. });
        let era = self.latest.lock().volumes.era(VolumeId::of(write.chunk.inode).0.into());
        Era::of_epoch(write.epoch) < era && !changes_nothing
    }

    pub fn format_level(&self) -> FormatLevel {
        self.latest.lock().format_level
    }

    pub fn is_draining(&self) -> Option<bool> {
        self.latest.lock().is_draining
    }

    pub fn chains(&self) -> Vec<Chain> {
        self.latest.lock().chains.values().cloned().collect()
    }

    pub fn age(&self) -> DriveAge {
        let latest = self.latest.lock();
        let volumes = if latest.is_older_than_volumes { &VolumeLineages::default() } else { &latest.volumes };
        DriveAge::of(self.target, volumes, latest.chains.values())
    }

    /// Takes the lineage and the chains from a grant. A cluster that has no chains yet has nothing to lose, so it gets
    /// no lineage, and may start again on another store.
    pub fn observe(&self, grant: &Grant) {
        let mut latest = self.latest.lock();
        if grant.id.table > 0 {
            latest.lineage = Some(Lineage { lineage_id: grant.lineage_id, revision: grant.id.table });
            latest.format_level = latest.format_level.max(grant.format_level);
            latest.are_volumes_recorded &= !std::mem::take(&mut latest.is_older_than_volumes);
            latest.are_volumes_recorded &= !latest.volumes.merge(&grant.volumes);
            let is_draining = grant.draining.as_ref().map(|all| all.contains(&self.target));
            latest.are_volumes_recorded &=
                std::mem::replace(&mut latest.is_draining, is_draining) == is_draining;
        }
        for chain in &grant.chains {
            let known = latest.chains.get(&chain.id);
            if known.map_or_else(
                || chain.abandoned || involves(chain, self.target),
                |known| known.version < chain.version,
            ) {
                latest.chains.insert(chain.id, chain.clone());
                latest.are_chains_recorded = false;
            }
        }
        let now = Moment::now();
        if latest.format_level.allows(Feature::SettledFiles)
            && (!grant.chains.is_empty() || latest.settling.is_due(now, SETTLING_TIME))
        {
            let age = DriveAge::of(self.target, &latest.volumes, latest.chains.values());
            if let Some(settled) = latest.settling.observe(now, age, SETTLING_TIME) {
                latest.is_settled_recorded &= settled == latest.settled;
                latest.settled = settled;
            }
        }
    }

    /// Saves what has changed to the drive. After a failure, the next call tries again.
    pub fn record(&self, drive: &Drive) {
        self.record_format_level(drive);
        let mut recorded = self.recorded.lock();
        let lineage = self.latest().filter(|&latest| Some(latest) != *recorded);
        let has_changes = !std::mem::replace(&mut self.latest.lock().are_chains_recorded, true);
        if has_changes && let Err(error) = drive.record_chains(&self.chains()) {
            self.latest.lock().are_chains_recorded = false;
            tracing::debug!(%error, "cannot record the drive's chains");
        }
        if let Some(lineage) = lineage {
            match drive.record_lineage(lineage) {
                Ok(()) => *recorded = Some(lineage),
                Err(error) => tracing::debug!(%error, "cannot record the chain table's revision"),
            }
        }
        self.record_volumes(drive);
        self.record_settled_age(drive);
    }

    fn record_settled_age(&self, drive: &Drive) {
        if std::mem::replace(&mut self.latest.lock().is_settled_recorded, true) {
            return;
        }
        let settled = self.latest.lock().settled.clone();
        if let Err(error) = drive.record_settled_age(&settled) {
            self.latest.lock().is_settled_recorded = false;
            tracing::debug!(%error, "cannot record the drive's settled age");
        }
    }

    fn record_volumes(&self, drive: &Drive) {
        if std::mem::replace(&mut self.latest.lock().are_volumes_recorded, true) {
            return;
        }
        let volumes = self.latest.lock().volumes.clone();
        if let Err(error) = drive.record_volumes(&volumes, self.is_draining()) {
            self.latest.lock().are_volumes_recorded = false;
            tracing::debug!(%error, "cannot record the volumes' lineages");
        }
    }

    /// Writes call it too, so that a new drive's first chunks have the cluster's formats.
    pub fn record_format_level(&self, drive: &Drive) {
        let unrecorded = || {
            let Seen { format_level, recorded_format_level, .. } = *self.latest.lock();
            (format_level > recorded_format_level).then_some(format_level)
        };
        let Some(_recording) = unrecorded().map(|_| self.recorded.lock()) else { return };
        if let Some(format_level) = unrecorded() {
            match drive.record_format_level(format_level) {
                Ok(()) => self.latest.lock().recorded_format_level = format_level,
                Err(error) => tracing::debug!(%error, "cannot record the format level"),
            }
        }
    }
}
