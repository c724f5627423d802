//! How many sessions a volume keeps, and which it ends early to stay below that.
//!
//! Sessions fall into four *classes* with a limit each: mounts or other clients, with or without the right to
//! write. So no number of library processes, living or dead, can keep a mount out or end a mount's session.
//!
//! An expired session is normally kept for an hour, because its client may only be partitioned. Ending it
//! sooner costs a returning client nothing unless the session has *state to lose*: a write lease, an open
//! unlinked file, or a change that it may retry. So a class keeps few expired sessions with nothing to lose,
//! and ends the others only once they fill half of the class.

use std::collections::BTreeMap;

use catena_types::{ClientId, Moment};
use catena_wire::meta::MOUNT_BIT;

use super::Volume;
use super::access::is_guest;
use super::sessions::Session;

const CLASSES: usize = 4;
/// By [`class`]: other clients and mounts that may write, then the same that may not.
pub const MAX_SESSIONS: [usize; CLASSES] = [100_000, 25_000, 50_000, 25_000];
/// The most expired sessions with nothing to lose, in each class. It is more than a cluster has hosts, so
/// that a partition ends no session, and few enough for a quick tick.
pub const MAX_EXPIRED_STATELESS: usize = 8192;
/// Bounds how long one pass holds the volume.
const MAX_ENDED_AT_ONCE: usize = 4096;

fn class(client: ClientId) -> usize {
    2 * usize::from(is_guest(client)) + usize::from(client.0 & MOUNT_BIT != 0)
}

/// The number of sessions in each class.
#[derive(Debug, Default)]
pub struct SessionCounts([usize; CLASSES]);

impl SessionCounts {
    pub fn has_room_for(&self, client: ClientId) -> bool {
        self.0[class(client)] < MAX_SESSIONS[class(client)]
    }

    pub fn add(&mut self, client: ClientId) {
        self.0[class(client)] += 1;
    }

    pub fn remove(&mut self, client: ClientId) {
        self.0[class(client)] -= 1;
    }
}

impl Volume {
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
            || !session.backlogged.is_empty()
            || !session.lost_appends.is_empty()
            || session.held.iter().copied().any(would_be_lost)
    }
}
