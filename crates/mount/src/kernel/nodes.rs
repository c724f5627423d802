//! *FUSE nodes*: the IDs under which the kernel knows inodes.
//!
//! The kernel keeps a file's pages, size and lock, a FIFO's pipe and a socket's listener with the node. So every name of
//! such an inode gets the same node, whose ID is the inode's number. Only a rename that
//! [has lost to another host](super::lookup_runs) is given a [stand-in](Nodes::stand_in).
//!
//! A directory can have further nodes, or *aliases*. The kernel allows a directory one parent, and fails a `rename` with
//! `ESTALE` if it finds the node under another. Within one parent the node follows another host's rename, so that
//! `getcwd` does too, unless the lookup may be a rename's second: see [`Nodes::select_directory_node`]. It follows a
//! move to another parent where it can: see [`Nodes::follow_move`]. Otherwise it is *detached* from its name.
//!
//! Every change to a node is [saved](super::records) at once, before the reply that tells the kernel of it.

use std::collections::HashMap;
use std::time::{Duration, Instant, SystemTime};

use catena_client::{Attributes, InodeId};
use catena_types::Era;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::access::{Access, KernelAccess};
use super::records::{NODE, Records, Saved};
use super::renamers::Renamers;

/// The kernel's ID for the mount's root, whichever directory that is. No lookup returns it.
pub const ROOT_NODE: u64 = 1;
/// No inode's number has this bit.
const ALIAS_BIT: u64 = 1 << 47;
const _: () = assert!(Era::NUMBERS_END <= ALIAS_BIT);
/// Nor has any alias both of these.
const STAND_IN_BITS: u64 = ALIAS_BIT | 1 << 46;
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

pub fn is_stand_in(node: u64) -> bool {
    node & STAND_IN_BITS == STAND_IN_BITS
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
    /// Advances whenever a node is made or detached.
    clock: u64,
    access_of_root: KernelAccess,
    /// The threads whose lookup should have made the kernel move a directory, each with that node and the time.
    movers: HashMap<u32, (u64, Instant)>,
}

#[derive(Serialize, Deserialize)]
struct Node {
    node: u64,
    inode: InodeId,
    lookups: u64,
    /// The latest name, unless the node is detached. It is a list in the recovery table.
    dentries: Vec<Dentry>,
    /// When it was made, unless a lookup has given it another name since.
    made_at: Option<u64>,
    /// When it was last detached from its dentries.
    detached_at: Option<u64>,
    /// Kept for directories.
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
    /// This process has returned the node in a reply. Otherwise the node is *inherited*.
    #[serde(skip)]
    was_returned: bool,
    #[serde(skip)]
    access: KernelAccess,
    #[serde(skip)]
    saved: Saved,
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

    fn is_only_at(&self, dentry: &Dentry) -> bool {
        self.dentries == std::slice::from_ref(dentry)
    }
}

impl Table {
    fn nodes(&mut self, inode: InodeId) -> impl Iterator<Item = &mut Node> {
        self.known.get_mut(&inode).into_iter().flatten()
    }

    fn node(&mut self, inode: InodeId, node: u64) -> Option<&mut Node> {
        self.nodes(inode).find(|known| known.node == node)
    }

