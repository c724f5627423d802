//! A mount whose process has been replaced does not wait for its old session to expire. Its new session *takes
//! over* the old one, in the same group of changes that opens it. So there is no moment at which another client could
//! take one of its locks, or at which an unlinked file that it has open could be removed.
//!
//! A takeover is stored as ordinary changes to sessions and locks, and repeating it changes nothing.

use std::collections::{BTreeSet, VecDeque};

use catena_types::{ClientId, Moment};
use catena_wire::meta::LeaseMode;

use super::Volume;
use super::sessions::LEASE_EXPIRES_AFTER;

const MAX_REPLACED_CLIENTS: usize = 1 << 16;

/// The clients that were most recently named as predecessors. A dead process's first join may arrive after its
/// successor's, and must not open a session that nobody would end. This is not stored: successors name their
/// predecessors to each new leader.
#[derive(Debug, Default)]
pub struct ReplacedClients {
    clients: BTreeSet<ClientId>,
    oldest_first: VecDeque<ClientId>,
}

impl ReplacedClients {
    pub fn contains(&self, client: ClientId) -> bool {
        self.clients.contains(&client)
    }

    fn insert(&mut self, client: ClientId) {
        if self.clients.insert(client) {
            self.oldest_first.push_back(client);
        }
        if let Some(oldest) = self.oldest_first.pop_front_if(|_| self.clients.len() > MAX_REPLACED_CLIENTS) {
            self.clients.remove(&oldest);
        }
    }
}

impl Volume {
    /// Since when a successor of these sessions owes their claims, if they still owe them to this leader.
    pub(super) fn claims_owed_by(&self, predecessors: &[ClientId]) -> Option<Moment> {
        let owing = predecessors.iter().filter(|&&it| self.sessions.is_unreclaimed(it));
        owing.filter_map(|it| Some(self.sessions.get(it)?.owes_claims_since.unwrap_or(self.now.moment))).min()
    }

    /// A mount whose processes keep dying is heard, but must not hold up other hosts for ever. Such a session may expire at
    /// any time, because a client has no lease until its first join is complete.
    pub(super) fn successors_with_overdue_claims(&self) -> Vec<ClientId> {
        let owed_since = |client| self.sessions.get(client)?.owes_claims_since;
        let is_overdue = |client| {
            owed_since(client).is_some_and(|since| self.heard_until() - since >= LEASE_EXPIRES_AFTER)
        };
        self.sessions.unreclaimed.iter().filter(|client| is_overdue(client)).copied().collect()
    }

    /// Ends the session of a process that has exited. Its leases end, and the files that it was writing are
    /// fenced before their next use. Its successor gets its locks, and keeps its holds until it has claimed
    /// the ones that it needs. Until then it also keeps writers out of the files that may have [stores](super::stores).
    pub(super) fn take_over(&mut self, predecessor: ClientId, successor: ClientId) {
        // The successor has open files to claim even if the predecessor's session has ended already.
        self.session(successor).joining.get_or_insert_default();
        self.sessions.replaced.insert(predecessor);
        let Some(session) = self.sessions.get(&predecessor) else { return };
        for inode in session.held.clone() {
            // The same descriptors are open, so other clients must not begin to buffer before the claims come.
            let old = self.leases.get(inode, predecessor).copied().unwrap_or_default();
            self.edit_hold(inode, successor, |hold| {
                hold.is_appender |= old.is_appender;
                hold.is_writer |= old.is_writer;
            });
            self.move_following(inode, predecessor, successor);
            self.move_execution(inode, predecessor, successor);
            // The successor reports a loss before it unlocks, but other hosts could meanwhile read half of an update.
            if matches!(old.mode, LeaseMode::Owned(_))
                && self.tree.locks(inode).iter().any(|it| it.client != predecessor)
            {
                self.spoil_if_updating(inode, predecessor);
            }
        }
        self.move_locks(predecessor, successor);
        // This leader does not know which unlinked files the predecessor had open.
        if self.sessions.is_unreclaimed(predecessor) {
            self.sessions.unreclaimed.insert(successor);
        }
        if self.sessions.with_unknown_holds.contains(&predecessor) {
            self.sessions.with_unknown_holds.insert(successor);
        }
        self.end_session_keeping_stores(predecessor, successor);
    }
}
