//! Snapshots: read-only images of a directory's tree, which share everything that has not changed with the live tree.
//!
//! A snapshot is taken behind a `barrier`, which finds its members and waits until none of them is being written. From
//! then on, each member's old value is [preserved](crate::tree::Snapshots) before its first change. Clients read the
//! snapshot through `views`, and `deletion` drops what only that snapshot needed. `space` decides when a
//! snapshot's chunk is freed, and `restoring` makes a new file from a view.
//!
//! A directory's snapshots are the entries of a *container*: a real directory named `.snapshots`, which exists while
//! there are any. Ordinary leases cover the container and its entries. Its parent's listing, link count and times do
//! not show it.
//!
//! Invariants:
//! - A snapshot is taken in one attempt, in which no member has a write epoch or an unwritten append. So it holds every
//!   write that has returned, except in the files that its `omissions` name, and every later write epoch is above its
//!   `frozen_below`.
//! - A version is logged in the same group as the change that it preserves from, and ahead of it.
//! - No ordinary call changes a view or a container.

mod barrier;
mod deletion;
mod grafts;
mod omissions;
mod outages;
mod restoring;
mod schedules;
mod space;
mod views;

use std::collections::BTreeSet;

use catena_types::{Era, Feature, InodeId};
use catena_wire::meta::{
    Attributes, Error, Kind, MAX_NAME_BYTES, MAX_SNAPSHOTS_PER_DIRECTORY, MAX_SNAPSHOTS_PER_VOLUME,
    Operation, Reply, Requester, SNAPSHOTS_DIRECTORY, SnapshotInfo,
};

pub use self::barrier::Barriers;
pub use self::deletion::Deletion;
pub use self::omissions::OmissionsById;
pub use self::outages::{ChainReport, Outage};
pub use self::schedules::Scheduler;
pub use self::views::ViewPages;
use super::namespace::position;
use super::waiters::Waiter;
use super::{Attempt, Volume};
use crate::tree::{Change, Link, MemberSet, Record, Snapshot, Tree, Version};

/// As stored. [`Tree::with_live_rights`] gives those that hosts see.
const CONTAINER_PERMISSIONS: u16 = 0o555;

impl Tree {
    /// Whoever may enter a directory may enter its container, and whoever may read it may list that.
    pub(super) fn with_live_rights(&self, inode: InodeId, attributes: Attributes) -> Attributes {
        let is_container = attributes.kind == Kind::Directory && self.snapshots.is_container(inode);
        match is_container.then(|| self.directory(self.parent(inode)?)) {
            Some(Ok(&Record { uid, gid, permissions, .. })) => {
                Attributes { uid, gid, permissions: permissions & 0o444 | 0o111, ..attributes }
            }
            _ => attributes,
        }
    }

    /// Only a live directory's owner, or root, may create and delete its snapshots.
    fn check_may_snapshot(&self, by: &Requester, directory: InodeId) -> Result<(), Error> {
        let record = self.directory(directory)?;
        self.check_mutable(directory)?;
        if record.links == 0 {
            Err(Error::NotFound)
        } else if record.uid != by.uid && !by.has_cap_fowner {
            Err(Error::MayNotSnapshot)
        } else if self.container_of(directory).is_some_and(|it| !self.is_intact(it, Kind::Directory)) {
            Err(Error::Damaged)
        } else {
            Ok(())
        }
    }

    fn check_may_add_snapshot(&self, directory: InodeId, name: &[u8]) -> Result<(), Error> {
        let is_bad = |byte: &u8| *byte == b'/' || byte.is_ascii_control();
        if name.len() > MAX_NAME_BYTES || matches!(name, b"" | b"." | b"..") || name.iter().any(is_bad) {
            return Err(Error::BadSnapshotName);
        }
        let count = match self.container_of(directory) {
            Some(container) if self.find(container, name).is_some() => return Err(Error::SnapshotExists),
            Some(container) => self.snapshots.in_container(container).count(),
            None if self.find(directory, SNAPSHOTS_DIRECTORY).is_some() => {
                return Err(Error::SnapshotsNameTaken);
            }
            None => 0,
        };
        let is_full =
            count >= MAX_SNAPSHOTS_PER_DIRECTORY || self.snapshots.table.len() >= MAX_SNAPSHOTS_PER_VOLUME;
        if is_full { Err(Error::TooManySnapshots) } else { Ok(()) }
    }

