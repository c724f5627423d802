//! Feeds one reader through a buffer of its own.
//!
//! A *stream* asks the servers for all that its reader is likely to want, and takes it in steps. The rest waits in the sockets,
//! so reading ahead needs no thread and no memory, and few bytes that turn out to be unwanted are ever copied.
//!
//! Bytes go through the host's cache instead if it has them, if they are likely to be read again, or if a run keeps losing what
//! was asked ahead for it, as when one thread reads several files in turn.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Weak};

use catena_chunk_client::Ahead;
use catena_types::{BLOCK_BYTES, Moment, has_spare_cores};

use super::pattern::{Prediction, Read};
use super::plan::{Plan, Planner};
use super::store::{LeaseId, Retention};
use super::{CachedRead, DataCache, FileData, retention_of};
use crate::chunk_io::ChunkIo;
use crate::inode::{Guard, Inode, State};
use crate::piece::{CHUNK, piece_of, pieces};
use crate::read::concatenate;
use crate::read::loans::LoanRequest;
use crate::{Handle, Result};

const BLOCK: u64 = BLOCK_BYTES as u64;
/// A reader can copy one step while the next is received.
const STEP_BYTES: u64 = 512 << 10;
/// Without spare cores, each round trip waits for two of them.
const BUSY_STEP_BYTES: u64 = 2 << 20;
/// Each chunk's part of this takes a lane.
const MAX_ASKED_BYTES: u64 = 12 << 20;
/// Less is as cheap through the cache, and more often read again.
const MIN_STREAMED_BYTES: u64 = 64 << 10;
/// A run that has lost what was asked ahead must read this many times as much without a break, before it may ask again.
const TIMES_AFTER_A_LOSS: u64 = 8;

/// One reader's place in the file that it read last.
#[derive(Default)]
pub struct Stream {
    file: Option<(Weak<Inode>, Handle)>,
    lease: Option<LeaseId>,
    lease_generation: u64,
    /// What the buffer holds.
    lent: Range<u64>,
    /// How much it has held since the reader last paused or jumped.
    unbroken_bytes: u64,
    /// The end of the last call that the file's pattern has seen.
    observed_to: u64,
    /// How far the reader is likely to go, and whether that call's bytes go through the cache.
    wanted_to: u64,
    uses_cache: bool,
    retention: Retention,
    /// Consecutive ranges, each within a chunk. A hole needs no request.
    asked: VecDeque<(Range<u64>, Option<Ahead>)>,
}

impl Stream {
    /// Gives up what has been asked ahead. Call it when the reader has been idle for a moment.
    pub fn pause(&mut self) {
        self.asked.clear();
        self.unbroken_bytes = 0;
    }

    /// Whether more of a call that ends at `call_end` has been asked for, and fits a buffer of `room` bytes.
    pub fn can_grow(&self, call_end: u64, room: usize) -> bool {
        let Range { start, end } = self.lent;
        (start + 1..call_end).contains(&end)
            && end - start + BLOCK <= room as u64
            && self.asked.front().is_some_and(|(next, _)| next.start == end)
    }

    pub(crate) fn grow(&mut self, io: &ChunkIo, into: &mut [u8]) -> Option<Range<u64>> {
        let inode = self.file.as_ref()?.0.upgrade()?;
        let (state, generation) = (&mut inode.state.lock(), self.lease_generation);
        let is_leased = |state: &State| inode.session.is_valid() && state.lease_generation == generation;
        is_leased(state).then_some(())?;
        let length =
            self.receive(io, state, &mut into[(self.lent.end - self.lent.start) as usize..]).ok()? as u64;
        let added = self.lent.end..self.lent.end + length;
        (is_leased(state) && state.frozen.check_not_lost(&added).is_ok()).then_some(())?;
        self.unbroken_bytes += length;
        state.data.lent_bytes += length;
        self.lent.end = added.end;
        Some(added)
    }

    /// Tells the last file's pattern of the calls that the buffer has served.
    pub(crate) fn turn_to(&mut self, inode: &Arc<Inode>, handle: Handle, request: &LoanRequest) {
        let unseen = self.observed_to..request.used_to.min(self.lent.end);
        if let Some((last, handle)) = self.file.replace((Arc::downgrade(inode), handle))
            && !unseen.is_empty()
            && !request.is_continued
            && let Some(last) = last.upgrade()
        {
            self.observed_to = unseen.end;
            last.state.lock().data.pattern.extend_run(handle, unseen);
        }
    }

