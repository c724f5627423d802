//! Keeps a call from vouching for a file without the stores to its mappings.
//!
//! A store sends no request, so a host registers as a *mapper* before a file that it has open for writing gets its first page. A sync, a
//! rename or a link has each mapper write its pages back. If a mapper's session has expired or ended, its stores may be *lost*. Until
//! such a call, a host that was only cut off can return, and nobody gets an error. The call then waits until that host has *settled*.
//!
//! Programs also map files for writing that they only read. So what a lost mapper counts as depends on whether it expected stores:
//!
//! | Expected stores | A sync, a rename or a link | A snapshot |
//! |---|---|---|
//! | Yes | Dropped writes | The file is incomplete |
//! | No | One of them fails once, and the file stays readable | Nothing |
//!
//! A writer's lease has overtaken all stores, so its sync and its close ask no mapper, and only report the lost ones that have stored.
//! A guess from blank pages would fail the next commit of a database that maps its file only to read it.
//! The writer can [end that loss](super::rewrites) by saving the file anew. A host that stores to its own mapping cannot, and is not told.

use std::collections::BTreeMap;

use catena_types::{ClientId, InodeId};
use catena_wire::meta::{Claim, MappingReport, Serial};

use super::leases::Right;
use super::{Attempt, AttemptError, Volume};
use crate::tree::{Change, Mapper, SessionState};

/// When a write lease was first granted after each of these mappers had been lost. Later writes replace its stores.
pub type Overtaken = BTreeMap<(InodeId, ClientId), Serial>;

impl Volume {
    pub(super) fn add_mapper(&mut self, inode: InodeId, client: ClientId, report: MappingReport) {
        if self.tree.file(inode).is_ok() {
            let mut mapper = self.tree.mappers.get(&(inode, client)).copied().unwrap_or_default();
            mapper.expects_stores |= report != MappingReport::Writable;
            mapper.has_stored |= report == MappingReport::HasStored;
            self.set_mapper(inode, client, Some(mapper));
        }
    }

    pub(super) fn set_mapper(&mut self, inode: InodeId, client: ClientId, mapper: Option<Mapper>) {
        self.overtaken_mappers.remove(&(inode, client));
        if self.tree.mappers.get(&(inode, client)) != mapper.as_ref() {
            self.change(Change::Mapper { inode, client, mapper });
        }
    }

    pub(super) fn set_mapper_unsettled(&mut self, inode: InodeId, client: ClientId, is_unsettled: bool) {
        let mapper = self.tree.mappers.get(&(inode, client)).map(|&it| Mapper { is_unsettled, ..it });
        self.set_mapper(inode, client, mapper);
    }

    /// Call for each claim. Other hosts may have taken a returning mapper's lease, and it finds out only later what that has dropped.
    pub(super) fn reclaim_mapper(&mut self, client: ClientId, claim: Claim) {
        let inode = claim.inode;
        // A successor has found the file closed.
        if claim.serial == Serial::default() && !claim.may_have_stores {
            self.set_mapper(inode, client, None);
        } else if self.tree.sessions.get(&client) == Some(&SessionState::Returning) {
            self.set_mapper_unsettled(inode, client, true);
        }
    }

    /// Succeeds once every store so far is durable or on record as dropped, but for those of [lost loaders](Self::has_lost_loader).
    /// `syncer` has written its own back.
    pub(super) fn collect_stores(&mut self, inode: InodeId, syncer: Option<ClientId>) -> Attempt {
        if !self.has_mappers(inode) {
            return Ok(());
        }
        self.give_up_lost_stores(inode);
        // Each of a data set's many readers may flush its own mapping.
        let own = syncer.and_then(|syncer| self.tree.mappers.get(&(inode, syncer)));
        let is_loader = own.is_some_and(|it| !it.expects_stores);
        let is_asked = |&(client, mapper): &(ClientId, Mapper)| {
            Some(client) != syncer && !self.is_lost(client) && (mapper.expects_stores || !is_loader)
        };
        let asked = Vec::from_iter(self.mappers_of(inode).filter(is_asked));
        if asked.is_empty() {
            return Ok(());
        } else if asked.iter().any(|&(client, mapper)| mapper.is_unsettled || self.tree.is_expired(client)) {
            return Err(self.wait_for_time());
        }
        let may_keep = |_, holder| asked.binary_search_by_key(&holder, |&(client, _)| client).is_err();
        self.recall_unless(inode, &[Right::Cached, Right::Owned], may_keep)?;
        // A mapper that had only a cached lease has given it up with a request to write its stores back.
        if self.waiters.with_stores(inode).is_empty() { Ok(()) } else { Err(AttemptError::Wait(inode)) }
    }

    /// As [`Self::collect_stores`], for a client that has written the file.
    pub(super) fn report_overtaken_stores(&mut self, inode: InodeId, writer: ClientId) -> Attempt {
        self.give_up_known_stores(inode);
        let has_returned = |(client, it): (ClientId, Mapper)| {
            client != writer && it.has_stored && it.is_unsettled && !self.is_absent(client)
        };
        if self.mappers_of(inode).any(has_returned) { Err(self.wait_for_time()) } else { Ok(()) }
    }

