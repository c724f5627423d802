//! The [pages](TreePage) that one session has under its tree lease, and which of their entries are still covered.
//!
//! Nothing here does I/O. Pages stay encoded, so an entry takes a fifth of the memory of a cached inode.
//!
//! Invariants:
//! - An inode is in `covered` only if no recall or reply has ended its coverage since its page's serial.
//! - An entry is believed only if its inode has been covered ever since the entry's page was made.
//! - A directory is listed, or taken to lack a name, only if it has not been recalled since its first page.

use std::hash::BuildHasher;
use std::time::Duration;

use catena_os::collections::{HashMap, HashSet};
use catena_types::lease_times::DIRECTORY_LEASE_USED;
use catena_types::sabotage::Bug;
use catena_types::{InodeId, Moment};
use catena_wire::meta::{
    Entry, InodeInfo, Listing, MAX_NAME_BYTES, SNAPSHOTS_DIRECTORY, Serial, TreeEntry, TreePage,
};

/// A reader can hold up changes to all of a directory's files, so a host that uses only a few of them does not become one.
const MISSES_FOR_FIRST_PAGE: usize = 8;
/// A page costs meta about as much as this many lookups.
const MISSES_PER_PAGE: usize = 2;
/// After this many recalls in a directory, its pages go back, so that further changes need not wait for this host.
const MAX_RECALLS: u32 = 3;
const PAUSE_AFTER_RECALLS: Duration = Duration::from_secs(60);
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(1);
/// For each volume. It holds about a million files.
const MAX_BYTES: usize = 256 << 20;
/// What the indexes take for an entry.
const INDEX_BYTES: usize = 96;
const MAX_COUNTED_DIRECTORIES: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct TreePages {
    /// The serial of the join under which all this is valid.
    pub floor: Serial,
    /// When the last poll was sent that has renewed the leases on directories.
    pub renewed: Moment,
    bytes: usize,
    directories: HashMap<InodeId, Directory>,
    covered: HashMap<InodeId, Covered>,
    /// For each directory of which a page is on its way: the inodes whose coverage has ended meanwhile.
    fetches: HashMap<InodeId, HashMap<InodeId, Serial>>,
    misses: HashMap<InodeId, Misses>,
}

#[derive(Default)]
struct Directory {
    /// Each with the time at which it was asked for. Never empty.
    pages: Vec<(TreePage, Moment)>,
    /// By the name's hash. After a collision, one of the two names is left to meta.
    by_name: HashMap<u64, Position>,
    bytes: usize,
    is_recalled: bool,
    recalls: u32,
    stage: Stage,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Wanted,
    Unwanted,
    Returning,
}

#[derive(Clone, Copy)]
struct Position {
    page: u32,
    offset: u32,
}

/// The first page that has described an inode.
#[derive(Clone, Copy)]
struct Covered {
    directory: InodeId,
    position: Position,
    since: Serial,
}

#[derive(Default)]
struct Misses {
    count: usize,
    paused_until: Moment,
}

pub(crate) enum Found {
    Inode(InodeId),
    Absent,
}

impl Directory {
    fn at(&self, position: Position) -> Option<(TreeEntry<'_>, &(TreePage, Moment))> {
        let page = &self.pages[position.page as usize];
        Some((TreeEntry::all(&page.0.entries[position.offset as usize..]).next()??.1, page))
    }

    fn entries_from(&self, page: usize) -> impl Iterator<Item = TreeEntry<'_>> {
        self.pages[page..].iter().flat_map(|(page, _)| TreeEntry::all(&page.entries).flatten()).map(|it| it.1)
    }

    fn last_page(&self) -> &TreePage {
        &self.pages[self.pages.len() - 1].0
    }
}

/// Whether a directory's listing has the name if the directory does.
pub(super) fn is_ordinary(name: &[u8]) -> bool {
    name.len() <= MAX_NAME_BYTES
        && !matches!(name, b"" | b"." | b"..")
        && !name.contains(&b'/')
        && !name.contains(&0)
}

impl TreePages {
    /// `None` if the session has begun to join since it had this floor.
    pub fn under(&mut self, floor: Serial) -> Option<&mut Self> {
        (floor == self.floor).then_some(self)
    }

