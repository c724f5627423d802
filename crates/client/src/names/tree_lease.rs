//! Looks up, lists and opens what is in directories that nobody is changing, without asking meta.
//!
//! Once a client has asked meta about several of a directory's entries, it fetches the directory's
//! [pages](super::tree_pages). An inode takes its leases from a page when it is first used, and meta knows nothing of
//! that. So before pages go back, each such inode is forgotten, or gets leases of its own if it is in use. A join
//! likewise claims only those that are in use.

use std::sync::Arc;
use std::time::Duration;

use catena_types::lease_times::DIRECTORY_LEASE_USED;
use catena_types::sabotage::Bug;
use catena_types::{Feature, InodeId, Moment};
use catena_wire::meta::{self, InodeInfo, Kind, LeaseMode, Listing, Operation, Reply, Serial, Want};

use super::tree_pages::{Found, TreePages};
use crate::client::Core;
use crate::inode::{Inode, State};
use crate::session::Session;
use crate::{Attributes, Result};

/// Pages that nothing has used for so long, or for up to twice as long, go back.
pub(crate) const MAX_UNUSED_AGE: Duration = Duration::from_secs(600);

/// What an inode's hold and leases rest on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Basis {
    #[default]
    Hold,
    /// Meta may have a hold too, which needs a release.
    Both,
    TreeLease,
}

impl Basis {
    /// Meta has shown that it has a hold.
    pub fn note_hold(&mut self) {
        if *self == Self::TreeLease {
            *self = Self::Both;
        }
    }

    pub fn note_reply(&mut self, info: &InodeInfo) {
        self.note_hold();
        if !info.is_covered || info.names && info.grant.is_some() {
            *self = Self::Hold;
        }
    }
}

impl Session {
    /// Consults the pages, if they may be relied on.
    pub fn in_tree<T>(&self, look: impl FnOnce(&TreePages) -> Option<T>) -> Option<T> {
        let pages = self.tree.read();
        look(&pages).filter(|_| self.is_valid() && pages.floor == self.floor())
    }

    pub fn list_in_tree(&self, directory: InodeId, after: u64, limit: u32) -> Option<Listing> {
        self.in_tree(|pages| pages.list(directory, after, limit as usize, Moment::now()))
    }

    /// Call before anything can release the inode with this serial. Returns true if pages should now go back.
    pub fn uncover(&self, inode: InodeId, serial: Serial) -> bool {
        let may_cover = self.tree.read().may_cover(inode);
        may_cover && self.tree.write().uncover(inode, serial, Moment::now())
    }

    /// Call once a join has been answered, before any call is made under it.
    pub fn begin_tree_lease(&self) {
        let mut pages = self.tree.write();
        let old = (!Bug::PagesOutliveJoin.is_on()).then(|| std::mem::take(&mut *pages));
        pages.floor = self.floor();
        drop((pages, old));
    }
}

impl Inode {
    /// Takes a names lease and `Cached` from the pages, if they cover this inode.
    pub fn load_from_tree(&self, state: &mut State) -> Option<InodeInfo> {
        let (info, renewed) = self.session.in_tree(|pages| pages.info(self.id))?;
        let is_exact =
            info.attributes.kind != Kind::Directory || Moment::now() < renewed + DIRECTORY_LEASE_USED;
        (is_exact && state.take_covered(&info, renewed)).then_some(info)
    }
}

impl State {
    fn take_covered(&mut self, info: &InodeInfo, renewed: Moment) -> bool {
        let may_take = match info.attributes.kind {
            Kind::Directory => !self.is_giving_up_mode,
            // A writer's leases must be known to meta, which keeps them for its stores.
            _ => {
                !self.held
                    && self.mode == LeaseMode::None
                    && self.writable_opens == 0
                    && !self.needs_watching()
                    && !self.pages.truncates.is_at_meta
            }
        };
        if may_take {
            let has_no_hold = !self.held || self.basis == Basis::TreeLease;
            self.basis = if has_no_hold { Basis::TreeLease } else { Basis::Both };
            self.serial = self.serial.max(info.serial);
            self.adopt(info, renewed);
        }
        may_take
    }
}

