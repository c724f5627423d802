//! The record of the `flock` and `fcntl` locks that this client holds on one inode. Meta decides conflicts. The client
//! remembers only enough to drop its locks when their files are closed, and to notice when it has lost a lock.
//!
//! The kernel identifies the owner of an open file's locks by the address of that open file. It reports the last close
//! late, and may meanwhile reuse the address for another open file. So one lock owner may have ranges from a closed
//! file and from an open one. We assign each range to the handle through which it was last granted, and a close unlocks
//! all of the owner's ranges except those of other handles. If such an unlock was sent between a lock request and its
//! reply, the lock is requested again.

use std::ops::RangeInclusive;
use std::time::Duration;

use catena_os::collections::HashMap;
use catena_os::thread::ThreadId;
use catena_types::Moment;
use catena_wire::meta::{self, LockKind};

use super::Handle;
use crate::recovery::LockFact;

/// How long after a `close` the kernel may yet queue the report that it was the file's last. It does so before `close`
/// returns, unless all its places for background requests are taken.
pub(crate) const MAX_RELEASE_DELAY: Duration = Duration::from_secs(1);

/// The system call that a lock comes from: `flock` or `fcntl`. Locks of different families never conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum LockFamily {
    Flock,
    Posix,
}

/// A lock on the bytes `start..=end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lock {
    pub family: LockFamily,
    pub kind: LockKind,
    /// Tells apart the holders within one client.
    pub owner: u64,
    /// Reported to callers that test for a conflict, and not used otherwise.
    pub pid: u32,
    pub start: u64,
    pub end: u64,
}

impl Lock {
    /// Whether one of the two unlocks bytes that the other locks for the same holder.
    pub(crate) fn undoes(&self, other: &Self) -> bool {
        (self.family, self.owner) == (other.family, other.owner)
            && (self.kind == LockKind::Unlock) != (other.kind == LockKind::Unlock)
            && self.start <= other.end
            && other.start <= self.end
    }
}

impl From<Lock> for meta::Lock {
    fn from(Lock { family, kind, owner, pid, start, end }: Lock) -> Self {
        Self { flock: family == LockFamily::Flock, owner, kind, first: start, last: end, pid }
    }
}

impl From<meta::Lock> for Lock {
    fn from(meta::Lock { flock, owner, kind, first, last, pid }: meta::Lock) -> Self {
        let family = if flock { LockFamily::Flock } else { LockFamily::Posix };
        Self { family, kind, owner, pid, start: first, end: last }
    }
}

pub(crate) type Holder = (LockFamily, u64);

/// A lock without its owner: the family, whether it is exclusive, and its first and last bytes.
pub(crate) type Wanted = (LockFamily, bool, u64, u64);

pub(crate) type Ranges = Vec<RangeInclusive<u64>>;

#[derive(Default)]
pub(crate) struct HeldLocks {
    /// Everyone who may hold a lock on one inode.
    holders: HashMap<Holder, Holding>,
    /// An exclusive lock on a part of the file has been granted since this client last held none at all.
    has_locked_a_part: bool,
    /// Counts the times that this client has gone from holding no lock to holding one.
    pub tenure: u64,
    /// No lock that is held, or is being unlocked, was granted before this.
    pub held_since: Moment,
    /// The holders whose files have been closed, until meta has dropped their locks.
    pub unlocking: Vec<Holder>,
    /// For each handle with locks: when a descriptor of it, which may have been the last, was closed.
    flushed: HashMap<Handle, Moment>,
    /// The handles whose last close has been reported, until their unlocks begin.
    releasing: Vec<Handle>,
    /// How many callers are asking meta again for each lock.
    pub askers: HashMap<Wanted, usize>,
    /// The requests that are with meta or wait to be sent, oldest first, each with the thread that makes it.
    pub requests: Vec<(ThreadId, Lock)>,
}

#[derive(Default)]
struct Holding {
    /// For each handle through which the holder has requested a lock, the ranges that it certainly holds.
    handles: HashMap<Handle, Ranges>,
    /// How many closes have removed handles from `handles`.
    closes: u64,
    /// The held ranges that may be exclusive.
    exclusive: Ranges,
    /// When this process last granted the holder a lock.
    granted_at: Moment,
}

impl Holding {
    fn not_held(&self) -> Ranges {
        self.handles.values().flatten().fold(vec![0..=u64::MAX], without)
    }

    fn subtract(&mut self, lock: &Lock) {
        for ranges in self.handles.values_mut().chain([&mut self.exclusive]) {
            *ranges = without(std::mem::take(ranges), &(lock.start..=lock.end));
        }
    }
}

fn without(ranges: Ranges, removed: &RangeInclusive<u64>) -> Ranges {
    let pieces = ranges.into_iter().flat_map(|range| {
        let before = removed.start().checked_sub(1).map(|last| *range.start()..=last.min(*range.end()));
        let after = removed.end().checked_add(1).map(|first| first.max(*range.start())..=*range.end());
        before.into_iter().chain(after).filter(|piece| !piece.is_empty())
    });
    pieces.collect()
}

