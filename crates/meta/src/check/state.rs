//! A volume at one instant. Nothing about it is taken for granted, so no damage can make the check panic or
//! loop.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use catena_types::{ChainId, ChunkId, InodeId};
use catena_wire::meta::{Kind, Name, SNAPSHOTS_DIRECTORY, VolumeId};

use super::{Expected, Flaw};
use crate::tree::{Link, Record, Tree};

/// A volume's tree, with the indexes that the check needs.
pub struct VolumeState {
    volume: VolumeId,
    pub tree: Tree,
    /// Built when it is first needed.
    named: OnceCell<Expected>,
    /// The directories that a path leads to, each of which records its parent correctly.
    reachable: BTreeSet<InodeId>,
    with_garbage: BTreeSet<InodeId>,
}

/// What a chunk is to the volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChunkStatus {
    Named,
    /// It may yet be published, is about to be deleted, or is kept for a backup or after a restore.
    AccountedFor,
    Orphaned,
    Stray,
}

/// The entries that name an inode, and those that are in it.
#[derive(Clone, Copy, Default)]
struct EntryCounts {
    names: u64,
    subdirectories: u64,
    has_path: bool,
}

impl VolumeState {
    pub fn new(volume: VolumeId, tree: Tree) -> Self {
        let with_garbage = tree.garbage.values().map(|garbage| garbage.inode).collect();
        let mut state =
            Self { volume, tree, named: OnceCell::new(), reachable: BTreeSet::new(), with_garbage };
        let mut waiting = Vec::from_iter(state.record(volume.root()).map(|_| volume.root()));
        while let Some(directory) = waiting.pop() {
            if state.reachable.insert(directory) {
                let links = state.tree.entries_from(directory, 0).map(|(_, link)| link);
                let below =
                    links.filter(|link| link.kind == Kind::Directory && state.matches_entry(directory, link));
                waiting.extend(below.map(|link| link.inode));
            }
        }
        state
    }

    pub fn flaws(&self) -> Vec<(Flaw, InodeId)> {
        let (mut flaws, mut entry_counts) = (Vec::new(), HashMap::<InodeId, EntryCounts>::new());
        for (&(directory, _), link) in &self.tree.entries {
            entry_counts.entry(directory).or_default().subdirectories +=
                u64::from(link.kind == Kind::Directory && !self.tree.is_hidden(link));
            let is_graft =
                VolumeId::of(link.inode) > self.volume && link.inode == VolumeId::of(link.inode).root();
            if self.matches_entry(directory, link) {
                let counts = entry_counts.entry(link.inode).or_default();
                counts.names += 1;
                counts.has_path |= self.reachable.contains(&directory);
            } else if !is_graft && !self.leads_to_snapshot(directory, link) {
                flaws.push((Flaw::Dangling, link.inode));
            }
        }
        let root = entry_counts.entry(self.volume.root()).or_default();
        (root.names, root.has_path) = (1, true);
        for (id, inode) in self.tree.inodes.iter() {
            flaws.extend(
                flaw_of(&inode.record, entry_counts.get(&id).copied().unwrap_or_default())
                    .map(|flaw| (flaw, id)),
            );
        }
        flaws.extend(self.lost_members().into_iter().map(|member| (Flaw::Dangling, member)));
        flaws
    }

    fn leads_to_snapshot(&self, directory: InodeId, link: &Link) -> bool {
        let mut snapshots = self.tree.snapshots.in_container(directory);
        snapshots.any(|(_, snapshot)| snapshot.root == link.inode && *snapshot.name == *link.name)
    }

    /// The members of snapshots that are neither live nor preserved.
    fn lost_members(&self) -> BTreeSet<InodeId> {
        let snapshots = &self.tree.snapshots;
        let present = snapshots.table.iter().filter(|(_, snapshot)| !snapshot.is_deleted);
        let lost = present.flat_map(|(&id, _)| {
            let members = snapshots.members_from(id, InodeId(0));
            members.filter(move |&member| {
                self.record(member).is_none() && snapshots.version_in(id, member).is_none()
            })
        });
        lost.collect()
    }

    pub fn status(&self, (chain, chunk): (ChainId, ChunkId)) -> ChunkStatus {
        let ChunkId { inode, generation, .. } = chunk;
        let is_open =
            self.tree.write_epochs.get(&inode).is_some_and(|write_epoch| write_epoch.epoch.0 == generation);
        if self.named.get_or_init(|| Expected::of(&self.tree)).contains(chain, chunk) {
            ChunkStatus::Named
        } else if is_open
            || self.with_garbage.contains(&inode)
            || self.tree.is_kept_for_backups(chunk)
            || inode < self.volume.inode(self.tree.spared_below)
        {
            ChunkStatus::AccountedFor
        } else if inode < self.volume.inode(self.tree.next_number) {
            ChunkStatus::Orphaned
        } else {
            ChunkStatus::Stray
        }
    }

    /// One path for each of these inodes that is reachable.
    pub fn paths(&self, inodes: &BTreeSet<InodeId>) -> BTreeMap<InodeId, Name> {
        let entries = self.tree.entries.iter();
        let wanted =
            entries.filter(|(key, link)| inodes.contains(&link.inode) && self.reachable.contains(&key.0));
        wanted.map(|(&(directory, _), link)| (link.inode, self.path(directory, &link.name))).collect()
    }

    /// The paths of the files, live or in snapshots, that name one of the chunks, by the inode that created it.
    pub fn paths_of_chunks(&self, chunks: &BTreeSet<ChunkId>) -> BTreeMap<InodeId, Vec<Name>> {
        let mut paths = BTreeMap::<_, Vec<_>>::new();
        // Building a path trusts the directories above it.
        if chunks.is_empty() || !self.flaws().is_empty() {
            return paths;
        }
        for (path, file) in self.tree.paths_naming(chunks) {
            for creator in BTreeSet::from_iter(file.creators_of(chunks)) {
                paths.entry(creator).or_default().push(path.clone());
            }
        }
        // Live paths come first.
        let is_in_snapshot =
            |path: &Name| path.split(|&byte| byte == b'/').any(|name| name == SNAPSHOTS_DIRECTORY);
        paths.values_mut().for_each(|paths| paths.sort_by_key(is_in_snapshot));
        paths
    }

    fn path(&self, directory: InodeId, name: &[u8]) -> Name {
        let root_is_intact = self.record(self.volume.root()).is_some_and(|root| root.position().is_none());
        if root_is_intact { self.tree.path(directory, name) } else { name.into() }
    }

    /// Whether the inode is what the entry says. A directory must name the entry in turn.
    fn matches_entry(&self, directory: InodeId, link: &Link) -> bool {
        self.record(link.inode).is_some_and(|record| {
            let is_in_place =
                record.kind != Kind::Directory || record.position() == Some((directory, &link.name));
            record.kind == link.kind && is_in_place
        })
    }

    fn record(&self, inode: InodeId) -> Option<&Record> {
        self.tree.inodes.get(&inode).map(|inode| &inode.record)
    }
}

/// An inode with no links is one that was removed while open.
fn flaw_of(record: &Record, counts: EntryCounts) -> Option<Flaw> {
    let is_linked_directory = record.kind == Kind::Directory && counts.names > 0;
    let links = counts.names + if is_linked_directory { 1 + counts.subdirectories } else { 0 };
    if record.links > 0 && !counts.has_path {
        Some(Flaw::Unreachable)
    } else {
        (u64::from(record.links) != links).then_some(Flaw::LinkCount)
    }
}
