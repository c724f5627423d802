//! Turns the oldest segments in the store into packs.
//!
//! A new pack *settles* before it is read back and recorded: its segments stay in the store for a while, in case a power
//! cut takes its copies from drives that ignore flushes.

use std::collections::VecDeque;
use std::time::Instant;

use anyhow::{Context, Result};
use catena_os::clock;
use catena_store::{Batch, Deposed, Leader};
use catena_types::{CHUNK_BYTES, ChainId, Place};
use catena_wire::task;

use super::{Pack, StoredLog};
use crate::log::{self, Extent, Progress};
use crate::volume::Settings;

/// Leaves room in the chunk for one more segment, even if nothing can be compressed.
const MAX_PACK_BYTES: u64 = CHUNK_BYTES as u64 / 8 * 7;
/// One commit deletes a pack's segments, and etcd does nothing else meanwhile.
const MAX_PACK_SEGMENTS: usize = 1024;
/// Small, so that the leader's renewals find little ahead of them on a narrow link.
const WINDOW_SEGMENTS: u64 = 16;
/// A pack has settled, however new it is, once the log after it is this many times as long as the tail.
const MAX_SETTLING_TAILS: u64 = 3;

/// Whoever keeps the sweep from new copies, and deletes those that are given up.
pub trait ChunkOwner {
    /// An unused place on each chain, for a chunk of this length.
    fn reserve(&self, chains: &[ChainId], bytes: u32) -> Result<Vec<Place>>;
    /// For copies that no record names, or ever will.
    fn discard(&self, copies: &[Place]);
}

struct Settling {
    pack: Pack,
    end: Extent,
    written: Instant,
}

pub struct Mover {
    log: StoredLog,
    leader: Leader,
    settings: Settings,
    /// Oldest first.
    settling: VecDeque<Settling>,
    /// The store has no segment before this.
    moved: Extent,
}

impl Mover {
    pub fn new(log: StoredLog, leader: Leader, settings: Settings) -> Self {
        Self { log, leader, settings, settling: VecDeque::new(), moved: Extent::default() }
    }

    pub fn moved(&self) -> Extent {
        self.moved
    }

    /// Whether [`Self::step`] has anything to do.
    pub fn has_work(&self, progress: Progress) -> bool {
        self.has_settled_pack(progress) || self.has_packs_worth(self.packed(), progress)
    }

    /// Writes one pack, or records one and returns it.
    pub fn step(&mut self, progress: Progress, owner: &dyn ChunkOwner) -> Result<Option<Pack>> {
        if !self.has_settled_pack(progress) {
            return self.write_pack(progress, owner).map(|()| None);
        }
        let Settling { mut pack, end, .. } = self.settling.pop_front().expect("one has settled");
        if let Err(error) = self.log.copies.verify(&mut pack, owner) {
            // Recording a later pack first would leave a gap in the store.
            self.settling.drain(..).for_each(|later| owner.discard(&later.pack.copies));
            return Err(error);
        }
        let mut batch = Batch::default();
        batch.put(pack.key(), pack.record());
        pack.segments.clone().for_each(|number| batch.delete(log::key(number)));
        self.leader.commit_blocking(batch)?;
        self.moved = end;
        Ok(Some(pack))
    }

    fn write_pack(&mut self, progress: Progress, owner: &dyn ChunkOwner) -> Result<()> {
        let role = &self.log.role;
        let mut page = self.wait_for(log::read_page(role, self.packed().next, 1))?;
        let start = log::extent_before(page.segments.first().context("the store has lost the log's end")?)?;
        if self.settling.is_empty() {
            self.moved = start;
        }
        if !self.has_packs_worth(start, progress) {
            return Ok(());
        }
        let chains =
            self.log.copies.choose_chains().context("no two chains that share no drive take writes")?;

        let (mut segments, mut end, mut held_back) = (Vec::new(), start, None);
        'read: loop {
            // A segment is taken only once the next has been seen, since the last must stay in the store.
            for segment in page.segments.into_iter().filter_map(|next| held_back.replace(next)) {
                end = log::extent_after(&segment)?;
                segments.push(segment);
                if segments.len() == MAX_PACK_SEGMENTS || end.bytes_since(start) >= self.pack_bytes() {
                    break 'read;
                }
            }
            match page
                .next
                .map(|from| self.wait_for(log::read_window(role, from, WINDOW_SEGMENTS)))
                .transpose()?
            {
                Some(Ok(next)) => page = next,
                _ => break,
            }
        }
        if !segments.is_empty() {
            let (mut pack, bytes) = Pack::of(start.next, &segments);
            self.log.copies.write(&mut pack, bytes, &chains, owner)?;
            self.settling.push_back(Settling { pack, end, written: clock::now() });
        }
        Ok(())
    }

    fn wait_for<T>(&self, read: impl Future<Output = T>) -> Result<T, Deposed> {
        task::block_on(async {
            tokio::select! {
                biased;
                answer = read => Ok(answer),
                () = self.leader.deposed() => Err(Deposed),
            }
        })
    }

    fn has_settled_pack(&self, progress: Progress) -> bool {
        self.settling.front().is_some_and(|oldest| {
            clock::since(oldest.written) >= self.settings.pack_settling_time
                || progress.end.bytes_since(oldest.end) > MAX_SETTLING_TAILS * self.settings.log_tail_bytes
        })
    }

    fn has_packs_worth(&self, after: Extent, progress: Progress) -> bool {
        let bytes = progress.end.bytes_since(after).min(progress.end.bytes_since(progress.needed_from));
        bytes > self.settings.log_tail_bytes + self.pack_bytes()
    }

    fn packed(&self) -> Extent {
        self.settling.back().map_or(self.moved, |newest| newest.end)
    }

    fn pack_bytes(&self) -> u64 {
        MAX_PACK_BYTES.min(self.settings.log_tail_bytes / 2)
    }
}
