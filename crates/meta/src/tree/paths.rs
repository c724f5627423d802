//! Finds the paths of the files that use certain chunks, in the live tree and in its snapshots.
//!
//! Any user can make a tree as deep as she likes. So a long path keeps only its last names, after `/...`.

use std::collections::BTreeSet;

use catena_types::{CHUNK_BYTES, ChainId, ChunkId, InodeId, Layout, Origins};
use catena_wire::meta::{Name, Reply, VolumeId};

use super::views::View;
use super::{Link, Tree, Version};

/// The longest path that a system call takes.
pub const MAX_PATH_BYTES: usize = 4096;
/// An entry has a path in each snapshot. Those are shortened further, if need be, to about twice this in all.
const MAX_BYTES_IN_SNAPSHOTS: usize = 2 << 20;

/// A directory and a cookie.
pub type EntryPosition = (InodeId, u64);

/// The chunks of a live inode, or of a preserved version of one.
pub struct Contents<'tree> {
    /// The inode's number outside any snapshot.
    pub inode: InodeId,
    pub layout: &'tree Layout,
    pub origins: Origins,
}

impl<'tree> Contents<'tree> {
    fn of_version(inode: InodeId, version: &'tree Version) -> Self {
        Self { inode, layout: &version.layout, origins: version.origins.clone() }
    }

    /// For each run that has one of `chunks`: the inode that the run was written for.
    pub fn creators_of(&self, chunks: &BTreeSet<ChunkId>) -> impl Iterator<Item = InodeId> {
        self.layout.runs().iter().filter_map(|run| {
            let (inode, generation) = (self.origins.inode(self.inode, run.generation), run.generation);
            let chunk = |index| ChunkId { inode, generation, index };
            chunks.range(chunk(run.indexes.start)..chunk(run.indexes.end)).next().map(|_| inode)
        })
    }
}

