//! The write calls, and the choice of path for each write.
//!
//! An [`owner`] buffers a write in [`dirty`] chunks, which are [sent](send) in the background and published by a
//! commit. A [`shared`] file is written through, except in the [`ranges`] that a writer has leased. Meta chooses the
//! lease mode, and may change it between any two calls.

mod appenders;
mod appends;
mod behind;
mod copy_on_write;
mod direct_appends;
mod dirty;
mod durable_eof;
mod full_chains;
mod hedging;
mod holes;
mod long_writes;
mod merge;
pub mod outbox;
mod owner;
mod owner_state;
mod pending_appends;
mod placement;
mod proposal;
mod quota;
pub mod race;
mod range_leases;
mod ranges;
mod resources;
mod send;
mod shared;
mod stalls;
pub(crate) mod stores;
mod streams;
mod striping;
pub(crate) mod truncates;
mod window;
mod writers;
mod zero_copy;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

pub(crate) use appenders::Appenders;
use catena_types::{Buffer, CHUNK_BYTES, Lendable, MAX_FILE_BYTES};
use catena_wire::meta::{self, Unsynced, Want};
pub use hedging::{Exemption, Hedging};
pub use long_writes::LongWrite;
pub(crate) use long_writes::LongWrites;
pub(crate) use merge::WriteBacks;
pub use merge::{Merge, Rivals};
pub(crate) use owner::record_dropped_stores;
pub(crate) use owner_state::Owner;
pub(crate) use pending_appends::PendingAppends;
pub(crate) use range_leases::RangeLeases;
pub(crate) use resources::WriteResources;
use rustix::io::Errno;
pub use shared::in_parallel;
pub(crate) use streams::Streams;
pub(crate) use truncates::Truncates;
pub(crate) use writers::WriterReports;
pub use zero_copy::ZeroCopyBuffer;

use self::ranges::LeaseRequests;
use self::resources::{MAX_STEP_BYTES, MIN_BUDGET_BYTES};
use self::shared::Progress;
use self::zero_copy::Uncopied;
use crate::budget::Credit;
use crate::client::Core;
use crate::handle::table::OpenFile;
use crate::inode::{Guard, State};
use crate::piece::{CHUNK, indexes};
use crate::{Client, Error, Handle, Result, interrupt};

#[derive(Clone, Copy)]
enum Position<'caller> {
    At(u64),
    End,
    /// The end, for a caller that need not learn where that is.
    AnyEnd,
    FromKernel(KernelOffset<'caller>),
}

impl Position<'_> {
    fn offset(self) -> Option<u64> {
        match self {
            Self::At(offset) | Self::FromKernel(KernelOffset { offset, .. }) => Some(offset),
            Self::End | Self::AnyEnd => None,
        }
    }
}

/// The position that the kernel gave a write. For an append, the kernel passes the size that it last saw as the offset,
/// and does not always say that the write is an append.
#[derive(Clone, Copy)]
pub struct KernelOffset<'caller> {
    pub offset: u64,
    /// `None` if the write cannot be an append. Otherwise, the size of the file at which `offset` is right either way.
    pub expected_size: Option<u64>,
    /// Finds out whether the write is an append, which is slow. Not called if the answer is known or makes no
    /// difference, but may be called again after [`WriteKind::Unknown`].
    pub write_kind: &'caller dyn Fn() -> WriteKind,
}

/// Whether a write from the kernel belongs at its offset or at the end of the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteKind {
    /// An ordinary write, at its offset.
    Offset,
    /// An append, which goes to the file's true end whatever its offset.
    Append,
    /// Either of the two. The write goes to its offset if the file has the expected size, and otherwise fails with
    /// `EAGAIN`.
    Unknown,
}

