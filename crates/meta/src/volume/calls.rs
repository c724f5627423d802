//! The life of a call: it is admitted once, attempted until it succeeds or fails, and answered from its
//! stored outcome.

use catena_types::{ClientId, Epoch, InodeId};
use catena_wire::meta::{
    AfterCommit, Call, Commit, Error, InodeInfo, LeaseMode, Operation, Reply, Response, Serial, UNLIMITED,
    Want,
};

use super::access::is_guest;
use super::grants::CallContext;
use super::journal::Gate;
use super::queues::Reason;
use super::waiters::{Waiter, is_for_stores};
use super::{Attempt, AttemptError, Output, Ticket, Volume};
use crate::tree::{Change, Outcome};
use crate::work::count_step;

/// How many calls of one session may wait. Some of its connection's capacity must stay free, or the
/// commit or the unlock that those calls wait for could be stuck behind them.
pub const MAX_WAITING_CALLS: usize = catena_wire::MAX_CALLS / 2;
/// Further places for calls that have no other call of their session waiting on the same inode, so that one stalled
/// file cannot take all places. There are as many again for calls that wait only for an owner to report a size.
const SPARE_PLACES: usize = catena_wire::MAX_CALLS / 8;
/// Calls are refused as busy while this many bytes of changes wait for the store.
const MAX_OPEN_GROUP_BYTES: usize = 32 << 20;
/// A guest need never say that its calls are over. They change nothing, so a late copy of one may safely succeed.
const MAX_FAILURES_OF_GUEST: usize = 64;

impl Volume {
    pub(super) fn call(&mut self, ticket: Ticket, call: Call) {
        let Call { client, join_serial, sequence, oldest_in_flight, releases, operation, withdraw } = call;
        if let Err(error) = self.admit(client, join_serial) {
            return self.reply_when_durable(ticket, Err(error));
        }
        let abandons = releases.iter().any(|release| release.abandon);
        releases.into_iter().for_each(|release| self.release(client, release));
        if withdraw {
            self.withdraw(client, sequence, &operation);
        }
        let has_given_up = |(&oldest, _): (&u64, _)| oldest < oldest_in_flight;
        if withdraw || self.session(client).tickets.first_key_value().is_some_and(has_given_up) {
            self.waiters
                .rouse(client, |_, queued| queued < oldest_in_flight || withdraw && queued == sequence);
        }
        let busy = self.journal.open_bytes() > MAX_OPEN_GROUP_BYTES;
        let session = self.session(client);
        session.forget_calls_below(oldest_in_flight);
        match operation {
            // These unblock others, so they are never refused. An owner repeats its release until the loss is durable.
            Operation::Release if abandons => self.reply_when_durable(ticket, Ok(Reply::Done)),
            Operation::Release => self.reply(ticket, Ok(Reply::Done)),
            Operation::ReportSize { inode, query, size_and_time: status } => {
                self.report(client, inode, query, status);
                self.record_informed(inode, client, query);
                self.report_last_write(inode, client, query, status.map(|(_, time)| time));
                self.reply(ticket, Ok(Reply::Done));
            }
            Operation::ConfirmSize { inode, query, follows } => {
                self.confirm_size(inode, client, query, follows);
                self.reply(ticket, Ok(Reply::Done));
            }
            Operation::ConfirmLocks { inode, query } => {
                self.confirm_locks(client, inode, query);
                self.reply(ticket, Ok(Reply::Done));
            }
            Operation::ReportOpens { inode, query, is_open } => {
                self.report_opens(client, inode, query, is_open);
                self.reply(ticket, Ok(Reply::Done));
            }
            Operation::Leave => {
                self.pass_on_mappings(client, None);
                self.end_session(client);
                self.reply_when_durable(ticket, Ok(Reply::Done));
            }
            _ if busy && !is_for_stores(&operation) => self.reply(ticket, Err(Error::Busy)),
            operation => match session.tickets.insert(sequence, ticket) {
                // A retry of a call that is waiting takes over its place.
                Some(earlier) => self.reply(earlier, Err(Error::Busy)),
                None => {
                    let (since, arrived) = (self.now.moment, Serial(self.serial));
                    let calls = self.session(client).tickets.len();
                    self.attempt(
                        Waiter {
                            client,
                            sequence,
                            operation,
                            since,
                            arrived,
                            is_scheduled: false,
                            has_dropped_pages: false,
                            blocked: None,
                            place: None,
                        },
                        Some(calls),
                    );
                }
            },
        }
    }

