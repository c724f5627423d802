//! Appends to a shared file, which the leader puts in order at once and writes afterwards.
//!
//! An append does not tell its caller its offset. So it may return as soon as it has its place in the file's
//! *backlog*, on two conditions: nobody sees the file without the record, and only the loss of the writer's
//! host can lose it. The writer therefore keeps its record until it is durable, and hands it to a new leader
//! after a failover. A large record is ordered in the same backlog, but [its writer writes
//! it](super::direct_appends).
//!
//! Invariants:
//! - Records are written in the order of their serials, and each is published together with its call's
//!   outcome, so none is published twice.
//! - No size or layout is reported, and nothing else changes the size, before the records that came earlier
//!   are written.
//! - A record is acknowledged early only once the file is durably marked in `Tree::appending`. A new leader
//!   takes such a file's backlog to be incomplete until every live session has joined.
//! - While another client is an [appender](super::syncs), a small append returns early only if the backlog is late and
//!   has no earlier large record of its host. A large one never does. `Tree::early_appends` names the clients whose appends
//!   may have returned early, so a new leader knows whether a missing writer has taken any with it.
//! - A record is not acknowledged early while the file ends in a chunk that may be overwritten. A later
//!   overwrite goes straight to the chain and would arrive first, so a reader could see the overwrite without
//!   the earlier append.
//! - For the same reason, the size of such a file is not reported while an earlier write may be in that chunk
//!   unpublished.
//! - Once the file has gone on without a record, neither that record nor its writer's later records are ever
//!   written. The file's entry in `Tree::appending` has the lowest serial that may still be written.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Index, Range};
use std::time::Duration;

use bytes::Bytes;
use catena_types::{CHUNK_BYTES, ClientId, Feature, InodeId, Layout, MAX_FILE_BYTES, Moment};
use catena_wire::meta::{
    Error, MAX_APPEND_BYTES, MAX_DIRECT_APPEND_BYTES, Operation, Ordered, PendingAppend, Reply, SHARED_IDLE,
    Serial, Unsynced,
};

use super::direct_appends::{DirectRecords, Key};
use super::journal::Gate;
use super::queues::Reason;
use super::waiters::Waiter;
use super::{Attempt, AttemptError, Volume};
use crate::tree::{Change, FIRST_CLIENT, LAST_CLIENT, Loss, Outcome, Taint, WriteEpoch};

const BATCH_BYTES: usize = 16 << 20;
const MAX_BACKLOG_BYTES: usize = 2 * BATCH_BYTES;
/// Above this total, each file's backlog takes only one record at a time, so that stuck files cannot keep
/// others out.
const BUSY_BYTES: usize = 256 << 20;
const MAX_ALL_BACKLOGS_BYTES: usize = 1 << 30;
/// What a record costs besides its bytes.
const OVERHEAD_BYTES: usize = 128;
/// A backlog is *late* if its first record has waited this long. Small appends then stop waiting for the drives.
const LATE_AFTER: Duration = Duration::from_millis(500);
/// Stands for the last early append of a writer that may make more, so that those need no commit.
const ANY_SERIAL: Serial = Serial(u64::MAX);

/// One file's appends that have been ordered but not yet published.
#[derive(Debug, Default)]
pub struct Backlog {
    /// In order, once complete. The first few may be in the file's job.
    records: VecDeque<Record>,
    cost_bytes: usize,
    /// Those of `records` that are acknowledged. Each read of the file's end asks for the first.
    acknowledged: BTreeSet<(Serial, Key)>,
    /// Writers may hold records that an earlier leader acknowledged.
    is_incomplete: bool,
    /// The group that marks the file in `Tree::appending`.
    marked: Gate,
    /// The first serial of each batch that has left `records`, while its outcomes may not be durable.
    committing: VecDeque<(Gate, Serial)>,
    last_used: Moment,
    pub(super) direct: DirectRecords,
}

#[derive(Debug)]
pub(super) struct Record {
    client: ClientId,
    sequence: u64,
    serial: Serial,
    bytes: Bytes,
    ordered_at: Moment,
    /// The append may have returned to the application already, or its caller may be gone.
    is_acknowledged: bool,
    /// The append returns only once it is durable, so its loss is no dropped write.
    caller_waits: bool,
    /// Set, and `bytes` empty, if its writer writes it.
    direct_length: Option<u64>,
}

