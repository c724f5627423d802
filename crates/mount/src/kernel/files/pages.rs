//! The kernel's pages of a file: reads that fill them, and drops.

use std::ops::Range;
use std::time::{Duration, Instant};

use catena_client::{InodeId, Interrupt};
use rustix::io::Result;

use super::Files;
use crate::fuse::{drop_usable_pages, with_extensible_deadline};
use crate::kernel::file::{INFLATED_SIZE, KernelFile};

/// How long a read or a write waits for a drop beside write-backs, which may not be the drop's own.
const MAX_WAIT_FOR_WRITE_BACKS: Duration = Duration::from_secs(60);

impl Files {
    /// The nodes that may have pages.
    pub fn with_pages(&self) -> Vec<u64> {
        self.table.lock().iter().filter(|(_, file)| file.has_pages).map(|(&node, _)| node).collect()
    }

    /// Serves a request that fills the pages of `bytes`.
    ///
    /// Only one of a file's nodes has any one page, so that all mappings on this host show the same bytes.
    pub fn read_pages<T>(
        &self,
        inode: InodeId,
        node: u64,
        bytes: Range<u64>,
        interrupt: &Interrupt,
        mut read: impl FnMut() -> Result<T>,
    ) -> Result<T> {
        self.change(node, |file| file.has_pages = true);
        if self.aliases_with_pages(inode, node).is_empty() {
            let outcome = self.page_reads.serve(inode, node, bytes.clone(), interrupt, &mut read);
            // An alias's first read may have gone around this one.
            if self.aliases_with_pages(inode, node).is_empty() {
                return outcome;
            }
        }
        self.page_reads.serve_in_turn(inode, node, bytes.clone(), interrupt, || {
            for alias in self.aliases_with_pages(inode, node) {
                self.page_reads.drop_other_pages(&self.device, alias, &bytes);
            }
            read()
        })
    }

    /// Call before a direct read through `node`, for which the kernel writes back only that node's pages.
    pub fn write_back_aliases(
        &self,
        inode: InodeId,
        node: u64,
        bytes: Range<u64>,
        is_writable: impl FnOnce() -> bool,
    ) {
        let aliases = self.aliases_with_pages(inode, node);
        if !aliases.is_empty() && is_writable() {
            self.drop_for_transfer(aliases, bytes);
        }
    }

    fn drop_for_transfer(&self, nodes: Vec<u64>, bytes: Range<u64>) {
        let device = self.device.clone();
        if !bytes.is_empty() {
            self.await_drops(nodes, &bytes, move |node, bytes| device.drop_some_pages(node, bytes.clone()));
        }
    }

    pub(super) fn drop_around_reads(&self, nodes: Vec<u64>, bytes: &Range<u64>) {
        let (device, page_reads) = (self.device.clone(), self.page_reads.clone());
        self.await_drops(nodes, bytes, move |node, bytes| page_reads.drop_other_pages(&device, node, bytes));
    }

    /// A drop can wait for a write-back that needs the memory, or the place in the kernel's queue, of the read or write
    /// that is being served. So it is given up after a second in which no write-back of these nodes was being served, and
    /// the pages behind that write-back are dropped by going around it.
    fn await_drops(
        &self,
        nodes: Vec<u64>,
        bytes: &Range<u64>,
        drop_pages: impl Fn(u64, &Range<u64>) + Send + 'static,
    ) {
        if nodes.is_empty() {
            return;
        }
        let count = |counter: fn(&KernelFile) -> u64| -> u64 {
            let table = self.table.lock();
            nodes.iter().filter_map(|node| table.get(node)).map(|file| counter(file)).sum()
        };
        let (began, mut ended) = (Instant::now(), count(|file| file.write_backs_ended));
        let extend = |_| {
            let ended_before = std::mem::replace(&mut ended, count(|file| file.write_backs_ended));
            count(|file| file.write_backs_begun) > ended_before && began.elapsed() < MAX_WAIT_FOR_WRITE_BACKS
        };
        let (dropped, range) = (nodes.clone(), bytes.clone());
        let drop_all = move || dropped.into_iter().for_each(|node| drop_pages(node, &range));
        if with_extensible_deadline(drop_all, extend).is_none() {
            self.go_around(nodes, bytes);
        }
    }

    fn aliases_with_pages(&self, inode: InodeId, node: u64) -> Vec<u64> {
        self.nodes_with_pages(inode).into_iter().filter(|&alias| alias != node).collect()
    }

