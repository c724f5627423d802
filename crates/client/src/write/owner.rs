//! A file that this client owns: its buffered writes, and the commits that publish them.
//!
//! - A chunk's contents are what its chain has, then what is being sent, then what is dirty. The
//!   `Outbox` decides when each send may begin.
//! - A commit is sealed while new writes are held back and everything has been sent. So its size never falls inside one
//!   call's bytes, and never covers a byte that is not on its chain.
//! - Once a send has failed nothing more is committed. The file goes back to its last commit, and every
//!   handle that is open reports the failure, so a missing chunk never passes for a hole.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use catena_types::{Epoch, Moment, Refusal};
use catena_wire::meta::{
    self, AfterCommit, Commit, LeaseMode, Operation, Reply, Serial, SetTime, Timestamp, Unsynced, Want,
};

use super::dirty::Dirty;
use super::outbox::ChunkBuffer;
use super::owner_state::Owner;
use crate::budget::Credit;
use crate::client::Core;
use crate::inode::{Guard, Inode, State};
use crate::piece::{CHUNK, Piece, indexes, pieces};
use crate::{Error, Result, interrupt};

impl State {
    pub(super) fn owner_at(&mut self, epoch: Epoch) -> Option<&mut Owner> {
        self.owner.as_deref_mut().filter(|owner| owner.epoch == epoch)
    }

    /// Whether this client owns the file, and meta knows that it may have such writes, up to `end`.
    pub(super) fn may_buffer(&self, unsynced: Unsynced, end: u64) -> bool {
        let may_reach =
            |owner: &Owner| owner.may_grow || unsynced == Unsynced::Nothing || self.is_overwrite(end);
        self.owner.as_ref().is_some_and(|owner| owner.may_buffer >= unsynced && may_reach(owner))
    }

    /// Whether a write that ends there lies within the size of the owner's last commit.
    fn is_overwrite(&self, end: u64) -> bool {
        end <= self.attributes.size && self.owner.as_ref().is_some_and(|owner| !owner.has_longer_file)
    }

    /// Whether this owner must not give the file `size` bytes, because that would bring back truncated ones.
    pub(super) fn would_expose_dirty_tail(&self, size: u64) -> bool {
        size > self.attributes.size && self.owner.as_ref().is_some_and(|owner| owner.has_dirty_tail)
    }

    /// Where this owner's dirty tail begins in a chunk. The file cannot grow, so that holds for as long as the ownership.
    pub(super) fn dirty_tail_in(&self, index: u64) -> Option<u32> {
        let (size, owner) = (self.attributes.size, self.owner.as_ref()?);
        (owner.has_dirty_tail && size / CHUNK == index).then_some((size % CHUNK) as u32)
    }

    /// `cp --sparse` and `tar` take a file with no blocks for one hole, so buffered chunks must count.
    fn record_allocated(&mut self, new_chunks: u64) {
        let Some(owner) = &mut self.owner else { return };
        owner.chunks += new_chunks;
        owner.has_grown |= new_chunks > 0;
        self.attributes.allocated_bytes = owner.chunks.saturating_mul(CHUNK).min(self.attributes.size);
    }

    /// For an owner that makes the file at least this long, and writes nothing.
    pub(super) fn record_grown(&mut self, size: u64) {
        self.record_written(size..size);
        // The last chunk counts up to the size.
        self.record_allocated(0);
    }

    /// For an owner that has changed these bytes. An empty range only makes the file at least that long.
    pub(super) fn record_written(&mut self, Range { start, end }: Range<u64>) {
        let now = Timestamp::now();
        let attributes = &mut self.attributes;
        if start > attributes.size {
            attributes.gaps_end = start;
        }
        let (grows, overwrites) = (end > attributes.size, start < attributes.size);
        attributes.size = attributes.size.max(end);
        (attributes.modified, attributes.changed) = (now, attributes.changed.max(now));
        if grows && overwrites {
            self.following.rewritten_size = end;
        }
        if let Some(owner) = &mut self.owner {
            owner.unsynced_since.get_or_insert_with(Moment::now);
            owner.changes += 1;
            owner.has_grown |= grows;
            owner.has_longer_file |= grows;
            owner.has_overwritten |= overwrites;
            owner.emptied.unbind(indexes(&(start..end)));
        }
    }
}

