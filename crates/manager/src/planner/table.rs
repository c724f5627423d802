//! The committed chains, indexed by number and by the revision of their last change.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Index, IndexMut};

use catena_types::{ChainId, Moment, TargetId};

use super::record::{ChainRecord, Membership};

#[derive(Clone, Debug, Default)]
pub(super) struct Table {
    entries: Vec<Entry>,
    by_revision: BTreeMap<u64, ChainId>,
    /// Each entry's revision again, small enough for the processor's cache. A heartbeat reads hundreds.
    revisions: Vec<u64>,
    pub abandoned: BTreeSet<ChainId>,
    /// The chains of which each incarnation of each drive is a member, if any.
    pub by_member: BTreeMap<(TargetId, u32), BTreeSet<ChainId>>,
    /// See [`ChainRecord::is_settled`].
    pub unsettled: BTreeSet<ChainId>,
    /// See [`ChainRecord::waits_for_room`].
    pub waiting_for_room: BTreeSet<ChainId>,
}

#[derive(Clone, Debug)]
pub(super) struct Entry {
    pub record: ChainRecord,
    /// Since when, in this term, the chain has been short of copies.
    pub short_since: Option<Moment>,
    /// Since when, in this term, the chain has had unreconciled replicas.
    pub reconciling_since: Option<Moment>,
    /// The joiners that have given up lately, and when each may try again.
    pub barred: BTreeMap<TargetId, Moment>,
    /// When the last promise at this version or an earlier one ends, if an order has had to find that out.
    pub promises_end: Option<Moment>,
}

impl Table {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn revision(&self) -> u64 {
        self.by_revision.last_key_value().map_or(0, |(&revision, _)| revision)
    }

    pub fn get(&self, id: ChainId) -> Option<&Entry> {
        self.entries.get(id.0 as usize)
    }

    pub fn records(&self) -> impl Iterator<Item = &ChainRecord> {
        self.entries.iter().map(|entry| &entry.record)
    }

    pub fn unsettled_records(&self) -> impl Iterator<Item = &ChainRecord> {
        self.unsettled.iter().map(|&id| &self[id].record)
    }

    pub fn has_changed_since(&self, id: ChainId, revision: u64) -> bool {
        self.revisions[id.0 as usize] > revision
    }

    /// Oldest change first.
    pub fn changed_since(&self, revision: u64) -> impl Iterator<Item = &ChainRecord> {
        self.by_revision.range(after(revision)).map(|(_, &id)| &self[id].record)
    }

    pub fn apply(&mut self, record: ChainRecord, copies: u8, now: Moment) {
        let is_short = record.members.len() < usize::from(copies);
        let is_reconciling = !record.unreconciled.is_empty();
        self.by_revision.insert(record.revision, record.id);
        self.revisions.resize(self.len().max(record.id.0 as usize + 1), 0);
        self.revisions[record.id.0 as usize] = record.revision;
        self.abandoned.extend(record.abandoned.then_some(record.id));
        self.index_members(&record);
        self.unsettled.remove(&record.id);
        self.unsettled.extend((!record.is_settled(copies)).then_some(record.id));
        self.waiting_for_room.remove(&record.id);
        self.waiting_for_room.extend(record.waits_for_room().then_some(record.id));
        if let Some(entry) = self.entries.get_mut(record.id.0 as usize) {
            assert!(record.version > entry.record.version, "versions rise: {record:?}");
            self.by_revision.remove(&entry.record.revision);
            entry.short_since = is_short.then(|| entry.short_since.unwrap_or(now));
            entry.reconciling_since = is_reconciling.then(|| entry.reconciling_since.unwrap_or(now));
            entry.promises_end = None;
            entry.record = record;
        } else {
            assert_eq!(record.id.0 as usize, self.entries.len(), "chains are numbered without gaps");
            let (short_since, reconciling_since) = (is_short.then_some(now), is_reconciling.then_some(now));
            let (barred, promises_end) = Default::default();
            self.entries.push(Entry { record, short_since, reconciling_since, barred, promises_end });
        }
    }

    fn index_members(&mut self, next: &ChainRecord) {
        let key = |member: &Membership| (member.target, member.drive_incarnation);
        for key in self.entries.get(next.id.0 as usize).iter().flat_map(|it| &it.record.members).map(key) {
            if self.by_member.get_mut(&key).is_some_and(|ids| ids.remove(&next.id) && ids.is_empty()) {
                self.by_member.remove(&key);
            }
        }
        next.members
            .iter()
            .for_each(|member| _ = self.by_member.entry(key(member)).or_default().insert(next.id));
    }
}

fn after(revision: u64) -> (Bound<u64>, Bound<u64>) {
    (Bound::Excluded(revision), Bound::Unbounded)
}

impl Index<ChainId> for Table {
    type Output = Entry;

    fn index(&self, id: ChainId) -> &Entry {
        &self.entries[id.0 as usize]
    }
}

impl IndexMut<ChainId> for Table {
    fn index_mut(&mut self, id: ChainId) -> &mut Entry {
        &mut self.entries[id.0 as usize]
    }
}
