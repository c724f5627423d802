//! Reads inodes and directories as clients see them: live, or as *views* in a [snapshot](super::snapshots).

use std::sync::LazyLock;

use bytes::Bytes;
use catena_types::{Feature, InodeId, Layout, Origin, Origins};
use catena_wire::meta::{Error, Kind, Name, SNAPSHOTS_DIRECTORY};

use super::{Link, Record, Snapshot, Tree, Version, digest};

/// What stands under the name of each file that a snapshot has left out. It has a byte, so that a read needs its layout, which
/// is refused. No other file has a change time of zero.
static LEFT_OUT: LazyLock<(Record, Layout)> = LazyLock::new(|| {
    let record = Record {
        kind: Kind::File,
        permissions: 0o444,
        uid: 0,
        gid: 0,
        links: 1,
        device: 0,
        size: 1,
        accessed: Default::default(),
        modified: Default::default(),
        changed: Default::default(),
        has_xattrs: false,
        detail: None,
    };
    (record, Layout::default())
});

/// A member of a snapshot, as it was when the snapshot was taken.
#[derive(Clone, Copy, Debug)]
pub struct View<'tree> {
    /// The number under which the snapshot shows it.
    pub inode: InodeId,
    /// The number that it has, or had, outside the snapshot.
    pub member: InodeId,
    pub snapshot_id: u64,
    pub snapshot: &'tree Snapshot,
    pub record: &'tree Record,
    pub layout: &'tree Layout,
    /// `None` if the member has not changed since.
    version: Option<&'tree Version>,
}

impl View<'_> {
    /// Whether it stands for the files that its snapshot has left out.
    pub fn is_left_out(&self) -> bool {
        self.inode == self.left_out()
    }

    /// That view has the snapshot's own ID for its number, which no inode has.
    fn left_out(&self) -> InodeId {
        InodeId(u64::from(self.snapshot.root.volume_number()) << InodeId::NUMBER_BITS | self.snapshot_id)
    }
}

/// A directory entry as a client sees it. In a snapshot, it leads to a view.
#[derive(Clone, Copy, Debug)]
pub struct Listed<'tree> {
    pub cookie: u64,
    pub name: &'tree [u8],
    pub inode: InodeId,
    pub kind: Kind,
}

impl<'tree> Listed<'tree> {
    pub fn new((cookie, link): (u64, &'tree Link)) -> Self {
        Self { cookie, name: &link.name, inode: link.inode, kind: link.kind }
    }
}

impl Tree {
    /// `None` for a live inode, and in a snapshot that has been deleted.
    pub fn view(&self, inode: InodeId) -> Option<View<'_>> {
        let Some((snapshot_id, member)) = self.snapshots.member_of(inode) else {
            return self.left_out_view(inode);
        };
        let snapshot = self.snapshots.table.get(&snapshot_id).filter(|snapshot| !snapshot.is_deleted)?;
        let version = self.snapshots.version_in(snapshot_id, member);
        let (record, layout) = match version {
            Some(version) => (&version.record, &version.layout),
            None => self.inodes.get(&member).map(|live| (&live.record, &live.layout))?,
        };
        Some(View { inode, member, snapshot_id, snapshot, record, layout, version })
    }

