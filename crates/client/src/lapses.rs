//! Decides whether the loss of a write lease fails the file's descriptors.
//!
//! They fail if a write was at risk, or if they could destroy what another client has written meanwhile: a job that was
//! taken for dead must not go on writing its successor's file. Otherwise the next call simply takes the lease again.

use catena_wire::meta::Lapse;

use crate::inode::State;

impl State {
    /// Whether the descriptors could go on, as far as other clients are concerned. `lapse` is meta's account, if it has one.
    pub fn may_resume_after(&self, lapse: Option<Lapse>) -> bool {
        // Appends replace nothing.
        lapse.is_some_and(|lapse| !lapse.is_written || self.appenders.count() >= self.writable_opens)
    }

    /// Whether the descriptors must fail, now that meta has taken the present write lease.
    pub fn is_failed_by_lapse(&self) -> bool {
        // A write that has been sent may have landed, so it can be neither confirmed nor repeated.
        let is_sending = self.shared_writers > self.shared.reserving_writers || self.shared.in_doubt;
        let has_only_read = self.owner.as_ref().is_some_and(|owner| owner.has_only_read());
        self.has_buffered_writes_at_risk()
            || is_sending
            || !self.write_backs.is_empty()
            || !(has_only_read || self.mode.epoch() == self.resumable_epoch)
    }
}
