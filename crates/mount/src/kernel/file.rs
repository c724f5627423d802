//! The state that [`files`](super::files) keeps for one FUSE node, and how a successor process gets it.

use std::collections::HashMap;
use std::mem::take;
use std::ops::Range;
use std::time::{Duration, Instant};

use catena_client::Attributes;
use serde::{Deserialize, Serialize};

use super::records::{FAILED_WRITE, FILE, Records, Saved};
use super::refusals::Refusals;
use super::sizes::Sizes;
use crate::fuse::caller;

/// Bounds the work of saving a change. After a crash, the sizes between merged ranges count as possible.
const MAX_SAVED_RANGES: usize = 8;
/// A thread changes the kernel's attributes when it wakes to our reply. Where `/proc` cannot tell, it is assumed to have
/// done so after this long. A write that wakes later does no more harm than a new write, which can come at any time.
pub const MAX_WAKE_UP_DELAY: Duration = Duration::from_secs(1);

/// What the kernel may have cached for one FUSE node.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct KernelFile {
    /// The kernel's size is no less than this, once it has acted on the answers that have left.
    pub min_size: u64,
    /// What `min_size` was before a `fallocate` or a copy raised it. Until the kernel has acted on that call's answer,
    /// it gives `stat` this size.
    pub min_size_before_growth: Option<u64>,
    /// The kernel's size, unless it ignored an answer.
    pub latest: u64,
    /// The kernel may have ignored an answer that lowered `latest`.
    #[serde(skip)]
    pub may_exceed_latest: bool,
    /// `latest` has been lowered at some time. No answer proves that the kernel has followed: it can ignore any short page
    /// read, and a slow thread can apply an earlier, larger size afterwards.
    #[serde(skip)]
    pub has_shrunk: bool,
    /// A smaller size was reported during a raise, so the kernel may yet fall below `latest`.
    #[serde(skip)]
    pub may_fall_below_latest: bool,
    /// The least size in the replies that may yet lower the kernel's. A caller applies a reply whenever it next runs.
    #[serde(skip)]
    pub lowered_to: Option<u64>,
    /// A size that was fetched for another host's sake, and when.
    #[serde(skip)]
    pub followed_size: Option<(u64, Instant)>,
    /// The page reads that have lain past the end of the file since the kernel last learned it.
    #[serde(skip)]
    pub reads_past_end: Vec<Range<u64>>,
    pub sizes: Sizes,
    #[serde(skip)]
    pub refusals: Refusals,
    #[serde(skip)]
    pub long_writes: LongWrites,
    /// Counts the answers that have lowered `min_size`, or that may undo a raise in progress.
    #[serde(skip)]
    pub shrinks: u64,
    #[serde(skip)]
    pub forced_updates_begun: u64,
    #[serde(skip)]
    pub forced_updates_answered: u64,
    /// The number of the request that caused the last forced update. The kernel numbers requests in order.
    #[serde(skip)]
    pub forcing_request: u64,
    /// The thread that caused the last forced update, until it is known to have applied the reply.
    pub forcing_thread: Option<u32>,
    #[serde(skip)]
    pub forcing_user: u32,
    /// A user who may not write the file has asked for a forced update, and no `open` has waited for her since.
    #[serde(skip)]
    pub is_forced_by_stranger: bool,
    /// The size was last raised while that thread still waited for a core.
    #[serde(skip)]
    pub may_undo_raise: bool,
    #[serde(skip)]
    pub forced_at: Option<Instant>,
    /// The highest number of a write, whose caller had the inode lock.
    #[serde(skip)]
    pub latest_write: u64,
    /// The size was raised while a forced update was in progress, whose reply may lower it again.
    #[serde(skip)]
    pub is_update_overtaken: bool,
    /// Unused. The previous release keeps the owners, the mode and its doubt about them here.
    access: (u32, u32, u16, u8),
    #[serde(skip)]
    pub written_at: Option<Instant>,
    pub has_pages: bool,
    /// The file has been open for writing while this node had pages.
    #[serde(skip)]
    pub may_have_writable_mapping: bool,
    #[serde(skip)]
    pub write_backs_begun: u64,
    #[serde(skip)]
    pub write_backs_ended: u64,
}

/// The requests that are long enough for the kernel to have split their call after them.
#[derive(Clone, Default)]
pub struct LongWrites {
    /// One may have come since the last `ftruncate`.
    pub has_come: bool,
    /// The latest write to be answered, if it was such a request at a remembered size.
    pub last_part: Option<LastPart>,
}

