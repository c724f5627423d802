//! Large appends to a shared file, whose bytes go straight from their writers to the chains.
//!
//! Such a *direct* record is ordered, kept by its writer and handed to a new leader like [any
//! other](super::appends), except that meta learns only its length. The writer then asks for a *placement*:
//! the record's offset, and the chains of its chunks. Writers fill their placements in parallel, and the
//! leader grows the file over the records in order.
//!
//! A writer that dies leaves no hole, because a placement is provisional. When the dead writer's record
//! reaches the front of the backlog it is dropped, and the write epoch is tainted, which cancels every
//! placement. The repair fences the writers and clears what lies past the size. The other records keep their
//! order, and are placed and written again. A new leader does the same, so placements are not stored.
//!
//! Invariants:
//! - A file with placements is in a clean, sequenced write epoch, which was durable before any writer learned
//!   of one.
//! - A placement never moves: no record leaves the backlog unwritten while the file has placements.
//! - The direct records that have placements come before those that do not.
//! - A chunk is bound only when a record in it is published, so a bound chunk exists.

use std::collections::BTreeMap;
use std::ops::Range;

use catena_types::sabotage::Bug;
use catena_types::{CHUNK_BYTES, ClientId, InodeId, Layout, Run, Stripe};
use catena_wire::meta::{
    Error, MAX_DIRECT_APPEND_BYTES, Ordered, Placement, PlacementOutcome, Reply, Serial,
};

use super::queues::Reason;
use super::waiters::Waiter;
use super::writing::indexes;
use super::{Attempt, AttemptError, Volume};
use crate::tree::{Loss, Outcome, Taint};

/// Limits on each file's direct records. They bound the wait of a `stat`, and the work that is repeated when
/// a writer is lost.
const MAX_DIRECT_RECORDS: usize = 1024;
const MAX_DIRECT_BYTES: u64 = 1 << 30;
const MAX_STRIPE_CHAINS: usize = 1024;
/// A file takes a new stripe after this many chunks, so that a large one spreads over the cluster in few
/// runs.
const MAX_STRIPE_CHUNKS: u64 = 4096;

/// A writer, and the sequence number of the call that ordered its record.
pub(super) type Key = (ClientId, u64);

/// The state of the direct records in one file's backlog.
#[derive(Debug, Default)]
pub struct DirectRecords {
    records: BTreeMap<Key, DirectRecord>,
    /// Their total length.
    bytes: u64,
    /// How many of them have no placement.
    unplaced: usize,
    /// Where the chunks of the placements are, or are to be created.
    planned: Layout,
    /// A writer has found an unhealthy chain in the current stripe.
    wants_new_stripe: bool,
}

#[derive(Debug)]
struct DirectRecord {
    serial: Serial,
    length: u64,
    placed: Option<Placed>,
}

#[derive(Clone, Copy, Debug)]
struct Placed {
    id: Serial,
    offset: u64,
    /// Its writer's report, once there is one.
    filled: Option<PlacementOutcome>,
}

impl DirectRecords {
    pub fn has_records_of(&self, client: ClientId) -> bool {
        self.records.range((client, 0)..=(client, u64::MAX)).next().is_some()
    }

    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    pub(super) fn planned(&self) -> &Layout {
        &self.planned
    }

    pub(super) fn insert(&mut self, key: Key, serial: Serial, length: u64) {
        self.records.insert(key, DirectRecord { serial, length, placed: None });
        self.bytes += length;
        self.unplaced += 1;
    }

    /// For a record that has left the backlog. No plan outlives the last placement, as the file may then be
    /// truncated.
    pub(super) fn remove(&mut self, key: Key) {
        let Some(DirectRecord { length, placed, .. }) = self.records.remove(&key) else { return };
        self.bytes -= length;
        match placed {
            None => self.unplaced -= 1,
            Some(_) if self.records.len() == self.unplaced => self.planned = Layout::default(),
            Some(placed) => self.planned.unbind(0..(placed.offset + length) / u64::from(CHUNK_BYTES)),
        }
    }

    /// Returns whether any record had a placement.
    fn cancel_placements(&mut self) -> bool {
        self.records.values_mut().for_each(|record| record.placed = None);
        self.planned = Layout::default();
        std::mem::replace(&mut self.unplaced, self.records.len()) < self.records.len()
    }
}