    fn left_out_view(&self, inode: InodeId) -> Option<View<'_>> {
        let snapshot_id = inode.0 % (1 << InodeId::NUMBER_BITS);
        let snapshot = self.snapshots.table.get(&snapshot_id).filter(|snapshot| !snapshot.is_deleted)?;
        let (record, layout) = &*LEFT_OUT;
        Some(View { inode, member: inode, snapshot_id, snapshot, record, layout, version: None })
            .filter(View::is_left_out)
    }

    /// Where a view has its chunks. None of them is stored under the view's own number.
    pub fn origins_of_view(&self, view: &View) -> Origins {
        if view.layout.is_empty() {
            return Origins::default();
        }
        let mut origins = view.version.map_or_else(|| self.origins(view.member), |it| it.origins.clone());
        origins.0.push(Origin { below: view.snapshot.frozen_below, inode: view.member });
        origins
    }

    /// The record of a live inode or of a view.
    pub fn record(&self, inode: InodeId) -> Result<&Record, Error> {
        let live = self.inodes.get(&inode).map(|live| &live.record);
        live.or_else(|| self.view(inode).map(|view| view.record)).ok_or(Error::Stale)
    }

    /// What `..` leads to, in a live directory or in a view. A volume's root is its own parent.
    pub fn parent(&self, directory: InodeId) -> Result<InodeId, Error> {
        let parent = self.record(directory)?.position().map_or(directory, |(parent, _)| parent);
        match self.view(directory) {
            None => Ok(parent),
            Some(view) if directory == view.snapshot.root => Ok(view.snapshot.container),
            Some(view) => self.snapshots.view_of(view.snapshot_id, parent).ok_or(Error::Stale),
        }
    }

    /// The extended attributes of a live inode or of a view, in the order of their names.
    pub fn visible_xattrs(&self, inode: InodeId) -> impl Iterator<Item = (&Name, &Bytes)> {
        let (member, version) = self.view(inode).map_or((inode, None), |view| (view.member, view.version));
        let live = version.is_none().then(|| self.xattrs_of(member));
        let preserved = version.into_iter().flat_map(|version| &version.xattrs);
        preserved.map(|(name, value)| (name, value)).chain(live.into_iter().flatten())
    }

    /// The `.snapshots` of a live directory that has snapshots.
    pub fn container_of(&self, directory: InodeId) -> Option<InodeId> {
        let (_, link) = self.find(directory, SNAPSHOTS_DIRECTORY)?;
        Some(link.inode).filter(|&inode| self.snapshots.is_container(inode))
    }

    /// Whether the entry is a `.snapshots` that listings leave out. A user's own directory of that name is not.
    pub fn is_hidden(&self, link: &Link) -> bool {
        *link.name == *SNAPSHOTS_DIRECTORY && self.snapshots.is_container(link.inode)
    }

    /// Looks a name up in a live directory or in a view.
    pub fn resolve(&self, directory: InodeId, name: &[u8]) -> Option<Listed<'_>> {
        let Some(view) = self.view(directory) else { return self.find(directory, name).map(Listed::new) };
        let digest = digest(view.member, name);
        let cookies = self.names.cookies(digest).chain(self.snapshots.names.cookies(digest));
        cookies.filter_map(|cookie| self.entry_of_view(&view, cookie)).find(|entry| entry.name == name)
    }

    /// The listing of a live directory or of a view, from this cookie on.
    pub fn listed_from(&self, directory: InodeId, cookie: u64) -> impl Iterator<Item = Listed<'_>> {
        let live = self.entries_from(directory, cookie).filter(|(_, link)| !self.is_hidden(link));
        let in_view = self.view(directory).into_iter().flat_map(move |view| {
            self.cookies_of_view(view, cookie).filter_map(move |cookie| self.entry_of_view(&view, cookie))
        });
        live.map(Listed::new).chain(in_view)
    }

    /// No entry of the live directory or the view has a higher cookie.
    pub fn newest_cookie(&self, directory: InodeId) -> u64 {
        let live = || self.entries_from(directory, 0).next_back().map_or(0, |(cookie, _)| cookie);
        self.view(directory).map_or_else(live, |view| view.snapshot_id)
    }

    /// Merges the cookies of the live and the preserved entries that the view may have.
    fn cookies_of_view(&self, view: View, first: u64) -> impl Iterator<Item = u64> + use<'_> {
        let View { member, snapshot_id: id, .. } = view;
        let first = first.min(id);
        let mut live = self.entries.range((member, first)..(member, id)).map(|(key, _)| key.1).peekable();
        let preserved = self.snapshots.entries.range((member, first, 0)..(member, id, 0));
        let mut preserved = preserved.filter(move |(key, _)| key.2 >= id).map(|(key, _)| key.1).peekable();
        std::iter::from_fn(move || {
            let next = *live.peek().into_iter().chain(preserved.peek()).min()?;
            live.next_if_eq(&next);
            while preserved.next_if_eq(&next).is_some() {}
            Some(next)
        })
    }

    /// An entry that leads to no member is a `.snapshots`, which snapshots do not hold, or a file that was left out.
    /// That keeps its name, so that no program takes the directory for complete.
    pub(super) fn entry_of_view(&self, view: &View, cookie: u64) -> Option<Listed<'_>> {
        let preserved = self.snapshots.entry_in(view.snapshot_id, view.member, cookie);
        let link = preserved.or_else(|| self.entries.get(&(view.member, cookie)));
        let entry = Listed::new((cookie, link.filter(|_| cookie < view.snapshot_id)?));
        let keeps_name =
            || entry.kind == Kind::File && self.format_level.allows(Feature::NamesOfLeftOutFiles);
        let left_out = || keeps_name().then(|| view.left_out());
        Some(Listed {
            inode: self.snapshots.view_of(view.snapshot_id, entry.inode).or_else(left_out)?,
            ..entry
        })
    }
}
