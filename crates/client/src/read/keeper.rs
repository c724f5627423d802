//! Keeps a file's lease until the kernel has acted on the answer to a punch, or on one with a smaller size.
//!
//! The kernel then zeroes part of a page by itself, and first waits for a read of that page. If the lease had gone back,
//! that read could bring another host's later write, which the kernel would zero.
//!
//! Only recalls wait. This host's own writes and truncates cannot begin until the kernel has finished.

use std::sync::Arc;
use std::time::Duration;

use catena_types::InodeId;
use catena_wire::meta::{AfterCommit, Want};

use crate::client::Core;
use crate::inode::{Guard, Inode, State};
use crate::{Client, Result, interrupt};

/// The keepers of one file's lease.
#[derive(Default)]
pub(crate) struct Keepers {
    count: u32,
    /// The threads that wait for them. No keeper begins meanwhile.
    waiters: u32,
    /// The calls that are getting a lease to keep. No page read asks meta meanwhile: its request could be answered
    /// only after the kept lease has gone back.
    pub coming: u32,
    /// The page reads that are asking meta.
    pub asking_reads: u32,
}

/// Once it has begun, holds up recalls until it is dropped. Page reads go on meanwhile, and ask meta nothing.
pub struct LeaseKeeper {
    inode: Arc<Inode>,
    /// The lease generation in which it began.
    kept: Option<u64>,
}

impl Keepers {
    pub fn is_any(&self) -> bool {
        self.count > 0
    }
}

impl State {
    pub fn is_too_late_to_keep_lease(&self) -> bool {
        self.pages.keepers.waiters > 0 || self.pages.are_leaving()
    }

    fn is_lease_kept(&self) -> bool {
        // The kernel may be waiting for a write-back, which needs a cached lease to go back.
        self.pages.keepers.is_any() && (self.owner.is_some() || self.write_backs.is_empty())
    }

    /// Whether this thread's truncate owns the file, and needs nothing more of meta to serve page reads.
    fn truncate_may_keep_lease(&self) -> bool {
        self.pages.truncates.is_this_threads()
            && self.allows(Want::Own)
            && !self.is_mode_ending()
            && self.pages.keepers.asking_reads == 0
    }
}

impl Inode {
    /// Call just before the lease is given up for another host's sake.
    pub fn await_keepers(&self, state: &mut Guard<'_>) {
        state.pages.keepers.waiters += 1;
        self.changed.wait_while(state, |state| state.is_lease_kept());
        state.pages.keepers.waiters -= 1;
        self.changed.notify_all();
    }
}

impl Client {
    /// The keeper has yet to begin.
    pub fn lease_keeper(&self, inode: InodeId) -> Result<LeaseKeeper> {
        Ok(LeaseKeeper { inode: self.core.inode(inode)?, kept: None })
    }

    /// Whether a recall waits for a keeper, and so does every call of this host that needs another lease.
    pub fn is_recall_kept_waiting(&self, inode: InodeId) -> bool {
        self.core.inodes.get(inode).is_some_and(|inode| {
            let state = inode.state.lock();
            state.pages.keepers.waiters > 0 && state.is_lease_kept()
        })
    }

    /// Gets a lease for pages and keeps it. Returns the size under that lease, past which the kernel may zero.
    ///
    /// It does not wait for a drop that a truncate holds up. Unless that truncate owns the file, it gives up.
    pub fn keep_lease_for_size(&self, keeper: &mut LeaseKeeper) -> Result<Option<u64>> {
        let inode = keeper.inode.clone();
        let state = &mut inode.state.lock();
        state.pages.keepers.coming += 1;
        let size =
            self.core.lease_to_keep(&inode, state).map(|is_had| is_had.then_some(state.attributes.size));
        state.pages.keepers.coming -= 1;
        if let Ok(Some(_)) = size {
            keeper.begin(state);
        }
        inode.changed.notify_all();
        size
    }
}

impl Core {
    /// Answers a recall. A truncate's keeper can begin during the drop, and page reads must then go on until it has ended.
    pub fn give_up_mode_after_keepers(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
    ) -> Result<()> {
        loop {
            inode.await_keepers(state);
            let has_given_up = self.after_dropping_pages(inode, state, |state| {
                if state.is_lease_kept() {
                    return Ok(false);
                }
                self.give_up_mode_at_once(inode, state, AfterCommit::Release).map(|_| true)
            })?;
            if has_given_up {
                return Ok(());
            }
        }
    }

    fn lease_to_keep(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut Guard<'_>) -> Result<bool> {
        while !state.owns_only_for_stores() {
            // The kernel may wait for a write-back before it zeroes, and that needs a cached lease to go back.
            let want =
                if state.may_own_for_pages() && state.pages.have_existed() { Want::Map } else { Want::Cache };
            if state.truncate_may_keep_lease() {
                return Ok(true);
            } else if state.is_drop_held_up_by_truncate() {
                if !state.pages.truncates.is_this_threads() || state.owner.is_none() {
                    break;
                }
                inode.changed.wait_for(state, Duration::from_millis(1));
            } else if state.is_too_late_to_keep_lease()
                || state.is_mode_ending()
                || state.pages.keepers.asking_reads > 0
            {
                inode.session.check_alive()?;
                interrupt::wait(&inode.changed, state)?;
            } else if state.allows(want) {
                return Ok(true);
            } else {
                self.ask_for_pages(inode, state, want)?;
            }
        }
        Ok(false)
    }
}

impl LeaseKeeper {
    pub fn inode(&self) -> InodeId {
        self.inode.id
    }

    pub(crate) fn begin(&mut self, state: &mut State) {
        state.pages.keepers.count += u32::from(self.kept.replace(state.lease_generation).is_none());
    }

    pub(crate) fn end(&mut self, state: &mut State) {
        let Some(lease_generation) = self.kept.take() else { return };
        state.pages.keepers.count -= 1;
        if state.lease_generation != lease_generation {
            // A page that was read under the next lease may have been zeroed.
            state.drop_pages(false);
        }
        self.inode.changed.notify_all();
    }
}

impl Drop for LeaseKeeper {
    fn drop(&mut self) {
        self.end(&mut self.inode.clone().state.lock());
    }
}
