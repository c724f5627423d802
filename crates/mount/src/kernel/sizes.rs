//! The sizes that the kernel may have cached for a file when it made a request that has yet to be served.
//!
//! The kernel puts its cached size into two kinds of request without marking them: as the offset of an `RWF_APPEND`
//! write, and as the length of the truncate that follows a failed asynchronous write. If another host has changed the
//! file, obeying either would destroy data. [`Sizes`] therefore over-approximates. A size that the kernel never used
//! only costs a check, but a missing size could lose data.
//!
//! - This host's writes and truncates hold the kernel's inode lock, so each *replaces* the size before it.
//! - A `stat` or a lookup takes no lock. It can change the size just after an append has chosen its offset, and the
//!   append can then take any time to arrive. So the earlier size stays possible, until a request at that exact offset
//!   has been answered or nothing has the file open for writing.
//! - The mount can [take the lock](crate::fuse::own_calls::InodeLocks) itself to raise the size. An append at the latest
//!   size extends the file, so it holds the lock until it is answered. Such a raise therefore replaces that size too.
//! - An asynchronous write inside the kernel's size holds no lock once it is sent, and never changes that size. If the
//!   size falls meanwhile, the write is *late*: it looks like one that makes the size grow.
//! - The kernel splits a long asynchronous append into several requests, which can be served in any order. So a write
//!   that starts far enough beyond a possible size may be a later part of an append.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use serde::{Deserialize, Serialize};

/// Beyond this many, the lowest earlier sizes are merged into one range, with all that lies between them.
const MAX_EARLIER_RANGES: usize = 4096;
/// Linux shortens any longer write to this.
const MAX_CALL_BYTES: u64 = 2 << 30;

/// The set of sizes that the kernel may have cached for one FUSE node.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Sizes {
    latest: u64,
    /// Earlier sizes that are still possible, in order. Shared, because every request copies its node's record.
    earlier_sizes: Arc<Vec<Range<u64>>>,
    /// No synchronous append that is still to be served began below this.
    lowest: u64,
    highest: u64,
    /// When a write last made the kernel's size larger for certain, and that size.
    #[serde(skip)]
    extended: Option<(Instant, u64)>,
    /// An unlocked reply has lowered the size, so a write that ends at or below `highest` may be late.
    #[serde(skip)]
    has_fallen: bool,
    /// Counts the answers that may have lowered the kernel's size.
    #[serde(skip)]
    falls: u64,
    /// The kernel's size has been at least this since the mount last had the inode lock.
    #[serde(skip)]
    locked_size: u64,
    ambiguous: Option<AmbiguousWrite>,
    /// Sizes that are being sent with `Device::raise_size`, which can take effect even after a later truncate.
    raising: Vec<u64>,
}

/// A write that may have been an append, and whose caller could not be inspected to find out.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct AmbiguousWrite {
    pub offset: u64,
    /// The write is the last request of its system call: it is too short to be an earlier part of a split call.
    pub ends_call: bool,
    /// The kernel's size was at least this by the time it was answered.
    pub raised_to: u64,
}

/// What was known when the mount took the inode lock.
#[derive(Clone, Copy)]
pub struct AtLock {
    /// The latest size, unless a larger one may have let an append at it go.
    unused_size: Option<u64>,
    falls: u64,
}

impl Sizes {
    /// The kernel's size is known to be exactly `size`.
    pub fn only(size: u64) -> Self {
        Self { latest: size, lowest: size, highest: size, ..Self::default() }
    }

    pub fn may_have_been(&self, size: u64) -> bool {
        size == self.latest || self.raising.contains(&size) || self.is_earlier_size(size)
    }

    pub fn has_earlier_size_in(&self, sizes: Range<u64>) -> bool {
        let first = self.earlier_sizes.get(self.first_ending_after(sizes.start));
        first.is_some_and(|it| it.start.max(sizes.start) < sizes.end)
    }

    fn is_earlier_size(&self, size: u64) -> bool {
        self.earlier_sizes.get(self.first_ending_after(size)).is_some_and(|it| it.start <= size)
    }

    /// Whether a write that ends at `end` certainly extends the file as the kernel knows it. The kernel makes such a
    /// write synchronous.
    pub fn is_extended_by(&self, end: u64) -> bool {
        end > self.highest
    }

    /// Whether an append whose caller waits can be at `offset`. Any other append is rare.
    pub fn may_be_awaited_append(&self, offset: u64) -> bool {
        offset >= self.lowest.max(self.locked_size)
    }

