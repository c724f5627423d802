//! Keeps other hosts from writing while the kernel zeroes part of a page, as it does after a punch and when it learns that
//! a file is shorter. See [`LeaseKeeper`].

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use catena_client::{Attributes, InodeId, LeaseKeeper};

use super::Adapter;
use crate::fuse::abi::{InHeader, opcode};
use crate::fuse::caller;

/// The time that a hidden caller is given, unless the kernel's inode lock shows when it has finished.
const HIDDEN_CALLERS_TIME: Duration = Duration::from_millis(10);

pub fn is_inside_a_page(offset: u64) -> bool {
    !offset.is_multiple_of(rustix::param::page_size() as u64)
}

impl Adapter {
    /// Call before `attributes` go into an answer. Their size may be replaced by a later one.
    pub(super) fn keep_last_page(
        &self,
        attributes: &mut Attributes,
        is_truncate: bool,
    ) -> Option<LeaseKeeper> {
        let Attributes { inode, size, .. } = *attributes;
        let is_zeroed = |node| is_truncate || self.is_longer_than(inode, node, size);
        if !is_inside_a_page(size) || !self.mapped_nodes(inode).into_iter().any(is_zeroed) {
            return None;
        }
        let mut keeper = self.client.lease_keeper(inode).ok()?;
        attributes.size = self.client.keep_lease_for_size(&mut keeper).ok()??;
        Some(keeper)
    }

    /// The kernel may have ignored the smaller size in an earlier answer.
    fn is_longer_than(&self, inode: InodeId, node: u64, size: u64) -> bool {
        let remembered = || self.growth.remembered_size(inode, node);
        self.files.was_told_more_than(node, size)
            || (self.files.may_be_longer_than(node, size) && remembered().is_some_and(|it| it > size))
    }

    fn mapped_nodes(&self, inode: InodeId) -> Vec<u64> {
        let mut nodes = self.files.nodes_with_pages(inode);
        nodes.retain(|_| self.client.is_open(inode));
        nodes
    }

    /// Call once the request has been answered.
    pub(super) fn keep_until_zeroed(&self, node: u64, request: InHeader, keeper: Option<LeaseKeeper>) {
        let Some(keeper) = keeper else { return };
        let is_hidden = caller::is_in_other_namespace(request.pid);
        if is_hidden && self.mapped_nodes(keeper.inode()).is_empty() {
            return;
        }
        let has_lock = matches!(request.opcode, opcode::FALLOCATE | opcode::SETATTR);
        let growth = self.growth.clone();
        self.zeroing_waits.start_for(request.uid, move || {
            if !is_hidden {
                // A handover keeps page reads from being served.
                caller::await_zeroing(request.pid, || !growth.is_quiescing.load(Relaxed));
            } else if !has_lock || growth.take_lock(node).is_none() {
                std::thread::sleep(HIDDEN_CALLERS_TIME);
            }
            drop(keeper);
        });
    }
}