    /// Roughly the file's size, if the node may have pages.
    pub fn size_if_paged(&self, node: u64) -> Option<u64> {
        self.look(node, |file| file.has_pages.then_some(file.paged_size))?
    }

    /// Has the kernel write back and drop the file's pages.
    pub fn drop_pages(&self, inode: InodeId) {
        self.drop_pages_of(self.nodes_with_pages(inode));
    }

    /// As [`Self::drop_pages`], for the file's nodes other than `node`.
    pub fn drop_pages_of_aliases(&self, inode: InodeId, node: u64, is_writable: impl FnOnce() -> bool) {
        let aliases = self.aliases_with_pages(inode, node);
        if !aliases.is_empty() && is_writable() {
            self.drop_pages_of(aliases);
        }
    }

    fn drop_pages_of(&self, nodes: Vec<u64>) {
        for node in nodes {
            self.while_dropping(node, || {
                self.page_reads.drop_other_pages(&self.device, node, &(0..u64::MAX))
            });
        }
    }

    /// For a drop that waits for the write-back of `held`. It gives up after a second in which no other has been answered, as
    /// when a truncate waits for that one.
    pub fn drop_pages_outside(&self, inode: InodeId, held: Range<u64>) {
        let end = held.end.next_multiple_of(rustix::param::page_size() as u64);
        for node in self.nodes_with_pages(inode) {
            let (device, page_reads) = (self.device.clone(), self.page_reads.clone());
            let sides = [0..held.start, end..u64::MAX];
            let drop_all =
                move || sides.iter().for_each(|side| page_reads.drop_other_pages(&device, node, side));
            let count = || self.look(node, |file| file.write_backs_ended);
            let mut ended = count();
            with_extensible_deadline(drop_all, |_| std::mem::replace(&mut ended, count()) != ended);
        }
        // The held pages cannot be dropped, but a drop that waits for one keeps it from being loaded.
        self.go_around(self.nodes_with_pages(inode), &held);
    }

    fn go_around(&self, nodes: Vec<u64>, bytes: &Range<u64>) {
        let sized = nodes.into_iter().filter_map(|node| Some((node, self.size_if_paged(node)?)));
        drop_usable_pages(&self.device, sized, bytes);
    }

    /// As [`Self::drop_pages`], for one node. It also waits for the pages that are being read.
    pub fn drop_all_pages(&self, node: u64) {
        self.while_dropping(node, || self.device.drop_pages(node));
    }

    fn while_dropping(&self, node: u64, drop_pages: impl FnOnce()) {
        if self.look(node, |file| file.may_have_writable_mapping) == Some(true) {
            self.read_buffers.while_dropping(self.nodes.inode(node), drop_pages)
        } else {
            drop_pages()
        }
    }

    pub fn note_writable_pages(&self, node: u64) {
        self.change(node, |file| file.may_have_writable_mapping = true);
    }

    /// Only these are told to drop pages, because that also makes the kernel ignore the attributes in replies that are in
    /// flight.
    pub fn nodes_with_pages(&self, inode: InodeId) -> Vec<u64> {
        let (table, mut nodes) = (self.table.lock(), Vec::from_iter(self.nodes.all(inode)));
        nodes.retain(|node| table.get(node).is_some_and(|file| file.has_pages));
        nodes
    }

    /// Serves a write-back, for which a drop may be waiting.
    pub fn count_write_back<T>(&self, node: u64, write_back: impl FnOnce() -> T) -> T {
        self.change(node, |file| file.write_backs_begun += 1);
        let outcome = write_back();
        self.change(node, |file| file.write_backs_ended += 1);
        outcome
    }

    /// Widens `bytes` to the file's last page if they begin past it. A mapping may have stored past the end there, and growth
    /// must not make those stores part of the file.
    pub fn exposed_by(&self, node: u64, bytes: Range<u64>) -> Range<u64> {
        let size = self.look(node, |file| if file.size.low() < INFLATED_SIZE { file.size.low() } else { 0 });
        size.unwrap_or(0).min(bytes.start)..bytes.end
    }

    /// Runs `change` while no node has the pages of `bytes`. They are dropped again afterwards, in case the first drop
    /// was given up: older kernels would keep those pages.
    pub fn change_bytes<T>(
        &self,
        inode: InodeId,
        node: u64,
        bytes: Range<u64>,
        change: impl FnOnce() -> T,
    ) -> T {
        let outcome = self.page_reads.exclude(inode, node, &bytes, || {
            self.drop_around_reads(self.nodes_with_pages(inode), &bytes);
            change()
        });
        self.drop_for_transfer(self.nodes_with_pages(inode), bytes);
        outcome
    }
}