/// Optional ways to make a buffered write return sooner.
#[derive(Clone, Copy, Default)]
pub struct WriteOptions<'caller> {
    /// Called before the bytes are copied: from then on the write cannot fail, and every other call sees it. The
    /// file is locked meanwhile, so this must be quick and must not call back. It is given [`Client::followed_size`].
    pub accepted: Option<&'caller dyn Fn(Option<u64>)>,
    /// Called if the write goes to the file's true end instead of the kernel's offset. If this client follows the file,
    /// `accepted` is then not called, because the kernel's size must be raised before the write returns.
    pub moved: Option<&'caller dyn Fn()>,
    /// Called after that with the record's end, if meta has told the file's followers of it. The file is locked meanwhile.
    pub announced: Option<&'caller dyn Fn(u64)>,
    /// Memory that the client may send from without copying. The write's bytes must lie within it.
    pub zero_copy: Option<&'caller ZeroCopyBuffer>,
    /// The caller will call [`Client::sync_own_writes`] before it tells anyone that the write has succeeded.
    pub ends_with_sync: bool,
}

/// What a write leaves unsynced when it returns.
pub(crate) fn unsynced_by(is_synchronous: bool, is_append: bool) -> Unsynced {
    match (is_synchronous, is_append) {
        (true, _) => Unsynced::Nothing,
        (false, true) => Unsynced::Appends,
        (false, false) => Unsynced::Writes,
    }
}

impl KernelOffset<'_> {
    /// Whether the offset is right both for an append and for an ordinary write. Only an owner knows the size for
    /// certain.
    fn is_certain(&self, state: &State) -> bool {
        self.expected_size.is_none_or(|size| state.owner.is_some() && size == state.attributes.size)
    }
}

impl Client {
    /// Writes all of `bytes`, or fails.
    pub fn write(&self, handle: Handle, offset: u64, bytes: &[u8]) -> Result<()> {
        self.change(
            handle,
            || false,
            |file| {
                let mut range = range_of(offset, bytes.len() as u64)?;
                let is_long = bytes.len() > MAX_STEP_BYTES && self.may_end_by(handle, range.end)?;
                let _long_write = is_long.then(|| self.begin_long_write(handle, None)).transpose()?;
                while !range.is_empty() {
                    let max_end = range.start + MAX_STEP_BYTES as u64;
                    let end = if range.end <= max_end { range.end } else { max_end / CHUNK * CHUNK };
                    let step = &bytes[(range.start - offset) as usize..(end - offset) as usize];
                    self.core
                        .write_copy(file, Position::At(range.start), step)
                        .inspect_err(|error| self.core.note_refusal(file, error, range.clone()))
                        .map_err(|error| error.after_change_if(range.start > offset))?;
                    range.start = end;
                }
                Ok(())
            },
        )
    }

    /// A write of over 16 MiB must be one that may be an append. It is stored whole or not at all.
    pub fn write_for_kernel(
        &self,
        handle: Handle,
        kernel_offset: KernelOffset,
        bytes: &[u8],
        mut write_options: WriteOptions,
    ) -> Result<()> {
        let position = match (bytes.len() > MAX_STEP_BYTES).then(kernel_offset.write_kind) {
            None | Some(WriteKind::Unknown) => Position::FromKernel(kernel_offset),
            Some(WriteKind::Append) => {
                write_options.moved.inspect(|moved| moved());
                Position::End
            }
            Some(WriteKind::Offset) => return Err(Errno::INVAL.into()),
        };
        let ends_with_sync = write_options.ends_with_sync;
        let is_plain_append = || !ends_with_sync && (kernel_offset.write_kind)() == WriteKind::Append;
        self.change(handle, is_plain_append, |file| {
            write_options.accepted.take_if(|_| file.options.sync || write_options.ends_with_sync);
            let end = kernel_offset.offset.saturating_add(bytes.len() as u64);
            let outcome = self.core.write(file, position, bytes, write_options);
            outcome
                .map(drop)
                .inspect_err(|error| self.core.note_refusal(file, error, kernel_offset.offset..end))
        })
    }