    /// Makes every copy of a call fail, unless the call has taken effect.
    fn withdraw(&mut self, client: ClientId, sequence: u64, operation: &Operation) {
        let error = match operation {
            _ if self.tree.outcomes.contains_key(&(client, sequence)) => {
                self.session(client).withdrawn.insert(sequence);
                return;
            }
            _ if !self.session(client).backlogged.contains(&sequence) => Error::Withdrawn,
            Operation::Append { inode, .. } | Operation::OrderAppend { inode, .. } => {
                self.backlogs.acknowledge_call(*inode, client, sequence);
                Error::Unfinished
            }
            Operation::OrderDirectAppend { inode, .. } => {
                return self.withdraw_direct(*inode, (client, sequence));
            }
            _ => return,
        };
        if !self.session(client).failed.contains_key(&sequence) {
            self.record_failure(client, sequence, error);
        }
    }

    /// A copy of the call that was delayed on the way must not succeed after this one failed.
    fn record_failure(&mut self, client: ClientId, sequence: u64, error: Error) {
        let Some(session) = self.sessions.get_mut(&client) else { return };
        session.failed.insert(sequence, error);
        if is_guest(client) && session.failed.len() > MAX_FAILURES_OF_GUEST {
            session.failed.pop_first();
        }
    }

    /// `calls` is given for a call that has no place among the waiting calls yet: how many its session has in progress.
    pub(super) fn attempt(&mut self, waiter: Waiter, calls: Option<usize>) {
        count_step();
        self.contention.begin_attempt();
        self.waiters.last_blocked = None;
        let outcome = self.resume(&waiter);
        match outcome.map_err(|error| self.wait_if_space_is_coming(error, waiter.since)) {
            Ok(reply) => self.answer(&waiter, Ok(reply)),
            Err(AttemptError::Fail(error)) => self.answer(&waiter, Err(error)),
            Err(AttemptError::Wait(inode)) => self.park(waiter, inode, None, calls),
            Err(AttemptError::Queue(inode, reason)) => self.park(waiter, inode, Some(reason), calls),
        }
    }

    fn park(&mut self, mut waiter: Waiter, inode: InodeId, reason: Option<Reason>, calls: Option<usize>) {
        if !self.may_wait(&waiter, inode, calls) {
            return self.answer(&waiter, Err(Error::Busy));
        }
        self.contention.withhold_needs(waiter.since, self.now.moment);
        // A barrier stops the call before it blocks the file again, and would let readers overtake it.
        if waiter.blocked == Some(inode) && self.is_behind_barrier(inode) {
            self.waiters.block(inode);
        }
        waiter.blocked = self.waiters.last_blocked;
        self.waiters.park(inode, reason, waiter, self.now.moment);
        // An expired writer keeps its records only until somebody waits for them.
        if self.backlogs.is_pending(inode) {
            self.backlogs.schedule(inode);
        }
    }

    /// A call that may not wait is sent again. But only a waiting call hears an owner's report, or keeps its turn.
    fn may_wait(&self, waiter: &Waiter, inode: InodeId, calls: Option<usize>) -> bool {
        let is_first = || !self.waiters.has_call_on(inode, waiter.client);
        let awaits_size = || {
            let is_status = matches!(
                waiter.operation,
                Operation::Acquire { want: Want::Status | Want::StatusIfHeard, .. }
                    | Operation::Lookup { want: Want::Status, .. }
                    | Operation::LookupWithPrefetch { .. }
            );
            let hold = self.leases.owner(inode).and_then(|owner| self.leases.get(inode, owner));
            is_status && hold.is_some_and(|hold| hold.query.is_some())
        };
        let has_place = |calls: usize| {
            calls <= MAX_WAITING_CALLS
                || calls <= MAX_WAITING_CALLS + SPARE_PLACES && is_first()
                || calls <= MAX_WAITING_CALLS + 2 * SPARE_PLACES && awaits_size()
        };
        self.waiters.has_room_for(waiter) && calls.is_none_or(has_place)
    }

