//! *FUSE nodes*: the IDs under which the kernel knows inodes. An inode can have several, which all report its `st_ino`.
//!
//! For a `rename` the kernel locks both directories and looks up both names. If they lead to one node, it reports
//! success without telling the mount, as POSIX wants for hard links. If another host makes the same move between the
//! two lookups, both hosts would believe that their rename had succeeded. So each node records the names for which it
//! was returned, each as a [`Dentry`], and:
//!
//! - A lookup returns a node that has other dentries only if all of them lead to the inode at one moment during that
//!   lookup. Hard links therefore share a node, and its pages. Otherwise the lookup returns a new node, so that the
//!   kernel sends the rename and meta decides.
//! - A node that fails this check is *detached* from its dentries. A rename that looked up one of them may still be
//!   running, so no lookup gives the node a new dentry. Open files go on using it. See [`Nodes::transfer_dentry`].
//! - This host's own renames and removals edit the dentries directly. The kernel holds the directories' locks for them,
//!   so no other rename is between its lookups there.
//!
//! A directory's node never has two dentries. The kernel allows a directory one parent, and fails a `rename` with
//! `ESTALE` if it finds the node under another. Within one parent the node follows another host's rename, so that
//! `getcwd` does too, unless the lookup may be a rename's second: see [`Nodes::select_directory_node`]. It follows a
//! move to another parent where it can: see [`Nodes::follow_move`].
//!
//! The kernel keeps a FIFO's pipe and a socket's listener with the node, so those [keep theirs](Nodes::select_pipe_node).
//!
//! `files` also asks for a new node when another host changes a file's owner or mode.
//!
//! Every change to a node is [saved](super::records) at once, before the reply that tells the kernel of it.

use std::collections::HashMap;
use std::time::{Duration, Instant, SystemTime};

use catena_client::{Attributes, InodeId, Owners};
use catena_types::Era;
use catena_types::xxh3::xxh3_64_with_seed;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::access::SentAccess;
use super::records::{NODE, Records, Saved};
use super::renamers::Renamers;

/// The kernel's ID for the mount's root, whichever directory that is. No lookup returns it.
pub const ROOT_NODE: u64 = 1;
/// No inode's number has this bit.
const ALIAS_BIT: u64 = 1 << 47;
const _: () = assert!(Era::NUMBERS_END <= ALIAS_BIT);
/// Each lookup checks all of a node's dentries. Further hard links get another node.
const MAX_DENTRIES: usize = 16;
/// A directory that is moved to a deeper place gets a new node.
pub const MAX_MOVE_DEPTH: usize = 2048;
/// How long a thread that may have failed to move a directory is expected to repeat its call.
const MOVE_RETRY_TIMEOUT: Duration = Duration::from_secs(10);

/// A name in a directory, as the kernel knows it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Dentry {
    /// The kernel locks a directory by its node, and a directory can have several.
    pub parent_node: u64,
    pub parent: InodeId,
    pub name: Box<[u8]>,
}

/// The lookups that have returned a FIFO or a socket, since no rename of it was last known to be running.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct PipeLookups {
    pub dentries: Vec<Dentry>,
    /// The table's clock at the last of them.
    latest: u64,
}

/// Every node that the kernel has not forgotten, but for the root and the views in snapshots.
#[derive(Default)]
pub struct Nodes {
    table: Mutex<Table>,
    records: Records,
}

#[derive(Default)]
struct Table {
    /// The oldest first.
    known: HashMap<InodeId, Vec<Node>>,
    /// The nodes whose ID is not their inode's number.
    aliases: HashMap<u64, InodeId>,
    /// Advances whenever a node is made or detached, and at each lookup of a FIFO or a socket.
    clock: u64,
    sent_for_root: SentAccess,
    /// The threads whose lookup should have made the kernel move a directory, each with that node and the time.
    movers: HashMap<u32, (u64, Instant)>,
}

