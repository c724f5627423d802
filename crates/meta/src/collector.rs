//! Deletes chunks in the background.
//!
//! Most garbage is *listed*: the commit that unbinds a chunk records it, and it is deleted within moments.
//! The chunks of a large record are looked for on each chain, so that one which a client made up costs no deletions.
//! The rest are *unreferenced* chunks that no commit ever recorded: the work of a writer that died, a hedged
//! write that landed late, a deleted file's fences. A sweep finds those by reading the chains' indexes: at
//! once for a file whose writer was lost, and slowly for the whole volume. A chain on which the first kind fails
//! gets the second kind as soon as it can.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use catena_chunk_client::Deadline;
use catena_os::thread::{Builder, sleep};
use catena_os::{Mutex, clock};
use catena_types::{ChainId, ChunkId, Era, InodeId, Place};
use catena_wire::meta::VolumeId;

use crate::collection_failures::CollectionFailures;
use crate::term::Term;
use crate::tree::Garbage;
use crate::volume::{GarbageCursor, Volume};
use crate::worker::in_parallel;

const THREADS: usize = 32;
const PAGE_CHUNKS: usize = 2048;
const IDLE_PAUSE: Duration = Duration::from_millis(100);
const TIMEOUT: Duration = Duration::from_secs(3);
/// The first sweep comes soon, because the last leader's list of files to sweep was lost with it.
const FIRST_SWEEP_AFTER: Duration = Duration::from_secs(20);
const SWEEP_INTERVAL: Duration = Duration::from_secs(300);
/// The interval while writes wait because the volume's chunks take far more than its quota.
const OVERFULL_SWEEP_INTERVAL: Duration = Duration::from_secs(2);
/// Holds a whole sweep to 100,000 chunks a second.
const SWEEP_PAUSE_PER_CHUNK: Duration = Duration::from_micros(10);

/// The threads end with the term.
pub fn start(term: &Arc<Term>, volume: VolumeId) -> io::Result<()> {
    let (unswept, failures) = (Arc::default(), Arc::default());
    let spawn = |name: &str, job: fn(&Collector)| {
        let collector = Collector {
            term: term.clone(),
            volume,
            unswept: Arc::clone(&unswept),
            failures: Arc::clone(&failures),
        };
        Builder::new().name(name.into()).spawn(move || job(&collector)).map(drop)
    };
    spawn("collect", Collector::delete_listed)?;
    spawn("sweep-files", Collector::sweep_files)?;
    spawn("sweep-volume", Collector::sweep_volume)
}

struct Collector {
    term: Arc<Term>,
    volume: VolumeId,
    /// The chains on which a file's sweep has failed, and no sweep of the volume has succeeded since.
    unswept: Arc<Mutex<BTreeSet<ChainId>>>,
    failures: Arc<CollectionFailures>,
}

impl Collector {
    /// Cycles through the listed garbage, skipping failures, so that a chain that is down does not hold up
    /// the others.
    fn delete_listed(&self) {
        let (mut cursor, mut unsearched) = (GarbageCursor::default(), BTreeMap::new());
        while self.term.chunks.wait_for_table(Deadline::within(TIMEOUT)).is_err() && self.pause(IDLE_PAUSE) {}
        while !self.term.has_ended() {
            let chain_count = self.term.chunks.chain_count();
            let page = self.term.with_volume(|volume| {
                volume.record_chain_count(chain_count);
                volume.garbage(cursor, PAGE_CHUNKS)
            });
            if let Some((number, garbage)) = page.large.filter(|_| self.term.confirm()) {
                let chains = unsearched.remove(&number).unwrap_or_else(|| self.chains());
                let search = |&chain: &ChainId| (!self.delete_found(chain, &garbage)).then_some(chain);
                let failed = Vec::from_iter(in_parallel(&chains, THREADS, search).into_iter().flatten());
                if failed.is_empty() {
                    self.term.with_volume(|volume| volume.collected_large(number));
                } else {
                    unsearched.insert(number, failed);
                }
            }
            if !page.chunks.is_empty() && self.term.confirm() {
                // A chain that does not exist has no chunk.
                let delete = |&listed @ (_, chain, chunk): &(u64, ChainId, ChunkId)| {
                    (chain.0 >= chain_count || self.delete(chain, chunk)).then_some(listed)
                };
                let mut deleted: Vec<_> =
                    in_parallel(&page.chunks, THREADS, delete).into_iter().flatten().collect();
                deleted.sort_unstable();
                self.term.with_volume(|volume| volume.collected(&deleted));
            }
            cursor = page.next.unwrap_or_default();
            if page.next.is_none() {
                sleep(IDLE_PAUSE);
            }
        }
    }

