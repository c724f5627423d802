//! Sessions: joining, polling, falling silent, and coming back.
//!
//! A session that is silent past its lease *expires*. Its read leases become void, and other clients may take
//! its write leases and locks. It keeps those that nobody wants. The expiry is durable, so later leaders do
//! not wait for the session either.
//!
//! A long silence is stored too, and a new leader continues the count. So a lease is renewed only once its stored
//! silence has been removed durably.
//!
//! If all sessions fall silent together, this leader may be the one that is partitioned. Then no session
//! expires until a few seconds after some client is heard again, so that the first to reconnect cannot take
//! the others' files. A volume's only session does expire then, as do all after a long silence. They then
//! [forfeit](super::forfeits) nothing until those few seconds have passed, and no session ends before then.
//!
//! A client is heard when its renewal arrives. No silence is counted past the arrival of a renewal that is still unread.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use catena_types::sabotage::Bug;
use catena_types::{ClientId, Feature, FormatLevel, InodeId, Moment};
use catena_wire::CredentialsId;
use catena_wire::meta::{
    Claim, Error, Join, Joined, LeaseMode, MAX_PAGE_ITEMS, MAX_PREDECESSORS, Notice, POLL_WAIT, Poll, Reply,
    SESSION_LEASE, Serial,
};

use super::access::GUEST_TIMEOUT;
use super::appends::LostAppend;
use super::capacity::SessionCounts;
use super::followers::SizeNotice;
use super::journal::Gate;
use super::leases::Hold;
use super::silent_hosts::MAX_POSTHUMOUS_DELAY;
use super::takeovers::ReplacedClients;
use super::{Output, Ticket, Volume};
use crate::tree::{Change, Purpose, SessionState, Taint};
use crate::work::count_step;

/// Allows for a client whose clock runs a twentieth slower than ours.
pub const LEASE_EXPIRES_AFTER: Duration = Duration::from_millis(SESSION_LEASE.as_millis() as u64 * 21 / 20);
pub const SESSION_ENDS_AFTER: Duration = Duration::from_secs(3600);
/// A longer gap between ticks means that this process was stalled. The gap does not count as the clients'
/// silence, but what came before it still does.
const MAX_COUNTED_GAP: Duration = Duration::from_secs(1);
/// The leader counts as isolated when no client is heard for this long: several times a healthy client's poll
/// interval.
const ISOLATED_AFTER: Duration = Duration::from_secs(2);
/// After this long with no client heard, the clients are presumed dead, so that their unlinked files are
/// collected.
const MAX_ISOLATION: Duration = Duration::from_secs(300);
/// How long a client may need to notice that a partition has healed.
pub const RECONNECTION_TIME: Duration = Duration::from_secs(3);
/// The longest that a session [keeps its locks](Volume::keeps_locks) after it has expired. It is enough for another writer
/// to be silent for almost a lease, and then to give the session time to return.
pub const MAX_LOCK_DELAY: Duration = LEASE_EXPIRES_AFTER.saturating_add(RECONNECTION_TIME.saturating_mul(2));
/// Several times a healthy client's poll interval.
const MIN_STORED_SILENCE: Duration = Duration::from_secs(2);
/// The most holds in a volume. A new leader must hear of every hold before it allows most changes, so this
/// bounds the time that a failover takes.
pub const MAX_HOLDS: usize = 300_000;
/// About the most linked files that are stored for an expired session. If it has more, a later leader keeps every file for it.
const MAX_STORED_HOLDS: usize = 4096;
const LIMITS_INTERVAL: Duration = Duration::from_millis(500);

