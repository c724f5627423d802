//! Read-modify-write for the pages of a mapping, which must not replace bytes that others have written.
//!
//! The caller's pages are merged with the file's present bytes, and the result is buffered. No other write can come in
//! between: this host owns the file, and holds back its own writes and any handover of the file as a commit does.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use catena_types::{Buffer, Moment};
use catena_wire::meta::Want;
use rustix::io::Errno;

use super::{MAX_STEP_BYTES, Owner, owner, quota, range_of};
use crate::budget::Credit;
use crate::client::Core;
use crate::handle::table::OpenFile;
use crate::inode::{Guard, State};
use crate::piece::pieces;
use crate::{Client, Error, Handle, Result};

/// How long a write-back waits before it takes the file back after a recall. Without this, a stream of write-backs
/// would take the file back before the other host could finish one read.
const PAUSE_AFTER_RECALL: Duration = Duration::from_millis(10);

/// How long a recall lets a stream of write-backs go on. The kernel sends dropped pages one at a time, and a handover
/// for each would cost a hundred times the page.
const MERGE_TIME_SLICE: Duration = Duration::from_millis(25);
/// A stream has ended once it has paused for this long.
const PAUSE: Duration = Duration::from_millis(1);

/// Changes the file's present bytes into those to be written, or says why that cannot be done. It may run more than
/// once.
type Merge<'caller> = &'caller dyn Fn(&mut [u8]) -> Result<(), &'static str>;

impl Client {
    /// Writes back at most 16 MiB of a mapping. `merge` is given the part of the range that lies inside the file, so a
    /// write-back never undoes another host's truncation. If `merge` refuses, the call fails with `EIO`.
    ///
    /// The stores have returned long ago and no program sees this call's result, so a failure counts as dropped writes.
    pub fn write_back(&self, handle: Handle, offset: u64, length: usize, merge: Merge) -> Result<()> {
        if length > MAX_STEP_BYTES {
            return Err(Errno::INVAL.into());
        }
        let file = self.core.handles.writable(handle)?;
        let state = &mut file.inode.state.lock();
        let outcome = self.core.merge(&file, state, offset, length as u64, merge);
        outcome.map_err(Error::for_open_file).inspect_err(|error| {
            owner::record_dropped_writes(&file.inode, state, error.clone());
            state.drop_pages();
        })
    }
}

/// Call before giving up ownership for a recall. It lets a stream of write-backs go on for [`MERGE_TIME_SLICE`] at
/// most.
pub(crate) fn finish_merging(state: &mut Guard<'_>) {
    let deadline = Moment::now() + MERGE_TIME_SLICE;
    let is_streaming = |owner: &Owner| Moment::now() < deadline.min(owner.merged + PAUSE);
    while state.owner.as_deref().is_some_and(is_streaming) {
        Guard::unlocked(state, || std::thread::sleep(PAUSE));
    }
}

impl Core {
    /// The lease may change during any wait, so the loop checks it again after each.
    fn merge(
        self: &Arc<Self>,
        file: &OpenFile,
        state: &mut Guard<'_>,
        offset: u64,
        length: u64,
        merge: Merge,
    ) -> Result<()> {
        let (inode, whole) = (&file.inode, range_of(offset, length)?);
        let is_busy = |state: &State| state.owner.as_ref().is_some_and(|owner| owner.is_committing);
        let mut reserved: Option<Credit> = None;
        file.check_writes(state)?;
        loop {
            inode.wait_while(state, State::is_mode_ending)?;
            if state.owner.is_none() && Moment::now() < state.recalled_at + PAUSE_AFTER_RECALL {
                Guard::unlocked(state, || std::thread::sleep(PAUSE_AFTER_RECALL));
            }
            self.lease(inode, state, Want::Own)?;
            file.check_writes(state)?;
            let range = offset..whole.end.min(state.attributes.size);
            if range.is_empty() {
                return Ok(());
            } else if is_busy(state) {
                inode.wait_while(state, is_busy)?;
            } else if !state.pending_appends.is_empty() {
                self.await_appends(inode, state)?;
            } else if !state.may_buffer() {
                owner::resume_writing(inode, state)?;
            } else if let Some(allocated_bytes) = state.missing_quota(&range) {
                quota::ask(inode, state, allocated_bytes)?;
            } else if let Some(mut credit) = self.credit_for(file, state, &mut reserved, &range, 0)?
                && let Some(merged) = self.read_and_merge(file, state, &range, merge)?
            {
                state.mark_unsynced()?;
                for piece in pieces(range) {
                    self.buffer(inode, state, piece, &merged[piece.in_buffer(offset)], &mut credit);
                }
                return Ok(());
            }
        }
    }

    /// `None` if the ownership was lost meanwhile. Otherwise the result must be buffered before the state is unlocked.
    fn read_and_merge(
        self: &Arc<Self>,
        file: &OpenFile,
        state: &mut Guard<'_>,
        range: &Range<u64>,
        merge: Merge,
    ) -> Result<Option<Buffer>> {
        let (inode, lease_generation) = (&file.inode, state.lease_generation);
        let owner = state.owner.as_mut().expect("the caller owns the file");
        (owner.is_committing, owner.is_draining) = (true, true);
        owner.merged = Moment::now();
        let epoch = owner.epoch;
        let mut bytes = Buffer::new((range.end - range.start) as usize);
        let outcome = self
            .read_owned(inode, state, range.clone(), &mut bytes)
            .and_then(|()| Guard::unlocked(state, || merge(&mut bytes)).map_err(Error::io));
        if let Some(owner) = state.owner_at(epoch) {
            (owner.is_committing, owner.is_draining) = (false, false);
            owner.merged = Moment::now();
        }
        inode.changed.notify_all();
        let is_current = state.lease_generation == lease_generation && inode.session.is_valid();
        is_current.then(|| outcome.map(|()| bytes)).transpose()
    }
}
