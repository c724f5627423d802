//! Decides what a file's descriptors may still do once meta has taken its write lease.
//!
//! They fail if a write was at risk, or if they could destroy what another client has written meanwhile: a job that was
//! taken for dead must not go on writing its successor's file. Otherwise the next call simply takes the lease again.

use catena_types::Epoch;
use catena_wire::meta::Lapse;

use crate::Handle;
use crate::inode::State;

/// What one file's lost write leases mean for its handles. Handles are numbered in order, so a number stands for all that
/// were open at a loss.
#[derive(Default)]
pub(crate) struct Lapses {
    /// The last lease whose loss gave the handles no reason to fail, as far as other clients are concerned.
    resumable_epoch: Option<Epoch>,
    /// The newest handle that has gone on although another client had written the file.
    last_overtaken: u64,
    /// The newest handle whose file may have been truncated, renamed or removed by another client.
    last_superseded: u64,
}

impl Lapses {
    pub fn may_resume(&self, epoch: Epoch) -> bool {
        self.resumable_epoch == Some(epoch)
    }

    pub fn may_only_append(&self, handle: Handle) -> bool {
        handle.0 <= self.last_overtaken
    }

    pub fn is_superseded(&self, handle: Handle) -> bool {
        handle.0 <= self.last_superseded
    }
}

impl State {
    /// Call before the lost mode ends. `lapse` is meta's account, if it has one, and `newest` the last handle to be opened.
    pub fn record_lapse(&mut self, lapse: Option<Lapse>, newest: Handle) {
        let Some(epoch) = self.committing_epoch.or(self.mode.epoch()) else { return };
        // Appends replace nothing. Stores to a mapping would, and cannot be refused.
        let is_log = self.appenders.count() >= self.writable_opens && self.mappable_opens == 0;
        self.lapses.resumable_epoch = lapse.filter(|lapse| !lapse.is_written || is_log).map(|_| epoch);
        match lapse {
            None => self.lapses.last_superseded = newest.0,
            Some(lapse) if lapse.is_written && is_log => self.lapses.last_overtaken = newest.0,
            Some(_) => {}
        }
    }

    /// Whether the descriptors must fail, now that meta has taken the present write lease.
    pub fn is_failed_by_lapse(&self) -> bool {
        let Some(epoch) = self.mode.epoch() else { return false };
        // A write that has been sent may have landed, so it can be neither confirmed nor repeated.
        let is_sending = self.shared_writers > self.shared.reserving_writers || self.shared.in_doubt;
        let has_only_read = self.owner.as_ref().is_some_and(|owner| owner.has_only_read());
        self.has_buffered_writes_at_risk()
            || is_sending
            || !self.write_backs.is_empty()
            || !(has_only_read || self.lapses.may_resume(epoch))
    }
}
