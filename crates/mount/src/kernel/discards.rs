//! The punches and copies whose pages the kernel may have yet to discard.
//!
//! The caller of `fallocate` or `copy_file_range` discards those pages when it next runs after the answer, with any stores to them.
//! It has the inode lock until then, so a node has one such call at most. [`crate::adapter`] keeps stores back meanwhile.

use std::collections::HashMap;
use std::ops::Range;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::records::{DISCARD, FINISHED_COPY, Records, Saved};

#[derive(Clone, Serialize, Deserialize)]
pub struct Discard {
    pub node: u64,
    pub handle: u64,
    pub request: u64,
    pub thread: u32,
    pub bytes: Range<u64>,
    /// A page has been read since, and only a pause keeps stores from it.
    pub needs_pause: bool,
    /// Until the answer has left, the thread sleeps, and so looks as if it had returned.
    #[serde(skip)]
    pub is_unanswered: bool,
}

/// By node.
pub struct Discards {
    records: Records,
    table: Mutex<HashMap<u64, (Discard, Saved)>>,
}

/// Drop it once the request has been answered.
pub struct Answering<'discards> {
    discards: &'discards Discards,
    node: u64,
    request: u64,
}

impl Discards {
    pub fn restore(records: &Records) -> anyhow::Result<Self> {
        records.inherit::<()>(FINISHED_COPY).for_each(drop);
        let by_node = |(discard, saved): (Discard, Saved)| (discard.node, (discard, saved));
        let table = anyhow::Result::from_iter(records.inherit(DISCARD).map(|found| found.map(by_node)))?;
        Ok(Self { records: records.clone(), table: Mutex::new(table) })
    }

    /// Call while the kernel has none of the pages, and none can be read.
    pub fn add(&self, discard: Discard) {
        let mut table = self.table.lock();
        let (latest, saved) = table.entry(discard.node).or_insert((discard.clone(), Saved::default()));
        *latest = discard;
        self.records.save(saved, DISCARD, latest);
    }

    pub fn of(&self, node: u64) -> Option<Discard> {
        self.table.lock().get(&node).map(|(discard, _)| discard.clone())
    }

    /// The nodes whose discard [needs a pause](Discard::needs_pause).
    pub fn needing_pauses(&self) -> Vec<u64> {
        self.table.lock().values().filter(|(it, _)| it.needs_pause).map(|(it, _)| it.node).collect()
    }

    pub fn set_needs_pause(&self, node: u64, request: u64, needs_pause: bool) {
        if let Some((discard, saved)) =
            self.table.lock().get_mut(&node).filter(|(it, _)| it.request == request)
        {
            discard.needs_pause = needs_pause;
            self.records.save(saved, DISCARD, discard);
        }
    }

    pub fn answering(&self, node: u64, request: u64) -> Answering<'_> {
        Answering { discards: self, node, request }
    }

    /// Call when the node's discard is known to be over, if it is the one that `is_meant`.
    pub fn remove_if(&self, node: u64, is_meant: impl FnOnce(&Discard) -> bool) {
        let mut table = self.table.lock();
        if table.get(&node).is_some_and(|(discard, _)| is_meant(discard)) {
            table.remove(&node);
        }
    }
}

impl Drop for Answering<'_> {
    fn drop(&mut self) {
        if let Some((discard, _)) = self.discards.table.lock().get_mut(&self.node) {
            discard.is_unanswered &= discard.request != self.request;
        }
    }
}
