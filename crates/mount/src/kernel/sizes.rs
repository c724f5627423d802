//! The size that the kernel remembers for a file, and every decision that depends on it. No clock or system call is used
//! here.
//!
//! The size changes only when the mount means it to, in three ways:
//!
//! - A write or a copy that the mount has answered makes it at least that call's end, before the inode lock is free again.
//! - An *update* is the answer to a `SETATTR` or a `LINK`. The kernel applies its size under the inode lock, however late.
//! - A *raise* is a notification. It needs no lock, and takes effect at once.
//!
//! Any other reply that could change it is *voided*, so that the kernel ignores it.
//!
//! An append takes that size as its offset, and keeps the inode lock until it is answered. So a write at another offset is
//! no append, unless a raise has *passed* that offset in between.

use std::ops::RangeInclusive;

use super::file::{INFLATED_SIZE, inflated, is_inflation};

/// Beyond this many, the two oldest passed ranges are merged.
const MAX_PASSED: usize = 256;

/// What the mount knows of one node's remembered size. See [`Self::check_invariants`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct RememberedSize {
    /// The size is at least this now, and stays so until the next update is answered.
    applied: u64,
    /// The kernel itself has shown at least this size, or has never been given a smaller one.
    verified: u64,
    /// The next call that takes the inode lock finds a size from `low` to `high`.
    low: u64,
    high: u64,
    /// No write that is in flight has seen a larger size.
    highest: u64,
    /// A write has failed, after which the kernel counts no other part of the same call.
    has_failed_write: bool,
    /// The size has been lowered while an asynchronous write inside the old size may have been in flight. The kernel does not
    /// count the bytes of such a write.
    has_overtaken_writes: bool,
    /// The holder has found that no write is in flight.
    has_no_writes: bool,
    passed: Vec<Passed>,
    holder: Option<Holder>,
    update: Update,
    raise: Option<Raise>,
    seeker: Option<Seeker>,
    /// An `lseek` that no raise should overtake, because the other followers may lack the larger size.
    pinned_by: Option<Seeker>,
    /// Counts the events after which a size that was fetched earlier may be too large.
    epoch: u64,
    /// Counts the supervisor's finished inflations.
    inflations: u64,
}

/// An unanswered request whose caller certainly has the inode lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Holder {
    Write {
        request: u64,
    },
    Other {
        request: u64,
    },
    /// Stands in for the lock, which a call that has yet to make its request may have. That request must wait.
    Barrier {
        request: u64,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Update {
    #[default]
    None,
    /// The holder is finding a new size. Other hosts have meanwhile been told that the kernel has `promised`.
    Resizing { promised: Option<u64> },
    /// The kernel may have yet to act on the answer.
    Answered { request: u64, caller: Caller },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Caller {
    Mount,
    Thread(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Raise {
    size: u64,
    holder: Option<Holder>,
    /// The kernel had at least this when the raise began.
    from: u64,
}

/// Sizes at which an append may still come, if its request's number is at most `last_request`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Passed {
    sizes: RangeInclusive<u64>,
    last_request: u64,
}

/// The last `lseek`, whose thread may have yet to read the size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Seeker {
    pub request: u64,
    pub thread: u32,
    /// Until the answer has left, the thread sleeps, and so looks as if it had returned.
    pub is_answered: bool,
}

/// What a reply is about to show a program.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shown {
    /// The file has at least this size.
    Size(u64),
    /// A write has gone to the offset that the kernel gave it.
    Write { request: u64, end: u64 },
    /// A record has gone to the file's true end, which may lie past that offset.
    Append,
}

impl Shown {
    /// The kernel counts a write only for the node through which it was made.
    pub fn to(self, is_own_node: bool) -> Self {
        match self {
            Self::Write { end, .. } if !is_own_node => Self::Size(end),
            shown => shown,
        }
    }

    /// What else a write shows, if the file had `size` bytes after it. It may have been ordered after another host's growth, of
    /// which the kernel has yet to hear, and a later read can prove that order.
    pub fn rest_of_file(self, size: u64) -> Self {
        Self::Size(if matches!(self, Self::Write { end, .. } if end < size) { size } else { 0 })
    }
}

/// A size that the mount believes the kernel to have, and the [epoch](RememberedSize::epoch) of that belief.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Belief {
    pub size: u64,
    epoch: u64,
}