impl Backlog {
    /// Acknowledges the records that are picked.
    fn acknowledge(&mut self, is_picked: impl Fn(&Record) -> bool) {
        for record in self.records.iter_mut().filter(|record| is_picked(record)) {
            record.is_acknowledged = true;
            self.acknowledged.insert(record.place());
        }
    }
}

impl Record {
    fn place(&self) -> (Serial, Key) {
        (self.serial, (self.client, self.sequence))
    }

    fn length(&self) -> u64 {
        self.direct_length.unwrap_or(self.bytes.len() as u64)
    }

    fn cost_bytes(&self) -> usize {
        self.bytes.len() + OVERHEAD_BYTES
    }
}

impl From<Loss> for Error {
    fn from(loss: Loss) -> Self {
        match loss {
            Loss::NoSpace => Self::NoSpace,
            Loss::Damaged => Self::Damaged,
            Loss::Overtaken => Self::Revoked,
        }
    }
}

/// The backlogs of all files that are being appended to.
#[derive(Debug, Default)]
pub struct Backlogs {
    /// Exactly the files in the tree's `appending`.
    files: BTreeMap<InodeId, Backlog>,
    /// The sum of the backlogs' `cost_bytes`.
    cost_bytes: usize,
    /// Files whose backlogs may be ready for a job.
    scheduled: BTreeSet<InodeId>,
}

impl Backlogs {
    pub fn get(&self, inode: &InodeId) -> Option<&Backlog> {
        self.files.get(inode)
    }

    pub fn get_mut(&mut self, inode: &InodeId) -> Option<&mut Backlog> {
        self.files.get_mut(inode)
    }

    /// Whether the file has unwritten records, or a writer that has not joined yet may bring some.
    pub fn is_pending(&self, inode: InodeId) -> bool {
        self.files.get(&inode).is_some_and(|backlog| backlog.is_incomplete || !backlog.records.is_empty())
    }

    pub fn has_records_of_others(&self, inode: InodeId, client: ClientId) -> bool {
        self.files.get(&inode).is_some_and(|backlog| backlog.records.iter().any(|it| it.client != client))
    }

    /// For a call that nobody waits for any more. Later calls then wait for its record, and cannot be overtaken by it.
    pub fn acknowledge_call(&mut self, inode: InodeId, client: ClientId, sequence: u64) {
        if let Some(backlog) = self.files.get_mut(&inode) {
            backlog.acknowledge(|it| (it.client, it.sequence) == (client, sequence));
        }
    }

    /// As [`Self::acknowledge_call`], for all the calls of a session that has expired or ended.
    pub fn acknowledge_session(&mut self, client: ClientId) {
        self.files.values_mut().for_each(|backlog| backlog.acknowledge(|record| record.client == client));
    }

    pub fn gate_of_order(&self, inode: InodeId) -> Gate {
        self.files[&inode].marked
    }

    /// Has the volume try to write the file's backlog, once the woken calls have been attempted.
    pub fn schedule(&mut self, inode: InodeId) {
        self.scheduled.insert(inode);
    }

    pub fn has_scheduled(&self) -> bool {
        !self.scheduled.is_empty()
    }

    pub fn next_scheduled(&mut self) -> Option<InodeId> {
        self.scheduled.pop_first()
    }
}

impl Index<&InodeId> for Backlogs {
    type Output = Backlog;

    fn index(&self, inode: &InodeId) -> &Backlog {
        &self.files[inode]
    }
}

impl Volume {
    pub(super) fn inherit_backlogs(&mut self) {
        for &inode in self.tree.appending.keys() {
            self.backlogs.files.insert(inode, Backlog { is_incomplete: true, ..Backlog::default() });
        }
    }

