//! Truncates of a file whose pages may be modified.
//!
//! The kernel writes no page back until a truncate has been answered, so a drop that meets a modified page cannot finish
//! first. Such a truncate therefore does not wait for the drop. It releases the lease in the very call that changes the
//! size. Meta lets no other host in between, and its reply grants ownership. Recalls wait for the drop, as always.

use std::sync::Arc;
use std::time::Duration;

use catena_os::thread;
use catena_os::thread::ThreadId;
use catena_types::{InodeId, Moment};
use catena_wire::meta::{self, AfterCommit, InodeInfo, Operation, Reply};

use crate::client::Core;
use crate::inode::{Guard, Inode, State};
use crate::{Client, Error, Result};

/// A drop that takes longer has probably met a modified page. A wrong guess costs only time.
const CLEAN_DROP_TIME: Duration = Duration::from_millis(50);
/// After a refusal, this host's guess or its rival's may turn out wrong. So it waits this long, and tries again.
const RETRY_PAUSE: Duration = Duration::from_millis(250);
const MAX_ATTEMPTS: usize = 4;
/// One truncate after another would starve page reads. So a read that is this old gets a turn first.
const STARVED_AFTER: Duration = Duration::from_millis(100);
const MAX_TURN_OF_READS: Duration = Duration::from_millis(500);

/// The kernel's truncates of one file that are being served. No page read gets a lease meanwhile.
#[derive(Default)]
pub(crate) struct Truncates {
    threads: Vec<ThreadId>,
    /// One under modified pages is with meta, which recalls nothing for it. So no other call may get a lease mode.
    pub is_at_meta: bool,
}

impl Truncates {
    pub fn is_any(&self) -> bool {
        !self.threads.is_empty()
    }

    pub fn is_this_threads(&self) -> bool {
        self.threads.contains(&thread::current_id())
    }
}

impl State {
    pub fn is_drop_held_up_by_truncate(&self) -> bool {
        self.pages.truncates.is_any() && self.writable_opens > 0 && self.invalidator.is_dropping(self.id)
    }
}

impl Client {
    /// Runs `serve` for a truncate, during which the kernel writes no page back. Apart from [`Self::setattr`], `serve` must
    /// make no call that needs a recall to be answered, and must not wait for a page read.
    pub fn while_truncating<T>(&self, inode: InodeId, serve: impl FnOnce() -> T) -> T {
        let Ok(inode) = self.core.inode(inode) else { return serve() };
        let thread = thread::current_id();
        let (mut state, began) = (inode.state.lock(), Moment::now());
        while state.pages.reads_began.first().is_some_and(|&read| read + STARVED_AFTER < began)
            && Moment::now() < began + MAX_TURN_OF_READS
        {
            inode.changed.wait_for(&mut state, Duration::from_millis(1));
        }
        state.pages.truncates.threads.push(thread);
        drop(state);
        let outcome = serve();
        inode.state.lock().pages.truncates.threads.retain(|&other| other != thread);
        inode.changed.notify_all();
        outcome
    }
}

impl Core {
    /// Whether this thread's change of attributes is a truncate that must not wait for a drop.
    pub fn is_under_modified_pages(&self, inode: &Inode, state: &mut Guard<'_>) -> Result<bool> {
        if !state.pages.truncates.is_this_threads() {
            return Ok(false);
        } else if state.pages.keepers.is_any() || !state.may_have_modified_pages() {
            // A keeper needs other hosts kept out in the same way.
            return Ok(state.pages.keepers.is_any());
        }
        // Nobody else has pages beside an owner, so it gains nothing by finding out.
        Ok(state.owner.is_some() || !self.drop_within(CLEAN_DROP_TIME, inode, state)?)
    }

    fn drop_within(&self, limit: Duration, inode: &Inode, state: &mut Guard<'_>) -> Result<bool> {
        let (invalidator, ends_at) = (&self.inodes.invalidator, Moment::now() + limit);
        state.drop_pages(false);
        while invalidator.is_dropping(inode.id) && Moment::now() < ends_at {
            Guard::unlocked(state, || invalidator.wait_for_drop(inode.id))?;
        }
        Ok(!invalidator.is_dropping(inode.id))
    }

    /// Makes the call, and adopts its reply. Returns `None` if it was refused for pages that were not modified after all.
    pub fn truncate_under_pages(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        changes: meta::AttributeChanges,
        check: impl Fn(&State) -> Result<()>,
    ) -> Result<Option<Box<InodeInfo>>> {
        for _ in 0..MAX_ATTEMPTS {
            match self.release_and_truncate(inode, state, changes, &check) {
                Err(error) if error.is(meta::Error::StoresInTheWay) => {}
                outcome => return outcome.map(Some),
            }
            if self.drop_within(RETRY_PAUSE, inode, state)? {
                return Ok(None);
            }
        }
        Err(meta::Error::StoresInTheWay.into())
    }

    fn release_and_truncate(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        changes: meta::AttributeChanges,
        check: impl Fn(&State) -> Result<()>,
    ) -> Result<Box<InodeInfo>> {
        inode.wait_while(state, |state| state.pages.truncates.is_at_meta)?;
        // This leaves a cached lease, which keeps other hosts out until the call releases it.
        self.give_up_mode_at_once(inode, state, AfterCommit::Cache)?;
        let mut release = self.give_up_mode_at_once(inode, state, AfterCommit::Release)?;
        release.names = state.names;
        self.inodes.end_names(inode.id, state);
        let (changes, lease_generation) =
            (meta::AttributeChanges { then_own: true, ..changes }, state.lease_generation);
        let operation = Operation::SetAttributes { inode: inode.id, changes };
        state.pages.truncates.is_at_meta = true;
        let answer = Guard::unlocked(state, || {
            inode.session.call_checking(vec![release], operation, || check(&inode.state.lock()))
        });
        state.pages.truncates.is_at_meta = false;
        inode.changed.notify_all();
        let (Reply::InodeInfo(info), ticket) = answer? else { return Err(Error::unexpected_reply()) };
        // A later reply may have overtaken this one. The ownership stands unless a recall has been answered too.
        let still_owns = state.lease_generation == lease_generation && info.serial >= inode.session.floor();
        if !self.apply_info(inode, state, &info, ticket.sent) && still_owns {
            state.adopt(&info, ticket.sent);
            self.inodes.end_names(inode.id, state);
            self.inodes.watch(inode, state);
        }
        match &mut state.owner {
            Some(_) if info.has_passed_no_stores && still_owns => state.write_backs.record_turn(),
            Some(owner) => owner.has_gone_ahead |= !info.has_passed_no_stores,
            None => {}
        }
        Ok(info)
    }
}
