//! Keeps the kernel from answering a `rename` by itself.
//!
//! It looks up both names, and if they lead to one node it reports success and tells us nothing. But another host
//! may have made that very move between the two lookups, and then both would believe that they had claimed the
//! file. So a thread that is renaming is never shown one inode under two names: the second gets a stand-in.
//!
//! Only the name that the call ends in may get one. The kernel drops what it had under that name, and for a directory
//! on the way there that would unmount all that is mounted below it.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};

use catena_client::InodeId;
use parking_lot::Mutex;

use crate::fuse::asked::CallerMemory;
use crate::fuse::caller::{self, SystemCall};

/// A thread is remembered until at least this many others have looked something up.
const THREADS_MAX: usize = 16_384;

#[derive(Default)]
pub struct Lookups {
    hasher: RandomState,
    /// By thread. The younger generation first.
    trails: Mutex<[HashMap<u32, Trail>; 2]>,
}

/// The kernel asks twice for a name that it had cached, and the answers may differ. So it is names that count.
#[derive(Clone, Copy, Default)]
struct Trail {
    /// A hash of the last name, and what it led to.
    last: Option<(u64, InodeId)>,
    /// What the name before it led to.
    before: Option<InodeId>,
}

impl Lookups {
    /// Notes a lookup, and returns whether it found the file that its thread is renaming, under another name.
    pub fn meets_itself(&self, thread: u32, parent: u64, name: &[u8], found: InodeId) -> bool {
        self.note(thread, parent, name, found) && is_renaming_to(thread, name)
    }

    /// Returns whether the name before led to the same inode.
    fn note(&self, thread: u32, parent: u64, name: &[u8], found: InodeId) -> bool {
        let place = self.hasher.hash_one((parent, name));
        let [young, old] = &mut *self.trails.lock();
        if young.len() >= THREADS_MAX {
            *old = std::mem::take(young);
        }
        let trail = young.entry(thread).or_insert_with(|| old.remove(&thread).unwrap_or_default());
        if let Some((_, inode)) = trail.last.replace((place, found)).filter(|last| last.0 != place) {
            trail.before = Some(inode);
        }
        trail.before == Some(found)
    }
}

fn is_renaming_to(thread: u32, name: &[u8]) -> bool {
    let Some(SystemCall::Rename { new_path_address }) = caller::system_call(thread) else { return false };
    CallerMemory::open(thread).and_then(|memory| memory.path_ends_in(new_path_address, name)).unwrap_or(true)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_recognised_under_its_new_name_whatever_that_led_to_a_moment_ago() {
        let lookups = Lookups::default();
        let steps = [(1, b"a", 7), (1, b"a", 7), (2, b"b", 7), (1, b"b", 8), (1, b"b", 7), (1, b"b", 7)];
        let met = steps.map(|(thread, name, inode)| lookups.note(thread, 1, name, InodeId(inode)));
        assert_eq!(met, [false, false, false, false, true, true]);
    }
}
