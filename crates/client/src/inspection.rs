//! Shows a simulator what this client relies on, so that it can compare that with what meta has stored. Also checks
//! the invariants of a file's state.

use catena_os::collections::HashSet;
use catena_types::{ClientId, InodeId, Layout};
use catena_wire::meta::{Attributes, LeaseMode, Name, Unsynced};

use crate::Client;
use crate::inode::State;

/// The leases on one inode, and what is cached under them.
#[derive(Debug)]
pub struct HeldLease<'a> {
    pub client: ClientId,
    pub inode: InodeId,
    pub mode: LeaseMode,
    pub has_names: bool,
    pub attributes: &'a Attributes,
    pub entries: &'a [(InodeId, Name)],
    pub layout: &'a Layout,
    /// The size and the modification time are taken for exact.
    pub knows_contents: bool,
    /// The names that a directory is taken to lack, and the cookie of its newest entry.
    pub absent: &'a HashSet<Name>,
    pub newest_cookie: Option<u64>,
    /// What an owner may buffer without asking meta.
    pub may_buffer: Unsynced,
    /// The chunks under range leases, by index.
    pub leased_chunks: Vec<u64>,
}

impl Client {
    /// Calls `inspect` for each inode, at a moment when a call could rely on its leases. It must not call back.
    pub fn inspect_leases(&self, mut inspect: impl FnMut(HeldLease<'_>)) {
        for inode in self.core.sessions.all().iter().flat_map(|session| self.core.inodes.of(session.volume)) {
            let client = inode.session.client();
            let state = inode.state.lock();
            state.check_invariants();
            if inode.session.is_valid() && !state.is_immutable && !state.is_mode_ending() {
                // Unlike `lock`, this leaves a simulation's schedule as it is.
                let newest_cookie = self
                    .core
                    .inodes
                    .name_filters
                    .try_lock()
                    .and_then(|it| it.newest_cookie(&inode, state.lease_generation));
                inspect(HeldLease {
                    client,
                    inode: inode.id,
                    mode: state.mode,
                    has_names: state.names,
                    attributes: &state.attributes,
                    entries: &state.entries,
                    layout: &state.layout,
                    knows_contents: state.knows_contents(),
                    absent: &state.absent,
                    newest_cookie,
                    may_buffer: state.owner.as_ref().map_or(Unsynced::Nothing, |owner| owner.may_buffer),
                    leased_chunks: state.shared.ranges.iter().flat_map(|it| it.indexes()).collect(),
                });
            }
        }
    }
}

impl State {
    /// Does nothing outside a simulation. It runs at each grant, and wherever a call may wait for another thread.
    pub fn check_invariants(&self) {
        if catena_os::simulation::scheduler().is_none() || !catena_types::checks_invariants() {
            return;
        }
        let (inode, owned) = (self.id, self.owner.as_ref().map(|owner| LeaseMode::Owned(owner.epoch)));
        assert_eq!(
            owned,
            Some(self.mode).filter(|mode| matches!(mode, LeaseMode::Owned(_))),
            "only the owner of {inode} buffers"
        );
        assert_ne!(self.mode, LeaseMode::Owned(self.ended_epoch), "an ownership of {inode} ends for good");
        assert!(
            self.shared.ranges.is_none() || matches!(self.mode, LeaseMode::SharedWrite(_)),
            "only a shared writer of {inode} has ranges"
        );
        assert!(
            self.committing_epoch.is_none() || self.is_giving_up_mode && self.mode == LeaseMode::None,
            "a lease on {inode} ends before meta is told"
        );
        assert!(self.names || self.entries.is_empty(), "the names of {inode} are cached only under a lease");
    }
}
