//! Tells meta whether this client has a file open for writing.
//!
//! While it has, meta lets other clients buffer writes to the file only under range leases. So when one of them dies, this
//! client's sync has no loss to report.
//!
//! A client with a cached or owned lease pays nothing, since nobody else can write. It reports in the release of that lease.
//! The report is withdrawn only when the last writable handle is released, because a `close` may be that of a mere copy of the
//! descriptor. The kernel sends the release just after the last `close` has returned, so another writer's recall waits a little for it.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use catena_os::clock;
use catena_types::Moment;
use catena_wire::meta::Operation;
use rustix::io::Errno;

use crate::Result;
use crate::inode::{Guard, Inode, State};

/// After this the client counts as a writer, which only costs the other hosts their buffering.
const MAX_WAIT_FOR_RELEASE: Duration = Duration::from_millis(250);

/// What meta has been told of one file's writable handles.
#[derive(Default)]
pub(crate) struct WriterReports {
    /// When the last writable handle was closed, if it has been neither released nor used since.
    closed_at: Option<Moment>,
    /// The latest report that this client is a writer, and the latest withdrawal that has been sent, and been answered.
    reported: Cell<u64>,
    withdrawing: u64,
    withdrawn: u64,
    /// The latest report that meta has answered.
    confirmed: u64,
}

/// Numbers rise across all files, because meta's hold can outlive an inode's state.
pub(super) fn next_report() -> u64 {
    static LATEST: AtomicU64 = AtomicU64::new(0);
    LATEST.fetch_add(1, Relaxed) + 1
}

impl WriterReports {
    pub fn is_closed(&self) -> bool {
        self.closed_at.is_some()
    }

    pub fn record_closed(&mut self) {
        self.closed_at = Some(Moment::now());
    }

    /// Meta has ended the hold, or may have.
    pub fn record_hold_ended(&mut self) {
        self.confirmed = 0;
    }
}

impl State {
    fn is_writer(&self) -> bool {
        self.writable_opens > 0
    }

    /// For a message to meta. Zero unless this client is a writer.
    pub fn writer_report(&self) -> u64 {
        if !self.is_writer() {
            return 0;
        }
        self.writer_reports.reported.set(next_report());
        self.writer_reports.reported.get()
    }

    pub fn must_withdraw_as_writer(&self) -> bool {
        !self.is_writer() && self.writer_reports.reported.get() > self.writer_reports.withdrawn
    }
}

impl Inode {
    /// Call before giving a lease up for another writer, which could not buffer beside a handle that is about to be released.
    pub fn await_release(&self, state: &mut Guard<'_>) {
        let Some(closed_at) = state.writer_reports.closed_at else { return };
        let left = MAX_WAIT_FOR_RELEASE.saturating_sub(Moment::now() - closed_at);
        let is_due = |state: &mut State| state.is_writer() && state.writer_reports.is_closed();
        self.changed.wait_while_until(state, is_due, clock::now() + left);
    }

    /// For a file that is open for writing. Returns once no write to it would be lost with another host, except in a slice.
    pub fn become_writer(&self, state: &mut Guard<'_>) -> Result<()> {
        state.writer_reports.closed_at = None;
        let has_no_other_writer =
            state.knows_contents() && !state.is_mode_ending() && self.session.is_valid();
        if has_no_other_writer || state.writer_reports.confirmed > state.writer_reports.withdrawing {
            return Ok(());
        }
        let report = state.writer_report();
        self.tell_of_writer(state, true, report)?;
        state.writer_reports.confirmed = state.writer_reports.confirmed.max(report);
        Ok(())
    }

    /// If the caller is killed, a background task tries again.
    pub fn withdraw_as_writer(&self, state: &mut Guard<'_>) {
        if state.must_withdraw_as_writer() {
            let report = next_report();
            state.writer_reports.withdrawing = report;
            if !self.tell_of_writer(state, false, report).is_err_and(|error| error.is_errno(Errno::INTR)) {
                state.writer_reports.withdrawn = state.writer_reports.withdrawn.max(report);
            }
        }
    }

    fn tell_of_writer(&self, state: &mut Guard<'_>, is_writer: bool, report: u64) -> Result<()> {
        let operation = Operation::SetWriter { inode: self.id, is_writer, report };
        Guard::unlocked(state, || self.session.call(operation)).map(drop)
    }
}
