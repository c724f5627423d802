//! Keeps a volume that is down from blocking the directory that it is grafted in, or renames in other volumes.
//!
//! The kernel may hold that directory's lock during a lookup of the graft, and the reply must carry attributes that only the
//! grafted volume knows. If the volume does not answer promptly, the reply carries *provisional* ones. They expire at once,
//! so the kernel sends `GETATTR` before it shows them or checks a permission. That request waits, and holds no lock.
//!
//! Only `chmod`, `chown` and `utimensat` use the kernel's owners as they are. The mount [repeats their check](super::owners), so
//! provisional owners grant nothing. To keep them from refusing anything, the first caller is made the owner, and later
//! lookups for these calls wait. Those only revalidate a name, which takes no lock.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use catena_client::{Attributes, InodeId, Kind, Result, VolumeId};
use parking_lot::Mutex;

use super::deleted::remembered_attributes;
use super::{Adapter, ToErrno};
use crate::fuse::abi::InHeader;
use crate::fuse::caller::{self, SystemCall};
use crate::kernel::nodes::ROOT_NODE;

/// A shorter wait would only cost a busy volume's root a [correction](super::permissions).
const MAX_WAIT_FOR_ROOT: Duration = Duration::from_millis(250);

/// The roots with provisional owners for whose volume a thread is waiting.
pub type AwaitedRoots = Arc<Mutex<HashSet<InodeId>>>;

impl Adapter {
    pub(super) fn is_graft(&self, inode: InodeId) -> bool {
        inode == VolumeId::of(inode).root() && inode != self.nodes.inode(ROOT_NODE)
    }

    /// The attributes with which to answer a lookup that has led to the `root` of another volume.
    pub(super) fn attributes_of_graft(&self, header: InHeader, root: InodeId) -> Result<Attributes> {
        let found = match self.client.getattr_within(root, MAX_WAIT_FOR_ROOT)? {
            Some(found) => found,
            None => match self.provisional_attributes(header, root) {
                Some(provisional) => return Ok(provisional),
                None => self.client.getattr(root)?,
            },
        };
        self.nodes
            .all(root)
            .into_iter()
            .for_each(|node| self.replace_provisional_owners(node, header, &found));
        Ok(found)
    }

    /// Call before `GETATTR` is served. A rename between directories holds one lock for the whole mount, from the end of its
    /// walk along the paths. So if its volume is down, it waits during that walk, although the directories are still cached.
    pub(super) fn hold_back_rename(&self, header: InHeader) -> rustix::io::Result<()> {
        let volume = VolumeId::of(InodeId(header.node));
        // The paths to all other volumes lead through the root's.
        if volume == VolumeId::of(self.nodes.inode(ROOT_NODE)) {
            return Ok(());
        }
        let call = || self.inspections.run(header, move || caller::system_call(header.pid));
        self.client.await_leader_if(volume, || matches!(call(), Some(SystemCall::Rename { .. }))).errno()
    }

    /// `None` if the caller needs the true owners.
    fn provisional_attributes(&self, header: InHeader, root: InodeId) -> Option<Attributes> {
        let Some(remembered) = self.nodes.all(root).into_iter().rev().find_map(remembered_attributes) else {
            self.correct_owner_on_return(root);
            return Some(closed_directory(root, header));
        };
        let may_change = move || caller::may_change_attributes(header.pid);
        (self.inspections.run(header, may_change) == Some(false))
            .then_some(Attributes { links: 2, ..remembered })
    }

    /// A call through an `O_PATH` descriptor makes no lookup, and no other request before the kernel's check.
    fn correct_owner_on_return(&self, root: InodeId) {
        let (client, sizes, awaited) = (self.client.clone(), self.sizes.clone(), self.awaited_roots.clone());
        let correct = move || {
            let has_returned = client.ownership(root).is_ok();
            awaited.lock().remove(&root);
            sizes.correct_owner.get().filter(|_| has_returned).inspect(|correct| correct(root));
        };
        if self.awaited_roots.lock().insert(root) {
            catena_wire::spawn_at_default_priority("graft", correct);
        }
    }

    /// When the volume returns, another request may be correcting the node. The kernel then ignores this lookup's reply.
    fn replace_provisional_owners(&self, node: u64, header: InHeader, found: &Attributes) {
        let known = self.nodes.access(node, |kernel| kernel.known()).flatten();
        if known.is_none_or(|it| it.owners != found.owners())
            && remembered_attributes(node).is_some_and(|it| it.owners() != found.owners())
        {
            // A failed lookup would unmount what is mounted on the name.
            let _ = self.apply_access(node, header, found);
        }
    }
}

fn closed_directory(inode: InodeId, InHeader { uid, gid, .. }: InHeader) -> Attributes {
    Attributes {
        inode,
        kind: Kind::Directory,
        permissions: 0,
        links: 2,
        uid,
        gid,
        device: 0,
        size: 0,
        allocated_bytes: 0,
        accessed: UNIX_EPOCH,
        modified: UNIX_EPOCH,
        changed: UNIX_EPOCH,
    }
}
