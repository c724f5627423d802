//! Whether a truncate is a caller's or the kernel's own.
//!
//! After an asynchronous write has failed, the kernel truncates the file to the size that it last saw, which another
//! host may have changed since. It does so in the very words of `ftruncate`, and if the address was bad no request has
//! come before. But a real truncate is announced: the kernel first asks whether the file has capabilities to lose.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use catena_client::{Handle, InodeId};
use parking_lot::{Condvar, Mutex};

use super::Adapter;
use crate::fuse::abi::{InHeader, SetattrIn, TransferIn, set};
use crate::fuse::caller::{self, SystemCall};

/// Programs that list attributes ask the same question, and never truncate.
const MOST_ANNOUNCERS: usize = 4096;
/// How long after a truncating `open` its announcement may still be on its way.
const LATEST_ANNOUNCEMENT: Duration = Duration::from_secs(2);
/// The number that the kernel gives to every thread outside the mount's process namespace.
const HIDDEN: u32 = 0;

#[derive(Default)]
pub struct Intents {
    /// Only for files that are open for writing.
    table: Mutex<HashMap<InodeId, Signs>>,
    announced: Condvar,
}

impl Intents {
    /// Whether the change was announced, and whether announcements may have stopped. A hidden thread's announcement
    /// may have been put down to another's truncating `open`, whose own is then still to come: a truncate waits for
    /// it.
    fn take_announcement(&self, inode: InodeId, thread: u32, may_wait: bool) -> (bool, bool) {
        let mut table = self.table.lock();
        while let Some(signs) = table.get_mut(&inode) {
            let due = signs.hidden_open.map(|opened| opened + LATEST_ANNOUNCEMENT);
            match due
                .filter(|&due| may_wait && thread == HIDDEN && !signs.has(thread) && due > Instant::now())
            {
                Some(due) => _ = self.announced.wait_until(&mut table, due),
                None => return (signs.take_announcement(thread), signs.is_unreliable),
            }
        }
        (false, false)
    }
}

#[derive(Default)]
struct Signs {
    /// For each thread, its announcements less its changes.
    announced: HashMap<u32, i64>,
    /// A truncate may come unannounced.
    is_unreliable: bool,
    /// When a hidden thread last opened it with `O_TRUNC`.
    hidden_open: Option<Instant>,
    /// For each handle whose writes have been looked into, whether any was a flagged append.
    has_appended: HashMap<Handle, bool>,
    /// Where the next request would begin, if the last flagged call was cut into several.
    continues_at: Option<u64>,
}

impl Signs {
    fn count(&mut self, thread: u32, change: i64) {
        let count = self.announced.remove(&thread).unwrap_or(0) + change;
        if self.announced.len() >= MOST_ANNOUNCERS {
            self.is_unreliable = true;
        } else if count != 0 {
            self.announced.insert(thread, count);
        }
    }

    fn has(&self, thread: u32) -> bool {
        self.announced.get(&thread).is_some_and(|&count| count > 0)
    }

    /// The kernel announces the truncate of an `open` after that has done it.
    fn note_truncating_open(&mut self, thread: u32) {
        self.count(thread, -1);
        if thread == HIDDEN {
            self.hidden_open = Some(Instant::now());
        }
    }

    fn take_announcement(&mut self, thread: u32) -> bool {
        let is_announced = self.has(thread);
        self.count(thread, -i64::from(is_announced));
        is_announced
    }
}

/// All are but `chmod` and `utimes`, which must not use up the announcement of another thread that we cannot see.
fn is_announced_change(valid: u32) -> bool {
    valid & (set::SIZE | set::UID | set::GID) != 0 || valid & (set::MODE | set::ATIME | set::MTIME) == 0
}

/// Where the signs leave it open, a ring's truncate is refused, since an error does less harm than a loss.
fn is_clean_up(thread: u32, is_announced: bool, is_unreliable: bool) -> bool {
    match caller::system_call(thread) {
        _ if caller::works_for_ring(thread) => !is_announced,
        Some(SystemCall::IoUringEnter) => !is_announced,
        Some(SystemCall::IoSubmit { .. }) => true,
        Some(SystemCall::Truncate) => false,
        // It is hidden, or has other numbers for its calls, or a ring has borrowed it.
        _ => !is_announced && !is_unreliable,
    }
}

