//! Large appends to a shared file, whose bytes go straight from their writers to the chains.
//!
//! The leader gives such a record a *placement*: the range that follows everything in the file's backlog, and the
//! chains of its chunks. Writers fill their ranges in parallel and report back, and the leader grows the file over the
//! records in order. A writer's call returns only then, so nobody has been told of a record that is not published.
//!
//! That is why a writer that dies leaves no hole. When its record reaches the front of the backlog, every placement is
//! cancelled and the period is tainted. The repair fences the writers and clears what lies past the size, and those
//! that are alive append their records again. A new leader does the same, so placements need not be stored.
//!
//! Invariants:
//! - A file with placements is in a clean, sequenced period, which was durable before any writer learned of one.
//! - A placement's range never moves. Nothing ahead of it leaves the backlog unwritten without cancelling it.
//! - A record is published only with the outcome of the call that reported it written, and so once.
//! - A chunk is bound only when a record in it is published, so a bound chunk exists.

use std::collections::BTreeMap;
use std::ops::Range;

use catena_types::sabotage::Bug;
use catena_types::{CHUNK_BYTES, ClientId, InodeId, Layout, Run, Stripe};
use catena_wire::meta::{DIRECT_APPEND_BYTES_MAX, Error, Placement, Reply, Serial};

use super::calls::Waiter;
use super::writing::indexes;
use super::{Attempt, Halt, Volume};
use crate::tree::{Outcome, Taint};

/// For each file. It also bounds the work that is repeated when a writer is lost.
const PLACEMENTS_MAX: usize = 1024;
const STRIPE_CHAINS_MAX: usize = 1024;
/// A file takes a new stripe after this many chunks, so that a large one spreads over the fleet in few runs.
const STRIPE_CHUNKS_MAX: u64 = 4096;

/// A writer, and the sequence number of the call that asked for the placement.
type Key = (ClientId, u64);

/// One file's placements. Each also has a record without bytes in the backlog, which gives its position.
#[derive(Debug, Default)]
pub struct Placements {
    pending: BTreeMap<Key, Pending>,
    /// The total length of `pending`.
    bytes: u64,
    /// Where their chunks are, or are to be created.
    planned: Layout,
    /// A writer has found an unhealthy chain in the current stripe.
    wants_new_stripe: bool,
}

#[derive(Debug)]
struct Pending {
    serial: Serial,
    range: Range<u64>,
    progress: Progress,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Progress {
    Writing,
    /// The call with this sequence number has reported it, and waits for its outcome.
    Written(u64),
    Withdrawn,
}

impl Placements {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn planned(&self) -> &Layout {
        &self.planned
    }

    /// For the first, once it is published. No plan outlives the last, as the file may then be truncated.
    fn remove(&mut self, key: Key) {
        let Pending { range, .. } = self.pending.remove(&key).expect("it has just been published");
        self.bytes -= range.end - range.start;
        let still_needed =
            if self.pending.is_empty() { u64::MAX } else { range.end / u64::from(CHUNK_BYTES) };
        self.planned.unbind(0..still_needed);
    }
}

impl Volume {
    /// A retry gets the same placement.
    pub(super) fn place_append(
        &mut self,
        waiter: &Waiter,
        inode: InodeId,
        length: u64,
        offered: &Stripe,
        oldest: Option<Serial>,
    ) -> Attempt<Reply> {
        let key = (waiter.client, waiter.sequence);
        if let Some(placement) = self.placement(inode, key) {
            return Ok(Reply::Placed(placement));
        }
        if !(1..=DIRECT_APPEND_BYTES_MAX).contains(&length)
            || !(1..=STRIPE_CHAINS_MAX).contains(&offered.width())
            || self.session(waiter.client).backlogged.contains(&waiter.sequence)
        {
            return Err(Error::Invalid.into());
        }
        self.check_none_lost(waiter.client, inode, oldest)?;
        self.admit_append(waiter.client, inode, length)?;
        let offset = self.end_of_backlog(inode);
        if self.must_wait_for_placement(inode, offset) {
            return Err(Halt::Wait(inode));
        }
        let serial = self.enqueue_direct(inode, waiter);
        let range = offset..offset + length;
        self.plan_chunks(inode, indexes(&range), offered);
        let placements = self.placements_mut(inode);
        placements.bytes += length;
        placements.pending.insert(key, Pending { serial, range, progress: Progress::Writing });
        Ok(Reply::Placed(self.placement(inode, key).expect("it was just made")))
    }

    /// Takes a writer's report. A record that was written is answered from its outcome, once it is published.
    pub(super) fn finish_append(
        &mut self,
        waiter: &Waiter,
        inode: InodeId,
        placed_by: u64,
        written: Option<Serial>,
        has_poor_chain: bool,
    ) -> Attempt<Reply> {
        // A delayed copy of that call must not get a placement, which nobody would fill.
        self.session(waiter.client).failed.insert(placed_by, Error::Recalled);
        let placements = &mut self.backlogs.get_mut(&inode).ok_or(Error::Recalled)?.placements;
        let pending = placements.pending.get_mut(&(waiter.client, placed_by)).ok_or(Error::Recalled)?;
        if pending.progress == Progress::Writing {
            let is_written = written == Some(pending.serial) || Bug::WithdrawnAppendPublished.is_on();
            pending.progress =
                if is_written { Progress::Written(waiter.sequence) } else { Progress::Withdrawn };
            placements.wants_new_stripe |= has_poor_chain;
            self.unwritten.insert(inode);
        }
        match written {
            None => Ok(Reply::Done),
            Some(_) if pending.progress == Progress::Written(waiter.sequence) => Err(Halt::Wait(inode)),
            Some(_) => Err(Error::Recalled.into()),
        }
    }

