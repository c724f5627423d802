//! Range leases: a shared writer's exclusive right to fill some of a file's holes.
//!
//! The holder buffers its writes to those chunks and creates them on chains of its own choice, as an owner
//! does. It *publishes* them later, in one call that binds the chunks, grows the file and returns the lease.
//! Every other use of a hole, or of the end of a shared file, already asks meta first. Meta recalls the lease
//! then, so the buffering is invisible.
//!
//! Invariants:
//! - Leases cover only holes, and overlap neither each other nor a chunk that a job is creating. So in one
//!   write epoch an index has one creator, and the write epoch's epoch serves as every chunk's generation.
//! - A lease is durable, and ends at the latest with its holder's `SharedWrite` mode. A holder that is lost
//!   taints the write epoch. Its chunks are never bound, so the sweep collects them.
//! - No exact size is reported, and no append is ordered, while a lease reaches past the size.
//! - The times that `stat` reports are no earlier than any write that has been buffered under a lease.

use std::collections::BTreeMap;
use std::ops::Range;

use catena_types::sabotage::Bug;
use catena_types::{CHUNK_BYTES, ClientId, Epoch, InodeId, MAX_FILE_BYTES, Moment};
use catena_wire::meta::{Error, LeaseMode, Leased, MAX_LEASED_CHUNKS, Notice, Publication, Reply, Serial};

use super::journal::Gate;
use super::queues::Reason;
use super::range_index::{RECALL_INTERVAL, RangeLease};
use super::writing::indexes;
use super::{Attempt, AttemptError, Volume};
use crate::tree::{Change, Taint};

const CHUNK: u64 = CHUNK_BYTES as u64;

/// When each recent recall of a range was sent, by file, first index and end.
#[derive(Debug, Default)]
pub struct RangeRecalls(BTreeMap<(InodeId, u64, u64), Moment>);

impl RangeRecalls {
    /// Returns false if the same recall was sent too recently to be repeated.
    fn insert(&mut self, inode: InodeId, indexes: Range<u64>, now: Moment) -> bool {
        let key = (inode, indexes.start, indexes.end);
        let is_new = !self.0.contains_key(&key);
        self.0.entry(key).or_insert(now);
        is_new
    }

    pub fn forget_old(&mut self, now: Moment) {
        self.0.retain(|_, sent| now - *sent < RECALL_INTERVAL);
    }
}

impl Volume {
    pub(super) fn inherit_range_leases(&mut self) {
        for (&(inode, start), &(end, holder)) in &self.tree.range_leases {
            self.range_index.insert(inode, RangeLease::new(start..end, holder, Serial(0)));
        }
    }

    fn add_range_lease(&mut self, inode: InodeId, lease: RangeLease) {
        let Range { start, end } = lease.indexes;
        self.change(Change::RangeLease { inode, start, lease: Some((end, lease.holder)) });
        self.range_index.insert(inode, lease);
    }

    /// Leases the first hole in `needed`, and the holes that follow it up to `ahead` chunks past `needed`.
    /// Returns their indexes, which are empty if the write should be made without a lease.
    pub(super) fn lease_range(
        &mut self,
        client: ClientId,
        inode: InodeId,
        epoch: Epoch,
        needed: Range<u64>,
        ahead: u64,
    ) -> Attempt<Range<u64>> {
        let end = needed.end.saturating_add(ahead).min(indexes(&(0..MAX_FILE_BYTES)).end);
        if needed.is_empty() || end < needed.end || end - needed.start > MAX_LEASED_CHUNKS {
            return Err(Error::Invalid.into());
        }
        self.tree.file(inode)?;
        self.contention.record_shared_use(inode, client, self.now.moment);
        self.check_shared_writer(client, inode, epoch)?;
        self.expect_writes_in_place(inode);
        self.recall_ranges(inode, needed.clone())?;
        // That may have taken an expired writer's lease.
        self.check_shared_writer(client, inode, epoch)?;
        let layout = &self.tree.inodes[&inode].layout;
        let first_hole = needed.clone().find(|&index| layout.place(index).is_none());
        // A lone write that extends a followed file has to wait for its announcement anyway, so a lease would only risk an error.
        let is_lone =
            ahead == 0 && needed.end > self.tree.end_index(inode) && self.has_other_follower(inode, client);
        let Some(start) = first_hole.filter(|_| !is_lone && !self.has_other_appender(inode, client)) else {
            return Ok(0..0);
        };
        if self.waiters.is_blocked(inode) {
            return Err(AttemptError::Queue(inode, Reason::Turn));
        } else if self.jobs.is_being_created(inode, start) {
            return Err(AttemptError::Wait(inode));
        }
        let end = if self.backlogs.is_pending(inode) { end.min(self.tree.end_index(inode)) } else { end };
        let end = end.min(start.saturating_add(self.spare_bytes() / CHUNK));
        let is_free = |&index: &u64| {
            layout.place(index).is_none()
                && !self.tree.is_leased(inode, index)
                && !self.jobs.is_being_created(inode, index)
        };
        let leased = start..start + (start..end).take_while(is_free).count() as u64;
        if !leased.is_empty() {
            let granted = self.next_serial();
            self.add_range_lease(inode, RangeLease::new(leased.clone(), client, granted));
            self.quota_ledger.add_grant(inode, (leased.end - start) * CHUNK);
            self.room.hold((leased.end - start) * CHUNK);
            if self.has_other_writer(inode, client) {
                self.contention.record_slice(inode, self.now.moment);
            }
        }
        Ok(leased)
    }

