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
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_client::{Attributes, Handle, InodeId};
use parking_lot::{Condvar, Mutex};
use rustix::io::Result;

use super::access::Access;
use super::nodes::{Nodes, Place};
use super::sizes::{Sizes, Unexplained};
use crate::fuse::abi::{self, TransferIn};
use crate::fuse::{Device, caller, with_deadline};

/// A write's thread disturbs the kernel's attributes when it wakes to our answer. After this long it has.
const MAX_WAKING: Duration = Duration::from_secs(1);

pub struct Files {
    device: Arc<Device>,
    nodes: Arc<Nodes>,
    /// By node. Locked before `nodes`.
    table: Mutex<HashMap<u64, Remembered>>,
    update_forced: Condvar,
    /// The page reads that are being served, each with its node.
    page_reads: Mutex<Vec<(u64, Range<u64>)>>,
}

#[derive(Clone, Default)]
struct Remembered {
    /// The kernel's size is no less than this, once it has acted on the answers that have left.
    least: u64,
    /// What `least` was before a `fallocate` or a copy raised it. Until the kernel has acted on that call's answer, it
    /// gives `stat` this size.
    least_before_growth: Option<u64>,
    /// The kernel's size, unless it ignored an answer.
    latest: u64,
    sizes: Sizes,
    /// Counts the times that `least` fell.
    falls: u64,
    forced_updates_begun: u64,
    forced_updates_answered: u64,
    /// The thread behind the last imposition, until it is known to have acted on its answer.
    forcing_thread: Option<u32>,
    forced_at: Option<Instant>,
    access: Access,
    written_at: Option<Instant>,
    has_pages: bool,
}

impl Remembered {
    fn new(attributes: &Attributes) -> Self {
        let (least, access) = (attributes.size, Access::certain(attributes));
        Self { least, sizes: Sizes::only(least), access, ..Self::default() }
    }

    /// Attributes that raced an imposition may differ for no other reason.
    fn check_access(&mut self, attributes: &Attributes, asked: Instant) {
        let raced = self.forced_updates_begun > self.forced_updates_answered || self.forced_at >= Some(asked);
        if !raced {
            self.access.hear(attributes);
        }
    }

    /// Whether the kernel will judge `user` by the latest attributes, if it is shown this node.
    fn suits(&self, user: u32) -> bool {
        let is_quiet = || self.written_at.is_none_or(|written| written.elapsed() > MAX_WAKING);
        self.access.is_certain() || (self.has_pages && (self.access.is_certain_for(user) || is_quiet()))
    }

    /// For an answer that takes no lock in the kernel, with a size that was fetched after `asked`.
    fn tell(&mut self, size: u64, asked: Instant) {
        self.sizes.hear(size, asked);
        self.set_latest(size);
    }

    /// The kernel shrinks its size to `end`, if that is smaller. Its size can exceed `latest`, if it ignored that answer.
    fn note_end_of_pages(&mut self, end: u64) {
        if end < self.latest.max(self.least) {
            self.tell(end, Instant::now());
        } else {
            self.sizes.allow_shrinking_to(end);
        }
    }

    fn set_latest(&mut self, size: u64) {
        self.latest = size;
        if size < self.least {
            self.least = size;
            self.falls += 1;
        }
    }
}

impl Files {
    pub fn new(device: Arc<Device>, nodes: Arc<Nodes>) -> Self {
        Self {
            device,
            nodes,
            table: Mutex::default(),
            update_forced: Condvar::new(),
            page_reads: Mutex::default(),
        }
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
        file.tell(attributes.size, asked);
        node
    }

    /// Lets an older node that has the file's pages take over the name of `node`, and returns it. The `open` must then be
    /// repeated. Mappings from before and after another host's rename so share their pages.
    pub fn hand_over(&self, inode: InodeId, node: u64, user: u32) -> Option<u64> {
        let files = self.table.lock();
        files.get(&node).filter(|opened| !opened.has_pages)?;
        let is_heir = |node| files.get(&node).is_some_and(|file| file.has_pages && file.suits(user));
        self.nodes.hand_over(inode, node, is_heir)
    }

    /// Whether writes have begun since `user` was shown this mapped node, and may have kept its new mode from the kernel.
    pub fn may_have_misjudged(&self, node: u64, user: u32) -> bool {
        self.get(node).is_some_and(|file| file.has_pages && !file.suits(user))
    }

    /// Call before a file is opened. Unless it `is_writable` already, no write to it can be on its way. Returns whether
    /// that is so.
    pub fn settle(&self, node: u64, is_writable: impl FnOnce() -> bool) -> bool {
        let Some(Remembered { least, .. }) = self.get(node) else { return false };
        let is_alone = !is_writable();
        if is_alone {
            self.change(node, |file| file.sizes.settle(least.min(file.least)));
        }
        is_alone
    }