    /// Deletes those chunks of a garbage record that a chain has. Returns whether none is left there.
    fn delete_found(&self, chain: ChainId, Garbage { inode, chunks }: &Garbage) -> bool {
        let share = chunks.chunk_count() / u64::from(self.term.chunks.chain_count());
        let limit = (2 * share).min(PAGE_CHUNKS as u64) as u32;
        let is_named = |chunk: &ChunkId| {
            chunk.inode == *inode
                && chunks.place(chunk.index) == Some(Place { generation: chunk.generation, chain })
        };
        let mut after = Some(ChunkId { inode: *inode, generation: 0, index: 0 });
        while after.is_some_and(|chunk| chunk.inode == *inode) {
            let list = || self.list(chain, after, limit);
            let Some(found) = self.can_delete_from(chain).then(list).flatten() else { return false };
            after = found.last().copied();
            if !found.into_iter().filter(is_named).all(|chunk| self.delete(chain, chunk)) {
                return false;
            }
        }
        true
    }

    fn sweep_files(&self) {
        while self.pause(5 * IDLE_PAUSE) {
            if self.term.is_overfull.load(Ordering::Relaxed) {
                self.term.with_volume(Volume::trim_dirty_tails);
            }
            for inode in self.term.with_volume(|volume| volume.take_files_to_sweep()) {
                in_parallel(&self.chains(), THREADS, |&chain| {
                    if !self.sweep(chain, inode..=inode) {
                        self.unswept.lock().insert(chain);
                    }
                });
            }
        }
    }

    fn sweep_volume(&self) {
        let inodes = self.volume.root()..=self.volume.last_inode();
        let mut due = clock::now() + FIRST_SWEEP_AFTER;
        while self.pause(OVERFULL_SWEEP_INTERVAL) {
            let is_due = clock::now() >= due || self.term.is_overfull.load(Ordering::Relaxed);
            let unswept = std::mem::take(&mut *self.unswept.lock());
            for chain in self
                .chains()
                .into_iter()
                .filter(|chain| is_due || unswept.contains(chain) || self.failures.has(*chain))
            {
                let is_swept = self.can_delete_from(chain) && self.sweep(chain, inodes.clone());
                if !is_swept && unswept.contains(&chain) {
                    self.unswept.lock().insert(chain);
                }
            }
            if is_due {
                due = clock::now() + SWEEP_INTERVAL;
            }
        }
    }

    /// Deletes the unreferenced chunks of `inodes` on one chain. Returns whether nothing failed.
    fn sweep(&self, chain: ChainId, inodes: RangeInclusive<InodeId>) -> bool {
        let mut is_complete = true;
        // No chunk has generation zero.
        let mut after = Some(ChunkId { inode: *inodes.start(), generation: 0, index: 0 });
        while after.is_some_and(|chunk| inodes.contains(&chunk.inode)) && !self.term.has_ended() {
            let Some(mut found) = self.list(chain, after, PAGE_CHUNKS as u32) else { return false };
            after = found.last().copied();
            sleep(SWEEP_PAUSE_PER_CHUNK * found.len() as u32);
            self.term.with_volume(|volume| found.retain(|&chunk| volume.is_garbage(chain, chunk)));
            if !found.is_empty() && self.term.confirm() {
                tracing::debug!(%chain, chunks = found.len(), "deleting chunks that no file names");
                is_complete &=
                    !in_parallel(&found, THREADS, |&chunk| self.delete(chain, chunk)).contains(&false);
            }
        }
        is_complete
    }

    fn can_delete_from(&self, chain: ChainId) -> bool {
        !self.term.has_ended()
            && self.term.chunks.chain(chain).is_some_and(|chain| chain.takes_writes() || chain.abandoned)
    }

    fn delete(&self, chain: ChainId, chunk: ChunkId) -> bool {
        if !self.can_delete_from(chain) {
            return false;
        }
        let deadline = Deadline::within(TIMEOUT).without_waiting_for_copies();
        // A restore can give the chunk back to a file, so the drives must refuse this in a later era.
        let epoch = Era::of_term(self.term.number()).last_epoch();
        let outcome = self.term.chunks.delete(chain, chunk, epoch, deadline);
        self.failures.watch(chain, outcome, clock::now()).is_some()
    }

    fn list(&self, chain: ChainId, after: Option<ChunkId>, limit: u32) -> Option<Vec<ChunkId>> {
        self.failures.watch(
            chain,
            self.term.chunks.list(chain, after, limit, Deadline::within(TIMEOUT)),
            clock::now(),
        )
    }

    fn chains(&self) -> Vec<ChainId> {
        (0..self.term.chunks.chain_count()).map(ChainId).collect()
    }

    /// Returns whether the term goes on.
    fn pause(&self, span: Duration) -> bool {
        let until = clock::now() + span;
        while !self.term.has_ended() && clock::now() < until {
            sleep(IDLE_PAUSE);
        }
        !self.term.has_ended()
    }
}
