//! The durable state of a volume: flat ordered tables, which change only by [`Tree::apply`].
//!
//! A [`Change`] states a value and never a difference, and tolerates the absence of whatever it refers to.
//! So a tree can be rebuilt from any suffix of its history that contains one whole [`Rewrite`], however the
//! rewrite's pages were interleaved with other changes.

mod backups;
mod doubts;
mod frozen;
mod inodes;
mod leftovers;
mod lost_chunks;
mod members;
mod merges;
mod names;
mod paths;
mod queries;
mod records;
mod rewrite;
mod search;
mod snapshots;
mod totals;
mod views;
mod write_history;

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::Range;

use bytes::Bytes;
use catena_types::{ChainId, ChunkId, ClientId, FormatLevel, InodeId, Layout};
use catena_wire::meta::{Lock, LostChunk, Name, Proposal, Quota, Serial, VolumeId};
pub use doubts::{Cause, ChainDoubts, Doubt, Doubts};
use frozen::FrozenChunks;
pub use inodes::Inodes;
pub use members::{MemberPage, MemberSet};
pub use merges::AwaitedMerge;
use names::Names;
pub use names::digest;
pub use paths::Contents;
pub use queries::for_message;
pub use records::*;
pub use rewrite::Rewrite;
pub use snapshots::Snapshots;
pub use totals::Totals;
pub use views::Listed;
pub use write_history::{LastWrite, WriteHistory, WritePattern};

use crate::work::count_step;

/// The bounds of a range over all clients.
pub const FIRST_CLIENT: ClientId = ClientId(0);
pub const LAST_CLIENT: ClientId = ClientId(u64::MAX);

/// The end and the holder of each range, by file and start. A file's ranges never overlap each other.
pub type HeldRanges = BTreeMap<(InodeId, u64), (u64, ClientId)>;

/// Where each file's last gap ends, for the files that have one.
pub type GapEnds = BTreeMap<InodeId, u64>;

/// The files whose [`SyncState`] is not the default.
pub type SyncStates = BTreeMap<InodeId, SyncState>;

/// A file, a directory or another kind of inode. Only files have chunks in their layout.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Inode {
    pub record: Record,
    pub layout: Layout,
    pub last_write: LastWrite,
}

