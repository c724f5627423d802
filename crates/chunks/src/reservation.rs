//! What a write needs before it is staged: space, and the old contents of its *edge blocks*, which it changes only in
//! part.
//!
//! A write whose edge block is corrupt could never be read back, and would replace bytes that may yet be recovered. So
//! the drive refuses it, unless the caller supplies the block from another replica.

use std::ops::Range;
use std::sync::Arc;

use catena_types::{ChunkId, Patch, Payload, Version};

use crate::cache::BlockInfo;
use crate::engine::Engine;
use crate::patch::edge_blocks;
use crate::queue::Class;
use crate::record::{Key, Record};
use crate::{Pinned, Result};

/// Space for one patch. Dropping it frees the space.
pub struct Reservation {
    pub(crate) engine: Arc<Engine>,
    pub(crate) key: Key,
    pub(crate) patch: Patch,
    pub(crate) bytes: u64,
    pub(crate) is_home: bool,
    pub(crate) class: Class,
    /// Edge blocks, each with the version that it belongs to.
    pub(crate) edges: Vec<(Version, Payload)>,
    pub(crate) has_supplied_edges: bool,
    pub(crate) may_lose_edges: bool,
}

impl Reservation {
    /// Says whether this drive is the one that the chunk's readers will ask first.
    pub fn at_home(mut self, is_home: bool) -> Self {
        self.is_home = is_home;
        self
    }

    /// Sets the class in which the write waits for the device. By default that follows from its size.
    pub fn in_class(mut self, class: Class) -> Self {
        self.class = class;
        self
    }

    /// Lets the write go ahead with a corrupt edge block, which then reads as corrupt in the new version too. Other
    /// replicas must have that version intact.
    pub fn losing_edges(mut self) -> Self {
        self.may_lose_edges = true;
        self
    }

    pub fn is_for(&self, chunk: ChunkId, patch: Patch) -> bool {
        (self.key.1, self.patch) == (chunk, patch)
    }

    /// Reads and keeps the edge blocks of the committed version. Returns that version if one of them is corrupt.
    pub fn read_edges(&mut self) -> Result<Option<Pinned>> {
        if self.patch.keep == 0 {
            return Ok(None);
        }
        let (engine, key) = (self.engine.clone(), self.key);
        let (mut catalog, entry) = engine.entry(key)?;
        let Some(record) = entry.committed else { return Ok(None) };
        catalog.pin(key, record.clone());
        drop(catalog);
        let base = Pinned { engine, key, record };
        let is_intact = self.read_edges_of(&base.record, true);
        Ok((!is_intact).then_some(base))
    }

    /// Takes the edge blocks of `base` from a whole copy of it, where they are intact there.
    pub fn supply_edges(&mut self, base: &Pinned, copy: &Payload) {
        self.has_supplied_edges = true;
        for block in self.missing_edges(&base.record) {
            let bytes = copy.bytes().slice(block.start as usize..block.end as usize);
            let edge = Payload::verify(self.key.1, block.start, bytes, &base.record.checks_in(block));
            self.edges.extend(edge.map(|edge| (base.state().version, edge)));
        }
    }

    /// Whether no edge block has been found corrupt on this drive.
    pub(crate) fn has_own_edges(&self) -> bool {
        !self.has_supplied_edges && !self.may_lose_edges
    }

    /// Returns whether it now has them all. A caller that holds a place in the drive's queue must not `enter_queue`.
    pub(crate) fn read_edges_of(&mut self, base: &Record, enter_queue: bool) -> bool {
        self.edges.retain(|(version, _)| *version == base.state.version);
        let (data, chunk) = (&self.engine.data, self.key.1);
        for block in self.missing_edges(base) {
            data.cache.count_read(&BlockInfo::of_blocks(chunk, base, block.clone()));
            let edge = data.cached_block(chunk, base, block.clone()).or_else(|| {
                let _permit = enter_queue.then(|| data.queue.enter(self.class, block.len() as u64));
                data.read(chunk, base, block).ok()
            });
            self.edges.extend(edge.map(|edge| (base.state.version, edge)));
        }
        self.missing_edges(base).is_empty()
    }

    pub(crate) fn edge(&self, base: &Record, block: &Range<u32>) -> Option<Payload> {
        let wanted = (base.state.version, block.start, block.len());
        let found =
            self.edges.iter().find(|(version, edge)| (*version, edge.offset(), edge.bytes().len()) == wanted);
        found.map(|(_, edge)| edge.clone())
    }

    fn missing_edges(&self, base: &Record) -> Vec<Range<u32>> {
        edge_blocks(base, self.patch).filter(|block| self.edge(base, block).is_none()).collect()
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.engine.space.lock().release(self.bytes);
    }
}