/// A wish that the kernel have at least `size`.
#[derive(Clone, Copy)]
pub struct Wanted {
    pub size: u64,
    /// [`RememberedSize::epoch`], from before the size was fetched.
    pub epoch: u64,
    /// Another host waits for this, and this host's truncate may be waiting for that host.
    pub is_urgent: bool,
    /// The file is open for writing, and the inode lock has not been tried yet.
    pub prefers_lock: bool,
    /// The kernel has shown this size after [`Step::Measure`]. So a raise passes no smaller one.
    pub measured: Option<u64>,
}

/// What to do next about a [`Wanted`] size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Done,
    FetchAgain,
    /// For another thread of the mount.
    Wait,
    /// The answer to this request would undo a raise.
    AwaitUpdate {
        request: u64,
    },
    TryLock,
    /// Give this `lseek` time to return, and then call [`RememberedSize::unpin`].
    AwaitSeek {
        request: u64,
    },
    /// Ask the kernel for its size.
    Measure,
    /// Send the notification, and then call [`RememberedSize::end_raise`].
    Raise,
}

impl RememberedSize {
    pub fn exactly(size: u64) -> Self {
        Self { applied: size, verified: size, low: size, high: size, highest: size, ..Self::default() }
    }

    /// What a successor knows. The kernel may or may not have got its predecessor's last messages.
    pub fn inherited(highest: u64, passed: Option<RangeInclusive<u64>>, updater: Option<u32>) -> Self {
        let passed = Vec::from_iter(passed.map(|sizes| Passed { sizes, last_request: u64::MAX }));
        let update = updater.map(|thread| Update::Answered { request: 0, caller: Caller::Thread(thread) });
        let update = update.unwrap_or_default();
        Self { high: highest, highest, has_overtaken_writes: true, passed, update, ..Self::default() }
    }

    pub fn check_invariants(&self) {
        assert!(self.applied <= self.low && self.low <= self.high && self.high <= self.highest, "{self:?}");
        assert!(self.raise.is_none_or(|raise| raise.size <= self.highest), "{self:?}");
        assert!(self.holder.is_some() || !self.is_resizing(), "{self:?}");
    }

    pub fn low(&self) -> u64 {
        self.low
    }

    pub fn high(&self) -> u64 {
        self.high
    }

    /// What [`Self::high`] will be once the raise that is in progress, if any, has ended.
    pub fn high_once_raised(&self) -> u64 {
        self.high.max(self.raise.map_or(0, |raise| raise.size))
    }

    /// The size to inflate to. A successor knows only an upper bound at first.
    pub fn inflated(&self) -> u64 {
        inflated(if self.low == 0 { self.high } else { self.low })
    }

    pub fn highest(&self) -> u64 {
        self.highest
    }

    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    pub fn update(&self) -> Update {
        self.update
    }

    pub fn is_exact(&self) -> bool {
        self.low == self.high
    }

    pub fn is_held(&self) -> bool {
        self.holder.is_some()
    }

    pub fn is_resizing(&self) -> bool {
        matches!(self.update, Update::Resizing { .. })
    }

    /// Whether the kernel may have less than `size` until it has acted on an update.
    pub fn depends_on_answer(&self, size: u64) -> bool {
        matches!(self.update, Update::Answered { .. }) && self.applied < size
    }

    /// One range that covers the passed sizes at which a new request may be an append.
    pub fn passed(&self) -> Option<RangeInclusive<u64>> {
        let lasting = self.passed.iter().filter(|passed| passed.last_request == u64::MAX);
        let passing = self.raise.and_then(|raise| self.passed_by(raise));
        lasting.map(|passed| passed.sizes.clone()).chain(passing).reduce(|all, sizes| cover(&all, &sizes))
    }

