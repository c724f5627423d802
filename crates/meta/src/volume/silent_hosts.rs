//! Tells the operator what is kept for expired sessions, and ends those whose hosts the operator declares dead.
//!
//! Meta cannot tell a dead host from one that is cut off. So an expired session keeps the deleted files that it may have
//! open, even if their room is needed, until it returns or ends. A client whose session has ended fails all its descriptors.
//!
//! A living host does tell meta when a program that was its own client has ended, through a [`catena_wire::Lifeline`]. That
//! session ends as soon as it has expired. No lease ends early, so a mistaken report cannot cause a stale read.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use catena_types::{ClientId, Feature, InodeId};
use catena_wire::Scope;
use catena_wire::meta::{Error, Reply, Response, SilentSession};

use super::Volume;
use crate::tree::Change;

/// More than a cluster has hosts, and few enough for one message.
const MAX_LISTED: usize = 65_536;
/// A process's last renewal can be read after the report of its end. One that comes later than this refutes the report.
pub const MAX_POSTHUMOUS_DELAY: Duration = Duration::from_secs(2);

impl Volume {
    /// Call after each join, with the ID that the client has sent.
    pub fn record_address(&mut self, scope: &Scope, client: ClientId, address: IpAddr) {
        let client = self.session_of(scope, client);
        if let Some(session) = self.sessions.get_mut(&client) {
            session.address = Some(address);
            self.store_address(client, address);
        }
    }

    /// Moves the addresses that are only in memory into the tree, if the format level now allows that.
    pub(super) fn store_addresses(&mut self) {
        let known = self.sessions.iter().filter_map(|(&client, session)| Some((client, session.address?)));
        Vec::from_iter(known).into_iter().for_each(|(client, address)| self.store_address(client, address));
    }

    fn store_address(&mut self, client: ClientId, address: IpAddr) {
        if self.tree.format_level.allows(Feature::SessionAddresses)
            && self.tree.addresses.get(&client) != Some(&address)
        {
            self.change(Change::Address { client, address });
        }
    }

    pub(super) fn expired_sessions(&self) -> impl Iterator<Item = ClientId> {
        self.tree.sessions.keys().copied().filter(|&client| self.tree.is_expired(client))
    }

    /// Answers [`Request::SilentSessions`](catena_wire::meta::Request::SilentSessions).
    pub(super) fn list_silent_sessions(&self) -> Reply {
        let (mut by_holder, mut by_unknown) = (BTreeMap::<ClientId, (u64, u64)>::new(), (0, 0));
        for &inode in &self.tree.orphans {
            let Ok(file) = self.tree.file(inode) else { continue };
            let count = |(files, bytes): &mut (u64, u64)| {
                (*files, *bytes) = (*files + 1, bytes.saturating_add(file.allocated_bytes()))
            };
            self.leases.holders(inode).for_each(|holder| count(by_holder.entry(holder).or_default()));
            if self.may_be_held_unknown(inode) {
                count(&mut by_unknown);
            }
        }
        let describe = |client: ClientId| {
            let session = self.sessions.get(&client)?;
            let is_unknown = self.sessions.with_unknown_holds.contains(&client);
            let (kept_files, kept_bytes) =
                if is_unknown { by_unknown } else { by_holder.get(&client).copied().unwrap_or_default() };
            let silent_seconds = (self.now.moment - session.last_heard).as_secs();
            Some(SilentSession { client, address: session.address, silent_seconds, kept_files, kept_bytes })
        };
        let mut all = Vec::from_iter(self.expired_sessions().filter_map(describe));
        all.sort_by_key(|session| std::cmp::Reverse((session.kept_bytes, session.kept_files)));
        all.truncate(MAX_LISTED);
        Reply::SilentSessions(all)
    }

    /// Answers [`Request::EndSilentSession`](catena_wire::meta::Request::EndSilentSession).
    pub(super) fn end_silent_session(&mut self, client: ClientId) -> Response {
        if self.sessions.get(&client).is_none() {
            return Ok(Reply::Done);
        } else if !self.tree.is_expired(client) {
            return Err(Error::Invalid);
        } else if self.keeps_locks(client, InodeId(0)) {
            return Err(Error::Busy);
        }
        tracing::warn!(%client, "ending a silent client's session, because an operator has declared its host dead");
        self.end_dead_session(client);
        Ok(Reply::Done)
    }

    /// Answers [`Request::ProcessEnded`](catena_wire::meta::Request::ProcessEnded).
    pub(super) fn record_process_ended(&mut self, client: ClientId) {
        if let Some(session) = self.sessions.get_mut(&client) {
            session.process_ended_at = Some(self.now.moment);
        }
    }

    /// Call at each tick, for each expired session.
    pub(super) fn end_session_of_ended_process(&mut self, client: ClientId) {
        let ended_at = self.session(client).process_ended_at;
        let is_unrefuted = ended_at.is_some_and(|at| self.heard_until() - at > MAX_POSTHUMOUS_DELAY);
        if is_unrefuted && !self.keeps_locks(client, InodeId(0)) {
            tracing::info!(%client, "ending a silent client's session, because its process has ended");
            self.end_dead_session(client);
        }
    }

    fn end_dead_session(&mut self, client: ClientId) {
        self.end_session(client);
        // Calls that lack room then wait for the files to go.
        self.quota_ledger.last_unlink = self.now.moment;
    }
}