    pub(super) fn leased(
        &self,
        inode: InodeId,
        needed: &Range<u64>,
        indexes: Range<u64>,
    ) -> Result<Reply, Error> {
        let file = self.tree.file(inode)?;
        Ok(Reply::Leased(Leased {
            indexes,
            bound: file.layout.slice(needed.clone()),
            size: file.record.size,
        }))
    }

    /// Allowed while the holder's mode is recalled or the write epoch is tainted, because its writes have
    /// returned already.
    pub(super) fn publish(&mut self, client: ClientId, publication: &Publication) -> Result<(), Error> {
        let &Publication { inode, epoch, ref returned, ref bound, ref discarded, size, gaps_end, last_write } =
            publication;
        if self.leases.get(inode, client).is_none_or(|hold| hold.mode != LeaseMode::SharedWrite(epoch)) {
            return Err(Error::Revoked);
        }
        self.check_publication(client, publication)?;
        returned.iter().for_each(|indexes| self.end_range_leases(inode, indexes));
        self.room.spend(bound.chunk_count() * CHUNK);
        self.bind(inode, bound.clone());
        self.discard_losers(inode, epoch, discarded);
        if gaps_end > self.tree.inodes[&inode].record.size {
            self.record_gap(inode, gaps_end.min(size));
        }
        if !bound.is_empty() {
            self.update(inode, |record| record.size = record.size.max(size));
            self.cover_write(inode, client, last_write);
        }
        self.cut_dropped_sizes(inode);
        Ok(())
    }

    /// Everything that a publication touches must be leased to its sender.
    fn check_publication(&self, client: ClientId, publication: &Publication) -> Result<(), Error> {
        let Publication { inode, epoch, returned, bound, discarded, size, .. } = publication;
        let is_held = |indexes: &Range<u64>| {
            let own = self.tree.range_leases_in(*inode, indexes.clone()).filter(|lease| lease.1 == client);
            let held = own.map(|(leased, _)| leased.end.min(indexes.end) - leased.start.max(indexes.start));
            !indexes.is_empty() && held.sum::<u64>() == indexes.end - indexes.start
        };
        let is_returned = |indexes: &Range<u64>| {
            let holder = returned.get(returned.partition_point(|it| it.end <= indexes.start));
            holder.is_some_and(|it| it.start <= indexes.start && indexes.end <= it.end)
        };
        let is_valid = returned.iter().all(is_held)
            && returned.is_sorted_by(|one, next| one.end < next.start)
            && bound.runs().iter().all(|run| run.generation == epoch.0 && is_returned(&run.indexes))
            && discarded.iter().all(|&(index, _)| bound.place(index).is_some())
            && *size <= MAX_FILE_BYTES
            && size.div_ceil(CHUNK) == bound.end();
        if !is_valid {
            return Err(Error::Invalid);
        }
        self.tree.check_may_add_runs(*inode, bound)
    }

    /// Succeeds once no chunk at these indexes is leased.
    pub(super) fn recall_ranges(&mut self, inode: InodeId, indexes: Range<u64>) -> Attempt {
        let mut outcome = Ok(());
        for (leased, holder) in Vec::from_iter(self.tree.range_leases_in(inode, indexes.clone())) {
            if !self.take_range(inode, holder, leased.start.max(indexes.start)..leased.end.min(indexes.end)) {
                outcome = Err(AttemptError::Wait(inode));
            }
        }
        outcome
    }

