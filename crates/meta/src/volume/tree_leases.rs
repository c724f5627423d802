//! Lets clients use directories that nobody is changing, and all that is in them, with no hold for any file.
//!
//! A client that fetches a [page](TreePage) becomes a *reader* of its directory. The inodes that the directory's pages
//! describe are *covered*: each reader has a names lease and `Cached` on each of them. So the leader keeps a row for each
//! reader and one for each inode, and not one for each pair.
//!
//! Before anything needs such a lease back, the inode is *uncovered*: every reader gets an ordinary hold on it. Recalls,
//! followers and unlinked files then work as they do for any other holder.
//!
//! Invariants:
//! - A covered inode does not change, nor do the entries of a covered directory.
//! - The holds of an uncovered inode have a new serial, so no release that was sent earlier ends them.
//! - Readers are told at once of an uncovered directory. A poll renews their leases on directories only if it leaves no
//!   notice behind, so a dead reader holds up a create for a second at most.
//!
//! Nothing here is stored or claimed. A client that joins drops its pages, and claims the files that it has open.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catena_types::sabotage::Bug;
use catena_types::{ClientId, Feature, InodeId, Moment};
use catena_wire::meta::{InodeInfo, Kind, LeaseMode, MOUNT_BIT, Serial, TreeEntry, TreePage};

use super::Volume;
use super::access::is_guest;
use super::journal::Gate;
use super::leases::{DIRECTORY_LEASE_WAIT, Names, Right};
use super::listings::KeptPages;

/// An inode is covered only once it has not changed for this long, and a directory gets no pages for this long after it
/// has had an inode uncovered.
pub const QUIET_TIME: Duration = Duration::from_secs(2);
/// The most readers and covered inodes in all. Each takes about 50 bytes.
const MAX_ROWS: usize = 32 << 20;
const MAX_DROPPED_PER_TICK: usize = 8192;

/// The readers and the covered inodes of a volume.
#[derive(Debug, Default)]
pub struct TreeLeases {
    directories: BTreeMap<InodeId, Directory>,
    /// Each covered inode with its directory. A file with several links may have several.
    covered: BTreeSet<(InodeId, InodeId)>,
    /// Each reader with its directory.
    read: BTreeSet<(ClientId, InodeId)>,
    /// The directories that have lost their last reader.
    unread: BTreeSet<InodeId>,
    pages: KeptPages,
}

#[derive(Debug, Default)]
struct Directory {
    readers: BTreeMap<ClientId, Reader>,
    covered: BTreeSet<InodeId>,
    busy_until: Moment,
}

#[derive(Clone, Copy, Debug)]
enum Reader {
    /// With the serial of its latest page.
    Granted(Serial),
    /// A successor that has yet to claim its open files. As with [holds](super::stores), it keeps writers out only if its
    /// predecessor had not itself inherited the lease.
    Inherited { keeps_writers_out: bool },
}

/// The second halves of the rows that begin with `first`.
fn paired_with<T: Ord + Copy>(rows: &BTreeSet<(T, InodeId)>, first: T) -> impl Iterator<Item = InodeId> {
    rows.range((first, InodeId(0))..=(first, InodeId(u64::MAX))).map(|&(_, directory)| directory)
}

impl TreeLeases {
    pub fn is_covered(&self, inode: InodeId) -> bool {
        paired_with(&self.covered, inode).next().is_some()
    }

    pub fn covers(&self, inode: InodeId, client: ClientId) -> bool {
        paired_with(&self.covered, inode).any(|directory| self.read.contains(&(client, directory)))
    }

    fn add_reader(&mut self, directory: InodeId, client: ClientId, reader: Reader) {
        self.directories.entry(directory).or_default().readers.insert(client, reader);
        self.read.insert((client, directory));
        self.unread.remove(&directory);
    }

    fn remove_reader(&mut self, directory: InodeId, client: ClientId) -> Option<Reader> {
        let readers = &mut self.directories.get_mut(&directory)?.readers;
        let reader = readers.remove(&client)?;
        self.read.remove(&(client, directory));
        self.unread.extend(readers.is_empty().then_some(directory));
        Some(reader)
    }

    /// Answers `ReturnPages`.
    pub fn take_back(&mut self, directory: InodeId, client: ClientId, serial: Serial) {
        let reader = self.directories.get(&directory).and_then(|it| it.readers.get(&client));
        if matches!(reader, Some(&Reader::Granted(granted)) if granted <= serial) {
            self.remove_reader(directory, client);
        }
    }

    /// For a session that has made its claims, has expired or has ended.
    pub fn end(&mut self, client: ClientId) {
        for directory in Vec::from_iter(paired_with(&self.read, client)) {
            self.remove_reader(directory, client);
        }
    }

    pub fn hand_over(&mut self, predecessor: ClientId, successor: ClientId) {
        for directory in Vec::from_iter(paired_with(&self.read, predecessor)) {
            let keeps_writers_out =
                matches!(self.remove_reader(directory, predecessor), Some(Reader::Granted(_)))
                    && predecessor.0 & MOUNT_BIT != 0
                    && !is_guest(predecessor);
            if !Bug::SuccessorLacksTreeLease.is_on() {
                self.add_reader(directory, successor, Reader::Inherited { keeps_writers_out });
            }
        }
    }

    /// Forgets some of what nobody reads.
    pub fn tick(&mut self) {
        for _ in 0..MAX_DROPPED_PER_TICK {
            let Some(&directory) = self.unread.first() else { return };
            self.pages.drop_all_of(directory);
            match self.directories.get_mut(&directory).and_then(|it| it.covered.pop_first()) {
                Some(inode) => _ = self.covered.remove(&(inode, directory)),
                None => _ = (self.directories.remove(&directory), self.unread.remove(&directory)),
            }
        }
    }

