//! Calls that the kernel splits into several requests, or *parts*.
//!
//! A request holds at most 16 MiB, and a limited number of the caller's pages: 256 before Linux 6.13. Each segment of a
//! vector takes at least one. No request says whether its call goes on, so the mount [looks at the caller](callers) of any
//! that is long enough to be a part. It then serves ahead of that request, in [`steps`] that end where chunks do:
//!
//! - A synchronous call sends its next part only after the answer. A write's further bytes come from the caller's memory, and
//!   a read's are kept for it. [`progress`] remembers how far such a call has been served.
//! - An asynchronous call sends all its parts at once. The first gathers the others from the [`queue`].
//! - If neither works, [`unfinished`] remembers a write for the parts that may follow. [`plan`] decides what becomes of each.
//!   A read leaves a [seam](seams) for them.
//!
//! Invariants:
//! - No part of a write is answered before its bytes have been written.
//! - Bytes that were read ahead go only to the call for which they were read.
//! - No lease is kept between two parts.

pub mod answers;
pub mod callers;
mod glances;
mod long_writes;
pub mod plan;
pub mod progress;
pub mod queue;
pub mod seams;
pub mod steps;
pub mod submission;
pub mod surveys;
pub mod unfinished;

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use catena_types::PageSize;
use parking_lot::Mutex;

use self::answers::Answers;
use self::glances::Glances;
use self::long_writes::LongWrites;
use self::progress::ProgressTable;
use self::queue::Queue;
use self::seams::Seams;
use self::steps::MAX_STEP;
use self::unfinished::UnfinishedWrites;
use crate::fuse::abi::{InHeader, READ_LOCKOWNER, TransferIn, WRITE_CACHE, opcode};
use crate::fuse::{Device, Kills, MAX_DATA_BYTES, MAX_PARTIAL_PAGES, Request};
use crate::kernel::records::Records;

/// A call fails if its caller withholds the rest of it for this long, where others may be waiting.
pub const MAX_WAIT_FOR_CALLER: Duration = Duration::from_secs(30);

/// What the mount knows of the split calls in progress.
pub struct SplitCalls {
    pub limits: PartLimits,
    pub progress: ProgressTable,
    pub long_writes: LongWrites,
    pub queue: Queue,
    pub unfinished: UnfinishedWrites,
    pub answers: Answers,
    pub seams: Seams,
    pub kills: Kills,
    /// The threads that were last seen to compute while their request was in flight.
    busy_threads: Mutex<HashSet<u32>>,
    glances: Arc<Glances>,
}

impl SplitCalls {
    pub fn restore(device: &Arc<Device>, records: &Records) -> anyhow::Result<Self> {
        let limits = PartLimits { max_pages: device.max_request_pages(), page: PageSize::of_this_machine() };
        Ok(Self {
            limits,
            progress: ProgressTable::restore(records)?,
            long_writes: LongWrites::start()?,
            queue: Queue::new(limits),
            unfinished: UnfinishedWrites::restore(records)?,
            answers: Answers::restore(records, |request| device.reclaim(request))?,
            seams: Seams::restore(records)?,
            kills: Kills::default(),
            busy_threads: Mutex::default(),
            glances: Glances::new(device.clone()),
        })
    }

    /// A write that gathers its parts needs requests to be received.
    pub fn delays_handover(&self) -> bool {
        self.queue.ungathered_writes() > 0
    }

    /// Call for each part that a predecessor has left unanswered, before any request is served.
    pub fn inherit(&self, part: Part) {
        if !part.is_write() {
            self.queue.keep_place(part);
        } else if self.progress.before(&part).is_none() && self.progress.decided_for(&part).is_none() {
            self.fail_later_parts(&part);
        }
    }

    /// The same, for a write that the kernel has failed, because the predecessor died while it received it.
    pub fn inherit_failed(&self, write: Part) {
        match self.progress.before(&write) {
            Some(progress) => self.progress.cut_short(progress),
            None => self.fail_later_parts(&write),
        }
    }

    fn fail_later_parts(&self, write: &Part) {
        if self.limits.may_go_on(write.transfer.size) && !callers::is_synchronous(write) {
            self.unfinished.note(write, Some(unfinished::Fate::Failed));
        }
    }

    /// Call once a read or a write has been answered.
    pub fn forget(&self, request: InHeader) {
        self.progress.forget_if_finished(request);
        self.answers.forget(request.unique);
        self.seams.forget(request);
    }

    /// Forgets the calls through a handle that has been released.
    pub fn release(&self, handle: u64) {
        self.progress.release(handle);
        self.queue.release(handle);
        self.seams.release(handle);
        self.unfinished.forget(handle);
    }
}

/// The request of a program's read or write, which may be all of that call.
#[derive(Clone, Copy)]
pub struct Part {
    pub header: InHeader,
    pub transfer: TransferIn,
}