impl Core {
    pub(super) fn buffer(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut State,
        piece: Piece,
        bytes: &[u8],
        credit: &mut Credit,
    ) {
        let is_streaming = piece.index > 0 && piece.offset == 0 && piece.start() == state.attributes.size;
        let is_hole = state.layout.place(piece.index).is_none();
        let (copied_bytes, overwritten_bytes) =
            (state.bytes_to_copy(piece.index), state.bytes_to_overwrite(piece));
        if let Some(owner) = &mut state.owner {
            owner.copied_bytes += copied_bytes;
            owner.overwritten_bytes += overwritten_bytes;
        }
        state.record_written(piece.start()..piece.start() + u64::from(piece.length));
        let buffer = state.owner.as_ref().expect("only an owner buffers").outbox.buffers.get(&piece.index);
        state.record_allocated(u64::from(is_hole && !buffer.is_some_and(ChunkBuffer::has_writes)));
        self.add_dirty(inode, state, (piece, bytes), is_streaming, credit);
    }

    /// For the whole of a chunk that is a hole, and has nothing in progress.
    pub(super) fn send_uncopied(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut State,
        piece: Piece,
        bytes: Bytes,
    ) {
        state.record_written(piece.start()..piece.start() + CHUNK);
        state.record_allocated(1);
        self.send_whole(inode, state, piece.index, bytes);
    }

    pub fn read_owned(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        range: Range<u64>,
        into: &mut [u8],
    ) -> Result<()> {
        let Some(epoch) = state.mode.epoch() else { return Ok(()) };
        let punches = |state: &mut State| state.owner_at(epoch).map(|owner| owner.punches);
        for piece in pieces(range.clone()) {
            // If a hole is punched during the read, the buffered bytes and the chunk's may be from different sides of
            // the punch, so read again.
            let mut before = None;
            while std::mem::replace(&mut before, punches(state)) != before {
                self.read_owned_piece(inode, state, epoch, piece, &mut into[piece.in_buffer(range.start)])?;
            }
        }
        Ok(())
    }

    /// Reads nothing once the ownership has ended, which the caller sees from the lease generation.
    fn read_owned_piece(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        epoch: Epoch,
        piece: Piece,
        into: &mut [u8],
    ) -> Result<()> {
        let sending = loop {
            let Some(owner) = state.owner_at(epoch) else { return Ok(()) };
            let buffer = owner.outbox.buffers.entry(piece.index).or_default();
            if buffer.views().any(|view| view.covers(&piece.in_chunk())) {
                buffer.views().for_each(|view| view.overlay(piece.offset, into));
                return Ok(());
            }
            // New readers wait for a send that is due, or a stream of readers could delay it for ever.
            if !buffer.is_due {
                buffer.readers += 1;
                break buffer.sending.clone();
            }
            interrupt::wait(&inode.changed, state)?;
        };
        let mut chunk = state.locate(piece.index);
        let outcome = loop {
            let outcome = Guard::unlocked(state, || self.io.fetch_as_writer(piece, chunk, into));
            // A commit may have replaced the chunk with a copy meanwhile, after which meta may delete the chunk.
            match state.locate(piece.index).filter(|_| state.mode.epoch() == Some(epoch)) {
                Some(copy) if outcome.is_err() && Some(copy) != chunk => chunk = Some(copy),
                _ => break outcome.map(drop),
            }
        };
        if let Some(buffer) =
            state.owner_at(epoch).and_then(|owner| owner.outbox.buffers.get_mut(&piece.index))
        {
            // The send may have ended meanwhile, after the chain was read.
            let views =
                sending.iter().map(|outgoing| outgoing.view()).chain(buffer.dirty.iter().map(Dirty::view));
            views.for_each(|view| view.overlay(piece.offset, into));
            buffer.readers -= 1;
            self.advance(inode, state, piece.index);
        }
        outcome
    }

