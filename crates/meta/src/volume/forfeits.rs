//! What expired sessions still hold, and when it may be taken from them.
//!
//! An expired session keeps its write leases, its locks and its unwritten appends until they are needed. It *forfeits* them
//! only for its own silence. If every session has expired, the leader may be the one that was cut off. So nothing is taken
//! until some client is heard again, and the others have had [`RECONNECTION_TIME`] to follow. That holds for calls and for
//! the leader's own repairs and appends alike: whatever takes asks [`Volume::has_forfeited`].
//!
//! Every call passes through here, so no check walks the volume's sessions or write leases.

use std::collections::BTreeSet;

use catena_types::sabotage::Bug;
use catena_types::{ClientId, InodeId, Moment};

use super::sessions::RECONNECTION_TIME;
use super::{Attempt, Volume};
use crate::tree::{FIRST_CLIENT, LAST_CLIENT};

/// The expired sessions, and what is derived from them.
#[derive(Debug, Default)]
pub struct Forfeits {
    expired: BTreeSet<ClientId>,
    /// Their `SharedWrite` leases.
    shared_writers: BTreeSet<(InodeId, ClientId)>,
    /// The files of those that have expired in this tick. A job's hosts die together, and each file is dealt with once.
    with_new_expiries: BTreeSet<InodeId>,
    /// Every session has expired, and no client has been heard since.
    have_all_expired: bool,
    /// Once a client has been heard again: when the others' time to return ends.
    grace_ends: Moment,
    /// Those of them that have a write lease, a lock or an early append to lose.
    with_stake: BTreeSet<ClientId>,
}

impl Forfeits {
    /// The expired sessions that have a `SharedWrite` lease on the file.
    pub fn shared_writers_of(&self, inode: InodeId) -> impl Iterator<Item = ClientId> {
        self.shared_writers.range((inode, FIRST_CLIENT)..=(inode, LAST_CLIENT)).map(|&(_, client)| client)
    }

    pub fn take_files_with_new_expiries(&mut self) -> BTreeSet<InodeId> {
        std::mem::take(&mut self.with_new_expiries)
    }

    pub fn remove_writer(&mut self, inode: InodeId, client: ClientId) {
        self.shared_writers.remove(&(inode, client));
    }
}

impl Volume {
    /// Call once the write leases have been inherited.
    pub(super) fn inherit_expired_sessions(&mut self) {
        Vec::from_iter(self.expired_sessions()).into_iter().for_each(|client| self.record_expiry(client));
        self.forfeits.with_new_expiries.clear();
    }

    /// For a session that has just been stored as expired.
    pub(super) fn record_expiry(&mut self, client: ClientId) {
        let held = self.sessions.get(&client).into_iter().flat_map(|session| &session.held);
        let is_shared_writer = |key: &(InodeId, ClientId)| {
            self.tree.writers.contains(key) && !self.tree.write_epochs[&key.0].owned
        };
        for (inode, client) in held.map(|&inode| (inode, client)).filter(is_shared_writer) {
            self.forfeits.shared_writers.insert((inode, client));
            self.forfeits.with_new_expiries.insert(inode);
        }
        self.forfeits.expired.insert(client);
        self.forfeits.have_all_expired = self.forfeits.expired.len() == self.tree.sessions.len();
    }

    /// For a session that returns or ends.
    pub(super) fn forget_expiry(&mut self, client: ClientId) {
        if self.forfeits.expired.remove(&client) {
            self.forfeits.with_stake.remove(&client);
            let held = self.sessions.get(&client).into_iter().flat_map(|session| &session.held);
            held.for_each(|&inode| self.forfeits.remove_writer(inode, client));
        }
    }

    /// Call when any client is heard.
    pub(super) fn begin_grace_if_all_had_expired(&mut self) {
        if std::mem::take(&mut self.forfeits.have_all_expired) {
            let writers = self.tree.writers.iter().chain(self.tree.early_appends.keys()).map(|&(_, it)| it);
            let lockers = self.tree.locks.values().flatten().map(|lock| lock.client);
            self.forfeits.with_stake =
                writers.chain(lockers).filter(|&it| self.tree.is_expired(it)).collect();
            self.forfeits.grace_ends = self.now.moment + RECONNECTION_TIME;
        }
    }

    /// Whether the expired sessions' silence may be this leader's fault.
    pub(super) fn are_expired_sessions_excused(&self) -> bool {
        self.forfeits.have_all_expired || self.heard_until() < self.forfeits.grace_ends
    }

    pub(super) fn has_expired_writer(&self, inode: InodeId) -> bool {
        self.forfeits.shared_writers_of(inode).next().is_some()
            || self.leases.owner(inode).is_some_and(|owner| self.tree.is_expired(owner))
    }

    /// Whether what the client holds may be taken without asking.
    pub(super) fn has_forfeited(&self, client: ClientId) -> bool {
        self.tree.is_expired(client)
            && (!self.are_expired_sessions_excused() || Bug::LeaseTakenDuringIsolation.is_on())
    }

    /// Returns whether the client has lost its lease mode. Otherwise the caller must wait.
    pub(super) fn take_mode_if_forfeited(&mut self, inode: InodeId, client: ClientId) -> bool {
        let has_forfeited = self.has_forfeited(client);
        if has_forfeited {
            self.take_mode(inode, client, true);
        }
        has_forfeited
    }

    /// Makes a call wait while expired sessions that may have shared the caller's outage have time to return. Those are
    /// all that have anything to lose if this leader heard nobody, and otherwise the writers of the caller's shared files.
    pub(super) fn await_expired_sessions(&self, caller: ClientId) -> Attempt {
        let Forfeits { shared_writers, grace_ends, with_stake, .. } = &self.forfeits;
        let writes = |inode| self.tree.writers.contains(&(inode, caller));
        let shares_a_file = || match self.sessions.get(&caller).map(|session| &session.held) {
            Some(held) if held.len() < shared_writers.len() => held
                .iter()
                .any(|&inode| writes(inode) && self.forfeits.shared_writers_of(inode).next().is_some()),
            _ => shared_writers.iter().any(|&(inode, _)| writes(inode)),
        };
        if self.unshare_at.keys().copied().any(writes)
            || self.heard_until() < *grace_ends && !with_stake.is_empty()
            || self.has_just_returned(caller) && shares_a_file()
        {
            return Err(self.wait_for_time());
        }
        Ok(())
    }
}