/// One client's session, as far as it is not stored.
#[derive(Debug, Default)]
pub struct Session {
    /// The serial at which the client must have joined. It rises at a failover and when the session expires.
    pub floor: Serial,
    /// A little after the end of its last silence.
    awaits_others_until: Moment,
    /// When it last expired, or when this leader inherited it.
    expired_at: Moment,
    /// While the session has yet to join at `floor`: what it has claimed so far.
    pub(super) joining: Option<BTreeSet<InodeId>>,
    pub last_heard: Moment,
    /// For a new session that has yet to make the claims that its predecessors owed: when the first of them was replaced.
    pub(super) owes_claims_since: Option<Moment>,
    /// For a guest that has joined this leader: the credentials that its session and its holds count against.
    pub credentials: Option<CredentialsId>,
    /// The highest format level that the client knows, once it has tried to join this leader.
    pub newest_level: Option<FormatLevel>,
    /// It has taken over from a session that has not told this leader which files may have stores.
    pub(super) has_unclaimed_predecessor: bool,
    /// See [`Joined::follows_expiry`].
    follows_expiry: bool,
    poll: Option<(Ticket, Moment)>,
    /// The silence that earlier leaders had counted before `last_heard`.
    inherited_silence: Duration,
    /// Passes once no later leader can take the session for silent.
    renewable_at: Gate,
    /// Notices that the client has not acknowledged, each with the group that must be durable before it is
    /// sent.
    pub(super) notices: VecDeque<(Gate, Notice)>,
    /// Where the client last joined from.
    pub(super) address: Option<IpAddr>,
    /// When the client's host said that [its process had ended](super::silent_hosts).
    pub(super) process_ended_at: Option<Moment>,
    pub held: BTreeSet<InodeId>,
    /// The files that it had open for writing when it last expired. `None` if it has never expired after joining this leader.
    pub(super) open_at_expiry: Option<Vec<(InodeId, Purpose)>>,
    /// The calls in progress, by sequence number.
    pub tickets: BTreeMap<u64, Ticket>,
    /// The errors of failed calls that the client may still retry, by sequence number.
    pub failed: BTreeMap<u64, Error>,
    /// The calls whose records are in a backlog.
    pub backlogged: BTreeSet<u64>,
    pub lost_appends: BTreeMap<InodeId, LostAppend>,
    /// The serial of each [`Notice::QueryLocks`] that the client has yet to answer.
    pub lock_queries: BTreeMap<InodeId, Serial>,
    pub size_notices: BTreeMap<InodeId, SizeNotice>,
    /// The calls that were withdrawn after they had taken effect. Their answers wait for no follower.
    pub withdrawn: BTreeSet<u64>,
    /// The client will not retry any call with a lower sequence number.
    pub oldest_in_flight: u64,
    /// For a guest: when each inode's names lease (`true`) or mode (`false`) was recalled. An answered recall
    /// is removed at the first tick at which it would count as late.
    pub recalled: BTreeMap<(InodeId, bool), Moment>,
}

impl Session {
    pub fn check(&self, join_serial: Serial) -> Result<(), Error> {
        let current = self.joining.is_none() && join_serial == self.floor;
        if current { Ok(()) } else { Err(Error::Rejoin { floor: self.floor }) }
    }

    /// A successor has been told of sizes before its claims showed what it follows.
    fn withdraw_needless_size_notices(&mut self) {
        self.notices.retain(|(_, notice)| match notice {
            Notice::SizeChanged { inode, .. } => self.size_notices.contains_key(inode),
            _ => true,
        });
    }

    pub fn forget_calls_below(&mut self, oldest_in_flight: u64) {
        self.oldest_in_flight = self.oldest_in_flight.max(oldest_in_flight);
        self.failed.extract_if(..self.oldest_in_flight, |_, _| true).for_each(drop);
        self.withdrawn.retain(|&sequence| sequence >= self.oldest_in_flight);
        self.lost_appends.retain(|_, lost| lost.sequence >= self.oldest_in_flight);
    }

    /// The answer to the waiting poll, if it is due.
    fn take_poll(
        &mut self,
        durable_at_tick: Gate,
        (max_holds, may_have_lost_files): (u32, bool),
        now: Moment,
    ) -> Option<(Ticket, Gate, Reply)> {
        let due = self.notices.iter().take_while(|(gate, _)| *gate <= durable_at_tick).take(MAX_PAGE_ITEMS);
        let any = due.clone().next().is_some();
        let (ticket, _) = self.poll.take_if(|(_, since)| any || now - *since >= POLL_WAIT)?;
        Some((
            ticket,
            self.renewable_at,
            Reply::Notices {
                notices: due.map(|(_, notice)| *notice).collect(),
                max_holds,
                may_have_lost_files,
                takes_releases: true,
            },
        ))
    }
}