impl Volume {
    /// Gives a direct record its place in the order. Unlike a small record's, a retry is told it again, since
    /// only the writer can write the record.
    pub(super) fn order_direct(
        &mut self,
        waiter: &Waiter,
        inode: InodeId,
        length: u64,
        oldest: Option<Serial>,
    ) -> Attempt<Reply> {
        let key = (waiter.client, waiter.sequence);
        let direct = self.backlogs.get(&inode).map(|backlog| &backlog.direct);
        let is_full =
            direct.is_some_and(|it| it.records.len() >= MAX_DIRECT_RECORDS || it.bytes >= MAX_DIRECT_BYTES);
        let ordered = match direct.and_then(|direct| direct.records.get(&key)) {
            Some(record) => Ordered { serial: record.serial, durable_below: Serial(0) },
            None if !(1..=MAX_DIRECT_APPEND_BYTES).contains(&length)
                || self.sessions.get(&key.0).is_some_and(|session| session.backlogged.contains(&key.1)) =>
            {
                return Err(Error::Invalid.into());
            }
            None if is_full => return Err(AttemptError::Queue(inode, Reason::DirectSpace)),
            None => self.enqueue_direct(waiter, inode, length, oldest)?,
        };
        let may_return = self.record_may_return_early(inode, key);
        Ok(Reply::OrderedDirect { ordered, as_of: self.next_serial(), may_return })
    }

    /// Takes a writer's report on its last placement. Answers with a new one, or with the record's outcome.
    pub(super) fn place_direct(
        &mut self,
        waiter: &Waiter,
        inode: InodeId,
        ordered_by: u64,
        offered: &Stripe,
        report: Option<(Serial, PlacementOutcome)>,
    ) -> Attempt<Reply> {
        let key = (waiter.client, ordered_by);
        if let Some(&outcome) = self.tree.outcomes.get(&key) {
            return self.reply_from_outcome(waiter, outcome);
        } else if !(1..=MAX_STRIPE_CHAINS).contains(&offered.width()) {
            return Err(Error::Invalid.into());
        }
        let direct = &mut self.backlogs.get_mut(&inode).ok_or(Error::Revoked)?.direct;
        match (&mut direct.records.get_mut(&key).ok_or(Error::Revoked)?.placed, report) {
            (Some(placed), Some((id, filled))) if placed.id == id => {
                if placed.filled.is_none() {
                    placed.filled = Some(filled);
                    direct.wants_new_stripe |=
                        filled == PlacementOutcome::Written { has_unhealthy_chain: true };
                    self.backlogs.schedule(inode);
                }
                return Err(AttemptError::Queue(inode, Reason::Publication));
            }
            (Some(_), _) => {}
            // If the file cannot be repaired, the whole backlog is lost, and this call is answered from that.
            (None, _) => self.place_all(inode, offered).map_err(|_| AttemptError::Wait(inode))?,
        }
        Ok(Reply::Placed(self.placement(inode, key)))
    }

    /// Publishes the direct record at the front of the backlog if it is written, and cancels all placements
    /// if it will not be. Returns whether the record has left the backlog. The file must have no job, which
    /// could bind its chunks.
    pub(super) fn decide_direct(&mut self, inode: InodeId, key: Key) -> bool {
        let DirectRecord { length, placed, .. } = self.backlogs[&inode].direct.records[&key];
        let loss = match placed {
            Some(Placed { offset, filled: Some(filled), .. })
                if matches!(filled, PlacementOutcome::Written { .. })
                    || Bug::UnwrittenAppendPublished.is_on() =>
            {
                if self.publish_direct(inode, key, offset..offset + length) {
                    return true;
                }
                None
            }
            Some(Placed { filled: Some(PlacementOutcome::Refused { is_full: true }), .. })
                if self.may_place_appends_again(inode) =>
            {
                None
            }
            Some(Placed { filled: Some(PlacementOutcome::Refused { is_full }), .. }) => {
                Some(if is_full { Loss::NoSpace } else { Loss::Damaged })
            }
            Some(Placed { filled: Some(_), .. }) => None,
            _ if self.is_writer_lost(inode, key.0) => Some(Loss::Overtaken),
            _ => return false,
        };
        if Bug::CancelledAppendsUnfenced.is_on() {
            self.cancel_placements(inode);
        } else {
            self.add_taint(inode, Taint::DirtyTail);
        }
        loss.inspect(|&loss| self.lose_records_of(inode, key.0, loss)).is_some()
    }

    /// Cancels the placements of a file that has been tainted, since its repair will clear whatever was
    /// written to them.
    pub(super) fn cancel_placements(&mut self, inode: InodeId) {
        if self.backlogs.get_mut(&inode).is_some_and(|backlog| backlog.direct.cancel_placements()) {
            self.cleanup.request_sweep(inode);
            self.waiters.wake(inode);
        }
    }