    /// Writes at the true end of the file, in one piece whoever else appends, and returns where that was.
    pub fn append(&self, handle: Handle, bytes: &[u8]) -> Result<u64> {
        self.change(
            handle,
            // A synchronous write vouches for the earlier ones.
            || self.is_buffered(handle),
            |file| match bytes.len() {
                0 => Ok(self.core.status(&file.inode)?.size),
                1..=MAX_STEP_BYTES => self.core.write_copy(file, Position::End, bytes),
                _ => self.core.write(file, Position::End, bytes, WriteOptions::default()),
            },
        )
    }

    /// Fails as an append through the handle would, if it has lost its file or an earlier write.
    pub fn check_may_append(&self, handle: Handle) -> Result<()> {
        let file = self.core.handles.writable(handle)?;
        let state = file.inode.state.lock();
        file.check_appends(&state).inspect_err(|_| file.record_report(&state))
    }

    fn change<T>(
        &self,
        handle: Handle,
        is_plain_append: impl FnOnce() -> bool,
        change: impl FnOnce(&OpenFile) -> Result<T>,
    ) -> Result<T> {
        let file = self.core.handles.writable(handle)?;
        self.core.check_running()?;
        let mut state = file.inode.state.lock();
        let earlier = file.check_writes(&state);
        let resumes_a_log = earlier.is_err();
        if let Err(error) = earlier
            && (file.check_appends(&state).is_err() || !Guard::unlocked(&mut state, is_plain_append))
        {
            file.record_report(&state);
            state.record_failed_write(&file);
            return Err(error);
        }
        self.core.check_no_lost_lock(&mut state, Some(handle))?;
        drop(state);
        file.may_have_written.store(true, Relaxed);
        let outcome = change(&file).map_err(Error::for_open_file);
        let value = outcome.inspect_err(|error| {
            // These refuse a write before it begins, so the handle stays usable.
            if !error.is_errno(Errno::AGAIN) && !error.is_errno(Errno::MSGSIZE) {
                file.record_write_error(error);
            }
            // The write may have been waiting when the loss was found.
            let mut state = file.inode.state.lock();
            state.record_failed_write(&file);
            if state.errors.latest().is_some_and(|latest| latest.errno() == error.errno()) {
                file.record_report(&state);
            }
        })?;
        file.forget_refusal();
        if file.options.sync && resumes_a_log {
            self.sync_resumed_append(&file).map_err(Error::after_partial_change)?;
        } else if file.options.sync {
            self.sync_own_writes(handle)?;
        }
        self.core.check_running().map(|()| value)
    }

    /// For a mount that buffers no writes. The program has asked for no sync, so the loss that it knows of is not reported again.
    fn sync_resumed_append(&self, file: &OpenFile) -> Result<()> {
        let state = &mut file.lock_in_valid_session()?;
        self.core.committing(&file.inode, state, Core::sync_and_tell_meta)?;
        file.check_appends(state)
    }
}

fn range_of(offset: u64, length: u64) -> Result<Range<u64>> {
    let end = offset.checked_add(length).filter(|&end| end <= MAX_FILE_BYTES).ok_or(Errno::FBIG)?;
    Ok(offset..end)
}

/// After this many recalls a write asks for ownership. A host that keeps reading pages recalls each shared lease before
/// the write has reached meta.
const MAX_RECALLS: u32 = 3;

/// One write, and what its attempts so far have learned or taken.
struct Write<'caller> {
    file: &'caller OpenFile,
    position: Position<'caller>,
    bytes: &'caller [u8],
    write_options: WriteOptions<'caller>,
    want: Want,
    credit: Option<Credit>,
    progress: Progress,
    /// `None` until the write has been attempted on a shared file.
    lease_requests: Option<LeaseRequests>,
    /// Meta has told the owner that this write must be durable when it returns.
    must_commit: bool,
    /// How many attempts under a shared lease meta has refused because that lease was recalled.
    recalls: u32,
    /// The write has given up an ownership with a dirty tail, so that meta would try the trim again.
    has_asked_for_trim: bool,
    /// It is an append through a handle that has reported a passing failure.
    resumes_a_log: bool,
    /// It is an append, whose answer has waited for the file's followers.
    is_announced: bool,
    /// Present if the write may replace bytes that were lost.
    rewrite: Option<crate::rewrites::Beginning>,
}

