//! The kernel's names for inodes.
//!
//! A node is normally its inode's number. But the kernel lets a directory have only one parent, and when a
//! lookup finds one under another it must move its record there, with locks that it may not wait for. It
//! then fails the call with `ESTALE`, and always does inside a `rename`, which holds those locks itself.
//! So a directory that another host has moved is shown to the kernel as a new node, with the same inode
//! number. The old node goes on working for whoever still has it, until the kernel forgets it.
//! `files` does the same to a regular file, for a reason of its own. Both kinds have their lookups counted here.

use std::collections::HashMap;

use catena_client::InodeId;
use catena_types::Era;
use parking_lot::Mutex;

/// No inode's number has this bit.
const ALIAS_BIT: u64 = 1 << 47;
const _: () = assert!(Era::NUMBERS_END <= ALIAS_BIT);

/// A name in a directory, as the kernel knows it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Place {
    /// The kernel locks a directory by its node, and a directory can have several.
    parent_node: u64,
    pub parent: InodeId,
    pub name: Box<[u8]>,
}

#[derive(Default)]
pub struct Nodes(Mutex<Table>);

#[derive(Default)]
struct Table {
    /// Every node that the kernel knows of each directory or regular file, the one made or moved last at the end.
    known: HashMap<InodeId, Vec<Known>>,
    aliases: HashMap<u64, InodeId>,
    aliases_made: u64,
}

impl Table {
    /// Counts a lookup of the last node that is `wanted`, or else of a new one.
    fn show(&mut self, inode: InodeId, parent: u64, wanted: impl Fn(&Known) -> bool) -> u64 {
        let nodes = self.known.entry(inode).or_insert_with(|| Vec::with_capacity(1));
        if let Some(known) = nodes.iter_mut().rfind(|known| wanted(known)) {
            known.lookups += 1;
            return known.node;
        }
        let node =
            if nodes.iter().any(|known| known.node == inode.0) { self.new_alias(inode) } else { inode.0 };
        self.known.entry(inode).or_default().push(Known { node, parent, lookups: 1 });
        node
    }

    fn new_alias(&mut self, inode: InodeId) -> u64 {
        self.aliases_made += 1;
        self.aliases.insert(ALIAS_BIT | self.aliases_made, inode);
        ALIAS_BIT | self.aliases_made
    }
}

struct Known {
    node: u64,
    /// Of a directory. A node too, so that everything below a moved directory is new to the kernel as well.
    parent: u64,
    lookups: u64,
}

impl Nodes {
    pub fn inode(&self, node: u64) -> InodeId {
        let alias = (node & ALIAS_BIT != 0).then(|| self.0.lock().aliases.get(&node).copied());
        alias.flatten().unwrap_or(InodeId(node))
    }

    pub fn place(&self, parent_node: u64, name: &[u8]) -> Place {
        Place { parent_node, parent: self.inode(parent_node), name: name.into() }
    }

    /// The node to put in a reply that shows `directory` in `parent`.
    pub fn show(&self, directory: InodeId, parent: u64) -> u64 {
        self.0.lock().show(directory, parent, |known| known.parent == parent)
    }

    /// The node to put in a reply that shows a regular file: the one chosen, or else a new one.
    pub fn show_file(&self, file: InodeId, chosen: Option<u64>) -> u64 {
        self.0.lock().show(file, 0, |known| Some(known.node) == chosen)
    }

    /// A node that is shown only once, so that its lookups need no counting.
    pub fn stand_in(&self, inode: InodeId) -> u64 {
        self.0.lock().new_alias(inode)
    }

    /// The oldest first.
    pub fn all(&self, inode: InodeId) -> Vec<u64> {
        self.0.lock().known.get(&inode).into_iter().flatten().map(|known| known.node).collect()
    }

    /// After a rename of its own, the kernel moves its record by itself.
    pub fn note_move(&self, directory: InodeId, from: u64, to: u64) {
        if let Some(nodes) = self.0.lock().known.get_mut(&directory)
            && let Some(position) = nodes.iter().rposition(|known| known.parent == from)
        {
            let known = nodes.remove(position);
            nodes.push(Known { parent: to, ..known });
        }
    }

    /// Returns whether the kernel no longer has the node.
    pub fn forget(&self, node: u64, lookups: u64) -> bool {
        let inode = self.inode(node);
        let Table { known, aliases, .. } = &mut *self.0.lock();
        let found = |nodes: &Vec<Known>| nodes.iter().position(|known| known.node == node);
        let Some((position, nodes)) = known.get_mut(&inode).and_then(|nodes| Some((found(nodes)?, nodes)))
        else {
            aliases.remove(&node);
            return true;
        };
        nodes[position].lookups = nodes[position].lookups.saturating_sub(lookups);
        let is_gone = nodes[position].lookups == 0;
        if is_gone {
            nodes.remove(position);
            aliases.remove(&node);
        }
        if nodes.is_empty() {
            known.remove(&inode);
        }
        is_gone
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DIRECTORY: InodeId = InodeId(7);

    #[test]
    fn only_a_move_that_the_kernel_did_not_make_gives_a_new_node() {
        let nodes = Nodes::default();
        assert_eq!(nodes.show(DIRECTORY, 1), 7);
        nodes.note_move(DIRECTORY, 1, 2);
        assert_eq!(nodes.show(DIRECTORY, 2), 7);
        let alias = nodes.show(DIRECTORY, 3);
        assert_ne!(alias, 7);
        assert_eq!((nodes.show(DIRECTORY, 3), nodes.inode(alias)), (alias, DIRECTORY));
    }

    #[test]
    fn nothing_is_kept_once_the_kernel_has_forgotten_every_lookup() {
        let nodes = Nodes::default();
        let [first, alias, _] = [1, 2, 2].map(|parent| nodes.show(DIRECTORY, parent));
        nodes.forget(first, 1);
        nodes.forget(alias, 1);
        assert_eq!(nodes.inode(alias), DIRECTORY);
        nodes.forget(alias, 1);
        let table = nodes.0.lock();
        assert!(table.known.is_empty() && table.aliases.is_empty());
    }
}
