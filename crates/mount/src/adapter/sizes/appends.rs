//! Keeps an [inflated](super::inflation) size out of the file position that an append leaves.
//!
//! An append takes the kernel's size as soon as it has the inode lock, and no reply can correct that. So:
//!
//! - A file that has an appender is inflated only in a fault, and then under the inode lock. Whichever request has the lock
//!   lowers the size before it is answered: a settle, an earlier append, or the supervisor's call.
//! - An append that comes at an inflated size all the same is refused, and its repetition finds the true size.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use catena_client::Handle;
use rustix::io::Result;

use super::{BRIEF_WAIT, Sizes, pause_for};
use crate::fuse::abi::InHeader;
use crate::fuse::followed_nodes::MAX_SILENCE;
use crate::kernel::file::INFLATED_SIZE;
use crate::kernel::sizes::RememberedSize;

impl Sizes {
    /// Call when `thread` has opened the file for appending. If it has a limit on file sizes, the kernel would kill it for an
    /// append at an inflated size.
    pub fn admit_appender(self: &Arc<Self>, node: u64, handle: Handle, thread: u32) -> Result<()> {
        let mut limit = libc::rlimit { rlim_cur: libc::RLIM_INFINITY, rlim_max: 0 };
        // SAFETY: no limit is set, and `limit` is valid for the call.
        unsafe { libc::prlimit(thread as i32, libc::RLIMIT_FSIZE, std::ptr::null(), &mut limit) };
        // The supervisor might not find this descriptor before it inflates the size.
        let followed = &self.files.followed;
        while followed.is_behind() && followed.silence() >= MAX_SILENCE && !self.is_quiescing.load(Relaxed) {
            pause_for(BRIEF_WAIT)?;
        }
        let _pin = self.pin(node)?;
        if self.may_be_inflated(node) {
            self.make_exact(node)?;
        }
        if limit.rlim_cur == libc::RLIM_INFINITY { Ok(()) } else { self.keep_exact(node, handle) }
    }

    /// Call when the file has been opened for plain writes, which would look like appends at the sizes that raises have passed.
    pub fn admit_writer(self: &Arc<Self>, node: u64) {
        if self.look(node, |it| it.passed().is_some() && it.high() < INFLATED_SIZE)
            && !matches!(self.try_lock(node, BRIEF_WAIT), Ok(Some(_)))
        {
            self.forget_passed_soon(node);
        }
    }

    /// Pins the size until the handle is released.
    pub fn keep_exact(&self, node: u64, handle: Handle) -> Result<()> {
        self.pin(node).map(|pin| drop(self.exact_handles.lock().insert(handle, pin)))
    }

    pub fn may_be_inflated(&self, node: u64) -> bool {
        self.look(node, RememberedSize::high) >= INFLATED_SIZE
    }

    /// Returns once the next append will find the true size. The caller of `request` must have the inode lock.
    pub fn deflate(self: &Arc<Self>, node: u64, request: InHeader) -> Result<()> {
        let (inode, lock) = (self.inode(node), self.held_by(node, request)?);
        while self.files.followed.is_behind() && !self.is_quiescing.load(Relaxed) {
            pause_for(BRIEF_WAIT)?;
        }
        if self.may_be_inflated(node) || self.client.may_miss_sizes(inode) {
            self.lower_by_stat(&lock, &|| self.client.size(inode))?;
            self.forget_passed_soon(node);
        }
        Ok(())
    }
}
