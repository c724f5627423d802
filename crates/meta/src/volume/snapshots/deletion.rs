//! Deleting a snapshot.
//!
//! The call only removes the name and marks the snapshot as deleted, which makes all of its views stale. The leader
//! then visits the members, a few at each tick, and drops the versions that no other snapshot sees. A visit can be
//! repeated, so a new leader simply starts again.

use catena_types::InodeId;
use catena_wire::meta::{Error, Requester, SNAPSHOTS_DIRECTORY};

use crate::tree::{Change, Snapshot};
use crate::volume::{Attempt, Volume};

/// Looking at a row here costs as much as reading this many entries in the walk that takes a snapshot.
const ENTRIES_PER_ROW: usize = 6;
/// A change costs as much as looking at this many rows.
const CHANGE_COST: usize = 4;
/// Deletion pauses while this many bytes of changes wait for the store, so that it never crowds out calls.
const MAX_OPEN_GROUP_BYTES: usize = 1 << 20;

/// How far the deletion of one snapshot has come.
#[derive(Clone, Copy, Debug)]
pub struct Deletion {
    id: u64,
    /// The next member to visit, and the cookie at which to go on among its preserved entries.
    next: (InodeId, u64),
}

impl Volume {
    pub(in crate::volume) fn delete_snapshot(
        &mut self,
        directory: InodeId,
        name: &[u8],
        by: &Requester,
    ) -> Attempt {
        self.tree.check_may_snapshot(by, directory)?;
        let container = self.tree.container_of(directory).ok_or(Error::NoSnapshot)?;
        let found = self.tree.snapshots.in_container(container).find(|(_, snapshot)| snapshot.name == name);
        let (id, snapshot) = found.map(|(id, snapshot)| (id, snapshot.clone())).ok_or(Error::NoSnapshot)?;
        let is_last = self.tree.snapshots.in_container(container).nth(1).is_none();
        if is_last {
            self.recall_for(&[directory], &[snapshot.root, container])?;
        } else {
            self.recall_for(&[container], &[snapshot.root])?;
        }

        let views = snapshot.first_view..InodeId(snapshot.first_view.0 + snapshot.inodes);
        for inode in Vec::from_iter(self.tree.locks.range(views).map(|(&inode, _)| inode)) {
            self.set_locks(inode, Vec::new());
        }
        self.change(Change::Snapshot { id, snapshot: Some(Snapshot { is_deleted: true, ..snapshot }) });
        self.forget_omissions(id);
        // Only a damaged log lacks the entry.
        if self.tree.find(container, name).is_some() {
            self.set_entry((container, name), None);
        }
        if is_last {
            let (cookie, _) = self.tree.find(directory, SNAPSHOTS_DIRECTORY).expect("it was just found");
            self.change(Change::Entry { directory, cookie, link: None });
            self.drop_link(container);
        }
        Ok(())
    }

    /// Takes the next step in deleting the snapshots that are marked as deleted.
    pub(in crate::volume) fn tick_deletion(&mut self) {
        let rows = self.settings.snapshot_step_entries.div_ceil(ENTRIES_PER_ROW);
        let mut budget = if self.journal.open_bytes() < MAX_OPEN_GROUP_BYTES { rows } else { 0 };
        while budget > 0 {
            let first = self.tree.snapshots.first_deleted().map(|id| Deletion { id, next: (InodeId(0), 0) });
            let Some(Deletion { id, next }) = self.deletion.or(first) else { return };
            self.deletion = self.visit_members(id, next, &mut budget).map(|next| Deletion { id, next });
            if self.deletion.is_none() {
                self.remove_snapshot(id);
            }
        }
    }

    /// Returns where to go on, or `None` once the last member has been visited.
    fn visit_members(&mut self, id: u64, from: (InodeId, u64), budget: &mut usize) -> Option<(InodeId, u64)> {
        for member in Vec::from_iter(self.tree.snapshots.members_from(id, from.0).take(*budget + 1)) {
            let cookie = if member == from.0 { from.1 } else { 0 };
            if *budget == 0 {
                return Some((member, cookie));
            } else if let Some(cookie) = self.prune_entries(member, cookie, budget) {
                return Some((member, cookie));
            }
            let changes = self.prune_versions(member) + usize::from(self.keep_frozen(id, member));
            *budget = budget.saturating_sub(1 + changes * CHANGE_COST);
        }
        None
    }

    /// Drops the inode's versions that no snapshot sees, and returns their number.
    fn prune_versions(&mut self, inode: InodeId) -> usize {
        let (snapshots, mut first) = (&self.tree.snapshots, 0);
        let is_unseen = |&last: &u64| {
            snapshots.newest_holding(inode, std::mem::replace(&mut first, last + 1)..=last).is_none()
        };
        let unseen = Vec::from_iter(snapshots.versions_of(inode).map(|(last, _)| last).filter(is_unseen));
        unseen.iter().for_each(|&last| self.drop_version(inode, last));
        unseen.len()
    }

    /// Drops the directory's preserved entries that no snapshot sees, from `first_cookie` on. Returns the cookie to go
    /// on from if the budget runs out.
    fn prune_entries(&mut self, directory: InodeId, first_cookie: u64, budget: &mut usize) -> Option<u64> {
        let snapshots = &self.tree.snapshots;
        let rows = snapshots.entries.range((directory, first_cookie, 0)..=(directory, u64::MAX, u64::MAX));
        let (mut unseen, mut previous, mut rest) = (Vec::new(), None, None);
        for (&(_, cookie, last), _) in rows {
            let first = match previous.replace((cookie, last)) {
                Some((same, earlier)) if same == cookie => earlier + 1,
                _ if *budget == 0 => {
                    rest = Some(cookie);
                    break;
                }
                _ => cookie,
            };
            unseen.extend(
                snapshots.newest_holding(directory, first..=last).is_none().then_some((cookie, last)),
            );
            *budget = budget.saturating_sub(CHANGE_COST);
        }
        for (cookie, last) in unseen {
            self.change(Change::PreservedEntry { directory, cookie, last, link: None });
        }
        rest
    }

    /// Gives a file a row for the bound of snapshot `id`, if it has chunks that nothing else would keep frozen. Returns
    /// whether it did.
    fn keep_frozen(&mut self, id: u64, inode: InodeId) -> bool {
        let snapshots = &self.tree.snapshots;
        let below = snapshots.table[&id].frozen_below;
        let thawing = snapshots.frozen_below.get(&inode).copied().unwrap_or(0)..below;
        let runs = self.tree.inodes.get(&inode).map_or(&[][..], |file| file.layout.runs());
        let is_needed = runs.iter().any(|run| thawing.contains(&run.generation))
            && snapshots.holding(inode, id + 1..).next().is_none();
        if is_needed {
            self.change(Change::FrozenBelow { inode, below: Some(below) });
        }
        is_needed
    }

    fn remove_snapshot(&mut self, id: u64) {
        let pages = self.tree.snapshots.members.range((id, 0)..=(id, u64::MAX)).map(|(key, _)| key.1);
        for page in Vec::from_iter(pages) {
            self.change(Change::Members { id, page, members: None });
        }
        self.change(Change::Snapshot { id, snapshot: None });
    }
}
