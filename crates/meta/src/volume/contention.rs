//! Recent conflicts over each inode. They decide whether a file is shared, and for how long leases are
//! withheld.

use std::collections::BTreeMap;
use std::time::Duration;

use catena_types::{ClientId, InodeId, Moment};

use super::leases::Right;

/// How long a conflict is remembered.
pub const CONFLICT_WINDOW: Duration = Duration::from_secs(2);
/// How long after a change an inode's leases are withheld, since they would only be recalled again.
pub const WITHHOLD_TIME: Duration = Duration::from_secs(1);
/// Every path lookup through a directory costs a call while the directory's lease is withheld. So the lease
/// is withheld only for as long as the directory has already been busy, between this and [`WITHHOLD_TIME`].
const MIN_DIRECTORY_WITHHOLD_TIME: Duration = Duration::from_millis(50);
/// Longer than a healthy client takes to answer a recall.
const LONG_WAIT: Duration = Duration::from_millis(250);

/// An inode's recent history.
#[derive(Clone, Copy, Debug, Default)]
struct History {
    no_names_until: Moment,
    no_cache_until: Moment,
    /// When a directory became busy: since then its changes have needed recalls, or closely followed changes
    /// that did.
    busy_since: Option<Moment>,
    conflicts: u8,
    conflicts_until: Moment,
    last_user: Option<ClientId>,
    /// Until then a slice is being written beside another host that has the file open for writing.
    slice_until: Moment,
}

impl History {
    fn is_recent(&self, now: Moment) -> bool {
        now < self.no_names_until.max(self.conflicts_until).max(self.slice_until) || self.was_lately_busy(now)
    }

    fn was_lately_busy(&self, now: Moment) -> bool {
        self.busy_since.is_some() && now < self.no_cache_until + WITHHOLD_TIME
    }

    fn is_contended(&self, now: Moment) -> bool {
        self.conflicts >= 2 && now < self.conflicts_until
    }

    fn conflict(&mut self, now: Moment) {
        self.conflicts = if now < self.conflicts_until { self.conflicts.saturating_add(1) } else { 1 };
        self.conflicts_until = now + CONFLICT_WINDOW;
    }
}

/// The histories of the inodes that have had a conflict or a recall lately.
#[derive(Debug, Default)]
pub struct Contention {
    inodes: BTreeMap<InodeId, History>,
    /// The names leases and directories' leases that the call being attempted needs nobody to have.
    needs: Vec<(InodeId, Right)>,
}

impl Contention {
    pub fn record_need(&mut self, inode: InodeId, right: Right) {
        self.needs.push((inode, right));
    }

    pub fn begin_attempt(&mut self) {
        self.needs.clear();
    }

    /// Withholds every lease that a call which has waited for long needs, also those that nobody has now. Otherwise
    /// clients could starve a rename, by taking the lease on one of its inodes before they return that on another.
    pub fn withhold_needs(&mut self, waiting_since: Moment, now: Moment) {
        if now - waiting_since < LONG_WAIT {
            return;
        }
        while let Some((inode, right)) = self.needs.pop() {
            match right {
                Right::Names => self.withhold_names(inode, now),
                _ => self.withhold_cache(inode, now),
            }
        }
    }

    pub fn withhold_names(&mut self, inode: InodeId, now: Moment) {
        self.inodes.entry(inode).or_default().no_names_until = now + WITHHOLD_TIME;
    }

    pub fn withhold_cache(&mut self, inode: InodeId, now: Moment) {
        let history = self.inodes.entry(inode).or_default();
        history.busy_since.take_if(|_| now >= history.no_cache_until + MIN_DIRECTORY_WITHHOLD_TIME);
        let since = *history.busy_since.get_or_insert(now);
        history.no_cache_until = now + (now - since).clamp(MIN_DIRECTORY_WITHHOLD_TIME, WITHHOLD_TIME);
    }

    /// A shared file counts as contended for as long as different clients keep using it.
    pub fn record_shared_use(&mut self, inode: InodeId, client: ClientId, now: Moment) {
        let history = self.inodes.entry(inode).or_default();
        if history.last_user.replace(client) != Some(client) {
            history.conflict(now);
        }
    }

    pub fn is_contended(&self, inode: InodeId, now: Moment) -> bool {
        self.inodes.get(&inode).is_some_and(|history| history.is_contended(now))
    }

    pub fn record_conflict(&mut self, inode: InodeId, now: Moment) {
        self.inodes.entry(inode).or_default().conflict(now);
    }

    pub fn record_slice(&mut self, inode: InodeId, now: Moment) {
        self.inodes.entry(inode).or_default().slice_until = now + CONFLICT_WINDOW;
    }

    /// Whether the file's only active writer still needs its shared lease, since it could not buffer as the owner.
    pub fn has_recent_slice(&self, inode: InodeId, now: Moment) -> bool {
        self.inodes.get(&inode).is_some_and(|history| now < history.slice_until)
    }

    pub fn may_grant_names(&self, inode: InodeId, now: Moment) -> bool {
        self.inodes.get(&inode).is_none_or(|history| history.no_names_until <= now)
    }

    /// `is_changing` tells whether the inode has changes that are not durable yet.
    pub fn may_cache(&self, inode: InodeId, now: Moment, is_changing: impl Fn() -> bool) -> bool {
        let is_withheld =
            |history: &History| now < history.no_cache_until || history.was_lately_busy(now) && is_changing();
        !self.inodes.get(&inode).is_some_and(is_withheld)
    }

    /// Drops the histories that no longer affect any decision.
    pub fn forget_old(&mut self, now: Moment) {
        self.inodes.retain(|_, history| history.is_recent(now));
    }
}
