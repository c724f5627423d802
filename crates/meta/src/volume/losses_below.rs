//! A directory's rename reports the writes that have been lost below it, since programs publish a checkpoint in that way.
//!
//! It fails once for each file that has dropped writes, a chunk that is missing or in doubt, or a silent writer with unsynced ones. A repeat succeeds, so that a job that has
//! been restarted can set its old directory aside. The files keep their own errors, and no lease is taken.
//!
//! The reports are not stored, so a new leader makes them again.

use std::collections::{BTreeMap, BTreeSet};

use catena_types::InodeId;
use catena_wire::meta::{Error, Kind, Name, Reply};

use super::waiters::Waiter;
use super::{Attempt, Volume};
use crate::tree::{Link, Tree};

const MAX_LISTED: usize = 64;
/// Beyond this, the earlier reports are forgotten, and so made again.
const MAX_REPORTS: usize = 1 << 16;

/// The path of each file whose loss has been reported, by that file and the directory whose rename has failed.
pub type ReportedLosses = BTreeMap<(InodeId, InodeId), Name>;

impl Tree {
    /// Those of `wanted` that lie below a directory, each with a path. Files do not know their parents, so this walks the tree.
    pub(super) fn find_below(&self, top: InodeId, wanted: &BTreeSet<InodeId>) -> BTreeMap<InodeId, Name> {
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
    /// `moved` may include inodes that are no directories. The caller knows that the `failed` files have lost writes.
    pub(super) fn report_losses_below(
        &mut self,
        waiter: &Waiter,
        moved: &[InodeId],
        failed: &[InodeId],
    ) -> Attempt {
        if !moved.iter().any(|&inode| self.tree.is_directory(inode)) {
            return Ok(());
        }
        let (mut lost, mut wanted) = self.files_at_risk(waiter);
        lost.extend(failed);
        if self.tree.doubts.count() > 0 || self.may_have_lost_files() {
            let links = moved.iter().flat_map(|&directory| self.tree.links_below(directory));
            let files = Vec::from_iter(links.map(|(_, link)| link.inode));
            lost.extend(self.bad_files(waiter, &files, true)?);
        }
        wanted.extend(&lost);
        let mut found = ReportedLosses::new();
        for &directory in moved {
            let below = self.tree.find_below(directory, &wanted).into_iter();
            found.extend(below.map(|(file, path)| ((file, directory), path)));
        }
        if found.keys().all(|key| self.reported_losses.contains_key(key)) {
            return Ok(());
        } else if found.keys().any(|(file, _)| !lost.contains(file)) {
            return Err(self.wait_for_time());
        } else if self.reported_losses.len() > MAX_REPORTS {
            self.reported_losses.clear();
        }
        self.reported_losses.extend(found);
        Err(Error::DroppedWrites.into())
    }

    /// The files with a loss to report, and those with unsynced writes on a host that may have died just before the call. Such a host
    /// is heard again, or counts as silent, within two seconds.
    fn files_at_risk(&self, waiter: &Waiter) -> (BTreeSet<InodeId>, BTreeSet<InodeId>) {
        let mut lost = BTreeSet::from_iter(self.files_with_dropped_writes());
        let mut undecided = BTreeSet::new();
        for &(file, writer) in &self.tree.writers {
            if writer == waiter.client || !self.may_have_unsynced_writes(file, writer) {
                continue;
            } else if !self.is_heard(writer) {
                lost.insert(file);
            } else if self.sessions.get(&writer).is_some_and(|it| it.last_heard <= waiter.since) {
                undecided.insert(file);
            }
        }
        (lost, undecided)
    }

    pub(super) fn list_losses(&self, directory: InodeId) -> Reply {
        let reported = self.reported_losses.iter().filter(|((_, other), _)| *other == directory);
        Reply::Names(reported.take(MAX_LISTED).map(|(_, path)| path.clone()).collect())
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