    /// Gives up what has been asked for before `offset`, or all of it if that byte is not among it.
    fn skip_to(&mut self, offset: u64) {
        if offset != self.lent.end {
            self.unbroken_bytes = 0;
        }
        while self.asked.pop_front_if(|(range, _)| !range.contains(&offset)).is_some() {}
        if let Some((range, _)) = self.asked.front_mut() {
            range.start = offset;
        }
    }

    /// Asks in few large requests, and early enough that the reader need not wait.
    fn ask(&mut self, io: &ChunkIo, state: &State, needed: &Range<u64>, gap_end: u64) {
        let asked_to = self.asked.back().map_or(needed.start, |(range, _)| range.end);
        let limit = gap_end.min((needed.start + MAX_ASKED_BYTES) / CHUNK * CHUNK);
        let end = self.wanted_to.max(needed.end).next_multiple_of(BLOCK).min(limit);
        if asked_to < end
            && (asked_to < needed.end || end - asked_to >= CHUNK.min(2 * (asked_to - needed.start)))
        {
            self.asked.extend(pieces(asked_to..end).map(|piece| {
                let range = piece.start()..piece.start() + u64::from(piece.length);
                (range, state.locate(piece.index).map(|chunk| io.ask_ahead(piece, chunk)))
            }));
        }
    }

    /// A long step leaves a short one in the sockets, so that the reader shows its progress in time for the next request.
    fn step_bytes(&self) -> u64 {
        let asked: u64 = self.asked.iter().map(|(range, _)| range.end - range.start).sum();
        let limit = if has_spare_cores() { STEP_BYTES } else { BUSY_STEP_BYTES };
        asked.saturating_sub(STEP_BYTES).clamp(STEP_BYTES, limit)
    }

    /// Takes the start of what has been asked for, and returns its length.
    fn receive(&mut self, io: &ChunkIo, state: &mut Guard<'_>, into: &mut [u8]) -> Result<usize> {
        let step_bytes = self.step_bytes().min(into.len() as u64);
        let (range, mut ahead) = self.asked.pop_front().expect("the reader's next byte has been asked for");
        let step = range.start..range.end.min((range.start + step_bytes) / BLOCK * BLOCK);
        let (piece, chunk) = (piece_of(&step, step.start / CHUNK), state.locate(step.start / CHUNK));
        Guard::unlocked(state, || {
            io.fetch_asked(piece, chunk, ahead.as_mut(), &mut into[..piece.length as usize])?;
            if step.end < range.end {
                self.asked.push_front((step.end..range.end, ahead));
            }
            Ok(piece.length as usize)
        })
    }
}

/// Where a buffer's next bytes come from.
enum Source {
    Cache(Read, Plan),
    /// The cache has nothing before this offset.
    Servers(u64),
}

