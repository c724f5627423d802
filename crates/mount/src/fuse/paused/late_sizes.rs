//! Pauses the users of files whose sizes must be inflated, and cannot be yet.
//!
//! An inflation waits for a caller that has had its answer and no core, because that answer would undo it. Until then the kernel
//! would end other programs' `sendfile` and asynchronous reads at the old size. A pause does not keep that caller from acting on
//! its answer, so it ends by itself.

use std::collections::{HashMap, HashSet};
use std::time::Instant;

use super::{MAX_UNPAUSED_DROP, Pause, Users};
use crate::fuse::DeviceNumber;

/// The files whose inflation is waiting.
#[derive(Default)]
pub struct LateSizes {
    since: HashMap<u64, Instant>,
    paused: HashSet<u64>,
    pause: Option<Pause>,
}

impl LateSizes {
    pub fn has(&self, inode: u64) -> bool {
        self.since.contains_key(&inode)
    }

    /// Call after each round of inflations, with the inodes that are left.
    pub fn set(&mut self, mount: DeviceNumber, left: impl IntoIterator<Item = u64>) {
        let since = |inode| (inode, self.since.get(&inode).copied().unwrap_or_else(Instant::now));
        self.since = left.into_iter().map(since).collect();
        let is_late =
            |(&inode, since): (&u64, &Instant)| (since.elapsed() >= MAX_UNPAUSED_DROP).then_some(inode);
        let late = HashSet::from_iter(self.since.iter().filter_map(is_late));
        if late != self.paused {
            let reason = "this host's lease is ending, and a thread without a core holds up the size of a file that it uses";
            // The new pause begins before the old one ends.
            self.pause =
                (!late.is_empty()).then(|| Pause::begin(mount, Users::Readers(late.clone()), reason));
            self.paused = late;
        }
    }
}
