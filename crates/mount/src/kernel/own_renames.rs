//! The directories that this host is renaming, or has just renamed, by their old names.
//!
//! The kernel checks a cached name without the parent's lock, and drops its record if the lookup fails. If a rename has moved that
//! record meanwhile, the directory loses its new name: `getcwd` fails in it, and whatever is mounted below it is unmounted.
//! Such a lookup began before the rename returned, so it is given the directory.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::nodes::Dentry;

/// A thread can wait for a core between finding a cached name and sending its lookup.
const REMEMBERED_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct OwnRenames(Mutex<HashMap<Dentry, OwnRename>>);

#[derive(Clone, Copy)]
pub struct OwnRename {
    pub node: u64,
    /// `None` while it may yet fail.
    pub succeeded_at: Option<Instant>,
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
                let mut renames = self.0.lock();
                if renames.len() == renames.capacity() {
                    renames.retain(|_, it| it.is_recent());
                }
                renames.insert(dentry.clone(), OwnRename { node, succeeded_at });
            }
        };
        note(None);
        rename()
            .inspect(|()| note(Some(Instant::now())))
            .inspect_err(|_| moved.iter().for_each(|(dentry, _)| _ = self.0.lock().remove(dentry)))
    }

    /// Call when the directory may be back under its old name.
    pub fn forget(&self, dentry: &Dentry) {
        self.0.lock().remove(dentry);
    }

    pub fn from(&self, dentry: &Dentry) -> Option<OwnRename> {
        self.0.lock().get(dentry).copied().filter(OwnRename::is_recent)
    }
}
