//! What is wrong with a drive that still works, for `catena status` and the alerts.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use catena_chunks::Error;
use catena_types::{ChainId, ChunkId};
use parking_lot::Mutex;

use crate::target::Target;

/// Damage is reported for this long after the last of it was found.
const REPORTED_FOR: Duration = Duration::from_secs(3600);
const FULL: &str = "its file system is full, so it takes no new data until space is freed there";
const LOST: &str = "DATA IS LOST: no replica has a good copy of some blocks, see `catena fsck`";
/// Lost chunks beyond this limit, or found before a restart, are found again by a read or by the scrubber.
const MAX_LOST_CHUNKS: usize = 4096;
const LOSS_CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// The damage that a drive has shown since it was opened.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Damage {
    read_errors: u64,
    repaired: u64,
}

/// The drive's damage counts, and when they last changed.
#[derive(Default)]
pub struct RecentDamage(Mutex<(Damage, Option<Instant>)>);

/// The chunks in which a block was found corrupt or unreadable at every member.
#[derive(Default)]
pub struct LostChunks {
    chunks: Mutex<BTreeSet<(ChainId, ChunkId)>>,
    checked_at: Mutex<Option<Instant>>,
}

impl LostChunks {
    pub fn record(&self, chain: ChainId, chunk: ChunkId) {
        let mut chunks = self.chunks.lock();
        if chunks.len() < MAX_LOST_CHUNKS {
            chunks.insert((chain, chunk));
        }
    }

    pub fn any(&self) -> bool {
        self.first().is_some()
    }

    fn first(&self) -> Option<(ChainId, ChunkId)> {
        self.chunks.lock().first().copied()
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
        [full, damage, lost].into_iter().flatten().reduce(|first, second| format!("{first}; {second}"))
    }

    /// Forgets lost chunks that have since been deleted, overwritten or repaired, up to the first that is still lost.
    pub fn recheck_lost_chunks(&self) {
        let LostChunks { chunks, checked_at } = &self.lost_chunks;
        if checked_at.lock().is_some_and(|at| at.elapsed() < LOSS_CHECK_INTERVAL) {
            return;
        }
        while let Some((chain, chunk)) = self.lost_chunks.first() {
            *checked_at.lock() = Some(Instant::now());
            if self.is_still_lost(chain, chunk) {
                return;
            }
            chunks.lock().remove(&(chain, chunk));
        }
    }

    fn is_still_lost(&self, chain: ChainId, chunk: ChunkId) -> bool {
        let state = self.check(self.drive.state(chain, chunk)).flatten().filter(|state| state.length > 0);
        let Some((handle, state)) = self.replica(chain).zip(state) else { return false };
        // The chunk is changing, so the next check decides.
        let Some(pinned) = handle.pin(chunk, state.version) else { return true };
        matches!(pinned.scrub(), Err(Error::Corrupt))
            && handle.repair(chunk, state.version, &pinned).is_none_or(|it| !it.lost_blocks.is_empty())
    }

    pub fn has_recent_read_errors(&self) -> bool {
        self.recent_damage().is_some_and(|damage| damage.read_errors > 0)
    }

    fn recent_damage(&self) -> Option<Damage> {
        let damage = Damage {
            read_errors: self.drive.read_errors(),
            repaired: self.meter.counters(&self.drive).repaired_chunks,
        };
        let mut last = self.damage.0.lock();
        if last.0 != damage {
            *last = (damage, Some(Instant::now()));
        }
        last.1.is_some_and(|found| found.elapsed() < REPORTED_FOR).then_some(damage)
    }
}
