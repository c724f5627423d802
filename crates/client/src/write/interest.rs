//! Tells meta whether this client has a file open for writing, or for appending.
//!
//! From all clients' [`Interest`]s meta decides who may buffer writes, so that one writer's death leaves the others no loss
//! to report.
//!
//! A client with a cached or owned lease pays nothing, since nobody else can write. It reports in the release of that lease.
//! An interest in writing is withdrawn at the `close` of the last writable handle, because the kernel sends the release
//! only after that call has returned. If no release follows, a copy of the descriptor is still open, and the client reports
//! again. An interest in appending lasts until a moment after the release.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use catena_types::Moment;
use catena_wire::meta::{Interest, Operation};
use rustix::io::Errno;

use crate::Result;
use crate::client::Core;
use crate::handle::table::OpenFile;
use crate::inode::{Guard, Inode, State};

const MAX_WAIT_FOR_RELEASE: Duration = Duration::from_secs(1);

/// One file's writable handles, and what meta has been told of them.
#[derive(Default)]
pub(crate) struct Interests {
    /// The handles that were opened to append, or have appended.
    pub appending_handles: u32,
    /// When the last writable handle was closed, if it has been neither released nor used since.
    closed_at: Option<Moment>,
    at_meta: Cell<AtMeta>,
}

/// Reports overtake each other, and meta keeps the one with the highest number.
#[derive(Clone, Copy, Default)]
pub(crate) struct Report {
    pub interest: Interest,
    pub number: u64,
}

/// Bounds on the interest that meta has for this client, whichever of the unanswered reports arrive.
#[derive(Clone, Copy, Default)]
struct AtMeta {
    at_least: Interest,
    at_most: Interest,
    last_sent: Interest,
    /// No report after this one has lowered the interest.
    lowered_by: u64,
}

impl Interests {
    pub fn is_closed(&self) -> bool {
        self.closed_at.is_some()
    }

    pub fn record_closed(&mut self) {
        self.closed_at = Some(Moment::now());
    }

    /// Meta has ended the hold or let the session expire, or may have.
    pub fn record_hold_ended(&mut self) {
        self.at_meta.get_mut().at_least = Interest::None;
    }

    fn send(&self, interest: Interest) -> Report {
        // Numbers rise across all files, because meta's hold can outlive an inode's state.
        static LATEST: AtomicU64 = AtomicU64::new(0);
        let (number, old) = (LATEST.fetch_add(1, Relaxed) + 1, self.at_meta.get());
        self.at_meta.set(AtMeta {
            at_least: old.at_least.min(interest),
            at_most: old.at_most.max(interest),
            last_sent: interest,
            lowered_by: if interest < old.last_sent { number } else { old.lowered_by },
        });
        Report { interest, number }
    }

    fn record_answered(&mut self, report: Report) {
        let at_meta = self.at_meta.get_mut();
        if report.number >= at_meta.lowered_by {
            (at_meta.at_least, at_meta.at_most) = (at_meta.at_least.max(report.interest), at_meta.last_sent);
        }
    }
}

impl State {
    pub fn interest(&self) -> Interest {
        Interest::new(
            self.writable_opens > 0 && !self.interests.is_closed(),
            self.interests.appending_handles > 0,
        )
    }

    /// For a release or a claim. Its number is zero if there is nothing to report.
    pub fn interest_report(&self) -> Report {
        match self.interest() {
            Interest::None => Report::default(),
            interest => self.interests.send(interest),
        }
    }

    pub fn must_withdraw_interest(&self) -> bool {
        self.interest() < self.interests.at_meta.get().at_most
    }

    /// Whether a writable handle is still open, by `time`, long after a `close` of it.
    pub fn has_outlived_close(&self, time: Moment) -> bool {
        self.writable_opens > 0 && self.interests.closed_at.is_some_and(|at| time - at > MAX_WAIT_FOR_RELEASE)
    }
}

impl Core {
    /// Makes the handle one that appends, and [declares](Inode::declare_interest) that.
    pub fn become_appender(&self, file: &OpenFile, state: &mut Guard<'_>) -> Result<()> {
        if !file.is_appender() {
            state.interests.appending_handles += u32::from(self.handles.record_appender(file));
        }
        file.inode.declare_interest(state)
    }
}

impl Inode {
    /// For a file that is open for writing. Returns once other hosts have buffered only what this one's interest allows.
    pub fn declare_interest(&self, state: &mut Guard<'_>) -> Result<()> {
        state.interests.closed_at = None;
        let has_no_other_writer =
            state.knows_contents() && !state.is_mode_ending() && self.session.is_valid();
        if has_no_other_writer || state.interests.at_meta.get().at_least >= state.interest() {
            return Ok(());
        }
        let report = state.interests.send(state.interest());
        self.deliver(state, report).map(|()| state.interests.record_answered(report))
    }

    /// If the caller is killed, a background task tries again.
    pub fn withdraw_interest(&self, state: &mut Guard<'_>) {
        if state.must_withdraw_interest() {
            let report = state.interests.send(state.interest());
            if !self.deliver(state, report).is_err_and(|error| error.is_errno(Errno::INTR)) {
                state.interests.record_answered(report);
            }
        }
    }

    fn deliver(&self, state: &mut Guard<'_>, Report { interest, number }: Report) -> Result<()> {
        let (is_writer, appends) = (interest > Interest::None, Some(interest == Interest::Appends));
        let operation = Operation::SetWriter { inode: self.id, is_writer, report: number, appends };
        Guard::unlocked(state, || self.session.call(operation)).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bounds_hold_in_whatever_order_reports_arrive() {
        let all = [Interest::None, Interest::Writes, Interest::Appends];
        let orders = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
        for (choice, order) in (0..27).flat_map(|choice| orders.map(|order| (choice, order))) {
            let (mut interests, mut kept) = (Interests::default(), Report::default());
            let reports = [1, 3, 9].map(|place| interests.send(all[choice / place % 3]));
            for report in order.map(|index| reports[index]) {
                kept = std::cmp::max_by_key(kept, report, |report| report.number);
                interests.record_answered(report);
                let AtMeta { at_least, at_most, .. } = interests.at_meta.get();
                let mut possible = reports.iter().filter(|report| report.number >= kept.number);
                assert!(possible.all(|report| (at_least..=at_most).contains(&report.interest)));
            }
            let AtMeta { at_least, at_most, .. } = interests.at_meta.get();
            assert_eq!([at_least, at_most], [kept.interest; 2]);
        }
    }
}
