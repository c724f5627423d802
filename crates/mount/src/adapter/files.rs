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
//!   nothing to ignore. Descriptors keep the old one. But a second node has a second set of pages. So one that has
//!   pages is still shown to those whose rights did not change, and to all while no write makes the kernel ignore us.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_client::{Attributes, InodeId};
use parking_lot::{Condvar, Mutex};
use rustix::io::Result;

use super::access::Access;
use super::nodes::{Nodes, Place};
use super::sizes::{Overtaken, Sizes};
use crate::fuse::abi::{self, TransferIn};
use crate::fuse::{Device, caller};

/// A write's thread disturbs the kernel's attributes when it wakes to our answer. After this long it has.
const LONGEST_WAKING: Duration = Duration::from_secs(1);

/// How long a repeated `open` is expected. It may also never come, if its lookup fails.
const LONGEST_RETRY: Duration = Duration::from_secs(10);

pub struct Files {
    device: Arc<Device>,
    nodes: Arc<Nodes>,
    /// By node. Locked before `nodes`.
    table: Mutex<HashMap<u64, Remembered>>,
    imposed: Condvar,
    /// Locked after `table`.
    overtaken: Mutex<Overtaken>,
}

#[derive(Clone, Copy, Default)]
struct Remembered {
    /// The kernel's size is no less than this, once it has acted on the answers that have left.
    least: u64,
    /// The kernel's size, unless it ignored an answer.
    latest: u64,
    sizes: Sizes,
    /// No write that is still to come was aimed before this.
    aimed_after: Option<Instant>,
    /// Counts the times that `least` fell.
    falls: u64,
    impositions_begun: u64,
    impositions_answered: u64,
    /// The thread behind the last imposition, until it is known to have acted on its answer.
    imposer: Option<u32>,
    imposed_at: Option<Instant>,
    access: Access,
    written_at: Option<Instant>,
    has_pages: bool,
    /// The thread that was told to repeat its `open` and find this node, and when, until it has.
    awaited_thread: Option<(u32, Instant)>,
    /// The file has had another node too, whose writes do not raise this one's size.
    has_had_twin: bool,
}

impl Remembered {
    fn new(attributes: &Attributes) -> Self {
        let (least, access) = (attributes.size, Access::certain(attributes));
        Self { least, sizes: Sizes::only(least), access, ..Self::default() }
    }

    /// Attributes that raced an imposition may differ for no other reason.
    fn check_access(&mut self, attributes: &Attributes, asked: Instant) {
        let raced = self.impositions_begun > self.impositions_answered || self.imposed_at >= Some(asked);
        if !raced {
            self.access.hear(attributes);
        }
    }

    /// Whether the kernel will judge `user` by the latest attributes, if it is shown this node.
    fn suits(&self, user: u32) -> bool {
        let is_quiet = || self.written_at.is_none_or(|written| written.elapsed() > LONGEST_WAKING);
        self.access.is_certain() || (self.has_pages && (self.access.is_certain_for(user) || is_quiet()))
    }

    fn tell(&mut self, size: u64) {
        self.latest = size;
        self.sizes.hear(size);
        if size < self.least {
            self.least = size;
            self.falls += 1;
        }
    }
}

impl Files {
    pub fn new(device: Arc<Device>, nodes: Arc<Nodes>) -> Self {
        Self { device, nodes, table: Mutex::default(), imposed: Condvar::new(), overtaken: Mutex::default() }
    }

    /// The node to put in an answer to `user` that names a file, whose attributes were fetched after `asked`.
    /// `place` and `verified` are as for [`Nodes::show`].
    pub fn show(
        &self,
        attributes: &Attributes,
        asked: Instant,
        user: u32,
        place: &Place,
        verified: &[u64],
    ) -> u64 {
        let (files, inode) = (&mut *self.table.lock(), attributes.inode);
        let known = self.nodes.all(inode);
        for &node in &known {
            files.entry(node).and_modify(|file| file.check_access(attributes, asked));
        }
        let suits = |node| files.get(&node).is_some_and(|file| file.suits(user));
        let node = self.nodes.show(inode, place, verified, suits);
        let file = files.entry(node).or_insert_with(|| Remembered::new(attributes));
        self.before_news(node, file, attributes.size);
        file.tell(attributes.size);
        if !known.is_empty() && !known.contains(&node) {
            for twin in known.iter().chain([&node]) {
                files.entry(*twin).and_modify(|file| file.has_had_twin = true);
            }
        }
        node
    }

    /// Whether `thread` should repeat its `open` of `node`, because an older node that has the file's pages has now taken
    /// over the name. Mappings from before and after another host's rename then share their pages.
    pub fn hands_over(&self, inode: InodeId, node: u64, user: u32, thread: u32) -> bool {
        let files = &mut *self.table.lock();
        let Some(opened) = files.get_mut(&node) else { return false };
        opened.awaited_thread.take_if(|awaited| awaited.0 == thread);
        if opened.has_pages {
            return false;
        }
        // The kernel repeats a call only once, so nobody is sent back while a repeated call may be on its way.
        let is_awaiting =
            |file: &Remembered| file.awaited_thread.is_some_and(|(_, since)| since.elapsed() < LONGEST_RETRY);
        let is_heir = |file: &Remembered| file.has_pages && file.suits(user) && !is_awaiting(file);
        let heir = self.nodes.hand_over(inode, node, |node| files.get(&node).is_some_and(is_heir));
        heir.and_then(|heir| files.get_mut(&heir))
            .map(|heir| heir.awaited_thread = Some((thread, Instant::now())))
            .is_some()
    }