impl Tree {
    /// The contents of every live inode and of every preserved version.
    pub fn all_contents(&self) -> impl Iterator<Item = Contents<'_>> {
        let live = self.inodes.iter();
        let versions = self.snapshots.versions.iter();
        live.map(|(inode, live)| Contents { inode, layout: &live.layout, origins: self.origins(inode) })
            .chain(versions.map(|(&(inode, _), version)| Contents::of_version(inode, version)))
    }

    /// The chunks in which a live file or a preserved version has bytes that are recorded as lost.
    pub fn chunks_with_lost_bytes(&self) -> BTreeSet<(ChainId, ChunkId)> {
        let live =
            self.inodes.iter().map(|(inode, file)| (inode, &file.record, &file.layout, self.origins(inode)));
        let versions = self.snapshots.versions.iter();
        let preserved = versions.map(|(&(inode, _), it)| (inode, &it.record, &it.layout, it.origins.clone()));
        let mut chunks = BTreeSet::new();
        for (inode, record, layout, origins) in live.chain(preserved) {
            for index in record.lost().into_iter().map(|bytes| bytes.start / u64::from(CHUNK_BYTES)) {
                chunks.extend(layout.place(index).map(|it| (it.chain, origins.chunk(inode, it, index))));
            }
        }
        chunks
    }

    /// The position of each live or preserved entry, once and in order.
    pub fn entry_positions(&self, first: EntryPosition) -> impl Iterator<Item = EntryPosition> {
        let mut live = self.entries.range(first..).map(|(&position, _)| position).peekable();
        let preserved = self.snapshots.entries.range((first.0, first.1, 0)..);
        let mut preserved = preserved.map(|(&(directory, cookie, _), _)| (directory, cookie)).peekable();
        std::iter::from_fn(move || {
            let next = *live.peek().into_iter().chain(preserved.peek()).min()?;
            live.next_if_eq(&next);
            while preserved.next_if_eq(&next).is_some() {}
            Some(next)
        })
    }

    /// Every path, live or in a snapshot, to a file that names one of `chunks`.
    pub fn paths_naming(&self, chunks: &BTreeSet<ChunkId>) -> impl Iterator<Item = (Name, Contents<'_>)> {
        let is_wanted = |file: &Contents| file.creators_of(chunks).next().is_some();
        self.entry_positions(Default::default()).flat_map(move |position| self.paths_at(position, is_wanted))
    }

    /// Answers `Request::Grafts`.
    pub fn list_grafts(&self) -> Reply {
        let links = self.grafts.iter().map(|position| (position.0, &self.entries[position]));
        Reply::Grafts(
            links.map(|(parent, link)| (VolumeId::of(link.inode), self.path(parent, &link.name))).collect(),
        )
    }

    /// The paths under which an entry leads to a wanted file: live, and then in snapshots from the newest on.
    pub fn paths_at(
        &self,
        position @ (directory, cookie): EntryPosition,
        is_wanted: impl Fn(&Contents) -> bool + Copy,
    ) -> impl Iterator<Item = (Name, Contents<'_>)> {
        let link = self.entries.get(&position);
        let live = link.and_then(|link| Some((link, self.live_contents(link.inode).filter(is_wanted)?)));
        let preserved = self.snapshots.entries.range((directory, cookie, 0)..=(directory, cookie, u64::MAX));
        // This test spares most entries a look at each snapshot.
        let was_wanted =
            preserved.map(|(_, link)| link).chain(link).any(|link| self.was_ever(link, is_wanted));
        let holding = was_wanted.then(|| self.snapshots.holding(directory, cookie..)).into_iter().flatten();
        let snapshots = Vec::from_iter(holding.map(|(id, _)| id));
        let max_bytes = MAX_PATH_BYTES.min(MAX_BYTES_IN_SNAPSHOTS / snapshots.len().max(1));
        let in_snapshots =
            snapshots.into_iter().filter_map(move |id| self.path_in(max_bytes, id, position, is_wanted));
        live.map(|(link, file)| (self.path(directory, &link.name), file)).into_iter().chain(in_snapshots)
    }

    pub(super) fn path_within(&self, max_bytes: usize, directory: InodeId, name: &[u8]) -> Name {
        let above = |&(directory, _): &(InodeId, &[u8])| self.inodes.get(&directory)?.record.position();
        join_upwards(max_bytes, std::iter::successors(Some((directory, name)), above).map(|(_, name)| name))
    }

    fn live_contents(&self, inode: InodeId) -> Option<Contents<'_>> {
        Some(Contents { inode, layout: &self.inodes.get(&inode)?.layout, origins: self.origins(inode) })
    }

    fn was_ever(&self, &Link { inode, .. }: &Link, is_wanted: impl Fn(&Contents) -> bool) -> bool {
        let versions = self.snapshots.versions_of(inode).map(|(_, it)| Contents::of_version(inode, it));
        versions.chain(self.live_contents(inode)).any(|file| is_wanted(&file))
    }

    fn path_in(
        &self,
        max_bytes: usize,
        id: u64,
        (directory, cookie): EntryPosition,
        is_wanted: impl Fn(&Contents) -> bool,
    ) -> Option<(Name, Contents<'_>)> {
        let parent = self.view(self.snapshots.view_of(id, directory)?)?;
        let entry = self.entry_of_view(&parent, cookie)?;
        let view = self.view(entry.inode)?;
        let file = Contents { inode: view.member, layout: view.layout, origins: self.origins_of_view(&view) };
        is_wanted(&file).then(|| (self.path_of_view(max_bytes, parent, entry.name), file))
    }

    /// From the volume's root. In a damaged snapshot, whose directories do not lead up to its root, names are missing.
    fn path_of_view<'tree>(&'tree self, max_bytes: usize, directory: View<'tree>, name: &'tree [u8]) -> Name {
        let root = self.path_within(max_bytes, directory.snapshot.container, &directory.snapshot.name);
        let above = |(directory, _): &(View<'tree>, &[u8])| {
            let (parent, name) =
                directory.record.position().filter(|_| directory.inode != directory.snapshot.root)?;
            Some((self.view(self.snapshots.view_of(directory.snapshot_id, parent)?)?, name))
        };
        let names = std::iter::successors(Some((directory, name)), above).map(|(_, name)| name);
        [root, join_upwards(max_bytes, names)].concat()
    }
}

/// Makes a path of names that come last first, taking only as many as fit.
fn join_upwards<'name>(max_bytes: usize, upwards: impl Iterator<Item = &'name [u8]>) -> Name {
    let (mut names, mut bytes) = (Vec::new(), 0);
    for name in upwards {
        bytes += 1 + name.len();
        if bytes > max_bytes {
            names.push(&b"..."[..]);
            break;
        }
        names.push(name);
    }
    names.push(b"");
    names.reverse();
    names.join(&b'/')
}
