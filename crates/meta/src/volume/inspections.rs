//! No sync, rename or link succeeds on a file that has a chunk in doubt, because a job would take that for a saved checkpoint.
//!
//! The tree knows only which chunks a doubt *concerns*. Such a chunk is intact if it has been replaced since, or is complete in a
//! file that was only appended to. So the call waits for an *inspection*, in which the leader reads the chunk as a host would.

use std::collections::{BTreeMap, BTreeSet};

use catena_types::{ChainId, ChainVersion, ChunkId, Epoch, InodeId};
use catena_wire::meta::{Error, Reply, Serial, Verdict};

use super::leases::Right;
use super::waiters::Waiter;
use super::writing::indexes;
use super::{Attempt, AttemptError, Volume};
use crate::tree::Tree;

/// A chunk, and the chain that stores it.
pub type Site = (ChainId, ChunkId);

/// The chunks to inspect, and what is known of those that have been.
#[derive(Debug, Default)]
pub struct Inspections {
    wanted: BTreeSet<Site>,
    /// When each chunk's last inspection began, and whether it found the chunk in doubt.
    found: BTreeMap<Site, (Serial, bool)>,
}

impl Tree {
    /// The chunks of a live file that may be in doubt.
    fn concerned_chunks(&self, inode: InodeId) -> Vec<Site> {
        let Some(file) = self.file(inode).ok().filter(|_| self.doubts.count() > 0) else { return Vec::new() };
        let (origins, end) = (self.origins(inode), indexes(&(0..file.record.size)).end);
        let older = file.layout.runs().iter().filter(|run| run.generation < self.doubts.last_noticed().0);
        let places =
            older.flat_map(|run| (run.indexes.start..run.indexes.end.min(end)).map(|it| (it, run.place(it))));
        let sites = places.map(|(index, place)| (place.chain, origins.chunk(inode, place, index)));
        sites
            .filter(|&(chain, chunk)| matches!(self.verdict(chain, chunk), Verdict::InDoubt { .. }))
            .collect()
    }

    /// The live files that lack a chunk of this creator, or its end, and that only a doubt keeps from being published.
    pub(super) fn incomplete_files_in_doubt(&self, creator: InodeId) -> impl Iterator<Item = InodeId> {
        let files = self.files_using(creator).map(|(file, _)| file).filter(|_| !self.lost_chunks.is_empty());
        files.filter(|&file| self.concerned_chunks(file).iter().any(|&(_, chunk)| self.is_missing(chunk)))
    }
}

impl Volume {
    /// For a sync. Its client may have heard of `rollbacks` before this leader has.
    pub(super) fn check_doubts(
        &mut self,
        waiter: &Waiter,
        inode: InodeId,
        rollbacks: &[(ChainId, ChainVersion)],
    ) -> Attempt<Reply> {
        let unknown = rollbacks.iter().filter(|&&(chain, version)| !self.tree.doubts.knows(chain, version));
        let unknown = BTreeSet::from_iter(unknown.map(|&(chain, _)| chain));
        if !unknown.is_empty()
            && self
                .tree
                .file(inode)
                .is_ok_and(|file| file.layout.chains().iter().any(|it| unknown.contains(it)))
        {
            return Err(self.wait_for_time());
        }
        self.check_not_in_doubt(waiter, inode)?;
        if self.has_accepted_loss(inode) {
            return Err(Error::DroppedWrites.into());
        }
        let is_due_an_error = |&file: &InodeId| self.has_accepted_loss(file) && self.has_writer(file);
        Ok(Reply::NotInDoubt {
            knows_rollbacks: unknown.is_empty(),
            has_doubts: self.tree.doubts.count() > 0 || self.tree.sync_states.keys().any(is_due_an_error),
        })
    }

    /// Whether a doubt up to `noticed` may cover writes of a host that is still writing the file.
    pub(super) fn has_writer_in_doubt(&self, inode: InodeId, noticed: Epoch) -> bool {
        let has_unpublished = |writer| {
            self.tree.write_epochs[&inode].epoch < noticed && self.may_have_unsynced_writes(inode, writer)
        };
        let found = &self.doubt_state.inspections.found;
        let is_intact = |site: &Site| {
            found.get(site).is_some_and(|&(began, is_in_doubt)| began.0 > noticed.0 && !is_in_doubt)
        };
        self.has_writer(inode)
            && (self.tree.writers_of(inode).any(has_unpublished)
                || !self.tree.concerned_chunks(inode).iter().all(is_intact))
    }

    fn has_writer(&self, inode: InodeId) -> bool {
        self.tree.is_being_written(inode) || self.leases.holders_of(inode, Right::Writer).next().is_some()
    }

    /// Whether the file has been accepted, and has dropped writes that no sync has reported.
    fn has_accepted_loss(&self, inode: InodeId) -> bool {
        self.sync_state(inode).dropped.is_some()
            && self.tree.write_histories.get(&inode).is_some_and(|it| it.accepted > Epoch::default())
    }

    pub(super) fn check_not_in_doubt(&mut self, waiter: &Waiter, inode: InodeId) -> Attempt {
        if self.files_in_doubt(waiter, &[inode])?.is_empty() { Ok(()) } else { Err(Error::Damaged.into()) }
    }

    pub(super) fn files_in_doubt(&mut self, waiter: &Waiter, files: &[InodeId]) -> Attempt<Vec<InodeId>> {
        let (found, noticed) = (&self.doubt_state.inspections.found, self.tree.doubts.last_noticed());
        let is_in_doubt = |site: &Site| match *found.get(site)? {
            // The chunk may have been replaced after an earlier inspection.
            (began, true) => (began > waiter.arrived).then_some(true),
            (began, false) => (began.0 > noticed.0).then_some(false),
        };
        let (mut in_doubt, mut unknown) = (Vec::new(), Vec::new());
        for &file in files {
            let sites = self.tree.concerned_chunks(file);
            if sites.iter().any(|site| is_in_doubt(site) == Some(true)) {
                in_doubt.push(file);
            } else {
                unknown.extend(sites.into_iter().filter(|site| is_in_doubt(site).is_none()));
            }
        }
        if unknown.is_empty() {
            return Ok(in_doubt);
        }
        self.doubt_state.inspections.wanted.extend(unknown);
        Err(self.wait_for_time())
    }

    /// Whether a call waits for [`Self::begin_inspections`].
    pub fn wants_inspections(&self) -> bool {
        !self.doubt_state.inspections.wanted.is_empty()
    }

    /// The chunks that calls are waiting for, and the serial to pass to [`Self::end_inspections`].
    pub fn begin_inspections(&mut self) -> (Serial, Vec<Site>) {
        (self.next_serial(), Vec::from_iter(self.doubt_state.inspections.wanted.iter().copied()))
    }

    /// Takes whether each chunk is in doubt. Calls ask again for those that are left out.
    pub fn end_inspections(&mut self, began: Serial, found: impl IntoIterator<Item = (Site, bool)>) {
        let inspections = &mut self.doubt_state.inspections;
        inspections.found.extend(found.into_iter().map(|(site, is_in_doubt)| (site, (began, is_in_doubt))));
        inspections.wanted.clear();
        if let AttemptError::Wait(parked_on) = self.wait_for_time() {
            self.waiters.wake(parked_on);
        }
        self.run();
    }
}
