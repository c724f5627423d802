//! The kernel's pages of a file: reads that fill them, and drops.

use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use catena_client::{InodeId, StalledPages, in_parallel};
use catena_wire::ThreadPool;
use rustix::io::{Errno, Result};

use super::Files;
use crate::fuse::paused::{Pause, Users};
use crate::fuse::{drop_usable_pages, own_mount, with_extensible_deadline};
use crate::kernel::file::INFLATED_SIZE;
use crate::kernel::page_reads::ReadWait;

/// A change fails once the drop before it has had no write-back answered for this long.
const MAX_STALL: Duration = Duration::from_secs(60);
const MIN_SHARE_BYTES: u64 = 8 << 20;

static PAUSED_DROPS: LazyLock<Arc<ThreadPool>> =
    LazyLock::new(|| ThreadPool::new("paused-drops", usize::MAX));
static THREADS: LazyLock<u64> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, |cores| cores.get().min(32) as u64));

/// Divides a file between the threads of a drop. The kernel clears each page from every mapping of it, which can take one
/// core longer than a lease lasts. The last share is open-ended, since `size` may be out of date.
fn shares(size: u64, threads: u64) -> Vec<Range<u64>> {
    let step = size.div_ceil(threads).max(1).next_multiple_of(MIN_SHARE_BYTES);
    let count = size.div_ceil(step).max(1);
    (1..=count).map(|next| (next - 1) * step..if next == count { u64::MAX } else { next * step }).collect()
}

impl Files {
    /// The nodes that may have pages.
    pub fn with_pages(&self) -> Vec<u64> {
        self.table.lock().iter().filter(|(_, file)| file.has_pages).map(|(&node, _)| node).collect()
    }

    /// Serves a request that fills the pages of `bytes`.
    pub fn read_pages<T>(
        &self,
        inode: InodeId,
        node: u64,
        bytes: Range<u64>,
        wait: ReadWait,
        mut read: impl FnMut() -> Result<T>,
    ) -> Result<T> {
        self.change(node, |file| file.has_pages = true);
        self.page_reads.serve(inode, node, bytes.clone(), wait, || {
            if self.may_have_writable_mapping(node) {
                self.read_buffers.note_page_read(inode, &bytes);
            }
            read()
        })
    }

    /// The drop can wait for a write-back that needs the memory, or the place in the kernel's queue, of the request that is
    /// being served. Only the failure of that request ends such a wait.
    pub fn drop_for_change(&self, nodes: Vec<u64>, bytes: &Range<u64>) -> Result<()> {
        if bytes.is_empty()
            || nodes.into_iter().all(|node| self.drop_unless_stalled(node, bytes.clone(), MAX_STALL))
        {
            return Ok(());
        }
        tracing::warn!(
            "a call fails with EIO, because the kernel does not write back the mapped pages that it changes"
        );
        Err(Errno::IO)
    }

    fn drop_unless_stalled(&self, node: u64, bytes: Range<u64>, max_stall: Duration) -> bool {
        let (device, page_reads) = (self.device.clone(), self.page_reads.clone());
        let began = Instant::now();
        let moved_at =
            || self.look(node, |file| file.written_back_at).flatten().map_or(began, |at| at.max(began));
        let drop_pages = move || page_reads.drop_other_pages(&device, node, &bytes);
        with_extensible_deadline(drop_pages, |_| moved_at().elapsed() < max_stall).is_some()
    }

    /// Roughly the file's size, if the node may have pages.
    pub fn size_if_paged(&self, node: u64) -> Option<u64> {
        self.look(node, |file| file.has_pages.then_some(file.paged_size))?
    }

    /// Has the kernel write back and drop the file's pages.
    pub fn drop_pages(&self, inode: InodeId) {
        for node in self.nodes_with_pages(inode) {
            // Modified pages must be written back in order, so they are not shared out.
            let size = self.size_if_paged(node).filter(|_| !self.may_have_writable_mapping(node));
            let shares = shares(size.unwrap_or(0), *THREADS);
            self.while_dropping(node, || {
                in_parallel(&shares, |bytes| self.page_reads.drop_other_pages(&self.device, node, bytes));
            });
        }
    }

