//! Keeps an `lseek` from showing a size that another follower's kernel lacks.
//!
//! The kernel answers it from its own size, once the caller has woken, and a raise can have come first. So the call *pins* that
//! size, and then waits until the other followers have it. A raise waits for the pin, but not for long: the pinned call may be
//! waiting for that very raise, and a reader must not be able to stop a file's writers.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::io::Result;

use super::{Sizes, pause};
use crate::adapter::ToErrno;
use crate::fuse::abi::InHeader;
use crate::fuse::caller::AnsweredCall;

/// How long a raise waits for callers that have been answered, and have yet to get a core.
pub(super) const MAX_WAIT_FOR_SEEKS: Duration = Duration::from_millis(250);
/// About 2 ms, in which meta's answer to an `lseek` can follow the notice that was sent with it.
const MAX_POLLS_FOR_ANSWER: u32 = 8;
/// After this many pins have been broken, the `lseek` is answered all the same.
const MAX_PINS: u32 = 32;

impl Sizes {
    /// Call last before an `lseek` is answered. The other followers are known to have `confirmed`.
    pub(super) fn pin_for_seek(&self, node: u64, request: InHeader, mut confirmed: u64) -> Result<()> {
        let inode = self.inode(node);
        if !self.client.may_have_other_followers(inode) {
            return Ok(());
        }
        for _ in 0..MAX_PINS {
            let pinned = self.change(node, |it| it.pin(request.unique, request.pid));
            let Some(size) = pinned.filter(|&size| size > confirmed) else { break };
            self.client.confirm_with_followers(inode, size).errno()?;
            confirmed = size;
        }
        Ok(())
    }

    /// For a raise. Removes the pin once its `lseek` has returned, or has had its time.
    pub(super) fn await_seek(self: &Arc<Self>, node: u64, request: u64, deadline: Instant) -> Result<()> {
        let pin = || self.look(node, |it| it.pin_of(request)).filter(|_| Instant::now() < deadline);
        let mut polls = 0..MAX_POLLS_FOR_ANSWER;
        while pin().is_some_and(|seeker| !seeker.is_answered) && polls.next().is_some() {
            pause()?;
        }
        if let Some(seeker) = pin().filter(|seeker| seeker.is_answered) {
            let call = AnsweredCall::of(seeker.thread);
            let is_awaited = || pin().is_some() && !call.has_returned();
            // The caller keeps the inode lock until it has its size, and the lock's next holder removes the pin.
            while is_awaited() && !self.lock_while(node, |_| is_awaited()).is_ok_and(|lock| lock.is_some()) {
                pause()?;
            }
        }
        self.change(node, |it| it.unpin(request));
        Ok(())
    }
}
