//! Keeps the kernel's count of a file's links above zero while the file has a name. At zero the kernel refuses a `link` by itself.
//!
//! The kernel subtracts one for each name that this host removes, even if a reply has brought the new count first, or if it has
//! ignored the replies with another host's link. So from such a removal on, replies are voided until a lookup has corrected the count.

use std::collections::HashMap;
use std::time::Duration;

use catena_client::{Attributes, InodeId, Kind};
use parking_lot::Mutex;

use super::{Adapter, ToErrno};
use crate::fuse::own_calls::remembered_status;
use crate::kernel::nodes::Dentry;

/// Only a lookup that finds the count at zero, or wrongly at one, waits this long for the inode lock.
const MAX_WAIT_FOR_LOCK: Duration = Duration::from_secs(1);
const MAX_NAMES: usize = 4096;

/// The names whose lookup has lately found a file with several links. The kernel looks a name up before it removes it.
#[derive(Default)]
pub struct LinkedNames(Mutex<HashMap<Dentry, InodeId>>);

impl Adapter {
    /// Call before a name is removed or replaced.
    pub(super) fn doubt_links(&self, dentry: &Dentry) {
        let removed = self.linked_names.0.lock().remove(dentry);
        if let Some(InodeId(node)) = removed {
            self.files.change(node, |file| file.may_miscount_links = true);
        }
    }

    /// Call before a lookup that has `found` an inode is answered.
    pub(super) fn correct_links(&self, dentry: &Dentry, found: &Attributes) {
        let inode @ InodeId(node) = found.inode;
        if found.kind == Kind::File && found.links > 1 {
            let mut names = self.linked_names.0.lock();
            if names.len() >= MAX_NAMES {
                names.clear();
            }
            names.insert(dentry.clone(), inode);
        }
        // The kernel also ignores the replies that meet this host's changes to the file.
        let may_miss_link = found.links > 1 && self.client.is_open_for_writing(inode);
        if self.files.look(node, |file| file.may_miscount_links || may_miss_link) != Some(true) {
            return;
        }
        let Ok(remembered) = remembered_status(node) else { return };
        // This lookup may be for a removal, after which a `link` need not make another.
        let may_reach_zero = remembered.stx_nlink < found.links.min(2);
        if !may_reach_zero && self.files.look(node, |file| file.may_miscount_links) != Some(true) {
            return;
        }
        let fetch = || {
            let found = self.client.getattr(inode).errno();
            found.inspect(|_| _ = self.files.change(node, |file| file.may_miscount_links = false))
        };
        // The next lookup tries again.
        let _ = self.settle(node, if may_reach_zero { MAX_WAIT_FOR_LOCK } else { Duration::ZERO }, fetch);
    }
}
