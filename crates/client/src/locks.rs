//! `flock` and `fcntl` locks. Meta decides; this client remembers only enough to drop its locks when
//! their files are closed, and to notice when it has lost one.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use catena_wire::meta::{self, LockKind, Operation, Reply};

use crate::inode::Inode;
use crate::{Client, Error, Handle, Result, interrupt};

/// Locks of different families do not see each other.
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
    /// Only reported.
    pub pid: u32,
    pub start: u64,
    pub end: u64,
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

type Holder = (LockFamily, u64);

#[derive(Default)]
pub(crate) struct HeldLocks {
    /// Everyone who may hold a lock on one inode.
    holders: HashMap<Holder, Holding>,
    /// Those whose files have been closed, until meta has dropped their locks.
    leaving: Vec<Holder>,
}

struct Holding {
    /// The handle through which the holder last asked.
    handle: Handle,
    /// What it certainly holds, in disjoint ranges.
    ranges: Vec<RangeInclusive<u64>>,
}

impl Holding {
    fn subtract(&mut self, lock: &Lock) {
        let pieces = self.ranges.iter().flat_map(|range| {
            let before = lock.start.checked_sub(1).map(|last| *range.start()..=last.min(*range.end()));
            let after = lock.end.checked_add(1).map(|first| first.max(*range.start())..=*range.end());
            before.into_iter().chain(after).filter(|piece| !piece.is_empty())
        });
        self.ranges = pieces.collect();
    }
}

impl HeldLocks {
    pub fn holds_any(&self) -> bool {
        self.holders.values().any(|holding| !holding.ranges.is_empty())
    }

    pub fn clear_held(&mut self) {
        self.holders.values_mut().for_each(|holding| holding.ranges.clear());
    }

    fn before_asking(&mut self, handle: Handle, lock: &Lock) {
        let holding =
            self.holders.entry((lock.family, lock.owner)).or_insert(Holding { handle, ranges: Vec::new() });
        holding.handle = handle;
        // Converting an `flock` lock may drop it first.
        if lock.kind == LockKind::Unlock || lock.family == LockFamily::Flock {
            holding.subtract(lock);
        }
    }

    fn granted(&mut self, handle: Handle, lock: &Lock) {
        let holding =
            self.holders.entry((lock.family, lock.owner)).or_insert(Holding { handle, ranges: Vec::new() });
        holding.subtract(lock);
        holding.ranges.push(lock.start..=lock.end);
    }
}

impl Client {
    /// Takes, changes or drops a lock. A conflict is `EAGAIN`, unless the caller will `wait`.
    pub fn lock(&self, handle: Handle, lock: Lock, wait: bool) -> Result<()> {
        let inode = &self.core.handles.get(handle)?.inode;
        let mut state = inode.state.lock();
        // A kernel tells of a close late, and reuses the holder's name: the old holder's unlock must not overtake this.
        let awaited = [&state.locks.leaving[..], &[(lock.family, lock.owner)]].concat();
        inode.wait_while(&mut state, |state| {
            awaited.iter().any(|holder| state.locks.leaving.contains(holder))
        })?;
        state.locks.before_asking(handle, &lock);
        drop(state);
        loop {
            let floor = inode.session.floor();
            match inode.session.call(Operation::Lock { inode: inode.id, lock: lock.into(), wait }) {
                Err(error) if wait && error.is(meta::Error::WouldBlock) => interrupt::check()?,
                Err(error) => return Err(error.for_open_file()),
                Ok(_) if lock.kind == LockKind::Unlock => return Ok(()),
                Ok(_) => {
                    // If the session lapsed before this answer was read, another host may have the lock
                    // by now, and the join that followed claimed nothing. Asking again settles it.
                    interrupt::shielded(|| inode.session.wait_until_valid())?;
                    let mut state = inode.state.lock();
                    if inode.session.floor() == floor {
                        state.locks.granted(handle, &lock);
                        return Ok(());
                    }
                }
            }
        }
    }

    /// A lock that stands in the way of this one.
    pub fn test_lock(&self, handle: Handle, lock: Lock) -> Result<Option<Lock>> {
        let inode = &self.core.handles.get(handle)?.inode;
        match inode.session.call(Operation::TestLock { inode: inode.id, lock: lock.into() })? {
            Reply::Conflict(conflict) => Ok(conflict.map(Lock::from)),
            _ => Err(Error::unexpected_reply()),
        }
    }
}

/// Closing any descriptor of a file drops all of the process's POSIX locks on it.
pub(crate) fn drop_posix_locks(inode: &Inode, owner: u64) {
    drop_locks(inode, |holder, _| holder == (LockFamily::Posix, owner));
}

/// The last close drops `flock` locks, and POSIX locks that belong to the open file and not to a process.
pub(crate) fn drop_locks_of(inode: &Inode, handle: Handle) {
    drop_locks(inode, |_, holding| holding.handle == handle);
}

fn drop_locks(inode: &Inode, is_meant: impl Fn(Holder, &Holding) -> bool) {
    let mut state = inode.state.lock();
    let meant = state.locks.holders.extract_if(|&holder, holding| is_meant(holder, holding));
    let holders = Vec::from_iter(meant.map(|(holder, _)| holder));
    state.locks.leaving.extend(&holders);
    drop(state);
    for holder @ (family, owner) in holders {
        let lock = Lock { family, kind: LockKind::Unlock, owner, pid: 0, start: 0, end: u64::MAX }.into();
        // It fails only if the lock is gone already, with the file or with the session.
        let _ = interrupt::shielded(|| {
            inode.session.call(Operation::Lock { inode: inode.id, lock, wait: false })
        });
        let leaving = &mut inode.state.lock().locks.leaving;
        leaving.iter().position(|left| *left == holder).map(|position| leaving.swap_remove(position));
        inode.changed.notify_all();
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
