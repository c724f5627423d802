//! The serving process's side of [the supervisor's inflations](crate::fuse::followed_nodes), and of the inode locks that other
//! processes hold for an inflation: the supervisor, or a serving process that has died.
//!
//! An append may be waiting for such a lock, so the size is lowered before the request that has the lock is answered.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{RecvTimeoutError, channel};

use catena_client::Interrupt;
use rustix::io::{Errno, Result};

use super::{BRIEF_WAIT, Sizes, pause_for};
use crate::adapter::is_write_back;
use crate::fuse::Request;
use crate::fuse::abi::{InHeader, opcode, set};
use crate::supervisor::appenders::HOLD_XATTR;

impl Sizes {
    /// `None` unless the supervisor has made this request to hold the inode lock. An error causes no inotify event.
    pub fn serve_supervisors_hold(self: &Arc<Self>, request: &Request) -> Option<Errno> {
        is_supervisors_hold(request).then(|| {
            self.hold_until_deflated(request.header, &|| true);
            Errno::NODATA
        })
    }

    /// Call before a dead process's request fails. `may_wait` ends the wait for this host to be back.
    pub fn deflate_for_inherited(self: &Arc<Self>, request: &Request, may_wait: &(dyn Fn() -> bool + Sync)) {
        let (header, mut arguments) = (request.header, request.arguments.clone());
        match header.opcode {
            // During a truncate the kernel ignores the size in every other reply.
            opcode::SETATTR if arguments.take().is_ok_and(|valid: u32| valid & set::SIZE != 0) => {}
            opcode::SETATTR | opcode::SETXATTR | opcode::REMOVEXATTR => {
                self.hold_until_deflated(header, may_wait)
            }
            opcode::WRITE
                if self.may_be_inflated(header.node)
                    && arguments.take().is_ok_and(|it| !is_write_back(&it)) =>
            {
                let _ = interrupt_unless(may_wait, || {
                    self.deflate(header.node, None);
                    Ok(())
                });
            }
            _ => {}
        }
    }

    /// A handover or the end of the mount cuts this short, and so does the last close of a descriptor that could append.
    fn hold_until_deflated(self: &Arc<Self>, request: InHeader, may_wait: &(dyn Fn() -> bool + Sync)) {
        let (node, inode, outer) = (request.node, self.inode(request.node), Interrupt::current());
        let is_wanted = || {
            may_wait()
                && !outer.is_raised()
                && !self.is_quiescing.load(Relaxed)
                && self.client.is_open_for_writing(inode)
        };
        let is_inflated = || self.may_be_inflated(node);
        let is_at_risk = || self.client.may_miss_sizes(inode) || self.files.followed.is_inflation_near();
        if !(is_inflated() || is_at_risk()) || !is_wanted() {
            return;
        }
        let deflate = || -> Result<()> {
            let lock = self.held_by(node, request)?;
            lock.measure()?;
            while is_at_risk() || is_inflated() {
                if is_at_risk() {
                    pause_for(BRIEF_WAIT)?;
                } else {
                    self.lower_by_stat(&lock, &|| self.client.size(inode))?;
                    // A file can really be that long.
                    if !is_at_risk() {
                        break;
                    }
                }
            }
            Ok(())
        };
        // An append that still comes at the inflated size is refused.
        let _ = interrupt_unless(is_wanted, deflate);
        self.forget_passed_soon(node);
    }
}

fn is_supervisors_hold(request: &Request) -> bool {
    request.header.opcode == opcode::REMOVEXATTR
        && request.arguments.clone().name() == Ok(HOLD_XATTR.as_bytes())
}

/// Runs `work`, and interrupts its waits once it is no longer wanted.
fn interrupt_unless(is_wanted: impl Fn() -> bool + Send, work: impl FnOnce() -> Result<()>) -> Result<()> {
    let (interrupt, (running, ended)) = (&Interrupt::default(), channel::<()>());
    let watch = move || {
        while ended.recv_timeout(BRIEF_WAIT) == Err(RecvTimeoutError::Timeout) && is_wanted() {}
        interrupt.raise();
    };
    std::thread::scope(|scope| {
        let _running = running;
        std::thread::Builder::new()
            .name("watch".into())
            .spawn_scoped(scope, watch)
            .map_err(|_| Errno::NOMEM)?;
        interrupt.guard(work)
    })
}
