//! A directory's rename does for the files below it what their own renames would, since programs publish a checkpoint in that way.
//!
//! It waits until the writes that had returned are durable, the caller's own too. It then fails for as long as a file lacks bytes,
//! and makes such a file [unreadable](super::flaws).
//!
//! The exception is a log that has lost its tail, or whose writer is silent. That is reported once, and no lease is taken, so that a
//! job that has been restarted can set its old directory aside. The reports are not stored, so a new leader makes them again.

use std::collections::{BTreeMap, BTreeSet};

use catena_types::{ClientId, Epoch, InodeId};
use catena_wire::meta::{Error, Kind, Name, Operation, Reply, Unsynced};

use super::waiters::Waiter;
use super::{Attempt, Volume};
use crate::tree::{Link, Tree};

const MAX_LISTED: usize = 64;
/// Beyond this, the earlier reports are forgotten, and so made again.
const MAX_REPORTS: usize = 1 << 16;

/// The losses that have been reported, by their file and the directory whose rename has failed.
pub type ReportedLosses = BTreeMap<(InodeId, InodeId), LossReport>;

#[derive(Debug)]
pub struct LossReport {
    path: Name,
    /// The ownership of the log's silent writer, whose appends need no second report once they are lost.
    silent_epoch: Option<Epoch>,
}

/// The files that each waiting call has yet to sync, by client, sequence number and directory. A file that enters the directory later
/// is new, or is synced by its own rename or link. So a call walks the tree once, and busy writers cannot starve it.
pub type SyncsBelow = BTreeMap<(ClientId, u64, InodeId), Vec<InodeId>>;

impl Tree {
    /// Those of `wanted` that lie below a directory, each with a path. Files do not know their parents, so this walks the tree.
    pub(crate) fn find_below(&self, top: InodeId, wanted: &BTreeSet<InodeId>) -> BTreeMap<InodeId, Name> {
        let (mut found, mut links) = (BTreeMap::new(), self.links_below(top));
        while found.len() < wanted.len()
            && let Some((directory, link)) = links.find(|(_, link)| wanted.contains(&link.inode))
        {
            found.entry(link.inode).or_insert_with(|| self.path(directory, &link.name));
        }
        found
    }

    /// The entries below a directory that are no directories, each with its parent.
    fn links_below(&self, top: InodeId) -> impl Iterator<Item = (InodeId, &Link)> {
        let mut directories = vec![top];
        let visit_next = move || {
            let directory = directories.pop()?;
            let (below, files): (Vec<_>, Vec<_>) = self
                .entries_from(directory, 0)
                .map(|(_, link)| link)
                .partition(|link| link.kind == Kind::Directory);
            directories.extend(below.iter().map(|link| link.inode));
            Some(files.into_iter().map(move |link| (directory, link)))
        };
        // In a damaged log, directories may form a cycle.
        std::iter::from_fn(visit_next).take(self.inodes.len()).flatten()
    }
}

impl Volume {
    /// `moved` may include inodes that are no directories. The caller has errors of its own to report for the `failed` files.
    /// Returns the [files of silent writers](Self::files_of_silent_writers) that are below, which the same walk finds.
    pub(super) fn sync_below(
        &mut self,
        waiter: &Waiter,
        moved: &[InodeId],
        failed: &[InodeId],
    ) -> Attempt<Vec<InodeId>> {
        let directories = Vec::from_iter(moved.iter().copied().filter(|&it| self.tree.is_directory(it)));
        if directories.is_empty() {
            return Ok(Vec::new());
        }
        for &directory in &directories {
            self.await_writers_below(waiter, directory)?;
        }
        self.report_losses_below(waiter, &directories, failed)
    }

    fn await_writers_below(&mut self, waiter: &Waiter, directory: InodeId) -> Attempt {
        let call = (waiter.client, waiter.sequence, directory);
        let mut files =
            self.syncs_below.remove(&call).map_or_else(|| self.begin_syncs(waiter, directory), Ok)?;
        let (mut outcome, mut skipped) = (Ok(()), Vec::new());
        while outcome.is_ok()
            && let Some(&file) = files.last()
        {
            if self.is_only_reported(file) {
                skipped.extend(files.pop());
            } else {
                outcome = self.sync_member(waiter, file).inspect(|()| _ = files.pop());
            }
        }
        // Their writers may be heard before the call ends, and then nothing would report them.
        self.syncs_below.insert(call, [skipped, files].concat());
        outcome
    }

    /// Asks all the writers below the directory at once. Returns the files that are not synced yet.
    fn begin_syncs(&mut self, waiter: &Waiter, directory: InodeId) -> Attempt<Vec<InodeId>> {
        let sessions = &self.sessions;
        self.syncs_below.retain(|(client, sequence, _), _| {
            sessions.get(client).is_some_and(|session| session.tickets.contains_key(sequence))
        });
        let (_, found) = self.search_below(waiter, &[directory], Self::files_at_risk)?;
        Ok(found
            .into_keys()
            .map(|(file, _)| file)
            .filter(|&file| self.is_only_reported(file) || self.sync_member(waiter, file).is_err())
            .collect())
    }

