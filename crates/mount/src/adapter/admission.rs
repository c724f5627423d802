//! Refuses changes to a read-only mount, and the calls of hidden callers.
//!
//! A *hidden caller* is outside the mount's PID namespace, so the kernel reports it as thread 0. The mount could neither
//! tell such callers apart nor inspect them, and would have to guess what their calls mean.
//! No other module meets one, except on a mount of a snapshot, or in a request that only finishes what a visible caller began.

use rustix::io::{Errno, Result};

use super::{Adapter, is_warning_due, is_write_back};
use crate::fuse::Request;
use crate::fuse::abi::{LockIn, OpenIn, READ_LOCKOWNER, TransferIn, opcode::*};
use crate::kernel::nodes::{ROOT_NODE, is_stand_in};

const HIDDEN_THREAD: u32 = 0;

impl Adapter {
    /// Call first, for every request.
    pub(super) fn admit(&self, node: u64, request: &Request) -> Result<()> {
        if is_stand_in(node) && !needs_no_caller(request)? {
            return Err(Errno::STALE);
        }
        if self.is_read_only && is_change(request)? {
            return Err(Errno::ROFS);
        }
        if request.header.pid != HIDDEN_THREAD || needs_no_caller(request)? || self.is_of_snapshot() {
            return Ok(());
        }
        if is_warning_due() {
            tracing::warn!(
                "calls of user {} fail with EACCES, because the calling process is outside this mount's PID \
                 namespace; run the mount in the host's PID namespace",
                request.header.uid
            );
        }
        Err(Errno::ACCESS)
    }

    fn is_of_snapshot(&self) -> bool {
        let root = self.nodes.inode(ROOT_NODE);
        // The client knows that only of an inode that it has cached.
        self.client.getattr(root).is_ok() && self.client.is_immutable(root)
    }
}

/// The kernel sends these requests on its own account, or from whichever process last had a file open.
fn needs_no_caller(request: &Request) -> Result<bool> {
    let mut arguments = request.arguments.clone();
    Ok(match request.header.opcode {
        FORGET | BATCH_FORGET | RELEASE | RELEASEDIR | FLUSH | FSYNC | SYNCFS | DESTROY => true,
        WRITE => is_write_back(&arguments.take()?),
        SETLK | SETLKW => arguments.take::<LockIn>()?.lock.kind == libc::F_UNLCK,
        _ => false,
    })
}

/// Whether a program asks for a change, a lock, or a page that it could store to.
pub(super) fn may_lead_to_change(request: &Request) -> Result<bool> {
    match request.header.opcode {
        READ => Ok(request.arguments.clone().take::<TransferIn>()?.transfer_flags & READ_LOCKOWNER == 0),
        // An `ioctl` may change snapshots, or restore a file from one.
        SETLK | SETLKW | IOCTL => Ok(true),
        _ => is_change(request),
    }
}

fn is_change(request: &Request) -> Result<bool> {
    Ok(match request.header.opcode {
        OPEN => request.arguments.clone().take::<OpenIn>()?.flags & (libc::O_ACCMODE | libc::O_TRUNC) != 0,
        CREATE | MKNOD | MKDIR | SYMLINK | LINK | UNLINK | RMDIR | RENAME | RENAME2 => true,
        SETATTR | SETXATTR | REMOVEXATTR | FALLOCATE | COPY_FILE_RANGE => true,
        WRITE => !is_write_back(&request.arguments.clone().take()?),
        _ => false,
    })
}