    fn passed_by(&self, Raise { size, from, .. }: Raise) -> Option<RangeInclusive<u64>> {
        (from < size).then(|| from..=self.high.min(size - 1))
    }

    /// Whether a reply to a `stat` or a lookup that has this size must be voided. If it changed the kernel's size, its caller
    /// would zero the rest of the last page, at a time that the mount cannot know. During a raise the kernel may have either size.
    pub fn must_void(&self, size: u64, has_pages: bool) -> bool {
        let is_settling = matches!(self.update, Update::Answered { caller: Caller::Mount, .. });
        (self.low, self.high) != (size, size)
            || self.raise.is_some()
            || is_settling
            || (has_pages && self.applied != size)
    }

    /// Whether the size must be raised before that reply is sent.
    pub fn may_miss(&self, shown: Shown) -> bool {
        match shown {
            Shown::Size(0) => false,
            Shown::Write { request, .. } if self.holder == Some(Holder::Write { request }) => false,
            // The holder may have fetched its size before these bytes were written.
            _ if self.is_resizing() => true,
            Shown::Size(size) => self.applied < size,
            Shown::Write { end, .. } => self.has_overtaken_writes && self.applied < end,
            Shown::Append => true,
        }
    }

    pub fn may_have_overtaken_writes(&self) -> bool {
        self.has_overtaken_writes
    }

    /// Whether the kernel may have had `size` when it made `request`.
    pub fn may_have_been(&self, size: u64, request: u64) -> bool {
        self.may_be(size) || self.has_passed(size, request)
    }

    /// Whether the kernel has `size`, and no raise has given it that since it made `request`.
    pub fn was_surely(&self, size: u64, request: u64) -> bool {
        (self.low, self.high) == (size, size)
            && self.raise.is_none()
            && self.passed.iter().all(|passed| passed.last_request < request)
    }

    pub fn may_be(&self, size: u64) -> bool {
        (self.low..=self.high).contains(&size) || self.raise.is_some_and(|raise| raise.size == size)
    }

    /// Whether a raise may have changed the kernel's size from `size` since it made `request`.
    pub fn has_passed(&self, size: u64, request: u64) -> bool {
        self.raise.is_some_and(|raise| (raise.from..=self.high).contains(&size))
            || self.passed.iter().any(|passed| request <= passed.last_request && passed.sizes.contains(&size))
    }

    /// The belief on which a raise to `size` would be skipped, unless the kernel has confirmed it.
    pub fn unverified(&self, size: u64) -> Option<Belief> {
        (self.verified < size && size <= self.applied)
            .then_some(Belief { size: self.applied, epoch: self.epoch })
    }

    /// The kernel has shown `found` since that belief was taken. Returns false if the belief was wrong, and gives it up.
    pub fn verify(&mut self, belief: Belief, found: u64) -> bool {
        if belief.epoch != self.epoch {
            return true;
        }
        if found < belief.size {
            (self.applied, self.low) = (self.applied.min(found), self.low.min(found));
        }
        self.verified = found.min(belief.size);
        found >= belief.size
    }

