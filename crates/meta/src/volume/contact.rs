//! Lets a client release a killed caller during an outage, without knowing whether its change has taken effect.
//!
//! Each poll echoes the time at which the last one was answered. A session is *in contact* for [`CONTACT_LASTS`] from that time,
//! and its changes wait while it is not. Once a caller has been killed, every poll also withdraws that call.
//!
//! Invariant: [`CONTACT_LASTS`] after a client has begun to list a call, the call comes before every later call of any host, or
//! never takes effect.

use catena_types::lease_times::CONTACT_LASTS;
use catena_types::{ClientId, Moment};
use catena_wire::meta::{Error, MAX_PAGE_ITEMS, Poll};

use super::waiters::Waiter;
use super::{Attempt, TICK, Volume};

/// When one client was last known to hear this leader.
#[derive(Clone, Copy, Debug, Default)]
pub struct Contact {
    at: Moment,
    /// Clients of the previous release echo nothing, and abandon no call.
    is_required: bool,
    /// It has ended, and later calls wait for the client's records in the backlogs.
    is_settled: bool,
}

impl Contact {
    pub fn record(&mut self, at: Moment) {
        (self.at, self.is_settled) = (self.at.max(at), false);
    }

    fn has_ended(self, now: Moment) -> bool {
        self.is_required && now - self.at >= CONTACT_LASTS
    }
}

impl Volume {
    /// Returns whether the client needs a new stamp at once.
    pub(super) fn record_contact(&mut self, poll: &Poll) -> bool {
        let (Some(echo), now) = (poll.echo, self.now.moment) else { return false };
        poll.abandoned.iter().take(MAX_PAGE_ITEMS).for_each(|&sequence| self.abandon(poll.client, sequence));
        let contact = &mut self.session(poll.client).contact;
        contact.is_required = true;
        if poll.abandoned.len() <= MAX_PAGE_ITEMS {
            contact.record(now.min(Moment(std::time::Duration::from_nanos(echo))));
        }
        echo == 0 || contact.has_ended(now)
    }

    fn abandon(&mut self, client: ClientId, sequence: u64) {
        if self.session(client).backlogged.contains(&sequence) {
            self.backlogs.acknowledge_session(client);
            self.backlogs
                .inodes()
                .into_iter()
                .for_each(|inode| self.withdraw_direct(inode, (client, sequence)));
        } else if !self.tree.outcomes.contains_key(&(client, sequence))
            && !self.session(client).failed.contains_key(&sequence)
        {
            self.record_failure(client, sequence, Error::Withdrawn);
        }
    }

    pub(super) fn await_contact(&self, waiter: &Waiter) -> Attempt {
        let has_ended =
            || self.sessions.get(&waiter.client).is_some_and(|it| it.contact.has_ended(self.now.moment));
        if waiter.operation.may_be_abandoned() && has_ended() { Err(self.wait_for_time()) } else { Ok(()) }
    }

    /// An append that has its place is written whatever becomes of its client. Call before each call, since this process may
    /// have been frozen since the last tick.
    pub(super) fn settle_ended_contacts(&mut self) {
        let now = self.now.moment;
        if now - self.sessions.contacts_checked < TICK {
            return;
        }
        self.sessions.contacts_checked = now;
        for (&client, session) in self.sessions.iter_mut().filter(|(_, it)| !it.backlogged.is_empty()) {
            if session.contact.has_ended(now) && !std::mem::replace(&mut session.contact.is_settled, true) {
                self.backlogs.acknowledge_session(client);
            }
        }
    }
}
