//! Keeps other hosts from writing while the kernel zeroes part of a page, as it does after a punch and when it learns that
//! a file is shorter. See [`LeaseKeeper`].

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use catena_client::{Attributes, InodeId, LeaseKeeper};
use rustix::io::Result;

use super::{Adapter, is_write_back};
use crate::fuse::abi::{InHeader, SetattrIn, opcode, set};
use crate::fuse::{Request, caller};
use crate::kernel::turns::Turn;

/// The time that a hidden caller is given, unless the kernel's inode lock shows when it has finished.
const HIDDEN_CALLERS_TIME: Duration = Duration::from_millis(10);

/// A call whose answer has a size.
#[derive(Clone, Copy, PartialEq)]
pub enum SizedCall {
    /// `GETATTR` or `LOOKUP`, for which the kernel does not lock the file.
    Stat,
    Truncate,
    OtherSetattr,
}

/// What must last until the kernel has zeroed the page.
pub struct Keeper {
    lease: LeaseKeeper,
    _turn: Option<Turn>,
}

impl From<LeaseKeeper> for Keeper {
    fn from(lease: LeaseKeeper) -> Self {
        Self { lease, _turn: None }
    }
}

pub fn is_inside_a_page(offset: u64) -> bool {
    !offset.is_multiple_of(rustix::param::page_size() as u64)
}

impl Adapter {
    /// Call before `attributes` go into an answer. Their size may be replaced by a later one.
    pub(super) fn keep_last_page(&self, attributes: &mut Attributes, call: SizedCall) -> Option<Keeper> {
        let Attributes { inode, size, .. } = *attributes;
        let is_zeroed = |node| match call {
            SizedCall::Truncate => is_inside_a_page(size),
            // A short page read may lower the kernel's size before the caller runs. The answer then raises it, and the
            // kernel zeroes from the lower size on.
            SizedCall::OtherSetattr => true,
            SizedCall::Stat => is_inside_a_page(size) && self.is_longer_than(inode, node, size),
        };
        if !self.mapped_nodes(inode).into_iter().any(is_zeroed) {
            return None;
        }
        let _turn = (call == SizedCall::Stat).then(|| self.turns.for_stat(inode));
        let mut lease = self.client.lease_keeper(inode).ok()?;
        attributes.size = self.client.keep_lease_for_size(&mut lease).ok()??;
        Some(Keeper { lease, _turn })
    }

    /// Takes a [turn](crate::kernel::turns) if page reads will wait for this request.
    pub(super) fn await_turn(&self, node: u64, request: &Request) -> Result<Option<Turn>> {
        let mut arguments = request.arguments.clone();
        let (node, is_truncate) = match request.header.opcode {
            opcode::WRITE if !is_write_back(&arguments.take()?) => (node, false),
            opcode::FALLOCATE => (node, false),
            opcode::SETATTR => (node, arguments.take::<SetattrIn>()?.valid & set::SIZE != 0),
            opcode::LINK => (arguments.take()?, false),
            _ => return Ok(None),
        };
        let inode = self.nodes.inode(node);
        Ok(Some(self.turns.for_change(inode, node, request.header.unique, is_truncate, |wait| {
            // The `stat` may need a drop, which a truncate holds up already.
            if is_truncate { self.client.while_truncating(inode, wait) } else { wait() }
        })))
    }

    /// Once the file has shrunk, only the kernel knows which answers it has ignored.
    fn is_longer_than(&self, inode: InodeId, node: u64, size: u64) -> bool {
        let remembered = || self.growth.remembered_size(inode, node);
        self.files.was_told_more_than(node, size)
            || (self.files.has_shrunk(node) && remembered().is_some_and(|it| it > size))
    }

    fn mapped_nodes(&self, inode: InodeId) -> Vec<u64> {
        let mut nodes = self.files.nodes_with_pages(inode);
        nodes.retain(|_| self.client.is_open(inode));
        nodes
    }

    /// Call once the request has been answered.
    pub(super) fn keep_until_zeroed(&self, node: u64, request: InHeader, keeper: Option<Keeper>) {
        let Some(keeper) = keeper else { return };
        let is_hidden = caller::is_in_other_namespace(request.pid);
        let inode = keeper.lease.inode();
        if is_hidden && self.mapped_nodes(inode).is_empty() {
            return;
        }
        let has_lock = matches!(request.opcode, opcode::FALLOCATE | opcode::SETATTR);
        let (growth, turns) = (self.growth.clone(), self.turns.clone());
        self.zeroing_waits.start_for(request.uid, move || {
            if !is_hidden {
                // The caller may have gone on to wait for a page in another call.
                let has_gone_on = || has_lock && turns.has_change_after(inode, node, request.unique);
                // A handover keeps page reads from being served.
                caller::await_zeroing(request.pid, || !growth.is_quiescing.load(Relaxed) && !has_gone_on());
            } else if !has_lock || growth.take_lock(node).is_none() {
                std::thread::sleep(HIDDEN_CALLERS_TIME);
            }
            drop(keeper);
        });
    }
}
