//! Files that grow while other hosts read them, such as logs. Their writers must not wait for those hosts.
//!
//! - Readers get shared leases, which no write at the end recalls, and the writer shares the file while they hold one.
//! - Readers are told that the file is growing, so that they inflate their kernels' sizes instead of [following](super::followers).
//! - A read that stops at the size which it was given must not see a write that came after a later append. So for a short time
//!   the end is *steady*: the file changes only by bytes added at its very end, which the reader sees in the chunk's length.
//!   Any other change waits until that time is over, and needs no answer from the readers.
//!
//! Nothing here is stored. An end is steady only while the file is marked as appended to, and a new leader then admits no other
//! change until every session has joined again, which ends the reader's trust.

use std::collections::BTreeMap;
use std::time::Duration;

use catena_types::sabotage::Bug;
use catena_types::{ClientId, InodeId, Moment};
use catena_wire::meta::Operation;

use super::leases::Right;
use super::{Attempt, AttemptError, Volume};

/// A file that has not been seen to grow for this long is no longer growing, unless it has an appender.
const GROWTH_WINDOW: Duration = Duration::from_secs(60);
/// Time for a commit and a fetch.
const STEADY_TIME: Duration = Duration::from_millis(100);
/// After a call has waited for a steady end, readers ask twice for this long.
const UNSTEADY_TIME: Duration = Duration::from_secs(10);

/// The files that have lately been both read and extended.
#[derive(Debug, Default)]
pub struct Growth(BTreeMap<InodeId, History>);

#[derive(Debug, Default)]
struct History {
    /// The size when it was last looked at, and how often it has been found larger since a writer first met a reader.
    size: u64,
    growths: u8,
    kept_until: Moment,
    steady_until: Moment,
    unsteady_until: Moment,
}

impl History {
    fn observe(&mut self, size: u64, now: Moment) {
        if size != self.size {
            self.growths = if (1..size).contains(&self.size) { self.growths.saturating_add(1) } else { 0 };
            (self.size, self.kept_until) = (size, now + GROWTH_WINDOW);
        }
    }
}

impl Volume {
    pub(super) fn tick_growth(&mut self) {
        let now = self.now.moment;
        self.growth.0.retain(|&inode, history| {
            if history.size > 0
                && now >= history.kept_until
                && let Ok(file) = self.tree.file(inode)
            {
                history.observe(file.record.size, now);
            }
            now < history.kept_until.max(history.steady_until).max(history.unsteady_until)
        });
    }

    /// Whether a client other than `reader` is expected to extend the file.
    pub(super) fn is_growing(&self, inode: InodeId, reader: ClientId) -> bool {
        self.is_extended_by(inode, |client| client != reader)
    }

    /// A file that was extended once, and closed, must be cached again at once.
    fn is_extended_by(&self, inode: InodeId, counts: impl Fn(ClientId) -> bool) -> bool {
        let has = |right| self.leases.holders_of(inode, right).any(&counts);
        let growths =
            self.growth.0.get(&inode).zip(self.tree.file(inode).ok()).map_or(0, |(history, file)| {
                history.growths.saturating_add((1..file.record.size).contains(&history.size).into())
            });
        growths > 1 || growths == 1 && has(Right::Writer) || has(Right::Appender)
    }

    /// Call when `writer` asks for a lease. Returns whether ownership would make it wait for the reader of a growing file.
    pub(super) fn meet_readers(&mut self, inode: InodeId, writer: ClientId) -> bool {
        let has_reader = |right| self.leases.holders_of(inode, right).any(|it| it != writer);
        let (size, is_tailed) = (self.tree.inodes[&inode].record.size, has_reader(Right::SharedRead));
        if size > 0 && (is_tailed || has_reader(Right::Cached)) {
            self.growth.0.entry(inode).or_default().observe(size, self.now.moment);
        }
        is_tailed && self.is_extended_by(inode, |_| true)
    }

    /// For a read past the end. Returns for how long the end stays steady, counted from when the call `arrived`.
    pub(super) fn keep_end_steady(&mut self, inode: InodeId, arrived: Moment) -> Duration {
        let until = self.now.moment + STEADY_TIME;
        if !self.backlogs.stays_marked(inode, until)
            || self.tree.is_end_overwritable(inode)
            || self.tree.reservations_in(inode, 0..u64::MAX).next().is_some()
            || self.growth.0.get(&inode).is_some_and(|it| self.now.moment < it.unsteady_until)
        {
            return Duration::ZERO;
        }
        self.growth.0.entry(inode).or_default().steady_until = until;
        until - arrived
    }

    /// Succeeds unless the operation could lead to a change in the last chunk of a file whose end is steady. Ownership needs no
    /// check, because it recalls the readers' leases.
    pub(super) fn respect_steady_end(&mut self, operation: &Operation) -> Attempt {
        let inode = match *operation {
            Operation::Reserve { inode, .. } | Operation::LeaseRange { inode, .. } => inode,
            Operation::SetAttributes { inode, changes, .. } if changes.size.is_some() => inode,
            _ => return Ok(()),
        };
        match self.growth.0.get_mut(&inode).filter(|_| !Bug::SteadyEndOverwritten.is_on()) {
            Some(history) if self.now.moment < history.steady_until => {
                history.unsteady_until = self.now.moment + UNSTEADY_TIME;
                Err(AttemptError::Wait(inode))
            }
            _ => Ok(()),
        }
    }
}