    pub fn may_have_had_size(&self, node: u64, handle: Handle, size: u64) -> bool {
        self.table.lock().get(&node).is_none_or(|file| file.sizes.may_have_been_for(handle, size))
    }

    pub fn is_passed(&self, node: u64, offset: u64) -> bool {
        self.table.lock().get(&node).is_some_and(|file| file.sizes.is_passed(offset))
    }

    /// What [`Sizes::check_write`] says, and whether the kernel is sure to keep the write's caller waiting.
    pub fn check_write(&self, node: u64, write: &Range<u64>) -> (Option<u64>, bool) {
        let mut table = self.table.lock();
        let Some(Remembered { sizes, .. }) = table.get_mut(&node) else { return (Some(write.start), false) };
        (sizes.check_write(write, self.device.min_part_bytes()), sizes.is_extended_by(write.end))
    }

    /// Call once the kernel has the true size.
    pub fn note_refused_write(&self, node: u64, write: &Range<u64>) {
        self.change(node, |file| file.sizes.note_refusal(self.unexplained(write, file.least), write.end));
    }

    fn unexplained(&self, write: &Range<u64>, raised_to: u64) -> Unexplained {
        let ends_call = write.end - write.start < self.device.min_part_bytes();
        Unexplained { offset: write.start, ends_call, raised_to }
    }

    /// Makes the kernel's size differ from `refused`, so that a second truncate to that can only be a caller's. The
    /// kernel's size can only be raised, so if the file is shorter it is made one byte more, until the next `stat`.
    pub fn prepare_to_retry_truncate(&self, node: u64, refused: u64, true_size: u64) {
        let (size, device) = (true_size.max(refused + 1), self.device.clone());
        let has_pages = self.get(node).is_some_and(|file| file.has_pages);
        self.change(node, |file| file.tell(size, Instant::now()));
        // Both can wait for the write-back of a page, which the kernel holds up during a truncate.
        if with_deadline(move || device.raise_size(node, size)).is_some() {
            self.change(node, |file| file.sizes.rule_out(refused));
        }
        if has_pages {
            let device = self.device.clone();
            with_deadline(move || device.drop_pages(node));
        }
    }

    pub fn note_forced_update(&self, node: u64, attributes: &Attributes) {
        self.change(node, |file| {
            file.set_latest(attributes.size);
            file.sizes.replace(attributes.size);
            file.least_before_growth = None;
            file.access = Access::certain(attributes);
        });
    }

    /// For `O_TRUNC`. The kernel takes the file's lock only later, so another descriptor can still use the old size.
    pub fn note_emptied(&self, node: u64, handle: Handle, is_alone: bool) {
        self.change(node, |file| {
            if is_alone {
                file.sizes = Sizes::only(0);
            }
            file.tell(0, Instant::now());
            file.sizes.note_truncating_open(handle);
        });
    }

    pub fn note_use(&self, node: u64, handle: Handle) {
        self.change(node, |file| file.sizes.note_use(handle));
    }

    /// `write` is where the kernel believes that the bytes went.
    pub fn note_write(&self, node: u64, write: Range<u64>, is_unexplained: bool) {
        self.change(node, |file| {
            let (least, end) = (file.least, write.end);
            (file.least, file.latest) = (least.max(end), file.latest.max(end));
            let unexplained = is_unexplained.then(|| self.unexplained(&write, file.least));
            file.sizes.note_write(write, least, unexplained);
            file.written_at = Some(Instant::now());
        });
    }

    /// For a call other than a write that makes the kernel's size at least `end`.
    pub fn note_growth(&self, node: u64, end: u64) {
        self.change(node, |file| {
            file.least_before_growth = file.least_before_growth.or((file.least < end).then_some(file.least));
        });
        self.note_write(node, end..end, false);
    }

    /// The kernel takes a short answer to a read of pages for the end of the file.
    pub fn note_end_of_pages(&self, node: u64, end: u64) {
        self.change(node, |file| file.note_end_of_pages(end));
    }

    /// Serves a request that fills the pages of `bytes`.
    pub fn read_pages<T>(&self, node: u64, bytes: Range<u64>, read: impl FnOnce() -> T) -> T {
        self.change(node, |file| file.has_pages = true);
        let entry = (node, bytes);
        self.page_reads.lock().push(entry.clone());
        let outcome = read();
        let mut reads = self.page_reads.lock();
        reads.iter().position(|other| *other == entry).map(|position| reads.swap_remove(position));
        outcome
    }

    /// For a node of any kind.
    pub fn forget(&self, node: u64, lookups: u64) {
        let mut files = self.table.lock();
        if self.nodes.forget(node, lookups) {
            files.remove(&node);
        }
    }