#[derive(Serialize, Deserialize)]
struct Node {
    node: u64,
    inode: InodeId,
    lookups: u64,
    dentries: Vec<Dentry>,
    /// When it was made, unless a lookup has given it a second dentry since.
    made_at: Option<u64>,
    /// When it was last detached from its dentries.
    detached_at: Option<u64>,
    /// Kept for directories, FIFOs and sockets.
    renamers: Renamers,
    /// For a directory: the node under which the kernel has it, even if it is detached.
    #[serde(skip)]
    parent_node: Option<u64>,
    /// For a directory: its dentry is in a new parent, to which the kernel may have failed to move it.
    #[serde(skip)]
    is_moving: bool,
    /// For a directory: its `ctime` when it was last found to be under `parent_node`.
    #[serde(skip)]
    place_checked_at: Option<SystemTime>,
    /// For a FIFO or a socket: the lookups behind `renamers`, if they are all known.
    #[serde(skip)]
    pipe_lookups: Option<Box<PipeLookups>>,
    /// This process has returned the node in a reply. Otherwise the node is *inherited*.
    #[serde(skip)]
    was_returned: bool,
    #[serde(skip)]
    owners: CachedOwners,
    #[serde(skip)]
    sent_access: SentAccess,
    #[serde(skip)]
    saved: Saved,
}

/// The owners that the kernel has for a node.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum CachedOwners {
    NoneYet,
    Certain(Owners),
    /// Replies have differed, and the kernel may have ignored some. Or an earlier process sent them.
    #[default]
    Uncertain,
}

impl Node {
    fn save(&mut self, records: &Records) {
        let mut saved = std::mem::take(&mut self.saved);
        records.save(&mut saved, NODE, self);
        self.saved = saved;
    }

    /// Counts a reply that names this node, and returns its ID.
    fn count_lookup(&mut self, records: &Records) -> u64 {
        (self.lookups, self.was_returned) = (self.lookups + 1, true);
        self.save(records);
        self.node
    }

    /// Call before the lookup is added to `renamers`.
    fn note_pipe_lookup(&mut self, dentry: &Dentry, clock: u64) {
        if self.renamers.is_empty() {
            self.pipe_lookups = Some(Box::default());
        }
        self.pipe_lookups.take_if(|lookups| lookups.dentries.len() > MAX_DENTRIES);
        if let Some(lookups) = &mut self.pipe_lookups {
            lookups.dentries.extend((!lookups.dentries.contains(dentry)).then(|| dentry.clone()));
            lookups.latest = clock;
        }
    }

    fn is_only_at(&self, dentry: &Dentry) -> bool {
        self.dentries == std::slice::from_ref(dentry)
    }

    fn has_room_for(&self, dentry: &Dentry) -> bool {
        self.dentries.len() < MAX_DENTRIES || self.dentries.contains(dentry)
    }

    fn may_be_returned_for(&self, dentry: &Dentry, verified: &[u64]) -> bool {
        let may_have_dentry =
            self.dentries.contains(dentry) || (self.detached_at.is_none() && self.has_room_for(dentry));
        self.is_only_at(dentry) || (may_have_dentry && verified.contains(&self.node))
    }
}

impl Table {
    fn nodes(&mut self, inode: InodeId) -> impl Iterator<Item = &mut Node> {
        self.known.get_mut(&inode).into_iter().flatten()
    }

    fn node(&mut self, inode: InodeId, node: u64) -> Option<&mut Node> {
        self.nodes(inode).find(|known| known.node == node)
    }

    fn sent_access(&mut self, inode: InodeId, node: u64) -> Option<&mut SentAccess> {
        match node {
            ROOT_NODE => Some(&mut self.sent_for_root),
            _ => self.node(inode, node).map(|known| &mut known.sent_access),
        }
    }

    /// Makes a node, whose first lookup has yet to be counted.
    fn add(&mut self, inode: InodeId, dentry: &Dentry) -> &mut Node {
        self.clock += 1;
        let is_number_taken = self.nodes(inode).any(|known| known.node == inode.0);
        let node = if is_number_taken { ALIAS_BIT | self.clock } else { inode.0 };
        self.insert(vec![Node {
            node,
            inode,
            lookups: 0,
            dentries: vec![dentry.clone()],
            made_at: Some(self.clock),
            detached_at: None,
            renamers: Renamers::default(),
            parent_node: Some(dentry.parent_node),
            is_moving: false,
            place_checked_at: None,
            pipe_lookups: None,
            was_returned: false,
            owners: CachedOwners::NoneYet,
            sent_access: SentAccess::default(),
            saved: Saved::default(),
        }])
    }

