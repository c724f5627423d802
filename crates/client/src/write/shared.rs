//! Write-through to a file that other hosts are using too. The bytes are on their chains before the call returns, and
//! meta has the file's new times and size. [Appends](super::appends) and
//! [long writes into holes](super::ranges) take other paths.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;

use catena_chunk_client::Deadline;
use catena_os::thread;
use catena_types::{Buffer, Epoch, FilePart, Lendable, Moment, Patch, Payload, Refusal};
use catena_wire::meta::{self, AfterCommit, LeaseMode, Operation, Release, Reply};

use crate::chunk_io::StoredChunk;
use crate::client::Core;
use crate::inode::{Guard, Inode, State};
use crate::lost_locks::{self, SharedChange};
use crate::piece::{CHUNK, Piece, indexes, pieces, touches_hole};
use crate::{Error, Result, interrupt};

/// The chunks that a call has changed already. If the call is redone under another lease, changing them
/// again could undo what someone else wrote in between.
#[derive(Default)]
pub(super) struct Progress(Vec<u64>);

impl Progress {
    pub fn has_begun(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn remaining(&self, range: Range<u64>) -> impl Iterator<Item = Piece> {
        pieces(range).filter(|piece| !self.0.contains(&piece.index))
    }
}

impl Core {
    /// `Recalled` and `NeedsOwnership` ask for the call to be redone under another lease.
    pub(super) fn write_shared(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        offset: u64,
        bytes: &[u8],
        progress: &mut Progress,
    ) -> Result<()> {
        let mode = state.mode;
        fencing_failure(inode, state, |state, epoch| {
            let range = offset..offset + bytes.len() as u64;
            let extends = reserve(inode, state, epoch, &range, self.is_room_short())?;
            self.write_through(inode, state, (epoch, extends), offset, bytes, progress)
        })?;
        if state.mode != mode {
            // The lease was lost after the bytes had landed. Other hosts may have cached the times since, so `FinishWrite`
            // has left them. This call recalls those leases, which it could not do while the write pinned the mode.
            let changes = meta::AttributeChanges { modified: Some(meta::SetTime::Now), ..Default::default() };
            interrupt::shielded(|| self.change_at_meta(inode, state, changes, |_| Ok(())))
                .map_err(Error::after_partial_change)?;
        }
        Ok(())
    }

    fn write_through(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        (epoch, extends): (Epoch, bool),
        offset: u64,
        bytes: &[u8],
        progress: &mut Progress,
    ) -> Result<()> {
        let range = offset..offset + bytes.len() as u64;
        let work = progress.remaining(range.clone()).map(|piece| Some((piece, state.locate(piece.index)?)));
        let work: Vec<_> = work.collect::<Option<_>>().ok_or_else(Error::unexpected_reply)?;
        let change = SharedChange::current();
        let write_all = || {
            in_parallel(&work, |&(piece, chunk)| {
                let chunk = if extends { chunk } else { self.including(piece, chunk) };
                change.join(|| self.write_piece(inode, epoch, piece, chunk, &bytes[piece.in_buffer(offset)]))
            })
        };
        // Any chunk that has been sent may land, so an interrupt could leave a gap between two that have.
        let outcomes = Guard::unlocked(state, || match work.len() {
            ..=1 if !progress.has_begun() => write_all(),
            _ if progress.has_begun() => interrupt::shielded(write_all),
            _ => match self.await_chains(inode, epoch, &work) {
                Ok(()) => interrupt::shielded(write_all),
                Err(error) => vec![Err(error)],
            },
        });
        if !extends {
            progress.0.extend(
                work.iter()
                    .zip(&outcomes)
                    .filter(|(_, outcome)| outcome.is_ok())
                    .map(|(work, _)| work.0.index),
            );
        }
        // A fenced chain rejects this lease's writes for good. After any other error the write may still land.
        let errors = Vec::from_iter(outcomes.into_iter().filter_map(Result::err));
        // `ENOSPC` would say that nothing has changed. An owner can move the other chunks off their full chains.
        let must_move = progress.has_begun() && errors.iter().all(|it| it.is_refusal(&Refusal::NoSpace));
        if let Some(error) = errors.into_iter().min_by_key(|error| error.is_refusal(&Refusal::Fenced)) {
            let is_fenced = error.is_refusal(&Refusal::Fenced);
            // The fence may be there because this host was silent. Only a rejoin that still claims the lease finds that
            // out, and the write must then fail instead of being redone over another host's.
            let rejoined = match is_fenced && !inode.session.is_valid() {
                true => Guard::unlocked(state, || inode.session.wait_until_valid()),
                false => Ok(()),
            };
            if !is_fenced || extends {
                self.abandon_sharing(inode, state);
            }
            rejoined.map_err(Error::after_partial_change)?;
            return Err(match error {
                _ if is_fenced => meta::Error::Recalled.into(),
                _ if must_move => meta::Error::NeedsOwnership.into(),
                error => error.after_partial_change(),
            });
        }
        let wrote = Operation::FinishWrite { inode: inode.id, reserved: extends.then(|| range.clone()) };
        Guard::unlocked(state, || interrupt::shielded(|| inode.session.call(wrote)))?;
        if state.mode == LeaseMode::SharedWrite(epoch) {
            state.attributes.size = state.attributes.size.max(range.end);
        }
        Ok(())
    }

