//! The range leases by holder, by age and by when each is next to be recalled. A checkpoint has thousands on one file, and
//! no call may walk them all.
//!
//! This mirrors the tree's `range_leases`, and is not stored. A new leader takes them all to be older than any call.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use catena_types::{ClientId, InodeId, Moment};
use catena_wire::meta::Serial;

use crate::work::count_step;

/// A recall can overtake the grant of its lease, and is then ignored. So it is repeated while a call waits.
pub const RECALL_INTERVAL: Duration = Duration::from_millis(50);
/// The wait for the answer to a sync's recall doubles up to this, since a holder needs a while to send its chunks.
const MAX_RECALL_INTERVAL: Duration = Duration::from_millis(800);

/// One range lease.
#[derive(Clone, Debug)]
pub struct RangeLease {
    pub indexes: Range<u64>,
    pub holder: ClientId,
    granted: Serial,
    /// When a sync may recall it again, and how long the last wait was. Both are zero until a sync has recalled it.
    recall_due: Moment,
    recall_interval: Duration,
}

impl RangeLease {
    pub fn new(indexes: Range<u64>, holder: ClientId, granted: Serial) -> Self {
        Self { indexes, holder, granted, recall_due: Moment::ZERO, recall_interval: Duration::ZERO }
    }

    /// What is left once the rest has been returned. It is as old as the whole. Its holder ignores a recall while it
    /// publishes, so the next is due at once.
    pub fn part(&self, indexes: Range<u64>) -> Self {
        Self::new(indexes, self.holder, self.granted)
    }
}

/// One file's range leases. Each is known by its first index.
#[derive(Debug, Default)]
struct FileRanges {
    leases: BTreeMap<u64, RangeLease>,
    by_holder: BTreeSet<(ClientId, u64)>,
    by_age: BTreeSet<(Serial, u64)>,
    by_recall: BTreeSet<(Moment, Serial, u64)>,
    chunk_count: u64,
}

impl FileRanges {
    fn get(&self, start: u64) -> &RangeLease {
        count_step();
        &self.leases[&start]
    }
}

/// The range leases of the files that have any.
#[derive(Debug, Default)]
pub struct RangeIndex(BTreeMap<InodeId, FileRanges>);

impl RangeIndex {
    pub fn insert(&mut self, inode: InodeId, lease: RangeLease) {
        let (file, start) = (self.0.entry(inode).or_default(), lease.indexes.start);
        file.by_holder.insert((lease.holder, start));
        file.by_age.insert((lease.granted, start));
        file.by_recall.insert((lease.recall_due, lease.granted, start));
        file.chunk_count += lease.indexes.end.saturating_sub(start);
        file.leases.insert(start, lease);
    }

    pub fn remove(&mut self, inode: InodeId, start: u64) -> RangeLease {
        let file = self.0.get_mut(&inode).expect("the file has range leases");
        let lease = file.leases.remove(&start).expect("every range lease is indexed");
        file.by_holder.remove(&(lease.holder, start));
        file.by_age.remove(&(lease.granted, start));
        file.by_recall.remove(&(lease.recall_due, lease.granted, start));
        file.chunk_count -= lease.indexes.end.saturating_sub(start);
        if file.leases.is_empty() {
            self.0.remove(&inode);
        }
        lease
    }

    pub fn chunk_count(&self, inode: InodeId) -> u64 {
        self.0.get(&inode).map_or(0, |file| file.chunk_count)
    }

    pub fn held_by(&self, inode: InodeId, holder: ClientId) -> impl Iterator<Item = &RangeLease> {
        self.0.get(&inode).into_iter().flat_map(move |file| {
            file.by_holder.range((holder, 0)..=(holder, u64::MAX)).map(|&(_, start)| file.get(start))
        })
    }

    /// The leases that had been granted by `serial`, oldest first.
    pub fn granted_by(&self, inode: InodeId, serial: Serial) -> impl Iterator<Item = &RangeLease> {
        let file = self.0.get(&inode).into_iter();
        file.flat_map(move |file| file.by_age.range(..=(serial, u64::MAX)).map(|&(_, start)| file.get(start)))
    }

    /// Those of them that no sync has recalled, and all whose recall is due to be repeated.
    pub fn due_recalls(
        &self,
        inode: InodeId,
        serial: Serial,
        now: Moment,
    ) -> impl Iterator<Item = &RangeLease> {
        self.0.get(&inode).into_iter().flat_map(move |file| {
            let never = file.by_recall.range(..=(Moment::ZERO, serial, u64::MAX));
            let recalled = file.by_recall.range((Moment::ZERO + RECALL_INTERVAL, Serial(0), 0)..);
            never
                .chain(recalled.take_while(move |&&(due, ..)| due <= now))
                .map(|&(.., start)| file.get(start))
        })
    }

    pub fn record_recall(&mut self, inode: InodeId, start: u64, now: Moment) {
        let lease = self.remove(inode, start);
        let recall_interval = (2 * lease.recall_interval).clamp(RECALL_INTERVAL, MAX_RECALL_INTERVAL);
        self.insert(inode, RangeLease { recall_due: now + recall_interval, recall_interval, ..lease });
    }
}