impl Write<'_> {
    fn is_synchronous(&self) -> bool {
        self.file.options.sync || self.write_options.ends_with_sync || self.must_commit
    }

    fn check_errors(&self, state: &State) -> Result<()> {
        match self.position {
            // Such a caller can open the file again. A library's last flush must not land in a successor's file.
            Position::End if self.resumes_a_log && state.lapses.is_superseded(self.file.handle) => {
                self.file.check_writes(state)
            }
            _ if self.resumes_a_log => self.file.check_appends(state),
            Position::At(_) => self.file.check_overwrites(state),
            _ => self.file.check_writes(state),
        }
    }

    /// Only an owner knows the size, so for any other client this is a guess.
    fn is_append(&self, state: &State) -> bool {
        let is_at_end = |offset| offset == state.attributes.size || state.owner.is_none();
        self.position.offset().is_none_or(is_at_end) && self.file.is_appender()
    }

    fn unsynced(&self, state: &State) -> Unsynced {
        unsynced_by(self.is_synchronous(), self.is_append(state))
    }

    /// Moves past the first `length` bytes, which have been written. Returns the offset if they were the last.
    fn advance(&mut self, offset: u64, length: usize) -> Option<u64> {
        (self.position, self.bytes) = (Position::At(offset + length as u64), &self.bytes[length..]);
        self.bytes.is_empty().then_some(offset)
    }
}

impl Core {
    /// For bytes in a program's own memory, which must not be touched while the file is locked. They may be in a mapping
    /// of this very file, and the page fault then waits for a recall that needs the lock.
    fn write_copy(self: &Arc<Self>, file: &OpenFile, position: Position, bytes: &[u8]) -> Result<u64> {
        let memory_bytes = Buffer::allocated_for(bytes.len());
        let copy = ZeroCopyBuffer { bytes: Buffer::copy_of(bytes).freeze_lendable(), memory_bytes };
        self.write(file, position, &copy.bytes, WriteOptions { zero_copy: Some(&copy), ..Default::default() })
    }

    /// Returns the offset written at, if the position is [`Position::End`].
    fn write(
        self: &Arc<Self>,
        file: &OpenFile,
        position: Position,
        bytes: &[u8],
        write_options: WriteOptions,
    ) -> Result<u64> {
        let state = &mut file.inode.state.lock();
        file.inode.await_write_backs(state)?;
        if state.writer_reports.is_closed() {
            file.inode.become_writer(state)?;
        }
        let resumes_a_log = file.check_writes(state).is_err()
            && match position {
                Position::FromKernel(it) => Guard::unlocked(state, it.write_kind) == WriteKind::Append,
                _ => position.offset().is_none(),
            };
        let progress = Progress::default();
        let mut write = Write {
            file,
            position,
            bytes,
            write_options,
            want: ranges::want_for(position.offset(), bytes.len(), state.attributes.allocated_bytes),
            credit: None,
            progress,
            lease_requests: None,
            must_commit: false,
            recalls: 0,
            has_asked_for_trim: false,
            resumes_a_log,
            is_announced: false,
            rewrite: None,
        };
        let outcome = match self.attempt_until_written(state, &mut write) {
            // Some chunks have changed, and the others were waiting for another lease.
            Err(error) if error.is_errno(Errno::INTR) && write.progress.has_begun() => {
                interrupt::shielded(|| self.attempt_until_written(state, &mut write))
            }
            outcome => outcome,
        };
        let has_begun = write.bytes.len() < bytes.len() || write.progress.has_begun();
        if state.mode.epoch().is_none() {
            state.following.record_unleased_write();
        }
        if outcome.is_err() && has_begun {
            self.announce_size_soon(&file.inode, state);
        }
        if let (Err(error), Some(start)) = (&outcome, position.offset())
            && has_begun
            && error.is_lack_of_room()
        {
            Guard::unlocked(state, || {
                self.note_refusal(file, error, start..start.saturating_add(bytes.len() as u64))
            });
            return Err(Error::io(
                "there is no room for the rest of a write, of which a part has been stored",
            ));
        }
        let offset = outcome.map_err(|error| error.after_change_if(has_begun))?;
        let start = write.position.offset().and(position.offset()).unwrap_or(offset);
        let written = start..start.saturating_add(bytes.len() as u64);
        // An append may not know its offset.
        if let Some(began) = write.rewrite.filter(|_| write.position.offset().is_some()) {
            state.record_rewrite(began, written.clone());
        }
        let makes_good =
            state.span_to_report(file).is_some_and(|span| span.0 < written.end && start < span.1);
        if write.must_commit || makes_good {
            self.committing(&file.inode, state, Self::sync).map_err(Error::after_partial_change)?;
            write.check_errors(state)?;
        }
        if makes_good {
            self.report_made_good(&file.inode, state, written);
        }
        let end = write.position.offset().map(|offset| offset + write.bytes.len() as u64);
        let size = state.attributes.size;
        state.long_writes.record_step(end, size);
        if !write.is_announced {
            self.announce_size(&file.inode, state, end);
        }
        Ok(offset)
    }