    /// Takes a record that an earlier leader acknowledged to a joining client. A client sends its records in
    /// order.
    pub(super) fn reclaim_append(&mut self, client: ClientId, unwritten: PendingAppend) {
        let PendingAppend { inode, sequence, serial, bytes, direct_length } = unwritten;
        let record = Record {
            client,
            sequence,
            serial,
            bytes,
            ordered_at: self.now.moment,
            is_acknowledged: true,
            caller_waits: direct_length.is_some() && !self.may_have_early_appends(inode, client),
            direct_length,
        };
        let has_place = self.backlogs.get(&inode).is_some_and(|backlog| backlog.is_incomplete)
            && serial >= self.tree.appending[&inode];
        let is_awaited = has_place
            && !self.session(client).lost_appends.contains_key(&inode)
            && record.bytes.len() <= direct_length.map_or(MAX_APPEND_BYTES, |_| 0)
            && direct_length.is_none_or(|length| (1..=MAX_DIRECT_APPEND_BYTES).contains(&length));
        let is_known = self.session(client).backlogged.contains(&sequence);
        match self.tree.outcomes.get(&(client, sequence)) {
            Some(&Outcome::Lost(loss)) => self.tell_writer_of_loss(inode, &record, loss),
            Some(_) => {}
            None if is_known => {}
            None if is_awaited => self.enqueue(inode, record),
            None if has_place => self.lose(inode, &record, Loss::Overtaken),
            // The loss was recorded when the file went on without the record, and a sync may have reported it since.
            None => self.tell_writer_of_loss(inode, &record, Loss::Overtaken),
        }
    }

    /// Orders a record, and parks the call. It is answered from its outcome once the record is written.
    pub(super) fn append(&mut self, waiter: &Waiter, inode: InodeId, bytes: &Bytes) -> AttemptError {
        self.order(waiter, inode, bytes, None).expect_err("only an order is answered early")
    }

    /// Gives the record its place. Once it has been acknowledged, a retry waits until the record is written, because the
    /// client may have missed a join.
    pub(super) fn order(
        &mut self,
        waiter: &Waiter,
        inode: InodeId,
        bytes: &Bytes,
        oldest: Option<Serial>,
    ) -> Attempt<Reply> {
        let Waiter { client, sequence, .. } = *waiter;
        if !self.session(client).backlogged.contains(&sequence) {
            self.check_none_lost(client, inode, oldest)?;
            if bytes.len() > MAX_APPEND_BYTES {
                return Err(Error::Invalid.into());
            }
            self.admit_append(waiter, inode, bytes.len() as u64)?;
            let record = self.waiting_record(waiter, inode, bytes.clone(), None);
            self.enqueue(inode, record);
            self.backlogs.schedule(inode);
        }
        // The loss of its host would drop a large record of its own, and all its later records with it.
        let has_large_record = || {
            let backlog = self.backlogs.get(&inode).filter(|backlog| backlog.direct.has_records_of(client));
            let records = backlog.into_iter().flat_map(|backlog| &backlog.records);
            let is_earlier = |record: &&Record| (record.client, record.sequence) != (client, sequence);
            records.take_while(is_earlier).any(|it| it.client == client && it.direct_length.is_some())
        };
        let is_order = matches!(waiter.operation, Operation::OrderAppend { .. });
        // A follower is given only durable sizes, so beside one the caller would wait for the record anyway.
        let is_alone = !self.may_have_other_writer(inode, client) && !self.has_other_follower(inode, client);
        let may_return = is_order
            && !self.tree.is_end_overwritable(inode)
            && (is_alone || (self.is_late(inode) && !has_large_record()));
        let records = self.backlogs.get_mut(&inode).filter(|_| may_return).map(|it| it.records.iter_mut());
        let record = records.and_then(|mut it| it.rfind(|it| (it.client, it.sequence) == (client, sequence)));
        let Some(record) = record.filter(|record| !record.is_acknowledged) else {
            self.limit_early_appends(inode, client);
            return Err(AttemptError::Queue(inode, Reason::OwnRecord { is_order }));
        };
        (record.is_acknowledged, record.caller_waits) = (true, false);
        let (serial, place) = (record.serial, record.place());
        self.backlogs.get_mut(&inode).map(|backlog| backlog.acknowledged.insert(place));
        self.record_early_append(inode, client, serial);
        Ok(Reply::Ordered(Ordered { serial, durable_below: self.durable_below(inode) }))
    }

    /// A record whose append waits until it is written.
    fn waiting_record(
        &mut self,
        waiter: &Waiter,
        inode: InodeId,
        bytes: Bytes,
        direct_length: Option<u64>,
    ) -> Record {
        Record {
            client: waiter.client,
            sequence: waiter.sequence,
            serial: self.next_record_serial(inode),
            bytes,
            ordered_at: self.now.moment,
            is_acknowledged: false,
            caller_waits: true,
            direct_length,
        }
    }

    fn is_late(&self, inode: InodeId) -> bool {
        let first = self.backlogs.get(&inode).and_then(|backlog| backlog.records.front());
        first.is_some_and(|first| self.now.moment - first.ordered_at >= LATE_AFTER)
    }

