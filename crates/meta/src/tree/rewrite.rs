//! Writes out a whole tree as changes, a few at a time, while it goes on changing.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use catena_types::{ChunkId, ClientId, FormatLevel, InodeId, Layout};
use catena_wire::meta::Name;
use serde::{Deserialize, Serialize};

use super::snapshots::EntryKey;
use super::{Change, Displaced, Inode, Inodes, LastWrite, Tree};

/// One pass over a tree. Whatever exists for the whole of the pass is written once; the rest is covered by
/// the changes that make or remove it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Rewrite {
    stage: Stage,
    inodes: Cursor<InodeId>,
    entries: Cursor<(InodeId, u64)>,
    xattrs: Cursor<(InodeId, Name)>,
    outcomes: Cursor<(ClientId, u64)>,
    garbage: Cursor<u64>,
}

/// Every segment of the log stores a pass's position. The first two stages are encoded as they were before there were
/// snapshots, and a later stage is stored only if its tables have rows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
enum Stage {
    #[default]
    SmallTables,
    LargeTables,
    Snapshots(Box<SnapshotCursors>),
    Replaced(Cursor<ChunkId>),
    WriteHistories(Cursor<InodeId>),
    Displaced(Cursor<Displaced>),
    LostChunks(Cursor<ChunkId>),
    Omissions(Cursor<u64>),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct SnapshotCursors {
    table: Cursor<u64>,
    members: Cursor<(u64, u64)>,
    versions: Cursor<(InodeId, u64)>,
    entries: Cursor<EntryKey>,
    frozen_below: Cursor<InodeId>,
    origins: Cursor<InodeId>,
    retained: Cursor<InodeId>,
}

impl SnapshotCursors {
    fn step(&mut self, tree: &Tree) -> Option<Change> {
        let snapshots = &tree.snapshots;
        Some(if let Some((id, snapshot)) = self.table.advance(&snapshots.table) {
            Change::Snapshot { id, snapshot: Some(snapshot.clone()) }
        } else if let Some(((id, page), members)) = self.members.advance(&snapshots.members) {
            Change::Members { id, page, members: Some(members.clone()) }
        } else if let Some(((inode, last), version)) = self.versions.advance(&snapshots.versions) {
            Change::Version { inode, last, version: Some(Box::new(version.clone())) }
        } else if let Some(((directory, cookie, last), link)) = self.entries.advance(&snapshots.entries) {
            Change::PreservedEntry { directory, cookie, last, link: Some(link.clone()) }
        } else if let Some((inode, origins)) = self.origins.advance(&tree.frozen.origins) {
            Change::Origins { inode, origins: Some(origins.clone()) }
        } else if let Some((origin, &retained)) = self.retained.advance(&tree.frozen.retained) {
            Change::Retained { origin, retained: Some(retained) }
        } else {
            let (inode, &below) = self.frozen_below.advance(&snapshots.frozen_below)?;
            Change::FrozenBelow { inode, below: Some(below) }
        })
    }
}

impl Rewrite {
    /// The next few changes. Empty once the pass is over.
    pub fn step(&mut self, tree: &Tree) -> Vec<Change> {
        match &mut self.stage {
            Stage::SmallTables => {
                self.stage = Stage::LargeTables;
                small_tables(tree)
            }
            Stage::LargeTables => self.step_in_large_tables(tree),
            Stage::Snapshots(cursors) => cursors.step(tree).map(|change| vec![change]).unwrap_or_else(|| {
                self.stage = Stage::Replaced(Cursor::Start);
                self.step(tree)
            }),
            Stage::Replaced(cursor) => match cursor.advance(&tree.replaced) {
                Some((first, &row)) => vec![Change::Replaced { first, replaced: Some(row) }],
                None => self.begin(Stage::WriteHistories(Cursor::Start), tree),
            },
            Stage::WriteHistories(cursor) => match cursor.advance(&tree.write_histories) {
                Some((inode, row)) => vec![Change::WriteHistory { inode, history: Some(row.clone()) }],
                None => self.begin(Stage::Displaced(Cursor::Start), tree),
            },
            Stage::Displaced(cursor) => match cursor.advance(&tree.displaced) {
                Some((file, &after)) => vec![Change::Displaced { file, after_backups: Some(after) }],
                None => self.begin(Stage::LostChunks(Cursor::Start), tree),
            },
            Stage::LostChunks(cursor) => match cursor.advance(&tree.lost_chunks) {
                Some((chunk, &lost)) => vec![Change::LostChunk { chunk, lost: Some(lost) }],
                None => self.begin(Stage::Omissions(Cursor::Start), tree),
            },
            Stage::Omissions(cursor) => {
                let Some((id, row)) = cursor.advance(&tree.snapshots.omissions) else { return Vec::new() };
                let short = tree.snapshots.short_members.get(&id);
                let short = short.map(|files| Change::ShortMembers { id, files: Some(files.clone()) });
                [Change::Omissions { id, omissions: Some(row.clone()) }].into_iter().chain(short).collect()
            }
        }
    }

