//! Pages that a cache above this client can drop at once, without waiting for anything.
//!
//! They need none of the care that [the kernel's pages](super::pages) do. They exist only while nobody can change the file,
//! on this host or another, and their [loan](super::loans) is revoked just before that ends. It has no time limit, so if this
//! process is frozen, another must drop them.

use std::sync::Weak;
use std::sync::atomic::Ordering::SeqCst;

use catena_wire::meta::Want;

use super::loans::Borrower;
use crate::inode::State;
use crate::{Client, Handle, ReadKind, Result};

impl State {
    fn may_lend_pages(&self) -> bool {
        let may_change = self.writable_opens > 0 || self.pages.truncates.is_any() || self.may_have_stores();
        let is_ending = self.is_mode_ending() || self.pages.are_leaving() || self.may_miss_stores();
        self.allows(Want::Cache) && !may_change && !is_ending
    }
}

impl Client {
    /// As [`Self::read`]. Lent pages go with their mapping, so the host's cache gets a copy while it has room.
    pub fn read_lent_pages(&self, handle: Handle, offset: u64, into: &mut [u8]) -> Result<usize> {
        if !self.core.data.has_cheap_room(into.len()) {
            return self.read(handle, offset, into);
        }
        Ok(super::concatenate(&self.read_parts(handle, offset, into.len(), ReadKind::Buffered)?, into))
    }

    /// Returns the file's size, which stays as it is until `borrower` is revoked, as do the file's bytes. `None` if some host
    /// may be writing the file.
    pub fn lend_pages(&self, handle: Handle, borrower: Weak<dyn Borrower>) -> Result<Option<u64>> {
        let file = self.core.handles.get(handle)?;
        let state = &mut file.inode.state.lock();
        if state.writable_opens > 0 {
            return Ok(None);
        }
        self.core.lease(&file.inode, state, Want::Cache)?;
        file.check_reads(state)?;
        if !state.may_lend_pages()
            || !file.inode.session.allows_pages()
            || self.core.refuses_pages.load(SeqCst)
        {
            return Ok(None);
        }
        state.data.loans.add(borrower);
        Ok(Some(state.attributes.size))
    }
}