    /// Puts a record that its writer will write at the end of the backlog.
    pub(super) fn enqueue_direct(
        &mut self,
        waiter: &Waiter,
        inode: InodeId,
        length: u64,
        oldest: Option<Serial>,
    ) -> Attempt<Ordered> {
        let client = waiter.client;
        self.check_none_lost(client, inode, oldest)?;
        self.admit_append(waiter, inode, length)?;
        let caller_waits =
            matches!(waiter.operation, Operation::OrderDirectAppend { caller_waits: true, .. })
                || self.tree.is_end_overwritable(inode)
                || self.may_have_other_writer(inode, client);
        let record = self.waiting_record(waiter, inode, Bytes::new(), Some(length));
        let serial = record.serial;
        self.enqueue(inode, Record { is_acknowledged: true, caller_waits, ..record });
        if !caller_waits {
            self.record_early_append(inode, client, serial);
        }
        Ok(Ordered { serial, durable_below: self.durable_below(inode) })
    }

    /// Whether a record that is in the backlog was ordered for an append that may return early, and still may.
    pub(super) fn record_may_return_early(&self, inode: InodeId, key: Key) -> bool {
        let record = self.backlogs[&inode].records.iter().rfind(|it| (it.client, it.sequence) == key);
        record.is_some_and(|record| !record.caller_waits) && !self.tree.is_end_overwritable(inode)
    }

    /// Where each direct record will lie, if all the records ahead of it are written.
    pub(super) fn direct_ranges_from_last(&self, inode: InodeId) -> impl Iterator<Item = (Key, Range<u64>)> {
        let mut start = self.end_of_backlog(inode);
        self.backlogs[&inode].records.iter().rev().filter_map(move |record| {
            start -= record.length();
            record.direct_length.map(|length| ((record.client, record.sequence), start..start + length))
        })
    }

    /// The size that the file will have once its backlog is written.
    fn end_of_backlog(&self, inode: InodeId) -> u64 {
        let length = |backlog: &Backlog| {
            (backlog.cost_bytes - backlog.records.len() * OVERHEAD_BYTES) as u64 + backlog.direct.bytes()
        };
        self.tree.inodes[&inode].record.size + self.backlogs.get(&inode).map_or(0, length)
    }

    /// Succeeds once an overwrite that ends at `end` can overtake no append, now or later in the write epoch.
    pub(super) fn admit_overwrite(&mut self, inode: InodeId, end: u64) -> Attempt {
        let below = end.next_multiple_of(CHUNK_BYTES.into());
        if below <= self.tree.inodes[&inode].record.size {
            return Ok(());
        }
        if !self.tree.is_end_overwritable(inode) {
            self.change(Change::Overwritable { inode, below });
        }
        self.await_appends(inode, Serial(u64::MAX))
    }

    /// Succeeds once the size covers every write that a reader could have seen in the file's last chunk by
    /// `serial`. A reader that has seen such a write, but not a later overwrite, knows that the write has
    /// taken effect.
    pub(super) fn await_end(&mut self, inode: InodeId, serial: Serial) -> Attempt {
        self.await_appends(inode, serial)?;
        if !self.tree.is_end_overwritable(inode) {
            return Ok(());
        }
        let first = self.backlogs.get(&inode).and_then(|backlog| backlog.records.front());
        if first.is_some_and(|first| first.serial <= serial) {
            return Err(AttemptError::Queue(inode, Reason::EarlierRecords));
        }
        let rest_of_chunk = self.tree.inodes[&inode].record.size..self.tree.overwritable[&inode];
        self.await_reservations(inode, rest_of_chunk).map_err(|_| self.waiters.block(inode))
    }

    /// Fails if one of the client's records from `oldest` on will never be written.
    pub(super) fn check_none_lost(
        &mut self,
        client: ClientId,
        inode: InodeId,
        oldest: Option<Serial>,
    ) -> Result<(), Error> {
        match self.session(client).lost_appends.get(&inode) {
            Some(lost) if oldest.is_some_and(|oldest| oldest <= lost.serial) => Err(lost.loss.into()),
            _ => Ok(()),
        }
    }

