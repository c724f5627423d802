//! Whole directories of snapshots, so that opening their files in any order needs no call to meta.
//!
//! Meta sends a directory in [pages](ViewPage), which are kept encoded and indexed by name and by inode. An entry takes
//! a fifth of the memory of a cached inode. A page costs meta about as much as a few lookups, so one is fetched for
//! every few lookups that miss: a host that opens only a few files of a large directory does not fetch all of it.
//!
//! A restore of the metadata can undo a snapshot, after which its chunks may change. So the pages are used only while
//! the session is valid, and only until it next joins a leader.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use catena_os::collections::HashMap;
use catena_types::{InodeId, Moment};
use catena_wire::meta::{self, InodeInfo, MAX_NAME_BYTES, Operation, PagedView, Reply, Serial, ViewPage};

use crate::client::Core;
use crate::inode::{Inode, State};
use crate::session::Session;
use crate::{Attributes, Error, Result};

const MISSES_PER_PAGE: u32 = 2;
/// For each volume. It holds about a million files.
const MAX_BYTES: usize = 256 << 20;
/// What the indexes take for an entry or a directory.
const INDEX_BYTES: usize = 64;
/// A full cache is emptied at this age, to make room for the snapshots that are read now.
const MAX_AGE_WHEN_FULL: Duration = Duration::from_secs(600);

/// The pages that one session has fetched.
#[derive(Default)]
pub(crate) struct ViewCache {
    /// The session's floor before any of the pages was asked for.
    floor: Option<Serial>,
    began: Moment,
    bytes: usize,
    pages: Vec<(InodeId, Bytes)>,
    directories: HashMap<InodeId, Progress>,
    /// By a hash of the directory and the name. After a collision, one of the two names is left to meta.
    by_name: HashMap<u64, Position>,
    by_inode: HashMap<InodeId, Position>,
}

#[derive(Clone, Copy)]
struct Position {
    page: u32,
    offset: u32,
}

struct Progress {
    /// Where the next page starts, or `None` if all are here.
    next: Option<u64>,
    misses: u32,
}

impl ViewCache {
    fn is_current(&self, session: &Session) -> bool {
        self.floor == Some(session.floor()) && session.is_valid()
    }

    fn key(&self, directory: InodeId, name: &[u8]) -> u64 {
        self.by_name.hasher().hash_one((directory, name))
    }

    fn at(&self, position: Position) -> Option<(InodeId, PagedView<'_>)> {
        let (directory, entries) = &self.pages[position.page as usize];
        Some((*directory, PagedView::split_first(&entries[position.offset as usize..])?.0))
    }

    /// `None` if only meta knows.
    fn find(&self, directory: InodeId, name: &[u8]) -> Option<Result<InodeId>> {
        let Some(&position) = self.by_name.get(&self.key(directory, name)) else {
            let is_ordinary = name.len() <= MAX_NAME_BYTES
                && !matches!(name, b"" | b"." | b"..")
                && !name.contains(&b'/')
                && !name.contains(&0);
            let is_complete = self.directories.get(&directory)?.next.is_none();
            return (is_ordinary && is_complete).then(|| Err(meta::Error::NotFound.into()));
        };
        let (parent, entry) = self.at(position)?;
        (parent == directory && entry.name == name).then_some(Ok(entry.inode))
    }

    /// Counts a miss. If a page is due, returns where it starts.
    fn note_miss(&mut self, floor: Serial, directory: InodeId, now: Moment) -> Option<u64> {
        if self.floor != Some(floor) || (self.bytes >= MAX_BYTES && now - self.began > MAX_AGE_WHEN_FULL) {
            *self = Self { floor: Some(floor), began: now, ..Self::default() };
        }
        if self.bytes >= MAX_BYTES {
            return None;
        }
        let progress = self.directories.entry(directory).or_insert_with(|| {
            self.bytes += INDEX_BYTES;
            Progress { next: Some(0), misses: 0 }
        });
        progress.misses = (progress.misses + 1) % MISSES_PER_PAGE;
        progress.next.filter(|_| progress.misses == 0)
    }

    /// Ignores a page that is not the directory's next: another thread has added it, or the cache has been emptied.
    fn add(&mut self, floor: Serial, directory: InodeId, from: u64, page: ViewPage) -> Result<()> {
        let is_next = self.directories.get(&directory).is_some_and(|progress| progress.next == Some(from));
        if self.floor != Some(floor) || !is_next {
            return Ok(());
        }
        let (number, mut rest) = (self.pages.len() as u32, &page.entries[..]);
        self.pages.push((directory, page.entries.clone()));
        self.bytes += page.entries.len();
        while !rest.is_empty() {
            let position = Position { page: number, offset: (page.entries.len() - rest.len()) as u32 };
            let (entry, after) = PagedView::split_first(rest).ok_or_else(Error::unexpected_reply)?;
            self.by_name.insert(self.key(directory, entry.name), position);
            self.by_inode.insert(entry.inode, position);
            (rest, self.bytes) = (after, self.bytes + INDEX_BYTES);
        }
        self.directories.insert(directory, Progress { next: page.next, misses: 0 });
        Ok(())
    }
}

impl Inode {
    /// Grants what the pages say about this inode, if they have it.
    pub fn load_view(&self, state: &mut State) -> Option<InodeInfo> {
        let views = self.session.views.read();
        let position = *views.by_inode.get(&self.id).filter(|_| views.is_current(&self.session))?;
        let info = views.at(position)?.1.info()?;
        state.adopt(&info, Moment::now());
        Some(info)
    }
}

impl Core {
    /// Looks a name up in the pages of `directory`, which is a view. `None` if meta must be asked.
    pub fn lookup_in_pages(
        &self,
        directory: &Inode,
        name: &[u8],
    ) -> Result<Option<(Arc<Inode>, Attributes)>> {
        let session = &directory.session;
        let find = || {
            let views = session.views.read();
            views.find(directory.id, name).filter(|_| views.is_current(session)).transpose()
        };
        let found = match find()? {
            None if fetch_page_if_due(session, directory.id)? => find()?,
            found => found,
        };
        let Some(inode) = found.map(|id| self.inodes.get_or_insert(id, session)) else { return Ok(None) };
        let mut state = inode.state.lock();
        state.recently_used = true;
        let is_known = (state.held && state.names) || inode.load_view(&mut state).is_some();
        Ok(is_known.then(|| (inode.clone(), Attributes::new(inode.id, &state.attributes))))
    }
}

/// Returns whether a page was due.
fn fetch_page_if_due(session: &Session, directory: InodeId) -> Result<bool> {
    let floor = session.floor();
    let Some(from) = session.views.write().note_miss(floor, directory, Moment::now()) else {
        return Ok(false);
    };
    let Reply::ViewPage(page) = session.call(Operation::ListViews { directory, from })? else {
        return Err(Error::unexpected_reply());
    };
    session.views.write().add(floor, directory, from, page).map(|()| true)
}