/// What the leader knows of its sessions besides their durable state, which is in the tree.
#[derive(Debug)]
pub struct Sessions {
    table: BTreeMap<ClientId, Session>,
    pub(super) counts: SessionCounts,
    /// Sessions that may hold an earlier leader's leases, and have not yet said which.
    pub(super) unreclaimed: BTreeSet<ClientId>,
    /// Sessions that expired while they were unreclaimed, and have not joined since. No call waits for them, but they
    /// may have unlinked files open.
    pub(super) with_unknown_holds: BTreeSet<ClientId>,
    pub(super) replaced: ReplacedClients,
    /// The limit on holds that every session is told.
    max_holds: u32,
    /// What every session is told of [lost files](Volume::may_have_lost_files), as of the last tick.
    tells_of_lost_files: bool,
    /// When `max_holds` was last computed, and surplus sessions were ended.
    limits_updated: Moment,
    /// No session expires before this.
    no_expiry_before: Moment,
    /// No client has been heard for [`ISOLATED_AFTER`].
    hears_nobody: bool,
    /// When the oldest renewal arrived that this leader has yet to read.
    unread_since: Option<Moment>,
    /// Since the last tick, this process has been too busy to be sure of receiving renewals.
    was_starved: bool,
}

impl Sessions {
    pub fn new(now: Moment) -> Self {
        let (table, counts, unreclaimed, replaced) = Default::default();
        Self {
            table,
            counts,
            unreclaimed,
            with_unknown_holds: BTreeSet::new(),
            replaced,
            max_holds: u32::MAX,
            tells_of_lost_files: true,
            limits_updated: now,
            no_expiry_before: now,
            hears_nobody: false,
            unread_since: None,
            was_starved: false,
        }
    }

    pub fn get(&self, client: &ClientId) -> Option<&Session> {
        self.table.get(client)
    }

    pub fn get_mut(&mut self, client: &ClientId) -> Option<&mut Session> {
        self.table.get_mut(client)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&ClientId, &Session)> {
        self.table.iter()
    }

    /// What the answer to each poll says besides its notices.
    fn terms(&self) -> (u32, bool) {
        (self.max_holds, self.tells_of_lost_files)
    }

    pub fn count(&self) -> usize {
        self.table.len()
    }

    /// Whether the client may still rely on an earlier leader's leases that this leader does not know of.
    pub fn is_unreclaimed(&self, client: ClientId) -> bool {
        self.unreclaimed.contains(&client)
    }

    pub fn is_any_unreclaimed(&self) -> bool {
        !self.unreclaimed.is_empty()
    }

    /// Whether any session, even an expired one, has yet to complete a join.
    pub fn awaits_any_join(&self) -> bool {
        self.table.values().any(|session| session.joining.is_some())
    }
}

impl Volume {
    pub(super) fn session(&mut self, client: ClientId) -> &mut Session {
        self.sessions.get_mut(&client).expect("holds and calls end with their session")
    }

    pub(super) fn inherit_sessions(&mut self) {
        self.postpone_expiry(self.now.moment);
        let floor = self.next_serial();
        for (client, state) in self.tree.sessions.clone() {
            let joining = Some(BTreeSet::new());
            let inherited_silence = Duration::from_secs(self.tree.stored_silence(client).into());
            self.sessions.table.insert(
                client,
                Session {
                    floor,
                    joining,
                    last_heard: self.now.moment,
                    expired_at: self.now.moment,
                    inherited_silence,
                    address: self.tree.addresses.get(&client).copied(),
                    ..Session::default()
                },
            );
            self.sessions.counts.add(client);
            match state {
                SessionState::Active | SessionState::Returning => {
                    _ = self.sessions.unreclaimed.insert(client)
                }
                SessionState::Expired { mut orphans } => {
                    if orphans.contains(&self.settings.volume.root()) {
                        self.sessions.with_unknown_holds.insert(client);
                    }
                    orphans
                        .retain(|&inode| self.tree.orphans.contains(&inode) || self.tree.file(inode).is_ok());
                    orphans.into_iter().for_each(|inode| self.edit_hold(inode, client, |_| ()));
                }
            }
        }
    }

