//! Serves truncates, and keeps the kernel's own from changing a file.
//!
//! After an asynchronous write has failed, the kernel truncates the file to its [remembered size](crate::kernel::sizes),
//! which another host may have changed since. The request is identical to `ftruncate`, and if the write's address was
//! bad no other request has come before it. So a truncate to that size through an open file is refused, unless it changes
//! nothing or the caller is seen to be in `ftruncate`. The kernel ignores the refusal.

use catena_client::{AttributeChanges, Attributes, Handle, InodeId, LeaseKeeper, NewTime};
use rustix::io::{Errno, Result};

use super::sizes::{InodeLock, is_inside_a_page};
use super::{AMBIGUOUS, Adapter, ToErrno};
use crate::fuse::abi::InHeader;
use crate::fuse::caller::{self, SystemCall};
use crate::fuse::own_calls::remembered_size;

impl Adapter {
    /// Returns the attributes for the answer.
    pub(super) fn truncate(
        &self,
        node: u64,
        header: InHeader,
        lock: &InodeLock,
        handle: Option<Handle>,
        changes: AttributeChanges,
    ) -> Result<(Attributes, Option<LeaseKeeper>)> {
        let inode = InodeId(header.node);
        self.client.while_truncating(inode, || {
            let changes =
                if handle.is_some() { self.check_truncate(node, header, changes)? } else { changes };
            if self.client.may_have_pages(inode) {
                self.sizes.raise(node, true, &|| Ok(self.client.published_attributes(inode)?.size))?;
            }
            lock.begin_resize();
            let found = self.client.setattr(inode, handle, changes).errno()?;
            // `EINTR` would say that nothing has changed.
            let (size, keeper) = self.size_after_truncate(node, lock, &found).map_err(|_| Errno::IO)?;
            Ok((Attributes { size: lock.resize(size), ..found }, keeper))
        })
    }

    /// Another host may have extended the file again already.
    fn size_after_truncate(
        &self,
        node: u64,
        lock: &InodeLock,
        found: &Attributes,
    ) -> Result<(u64, Option<LeaseKeeper>)> {
        let (inode, mut kept_size, mut keeper) = (found.inode, None, None);
        if lock.needs_keeper(is_inside_a_page(found.size)) {
            let keeper = keeper.insert(self.client.lease_keeper(inode).errno()?);
            kept_size = self.client.keep_lease_for_size(keeper).errno()?;
        }
        // Not earlier: a size that was promised during the wait for the lease may have been cut since.
        let is_overtaken = lock.begin_resize();
        let size = match kept_size {
            None if is_overtaken => self.client.size(inode).errno()?,
            size => size.unwrap_or(found.size),
        };
        // The kernel zeroes from its old size on. That removes the stores past the old end, for which a truncate could not
        // drop the page. But only a kernel that has pages is sure to know the old end.
        if self.client.is_following(inode) && (size != found.size || !self.client.may_have_pages(inode)) {
            self.sizes.raise(node, true, &|| Ok(size))?;
        }
        Ok((size, keeper))
    }

    /// For `changes` that came through an open file. Returns those that are safe to make.
    fn check_truncate(
        &self,
        node: u64,
        header: InHeader,
        changes: AttributeChanges,
    ) -> Result<AttributeChanges> {
        let may_be_kernels = |&size: &u64| {
            self.sizes.look(node, |it| it.may_have_been(size, header.unique))
            // The kernel is asked too, so that no mistake in counting its writes can cut off another host's bytes.
            || remembered_size(node).ok().is_none_or(|remembered| remembered == size)
        };
        let Some(size) = changes.size.filter(may_be_kernels) else {
            return Ok(changes);
        };
        if self.inspections.run(header, move || Some(is_in_ftruncate(header, size))) == Some(true) {
            return Ok(changes);
        }
        if self.client.size(InodeId(header.node)).errno()? == size {
            // Setting the size again could undo a write that another host makes at this moment.
            return Ok(AttributeChanges { size: None, modified: Some(NewTime::Now), ..changes });
        }
        self.sizes.move_past(node, size, size.saturating_add(1)).and(Err(AMBIGUOUS))
    }
}

fn is_in_ftruncate(InHeader { pid: thread, node, .. }: InHeader, wanted: u64) -> bool {
    let Some(SystemCall::Truncate { descriptor, size }) = caller::system_call(thread) else { return false };
    size == wanted
        && !caller::is_io_uring_worker(thread)
        && caller::position_in(thread, descriptor, node).is_some()
}