    /// Succeeds once the file holds every record that had been acknowledged by `serial`.
    pub(super) fn await_appends(&mut self, inode: InodeId, serial: Serial) -> Attempt {
        self.complete_backlog(inode)?;
        let first = self.backlogs.get(&inode).and_then(|backlog| backlog.acknowledged.first());
        if first.is_some_and(|&(first, _)| first <= serial) {
            Err(AttemptError::Queue(inode, Reason::EarlierRecords))
        } else {
            Ok(())
        }
    }

    /// Succeeds once no record is left to write, and keeps new ones out until then.
    pub(super) fn drain_backlog(&mut self, inode: InodeId) -> Attempt {
        if self.complete_backlog(inode).is_err() || self.backlogs.is_pending(inode) {
            Err(self.waiters.block_for(inode, Reason::Backlog))
        } else {
            Ok(())
        }
    }

    /// Starts any repair that the backlog needs, before the file's waiting calls are attempted. The backlog
    /// is older than those calls, and they must not take back the leases that were just released for the
    /// repair.
    pub(super) fn prepare_for_backlog(&mut self, inode: InodeId) {
        if self.is_due(inode) {
            let _ = self.begin_sequencing(inode);
        }
    }

    fn is_due(&self, inode: InodeId) -> bool {
        let is_ready = |backlog: &Backlog| !backlog.is_incomplete && !backlog.records.is_empty();
        !self.jobs.is_busy(inode) && self.backlogs.get(&inode).is_some_and(is_ready)
    }

    /// Publishes what writers have written, and starts to write the file's next batch, if it has one and may.
    pub(super) fn write_backlog(&mut self, inode: InodeId) {
        while self.is_due(inode) {
            let Record { client, sequence, direct_length, .. } = self.backlogs[&inode].records[0];
            if direct_length.is_none() || !self.decide_direct(inode, (client, sequence)) {
                return self.write_batch(inode);
            }
        }
    }

    fn write_batch(&mut self, inode: InodeId) {
        match self.begin_sequencing(inode) {
            Ok(()) if self.backlogs[&inode].records[0].direct_length.is_some() => {}
            Ok(()) => {
                let mut cost_bytes = 0;
                let fits = |record: &&Record| {
                    cost_bytes += record.cost_bytes();
                    cost_bytes <= BATCH_BYTES && record.direct_length.is_none()
                };
                let batch = self.backlogs[&inode].records.iter().take_while(fits);
                let records = batch.map(|record| record.bytes.clone()).collect();
                self.start_write(inode, records, Default::default());
            }
            Err(AttemptError::Fail(error)) => self.lose_backlog(inode, error),
            Err(AttemptError::Wait(_) | AttemptError::Queue(..)) => {}
        }
    }

    /// The first `count` records are on their chains.
    pub(super) fn publish_batch(&mut self, inode: InodeId, count: usize) {
        let mut offset = self.tree.inodes[&inode].record.size;
        self.finish_batch(inode, count, |volume, record| {
            volume.record_outcome(record.client, record.sequence, Outcome::Appended { offset });
            offset += record.bytes.len() as u64;
        });
        self.grow(inode, offset);
    }

    /// Fails the whole backlog, so that no record is written after an earlier record of the same writer was
    /// lost.
    pub(super) fn lose_backlog(&mut self, inode: InodeId, error: Error) {
        let loss = if error == Error::NoSpace { Loss::NoSpace } else { Loss::Damaged };
        let count = self.backlogs[&inode].records.len();
        self.finish_batch(inode, count, |volume, record| volume.lose(inode, record, loss));
    }

    /// Drops one writer's records, of which there must be one. The others keep their order, and move up.
    pub(super) fn lose_records_of(&mut self, inode: InodeId, client: ClientId, loss: Loss) {
        let records = &mut self.backlogs.get_mut(&inode).expect("a file with records is marked").records;
        records.make_contiguous().sort_by_key(|record| record.client != client);
        let count = records.partition_point(|record| record.client == client);
        self.finish_batch(inode, count, |volume, record| volume.lose(inode, record, loss));
    }

    /// Drops a direct record whose append has not returned. The writer's other records stay. The stored outcome keeps a
    /// later leader from taking the record back from the writer, who will not write it.
    pub(super) fn withdraw_direct(&mut self, inode: InodeId, key: Key) {
        let is_meant =
            |record: &Record| (record.client, record.sequence) == key && record.direct_length.is_some();
        let Some(backlog) = self.backlogs.get_mut(&inode) else { return };
        let Some(record) =
            backlog.records.iter().position(is_meant).and_then(|at| backlog.records.remove(at))
        else {
            return;
        };
        self.add_taint(inode, Taint::DirtyTail);
        self.uncount(inode, &record);
        self.record_outcome(key.0, key.1, Outcome::Done);
        self.waiters.wake(inode);
    }