/// Everything that a volume stores, and the indexes and sums that are derived from it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tree {
    /// Inodes, cookies and garbage take their numbers from here.
    pub next_number: u64,
    pub inodes: Inodes,
    /// By directory and cookie.
    pub entries: BTreeMap<(InodeId, u64), Link>,
    pub xattrs: BTreeMap<(InodeId, Name), Bytes>,
    pub write_epochs: BTreeMap<InodeId, WriteEpoch>,
    /// Only for files that have a write epoch.
    pub overwritable: BTreeMap<InodeId, u64>,
    pub writers: BTreeSet<(InodeId, ClientId)>,
    /// In bytes.
    pub reservations: HeldRanges,
    /// In chunk indexes.
    pub range_leases: HeldRanges,
    pub appending: BTreeMap<InodeId, Serial>,
    pub early_appends: BTreeMap<(InodeId, ClientId), Serial>,
    pub proposals: BTreeMap<InodeId, Proposal>,
    pub gap_ends: GapEnds,
    pub sync_states: SyncStates,
    pub flaws: BTreeMap<InodeId, Flaw>,
    pub loss_extents: BTreeMap<InodeId, LossExtent>,
    pub mappers: BTreeMap<(InodeId, ClientId), Mapper>,
    pub preallocations: BTreeMap<InodeId, Preallocation>,
    pub locks: BTreeMap<InodeId, Vec<HeldLock>>,
    pub locked_mappings: BTreeMap<InodeId, MappingState>,
    pub sessions: BTreeMap<ClientId, SessionState>,
    pub addresses: BTreeMap<ClientId, IpAddr>,
    /// In seconds, for the live sessions that have been silent for some time.
    pub silences: BTreeMap<ClientId, u32>,
    pub outcomes: BTreeMap<(ClientId, u64), Outcome>,
    pub garbage: BTreeMap<u64, Garbage>,
    pub snapshots: Snapshots,
    pub frozen: FrozenChunks,
    pub backups: Backups,
    /// The files that were open for writing when the latest backup reached the log's end, and the root unless some may be missing. Empty once that is complete.
    pub open_at_backup: BTreeMap<InodeId, Purpose>,
    pub awaited_merges: BTreeMap<ChainId, AwaitedMerge>,
    /// By their first chunk. No two rows overlap.
    pub replaced: BTreeMap<ChunkId, Replaced>,
    /// With how many backups had been completed by then.
    pub displaced: BTreeMap<Displaced, u64>,
    /// The keys of `displaced`, as directory, name and origin. Derived.
    displaced_by_name: BTreeSet<(InodeId, Name, InodeId)>,
    /// The first of each run of chunks that a restore or a check found lost, for as long as a file has it.
    pub lost_chunks: BTreeMap<ChunkId, LostChunk>,
    /// `None` if no leader has dated a loss since the last restore.
    pub latest_loss: Option<LatestLoss>,
    /// The revision from which on the end of each write epoch has been recorded.
    pub writes_recorded_from: Option<u64>,
    /// By the inode that created the chunks. Few inodes have one.
    pub write_histories: BTreeMap<InodeId, WriteHistory>,
    pub doubts: Doubts,
    pub quota: Quota,
    /// What the volume held once its quota of bytes had been set or lowered, and earlier writes had been committed.
    pub bytes_when_limited: Option<u64>,
    /// Until a restore is finished, the sweep deletes no chunk of an inode with a lower number, and nothing deletes a
    /// chunk of an earlier era.
    pub spared_below: u64,
    /// Says which features the volume may use, and so which changes its log may hold.
    pub format_level: FormatLevel,
    pub totals: Totals,
    /// The inodes that have no links. Derived, so that a new leader need not look at the others.
    pub orphans: BTreeSet<InodeId>,
    /// The entries that lead to other volumes. Derived too.
    pub grafts: BTreeSet<(InodeId, u64)>,
    names: Names,
}