/// The kernel sends each part of a call only when it has that part's pages, and raises its size when the call ends.
#[derive(Clone, Copy, PartialEq)]
pub struct LastPart {
    pub end: u64,
    pub answered_at: Instant,
    /// The kernel's size has been seen to be below `end` since then, and the mount has not had the inode lock after that.
    pub is_call_unfinished: bool,
}

impl KernelFile {
    pub fn new(attributes: &Attributes) -> Self {
        let (min_size, access) =
            (attributes.size, (attributes.uid, attributes.gid, attributes.permissions & 0o777, 0));
        Self { min_size, sizes: Sizes::only(min_size), access, ..Self::default() }
    }

    pub fn is_being_forced(&self) -> bool {
        self.forced_updates_begun > self.forced_updates_answered
    }

    /// Whether `min_size` may include a write that was answered after `time`, and that the kernel has yet to count.
    pub fn is_written_since(&self, time: Option<Instant>) -> bool {
        time.is_some() && self.written_at >= time
    }

    /// Whether the caller of the last forced update may have yet to apply it, and `/proc` cannot tell. It holds the inode
    /// lock until then.
    pub fn may_be_forced_unseen(&self) -> bool {
        self.forcing_thread.is_some_and(caller::is_in_other_namespace)
            && self.latest_write < self.forcing_request
            && self.forced_at.is_some_and(|at| at.elapsed() < MAX_WAKE_UP_DELAY)
    }

    /// Records the size in a reply for which the kernel holds no inode lock.
    pub fn record_reported_size(&mut self, size: u64, fetched_after: Instant) {
        self.sizes.record_unlocked_reply(size, fetched_after);
        self.set_latest(size);
    }

    /// The kernel shrinks its size to `end`, if that is smaller. Its size can exceed `latest`, if it ignored that
    /// answer.
    pub fn note_end_of_pages(&mut self, end: u64) {
        if end < self.latest.max(self.min_size) {
            self.record_reported_size(end, Instant::now());
        } else {
            self.sizes.allow_shrinking_to(end);
            self.lower_min_size(end);
        }
    }

    /// Call before `request`, a write at `offset`, is answered or refused, which can rule that size out.
    pub fn note_request_at(&mut self, offset: u64, request: u64) {
        if offset < self.latest && self.sizes.may_have_been(offset) {
            self.refusals.note_ruled_out(offset, request);
        }
    }

    pub fn set_latest(&mut self, size: u64) {
        self.may_exceed_latest |= size < self.latest;
        self.has_shrunk |= size < self.latest;
        self.latest = size;
        if self.may_exceed_latest {
            self.lowered_to = Some(self.lowered_to.map_or(size, |earlier| earlier.min(size)));
        }
        self.lower_min_size(size);
    }

    fn lower_min_size(&mut self, size: u64) {
        // The kernel may have acted on a raise long before `min_size` counts it.
        self.shrinks += u64::from(size < self.min_size || self.sizes.is_being_raised_past(size));
        if size < self.min_size {
            self.min_size = size;
            self.long_writes.last_part = None;
        }
    }

    /// Records the size that another host has given the file. Returns whether a smaller one may be on its way to the kernel.
    pub fn record_followed_size(&mut self, size: u64, fetched_after: Instant) -> bool {
        let concurrent = self.followed_size.filter(|&(_, fetched_by)| fetched_after <= fetched_by);
        self.followed_size = Some((concurrent.map_or(size, |(other, _)| other.max(size)), Instant::now()));
        self.lowered_to.take_if(|lowered| *lowered < size).inspect(|&it| self.lower_min_size(it)).is_some()
    }

    /// Whether another host may have extended the file since `size` was fetched, and been told that the kernel knows.
    pub fn is_outgrown(&self, size: u64, fetched_after: Instant) -> bool {
        self.followed_size
            .is_some_and(|(followed, fetched_by)| fetched_after <= fetched_by && size < followed)
    }

    /// For a kernel whose state is either `self` or the more recent `other`.
    fn or(&self, other: &Self) -> Self {
        Self {
            min_size: self.min_size.min(other.min_size),
            latest: self.latest.min(other.latest),
            sizes: self.sizes.merged(MAX_SAVED_RANGES).or(&other.sizes.merged(MAX_SAVED_RANGES)),
            ..other.clone()
        }
    }
}

/// A [`KernelFile`] whose every change is [saved](super::records).
///
/// A write or a truncate changes the state before its reply leaves. If the process dies in between, the call fails and
/// the kernel keeps its old size. So while such a *resizing call* is unanswered, the record covers both outcomes.
pub struct SavedFile {
    state: KernelFile,
    resizing: Option<Box<Resizing>>,
    saved: Saved,
    /// Present if a write has failed, and the kernel may have yet to send the truncate that follows.
    failed_write: Option<Saved>,
}

