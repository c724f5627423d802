//! The threads that may be between the two lookups of a `rename` of one directory.
//!
//! Any lookup that finds the directory may be a rename's first. But nearly every other call goes on to send `GETATTR`
//! for the directory, to check a permission or to report its attributes, and a rename does not do so before its second
//! lookup.

use serde::{Deserialize, Serialize};

/// A node's recovery record must have room for this many names of the greatest length.
const MAX_THREADS: usize = 224;

/// The threads, by the name under which they found the directory.
#[derive(Default, Serialize, Deserialize)]
pub struct Renamers(Vec<Found>);

#[derive(Serialize, Deserialize)]
struct Found {
    name: Box<[u8]>,
    /// `None` stands for any thread: it is used for those beyond `MAX_THREADS`.
    threads: Vec<Option<u32>>,
}

impl Renamers {
    /// Call only if [`Self::may_be_moving_to`] is false, so that a thread has one name at most.
    pub fn note_lookup(&mut self, thread: u32, name: &[u8]) {
        if self.names_found_by(thread).next().is_some() {
            return;
        }
        let thread = (self.len() < MAX_THREADS).then_some(thread);
        match self.0.iter_mut().find(|found| *found.name == *name) {
            Some(found) => found.threads.push(thread),
            None => self.0.push(Found { name: name.into(), threads: vec![thread] }),
        }
    }

    /// The thread has sent `GETATTR` for the directory. Returns whether it was listed.
    pub fn rule_out(&mut self, thread: u32) -> bool {
        let before = self.len();
        self.0.retain_mut(|found| {
            found.threads.retain(|&listed| listed != Some(thread));
            !found.threads.is_empty()
        });
        self.len() < before
    }

    /// Whether the thread's lookup of `name` may be the second of a rename.
    pub fn may_be_moving_to(&self, thread: u32, name: &[u8]) -> bool {
        self.names_found_by(thread).any(|found| found != name)
    }

    fn names_found_by(&self, thread: u32) -> impl Iterator<Item = &[u8]> {
        let has_thread =
            move |found: &&Found| found.threads.iter().any(|listed| listed.is_none_or(|it| it == thread));
        self.0.iter().filter(has_thread).map(|found| &*found.name)
    }

    fn len(&self) -> usize {
        self.0.iter().map(|found| found.threads.len()).sum()
    }
}