impl Tree {
    pub fn apply(&mut self, change: Change) {
        match change {
            Change::NextNumber(number) => self.next_number = number,
            Change::Inode { inode, record } => self.set_inode(inode, record),
            Change::Layout { inode, unbound, bound } => {
                if let Some(inode) = self.inodes.get_mut(&inode) {
                    self.totals -= Totals::of_inode(inode);
                    inode.layout.unbind(unbound);
                    inode.layout.overlay(&bound);
                    self.totals += Totals::of_inode(inode);
                }
            }
            Change::Entry { directory, cookie, link } => self.set_entry(directory, cookie, link),
            Change::Xattr { inode, name, value } => {
                let weigh = |(_, name): &(InodeId, Name), value: &Bytes| Totals::of_xattr(name, value);
                set_counted(&mut self.xattrs, (inode, name), value, &mut self.totals, weigh);
            }
            Change::WriteEpoch { inode, write_epoch } => {
                if write_epoch.is_none() {
                    self.overwritable.remove(&inode);
                }
                set(&mut self.write_epochs, inode, write_epoch);
            }
            Change::Overwritable { inode, below } => _ = self.overwritable.insert(inode, below),
            Change::Writer { inode, client, present } => include(&mut self.writers, (inode, client), present),
            Change::Reservation { inode, start, reservation } => {
                set(&mut self.reservations, (inode, start), reservation);
            }
            Change::RangeLease { inode, start, lease } => set(&mut self.range_leases, (inode, start), lease),
            Change::Appending { inode, from } => {
                let is_past = |_: &_, serial: &mut Serial| from.is_none_or(|from| *serial < from);
                self.early_appends
                    .extract_if((inode, FIRST_CLIENT)..=(inode, LAST_CLIENT), is_past)
                    .for_each(drop);
                set(&mut self.appending, inode, from);
            }
            Change::EarlyAppend { inode, client, serial } => {
                _ = self.early_appends.insert((inode, client), serial)
            }
            Change::Locks { inode, locks } => {
                set(&mut self.locks, inode, (!locks.is_empty()).then_some(locks))
            }
            Change::LocksOfClient { inode, client, locks } => {
                let mut all = self.locks.remove(&inode).unwrap_or_default();
                replace_locks_of(client, locks, &mut all);
                set(&mut self.locks, inode, (!all.is_empty()).then_some(all))
            }
            Change::Mapper { inode, client, mapper: Some(it) } => {
                _ = self.mappers.insert((inode, client), it)
            }
            Change::Mapper { inode, client, mapper: None } => _ = self.mappers.remove(&(inode, client)),
            Change::Flaw { inode, flaw } => set(&mut self.flaws, inode, flaw),
            Change::LossExtent { inode, extent } => set(&mut self.loss_extents, inode, extent),
            Change::LockedMapping { inode, state } => set(&mut self.locked_mappings, inode, state),
            Change::Session { client, state } => {
                if state.is_none() {
                    self.forget_outcomes(client, u64::MAX);
                    self.addresses.remove(&client);
                }
                if matches!(state, None | Some(SessionState::Expired { .. })) {
                    self.silences.remove(&client);
                }
                set(&mut self.sessions, client, state);
            }
            Change::Address { client, address } => _ = self.addresses.insert(client, address),
            Change::Silence { client, seconds } => {
                set(&mut self.silences, client, (seconds > 0).then_some(seconds))
            }
            Change::Outcome { client, sequence, oldest_in_flight, outcome } => {
                self.forget_outcomes(client, oldest_in_flight);
                self.outcomes.insert((client, sequence), outcome);
            }
            Change::Garbage { number, garbage } => {
                set_counted(&mut self.garbage, number, garbage, &mut self.totals, |_, it| {
                    Totals::of_garbage(it)
                });
            }
            Change::Proposal { inode, proposal } => set(&mut self.proposals, inode, proposal),
            Change::Quota(quota) => self.quota = quota,
            Change::BytesWhenLimited(bytes) => self.bytes_when_limited = bytes,
            Change::Preallocation { inode, preallocation } => {
                set_counted(&mut self.preallocations, inode, preallocation, &mut self.totals, |_, it| {
                    Totals::of_preallocation(it)
                });
            }
            Change::SparedBelow(number) => self.spared_below = number,
            Change::FormatLevel(level) => self.format_level = level,
            Change::GapsEnd { inode, end } => set(&mut self.gap_ends, inode, (end > 0).then_some(end)),
            Change::SyncState { inode, state } => {
                set(&mut self.sync_states, inode, (state != SyncState::default()).then_some(state))
            }
            Change::Snapshot { id, snapshot } => self.set_snapshot(id, snapshot),
            Change::Schedule { directory, interval_seconds, schedule } => {
                set(&mut self.snapshots.schedules, (directory, interval_seconds), schedule);
            }
            Change::Omissions { id, omissions } => {
                set_counted(&mut self.snapshots.omissions, id, omissions, &mut self.totals, |_, it| {
                    Totals::of_omissions(it)
                });
            }
            Change::ShortMembers { id, files } => set(&mut self.snapshots.short_members, id, files),
            Change::Members { id, page, members } => self.set_members((id, page), members),
            Change::Version { inode, last, version } => {
                let (versions, version) = (&mut self.snapshots.versions, version.map(|version| *version));
                set_counted(versions, (inode, last), version, &mut self.totals, |_, it| {
                    Totals::of_version(it)
                });
            }
            Change::PreservedEntry { directory, cookie, last, link } => {
                self.set_preserved_entry((directory, cookie, last), link);
            }
            Change::WritesRecordedFrom(revision) => self.writes_recorded_from = Some(revision),
            Change::LastWrite { inode, last_write } => {
                self.inodes.get_mut(&inode).into_iter().for_each(|file| file.last_write = last_write);
            }
            Change::WriteHistory { inode, history } => {
                set_counted(&mut self.write_histories, inode, history, &mut self.totals, |_, it| {
                    Totals::of_write_history(it)
                });
            }
            Change::Doubts { chain, doubts } => self.doubts.set(chain, doubts),
            Change::OpenAtBackup { inode, purpose } => set(&mut self.open_at_backup, inode, purpose),
            Change::AwaitedMerge { chain, merge } => set(&mut self.awaited_merges, chain, merge),
            Change::LatestLoss(loss) => self.latest_loss = Some(loss),
            Change::Backups(backups) => self.set_backups(backups),
            Change::Replaced { first, replaced } => self.set_replaced(first, replaced),
            Change::Displaced { file, after_backups } => self.set_displaced(file, after_backups),
            Change::LostChunk { chunk, lost } => self.set_lost_chunk(chunk, lost),
            Change::Origins { inode, origins } => self.set_origins(inode, origins),
            Change::Retained { origin, retained } => self.set_retained(origin, retained),
            Change::FrozenBelow { inode, below } => {
                set_counted(&mut self.snapshots.frozen_below, inode, below, &mut self.totals, |_, _| {
                    Totals::of_frozen_bound()
                });
            }
        }
    }

