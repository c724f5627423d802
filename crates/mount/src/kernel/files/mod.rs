//! What the kernel has cached for each regular file, and acts on: its [size](super::sizes), and perhaps pages.

mod listing;
mod pages;

use std::collections::HashMap;
use std::os::fd::AsFd;
use std::sync::Arc;

use catena_client::Attributes;
use parking_lot::Mutex;

use super::file::KernelFile;
use super::nodes::{Dentry, Nodes};
use super::page_reads::PageReads;
use super::read_buffers::ReadBuffers;
use super::records::Records;
use crate::fuse::abi::InHeader;
use crate::fuse::followed_nodes::FollowedNodes;
use crate::fuse::{Device, MappedNodes};

type Table = HashMap<u64, Box<KernelFile>>;

/// The mount's model of the kernel's cached state, for every FUSE node that is a regular file.
pub struct Files {
    device: Arc<Device>,
    nodes: Arc<Nodes>,
    /// By node. Locked before `nodes`.
    table: Mutex<Table>,
    pub followed: FollowedNodes,
    records: Records,
    page_reads: Arc<PageReads>,
    pub read_buffers: Arc<ReadBuffers>,
}

impl Files {
    /// Continues with the files that earlier processes saved, and with their nodes. The two are restored at the same
    /// time.
    pub fn restore(device: Arc<Device>, lists: &MappedNodes, records: &Records) -> anyhow::Result<Self> {
        let (nodes, table) = std::thread::scope(|scope| {
            let nodes = std::thread::Builder::new().spawn_scoped(scope, || Nodes::restore(records))?;
            let table = KernelFile::restore_all(records)?;
            anyhow::Ok((Arc::new(nodes.join().expect("a panic ends the process")?), table))
        })?;
        let files = Self {
            device,
            nodes,
            table: Mutex::new(table),
            followed: FollowedNodes::open(lists.as_fd())?,
            records: records.clone(),
            page_reads: Arc::default(),
            read_buffers: Arc::default(),
        };
        files.inherit_listings();
        Ok(files)
    }

    pub fn nodes(&self) -> Arc<Nodes> {
        self.nodes.clone()
    }

    /// As [`Nodes::select_node`], for a regular file. No program sees the size in an entry, so `found` gets the kernel's own.
    pub fn select_node(&self, found: &mut Attributes, dentry: &Dentry) -> u64 {
        self.select_in(&mut self.table.lock(), found, dentry)
    }

    /// The same for the file that `request` has created. Does nothing, and returns false, if that has a node already.
    pub fn select_new_node(&self, made: &mut Attributes, dentry: &Dentry, request: InHeader) -> bool {
        let table = &mut *self.table.lock();
        let is_new = !table.contains_key(&made.inode.0);
        if is_new {
            let (node, creation) =
                (self.select_in(table, made, dentry), InHeader { node: dentry.parent_node, ..request });
            table.entry(node).and_modify(|file| file.creation = Some(creation));
        }
        is_new
    }

    /// The same, but fails with the file's [creation](KernelFile::creation) if that was in another directory.
    pub fn select_unless_new(&self, found: &mut Attributes, dentry: &Dentry) -> Result<u64, InHeader> {
        let table = &mut *self.table.lock();
        match table.get(&found.inode.0).and_then(|file| file.creation) {
            Some(creation) if creation.node != dentry.parent_node => Err(creation),
            _ => Ok(self.select_in(table, found, dentry)),
        }
    }

    fn select_in(&self, table: &mut Table, found: &mut Attributes, dentry: &Dentry) -> u64 {
        let node = self.nodes.select_node(found, dentry);
        let file = table.entry(node).or_insert_with(|| KernelFile::new(found.size));
        self.heed_supervisor(node, file);
        (found.size, file.access) = (file.size.low(), (found.uid, found.gid, found.permissions & 0o777));
        if file.size.must_void(found.size, file.has_pages) {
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

    /// A node that the supervisor is inflating stays, since the kernel may have it again by then.
    fn remove(&self, table: &mut Table, node: u64) {
        let listing = table.get(&node).and_then(|file| file.listing);
        if listing.inspect(|&it| self.followed.acknowledge(it)).is_none_or(|it| self.followed.remove(it)) {
            table.remove(&node);
        }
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
        if cfg!(debug_assertions) {
            file.size.check_invariants();
        }
        file.save(node, &self.records);
        Some(outcome)
    }
}