    /// The lease may change during any wait, so an attempt that has waited returns `None`, and the next attempt checks
    /// the lease again.
    fn attempt_until_written(self: &Arc<Self>, state: &mut Guard<'_>, write: &mut Write) -> Result<u64> {
        let (file, length) = (write.file, write.bytes.len());
        loop {
            if write.position.offset().is_none() {
                self.become_appender(file, state)?;
            }
            if write.bytes.len() > MAX_STEP_BYTES {
                if let Position::FromKernel(kernel_offset) = write.position {
                    self.check_size(state, write, kernel_offset)?;
                }
                let (only_at, zero_copy) = (write.position.offset(), write.write_options.zero_copy);
                return self.append_whole(file, state, write.bytes, only_at, zero_copy);
            }
            let unsynced = write.unsynced(state);
            self.lease_to_buffer(&file.inode, state, write.want, unsynced)?;
            write.check_errors(state)?;
            if write.bytes.len() == length && !write.progress.has_begun() {
                write.rewrite = state.begin_rewrite();
            }
            if crate::lost_locks::check_caller_unlocking(state)? {
                continue;
            }
            // The program could otherwise rename the file before meta has heard of this write.
            write.write_options.accepted.take_if(|_| state.span_to_report(file).is_some());
            let position = write.position;
            let may_only_append = state.lapses.may_only_append(file.handle);
            let is_uncertain = matches!(position, Position::FromKernel(offset) if may_only_append || !offset.is_certain(state));
            if let Some(offset) = position.offset().filter(|_| !is_uncertain) {
                state.frozen.check_not_lost(&(offset..offset.saturating_add(write.bytes.len() as u64)))?;
                if !self.check_step(&file.inode, state, offset)? {
                    continue;
                }
            }
            let offset = match position {
                Position::FromKernel(kernel_offset) if is_uncertain => {
                    write.position = match Guard::unlocked(state, kernel_offset.write_kind) {
                        WriteKind::Offset => Position::At(kernel_offset.offset),
                        WriteKind::Append => {
                            write.write_options.moved.inspect(|moved| moved());
                            Position::AnyEnd
                        }
                        WriteKind::Unknown if may_only_append => return Err(meta::Error::Revoked.into()),
                        WriteKind::Unknown => {
                            self.check_size(state, write, kernel_offset)?;
                            position
                        }
                    };
                    None
                }
                _ if state.owner.is_some() => self.attempt_as_owner(state, write)?,
                _ => self.attempt_as_sharer(state, write)?,
            };
            if let Some(offset) = offset {
                return Ok(offset);
            }
        }
    }

