//! Reads. Bytes come from the [host's cache](crate::data_cache), or from a replica on the caller's thread.
//!
//! A read locks the inode twice, briefly: first to learn where the chunks are, and again after the bytes have arrived,
//! to check that its lease held throughout. If the lease did not hold, the read starts again. This applies to errors
//! too, because a chunk may legitimately be deleted once the lease has ended.
//!
//! A read that starts again must get further, however slow it is and however often the lease is wanted. So the lease
//! then waits for the read before it ends. It does not wait without limit, because the read's chain may be down.
//! A shared lease cannot wait for a read that must ask meta about a hole or the size, since meta answers that only once
//! the lease has gone back. So a read that keeps starting again asks for a cached lease, under which it needs no answer.

mod growing;
pub(crate) mod invalidator;
pub(crate) mod keeper;
pub(crate) mod pages;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use catena_types::{Buffer, Moment};
use catena_wire::meta::{LeaseMode, Operation, Unsynced, Want};

use self::growing::KnownSize;
use crate::chunk_io::StoredChunk;
use crate::client::Core;
use crate::data_cache::{CachedRead, ReadKind};
use crate::handle::table::OpenFile;
use crate::inode::{Guard, Inode, State};
use crate::piece::{CHUNK, Piece, pieces, touches_hole};
use crate::{Client, Error, Handle, Result};

/// The longest that a lease waits for a read's second attempt. It doubles with each further attempt. The first attempt
/// may have been slow only because of an outage.
const FIRST_MAX_AWAITED: Duration = Duration::from_secs(4);
/// A cached lease stops all the file's writers, so one recall must not make each of its readers ask for it.
const MAX_SHARED_ATTEMPTS: u32 = 2;

/// Each piece of a range, and its chunk unless it is a hole.
type Map = Vec<(Piece, Option<StoredChunk>)>;

impl Client {
    /// Returns the number of bytes read, which is short only at the end of the file. Every host can read them afterwards.
    pub fn read(&self, handle: Handle, offset: u64, into: &mut [u8]) -> Result<usize> {
        let (core, file) = (&self.core, self.core.handles.get(handle)?);
        let range = offset..offset.saturating_add(into.len() as u64);
        let wanted = CachedRead { handle, range, read_kind: ReadKind::Buffered, is_copied: true };
        // `into` may be a mapping of this very file, whose page faults would end the lease of every attempt. So only the
        // first reads straight into it.
        let (mut is_repeated, mut copy) = (false, None);
        let attempt = |state: &mut Guard<'_>| {
            let into = match std::mem::replace(&mut is_repeated, true) {
                true => &mut copy.get_or_insert_with(|| Buffer::new(into.len()))[..],
                false => &mut into[..],
            };
            match core.try_cache(state, &wanted)? {
                Cached::Parts(parts) => Ok(Some(Guard::unlocked(state, || concatenate(&parts, into)))),
                Cached::Nothing => core.read_to_end(&file, state, offset, into),
                Cached::LeaseEnded => Ok(None),
            }
        };
        let filled = core.under_lease(&file, &wanted.range, |_| (), attempt).map_err(Error::for_open_file)?;
        if let Some(copy) = copy {
            into[..filled].copy_from_slice(&copy[..filled]);
        }
        if filled > 0 {
            self.await_followers(file.inode.id, offset + filled as u64).map_err(Error::for_open_file)?;
        }
        Ok(filled)
    }

    /// As [`Self::read`], but returns references to the bytes, in consecutive parts. That saves copying cached bytes. The caller
    /// must [wait for the followers](Self::await_followers) itself.
    pub fn read_parts(
        &self,
        handle: Handle,
        offset: u64,
        length: usize,
        read_kind: ReadKind,
    ) -> Result<Vec<Bytes>> {
        let (core, file) = (&self.core, self.core.handles.get(handle)?);
        let range = offset..offset.saturating_add(length as u64);
        let wanted = CachedRead { handle, range, read_kind, is_copied: false };
        let attempt = |state: &mut Guard<'_>| match core.try_cache(state, &wanted)? {
            Cached::Parts(parts) => Ok(Some(parts)),
            Cached::Nothing => {
                let mut buffer = Buffer::skewed(length);
                let filled = core.read_to_end(&file, state, offset, &mut buffer)?;
                Ok(filled.map(|filled| vec![buffer.freeze().slice(..filled)]))
            }
            Cached::LeaseEnded => Ok(None),
        };
        // A page read whose lease has ended asks meta again, so no keeper may begin until it has its answer.
        let mut is_asking = false;
        let before_asking = |state: &mut State| {
            if matches!(read_kind, ReadKind::PageCache) && !std::mem::replace(&mut is_asking, true) {
                state.pages.keepers.asking_reads += 1;
            }
        };
        let outcome = core.under_lease(&file, &wanted.range, before_asking, attempt);
        if is_asking {
            file.inode.state.lock().pages.keepers.asking_reads -= 1;
            file.inode.changed.notify_all();
        }
        outcome.map_err(Error::for_open_file)
    }
}

