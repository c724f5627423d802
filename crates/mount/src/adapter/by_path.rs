//! Tells the client by which path a change has reached its inode, so that [one that waits through an outage](Walk) cannot act on an
//! inode that has left that path.

use std::time::Duration;

use catena_client::{InodeId, Walk};
use catena_types::Moment;
use rustix::io::{Errno, Result};

use super::{Adapter, ToErrno};
use crate::fuse::abi::{InHeader, MknodIn, SetattrIn, opcode::*, set};
use crate::fuse::caller::SystemCall;
use crate::fuse::{Request, caller};

/// A call that has waited through an outage for a directory's lock, with no request, makes its next one within this time.
pub(super) const MAX_WAIT_IN_KERNEL: Duration = Duration::from_secs(10);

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
        // The kernel does not repeat a `bind`, and a new socket destroys nothing.
        let is_bind =
            header.opcode == MKNOD && arguments.take::<MknodIn>()?.mode & libc::S_IFMT == libc::S_IFSOCK;
        let lacks_steps = !is_bind && self.may_lack_outdated_steps(header)?;
        let has_steps = !steps.is_empty();
        let outcome = match lacks_steps {
            true => Err(Errno::STALE),
            false => Walk { began: self.trails.call_began_by(header.pid), steps }.guard(&mut serve),
        };
        // The truncate of an `open` is a request of its own.
        self.trails.record_change(header.pid, header.opcode == OPEN && outcome.is_ok());
        // `fchmod` and its like send the same requests. Their steps are an earlier call's, and the kernel would not repeat them.
        let may_have_descriptor =
            (has_steps || lacks_steps) && matches!(header.opcode, SETATTR | SETXATTR | REMOVEXATTR);
        match outcome {
            Err(Errno::STALE) if may_have_descriptor && self.is_on_descriptor(header) => serve(),
            outcome => outcome,
        }
    }

    /// Call when a request arrives. No call closes or lists a file between its walk and its change, so the links that the thread has
    /// followed until then are on no later path.
    pub(super) fn end_trail_after_walk(&self, header: InHeader) {
        if header.opcode == READDIR {
            // Since it opened the directory, the thread may have waited in the kernel behind another's change.
            self.note_if_outdated(header, self.trails.call_began_by(header.pid), false);
        }
        if matches!(header.opcode, OPEN | CREATE) {
            self.note_if_outdated_behind_lock(header);
        }
        if matches!(header.opcode, FLUSH | READDIR) {
            self.trails.record_change(header.pid, false);
        }
    }

    /// Whether an earlier serving process may have answered a part of the walk, and then lost its leases. Nothing tells which names
    /// to check, so the kernel must walk again. Even steps that begin at the root may be only those of a link's target.
    fn may_lack_outdated_steps(&self, header: InHeader) -> Result<bool> {
        let Some(first_heard) = self.trails.first_heard_before_any_change(header.pid) else {
            return Ok(false);
        };
        let ended_at = self.client.outage_of_predecessor_ended_at(InodeId(header.node)).errno()?;
        Ok(ended_at.is_some_and(|at| first_heard < at + MAX_WAIT_IN_KERNEL))
    }

    /// Call before a request of a walk is answered. The client refuses a rename, link or removal that has waited through a
    /// restore, but once the leases have ended such a call waits in its walk.
    pub(super) fn check_walk_against_restore(&self, header: InHeader, began: Moment) -> Result<()> {
        let is_refused = self.client.was_restored_since(InodeId(header.node), began)
            && self.inspections.run(header, move || caller::may_change_names(header.pid)) != Some(false);
        let is_other_call =
            move || Some(!matches!(caller::system_call(header.pid)?, SystemCall::Rename { .. }));
        let may_be_rename = is_refused && self.inspections.run(header, is_other_call) != Some(true);
        self.note_if_outdated(header, began, may_be_rename);
        if is_refused {
            tracing::warn!("a call fails with EIO: the volume was restored from a backup while it waited");
            return Err(Errno::IO);
        }
        Ok(())
    }
}