    /// Adds one node. It comes in a list of its own, which the inode keeps if it has no other node.
    fn insert(&mut self, single: Vec<Node>) -> &mut Node {
        let Node { node, inode, .. } = single[0];
        self.aliases.extend((node != inode.0).then_some((node, inode)));
        let nodes = self.known.entry(inode).or_default();
        if nodes.is_empty() {
            *nodes = single;
        } else {
            nodes.extend(single);
        }
        nodes.last_mut().expect("one was just added")
    }

    /// Removes a node if `is_gone` says so, and returns its record.
    fn remove_if(
        &mut self,
        inode: InodeId,
        node: u64,
        is_gone: impl FnOnce(&mut Node) -> bool,
    ) -> Option<Saved> {
        let nodes = self.known.get_mut(&inode)?;
        let position = nodes.iter().position(|known| known.node == node)?;
        let removed = is_gone(&mut nodes[position]).then(|| nodes.remove(position))?;
        self.aliases.remove(&node);
        if nodes.is_empty() {
            self.known.remove(&inode);
        }
        Some(removed.saved)
    }

    /// The node that is at `dentry`, or else one that has another name in the same parent.
    fn directory_for(&mut self, inode: InodeId, dentry: &Dentry) -> Option<&mut Node> {
        let is_in_parent =
            |known: &&mut Node| known.dentries.iter().any(|it| it.parent_node == dentry.parent_node);
        self.nodes(inode).filter(is_in_parent).min_by_key(|known| !known.is_only_at(dentry))
    }

    /// The node that the kernel would have to move, if a lookup at `dentry` returned it.
    fn node_to_move(&mut self, inode: InodeId, dentry: &Dentry) -> Option<u64> {
        if let Some(known) = self.directory_for(inode, dentry) {
            return known.is_moving.then_some(known.node);
        }
        let is_elsewhere = |known: &&mut Node| known.dentries.iter().any(|it| it.parent != dentry.parent);
        let node = self.nodes(inode).find(is_elsewhere)?.node;
        // The kernel gives `ELOOP` if it still has the new parent below the directory.
        let mut ancestor = dentry.parent_node;
        for _ in 0..MAX_MOVE_DEPTH {
            if ancestor == ROOT_NODE {
                return Some(node);
            }
            let inode = self.aliases.get(&ancestor).copied().unwrap_or(InodeId(ancestor));
            ancestor =
                self.node(inode, ancestor).filter(|it| it.node != node && !it.is_moving)?.parent_node?;
        }
        None
    }

    fn detach_dentries(&mut self, inode: InodeId, node: u64, records: &Records) {
        self.clock += 1;
        let now = self.clock;
        if let Some(known) = self.node(inode, node) {
            (known.dentries, known.detached_at) = (Vec::new(), Some(now));
            known.save(records);
        }
    }
}

impl Nodes {
    /// Continues with the nodes that earlier processes saved.
    pub fn restore(records: &Records) -> anyhow::Result<Self> {
        let (count, inherited) = records.inherit_many(NODE, |known: Node, saved| {
            let parent_node = known.dentries.first().map(|dentry| dentry.parent_node);
            vec![Node { saved, parent_node, ..known }]
        })?;
        let mut table = Table { known: HashMap::with_capacity(count), ..Table::default() };
        for single in inherited {
            let known = &single[0];
            let alias_made_at = (known.node != known.inode.0).then_some(known.node & !ALIAS_BIT);
            table.clock =
                table.clock.max(known.made_at.max(known.detached_at).max(alias_made_at).unwrap_or(0));
            table.insert(single);
        }
        Ok(Self { table: Mutex::new(table), records: records.clone() })
    }

    pub fn is_empty(&self) -> bool {
        self.table.lock().known.is_empty()
    }

    /// Whether the kernel may have a node for `inode`.
    pub fn has_any(&self, inode: InodeId) -> bool {
        self.inode(ROOT_NODE) == inode || self.table.lock().known.contains_key(&inode)
    }