impl Part {
    /// `None` for any other request, for those of the page cache, and for those of hidden callers.
    pub fn of(request: &Request) -> Option<Self> {
        let (header, transfer) = (request.header, request.arguments.clone().take::<TransferIn>().ok()?);
        let is_direct = match header.opcode {
            opcode::READ => transfer.transfer_flags & READ_LOCKOWNER != 0,
            opcode::WRITE => transfer.transfer_flags & WRITE_CACHE == 0,
            _ => false,
        };
        (is_direct && header.pid != 0).then_some(Self { header, transfer })
    }

    pub fn bytes(&self) -> Range<u64> {
        self.transfer.offset..self.transfer.offset.saturating_add(self.transfer.size.into())
    }

    pub fn is_write(&self) -> bool {
        self.header.opcode == opcode::WRITE
    }

    pub fn has_o_append(&self) -> bool {
        self.transfer.flags & libc::O_APPEND != 0
    }

    /// The same request, for other bytes.
    pub fn for_bytes(&self, bytes: &Range<u64>) -> Self {
        let transfer =
            TransferIn { offset: bytes.start, size: (bytes.end - bytes.start) as u32, ..self.transfer };
        Self { transfer, ..*self }
    }
}

/// Where this mount's kernel ends a part.
#[derive(Clone, Copy)]
pub struct PartLimits {
    max_pages: usize,
    page: PageSize,
}

impl PartLimits {
    /// Whether any call can go on after a request of this size.
    pub fn may_go_on(self, size: u32) -> bool {
        let in_whole_pages = self.max_pages.saturating_sub(MAX_PARTIAL_PAGES) * self.page.bytes();
        size as usize >= in_whole_pages.max(self.max_pages).min(MAX_DATA_BYTES)
    }

    /// Whether `bytes` is long enough for a request after which a call goes on.
    pub fn holds_a_part(self, bytes: Range<u64>) -> bool {
        self.may_go_on(bytes.end.saturating_sub(bytes.start).try_into().unwrap_or(u32::MAX))
    }

    /// The kernel ends an asynchronous read at its remembered size, but rounds the length up by this unit.
    fn rounding_unit(self) -> u64 {
        (self.max_pages * self.page.bytes()) as u64
    }

    /// A cut read can also end with an earlier part, if the next one met the end of the file before that grew.
    pub fn shortest_cut(self) -> u64 {
        self.rounding_unit().min(MAX_STEP)
    }

    /// `fuse_round_up` sets the bits of a mask, although its unit may be no power of two.
    pub fn has_length_of_a_cut(self, size: u32) -> bool {
        let mask = self.rounding_unit() - 1;
        u64::from(size).wrapping_sub(1) & mask == mask
    }

    /// Whether a cut read can end with a part that has these bytes.
    pub fn may_end_a_cut(self, bytes: Range<u64>) -> bool {
        let has_equal_parts = !self.may_go_on(MAX_DATA_BYTES as u32 - 1);
        let factor = if has_equal_parts { 1 << self.rounding_unit().trailing_zeros() } else { 1 };
        bytes.end >= self.shortest_cut() && (bytes.end - bytes.start).is_multiple_of(MAX_STEP.min(factor))
    }

    /// Whether a call with a single buffer can.
    pub fn is_full(self, size: u32) -> bool {
        size as usize >= (self.max_pages.saturating_sub(1) * self.page.bytes()).min(MAX_DATA_BYTES)
    }

    /// Whether a call can go on after a request of this size, although its segments average a page.
    pub fn is_long(self, size: u32) -> bool {
        self.may_go_on(size) && self.is_full(size.saturating_mul(2))
    }

    /// Whether the next parts are awaited, if this one is asynchronous.
    pub fn gathers(self, part: &Part) -> bool {
        self.may_go_on(part.transfer.size)
            && (part.is_write() || self.is_long(part.transfer.size) || !callers::is_synchronous(part))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_read_has_the_length_that_the_kernels_mask_gives() {
        const MIB: u64 = 1 << 20;
        let page = PageSize::of_this_machine();
        let raised = PartLimits { max_pages: 24 * MIB as usize / page.bytes(), page };
        let cuts = (1..=64).filter(|length| raised.has_length_of_a_cut(length << 20));
        assert_eq!(Vec::from_iter(cuts), [24, 32, 56, 64]);
        let low = PartLimits { max_pages: MIB as usize / page.bytes(), page };
        assert_eq!([4096, 1 << 20].map(|size| low.has_length_of_a_cut(size)), [false, true]);
        assert_eq!([0..512, MIB..MIB + 512].map(|bytes| low.may_end_a_cut(bytes)), [false, true]);
    }

    #[test]
    fn with_enough_pages_only_the_longest_request_can_be_a_part() {
        for page in [PageSize::of_this_machine(), PageSize::LARGEST] {
            let raised = PartLimits { max_pages: MAX_DATA_BYTES / page.bytes() + MAX_PARTIAL_PAGES, page };
            assert_eq!([(16 << 20) - 1, 16 << 20].map(|size| raised.may_go_on(size)), [false, true]);
            let fixed = PartLimits { max_pages: 256, page };
            assert_eq!([255, 256].map(|size| fixed.may_go_on(size)), [false, true]);
        }
    }
}