    /// Whether a write at `offset` may be a later part of an append, even if the kernel may also have had that size.
    pub fn may_be_later_part(&self, offset: u64, min_part_bytes: u64) -> bool {
        offset >= self.lowest + min_part_bytes
    }

    pub fn at_lock(&self) -> AtLock {
        let is_unused = self.raising.is_empty() && !self.is_earlier_size(self.latest);
        AtLock { unused_size: is_unused.then_some(self.latest), falls: self.falls }
    }

    /// The kernel's size has been raised to `size`. The mount has had the inode lock since `at_lock`, and still has.
    pub fn note_locked_raise(&mut self, at_lock: AtLock, size: u64) {
        if at_lock.falls != self.falls || self.latest < size {
            return;
        }
        self.locked_size = size;
        if let Some(old) = at_lock.unused_size.filter(|&old| old < size) {
            self.rule_out(old);
            if self.lowest == old {
                self.lowest = size;
            }
        }
    }

    fn note_fall(&mut self, size: u64) {
        (self.falls, self.locked_size) = (self.falls + 1, self.locked_size.min(size));
    }

    pub fn begin_raise(&mut self, size: u64) {
        self.raising.push(size);
    }

    pub fn is_being_raised_past(&self, size: u64) -> bool {
        self.raising.iter().any(|&raising| raising > size)
    }

    pub fn end_raise(&mut self, size: u64) {
        if let Some(index) = self.raising.iter().position(|&raising| raising == size) {
            self.raising.swap_remove(index);
        }
    }

    /// If `write` may be all or part of an append, returns the size that the file must have for it to be harmless.
    /// Every request but the last of a call has at least `min_part_bytes`.
    pub fn check_write(&mut self, write: &Range<u64>, min_part_bytes: u64) -> Option<u64> {
        let ends_call = write.end - write.start < min_part_bytes;
        // A retry, or a second last part, shows that the earlier call has ended.
        let is_over =
            |earlier: &mut AmbiguousWrite| earlier.offset == write.start || (earlier.ends_call && ends_call);
        if let Some(earlier) = self.ambiguous.take_if(is_over) {
            self.lowest = self.lowest.max(earlier.raised_to);
        }
        let later_parts = self.lowest + min_part_bytes..self.highest + MAX_CALL_BYTES;
        if self.may_have_been(write.start) {
            Some(write.start)
        } else {
            later_parts.contains(&write.start).then_some(self.lowest)
        }
    }

    /// Call before sending `size` in a reply for which the kernel holds no inode lock, such as `GETATTR`.
    pub fn record_unlocked_reply(&mut self, size: u64, fetched_after: Instant) {
        let is_overtaken = self.extended.is_some_and(|(time, end)| fetched_after <= time && size < end);
        if size == self.latest || is_overtaken {
            return;
        }
        self.keep_possible(self.latest);
        if size < self.latest {
            self.keep_possible(size);
            self.note_fall(size);
            (self.has_fallen, self.ambiguous) = (true, None);
        }
        (self.latest, self.lowest, self.highest) = (size, self.lowest.min(size), self.highest.max(size));
    }

    /// For an answer whose size the kernel adopts only if its own size is larger.
    pub fn allow_shrinking_to(&mut self, size: u64) {
        if size < self.highest && size != self.latest {
            self.keep_possible(size);
            self.note_fall(size);
            self.lowest = self.lowest.min(size);
        }
    }

    /// For a reply whose size the kernel applies while it holds the inode lock.
    pub fn replace(&mut self, size: u64) {
        self.note_fall(size);
        (self.latest, self.lowest, self.highest) = (size, size, self.highest.max(size));
        (self.extended, self.has_fallen, self.ambiguous) = (None, false, None);
    }

    /// Whether the kernel's size, which is at least `min_size`, may stay below the end of `write`.
    pub fn may_be_late(&self, write: &Range<u64>, min_size: u64) -> bool {
        self.has_fallen && !write.is_empty() && min_size < write.end && !self.is_extended_by(write.end)
    }