    /// The nodes that only earlier processes have returned.
    pub fn inherited(&self) -> Vec<u64> {
        let table = self.table.lock();
        table.known.values().flatten().filter(|known| !known.was_returned).map(|known| known.node).collect()
    }

    pub fn set_root(&self, directory: InodeId) {
        self.table.lock().aliases.insert(ROOT_NODE, directory);
    }

    pub fn inode(&self, node: u64) -> InodeId {
        let is_alias = node & ALIAS_BIT != 0 || node == ROOT_NODE;
        let alias = is_alias.then(|| self.table.lock().aliases.get(&node).copied());
        alias.flatten().unwrap_or(InodeId(node))
    }

    pub fn dentry(&self, parent_node: u64, name: &[u8]) -> Dentry {
        Dentry { parent_node, parent: self.inode(parent_node), name: name.into() }
    }

    /// The oldest first. Pages and attributes are cached for each node, so an invalidation must reach them all.
    pub fn all(&self, inode: InodeId) -> Vec<u64> {
        self.table.lock().nodes(inode).map(|known| known.node).collect()
    }

    /// Returns the nodes whose other dentries are hard links of `dentry`, and detaches the nodes that fail that check.
    /// `are_links` says whether some dentries all lead to the inode at one moment, and may wait for meta.
    pub fn verify(&self, inode: InodeId, dentry: &Dentry, are_links: impl Fn(&[Dentry]) -> bool) -> Vec<u64> {
        let dentries_to_check = |known: &mut Node| {
            let others = known.dentries.iter().filter(|&other| other != dentry);
            (!known.is_only_at(dentry) && known.has_room_for(dentry))
                .then(|| (known.node, Vec::from_iter(others.chain([dentry]).cloned())))
        };
        let checks = Vec::from_iter(self.table.lock().nodes(inode).filter_map(dentries_to_check));
        let mut verified = Vec::new();
        for (node, dentries) in checks {
            if dentries.len() == 1 || are_links(&dentries) {
                verified.push(node);
            } else {
                self.table.lock().detach_dentries(inode, node, &self.records);
            }
        }
        verified
    }

    /// Counts a lookup that found `inode` at `dentry`, and chooses the node for its reply: the oldest that may have
    /// that name and that `is_safe_for` accepts, or else a new one. `verified` comes from [`Self::verify`], during the
    /// same lookup.
    pub fn select_node(
        &self,
        inode: InodeId,
        dentry: &Dentry,
        verified: &[u64],
        is_safe_for: impl Fn(u64) -> bool,
    ) -> u64 {
        let table = &mut *self.table.lock();
        let fit = table
            .nodes(inode)
            .find(|known| known.may_be_returned_for(dentry, verified) && is_safe_for(known.node));
        let Some(known) = fit else { return table.add(inode, dentry).count_lookup(&self.records) };
        if !known.dentries.contains(dentry) {
            known.dentries.push(dentry.clone());
            known.made_at = None;
        }
        known.count_lookup(&self.records)
    }

    /// As [`Self::select_node`], for a FIFO or a socket. Returns the oldest node even if it is detached, unless the lookup
    /// may be the second of a rename by `thread`.
    pub fn select_pipe_node(
        &self,
        inode: InodeId,
        dentry: &Dentry,
        verified: &[u64],
        thread: Option<u32>,
    ) -> u64 {
        let place = xxh3_64_with_seed(&dentry.name, dentry.parent_node).to_le_bytes();
        let may_be_moving =
            |known: &Node| thread.is_some_and(|it| known.renamers.may_be_moving_to(it, &place));
        let table = &mut *self.table.lock();
        table.clock += 1;
        let now = table.clock;
        let fit = table.nodes(inode).enumerate().position(|(age, known)| {
            known.may_be_returned_for(dentry, verified)
                || (age == 0 && known.detached_at.is_some() && !may_be_moving(known))
        });
        let known = match fit {
            Some(age) => table.nodes(inode).nth(age).expect("it was just found"),
            None => table.add(inode, dentry),
        };
        if known.detached_at.is_none() && !known.dentries.contains(dentry) {
            known.dentries.push(dentry.clone());
        }
        if thread.is_some() {
            known.note_pipe_lookup(dentry, now);
        }
        match thread {
            // A hard link. The thread cannot be listed under two names.
            Some(_) if may_be_moving(known) => known.renamers = Renamers::any(),
            Some(thread) => known.renamers.note_lookup(thread, &place),
            None => {}
        }
        known.count_lookup(&self.records)
    }

