//! What the kernel has cached for each regular file, and acts on: its [size](super::sizes), and perhaps pages.

mod creations;
mod listing;
mod pages;

use std::collections::HashMap;
use std::sync::Arc;

use catena_client::Attributes;
use parking_lot::Mutex;

pub use self::creations::Creation;
pub use self::listing::Listed;
use super::file::KernelFile;
use super::nodes::{Dentry, Nodes};
use super::page_reads::PageReads;
use super::read_buffers::ReadBuffers;
use super::records::Records;
use crate::fuse::Device;
use crate::fuse::followed_nodes::FollowedNodes;
use crate::split::surveys::Surveys;

/// The mount's model of the kernel's cached state, for every FUSE node that is a regular file.
pub struct Files {
    device: Arc<Device>,
    nodes: Arc<Nodes>,
    /// By node. Locked before `nodes`.
    table: Mutex<HashMap<u64, Box<KernelFile>>>,
    records: Records,
    pub followed: FollowedNodes,
    pub page_reads: Arc<PageReads>,
    pub read_buffers: Arc<ReadBuffers>,
    pub surveys: Surveys,
}

impl Files {
    /// Continues with the files that earlier processes saved, and with their nodes. The two are restored at the same
    /// time.
    pub fn restore(device: Arc<Device>, records: &Records, followed: FollowedNodes) -> anyhow::Result<Self> {
        let (nodes, mut table) = std::thread::scope(|scope| {
            let nodes = std::thread::Builder::new().spawn_scoped(scope, || Nodes::restore(records))?;
            let table = KernelFile::restore_all(records)?;
            anyhow::Ok((Arc::new(nodes.join().expect("a panic ends the process")?), table))
        })?;
        // Only releases before 0.3.0 gave a regular file several nodes, whose pages would disagree.
        if nodes.with_aliases().iter().any(|node| table.contains_key(node)) {
            records.close();
            anyhow::bail!(crate::older_releases::TOO_OLD);
        }
        Self::inherit_listings(&followed, &mut table);
        Ok(Self {
            device,
            nodes,
            table: Mutex::new(table),
            records: records.clone(),
            followed,
            page_reads: Arc::default(),
            read_buffers: Arc::default(),
            surveys: Surveys::default(),
        })
    }

    pub fn nodes(&self) -> Arc<Nodes> {
        self.nodes.clone()
    }

    /// As [`Nodes::select_node`], for a regular file. No program sees the size in an entry, so `found` gets the kernel's own.
    pub fn select_node(&self, found: &mut Attributes, dentry: &Dentry) -> u64 {
        self.select_in(&mut self.table.lock(), found, dentry)
    }

    fn select_in(
        &self,
        table: &mut HashMap<u64, Box<KernelFile>>,
        found: &mut Attributes,
        dentry: &Dentry,
    ) -> u64 {
        let node = self.nodes.select_node(found, dentry);
        let file = table.entry(node).or_insert_with(|| KernelFile::new(found.size));
        self.heed_supervisor(node, file);
        (found.size, file.access) = (file.size.low(), (found.uid, found.gid, found.permissions & 0o777));
        if file.must_void(found.size) {
            self.device.drop_attributes(node);
        }
        file.save(node, &self.records);
        node
    }

    /// For a node of any kind.
    pub fn forget(&self, node: u64, lookups: u64) {
        let mut files = self.table.lock();
        if let Some(_record) = self.nodes.forget(node, lookups) {
            self.remove(&mut files, node);
        }
    }

    /// Returns whether the node was removed: see [`Nodes::forget_inherited`].
    pub fn forget_inherited(&self, node: u64) -> bool {
        let mut files = self.table.lock();
        self.nodes.forget_inherited(node).inspect(|_record| self.remove(&mut files, node)).is_some()
    }

    /// `None` for a node that is no regular file.
    pub fn look<T>(&self, node: u64, look: impl FnOnce(&KernelFile) -> T) -> Option<T> {
        let mut table = self.table.lock();
        let file = table.get_mut(&node)?;
        self.heed_supervisor(node, file);
        Some(look(file))
    }

    /// As [`Self::look`], and saves the change for a successor.
    pub fn change<T>(&self, node: u64, change: impl FnOnce(&mut KernelFile) -> T) -> Option<T> {
        let mut table = self.table.lock();
        let file = table.get_mut(&node)?;
        self.heed_supervisor(node, file);
        let outcome = change(file);
        self.inform_supervisor(file);
        if cfg!(debug_assertions) {
            file.size.check_invariants();
        }
        file.save(node, &self.records);
        if file.least_sizes.take_due(file.size.high()) {
            self.surveys.add(node);
        }
        Some(outcome)
    }
}