    /// Whether an expired session keeps its locks on `locked` for now. It does while it may have a write on its way to another
    /// shared file, which a live client can still write without asking. Writers that have expired too do not count: they
    /// ask before their next write, and [wait](Self::await_expired_sessions) then.
    pub(super) fn keeps_locks(&self, expired: ClientId, locked: InodeId) -> bool {
        let is_at_risk = |&inode: &InodeId| {
            let may_be_unfenced =
                self.tree.writers.contains(&(inode, expired)) || self.tree.taint(inode) == Taint::Suspect;
            inode != locked
                && may_be_unfenced
                && self.leases.get(inode, expired).is_some()
                && self.tree.writers_of(inode).any(|writer| !self.tree.is_expired(writer))
        };
        self.sessions.get(&expired).is_some_and(|it| self.now.moment - it.expired_at < MAX_LOCK_DELAY)
            && self.shared.keys().any(is_at_risk)
    }

    pub(super) fn join(&mut self, join: Join) -> Result<Joined, Error> {
        let Join { client, floor, claims, appends, is_last_page, predecessors, newest_level } = join;
        if predecessors.len() > MAX_PREDECESSORS || predecessors.contains(&client) {
            return Err(Error::Invalid);
        }
        let is_new = floor.is_none() && !self.sessions.table.contains_key(&client);
        if is_new {
            self.open_session(client)?;
            self.session(client).owes_claims_since = self.claims_owed_by(&predecessors);
            let is_active = |it| self.tree.sessions.get(it) == Some(&SessionState::Active);
            self.session(client).follows_expiry =
                !predecessors.is_empty() && !predecessors.iter().any(is_active);
        }
        // A session that stays expired must inherit no waits, since it cannot expire again to end them.
        let may_inherit = |session: &Session| {
            session.joining.is_some() && (floor == Some(session.floor) || !self.tree.is_expired(client))
        };
        if is_new || self.sessions.get(&client).is_some_and(may_inherit) {
            predecessors.into_iter().for_each(|predecessor| self.take_over(predecessor, client));
        }
        self.sessions.get(&client).ok_or(Error::SessionEnded)?;
        self.record_heard(client);
        let session = self.sessions.get_mut(&client).expect("it was just found");
        let join_serial = session.floor;
        session.newest_level = Some(newest_level);
        if floor != Some(join_serial) && (floor.is_some() || session.joining.is_some()) {
            return Err(Error::Rejoin { floor: join_serial });
        }
        // A repeated join is answered, but its claims are out of date.
        let claiming = session.joining.is_some();
        if let Some(claimed) = &mut session.joining {
            claimed.extend(claims.iter().map(|claim| claim.inode));
        }
        if self.tree.is_expired(client) {
            self.set_session_state(client, SessionState::Returning);
            self.forget_expiry(client);
        }
        let expired = self.tree.sessions[&client] == SessionState::Returning;
        // Only a session that this leader inherited can have read leases that this leader does not know of.
        let has_read_leases = !expired && self.sessions.is_unreclaimed(client);
        let was_never_granted = |claim: &Claim| {
            let is_read_lease =
                claim.names || matches!(claim.mode, LeaseMode::Cached | LeaseMode::SharedRead);
            is_read_lease && claiming && !expired && !has_read_leases
        };
        let lost = claims
            .iter()
            .filter(|claim| was_never_granted(claim) || !self.is_claim_valid(client, claim))
            .map(|claim| claim.inode)
            .collect();
        let lapses = claims.iter().filter_map(|claim| self.lapse_of(client, claim)).collect();
        let locked = claims.iter().filter(|claim| claim.locked).map(|claim| claim.inode);
        let unlocked = locked.filter(|&inode| !self.tree.has_locks(inode, client)).collect();
        let mut overtaken = Vec::from_iter(claims.iter().filter(|it| it.may_have_stores).map(|it| it.inode));
        if claiming {
            claims.into_iter().for_each(|claim| self.reclaim(client, claim, has_read_leases));
            appends.into_iter().for_each(|unwritten| self.reclaim_append(client, unwritten));
        }
        if let Some(claimed) = self.session(client).joining.take_if(|_| is_last_page) {
            self.session(client).owes_claims_since = None;
            self.drop_unclaimed(client, &claimed);
            self.session(client).withdraw_needless_size_notices();
            self.forget_unknown_holds(client);
            // A returning session may rely on leases from the last leader until it has read this answer.
            if !expired {
                self.stop_awaiting(client);
            }
        }
        let is_unknown = self.session(client).has_unclaimed_predecessor && !expired;
        overtaken.retain(|&inode| !is_unknown && !self.may_have_stores(inode, client));
        Ok(Joined {
            join_serial,
            expired,
            lost,
            unlocked,
            overtaken,
            may_have_lost_files: self.may_have_lost_files(),
            follows_expiry: self.session(client).follows_expiry,
            lapses,
        })
    }

