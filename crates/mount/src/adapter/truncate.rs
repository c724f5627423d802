//! Keeps the kernel's own truncates from changing a file.
//!
//! After an asynchronous write has failed, the kernel truncates the file to its [cached size](crate::kernel::sizes),
//! which another host may have changed since. The request is identical to `ftruncate`, and if the write's address was
//! bad no other request has come before it. So `ftruncate` to a size that the kernel may have cached is refused, unless
//! it changes nothing or the caller is seen to be in `ftruncate`. An application retries after the refusal, and the
//! kernel does not.
//!
//! If one part of a long write fails, the kernel's size stays as it was, although the other parts have been counted in the
//! mount's record of it. So after such a failure, a truncate to any size may be the kernel's.

use catena_client::{AttributeChanges, InodeId, NewTime};
use rustix::io::Result;

use super::{AMBIGUOUS, Adapter, ToErrno};
use crate::fuse::abi::InHeader;
use crate::fuse::caller::{self, SystemCall};

impl Adapter {
    /// For `changes` that came through an open file. Returns those that are safe to make.
    pub(super) fn check_truncate(
        &self,
        node: u64,
        header: InHeader,
        changes: AttributeChanges,
    ) -> Result<AttributeChanges> {
        let may_follow_failed_part = self.files.take_failed_part(node);
        let may_be_kernels = |&size: &u64| may_follow_failed_part || self.files.may_have_had_size(node, size);
        let Some(size) = changes.size.filter(may_be_kernels) else {
            return Ok(changes);
        };
        if self.inspections.run(header, move || Some(is_in_ftruncate(header))) == Some(true) {
            return Ok(changes);
        }
        let true_size = self.client.getattr(InodeId(header.node)).errno()?.size;
        if true_size == size {
            // Setting the size again could undo a write that another host makes at this moment.
            return Ok(AttributeChanges { size: None, modified: Some(NewTime::Now), ..changes });
        }
        self.files.prepare_to_retry_truncate(node, size, true_size);
        Err(AMBIGUOUS)
    }
}

fn is_in_ftruncate(InHeader { pid: thread, node, .. }: InHeader) -> bool {
    let Some(SystemCall::Truncate { descriptor }) = caller::system_call(thread) else { return false };
    !caller::is_io_uring_worker(thread) && caller::position_in(thread, descriptor, node).is_some()
}