struct Resizing {
    calls: usize,
    /// Covers every state since the first of the calls began.
    covered: KernelFile,
    has_changed: bool,
}

impl SavedFile {
    /// The first change saves it.
    pub fn new(state: KernelFile) -> Box<Self> {
        Box::new(Self { state, resizing: None, saved: Saved::default(), failed_write: None })
    }

    /// The files that earlier processes saved, by node.
    pub fn restore_all(records: &Records) -> anyhow::Result<HashMap<u64, Box<Self>>> {
        let now = Instant::now();
        let (count, inherited) =
            records.inherit_many(FILE, |(node, mut state): (u64, KernelFile), saved| {
                state.sizes.abandon_raises();
                // The time of the last write is not saved.
                state.written_at = Some(now);
                (state.may_exceed_latest, state.lowered_to) = (true, Some(state.min_size));
                (state.has_shrunk, state.long_writes.has_come) = (true, true);
                (node, Box::new(Self { state, resizing: None, saved, failed_write: None }))
            })?;
        let mut files = HashMap::<_, Box<Self>>::with_capacity(count);
        files.extend(inherited);
        for found in records.inherit::<u64>(FAILED_WRITE) {
            let (node, saved) = found?;
            files.entry(node).and_modify(|file| file.failed_write = Some(saved));
        }
        Ok(files)
    }

    pub fn state(&self) -> &KernelFile {
        &self.state
    }

    pub fn change<T>(
        &mut self,
        node: u64,
        records: &Records,
        change: impl FnOnce(&mut KernelFile) -> T,
    ) -> T {
        let outcome = change(&mut self.state);
        if let Some(resizing) = &mut self.resizing {
            (resizing.covered, resizing.has_changed) = (resizing.covered.or(&self.state), true);
        }
        self.save(node, records);
        outcome
    }

    /// For a change after which the record is still right, even if it allows more than it must.
    pub fn narrow<T>(&mut self, change: impl FnOnce(&mut KernelFile) -> T) -> T {
        change(&mut self.state)
    }

    /// Call before the error is sent.
    pub fn note_failed_write(&mut self, node: u64, records: &Records) {
        if self.failed_write.is_none() {
            records.save(self.failed_write.insert(Saved::default()), FAILED_WRITE, &node);
        }
    }

    /// Whether a part of a long write may have failed since this was last asked.
    pub fn take_failed_part(&mut self) -> bool {
        take(&mut self.state.long_writes.has_come) & self.failed_write.take().is_some()
    }

    pub fn is_resizing(&self) -> bool {
        self.resizing.is_some()
    }

    pub fn begin_resizing(&mut self) {
        let first = || Box::new(Resizing { calls: 0, covered: self.state.clone(), has_changed: false });
        self.resizing.get_or_insert_with(first).calls += 1;
    }

    /// Call once the reply has left.
    pub fn end_resizing(&mut self, node: u64, records: &Records) {
        self.resizing.iter_mut().for_each(|resizing| resizing.calls = resizing.calls.saturating_sub(1));
        if self.resizing.take_if(|resizing| resizing.calls == 0).is_some_and(|ended| ended.has_changed) {
            self.save(node, records);
        }
    }

    /// Saves every size separately. If they do not fit, the merged ones remain, which are safe too.
    pub fn hand_over(&mut self, node: u64, records: &Records) {
        if !self.state.sizes.fits_in(MAX_SAVED_RANGES) {
            let _ = records.try_save(&mut self.saved, FILE, &(node, &self.state));
        }
    }

    fn save(&mut self, node: u64, records: &Records) {
        let state = self.resizing.as_ref().map_or(&self.state, |resizing| &resizing.covered);
        if state.sizes.fits_in(MAX_SAVED_RANGES) {
            records.save(&mut self.saved, FILE, &(node, state));
        } else {
            let merged = KernelFile { sizes: state.sizes.merged(MAX_SAVED_RANGES), ..state.clone() };
            records.save(&mut self.saved, FILE, &(node, merged));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_page_read_can_give_the_kernel_a_size_that_it_ignored_in_a_stat() {
        let (mut file, fetched_after) = (KernelFile::default(), Instant::now());
        // Another host has truncated the file to 19 bytes. The kernel ignores the `stat`, as its write overtook that.
        file.sizes.note_write(39..40, 39, None);
        file.record_reported_size(19, fetched_after);
        assert_eq!(file.sizes.check_write(&(19..20), 1000), None);
        file.note_end_of_pages(19);
        assert!(file.sizes.may_have_been(19) && file.sizes.may_have_been(40));
    }
}
