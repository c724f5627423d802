//! When stores to a mapping reach other hosts.
//!
//! The kernel reports no store, so any page of a file that is open for writing may be modified. Under either lease:
//!
//! - **A lock carries its holder's stores to the next holder.** Before a lock is given up, the stores to *every* file are
//!   put where other hosts' reads find them, since a lock on one file may guard another. An owner's are there already.
//! - **No store replaces a later write.** Another host's write waits until the pages have been written back. If it has not
//!   waited, because this host was out of reach, the stores are *overtaken*. They are dropped, and the next sync fails.
//!
//! An owner that only readers are waiting for keeps its pages, since a `read` into a mapping would lose its bytes in a drop.

use std::collections::BTreeMap;
use std::sync::Arc;

use catena_types::InodeId;
use catena_wire::meta::{AfterCommit, LeaseMode, Want};

use crate::client::Core;
use crate::inode::{Guard, Inode, State};
use crate::{Client, Result};

impl State {
    pub fn may_have_modified_pages(&self) -> bool {
        self.writable_opens > 0 && (self.pages.may_exist || self.invalidator.is_dropping(self.id))
    }

    pub fn may_have_stores(&self) -> bool {
        self.may_have_modified_pages() || !self.write_backs.is_empty()
    }

    /// Another host may have written the file since its pages were read.
    pub fn overtake_stores(&mut self) {
        self.write_backs.are_overtaken |= self.may_have_stores();
        self.drop_pages(true);
    }

    fn may_keep_pages_as_reader(&self) -> bool {
        self.allows(Want::Own)
            && !self.is_mode_ending()
            && self.pages.may_exist
            && !self.locks.has_locked_a_part()
            && !self.invalidator.is_dropping(self.id)
            && !(self.pages.are_leaving() || self.pages.keepers.is_any() || self.pages.truncates.is_any())
    }
}

impl Client {
    /// Has `write_back` called when a file's modified pages must be written back, on a thread that holds no locks. It must
    /// drop no page, and return once the write-backs have been answered. If it returns false, the pages are dropped instead.
    pub fn on_awaited_stores(&self, write_back: impl Fn(InodeId) -> bool + Send + Sync + 'static) {
        self.core.inodes.invalidator.write_back.get_or_init(|| Box::new(write_back));
    }

    /// For a kernel that takes a page for written as soon as it has queued a copy of it. `await_write_backs` is called
    /// after each drop, and must return once those copies have been answered.
    ///
    /// Nothing holds `munmap` up there, so the pages of a file that is open for writing are read only under ownership.
    pub fn on_early_ends_of_write_backs(&self, await_write_backs: impl Fn(InodeId) + Send + Sync + 'static) {
        self.core.inodes.invalidator.await_write_backs.get_or_init(|| Box::new(await_write_backs));
    }
}

impl Core {
    /// Returns once every store so far is seen by any host's next read or load, or has been recorded as dropped.
    pub fn publish_stores(&self) -> Result<()> {
        let writable = self.handles.all().into_iter().filter(|file| file.options.write);
        for inode in BTreeMap::from_iter(writable.map(|file| (file.inode.id, file.inode.clone()))).values() {
            let state = &mut inode.state.lock();
            if state.owner.is_some() && !state.pages.are_staying {
                continue;
            }
            if state.may_have_modified_pages()
                && !Guard::unlocked(state, || self.inodes.invalidator.write_back(inode.id))
            {
                Guard::unlocked(state, || self.drop_pages_of(|other| other.id == inode.id))?;
            }
            inode.await_write_backs(state)?;
        }
        Ok(())
    }

    /// Answers a reader's recall by turning the ownership into a cached lease. Returns false if the pages must go instead.
    pub fn share_pages(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut Guard<'_>) -> bool {
        if state.pages.are_staying || !state.may_keep_pages_as_reader() {
            return false;
        }
        state.pages.are_staying = true;
        let is_written_back = state.writable_opens == 0
            || Guard::unlocked(state, || self.inodes.invalidator.write_back(inode.id));
        let is_shared = is_written_back
            && state.may_keep_pages_as_reader()
            && self
                .while_leaving(inode, state, |state| {
                    self.apply_write_backs(inode, state)?;
                    self.give_up_mode_at_once(inode, state, AfterCommit::Cache)
                })
                .is_ok();
        state.pages.are_staying = false;
        is_shared && state.mode == LeaseMode::Cached
    }
}