    /// The changes that publish a file's proposal, if it has one.
    pub fn acceptance(&self, inode: InodeId) -> Option<[Change; 2]> {
        let (proposal, record) = (self.proposals.get(&inode)?, self.inodes.get(&inode)?.record.clone());
        let &Proposal { size, modified, .. } = proposal;
        let record = Some(Record { size, modified, changed: record.changed.max(modified), ..record });
        Some([
            Change::Layout { inode, unbound: 0..0, bound: proposal.layout() },
            Change::Inode { inode, record },
        ])
    }

    /// An entry and its cookie.
    pub fn find(&self, directory: InodeId, name: &[u8]) -> Option<(u64, &Link)> {
        let cookies = self.names.cookies(digest(directory, name));
        let mut entries =
            cookies.filter_map(|cookie| Some((cookie, self.entries.get(&(directory, cookie))?)));
        entries.find(|(_, link)| *link.name == *name)
    }

    /// From the volume's root.
    pub fn path(&self, directory: InodeId, name: &[u8]) -> Name {
        self.path_within(paths::MAX_PATH_BYTES, directory, name)
    }

    pub fn entries_from(
        &self,
        directory: InodeId,
        cookie: u64,
    ) -> impl DoubleEndedIterator<Item = (u64, &Link)> {
        self.entries.range((directory, cookie)..=(directory, u64::MAX)).map(|(key, link)| (key.1, link))
    }

    pub fn xattrs_of(&self, inode: InodeId) -> impl Iterator<Item = (&Name, &Bytes)> {
        let from_first = self.xattrs.range((inode, Name::new())..);
        from_first.take_while(move |(key, _)| key.0 == inode).map(|(key, value)| (&key.1, value))
    }

    pub fn writers_of(&self, inode: InodeId) -> impl Iterator<Item = ClientId> {
        self.writers
            .range((inode, FIRST_CLIENT)..=(inode, LAST_CLIENT))
            .inspect(|_| count_step())
            .map(|(_, client)| *client)
    }

    /// The reservations that share a byte with `bytes`, last first.
    pub fn reservations_in(
        &self,
        inode: InodeId,
        bytes: Range<u64>,
    ) -> impl Iterator<Item = (Range<u64>, ClientId)> {
        overlapping(&self.reservations, inode, bytes)
    }