    /// Checks that a poll or a call comes from a session that has joined, and has received the answer to its
    /// join.
    pub(super) fn admit(&mut self, client: ClientId, join_serial: Serial) -> Result<(), Error> {
        self.sessions.get(&client).ok_or(Error::SessionEnded)?.check(join_serial)?;
        if self.tree.sessions[&client] == SessionState::Returning {
            self.set_session_state(client, SessionState::Active);
            self.stop_awaiting(client);
        }
        Ok(())
    }

    pub(super) fn poll(&mut self, ticket: Ticket, poll: Poll) {
        match self.admit(poll.client, poll.join_serial) {
            Err(Error::SessionEnded) => return self.reply_when_durable(ticket, Err(Error::SessionEnded)),
            Err(error) => return self.reply(ticket, Err(error)),
            Ok(()) => {}
        }
        let now = self.now.moment;
        self.record_heard(poll.client);
        poll.releases.into_iter().for_each(|release| self.release(poll.client, release));
        let session = self.session(poll.client);
        while session.notices.pop_front_if(|(_, notice)| notice.serial() <= poll.received).is_some() {}
        if let Some((earlier, _)) = session.poll.replace((ticket, now)) {
            self.reply(earlier, Err(Error::Busy));
        }
        self.flush_poll(poll.client);
    }

    fn record_heard(&mut self, client: ClientId) {
        if self.tree.stored_silence(client) > 0 {
            self.change(Change::Silence { client, seconds: 0 });
            self.session(client).renewable_at = self.journal.gate();
        }
        let now = self.now.moment;
        if std::mem::take(&mut self.sessions.hears_nobody) {
            self.postpone_expiry(now);
        }
        self.begin_grace_if_all_had_expired();
        let was_silent = !self.is_heard(client);
        let session = self.session(client);
        if was_silent {
            session.awaits_others_until = now + RECONNECTION_TIME;
        }
        session.process_ended_at.take_if(|ended_at| now - *ended_at > MAX_POSTHUMOUS_DELAY);
        (session.last_heard, session.inherited_silence) = (now, Duration::ZERO);
    }

    fn store_silence(&mut self, client: ClientId, silence: Duration) {
        let seconds = silence.min(LEASE_EXPIRES_AFTER).as_secs() as u32;
        if seconds > self.tree.stored_silence(client)
            && self.tree.format_level.allows(Feature::StoredSilences)
        {
            self.change(Change::Silence { client, seconds });
        }
    }

    /// Queues a notice. It is sent at the first tick after `gate` is durable, or at once if that tick has
    /// passed.
    pub(super) fn notify(&mut self, client: ClientId, gate: Gate, notice: Notice) {
        count_step();
        self.session(client).notices.push_back((gate, notice));
        self.flush_poll(client);
    }

    /// The clients' silence may be this leader's fault, so they get time to reconnect before any session
    /// expires.
    pub fn postpone_expiry(&mut self, now: Moment) {
        self.sessions.no_expiry_before = now + RECONNECTION_TIME;
    }

    /// Tells the volume when the oldest poll or join arrived that it has yet to be given, if there is one.
    pub fn set_unread_since(&mut self, arrived: Option<Moment>) {
        self.sessions.unread_since = arrived.filter(|_| !Bug::BacklogTakenForSilence.is_on());
    }