    /// The lookups of a FIFO or a socket, if any of them may be a rename's.
    pub fn pipe_lookups(&self, node: u64) -> Option<PipeLookups> {
        let (inode, table) = (self.inode(node), &mut *self.table.lock());
        let known = table.node(inode, node)?;
        known.pipe_lookups.as_deref().filter(|_| !known.renamers.is_empty()).cloned()
    }

    /// No rename that made one of `lookups` is still running.
    pub fn rule_out_renames(&self, node: u64, lookups: &PipeLookups) {
        let (inode, table) = (self.inode(node), &mut *self.table.lock());
        if let Some(known) = table.node(inode, node).filter(|it| it.pipe_lookups.as_deref() == Some(lookups))
        {
            known.renamers = Renamers::default();
            known.save(&self.records);
        }
    }

    /// Call before [`Self::select_directory_node`] for a lookup. If another host has moved the directory here from another
    /// parent, lets its node follow, so that the kernel moves its own record and `..` and `getcwd` are right again.
    ///
    /// For that the kernel must get the lock that renames take, without waiting. Otherwise it repeats the call once, and
    /// the next failure would reach the application. So a thread for which `may_be_renaming` holds, or whose last move
    /// may have failed, gets a new node. The thread's `GETATTR` for the directory shows that the move has worked.
    pub fn follow_move(
        &self,
        inode: InodeId,
        dentry: &Dentry,
        thread: u32,
        may_be_renaming: impl FnOnce() -> bool,
    ) {
        if self.table.lock().node_to_move(inode, dentry).is_none() {
            return;
        }
        let (may_be_renaming, table) = (may_be_renaming(), &mut *self.table.lock());
        let Some(node) = table.node_to_move(inode, dentry) else { return };
        table.movers.retain(|_, (_, since)| since.elapsed() < MOVE_RETRY_TIMEOUT);
        let may_move = !may_be_renaming && !table.movers.contains_key(&thread);
        let Some(known) = table.node(inode, node) else { return };
        if may_move {
            (known.dentries, known.is_moving) = (vec![dentry.clone()], true);
            known.renamers.rule_out(thread);
            table.movers.insert(thread, (node, Instant::now()));
        } else if known.is_moving {
            table.detach_dentries(inode, node, &self.records);
        }
    }

    /// If so, the kernel may be repeating the thread's call already, and would give the application the next `ESTALE`.
    pub fn may_have_failed_move(&self, thread: u32) -> bool {
        self.table.lock().movers.get(&thread).is_some_and(|(_, since)| since.elapsed() < MOVE_RETRY_TIMEOUT)
    }

    /// The node under which the kernel has the directory `node`.
    pub fn parent_node(&self, node: u64) -> Option<u64> {
        let inode = self.inode(node);
        self.table.lock().node(inode, node)?.parent_node
    }

    /// Whether the directory's place has yet to be checked, now that its `ctime` is `changed`.
    pub fn may_have_moved(&self, node: u64, changed: SystemTime) -> bool {
        let inode = self.inode(node);
        self.table.lock().node(inode, node).is_some_and(|known| known.place_checked_at != Some(changed))
    }

    /// `None` has it checked again.
    pub fn note_place_checked(&self, node: u64, changed: Option<SystemTime>) {
        let inode = self.inode(node);
        self.table.lock().node(inode, node).into_iter().for_each(|it| it.place_checked_at = changed);
    }

    /// Whether the directory has a name in `parent` for another node than `node`.
    pub fn has_other_node_in(&self, node: u64, parent: InodeId) -> bool {
        let inode = self.inode(node);
        let is_there =
            |known: &mut Node| known.node != node && known.dentries.iter().any(|it| it.parent == parent);
        self.table.lock().nodes(inode).any(is_there)
    }