impl HeldLocks {
    pub fn holds_any(&self) -> bool {
        self.holders.values().flat_map(|holding| holding.handles.values()).any(|ranges| !ranges.is_empty())
    }

    /// Hosts may then store to one word at the same time, each under its own lock, as in SQLite's `-shm` file. No merge can
    /// tell that from a conflict, so the file's pages are kept only under ownership.
    pub fn has_locked_a_part(&self) -> bool {
        self.has_locked_a_part && self.holds_any()
    }

    /// Whether the request may drop or weaken a lock that its owner holds.
    pub fn may_give_up(&self, lock: &Lock) -> bool {
        let holding = self.holders.get(&(lock.family, lock.owner));
        let mut held = holding.into_iter().flat_map(|holding| holding.handles.values().flatten());
        held.any(|range| *range.start() <= lock.end && lock.start <= *range.end())
    }

    /// Whether the lock's owner holds any lock of that family.
    pub fn is_holder(&self, lock: &Lock) -> bool {
        self.handles_of_owner(lock).next().is_some()
    }

    /// The handles through which the lock's owner holds locks of that family.
    pub fn handles_of_owner(&self, lock: &Lock) -> impl Iterator<Item = Handle> {
        let handles = self.holders.get(&(lock.family, lock.owner)).into_iter().flat_map(|it| &it.handles);
        handles.filter(|(_, ranges)| !ranges.is_empty()).map(|(&handle, _)| handle)
    }

    /// The handles through which a lock has been requested.
    pub fn handles(&self) -> impl Iterator<Item = Handle> {
        self.holders.values().flat_map(|holding| holding.handles.keys().copied())
    }

    /// The handles through which the lock's owner has requested locks of that family.
    pub fn handles_used_by(&self, lock: &Lock) -> impl Iterator<Item = Handle> {
        self.holders.get(&(lock.family, lock.owner)).into_iter().flat_map(|it| it.handles.keys().copied())
    }

    /// The handles with a lock on less than the whole file.
    pub fn handles_with_parts(&self) -> impl Iterator<Item = Handle> {
        let handles = self.holders.values().flat_map(|holding| &holding.handles);
        handles.filter(|(_, ranges)| ranges.iter().any(|it| *it != (0..=u64::MAX))).map(|(&handle, _)| handle)
    }

    /// Whether a holder that has a lock through this handle has an exclusive one.
    pub fn is_exclusive_through(&self, handle: Handle) -> bool {
        let mut exclusive = self.holders.values().filter(|holding| !holding.exclusive.is_empty());
        exclusive.any(|holding| holding.handles.get(&handle).is_some_and(|it| !it.is_empty()))
    }

    /// The holders whose locks are all shared.
    pub fn sharers(&self) -> impl Iterator<Item = Holder> {
        let shares = |it: &Holding| it.exclusive.is_empty() && it.handles.values().any(|it| !it.is_empty());
        self.holders.iter().filter(move |(_, holding)| shares(holding)).map(|(&holder, _)| holder)
    }

    /// For one of a predecessor's [`Self::sharers`]. Call it after [`Self::restore`].
    pub fn restore_sharer(&mut self, holder: Holder) {
        self.holders.entry(holder).and_modify(|holding| holding.exclusive.clear());
    }

    pub fn granted_at(&self, lock: &Lock) -> Moment {
        self.holders.get(&(lock.family, lock.owner)).map_or(Moment::ZERO, |holding| holding.granted_at)
    }

    /// Whether a close of the handle by this owner may drop a lock.
    pub fn may_close_unlock(&self, handle: Handle, owner: u64) -> bool {
        self.holders.contains_key(&(LockFamily::Posix, owner)) || self.is_used_by(handle)
    }

    pub fn is_used_by(&self, handle: Handle) -> bool {
        self.holders.values().any(|holding| holding.handles.get(&handle).is_some_and(|it| !it.is_empty()))
    }

    pub fn record_flushed(&mut self, handle: Handle, now: Moment) {
        if self.is_used_by(handle) {
            self.flushed.insert(handle, now);
        }
    }

    pub fn record_releasing(&mut self, handle: Handle) {
        if self.handles().any(|known| known == handle) {
            self.releasing.push(handle);
        }
    }

    pub fn is_releasing(&self) -> bool {
        !self.releasing.is_empty()
    }

    /// Whether a handle with locks may have had its last close by `asked`, which the kernel has yet to queue.
    pub fn awaits_release(&self, asked: Moment, now: Moment) -> bool {
        self.flushed.values().any(|&flushed| now - flushed.min(asked) < MAX_RELEASE_DELAY)
    }

