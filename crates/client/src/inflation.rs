//! Lets a host read a growing file without [following](crate::following) its size, so that no writer waits for it.
//!
//! The mount *inflates* the size that its kernel remembers, far past the true one. Every read then reaches the mount. A call
//! that uses the kernel's size *pins* it, which makes the host follow the file again before the mount lowers the size.
//!
//! Invariant: the client stops following only after an inflation during which the size had no pin.

use std::sync::Arc;

use catena_types::InodeId;
use catena_types::sabotage::Bug;
use catena_wire::meta::Operation;

use crate::inode::{Inode, State};
use crate::{Client, Result};

/// Whether one file's size is inflated, and what keeps it exact. No clock or message is used here.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Inflation {
    is_done: bool,
    /// The inflations in progress. One counts only if `calls_off` has not changed since it began.
    running: u32,
    calls_off: u64,
    pins: u32,
}

impl Inflation {
    /// Whether the kernel's size is inflated, and stays so until the next pin.
    pub fn is_done(&self) -> bool {
        self.is_done
    }

    /// Returns a ticket for [`Self::end`], unless the size is pinned.
    pub fn begin(&mut self) -> Option<u64> {
        self.running += u32::from(self.pins == 0);
        (self.pins == 0).then_some(self.calls_off)
    }

    pub fn is_wanted(&self, ticket: u64) -> bool {
        ticket == self.calls_off || Bug::InflationIgnoresPin.is_on()
    }

    pub fn end(&mut self, ticket: u64, is_applied: bool) {
        self.running -= 1;
        self.is_done |= is_applied && self.is_wanted(ticket);
    }

    /// Returns whether an inflation is in progress, which may still reach the kernel.
    pub fn pin(&mut self) -> bool {
        self.pins += 1;
        self.call_off();
        self.running > 0
    }

    pub fn unpin(&mut self) {
        self.pins -= 1;
    }

    pub(crate) fn call_off(&mut self) {
        (self.is_done, self.calls_off) = (false, self.calls_off + 1);
    }
}

/// No inflation of the file's size begins until this is dropped.
pub struct SizePin {
    inode: Arc<Inode>,
    /// See [`Inflation::pin`].
    pub has_met_inflation: bool,
}

impl Drop for SizePin {
    fn drop(&mut self) {
        self.inode.state.lock().following.inflation.unpin();
    }
}

impl State {
    /// An append takes its position from the kernel's size. Nothing would tell an inflated host that it has become the only
    /// writer, so an appender stays exact, as does a writer under a lock. A last page would show its zeros to `sendfile`.
    fn should_inflate(&self) -> bool {
        let following = &self.following;
        let is_growing = match self.writable_opens {
            0 => following.is_growing || following.notices > 0,
            _ if self.interests.appending_handles > 0 || self.locks.holds_any() => false,
            _ => following.is_growing || following.notices > 1,
        };
        is_growing
            && following.is_active()
            && !self.knows_contents()
            && !self.pages.are_in_use()
            && !self.invalidator.is_dropping(self.id)
    }
}

impl Client {
    /// Whether [`Self::inflate_size`] would try to.
    pub fn should_inflate_size(&self, inode: InodeId) -> bool {
        self.core.inodes.get(inode).is_some_and(|inode| inode.state.lock().should_inflate())
    }

    /// Stops following the file if other hosts keep extending it. Returns whether its size is now inflated.
    ///
    /// `inflate` returns whether it has inflated the kernel's size. It must ask its argument at the last moment whether that is
    /// still wanted.
    pub fn inflate_size(&self, inode: InodeId, inflate: impl FnOnce(&dyn Fn() -> bool) -> bool) -> bool {
        let Some(inode) = self.core.inodes.get(inode) else { return false };
        let mut state = inode.state.lock();
        let Some(ticket) = state.should_inflate().then(|| state.following.inflation.begin()).flatten() else {
            return state.following.inflation.is_done();
        };
        drop(state);
        let is_applied = inflate(&|| inode.state.lock().following.inflation.is_wanted(ticket));
        let mut state = inode.state.lock();
        state.following.inflation.end(ticket, is_applied);
        let is_done = state.following.inflation.is_done();
        if is_done && state.following.lapse() {
            // Meta ignores this if the client has followed again since `query`.
            let leave = Operation::ConfirmSize { inode: inode.id, query: state.serial, follows: false };
            let session = inode.session.clone();
            self.core.recalls.run(move || drop(session.call(leave)));
        }
        is_done
    }

    /// Call before a call uses the kernel's size. Lower that only after [`Self::resume_following`].
    pub fn pin_size(&self, inode: InodeId) -> Result<SizePin> {
        let inode = self.core.inode(inode)?;
        let has_met_inflation = inode.state.lock().following.pin();
        Ok(SizePin { inode, has_met_inflation })
    }

    /// Whether lowering the size would make writers wait for this host, or be undone by the next `open`.
    pub fn keeps_size_inflated(&self, inode: InodeId) -> bool {
        self.core.inodes.get(inode).is_some_and(|inode| {
            let state = inode.state.lock();
            let is_closed = state.following.handles == 0 && state.writable_opens == 0;
            (state.following.inflation.is_done() || is_closed && state.following.is_growing)
                && !state.knows_contents()
        })
    }
}