    /// Decides how to get a wanted size, and records what it has decided.
    pub fn pursue(&mut self, wanted: Wanted) -> Step {
        let size = wanted.size;
        if wanted.epoch != self.epoch {
            return Step::FetchAgain;
        }
        if is_inflation(size) && self.seeker.is_some_and(|seeker| !seeker.is_answered) {
            return Step::Wait;
        }
        if let Some(Seeker { request, thread, .. }) = self.seeker.take_if(|_| is_inflation(size)) {
            self.update = Update::Answered { request, caller: Caller::Thread(thread) };
        }
        if let Update::Resizing { promised } = &mut self.update
            && wanted.is_urgent
        {
            *promised = Some(size).max(*promised);
        }
        match self.update {
            _ if size <= self.applied => Step::Done,
            _ if self.raise.is_some() => Step::Wait,
            Update::Resizing { .. } if !wanted.is_urgent => Step::Wait,
            Update::Answered { request, .. } => Step::AwaitUpdate { request },
            _ if wanted.prefers_lock && self.holder.is_none() && size > self.low => Step::TryLock,
            _ if let Some(Seeker { request, .. }) = self.pinned_by
                && size > self.high
                && !is_inflation(size) =>
            {
                Step::AwaitSeek { request }
            }
            _ if !self.is_exact() && wanted.measured.is_none() && !is_inflation(size) => Step::Measure,
            _ => {
                self.raise = Some(Raise {
                    size,
                    holder: self.holder,
                    from: wanted.measured.unwrap_or(0).clamp(self.low, self.high),
                });
                self.highest = self.highest.max(size);
                Step::Raise
            }
        }
    }

    /// `is_writable` says whether the file is open for writing by now.
    pub fn end_raise(&mut self, is_applied: bool, is_writable: bool) {
        let Some(raise @ Raise { size, holder, .. }) = self.raise.take() else { return };
        let last_request = match holder.filter(|_| holder == self.holder) {
            Some(Holder::Other { .. }) => None,
            Some(Holder::Write { request }) => Some(request),
            Some(Holder::Barrier { .. }) | None => Some(u64::MAX),
        };
        if let Some(last_request) = last_request.filter(|_| is_writable)
            && let Some(sizes) = self.passed_by(raise)
        {
            self.pass(Passed { sizes, last_request });
        }
        self.high = self.high.max(size);
        if is_applied {
            (self.applied, self.low) = (self.applied.max(size), self.low.max(size));
        }
    }

    pub fn inflations(&self) -> u64 {
        self.inflations
    }

    /// The supervisor is inflating the size, or has done so. It first sees to it that no earlier answer can undo that.
    pub fn note_inflation(&mut self, is_applied: bool) {
        let passed = Passed { sizes: self.low..=self.high.min(INFLATED_SIZE - 1), last_request: u64::MAX };
        if !passed.sizes.is_empty() && !self.passed.contains(&passed) {
            self.pass(passed);
        }
        (self.high, self.highest) = (self.high.max(INFLATED_SIZE), self.highest.max(INFLATED_SIZE));
        if is_applied {
            self.inflations += 1;
            (self.applied, self.low) = (self.applied.max(INFLATED_SIZE), self.low.max(INFLATED_SIZE));
            if let Update::Resizing { promised } = &mut self.update {
                *promised = Some(INFLATED_SIZE).max(*promised);
            }
        }
    }

    fn pass(&mut self, passed: Passed) {
        self.passed.push(passed);
        if self.passed.len() > MAX_PASSED {
            // Those that concern only old requests come first.
            self.passed.sort_by_key(|passed| passed.last_request);
            let oldest = self.passed.remove(0);
            self.passed[0].sizes = cover(&oldest.sizes, &self.passed[0].sizes);
        }
    }

    /// Returns whether the write's caller certainly has the inode lock. The kernel lets an asynchronous write go only if it
    /// lies inside the size. A truncate may have overtaken it since, so the present size proves nothing.
    pub fn begin_write(&mut self, request: u64, end: u64) -> bool {
        let has_lock = end > self.highest;
        if has_lock {
            self.hold(Holder::Write { request });
        }
        has_lock
    }

    /// Call before a write or a copy is answered. Unless it `ends_call`, a later failure can keep the kernel from counting it.
    pub fn end_write(&mut self, request: u64, end: u64, ends_call: bool) {
        if self.holder == Some(Holder::Write { request }) && ends_call && !self.has_failed_write {
            self.low = self.low.max(end);
        }
        (self.high, self.highest) = (self.high.max(end), self.highest.max(end));
        self.release(request);
    }