    /// Succeeds once the range leases that had been granted by `serial` are gone, but for those of `spared`. Later leases
    /// have no write that had returned by then, so the file's other writers carry on.
    ///
    /// All the calls that wait share each lease's recall, and an attempt looks no further than the oldest lease.
    pub(super) fn flush_ranges(
        &mut self,
        inode: InodeId,
        serial: Serial,
        spared: Option<ClientId>,
    ) -> Attempt {
        let (must_go, now) = (|lease: &&RangeLease| Some(lease.holder) != spared, self.now.moment);
        let due = Vec::from_iter(self.range_index.due_recalls(inode, serial, now).filter(must_go).cloned());
        due.iter().for_each(|lease| self.range_index.record_recall(inode, lease.indexes.start, now));
        due.into_iter().for_each(|lease| _ = self.take_range(inode, lease.holder, lease.indexes));
        loop {
            let oldest = self.range_index.granted_by(inode, serial).find(must_go).map(|lease| lease.holder);
            match oldest {
                Some(holder) if self.take_mode_if_forfeited(inode, holder) => {}
                Some(_) => return Err(AttemptError::Queue(inode, Reason::EarlierRanges)),
                None => return Ok(()),
            }
        }
    }

    /// Succeeds once no other client has a range lease on the file, and keeps new leases out until then.
    pub(super) fn recall_ranges_of_others(&mut self, inode: InodeId, client: ClientId) -> Attempt {
        self.flush_ranges(inode, Serial(u64::MAX), Some(client))
            .map_err(|_| self.waiters.block_for(inode, Reason::EarlierRanges))
    }

    /// Succeeds once no buffered write can lie past the size. Only the highest lease is recalled, because the
    /// size that its holder publishes usually covers all the others.
    pub(super) fn recall_ranges_past_end(&mut self, inode: InodeId) -> Attempt {
        while !Bug::SizeIgnoresRangeLeases.is_on() {
            let first = self.tree.end_index(inode);
            let Some((leased, holder)) = self.tree.range_leases_in(inode, first..u64::MAX).next() else {
                break;
            };
            if !self.take_range(inode, holder, leased.start.max(first)..leased.end) {
                return Err(self.waiters.block_for(inode, Reason::RangesPastEnd));
            }
        }
        Ok(())
    }

    /// Recalls the range leases of all live clients.
    pub(super) fn ask_to_publish_ranges(&mut self) {
        for ((inode, start), (end, holder)) in self.tree.range_leases.clone() {
            if !self.tree.is_expired(holder) {
                self.take_range(inode, holder, start..end);
            }
        }
    }

    /// Returns whether the lease is gone. Otherwise it has been recalled.
    fn take_range(&mut self, inode: InodeId, holder: ClientId, indexes: Range<u64>) -> bool {
        if self.tree.is_expired(holder) {
            return self.take_mode_if_forfeited(inode, holder);
        }
        if self.tree.taint(inode) != Taint::Clean {
            // The holder may have abandoned its leases, in a release that a newer grant of its mode overtook.
            self.send_recall(inode, holder, false, true);
        }
        let (first, end) = (indexes.start, indexes.end);
        if self.range_recalls.insert(inode, indexes, self.now.moment) {
            let serial = self.next_serial();
            self.notify(holder, Gate::default(), Notice::RecallRange { inode, serial, first, end });
        }
        false
    }

    /// For a client whose mode is ending.
    pub(super) fn drop_range_leases(&mut self, inode: InodeId, client: ClientId) {
        let held = Vec::from_iter(self.range_index.held_by(inode, client).map(|lease| lease.indexes.clone()));
        held.iter().for_each(|leased| self.end_range_leases(inode, leased));
        self.cut_dropped_sizes(inode);
    }

    /// Whatever a lease covers outside `indexes` stays leased.
    fn end_range_leases(&mut self, inode: InodeId, indexes: &Range<u64>) {
        for (leased, _) in Vec::from_iter(self.tree.range_leases_in(inode, indexes.clone())) {
            self.change(Change::RangeLease { inode, start: leased.start, lease: None });
            let whole = self.range_index.remove(inode, leased.start);
            for rest in [leased.start..indexes.start, indexes.end..leased.end] {
                if !rest.is_empty() {
                    self.add_range_lease(inode, whole.part(rest));
                }
            }
        }
        self.quota_ledger.reduce_grant(inode, (indexes.end - indexes.start) * CHUNK);
        self.room.release((indexes.end - indexes.start) * CHUNK);
        self.waiters.wake(inode);
    }
}
