//! Finds the paths of the files that use certain chunks, in the live tree and in its snapshots.

use std::collections::BTreeSet;

use catena_types::{ChunkId, InodeId, Layout, Origins};
use catena_wire::meta::Name;

use super::views::View;
use super::{Link, Tree, Version};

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

    /// The paths under which an entry leads to a wanted file: live, and then in snapshots from the newest on.
    pub fn paths_at(
        &self,
        position @ (directory, cookie): EntryPosition,
        is_wanted: impl Fn(&Contents) -> bool,
    ) -> Vec<(Name, Contents<'_>)> {
        let link = self.entries.get(&position);
        let live = link.and_then(|link| Some((link, self.live_contents(link.inode).filter(&is_wanted)?)));
        let mut paths = Vec::from_iter(live.map(|(link, file)| (self.path(directory, &link.name), file)));
        let preserved = self.snapshots.entries.range((directory, cookie, 0)..=(directory, cookie, u64::MAX));
        // This test spares most entries a look at each snapshot.
        if preserved.map(|(_, link)| link).chain(link).any(|link| self.was_ever(link, &is_wanted)) {
            let snapshots = self.snapshots.holding(directory, cookie..);
            paths.extend(snapshots.filter_map(|(id, _)| self.path_in(id, position, &is_wanted)));
        }
        paths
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
        id: u64,
        (directory, cookie): EntryPosition,
        is_wanted: impl Fn(&Contents) -> bool,
    ) -> Option<(Name, Contents<'_>)> {
        let parent = self.view(self.snapshots.view_of(id, directory)?)?;
        let entry = self.entry_of_view(&parent, cookie)?;
        let view = self.view(entry.inode)?;
        let file = Contents { inode: view.member, layout: view.layout, origins: self.origins_of_view(&view) };
        is_wanted(&file).then(|| Some((self.path_of_view(parent, entry.name)?, file)))?
    }

    /// From the volume's root. `None` if the snapshot is damaged, so that its directories do not lead up to its root.
    fn path_of_view<'tree>(&'tree self, mut directory: View<'tree>, name: &[u8]) -> Option<Name> {
        let (snapshot, mut names) = (directory.snapshot, vec![name]);
        while directory.inode != snapshot.root && names.len() as u64 <= snapshot.inodes {
            let (parent, name) = directory.record.position()?;
            names.push(name);
            directory = self.view(self.snapshots.view_of(directory.snapshot_id, parent)?)?;
        }
        let root = self.path(snapshot.container, &snapshot.name);
        names.push(&root);
        names.reverse();
        (directory.inode == snapshot.root).then(|| names.join(&b'/'))
    }
}
