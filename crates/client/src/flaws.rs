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
use crate::inode::{Guard, Inode, State};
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
        if state.has_refused_save() && self.core.is_failed_save(inode, state)? {
            return Err(crate::failed_saves::refusal());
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

    /// For a write that has failed. A log has no end that it could fall short of. The file must be unlocked.
    pub fn note_refusal(&self, file: &OpenFile, error: &Error, bytes: Range<u64>) {
        if !error.is_lack_of_room() || file.is_appender() {
            return;
        }
        let bytes = self.handles.record_refusal(file, bytes);
        if self.stores_flaws() {
            *file.is_refusal_watched.lock() = Some(false);
            let is_watched = watch(file, &bytes).is_ok();
            *file.is_refusal_watched.lock() = Some(is_watched);
            widen(&mut file.inode.state.lock().watched_span, &bytes);
        }
    }

    /// For a `close`, once the handle's writes are published.
    pub fn report_refused_write(&self, file: &OpenFile, state: &mut Guard<'_>) -> Result<()> {
        let is_watched = *file.is_refusal_watched.lock();
        let Some(bytes @ Range { start, end }) = file.refusal().filter(|_| self.stores_flaws()) else {
            if file.is_refusal_watched.lock().take().is_some() {
                _ = Guard::unlocked(state, || watch(file, &(0..0)));
            }
            return Ok(());
        };
        let (inode, watched) = (file.inode.id, (is_watched == Some(true)).then_some(file.handle.0));
        let operation = Operation::ReportRefusedWrite { inode, start, end, is_made_good: false, watched };
        // The release tries again if the caller is killed.
        let outcome = Guard::unlocked(state, || file.inode.session.call(operation));
        widen(&mut state.refused_span, &bytes);
        outcome.map(|_| file.forget_refusal())
    }

    /// For a write that is durable. If the report fails, the file only goes on counting as short.
    pub fn report_made_good(&self, inode: &Inode, state: &mut Guard<'_>, Range { start, end }: Range<u64>) {
        let operation =
            Operation::ReportRefusedWrite { inode: inode.id, start, end, is_made_good: true, watched: None };
        _ = Guard::unlocked(state, || inode.session.call(operation));
    }

    pub fn stores_flaws(&self) -> bool {
        self.io.chunks.format_level().allows(Feature::StoredFlaws)
    }
}

impl State {
    /// Meta must hear of the handle's writes among these bytes. Its own next write ends its own refusal anyway.
    pub fn span_to_report(&self, file: &OpenFile) -> Option<(u64, u64)> {
        let mut span = self.refused_span;
        if let Some((start, end)) = self.watched_span.filter(|_| file.is_refusal_watched.lock().is_none()) {
            widen(&mut span, &(start..end));
        }
        span
    }
}

/// No new grant comes while this client keeps its lease.
fn widen(span: &mut Option<(u64, u64)>, &Range { start, end }: &Range<u64>) {
    let known = span.unwrap_or((start, end));
    *span = Some((known.0.min(start), known.1.max(end)));
}

fn watch(file: &OpenFile, &Range { start, end }: &Range<u64>) -> Result<()> {
    let (inode, handle) = (file.inode.id, file.handle.0);
    file.inode.session.call(Operation::WatchRefusedWrite { inode, handle, start, end }).map(drop)
}
