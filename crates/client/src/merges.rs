//! Drops what this host has cached from a chain whose chunks a merge or a rollback may have changed.
//!
//! Meta cannot recall those caches: a snapshot's files have no lease, and an accepted file is no longer in doubt. So the chain's
//! version [announces the change](catena_types::ChainVersion::outdates_caches_from), and each host acts once its table shows it.

use std::sync::Arc;

use catena_types::InodeId;
use catena_wire::meta::{LeaseMode, Release};

use crate::Client;
use crate::client::Core;
use crate::inode::Inode;

impl Client {
    /// Call it when a snapshot's file is opened. Returns whether the pages that the kernel has of it can stay. They outlive this
    /// client's record of the file, and then no merge drops them.
    pub fn keep_view_pages(&self, inode: InodeId) -> bool {
        let record = |inode: Arc<Inode>| std::mem::replace(&mut inode.state.lock().pages.may_exist, true);
        self.core.io.chunks.rollbacks_seen() == 0
            || self.core.inodes.get(inode).is_some_and(record) && self.has_current_pages(inode)
    }
}

impl Core {
    pub fn drop_outdated_caches(self: &Arc<Self>) {
        let chains = self.io.chunks.take_outdated_chains();
        if chains.is_empty() {
            return;
        }
        for inode in self.sessions.all().iter().flat_map(|session| self.inodes.of(session.volume)) {
            let state = &mut inode.state.lock();
            // A predecessor may have read a snapshot's file, which this client then knows only by its handle.
            let is_unknown = state.opens > 0
                && state.writable_opens == 0
                && state.mode == LeaseMode::None
                && !state.is_directory();
            if is_unknown {
                state.pages.may_exist = true;
                state.drop_pages(true);
            } else if !state.layout.runs().iter().any(|run| run.is_on_any(&chains)) {
                continue;
            } else if state.is_immutable {
                // A file of one page is read into the page cache without a lease.
                state.pages.may_exist = true;
                state.end_mode();
            } else if state.mode == LeaseMode::Cached || state.pages.may_exist {
                let (core, inode) = (self.clone(), inode.clone());
                self.recalls.run(move || core.give_back_mode(&inode));
            }
        }
    }

    /// As for a recall.
    fn give_back_mode(self: &Arc<Self>, inode: &Arc<Inode>) {
        let mut state = inode.state.lock();
        let outcome = self.give_up_mode_after_keepers(inode, &mut state);
        inode.changed.notify_all();
        let release = Release { mode: true, ..state.release(inode.id) };
        self.inodes.watch(inode, &state);
        drop(state);
        if outcome.is_ok() {
            inode.session.release(&[release]);
        }
    }
}