    /// Makes a node, whose first lookup has yet to be counted.
    fn add(&mut self, found: &Attributes, dentry: &Dentry) -> &mut Node {
        let inode = found.inode;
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
            was_returned: false,
            access: KernelAccess::first(Access::of(found)),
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

    /// The nodes of the inodes that have more than one.
    pub fn with_aliases(&self) -> Vec<u64> {
        let table = self.table.lock();
        let all = table.aliases.values().filter_map(|inode| table.known.get(inode));
        all.filter(|nodes| nodes.len() > 1).flatten().map(|known| known.node).collect()
    }

    /// Counts a reply that shows `found`, which is no directory, at `dentry`. Returns the node for it.
    pub fn select_node(&self, found: &Attributes, dentry: &Dentry) -> u64 {
        let table = &mut *self.table.lock();
        let known = table.nodes(found.inode).next();
        let known = match known {
            Some(known) => known,
            None => table.add(found, dentry),
        };
        if !known.is_only_at(dentry) {
            (known.dentries, known.made_at) = (vec![dentry.clone()], None);
        }
        known.count_lookup(&self.records)
    }

    /// An ID that no node has, for a lookup in a rename. The kernel then sends the rename, and meta decides. Nothing else
    /// comes to use the stand-in, because the kernel looks a name up again each time.
    pub fn stand_in(&self) -> u64 {
        let mut table = self.table.lock();
        table.clock += 1;
        STAND_IN_BITS | table.clock
    }

    /// Whether any process may have returned the inode's node for another name than `dentry`.
    pub fn has_had_other_name(&self, inode: InodeId, dentry: &Dentry) -> bool {
        self.table.lock().nodes(inode).any(|known| known.made_at.is_none() || !known.is_only_at(dentry))
    }

    /// Reads or changes what is known of a node's owners and mode. `None` if the node is not recorded.
    pub fn access<T>(&self, node: u64, visit: impl FnOnce(&mut KernelAccess) -> T) -> Option<T> {
        let (inode, table) = (self.inode(node), &mut *self.table.lock());
        Some(visit(if node == ROOT_NODE {
            &mut table.access_of_root
        } else {
            &mut table.node(inode, node)?.access
        }))
    }

    /// Call before `attributes` are sent in a reply that the kernel always applies.
    pub fn replace_owners(&self, node: u64, attributes: &Attributes) {
        self.access(node, |kernel| kernel.note_forced_reply(Access::of(attributes)));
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

    /// Counts a reply that gives a directory for a name that it has left.
    pub fn select_renamed(&self, node: u64) -> Option<u64> {
        let (inode, table) = (self.inode(node), &mut *self.table.lock());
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
    pub fn select_directory_node(&self, found: &Attributes, dentry: &Dentry, thread: Option<u32>) -> u64 {
        let (inode, table) = (found.inode, &mut *self.table.lock());
        let known = match table.directory_for(inode, dentry) {
            Some(known)
                if thread.is_some_and(|thread| known.renamers.may_be_moving_to(thread, &dentry.name)) =>
            {
                let refused = known.node;
                table.detach_dentries(inode, refused, &self.records);
                table.add(found, dentry)
            }
            Some(known) => {
                known.dentries[0].clone_from(dentry);
                known
            }
            None => table.add(found, dentry),
        };
        if let Some(thread) = thread {
            known.renamers.note_lookup(thread, &dentry.name);
        }
        known.count_lookup(&self.records)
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
            known.access.note_eviction();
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
    use crate::kernel::tests::file;

    const FILE: InodeId = InodeId(7);

    fn dentry(name: u8) -> Dentry {
        Dentry { parent_node: 1, parent: InodeId(1), name: [name].into() }
    }

    #[test]
    fn a_file_has_one_node_under_any_name_until_the_kernel_has_forgotten_every_lookup() {
        let nodes = Nodes::default();
        assert_eq!(nodes.select_node(&file(0), &dentry(b'a')), 7);
        assert_eq!([b'a', b'b'].map(|name| nodes.has_had_other_name(FILE, &dentry(name))), [false, true]);
        assert!((1..100).all(|name| nodes.select_node(&file(0), &dentry(name)) == 7));
        assert!(nodes.has_had_other_name(FILE, &dentry(99)));
        assert!(nodes.forget(7, 99).is_none() && nodes.forget(7, 1).is_some() && nodes.is_empty());
    }

    #[test]
    fn a_directory_keeps_its_node_under_a_new_name_unless_the_thread_may_be_renaming_it() {
        let nodes = Nodes::default();
        let look_up = |name, thread| nodes.select_directory_node(&file(0), &dentry(name), Some(thread));
        assert_eq!([look_up(b'a', 1), look_up(b'a', 2)], [7, 7]);
        nodes.note_getattr(FILE, 7, 1);
        assert_eq!(look_up(b'b', 1), 7);
        let alias = look_up(b'b', 2);
        assert!(alias != 7 && nodes.inode(alias) == FILE);
        assert!(nodes.forget(7, 3).is_some() && nodes.forget(alias, 1).is_some());
        assert!(nodes.is_empty() && nodes.table.lock().aliases.is_empty());
    }
}
