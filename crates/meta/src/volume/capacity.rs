//! How many sessions a volume keeps, and which it ends early to stay below that.
//!
//! Sessions fall into four *classes* with a limit each: mounts or other clients, with or without the right to write. So no
//! number of library processes, living or dead, can keep a mount out or end a mount's session.
//!
//! A lapsed session is normally kept for an hour, because its client may only be cut off. Ending it sooner costs a client
//! that returns nothing unless it has a *stake*: a write lease, an unlinked file open, or a change that it may retry.
//! So a class keeps few lapsed sessions without a stake, and ends those with one only once they fill half of it.

use std::collections::BTreeMap;

use catena_types::{ClientId, Moment};
use catena_wire::meta::MOUNT_BIT;

use super::Volume;
use super::access::is_guest;
use super::sessions::Session;

const CLASSES: usize = 4;
/// By [`class`]: other clients and mounts that may write, then the same that may not.
pub const SESSIONS_MAX: [usize; CLASSES] = [100_000, 25_000, 50_000, 25_000];
/// In each class. More than a cluster has hosts, so that a partition ends no session, and few enough for a quick tick.
pub const LAPSED_WITHOUT_STAKE_MAX: usize = 8192;
/// Bounds how long one pass holds the volume.
const ENDED_AT_ONCE_MAX: usize = 4096;

fn class(client: ClientId) -> usize {
    2 * usize::from(is_guest(client)) + usize::from(client.0 & MOUNT_BIT != 0)
}

/// The number of sessions in each class.
#[derive(Debug, Default)]
pub struct SessionCounts([usize; CLASSES]);

impl SessionCounts {
    pub fn has_room_for(&self, client: ClientId) -> bool {
        self.0[class(client)] < SESSIONS_MAX[class(client)]
    }

    pub fn add(&mut self, client: ClientId) {
        self.0[class(client)] += 1;
    }

    pub fn remove(&mut self, client: ClientId) {
        self.0[class(client)] -= 1;
    }
}

impl Volume {
    /// Ends the lapsed sessions that there is no room for, the longest silent first.
    pub(super) fn end_surplus_sessions(&mut self) {
        let mut groups: BTreeMap<(usize, bool), Vec<(Moment, ClientId)>> = BTreeMap::new();
        for (&client, session) in self.sessions.iter().filter(|&(&client, _)| self.is_lapsed(client)) {
            let group = (class(client), self.has_stake(client, session));
            groups.entry(group).or_default().push((session.heard, client));
        }
        for ((class, has_stake), mut lapsed) in groups {
            let kept_max = if has_stake { SESSIONS_MAX[class] / 2 } else { LAPSED_WITHOUT_STAKE_MAX };
            let surplus = lapsed.len().saturating_sub(kept_max).min(ENDED_AT_ONCE_MAX);
            if surplus > 0 {
                lapsed.sort_unstable();
                lapsed[..surplus].iter().for_each(|&(_, client)| self.end_session(client));
            }
        }
    }

    /// A session that has ever changed anything or taken a lock has an outcome stored.
    fn has_stake(&self, client: ClientId, session: &Session) -> bool {
        let is_staked =
            |inode| self.tree.writers.contains(&(inode, client)) || self.tree.orphans.contains(&inode);
        self.tree.outcomes.range((client, 0)..=(client, u64::MAX)).next().is_some()
            || !session.backlogged.is_empty()
            || !session.lost_appends.is_empty()
            || session.held.iter().copied().any(is_staked)
    }
}