/// What the cache has for a read.
enum Cached {
    Parts(Vec<Bytes>),
    Nothing,
    LeaseEnded,
}

impl Core {
    /// Repeats `attempt` until an attempt has begun and ended under the same lease. `attempt` returns `None` if it saw
    /// the lease end. `before_asking` is called before each attempt that may ask meta.
    fn under_lease<T>(
        self: &Arc<Self>,
        file: &OpenFile,
        range: &Range<u64>,
        mut before_asking: impl FnMut(&mut State),
        mut attempt: impl FnMut(&mut Guard<'_>) -> Result<Option<T>>,
    ) -> Result<T> {
        let inode = &file.inode;
        let mut state = inode.state.lock();
        inode.wait_while(&mut state, State::may_miss_stores)?;
        inode.await_write_backs(&mut state)?;
        let (mut awaited, mut max_awaited) = (Duration::ZERO, FIRST_MAX_AWAITED);
        let mut attempts = 0;
        loop {
            file.check_reads(&state)?;
            if !state.allows(Want::Cache) || state.is_mode_ending() {
                before_asking(&mut state);
            }
            attempts += 1;
            if attempts > MAX_SHARED_ATTEMPTS {
                inode.wait_while(&mut state, State::is_mode_ending)?;
                if !state.allows(Want::Cache) {
                    self.ask_for_lease(inode, &mut state, Want::Cache, Unsynced::Nothing)?;
                }
            }
            self.lease(inode, &mut state, Want::Read)?;
            file.check_reads(&state)?;
            if state.may_be_unreadable || state.has_refused_stores() {
                self.check_readable(inode, &mut state)?;
                continue;
            }
            state.frozen.check_not_lost(range)?;
            let (lease_generation, began) = (state.lease_generation, Moment::now());
            state.readers_awaited_until = state.readers_awaited_until.max(began + awaited);
            state.readers += 1;
            let outcome = attempt(&mut state);
            state.readers -= 1;
            let ended = Moment::now();
            (awaited, max_awaited) = (max_awaited.min(2 * (ended - began)), max_awaited.saturating_mul(2));
            if state.mode == LeaseMode::SharedRead {
                state.shared.last_used = ended;
            }
            if state.is_giving_up_mode {
                inode.changed.notify_all();
            }
            if !inode.session.is_valid() {
                Guard::unlocked(&mut state, || inode.session.wait_until_valid())?;
            }
            if let Some(outcome) = outcome.transpose().filter(|_| state.lease_generation == lease_generation)
            {
                return outcome;
            }
        }
    }

    fn try_cache(self: &Arc<Self>, state: &mut Guard<'_>, wanted: &CachedRead) -> Result<Cached> {
        if state.mode != LeaseMode::Cached {
            return Ok(Cached::Nothing);
        }
        let (range, lease_generation) =
            (wanted.range.start..wanted.range.end.min(state.attributes.size), state.lease_generation);
        if range.is_empty() {
            return Ok(Cached::Parts(Vec::new()));
        }
        Ok(match self.data.read_cached(&self.io, state, &CachedRead { range, ..*wanted })? {
            _ if state.lease_generation != lease_generation => Cached::LeaseEnded,
            Some(parts) => Cached::Parts(parts),
            None => Cached::Nothing,
        })
    }

    /// Reads as much of `into` as the file has. `None` if the lease ended first.
    fn read_to_end(
        self: &Arc<Self>,
        file: &OpenFile,
        state: &mut Guard<'_>,
        offset: u64,
        into: &mut [u8],
    ) -> Result<Option<usize>> {
        let (wanted, lease_generation) =
            (offset..offset.saturating_add(into.len() as u64), state.lease_generation);
        let mut known_size = self.size_for_read(&file.inode, state, &wanted)?;
        while let Some(before @ KnownSize { size, .. }) = known_size {
            let length = wanted.end.min(size).saturating_sub(offset) as usize;
            self.read_leased(file, state, offset..offset + length as u64, &mut into[..length])?;
            if state.lease_generation != lease_generation {
                break;
            }
            // If the file has grown meanwhile, stopping at the old size could return half of a write.
            let is_cut_short = length > 0 && length < into.len() && !size.is_multiple_of(CHUNK);
            if is_cut_short {
                known_size = self.size_after_fetch(&file.inode, state, &wanted, size)?;
            }
            if known_size.is_some_and(|after| before.still_ends_a_read(after)) {
                return Ok(Some(length));
            }
            if let Some(KnownSize { size, .. }) = known_size
                && let Some(length) = self.read_growing(&file.inode, state, offset, size, into)?
            {
                return Ok(Some(length));
            }
        }
        Ok(None)
    }

    /// The size to read up to. For a shared file only meta knows the size, and whether a hole has been filled, so this
    /// may ask meta. `None` if the lease ended meanwhile.
    fn size_for_read(
        &self,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        wanted: &Range<u64>,
    ) -> Result<Option<KnownSize>> {
        if !state.is_shared() || wanted.end <= state.attributes.size && !touches_hole(&state.layout, wanted) {
            return Ok(Some(KnownSize::cached(state.attributes.size)));
        }
        let lease_generation = state.lease_generation;
        state.locating_readers += 1;
        inode.changed.notify_all();
        let locate = Operation::Locate { inode: inode.id, bytes: wanted.clone() };
        let info = self.ask_for_info(inode, state, locate, None);
        state.locating_readers -= 1;
        let info = info?;
        match &info.grant {
            // Another thread's newer reply may have been applied first, but it need not have carried a layout.
            Some((LeaseMode::SharedRead | LeaseMode::SharedWrite(_), layout))
                if state.lease_generation == lease_generation =>
            {
                state.layout.overlay(layout);
                Ok(Some(KnownSize::of(&info)))
            }
            _ => Ok(None),
        }
    }

    /// As [`Self::size_for_read`], for a read that has fetched the bytes up to `size`. Meta gives no layout under a
    /// lease that it has recalled, so if the lease is ending this asks only for the size.
    fn size_after_fetch(
        &self,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        wanted: &Range<u64>,
        size: u64,
    ) -> Result<Option<KnownSize>> {
        if !state.is_shared() || !state.is_giving_up_mode {
            return self.size_for_read(inode, state, wanted);
        }
        let lease_generation = state.lease_generation;
        let latest = KnownSize::of(&*self.acquire(inode, state, Want::Status, None)?);
        let is_layout_enough =
            latest.size == size || !touches_hole(&state.layout, &(wanted.start..wanted.end.min(latest.size)));
        Ok((state.lease_generation == lease_generation && is_layout_enough).then_some(latest))
    }

    fn read_leased(
        self: &Arc<Self>,
        file: &OpenFile,
        state: &mut Guard<'_>,
        range: Range<u64>,
        into: &mut [u8],
    ) -> Result<()> {
        let inode = &file.inode;
        if range.is_empty() {
            return Ok(());
        }
        if state.owner.is_some() {
            return self.read_owned(inode, state, range, into);
        }
        let map = map(state, range);
        if let [(piece, Some(chunk))] = map[..]
            && state.is_shared()
        {
            return Guard::unlocked(state, || self.io.fetch_coalesced(piece, chunk, into));
        }
        Guard::unlocked(state, || self.io.fetch(&map, into))
    }
}

/// Returns the parts' total length.
fn concatenate(parts: &[Bytes], into: &mut [u8]) -> usize {
    parts.iter().fold(0, |filled, part| {
        into[filled..][..part.len()].copy_from_slice(part);
        filled + part.len()
    })
}

pub fn map(state: &State, range: Range<u64>) -> Map {
    pieces(range).map(|piece| (piece, state.locate(piece.index))).collect()
}