    /// Counts the lookup with which the mount itself moves a directory. No other lookup returns the node until
    /// [`Self::end_move`].
    pub fn begin_move(&self, node: u64) -> Option<u64> {
        let (inode, table) = (self.inode(node), &mut *self.table.lock());
        table.detach_dentries(inode, node, &self.records);
        Some(table.node(inode, node)?.count_lookup(&self.records))
    }

    /// The kernel has moved the directory to `dentry`. It took the lock of renames for that, so none has the old name.
    pub fn end_move(&self, node: u64, dentry: Dentry, is_real_name: bool) {
        let (inode, table) = (self.inode(node), &mut *self.table.lock());
        let is_free = table.directory_for(inode, &dentry).is_none();
        let Some(known) = table.node(inode, node) else { return };
        (known.parent_node, known.is_moving) = (Some(dentry.parent_node), false);
        if is_real_name && is_free {
            (known.dentries, known.renamers) = (vec![dentry], Renamers::default());
            known.save(&self.records);
        }
    }

    /// The first name for which `node` was returned, unless it is detached.
    pub fn first_dentry(&self, node: u64) -> Option<Dentry> {
        let inode = self.inode(node);
        self.table.lock().node(inode, node)?.dentries.first().cloned()
    }

    /// As [`Self::select_node`], for a directory. `thread` made the request, if that is a lookup. Both lookups of a
    /// rename come from one thread, so it is enough that a thread which may be renaming the node never finds it under a
    /// second name.
    pub fn select_directory_node(&self, inode: InodeId, dentry: &Dentry, thread: Option<u32>) -> u64 {
        let table = &mut *self.table.lock();
        let known = match table.directory_for(inode, dentry) {
            Some(known)
                if thread.is_some_and(|thread| known.renamers.may_be_moving_to(thread, &dentry.name)) =>
            {
                let refused = known.node;
                table.detach_dentries(inode, refused, &self.records);
                table.add(inode, dentry)
            }
            Some(known) => {
                known.dentries[0].clone_from(dentry);
                known
            }
            None => table.add(inode, dentry),
        };
        if let Some(thread) = thread {
            known.renamers.note_lookup(thread, &dentry.name);
        }
        known.count_lookup(&self.records)
    }

    /// Call before `attributes` are sent in a reply that the kernel may ignore.
    pub fn note_owners(&self, node: u64, attributes: &Attributes) {
        let (sent, table) = (CachedOwners::Certain(attributes.owners()), &mut *self.table.lock());
        table.sent_access(attributes.inode, node).into_iter().for_each(|sent| sent.note(attributes));
        if let Some(Node { owners, .. }) = table.node(attributes.inode, node) {
            *owners =
                if [CachedOwners::NoneYet, sent].contains(owners) { sent } else { CachedOwners::Uncertain };
        }
    }

    /// Call before `attributes` are sent in a reply that the kernel always applies.
    pub fn replace_owners(&self, node: u64, attributes: &Attributes) {
        let table = &mut *self.table.lock();
        table.sent_access(attributes.inode, node).into_iter().for_each(|sent| sent.replace(attributes));
        if let Some(known) = table.node(attributes.inode, node) {
            known.owners = CachedOwners::Certain(attributes.owners());
        }
    }

    /// When a reply for `node` last showed that another host had changed its owners or mode.
    pub fn access_changed_at(&self, node: u64) -> Option<Instant> {
        let inode = self.inode(node);
        self.table.lock().sent_access(inode, node)?.changed_at
    }

    /// As [`Self::access_changed_at`], unless the kernel is known to have the new owners and mode.
    pub fn unapplied_access_change(&self, node: u64) -> Option<Instant> {
        let (inode, table) = (self.inode(node), &mut *self.table.lock());
        table
            .sent_access(inode, node)
            .and_then(|sent| sent.changed_at.filter(|_| sent.applied < sent.changed_at))
    }

    pub fn note_access_applied(&self, node: u64, changed_at: Instant) {
        let (inode, table) = (self.inode(node), &mut *self.table.lock());
        table
            .sent_access(inode, node)
            .into_iter()
            .for_each(|it| it.applied = it.applied.max(Some(changed_at)));
    }

