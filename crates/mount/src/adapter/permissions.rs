//! Gives the kernel an inode's present owners and mode before it checks a permission.
//!
//! The kernel sends `GETATTR` before each check, but [may ignore the reply](crate::kernel::access). So that request is
//! answered only once the kernel is known to have what the reply says. After another host's change, that takes a
//! *correction*: a [settle](crate::fuse::settle) that carries the new attributes.

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_client::{Attributes, InodeId, Interrupt, Kind, Owners};
use rustix::io::{Errno, Result};

use super::attributes::attr_reply;
use super::{Adapter, ToErrno};
use crate::fuse::abi::{InHeader, opcode};
use crate::fuse::own_calls::remembered_status;
use crate::fuse::settle::Means;
use crate::fuse::{Request, caller};
use crate::kernel::access::{Access, KernelAccess};

/// After this long without a correction, not counting waits for meta, the request fails. A truncate that waits for a dead host's lease ends sooner.
const MAX_CORRECTION_TIME: Duration = Duration::from_secs(30);
/// How often a request that waits for another thread asks meta too, and so waits for as long as that is down.
const META_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const ATTEMPT_TIME: Duration = Duration::from_millis(20);
const ATTEMPT_INTERVAL: Duration = Duration::from_micros(500);

impl Adapter {
    /// If the kernel will apply the reply to this request whatever happens, returns a token to keep until that is sent.
    pub(super) fn begin_forced_reply(&self, node: u64, request: &Request) -> Option<Arc<()>> {
        let node = match request.header.opcode {
            opcode::SETATTR => node,
            opcode::LINK => request.arguments.clone().take().ok()?,
            _ => return None,
        };
        let serving = Arc::new(());
        self.nodes.access(node, |kernel| kernel.begin_forced(request.header.pid, Arc::downgrade(&serving)));
        Some(serving)
    }

    /// For a directory's `GETATTR` that would cost a call, unless it is a `stat`'s. No request says which it is, but the
    /// caller's kernel stack does. Each `stat` gets the attributes in its own reply, so it never sees these.
    pub(super) fn attributes_if_only_checked(&self, header: InHeader) -> Option<Attributes> {
        let found = self.client.attributes_for_check(InodeId(header.node))?;
        caller::awaits_permission_check(header.pid).then_some(found)
    }

    /// Call before `GETATTR` is answered with `found`.
    pub(super) fn apply_access(&self, node: u64, header: InHeader, found: &Attributes) -> Result<()> {
        let (wanted, began) = (Access::of(found), Instant::now());
        let is_in_doubt = || self.known_access(node, header.pid).is_some_and(|known| known != Some(wanted));
        if !is_in_doubt() || self.client.is_immutable(found.inode) {
            return Ok(());
        }
        // The mount's own calls pass every check, and a correction may be waiting for this one.
        if caller::is_own_thread(header.pid) {
            self.nodes.access(node, |kernel| kernel.note_reply(wanted));
            return Ok(());
        }
        let (deadline, fetched_at) = (Cell::new(began + MAX_CORRECTION_TIME), Cell::new(began));
        let fetch = || {
            let (asked_at, found) = (Instant::now(), self.client.getattr(self.nodes.inode(node)));
            fetched_at.set(Instant::now());
            deadline.set(deadline.get() + asked_at.elapsed());
            found.errno()
        };
        while Instant::now() < deadline.get() {
            if fetched_at.get().elapsed() > META_CHECK_INTERVAL {
                fetch()?;
            }
            self.check_forced_reply(node, header, began.elapsed() > ATTEMPT_TIME);
            if !is_in_doubt() {
                return Ok(());
            }
            if self.nodes.access(node, KernelAccess::begin_correction) == Some(true) {
                let applied = self.correct_access(node, fetch);
                self.nodes.access(node, |kernel| kernel.end_correction(applied.ok().flatten()));
                if applied?.is_some() {
                    return Ok(());
                }
            }
            if Interrupt::current().is_raised() {
                return Err(Errno::INTR);
            }
            std::thread::sleep(ATTEMPT_INTERVAL);
        }
        tracing::warn!("a call fails with ESTALE, as the kernel did not take the mode of {:?}", found.inode);
        Err(Errno::STALE)
    }