impl DataCache {
    /// Returns the lease's number, and the range that `into` now holds. The lease may have ended meanwhile.
    pub fn fill(
        self: &Arc<Self>,
        io: &Arc<ChunkIo>,
        state: &mut Guard<'_>,
        request: &LoanRequest,
        stream: &mut Stream,
        into: &mut [u8],
    ) -> Result<(u64, Range<u64>)> {
        let State { data, lease_generation, attributes, .. } = &mut **state;
        let (generation, size, offset) = (*lease_generation, attributes.size, request.offset);
        let (lease, needed) = (data.lease_id(self, generation), offset..request.call.end.min(size));
        if stream.lease.replace(lease) != Some(lease) {
            (stream.lent, stream.wanted_to, stream.lease_generation) = (0..0, 0, generation);
            stream.pause();
        }
        if needed.is_empty() || stream.lent.contains(&offset) {
            return Ok((lease.0, stream.lent.clone()));
        }
        stream.skip_to(offset);
        let handle = stream.file.as_ref().expect("the stream has been turned to the file").1;
        let call = CachedRead {
            handle,
            range: request.call.start..needed.end,
            read_kind: request.read_kind,
            is_copied: false,
        };
        let read = Read::new(&call, size, Moment::now(), has_spare_cores());
        let read = Read { is_in_a_crowd: io.chunks.is_in_a_crowd(read.now), ..read };
        let source = self.choose(data, read, request, stream);
        stream.lent = 0..0;
        let (parts, gap_end) = match source {
            Source::Cache(read, plan) => {
                (self.follow(io, state, lease, &read, plan, stream.retention)?, size)
            }
            Source::Servers(gap_end) => (None, gap_end.min(size)),
        };
        let length = match parts {
            _ if state.lease_generation != generation => 0,
            Some(parts) => Guard::unlocked(state, || concatenate(&parts, into)),
            None => {
                stream.ask(io, state, &needed, gap_end);
                let asked_to = stream.asked.back().map_or(0, |(range, _)| range.end);
                state.data.pattern.record_streamed(stream.observed_to, asked_to);
                stream.receive(io, state, into)?
            }
        };
        stream.unbroken_bytes += length as u64;
        state.data.lent_bytes += length as u64;
        stream.lent = offset..offset + length as u64;
        // The reader will not ask again for the bytes beyond its call.
        state.frozen.check_not_lost(&stream.lent).inspect_err(|_| stream.lent = 0..0)?;
        Ok((lease.0, stream.lent.clone()))
    }

    fn choose(
        &self,
        file: &mut FileData,
        mut read: Read,
        request: &LoanRequest,
        stream: &mut Stream,
    ) -> Source {
        let (offset, call, lease) =
            (request.offset, read.range.clone(), stream.lease.expect("the stream has been set up"));
        let asked_to = stream.asked.back().map(|(range, _)| range.end);
        let is_observed = request.is_continued && stream.observed_to == call.end;
        if let Some(asked_to) = asked_to.filter(|&end| is_observed && end >= stream.wanted_to) {
            return Source::Servers(asked_to);
        }
        self.with(|store, host| {
            let mut prediction = Prediction::default();
            if !is_observed {
                prediction = file.pattern.observe(&read, host);
                if request.advised_end > call.end {
                    (prediction.ahead, prediction.stride) =
                        ((request.advised_end - call.end).min(MAX_ASKED_BYTES), None);
                }
                (stream.observed_to, stream.wanted_to) =
                    (call.end, read.file_size.min(call.end + prediction.ahead));
                let retention = retention_of(request.read_kind, &prediction);
                let is_kept = match retention {
                    Retention::Never => false,
                    Retention::IfCheap => {
                        store.keeps_cheaply(CHUNK as usize, file.lent_bytes >= read.file_size, read.now)
                    }
                    Retention::IfRoom | Retention::Urgent => true,
                };
                let may_stream = (asked_to.is_some()
                    || !file.pattern.has_lost_stream(offset)
                    || stream.unbroken_bytes > TIMES_AFTER_A_LOSS * prediction.ahead)
                    && prediction.stride.is_none()
                    && !prediction.loads_with_a_crowd
                    && stream.wanted_to - call.start >= MIN_STREAMED_BYTES;
                (stream.retention, stream.uses_cache) = (retention, is_kept || !may_stream);
            }
            let end = match (asked_to, store.find(lease, asked_to.unwrap_or(offset))) {
                (_, Err(gap_end)) if !stream.uses_cache => return Source::Servers(gap_end),
                (Some(asked_to), _) => return Source::Servers(asked_to),
                (None, Ok(extent)) if !stream.uses_cache => extent.range.end.min(stream.wanted_to),
                (None, _) => stream.wanted_to,
            };
            // The cache takes what is lent for read, and may free it. So a reader gets more only as it uses it up.
            let earned = 4 * stream.unbroken_bytes;
            read.range =
                offset..end.min((offset + STEP_BYTES) / BLOCK * BLOCK).min(call.end.max(offset + earned));
            prediction.ahead = if stream.uses_cache { stream.wanted_to - read.range.end } else { 0 };
            let plan =
                Planner { store, lease, read: &read, prediction: &prediction }.plan(&mut file.pattern, false);
            Source::Cache(read, plan)
        })
    }
}