    pub fn fail_write(&mut self, request: u64) {
        (self.low, self.has_failed_write) = (self.applied, true);
        self.release(request);
    }

    /// The lock has changed hands, so the last update has been applied.
    pub fn hold(&mut self, holder: Holder) {
        (self.holder, self.update, self.seeker) = (Some(holder), Update::None, None);
        (self.has_no_writes, self.pinned_by) = (false, None);
        if matches!(holder, Holder::Other { .. }) {
            (self.applied, self.has_failed_write) = (self.low, false);
        }
    }

    /// Begins to lower the size without the lock, unless anything else is going on. The call that has the lock may have chosen
    /// its offset, or may be about to count its bytes, so the present sizes stay possible.
    pub fn try_to_bar(&mut self, request: u64) -> bool {
        let is_idle = (self.holder, self.update, self.raise) == (None, Update::None, None);
        if is_idle {
            (self.holder, self.has_no_writes) = (Some(Holder::Barrier { request }), false);
            self.pass(Passed { sizes: self.low..=self.high, last_request: u64::MAX });
        }
        is_idle
    }

    pub fn is_barred(&self) -> bool {
        matches!(self.holder, Some(Holder::Barrier { .. }))
    }

    /// Call before the request is answered.
    pub fn release(&mut self, request: u64) {
        let holders = [Holder::Write { request }, Holder::Other { request }, Holder::Barrier { request }];
        if self.holder.take_if(|holder| holders.contains(holder)).is_some() && self.is_resizing() {
            self.update = Update::None;
        }
    }

    /// The kernel has shown this size to a holder other than a write.
    pub fn measure(&mut self, size: u64) {
        if self.is_barred() {
            return;
        }
        // Only a raise can have changed it since.
        let size = size.max(self.applied);
        (self.applied, self.low, self.high, self.highest) = (size, size, size, self.highest.max(size));
    }

    /// Returns whether an `lseek` may be answered, in a file of `size` bytes. No inflation then overtakes its caller.
    pub fn end_seek(&mut self, request: u64, thread: u32, size: u64) -> bool {
        let is_inflated = self.high_once_raised() >= INFLATED_SIZE.max(size + 1);
        self.seeker = (!is_inflated).then_some(Seeker { request, thread, is_answered: false });
        !is_inflated
    }

    /// The answer to an `lseek` has left, or will be an error.
    pub fn note_seek_answered(&mut self, request: u64) {
        for seeker in self.seeker.iter_mut().chain(&mut self.pinned_by) {
            seeker.is_answered |= seeker.request == request;
        }
    }

    /// Has raises wait for an `lseek`. Returns the largest size that its caller can get, unless it is unpinned.
    pub fn pin(&mut self, request: u64, thread: u32) -> u64 {
        self.pinned_by = Some(Seeker { request, thread, is_answered: false });
        self.high_once_raised()
    }

    /// The `lseek` that made `request`, if it still pins the size.
    pub fn pin_of(&self, request: u64) -> Option<Seeker> {
        self.pinned_by.filter(|seeker| seeker.request == request)
    }

    pub fn unpin(&mut self, request: u64) {
        self.pinned_by.take_if(|seeker| seeker.request == request);
    }

    /// The holder has found that no write is in flight, so its update overtakes none.
    pub fn note_no_writes(&mut self) {
        (self.has_no_writes, self.has_overtaken_writes) = (true, false);
    }

    /// Call when no write can be in flight.
    pub fn forget_writes(&mut self) {
        self.note_no_writes();
        self.passed = Vec::new();
        self.highest = self.high_once_raised();
    }

    /// The holder calls this before it fetches the size for an update. Returns whether another host has been promised a size
    /// since the last call, so that a size fetched in between may be too small.
    pub fn begin_resize(&mut self) -> bool {
        self.epoch += 1;
        let before = std::mem::replace(&mut self.update, Update::Resizing { promised: None });
        matches!(before, Update::Resizing { promised: Some(_) })
    }

