//! Holds back replies and jobs until the changes that they depend on are durable.
//!
//! Changes collect in the open group while the group before it is being committed. Groups have consecutive
//! numbers, starting at 1. Each output has a [`Gate`], the number of the last group that it depends on. The
//! gate *passes* when that group is durable.

use std::collections::{BTreeMap, BTreeSet};

use catena_types::InodeId;

use super::Output;
use crate::drive_witnesses::needs_witnesses;
use crate::log::Group;
use crate::tree::{Change, Link, Record, Snapshot, Tree, digest};

/// The group that must be durable before an output is released. The default waits for nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Gate(u64);

/// What one uncommitted group affects.
#[derive(Debug, Default)]
struct PendingGroup {
    /// Each inode's record from before the group.
    inodes: BTreeMap<InodeId, Option<Record>>,
    write_epochs: BTreeSet<InodeId>,
    shortened: BTreeSet<InodeId>,
    /// The [`digest`] of each name that was removed.
    removed: BTreeSet<u64>,
    /// The directories whose entries have changed, and the inodes that have got a name.
    linked: BTreeSet<InodeId>,
    held: Vec<Output>,
}

/// The changes that are not durable yet, and the outputs that wait for them.
#[derive(Debug, Default)]
pub struct Journal {
    committed: u64,
    committing: Option<PendingGroup>,
    open: PendingGroup,
    group: Group,
    ready: Vec<Output>,
}

impl Journal {
    /// Adds a change to the open group. Call this before the change is applied to `tree`.
    pub fn record(&mut self, change: &Change, tree: &Tree) {
        self.group.push(change);
        self.group.needs_witnesses |= needs_witnesses(change, tree);
        if let Change::Inode { inode, record: Some(record) } = change
            && tree.inodes.get(inode).is_some_and(|stored| record.size < stored.record.size)
        {
            self.open.shortened.insert(*inode);
        }
        match *change {
            Change::Inode { inode, .. }
            | Change::Layout { inode, .. }
            | Change::WriteEpoch { inode, .. }
            | Change::Appending { inode, .. }
            | Change::Proposal { inode, .. }
            | Change::SyncState { inode, .. }
            | Change::Flaw { inode, .. }
            | Change::LossExtent { inode, .. }
            | Change::Snapshot { snapshot: Some(Snapshot { root: inode, .. }), .. }
            | Change::Writer { inode, .. } => {
                let before = || tree.inodes.get(&inode).map(|stored| stored.record.clone());
                self.open.inodes.entry(inode).or_insert_with(before);
                self.open.write_epochs.extend(matches!(change, Change::WriteEpoch { .. }).then_some(inode));
            }
            Change::Entry { directory, cookie, link: None } => {
                self.open.removed.insert(digest(directory, &tree.entries[&(directory, cookie)].name));
                self.open.linked.insert(directory);
            }
            Change::Entry { directory, link: Some(Link { inode, .. }), .. } => {
                self.open.linked.extend([directory, inode])
            }
            _ => {}
        }
    }

    pub fn open_bytes(&self) -> usize {
        self.group.bytes()
    }

    /// Passes once every change so far is durable.
    pub fn gate(&self) -> Gate {
        self.gate_where(!self.group.is_empty(), |_| true)
    }

    pub fn gate_of_inode(&self, inode: InodeId) -> Gate {
        self.gate_of(|pending| pending.inodes.contains_key(&inode))
    }

    /// As [`Self::gate_of_inode`], and also for the inode's entries and its new names. Another volume's root has no record here.
    pub fn gate_of_entries(&self, inode: InodeId) -> Gate {
        self.gate_of(|pending| pending.inodes.contains_key(&inode) || pending.linked.contains(&inode))
    }

    pub fn gate_of_write_epoch(&self, inode: InodeId) -> Gate {
        self.gate_of(|pending| pending.write_epochs.contains(&inode))
    }

    pub fn gate_of_absence(&self, directory: InodeId, name: &[u8]) -> Gate {
        self.gate_of(|pending| pending.removed.contains(&digest(directory, name)))
    }

    /// The last gate that has passed.
    pub fn passed(&self) -> Gate {
        Gate(self.committed)
    }

    /// The durable record of an inode that has changes still to commit.
    pub fn durable_record(&self, inode: InodeId) -> Option<&Record> {
        self.committing.iter().chain([&self.open]).find_map(|group| group.inodes.get(&inode))?.as_ref()
    }

    /// For a file that has `size` now: a size that it has durably, and that no later change has gone below.
    pub fn durable_size(&self, inode: InodeId, size: u64) -> u64 {
        let groups = || self.committing.iter().chain([&self.open]);
        match groups().find_map(|group| group.inodes.get(&inode)) {
            None => size,
            Some(_) if groups().any(|it| it.shortened.contains(&inode)) => 0,
            Some(record) => record.as_ref().map_or(0, |record| record.size),
        }
    }

    pub fn send(&mut self, gate: Gate, output: Output) {
        match &mut self.committing {
            _ if gate.0 <= self.committed => self.ready.push(output),
            Some(committing) if gate.0 == self.committed + 1 => committing.held.push(output),
            _ => self.open.held.push(output),
        }
    }

    pub fn seal(&mut self) -> Group {
        let earlier = self.committing.replace(std::mem::take(&mut self.open));
        assert!(earlier.is_none(), "one group is committed at a time");
        std::mem::take(&mut self.group)
    }

    pub fn commit(&mut self) {
        let pending = self.committing.take().expect("a group was sealed");
        self.committed += 1;
        self.ready.extend(pending.held);
    }

    pub fn take_ready(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.ready)
    }

    fn gate_of(&self, affects: impl Fn(&PendingGroup) -> bool) -> Gate {
        self.gate_where(affects(&self.open), affects)
    }

    fn gate_where(&self, in_open: bool, affects: impl Fn(&PendingGroup) -> bool) -> Gate {
        if in_open {
            Gate(self.committed + 1 + u64::from(self.committing.is_some()))
        } else if self.committing.as_ref().is_some_and(affects) {
            Gate(self.committed + 1)
        } else {
            Gate::default()
        }
    }
}
