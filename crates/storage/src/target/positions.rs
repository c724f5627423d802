//! Keeps on a drive the latest positions of the volumes' logs, which meta leaders send before they answer a client.
//!
//! Each of a volume's recent terms has a position of its own. A leader on an old copy of its store therefore cannot erase
//! the proof of that, however far it has come.

use std::collections::BTreeMap;
use std::time::Duration;

use catena_chunks::Drive;
use catena_types::heartbeat::TermPosition;
use parking_lot::Mutex;

/// One drive's positions.
pub struct Positions {
    /// For each volume, the oldest term first.
    latest: Mutex<BTreeMap<u16, Vec<TermPosition>>>,
    /// Held across disk I/O, so a hung drive keeps only one thread.
    writing: Mutex<()>,
}

impl Positions {
    pub fn load(drive: &Drive) -> Self {
        Self { latest: drive.positions().into(), writing: Mutex::default() }
    }

    /// It never waits for the drive.
    pub fn of(&self, volume: u16) -> Vec<TermPosition> {
        self.latest.lock().get(&volume).cloned().unwrap_or_default()
    }

    /// Returns whether the position is durable. It waits no longer than `patience` for another call to finish.
    pub fn record(&self, drive: &Drive, volume: u16, mut position: TermPosition, patience: Duration) -> bool {
        let Some(_writing) = self.writing.try_lock_for(patience) else { return false };
        let mut terms = self.of(volume);
        for earlier in terms.extract_if(.., |earlier| earlier.term_id == position.term_id) {
            position.lineage.revision = position.lineage.revision.max(earlier.lineage.revision);
        }
        terms.push(position);
        terms.drain(..terms.len().saturating_sub(Drive::MAX_POSITIONS));
        self.latest.lock().insert(volume, terms.clone());
        let outcome = drive.record_positions(volume, &terms);
        outcome.inspect_err(|error| tracing::debug!(%error, "cannot record a volume's position")).is_ok()
    }
}
