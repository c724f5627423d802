//! Deletes chunks in the background.
//!
//! Most garbage is *listed*: the commit that unbinds a chunk records it, and it is deleted within moments.
//! The chunks of a large record are looked for on each chain, so that one which a client made up costs no deletions.
//! The rest are *unreferenced* chunks that no commit ever recorded: the work of a writer that died, a hedged
//! write that landed late, a deleted file's fences. A sweep finds those by reading the chains' indexes: at
//! once for a file whose writer was lost, and slowly for the whole volume. A chain on which the first kind fails
//! gets the second kind as soon as it can.
//!
//! Deletions and listings go to each drive in groups. What a group leaves undone is repeated by itself.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use catena_chunk_client::Deadline;
use catena_os::thread::{Builder, sleep};
use catena_os::{Mutex, clock};
use catena_types::{ChainId, ChunkId, Epoch, InodeRanges, Operation, Place};
use catena_wire::meta::VolumeId;
use catena_wire::storage::MAX_LISTED_FOR_EACH;

use crate::collection_failures::{BacklogAge, CollectionFailures};
use crate::term::Term;
use crate::tree::Garbage;
use crate::volume::{GarbageCursor, Volume};
use crate::worker::{DRIVES_AT_ONCE, in_parallel};

/// For the chunks that must be deleted one by one.
const THREADS: usize = 32;
/// Nobody waits for a file's sweep, and it runs just while its file is being fenced.
const FILE_SWEEP_THREADS: usize = 8;
const FILES_IN_A_SWEEP: usize = 1024;
const CHAINS_HEADED_BY_A_DRIVE: usize = 11;
/// A page of listed garbage has enough chunks to fill a request to each drive, within these bounds.
const PAGE_CHUNKS_PER_CHAIN: usize = 16;
const MIN_PAGE_CHUNKS: usize = 2048;
const MAX_PAGE_CHUNKS: usize = 524_288;
const IDLE_PAUSE: Duration = Duration::from_millis(100);
const TIMEOUT: Duration = Duration::from_secs(3);
/// The first sweep comes soon, because the last leader's list of files to sweep was lost with it.
const FIRST_SWEEP_AFTER: Duration = Duration::from_secs(20);
const SWEEP_INTERVAL: Duration = Duration::from_secs(300);
/// The interval while writes wait because the volume's chunks take far more than its quota.
const OVERFULL_SWEEP_INTERVAL: Duration = Duration::from_secs(2);
/// Holds a whole sweep to 100,000 chunks a second.
const SWEEP_PAUSE_PER_CHUNK: Duration = Duration::from_micros(10);