    /// Waits until every chunk can be sent, or the lease is lost. So a write that begins during an outage can be interrupted.
    fn await_chains(&self, inode: &Inode, epoch: Epoch, work: &[(Piece, StoredChunk)]) -> Result<()> {
        let is_lost = || inode.state.lock().mode.epoch() != Some(epoch);
        let await_all = |deadline: Deadline<'_>| {
            work.iter()
                .try_for_each(|(_, chunk)| self.io.chunks.await_copies(chunk.chain, inode.id, deadline))
        };
        self.io
            .interruptibly_unless(&is_lost, await_all)
            .or_else(|error| is_lost().then_some(()).ok_or(error))
    }

    /// For a piece within the file, which may have grown over it since the grant, perhaps with a gap. The chain must count
    /// the write as a change in place. It cannot then check that the chunk has its older bytes, so that is done here.
    fn including(&self, piece: Piece, mut chunk: StoredChunk) -> StoredChunk {
        let FilePart { length, is_dense, .. } = chunk.part;
        let last_byte =
            length.checked_sub(1).filter(|_| is_dense).map(|offset| Piece { offset, length: 1, ..piece });
        if piece.offset >= length
            && last_byte.is_none_or(|it| self.io.fetch_as_writer(it, Some(chunk), &mut [0]).is_ok())
        {
            chunk.part = FilePart { length: piece.in_chunk().end, ..FilePart::default() };
        }
        chunk
    }

    fn write_piece(
        &self,
        inode: &Inode,
        epoch: Epoch,
        piece: Piece,
        chunk: StoredChunk,
        bytes: &[u8],
    ) -> Result<()> {
        let payload = Payload::checksummed(piece.offset, Buffer::copy_of(bytes).freeze_lendable());
        let patch = Patch::overwrite(piece.offset, piece.length);
        self.patch_under_lease(inode, epoch, chunk, patch, &payload)
    }

    /// Makes no further attempt once the lease of this epoch is lost, because the chain may have lost its fence since.
    /// Nor once the caller has lost a lock, which ends no lease in another volume. The file must be unlocked.
    pub(super) fn patch_under_lease(
        &self,
        inode: &Inode,
        epoch: Epoch,
        chunk: StoredChunk,
        patch: Patch,
        payload: &Payload,
    ) -> Result<()> {
        let is_lost = Cell::new(false);
        // In this order: a rejoin ends a lost mode before it makes the session valid.
        let was_leased_at = |moment| {
            let has_locks = lost_locks::check_caller().is_ok();
            let was_valid = inode.session.was_valid_at(moment);
            is_lost.set(!has_locks || inode.state.lock().mode.epoch() != Some(epoch));
            was_valid && !is_lost.get()
        };
        let outcome = self.io.interruptibly_unless(&|| is_lost.get(), |deadline| {
            self.io.patch(chunk, epoch, patch, payload, deadline.under_lease(&was_leased_at))
        });
        outcome.map_err(|error| if is_lost.get() { meta::Error::Revoked.into() } else { error })
    }

    /// Gives up a shared lease that meta or a chain no longer honours.
    pub(crate) fn leave_sharing(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut Guard<'_>) -> Result<()> {
        if state.is_shared() && !state.is_giving_up_mode {
            let release = self.give_up_mode(inode, state, AfterCommit::Release)?;
            Guard::unlocked(state, || inode.session.release(&[release]));
        }
        Ok(())
    }

    /// For a shared mode under which a write has failed, and may still land. Other calls may be waiting for that write's
    /// reservation or range lease, so the mode is given up at once, in the background.
    pub(super) fn abandon_sharing(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut State) {
        if std::mem::replace(&mut state.shared.in_doubt, true) {
            return;
        }
        let (core, inode) = (self.clone(), inode.clone());
        self.recalls.run(move || {
            let mut state = inode.state.lock();
            if state.shared.in_doubt {
                _ = core.leave_sharing(&inode, &mut state);
            }
        });
    }
}

