//! The tables that hold a volume's snapshots.
//!
//! A snapshot copies nothing when it is taken: it only lists its [members](super::members). The first change to a
//! member after that *preserves* the old value, as a *version* of the inode or of the directory entry. A version is
//! keyed by the *last* snapshot that can see it: the newest that had the inode as a member when it changed. A snapshot
//! sees the first version whose key is at least its own ID, or else the live value.
//!
//! For example, a file is in snapshots 10, 20 and 30, and changes after 20 is taken. The version is keyed 20, so 10 and
//! 20 see it, while 30 sees the live file. The version can go once 10 and 20 have both been deleted.
//!
//! Invariants:
//! - IDs, inode numbers and cookies come from one counter. So a snapshot has no member and sees no entry with a number
//!   above its ID.
//! - Chunks never thaw. A host may read a deleted snapshot for as long as it likes, and must not see new bytes there.
//!   So before a snapshot's row goes, its bound is copied to each file that still needs it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;

use catena_types::InodeId;
use catena_wire::meta::VolumeId;

use super::members::{MemberPage, page_of};
use super::names::Names;
use super::{Link, Omissions, Snapshot, StoredSchedule, Totals, Tree, Version, digest, set_counted};

/// A directory, a cookie, and the last snapshot that can see a preserved entry.
pub type EntryKey = (InodeId, u64, u64);

/// Everything that a volume stores for its snapshots, and the indexes that are derived from it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Snapshots {
    /// By ID, which is also the order of their creation.
    pub table: BTreeMap<u64, Snapshot>,
    /// By snapshot and page number.
    pub members: BTreeMap<(u64, u64), MemberPage>,
    /// By inode and last snapshot.
    pub versions: BTreeMap<(InodeId, u64), Version>,
    pub entries: BTreeMap<EntryKey, Link>,
    /// For each file that deleted snapshots have left frozen chunks in: the highest of their bounds.
    pub frozen_below: BTreeMap<InodeId, u64>,
    /// By snapshot, for those that have any.
    pub omissions: BTreeMap<u64, Omissions>,
    /// By snapshot: the files that read well, but lack writes.
    pub short_members: BTreeMap<u64, Vec<InodeId>>,
    /// By directory and interval in seconds.
    pub schedules: BTreeMap<(InodeId, u32), StoredSchedule>,
    /// The key of each page in `members`, by its first view.
    pages_by_view: BTreeMap<InodeId, (u64, u64)>,
    /// Each `.snapshots` directory, with the ID of each snapshot in it.
    containers: BTreeSet<(InodeId, u64)>,
    /// The snapshots that are being deleted.
    deleted: BTreeSet<u64>,
    /// Has one row for each of `entries`.
    pub(super) names: Names,
}

impl Snapshots {
    /// Whether the inode is a `.snapshots` directory that holds snapshots.
    pub fn is_container(&self, inode: InodeId) -> bool {
        self.in_container(inode).next().is_some()
    }

    /// The snapshots in a `.snapshots` directory with their IDs, oldest first.
    pub fn in_container(&self, container: InodeId) -> impl Iterator<Item = (u64, &Snapshot)> {
        self.containers.range((container, 0)..=(container, u64::MAX)).map(|&(_, id)| (id, &self.table[&id]))
    }

    /// The oldest snapshot that is being deleted.
    pub fn first_deleted(&self) -> Option<u64> {
        self.deleted.first().copied()
    }

    /// The number under which snapshot `id` shows `member`.
    pub fn view_of(&self, id: u64, member: InodeId) -> Option<InodeId> {
        self.members.get(&(id, page_of(member)))?.view_of(member)
    }

    /// The snapshot that a view belongs to, and the member that it shows.
    pub fn member_of(&self, view: InodeId) -> Option<(u64, InodeId)> {
        let (_, &(id, page)) = self.pages_by_view.range(..=view).next_back()?;
        Some((id, self.members[&(id, page)].member_of(page, view)?))
    }

    /// The members of snapshot `id` in order, from `first` on.
    pub fn members_from(&self, id: u64, first: InodeId) -> impl Iterator<Item = InodeId> {
        let pages = self.members.range((id, page_of(first))..=(id, u64::MAX));
        pages.flat_map(move |(&(_, number), page)| page.members_from(number, first))
    }

