//! `fallocate`: making a range read as zeros. Only an owner does so, straight on the chains, once nothing is dirty.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use catena_os::{clock, thread};
use catena_types::{CHUNK_BYTES, Patch, Payload};
use catena_wire::meta::{self, Operation, Want};
use rustix::fs::FallocateFlags;
use rustix::io::Errno;

use super::range_of;
use crate::chunk_io::StoredChunk;
use crate::client::Core;
use crate::handle::table::OpenFile;
use crate::inode::{Guard, Inode, State};
use crate::piece::{CHUNK, Piece, indexes, piece_of};
use crate::{Client, Error, Handle, LeaseKeeper, Result, interrupt};

/// How long the space of a removed file may take to begin to show as free.
const SPACE_RETURNS_WITHIN: Duration = Duration::from_secs(4);
/// How long `fallocate` waits for space that keeps coming.
const MAX_SPACE_WAIT: Duration = Duration::from_secs(60);
const SPACE_POLL_INTERVAL: Duration = Duration::from_millis(200);

impl Client {
    /// As `fallocate(2)`. The space is set aside in the volume's quota, but not on the drives: every write goes to
    /// fresh space.
    pub fn fallocate(&self, handle: Handle, offset: u64, length: u64, mode: i32) -> Result<()> {
        self.fallocate_and_keep(handle, offset, length, mode, None)
    }

    /// As [`Self::fallocate`]. The `keeper` keeps the lease under which the range is zeroed.
    pub fn fallocate_and_keep(
        &self,
        handle: Handle,
        offset: u64,
        length: u64,
        mode: i32,
        keeper: Option<&mut LeaseKeeper>,
    ) -> Result<()> {
        const KEEP_SIZE: FallocateFlags = FallocateFlags::KEEP_SIZE;
        let mode = FallocateFlags::from_bits_retain(mode as u32);
        let action = mode - KEEP_SIZE;
        if !(action.is_empty()
            || action == FallocateFlags::ZERO_RANGE
            || mode == FallocateFlags::PUNCH_HOLE | KEEP_SIZE)
        {
            return Err(Errno::OPNOTSUPP.into());
        }
        self.change(
            handle,
            || false,
            |file| {
                if keeper.as_ref().is_some_and(|keeper| keeper.inode() != file.inode.id) {
                    return Err(Errno::BADF.into());
                }
                let range = range_of(offset, length)?;
                if !action.is_empty() {
                    self.core.check_may_erase_from(&file.inode, range.start)?;
                }
                if mode.contains(FallocateFlags::PUNCH_HOLE) {
                    self.core.deallocate(&file.inode, &range)?;
                } else {
                    self.core.preallocate(&file.inode, &range)?;
                    // Holes inside the file are padded only once this client has fetched the new attributes. A plain `fallocate`
                    // does that when it sets the size.
                    let is_inside = range.start < file.inode.state.lock().attributes.size;
                    if !action.is_empty() || (mode == KEEP_SIZE && is_inside) {
                        self.core.status(&file.inode).map_err(Error::after_partial_change)?;
                    }
                }
                let min_size = if mode.contains(KEEP_SIZE) { 0 } else { range.end };
                if !action.is_empty() {
                    let is_punch = mode.contains(FallocateFlags::PUNCH_HOLE);
                    self.core.zero_range(file, range, is_punch, min_size, keeper)?;
                } else if !mode.contains(KEEP_SIZE) {
                    file.check_writes(&*file.lock_in_valid_session()?)?;
                    let changes = meta::AttributeChanges {
                        size: Some(min_size),
                        only_grow: true,
                        ..Default::default()
                    };
                    self.core.change_attributes(&file.inode, Some(file), changes)?;
                }
                Ok(())
            },
        )
    }
}

impl Core {
    /// Has meta set space aside for the holes in `range`. The drives free space in the background, so this waits for as
    /// long as their free space grows.
    fn preallocate(self: &Arc<Self>, inode: &Arc<Inode>, range: &Range<u64>) -> Result<()> {
        // A client that has started without the cluster does not yet know the free space.
        inode.session.wait_until_connected()?;
        // Meta sets nothing aside for a chunk that is still bound, so such a chunk must stay bound.
        let mut state = inode.state.lock();
        state.owner.iter_mut().for_each(|owner| owner.emptied.unbind(indexes(range)));
        state.punched = 0..0;
        inode.wait_while(&mut state, |state| state.committing_epoch.is_some())?;
        drop(state);
        let began = clock::now();
        let (mut most_free, mut grew_at) = (0, began);
        loop {
            let space = self.io.chunks.space();
            // The free space is unknown while no server is up.
            let cluster_free_bytes = if space.capacity_bytes == 0 { u64::MAX } else { space.free_bytes };
            if space.free_bytes > most_free {
                (most_free, grew_at) = (space.free_bytes, clock::now());
            }
            let may_wait =
                clock::since(grew_at) < SPACE_RETURNS_WITHIN && clock::since(began) < MAX_SPACE_WAIT;
            let operation =
                Operation::Preallocate { inode: inode.id, bytes: range.clone(), cluster_free_bytes };
            match self.change_preallocation(inode, true, operation) {
                Err(error) if error.is(meta::Error::NoSpace) && may_wait => {}
                Err(error)
                    if error.is(meta::Error::ByteQuota) && clock::since(began) < SPACE_RETURNS_WITHIN => {}
                outcome => return outcome.map_err(crate::Error::for_open_file),
            }
            // Meta takes chunks that have not been published for holes.
            self.sync(inode, &mut inode.state.lock())?;
            interrupt::check()?;
            thread::sleep(SPACE_POLL_INTERVAL);
        }
    }