    /// Stores a call's outcome beside its effect.
    pub(super) fn record_outcome(&mut self, client: ClientId, sequence: u64, outcome: Outcome) {
        if let Some(session) = self.sessions.get(&client) {
            self.change(Change::Outcome {
                client,
                sequence,
                oldest_in_flight: session.oldest_in_flight,
                outcome,
            });
        }
    }

    /// Queues the reply. It leaves only when the changes that it depends on, its `gate`, are saved in the store.
    fn answer(&mut self, waiter: &Waiter, response: Response) {
        self.end_barrier(waiter);
        if waiter.is_scheduled {
            return self.answer_scheduler(response);
        }
        if response.is_err() {
            self.restore_lease_of_truncate(waiter);
        }
        let gate = self.gate(waiter, &response);
        if let Err(error) = response
            && !matches!(error, Error::Rejoin { .. } | Error::Busy)
        {
            self.record_failure(waiter.client, waiter.sequence, error);
        }
        let Some(session) = self.sessions.get_mut(&waiter.client) else { return };
        if let Some(ticket) = session.tickets.remove(&waiter.sequence) {
            self.journal.send(gate, Output::Reply(ticket, response));
        }
    }

    /// A call that changes nothing waits only for changes to what it has read. If there are none, its answer is also true of the
    /// durable state. Other changes may take long, as when the witnesses are away.
    fn gate(&self, waiter: &Waiter, response: &Response) -> Gate {
        match (&waiter.operation, response) {
            (
                Operation::Lookup { parent, name, .. } | Operation::LookupWithPrefetch { parent, name, .. },
                Err(Error::NotFound),
            ) if !self.tree.orphans.contains(parent) => self.journal.gate_of_absence(*parent, name),
            (
                Operation::Lookup { parent, name, .. } | Operation::LookupWithPrefetch { parent, name, .. },
                Ok(Reply::InodeInfo(info)),
            ) if name == b".." => self.gate_of_attributes(*parent).max(self.gate_of_attributes(info.inode)),
            (Operation::Lookup { name, .. } | Operation::LookupWithPrefetch { name, .. }, _)
                if name == b".." =>
            {
                self.journal.gate()
            }
            (
                Operation::Lookup { .. }
                | Operation::Acquire { .. }
                | Operation::Locate { .. }
                | Operation::Open { .. }
                | Operation::FollowSize { .. }
                | Operation::AnnounceSize { .. },
                Ok(Reply::InodeInfo(info)),
            ) => self.gate_of_attributes(info.inode),
            (_, Ok(Reply::Found(found))) => self.gate_of_attributes(found.info.inode),
            (_, Ok(Reply::Volume(volume))) => self.journal.gate_of_entries(volume.root()),
            (
                &Operation::List { directory: inode, .. }
                | &Operation::ListViews { directory: inode, .. }
                | &Operation::CheckNames { inode, .. }
                | &Operation::ListXattrs { inode },
                Ok(_),
            )
            | (&Operation::GetXattr { inode, .. }, Ok(_) | Err(Error::NoXattr)) => {
                self.journal.gate_of_entries(self.tree.view(inode).map_or(inode, |view| view.snapshot.root))
            }
            (
                Operation::ResumeWriting { inode, .. } | Operation::SetWriter { inode, is_writer: true, .. },
                Ok(_),
            ) => self.journal.gate_of_inode(*inode),
            // These have waited for the followers, and a busy log has later changes to commit by then.
            (&Operation::AwaitFollowers { inode, size }, Ok(_)) if size <= self.durable_size(inode) => {
                Gate::default()
            }
            (
                &Operation::Append { inode, .. } | &Operation::OrderAppend { inode, .. },
                &Ok(Reply::Appended { offset, .. }),
            ) if offset < self.durable_size(inode) => Gate::default(),
            (Operation::AwaitFollowers { inode, .. }, Ok(_)) => self.journal.gate_of_inode(*inode),
            (Operation::RequestQuota { .. } | Operation::SetWriter { is_writer: false, .. }, Ok(_)) => {
                Gate::default()
            }
            (Operation::OrderAppend { inode, .. }, Ok(Reply::Ordered(_))) => {
                self.backlogs.gate_of_order(*inode)
            }
            (Operation::OrderDirectAppend { inode, .. }, Ok(Reply::OrderedDirect { .. })) => {
                self.backlogs.gate_of_order(*inode)
            }
            (Operation::PlaceDirectAppend { inode, .. }, Ok(Reply::Placed(_))) => {
                self.journal.gate_of_write_epoch(*inode)
            }
            _ => self.journal.gate(),
        }
    }