    /// Tries again what could not be written, and takes the mark off files that are no longer appended to.
    pub(super) fn tick_backlogs(&mut self) {
        let is_awaited = self.backlogs.files.values().any(|backlog| backlog.is_incomplete)
            && self.sessions.awaits_any_join();
        for inode in Vec::from_iter(self.backlogs.files.keys().copied()) {
            if !is_awaited {
                let _ = self.complete_backlog(inode);
            }
            let backlog = &self.backlogs[&inode];
            let has_waiting_appends = backlog.acknowledged.len() < backlog.records.len();
            let is_durable = backlog.committing.back().is_none_or(|(gate, _)| *gate <= self.journal.passed());
            if self.backlogs.is_pending(inode) {
                self.backlogs.schedule(inode);
                if self.is_late(inode) && has_waiting_appends {
                    self.waiters.wake(inode);
                }
            } else if is_durable && self.now.moment - backlog.last_used >= SHARED_IDLE {
                self.clear_appending(inode);
            }
        }
    }

    pub(super) fn clear_appending(&mut self, inode: InodeId) {
        if self.backlogs.files.remove(&inode).is_some() {
            self.change(Change::Appending { inode, from: None });
        }
    }

    /// Allocates a record's serial, and marks the file as appended to if it is not marked yet.
    fn next_record_serial(&mut self, inode: InodeId) -> Serial {
        let serial = self.next_serial();
        if !self.backlogs.files.contains_key(&inode) {
            self.mark_appending(inode, serial);
        }
        serial
    }

    fn mark_appending(&mut self, inode: InodeId, from: Serial) {
        self.change(Change::Appending { inode, from: Some(from) });
        self.backlogs.files.entry(inode).or_default().marked = self.journal.gate();
    }

    /// Declares an inherited backlog complete, once every live session has joined. An expired writer loses
    /// its records by this, so it is put off until a call needs the file or no session is missing.
    pub(super) fn complete_backlog(&mut self, inode: InodeId) -> Attempt {
        if self.backlogs.get(&inode).is_none_or(|backlog| !backlog.is_incomplete) {
            return Ok(());
        } else if self.sessions.is_any_unreclaimed() {
            return Err(AttemptError::Queue(inode, Reason::Claims));
        }
        let early = Vec::from_iter(self.early_appenders(inode));
        for client in Vec::from_iter(self.tree.writers_of(inode).chain(early.iter().copied())) {
            if self.may_have_unreclaimed_appends(inode, client) {
                self.record_dropped(inode, Unsynced::Appends);
            }
        }
        let backlog = self.backlogs.get_mut(&inode).expect("it was just found");
        backlog.is_incomplete = false;
        backlog.records.make_contiguous().sort_by_key(|record| record.serial);
        early.into_iter().for_each(|client| self.limit_early_appends(inode, client));
        let from = self.first_unwritten(inode);
        self.mark_appending(inode, from);
        self.backlogs.schedule(inode);
        Ok(())
    }

    /// Whether the client may have appends that returned under an earlier leader, and that this one lacks.
    pub(super) fn may_have_unreclaimed_appends(&self, inode: InodeId, client: ClientId) -> bool {
        self.is_awaited_by_backlog(inode, client) && self.may_have_early_appends(inode, client)
    }

    fn is_awaited_by_backlog(&self, inode: InodeId, client: ClientId) -> bool {
        self.backlogs.get(&inode).is_some_and(|backlog| backlog.is_incomplete)
            && self.sessions.get(&client).is_none_or(|session| session.joining.is_some())
    }

    /// Whether any of the client's appends may have returned without being written, as far as the tree tells.
    pub(super) fn may_have_early_appends(&self, inode: InodeId, client: ClientId) -> bool {
        if self.tree.format_level.allows(Feature::StoredSyncStates) {
            self.tree.early_appends.get(&(inode, client)).is_some_and(|&last| last > Serial(0))
        } else {
            self.tree.write_epochs.get(&inode).is_none_or(|write_epoch| !write_epoch.owned)
        }
    }