    /// Whether a directory's owner may have one more of the volume's `limit` of snapshots or schedules. `taken` gives the
    /// directory of each that exists. A sixteenth is kept for root, and any other owner may have as many as are
    /// still free of the rest. So no user can take them all.
    fn owner_has_room(&self, directory: InodeId, taken: impl Iterator<Item = InodeId>, limit: usize) -> bool {
        let owner_of = |directory| self.inodes.get(&directory).map(|inode| inode.record.uid);
        let owner = owner_of(directory);
        let own_counted_twice = taken.map(|other| 1 + usize::from(owner_of(other) == owner));
        owner == Some(0) || own_counted_twice.sum::<usize>() < limit - limit / 16
    }

    fn check_mutable(&self, inode: InodeId) -> Result<(), Error> {
        let is_immutable = self.snapshots.is_container(inode) || self.view(inode).is_some();
        if is_immutable { Err(Error::Immutable) } else { Ok(()) }
    }

    /// Refuses an operation that would change a view or a container. Write leases are refused where they are granted.
    pub(super) fn check_spares_snapshots(&self, operation: &Operation) -> Result<(), Error> {
        if self.snapshots.table.is_empty() {
            return Ok(());
        }
        for (parent, name) in changed_entries(operation) {
            self.check_mutable(parent)?;
            if name == SNAPSHOTS_DIRECTORY && self.container_of(parent).is_some() {
                let is_taken_out = matches!(operation, Operation::Remove { .. } | Operation::Rename { .. });
                return Err(if is_taken_out { Error::Immutable } else { Error::Exists });
            }
        }
        match *operation {
            Operation::Link { inode, .. }
            | Operation::SetAttributes { inode, .. }
            | Operation::SetXattr { inode, .. }
            | Operation::RemoveXattr { inode, .. }
            | Operation::Append { inode, .. }
            | Operation::OrderAppend { inode, .. }
            | Operation::OrderDirectAppend { inode, .. } => self.check_mutable(inode),
            _ => Ok(()),
        }
    }
}

/// The entries that an ordinary operation adds, replaces or removes, each as a directory and a name.
fn changed_entries(operation: &Operation) -> impl Iterator<Item = (InodeId, &[u8])> {
    let entries = match operation {
        Operation::Create { parent, name, .. }
        | Operation::RestoreFile { parent, name, .. }
        | Operation::Link { parent, name, .. }
        | Operation::Remove { parent, name, .. }
        | Operation::Graft { parent, name, .. } => [Some((parent, name)), None],
        Operation::Rename { parent, name, new_parent, new_name, .. } => {
            [Some((parent, name)), Some((new_parent, new_name))]
        }
        _ => [None, None],
    };
    entries.into_iter().flatten().map(|(parent, name)| (*parent, name.as_slice()))
}

impl Volume {
    pub(super) fn list_snapshots(&self, directory: InodeId) -> Result<Reply, Error> {
        self.tree.directory(directory)?;
        let container = self.tree.container_of(directory);
        let snapshots = container.into_iter().flat_map(|it| self.tree.snapshots.in_container(it));
        let describe = |(id, snapshot): (u64, &Snapshot)| {
            let &Snapshot { ref name, root, created, inodes, .. } = snapshot;
            let incomplete_files = self.omissions_of(id).map_or(0, |it| it.count);
            SnapshotInfo { name: name.clone(), root, created, inodes, incomplete_files }
        };
        Ok(Reply::Snapshots(snapshots.map(describe).collect()))
    }

    pub(super) fn create_snapshot(
        &mut self,
        waiter: &Waiter,
        directory: InodeId,
        name: &[u8],
        by: &Requester,
    ) -> Attempt {
        if !self.tree.format_level.allows(Feature::Snapshots) {
            return Err(Error::NotFinalised.into());
        }
        self.tree.check_may_snapshot(by, directory)?;
        self.tree.check_may_add_snapshot(directory, name)?;
        // A schedule acts as root, for whoever owns the directory.
        let taken = self.tree.snapshots.table.values().map(|snapshot| snapshot.directory);
        if (by.uid != 0 || waiter.is_scheduled)
            && !self.tree.owner_has_room(directory, taken, MAX_SNAPSHOTS_PER_VOLUME)
        {
            return Err(Error::TooManySnapshots.into());
        }
        self.check_may_add_records()?;
        let inodes = self.find_members(waiter, directory)?;
        if !Era::has_spare_numbers(self.tree.next_number, inodes) {
            return Err(Error::VolumeFull.into());
        }
        // Nobody has asked for a scheduled snapshot, so it must not cost a host its writes.
        let left_out =
            if waiter.is_scheduled { self.members_with_expired_writers(waiter) } else { BTreeSet::new() };
        // A later leader could take a snapshot without those files for complete, so the schedule tries again later.
        if !left_out.is_empty() && !self.tree.format_level.allows(Feature::SnapshotOmissions) {
            return Err(Error::SnapshotTimedOut.into());
        }
        let container = self.tree.container_of(directory);
        let recalled = self.recall_for(&[container.unwrap_or(directory)], &[]);
        let damaged = self.find_damaged_members(waiter);
        let damaged = self.quiesce_members(waiter, &left_out).and(recalled).and(damaged)?;

        let (members, omissions) = self.take_members(waiter, &left_out, damaged);
        let container = container.unwrap_or_else(|| self.create_container(directory));
        let (id, root) = self.store_snapshot(directory, container, name, members);
        self.record_omissions(id, omissions);
        self.set_entry((container, name), Some((root, Kind::Directory)));
        Ok(())
    }

