//! The times of a file whose writers buffer under [range leases](super::range_leases).
//!
//! Such a write tells meta nothing. So a `stat` first asks each holder when it last wrote, and sets the file's times to the present if an
//! answer is new. Holders' clocks are only compared for equality. A holder that is slow to answer is taken to have written.
//!
//! Nothing here is stored, so a new leader sets the times once more.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catena_types::{ClientId, InodeId, Moment};
use catena_wire::meta::{Notice, Serial, Timestamp};

use super::journal::Gate;
use super::queues::Reason;
use super::{Attempt, AttemptError, Volume};

/// A dead writer must not hold up every `open` of a checkpoint.
const MAX_WAIT_FOR_ANSWERS: Duration = Duration::from_secs(1);

/// What meta has heard from the holders of one file's range leases.
#[derive(Debug, Default)]
pub struct SliceTimes {
    /// Each holder's last write that the file's times cover.
    covered: BTreeMap<ClientId, Timestamp>,
    /// The latest round of queries, the holders that have yet to answer it, and the last round that all have answered.
    round: Serial,
    began: Moment,
    awaited: BTreeSet<ClientId>,
    finished: Serial,
}

impl Volume {
    /// Succeeds once the file's times cover the writes that had been buffered when a call `arrived`.
    pub(super) fn cover_buffered_writes(&mut self, inode: InodeId, arrived: Serial) -> Attempt {
        if self.slice_times.get(&inode).is_some_and(|times| times.finished > arrived) {
            return Ok(());
        }
        let now = self.now.moment;
        if let Some(times) = self.slice_times.get_mut(&inode) {
            let has_left = |&it: &ClientId| {
                self.tree.is_expired(it) || self.range_index.held_by(inode, it).next().is_none()
            };
            while times.awaited.first().is_some_and(has_left) {
                times.awaited.pop_first();
            }
            if times.awaited.is_empty() {
                times.finished = times.round;
                if times.finished > arrived {
                    return Ok(());
                }
            } else if now - times.began >= MAX_WAIT_FOR_ANSWERS {
                self.grow(inode, 0);
                return Ok(());
            } else {
                return Err(AttemptError::Queue(inode, Reason::SliceTimes));
            }
        }
        let holders = self.tree.range_leases_in(inode, 0..u64::MAX).map(|(_, holder)| holder);
        let holders = BTreeSet::from_iter(holders.filter(|&holder| !self.tree.is_expired(holder)));
        if holders.is_empty() {
            return Ok(());
        }
        let serial = self.next_serial();
        let times = self.slice_times.entry(inode).or_default();
        (times.round, times.began, times.awaited) = (serial, now, holders.clone());
        holders
            .into_iter()
            .for_each(|it| self.notify(it, Gate::default(), Notice::QuerySize { inode, serial }));
        Err(AttemptError::Queue(inode, Reason::SliceTimes))
    }

    pub(super) fn report_last_write(
        &mut self,
        inode: InodeId,
        client: ClientId,
        query: Serial,
        time: Option<Timestamp>,
    ) {
        let Some(times) = self.slice_times.get_mut(&inode).filter(|it| it.round == query) else { return };
        if times.awaited.remove(&client) {
            if times.awaited.is_empty() {
                self.waiters.wake(inode);
            }
            if self.has_range_lease(inode, client) {
                self.cover_write(inode, client, time);
            }
        }
    }

    /// `time` is that of the holder's last write, if it has said.
    pub(super) fn cover_write(&mut self, inode: InodeId, holder: ClientId, time: Option<Timestamp>) {
        let covered = &mut self.slice_times.entry(inode).or_default().covered;
        if time.is_none_or(|time| covered.insert(holder, time) != Some(time)) {
            self.grow(inode, 0);
        }
    }

    pub(super) fn forget_old_slice_times(&mut self) {
        self.slice_times.retain(|&inode, _| self.tree.range_leases_in(inode, 0..u64::MAX).next().is_some());
    }
}
