//! How many sessions a volume keeps, and which it ends early to stay below that.
//!
//! Sessions fall into four *classes* with a limit each: mounts or other clients, with or without the right to
//! write. So no number of library processes, living or dead, can keep a mount out or end a mount's session.
//!
//! An expired session is normally kept for an hour, because its client may only be partitioned. Ending it
//! sooner costs a returning client nothing unless the session has *state to lose*: a write lease, an open
//! unlinked file, or a change that it may retry. So a class keeps few expired sessions with nothing to lose,
//! and ends the others only once they fill half of the class.
//!
//! Every client with limited credentials is a guest in some volume, if only to pass through it. So that one cannot keep
//! the others out or fill meta's memory, guests' sessions and holds are also counted for each credentials file.

use std::collections::{BTreeMap, BTreeSet};

use catena_types::{ClientId, Moment};
use catena_wire::CredentialsId;
use catena_wire::meta::{Error, MOUNT_BIT, Operation, Request};

use super::Volume;
use super::access::is_guest;
use super::sessions::{MAX_HOLDS, Session};

const CLASSES: usize = 4;
/// By [`class`]: other clients and mounts that may write, then the same that may not.
pub const MAX_SESSIONS: [usize; CLASSES] = [100_000, 25_000, 50_000, 25_000];
/// The most expired sessions with nothing to lose, in each class. It is more than a cluster has hosts, so
/// that a partition ends no session, and few enough for a quick tick.
pub const MAX_EXPIRED_STATELESS: usize = 8192;
/// Bounds how long one pass holds the volume.
const MAX_ENDED_AT_ONCE: usize = 4096;
/// The guests with one credentials file may have this many sessions of a class for each that is free.
const SESSIONS_FOR_EACH_FREE: usize = 3;
/// The most holds for the guests with one credentials file. Clients are asked to keep [`MAX_HOLDS`] between them, so only
/// open files, or a client that does not listen, can reach this.
pub const MAX_GUEST_HOLDS: usize = 16 * MAX_HOLDS;

fn class(client: ClientId) -> usize {
    2 * usize::from(is_guest(client)) + usize::from(client.0 & MOUNT_BIT != 0)
}

/// The number of sessions in each class, and what the guests with each credentials file have.
#[derive(Debug, Default)]
pub struct SessionCounts {
    all: [usize; CLASSES],
    /// Counted afresh at intervals. In between, only sessions are added.
    guests: BTreeMap<CredentialsId, GuestCounts>,
}

#[derive(Clone, Copy, Debug, Default)]
struct GuestCounts {
    sessions: [usize; CLASSES],
    /// With the claims of unfinished joins, and the notices that have not been acknowledged.
    holds: usize,
}

impl SessionCounts {
    pub fn has_room_for(&self, client: ClientId) -> bool {
        self.all[class(client)] < MAX_SESSIONS[class(client)]
    }

    pub fn add(&mut self, client: ClientId) {
        self.all[class(client)] += 1;
    }

    pub fn remove(&mut self, client: ClientId) {
        self.all[class(client)] -= 1;
    }
}

impl Volume {
    /// Refuses a guest's request as busy if it would add a session or a hold, and its credentials have their share.
    pub(super) fn check_guests_share(&self, id: CredentialsId, request: &Request) -> Result<(), Error> {
        let counts = &self.sessions.counts;
        let own = counts.guests.get(&id).copied().unwrap_or_default();
        let has_all_holds = own.holds >= MAX_GUEST_HOLDS;
        let is_over = match request {
            Request::Join(join) if self.sessions.get(&join.client).is_none() => {
                let class = class(join.client);
                let free = MAX_SESSIONS[class].saturating_sub(counts.all[class]);
                own.sessions[class] >= SESSIONS_FOR_EACH_FREE * free
                    || has_all_holds && !join.claims.is_empty()
            }
            // Calls wait for the claims of a session that this leader has inherited.
            Request::Join(join) => {
                has_all_holds && !join.claims.is_empty() && !self.sessions.is_unreclaimed(join.client)
            }
            Request::Call(call) => {
                has_all_holds && !matches!(call.operation, Operation::Release | Operation::Leave)
            }
            _ => false,
        };
        if is_over { Err(Error::Busy) } else { Ok(()) }
    }

    /// Counts a guest's session, if it exists, against the first credentials with which it joins this leader.
    pub(super) fn count_against(&mut self, client: ClientId, id: CredentialsId) {
        if let Some(session) = self.sessions.get_mut(&client).filter(|session| session.credentials.is_none())
        {
            session.credentials = Some(id);
            self.sessions.counts.guests.entry(id).or_default().sessions[class(client)] += 1;
        }
    }

    pub(super) fn count_guests(&mut self) {
        let mut guests = BTreeMap::<_, GuestCounts>::new();
        for (&client, session) in self.sessions.iter() {
            if let Some(counts) = session.credentials.map(|id| guests.entry(id).or_default()) {
                counts.sessions[class(client)] += 1;
                let claimed = session.joining.as_ref().map_or(0, BTreeSet::len);
                counts.holds += session.held.len().max(claimed) + session.notices.len();
            }
        }
        self.sessions.counts.guests = guests;
    }

    /// Ends the expired sessions that there is no room for, the longest silent first.
    pub(super) fn end_surplus_sessions(&mut self) {
        let mut groups: BTreeMap<(usize, bool), Vec<(Moment, ClientId)>> = BTreeMap::new();
        for (&client, session) in self.sessions.iter().filter(|&(&client, _)| self.tree.is_expired(client)) {
            let group = (class(client), self.has_state_to_lose(client, session));
            groups.entry(group).or_default().push((session.last_heard, client));
        }
        for ((class, has_state_to_lose), mut expired) in groups {
            let max_kept = if has_state_to_lose { MAX_SESSIONS[class] / 2 } else { MAX_EXPIRED_STATELESS };
            let surplus = expired.len().saturating_sub(max_kept).min(MAX_ENDED_AT_ONCE);
            if surplus > 0 {
                expired.sort_unstable();
                expired[..surplus].iter().for_each(|&(_, client)| self.end_session(client));
            }
        }
    }

    /// A session that has ever changed anything or taken a lock has an outcome stored.
    fn has_state_to_lose(&self, client: ClientId, session: &Session) -> bool {
        let would_be_lost =
            |inode| self.tree.writers.contains(&(inode, client)) || self.tree.orphans.contains(&inode);
        self.tree.outcomes.range((client, 0)..=(client, u64::MAX)).next().is_some()
            || self.sessions.with_unknown_holds.contains(&client) && !self.tree.orphans.is_empty()
            || !session.backlogged.is_empty()
            || !session.lost_appends.is_empty()
            || session.held.iter().copied().any(would_be_lost)
    }
}
