//! Which lease a client gets.
//!
//! The first conflict over a file moves its lease from one host to the other. A second conflict soon after
//! makes the file shared, as does a first if the writer wants only a slice. The file stays shared while
//! different hosts keep using it. After that its shared leases are recalled, and the next client may cache or
//! own it again.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use catena_types::sabotage::Bug;
use catena_types::{CHUNK_BYTES, ClientId, InodeId, Layout, Moment};
use catena_wire::meta::{
    Attributes, Error, InodeInfo, Kind, LeaseMode, Notice, SHARED_IDLE, Serial, Timestamp, Unsynced, Want,
};

use super::journal::Gate;
use super::leases::{DIRECTORY_LEASE_WAIT, Report, Right};
use super::queues::Reason;
use super::sessions::RECONNECTION_TIME;
use super::writing::indexes;
use super::{Attempt, AttemptError, Volume};
use crate::tree::{Record, Taint, for_message};

/// A layout with more runs is sent only to a client that asks to read or write.
pub const MAX_UNASKED_RUNS: usize = 64;
/// A file with more runs is shared even by a lone writer, since each ownership would add a run.
pub(super) const MAX_OWNED_RUNS: usize = 16_384;

/// How long the appends to a file with so many runs must pause before their write epoch ends. Each write epoch adds a
/// run, so the pause grows with the layout. A year of bursts then adds at most 130,000 runs, however they are spaced.
pub(super) fn pause_that_ends_appending(runs: usize) -> Duration {
    SHARED_IDLE * runs.max(256) as u32 / 256
}

/// The client and the call that an inode's information is for.
#[derive(Clone, Copy, Debug)]
pub struct CallContext {
    pub client: ClientId,
    /// The latest serial when the call arrived.
    pub arrived: Serial,
    /// The call changes nothing, so it may be answered from before changes that are not durable yet.
    pub reads_only: bool,
    /// What the client expects to buffer, if the call makes it the owner.
    pub unsynced: Unsynced,
}

impl Volume {
    pub(super) fn acquire(&mut self, context: CallContext, inode: InodeId, want: Want) -> Attempt<InodeInfo> {
        let client = context.client;
        if want == Want::StatusIfHeard {
            if self.has_expired_writer(inode) {
                return Err(Error::WriterIsSilent.into());
            }
            return self.acquire(context, inode, Want::Status);
        }
        if !self.tree.inodes.contains_key(&inode) {
            return Ok(self.describe_view(client, inode, want)?);
        }
        if matches!(want, Want::Status | Want::Read | Want::Cache) {
            self.await_end(inode, context.arrived)?;
            self.decide_proposal(inode)?;
        }
        if want == Want::Status {
            self.recall_ranges_past_end(inode)?;
            self.await_failed_extension(inode)?;
            self.cover_buffered_writes(inode, context.arrived)?;
        }
        let status = if want == Want::Status { self.owners_status(context, inode)? } else { None };
        let mode = match want {
            Want::Name | Want::Status => self.free_mode(client, inode),
            _ if self.may_hold_up_own_recall(inode, client, want) => None,
            _ => Some(self.wanted_mode(context, inode, want)?),
        };
        let mut info = self.grant(client, inode, mode);
        if let Some(record) = self.durable_directory(inode).filter(|_| context.reads_only) {
            info.attributes = self.attributes(inode, record);
        }
        if let Some((size, modified)) = status.filter(|(size, _)| *size >= info.attributes.size) {
            let attributes = &mut info.attributes;
            attributes.allocated_bytes = attributes.allocated_bytes.saturating_add(size - attributes.size);
            (attributes.size, attributes.modified) = (size, modified);
            attributes.changed = attributes.changed.max(modified);
        }
        Ok(info)
    }