    /// Call before a write is answered. The kernel's size is at least `min_size` without it.
    pub fn note_write(&mut self, write: Range<u64>, min_size: u64, ambiguous: Option<AmbiguousWrite>) {
        self.ambiguous = ambiguous.or(self.ambiguous);
        if self.may_be_late(&write, min_size) {
            self.keep_possible(self.latest.min(write.end));
            self.latest = self.latest.max(write.end);
            return;
        }
        let is_extension = self.is_extended_by(write.end);
        if !write.is_empty() && (is_extension || write.start != self.latest) {
            self.rule_out(write.start);
        }
        if ambiguous.is_none() {
            self.lowest = self.lowest.max(write.end);
        } else if write.start > self.latest {
            // The first part of the same call may be still to come.
            self.keep_possible(self.latest);
        }
        self.latest = self.latest.max(write.end);
        if min_size < write.end && write.end < self.latest {
            // The kernel may have ignored the latest size.
            self.keep_possible(write.end);
        }
        if is_extension {
            (self.highest, self.extended) = (write.end, Some((Instant::now(), write.end)));
            self.has_fallen = false;
        }
    }

    /// The kernel sends the next part of a long append at `end`, even if a `stat` has raised its size further.
    pub fn expect_next_part(&mut self, end: u64) {
        if end < self.latest {
            self.keep_possible(end);
        }
    }

    /// Call before a write is refused.
    pub fn note_refusal(&mut self, write: AmbiguousWrite, end: u64) {
        if !self.may_have_been(write.offset) && end > write.raised_to {
            // If an earlier part of the call succeeds, the kernel counts this part in its size too.
            self.keep_possible(end);
            self.highest = self.highest.max(end);
        }
        if write.offset < write.raised_to {
            self.rule_out(write.offset);
        }
        self.ambiguous = Some(write);
    }

    /// Forgets the sizes that are no longer possible. Call only when no request can be in flight, and the kernel's size
    /// is at least `min_size`.
    pub fn prune(&mut self, min_size: u64) {
        let passed = self.first_ending_after(min_size);
        let earlier_sizes = Arc::make_mut(&mut self.earlier_sizes);
        earlier_sizes.drain(..passed);
        earlier_sizes.iter_mut().take(1).for_each(|range| range.start = range.start.max(min_size));
        (self.lowest, self.has_fallen) = (min_size, false);
        self.highest = self.earlier_sizes.last().map_or(0, |range| range.end - 1).max(self.latest);
    }

    /// Removes `size` from the earlier sizes. Call only when the kernel's size is something else, and the request that
    /// carried `size` is being answered.
    pub fn rule_out(&mut self, size: u64) {
        self.make_room();
        let index = self.first_ending_after(size);
        if let Some(range) = self.earlier_sizes.get(index).filter(|range| range.start <= size).cloned() {
            let rest = [range.start..size, size + 1..range.end].into_iter().filter(|rest| !rest.is_empty());
            Arc::make_mut(&mut self.earlier_sizes).splice(index..=index, rest);
        }
    }

    /// Whether [`Self::merged`] would lose nothing.
    pub fn fits_in(&self, max_ranges: usize) -> bool {
        self.earlier_sizes.len() <= max_ranges
    }

    /// A superset in which the lowest earlier sizes are merged, so that `max_ranges` are left.
    pub fn merged(&self, max_ranges: usize) -> Self {
        let mut merged = self.clone();
        if !self.fits_in(max_ranges) {
            let mut kept = self.earlier_sizes[self.earlier_sizes.len() - max_ranges..].to_vec();
            kept[0].start = self.earlier_sizes[0].start;
            merged.earlier_sizes = Arc::new(kept);
        }
        merged
    }