    fn cover(&mut self, inode: InodeId, directory: InodeId) {
        self.covered.insert((inode, directory));
        self.directories.entry(directory).or_default().covered.insert(inode);
    }

    /// Returns the readers for which the inode was covered.
    fn uncover(&mut self, inode: InodeId, now: Moment) -> Vec<(ClientId, Reader)> {
        let mut readers = Vec::new();
        for id in Vec::from_iter(paired_with(&self.covered, inode)) {
            self.covered.remove(&(inode, id));
            if !Bug::OutdatedPageSent.is_on() {
                self.pages.drop_all_of(id);
            }
            let directory = self.directories.entry(id).or_default();
            directory.covered.remove(&inode);
            directory.busy_until = now + QUIET_TIME;
            readers.extend(directory.readers.iter().map(|(&client, &reader)| (client, reader)));
        }
        readers
    }
}

impl Volume {
    /// Answers `LeasePage`. All that the page says is durable.
    pub(super) fn lease_page(&mut self, client: ClientId, directory: InodeId, from: u64) -> Option<TreePage> {
        let leases = &self.tree_leases;
        if !self.tree.format_level.allows(Feature::TreeLeases)
            || !self.tree.is_directory(directory)
            || leases.covered.len() + leases.read.len() >= MAX_ROWS
            || leases.directories.get(&directory).is_some_and(|it| self.now.moment < it.busy_until)
        {
            return None;
        }
        let page = leases.pages.get((directory, from)).or_else(|| self.encode_page(directory, from))?;
        let serial = self.next_serial();
        self.tree_leases.add_reader(directory, client, Reader::Granted(serial));
        Some(TreePage { serial, ..page })
    }

    fn encode_page(&mut self, directory: InodeId, from: u64) -> Option<TreePage> {
        let (itself, parent) = (self.describe_if_quiet(directory)?, self.tree.parent(directory).ok()?);
        let (mut entries, mut covered, mut next) = (Vec::new(), vec![directory], None);
        if from == 0 {
            TreeEntry::append(&mut entries, (0, b"."), (directory, Kind::Directory), Some(&itself));
        }
        for entry in self.tree.listed_from(directory, from) {
            if entries.len() >= self.settings.page_bytes {
                next = Some(entry.cookie);
                break;
            }
            let info = self.describe_if_quiet(entry.inode);
            covered.extend(info.as_ref().map(|info| info.inode));
            TreeEntry::append(
                &mut entries,
                (entry.cookie, entry.name),
                (entry.inode, entry.kind),
                info.as_ref(),
            );
        }
        covered.into_iter().for_each(|inode| self.tree_leases.cover(inode, directory));
        let (newest_cookie, entries) =
            (self.tree.newest_cookie(directory), entries.into_boxed_slice().into());
        let page = TreePage { serial: Serial::default(), parent, newest_cookie, entries, next };
        self.tree_leases.pages.keep((directory, from), page.clone());
        Some(page)
    }

    /// `None` unless any client could be given a names lease and `Cached`, and is likely to keep them.
    fn describe_if_quiet(&self, inode: InodeId) -> Option<InodeInfo> {
        let (record, nobody) = (&self.tree.inodes.get(&inode)?.record, ClientId::default());
        let is_quiet = record.links > 0
            && self.now.wall.seconds.abs_diff(record.changed.seconds) > QUIET_TIME.as_secs()
            && self.journal.gate_of_inode(inode) == Gate::default()
            && self.waiters.on(inode).is_none()
            && self.leases.holders_of(inode, Right::Writer).next().is_none()
            && self.sync_state(inode).dropped.is_none()
            && self.contention.may_grant_names(inode, self.now.moment)
            && self.free_mode(nobody, inode, true).is_some();
        let describe = || self.describe(nobody, inode, Serial::default(), true, Some(LeaseMode::Cached));
        (is_quiet || Bug::BusyFileCovered.is_on()).then(|| InodeInfo { is_covered: true, ..describe() })
    }

    /// Turns the tree leases on an inode into holds.
    pub(super) fn uncover(&mut self, inode: InodeId) {
        if self.tree_leases.is_covered(inode) {
            self.uncover_and_recall(inode, self.tree.is_directory(inode).then_some(Right::Cached));
        }
    }

    /// As [`Self::uncover`]. It may also recall the readers' names or `Cached`, without waiting.
    pub(super) fn uncover_and_recall(&mut self, inode: InodeId, recalled: Option<Right>) {
        let (now, is_file) = (self.now.moment, self.tree.file(inode).is_ok());
        for (client, reader) in self.tree_leases.uncover(inode, now) {
            let serial = self.next_serial();
            self.edit_hold(inode, client, |hold| match reader {
                Reader::Granted(_) => {
                    hold.names = Names { held: true, granted: serial, recalled: false };
                    (hold.mode, hold.mode_granted, hold.mode_recalled) = (LeaseMode::Cached, serial, false);
                    (hold.described, hold.until) = (serial, now + DIRECTORY_LEASE_WAIT);
                }
                Reader::Inherited { keeps_writers_out: true } if is_file => hold.mode = LeaseMode::Cached,
                Reader::Inherited { .. } => {}
            });
            if let (Some(right), Reader::Granted(_)) = (recalled, reader) {
                self.send_recall(inode, client, right == Right::Names, right == Right::Cached);
            }
        }
    }

    /// For a simulator: whether this leader acts as if the client had a hold on the inode, and perhaps a names lease.
    pub fn respects_hold(&self, inode: InodeId, client: ClientId, with_names: bool) -> bool {
        self.leases.get(inode, client).is_some_and(|hold| hold.names.held || !with_names)
            || self.tree_leases.covers(inode, client)
            || self.sessions.is_unreclaimed(client)
    }
}