    /// A silent writer's appends may have returned, so they are kept for it until someone else wants the
    /// file.
    fn is_writer_lost(&self, inode: InodeId, client: ClientId) -> bool {
        let is_wanted = || {
            self.waiters.clients_on(inode).any(|waiter| waiter != client)
                || self.backlogs.has_records_of_others(inode, client)
        };
        let is_forgotten = || self.tree.orphans.contains(&inode) && self.leases.get(inode, client).is_none();
        self.sessions.get(&client).is_none() || self.has_forfeited(client) && (is_wanted() || is_forgotten())
    }

    /// Returns false if a write into a hole has had one of the record's chunks bound on another chain.
    fn publish_direct(&mut self, inode: InodeId, key: Key, range: Range<u64>) -> bool {
        let chunks = self.backlogs[&inode].direct.planned.slice(indexes(&range));
        let file = &self.tree.inodes[&inode];
        assert_eq!(range.start, file.record.size, "the placements of inode {inode} have moved");
        if chunks.places().any(|(index, place)| file.layout.place(index).is_some_and(|bound| bound != place))
        {
            return false;
        }
        self.bind(inode, chunks);
        let outcome = Outcome::Appended { offset: range.start };
        self.finish_batch(inode, 1, |volume, _| volume.record_outcome(key.0, key.1, outcome));
        self.grow(inode, range.end);
        true
    }

    fn placement(&self, inode: InodeId, key: Key) -> Placement {
        let direct = &self.backlogs[&inode].direct;
        let DirectRecord { length, placed, .. } = direct.records[&key];
        let Placed { id, offset, .. } = placed.expect("the record has been placed");
        let indexes = indexes(&(offset..offset + length));
        Placement {
            id,
            epoch: self.tree.write_epochs[&inode].epoch,
            offset,
            chunks: direct.planned.slice(indexes.clone()),
            bound: self.tree.inodes[&inode].layout.slice(indexes),
            dense_size: self.tree.inodes[&inode].dense_size(),
        }
    }

    /// Places every direct record that has no placement. There must be one.
    fn place_all(&mut self, inode: InodeId, offered: &Stripe) -> Attempt {
        self.complete_backlog(inode)?;
        self.begin_sequencing(inode)?;
        let direct = &self.backlogs[&inode].direct;
        let unplaced = Vec::from_iter(self.direct_ranges_from_last(inode).take(direct.unplaced));
        let first = indexes(&unplaced[unplaced.len() - 1].1).start;
        // The leader's own job may be choosing a chain for that chunk.
        if self.jobs.is_busy(inode)
            && direct.planned.place(first).or(self.tree.inodes[&inode].layout.place(first)).is_none()
        {
            return Err(AttemptError::Wait(inode));
        }
        for (key, range) in unplaced.into_iter().rev() {
            self.plan_chunks(inode, indexes(&range), offered);
            let placed = Some(Placed { id: self.next_serial(), offset: range.start, filled: None });
            let direct = self.direct_mut(inode);
            direct.records.entry(key).and_modify(|record| record.placed = placed);
            direct.unplaced -= 1;
        }
        Ok(())
    }

    fn plan_chunks(&mut self, inode: InodeId, indexes: Range<u64>, offered: &Stripe) {
        let generation = self.tree.write_epochs[&inode].epoch.0;
        let stripe = self.next_stripe(inode, generation, offered);
        let mut chunks = Layout::from_iter([Run { indexes: indexes.clone(), generation, stripe }]);
        chunks.overlay(&self.tree.inodes[&inode].layout.slice(indexes.clone()));
        let planned = &mut self.direct_mut(inode).planned;
        chunks.overlay(&planned.slice(indexes));
        planned.overlay(&chunks);
    }

    /// Every writer offers a stripe of its own. Keeping to one for a good while keeps the layout small.
    fn next_stripe(&mut self, inode: InodeId, generation: u64, offered: &Stripe) -> Stripe {
        let direct = &mut self.backlogs.get_mut(&inode).expect("the file is marked").direct;
        let published = self.tree.inodes[&inode].layout.runs().last();
        let latest = direct.planned.runs().last().or(published);
        let Some(latest) = latest.filter(|run| run.generation == generation) else { return offered.clone() };
        let used = published.filter(|run| run.stripe == latest.stripe).map_or(0, Run::length);
        let is_unwanted = std::mem::take(&mut direct.wants_new_stripe) && used >= offered.width() as u64;
        let is_narrow = 2 * latest.stripe.width() <= offered.width();
        if is_unwanted || is_narrow || used >= MAX_STRIPE_CHUNKS { offered } else { &latest.stripe }.clone()
    }

    fn direct_mut(&mut self, inode: InodeId) -> &mut DirectRecords {
        &mut self.backlogs.get_mut(&inode).expect("a file with records is marked").direct
    }
}