    /// The snapshots with these IDs that have the inode as a member, newest first. Some may be deleted.
    pub fn holding(
        &self,
        inode: InodeId,
        ids: impl RangeBounds<u64>,
    ) -> impl Iterator<Item = (u64, &Snapshot)> {
        let volume = VolumeId::of(inode);
        let newer = self.table.range(ids).rev().take_while(move |&(&id, _)| volume.inode(id) > inode);
        newer.map(|(&id, snapshot)| (id, snapshot)).filter(move |&(id, _)| {
            self.members.get(&(id, page_of(inode))).is_some_and(|page| page.contains(inode))
        })
    }

    /// The newest snapshot with one of these IDs that has the inode as a member, and has not been deleted.
    pub fn newest_holding(&self, inode: InodeId, ids: impl RangeBounds<u64>) -> Option<u64> {
        self.holding(inode, ids).find(|(_, snapshot)| !snapshot.is_deleted).map(|(id, _)| id)
    }

    /// An inode's preserved versions, oldest first, each with its last snapshot.
    pub fn versions_of(&self, inode: InodeId) -> impl DoubleEndedIterator<Item = (u64, &Version)> {
        self.versions.range((inode, 0)..=(inode, u64::MAX)).map(|(key, version)| (key.1, version))
    }

    /// The version that snapshot `id` sees of one of its members, unless it sees the live inode.
    pub fn version_in(&self, id: u64, inode: InodeId) -> Option<&Version> {
        self.versions.range((inode, id)..=(inode, u64::MAX)).next().map(|(_, version)| version)
    }

    /// As [`Self::version_in`], for an entry with a cookie below `id`.
    pub fn entry_in(&self, id: u64, directory: InodeId, cookie: u64) -> Option<&Link> {
        self.entries
            .range((directory, cookie, id)..=(directory, cookie, u64::MAX))
            .next()
            .map(|(_, link)| link)
    }
}

impl Tree {
    /// The file's chunks of a lower generation are frozen: nobody may patch them. During a write epoch, no chunk
    /// becomes frozen and none thaws.
    pub fn frozen_below(&self, inode: InodeId) -> u64 {
        let held = self.snapshots.holding(inode, ..).next().map(|(_, snapshot)| snapshot.frozen_below);
        let restored = self.frozen.origins.get(&inode).and_then(|origins| Some(origins.0.last()?.below));
        held.max(self.snapshots.frozen_below.get(&inode).copied()).max(restored).unwrap_or(0)
    }

    pub(super) fn set_snapshot(&mut self, id: u64, snapshot: Option<Snapshot>) {
        let Snapshots { table, containers, deleted, .. } = &mut self.snapshots;
        if let Some(old) = table.get(&id) {
            containers.remove(&(old.container, id));
            deleted.remove(&id);
        }
        match &snapshot {
            Some(new) if new.is_deleted => _ = deleted.insert(id),
            Some(new) => _ = containers.insert((new.container, id)),
            None => {}
        }
        set_counted(table, id, snapshot, &mut self.totals, |_, snapshot| Totals::of_snapshot(snapshot));
    }

    pub(super) fn set_members(&mut self, key: (u64, u64), page: Option<MemberPage>) {
        let Snapshots { members, pages_by_view, .. } = &mut self.snapshots;
        if let Some(old) = members.get(&key) {
            pages_by_view.remove(&old.first_view);
        }
        pages_by_view.extend(page.as_ref().map(|page| (page.first_view, key)));
        set_counted(members, key, page, &mut self.totals, |_, page| Totals::of_members(page));
    }

    pub(super) fn set_preserved_entry(&mut self, key: EntryKey, link: Option<Link>) {
        let (Snapshots { entries, names, .. }, (directory, cookie, _)) = (&mut self.snapshots, key);
        if let Some(old) = entries.get(&key) {
            names.remove(digest(directory, &old.name), cookie);
        }
        if let Some(new) = &link {
            names.insert(digest(directory, &new.name), cookie);
        }
        set_counted(entries, key, link, &mut self.totals, |_, link| Totals::of_preserved_entry(link));
    }
}
