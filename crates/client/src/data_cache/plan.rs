//! Turns a read and its prediction into extents: those that hold the read, and those to fetch in the background.
//!
//! Handing a fetch to another thread costs two wake-ups. So a reader that misses fetches the first part of its
//! read-ahead in the same request as its own bytes, and only large steps go to background threads. On a busy host,
//! where a fifth more processor time would cost more than the waiting saves, only long streams are fetched in the
//! background.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use catena_types::BLOCK_BYTES;

use super::extent::Extent;
use super::pattern::{FilePattern, Prediction, Read, Stride};
use super::store::{LeaseId, Store};
use crate::piece::CHUNK;

const BLOCK: u64 = BLOCK_BYTES as u64;
const MIN_BACKGROUND_BYTES: u64 = 256 << 10;
const LARGE_READ_BYTES: u64 = 512 << 10;
/// One huge page.
const MAX_STEP_BYTES: u64 = 2 << 20;
const MAX_AHEAD_BYTES: u64 = 16 << 20;
const MAX_STRIDED_FETCHES: u64 = 8;
/// A run may take this share of the read-ahead memory that is still free, so that some is always left for the next.
const SHARES_OF_ROOM: u64 = 4;
const MIN_PROTECTION: Duration = Duration::from_millis(50);
const MAX_PROTECTION: Duration = Duration::from_secs(5);
/// A run in a crowd may read this many times the free memory ahead, and so comes to hold three quarters of it all.
const ROOMS_IN_A_CROWD: u64 = 3;
/// So much takes long to arrive over full links.
const PROTECTION_IN_A_CROWD: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Plan {
    /// Consecutive extents that hold the whole read. If there are none, the reader fetches into its own buffer.
    pub sources: Vec<Arc<Extent>>,
    /// New extents after the read, to be fetched in the background.
    pub prefetches: Vec<Arc<Extent>>,
}

/// The bytes to fetch ahead after a read.
struct Window {
    end: u64,
    /// Background fetches are aligned to this.
    step: u64,
    /// How far a reader that misses fetches by itself.
    own_end: u64,
}

impl Window {
    fn new(read: &Read, ahead: u64) -> Self {
        let (start, size, length) = (read.range.end, read.file_size, read.range.end - read.range.start);
        // The kernel reads ahead of page faults in the background itself.
        let is_hand_off_cheap = (read.has_spare_cores && read.handle.is_some()) || (catena_types::knob(5) && (read.handle.is_none() || length < LARGE_READ_BYTES));
        let min_step = if is_hand_off_cheap { MIN_BACKGROUND_BYTES } else { MAX_STEP_BYTES };
        if length >= LARGE_READ_BYTES && ahead < 4 * length {
            // Fetching only a part of the next read would make two requests of one, and the reader would still wait.
            let reads =
                if is_hand_off_cheap || ahead >= 2 * min_step { (ahead + length / 2) / length } else { 0 };
            let end = size.min(start + reads * length);
            return Self { end, step: CHUNK, own_end: start };
        }
        let step = (1 << (ahead / 2).max(1).ilog2()).min(MAX_STEP_BYTES);
        if step < min_step {
            let end = if ahead == 0 { start } else { (start + ahead).next_multiple_of(BLOCK).min(size) };
            return Self { end: start, step: min_step, own_end: end };
        }
        let end = if start + ahead >= size { size } else { (start + ahead) / step * step };
        Self {
            end,
            step,
            own_end: if length >= step { start } else { start.next_multiple_of(step).min(end) },
        }
    }
}

pub(super) struct Planner<'a> {
    pub store: &'a mut Store,
    pub lease: LeaseId,
    pub read: &'a Read,
    pub prediction: &'a Prediction,
}

