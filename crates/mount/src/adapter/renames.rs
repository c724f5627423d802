//! Keeps the kernel from answering a `rename` by itself.
//!
//! It looks up both names, and if they lead to one node it reports success and tells us nothing. But another host
//! may have made that very move between the two lookups, and then both would believe that they had claimed the
//! file. So a thread that is renaming is never shown one inode under two names: the second gets a stand-in.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};

use catena_client::InodeId;
use parking_lot::Mutex;

use crate::fuse::caller::{self, SystemCall};

/// A thread is remembered until at least this many others have looked something up.
const THREADS_MAX: usize = 16_384;

/// What each thread found last, and a hash of where.
#[derive(Default)]
pub struct Lookups {
    hasher: RandomState,
    /// The younger generation first.
    latest: Mutex<[HashMap<u32, (InodeId, u64)>; 2]>,
}

impl Lookups {
    /// Notes a lookup, and returns whether it found the file that its thread is renaming, under another name.
    pub fn meets_itself(&self, thread: u32, parent: u64, name: &[u8], found: InodeId) -> bool {
        let place = self.hasher.hash_one((parent, name));
        let earlier = self.replace(thread, (found, place));
        let Some(earlier) = earlier.filter(|earlier| earlier.0 == found && earlier.1 != place) else {
            return false;
        };
        let is_renaming = caller::system_call(thread) == Some(SystemCall::Rename);
        if is_renaming {
            // The kernel asks twice for a name that it had cached.
            self.replace(thread, earlier);
        }
        is_renaming
    }

    fn replace(&self, thread: u32, lookup: (InodeId, u64)) -> Option<(InodeId, u64)> {
        let [young, old] = &mut *self.latest.lock();
        if young.len() >= THREADS_MAX {
            *old = std::mem::take(young);
        }
        young.insert(thread, lookup).or_else(|| old.remove(&thread))
    }
}