    pub fn drop_pages(&self, inode: InodeId) {
        let nodes = self.nodes.all(inode);
        let is_being_read = |node| self.page_reads.lock().iter().any(|read| read.0 == node);
        if nodes.len() > 1 || nodes.iter().any(|&node| is_being_read(node)) {
            nodes.iter().for_each(|&node| self.drop_idle_pages(node));
        }
        nodes.into_iter().for_each(|node| self.drop_nodes_pages(node));
    }

    /// The kernel drops pages in order, and waits for each that is being read. On a host that is cut off such a read
    /// does not end, so the pages between the reads are dropped first.
    fn drop_idle_pages(&self, node: u64) {
        if !self.get(node).is_some_and(|file| file.has_pages) {
            return;
        }
        let reads = self.page_reads.lock().clone().into_iter().filter(|read| read.0 == node);
        let mut reads = Vec::from_iter(reads.map(|(_, bytes)| bytes));
        reads.sort_by_key(|read| read.start);
        let mut start = 0;
        for read in reads.into_iter().chain(std::iter::once(u64::MAX..u64::MAX)) {
            if start < read.start {
                self.device.drop_some_pages(node, start..read.start);
            }
            start = start.max(read.end);
        }
    }

    /// Serves a write through `node`. The kernel keeps that node's pages in step with it, but not those of the file's
    /// other nodes. They are dropped before the write, which sends their stores first, and again after it.
    pub fn keep_aliases_fresh<T>(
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
        let aliases = Vec::from_iter(self.nodes.all(inode).into_iter().filter(|&alias| alias != node));
        let drop_their_pages = || aliases.iter().for_each(|&alias| self.drop_nodes_pages(alias));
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
    pub fn force_update<T>(&self, node: u64, thread: u32, serve_and_answer: impl FnOnce() -> T) -> T {
        self.change(node, |file| file.forced_updates_begun += 1);
        let outcome = serve_and_answer();
        self.change(node, |file| {
            file.forced_updates_answered += 1;
            (file.forcing_thread, file.forced_at) = (Some(thread), Some(Instant::now()));
        });
        self.update_forced.notify_all();
        outcome
    }

    /// Fetches the attributes for `thread`'s `GETATTR`, and raises the kernel's size to theirs.
    pub fn report(
        &self,
        node: u64,
        thread: u32,
        fetch: impl FnOnce() -> Result<Attributes>,
    ) -> Result<Attributes> {
        let Some(before) = self.after_forced_update(node) else { return fetch() };
        let asked = Instant::now();
        let attributes = fetch()?;
        let size = attributes.size;
        self.change(node, |file| {
            file.sizes.hear(size, asked);
            file.sizes.begin_raise(size);
        });
        let now = self.get(node).unwrap_or_else(|| before.clone());
        let least = before.least.max(now.least).min(now.least_before_growth.unwrap_or(u64::MAX));
        if least < size || now.sizes.may_lag() {
            before
                .forcing_thread
                .filter(|&forcing_thread| forcing_thread != thread)
                .into_iter()
                .for_each(caller::await_progress);
            self.device.raise_size(node, size);
            // The kernel would have done this on seeing the file grow: its last page ends in zeros.
            if size >= now.latest {
                self.drop_nodes_pages(node);
            }
            self.change(node, |file| {
                if file.falls == before.falls && file.forced_updates_begun == before.forced_updates_answered {
                    (file.least, file.forcing_thread) = (file.least.max(size), None);
                    file.least_before_growth.take_if(|_| file.least == size);
                }
            });
        }
        self.change(node, |file| {
            file.tell(size, asked);
            file.sizes.end_raise(size);
            file.check_access(&attributes, asked);
        });
        Ok(attributes)
    }

    /// A call that is imposing a size now may have chosen it long ago. Later ones cannot, so they are not waited for.
    fn after_forced_update(&self, node: u64) -> Option<Remembered> {
        let mut table = self.table.lock();
        let begun = table.get(&node)?.forced_updates_begun;
        self.update_forced.wait_while(&mut table, |table| {
            table.get(&node).is_some_and(|it| it.forced_updates_answered < begun)
        });
        table.get(&node).cloned()
    }

    fn get(&self, node: u64) -> Option<Remembered> {
        self.table.lock().get(&node).cloned()
    }

    fn change(&self, node: u64, change: impl FnOnce(&mut Remembered)) {
        self.table.lock().get_mut(&node).map(change);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_page_read_can_give_the_kernel_a_size_that_it_ignored_in_a_stat() {
        let (mut file, asked) = (Remembered::default(), Instant::now());
        // Another host has truncated the file to 19 bytes. The kernel ignores the `stat`, as its write overtook that.
        file.sizes.note_write(39..40, 39, None);
        file.tell(19, asked);
        assert!(file.sizes.is_passed(19));
        file.note_end_of_pages(19);
        assert!(file.sizes.may_have_been(19) && file.sizes.may_have_been(40));
    }
}
