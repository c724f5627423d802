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

use crate::index::chain_range;
use crate::record::{Change, Entry, Holdings, Key, Record};
use crate::runs::{Run, subtract};

/// Numbers changes in the log's order, from one, within one run of the process.
pub type Ticket = u64;

#[derive(Default)]
pub struct Slot {
    pub entry: Entry,
    pub claimed: bool,
    changed: Ticket,
}

impl Slot {
    fn is_needed(&self, filed: Ticket) -> bool {
        self.claimed || self.entry.staged.is_some() || self.changed > filed
    }
}

struct Retired {
    key: Key,
    runs: Vec<Run>,
    ticket: Ticket,
}

#[derive(Default)]
pub struct Catalog {
    slots: BTreeMap<Key, Slot>,
    pins: HashMap<Key, Vec<Arc<Record>>>,
    retired: Vec<Retired>,
    pub holdings: Holdings,
    /// Changes that wait for the log.
    pub queue: Vec<(Key, Change)>,
    pub submitted: Ticket,
    pub durable: Ticket,
    pub filed: Ticket,
    /// Whether some thread is writing a batch.
    pub logging: bool,
}

impl Catalog {
    pub fn new(holdings: Holdings, staged: Vec<(Key, Entry)>) -> Self {
        let slots = staged.into_iter().map(|(key, entry)| (key, Slot { entry, ..Slot::default() })).collect();
        Self { slots, holdings, ..Self::default() }
    }

    pub fn slot(&self, key: Key) -> Option<&Slot> {
        self.slots.get(&key)
    }

    /// `entry` must be the chunk's current one, and the chunk unclaimed.
    pub fn claim(&mut self, key: Key, entry: Entry) {
        let slot = self.slots.entry(key).or_insert(Slot { entry, ..Slot::default() });
        assert!(!slot.claimed, "a chunk was claimed twice");
        slot.claimed = true;
    }

    pub fn release(&mut self, key: Key) {
        let slot = self.slots.get_mut(&key).expect("a claimed chunk has a slot");
        slot.claimed = false;
        if !slot.is_needed(self.filed) {
            self.slots.remove(&key);
        }
    }

    pub fn submit(&mut self, key: Key, change: Change) -> Ticket {
        self.queue.push((key, change));
        self.submitted += 1;
        self.submitted
    }

    /// Makes a submitted change to a claimed chunk visible, and ends the claim.
    pub fn publish(&mut self, key: Key, change: &Change, ticket: Ticket) {
        let slot = self.slots.get_mut(&key).expect("a claimed chunk has a slot");
        let after = slot.entry.after(change);
        let runs = slot.entry.runs_beyond(&after);
        self.holdings.account(key.0, &slot.entry, &after);
        (slot.entry, slot.changed) = (after, ticket);
        if !runs.is_empty() {
            self.retired.push(Retired { key, runs, ticket });
        }
        self.release(key);
    }

    /// Makes a change to an unclaimed chunk visible at once, and durable with the next batch.
    pub fn change_lazily(&mut self, key: Key, entry: Entry, change: Change) {
        self.claim(key, entry);
        let ticket = self.submit(key, change.clone());
        self.publish(key, &change, ticket);
    }

    pub fn mark_filed(&mut self, filed: Ticket) {
        self.filed = filed;
        self.slots.retain(|_, slot| slot.is_needed(filed));
    }

    pub fn staged(&self) -> impl Iterator<Item = (Key, &ChunkState)> {
        self.slots.iter().filter_map(|(&key, slot)| Some((key, &slot.entry.staged.as_ref()?.state)))
    }

    /// What overrides the index after `after`, as far as the first `limit` chunks that exist.
    pub fn overrides(
        &self,
        chain: ChainId,
        after: Option<ChunkId>,
        limit: usize,
    ) -> Vec<(ChunkId, Option<Arc<Record>>)> {
        let mut existing = 0;
        let slots = self.slots.range(chain_range(chain, after)).take_while(|(_, slot)| {
            existing += usize::from(slot.entry.committed.is_some());
            existing <= limit
        });
        slots.map(|(key, slot)| (key.1, slot.entry.committed.clone())).collect()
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