    /// As [`Self::drop_pages`], but also for a snapshot's file. Its node is its number, and has no record.
    pub fn drop_stale_pages(&self, inode: InodeId) {
        if self.nodes.all(inode).is_empty() {
            self.page_reads.drop_other_pages(&self.device, inode.0, &(0..u64::MAX));
        }
        self.drop_pages(inode);
    }

    /// For a drop that waits for the write-back of `held`. Returns false if other pages may still be used, because the kernel has
    /// stopped writing them back. A truncate or a sync that has sent no request yet does that, while it waits for `held`.
    pub fn drop_pages_outside(&self, inode: InodeId, held: Range<u64>, stalled: StalledPages) -> bool {
        let end = held.end.next_multiple_of(rustix::param::page_size() as u64);
        self.nodes_with_pages(inode).into_iter().all(|node| {
            let size = self.size_if_paged(node).unwrap_or(0).max(end);
            let go_around =
                |bytes: &Range<u64>| drop_usable_pages(&self.device, [(node, size)].into_iter(), bytes);
            let drop_side = |side: &Range<u64>| match stalled {
                StalledPages::Await => self.drop_unless_stalled(node, side.clone(), Duration::from_secs(1)),
                StalledPages::GoAround => go_around(side),
            };
            let has_dropped =
                [0..held.start, end..u64::MAX].iter().filter(|it| !it.is_empty()).all(drop_side);
            if !has_dropped && stalled == StalledPages::Await {
                return false;
            }
            // The held pages cannot be dropped, but a drop that waits for one keeps it from being loaded.
            (has_dropped && go_around(&held)) || self.pause_users_until_dropped(inode, node)
        })
    }

    fn pause_users_until_dropped(&self, inode: InodeId, node: u64) -> bool {
        let Ok(number) = own_mount::number() else { return false };
        let reason = "another host has stored to a file whose older pages the kernel cannot drop yet";
        let pause = Pause::begin(number, Users::Readers([inode.0].into()), reason);
        let (device, page_reads) = (self.device.clone(), self.page_reads.clone());
        PAUSED_DROPS.run(move || {
            page_reads.drop_other_pages(&device, node, &(0..u64::MAX));
            drop(pause);
        });
        true
    }

    /// As [`Self::drop_pages`], for one node. It also waits for the pages that are being read.
    pub fn drop_all_pages(&self, node: u64) {
        self.while_dropping(node, || self.device.drop_pages(node));
    }

    fn while_dropping(&self, node: u64, drop_pages: impl FnOnce()) {
        if self.may_have_writable_mapping(node) {
            self.read_buffers.while_dropping(self.nodes.inode(node), drop_pages)
        } else {
            drop_pages()
        }
    }

    fn may_have_writable_mapping(&self, node: u64) -> bool {
        self.look(node, |file| file.may_have_writable_mapping) == Some(true)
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
        let outcome = write_back();
        self.change(node, |file| file.written_back_at = Some(Instant::now()));
        outcome
    }

    /// Widens `bytes` to the file's last page if they begin past it. A mapping may have stored past the end there, and growth
    /// must not make those stores part of the file.
    pub fn exposed_by(&self, node: u64, bytes: Range<u64>) -> Range<u64> {
        let size = self.look(node, |file| if file.size.low() < INFLATED_SIZE { file.size.low() } else { 0 });
        size.unwrap_or(0).min(bytes.start)..bytes.end
    }

    /// Runs `change` while no node has the pages of `bytes`.
    pub fn change_bytes<T>(
        &self,
        inode: InodeId,
        node: u64,
        bytes: Range<u64>,
        change: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let drop_pages = || self.drop_for_change(self.nodes_with_pages(inode), &bytes);
        self.page_reads.exclude(inode, node, &bytes, drop_pages, change)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shares_of_a_drop_cover_every_byte_once() {
        for (size, count) in [(0, 1), (MIN_SHARE_BYTES, 1), (MIN_SHARE_BYTES + 1, 2), (i64::MAX as u64, 7)] {
            let shares = shares(size, 7);
            assert_eq!((shares.len(), shares[0].start, shares[count - 1].end), (count, 0, u64::MAX));
            assert!(shares.windows(2).all(|pair| pair[0].end == pair[1].start));
        }
    }
}