impl Core {
    /// `None` if meta must be asked.
    pub fn lookup_in_tree(&self, directory: &Inode, name: &[u8]) -> Result<Option<(Arc<Inode>, Attributes)>> {
        let (session, parent) = (&directory.session, directory.id);
        let inode = match session.in_tree(|pages| pages.find(parent, name, Moment::now())) {
            Some(Found::Inode(id)) => self.inodes.get_or_insert(id, session),
            Some(Found::Absent) => return Err(meta::Error::NotFound.into()),
            None => return Ok(None),
        };
        let mut state = inode.state.lock();
        // A recall may have been answered before the inode was locked.
        let covered = session.in_tree(|pages| match pages.find(parent, name, Moment::now())? {
            Found::Inode(id) if id == inode.id => pages.info(id),
            _ => None,
        });
        if !covered.is_some_and(|(info, renewed)| state.names || state.take_covered(&info, renewed)) {
            return Ok(None);
        }
        state.recently_used = true;
        self.inodes.add_entry(inode.id, &mut state, parent, name);
        Ok(Some((inode.clone(), Attributes::new(inode.id, &state.attributes))))
    }

    /// Call after meta has been asked about `count` of a live directory's entries. It may fetch a page.
    pub fn count_misses(&self, directory: &Inode, count: usize) {
        let (session, id, now) = (&directory.session, directory.id, Moment::now());
        if !self.io.chunks.format_level().allows(Feature::TreeLeases) {
            return;
        }
        let floor = session.floor();
        let Some(from) = session.tree.write().under(floor).and_then(|it| it.count_misses(id, count, now))
        else {
            return;
        };
        // The pages only save calls, so any failure counts as a refusal.
        let page = match session.call(Operation::LeasePage { directory: id, from }) {
            Ok(Reply::TreePage(page)) => Some(page),
            _ => None,
        };
        if let Some(pages) = session.tree.write().under(floor) {
            pages.end_fetch(id, page, now);
        }
    }

    /// Call before the inode is claimed.
    pub fn leave_tree(&self, inode: &Inode, state: &mut State) {
        match std::mem::take(&mut state.basis) {
            Basis::Hold => {}
            _ if !state.is_in_use() => _ = self.inodes.forget(inode, state),
            // A release from before the inode took its leases from the page may still be on its way, with the same serial.
            _ => state.serial = state.serial.max(inode.session.floor()),
        }
    }

    /// Finds the pages that nothing has used since the last call.
    pub fn find_unused_pages(&self, session: &Session) {
        let is_used = |inode: &Arc<Inode>| {
            let mut state = inode.state.lock();
            std::mem::take(&mut state.recently_used) || state.is_in_use()
        };
        let used = Vec::from_iter(self.inodes.of(session.volume).into_iter().filter(is_used).map(|it| it.id));
        session.tree.write().want_only(&used);
    }

    /// Gives the unwanted pages back, in the background.
    pub fn return_pages(self: &Arc<Self>, session: &Arc<Session>) {
        let unwanted = Vec::from_iter(session.tree.read().unwanted());
        if !unwanted.is_empty() {
            let (core, session) = (self.clone(), session.clone());
            self.tasks.run(move || unwanted.into_iter().for_each(|it| core.return_directory(&session, it)));
        }
    }

    fn return_directory(&self, session: &Session, directory: InodeId) {
        let floor = session.floor();
        let Some((serial, inodes)) =
            session.tree.write().under(floor).and_then(|it| it.begin_return(directory))
        else {
            return;
        };
        let (mut releases, mut is_needed) = (Vec::new(), false);
        for inode in inodes.into_iter().filter_map(|id| self.inodes.get(id)) {
            let state = &mut inode.state.lock();
            match state.basis {
                Basis::Hold => {}
                _ if state.is_in_use() && Bug::OpenFileUncovered.is_on() => {}
                _ if state.is_in_use() => {
                    let acquire = Operation::Acquire {
                        inode: inode.id,
                        want: Want::Name,
                        unsynced: Default::default(),
                    };
                    let _ = self.ask_for_info(&inode, state, acquire, None);
                    is_needed |= state.basis != Basis::Hold;
                }
                Basis::Both => releases.push(self.inodes.forget(&inode, state)),
                Basis::TreeLease => _ = self.inodes.forget(&inode, state),
            }
        }
        session.release(&releases);
        let is_returned = !is_needed && session.call(Operation::ReturnPages { directory, serial }).is_ok();
        if let Some(pages) = session.tree.write().under(floor) {
            pages.end_return(directory, is_returned);
        }
    }
}