    /// Call before a write lease is granted. Returns whether its holder must ask before it vouches for the file.
    pub(super) fn note_overtaken_stores(&mut self, inode: InodeId) -> bool {
        for (client, _) in Vec::from_iter(self.lost_mappers(inode)) {
            let serial = self.next_serial();
            self.overtaken_mappers.entry((inode, client)).or_insert(serial);
        }
        self.mappers_of(inode).any(|(client, it)| it.has_stored && (it.is_unsettled || self.is_lost(client)))
    }

    /// As [`Self::give_up_lost_stores`], if one of those mappers is known to have stored.
    pub(super) fn give_up_known_stores(&mut self, inode: InodeId) {
        if self.lost_mappers(inode).any(|(_, it)| it.has_stored) {
            self.give_up_lost_stores(inode);
        }
    }

    /// Records the stores of lost mappers as dropped.
    fn give_up_lost_stores(&mut self, inode: InodeId) {
        let overtaken_at = |client| self.overtaken_mappers.get(&(inode, client)).copied();
        let lost = self.lost_mappers(inode).filter(|(_, it)| it.expects_stores);
        if let Some(latest) = lost.map(|(client, _)| overtaken_at(client).unwrap_or(Serial(u64::MAX))).max() {
            self.forget_lost_mappers(inode);
            self.record_earlier_stores(inode, latest);
        }
    }

    /// Call after [`Self::collect_stores`]. Whether a mapper that expected no stores is lost.
    pub(super) fn has_lost_loader(&self, inode: InodeId) -> bool {
        self.lost_mappers(inode).next().is_some()
    }

    /// The files whose stores may be lost, without giving any up. For a snapshot, which must not cost a silent host anything.
    pub(super) fn files_with_stores_in_doubt(&self) -> impl Iterator<Item = InodeId> {
        let mappers = self.tree.mappers.iter().filter(|(_, mapper)| mapper.expects_stores);
        mappers.filter(|&(&(_, client), it)| it.is_unsettled || self.is_absent(client)).map(|(key, _)| key.0)
    }

    /// Whether a mapper may yet report stores that it has dropped.
    pub(super) fn has_stores_in_doubt(&self, inode: InodeId) -> bool {
        self.mappers_of(inode).any(|(client, mapper)| mapper.is_unsettled || self.is_absent(client))
    }

    pub(super) fn files_with_lost_mappers(&self) -> impl Iterator<Item = InodeId> {
        self.tree.mappers.keys().filter(|&&(_, client)| self.is_lost(client)).map(|&(inode, _)| inode)
    }

    /// Returns whether there were any. For a call that reports them, or a file that is being emptied.
    pub(super) fn forget_lost_mappers(&mut self, inode: InodeId) -> bool {
        let lost = Vec::from_iter(self.lost_mappers(inode));
        lost.iter().for_each(|&(client, _)| self.set_mapper(inode, client, None));
        !lost.is_empty()
    }

    /// For a sync that has reported them. A mapper that expected stores has been lost since that sync.
    pub(super) fn forget_lost_loaders(&mut self, inode: InodeId) {
        for (client, _) in Vec::from_iter(self.lost_mappers(inode).filter(|(_, it)| !it.expects_stores)) {
            self.set_mapper(inode, client, None);
        }
    }

    /// For a session that is expiring with no lease under which it could have pages, unless it had asked to write them back.
    pub(super) fn forget_mapper_without_pages(&mut self, inode: InodeId, client: ClientId) {
        if self.tree.mappers.get(&(inode, client)).is_some_and(|it| !it.is_unsettled)
            && !self.waiters.with_stores(inode).contains(&client)
        {
            self.set_mapper(inode, client, None);
        }
    }

    /// For a file that is being removed.
    pub(super) fn forget_mappers(&mut self, inode: InodeId) {
        for (client, _) in Vec::from_iter(self.mappers_of(inode)) {
            self.set_mapper(inode, client, None);
        }
    }

    /// For a client that leaves. A successor has the same kernel, and so the same stores.
    pub(super) fn pass_on_mappings(&mut self, client: ClientId, successor: Option<ClientId>) {
        let own = self.tree.mappers.iter().filter(|(key, _)| key.1 == client);
        for (inode, mapper) in Vec::from_iter(own.map(|(key, &mapper)| (key.0, mapper))) {
            self.set_mapper(inode, client, None);
            successor.inspect(|&successor| self.set_mapper(inode, successor, Some(mapper)));
        }
    }

    pub(super) fn has_mappers(&self, inode: InodeId) -> bool {
        self.mappers_of(inode).next().is_some()
    }

    fn is_absent(&self, client: ClientId) -> bool {
        self.sessions.get(&client).is_none() || self.tree.is_expired(client)
    }

    fn is_lost(&self, client: ClientId) -> bool {
        self.sessions.get(&client).is_none() || self.has_forfeited(client)
    }

    fn lost_mappers(&self, inode: InodeId) -> impl Iterator<Item = (ClientId, Mapper)> {
        self.mappers_of(inode).filter(|&(client, _)| self.is_lost(client))
    }

    /// In the order of their IDs.
    fn mappers_of(&self, inode: InodeId) -> impl Iterator<Item = (ClientId, Mapper)> {
        let mappers = self.tree.mappers.range((inode, ClientId(0))..=(inode, ClientId(u64::MAX)));
        mappers.map(|(&(_, client), &mapper)| (client, mapper))
    }
}