    /// As for `Want::Read`, once no write that has returned is hidden in a hole or past the size within
    /// `bytes`. While the file has unfenced chains, this is the only way to learn where a chunk is.
    pub(super) fn locate(
        &mut self,
        context: CallContext,
        inode: InodeId,
        bytes: &Range<u64>,
    ) -> Attempt<InodeInfo> {
        let past_end = self.tree.file(inode).is_ok_and(|file| bytes.end > file.record.size);
        let end = if past_end { self.recall_ranges_past_end(inode) } else { Ok(()) };
        let holes = if Bug::ReadIgnoresRangeLeases.is_on() { 0..0 } else { indexes(bytes) };
        self.recall_ranges(inode, holes).and(end)?;
        self.continue_repair(inode);
        let Some(unfenced) = self.unfenced_chains(inode) else {
            return self.acquire(context, inode, Want::Read);
        };
        let chunks = self.tree.file(inode)?.layout.slice(indexes(bytes));
        if chunks.runs().iter().any(|run| run.is_on_any(unfenced)) {
            return Err(AttemptError::Wait(inode));
        }
        let mut info = self.acquire(context, inode, Want::Read)?;
        info.grant = info.grant.map(|(mode, _)| (mode, for_message(&chunks)));
        Ok(info)
    }

    /// Adds the owner's lease to the reply to a create that made its caller the owner.
    pub(super) fn add_owner_grant(&mut self, client: ClientId, info: &mut InodeInfo) {
        let hold = self.leases.get(info.inode, client).copied().unwrap_or_default();
        if matches!(hold.mode, LeaseMode::Owned(_)) && !hold.mode_recalled {
            self.edit_hold(info.inode, client, |hold| hold.mode_granted = hold.described);
            info.grant =
                Some((hold.mode, self.layout_to_send(info.inode, &self.tree.inodes[&info.inode].layout)));
            info.quota_grant = self.first_quota_grant(info.inode);
            info.frozen_below = self.tree.frozen_below(info.inode);
        }
    }

    /// The durable record of a directory in which only entries are changing. Every path through a busy
    /// directory asks for its attributes, and need not wait for other clients' creates to commit.
    pub(super) fn durable_directory(&self, inode: InodeId) -> Option<&Record> {
        let durable = self.journal.durable_record(inode).filter(|record| record.kind == Kind::Directory)?;
        let latest = &self.tree.inode(inode).ok()?.record;
        let Record { modified, changed, links, .. } = *latest;
        let same = links > 0 && *latest == Record { modified, changed, links, ..durable.clone() };
        (same && !self.may_cache(inode)).then_some(durable)
    }

    pub(super) fn report(
        &mut self,
        client: ClientId,
        inode: InodeId,
        query: Serial,
        status: Option<(u64, Timestamp)>,
    ) {
        if self.leases.get(inode, client).is_some_and(|hold| hold.query == Some(query)) {
            self.edit_hold(inode, client, |hold| hold.query = None);
            self.leases.report = Some(Report { inode, query, status });
            self.waiters.wake(inode);
        }
    }

    /// Lets files that are no longer contended go back to being cached or owned.
    pub(super) fn unshare_uncontended(&mut self) {
        let idle = |(&inode, &appended): (&InodeId, &Moment)| {
            (inode, self.now.moment - appended >= pause_that_ends_appending(self.run_count(inode)))
        };
        let mut still_due = BTreeMap::new();
        for (inode, idle) in self.shared.iter().map(idle).collect::<Vec<_>>() {
            if idle && !self.jobs.is_busy(inode) && !self.backlogs.is_pending(inode) {
                self.stop_sequencing(inode);
            }
            let holders = |right| self.leases.holders_of(inode, right);
            let (readers, writers) = (holders(Right::SharedRead).next(), holders(Right::SharedWrite).next());
            let written = self.tree.is_being_written(inode) && self.leases.owner(inode).is_none();
            if readers.is_none() && !written {
                self.shared.remove(&inode);
            } else if self.has_expired_writer(inode) {
                // Hosts that fell silent together get time to return together.
                let due = self.unshare_at.get(&inode).copied();
                let due = due.or(self.users(inode).next().map(|_| self.now.moment + RECONNECTION_TIME));
                match due {
                    Some(due) if self.heard_until() < due => _ = still_due.insert(inode, due),
                    Some(_) => self.unshare(inode),
                    None => {}
                }
            } else if !self.contention.is_contended(inode, self.now.moment) {
                let (first, second) = (writers, holders(Right::SharedWrite).nth(1));
                // Another host's append needs no lease, and would keep the writer from becoming the owner.
                let alone = readers.is_none()
                    && second.is_none()
                    && self.run_count(inode) <= MAX_OWNED_RUNS
                    && !self.contention.has_recent_slice(inode, self.now.moment)
                    && first.is_some_and(|writer| {
                        !self.backlogs.has_records_of_others(inode, writer)
                            && !self.has_other_appender(inode, writer)
                    });
                let writers_left = readers.is_some() && first.is_none() && !written;
                if alone || writers_left {
                    self.unshare(inode);
                }
            }
        }
        self.unshare_at = still_due;
    }

