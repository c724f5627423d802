//! Keeps a file that lacks bytes from being published in a roundabout way.
//!
//! A file is *unreadable* once its rename has been refused, or stores to it have found no room, until a sync has reported the loss or
//! the file is emptied. A file *ends short* if a descriptor is closed just after a refused write. Meta keeps both facts, and refuses
//! to rename or link such a file.

use std::ops::Range;
use std::sync::Arc;

use catena_types::Feature;
use catena_wire::meta::{Operation, Want};

use crate::client::Core;
use crate::handle::table::OpenFile;
use crate::inode::{Guard, Inode};
use crate::{Client, Error, Handle, Result};

impl Client {
    /// Fails if the file is known to be unreadable. For an `open` by a program that may copy the file: that would empty its destination
    /// before a read could fail, and the kernel copies an empty file without any read.
    pub fn check_readable(&self, handle: Handle) -> Result<()> {
        let inode = &self.core.handles.get(handle)?.inode;
        let state = &mut inode.state.lock();
        if state.may_be_unreadable || state.has_refused_stores() {
            self.core.check_readable(inode, state)?;
        }
        Ok(())
    }
}

impl Core {
    /// For a file that may be unreadable. The state may have been unlocked.
    pub fn check_readable(&self, inode: &Arc<Inode>, state: &mut Guard<'_>) -> Result<()> {
        let refusal = state.refusal_at_meta();
        let is_unreadable = self.acquire(inode, state, Want::Name, None)?.is_unreadable;
        refusal.filter(|_| !is_unreadable).inspect(|&refusal| state.end_refusal(refusal));
        if is_unreadable || state.has_refused_stores() {
            return Err(Error::io("the file has lost writes; 'sync FILE' accepts it as it is"));
        }
        Ok(())
    }

    /// For a `close`, once the handle's writes are published.
    pub fn report_refused_write(&self, file: &OpenFile, state: &mut Guard<'_>) -> Result<()> {
        let Some(Range { start, end }) = file.refusal().filter(|_| self.stores_flaws()) else {
            return Ok(());
        };
        let operation =
            Operation::ReportRefusedWrite { inode: file.inode.id, start, end, is_made_good: false };
        // The release tries again if the caller is killed.
        let outcome = Guard::unlocked(state, || file.inode.session.call(operation));
        // No new grant comes while this client keeps its lease.
        let known = state.refused_span.unwrap_or((start, end));
        state.refused_span = Some((known.0.min(start), known.1.max(end)));
        outcome.map(|_| file.forget_refusal())
    }

    /// For a write that is durable. If the report fails, the file only goes on counting as short.
    pub fn report_made_good(&self, inode: &Inode, state: &mut Guard<'_>, Range { start, end }: Range<u64>) {
        let operation = Operation::ReportRefusedWrite { inode: inode.id, start, end, is_made_good: true };
        _ = Guard::unlocked(state, || inode.session.call(operation));
    }

    pub fn stores_flaws(&self) -> bool {
        self.io.chunks.format_level().allows(Feature::StoredFlaws)
    }
}