    fn begin(&mut self, stage: Stage, tree: &Tree) -> Vec<Change> {
        self.stage = stage;
        self.step(tree)
    }

    fn step_in_large_tables(&mut self, tree: &Tree) -> Vec<Change> {
        if let Some((inode, stored)) = self.inodes.advance(&tree.inodes) {
            let mut changes = vec![Change::Inode { inode, record: Some(stored.record.clone()) }];
            changes.extend(whole_layout(inode, &stored.layout));
            if stored.last_write != LastWrite::default() {
                changes.push(Change::LastWrite { inode, last_write: stored.last_write });
            }
            if let Some(preallocation) = tree.preallocations.get(&inode) {
                changes.push(Change::Preallocation { inode, preallocation: Some(preallocation.clone()) });
            }
            return changes;
        }
        let change = if let Some(((directory, cookie), link)) = self.entries.advance(&tree.entries) {
            Change::Entry { directory, cookie, link: Some(link.clone()) }
        } else if let Some(((inode, name), value)) = self.xattrs.advance(&tree.xattrs) {
            Change::Xattr { inode, name, value: Some(value.clone()) }
        } else if let Some(((client, sequence), &outcome)) = self.outcomes.advance(&tree.outcomes) {
            Change::Outcome { client, sequence, oldest_in_flight: 0, outcome }
        } else if let Some((number, garbage)) = self.garbage.advance(&tree.garbage) {
            Change::Garbage { number, garbage: Some(garbage.clone()) }
        } else {
            // If there are no snapshots, the pass ends here, and this stage is never stored.
            self.stage = Stage::Snapshots(Box::default());
            return self.step(tree);
        };
        vec![change]
    }
}

/// A replayed layout is always a subset of the true one, so an empty layout need not be written.
fn whole_layout(inode: InodeId, layout: &Layout) -> Option<Change> {
    (!layout.is_empty()).then(|| Change::Layout { inode, unbound: 0..u64::MAX, bound: layout.clone() })
}

/// These grow with the number of clients, not of files, or have a fixed limit.
fn small_tables(tree: &Tree) -> Vec<Change> {
    let mut changes = vec![
        Change::NextNumber(tree.next_number),
        Change::Quota(tree.quota),
        Change::SparedBelow(tree.spared_below),
    ];
    changes
        .extend((tree.format_level > FormatLevel::FIRST).then_some(Change::FormatLevel(tree.format_level)));
    changes.extend(tree.bytes_when_limited.map(|bytes| Change::BytesWhenLimited(Some(bytes))));
    changes.extend((tree.backups.below > 0).then_some(Change::Backups(tree.backups)));
    changes.extend(tree.latest_loss.clone().map(Change::LatestLoss));
    changes.extend(tree.writes_recorded_from.map(Change::WritesRecordedFrom));
    for (&chain, doubts) in &tree.doubts.chains {
        changes.push(Change::Doubts { chain, doubts: doubts.clone() });
    }
    for (&client, state) in &tree.sessions {
        changes.push(Change::Session { client, state: Some(state.clone()) });
    }
    for (&client, &address) in &tree.addresses {
        changes.push(Change::Address { client, address });
    }
    for (&client, &seconds) in &tree.silences {
        changes.push(Change::Silence { client, seconds });
    }
    for (&inode, &write_epoch) in &tree.write_epochs {
        changes.push(Change::WriteEpoch { inode, write_epoch: Some(write_epoch) });
    }
    for (&inode, &below) in &tree.overwritable {
        changes.push(Change::Overwritable { inode, below });
    }
    for &(inode, client) in &tree.writers {
        changes.push(Change::Writer { inode, client, present: true });
    }
    for (&(inode, start), &reservation) in &tree.reservations {
        changes.push(Change::Reservation { inode, start, reservation: Some(reservation) });
    }
    for (&(inode, start), &lease) in &tree.range_leases {
        changes.push(Change::RangeLease { inode, start, lease: Some(lease) });
    }
    for (&inode, &from) in &tree.appending {
        changes.push(Change::Appending { inode, from: Some(from) });
    }
    for (&(inode, client), &serial) in &tree.early_appends {
        changes.push(Change::EarlyAppend { inode, client, serial });
    }
    for (&inode, &proposal) in &tree.proposals {
        changes.push(Change::Proposal { inode, proposal: Some(proposal) });
    }
    for (&inode, &end) in &tree.gap_ends {
        changes.push(Change::GapsEnd { inode, end });
    }
    for (&inode, &state) in &tree.sync_states {
        changes.push(Change::SyncState { inode, state });
    }
    for (&(directory, interval_seconds), &schedule) in &tree.snapshots.schedules {
        changes.push(Change::Schedule { directory, interval_seconds, schedule: Some(schedule) });
    }
    changes.extend(tree.mappers.iter().map(|(&(inode, client), &mapper)| Change::Mapper {
        inode,
        client,
        mapper: Some(mapper),
    }));
    for (&inode, &purpose) in &tree.open_at_backup {
        changes.push(Change::OpenAtBackup { inode, purpose: Some(purpose) });
    }
    for (&chain, merge) in &tree.awaited_merges {
        changes.push(Change::AwaitedMerge { chain, merge: Some(merge.clone()) });
    }
    for (&inode, flaw) in &tree.flaws {
        changes.push(Change::Flaw { inode, flaw: Some(flaw.clone()) });
    }
    for (&inode, extent) in &tree.loss_extents {
        changes.push(Change::LossExtent { inode, extent: Some(extent.clone()) });
    }
    for (&inode, &state) in &tree.locked_mappings {
        changes.push(Change::LockedMapping { inode, state: Some(state) });
    }
    for (&inode, locks) in &tree.locks {
        changes.push(Change::Locks { inode, locks: locks.clone() });
    }
    changes
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
enum Cursor<Key> {
    #[default]
    Start,
    /// The table's last key is fixed at the start, so that the pass ends however fast the table grows.
    Within {
        after: Key,
        last: Key,
    },
    End,
}

impl<Key: Ord + Clone> Cursor<Key> {
    fn advance<'a, Value>(&mut self, table: &'a impl Table<Key, Value>) -> Option<(Key, &'a Value)> {
        let (next, last) = match std::mem::replace(self, Self::End) {
            Self::Start => (table.next_after(None)?, table.last_key()?),
            Self::Within { after, last } => (table.next_after(Some(after))?, last),
            Self::End => return None,
        };
        if next.0 > last {
            return None;
        }
        *self = Self::Within { after: next.0.clone(), last };
        Some(next)
    }
}

trait Table<Key, Value> {
    fn next_after(&self, key: Option<Key>) -> Option<(Key, &Value)>;
    fn last_key(&self) -> Option<Key>;
}

impl<Key: Ord + Clone, Value> Table<Key, Value> for BTreeMap<Key, Value> {
    fn next_after(&self, key: Option<Key>) -> Option<(Key, &Value)> {
        self.range((key.map_or(Unbounded, Excluded), Unbounded))
            .next()
            .map(|(key, value)| (key.clone(), value))
    }

    fn last_key(&self) -> Option<Key> {
        self.keys().next_back().cloned()
    }
}

impl Table<InodeId, Inode> for Inodes {
    fn next_after(&self, key: Option<InodeId>) -> Option<(InodeId, &Inode)> {
        self.iter_from(InodeId(key.map_or(Some(0), |inode| inode.0.checked_add(1))?)).next()
    }

    fn last_key(&self) -> Option<InodeId> {
        self.last_number()
    }
}