    /// The range leases that share a chunk with `indexes`, last first.
    pub fn range_leases_in(
        &self,
        inode: InodeId,
        indexes: Range<u64>,
    ) -> impl Iterator<Item = (Range<u64>, ClientId)> {
        overlapping(&self.range_leases, inode, indexes)
    }

    fn set_inode(&mut self, inode: InodeId, record: Option<Record>) {
        include(&mut self.orphans, inode, record.as_ref().is_some_and(|record| record.links == 0));
        match (self.inodes.get_mut(&inode), record) {
            (Some(present), Some(record)) => {
                self.totals -= Totals::of_inode(present);
                present.record = record;
                self.totals += Totals::of_inode(present);
            }
            (None, Some(record)) => {
                let new = Inode { record, layout: Layout::default(), last_write: LastWrite::default() };
                self.totals += Totals::of_inode(&new);
                self.inodes.insert(inode, new);
            }
            (_, None) => {
                self.totals -= self.inodes.remove(&inode).as_ref().map(Totals::of_inode).unwrap_or_default()
            }
        }
    }

    fn set_entry(&mut self, directory: InodeId, cookie: u64, link: Option<Link>) {
        let is_graft = link.as_ref().is_some_and(|link| VolumeId::of(link.inode) != VolumeId::of(directory));
        include(&mut self.grafts, (directory, cookie), is_graft);
        let added = link.as_ref().map(|link| (digest(directory, &link.name), Totals::of_entry(link)));
        let old = match link {
            Some(link) => self.entries.insert((directory, cookie), link),
            None => self.entries.remove(&(directory, cookie)),
        };
        if let Some(old) = old {
            self.names.remove(digest(directory, &old.name), cookie);
            self.totals -= Totals::of_entry(&old);
        }
        if let Some((digest, totals)) = added {
            self.names.insert(digest, cookie);
            self.totals += totals;
        }
    }

    fn forget_outcomes(&mut self, client: ClientId, below: u64) {
        self.outcomes.extract_if((client, 0)..(client, below), |_, _| true).for_each(drop);
    }
}

/// Those of the client's locks that come before its first change keep their places among `all`, which are in the order of their grants.
pub fn replace_locks_of(client: ClientId, locks: Vec<Lock>, all: &mut Vec<HeldLock>) {
    let (mut locks, mut has_differed) = (locks.into_iter().peekable(), false);
    all.retain(|held| {
        if held.client == client {
            has_differed = has_differed || locks.next_if_eq(&held.lock).is_none();
        }
        held.client != client || !has_differed
    });
    all.extend(locks.map(|lock| HeldLock { client, lock }));
}

fn overlapping(
    table: &HeldRanges,
    inode: InodeId,
    range: Range<u64>,
) -> impl Iterator<Item = (Range<u64>, ClientId)> {
    let before_end = table.range((inode, 0)..(inode, range.end)).rev();
    before_end
        .inspect(|_| count_step())
        .map(|(&(_, start), &(end, client))| (start..end, client))
        .take_while(move |(held, _)| held.end > range.start && !range.is_empty())
}

fn set<Key: Ord, Value>(table: &mut BTreeMap<Key, Value>, key: Key, value: Option<Value>) {
    match value {
        Some(value) => table.insert(key, value),
        None => table.remove(&key),
    };
}

fn set_counted<Key: Ord, Value>(
    table: &mut BTreeMap<Key, Value>,
    key: Key,
    value: Option<Value>,
    totals: &mut Totals,
    weigh: impl Fn(&Key, &Value) -> Totals,
) {
    if let Some(old) = table.remove(&key) {
        *totals -= weigh(&key, &old);
    }
    if let Some(value) = value {
        *totals += weigh(&key, &value);
        table.insert(key, value);
    }
}

pub fn include<Key: Ord>(set: &mut BTreeSet<Key>, key: Key, present: bool) {
    if present {
        set.insert(key);
    } else {
        set.remove(&key);
    }
}