    /// Whether the kernel is sure to have these owners for `node`.
    pub fn has_owners(&self, node: u64, owners: Owners) -> bool {
        let inode = self.inode(node);
        self.table.lock().node(inode, node).is_some_and(|known| known.owners == CachedOwners::Certain(owners))
    }

    /// `thread` has asked for the attributes of `node`. Returns whether it is known to have looked the node up since it
    /// last did so.
    pub fn note_getattr(&self, inode: InodeId, node: u64, thread: u32) -> bool {
        let table = &mut *self.table.lock();
        let has_moved = table.movers.get(&thread).is_some_and(|&(moved, _)| moved == node)
            && table.movers.remove(&thread).is_some();
        let Some(known) = table.node(inode, node) else { return false };
        if has_moved && let [dentry] = &known.dentries[..] {
            (known.parent_node, known.is_moving) = (Some(dentry.parent_node), false);
        }
        let was_listed = known.renamers.rule_out(thread);
        if was_listed {
            known.save(&self.records);
        }
        was_listed
    }

    /// Gives the dentry of `opened`, a node that the kernel is opening, to an older node for which `is_successor`
    /// holds, and returns that one.
    ///
    /// The kernel attaches a new node to a name only under its directory's lock. So every rename to that name which
    /// began before `opened` was made has finished its lookups, and cannot mistake a node that was detached earlier.
    pub fn transfer_dentry(
        &self,
        inode: InodeId,
        opened: u64,
        is_successor: impl Fn(u64) -> bool,
    ) -> Option<u64> {
        let table = &mut *self.table.lock();
        let nodes = table.known.get_mut(&inode)?;
        let position = nodes.iter().position(|known| known.node == opened)?;
        let (older, [Node { dentries, made_at: made_at @ Some(_), .. }, ..]) = nodes.split_at_mut(position)
        else {
            return None;
        };
        let [dentry] = &dentries[..] else { return None };
        let may_inherit = |known: &Node| {
            known.detached_at < *made_at && !known.dentries.contains(dentry) && known.has_room_for(dentry)
        };
        let successor = older.iter_mut().find(|known| may_inherit(known) && is_successor(known.node))?;
        successor.dentries.push(dentry.clone());
        successor.made_at = None;
        successor.save(&self.records);
        let successor = successor.node;
        table.detach_dentries(inode, opened, &self.records);
        Some(successor)
    }

    /// This host has removed or replaced a name of `inode`.
    pub fn note_removal(&self, inode: InodeId, dentry: &Dentry) {
        for known in self.table.lock().nodes(inode) {
            known.dentries.retain(|other| other != dentry);
            known.save(&self.records);
        }
    }

    /// This host has renamed `inode`, and the kernel moves its own record.
    pub fn note_move(&self, inode: InodeId, from: &Dentry, to: &Dentry) {
        for known in self.table.lock().nodes(inode) {
            if known.dentries.contains(from) {
                (known.renamers, known.parent_node) = (Renamers::default(), Some(to.parent_node));
            } else if known.dentries.is_empty() {
                known.renamers = Renamers::default();
            }
            known.dentries.retain(|dentry| dentry != to);
            known
                .dentries
                .iter_mut()
                .filter(|dentry| *dentry == from)
                .for_each(|dentry| dentry.clone_from(to));
            known.save(&self.records);
        }
    }

    /// If the kernel no longer has the node, returns its record. The caller drops that after the node's other records,
    /// so that a crash leaves none of those without a node.
    pub fn forget(&self, node: u64, lookups: u64) -> Option<Saved> {
        let inode = self.inode(node);
        self.table.lock().remove_if(inode, node, |known| {
            known.lookups = known.lookups.saturating_sub(lookups);
            known.save(&self.records);
            known.lookups == 0
        })
    }