type Located = (ChainId, ChunkId);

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
        let mut backlog = BacklogAge::default();
        while self.term.chunks.wait_for_table(Deadline::within(TIMEOUT)).is_err() && self.pause(IDLE_PAUSE) {}
        while !self.term.has_ended() {
            let chain_count = self.term.chunks.chain_count();
            let limit =
                (PAGE_CHUNKS_PER_CHAIN * chain_count as usize).clamp(MIN_PAGE_CHUNKS, MAX_PAGE_CHUNKS);
            let (page, numbers) = self.term.with_volume(|volume| {
                volume.record_chain_count(chain_count);
                (volume.garbage(cursor, limit), volume.garbage_numbers())
            });
            backlog.watch(numbers, clock::now());
            if let Some((number, garbage)) = page.large.filter(|_| self.term.confirm()) {
                let failed =
                    self.delete_found(&unsearched.remove(&number).unwrap_or_else(|| self.chains()), &garbage);
                if failed.is_empty() {
                    self.term.with_volume(|volume| volume.collected_large(number));
                } else {
                    unsearched.insert(number, failed);
                }
            }
            if !page.chunks.is_empty() && self.term.confirm() {
                // A chain that does not exist has no chunk.
                let existing = page.chunks.iter().filter(|(_, chain, _)| chain.0 < chain_count);
                let chunks = Vec::from_iter(existing.map(|&(_, chain, chunk)| (chain, chunk)));
                let (failed, mut deleted) = (self.delete_all(&chunks, self.drives_at_once()), page.chunks);
                deleted.retain(|&(_, chain, chunk)| !failed.contains(&(chain, chunk)));
                deleted.sort_unstable();
                for part in deleted.chunks(MIN_PAGE_CHUNKS) {
                    self.term.with_volume(|volume| volume.collected(part));
                }
            }
            cursor = page.next.unwrap_or_default();
            if page.next.is_none() {
                sleep(IDLE_PAUSE);
            }
        }
    }

    /// Deletes those chunks of a garbage record that the chains have. Returns the chains where some may be left.
    fn delete_found(&self, chains: &[ChainId], Garbage { inode, chunks }: &Garbage) -> Vec<ChainId> {
        self.sweep(chains, &InodeRanges::from_iter([*inode..=*inode]), self.drives_at_once(), |found| {
            found.retain(|&(chain, ChunkId { generation, index, .. })| {
                chunks.place(index) == Some(Place { generation, chain })
            });
        })
    }

    fn sweep_files(&self) {
        while self.pause(5 * IDLE_PAUSE) {
            if self.term.is_overfull.load(Ordering::Relaxed) {
                self.term.with_volume(Volume::trim_dirty_tails);
            }
            let files = Vec::from_iter(self.term.with_volume(|volume| volume.take_files_to_sweep()));
            for files in files.chunks(FILES_IN_A_SWEEP) {
                let inodes = files.iter().map(|&inode| inode..=inode).collect();
                let failed =
                    self.sweep(&self.chains(), &inodes, FILE_SWEEP_THREADS, |it| self.keep_unreferenced(it));
                self.unswept.lock().extend(failed);
            }
        }
    }

    fn sweep_volume(&self) {
        let inodes = InodeRanges::from_iter([self.volume.root()..=self.volume.last_inode()]);
        let mut due = clock::now() + FIRST_SWEEP_AFTER;
        while self.pause(OVERFULL_SWEEP_INTERVAL) {
            let is_due = clock::now() >= due || self.term.is_overfull.load(Ordering::Relaxed);
            let (unswept, mut chains) = (std::mem::take(&mut *self.unswept.lock()), self.chains());
            chains.retain(|chain| is_due || unswept.contains(chain) || self.failures.has(*chain));
            let failed = self.sweep(&chains, &inodes, 1, |found| self.keep_unreferenced(found));
            self.unswept.lock().extend(failed.into_iter().filter(|chain| unswept.contains(chain)));
            if is_due {
                due = clock::now() + SWEEP_INTERVAL;
            }
        }
    }

    /// Keeps only the chunks that no file names, and that may be deleted now.
    fn keep_unreferenced(&self, found: &mut Vec<Located>) {
        sleep(SWEEP_PAUSE_PER_CHUNK * found.len() as u32);
        let unreferenced = |part: &[Located]| {
            self.term.with_volume(|volume| {
                Vec::from_iter(part.iter().copied().filter(|it| volume.is_garbage(it.0, it.1)))
            })
        };
        *found = found.chunks(MIN_PAGE_CHUNKS).flat_map(unreferenced).collect();
        if !found.is_empty() && self.term.confirm() {
            tracing::debug!(chunks = found.len(), "deleting chunks that no file names");
        } else {
            found.clear();
        }
    }

    /// Lists the chunks of `inodes`, on `threads` drives at a time, and deletes those that `select` keeps. Returns the
    /// chains on which something failed.
    fn sweep(
        &self,
        chains: &[ChainId],
        inodes: &InodeRanges,
        threads: usize,
        select: impl Fn(&mut Vec<Located>) + Sync,
    ) -> Vec<ChainId> {
        let sweep_drive = |chains: &Vec<ChainId>| {
            let (usable, mut failed): (BTreeSet<_>, _) =
                chains.iter().partition(|&&chain| self.can_delete_from(chain));
            let mut cursors = Vec::from_iter(usable.into_iter().map(|chain| (chain, None)));
            while !cursors.is_empty() {
                let (pages, mut found) = (self.list_all(&cursors, inodes), Vec::new());
                for ((chain, _), page) in std::mem::take(&mut cursors).into_iter().zip(pages) {
                    let Some(page) = page.filter(|_| !self.term.has_ended()) else {
                        failed.insert(chain);
                        continue;
                    };
                    cursors
                        .extend(page.get(MAX_LISTED_FOR_EACH as usize - 1).map(|&last| (chain, Some(last))));
                    found.extend(page.into_iter().map(|chunk| (chain, chunk)));
                }
                select(&mut found);
                failed.extend(self.delete_all(&found, 1).into_iter().map(|(chain, _)| chain));
            }
            Vec::from_iter(failed)
        };
        in_parallel(&self.term.chunks.group_by_drive(chains, |chain| chain), threads, sweep_drive).concat()
    }

    /// Returns the chunks that could not be deleted.
    fn delete_all(&self, chunks: &[Located], threads: usize) -> BTreeSet<Located> {
        let delete_group = |group: &Vec<Located>| {
            if self.term.has_ended() {
                return group.clone();
            }
            let is_done = self.term.chunks.try_write_each(
                group,
                Epoch(u64::MAX),
                Operation::Delete,
                Deadline::within(TIMEOUT),
            );
            let (done, left): (Vec<_>, Vec<_>) = group.iter().zip(is_done).partition(|&(_, is_done)| is_done);
            done.into_iter()
                .for_each(|(&(chain, _), _)| _ = self.failures.watch(chain, Ok(()), clock::now()));
            left.into_iter().map(|(&chunk, _)| chunk).collect()
        };
        let left =
            in_parallel(&self.term.chunks.group_by_drive(chunks, |it| it.0), threads, delete_group).concat();
        // A chain that is down costs one timeout, and not one for each chunk.
        let failing = Mutex::new(BTreeSet::new());
        let delete_alone = |&(chain, chunk): &Located| {
            let is_failing = failing.lock().contains(&chain);
            (is_failing || !self.delete(chain, chunk)).then(|| {
                failing.lock().insert(chain);
                (chain, chunk)
            })
        };
        in_parallel(&left, THREADS, delete_alone).into_iter().flatten().collect()
    }

    /// The next page of each chain of one drive.
    fn list_all(
        &self,
        cursors: &[(ChainId, Option<ChunkId>)],
        inodes: &InodeRanges,
    ) -> Vec<Option<Vec<ChunkId>>> {
        let (chunks, deadline) = (&self.term.chunks, || Deadline::within(TIMEOUT));
        let complete = |(&(chain, after), page): (&_, Option<_>)| {
            let alone = || {
                inodes.chunks(after, MAX_LISTED_FOR_EACH, |after, limit| {
                    chunks.list(chain, after, limit, deadline())
                })
            };
            self.failures.watch(chain, page.map_or_else(alone, Ok), clock::now())
        };
        cursors
            .iter()
            .zip(chunks.try_list_each(cursors, inodes, MAX_LISTED_FOR_EACH, deadline()))
            .map(complete)
            .collect()
    }

    /// About one request for each drive at most, so that clients' small writes find few deletions ahead of them.
    fn drives_at_once(&self) -> usize {
        (self.term.chunks.chain_count() as usize).div_ceil(CHAINS_HEADED_BY_A_DRIVE).min(DRIVES_AT_ONCE)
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
        let outcome = self.term.chunks.delete(chain, chunk, Epoch(u64::MAX), deadline);
        self.failures.watch(chain, outcome, clock::now()).is_some()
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