impl Planner<'_> {
    /// With `may_bypass`, a read that is wholly missing and needs nothing beyond itself gets no extents.
    pub fn plan(mut self, pattern: &mut FilePattern, may_bypass: bool) -> Plan {
        let range = self.read.range.clone();
        let window = Window::new(self.read, self.affordable_ahead());
        let is_missing = self.store.find(self.lease, range.start).is_err_and(|next| next >= range.end);
        let bypasses = may_bypass && is_missing && window.own_end == range.end;
        let sources = if bypasses { Vec::new() } else { self.cover_read(window.own_end) };
        let is_due = window.end > range.end && (pattern.advance_read_ahead(window.end) || is_missing);
        let prefetches = match self.prediction.stride {
            Some(stride) => self.prefetch_strided(stride),
            None if is_due => self.prefetch(range.end..window.end, &(range.end..window.end), window.step),
            None => Vec::new(),
        };
        Plan { sources, prefetches }
    }

    fn affordable_ahead(&mut self) -> u64 {
        if self.prediction.ahead == 0 {
            return 0;
        }
        let room = self.store.read_ahead_room(self.read.now) as u64;
        if self.prediction.loads_with_a_crowd {
            let all = room + self.store.unread_bytes() as u64;
            return ROOMS_IN_A_CROWD * room.min(all / (ROOMS_IN_A_CROWD + 1));
        }
        let max_ahead = MAX_AHEAD_BYTES.max(2 * (self.read.range.end - self.read.range.start));
        self.prediction.ahead.min(max_ahead).min(room / SHARES_OF_ROOM)
    }

    fn cover_read(&mut self, own_end: u64) -> Vec<Arc<Extent>> {
        let (mut sources, mut offset) = (Vec::new(), self.read.range.start);
        while offset < self.read.range.end {
            let extent = match self.store.find(self.lease, offset) {
                Ok(extent) => extent.clone(),
                Err(next) => self.fill_gap(offset..next.min((offset / CHUNK + 1) * CHUNK), own_end),
            };
            offset = extent.range.end;
            sources.push(extent);
        }
        sources
    }

    /// Makes an extent for the start of `gap`.
    fn fill_gap(&mut self, gap: Range<u64>, own_end: u64) -> Arc<Extent> {
        let (mut start, mut end) = (gap.start, self.read.range.end);
        // Servers send whole blocks anyway.
        if end - self.read.range.start < BLOCK {
            let block_start = gap.start / BLOCK * BLOCK;
            if self.store.find(self.lease, block_start).is_err_and(|next| next > gap.start) {
                start = block_start;
            }
            end = end.next_multiple_of(BLOCK).min(self.read.file_size);
        }
        let longer = start..own_end.max(end).min(gap.end);
        (own_end.min(gap.end) > self.read.range.end)
            .then(|| self.insert_ahead(longer, &gap))
            .flatten()
            .unwrap_or_else(|| self.store.insert(self.lease, start..end.min(gap.end), &gap))
    }

    /// Prefetches the furthest two of the reads that a stride predicts. Earlier reads have prefetched the nearer ones.
    fn prefetch_strided(&mut self, stride: Stride) -> Vec<Arc<Extent>> {
        let (Range { start, end }, size) = (self.read.range.clone(), self.read.file_size);
        // Reads that are closer together than a block share their fetches.
        let (spacing, memory) = (stride.bytes.unsigned_abs(), (end - start).max(BLOCK));
        let room = self.store.read_ahead_room(self.read.now) as u64 / SHARES_OF_ROOM;
        let max_fetches = (room.min(MAX_AHEAD_BYTES) / memory).min(MAX_STRIDED_FETCHES);
        let reads = stride.likely_reads.min(max_fetches * (BLOCK / spacing).max(1));
        let starts = (reads.max(2) - 1..=reads)
            .filter_map(|read| start.checked_add_signed(stride.bytes.checked_mul(read as i64)?));
        let mut prefetches = Vec::new();
        for next in starts.filter(|&next| next < size) {
            let wanted = next..size.min(next + (end - start));
            let blocks = wanted.start / BLOCK * BLOCK..wanted.end.next_multiple_of(BLOCK).min(size);
            let range = if end - start < BLOCK { blocks } else { wanted.clone() };
            let wanted = if spacing == end - start { range.clone() } else { wanted };
            prefetches.extend(self.prefetch(range, &wanted, CHUNK));
        }
        prefetches
    }

    fn prefetch(&mut self, range: Range<u64>, wanted: &Range<u64>, step: u64) -> Vec<Arc<Extent>> {
        let (mut prefetches, mut offset) = (Vec::new(), range.start);
        while offset < range.end {
            offset = match self.store.find(self.lease, offset) {
                Ok(extent) => extent.range.end,
                Err(next) => {
                    let end = range.end.min(next).min((offset / step + 1) * step);
                    let Some(extent) = self.insert_ahead(offset..end, wanted) else { break };
                    prefetches.push(extent);
                    end
                }
            };
        }
        prefetches
    }

    /// A run that has been quiet for several times its age has probably ended.
    fn insert_ahead(&mut self, range: Range<u64>, wanted: &Range<u64>) -> Option<Arc<Extent>> {
        let protection = match self.prediction.loads_with_a_crowd {
            true => PROTECTION_IN_A_CROWD,
            false => (4 * self.prediction.age).clamp(MIN_PROTECTION, MAX_PROTECTION),
        };
        self.store.insert_ahead(self.lease, range, wanted, self.read.now + protection)
    }
}
