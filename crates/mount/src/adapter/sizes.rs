//! What the kernel remembers of each regular file: a size, and perhaps pages.
//!
//! `stat` normally returns the size that we answer. But while a thread of this host truncates, allocates or copies
//! into the file, some kernels return the smaller of that and the size they remember, which misses whatever other
//! hosts have added. Such a call can begin after our answer has left, so no ordering of answers prevents this.
//!
//! Invariant: when an answer to `GETATTR` leaves, the kernel remembers at least that size, or one that the file has
//! had since the request came. The kernel may ignore the size in most answers and never says so, so the table keeps
//! a lower bound, and `Sizes::report` raises the kernel's size by force whenever the bound is too low.

use std::collections::HashMap;
use std::sync::Arc;

use catena_client::{Attributes, Kind};
use parking_lot::{Condvar, Mutex};
use rustix::io::Result;

use crate::fuse::{Device, caller};

pub struct Sizes {
    device: Arc<Device>,
    files: Mutex<HashMap<u64, Remembered>>,
    imposed: Condvar,
}

#[derive(Clone, Copy, Default)]
struct Remembered {
    lookups: u64,
    /// The kernel's size is no less than this, once it has acted on the answers that have left.
    least: u64,
    /// The kernel's size, unless it ignored an answer.
    latest: u64,
    /// Counts the times that `least` fell.
    falls: u64,
    impositions_begun: u64,
    impositions_answered: u64,
    /// The thread behind the last imposition, until it is known to have acted on its answer.
    imposer: Option<u32>,
    has_pages: bool,
}

impl Remembered {
    fn tell(&mut self, size: u64) {
        self.latest = size;
        if size < self.least {
            self.least = size;
            self.falls += 1;
        }
    }
}

impl Sizes {
    pub fn new(device: Arc<Device>) -> Self {
        Self { device, files: Mutex::default(), imposed: Condvar::new() }
    }

    /// For an answer that names a file, and so counts as a lookup.
    pub fn note_entry(&self, attributes: &Attributes) {
        if attributes.kind == Kind::File {
            let first = Remembered { least: attributes.size, ..Remembered::default() };
            let mut files = self.files.lock();
            let file = files.entry(attributes.inode.0).or_insert(first);
            file.lookups += 1;
            file.tell(attributes.size);
        }
    }

    pub fn note_size(&self, node: u64, size: u64) {
        self.change(node, |file| file.tell(size));
    }

    /// `end` is where the kernel believes that the write ends.
    pub fn note_write(&self, node: u64, end: u64) {
        self.change(node, |file| (file.least, file.latest) = (file.least.max(end), file.latest.max(end)));
    }

    /// Must precede the read that fills the pages.
    pub fn note_pages(&self, node: u64) {
        self.change(node, |file| file.has_pages = true);
    }

    pub fn forget(&self, node: u64, lookups: u64) {
        let mut files = self.files.lock();
        let Some(file) = files.get_mut(&node) else { return };
        file.lookups = file.lookups.saturating_sub(lookups);
        if file.lookups == 0 {
            files.remove(&node);
        }
    }

    /// Leaves a file without pages alone, for this also makes the kernel ignore the sizes on their way to it.
    pub fn drop_pages(&self, node: u64) {
        if self.get(node).is_some_and(|file| file.has_pages) {
            self.device.drop_pages(node);
        }
    }

    /// Serves and answers a call whose size the kernel adopts however late it arrives.
    pub fn impose<T>(&self, node: u64, thread: u32, serve_and_answer: impl FnOnce() -> T) -> T {
        self.change(node, |file| file.impositions_begun += 1);
        let outcome = serve_and_answer();
        self.change(node, |file| {
            file.impositions_answered += 1;
            file.imposer = Some(thread);
        });
        self.imposed.notify_all();
        outcome
    }

    /// Fetches the attributes for `thread`'s `GETATTR`, and restores the invariant.
    pub fn report(
        &self,
        node: u64,
        thread: u32,
        fetch: impl FnOnce() -> Result<Attributes>,
    ) -> Result<Attributes> {
        let Some(before) = self.after_imposition(node) else { return fetch() };
        let attributes = fetch()?;
        let size = attributes.size;
        let now = self.get(node).unwrap_or(before);
        if before.least.max(now.least) < size {
            before.imposer.filter(|&imposer| imposer != thread).into_iter().for_each(caller::await_progress);
            self.device.raise_size(node, size);
            // The kernel would have done this on seeing the file grow: its last page ends in zeros.
            if size >= now.latest {
                self.drop_pages(node);
            }
            self.change(node, |file| {
                if file.falls == before.falls && file.impositions_begun == before.impositions_answered {
                    (file.least, file.imposer) = (file.least.max(size), None);
                }
            });
        }
        self.note_size(node, size);
        Ok(attributes)
    }

    /// A call that is imposing a size now may have chosen it long ago. Later ones cannot, so they are not waited for.
    fn after_imposition(&self, node: u64) -> Option<Remembered> {
        let mut files = self.files.lock();
        let begun = files.get(&node)?.impositions_begun;
        self.imposed.wait_while(&mut files, |files| {
            files.get(&node).is_some_and(|it| it.impositions_answered < begun)
        });
        files.get(&node).copied()
    }

    fn get(&self, node: u64) -> Option<Remembered> {
        self.files.lock().get(&node).copied()
    }

    fn change(&self, node: u64, change: impl FnOnce(&mut Remembered)) {
        self.files.lock().get_mut(&node).map(change);
    }
}
