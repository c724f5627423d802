//! Writes: which way they go, and the calls that are made of them.
//!
//! An [`owner`] buffers a write in [`dirty`] chunks, which are [sent](send) in the background and published
//! by a commit. A [`shared`] file is written through. Meta decides which, and may change its mind between
//! any two calls.

mod dirty;
pub mod outbox;
mod owner;
mod placement;
pub mod race;
mod send;
mod shared;
mod stalls;

use std::ops::Range;
use std::sync::Arc;

use catena_types::{CHUNK_BYTES, FILE_BYTES_MAX, Patch, Payload, Place};
use catena_wire::meta::{self, Want};
pub(crate) use owner::Owner;
pub use placement::Hedging;
use rustix::fs::FallocateFlags;
use rustix::io::Errno;
pub(crate) use send::{Overwrites, SENDERS};

use self::shared::Progress;
use crate::client::Core;
use crate::file::OpenFile;
use crate::inode::{Guard, Inode};
use crate::piece::{CHUNK, Piece, indexes, piece_of};
use crate::{Client, Error, Handle, Result, interrupt};

/// A longer call is made as several, cut at the boundaries of chunks.
const STEP_BYTES_MAX: usize = 16 << 20;
/// Room for the longest step, beside the chunk that an earlier one left unfinished.
pub(crate) const LEAST_BUDGET_BYTES: usize = 2 * STEP_BYTES_MAX;

#[derive(Clone, Copy)]
enum Position {
    At(u64),
    /// What lies past the end of the file is dropped.
    Inside(u64),
    End,
}

impl Client {
    /// Writes all of `bytes`, or fails.
    pub fn write(&self, handle: Handle, offset: u64, bytes: &[u8]) -> Result<()> {
        self.write_promptly(handle, offset, bytes, &|| ())
    }

    /// As [`Client::write`], for a caller that passes the outcome on. A write that is only going to be
    /// buffered calls `accepted` before it copies the bytes: from then on it cannot fail, and every other
    /// call sees it. The file is locked meanwhile, so `accepted` must be quick and must not call back.
    pub fn write_promptly(
        &self,
        handle: Handle,
        offset: u64,
        bytes: &[u8],
        accepted: &dyn Fn(),
    ) -> Result<()> {
        self.change(handle, |file| {
            let mut range = range_of(offset, bytes.len() as u64)?;
            while !range.is_empty() {
                let longest = range.start + STEP_BYTES_MAX as u64;
                let end = if range.end <= longest { range.end } else { longest / CHUNK * CHUNK };
                let step = &bytes[(range.start - offset) as usize..(end - offset) as usize];
                let accepted = (end == range.end && !file.options.sync).then_some(accepted);
                self.core.write(file, Position::At(range.start), step, accepted)?;
                range.start = end;
            }
            Ok(())
        })
    }

    /// For the pages of a mapping, at most 16 MiB: writes only the part of `bytes` that lies inside the file.
    /// That is decided under the write's own lease, so it never undoes another host's truncation.
    pub fn write_inside(&self, handle: Handle, offset: u64, bytes: &[u8]) -> Result<()> {
        if bytes.len() > STEP_BYTES_MAX {
            return Err(Errno::INVAL.into());
        }
        self.change(handle, |file| self.core.write(file, Position::Inside(offset), bytes, None).map(drop))
    }

    /// Writes at the true end of the file, and returns where that was. Up to 16 MiB stay in one piece,
    /// whoever else appends.
    pub fn append(&self, handle: Handle, bytes: &[u8]) -> Result<u64> {
        self.change(handle, |file| {
            let mut steps = bytes.chunks(STEP_BYTES_MAX);
            let Some(first) = steps.next() else { return Ok(self.core.status(&file.inode)?.size) };
            let offset = self.core.write(file, Position::End, first, None)?;
            steps.try_for_each(|step| self.core.write(file, Position::End, step, None).map(drop))?;
            Ok(offset)
        })
    }

    /// As `fallocate(2)`, but it reserves nothing: every write goes to fresh space.
    pub fn fallocate(&self, handle: Handle, offset: u64, length: u64, mode: i32) -> Result<()> {
        const KEEP_SIZE: FallocateFlags = FallocateFlags::KEEP_SIZE;
        let mode = FallocateFlags::from_bits_retain(mode as u32);
        let action = mode - KEEP_SIZE;
        if !(action.is_empty()
            || action == FallocateFlags::ZERO_RANGE
            || mode == FallocateFlags::PUNCH_HOLE | KEEP_SIZE)
        {
            return Err(Errno::OPNOTSUPP.into());
        }
        self.change(handle, |file| {
            let range = range_of(offset, length)?;
            if !action.is_empty() {
                self.core.clear(file, range.clone())?;
            }
            if !mode.contains(KEEP_SIZE) {
                let changes =
                    meta::AttributeChanges { size: Some(range.end), only_grow: true, ..Default::default() };
                self.core.change_attributes(&file.inode, changes)?;
            }
            Ok(())
        })
    }

