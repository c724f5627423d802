//! Shows a simulator what this client relies on, so that it can compare that with what meta has stored.

use catena_os::collections::HashSet;
use catena_types::{ClientId, InodeId, Layout, Moment};
use catena_wire::meta::{Attributes, InodeInfo, LeaseMode, Listing, Name, Unsynced};

use crate::Client;
use crate::names::tree_pages::Found;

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

/// What the tree lease says of a directory.
#[derive(Debug)]
pub enum TreeAnswer<'a> {
    Entry(&'a [u8], Box<InodeInfo>),
    Listing(Listing),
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

    /// Calls `inspect` for each answer that the tree lease would give now. It must not call back.
    pub fn inspect_tree_lease(&self, mut inspect: impl FnMut(InodeId, TreeAnswer<'_>)) {
        for session in self.core.sessions.all() {
            let (pages, now) = (session.tree.read(), Moment::now());
            let is_valid = session.is_valid() && pages.floor == session.floor();
            for (directory, name) in pages.names().filter(|_| is_valid) {
                let answer = match pages.find(directory, name, now) {
                    Some(Found::Inode(inode)) => {
                        pages.info(inode).map(|it| TreeAnswer::Entry(name, it.0.into()))
                    }
                    _ if name == b"." => pages.list(directory, 0, usize::MAX, now).map(TreeAnswer::Listing),
                    _ => None,
                };
                answer.into_iter().for_each(|answer| inspect(directory, answer));
            }
        }
    }
}