    /// Renewals may have waited in their sockets since the last tick, so that time counts as nobody's silence.
    pub fn record_starvation(&mut self) {
        self.sessions.was_starved = true;
    }

    /// The moment up to which this leader has read every renewal.
    pub(super) fn heard_until(&self) -> Moment {
        self.sessions.unread_since.map_or(self.now.moment, |arrived| arrived.min(self.now.moment))
    }

    pub(super) fn has_just_returned(&self, client: ClientId) -> bool {
        self.sessions.get(&client).is_some_and(|it| self.now.moment < it.awaits_others_until)
    }

    /// Whether the session is neither expired nor silent.
    pub(super) fn is_heard(&self, client: ClientId) -> bool {
        let is_recent =
            |it: &Session| self.heard_until() - it.last_heard + it.inherited_silence < MIN_STORED_SILENCE;
        !self.tree.is_expired(client) && self.sessions.get(&client).is_some_and(is_recent)
    }

    /// Whether several sessions are open, and no client at all is heard.
    fn is_isolated(&self, silence_of_all: Duration) -> bool {
        (ISOLATED_AFTER..MAX_ISOLATION).contains(&silence_of_all)
            && self.sessions.table.keys().filter(|&&client| !self.tree.is_expired(client)).nth(1).is_some()
    }

    pub(super) fn tick_sessions(&mut self) {
        let (now, heard_until) = (self.now.moment, self.heard_until());
        let last_heard = self.sessions.table.values().map(|session| session.last_heard).max();
        let silence_of_all = last_heard.map_or(Duration::ZERO, |last_heard| now - last_heard);
        self.sessions.hears_nobody = silence_of_all >= ISOLATED_AFTER;
        let is_isolated = self.is_isolated(silence_of_all);
        if is_isolated {
            self.postpone_expiry(now);
        }
        if heard_until >= self.sessions.no_expiry_before {
            self.successors_with_overdue_claims().into_iter().for_each(|client| self.expire(client));
        }
        self.sessions.tells_of_lost_files = self.may_have_lost_files();
        let (gap, terms) = (now - self.ticked, self.sessions.terms());
        let is_gap_excused = std::mem::take(&mut self.sessions.was_starved) || gap > MAX_COUNTED_GAP;
        let (mut polls, mut silent) = (Vec::new(), Vec::new());
        for (&client, session) in &mut self.sessions.table {
            if is_gap_excused {
                session.last_heard = now.min(session.last_heard + gap);
            }
            session.recalled.retain(|&(inode, names), since| {
                let is_owed = |hold: &Hold| if names { hold.names.recalled } else { hold.mode_recalled };
                now - *since < GUEST_TIMEOUT || self.leases.get(inode, client).is_some_and(is_owed)
            });
            polls.extend(session.take_poll(self.durable_at_tick, terms, now));
            let silence = heard_until - session.last_heard + session.inherited_silence;
            if silence >= MIN_STORED_SILENCE {
                silent.push((client, silence));
            }
        }
        polls
            .into_iter()
            .for_each(|(ticket, gate, reply)| self.journal.send(gate, Output::Reply(ticket, Ok(reply))));
        let is_anyone_awaited = self.are_expired_sessions_excused();
        for (client, silence) in silent {
            if silence >= SESSION_ENDS_AFTER && !is_anyone_awaited {
                self.end_session(client);
            } else if self.tree.is_expired(client) {
                self.end_session_of_ended_process(client);
            } else if is_isolated {
                continue;
            } else if silence >= LEASE_EXPIRES_AFTER && heard_until >= self.sessions.no_expiry_before {
                self.expire(client);
            } else {
                self.store_silence(client, silence);
            }
        }
        self.forfeits
            .take_files_with_new_expiries()
            .into_iter()
            .for_each(|inode| self.unshare_if_still_used(inode));
    }