    fn run_count(&self, inode: InodeId) -> usize {
        self.tree.inodes.get(&inode).map_or(0, |file| file.layout.runs().len())
    }

    /// For a file of which a writer has just expired. Other holders of shared leases use the file without asking meta, so the
    /// session's late writes could overwrite theirs unless it loses its lease now. If they are all silent too, or have just been,
    /// [`Self::unshare_uncontended`] does that a little after one of them is heard again.
    pub(super) fn unshare_if_still_used(&mut self, inode: InodeId) {
        let is_steady = |user| !self.has_just_returned(user);
        if self.users(inode).any(is_steady) {
            self.unshare(inode);
        }
    }

    /// The clients that have a shared lease, and are being heard.
    fn users(&self, inode: InodeId) -> impl Iterator<Item = ClientId> {
        let holders = |right| self.leases.holders_of(inode, right);
        holders(Right::SharedRead).chain(holders(Right::SharedWrite)).filter(|&it| self.is_heard(it))
    }

    /// Recalls the shared leases. No call waits for that, so the file is not blocked.
    fn unshare(&mut self, inode: InodeId) {
        let holders = |right| self.leases.holders_of(inode, right);
        for client in holders(Right::SharedRead).chain(holders(Right::SharedWrite)).collect::<Vec<_>>() {
            if self.tree.is_expired(client) {
                self.take_mode_if_forfeited(inode, client);
            } else {
                self.send_recall(inode, client, false, true);
            }
        }
    }

    /// Whether a `Cached` lease may be granted. On a busy directory, a lease would also make the reply wait
    /// for the commit of other clients' changes.
    pub(super) fn may_cache(&self, inode: InodeId) -> bool {
        self.contention.may_cache(inode, self.now.moment, || self.journal.durable_record(inode).is_some())
    }

    /// Asks another client that owns the file for its size and modification time. Only the answer to a query
    /// that was sent after the call arrived is recent enough.
    fn owners_status(&mut self, context: CallContext, inode: InodeId) -> Attempt<Option<(u64, Timestamp)>> {
        let Some(owner) = self.leases.owner(inode).filter(|&owner| owner != context.client) else {
            return Ok(None);
        };
        if self.tree.is_expired(owner) {
            // An answer that ignores its buffered writes is right only if they are lost for good.
            // Stores change no size, and the users of shared memory would fail without them.
            let may_keep = !self.may_have_unsynced_writes(inode, owner)
                && self.tree.locked_mappings.contains_key(&inode);
            let is_decided = may_keep || self.take_mode_if_forfeited(inode, owner);
            return if is_decided { Ok(None) } else { Err(AttemptError::Wait(inode)) };
        }
        if let Some(report) =
            self.leases.report.filter(|report| report.inode == inode && report.query > context.arrived)
        {
            return Ok(report.status);
        }
        if self.leases.get(inode, owner).is_some_and(|hold| hold.query.is_none()) {
            let serial = self.next_serial();
            self.edit_hold(inode, owner, |hold| hold.query = Some(serial));
            self.notify(owner, Gate::default(), Notice::QuerySize { inode, serial });
        }
        Err(AttemptError::Queue(inode, Reason::OwnersSize))
    }

