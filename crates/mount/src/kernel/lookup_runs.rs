//! Recognises the second lookup of a `rename`.
//!
//! The kernel looks up both names of a rename. If they lead to one node, it reports success without telling the mount, as
//! POSIX wants for hard links. If another host makes the same move between the two lookups, both hosts would win.
//!
//! The kernel checks a directory's mode before it looks a name up, so every other lookup follows its thread's `GETATTR`
//! for a directory. The lookups between two such requests are a *run*, and only a rename has two names in one.

use std::collections::HashMap;

use catena_client::InodeId;
use parking_lot::Mutex;

use super::nodes::Dentry;

/// Nothing tells of a thread's end, so all are forgotten at this number.
const MAX_THREADS: usize = 1 << 16;

/// For each thread, the first name of its present run, and what that led to.
#[derive(Default)]
pub struct LookupRuns(Mutex<HashMap<u32, Option<(Dentry, InodeId)>>>);

/// Whether the thread has found the same inode earlier in its run.
#[derive(Debug, PartialEq)]
pub enum Earlier {
    No,
    At(Dentry),
    /// The run began under an earlier serving process, or has been forgotten.
    Unknown,
}

impl LookupRuns {
    pub fn begin(&self, thread: u32) {
        let mut runs = self.0.lock();
        if runs.len() >= MAX_THREADS {
            runs.clear();
        }
        runs.insert(thread, None);
    }

    pub fn note_lookup(&self, thread: u32, dentry: &Dentry, inode: InodeId) -> Earlier {
        match self.0.lock().get_mut(&thread) {
            None => Earlier::Unknown,
            Some(Some((first, found))) if first != dentry && *found == inode => Earlier::At(first.clone()),
            Some(Some((first, _))) if first != dentry => Earlier::No,
            // The kernel asks twice for a name that has changed.
            Some(run) => {
                *run = Some((dentry.clone(), inode));
                Earlier::No
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_one_threads_run_can_find_an_inode_twice() {
        let dentry = |name: u8| Dentry { parent_node: 1, parent: InodeId(1), name: [name].into() };
        let runs = LookupRuns::default();
        let find = |thread, name, inode| runs.note_lookup(thread, &dentry(name), InodeId(inode));
        assert_eq!(find(1, b'a', 7), Earlier::Unknown);
        [1, 2].into_iter().for_each(|thread| runs.begin(thread));
        assert!([find(1, b'a', 6), find(1, b'a', 7), find(2, b'b', 7)].iter().all(|it| *it == Earlier::No));
        assert!([find(1, b'b', 7), find(1, b'b', 7)].iter().all(|it| *it == Earlier::At(dentry(b'a'))));
        runs.begin(1);
        assert_eq!(find(1, b'b', 7), Earlier::No);
    }
}