    /// Whether the directory's remaining pages are still to come, so that nothing else need be prefetched.
    pub fn is_fetching(&self, directory: InodeId) -> bool {
        let is_partial = |it: &Directory| it.recalls == 0 && !it.is_recalled && it.last_page().next.is_some();
        self.bytes < MAX_BYTES && self.directories.get(&directory).is_some_and(is_partial)
    }

    /// The directory, if its pages are all of its present entries.
    fn complete(&self, directory: InodeId, now: Moment) -> Option<&Directory> {
        self.directories.get(&directory).filter(|it| {
            let is_leased = now < self.renewed.max(it.pages[0].1) + DIRECTORY_LEASE_USED;
            (is_leased || Bug::ListingOutlivesPolls.is_on())
                && !it.is_recalled
                && it.last_page().next.is_none()
        })
    }

    /// `None` if only meta knows.
    pub fn find(&self, parent: InodeId, name: &[u8], now: Moment) -> Option<Found> {
        let directory = self.directories.get(&parent).filter(|_| is_ordinary(name))?;
        let Some(&position) = directory.by_name.get(&directory.by_name.hasher().hash_one(name)) else {
            return self.complete(parent, now).filter(|_| name != SNAPSHOTS_DIRECTORY).map(|_| Found::Absent);
        };
        let (TreeEntry { link, .. }, (page, _)) = directory.at(position)?;
        let has_stayed = self.covered.get(&link.inode)?.since <= page.serial || Bug::OldNameRevived.is_on();
        (link.name == name && link.has_info() && has_stayed).then_some(Found::Inode(link.inode))
    }

    /// What is known of a covered inode, and the moment from which the lease on a directory counts.
    pub fn info(&self, inode: InodeId) -> Option<(InodeInfo, Moment)> {
        let covered = self.covered.get(&inode)?;
        let (entry, (_, sent)) = self.directories[&covered.directory].at(covered.position)?;
        Some((InodeInfo { serial: covered.since, ..entry.link.info()? }, self.renewed.max(*sent)))
    }

    /// What meta would answer to a `List`.
    pub fn list(&self, directory: InodeId, after: u64, limit: usize, now: Moment) -> Option<Listing> {
        let directory = self.complete(directory, now)?;
        let first = directory.pages.partition_point(|(page, _)| page.next.is_some_and(|next| next <= after));
        let mut rest = directory.entries_from(first).filter(|entry| entry.cookie > after);
        let entries = rest.by_ref().take(limit).map(Entry::from).collect();
        let &TreePage { parent, newest_cookie, .. } = directory.last_page();
        Some(Listing { parent, entries, is_last_page: rest.next().is_none(), newest_cookie })
    }

    /// Counts what meta has been asked about a directory. If a page is due, returns where it starts, and the caller must
    /// [end the fetch](Self::end_fetch).
    pub fn count_misses(&mut self, id: InodeId, count: usize, now: Moment) -> Option<u64> {
        if self.misses.len() >= MAX_COUNTED_DIRECTORIES {
            self.misses.clear();
        }
        let misses = self.misses.entry(id).or_default();
        misses.count += count;
        let (from, needed) = match self.directories.get_mut(&id) {
            _ if now < misses.paused_until || self.fetches.contains_key(&id) => return None,
            None => (0, MISSES_FOR_FIRST_PAGE),
            Some(directory) if directory.stage != Stage::Wanted => return None,
            Some(directory) => match directory.last_page().next {
                Some(next) => (next, MISSES_PER_PAGE),
                None => {
                    // Much has been added or has become quiet, so new pages are worth their cost.
                    if misses.count >= MISSES_FOR_FIRST_PAGE + directory.by_name.len() / 4 {
                        directory.stage = Stage::Unwanted;
                    }
                    return None;
                }
            },
        };
        (misses.count >= needed && self.bytes < MAX_BYTES).then(|| {
            misses.count = 0;
            self.fetches.insert(id, HashMap::default());
            from
        })
    }

