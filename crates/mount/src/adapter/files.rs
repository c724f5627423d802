//! What the kernel remembers of each regular file, and acts on: its size, who may use it, and perhaps pages.
//!
//! The kernel ignores the attributes in an answer if it has changed its own meanwhile, as every write does, and it
//! never says so. Only a few calls, such as `SETATTR`, *impose* theirs. So:
//!
//! - **Size.** While a thread of this host truncates or allocates, some kernels give `stat` the smaller of our answer
//!   and their own size. Such a call can begin after our answer has left, so no ordering of answers prevents this.
//!   When an answer to `GETATTR` leaves, the kernel must remember at least that size, or one that the file has had
//!   since the request came. The table keeps a lower bound, and [`Files::report`] raises the size by force if need be.
//! - **Access.** A file whose owner or mode another host has changed is shown to the kernel as a new node, which has
//!   nothing to ignore. Descriptors keep the old one. A file with pages is left as it is, or it would have two sets.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Instant;

use catena_client::{Attributes, InodeId};
use parking_lot::{Condvar, Mutex};
use rustix::io::Result;

use super::nodes::Nodes;
use crate::fuse::{Device, caller};

pub struct Files {
    device: Arc<Device>,
    table: Mutex<Table>,
    imposed: Condvar,
}

#[derive(Default)]
struct Table {
    /// By node.
    files: HashMap<u64, Remembered>,
    /// The nodes that a file has besides its own number, the newest last.
    aliases: HashMap<InodeId, Vec<u64>>,
}

/// Set-ID bits are left out: the mount grants nothing by them, and clears them without telling the kernel.
type Access = (u32, u32, u16);

fn access(attributes: &Attributes) -> Option<Access> {
    Some((attributes.uid, attributes.gid, attributes.permissions & 0o777))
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
    imposed_at: Option<Instant>,
    /// Nothing once another host has changed it, for the kernel may then have either.
    access: Option<Access>,
    has_pages: bool,
    /// The file has had another node too, whose writes do not raise this one's size.
    has_had_twin: bool,
}

impl Remembered {
    /// Attributes that raced an imposition may differ for no other reason.
    fn check_access(&mut self, attributes: &Attributes, asked: Instant) {
        let raced = self.impositions_begun > self.impositions_answered || self.imposed_at >= Some(asked);
        if !raced && self.access != access(attributes) {
            self.access = None;
        }
    }

    fn tell(&mut self, size: u64) {
        self.latest = size;
        if size < self.least {
            self.least = size;
            self.falls += 1;
        }
    }
}

impl Files {
    pub fn new(device: Arc<Device>) -> Self {
        Self { device, table: Mutex::default(), imposed: Condvar::new() }
    }

    /// The node to put in an answer that names a file, whose attributes were fetched after `asked`.
    pub fn show(&self, attributes: &Attributes, asked: Instant, nodes: &Nodes) -> u64 {
        let Table { files, aliases } = &mut *self.table.lock();
        let inode = attributes.inode;
        let mut node = aliases.get(&inode).and_then(|all| all.last().copied()).unwrap_or(inode.0);
        if let Some(file) = files.get_mut(&node) {
            file.check_access(attributes, asked);
            if file.access.is_none() && !file.has_pages {
                file.has_had_twin = true;
                node = nodes.new_alias(inode);
                aliases.entry(inode).or_default().push(node);
            }
        }
        let first =
            Remembered { least: attributes.size, access: access(attributes), ..Remembered::default() };
        let file = files.entry(node).or_insert(first);
        file.lookups += 1;
        file.has_had_twin |= node != inode.0;
        file.tell(attributes.size);
        node
    }

    pub fn has_had_twin(&self, node: u64) -> bool {
        self.get(node).is_some_and(|file| file.has_had_twin)
    }

    pub fn note_imposed(&self, node: u64, attributes: &Attributes) {
        self.change(node, |file| {
            file.tell(attributes.size);
            file.access = access(attributes);
        });
    }