    /// Has meta give back the space that it has set aside in `range`.
    fn deallocate(&self, inode: &Inode, range: &Range<u64>) -> Result<()> {
        let is_shown = inode.state.lock().attributes.preallocated_size > 0;
        let operation = Operation::Deallocate { inode: inode.id, bytes: range.clone() };
        self.change_preallocation(inode, is_shown, operation).map_err(crate::Error::for_open_file)
    }

    /// If the change can show in `stat`, gives up the names lease, so that the attributes are fetched again.
    fn change_preallocation(&self, inode: &Inode, is_shown: bool, operation: Operation) -> Result<()> {
        let releases = Vec::from_iter(self.release_early(inode, is_shown, false));
        inode.session.call_releasing(releases, operation).map(drop)
    }

    /// Makes a range read as zeros. Chunks that it covers to their ends give their space back, and after a punch
    /// those that it covers wholly give back their quota too.
    ///
    /// The file grows to `min_size` last, so that a failure leaves its size alone. It does so under the same ownership, or an
    /// append could land in the range and stay there.
    fn zero_range(
        self: &Arc<Self>,
        file: &OpenFile,
        range: Range<u64>,
        is_punch: bool,
        min_size: u64,
        mut keeper: Option<&mut LeaseKeeper>,
    ) -> Result<()> {
        let inode = &file.inode;
        inode.session.wait_until_connected()?;
        let mut state = inode.state.lock();
        inode.await_write_backs(&mut state)?;
        let mut has_asked_for_trim = false;
        loop {
            self.lease(inode, &mut state, Want::Own)?;
            file.check_overwrites(&state)?;
            if crate::lost_locks::check_caller_unlocking(&mut state)? {
                continue;
            }
            state.frozen.check_not_lost(&range)?;
            let size = state.attributes.size.max(min_size);
            let to_grow = || state.missing_quota(&(size..size)).filter(|_| size > state.attributes.size);
            // The quota comes first, since a trim makes its chunk win a later merge.
            if let Some(missing) = state.missing_quota_to_punch(&range, size).or_else(to_grow) {
                self.ask_for_quota(inode, &mut state, missing)?;
            } else if state.would_expose_dirty_tail(size) {
                self.ask_for_trim(inode, &mut state, &mut has_asked_for_trim)?;
            } else if keeper.is_some() && state.is_too_late_to_keep_lease() {
                inode.wait_while(&mut state, State::is_too_late_to_keep_lease)?;
            } else {
                keeper.iter_mut().for_each(|keeper| keeper.begin(&mut state));
                let zero = |state: &mut Guard<'_>| {
                    self.zero_drained_range(inode, state, &range, is_punch)
                        .and_then(|()| grow(state, min_size))
                };
                if let Some(outcome) = self.with_drained(inode, &mut state, zero)? {
                    break outcome?;
                }
                keeper.iter_mut().for_each(|keeper| keeper.end(&mut state));
            }
        }
        // The hole may be in a copy of a chunk: one that is frozen, that a write took across the end of the file, or that
        // left an unhealthy chain. If this host were lost before the copy is committed, the punched bytes would reappear.
        if range.start < state.attributes.size {
            self.sync(inode, &mut state).map_err(Error::after_partial_change)?;
            file.check_overwrites(&state)?;
        }
        // The zeros may lie in another host's write, whose growth has yet to reach the followers.
        let size = state.attributes.size.max(min_size);
        self.announce_size(inode, &mut state, Some(size));
        if state.owner.as_ref().is_some_and(|owner| !owner.emptied.is_empty()) {
            // Meta unbinds them when the ownership ends. That drops the file's pages, which the caller's kernel has locked.
            let (core, inode) = (self.clone(), inode.clone());
            self.recalls.run(move || {
                let state = &mut inode.state.lock();
                inode.await_keepers(state);
                let _ = core.step_down(&inode, state);
            });
        }
        Ok(())
    }

    /// A hole inside a chunk is written as zeros, and asks for no room. So it must not reach beyond the stored bytes. If
    /// they cannot be read, all of the piece is overwritten.
    fn without_trailing_zeros(&self, chunk: StoredChunk, piece: Piece) -> Piece {
        let mut bytes = vec![0; piece.length as usize];
        match self.io.fetch_as_writer(piece, Some(chunk), &mut bytes) {
            Ok(_) => Piece {
                length: bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last as u32 + 1),
                ..piece
            },
            Err(_) => piece,
        }
    }

    fn zero_drained_range(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        range: &Range<u64>,
        is_punch: bool,
    ) -> Result<()> {
        let size = state.attributes.size;
        let range = range.start..range.end.min(size);
        let (layout, Some(epoch)) = (state.layout.slice(indexes(&range)), state.mode.epoch()) else {
            return Ok(());
        };
        let locate = |(index, place)| state.frozen.locate(inode.id, index, place);
        let chunks = Vec::from_iter(layout.places().map(locate));
        if chunks.iter().any(|chunk| chunk.is_frozen()) {
            // Unlike a patch, a copy is lost unless it is committed.
            state.mark_unsynced()?;
        }
        state.record_written(0..0);
        let zero_chunk = |state: &mut Guard<'_>, chunk: StoredChunk| {
            let piece = piece_of(&range, chunk.id.index);
            let (patch, payload) = zeros(
                piece,
                piece.in_chunk().end == CHUNK_BYTES || piece.start() + u64::from(piece.length) == size,
            );
            if chunk.is_frozen() {
                let copied_bytes = state.bytes_to_copy(chunk.id.index);
                state.owner.iter_mut().for_each(|owner| owner.copied_bytes += copied_bytes);
                return self.punch_frozen(inode, state, epoch, chunk, patch);
            }
            Guard::unlocked(state, || {
                let (patch, payload) = match patch.length {
                    0 => (patch, payload),
                    _ => match self.without_trailing_zeros(chunk, piece) {
                        // A copy that is away may have bytes there, and only a newer version keeps a merge from taking it.
                        Piece { length: 0, .. } if self.io.chunks.may_come_into_doubt(chunk.chain) => {
                            (Patch::overwrite(0, 0), Payload::default())
                        }
                        Piece { length: 0, .. } => return Ok(()),
                        piece => zeros(piece, false),
                    },
                };
                self.io.interruptibly(|deadline| self.io.patch(chunk, epoch, patch, &payload, deadline))
            })
        };
        // A patch that fails may still land, so the file must be fenced before another host gets it. Fencing drops
        // every unsynced write, whoever made it, so we check for a signal only between patches.
        chunks.into_iter().enumerate().try_for_each(|(done, chunk)| {
            interrupt::check().map_err(|error| error.after_change_if(done > 0))?;
            record_punch(state);
            let outcome = interrupt::shielded(|| zero_chunk(state, chunk));
            record_punch(state);
            outcome.inspect_err(|error| self.fail_owner(inode, state, epoch, error.clone()))
        })?;
        if is_punch && !range.is_empty() {
            let emptied = self.emptied_chunks(state, &range, size);
            if let Some(owner) = state.owner_at(epoch) {
                owner.emptied.overlay(&layout.slice(emptied));
            }
        }
        Ok(())
    }

    /// The chunks that this punch has covered, alone or with the adjoining punches before it. Another host may have
    /// written since those, so such a chunk is read.
    fn emptied_chunks(&self, state: &mut Guard<'_>, range: &Range<u64>, size: u64) -> Range<u64> {
        let covered = |bytes: &Range<u64>| {
            bytes.start.div_ceil(CHUNK)..if bytes.end >= size {
                size.div_ceil(CHUNK)
            } else {
                bytes.end / CHUNK
            }
        };
        let Range { start, end } = state.punched;
        let adjoins = start <= range.end && range.start <= end;
        state.punched = if adjoins { start.min(range.start)..end.max(range.end) } else { range.clone() };
        let (alone, together, touched) = (covered(range), covered(&state.punched), indexes(range));
        let mut is_empty = |index| {
            let chunk = state.locate(index).filter(|_| together.contains(&index));
            let is_intact = state.frozen.check_not_lost(&(index * CHUNK..(index + 1) * CHUNK)).is_ok();
            let is_zeros =
                |chunk| self.without_trailing_zeros(chunk, piece_of(&(0..size), index)).length == 0;
            alone.contains(&index)
                || is_intact && chunk.is_some_and(|it| Guard::unlocked(state, || is_zeros(it)))
        };
        let (first, last) = (touched.start + u64::from(!is_empty(touched.start)), touched.end - 1);
        first..if last == touched.start || is_empty(last) { touched.end } else { last }
    }
}

fn grow(state: &mut State, min_size: u64) -> Result<()> {
    if state.attributes.size < min_size {
        state.owner.as_ref().filter(|owner| !owner.has_failed).ok_or(meta::Error::Revoked)?;
        state.record_grown(min_size);
    }
    Ok(())
}

fn record_punch(state: &mut State) {
    state.owner.iter_mut().for_each(|owner| owner.punches += 1);
}

/// A hole that `reaches_end` takes no space. The chunk keeps its length, or it would count as having lost its end.
fn zeros(piece: Piece, reaches_end: bool) -> (Patch, Payload) {
    if reaches_end {
        return (Patch { keep: piece.offset, offset: piece.in_chunk().end, length: 0 }, Payload::default());
    }
    let payload = Payload::checksummed(piece.offset, vec![0; piece.length as usize].into());
    (Patch::overwrite(piece.offset, piece.length), payload)
}
