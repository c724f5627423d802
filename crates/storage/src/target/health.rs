//! What is wrong with a drive that still works, for `catena status` and the alerts.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use catena_types::ChunkId;
use parking_lot::Mutex;

use crate::target::Target;

/// Damage is reported for this long after the last of it was found.
const REPORTED_FOR: Duration = Duration::from_secs(3600);
const FULL: &str = "its file system is full, so it takes no new data until space is freed there";
const DAMAGED: &str =
    "its index is damaged; it is reformatted once other drives are known to have all its data";
const LOST: &str = "DATA IS LOST: no replica has a good copy of some blocks, see `catena fsck`";

/// The damage that a drive has shown since it was opened.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Damage {
    read_errors: u64,
    repaired: u64,
}

/// What the operator must hear of the damage since the drive was opened.
#[derive(Default)]
pub struct RecentDamage {
    /// The counts, and when they last changed.
    counts: Mutex<(Damage, Option<Instant>)>,
    /// How many corrupt writes were dropped that may have been acknowledged, and the chunk of the first.
    unproven_drops: Mutex<Option<(u64, ChunkId)>>,
}

impl RecentDamage {
    pub fn record_unproven_drop(&self, chunk: ChunkId) {
        self.unproven_drops.lock().get_or_insert((0, chunk)).0 += 1;
    }
}

impl Target {
    /// A sentence for the operator. It takes no lock that is held across disk I/O.
    pub fn warning(&self) -> Option<String> {
        let full = self.drive.is_file_system_full().then(|| FULL.to_owned());
        let damage = self.recent_damage().map(|Damage { read_errors, repaired }| {
            format!("{read_errors} reads failed with media errors, and {repaired} repairs were made")
        });
        let lost = self.lost_chunks.any().then(|| LOST.to_owned());
        let index = self.has_lost_index_sectors.load(Relaxed).then(|| DAMAGED.to_owned());
        let dropped = self.damage.unproven_drops.lock().map(|(count, first)| {
            format!(
                "{count} corrupt unfinished writes were dropped, the first to chunk {first}. They MAY have been synced, if \
                 the other drives ignore flushes"
            )
        });
        [full, damage, index, dropped, lost]
            .into_iter()
            .flatten()
            .reduce(|first, second| format!("{first}; {second}"))
    }

    pub fn has_recent_read_errors(&self) -> bool {
        self.recent_damage().is_some_and(|damage| damage.read_errors > 0)
    }

    fn recent_damage(&self) -> Option<Damage> {
        let damage = Damage {
            read_errors: self.drive.read_errors(),
            repaired: self.meter.counters(&self.drive).repaired_chunks,
        };
        let mut last = self.damage.counts.lock();
        if last.0 != damage {
            *last = (damage, Some(Instant::now()));
        }
        last.1.is_some_and(|found| found.elapsed() < REPORTED_FOR).then_some(damage)
    }
}
