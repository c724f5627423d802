//! `flock` and `fcntl` locks, which hold across hosts.

use std::sync::atomic::Ordering::Relaxed;

use catena_client::{Handle, InodeId, Interrupt, Lock, LockFamily, LockKind};
use rustix::io::{Errno, Result};

use super::{Adapter, ToErrno};
use crate::fuse::abi::{FileLock, LOCK_FLOCK, LockIn};
use crate::fuse::caller::{self, SystemCall};
use crate::workers::MAX_THREADS;

/// Each waiter is a thread. Some must be left for the holder, or it could never unlock.
const MAX_WAITERS: usize = MAX_THREADS / 2;
/// How the kernel writes "to the end of the file, however long".
const KERNEL_END: u64 = i64::MAX as u64;

pub(super) fn parse(request: LockIn) -> Result<Lock> {
    let FileLock { start, end, kind, pid } = request.lock;
    let kind = match kind {
        libc::F_RDLCK => LockKind::Read,
        libc::F_WRLCK => LockKind::Write,
        libc::F_UNLCK => LockKind::Unlock,
        _ => return Err(Errno::INVAL),
    };
    let family = if request.flags & LOCK_FLOCK == 0 { LockFamily::Posix } else { LockFamily::Flock };
    let end = if end == KERNEL_END { u64::MAX } else { end };
    Ok(Lock { family, kind, owner: request.owner, pid, start, end })
}

impl Adapter {
    /// See [`crate::fuse::Retrievals::await_queue`]. The kernel keeps a node until its `RELEASE` has been answered.
    pub fn await_queue(&self, inode: InodeId, may_wait: impl Fn() -> bool) {
        self.nodes
            .all(inode)
            .into_iter()
            .any(|node| self.retrievals.await_queue(&self.device, node, &may_wait));
    }

    pub(super) fn test_lock(&self, request: LockIn) -> Result<FileLock> {
        Ok(match self.client.test_lock(Handle(request.handle), parse(request)?).errno()? {
            Some(Lock { kind, pid, start, end, .. }) => {
                let kind = if kind == LockKind::Read { libc::F_RDLCK } else { libc::F_WRLCK };
                FileLock { start, end: end.min(KERNEL_END), kind, pid }
            }
            None => FileLock { kind: libc::F_UNLCK, ..request.lock },
        })
    }

    pub(super) fn lock(&self, node: u64, thread: u32, request: LockIn) -> Result<()> {
        self.client.lock(Handle(request.handle), parse(request)?, false).errno()?;
        self.carry_size(node, thread, request)
    }

    pub(super) fn await_lock(&self, node: u64, thread: u32, request: LockIn) -> Result<()> {
        let lock = parse(request)?;
        let may_wait = self.lock_waiters.fetch_add(1, Relaxed) < MAX_WAITERS;
        // The request for an open file's lock looks the same, and any process that has the file can release such a lock.
        let is_sole_thread = || {
            caller::is_only_thread(thread)
                && caller::system_call(thread) == Some(SystemCall::AwaitProcessLock)
        };
        let outcome = self.client.lock_as(is_sole_thread, Handle(request.handle), lock, may_wait).errno();
        self.lock_waiters.fetch_sub(1, Relaxed);
        outcome.map_err(|errno| if errno == Errno::AGAIN { Errno::NOLCK } else { errno })?;
        self.carry_size(node, thread, request)
    }

    /// An append takes its position from the kernel's size, so a lock carries the last holder's size to the next.
    fn carry_size(&self, node: u64, thread: u32, request: LockIn) -> Result<()> {
        if request.lock.kind != libc::F_WRLCK || !self.client.is_open_for_writing(self.nodes.inode(node)) {
            return Ok(());
        }
        let make_exact = || self.sizes.make_exact(node);
        match make_exact() {
            // The lock has been granted, so only a fatal signal may end the call now.
            Err(Errno::INTR) if !caller::is_dying(thread) => Interrupt::default().guard(make_exact),
            outcome => outcome,
        }
    }
}