    /// Fails with `EAGAIN` unless the file has the expected size. Only an owner may conclude that it has, or another host
    /// could change it before the write.
    fn check_size(
        &self,
        state: &mut Guard<'_>,
        write: &mut Write,
        kernel_offset: KernelOffset,
    ) -> Result<()> {
        let size = Guard::unlocked(state, || self.status(&write.file.inode))?.size;
        write.want = Want::Own;
        if kernel_offset.expected_size == Some(size) { Ok(()) } else { Err(Errno::AGAIN.into()) }
    }

    fn attempt_as_sharer(self: &Arc<Self>, state: &mut Guard<'_>, write: &mut Write) -> Result<Option<u64>> {
        let (inode, bytes) = (&write.file.inode, write.bytes);
        let outcome = match write.position.offset() {
            Some(offset) => self.attempt_shared(state, write, offset),
            None if state.pending_appends.keeps_lost_records() => {
                interrupt::wait(&inode.changed, state).map(|()| None)
            }
            None => {
                // An append that returns early has no offset, so nobody could tell which refused bytes it makes good.
                let may_return_early = matches!(write.position, Position::AnyEnd)
                    && !write.is_synchronous()
                    && state.span_to_report(write.file).is_none();
                self.append_shared(inode, state, bytes, may_return_early).and_then(|appended| {
                    write.is_announced = appended.is_announced;
                    let announced = write.write_options.announced.filter(|_| appended.is_announced);
                    announced.inspect(|announced| announced(appended.offset + bytes.len() as u64));
                    state.try_save().map(|()| Some(appended.offset))
                })
            }
        };
        match outcome {
            Err(error) if error.is(meta::Error::NeedsOwnership) => write.want = Want::Own,
            Err(error) if error.is(meta::Error::Recalled) => {
                write.recalls += 1;
                if write.recalls == MAX_RECALLS {
                    write.want = Want::Own;
                }
                self.leave_sharing(inode, state)?
            }
            outcome => return outcome,
        }
        Ok(None)
    }

    fn attempt_as_owner(self: &Arc<Self>, state: &mut Guard<'_>, write: &mut Write) -> Result<Option<u64>> {
        let inode = &write.file.inode;
        if state.owner.as_ref().is_some_and(|owner| owner.is_draining) {
            interrupt::wait(&inode.changed, state)?;
            return Ok(None);
        }
        // Nothing may land after an append that was lost.
        if !state.pending_appends.is_empty() {
            self.await_appends(inode, state)?;
            return Ok(None);
        }
        let offset = write.position.offset().unwrap_or(state.attributes.size);
        let range = range_of(offset, write.bytes.len() as u64)?;
        if state.would_expose_dirty_tail(range.end) {
            // A trim makes its chunk win a later merge, so a write that will be refused must not cause one.
            state.check_layout_has_room(&range)?;
            return match state.missing_quota(&range) {
                Some(missing) => self.ask_for_quota(inode, state, missing).map(|()| None),
                None => self.ask_for_trim(inode, state, &mut write.has_asked_for_trim).map(|()| None),
            };
        }
        let (unsynced, is_append) = (write.unsynced(state), write.is_append(state));
        if !state.may_buffer(unsynced, range.end) {
            write.must_commit = owner::resume_writing(inode, state, unsynced, range.end)?;
            return Ok(None);
        }
        state.check_layout_has_room(&range)?;
        if let Some(missing) = state.missing_quota(&range) {
            return self.ask_for_quota(inode, state, missing).map(|()| None);
        }
        let crosses = state.crossed_chunk(&range).is_some();
        let uncopied = write
            .write_options
            .zero_copy
            .filter(|_| !crosses)
            .and_then(|zero_copy| zero_copy.uncopied(state, &range));
        let surplus_bytes =
            if crosses { CHUNK as usize } else { uncopied.as_ref().map_or(0, Uncopied::surplus_bytes) };
        let Some(mut credit) =
            self.credit_for(write.file, state, &mut write.credit, &range, surplus_bytes)?
        else {
            return Ok(None);
        };
        // The position was chosen for this size, and another thread may write while the chunk is being copied.
        let size = state.attributes.size;
        if crosses
            && !(self.prepare_to_cross_eof(inode, state, &range, &mut credit)?
                && state.attributes.size == size
                && state.may_buffer(unsynced, range.end))
        {
            return Ok(None);
        }
        // The write cannot be refused any more, so the mount may reply to the kernel while the bytes are being buffered.
        state.mark_unsynced_as(unsynced_by(false, is_append), range.start)?;
        state.owner.iter_mut().for_each(|owner| owner.last_write_bytes = range.end - range.start);
        let must_raise = write.position.offset().is_none() && state.following.handles > 0;
        let may_return = !write.must_commit && !must_raise && !state.must_announce(range.end);
        write
            .write_options
            .accepted
            .filter(|_| may_return)
            .inspect(|accepted| accepted(state.followed_size()));
        let zero_copy_chunks = uncopied.map(|uncopied| (uncopied.charge(&mut credit), uncopied.indexes));
        for piece in write.progress.remaining(range) {
            let bytes = &write.bytes[piece.in_buffer(offset)];
            match &zero_copy_chunks {
                Some((memory, indexes)) if indexes.contains(&piece.index) => {
                    self.send_uncopied(inode, state, piece, memory.slice_ref(bytes));
                }
                _ => self.buffer(inode, state, piece, bytes, &mut credit),
            }
        }
        Ok(Some(offset))
    }