    fn early_appenders(&self, inode: InodeId) -> impl Iterator<Item = ClientId> {
        self.tree.early_appends.range((inode, FIRST_CLIENT)..=(inode, LAST_CLIENT)).map(|(key, _)| key.1)
    }

    /// No append returns early until this is durable.
    fn set_last_early_append(&mut self, inode: InodeId, client: ClientId, serial: Serial) {
        if self.tree.format_level.allows(Feature::StoredSyncStates)
            && self.tree.early_appends.get(&(inode, client)) != Some(&serial)
        {
            self.change(Change::EarlyAppend { inode, client, serial });
            self.backlogs
                .get_mut(&inode)
                .into_iter()
                .for_each(|backlog| backlog.marked = self.journal.gate());
        }
    }

    /// Tells later leaders that the client has no early appends beyond those in the backlog.
    pub(super) fn limit_early_appends(&mut self, inode: InodeId, client: ClientId) {
        if self.tree.early_appends.get(&(inode, client)) == Some(&ANY_SERIAL)
            && !self.is_awaited_by_backlog(inode, client)
        {
            let mut records = self.backlogs.get(&inode).into_iter().flat_map(|backlog| &backlog.records);
            let last = records.rfind(|it| it.client == client && !it.caller_waits);
            self.set_last_early_append(inode, client, last.map_or(Serial(0), |record| record.serial));
        }
    }

    /// Succeeds once no append that has returned needs another client to write it, and keeps new ones out until then.
    pub(super) fn end_early_appends_of_others(&mut self, inode: InodeId, client: ClientId) -> Attempt {
        let mut records = self.backlogs.get(&inode).into_iter().flat_map(|backlog| &backlog.records);
        if records
            .any(|record| record.client != client && !record.caller_waits && record.direct_length.is_some())
        {
            return Err(self.waiters.block(inode));
        }
        Vec::from_iter(self.early_appenders(inode))
            .into_iter()
            .for_each(|it| self.limit_early_appends(inode, it));
        Ok(())
    }

    /// For the appends that returned before the format level allowed the tree to say so.
    pub(super) fn store_early_appends(&mut self) {
        for inode in Vec::from_iter(self.backlogs.files.keys().copied()) {
            let backlog = &self.backlogs[&inode];
            let early = backlog.records.iter().filter(|it| !it.caller_waits).map(|it| it.client);
            let unknown = self.tree.writers_of(inode).filter(|_| backlog.is_incomplete);
            for client in BTreeSet::from_iter(early.chain(unknown)) {
                self.set_last_early_append(inode, client, ANY_SERIAL);
            }
        }
    }

    /// For an append that is about to return early. Its writer's lease may have ended while its call waited.
    fn record_early_append(&mut self, inode: InodeId, client: ClientId, serial: Serial) {
        let last = if self.tree.writers.contains(&(inode, client)) { ANY_SERIAL } else { serial };
        let known = self.tree.early_appends.get(&(inode, client)).copied().unwrap_or_default();
        self.set_last_early_append(inode, client, last.max(known));
    }

    fn admit_append(&mut self, waiter: &Waiter, inode: InodeId, length: u64) -> Attempt {
        let size = self.tree.file(inode)?.record.size;
        let cost_bytes = self.backlogs.get(&inode).map_or(0, |backlog| backlog.cost_bytes);
        let end = self.end_of_backlog(inode) + length;
        if end > MAX_FILE_BYTES {
            return Err(Error::FileTooLarge.into());
        }
        if end.div_ceil(CHUNK_BYTES.into()) > (end - length).div_ceil(CHUNK_BYTES.into()) {
            self.tree.check_layout_fits(inode, &Layout::default())?;
        }
        self.check_quota_to_grow(inode, &(size..end))?;
        self.check_room(inode, length, false, waiter.since)?;
        self.contention.record_shared_use(inode, waiter.client, self.now.moment);
        self.complete_backlog(inode)?;
        self.await_long_writes(inode, waiter.client)?;
        let max_all_bytes = if cost_bytes == 0 { MAX_ALL_BACKLOGS_BYTES } else { BUSY_BYTES };
        if self.waiters.is_blocked(inode) || self.is_behind_barrier(inode) {
            return Err(AttemptError::Queue(inode, Reason::Turn));
        } else if cost_bytes >= MAX_BACKLOG_BYTES || self.backlogs.cost_bytes >= max_all_bytes {
            return Err(AttemptError::Queue(inode, Reason::BacklogSpace));
        }
        self.begin_sequencing(inode)
    }