    /// Publishes the record at the front of the backlog if it is written, and cancels it if it never will be. Returns
    /// whether it was published. The file must have no job, which could bind one of the same chunks.
    pub(super) fn decide_placement(&mut self, inode: InodeId, key: Key) -> bool {
        let placements = &self.backlogs[&inode].placements;
        let Pending { range, progress, .. } = &placements.pending[&key];
        let (range, chunks) = (range.clone(), placements.planned.slice(indexes(range)));
        let file = &self.tree.inodes[&inode];
        assert_eq!(range.start, file.record.size, "the placements of inode {inode} have moved");
        // A write into a hole may have had one of these chunks bound on another chain.
        let is_in_place =
            chunks.places().all(|(index, place)| file.layout.place(index).is_none_or(|bound| bound == place));
        match *progress {
            Progress::Writing if self.sessions.contains_key(&key.0) && !self.is_lapsed(key.0) => {}
            Progress::Written(sequence) if is_in_place => {
                self.placements_mut(inode).remove(key);
                self.bind(inode, chunks);
                self.conclude_batch(inode, 1, |volume, _| {
                    volume.conclude(key.0, sequence, Outcome::Appended { offset: range.start });
                });
                self.grow(inode, range.end);
                return true;
            }
            _ if Bug::CancelledAppendsUnfenced.is_on() => self.cancel_placements(inode),
            _ => self.add_taint(inode, Taint::Ragged),
        }
        false
    }

    /// For a file that has been tainted, since its repair will clear whatever they have written.
    pub(super) fn cancel_placements(&mut self, inode: InodeId) {
        let Some(backlog) = self.backlogs.get_mut(&inode) else { return };
        if !std::mem::take(&mut backlog.placements).pending.is_empty() {
            self.drop_direct_records(inode);
            self.littered.insert(inode);
            self.woken.insert(inode);
        }
    }

    fn placement(&self, inode: InodeId, key: Key) -> Option<Placement> {
        let placements = &self.backlogs.get(&inode)?.placements;
        let Pending { serial, range, .. } = placements.pending.get(&key)?;
        Some(Placement {
            serial: *serial,
            epoch: self.tree.periods[&inode].epoch,
            offset: range.start,
            chunks: placements.planned.slice(indexes(range)),
            bound: self.tree.inodes[&inode].layout.slice(indexes(range)),
        })
    }

    /// Whether there are too many, or the leader's own job may be choosing a chain for the chunk at `offset`.
    fn must_wait_for_placement(&self, inode: InodeId, offset: u64) -> bool {
        let Some(backlog) = self.backlogs.get(&inode) else { return false };
        let index = offset / u64::from(CHUNK_BYTES);
        let is_undecided = backlog.placements.planned.place(index).is_none()
            && self.tree.inodes[&inode].layout.place(index).is_none();
        backlog.placements.pending.len() >= PLACEMENTS_MAX || is_undecided && self.is_busy(inode)
    }

    fn plan_chunks(&mut self, inode: InodeId, indexes: Range<u64>, offered: &Stripe) {
        let generation = self.tree.periods[&inode].epoch.0;
        let stripe = self.next_stripe(inode, generation, offered);
        let mut chunks = Layout::from_iter([Run { indexes: indexes.clone(), generation, stripe }]);
        chunks.overlay(&self.tree.inodes[&inode].layout.slice(indexes.clone()));
        let planned = &mut self.placements_mut(inode).planned;
        chunks.overlay(&planned.slice(indexes));
        planned.overlay(&chunks);
    }

    /// Every writer offers a stripe of its own. Keeping to one for a good while keeps the layout small.
    fn next_stripe(&mut self, inode: InodeId, generation: u64, offered: &Stripe) -> Stripe {
        let placements = &mut self.backlogs.get_mut(&inode).expect("the file is marked").placements;
        let published = self.tree.inodes[&inode].layout.runs().last();
        let latest = placements.planned.runs().last().or(published);
        let Some(latest) = latest.filter(|run| run.generation == generation) else { return offered.clone() };
        let used = published.filter(|run| run.stripe == latest.stripe).map_or(0, Run::length);
        let is_unwanted = std::mem::take(&mut placements.wants_new_stripe) && used >= offered.width() as u64;
        let is_narrow = 2 * latest.stripe.width() <= offered.width();
        if is_unwanted || is_narrow || used >= STRIPE_CHUNKS_MAX { offered } else { &latest.stripe }.clone()
    }

    fn placements_mut(&mut self, inode: InodeId) -> &mut Placements {
        &mut self.backlogs.get_mut(&inode).expect("a file with placements is marked").placements
    }
}
