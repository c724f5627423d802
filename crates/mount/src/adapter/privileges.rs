//! Clears the set-user-ID and set-group-ID bits when an ordinary user changes a file.
//!
//! The kernel leaves this to the file system, and marks every such write. To ask for the mode each time
//! could cost a round trip, so it is asked once for each handle, and again if this mount sets a bit.

use std::collections::HashSet;

use catena_client::{AttributeChanges, Attributes, Handle, InodeId};
use parking_lot::RwLock;
use rustix::io::Result;

use super::{Adapter, ToErrno};

/// The open handles whose files are known to have nothing to clear.
#[derive(Default)]
pub struct Unprivileged(RwLock<HashSet<Handle>>);

impl Unprivileged {
    pub fn note_new(&self, handle: Handle, attributes: &Attributes) {
        if attributes.permissions_without_privileges().is_none() {
            self.0.write().insert(handle);
        }
    }

    pub fn note_change(&self, attributes: &Attributes) {
        if attributes.permissions_without_privileges().is_some() {
            self.0.write().clear();
        }
    }

    pub fn note_release(&self, handle: Handle) {
        self.0.write().remove(&handle);
    }
}

impl Adapter {
    pub(super) fn clear_privileges(&self, inode: InodeId, handle: Handle) -> Result<()> {
        if self.unprivileged.0.read().contains(&handle) {
            return Ok(());
        }
        if let permissions @ Some(_) = self.client.getattr(inode).errno()?.permissions_without_privileges() {
            let changes = AttributeChanges { permissions, ..AttributeChanges::default() };
            self.client.setattr(inode, None, changes).errno()?;
        }
        self.unprivileged.0.write().insert(handle);
        Ok(())
    }
}