/// Keeps the shared mode from being given up while `work` runs.
pub(super) fn pinning_mode<T>(
    inode: &Inode,
    state: &mut Guard<'_>,
    work: impl FnOnce(&mut Guard<'_>, Epoch) -> T,
) -> T {
    let epoch = state.mode.epoch().expect("the caller has a lease to write");
    state.shared_writers += 1;
    let outcome = work(state, epoch);
    state.shared_writers -= 1;
    state.shared.last_used = Moment::now();
    inode.changed.notify_all();
    outcome
}

/// As [`pinning_mode`], for a write. If it fails and may still land, this returns only once it cannot overtake a later
/// call. The caller's locks, on this file or any other, may pass on as soon as it has returned.
fn fencing_failure<T>(
    inode: &Inode,
    state: &mut Guard<'_>,
    write: impl FnOnce(&mut Guard<'_>, Epoch) -> Result<T>,
) -> Result<T> {
    let outcome = pinning_mode(inode, state, write);
    if state.shared.in_doubt && outcome.as_ref().is_err_and(|error| !error.is(meta::Error::Recalled)) {
        // Meta answers for the other hosts. This one begins no call under a mode that it is giving up.
        let is_in_use =
            |state: &State| state.is_shared() && state.shared.in_doubt && !state.is_giving_up_mode;
        let _ = interrupt::shielded(|| inode.wait_while(state, is_in_use));
        let releases = vec![Release { abandon: true, ..state.release(inode.id) }];
        let call = || inode.session.call_releasing(releases, Operation::AwaitFence { inode: inode.id });
        // This fails only if the client has stopped, or if meta is older. The mode's release then has the file fenced.
        let _ = Guard::unlocked(state, || interrupt::shielded(call));
    }
    outcome
}

/// Ensures that every chunk in `range` exists, and contains every append that has returned. Returns whether the write
/// grows the file. With `needs_room` it asks meta even if the chunks exist, since they may be nearly empty.
fn reserve(
    inode: &Inode,
    state: &mut Guard<'_>,
    epoch: Epoch,
    range: &Range<u64>,
    needs_room: bool,
) -> Result<bool> {
    // Only an owner can put a copy in the place of a frozen chunk.
    if indexes(range).filter_map(|index| state.locate(index)).any(StoredChunk::is_frozen) {
        return Err(meta::Error::NeedsOwnership.into());
    }
    let (size, chunks_end) = (state.attributes.size, range.end.next_multiple_of(CHUNK));
    let is_admitted = chunks_end <= size || state.shared.overwritable == Some((epoch, chunks_end));
    let is_first = state.shared.reserved_in != Some(epoch);
    let must_reserve = (is_first || state.shared.must_reserve || needs_room) && !range.is_empty();
    if is_admitted && !must_reserve && range.end <= size && !touches_hole(&state.layout, range) {
        return Ok(false);
    }
    let floor = inode.session.floor();
    let operation = Operation::Reserve { inode: inode.id, epoch, bytes: range.clone() };
    state.shared.reserving_writers += 1;
    let answer = Guard::unlocked(state, || inode.session.call(operation));
    if state.mode != LeaseMode::SharedWrite(epoch) {
        // The next attempt finds the error, if the loss of the lease has left one.
        return answer.and(Err(meta::Error::Recalled.into()));
    }
    state.shared.reserving_writers = state.shared.reserving_writers.saturating_sub(1);
    let Reply::Reserved(reserved) = answer? else { return Err(Error::unexpected_reply()) };
    // The session may have expired again since meta answered.
    state.shared.must_reserve &= floor != inode.session.floor();
    state.shared.reserved_in = Some(epoch);
    state.layout.overlay(&reserved.bound);
    state.attributes.size = state.attributes.size.max(reserved.size);
    if !reserved.extends && chunks_end > state.attributes.size {
        state.shared.overwritable = Some((epoch, chunks_end));
    }
    Ok(reserved.extends)
}

/// Runs `work` on all items at once. The last item, which is usually the only one, runs on this thread. So does an
/// item for which no thread can be started.
pub fn in_parallel<T: Sync, R: Send>(items: &[T], work: impl Fn(&T) -> R + Sync) -> Vec<R> {
    let Some((last, others)) = items.split_last() else { return Vec::new() };
    thread::scope(|scope| {
        let work = &work;
        let start = |item| {
            let interrupt = interrupt::current();
            catena_wire::without_signals(|| {
                thread::Builder::new().spawn_scoped(scope, move || interrupt.guard(|| work(item)))
            })
            .map_err(|_| item)
        };
        let threads: Vec<_> = others.iter().map(start).collect();
        let last = work(last);
        threads
            .into_iter()
            .map(|thread| {
                thread.map_or_else(work, |thread| thread.join().expect("a panic stops the process"))
            })
            .chain([last])
            .collect()
    })
}