    /// Ends surplus sessions, and sets the limit on each session's holds. Expired sessions' holds are not
    /// counted: they cannot be returned, and a new leader does not wait for them.
    pub(super) fn apply_session_limits(&mut self) {
        if self.now.moment - self.sessions.limits_updated >= LIMITS_INTERVAL {
            self.end_surplus_sessions();
            self.count_guests();
            let live = self.sessions.iter().filter(|&(&client, _)| !self.tree.is_expired(client));
            self.sessions.max_holds =
                fair_share(live.map(|(_, session)| session.held.len()).collect(), MAX_HOLDS);
            self.sessions.limits_updated = self.now.moment;
        }
    }

    pub(super) fn end_session(&mut self, client: ClientId) {
        self.forget_expiry(client);
        self.forget_mappers_of_shared_memory(client);
        self.waiters.rouse(client, |_, _| true);
        self.backlogs.acknowledge_session(client);
        for inode in self.session(client).held.clone() {
            self.evict(inode, client);
        }
        for inode in self.tree.locks.keys().copied().collect::<Vec<_>>() {
            self.drop_locks(inode, client);
        }
        self.change(Change::Session { client, state: None });
        self.stop_awaiting(client);
        self.forget_unknown_holds(client);
        self.sessions.counts.remove(client);
        let session = self.sessions.table.remove(&client).expect("it was just used");
        for ticket in session.tickets.into_values().chain(session.poll.map(|(ticket, _)| ticket)) {
            self.reply_when_durable(ticket, Err(Error::SessionEnded));
        }
    }

    fn open_session(&mut self, client: ClientId) -> Result<(), Error> {
        if self.sessions.replaced.contains(client) {
            return Err(Error::SessionEnded);
        } else if !self.sessions.counts.has_room_for(client) {
            return Err(Error::Busy);
        }
        self.sessions.counts.add(client);
        let floor = self.next_serial();
        self.sessions.table.insert(client, Session { floor, ..Session::default() });
        self.set_session_state(client, SessionState::Active);
        Ok(())
    }

    fn set_session_state(&mut self, client: ClientId, state: SessionState) {
        self.change(Change::Session { client, state: Some(state) });
    }

    /// Whether the inode exists, and the client still has the write lease and the locks that it claims.
    fn is_claim_valid(&self, client: ClientId, claim: &Claim) -> bool {
        let mode = self.leases.get(claim.inode, client).map_or(LeaseMode::None, |hold| hold.mode);
        self.tree.record(claim.inode).is_ok()
            && (claim.mode.epoch().is_none() || claim.mode == mode)
            && (!claim.locked || self.tree.has_locks(claim.inode, client))
    }

    fn reclaim(&mut self, client: ClientId, claim: Claim, has_read_leases: bool) {
        let is_snapshot_root = || self.tree.view(claim.inode).is_some_and(|it| it.snapshot.root == it.inode);
        if !self.tree.inodes.contains_key(&claim.inode) && !is_snapshot_root() {
            return;
        }
        let valid = has_read_leases && self.is_claim_valid(client, &claim);
        let kept = self.hold_or_default(claim.inode, client);
        self.edit_hold(claim.inode, client, |hold| {
            hold.described = claim.serial;
            // It was kept only in case the client has stores.
            if hold.mode == LeaseMode::Cached && !(valid && claim.mode == LeaseMode::Cached) {
                hold.end_mode();
            }
            if valid && claim.names {
                (hold.names.held, hold.names.granted) = (true, claim.serial);
            }
            if valid && hold.mode == LeaseMode::None && claim.mode.epoch().is_none() {
                hold.mode = claim.mode;
            }
            if hold.mode == claim.mode {
                hold.mode_granted = claim.serial;
            }
        });
        self.reclaim_descriptors(client, claim);
        self.reclaim_stores(client, claim, kept, has_read_leases);
        self.reclaim_mapper(client, claim);
        self.reclaim_execution(client, claim, has_read_leases);
        if self
            .leases
            .get(claim.inode, client)
            .is_some_and(|hold| hold.mode.epoch().is_some() && hold.mode != claim.mode)
        {
            self.suspect_writer(claim.inode, client);
        }
        if claim.follows {
            self.add_follower_with_size(claim.inode, client, 0);
        } else {
            self.remove_follower(claim.inode, client);
        }
        if self.tree.orphans.contains(&claim.inode) {
            self.tell_unlinked(claim.inode, client);
        }
    }

