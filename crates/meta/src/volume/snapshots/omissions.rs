//! Records which files a snapshot does not hold in full, so that nobody takes it for complete.
//!
//! A file is *incomplete* in a snapshot if it has dropped writes that no sync has reported, lacks bytes, is in doubt, or is
//! *left out*. A scheduled snapshot leaves out the files of an expired writer. That host may only be cut off: taking its leases would drop its writes,
//! and if it kept them, it would change the snapshot's chunks in place. Such a file keeps its name, and cannot be read.
//! Every snapshot leaves out the files that are [unreadable](crate::volume::flaws).
//!
//! With [`Feature::SnapshotOmissions`] the record is in the tree. Without, only the leader that took the snapshot has it,
//! and no file is left out.

use std::collections::{BTreeMap, BTreeSet};

use catena_types::{Feature, InodeId};
use catena_wire::meta::{Error, MAX_OMISSIONS, Name, Omission, Reply, Requester, Response, Unsynced};

use crate::tree::{Change, Omissions, Tree};
use crate::volume::Volume;

/// The most files that a record identifies. Only the first [`MAX_OMISSIONS`] are listed, and the rest serve retention.
const MAX_RECORDED: usize = 1 << 14;
/// The same for the paths of that rest.
const MAX_UNLISTED_PATH_BYTES: usize = 2 << 20;

/// The omissions of each snapshot that has any, by its ID.
pub type OmissionsById = BTreeMap<u64, Omissions>;

/// A file that a kept snapshot lacks. A job may have renamed it, or removed its last version before it saved this one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Sought<'a> {
    Inode(InodeId),
    Path(&'a [u8]),
}

impl Tree {
    fn snapshot_has(&self, id: u64, file: Sought) -> bool {
        let step = |directory, name| Some(self.resolve(directory, name)?.inode);
        match file {
            Sought::Inode(inode) => self.snapshots.view_of(id, inode).is_some(),
            Sought::Path(path) => {
                let found = path.split(|&byte| byte == b'/').try_fold(self.snapshots.table[&id].root, step);
                found.and_then(|it| self.view(it)).is_some_and(|view| !view.is_left_out())
            }
        }
    }

    /// Makes a path from the volume's root relative to a directory above it. One that was too long to keep its first names stays
    /// as it is.
    pub(super) fn relative_to(&self, directory: InodeId, path: Name) -> Name {
        path.strip_prefix(&self.path(directory, b"")[..]).map(<[u8]>::to_vec).unwrap_or(path)
    }
}

impl Volume {
    /// `paths` has those that are known already, relative to `root`.
    pub(super) fn describe_omissions(
        &self,
        root: InodeId,
        (left_out, flawed): (&BTreeSet<InodeId>, BTreeSet<InodeId>),
        mut paths: BTreeMap<InodeId, Name>,
    ) -> Omissions {
        let all = || left_out.iter().chain(flawed.difference(left_out)).copied();
        // The previous release would list them all.
        let limit =
            if self.tree.format_level.allows(Feature::StoredFlaws) { MAX_RECORDED } else { MAX_OMISSIONS };
        let unnamed = all().take(limit).filter(|file| !paths.contains_key(file));
        let found = self.tree.find_below(root, &unnamed.collect()).into_iter();
        paths.extend(found.map(|(file, path)| (file, self.tree.relative_to(root, path))));
        let describe = |inode| Omission {
            inode,
            path: paths.get(&inode).cloned().unwrap_or_default(),
            is_left_out: left_out.contains(&inode),
            has_other_names: self.tree.record(inode).is_ok_and(|it| it.links > 1),
        };
        let mut files =
            Vec::from_iter(all().take(MAX_OMISSIONS).map(describe).filter(|it| !it.path.is_empty()));
        let mut bytes = 0;
        files.extend(all().take(limit).skip(MAX_OMISSIONS).map(describe).take_while(|it| {
            bytes += it.path.len();
            bytes <= MAX_UNLISTED_PATH_BYTES
        }));
        Omissions { count: all().count() as u64, files }
    }

    pub(super) fn record_omissions(&mut self, id: u64, omissions: Omissions) {
        let Some(first) = omissions.files.first() else { return };
        let snapshot = &self.tree.snapshots.table[&id];
        tracing::warn!(
            snapshot = ?String::from_utf8_lossy(&self.tree.path(snapshot.container, &snapshot.name)),
            files = omissions.count,
            first = ?String::from_utf8_lossy(&first.path),
            "a snapshot is incomplete, because files are damaged, or their writer is silent"
        );
        self.unstored_omissions.insert(id, omissions);
        self.store_omissions();
        self.record_short_members(id);
    }

