//! The threads that may be between the two lookups of a `rename` of one directory.
//!
//! Any lookup that finds the directory may be a rename's first. But nearly every other call goes on to send `GETATTR`
//! for the directory, to check a permission or to report its attributes, and a rename does not do so before its second
//! lookup.

use crate::fuse::caller;

const MAX_THREADS: usize = 256;

/// Each thread, with the name under which it found the directory. `None` stands for any thread: it is used for those
/// outside the mount's PID namespace, which look alike, and for those beyond `MAX_THREADS`.
#[derive(Default)]
pub struct Renamers(Vec<(Option<u32>, Box<[u8]>)>);

impl Renamers {
    /// Call only if [`Self::may_be_moving_to`] is false, so that a thread has one name at most.
    pub fn note_lookup(&mut self, thread: u32, name: &[u8]) {
        if self.names_found_by(thread).next().is_none() {
            let can_be_told_apart = !caller::is_in_other_namespace(thread) && self.0.len() < MAX_THREADS;
            self.0.push((can_be_told_apart.then_some(thread), name.into()));
        }
    }

    /// The thread has sent `GETATTR` for the directory.
    pub fn rule_out(&mut self, thread: u32) {
        self.0.retain(|renamer| renamer.0 != Some(thread));
    }

    /// Whether the thread's lookup of `name` may be the second of a rename.
    pub fn may_be_moving_to(&self, thread: u32, name: &[u8]) -> bool {
        self.names_found_by(thread).any(|found| found != name)
    }

    fn names_found_by(&self, thread: u32) -> impl Iterator<Item = &[u8]> {
        self.0
            .iter()
            .filter(move |renamer| renamer.0.is_none_or(|it| it == thread))
            .map(|renamer| &*renamer.1)
    }
}