    /// Brings the file into a write epoch in which the leader alone writes past the end.
    pub(super) fn begin_sequencing(&mut self, inode: InodeId) -> Attempt {
        self.recall_ranges_past_end(inode)?;
        self.await_reservations(inode, 0..u64::MAX)
            .map_err(|_| self.waiters.block_for(inode, Reason::Reservations))?;
        self.share(inode, super::Purpose::Growth)?;
        let write_epoch = self.tree.write_epochs[&inode];
        if !write_epoch.sequenced {
            self.set_write_epoch(inode, WriteEpoch { sequenced: true, ..write_epoch });
        }
        self.shared.insert(inode, self.now.moment);
        Ok(())
    }

    fn enqueue(&mut self, inode: InodeId, record: Record) {
        self.session(record.client).backlogged.insert(record.sequence);
        self.room.hold(record.length());
        let backlog = self.backlogs.files.get_mut(&inode).expect("the file is marked");
        self.backlogs.cost_bytes += record.cost_bytes();
        backlog.cost_bytes += record.cost_bytes();
        backlog.last_used = self.now.moment;
        if let Some(length) = record.direct_length {
            backlog.direct.insert((record.client, record.sequence), record.serial, length);
        }
        backlog.acknowledged.extend(record.is_acknowledged.then(|| record.place()));
        backlog.records.push_back(record);
    }

    pub(super) fn finish_batch(
        &mut self,
        inode: InodeId,
        count: usize,
        mut finish: impl FnMut(&mut Self, &Record),
    ) {
        let backlog = self.backlogs.get_mut(&inode).expect("a file with records is marked");
        let batch = Vec::from_iter(backlog.records.drain(..count));
        for record in &batch {
            self.uncount(inode, record);
            finish(self, record);
        }
        let from = Some(self.first_unwritten(inode));
        self.change(Change::Appending { inode, from });
        let committing = (self.journal.gate(), batch[0].serial);
        self.backlogs.files.entry(inode).or_default().committing.push_back(committing);
        self.waiters.wake(inode);
    }

    /// For a record that has left the backlog.
    fn uncount(&mut self, inode: InodeId, record: &Record) {
        let backlog = self.backlogs.files.entry(inode).or_default();
        backlog.direct.remove((record.client, record.sequence));
        backlog.acknowledged.remove(&record.place());
        backlog.cost_bytes -= record.cost_bytes();
        self.backlogs.cost_bytes -= record.cost_bytes();
        self.room.finish_append(inode, record.length());
        self.waiters.rouse(record.client, |queued_on, _| queued_on == inode);
        if let Some(session) = self.sessions.get_mut(&record.client) {
            session.backlogged.remove(&record.sequence);
        }
    }

    fn lose(&mut self, inode: InodeId, record: &Record, loss: Loss) {
        if !record.caller_waits {
            self.record_dropped(inode, Unsynced::Appends);
        }
        self.tell_writer_of_loss(inode, record, loss);
    }

    fn tell_writer_of_loss(&mut self, inode: InodeId, record: &Record, loss: Loss) {
        let Record { client, sequence, serial, .. } = *record;
        self.record_outcome(client, sequence, Outcome::Lost(loss));
        if let Some(session) = self.sessions.get_mut(&client) {
            let latest = session.lost_appends.entry(inode).or_insert(LostAppend { sequence, serial, loss });
            *latest = LostAppend {
                sequence: sequence.max(latest.sequence),
                serial: serial.max(latest.serial),
                loss,
            };
        }
    }

    fn first_unwritten(&mut self, inode: InodeId) -> Serial {
        let first = self.backlogs[&inode].records.front().map(|record| record.serial);
        first.unwrap_or_else(|| self.next_serial())
    }

    fn durable_below(&mut self, inode: InodeId) -> Serial {
        let (committing, passed) =
            (&mut self.backlogs.files.entry(inode).or_default().committing, self.journal.passed());
        while committing.pop_front_if(|(gate, _)| *gate <= passed).is_some() {}
        committing.front().map(|(_, serial)| *serial).unwrap_or_else(|| self.first_unwritten(inode))
    }
}

/// The latest of a client's records to one file that will never be written.
#[derive(Clone, Copy, Debug)]
pub struct LostAppend {
    pub sequence: u64,
    serial: Serial,
    loss: Loss,
}