    /// Everything that a successor must know of the locks of the holders that are meant.
    pub fn facts(
        &self,
        is_meant: impl Fn(Holder) -> bool + Copy,
    ) -> impl Iterator<Item = (Holder, LockFact)> {
        let holders = self.holders.iter().filter(move |&(&holder, _)| is_meant(holder));
        let of_handles = holders.flat_map(|(&holder, holding)| {
            holding.handles.iter().flat_map(move |(&Handle(handle), ranges)| {
                let held = ranges.iter().map(move |range| LockFact::Held {
                    handle,
                    start: *range.start(),
                    end: *range.end(),
                });
                held.chain([LockFact::Requested { handle }]).map(move |fact| (holder, fact))
            })
        });
        let unlocking = self.unlocking.iter().filter(move |&&holder| is_meant(holder));
        of_handles.chain(unlocking.map(|&holder| (holder, LockFact::Unlocking)))
    }

    /// Adds one of a predecessor's [`Self::facts`].
    pub fn restore(&mut self, holder: Holder, fact: LockFact) {
        let (handle, range) = match fact {
            LockFact::Requested { handle } => (handle, None),
            LockFact::Held { handle, start, end } => (handle, Some(start..=end)),
            LockFact::Unlocking => return self.unlocking.push(holder),
        };
        // The kinds of earlier locks are not saved. Programs mark their shared memory with a lock on one byte.
        self.has_locked_a_part |= range.as_ref().is_some_and(|range| range.start() == range.end());
        let holding = self.holders.entry(holder).or_default();
        holding.exclusive.extend(range.clone());
        holding.handles.entry(Handle(handle)).or_default().extend(range);
    }

    /// The ranges that meta must unlock for each holder in `unlocking`.
    pub fn unlocks_in_progress(&self) -> Vec<(Holder, Ranges)> {
        let not_held = |holder| self.holders.get(holder).unwrap_or(&Holding::default()).not_held();
        self.unlocking.iter().map(|holder| (*holder, not_held(holder))).collect()
    }

    pub fn clear_held(&mut self) {
        self.holders.values_mut().for_each(|holding| holding.exclusive.clear());
        self.holders.values_mut().flat_map(|holding| holding.handles.values_mut()).for_each(Vec::clear);
    }

    pub fn closes(&mut self, lock: &Lock) -> u64 {
        self.holding(lock).closes
    }

    fn holding(&mut self, lock: &Lock) -> &mut Holding {
        self.holders.entry((lock.family, lock.owner)).or_default()
    }

    pub fn before_asking(&mut self, handle: Handle, lock: &Lock) {
        let holding = self.holding(lock);
        holding.handles.entry(handle).or_default();
        if lock.kind == LockKind::Unlock {
            holding.subtract(lock);
        }
    }

    pub fn granted(&mut self, handle: Handle, lock: &Lock) {
        self.tenure += u64::from(!self.holds_any());
        if !self.holds_any() && self.unlocking.is_empty() {
            self.held_since = Moment::now();
        }
        self.has_locked_a_part = self.has_locked_a_part()
            || (lock.kind == LockKind::Write && (lock.start, lock.end) != (0, u64::MAX));
        let holding = self.holding(lock);
        holding.subtract(lock);
        holding.handles.entry(handle).or_default().push(lock.start..=lock.end);
        holding.exclusive.extend((lock.kind == LockKind::Write).then_some(lock.start..=lock.end));
        holding.granted_at = Moment::now();
    }

    /// For a request that fails although meta has granted it. Returns the ranges that meta must unlock.
    pub fn give_back(&mut self, lock: &Lock) -> (Holder, Ranges) {
        self.unlocking.push((lock.family, lock.owner));
        let holding = self.holding(lock);
        holding.closes += 1;
        ((lock.family, lock.owner), holding.not_held())
    }

    /// Forgets the matching handles' locks, and returns the ranges that meta must unlock for each holder.
    pub fn close(&mut self, is_meant: impl Fn(Holder, Handle) -> bool) -> Vec<(Holder, Ranges)> {
        let mut unlocks = Vec::new();
        self.holders.retain(|&holder, holding| {
            if holding.handles.extract_if(|&handle, _| is_meant(holder, handle)).count() > 0 {
                holding.closes += 1;
                unlocks.push((holder, holding.not_held()));
            }
            !holding.handles.is_empty()
        });
        let flushed = std::mem::take(&mut self.flushed);
        self.flushed = flushed.into_iter().filter(|&(handle, _)| self.is_used_by(handle)).collect();
        let releasing = std::mem::take(&mut self.releasing).into_iter();
        self.releasing = releasing.filter(|&handle| self.handles().any(|known| known == handle)).collect();
        self.unlocking.extend(unlocks.iter().map(|(holder, _)| holder));
        unlocks
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lock_that_was_dropped_in_parts_is_no_longer_claimed() {
        let lock = |kind, start, end| Lock { family: LockFamily::Posix, kind, owner: 1, pid: 0, start, end };
        let mut locks = HeldLocks::default();
        locks.granted(Handle(1), &lock(LockKind::Write, 0, u64::MAX));
        for (start, end) in [(10, 19), (0, 9), (20, u64::MAX)] {
            assert!(locks.holds_any());
            locks.before_asking(Handle(1), &lock(LockKind::Unlock, start, end));
        }
        assert!(!locks.holds_any());
    }
}