    pub fn note_emptied(&self, node: u64) {
        self.change(node, |file| file.tell(0));
    }

    /// `end` is where the kernel believes that the write ends.
    pub fn note_write(&self, node: u64, end: u64) {
        self.change(node, |file| (file.least, file.latest) = (file.least.max(end), file.latest.max(end)));
    }

    /// Must precede the read that fills the pages.
    pub fn note_pages(&self, node: u64) {
        self.change(node, |file| file.has_pages = true);
    }

    pub fn forget(&self, node: u64, lookups: u64, nodes: &Nodes) {
        let Table { files, aliases } = &mut *self.table.lock();
        let Some(file) = files.get_mut(&node) else { return };
        file.lookups = file.lookups.saturating_sub(lookups);
        if file.lookups > 0 {
            return;
        }
        files.remove(&node);
        if let Entry::Occupied(mut all) = aliases.entry(nodes.retire(node)) {
            all.get_mut().retain(|&alias| alias != node);
            if all.get().is_empty() {
                all.remove();
            }
        }
    }

    pub fn drop_pages(&self, inode: InodeId) {
        let aliases = self.table.lock().aliases.get(&inode).cloned().unwrap_or_default();
        aliases.into_iter().chain([inode.0]).for_each(|node| self.drop_nodes_pages(node));
    }

    /// Leaves a node without pages alone, for this also makes the kernel ignore the answers on their way to it.
    fn drop_nodes_pages(&self, node: u64) {
        if self.get(node).is_some_and(|file| file.has_pages) {
            self.device.drop_pages(node);
        }
    }

    /// Serves and answers a call whose attributes the kernel adopts however late they arrive.
    pub fn impose<T>(&self, node: u64, thread: u32, serve_and_answer: impl FnOnce() -> T) -> T {
        self.change(node, |file| file.impositions_begun += 1);
        let outcome = serve_and_answer();
        self.change(node, |file| {
            file.impositions_answered += 1;
            (file.imposer, file.imposed_at) = (Some(thread), Some(Instant::now()));
        });
        self.imposed.notify_all();
        outcome
    }

    /// Fetches the attributes for `thread`'s `GETATTR`, and raises the kernel's size to theirs.
    pub fn report(
        &self,
        node: u64,
        thread: u32,
        fetch: impl FnOnce() -> Result<Attributes>,
    ) -> Result<Attributes> {
        let Some(before) = self.after_imposition(node) else { return fetch() };
        let asked = Instant::now();
        let attributes = fetch()?;
        let size = attributes.size;
        let now = self.get(node).unwrap_or(before);
        if before.least.max(now.least) < size {
            before.imposer.filter(|&imposer| imposer != thread).into_iter().for_each(caller::await_progress);
            self.device.raise_size(node, size);
            // The kernel would have done this on seeing the file grow: its last page ends in zeros.
            if size >= now.latest {
                self.drop_nodes_pages(node);
            }
            self.change(node, |file| {
                if file.falls == before.falls && file.impositions_begun == before.impositions_answered {
                    (file.least, file.imposer) = (file.least.max(size), None);
                }
            });
        }
        self.change(node, |file| {
            file.tell(size);
            file.check_access(&attributes, asked);
        });
        Ok(attributes)
    }

    /// A call that is imposing a size now may have chosen it long ago. Later ones cannot, so they are not waited for.
    fn after_imposition(&self, node: u64) -> Option<Remembered> {
        let mut table = self.table.lock();
        let begun = table.files.get(&node)?.impositions_begun;
        self.imposed.wait_while(&mut table, |table| {
            table.files.get(&node).is_some_and(|it| it.impositions_answered < begun)
        });
        table.files.get(&node).copied()
    }

    fn get(&self, node: u64) -> Option<Remembered> {
        self.table.lock().files.get(&node).copied()
    }

    fn change(&self, node: u64, change: impl FnOnce(&mut Remembered)) {
        self.table.lock().files.get_mut(&node).map(change);
    }
}