    fn drop_unclaimed(&mut self, client: ClientId, claimed: &BTreeSet<InodeId>) {
        let unclaimed: Vec<_> = self.session(client).held.difference(claimed).copied().collect();
        for inode in unclaimed {
            self.set_mapper(inode, client, None);
            if self.tree.writers.contains(&(inode, client)) {
                self.suspect_writer(inode, client);
            } else {
                self.forget(inode, client);
            }
        }
    }

    /// The client has a write lease that it does not claim: its grant was lost, or its release is on the way.
    /// The lease ends only with the answer to a new recall. That answer may overtake a report of a failed
    /// write, so the file is marked suspect.
    fn suspect_writer(&mut self, inode: InodeId, client: ClientId) {
        let floor = self.session(client).floor;
        self.edit_hold(inode, client, |hold| (hold.mode_granted, hold.described) = (floor, floor));
        self.suspect(inode);
        self.send_recall(inode, client, false, true);
    }

    fn expire(&mut self, client: ClientId) {
        tracing::warn!(%client, "a client's session has expired; other clients may now take its leases and locks");
        self.remember_open_files(client);
        let (floor, now) = (self.next_serial(), self.now.moment);
        let session = self.session(client);
        (session.floor, session.expired_at) = (floor, now);
        session.joining = Some(BTreeSet::new());
        session.notices.clear();
        session.lock_queries.clear();
        let held = session.held.clone();
        if self.sessions.is_unreclaimed(client) {
            self.sessions.with_unknown_holds.insert(client);
        }
        let orphans = self.holds_to_store(client, &held);
        self.set_session_state(client, SessionState::Expired { orphans });
        self.record_expiry(client);
        self.forget_mappers_of_shared_memory(client);
        self.waiters.rouse(client, |_, _| true);
        for inode in held {
            if self.has_range_lease(inode, client) {
                self.cover_write(inode, client, None);
            }
            let may_have_stores = self.may_have_stores(inode, client);
            if !may_have_stores {
                self.forget_mapper_without_pages(inode, client);
            }
            self.edit_hold(inode, client, |hold| hold.expire(may_have_stores));
            self.drop_from_execution(inode, client);
            self.drop_from_followers(inode, client);
        }
        self.backlogs.acknowledge_session(client);
        self.stop_awaiting(client);
    }

    /// The files that a later leader must keep for an expired session. See [`SessionState::Expired`].
    fn holds_to_store(&self, client: ClientId, held: &BTreeSet<InodeId>) -> Vec<InodeId> {
        let mut stored = Vec::from_iter(held.intersection(&self.tree.orphans).copied());
        let is_linked = |&inode: &InodeId| self.tree.file(inode).is_ok_and(|file| file.record.links > 0);
        let linked = Vec::from_iter(held.iter().copied().filter(is_linked).take(MAX_STORED_HOLDS + 1));
        if linked.len() > MAX_STORED_HOLDS || self.sessions.with_unknown_holds.contains(&client) {
            stored.push(self.settings.volume.root());
        }
        stored.extend(linked);
        stored
    }

    fn stop_awaiting(&mut self, client: ClientId) {
        if self.sessions.unreclaimed.remove(&client) && self.sessions.unreclaimed.is_empty() {
            self.waiters.wake_all();
        }
    }

    fn flush_poll(&mut self, client: ClientId) {
        let (durable_at_tick, terms, now) = (self.durable_at_tick, self.sessions.terms(), self.now.moment);
        if let Some((ticket, gate, reply)) = self.session(client).take_poll(durable_at_tick, terms, now) {
            self.journal.send(gate, Output::Reply(ticket, Ok(reply)));
        }
    }
}

/// The max-min fair share of `total`: sessions with less keep what they have, and the others split the rest
/// equally.
pub fn fair_share(mut counts: Vec<usize>, mut total: usize) -> u32 {
    counts.sort_unstable();
    let mut rest = counts.len();
    for count in counts {
        if rest == 1 || count * rest > total {
            return (total / rest) as u32;
        }
        (total, rest) = (total - count, rest - 1);
    }
    total as u32
}
