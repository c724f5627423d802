//! Lets a loss end when its bytes have been written again, on this host or on another.
//!
//! While meta has dropped writes on record for a file, this client notes where it writes, and tells meta before it next vouches
//! for the file. Meta in turn says when the file was last *renewed*, which ends this client's own error for any earlier loss.
//!
//! Invariant: meta hears only of bytes that are durable. The notes may leave bytes out, which only makes the loss last.

use std::ops::Range;
use std::sync::Arc;

use catena_wire::meta::{MAX_REWRITTEN_RANGES, Operation, Serial, Want};
use rustix::io::Errno;

use crate::Result;
use crate::client::Core;
use crate::handle::errors::ErrorCounts;
use crate::inode::{Guard, Inode, State};

/// Writes to a file with dropped writes, of which meta has yet to be told.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Rewrites {
    /// That of the earliest.
    began: Beginning,
    /// In order, and apart.
    ranges: Vec<(u64, u64)>,
}

/// What the client knew of a file before a write had changed any byte.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Beginning {
    serial: Serial,
    errors: ErrorCounts,
}

impl Rewrites {
    fn add(&mut self, Range { start, end }: Range<u64>) {
        let touched =
            self.ranges.partition_point(|it| it.1 < start)..self.ranges.partition_point(|it| it.0 <= end);
        if !touched.is_empty() || self.ranges.len() < MAX_REWRITTEN_RANGES {
            let join = |all: (u64, u64), it: &(u64, u64)| (all.0.min(it.0), all.1.max(it.1));
            let joined = self.ranges[touched.clone()].iter().fold((start, end), join);
            self.ranges.splice(touched, [joined]);
        }
    }
}

impl State {
    /// `None` if there is no loss for a write to end.
    pub fn begin_rewrite(&self) -> Option<Beginning> {
        self.has_dropped_writes_at_meta
            .then(|| Beginning { serial: self.serial, errors: self.errors.counts() })
    }

    /// For a write that has succeeded.
    pub fn record_rewrite(&mut self, began: Beginning, bytes: Range<u64>) {
        if !self.errors.has_failed_since(&began.errors) && !bytes.is_empty() {
            self.rewrites.take_if(|it| self.errors.has_failed_since(&it.began.errors));
            let rewrites =
                self.rewrites.get_or_insert_with(|| Box::new(Rewrites { began, ranges: Vec::new() }));
            rewrites.began.serial = rewrites.began.serial.min(began.serial);
            rewrites.add(bytes);
        }
    }
}

impl Core {
    /// Call before vouching for the file, so that no loss is reported that has ended.
    pub fn end_rewritten_losses(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut Guard<'_>) -> Result<()> {
        if let Some(rewrites) = state.rewrites.clone() {
            self.committing(inode, state, Self::sync)?;
            if !state.errors.has_failed_since(&rewrites.began.errors) && self.stores_flaws() {
                let (began, ranges) = (rewrites.began.serial, rewrites.ranges.clone());
                let operation = Operation::ReportRewrites { inode: inode.id, began, ranges };
                Guard::unlocked(state, || inode.session.call(operation))?;
            }
            state.rewrites.take_if(|it| *it == rewrites);
        }
        self.ask_if_renewed(inode, state)
    }

    /// If meta does not say, this client's own error stays.
    pub fn ask_if_renewed(&self, inode: &Arc<Inode>, state: &mut Guard<'_>) -> Result<()> {
        if !state.has_error_to_report() || !inode.session.is_valid() || self.check_running().is_err() {
            return Ok(());
        }
        match self.acquire(inode, state, Want::Name, None) {
            Err(error) if error.is_errno(Errno::INTR) => Err(error),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_join_and_never_cover_a_byte_that_was_not_written() {
        let began = Beginning { serial: Serial(1), errors: ErrorCounts::default() };
        let mut rewrites = Rewrites { began, ranges: Vec::new() };
        [8..9, 0..2, 4..6, 2..5].into_iter().for_each(|bytes| rewrites.add(bytes));
        assert_eq!(rewrites.ranges, [(0, 6), (8, 9)]);
        (1..2 * MAX_REWRITTEN_RANGES as u64).for_each(|it| rewrites.add(10 * it..10 * it + 1));
        assert_eq!(rewrites.ranges.len(), MAX_REWRITTEN_RANGES);
        assert!(rewrites.ranges[1..].iter().all(|(start, end)| end - start == 1));
    }
}
