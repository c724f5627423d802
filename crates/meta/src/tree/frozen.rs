//! Which chunks are frozen, and which files and preserved versions still use them.
//!
//! A frozen chunk may be named by the file that created it, by files that were restored from a snapshot of that file,
//! and by the preserved versions of all of those. No reference counts are stored: the layouts are compared instead.

use std::collections::{BTreeMap, BTreeSet};

use catena_types::{InodeId, Layout, Origins, Place};

use super::{Retained, Totals, Tree, Version, set_counted};

/// What a volume stores about frozen chunks that have outlived their place in the file that created them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FrozenChunks {
    /// For each file that was restored from a snapshot. A row lasts until the file and its versions are gone.
    pub origins: BTreeMap<InodeId, Origins>,
    /// By the inode that created the chunks.
    pub retained: BTreeMap<InodeId, Retained>,
    /// Each origin, with each restored file that has it. Derived from `origins`.
    restored_from: BTreeSet<(InodeId, InodeId)>,
}

impl Tree {
    /// Where a live file has the chunks that were not written for it.
    pub fn origins(&self, inode: InodeId) -> Origins {
        self.frozen.origins.get(&inode).cloned().unwrap_or_default()
    }

    /// Whether one of the live file's chunks with these indexes is frozen.
    pub fn has_frozen_chunk(&self, inode: InodeId, indexes: std::ops::Range<u64>) -> bool {
        let below = self.frozen_below(inode);
        below > 0 && self.inodes[&inode].layout.slice(indexes).runs().iter().any(|run| run.generation < below)
    }

    /// The index and the place of the chunk inside which the file ends, if that chunk is frozen.
    pub fn frozen_boundary(&self, inode: InodeId) -> Option<(u64, Place)> {
        let boundary = self.boundary(inode, self.inodes[&inode].record.size);
        boundary.filter(|(_, place)| place.generation < self.frozen_below(inode))
    }

    /// The live files that may name chunks that `origin` created, with their layouts.
    pub fn files_using(&self, origin: InodeId) -> impl Iterator<Item = (InodeId, &Layout)> {
        self.users_of(origin).filter_map(|user| Some((user, &self.inodes.get(&user)?.layout)))
    }

    /// The preserved versions that may name chunks that `origin` created.
    pub fn versions_using(&self, origin: InodeId) -> impl Iterator<Item = &Version> {
        self.users_of(origin).flat_map(|user| self.snapshots.versions_of(user).map(|(_, version)| version))
    }

    /// Every layout, live or preserved, that may name chunks that `origin` created.
    pub fn layouts_using(&self, origin: InodeId) -> impl Iterator<Item = &Layout> {
        let preserved = self.versions_using(origin).map(|version| &version.layout);
        self.files_using(origin).map(|(_, layout)| layout).chain(preserved)
    }

    /// The chunks of lower generations that `origin` created are frozen, or are named by restored files. Those outlast both the
    /// snapshot and the origin's own use of the chunks.
    pub fn shared_below(&self, origin: InodeId) -> u64 {
        let origins = self.users_of(origin).filter_map(|user| self.frozen.origins.get(&user));
        let bounds = origins.flat_map(|it| &it.0).filter(|it| it.inode == origin).map(|it| it.below);
        bounds.fold(self.frozen_below(origin), u64::max)
    }

    /// Whether any layout, live or preserved, names this chunk of `origin`.
    pub fn is_named(&self, origin: InodeId, index: u64, place: Place) -> bool {
        self.layouts_using(origin).any(|layout| layout.place(index) == Some(place))
    }

    /// Whether a frozen chunk that this file replaces may stay stored, for a snapshot or for another file.
    pub fn may_keep_replaced_chunks(&self, inode: InodeId) -> bool {
        let origins = self.origins(inode).0.into_iter().map(|origin| origin.inode);
        let is_shared = |origin| {
            self.versions_using(origin).next().is_some()
                || self.files_using(origin).any(|(user, _)| user != inode)
        };
        self.snapshots.holding(inode, ..).next().is_some() || origins.chain([inode]).any(is_shared)
    }

    /// The first inode from `first` on whose chunks a restored file may name.
    pub fn next_origin(&self, first: InodeId) -> Option<InodeId> {
        self.frozen.restored_from.range((first, InodeId(0))..).next().map(|&(origin, _)| origin)
    }

    fn users_of(&self, origin: InodeId) -> impl Iterator<Item = InodeId> {
        let restored = self.frozen.restored_from.range((origin, InodeId(0))..=(origin, InodeId(u64::MAX)));
        std::iter::once(origin).chain(restored.map(|&(_, file)| file))
    }

    pub(super) fn set_origins(&mut self, inode: InodeId, origins: Option<Origins>) {
        let FrozenChunks { origins: table, restored_from, .. } = &mut self.frozen;
        for old in table.get(&inode).into_iter().flat_map(|old| &old.0) {
            restored_from.remove(&(old.inode, inode));
        }
        restored_from.extend(origins.iter().flat_map(|new| &new.0).map(|new| (new.inode, inode)));
        set_counted(table, inode, origins, &mut self.totals, |_, origins| Totals::of_origins(origins));
    }

    pub(super) fn set_retained(&mut self, origin: InodeId, retained: Option<Retained>) {
        let weigh = |_: &InodeId, retained: &Retained| Totals::of_retained(retained);
        set_counted(&mut self.frozen.retained, origin, retained, &mut self.totals, weigh);
    }
}