    fn gate_of_attributes(&self, inode: InodeId) -> Gate {
        let durable = self.durable_directory(inode).is_some();
        if durable { Gate::default() } else { self.journal.gate_of_inode(inode) }
    }

    fn resume(&mut self, waiter: &Waiter) -> Attempt<Reply> {
        if waiter.is_scheduled {
            self.check_still_scheduled(&waiter.operation)?;
            return self.execute(waiter);
        }
        let session = self.sessions.get(&waiter.client).ok_or(Error::SessionEnded)?;
        session.check(session.floor)?;
        if waiter.sequence < session.oldest_in_flight {
            return Err(Error::Invalid.into());
        }
        // An old client stops when the manager tells it the level, but it may be cut off from the manager.
        if session.newest_level < Some(self.tree.format_level) {
            return Err(Error::Forbidden.into());
        }
        if let Some(&error) = session.failed.get(&waiter.sequence) {
            return Err(error.into());
        }
        match self.tree.outcomes.get(&(waiter.client, waiter.sequence)) {
            Some(&outcome) => self.reply_from_outcome(waiter, outcome),
            None => self.await_expired_sessions(waiter.client).and_then(|()| self.execute(waiter)),
        }
    }

    fn execute(&mut self, waiter: &Waiter) -> Attempt<Reply> {
        let client = waiter.client;
        let done = |()| Outcome::Done;
        self.tree.check_spares_snapshots(&waiter.operation)?;
        self.check_room_for_versions(&waiter.operation)?;
        if let Some((inode, _)) = waiter.truncate_under_pages() {
            self.admit_truncate(waiter, inode)?;
        }
        self.check_not_executed(waiter)?;
        self.hold_back_appender(waiter)?;
        self.pass_barrier(&waiter.operation)?;
        let outcome = match &waiter.operation {
            Operation::Release
            | Operation::ReportSize { .. }
            | Operation::ConfirmLocks { .. }
            | Operation::ConfirmSize { .. }
            | Operation::ReportOpens { .. }
            | Operation::Leave => return Ok(Reply::Done),
            Operation::Lookup { parent, name, want } => {
                return self.lookup(waiter.context(), *parent, name, *want);
            }
            Operation::LookupWithPrefetch { parent, name, expected_cookie: expected, ahead, scan_cursor } => {
                return self.lookup_with_prefetch(
                    waiter.context(),
                    (*parent, name),
                    *expected,
                    *ahead,
                    *scan_cursor,
                );
            }
            Operation::Acquire { inode, want, .. } => {
                return self.acquire(waiter.context(), *inode, *want).map(reply);
            }
            Operation::FollowSize { inode } => {
                // A successor does not know which of its open files are views, whose sizes never change.
                if self.tree.view(*inode).is_none() {
                    self.follow(*inode, client)?;
                }
                return self.acquire(waiter.context(), *inode, Want::Name).map(reply);
            }
            Operation::AnnounceSize { inode, end } => {
                self.announce_size(waiter, *inode, *end)?;
                return self.acquire(waiter.context(), *inode, Want::Name).map(reply);
            }
            Operation::AwaitFollowers { inode, size } => {
                return self
                    .await_followers(waiter, *inode, *size, Some(waiter.client))
                    .map(|()| Reply::Done);
            }
            Operation::Locate { inode, bytes } => {
                return self.locate(waiter.context(), *inode, bytes).map(reply);
            }
            Operation::List { directory, after, limit } => {
                return Ok(Reply::Listing(self.listings.page(&self.tree, *directory, *after, *limit)?));
            }
            Operation::ListViews { directory, from } => {
                return Ok(Reply::ViewPage(self.list_views(*directory, *from)?));
            }
            Operation::CheckNames { inode, names } => return Ok(self.tree.check_names(*inode, names)?),
            Operation::GetXattr { inode, name } => return Ok(self.tree.get_xattr(*inode, name)?),
            Operation::ListXattrs { inode } => return Ok(self.tree.list_xattrs(*inode)?),
            Operation::ListSnapshots { directory } => return Ok(self.list_snapshots(*directory)?),
            Operation::ListOmissions { directory, name, requester } => {
                return Ok(self.list_omissions(*directory, name, requester)?);
            }
            Operation::ListSchedules { directory } => return Ok(self.list_schedules(*directory)?),
            Operation::TestLock { inode, lock } => return self.test_lock(waiter, *inode, *lock),
            &Operation::RequestQuota { inode, epoch, allocated_bytes, copied_bytes, room } => {
                return self
                    .request_grant(waiter, (inode, epoch), (allocated_bytes, copied_bytes), room)
                    .map(Reply::QuotaGrant);
            }
            Operation::Append { inode, bytes } => return Err(self.append(waiter, *inode, bytes)),
            Operation::OrderAppend { inode, bytes, oldest_pending: oldest } => {
                return self.order(waiter, *inode, bytes, *oldest);
            }
            Operation::OrderDirectAppend { inode, length, oldest_pending: oldest, .. } => {
                return self.order_direct(waiter, *inode, *length, *oldest);
            }
            Operation::PlaceDirectAppend { inode, ordered_by, stripe, last_outcome: report } => {
                return self.place_direct(waiter, *inode, *ordered_by, stripe, *report);
            }
            Operation::AwaitAppends { inode, oldest_pending: oldest } => {
                self.await_appends(*inode, waiter.arrived)?;
                self.check_none_lost(client, *inode, Some(*oldest))?;
                return Ok(Reply::Done);
            }
            Operation::Sync { inode, known_loss, is_for_close, is_writing, has_written, .. } => {
                let loss = self.sync_for_descriptor(
                    waiter,
                    *inode,
                    *known_loss,
                    *is_for_close,
                    *is_writing,
                    *has_written,
                )?;
                return Ok(loss.map_or(Reply::Done, Reply::DroppedWrites));
            }
            Operation::TrimTail { inode } => return self.trim_tail(*inode, client).map(|()| Reply::Done),
            Operation::CheckDoubts { inode, rollbacks, is_for_own_writes } => {
                return self.check_doubts(waiter, *inode, rollbacks, *is_for_own_writes);
            }
            Operation::ClearDroppedWrites { inode, serial } => {
                self.record_loss_reported(*inode, *serial)?;
                return Ok(Reply::Done);
            }
            Operation::ResumeWriting { inode, epoch, unsynced, is_overwrite } => {
                let may_buffer = self.resume_writing(client, *inode, *epoch, *unsynced, *is_overwrite)?;
                if !may_buffer {
                    return Ok(Reply::WriteThrough);
                }
                self.top_up_grant_to_buffer(*inode);
                return Ok(self.quota_grant_reply(*inode));
            }
            Operation::SetAppender { inode, is_appender } => {
                return self.set_appender(waiter, *inode, *is_appender).map(|()| Reply::Done);
            }
            &Operation::SetWriter { inode, is_writer, report } => {
                return self.set_writer(client, inode, is_writer, report).map(|()| Reply::Done);
            }
            &Operation::CheckReadersWait { inode, has_dropped_pages } => {
                return Ok(self.check_readers_wait(client, inode, has_dropped_pages));
            }
            &Operation::Open { inode, purpose } => {
                self.open(waiter, inode, purpose)?;
                return self.acquire(waiter.context(), inode, Want::Name).map(reply);
            }
            &Operation::ReportMapping { inode, report, lost_after } => {
                // Its sender can hear of a new format level seconds before this server, and reports only once.
                if !self.tree.format_level.allows(report.feature()) {
                    return Err(self.wait_for_time());
                } else if lost_after.is_none_or(|serial| serial >= self.renewed(inode)) {
                    self.record_mapping(inode, client, report);
                }
                return Ok(Reply::Done);
            }
            Operation::ReportRewrites { inode, began, ranges } => {
                self.record_rewritten(*inode, *began, ranges);
                return Ok(Reply::Done);
            }
            Operation::CheckLosses { directory, files } => {
                self.sync_to_publish(waiter, *directory)?;
                return self.sync_below(waiter, &[*directory], files).map(|_| Reply::Done);
            }
            &Operation::ReportRefusedWrite { inode, end, start, is_made_good, watched } => {
                match is_made_good {
                    true => self.forget_refused_writes(inode, start..end),
                    false => self.close_refused(inode, client, watched, start..end)?,
                }
                return Ok(Reply::Done);
            }
            &Operation::WatchRefusedWrite { inode, handle, start, end } => {
                self.watch_refused_write(inode, client, handle, start..end);
                return Ok(Reply::Done);
            }
            Operation::ListLosses { directory } => return Ok(self.list_losses(*directory)),
            Operation::AwaitFence { inode } => {
                return self.await_fence(*inode, Some(client)).map(|()| Reply::Done);
            }

            Operation::Create { parent, name, inode } => {
                self.create(client, *parent, name, inode).map(Outcome::Created)
            }
            Operation::RestoreFile { view, parent, name, inode } => {
                self.restore_file(client, *view, (*parent, name), inode).map(Outcome::Created)
            }
            Operation::Link { inode, parent, name } => self.link(waiter, *inode, *parent, name).map(done),
            Operation::Remove { parent, name, directory, requester: by, .. } => {
                self.remove(client, (*parent, name), *directory, by).map(done)
            }
            Operation::Rename { parent, name, new_parent, new_name, mode: how, requester: by } => {
                self.rename(waiter, (*parent, name), (*new_parent, new_name), *how, by).map(done)
            }
            Operation::Graft { needs_lock: true, .. } if !self.has_locked_root(waiter.client) => {
                Err(Error::Revoked.into())
            }
            Operation::Graft { parent, name, volume, .. } => self.graft(*parent, name, *volume).map(done),
            Operation::CreateSnapshot { directory, name, requester: by } => {
                self.create_snapshot(waiter, *directory, name, by).map(done)
            }
            Operation::SetSchedule { directory, schedule, requester: by } => {
                self.set_schedule(*directory, *schedule, by).map(done)
            }
            Operation::DeleteSnapshot { directory, name, requester: by } => {
                self.delete_snapshot(*directory, name, by).map(done)
            }
            Operation::SetAttributes { inode, changes } => self.set_attributes(*inode, *changes).map(done),
            Operation::SetXattr { inode, name, value, mode: how } => {
                self.set_xattr(*inode, name, Some(value), *how).map(done)
            }
            Operation::RemoveXattr { inode, name } => self.remove_xattr(*inode, name).map(done),
            Operation::Propose { inode, proposal } => {
                self.propose(client, *inode, *proposal).map(done).map_err(AttemptError::Fail)
            }
            Operation::Commit(commit) => self.commit(client, commit).map(done).map_err(AttemptError::Fail),
            Operation::Reserve { inode, epoch, bytes } => self
                .reserve(client, *inode, *epoch, bytes.clone(), waiter.since)
                .map(|extends| Outcome::Reserved { extends }),
            Operation::FinishWrite { inode, reserved } => {
                self.wrote(client, *inode, reserved.clone()).map(done)
            }
            Operation::LeaseRange { inode, epoch, needed, ahead } => self
                .lease_range(client, *inode, *epoch, needed.clone(), *ahead)
                .map(|leased| Outcome::Leased { start: leased.start, end: leased.end }),
            Operation::Publish(publication) => {
                self.publish(client, publication).map(done).map_err(AttemptError::Fail)
            }
            Operation::Preallocate { inode, bytes, cluster_free_bytes } => {
                self.preallocate(client, *inode, bytes, *cluster_free_bytes).map(done)
            }
            Operation::Deallocate { inode, .. } if !self.tree.preallocations.contains_key(inode) => {
                return Ok(Reply::Done);
            }
            Operation::Deallocate { inode, bytes } => self.deallocate(*inode, bytes).map(done),
            Operation::Lock { inode, lock, wait, .. } => self.lock(waiter, *inode, *lock, *wait).map(done),
        }?;
        // A reservation inside the file changes nothing, and is worth no commit.
        if outcome != (Outcome::Reserved { extends: false }) {
            self.record_outcome(client, waiter.sequence, outcome);
        }
        self.reply_from_outcome(waiter, outcome)
    }