    /// Refuses a change that would only add versions to a volume whose records are at their limit. Otherwise one
    /// `chmod -R` could double them, and fill the store. A removal is let through, as its version replaces a live row.
    pub(super) fn check_room_for_versions(&self, operation: &Operation) -> Result<(), Error> {
        let is_held = |inode| self.tree.snapshots.newest_holding(inode, ..).is_some();
        let adds_versions = || match *operation {
            Operation::SetAttributes { inode, .. } | Operation::RemoveXattr { inode, .. } => is_held(inode),
            Operation::Rename { parent, new_parent, .. } => is_held(parent) || is_held(new_parent),
            _ => false,
        };
        if self.is_too_full_for_versions() && adds_versions() { Err(Error::VolumeFull) } else { Ok(()) }
    }

    /// Preserves what `change` is about to replace, if a snapshot still sees the live value.
    pub(super) fn preserve_before(&mut self, change: &Change) {
        match *change {
            // The restore of a backup accepts proposals without preserving anything, so that is done here.
            Change::Inode { inode, .. }
            | Change::Layout { inode, .. }
            | Change::Xattr { inode, .. }
            | Change::Proposal { inode, .. } => self.preserve(inode),
            Change::Entry { directory, cookie, .. } => self.preserve_entry(directory, cookie),
            _ => {}
        }
    }

    /// Gives the snapshots that see the live inode a version of their own.
    pub(super) fn preserve(&mut self, inode: InodeId) {
        let preserved = self.tree.snapshots.versions_of(inode).next_back().map_or(0, |(last, _)| last);
        let Some(last) = self.tree.snapshots.newest_holding(inode, preserved + 1..) else { return };
        let Some(live) = self.tree.inodes.get(&inode) else { return };
        let version = Version {
            record: live.record.clone(),
            layout: live.layout.clone(),
            xattrs: self.tree.xattrs_of(inode).map(|(name, value)| (name.clone(), value.clone())).collect(),
            origins: self.tree.origins(inode),
        };
        self.change(Change::Version { inode, last, version: Some(Box::new(version)) });
    }

    fn preserve_entry(&mut self, directory: InodeId, cookie: u64) {
        let Some(last) = self.tree.snapshots.newest_holding(directory, cookie..) else { return };
        if self.tree.snapshots.entry_in(last, directory, cookie).is_none()
            && let Some(link) = self.tree.entries.get(&(directory, cookie)).cloned()
        {
            self.change(Change::PreservedEntry { directory, cookie, last, link: Some(link) });
        }
    }

    fn create_container(&mut self, directory: InodeId) -> InodeId {
        let (number, cookie, now) = (self.next_number(), self.next_number(), self.now.wall);
        let record = Record {
            permissions: CONTAINER_PERMISSIONS,
            links: 2,
            accessed: now,
            has_xattrs: false,
            detail: position((directory, SNAPSHOTS_DIRECTORY)),
            ..self.tree.inodes[&directory].record
        };
        let inode = self.settings.volume.inode(number);
        self.change(Change::Inode { inode, record: Some(record) });
        let link = Link { name: SNAPSHOTS_DIRECTORY.into(), inode, kind: Kind::Directory };
        self.change(Change::Entry { directory, cookie, link: Some(link) });
        inode
    }

    /// Returns the snapshot's ID and its root.
    fn store_snapshot(
        &mut self,
        directory: InodeId,
        container: InodeId,
        name: &[u8],
        members: MemberSet,
    ) -> (u64, InodeId) {
        let (id, inodes) = (self.next_number(), members.count());
        let first_view = self.settings.volume.inode(self.tree.next_number);
        self.tree.next_number += inodes;
        for (page, members) in members.into_pages(first_view) {
            self.change(Change::Members { id, page, members: Some(members) });
        }
        let root = self.tree.snapshots.view_of(id, directory).expect("the directory is a member");
        let snapshot = Snapshot {
            directory,
            container,
            name: name.to_vec(),
            root,
            first_view,
            inodes,
            created: self.now.wall,
            frozen_below: self.next_epoch().0,
            is_deleted: false,
        };
        self.change(Change::Snapshot { id, snapshot: Some(snapshot) });
        (id, root)
    }
}