    /// Runs `work` with everything sent, and with writes and commits held back. `None` if the ownership
    /// ended first.
    pub(super) fn with_drained<T>(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        work: impl FnOnce(&mut Guard<'_>) -> T,
    ) -> Result<Option<T>> {
        self.while_draining(inode, state, |_| (), |state, ()| work(state))
    }

    /// As [`Self::with_drained`], but `meanwhile` runs as soon as the sends have begun.
    pub(super) fn while_draining<Early, T>(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        meanwhile: impl FnOnce(&mut Guard<'_>) -> Early,
        work: impl FnOnce(&mut Guard<'_>, Early) -> T,
    ) -> Result<Option<T>> {
        inode.wait_while(state, |state| state.owner.as_ref().is_some_and(|owner| owner.is_committing))?;
        let Some(owner) = &mut state.owner else { return Ok(None) };
        (owner.is_committing, owner.is_draining) = (true, true);
        let epoch = owner.epoch;
        self.send_all(inode, state);
        let early = meanwhile(state);
        let is_sending = |state: &State| {
            state.owner.as_ref().is_some_and(|owner| owner.epoch == epoch && !owner.outbox.is_drained())
        };
        let outcome = inode
            .wait_while(state, is_sending)
            .map(|()| state.owner_at(epoch).is_some().then(|| work(state, early)));
        if let Some(owner) = state.owner_at(epoch) {
            (owner.is_committing, owner.is_draining) = (false, false);
        }
        inode.changed.notify_all();
        outcome
    }

    /// Returns once every write that this client has made to the file is durable, or has been recorded as dropped in
    /// the inode's errors.
    pub fn sync(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut Guard<'_>) -> Result<()> {
        self.sync_if(inode, state, Owner::has_changes)
    }

    /// As [`Self::sync`], but an owner commits even if it has written nothing, so that its loss would leave no error.
    pub fn sync_and_tell_meta(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut Guard<'_>) -> Result<()> {
        // A write that is asking meta would have to ask again after that commit.
        let must_commit = if state.resuming_writers > 0 { Owner::has_changes } else { Owner::needs_commit };
        self.sync_if(inode, state, must_commit)
    }

    fn sync_if(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        must_commit: fn(&Owner) -> bool,
    ) -> Result<()> {
        self.finish_write_backs(inode, state)?;
        inode.wait_while(state, State::is_mode_ending)?;
        let lease_generation = state.lease_generation;
        if state.owner.as_ref().is_some_and(|owner| must_commit(owner) || owner.is_committing) {
            self.with_drained(inode, state, |state| self.publish_keeping_lease(inode, state))?;
            // A thread that began to give up the file meanwhile may have taken the writes into its own commit.
            inode.wait_while(state, |state| {
                state.committing_epoch.is_some()
                    || (state.lease_generation == lease_generation && state.is_mode_ending())
            })?;
        }
        self.publish_ranges(inode, state, 0..u64::MAX)?;
        self.await_appends(inode, state)
    }

    /// For another host's `stat`, which must see no size or blocks that the loss of this host could take back. Returns
    /// the size and the modification time, unless meta now has those of every write that had returned.
    pub fn status_for_others(self: &Arc<Self>, inode: &Arc<Inode>) -> Result<Option<(u64, Timestamp)>> {
        let state = &mut inode.state.lock();
        if state.is_mode_ending()
            || state.owner.as_ref().is_some_and(|owner| owner.has_grown || owner.is_committing)
        {
            return self.sync(inode, state).map(|()| None);
        }
        let of_slices = state.shared.ranges.as_ref().map(|ranges| (0, ranges.last_write));
        Ok(state.owner.is_some().then_some((state.attributes.size, state.attributes.modified)).or(of_slices))
    }

    /// Publishes the owner's size and new chunks at meta. The client stays the owner.
    pub(super) fn publish_keeping_lease(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut Guard<'_>) {
        let attributes = state.attributes;
        let Some(owner) = state.owner.as_mut().filter(|owner| owner.needs_commit() && !owner.has_failed)
        else {
            return;
        };
        let (commit, epoch) = (owner.seal(inode.id, &attributes, AfterCommit::Keep), owner.epoch);
        owner.is_draining = false;
        owner.quota_grant = owner.quota_grant.saturating_sub(std::mem::take(&mut owner.overwritten_bytes));
        let (outdated, changes, copied_bytes) = (owner.durable_eofs.len(), owner.changes, owner.copied_bytes);
        state.record_durable_eof();
        state.frozen.record_commit(&commit);
        inode.changed.notify_all();
        match send_commit(inode, state, commit) {
            Ok(()) => {
                if let Some(owner) = state.owner_at(epoch) {
                    owner.durable_eofs.drain(..outdated);
                    owner.durable_changes = changes;
                    owner.copied_bytes -= copied_bytes;
                }
                state.save();
            }
            Err(error) => self.fail_owner(inode, state, epoch, error),
        }
    }

    pub fn give_up_ownership(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        then: AfterCommit,
    ) -> Result<()> {
        self.with_drained(inode, state, |state| {
            let attributes = state.attributes;
            let owner = state.owner.as_mut().expect("drained");
            let (has_writes_at_risk, mut commit) =
                (owner.has_writes_at_risk(), owner.seal(inode.id, &attributes, then));
            let keeps_pages =
                state.pages.are_staying && state.pages.are_leaving() && commit.after == AfterCommit::Cache;
            commit.owes_stores = !keeps_pages && state.may_have_stores();
            // If meta unbinds chunks, our layout is out of date. The cached lease then only keeps other writers out.
            let (then, keeps_layout) = (commit.after, commit.emptied.is_empty());
            let epoch = commit.epoch;
            state.committing_epoch = Some(epoch);
            let layout = if keeps_pages { state.leave_mode() } else { state.end_mode() };
            let lease_generation = state.lease_generation;
            match send_commit(inode, state, commit) {
                // A change of leader in between has raised the lease generation.
                Ok(())
                    if then == AfterCommit::Cache
                        && keeps_layout
                        && state.lease_generation == lease_generation =>
                {
                    (state.mode, state.layout) = (LeaseMode::Cached, layout)
                }
                Ok(()) => {}
                Err(_) if then == AfterCommit::Abandon => {}
                Err(error)
                    if error.is(meta::Error::Revoked)
                        && !has_writes_at_risk
                        && state.lapses.may_resume(epoch) => {}
                Err(error) => {
                    if has_writes_at_risk {
                        record_dropped_writes(inode, state, error);
                    } else {
                        record_failure(state, error);
                        state.save();
                    }
                    let release = state.abandoning_release(inode.id);
                    Guard::unlocked(state, || inode.session.release(&[release]));
                }
            }
            state.committing_epoch = None;
            state.save();
        })
        .map(drop)
    }

    /// Gives up an ownership with a dirty tail, and has meta trim it. Fails if the call `has_asked` the previous release already.
    pub(super) fn ask_for_trim(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        has_asked: &mut bool,
    ) -> Result<()> {
        if *has_asked {
            return Err(Error::io("the file cannot grow, because its last chunk has lost bytes"));
        }
        self.step_down(inode, state)?;
        match Guard::unlocked(state, || inode.session.call(meta::Operation::TrimTail { inode: inode.id })) {
            // The previous release trims before it grants the next lease.
            Err(error) if error.is_unsupported() => {
                *has_asked = true;
                Ok(())
            }
            // A truncate or a snapshot can leave another dirty tail before the next lease, which is no sign of damage.
            outcome => outcome.map(drop),
        }
    }

    /// Growing a file needs no new chunk, so its owner does not have to give it up for that.
    pub fn grow_as_owner(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        changes: &meta::AttributeChanges,
    ) -> Result<bool> {
        let &meta::AttributeChanges {
            size: Some(size),
            permissions: None,
            uid: None,
            gid: None,
            accessed: None,
            modified: None | Some(SetTime::Now),
            only_grow,
            // The caller has just found no bits to clear, since `permissions` is `None`.
            clear_set_id: _,
            if_owned_by: None,
            then_own: _,
        } = changes
        else {
            return Ok(false);
        };
        let is_owner = state.allows(Want::Own) && !state.is_mode_ending() && inode.session.is_valid();
        // A truncate to the present size gives back what `fallocate` has set aside beyond it, which only meta knows.
        if !is_owner || size > catena_types::MAX_FILE_BYTES || (size <= state.attributes.size && !only_grow) {
            return Ok(false);
        }
        // Only meta can cut off dropped writes, or trim a dirty tail.
        let cuts_loss = state.has_dropped_writes_at_meta && !only_grow;
        if size == 0
            || cuts_loss
            || state.would_expose_dirty_tail(size)
            || state.missing_quota(&(size..size)).is_some()
        {
            return Ok(false);
        }
        let errors = state.errors.counts();
        state.record_grown(size);
        self.sync(inode, state).map_err(Error::after_partial_change)?;
        state.errors.check_writes_since(&errors)?;
        Ok(true)
    }

    /// Drops the owner's buffered writes, and gives up the file in the background.
    pub(super) fn fail_owner(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut State,
        epoch: Epoch,
        error: Error,
    ) {
        let Some(owner) = state.owner_at(epoch).filter(|owner| !owner.has_failed) else { return };
        owner.has_failed = true;
        owner.sends.cancelled.store(true, Ordering::Relaxed);
        owner.outbox.drop_dirty();
        state.lease_generation += 1;
        record_dropped_writes(inode, state, error);
        inode.changed.notify_all();
        let (core, inode) = (self.clone(), inode.clone());
        self.recalls.run(move || _ = core.step_down(&inode, &mut inode.state.lock()));
    }
}

/// Tells meta that an owner is about to have more unsynced writes. Returns whether the write must be committed before it
/// returns instead. The caller must check its lease again afterwards.
pub(super) fn resume_writing(
    inode: &Inode,
    state: &mut Guard<'_>,
    unsynced: Unsynced,
    end: u64,
) -> Result<bool> {
    let is_overwrite = state.is_overwrite(end);
    let owner = state.owner.as_mut().expect("the caller owns the file");
    // Meta must get this call after the commit, which would undo it.
    if owner.is_committing {
        return interrupt::wait(&inode.changed, state).map(|()| false);
    }
    owner.record_announced();
    let (epoch, seals) = (owner.epoch, owner.seals);
    let operation = Operation::ResumeWriting { inode: inode.id, epoch, unsynced, is_overwrite };
    state.resuming_writers += 1;
    let answer = Guard::unlocked(state, || inode.session.call(operation));
    state.resuming_writers -= 1;
    inode.changed.notify_all();
    match (answer, state.owner_at(epoch).filter(|owner| owner.seals == seals)) {
        (Ok(Reply::WriteThrough), _) => return Ok(true),
        (Err(error), Some(_)) => return Err(error),
        (answer, Some(owner)) => {
            if let Ok(Reply::QuotaGrant(quota_grant)) = answer {
                owner.quota_grant = quota_grant;
            }
            owner.may_buffer = owner.may_buffer.max(unsynced);
            owner.may_grow |= !is_overwrite;
        }
        (_, None) => {}
    }
    Ok(false)
}

fn send_commit(inode: &Inode, state: &mut Guard<'_>, commit: Commit) -> Result<()> {
    let epoch = commit.epoch;
    // The commit may let another client write, which must then announce its sizes, and buffer nothing.
    // After a `close`, the report of a writer is left to the release of the cached lease, which most files never need.
    let reports_writer = commit.after != AfterCommit::Cache || !state.writer_reports.is_closed();
    let release = (commit.after != AfterCommit::Keep).then(|| state.release_as(inode.id, reports_writer));
    let reports =
        Vec::from_iter(release.filter(|it| it.follows || it.writer_report > 0 || state.long_writes.is_any()));
    let send = || inode.session.call_releasing(reports, Operation::Commit(commit)).map(|(reply, _)| reply);
    let reply = Guard::unlocked(state, || interrupt::shielded(send))?;
    if let (Reply::QuotaGrant(quota_grant), Some(owner)) = (reply, state.owner_at(epoch)) {
        owner.quota_grant = quota_grant;
    }
    Ok(())
}

/// Fails the open handles, and leaves the error for the next sync through any handle.
pub(crate) fn record_dropped_writes(inode: &Inode, state: &mut State, error: Error) {
    record_dropped(inode, state, error, state.serial);
}

/// As [`record_dropped_writes`], for stores to a mapping, which no write has announced.
pub(crate) fn record_dropped_stores(inode: &Inode, state: &mut State, error: Error) {
    state.errors.record_at_risk(Unsynced::Writes);
    record_dropped(inode, state, error, state.write_backs.overtaken_after().unwrap_or(state.serial));
}

fn record_dropped(inode: &Inode, state: &mut State, error: Error, made_after: Serial) {
    tracing::warn!(inode = %inode.id, "unsynced writes are lost: {error}");
    record_failure(state, error);
    state.errors.record_dropped_writes(made_after);
    state.save();
}

fn record_failure(state: &mut State, error: Error) {
    if error.is(meta::Error::Revoked)
        || error.is(meta::Error::SessionEnded)
        || error.is_refusal(&Refusal::Fenced)
    {
        state.errors.lose();
    } else {
        state.errors.fail(error.for_open_file());
    }
}
