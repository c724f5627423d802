//! **Before a reply shows a program that a file reaches some offset, the kernel knows that it does.** Otherwise the program's
//! next `sendfile`, copy, asynchronous read or page fault could end before bytes that it has just read or written.
//!
//! [`Sizes::show`] ensures that. It raises the remembered size to one that the file has had, and
//! never to the end of the bytes shown, which may lie inside a record.
//!
//! A change shows the whole size that it met, and not only its own end.

use std::sync::Arc;
use std::time::Duration;

use catena_client::InodeId;
use rustix::io::Result;

use super::raise::MAX_WAIT_FOR_LOCK;
use super::{Fetch, Sizes};
use crate::kernel::file::INFLATED_SIZE;
use crate::kernel::sizes::{RememberedSize, Shown};

impl Sizes {
    /// Call once bytes that end at `end` have been read.
    pub fn show_read(
        self: &Arc<Self>,
        inode: InodeId,
        end: u64,
        before_waiting: impl FnOnce(),
    ) -> Result<()> {
        let nodes = self.nodes_that_miss(inode, |_| Shown::Size(end));
        if !nodes.is_empty() {
            before_waiting();
        }
        self.show(&nodes, false, &|| Ok(self.client.published_attributes(inode)?.size))
    }

    /// Call once a write or a copy through `node` has been stored, and page reads no longer wait for it.
    ///
    /// It cannot fail, because its caller would store the bytes again. Only a fatal signal or the end of the mount cuts it short.
    pub fn show_written(self: &Arc<Self>, node: u64, shown: Shown) {
        let inode = self.inode(node);
        let Some(size) = self.client.followed_size(inode) else { return };
        let nodes = self.nodes_that_miss(inode, |other| shown.to(other == node));
        let outcome = self.show(&nodes, true, &|| self.client.size(inode));
        if outcome.and_then(|()| self.show_published(inode, shown.rest_of_file(size))).is_err() {
            self.catch_up_soon(inode);
        }
        if !nodes.is_empty() && self.look(node, RememberedSize::may_have_overtaken_writes) {
            self.forget_passed_soon(node);
        }
    }

    /// Call once a range has been zeroed. Like a write, that may have been ordered after another host's growth.
    pub fn show_zeroed(self: &Arc<Self>, inode: InodeId) -> Result<()> {
        self.client.followed_size(inode).map_or(Ok(()), |size| self.show_published(inode, Shown::Size(size)))
    }

    /// For a change, whose caller may have the inode lock.
    fn show_published(self: &Arc<Self>, inode: InodeId, shown: Shown) -> Result<()> {
        let nodes = self.nodes_that_miss(inode, |_| shown);
        self.show(&nodes, true, &|| Ok(self.client.published_attributes(inode)?.size))
    }

    /// Whether [`Self::show_written`] and [`Self::deflate`] have nothing to do. Unlike those, this does not lock the client's inode,
    /// and so is given the [followed size](catena_client::Client::followed_size).
    pub fn may_answer_early(&self, node: u64, shown: Shown, followed_size: Option<u64>) -> bool {
        let (inode, rest) = (self.inode(node), shown.rest_of_file(followed_size.unwrap_or(0)));
        self.look(node, RememberedSize::high) < INFLATED_SIZE
            && self.nodes_that_miss(inode, |other| shown.to(other == node)).is_empty()
            && self.nodes_that_miss(inode, |_| rest).is_empty()
    }

    /// For a call that has failed, and may have extended the file first.
    pub fn catch_up_soon(self: &Arc<Self>, inode: InodeId) {
        if !self.client.is_following(inode) || self.catching_up.lock().insert(inode, true).is_some() {
            return;
        }
        let sizes = self.clone();
        let is_due = move |sizes: &Self| {
            let mut files = sizes.catching_up.lock();
            files.remove(&inode) == Some(true) && files.insert(inode, false).is_none()
        };
        self.threads.run(move || {
            while is_due(&sizes) {
                // This fails only if the file is gone, or the mount is ending.
                let _ = sizes.raise_all(inode, &|| Ok(sizes.client.published_attributes(inode)?.size));
            }
        });
    }

    fn nodes_that_miss(&self, inode: InodeId, shown: impl Fn(u64) -> Shown) -> Vec<u64> {
        let mut nodes = self.files.nodes().all(inode);
        nodes.retain(|&node| self.look(node, |it| it.may_miss(shown(node))));
        nodes
    }

    /// A caller that `may_have_lock` does not wait for the inode lock.
    fn show(self: &Arc<Self>, nodes: &[u64], may_have_lock: bool, fetch: Fetch) -> Result<()> {
        let max_wait_for_lock = if may_have_lock { Duration::ZERO } else { MAX_WAIT_FOR_LOCK };
        // A node that the kernel lacks is not open, and its `open` fetches the size.
        nodes.iter().filter(|&&node| self.device.has_node(node)).try_for_each(|&node| {
            // Only an urgent size goes into the answer to a truncate that is being served.
            let is_urgent = may_have_lock || self.look(node, RememberedSize::is_resizing);
            self.raise_within(node, self.fetch(node, fetch)?, is_urgent, max_wait_for_lock, fetch)
        })
    }
}
