//! What the drive holds in memory about its chunks. No I/O.
//!
//! Invariants:
//! - A chunk has a slot while it is claimed, has a staged version, or has a change that the index lacks.
//!   For any other chunk the index is right.
//! - A claimed chunk is changed only by the claim's holder, and shows its old entry until the change is
//!   durable.
//! - Space that a change gave up is freed only once that change is durable and no pin names the space.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use catena_types::{ChainId, ChunkId, ChunkState};

use crate::disk::runs::{Run, subtract};
use crate::index::chain_range;
use crate::record::{Change, Entry, Inventory, Key, Record};

/// Numbers changes in the log's order, from one, within one run of the process.
pub type Ticket = u64;

#[derive(Default)]
pub struct CatalogEntry {
    pub entry: Entry,
    pub is_locked: bool,
    changed: Ticket,
}

impl CatalogEntry {
    fn is_needed(&self, filed: Ticket) -> bool {
        self.is_locked || self.entry.staged.is_some() || self.changed > filed
    }
}

struct Retired {
    key: Key,
    runs: Vec<Run>,
    ticket: Ticket,
}

#[derive(Default)]
pub struct Catalog {
    entries: BTreeMap<Key, CatalogEntry>,
    pins: HashMap<Key, Vec<Arc<Record>>>,
    retired: Vec<Retired>,
    pub inventory: Inventory,
    /// Changes that wait for the log.
    pub queue: Vec<(Key, Change)>,
    pub submitted: Ticket,
    pub durable: Ticket,
    pub filed: Ticket,
    /// Whether some thread is writing a batch.
    pub logging: bool,
}

impl Catalog {
    pub fn new(inventory: Inventory, staged: Vec<(Key, Entry)>) -> Self {
        let entries = staged
            .into_iter()
            .map(|(key, entry)| (key, CatalogEntry { entry, ..CatalogEntry::default() }))
            .collect();
        Self { entries, inventory, ..Self::default() }
    }

    pub fn catalog_entry(&self, key: Key) -> Option<&CatalogEntry> {
        self.entries.get(&key)
    }

    /// `entry` must be the chunk's current one, and the chunk unclaimed.
    pub fn lock_chunk(&mut self, key: Key, entry: Entry) {
        let catalog_entry =
            self.entries.entry(key).or_insert(CatalogEntry { entry, ..CatalogEntry::default() });
        assert!(!catalog_entry.is_locked, "a chunk was claimed twice");
        catalog_entry.is_locked = true;
    }

    pub fn release(&mut self, key: Key) {
        let catalog_entry = self.entries.get_mut(&key).expect("a locked chunk has a catalog entry");
        catalog_entry.is_locked = false;
        if !catalog_entry.is_needed(self.filed) {
            self.entries.remove(&key);
        }
    }

    pub fn submit(&mut self, key: Key, change: Change) -> Ticket {
        self.queue.push((key, change));
        self.submitted += 1;
        self.submitted
    }

    /// Makes a submitted change to a claimed chunk visible, and ends the claim.
    pub fn publish(&mut self, key: Key, change: &Change, ticket: Ticket) {
        let catalog_entry = self.entries.get_mut(&key).expect("a locked chunk has a catalog entry");
        let after = catalog_entry.entry.after(change);
        let runs = catalog_entry.entry.runs_beyond(&after);
        self.inventory.account(key.0, &catalog_entry.entry, &after);
        (catalog_entry.entry, catalog_entry.changed) = (after, ticket);
        if !runs.is_empty() {
            self.retired.push(Retired { key, runs, ticket });
        }
        self.release(key);
    }

    /// Makes a change to an unclaimed chunk visible at once, and durable with the next batch.
    pub fn change_lazily(&mut self, key: Key, entry: Entry, change: Change) {
        self.lock_chunk(key, entry);
        let ticket = self.submit(key, change.clone());
        self.publish(key, &change, ticket);
    }

    pub fn mark_filed(&mut self, filed: Ticket) {
        self.filed = filed;
        self.entries.retain(|_, catalog_entry| catalog_entry.is_needed(filed));
    }

    pub fn staged(&self) -> impl Iterator<Item = (Key, &ChunkState)> {
        self.entries
            .iter()
            .filter_map(|(&key, catalog_entry)| Some((key, &catalog_entry.entry.staged.as_ref()?.state)))
    }

    /// What overrides the index after `after`, as far as the first `limit` chunks that exist.
    pub fn overrides(
        &self,
        chain: ChainId,
        after: Option<ChunkId>,
        limit: usize,
    ) -> Vec<(ChunkId, Option<Arc<Record>>)> {
        let mut existing = 0;
        let entries = self.entries.range(chain_range(chain, after)).take_while(|(_, catalog_entry)| {
            existing += usize::from(catalog_entry.entry.committed.is_some());
            existing <= limit
        });
        entries.map(|(key, catalog_entry)| (key.1, catalog_entry.entry.committed.clone())).collect()
    }

    pub fn pin(&mut self, key: Key, record: Arc<Record>) {
        self.pins.entry(key).or_default().push(record);
    }

    pub fn unpin(&mut self, key: Key, record: &Arc<Record>) {
        let pins = self.pins.get_mut(&key).expect("a pinned chunk has pins");
        pins.swap_remove(
            pins.iter().position(|pin| Arc::ptr_eq(pin, record)).expect("a pin is dropped once"),
        );
        if pins.is_empty() {
            self.pins.remove(&key);
        }
    }

    pub fn has_retired(&self) -> bool {
        !self.retired.is_empty()
    }

    /// The retired space that nothing needs any more.
    pub fn reclaim(&mut self) -> Vec<Run> {
        let mut freed = Vec::new();
        self.retired.retain_mut(|retired| {
            if retired.ticket <= self.durable {
                let pins = self.pins.get(&retired.key).into_iter().flatten();
                let free = subtract(retired.runs.clone(), pins.flat_map(|record| record.runs()).collect());
                retired.runs = subtract(std::mem::take(&mut retired.runs), free.clone());
                freed.extend(free);
            }
            !retired.runs.is_empty()
        });
        freed
    }
}