    /// Whether writes have begun since `user` was shown this mapped node, and may have kept its new mode from the kernel.
    pub fn may_have_misjudged(&self, node: u64, user: u32) -> bool {
        self.get(node).is_some_and(|file| file.has_pages && !file.suits(user))
    }

    pub fn sizes(&self, node: u64) -> Sizes {
        self.get(node).unwrap_or_default().sizes
    }

    /// Call before a file is opened. Unless it `is_writable` already, no write to it can be on its way.
    pub fn settle(&self, node: u64, is_writable: impl FnOnce() -> bool) {
        let (Some(Remembered { least, .. }), now) = (self.get(node), Instant::now()) else { return };
        if !is_writable() {
            self.change(node, |file| {
                file.sizes.settle(least.min(file.least));
                file.aimed_after = Some(now);
            });
        }
    }

    /// Call once the kernel has the true size, when a write at `offset` was refused.
    pub fn rule_out(&self, node: u64, offset: u64) {
        self.change(node, |file| file.sizes.settle(file.least));
        self.overtaken.lock().forget(node, offset);
    }

    /// Whether an append may have been aimed at `offset`, and then let go of by the kernel.
    pub fn was_overtaken(&self, node: u64, offset: u64) -> bool {
        let time = self.overtaken.lock().lately(node, offset);
        time.is_some() && self.get(node).is_some_and(|file| file.aimed_after < time)
    }

    fn before_news(&self, node: u64, file: &Remembered, size: u64) {
        if file.least < size {
            self.overtaken.lock().note(node, file.sizes, size);
        }
    }

    pub fn has_had_twin(&self, node: u64) -> bool {
        self.get(node).is_some_and(|file| file.has_had_twin)
    }

    pub fn note_imposed(&self, node: u64, attributes: &Attributes) {
        self.change(node, |file| {
            file.tell(attributes.size);
            file.sizes.settle(attributes.size);
            file.access = Access::certain(attributes);
        });
    }

    pub fn note_emptied(&self, node: u64) {
        self.change(node, |file| file.tell(0));
    }

    /// `end` is where the kernel believes that the write ends.
    pub fn note_write(&self, node: u64, end: u64) {
        self.change(node, |file| {
            (file.least, file.latest) = (file.least.max(end), file.latest.max(end));
            file.sizes.settle(end);
            file.written_at = Some(Instant::now());
        });
    }

    /// The kernel takes a short answer to a read of pages for the end of the file.
    pub fn note_end_of_pages(&self, node: u64, end: u64) {
        self.change(node, |file| {
            if end < file.latest.max(file.least) {
                file.tell(end);
            }
        });
    }

    /// Must precede the read that fills the pages.
    pub fn note_pages(&self, node: u64) {
        self.change(node, |file| file.has_pages = true);
    }

    /// For a node of any kind.
    pub fn forget(&self, node: u64, lookups: u64) {
        let mut files = self.table.lock();
        if self.nodes.forget(node, lookups) {
            files.remove(&node);
        }
    }

    pub fn drop_pages(&self, inode: InodeId) {
        self.nodes.all(inode).into_iter().for_each(|node| self.drop_nodes_pages(node));
    }

    /// Serves a write through `node`. The kernel keeps that node's pages in step with it, but not those of the file's
    /// other nodes. They are dropped before the write, which sends their stores first, and again after it.
    pub fn keep_twins_fresh<T>(
        &self,
        inode: InodeId,
        node: u64,
        request: &TransferIn,
        write: impl FnOnce() -> T,
    ) -> T {
        // Two nodes that were writing back pages would wait for each other.
        if request.transfer_flags & abi::WRITE_CACHE != 0 {
            return write();
        }
        let twins = Vec::from_iter(self.nodes.all(inode).into_iter().filter(|&twin| twin != node));
        let drop_their_pages = || twins.iter().for_each(|&twin| self.drop_nodes_pages(twin));
        drop_their_pages();
        let outcome = write();
        drop_their_pages();
        outcome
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
        self.before_news(node, &now, size);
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
        let begun = table.get(&node)?.impositions_begun;
        self.imposed.wait_while(&mut table, |table| {
            table.get(&node).is_some_and(|it| it.impositions_answered < begun)
        });
        table.get(&node).copied()
    }

    fn get(&self, node: u64) -> Option<Remembered> {
        self.table.lock().get(&node).copied()
    }

    fn change(&self, node: u64, change: impl FnOnce(&mut Remembered)) {
        self.table.lock().get_mut(&node).map(change);
    }
}