    /// Returns `Cached` if it can be granted without a recall or a wait, and is unlikely to be recalled soon.
    fn free_mode(&self, client: ClientId, inode: InodeId) -> Option<LeaseMode> {
        let hold = self.leases.get(inode, client).copied().unwrap_or_default();
        let free = matches!(hold.mode, LeaseMode::None | LeaseMode::Cached)
            && !hold.mode_recalled
            && !self.waiters.is_blocked(inode)
            && self.leases.holders_of(inode, Right::Stores).next().is_none()
            && !self.barrier_withholds(inode, Want::Cache)
            && !self.tree.is_being_written(inode)
            && !self.jobs.is_busy(inode)
            && !self.backlogs.is_pending(inode)
            && self.tree.taint(inode) < Taint::Suspect
            && !self.contention.is_contended(inode, self.now.moment)
            && self.may_cache(inode)
            && self.tree.inodes[&inode].layout.runs().len() <= MAX_UNASKED_RUNS;
        free.then_some(LeaseMode::Cached)
    }

    fn wanted_mode(&mut self, context: CallContext, inode: InodeId, want: Want) -> Attempt<LeaseMode> {
        let client = context.client;
        self.tree.file(inode)?;
        let hold = self.leases.get(inode, client).copied().unwrap_or_default();
        let enough = match hold.mode {
            LeaseMode::None => false,
            LeaseMode::Cached => matches!(want, Want::Read | Want::Cache),
            LeaseMode::SharedRead => want == Want::Read,
            LeaseMode::SharedWrite(_) => matches!(want, Want::Read | Want::Write | Want::WriteSlice),
            LeaseMode::Owned(_) => true,
        };
        if hold.mode_recalled {
            // The client gives its lease back only once nobody else can read, and the call that recalled it may come
            // from another reader.
            if want == Want::WriteBack {
                self.recall(inode, Right::MODES, Some(client))?;
            }
            return Err(AttemptError::Queue(inode, Reason::OwnRecall));
        }
        let mode = if enough && self.tree.taint(inode) < Taint::Suspect {
            hold.mode
        } else if (self.waiters.is_blocked(inode) && want != Want::WriteBack)
            || self.waiters.truncate_under_pages(inode).is_some()
        {
            return Err(AttemptError::Queue(inode, Reason::Turn));
        } else if self.barrier_withholds(inode, want) {
            return Err(AttemptError::Wait(inode));
        } else if want == Want::Read {
            self.reading_mode(client, inode)?
        } else if want == Want::Cache {
            self.caching_mode(client, inode)?
        } else {
            self.writing_mode(context, inode, want)?
        };
        if matches!(mode, LeaseMode::SharedRead | LeaseMode::SharedWrite(_))
            && self.tree.is_being_written(inode)
        {
            self.contention.record_shared_use(inode, client, self.now.moment);
        }
        Ok(mode)
    }

    fn reading_mode(&mut self, client: ClientId, inode: InodeId) -> Attempt<LeaseMode> {
        // Its layout is withheld, so the reader asks about each chunk as it would about a hole.
        if self.unfenced_chains(inode).is_some() {
            return Ok(LeaseMode::SharedRead);
        }
        self.record_conflict(inode, client, &[Right::Owned]);
        self.recall(inode, &[Right::Owned, Right::Stores], None)?;
        self.repair(inode, Taint::Suspect)?;
        // The copy will replace a chunk, and a reader would keep the old one in its layout.
        if self.jobs.generation_of_copy(inode).is_some() {
            return Err(AttemptError::Wait(inode));
        }
        let shared = self.tree.is_being_written(inode)
            || self.jobs.is_busy(inode)
            || self.backlogs.is_pending(inode)
            || self.contention.is_contended(inode, self.now.moment);
        Ok(if shared { LeaseMode::SharedRead } else { LeaseMode::Cached })
    }