    /// A chunk that is lost or in doubt fails every file that names it. Missing writes leave no such trace, so a restore needs this list.
    /// A log that has lost only its tail is worth restoring as it is. Even an empty list is stored, to tell the snapshot from older ones.
    fn record_short_members(&mut self, id: u64) {
        let dropped =
            self.files_with_dropped_writes().filter(|&it| self.unreported_loss(it) == Unsynced::Writes);
        let short = dropped.chain(self.files_that_end_short()).chain(self.files_with_stores_in_doubt());
        let short = BTreeSet::from_iter(short.filter(|&it| self.tree.snapshots.view_of(id, it).is_some()));
        if self.tree.format_level.allows(Feature::StoredFlaws) {
            self.change(Change::ShortMembers {
                id,
                files: Some(short.into_iter().take(MAX_RECORDED).collect()),
            });
        }
    }

    /// Whether the file may lack writes, although it reads well. A snapshot from before [`Feature::StoredFlaws`] does not say why a
    /// file is incomplete.
    pub(super) fn is_short_member(&self, id: u64, member: InodeId) -> bool {
        match self.tree.snapshots.short_members.get(&id) {
            Some(files) => files.binary_search(&member).is_ok(),
            None => self.omissions_of(id).is_some_and(|it| it.files.iter().any(|file| file.inode == member)),
        }
    }

    /// Moves the records that are only in memory into the tree, if the format level allows that.
    pub(in crate::volume) fn store_omissions(&mut self) {
        if self.tree.format_level.allows(Feature::SnapshotOmissions) {
            for (id, omissions) in std::mem::take(&mut self.unstored_omissions) {
                self.change(Change::Omissions { id, omissions: Some(omissions) });
            }
        }
    }

    pub(super) fn forget_omissions(&mut self, id: u64) {
        self.unstored_omissions.remove(&id);
        if self.tree.snapshots.omissions.contains_key(&id) {
            self.change(Change::Omissions { id, omissions: None });
        }
        if self.tree.snapshots.short_members.contains_key(&id) {
            self.change(Change::ShortMembers { id, files: None });
        }
    }

    pub(super) fn omissions_of(&self, id: u64) -> Option<&Omissions> {
        self.tree.snapshots.omissions.get(&id).or_else(|| self.unstored_omissions.get(&id))
    }

    /// The paths may lie in directories that other users cannot read.
    pub(in crate::volume) fn list_omissions(
        &self,
        directory: InodeId,
        name: &[u8],
        by: &Requester,
    ) -> Response {
        self.tree.check_may_snapshot(by, directory)?;
        let container = self.tree.container_of(directory).ok_or(Error::NoSnapshot)?;
        let found = self.tree.snapshots.in_container(container).find(|(_, snapshot)| snapshot.name == name);
        let omissions = self.omissions_of(found.ok_or(Error::NoSnapshot)?.0);
        let named = omissions.into_iter().flat_map(|it| &it.files).filter(|it| !it.path.is_empty());
        Ok(Reply::Omissions(named.take(MAX_OMISSIONS).cloned().collect()))
    }

    /// Those of a schedule's snapshots, given oldest first, that it may delete while it keeps the newest `keep`.
    ///
    /// A kept snapshot that lacks a file keeps the last one before it that has the file in full. Those from before
    /// [a loss](super::outages) stay too.
    pub(super) fn expired_snapshots(&self, ids: &[u64], keep: usize) -> Vec<u64> {
        let is_restoring = self.tree.spared_below > 0;
        let end = if is_restoring { 0 } else { ids.len().saturating_sub(keep) };
        let may_lack_any_file =
            |id| self.omissions_of(id).is_some_and(|it| it.count > it.files.len().max(MAX_OMISSIONS) as u64);
        if end == 0 || ids[end..].iter().any(|&id| may_lack_any_file(id)) {
            return Vec::new();
        }
        let lacked_by = |id| {
            let files = self.omissions_of(id).into_iter().flat_map(|it| &it.files);
            let paths = files.clone().filter(|it| !it.path.is_empty()).map(|it| Sought::Path(&it.path));
            BTreeSet::from_iter(files.map(|it| Sought::Inode(it.inode)).chain(paths))
        };
        let (mut sought, mut expired) = (BTreeSet::new(), Vec::new());
        for (position, &id) in ids.iter().enumerate().rev() {
            let lacked = lacked_by(id);
            let held = sought.difference(&lacked).copied();
            let held = Vec::from_iter(held.filter(|&file| self.tree.snapshot_has(id, file)));
            if !may_lack_any_file(id) {
                held.iter().for_each(|file| _ = sought.remove(file));
            }
            if position >= end {
                sought.extend(lacked);
            } else if held.is_empty() {
                expired.push(id);
            }
        }
        expired.into_iter().rev().filter(|&id| !self.predates_a_loss(id)).collect()
    }
}
