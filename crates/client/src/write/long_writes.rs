//! *Long writes*: plain writes that extend a file in several steps. Another host's append would be placed at the end of one
//! step, and the next step would replace it. So meta holds appends back from the first step to the last.
//!
//! An owner pays nothing, since nobody else can append. It tells meta when it gives that lease up. If meta may have stopped
//! holding appends back, and the file has been extended from where a step ended, the next step fails.

use std::sync::Arc;

use catena_wire::meta::{LeaseMode, Operation};

use super::writers::next_report;
use crate::client::Core;
use crate::inode::{Guard, Inode};
use crate::{Client, Error, Handle, Result};

/// This client's long writes to one file.
#[derive(Default)]
pub(crate) struct LongWrites {
    count: usize,
    /// See [`catena_wire::meta::Release::long_write_report`].
    pub report: u64,
    /// Where the latest step ended, if the file ended there too.
    end_of_file: Option<u64>,
    /// Meta may have let appends through since that step.
    has_lapsed: bool,
}

/// Holds other hosts' appends back, until it is dropped.
pub struct LongWrite {
    core: Arc<Core>,
    inode: Arc<Inode>,
}

impl LongWrites {
    pub fn is_any(&self) -> bool {
        self.count > 0
    }

    fn set_count(&mut self, count: usize) {
        (self.count, self.report) = (count, 2 * next_report() + u64::from(count > 0));
    }

    pub fn record_step(&mut self, end: Option<u64>, size: u64) {
        self.end_of_file = end.filter(|&end| size <= end);
    }

    /// Meta has ended the hold or let the session expire, or may have.
    pub fn record_hold_ended(&mut self) {
        self.has_lapsed = true;
    }
}

impl Client {
    /// False only if the file is known to go on past `offset`.
    pub fn may_end_by(&self, handle: Handle, offset: u64) -> Result<bool> {
        let inode = &self.core.handles.get(handle)?.inode;
        let state = inode.state.lock();
        if state.mode != LeaseMode::None {
            return Ok(state.attributes.size <= offset);
        }
        drop(state);
        Ok(self.published_attributes(inode.id)?.size <= offset)
    }

    /// Call before a step that may end at the end of the file, unless it is the call's last. The caller must not wait without limit
    /// between the steps. `resumed_at` is the end of such a step whose result has been dropped.
    pub fn begin_long_write(&self, handle: Handle, resumed_at: Option<u64>) -> Result<LongWrite> {
        let inode = self.core.handles.writable(handle)?.inode.clone();
        let mut state = inode.state.lock();
        let writes = &mut state.long_writes;
        writes.set_count(writes.count + 1);
        (writes.end_of_file, writes.has_lapsed) = (resumed_at, resumed_at.is_some());
        let is_owner = state.owner.is_some() && !state.is_mode_ending();
        let report = (!is_owner).then(|| state.release(inode.id));
        drop(state);
        let long_write = LongWrite { core: self.core.clone(), inode };
        if let Some(report) = report {
            long_write.inode.session.call_releasing(vec![report], Operation::Release)?;
        }
        Ok(long_write)
    }
}

impl Core {
    /// Call before a write at `offset`, in a valid session. Returns false if it has waited, and the lease must be checked again.
    pub(super) fn check_step(&self, inode: &Arc<Inode>, state: &mut Guard<'_>, offset: u64) -> Result<bool> {
        let writes = &mut state.long_writes;
        if !writes.is_any() || !std::mem::take(&mut writes.has_lapsed) || writes.end_of_file != Some(offset) {
            return Ok(true);
        }
        let found = Guard::unlocked(state, || self.status(inode))?;
        // Another host's slice leaves a gap, and a record does not.
        if found.gaps_end <= offset && offset < found.size {
            return Err(Error::io("another host may have appended between two steps of a long write"));
        }
        Ok(false)
    }
}

impl Drop for LongWrite {
    fn drop(&mut self) {
        let mut state = self.inode.state.lock();
        let count = state.long_writes.count - 1;
        state.long_writes.set_count(count);
        let (session, report) = (self.inode.session.clone(), state.release(self.inode.id));
        self.core.recalls.run(move || session.release(&[report]));
    }
}
