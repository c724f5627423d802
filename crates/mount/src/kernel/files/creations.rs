//! Records which new files' creators may have yet to give the kernel their sizes.

use catena_client::Attributes;

use super::Files;
use crate::kernel::nodes::Dentry;

/// The request that has created a file, until its caller is known to have acted on the answer.
#[derive(Clone, Copy)]
pub struct Creation {
    pub request: u64,
    pub thread: u32,
    /// The caller has this directory's lock until then.
    pub parent_node: u64,
}

impl Files {
    /// As [`Self::select_node`], for a file that has just been made. Does nothing, and returns false, if that has a node already.
    pub fn select_new_node(&self, made: &mut Attributes, dentry: &Dentry, creation: Creation) -> bool {
        let table = &mut *self.table.lock();
        let is_new = !table.contains_key(&made.inode.0);
        if is_new {
            let node = self.select_in(table, made, dentry);
            table.entry(node).and_modify(|file| file.creation = Some(Box::new(creation)));
        }
        is_new
    }

    /// As [`Self::select_node`], but fails with the file's creation if that was in another directory.
    pub fn select_unless_new(&self, found: &mut Attributes, dentry: &Dentry) -> Result<u64, Creation> {
        let table = &mut *self.table.lock();
        match table.get(&found.inode.0).and_then(|file| file.creation.as_deref()) {
            Some(&creation) if creation.parent_node != dentry.parent_node => Err(creation),
            _ => Ok(self.select_in(table, found, dentry)),
        }
    }

    pub fn creation(&self, node: u64) -> Option<Creation> {
        self.look(node, |file| file.creation.as_deref().copied())?
    }

    pub fn end_creation(&self, node: u64) {
        self.table.lock().entry(node).and_modify(|file| file.creation = None);
    }
}
