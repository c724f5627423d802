//! What the kernel has cached for each regular file, and acts on: its size, its permissions, and perhaps pages.
//!
//! The kernel silently ignores the attributes in a reply if it has changed its own copy meanwhile, as every write does.
//! Only the replies to a few calls, such as `SETATTR`, are *forced updates* that it always applies. So:
//!
//! - **Size.** While a thread of this host truncates or allocates, some kernels give `stat` the smaller of our reply
//!   and their own size. Such a call can begin after our reply has left, so no ordering of replies prevents this.
//!   When a reply to `GETATTR` leaves, the kernel must have at least that size, or a size that the file has had since
//!   the request came. The table keeps a lower bound, and [`Files::getattr`] raises the kernel's size if need be.

mod pages;
mod sizes;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use catena_client::Attributes;
use parking_lot::{Condvar, Mutex};

use super::file::{KernelFile, SavedFile};
use super::nodes::{Dentry, Nodes};
use super::page_reads::PageReads;
use super::read_buffers::ReadBuffers;
use super::records::Records;
use crate::fuse::{Device, Inspections};

/// The mount's model of the kernel's cached state, for every FUSE node that is a regular file.
pub struct Files {
    device: Arc<Device>,
    nodes: Arc<Nodes>,
    /// By node. Locked before `nodes`.
    table: Mutex<HashMap<u64, Box<SavedFile>>>,
    records: Records,
    update_forced: Condvar,
    /// Bounds the threads that wait for the callers of forced updates to get a core.
    waits_for_callers: Inspections,
    page_reads: Arc<PageReads>,
    pub read_buffers: Arc<ReadBuffers>,
}

impl Files {
    /// Continues with the files that earlier processes saved, and with their nodes. The two are restored at the same
    /// time.
    pub fn restore(device: Arc<Device>, records: &Records) -> anyhow::Result<Self> {
        let (nodes, table) = std::thread::scope(|scope| {
            let nodes = std::thread::Builder::new().spawn_scoped(scope, || Nodes::restore(records))?;
            let table = SavedFile::restore_all(records)?;
            anyhow::Ok((Arc::new(nodes.join().expect("a panic ends the process")?), table))
        })?;
        Ok(Self {
            device,
            nodes,
            table: Mutex::new(table),
            records: records.clone(),
            update_forced: Condvar::new(),
            waits_for_callers: Inspections::default(),
            page_reads: Arc::default(),
            read_buffers: Arc::default(),
        })
    }

    pub fn nodes(&self) -> Arc<Nodes> {
        self.nodes.clone()
    }

    pub fn hand_over(&self) {
        self.table.lock().iter_mut().for_each(|(&node, file)| file.hand_over(node, &self.records));
    }

    /// As [`Nodes::select_node`], for a regular file.
    pub fn select_node(&self, attributes: &Attributes, fetched_after: Instant, dentry: &Dentry) -> u64 {
        let (mut files, node) = (self.table.lock(), self.nodes.select_node(attributes, dentry));
        let file = files.entry(node).or_insert_with(|| SavedFile::new(KernelFile::new(attributes)));
        file.change(node, &self.records, |file| self.report_size(node, file, attributes.size, fetched_after));
        node
    }

    /// For a node of any kind.
    pub fn forget(&self, node: u64, lookups: u64) {
        let mut files = self.table.lock();
        if let Some(_record) = self.nodes.forget(node, lookups) {
            files.remove(&node);
        }
    }

    /// Returns whether the node was removed: see [`Nodes::forget_inherited`].
    pub fn forget_inherited(&self, node: u64) -> bool {
        let mut files = self.table.lock();
        self.nodes.forget_inherited(node).inspect(|_record| drop(files.remove(&node))).is_some()
    }

    pub(super) fn get(&self, node: u64) -> Option<KernelFile> {
        self.table.lock().get(&node).map(|file| file.state().clone())
    }

    fn change(&self, node: u64, change: impl FnOnce(&mut KernelFile)) {
        if let Some(file) = self.table.lock().get_mut(&node) {
            file.change(node, &self.records, change);
        }
    }
}
