//! Keeps a host that fails and returns, again and again, from holding up other hosts for one lease after another.
//!
//! A session that returns from a silence while another host's call waits for it is *on probation*. It gets its notices and may
//! answer them, but its lease is renewed only once it has been heard steadily. If it falls silent before that, it expires when its
//! old lease ends. A session that keeps being heard never expires, however long its answers take.

use std::time::Duration;

use catena_types::lease_times::{LEASE_EXPIRES_AFTER, POLL_WAIT, SESSION_LEASE};
use catena_types::{ClientId, InodeId, Moment};
use catena_wire::meta::Operation;

use super::Volume;

/// A longer time between two polls is not steady.
const MAX_GAP: Duration = POLL_WAIT.saturating_add(Duration::from_millis(500));
/// How long a session must be heard steadily. That doubles for each further silence during which the same call waits.
const MIN_STEADY_TIME: Duration = Duration::from_secs(1);

/// One session's latest probation.
#[derive(Clone, Copy, Debug, Default)]
pub struct Probation {
    /// While it lasts: when the lease that was last granted has certainly ended.
    lease_ends: Option<Moment>,
    steady_since: Moment,
    steady_time: Duration,
}

impl Probation {
    pub fn is_on(self) -> bool {
        self.lease_ends.is_some()
    }

    pub fn end(&mut self) {
        self.lease_ends = None;
    }

    /// Zero unless it is on.
    pub fn unrenewed_for(self, now: Moment) -> Duration {
        self.lease_ends.map_or(Duration::ZERO, |end| now + LEASE_EXPIRES_AFTER - end)
    }

    pub fn has_failed(self, last_heard: Moment, now: Moment) -> bool {
        self.lease_ends.is_some_and(|end| now >= end) && now - last_heard >= MAX_GAP
    }
}

impl Volume {
    /// Call for a poll, before the session is recorded as heard.
    pub(super) fn review_probation(&mut self, client: ClientId) {
        let (now, is_returning) =
            (self.now.moment, !self.is_heard(client) && !self.sessions.may_share_silence(self.now.moment));
        if !is_returning && !self.session(client).probation.is_on() {
            return;
        }
        let awaited_since = self.awaited_since(client);
        let session = self.session(client);
        let (last_heard, probation) = (session.last_heard, &mut session.probation);
        match awaited_since {
            Some(since) if is_returning => {
                let doubled =
                    if since < probation.steady_since { 2 * probation.steady_time } else { Duration::ZERO };
                probation.steady_time = doubled.clamp(MIN_STEADY_TIME, SESSION_LEASE);
                probation.lease_ends.get_or_insert(last_heard + LEASE_EXPIRES_AFTER);
            }
            Some(_) => {}
            None => probation.steady_time = MIN_STEADY_TIME,
        }
        if now - last_heard >= MAX_GAP {
            probation.steady_since = now;
        } else if now - probation.steady_since >= probation.steady_time {
            probation.end();
        }
    }

    /// When the oldest of the other clients' calls that may be waiting for this client arrived. A lock's holder owes no answer.
    fn awaited_since(&self, client: ClientId) -> Option<Moment> {
        let session = self.sessions.get(&client)?;
        let is_in_the_way = |inode: InodeId| {
            session.size_notices.contains_key(&inode)
                || self.leases.get(inode, client).is_some_and(|hold| {
                    let is_recalled =
                        hold.names.recalled || hold.mode_recalled && !self.tree.is_directory(inode);
                    is_recalled
                        || hold.mode.epoch().is_some()
                        || hold.is_appender && !session.backlogged.is_empty()
                })
        };
        let calls =
            self.waiters.all().filter(|&(inode, _)| is_in_the_way(inode)).flat_map(|(_, calls)| calls);
        let held_up =
            calls.filter(|it| it.client != client && !matches!(it.operation, Operation::Lock { .. }));
        held_up.map(|it| it.since).min()
    }
}
