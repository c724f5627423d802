//! The owners and mode that the kernel remembers, and the choice of a node for a lookup.

use std::time::Instant;

use catena_client::{Attributes, InodeId};

use super::Files;
use crate::kernel::access::Access;
use crate::kernel::file::{KernelFile, SavedFile};
use crate::kernel::nodes::Dentry;

impl Files {
    /// Chooses the FUSE node with which to answer `user`'s lookup of a file. `dentry` and `verified` are as for
    /// [`Nodes::select_node`].
    pub fn select_node(
        &self,
        attributes: &Attributes,
        fetched_after: Instant,
        user: u32,
        dentry: &Dentry,
        verified: &[u64],
    ) -> u64 {
        let (files, inode) = (&mut *self.table.lock(), attributes.inode);
        let known = self.nodes.all(inode);
        for &node in &known {
            if let Some(file) =
                files.get_mut(&node).filter(|file| file.state().access != Access::certain(attributes))
            {
                file.change(node, &self.records, |file| file.check_access(attributes, fetched_after));
            }
        }
        let is_safe_for = |node| files.get(&node).is_some_and(|file| file.state().is_safe_for(user));
        let node = self.nodes.select_node(inode, dentry, verified, is_safe_for);
        let file = files.entry(node).or_insert_with(|| SavedFile::new(KernelFile::new(attributes)));
        file.change(node, &self.records, |file| self.report_size(node, file, attributes.size, fetched_after));
        node
    }

    /// Call before [`Self::select_node`], so that a file whose owners or mode have changed can keep its newest node. `apply`
    /// makes the kernel fetch them, and says whether it then has those of `found`. Returns false if they have changed again,
    /// and `None` if there is nothing to do or it cannot be done.
    pub fn settle_access(
        &self,
        found: &Attributes,
        fetched_after: Instant,
        is_wanted: impl FnOnce() -> bool,
        apply: impl FnOnce(u64) -> Option<bool>,
    ) -> Option<bool> {
        let (node, certain) = (self.nodes.all(found.inode).pop()?, Access::certain(found));
        let is_settled = self.table.lock().get(&node)?.state().access == certain;
        if is_settled || !is_wanted() {
            return None;
        }
        self.change(node, |file| file.check_access(found, fetched_after));
        // The kernel applies a forced update's mode however late that is.
        let before = self.get(node).filter(|file| {
            !file.is_being_forced()
                && !file.may_be_forced_unseen()
                && file.forcing_thread.is_none_or(|it| self.await_progress(it, file.forcing_user))
        })?;
        let is_kept = apply(node)?;
        Some(self.table.lock().get_mut(&node)?.change(node, &self.records, |file| {
            let is_settled = is_kept
                && file.access.is_latest(found)
                && file.access_changes == before.access_changes
                && file.forced_updates_begun == before.forced_updates_begun;
            if is_settled {
                file.access = certain;
            }
            is_settled
        }))
    }

    /// Moves the name of `node` to an older node that has the file's pages, and returns the older node. The `open` must
    /// then be repeated. This way, mappings from before and after another host's rename share their pages.
    pub fn transfer_dentry(&self, inode: InodeId, node: u64, user: u32) -> Option<u64> {
        let files = self.table.lock();
        let get = |node| files.get(&node).map(|file| file.state());
        get(node).filter(|opened| !opened.has_pages)?;
        let is_successor = |node| get(node).is_some_and(|file| file.has_pages && file.is_safe_for(user));
        self.nodes.transfer_dentry(inode, node, is_successor)
    }

    /// Whether writes have begun since a lookup returned this mapped node to `user`. They may have made the kernel
    /// ignore the file's new mode.
    pub fn may_have_stale_permissions(&self, node: u64, user: u32) -> bool {
        self.get(node).is_some_and(|file| file.has_pages && !file.is_safe_for(user))
    }
}
