//! The directories that this host is renaming, or has just renamed, by their old names.
//!
//! The kernel checks a cached name without the parent's lock, and drops its record if the lookup fails. If a rename has moved that
//! record meanwhile, the directory loses its new name: `getcwd` fails in it, and whatever is mounted below it is unmounted.
//! So such a lookup is given the directory. But other hosts may have seen the new name already, so the call must still fail.
//! It gets its error at the request that follows, for which the kernel drops nothing.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::io::Errno;

use super::nodes::Dentry;

/// A thread can wait for a core between finding a cached name and sending its lookup.
const REMEMBERED_FOR: Duration = Duration::from_secs(10);
/// A thread that is killed leaves its deferred error, so all are forgotten at this number.
const MAX_DEFERRED: usize = 1 << 16;

#[derive(Default)]
pub struct OwnRenames {
    renames: Mutex<HashMap<Dentry, OwnRename>>,
    /// For each thread that has just been given a directory by its old name, the node and the lookup's real outcome.
    deferred: Mutex<HashMap<u32, (u64, Errno)>>,
}

#[derive(Clone, Copy)]
pub struct OwnRename {
    pub node: u64,
    /// `None` while it may yet fail.
    pub succeeded_at: Option<Instant>,
    /// The kernel has had another record under the old name since, so a check of that name is probably of the new record.
    pub is_name_reused: bool,
}

impl OwnRename {
    fn is_recent(&self) -> bool {
        self.succeeded_at.is_none_or(|it| it.elapsed() < REMEMBERED_FOR)
    }
}

impl OwnRenames {
    /// Runs `rename`, which takes each of these nodes from its name.
    pub fn run<E>(&self, moved: &[(&Dentry, u64)], rename: impl FnOnce() -> Result<(), E>) -> Result<(), E> {
        let note = |succeeded_at| {
            for &(dentry, node) in moved {
                let mut renames = self.renames.lock();
                if renames.len() == renames.capacity() {
                    renames.retain(|_, it| it.is_recent());
                }
                renames.insert(dentry.clone(), OwnRename { node, succeeded_at, is_name_reused: false });
            }
        };
        note(None);
        rename()
            .inspect(|()| note(Some(Instant::now())))
            .inspect_err(|_| moved.iter().for_each(|(dentry, _)| _ = self.renames.lock().remove(dentry)))
    }

    /// Call when the directory may be back under its old name.
    pub fn forget(&self, dentry: &Dentry) {
        self.renames.lock().remove(dentry);
    }

    /// Call whenever the kernel gets an inode for a name.
    pub fn note_entry(&self, dentry: &Dentry) {
        self.renames.lock().get_mut(dentry).into_iter().for_each(|it| it.is_name_reused = true);
    }

    pub fn from(&self, dentry: &Dentry) -> Option<OwnRename> {
        self.renames.lock().get(dentry).copied().filter(OwnRename::is_recent)
    }

    pub fn defer_error(&self, thread: u32, node: u64, errno: Errno) {
        let mut deferred = self.deferred.lock();
        if deferred.len() >= MAX_DEFERRED {
            deferred.clear();
        }
        deferred.insert(thread, (node, errno));
    }

    /// Call for each `GETATTR`, `SETATTR`, `STATFS` and lookup, so that an error reaches no later call.
    pub fn take_deferred_error(&self, thread: u32, node: u64) -> Result<(), Errno> {
        match self.deferred.lock().remove(&thread) {
            Some((meant, errno)) if meant == node => Err(errno),
            _ => Ok(()),
        }
    }
}