    /// Call before `LOOKUP` is answered with `found`. For `chmod` and `chown` the kernel checks the owner with no `GETATTR`.
    pub(super) fn apply_owners(&self, node: u64, header: InHeader, found: &Attributes) {
        let wanted = Access::of(found);
        if let Some(known) = self.known_access(node, header.pid).flatten().filter(|&known| known != wanted) {
            self.device.drop_attributes(node);
            if known.owners != wanted.owners {
                // A failed lookup would unmount what is mounted on the name. The mount checks the owner itself instead.
                let _ = self.apply_access(node, header, found);
            }
        }
        self.nodes.access(node, |kernel| kernel.note_reply(wanted));
    }

    /// Whether the kernel is known to have a former owner of the file. It would refuse the new one's `fchmod`, `fchown` and
    /// `futimens` without a request.
    pub fn has_former_owner(&self, inode: InodeId) -> bool {
        let known = self.nodes.access(inode.0, |kernel| kernel.known()).flatten();
        known.is_some_and(|known| {
            self.client.ownership(inode).is_ok_and(|present| present.uid != known.owners.uid)
        })
    }

    /// If this fails, the next `stat` or lookup tries again.
    pub fn correct_owner(&self, inode: InodeId) {
        if let Ok(found) = self.client.published_attributes(inode) {
            let _ = self.apply_access(inode.0, InHeader::default(), &found);
        }
    }

    /// For a request from `thread`. `None` for a node in a snapshot.
    fn known_access(&self, node: u64, thread: u32) -> Option<Option<Access>> {
        self.nodes.access(node, |kernel| {
            kernel.note_progress(thread);
            kernel.known()
        })
    }

    /// Takes note if the caller of the last forced reply has run since.
    fn check_forced_reply(&self, node: u64, header: InHeader, may_wait: bool) {
        let forcing = || self.nodes.access(node, |kernel| kernel.forcing_thread()).flatten();
        let Some((thread, is_answered)) = forcing() else { return };
        let wait = move || {
            caller::await_progress(thread);
            Some(())
        };
        let has_run = || {
            !caller::is_runnable(thread) || may_wait && self.inspections.run_for(header.uid, wait).is_some()
        };
        if is_answered && has_run() && forcing() == Some((thread, true)) {
            self.nodes.access(node, |kernel| kernel.note_progress(thread));
        }
    }

    /// Returns what the kernel now has, if that is current. The caller of the request may hold the inode lock, so the first
    /// attempt does without it. That fails beside writes, and a late forced reply could undo it.
    fn correct_access(&self, node: u64, fetch: impl Fn() -> Result<Attributes>) -> Result<Option<Access>> {
        if self.nodes.access(node, |kernel| kernel.forcing_thread()) == Some(None) {
            let settle = self.sizes.settles.begin(node, Means::Stat)?;
            if settle.await_request(MAX_CORRECTION_TIME)? {
                let mut found = fetch()?;
                if found.kind == Kind::File {
                    found.size = remembered_status(node)?.stx_size;
                }
                settle.apply(attr_reply(found))?;
                let kept = remembered_status(node)
                    .ok()
                    .map(|it| Access::new(Owners { uid: it.stx_uid, gid: it.stx_gid }, it.stx_mode));
                if kept == Some(Access::of(&found)) {
                    return Ok(kept);
                }
            }
        }
        match self.settle(node, ATTEMPT_TIME, fetch) {
            // Only a regular file can be settled on a read-only mount.
            Err(Errno::ROFS) => Ok(None),
            settled => Ok(settled?.as_ref().map(Access::of)),
        }
    }
}
