//! Decides what a file's descriptors may still do once meta has taken its write lease.
//!
//! They fail if a write was at risk, or if they could destroy what another client has written meanwhile: a job that was
//! taken for dead must not go on writing its successor's file. Otherwise the next call simply takes the lease again.

use catena_types::Epoch;
use catena_wire::meta::Lapse;

use crate::Handle;
use crate::inode::State;
use crate::recovery::{Saved, SavedOvertaken};

/// What one file's lost write leases mean for its handles. Handles are numbered in order, so a number stands for all that
/// were open at a loss.
#[derive(Default)]
pub(crate) struct Lapses {
    /// The last lease whose loss gave the handles no reason to fail, as far as other clients are concerned.
    resumable_epoch: Option<Epoch>,
    /// The newest handle that has gone on although another client had written the file.
    last_overtaken: Option<Saved<SavedOvertaken>>,
    /// The newest handle whose file may have been truncated, renamed or removed by another client.
    last_superseded: u64,
}

impl Lapses {
    pub fn may_resume(&self, epoch: Epoch) -> bool {
        self.resumable_epoch == Some(epoch)
    }

    pub fn may_only_append(&self, handle: Handle) -> bool {
        self.last_overtaken.as_ref().is_some_and(|last| handle.0 <= last.handle)
    }

    /// Adopts a predecessor's record.
    pub fn restore(&mut self, saved: Saved<SavedOvertaken>) {
        self.last_overtaken = Some(saved);
    }

    /// For the close of the last writable handle.
    pub fn record_last_close(&mut self) {
        self.last_overtaken = None;
    }

    pub fn is_superseded(&self, handle: Handle) -> bool {
        handle.0 <= self.last_superseded
    }
}

impl State {
    /// Call before the lost mode ends. `lapse` is meta's account, if it has one, and `newest` the last handle to be opened.
    pub fn record_lapse(&mut self, lapse: Option<Lapse>, newest: Handle) {
        let Some(epoch) = self.committing_epoch.or(self.mode.epoch()) else { return };
        self.record_lapsed_save();
        // Appends replace nothing. Stores to a mapping would, and cannot be refused.
        let is_log = self.appenders.count() >= self.writable_opens && self.mappable_opens == 0;
        let may_resume = match lapse {
            None => {
                self.lapses.last_superseded = newest.0;
                false
            }
            Some(lapse) if !lapse.is_written || self.writable_opens == 0 => true,
            // Without the record, a successor would let the handles overwrite.
            Some(_) => {
                let overtaken = SavedOvertaken { inode: self.id, handle: newest.0 };
                is_log && Saved::set(&mut self.lapses.last_overtaken, &self.records.table, overtaken).is_ok()
            }
        };
        self.lapses.resumable_epoch = may_resume.then_some(epoch);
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
            || !(has_only_read || self.writable_opens == 0 || self.lapses.may_resume(epoch))
    }
}