    /// Builds the reply to a call that has taken effect. It uses the present state, because a stored reply
    /// would grant stale leases.
    pub(super) fn reply_from_outcome(&mut self, waiter: &Waiter, outcome: Outcome) -> Attempt<Reply> {
        match self.describe_outcome(waiter, outcome) {
            // By the time of a retry the inode may have gone. After `Stale`, the kernel would make the call again, on
            // whatever has the name by then.
            Err(AttemptError::Fail(Error::Stale)) => Err(Error::Revoked.into()),
            reply => reply,
        }
    }

    fn describe_outcome(&mut self, waiter: &Waiter, outcome: Outcome) -> Attempt<Reply> {
        match (&waiter.operation, outcome) {
            (
                Operation::Create { parent, name, inode: new }
                | Operation::RestoreFile { parent, name, inode: new, .. },
                Outcome::Created(inode),
            ) => {
                let mut info = self.new_entry(waiter.context(), *parent, name, inode)?;
                if info.grant.is_none() {
                    self.add_owner_grant(waiter.client, &mut info);
                }
                Ok(if new.renew_parent {
                    self.with_parent(waiter.context(), (*parent, name), info)
                } else {
                    reply(info)
                })
            }
            (Operation::Link { inode, parent, name }, _) => {
                self.new_entry(waiter.context(), *parent, name, *inode).map(reply)
            }
            (Operation::Remove { parent, renew_parent: true, .. }, _) => {
                Ok(self.acquire(waiter.context(), *parent, Want::Name).map_or(Reply::Done, reply))
            }
            (&Operation::SetAttributes { inode, changes }, _) if changes.then_own => {
                self.own_after_truncate(waiter, inode).map(reply)
            }
            (Operation::SetAttributes { inode, .. }, _) => {
                self.acquire(waiter.context(), *inode, Want::Status).map(reply)
            }
            (Operation::Reserve { inode, epoch, bytes }, Outcome::Reserved { extends }) => {
                // A writer that was fenced since must not learn of chunks on chains that have no fence.
                self.check_still_shares(waiter.client, *inode, *epoch)?;
                Ok(self.reserved(*inode, bytes, extends)?)
            }
            (Operation::LeaseRange { inode, epoch, needed, .. }, Outcome::Leased { start, end }) => {
                self.check_still_shares(waiter.client, *inode, *epoch)?;
                Ok(self.leased(*inode, needed, start..end)?)
            }
            (&Operation::Commit(Commit { inode, after: AfterCommit::Keep, .. }), _) => {
                Ok(self.quota_grant_reply(inode))
            }
            (Operation::OrderDirectAppend { .. } | Operation::PlaceDirectAppend { .. }, Outcome::Done) => {
                Err(Error::Withdrawn.into())
            }
            (_, Outcome::Lost(loss)) => Err(Error::from(loss).into()),
            (
                Operation::Append { inode, bytes } | Operation::OrderAppend { inode, bytes, .. },
                Outcome::Appended { offset },
            ) => {
                let is_announced =
                    self.announce_append(waiter, *inode, offset..offset + bytes.len() as u64)?;
                Ok(Reply::Appended { offset, is_announced })
            }
            (_, Outcome::Appended { offset }) => Ok(Reply::Appended { offset, is_announced: false }),
            _ => Ok(Reply::Done),
        }
    }

    /// Also tells an owner of a quota that has been set since it got its lease.
    fn quota_grant_reply(&self, inode: InodeId) -> Reply {
        match self.quota_grant(inode) {
            UNLIMITED => Reply::Done,
            quota_grant => Reply::QuotaGrant(quota_grant),
        }
    }

    fn check_still_shares(&self, client: ClientId, inode: InodeId, epoch: Epoch) -> Result<(), Error> {
        let shares =
            self.leases.get(inode, client).is_some_and(|hold| hold.mode == LeaseMode::SharedWrite(epoch));
        if shares { Ok(()) } else { Err(Error::Recalled) }
    }

    fn new_entry(
        &mut self,
        context: CallContext,
        parent: InodeId,
        name: &[u8],
        inode: InodeId,
    ) -> Attempt<InodeInfo> {
        let mut info = self.acquire(context, inode, Want::Name)?;
        // By the time of a retry, the entry may have been renamed.
        info.names &= self.tree.find(parent, name).is_some_and(|(_, link)| link.inode == inode);
        Ok(info)
    }
}

pub fn reply(info: InodeInfo) -> Reply {
    Reply::InodeInfo(Box::new(info))
}