    /// Keeps write-behind to its minimum for as long as the returned credit is held. The budget is taken a chunk at a
    /// time, in turn with the writers, so that no write waits for the whole backlog.
    pub fn withhold_write_budget(self: &Arc<Self>) -> Result<Vec<Credit>> {
        let budget = &self.writes.write_budget;
        let chunks = (budget.limit_bytes() - MIN_BUDGET_BYTES) / CHUNK as usize;
        (0..chunks).map(|_| budget.take(CHUNK as usize, || self.make_room())).collect()
    }

    /// Takes the memory to buffer `range` in. Returns `None` if it had to wait, and leaves any credit that it got in
    /// `reserved`, for the next attempt.
    fn credit_for(
        self: &Arc<Self>,
        file: &OpenFile,
        state: &mut Guard<'_>,
        reserved: &mut Option<Credit>,
        range: &Range<u64>,
        surplus_bytes: usize,
    ) -> Result<Option<Credit>> {
        let needed = indexes(range).count() * CHUNK_BYTES as usize + surplus_bytes;
        let enough = reserved.take().filter(|credit| credit.bytes() >= needed);
        if self.writes.write_budget.is_short_of(needed) && self.touches_stalled_chain(state, range) {
            drop(enough);
            interrupt::wait(&file.inode.changed, state)?;
            return Ok(None);
        }
        let credit = enough.or_else(|| self.writes.write_budget.try_take(needed)).or_else(|| {
            is_small_write(state, range).then(|| self.writes.small_write_budget.try_take(needed)).flatten()
        });
        if credit.is_none() {
            let take = || self.writes.write_budget.take(needed, || self.make_room());
            *reserved = Some(Guard::unlocked(state, take)?);
        }
        Ok(credit)
    }
}

/// Whether the file will still have little buffered after this write. A checkpoint that is written in small pieces
/// soon has more.
fn is_small_write(state: &mut State, range: &Range<u64>) -> bool {
    let behind = state.write_behind();
    let buffers = behind.iter().flat_map(|behind| behind.outbox.buffers.values());
    let buffered = buffers.map(|buffer| {
        buffer.dirty.as_ref().map_or(0, |it| it.memory_bytes())
            + buffer.sending.as_ref().map_or(0, |it| it.memory_bytes())
    });
    buffered.sum::<usize>() + (range.end - range.start) as usize <= send::SMALL_WRITE_BYTES
}