    pub fn end_fetch(&mut self, id: InodeId, page: Option<TreePage>, sent: Moment) {
        let Some(ended) = self.fetches.remove(&id) else { return };
        let is_whole = |page: &TreePage| TreeEntry::all(&page.entries).all(|entry| entry.is_some());
        let Some(page) = page.filter(is_whole) else {
            self.misses.entry(id).or_default().paused_until = sent + PAUSE_AFTER_REFUSAL;
            return;
        };
        let is_overtaken =
            |inode| ended.get(&inode) > Some(&page.serial) && !Bug::OvertakenPageTrusted.is_on();
        let (directory, mut bytes) = (self.directories.entry(id).or_default(), page.entries.len());
        for (offset, TreeEntry { link, .. }) in TreeEntry::all(&page.entries).flatten() {
            let position = Position { page: directory.pages.len() as u32, offset };
            directory.by_name.insert(directory.by_name.hasher().hash_one(link.name), position);
            if link.has_info() && !is_overtaken(link.inode) {
                self.covered.entry(link.inode).or_insert(Covered {
                    directory: id,
                    position,
                    since: page.serial,
                });
            }
            bytes += INDEX_BYTES;
        }
        directory.is_recalled |= is_overtaken(id);
        directory.pages.push((page, sent));
        directory.bytes += bytes;
        self.bytes += bytes;
    }

    /// Whether [`Self::uncover`] may have anything to do.
    pub fn may_cover(&self, inode: InodeId) -> bool {
        !self.fetches.is_empty() || self.covered.contains_key(&inode) || self.directories.contains_key(&inode)
    }

    /// Ends the coverage that pages from before `serial` have given an inode. Returns true if pages are now unwanted.
    pub fn uncover(&mut self, inode: InodeId, serial: Serial, now: Moment) -> bool {
        for ended in self.fetches.values_mut() {
            ended.entry(inode).and_modify(|it| *it = serial.max(*it)).or_insert(serial);
        }
        if let Some(directory) = self.directories.get_mut(&inode) {
            directory.is_recalled |= directory.pages[0].0.serial < serial;
        }
        let Some(&covered) = self.covered.get(&inode).filter(|it| it.since < serial) else { return false };
        self.covered.remove(&inode);
        let directory = self.directories.get_mut(&covered.directory).expect("it has the inode's page");
        directory.recalls += 1;
        let is_changing = directory.recalls >= MAX_RECALLS && directory.stage == Stage::Wanted;
        if is_changing {
            directory.stage = Stage::Unwanted;
            self.misses
                .insert(covered.directory, Misses { count: 0, paused_until: now + PAUSE_AFTER_RECALLS });
        }
        is_changing
    }

    /// Makes the directories unwanted through which none of these inodes is covered.
    pub fn want_only(&mut self, used: &[InodeId]) {
        let through = used.iter().filter_map(|inode| Some(self.covered.get(inode)?.directory));
        let wanted = HashSet::from_iter(through.chain(used.iter().copied()));
        let unused =
            self.directories.iter_mut().filter(|(id, it)| it.stage == Stage::Wanted && !wanted.contains(id));
        unused.for_each(|(_, directory)| directory.stage = Stage::Unwanted);
    }

    pub fn unwanted(&self) -> impl Iterator<Item = InodeId> {
        self.directories.iter().filter(|(_, it)| it.stage == Stage::Unwanted).map(|(&id, _)| id)
    }

    /// Stops using an unwanted directory. Returns its latest serial, and the inodes that no other directory covers. The
    /// caller must [end the return](Self::end_return).
    pub fn begin_return(&mut self, id: InodeId) -> Option<(Serial, Vec<InodeId>)> {
        let is_due = |it: &&mut Directory| it.stage == Stage::Unwanted && !self.fetches.contains_key(&id);
        let directory = self.directories.get_mut(&id).filter(is_due)?;
        (directory.stage, directory.is_recalled) = (Stage::Returning, true);
        let mut inodes = Vec::from_iter(directory.entries_from(0).map(|entry| entry.link.inode));
        inodes.retain(|inode| self.covered.get(inode).is_none_or(|it| it.directory == id));
        inodes.iter().for_each(|inode| _ = self.covered.remove(inode));
        Some((directory.last_page().serial, inodes))
    }

    pub fn end_return(&mut self, id: InodeId, is_returned: bool) {
        if is_returned {
            self.bytes -= self.directories.remove(&id).map_or(0, |directory| directory.bytes);
        } else if let Some(directory) = self.directories.get_mut(&id) {
            directory.stage = Stage::Unwanted;
        }
    }

    /// For a simulator: every entry, with its directory.
    pub fn names(&self) -> impl Iterator<Item = (InodeId, &[u8])> {
        self.directories
            .iter()
            .flat_map(|(&id, it)| it.entries_from(0).map(move |entry| (id, entry.link.name)))
    }
}