    /// As [`Self::forget`] for all of a node's lookups, unless this process has returned the node.
    pub fn forget_inherited(&self, node: u64) -> Option<Saved> {
        let inode = self.inode(node);
        self.table.lock().remove_if(inode, node, |known| !known.was_returned)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: InodeId = InodeId(7);

    fn dentry(name: u8) -> Dentry {
        Dentry { parent_node: 1, parent: InodeId(1), name: [name].into() }
    }

    /// A lookup of `name`, while the file's names are the bytes of `links`.
    fn look_up(nodes: &Nodes, name: u8, links: &[u8]) -> u64 {
        let are_links = |dentries: &[Dentry]| dentries.iter().all(|dentry| links.contains(&dentry.name[0]));
        nodes.select_node(FILE, &dentry(name), &nodes.verify(FILE, &dentry(name), are_links), |_| true)
    }

    #[test]
    fn only_a_move_that_the_kernel_did_not_make_gives_a_new_node() {
        let nodes = Nodes::default();
        assert_eq!(look_up(&nodes, b'a', b"a"), 7);
        nodes.note_move(FILE, &dentry(b'a'), &dentry(b'b'));
        assert_eq!(look_up(&nodes, b'b', b"b"), 7);
        let alias = look_up(&nodes, b'c', b"c");
        assert_ne!(alias, 7);
        assert_eq!((look_up(&nodes, b'c', b"c"), nodes.inode(alias)), (alias, FILE));
    }

    #[test]
    fn hard_links_share_a_node_until_another_host_moves_one_onto_the_other() {
        let nodes = Nodes::default();
        assert_eq!([b'a', b'b'].map(|name| look_up(&nodes, name, b"ab")), [7, 7]);
        // The other host removes b, a rename here looks up a, and the other host moves a to b.
        let source = look_up(&nodes, b'a', b"a");
        assert_ne!(look_up(&nodes, b'b', b"b"), source);
    }

    #[test]
    fn a_node_takes_over_a_name_only_from_one_that_was_made_after_its_last_loss() {
        let nodes = Nodes::default();
        look_up(&nodes, b'a', b"a");
        let second = look_up(&nodes, b'b', b"bc");
        assert_eq!(nodes.transfer_dentry(FILE, second, |_| true), Some(7));
        assert_eq!(look_up(&nodes, b'b', b"bc"), 7);
        let third = look_up(&nodes, b'c', b"bc");
        assert_eq!(look_up(&nodes, b'c', b"c"), third);
        assert_eq!(nodes.transfer_dentry(FILE, third, |node| node == 7), None);
    }

    #[test]
    fn a_directory_keeps_its_node_under_a_new_name_unless_the_thread_may_be_renaming_it() {
        let nodes = Nodes::default();
        let look_up = |name, thread| nodes.select_directory_node(FILE, &dentry(name), Some(thread));
        assert_eq!([look_up(b'a', 1), look_up(b'a', 2)], [7, 7]);
        nodes.note_getattr(FILE, 7, 1);
        assert_eq!(look_up(b'b', 1), 7);
        let second = look_up(b'b', 2);
        assert_ne!(second, 7);
    }

    #[test]
    fn a_fifo_keeps_its_node_in_a_new_place_unless_the_thread_may_be_renaming_it() {
        let nodes = Nodes::default();
        let look_up = |name, thread| {
            let verified = nodes.verify(FILE, &dentry(name), |_| false);
            nodes.select_pipe_node(FILE, &dentry(name), &verified, Some(thread))
        };
        assert_eq!([look_up(b'a', 1), look_up(b'b', 2)], [7, 7]);
        assert_ne!(look_up(b'b', 1), 7);
        assert_ne!(look_up(b'a', 2), 7);
        nodes.note_getattr(FILE, 7, 1);
        assert_eq!(look_up(b'b', 1), 7);
    }

    #[test]
    fn nothing_is_kept_once_the_kernel_has_forgotten_every_lookup() {
        let nodes = Nodes::default();
        let [first, alias, _] = [b'a', b'b', b'b'].map(|name| look_up(&nodes, name, &[name]));
        nodes.forget(first, 1);
        nodes.forget(alias, 1);
        assert_eq!(nodes.inode(alias), FILE);
        nodes.forget(alias, 1);
        let table = nodes.table.lock();
        assert!(table.known.is_empty() && table.aliases.is_empty());
    }
}