    fn change<T>(&self, handle: Handle, change: impl FnOnce(&OpenFile) -> Result<T>) -> Result<T> {
        let file = self.core.handles.writable(handle)?;
        file.check_writes(&file.inode.state.lock())?;
        let outcome = change(&file).map_err(Error::for_open_file);
        let value = outcome.inspect_err(|error| _ = file.refused_write.set(error.clone()))?;
        if file.options.sync {
            self.fsync(handle)?;
        }
        Ok(value)
    }
}

fn range_of(offset: u64, length: u64) -> Result<Range<u64>> {
    let end = offset.checked_add(length).filter(|&end| end <= FILE_BYTES_MAX).ok_or(Errno::FBIG)?;
    Ok(offset..end)
}

impl Core {
    /// Returns where the bytes went.
    fn write(
        self: &Arc<Self>,
        file: &OpenFile,
        position: Position,
        bytes: &[u8],
        accepted: Option<&dyn Fn()>,
    ) -> Result<u64> {
        let inode = &file.inode;
        let mut state = inode.state.lock();
        let mut want = Want::Write;
        let mut credit = None;
        let mut progress = Progress::default();
        loop {
            self.lease(inode, &mut state, want)?;
            file.check_writes(&state)?;
            let room = |offset| state.attributes.size.saturating_sub(offset).min(bytes.len() as u64) as usize;
            let inside = if let Position::Inside(offset) = position { &bytes[..room(offset)] } else { bytes };
            let Some(owner) = &state.owner else {
                let outcome = match position {
                    // Only an owner knows for certain where the file ends.
                    _ if inside.len() < bytes.len() => Err(meta::Error::NeedsOwnership.into()),
                    Position::At(offset) | Position::Inside(offset) => {
                        self.write_shared(inode, &mut state, offset, bytes, &mut progress)
                    }
                    Position::End => self.append_shared(inode, &mut state, bytes),
                };
                match outcome {
                    Err(error) if error.is(meta::Error::NeedsOwnership) => want = Want::Own,
                    Err(error) if error.is(meta::Error::Recalled) => self.leave_sharing(inode, &mut state)?,
                    outcome => return outcome,
                }
                continue;
            };
            if owner.is_draining {
                interrupt::wait(&inode.changed, &mut state)?;
                continue;
            }
            let offset = match position {
                Position::At(offset) | Position::Inside(offset) => offset,
                Position::End => state.attributes.size,
            };
            let range = range_of(offset, inside.len() as u64)?;
            let needed = indexes(&range).count() * CHUNK_BYTES as usize;
            let enough = credit.take().filter(|credit: &crate::budget::Credit| credit.bytes() >= needed);
            if self.write_budget.is_short_of(needed) && self.touches_stalled_chain(&state, &range) {
                drop(enough);
                interrupt::wait(&inode.changed, &mut state)?;
                continue;
            }
            match enough.or_else(|| self.write_budget.try_take(needed)) {
                Some(mut credit) => {
                    accepted.inspect(|accepted| accepted());
                    for piece in progress.remaining(range) {
                        self.buffer(inode, &mut state, piece, &bytes[piece.in_buffer(offset)], &mut credit);
                    }
                    return Ok(offset);
                }
                None => {
                    credit = Some(Guard::unlocked(&mut state, || {
                        self.write_budget.take(needed, || self.make_room())
                    })?)
                }
            }
        }
    }

    /// Makes a range read as zeros. Chunks that it covers to their ends give their space back.
    fn clear(self: &Arc<Self>, file: &OpenFile, range: Range<u64>) -> Result<()> {
        let inode = &file.inode;
        let mut state = inode.state.lock();
        loop {
            self.lease(inode, &mut state, Want::Own)?;
            file.check_writes(&state)?;
            if let Some(outcome) =
                self.with_drained(inode, &mut state, |state| self.clear_drained(inode, state, &range))?
            {
                return outcome;
            }
        }
    }

    fn clear_drained(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        range: &Range<u64>,
    ) -> Result<()> {
        let size = state.attributes.size;
        let range = range.start..range.end.min(size);
        let (layout, Some(epoch)) = (state.layout.slice(indexes(&range)), state.mode.epoch()) else {
            return Ok(());
        };
        state.note_written(0);
        let clear = |(index, place): (u64, Place)| {
            let piece = piece_of(&range, index);
            let (patch, payload) = zeros(
                piece,
                piece.in_chunk().end == CHUNK_BYTES || piece.start() + u64::from(piece.length) == size,
            );
            self.patiently(|patience| {
                self.patch(place, place.chunk(inode.id, index), epoch, patch, &payload, patience)
            })
        };
        // A patch that fails may still land, so the file must be fenced before anyone else has it. That costs
        // every unsynced write, whoever made it, so a signal is heeded only between patches.
        layout.places().try_for_each(|chunk| {
            interrupt::check()?;
            Guard::unlocked(state, || interrupt::shielded(|| clear(chunk)))
                .inspect_err(|error| self.fail_owner(inode, state, epoch, error.clone()))
        })
    }
}

fn zeros(piece: Piece, reaches_end: bool) -> (Patch, Payload) {
    if reaches_end {
        return (Patch { keep: piece.offset, ..Patch::EMPTY }, Payload::default());
    }
    let payload = Payload::seal(piece.offset, vec![0; piece.length as usize].into());
    (Patch::overwrite(piece.offset, piece.length), payload)
}