    /// For a kernel whose sizes are either `self` or the more recent `other`.
    pub fn or(&self, other: &Self) -> Self {
        let mut ranges = Vec::from_iter(self.earlier_sizes.iter().chain(&*other.earlier_sizes).cloned());
        if self.latest != other.latest {
            ranges.extend([self.latest, other.latest].map(|size| size..size + 1));
        }
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, kept| {
            let overlaps = next.start < kept.end;
            if overlaps {
                kept.end = kept.end.max(next.end);
            }
            overlaps
        });
        Self {
            latest: self.latest.max(other.latest),
            earlier_sizes: Arc::new(ranges),
            lowest: self.lowest.min(other.lowest),
            highest: self.highest.max(other.highest),
            extended: None,
            has_fallen: self.has_fallen || other.has_fallen,
            falls: other.falls,
            locked_size: 0,
            ambiguous: None,
            raising: other.raising.clone(),
        }
    }

    /// Call in a successor process. The raises of the dead process may or may not have taken effect, even late.
    pub fn abandon_raises(&mut self) {
        for size in std::mem::take(&mut self.raising) {
            self.keep_possible(size);
            self.highest = self.highest.max(size);
        }
    }

    fn keep_possible(&mut self, size: u64) {
        let index = self.first_ending_after(size);
        if self.earlier_sizes.get(index).is_none_or(|range| size < range.start) {
            Arc::make_mut(&mut self.earlier_sizes).insert(index, size..size + 1);
            self.make_room();
        }
    }

    fn make_room(&mut self) {
        if self.earlier_sizes.len() > MAX_EARLIER_RANGES {
            let earlier_sizes = Arc::make_mut(&mut self.earlier_sizes);
            let merged = MAX_EARLIER_RANGES / 8;
            earlier_sizes[merged].start = earlier_sizes[0].start;
            earlier_sizes.drain(..merged);
        }
    }

    fn first_ending_after(&self, size: u64) -> usize {
        self.earlier_sizes.partition_point(|range| range.end <= size)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PART: u64 = 1000;

    #[test]
    fn a_size_that_a_stat_has_passed_is_possible_until_a_write_comes_at_it() {
        let mut sizes = Sizes::only(0);
        sizes.note_write(0..10, 0, None);
        sizes.record_unlocked_reply(20, Instant::now());
        sizes.note_write(20..30, 20, None);
        assert_eq!(
            [0, 10, 15, 20, 30].map(|size| sizes.may_have_been(size)),
            [false, true, false, false, true]
        );
        sizes.note_write(10..11, 30, None);
        assert!(!sizes.may_have_been(10));
    }

    #[test]
    fn a_raise_under_the_lock_replaces_only_a_size_that_no_append_can_be_using() {
        let raise = |sizes: &mut Sizes, size, meanwhile: fn(&mut Sizes)| {
            let at_lock = sizes.at_lock();
            sizes.record_unlocked_reply(size, Instant::now());
            meanwhile(sizes);
            sizes.note_locked_raise(at_lock, size);
        };
        let mut sizes = Sizes::only(0);
        sizes.record_unlocked_reply(10, Instant::now());
        raise(&mut sizes, 20, |_| ());
        assert_eq!([0, 10, 20].map(|size| sizes.may_have_been(size)), [true, false, true]);
        assert_eq!([0, 20].map(|size| sizes.may_be_awaited_append(size)), [false, true]);
        // The kernel may adopt the first of these replies, and ignore the second.
        raise(&mut sizes, 30, |it| {
            [20, 30].into_iter().for_each(|size| it.record_unlocked_reply(size, Instant::now()))
        });
        assert!(sizes.may_have_been(20) && sizes.may_be_awaited_append(20));
    }

    #[test]
    fn a_stat_that_this_hosts_own_write_overtook_adds_no_size() {
        let (mut sizes, fetched_after) = (Sizes::only(0), Instant::now());
        sizes.note_write(0..10, 0, None);
        sizes.record_unlocked_reply(0, fetched_after);
        assert_eq!([0, 10].map(|size| sizes.may_have_been(size)), [false, true]);
    }

    #[test]
    fn no_size_is_forgotten_for_lack_of_room_and_each_can_still_be_ruled_out() {
        let mut sizes = Sizes::only(0);
        let reported = (1..3 * MAX_EARLIER_RANGES as u64).map(|step| step * 10);
        reported.clone().for_each(|size| sizes.record_unlocked_reply(size, Instant::now()));
        assert!(
            sizes.earlier_sizes.len() <= MAX_EARLIER_RANGES
                && reported.clone().all(|size| sizes.may_have_been(size))
        );
        sizes.rule_out(50);
        assert_eq!([40, 50, 60].map(|size| sizes.may_have_been(size)), [true, false, true]);
    }

    #[test]
    fn every_part_of_a_long_append_is_suspected_in_any_order() {
        let mut sizes = Sizes::only(10);
        for part in [2010..2500, 1010..2010, 10..1010] {
            assert!(sizes.check_write(&part, PART).is_some(), "{part:?}");
            sizes.record_unlocked_reply(5000, Instant::now());
            let ends_call = part.end - part.start < PART;
            sizes.note_refusal(AmbiguousWrite { offset: part.start, ends_call, raised_to: 5000 }, part.end);
        }
        assert_eq!([10..1010, 1010..2010].map(|retry| sizes.check_write(&retry, PART)), [None, None]);
    }
}
