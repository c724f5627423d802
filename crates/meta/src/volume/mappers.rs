//! Keeps a file from being published without the stores to its mappings.
//!
//! A store sends no request, so a host registers as a *mapper* before a file that it has open for writing gets its first page. A rename or
//! a link has each mapper write its pages back. If a mapper's session has expired or ended, its stores may be lost, and the call takes
//! them for dropped writes. Until such a call, a host that was only cut off can return, and nobody gets an error.

use catena_types::{ClientId, Feature, InodeId};

use super::leases::Right;
use super::{Attempt, AttemptError, Volume};
use crate::tree::Change;

impl Volume {
    pub(super) fn set_mapper(&mut self, inode: InodeId, client: ClientId, present: bool) {
        let is_possible =
            self.tree.file(inode).is_ok() && self.tree.format_level.allows(Feature::StoredFlaws);
        if self.tree.mappers.contains(&(inode, client)) != present && (is_possible || !present) {
            self.change(Change::Mapper { inode, client, present });
        }
    }

    /// For a call that publishes the file. Succeeds once every store so far is durable, or on record as dropped.
    pub(super) fn collect_stores(&mut self, inode: InodeId) -> Attempt {
        if self.mappers_of(inode).is_empty() {
            return Ok(());
        }
        if self.forget_lost_mappers(inode) {
            self.record_dropped_stores(inode);
        }
        let mappers = self.mappers_of(inode);
        if mappers.iter().any(|&mapper| self.tree.is_expired(mapper)) {
            return Err(self.wait_for_time());
        }
        self.recall_unless(inode, &[Right::Cached, Right::Owned], |_, holder| !mappers.contains(&holder))?;
        // A mapper that had only a cached lease has given it up with a request to write its stores back.
        if self.waiters.with_stores(inode).is_empty() { Ok(()) } else { Err(AttemptError::Wait(inode)) }
    }

    /// Returns whether there were any. Also for a file that is being emptied, or accepted as it is.
    pub(super) fn forget_lost_mappers(&mut self, inode: InodeId) -> bool {
        let mut lost = self.mappers_of(inode);
        lost.retain(|&mapper| self.sessions.get(&mapper).is_none() || self.has_forfeited(mapper));
        lost.iter().for_each(|&mapper| self.set_mapper(inode, mapper, false));
        !lost.is_empty()
    }

    /// For a session that is expiring with no lease under which it could have pages, unless it had asked to write them back.
    pub(super) fn forget_mapper_without_pages(&mut self, inode: InodeId, client: ClientId) {
        if self.tree.mappers.contains(&(inode, client)) && !self.waiters.with_stores(inode).contains(&client)
        {
            self.set_mapper(inode, client, false);
        }
    }

    /// For a file that is being removed.
    pub(super) fn forget_mappers(&mut self, inode: InodeId) {
        self.mappers_of(inode).into_iter().for_each(|mapper| self.set_mapper(inode, mapper, false));
    }

    /// For a client that leaves, or whose successor will report what it has lost.
    pub(super) fn forget_mappings_of(&mut self, client: ClientId) {
        for (inode, _) in Vec::from_iter(self.tree.mappers.iter().copied().filter(|it| it.1 == client)) {
            self.set_mapper(inode, client, false);
        }
    }

    fn mappers_of(&self, inode: InodeId) -> Vec<ClientId> {
        let mappers = self.tree.mappers.range((inode, ClientId(0))..=(inode, ClientId(u64::MAX)));
        mappers.map(|&(_, client)| client).collect()
    }
}