    /// Ends all writing, and leaves other cached leases alone.
    fn caching_mode(&mut self, client: ClientId, inode: InodeId) -> Attempt<LeaseMode> {
        self.record_conflict(inode, client, &[Right::Owned]);
        let drained = self.drain_backlog(inode);
        self.recall(inode, &[Right::SharedWrite, Right::Owned, Right::Stores], None).and(drained)?;
        self.repair(inode, Taint::Suspect)?;
        if self.jobs.is_busy(inode) {
            return Err(self.waiters.block_for(inode, Reason::Job));
        }
        self.stop_sequencing(inode);
        Ok(LeaseMode::Cached)
    }

    fn writing_mode(&mut self, context: CallContext, inode: InodeId, want: Want) -> Attempt<LeaseMode> {
        let client = context.client;
        self.record_conflict(inode, client, &[Right::Cached, Right::SharedRead, Right::Owned]);
        if want == Want::WriteSlice
            && self.leases.owner(inode).is_some_and(|owner| owner != client && !self.tree.is_expired(owner))
        {
            self.contention.record_conflict(inode, self.now.moment);
        }
        for writer in Vec::from_iter(self.forfeits.shared_writers_of(inode)) {
            self.take_mode_if_forfeited(inode, writer);
        }
        let has_other_writers = self.leases.holders_of(inode, Right::SharedWrite).next().is_some();
        // Ownership would have to wait until the others' appends are written, which is slow on a full link.
        let has_other_writers = has_other_writers || self.backlogs.has_records_of_others(inode, client);
        let is_slice_among_writers = want == Want::WriteSlice && self.has_other_writer(inode, client);
        let is_for_sharing = has_other_writers
            || self.has_other_appender(inode, client)
            || is_slice_among_writers
            || self.contention.is_contended(inode, self.now.moment)
            || self.run_count(inode) > MAX_OWNED_RUNS;
        let keeps_dirty_tail = self.may_keep_dirty_tail(inode);
        if matches!(want, Want::Write | Want::WriteSlice) && is_for_sharing && !keeps_dirty_tail {
            let epoch = self.share(inode, self.purpose_of_write_leases())?;
            self.add_writer(inode, client);
            if is_slice_among_writers {
                self.contention.record_slice(inode, self.now.moment);
            }
            return Ok(LeaseMode::SharedWrite(epoch));
        }
        self.quiesce(inode, Some(client))?;
        if !keeps_dirty_tail {
            self.repair_for(inode, Taint::DirtyTail, self.purpose_of_write_leases())?;
        }
        Ok(LeaseMode::Owned(self.own(inode, client, context.unsynced)))
    }

    /// Counts a conflict once, though the call that meets it is attempted many times.
    fn record_conflict(&mut self, inode: InodeId, client: ClientId, rights: &[Right]) {
        let rivals = |&right| self.leases.unrecalled_holders_of(inode, right);
        if rights.iter().flat_map(rivals).any(|rival| rival != client) {
            self.contention.record_conflict(inode, self.now.moment);
        }
    }