impl Adapter {
    fn with_signs<T>(&self, inode: InodeId, act: impl FnOnce(&mut Signs) -> T) -> Option<T> {
        let mut table = self.intents.table.lock();
        self.client.is_open_for_writing(inode).then(|| act(table.entry(inode).or_default()))
    }

    pub(super) fn forget_signs(&self, inode: InodeId, closed: Handle) {
        let mut table = self.intents.table.lock();
        table.entry(inode).and_modify(|signs| _ = signs.has_appended.remove(&closed));
        if table.contains_key(&inode) && !self.client.is_open_for_writing(inode) {
            table.remove(&inode);
        }
    }

    pub(super) fn note_announcement(&self, header: InHeader) {
        self.with_signs(InodeId(header.node), |signs| signs.count(header.pid, 1));
        self.intents.announced.notify_all();
    }

    /// After `fallocate` or a copy into it, the kernel remembers for a while that the file has no capabilities.
    pub(super) fn note_announcements_may_stop(&self, inode: InodeId, thread: u32) {
        self.with_signs(inode, |signs| {
            signs.take_announcement(thread);
            signs.is_unreliable = true;
        });
    }

    pub(super) fn note_truncating_open(&self, header: InHeader) {
        self.with_signs(InodeId(header.node), |signs| signs.note_truncating_open(header.pid));
    }

    /// Whether a change of attributes is the kernel's own, after a failed write.
    pub(super) fn is_kernels_truncate(&self, header: InHeader, request: &SetattrIn) -> bool {
        let has = |bits| request.valid & bits != 0;
        if !is_announced_change(request.valid) {
            return false;
        }
        let may_be_clean_up = has(set::SIZE) && has(set::HANDLE);
        let (is_announced, is_unreliable) =
            self.intents.take_announcement(InodeId(header.node), header.pid, may_be_clean_up);
        may_be_clean_up && is_clean_up(header.pid, is_announced, is_unreliable)
    }

    pub(super) fn note_habit(&self, inode: InodeId, handle: Handle, is_append: bool) {
        self.with_signs(inode, |signs| *signs.has_appended.entry(handle).or_default() |= is_append);
    }

    pub(super) fn has_appended(&self, inode: InodeId, handle: Handle) -> Option<bool> {
        self.with_signs(inode, |signs| signs.has_appended.get(&handle).copied()).flatten()
    }

    /// Whether a write is part of a flagged call: it `begins` one, or goes on where the last part ended.
    pub(super) fn belongs_to_call(&self, inode: InodeId, request: TransferIn, begins: bool) -> bool {
        let belongs = self.with_signs(inode, |signs| {
            let belongs = begins || signs.continues_at == Some(request.offset);
            if belongs {
                signs.continues_at = request.offset.checked_add(request.size.into());
            }
            belongs
        });
        belongs == Some(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_announcement_covers_one_change_by_its_own_thread() {
        let mut signs = Signs::default();
        signs.count(8, -1);
        [0, 0, 7, 8].into_iter().for_each(|thread| signs.count(thread, 1));
        let taken = [8, 7, 7, 0, 0, 0].map(|thread| signs.take_announcement(thread));
        assert_eq!(taken, [false, true, false, true, true, false]);
        assert!(signs.announced.is_empty());
    }

    #[test]
    fn a_hidden_truncate_waits_for_the_announcement_of_a_racing_open() {
        let (intents, inode) = (Intents::default(), InodeId(7));
        let announce = || intents.table.lock().get_mut(&inode).unwrap().count(HIDDEN, 1);
        intents.table.lock().entry(inode).or_default().note_truncating_open(HIDDEN);
        announce();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                std::thread::sleep(Duration::from_millis(20));
                announce();
                intents.announced.notify_all();
            });
            assert_eq!(intents.take_announcement(inode, HIDDEN, true), (true, false));
        });
    }

    #[test]
    fn a_change_of_mode_or_times_uses_up_no_announcement() {
        let changes = [set::MODE, set::ATIME | set::MTIME, set::SIZE | set::MTIME, set::UID | set::MODE, 0];
        assert_eq!(changes.map(is_announced_change), [false, false, true, true, true]);
    }

    #[test]
    fn a_caller_that_cannot_be_seen_is_refused_only_while_announcements_are_reliable() {
        assert!(is_clean_up(0, false, false) && !is_clean_up(0, false, true) && !is_clean_up(0, true, false));
    }
}
