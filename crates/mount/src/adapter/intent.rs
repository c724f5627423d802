//! What a caller asked for, where its request does not say.
//!
//! The kernel acts twice on the size that it last saw, which another host may have changed since:
//!
//! - It turns `pwritev2(RWF_APPEND)` into a write at that size, with no mark on it. Nor does it mark
//!   `RWF_NOAPPEND`. Only the caller's system call tells.
//! - After an asynchronous write has failed it truncates to that size, in the very words of `ftruncate`, and
//!   if the address was bad no request has come before. But a real truncate is announced: the kernel first
//!   asks whether the file has capabilities to lose.

use std::collections::HashMap;

use catena_client::InodeId;
use parking_lot::Mutex;

use super::Adapter;
use crate::fuse::abi::{InHeader, SetattrIn, TransferIn, set};
use crate::fuse::caller::{self, SystemCall};

/// Programs that list attributes ask the same question, and never truncate.
const MOST_ANNOUNCERS: usize = 4096;

/// Only for files that are open for writing.
#[derive(Default)]
pub struct Intents(Mutex<HashMap<InodeId, Signs>>);

#[derive(Default)]
struct Signs {
    /// For each thread, its announcements less its changes. Threads that we cannot see are all 0.
    announced: HashMap<u32, i64>,
    /// A truncate may come unannounced.
    is_unreliable: bool,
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

    fn take_announcement(&mut self, thread: u32) -> bool {
        let is_announced = self.announced.get(&thread).is_some_and(|&count| count > 0);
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
        Some(call) => call == SystemCall::IoSubmit,
        None => !is_announced && !is_unreliable,
    }
}

impl Adapter {
    fn with_signs<T>(&self, inode: InodeId, act: impl FnOnce(&mut Signs) -> T) -> Option<T> {
        let mut table = self.intents.0.lock();
        self.client.is_open_for_writing(inode).then(|| act(table.entry(inode).or_default()))
    }

    pub(super) fn forget_signs(&self, inode: InodeId) {
        let mut table = self.intents.0.lock();
        if table.contains_key(&inode) && !self.client.is_open_for_writing(inode) {
            table.remove(&inode);
        }
    }

    pub(super) fn note_announcement(&self, header: InHeader) {
        self.with_signs(InodeId(header.node), |signs| signs.count(header.pid, 1));
    }

    /// After `fallocate` or a copy into it, the kernel remembers for a while that the file has no capabilities.
    pub(super) fn note_announcements_may_stop(&self, inode: InodeId, thread: u32) {
        self.with_signs(inode, |signs| {
            signs.take_announcement(thread);
            signs.is_unreliable = true;
        });
    }

    /// The kernel announces the truncate of an `open` after that has done it.
    pub(super) fn note_truncating_open(&self, header: InHeader) {
        self.with_signs(InodeId(header.node), |signs| signs.count(header.pid, -1));
    }

    /// Whether a change of attributes is the kernel's own, after a failed write.
    pub(super) fn is_kernels_truncate(&self, header: InHeader, request: &SetattrIn) -> bool {
        let has = |bits| request.valid & bits != 0;
        if !is_announced_change(request.valid) {
            return false;
        }
        let take = |signs: &mut Signs| (signs.take_announcement(header.pid), signs.is_unreliable);
        let (is_announced, is_unreliable) = self.with_signs(InodeId(header.node), take).unwrap_or_default();
        has(set::SIZE) && has(set::HANDLE) && is_clean_up(header.pid, is_announced, is_unreliable)
    }

    /// Whether a write belongs at the end of the file, wherever its offset points.
    pub(super) fn is_append(&self, header: InHeader, request: TransferIn, bytes: &[u8]) -> bool {
        let by_default = request.flags & libc::O_APPEND != 0;
        let contrary = if by_default { libc::RWF_NOAPPEND } else { libc::RWF_APPEND };
        let Some(SystemCall::Pwritev2(call)) = caller::system_call(header.pid) else { return by_default };
        // The request may be an asynchronous one, from before its thread began this call.
        if call.flags & contrary == 0 || caller::works_for_ring(header.pid) || !call.is_to(header.node) {
            return by_default;
        }
        let begins_call = call.begins_like(bytes);
        let belongs_to_call = self.with_signs(InodeId(header.node), |signs| {
            let belongs = begins_call || signs.continues_at == Some(request.offset);
            if belongs {
                signs.continues_at = request.offset.checked_add(request.size.into());
            }
            belongs
        });
        by_default != (belongs_to_call == Some(true))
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
    fn a_change_of_mode_or_times_uses_up_no_announcement() {
        let changes = [set::MODE, set::ATIME | set::MTIME, set::SIZE | set::MTIME, set::UID | set::MODE, 0];
        assert_eq!(changes.map(is_announced_change), [false, false, true, true, true]);
    }

    #[test]
    fn a_caller_that_cannot_be_seen_is_refused_only_while_announcements_are_reliable() {
        assert!(is_clean_up(0, false, false) && !is_clean_up(0, false, true) && !is_clean_up(0, true, false));
    }
}