    fn grant(&mut self, client: ClientId, inode: InodeId, mode: Option<LeaseMode>) -> InodeInfo {
        let has_lost_stores = mode.and_then(LeaseMode::epoch).is_some() && self.note_overtaken_stores(inode);
        let serial = self.next_serial();
        let names = self.hold(client, inode, serial, mode);
        let quota_grant =
            if let Some(LeaseMode::Owned(_)) = mode { self.first_quota_grant(inode) } else { 0 };
        let stored = &self.tree.inodes[&inode];
        InodeInfo {
            inode,
            serial,
            attributes: self.attributes(inode, &stored.record),
            target: stored.record.target(),
            names,
            grant: mode.map(|mode| (mode, self.layout_to_send(inode, &stored.layout))),
            quota_grant,
            is_immutable: false,
            frozen_below: mode
                .and_then(LeaseMode::epoch)
                .filter(|_| !Bug::FrozenChunkPatched.is_on())
                .map_or(0, |_| self.tree.frozen_below(inode)),
            origins: self.tree.origins(inode),
            lost: pairs(stored.record.lost()),
            reported_loss: self.sync_state(inode).reported,
            has_dropped_writes: has_lost_stores || self.sync_state(inode).dropped.is_some(),
            is_unreadable: self.is_unreadable(inode),
            refused_span: self.refused_span(inode),
            watched_span: self.watched_span(inode),
            renewed: self.renewed(inode),
            unsynced: Unsynced::Nothing,
            is_followed: self.is_followed(inode, client),
            is_dense: stored.last_write.is_dense(),
            has_dirty_tail: stored.record.is_restored(),
            has_passed_no_stores: false,
            rewritten_size: self.rewritten_size(inode),
            unconfirmed_from: self.unconfirmed_from(inode, client),
            is_executed: self.is_executed(inode),
            only_appended_since: self.appending_epoch(inode).map(|epoch| Serial(epoch.0)),
            last_write: Some(if self.tree.write_epochs.contains_key(&inode) {
                u64::MAX
            } else {
                stored.last_write.revision()
            }),
        }
    }

    /// Every host may ask for one file at once, so a large layout is prepared only for the first.
    pub(super) fn layout_to_send(&self, inode: InodeId, layout: &Layout) -> Layout {
        if self.unfenced_chains(inode).is_some() {
            return Layout::default();
        } else if layout.runs().len() <= MAX_UNASKED_RUNS {
            return for_message(layout);
        }
        let mut last = self.last_layout_sent.borrow_mut();
        last.take_if(|(other, _)| *other != inode);
        last.get_or_insert_with(|| (inode, for_message(layout))).1.clone()
    }

    /// Records the hold that an inode's information makes. Returns whether it comes with a names lease.
    pub(super) fn hold(
        &mut self,
        client: ClientId,
        inode: InodeId,
        serial: Serial,
        mode: Option<LeaseMode>,
    ) -> bool {
        let now = self.now.moment;
        let names = self.contention.may_grant_names(inode, now)
            && self.leases.get(inode, client).is_none_or(|hold| !hold.names.recalled);
        self.edit_hold(inode, client, |hold| {
            hold.described = serial;
            if names {
                (hold.names.held, hold.names.granted) = (true, serial);
            }
            if let Some(mode) = mode {
                (hold.mode, hold.mode_granted, hold.until) = (mode, serial, now + DIRECTORY_LEASE_WAIT);
            }
        });
        names
    }

    fn attributes(&self, inode: InodeId, record: &Record) -> Attributes {
        // `tar` takes a file with no blocks for one hole, so chunks that may be buffered must count.
        let chunks = self.tree.inodes[&inode].layout.chunk_count() + self.range_index.chunk_count(inode);
        let preallocated_size = self.tree.preallocations.get(&inode).map_or(0, |it| it.allocated_bytes);
        let stored = Attributes { preallocated_size, ..attributes(record, chunks, self.gaps_end(inode)) };
        self.tree.with_live_rights(inode, stored)
    }
}

/// What `stat` reports of an inode that has this record and so many chunks.
pub fn attributes(record: &Record, chunks: u64, gaps_end: u64) -> Attributes {
    let Record { kind, permissions, uid, gid, links, device, size, accessed, modified, changed, .. } =
        *record;
    Attributes {
        kind,
        permissions,
        uid,
        gid,
        links,
        device,
        size,
        allocated_bytes: chunks.saturating_mul(CHUNK_BYTES.into()).min(size),
        gaps_end,
        accessed,
        modified,
        changed,
        has_xattrs: record.has_xattrs,
        preallocated_size: 0,
    }
}

/// Ranges as a message has them.
pub(super) fn pairs(ranges: Vec<Range<u64>>) -> Vec<(u64, u64)> {
    ranges.into_iter().map(|range| (range.start, range.end)).collect()
}
