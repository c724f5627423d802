//! Remembers the latest chain table that a drive has served under, so that after a restart it can still tell a
//! manager that its store is empty or an old copy.

use catena_chunks::Drive;
use catena_types::heartbeat::{Grant, Lineage};
use parking_lot::Mutex;

pub struct Witness {
    latest: Mutex<Option<Lineage>>,
    /// Held across disk I/O, so never by the heartbeat.
    recorded: Mutex<Option<Lineage>>,
}

impl Witness {
    pub fn new(drive: &Drive) -> Self {
        let lineage = drive.lineage();
        Self { latest: lineage.into(), recorded: lineage.into() }
    }

    pub fn latest(&self) -> Option<Lineage> {
        *self.latest.lock()
    }

    /// A cluster that has no chains yet has nothing to lose, and may start over on another store.
    pub fn see(&self, grant: &Grant) {
        if grant.id.table > 0 {
            *self.latest.lock() = Some(Lineage { founding: grant.founding, revision: grant.id.table });
        }
    }

    /// What fails is tried again by the next call.
    pub fn record(&self, drive: &Drive) {
        let mut recorded = self.recorded.lock();
        if let Some(latest) = self.latest().filter(|&latest| Some(latest) != *recorded) {
            match drive.record_lineage(latest) {
                Ok(()) => *recorded = Some(latest),
                Err(error) => tracing::debug!(%error, "cannot record the chain table's revision"),
            }
        }
    }
}
