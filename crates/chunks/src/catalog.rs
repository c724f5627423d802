//! The catalog: the in-memory state of the chunks for which the index is incomplete or out of date. No I/O.
//!
//! Invariants:
//! - A chunk has a catalog entry while it is locked, has a staged version, or has a change that the index lacks. For
//!   any other chunk the index is right.
//! - A locked chunk is changed only by the lock's holder, and shows its old entry until the change is durable.
//! - Space that a change gave up is freed only once that change is durable and no pin refers to the space.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use catena_types::{ChainId, ChunkId, ChunkState};

use crate::disk::runs::{Run, subtract};
use crate::index::{Summary, chain_range};
use crate::record::{Change, Entry, Inventory, Key, Record, StagedByChain};
use crate::volume_bytes::VolumeBytes;

/// Numbers changes in the log's order, from one, within one run of the process.
pub type Ticket = u64;

/// A chunk's current versions. They override what the index has.
#[derive(Default)]
pub struct CatalogEntry {
    pub entry: Entry,
    pub is_locked: bool,
    changed: Ticket,
}

impl CatalogEntry {
    fn is_needed(&self, checkpointed: Ticket) -> bool {
        self.is_locked || self.entry.staged.is_some() || self.changed > checkpointed
    }
}

/// Space that a change no longer needs. It cannot be reused until the change is durable and its readers have finished.
struct PendingFree {
    key: Key,
    runs: Vec<Run>,
    ticket: Ticket,
}

/// The recently changed chunks, the readers' pins, and the changes that wait for the log.
#[derive(Default)]
pub struct Catalog {
    entries: BTreeMap<Key, CatalogEntry>,
    pins: HashMap<Key, Vec<Arc<Record>>>,
    pending_free: Vec<PendingFree>,
    pub inventory: Inventory,
    pub volume_bytes: VolumeBytes,
    pub staged_versions: StagedByChain,
    /// Changes that wait for the log.
    pub queue: Vec<(Key, Change)>,
    /// The last change that has been queued for the log.
    pub submitted: Ticket,
    /// The last change that is durable in the log.
    pub durable: Ticket,
    /// The last change that a checkpoint has moved into the index.
    pub checkpointed: Ticket,
    /// Whether some thread is writing a batch.
    pub logging: bool,
}

impl Catalog {
    pub fn new(summary: Summary, volume_bytes: VolumeBytes, staged: Vec<(Key, Entry)>) -> Self {
        let Summary { inventory, staged_versions, .. } = summary;
        let entries = staged
            .into_iter()
            .map(|(key, entry)| (key, CatalogEntry { entry, ..CatalogEntry::default() }))
            .collect();
        Self { entries, inventory, volume_bytes, staged_versions, ..Self::default() }
    }

    pub fn catalog_entry(&self, key: Key) -> Option<&CatalogEntry> {
        self.entries.get(&key)
    }

    /// `entry` must be the chunk's current one, and the chunk must not be locked.
    pub fn lock_chunk(&mut self, key: Key, entry: Entry) {
        let catalog_entry =
            self.entries.entry(key).or_insert(CatalogEntry { entry, ..CatalogEntry::default() });
        assert!(!catalog_entry.is_locked, "a chunk was locked twice");
        catalog_entry.is_locked = true;
    }

    pub fn release(&mut self, key: Key) {
        let catalog_entry = self.entries.get_mut(&key).expect("a locked chunk has a catalog entry");
        catalog_entry.is_locked = false;
        if !catalog_entry.is_needed(self.checkpointed) {
            self.entries.remove(&key);
        }
    }

    pub fn submit(&mut self, key: Key, change: Change) -> Ticket {
        self.queue.push((key, change));
        self.submitted += 1;
        self.submitted
    }

    /// Makes a submitted change to a locked chunk visible, and unlocks the chunk.
    pub fn publish(&mut self, key: Key, change: &Change, ticket: Ticket) {
        let catalog_entry = self.entries.get_mut(&key).expect("a locked chunk has a catalog entry");
        let after = catalog_entry.entry.after(change);
        let runs = catalog_entry.entry.runs_beyond(&after);
        self.inventory.account(key.0, &catalog_entry.entry, &after);
        self.volume_bytes.account(key, &catalog_entry.entry, &after);
        self.staged_versions.account(key.0, change);
        (catalog_entry.entry, catalog_entry.changed) = (after, ticket);
        if !runs.is_empty() {
            self.pending_free.push(PendingFree { key, runs, ticket });
        }
        self.release(key);
    }

    /// Makes a change to an unlocked chunk visible at once, and durable with the next batch.
    pub fn change_lazily(&mut self, key: Key, entry: Entry, change: Change) {
        self.lock_chunk(key, entry);
        let ticket = self.submit(key, change.clone());
        self.publish(key, &change, ticket);
    }

    pub fn mark_checkpointed(&mut self, checkpointed: Ticket) {
        self.checkpointed = checkpointed;
        self.entries.retain(|_, catalog_entry| catalog_entry.is_needed(checkpointed));
    }

    pub fn staged(&self) -> impl Iterator<Item = (Key, &ChunkState)> {
        self.entries
            .iter()
            .filter_map(|(&key, catalog_entry)| Some((key, &catalog_entry.entry.staged.as_ref()?.state)))
    }

    /// The chain's committed records above `after` that override the index's, up to the first `limit` chunks that
    /// exist. `None` means that the chunk has no committed version, whatever the index says.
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

    pub fn has_pending_free(&self) -> bool {
        !self.pending_free.is_empty()
    }

    /// Removes and returns the pending space whose change is durable and that no pin refers to.
    pub fn reclaim(&mut self) -> Vec<Run> {
        let mut freed = Vec::new();
        self.pending_free.retain_mut(|pending_free| {
            if pending_free.ticket <= self.durable {
                let pins = self.pins.get(&pending_free.key).into_iter().flatten();
                let free =
                    subtract(pending_free.runs.clone(), pins.flat_map(|record| record.runs()).collect());
                pending_free.runs = subtract(std::mem::take(&mut pending_free.runs), free.clone());
                freed.extend(free);
            }
            !pending_free.runs.is_empty()
        });
        freed
    }
}
