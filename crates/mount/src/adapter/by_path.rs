//! Tells the client by which path a change has reached its inode, so that [one that waits through an outage](Walk) cannot act on an
//! inode that has left that path.

use catena_client::{InodeId, Walk};
use catena_types::Moment;
use rustix::io::{Errno, Result};

use super::Adapter;
use crate::fuse::abi::{InHeader, SetattrIn, opcode::*, set};
use crate::fuse::{Request, caller};

impl Adapter {
    /// Runs `serve` for a request that may lead to a change.
    pub(super) fn change_by_path<T>(
        &self,
        request: &Request,
        mut serve: impl FnMut() -> Result<T>,
    ) -> Result<T> {
        let (header, mut arguments) = (request.header, request.arguments.clone());
        let other = match header.opcode {
            RENAME | RENAME2 | LINK => self.nodes.inode(arguments.take()?),
            SETATTR if arguments.take::<SetattrIn>()?.valid & set::HANDLE != 0 => return serve(),
            OPEN | CREATE | MKNOD | MKDIR | SYMLINK | UNLINK | RMDIR | SETATTR | SETXATTR | REMOVEXATTR => {
                InodeId(header.node)
            }
            _ => return serve(),
        };
        let steps = self.trails.steps_to(header.pid, &[InodeId(header.node), other]);
        let has_steps = !steps.is_empty();
        let outcome = Walk { began: self.trails.call_began_by(header.pid), steps }.guard(&mut serve);
        // The truncate of an `open` is a request of its own.
        if header.opcode != OPEN || outcome.is_err() {
            self.trails.forget(header.pid);
        }
        // `fchmod` and its like send the same requests. Their steps are an earlier call's, and the kernel would not repeat them.
        let may_have_descriptor = has_steps && matches!(header.opcode, SETATTR | SETXATTR | REMOVEXATTR);
        match outcome {
            Err(Errno::STALE) if may_have_descriptor && self.is_on_descriptor(header) => serve(),
            outcome => outcome,
        }
    }

    /// Call before a request of a walk is answered. The client refuses a rename, link or removal that has waited through a
    /// restore, but once the leases have ended such a call waits in its walk.
    pub(super) fn check_walk_against_restore(&self, header: InHeader, began: Moment) -> Result<()> {
        let is_refused = self.client.was_restored_since(InodeId(header.node), began)
            && self.inspections.run(header, move || caller::may_change_names(header.pid)) != Some(false);
        if is_refused {
            tracing::warn!("a call fails with EIO: the volume was restored from a backup while it waited");
            return Err(Errno::IO);
        }
        Ok(())
    }
}