    /// The files that may have unsynced writes.
    fn files_at_risk(&self) -> BTreeSet<InodeId> {
        let is_at_risk =
            |&&(file, writer): &&(InodeId, ClientId)| self.may_have_unsynced_writes(file, writer);
        let written = self
            .tree
            .writers
            .iter()
            .filter(is_at_risk)
            .chain(self.tree.mappers.keys())
            .map(|&(file, _)| file);
        let appended = self.tree.appending.keys().copied().filter(|&file| self.backlogs.is_pending(file));
        // A proposal takes over its writer's unsynced writes before their chunk has landed.
        written.chain(appended).chain(self.tree.proposals.keys().copied()).collect()
    }

    fn is_only_reported(&self, file: InodeId) -> bool {
        self.is_log_of_silent_writer(file) && !self.has_mappers(file)
    }

    fn sync_member(&mut self, waiter: &Waiter, file: InodeId) -> Attempt {
        self.collect_stores(file, None)?;
        // A client does not know which of its files are below the directory, so the leader syncs as a client that has no writes.
        let leader = Waiter { client: ClientId(0), operation: Operation::Release, ..*waiter };
        self.sync(&leader, file).map(drop)
    }

    fn is_log_of_silent_writer(&self, file: InodeId) -> bool {
        let owner = self.leases.owner(file).filter(|&owner| !self.is_heard(owner));
        owner.is_some_and(|owner| self.unsynced_of(file, owner) == Unsynced::Appends)
    }

    fn silent_epoch(&self, file: InodeId) -> Option<Epoch> {
        self.is_log_of_silent_writer(file).then(|| self.tree.write_epochs[&file].epoch)
    }

    fn report_losses_below(
        &mut self,
        waiter: &Waiter,
        moved: &[InodeId],
        failed: &[InodeId],
    ) -> Attempt<Vec<InodeId>> {
        let damaged =
            BTreeSet::from_iter(self.search_for_damage(waiter, moved)?.into_iter().take(MAX_LISTED));
        let logs =
            self.tree.writers.iter().map(|&(file, _)| file).filter(|&it| self.is_log_of_silent_writer(it));
        let lost = self.files_with_dropped_writes().chain(self.files_that_end_short());
        let lost = lost.chain(self.files_with_lost_mappers());
        let wanted = BTreeSet::from_iter(lost.chain(logs).chain(damaged.iter().chain(failed).copied()));
        let silent = self.files_of_silent_writers();
        let all = &wanted | &silent;
        let (sought, mut found) = self.search_below(waiter, moved, |_| all.clone())?;
        if !all.is_subset(&sought) {
            (_, found) = self.search_below(waiter, moved, |_| &all | &sought)?;
        }
        let silent_below = found.keys().map(|&(file, _)| file).filter(|file| silent.contains(file)).collect();
        found.retain(|(file, _), _| wanted.contains(file));
        let (mut is_refused, mut outcome) = (!damaged.is_empty(), Ok(()));
        for key @ &(file, _) in found.keys() {
            if self.unreported_loss(file) == Unsynced::Writes || self.ends_short(file) {
                (is_refused, outcome) = (true, self.make_unreadable(file).and(outcome));
            }
            let is_covered =
                |it: &LossReport| self.silent_epoch(file).is_none_or(|epoch| it.silent_epoch == Some(epoch));
            is_refused |= !self.reported_losses.get(key).is_some_and(is_covered);
        }
        outcome?;
        for &(file, _) in found.keys() {
            is_refused |= self.has_lost_loader(file);
            self.forget_lost_loaders(file);
        }
        if !is_refused {
            return Ok(silent_below);
        } else if self.reported_losses.len() > MAX_REPORTS {
            self.reported_losses.clear();
        }
        for (key @ (file, _), path) in found {
            self.reported_losses.insert(key, LossReport { path, silent_epoch: self.silent_epoch(file) });
        }
        Err(Error::DroppedWrites.into())
    }

    pub(super) fn list_losses(&self, directory: InodeId) -> Reply {
        let reported = self.reported_losses.iter().filter(|((_, other), _)| *other == directory);
        Reply::Names(reported.take(MAX_LISTED).map(|(_, report)| report.path.clone()).collect())
    }

    /// For a new loss, while the writer that has had it still has its mode.
    pub(super) fn forget_reports_of_earlier_losses(&mut self, file: InodeId) {
        let epoch = self.leases.owner(file).map(|_| self.tree.write_epochs[&file].epoch);
        let reports = (file, InodeId(0))..=(file, InodeId(u64::MAX));
        self.reported_losses
            .extract_if(reports, |_, it| epoch.is_none() || it.silent_epoch != epoch)
            .for_each(drop);
    }

    /// Call when a file's loss has been cleared, or its writer has synced. Its next loss must be reported again.
    pub(super) fn forget_reports_if_intact(&mut self, file: InodeId) {
        if !self.reported_losses.is_empty()
            && self.sync_state(file).dropped.is_none()
            && self.tree.writers_of(file).all(|writer| self.is_heard(writer))
        {
            self.reported_losses
                .extract_if((file, InodeId(0))..=(file, InodeId(u64::MAX)), |_, _| true)
                .for_each(drop);
        }
    }
}