    /// Returns the size with which to answer the holder's request, or `None` while a raise is in progress. Without a
    /// `fetched` size, the kernel keeps its own.
    pub fn answer(&mut self, request: u64, caller: Caller, fetched: Option<u64>) -> Option<u64> {
        if self.raise.is_some() {
            return None;
        }
        let before = std::mem::replace(&mut self.update, Update::Answered { request, caller });
        if let (Some(fetched), Update::Resizing { promised }) = (fetched, before) {
            // Without the lock a larger size would pass others unrecorded. Whoever was promised it raises it afterwards.
            let size =
                fetched.max(promised.unwrap_or(0)).min(if self.is_barred() { self.low } else { u64::MAX });
            self.has_overtaken_writes |= size < self.high && !self.has_no_writes;
            (self.applied, self.low, self.high) =
                (self.applied.min(size), size, if self.is_barred() { self.high.max(size) } else { size });
            (self.highest, self.epoch) = (self.highest.max(size), self.epoch + 1);
            self.verified = self.verified.min(size);
        }
        Some(self.low)
    }

    /// This host may have missed a truncate, so no size that has been fetched may still be raised to. Returns the largest size that
    /// the kernel can have until the next fetch or write.
    pub fn distrust_fetches(&mut self) -> u64 {
        self.epoch += 1;
        self.high_once_raised()
    }

    /// The kernel may not have applied the last answer.
    pub fn doubt(&mut self) {
        self.high = self.highest;
    }

    /// The caller of `request` has returned.
    pub fn finish(&mut self, request: u64) {
        if matches!(self.update, Update::Answered { request: answered, .. } if answered == request) {
            self.update = Update::None;
        }
    }
}

fn cover(first: &RangeInclusive<u64>, second: &RangeInclusive<u64>) -> RangeInclusive<u64> {
    *first.start().min(second.start())..=*first.end().max(second.end())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_successors_raise_passes_only_the_sizes_that_the_kernel_can_have() {
        for (wanted, passed) in [(10, None), (20, Some(10..=10))] {
            let mut size = RememberedSize::inherited(10, None, None);
            let wanted =
                Wanted { size: wanted, epoch: 0, is_urgent: true, prefers_lock: false, measured: Some(10) };
            assert_eq!(size.pursue(wanted), Step::Raise);
            assert_eq!(size.passed(), passed);
            size.end_raise(true, true);
            assert_eq!(size.passed(), passed);
        }
    }

    #[test]
    fn a_size_that_the_kernel_has_lost_is_raised_again() {
        let wanted = Wanted { size: 20, epoch: 0, is_urgent: true, prefers_lock: false, measured: Some(10) };
        let mut size = RememberedSize::exactly(10);
        assert_eq!((size.unverified(10), size.unverified(20)), (None, None));
        assert_eq!(size.pursue(wanted), Step::Raise);
        size.end_raise(true, false);
        let belief = size.unverified(20).unwrap();
        assert!(!size.verify(belief, 10));
        size.check_invariants();
        assert_eq!(size.pursue(wanted), Step::Raise);
        size.end_raise(true, false);
        assert!(size.verify(belief, 20));
        assert_eq!((size.unverified(20), size.pursue(wanted)), (None, Step::Done));
    }

    #[test]
    fn an_lseek_never_reads_an_inflated_size() {
        let inflated =
            Wanted { size: INFLATED_SIZE, epoch: 0, is_urgent: true, prefers_lock: false, measured: None };
        let mut size = RememberedSize::exactly(10);
        assert!(size.end_seek(2, 7, 10));
        assert_eq!(size.pursue(inflated), Step::Wait);
        size.note_seek_answered(2);
        assert_eq!(size.pursue(inflated), Step::AwaitUpdate { request: 2 });
        size.finish(2);
        assert_eq!(size.pursue(inflated), Step::Raise);
        assert!(!size.end_seek(4, 7, 10));
    }
}
