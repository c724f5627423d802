//! No sync, rename or link succeeds on a file that has a chunk missing or in doubt, because a job would take that for a saved checkpoint.
//!
//! The tree knows only which chunks a doubt *concerns*. Such a chunk is intact if it has been replaced since, or is complete in a
//! file that was only appended to. So the call waits for an *inspection*, in which the leader reads the chunk as a host would.
//! A chunk that is on record as missing is inspected too, since a returning drive may have brought it back.

use std::collections::{BTreeMap, BTreeSet};

use catena_types::{ChainId, ChainVersion, ChunkId, Epoch, FilePart, InodeId};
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
    under_way: BTreeSet<Site>,
    /// When each chunk's last inspection began, and how many bytes it found there. `None` if the chunk is in doubt or unreadable.
    found: BTreeMap<Site, (Serial, Option<u32>)>,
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

    /// The chunks of a live file that are on record as missing, or as short.
    fn missing_chunks(&self, inode: InodeId) -> Vec<Site> {
        let Some(file) = self.file(inode).ok().filter(|_| !self.lost_chunks.is_empty()) else {
            return Vec::new();
        };
        let (origins, end) = (self.origins(inode), indexes(&(0..file.record.size)).end);
        let mut sites = Vec::new();
        for run in file.layout.runs() {
            let first =
                ChunkId { inode: origins.inode(inode, run.generation), generation: run.generation, index: 0 };
            for missing in self.missing_indexes(first) {
                let common = missing.start.max(run.indexes.start)..missing.end.min(run.indexes.end).min(end);
                sites.extend(common.map(|index| (run.place(index).chain, ChunkId { index, ..first })));
            }
        }
        sites
    }
}

impl Volume {
    /// For a sync. Its client may have heard of `rollbacks` before this leader has.
    pub(super) fn check_doubts(
        &mut self,
        waiter: &Waiter,
        inode: InodeId,
        rollbacks: &[(ChainId, ChainVersion)],
        is_for_own_writes: bool,
    ) -> Attempt<Reply> {
        let unknown = rollbacks.iter().filter(|&&(chain, version)| {
            !self.tree.doubts.knows(chain, version) || self.tree.unsurveyed_merge(chain, version).is_some()
        });
        let unknown = BTreeSet::from_iter(unknown.map(|&(chain, _)| chain));
        if !unknown.is_empty()
            && self
                .tree
                .file(inode)
                .is_ok_and(|file| file.layout.chains().iter().any(|it| unknown.contains(it)))
        {
            return Err(self.wait_for_time());
        }
        if !self.bad_files(waiter, &[inode], !is_for_own_writes)?.is_empty() {
            return Err(Error::Damaged.into());
        }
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
            found.get(site).is_some_and(|&(began, length)| began.0 > noticed.0 && length.is_some())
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

    pub(super) fn check_intact(&mut self, waiter: &Waiter, inode: InodeId) -> Attempt {
        if self.bad_files(waiter, &[inode], true)?.is_empty() { Ok(()) } else { Err(Error::Damaged.into()) }
    }

    /// If not, [`Self::bad_files`] passes the file without an inspection.
    pub(super) fn may_be_bad(&self, inode: InodeId) -> bool {
        self.has_lost_bytes_for_good(inode)
            || !self.tree.concerned_chunks(inode).is_empty()
            || !self.tree.missing_chunks(inode).is_empty()
    }

    /// Those of the files that have a chunk in doubt or, if `counts_lost`, lack some of their bytes.
    pub(super) fn bad_files(
        &mut self,
        waiter: &Waiter,
        files: &[InodeId],
        counts_lost: bool,
    ) -> Attempt<Vec<InodeId>> {
        let (found, noticed) = (&self.doubt_state.inspections.found, self.tree.doubts.last_noticed());
        let is_in_doubt = |site: &Site| match *found.get(site)? {
            // The chunk may have been replaced after an earlier inspection.
            (began, None) => (began > waiter.arrived).then_some(true),
            (began, Some(_)) => (began.0 > noticed.0).then_some(false),
        };
        // A missing chunk may have returned since an earlier inspection. A file may end before the loss, unlike its snapshot.
        let is_missing = |file: InodeId, site @ (_, chunk): &Site| {
            let needed = FilePart::of(self.tree.inodes[&file].record.size, chunk.index, false).length;
            found.get(site).filter(|it| it.0 > waiter.arrived).map(|&(_, length)| length < Some(needed))
        };
        let (mut bad, mut unknown) = (Vec::new(), Vec::new());
        for &file in files {
            let concerned = self.tree.concerned_chunks(file).into_iter().map(|it| (it, is_in_doubt(&it)));
            let missing = self.tree.missing_chunks(file).into_iter().map(|it| (it, is_missing(file, &it)));
            let sites = Vec::from_iter(concerned.chain(missing.filter(|_| counts_lost)));
            if counts_lost && self.has_lost_bytes_for_good(file)
                || sites.iter().any(|(_, is_bad)| *is_bad == Some(true))
            {
                bad.push(file);
            } else {
                unknown
                    .extend(sites.into_iter().filter(|(_, is_bad)| is_bad.is_none()).map(|(site, _)| site));
            }
        }
        if unknown.is_empty() {
            return Ok(bad);
        }
        self.doubt_state.inspections.wanted.extend(unknown);
        Err(self.wait_for_time())
    }

    /// Call it when the file has been written or cut, so that the status forgets a loss which has ended.
    pub(super) fn inspect_missing_chunks(&mut self, inode: InodeId) {
        self.doubt_state.inspections.wanted.extend(self.tree.missing_chunks(inode));
    }

    /// Whether there is work for [`Self::begin_inspections`].
    pub fn wants_inspections(&self) -> bool {
        !self.doubt_state.inspections.wanted.is_empty()
    }

    /// The chunks to inspect, and the serial to pass to [`Self::end_inspections`].
    pub fn begin_inspections(&mut self) -> (Serial, Vec<Site>) {
        let (began, inspections) = (self.next_serial(), &mut self.doubt_state.inspections);
        inspections.under_way.clone_from(&inspections.wanted);
        (began, Vec::from_iter(inspections.wanted.iter().copied()))
    }

    /// Takes how many bytes each chunk has, or `None` if it is in doubt or unreadable. Calls ask again for those that are left out.
    pub fn end_inspections(&mut self, began: Serial, found: impl IntoIterator<Item = (Site, Option<u32>)>) {
        let found = Vec::from_iter(found);
        let is_back = |&&((_, chunk), length): &&(Site, Option<u32>)| {
            self.tree.row_of_missing(chunk).is_some()
                && length >= self.tree.published_length(chunk).or(Some(0))
        };
        let intact = found.iter().filter(is_back).map(|&((_, chunk), _)| chunk).collect();
        self.forget_losses_of(&intact);
        let inspections = &mut self.doubt_state.inspections;
        inspections.found.extend(found.into_iter().map(|(site, length)| (site, (began, length))));
        inspections.wanted = &inspections.wanted - &std::mem::take(&mut inspections.under_way);
        if let AttemptError::Wait(parked_on) = self.wait_for_time() {
            self.waiters.wake(parked_on);
        }
        self.run();
    }
}
